"""Chooses the family and the keys of a window that answer a conjunction."""

import math
from typing import NamedTuple

import numpy as np

from draftmark.model.query.conjunctions import Restriction
from draftmark.model.window_model import WindowModel

_MAX_OPTIONAL_PART_COUNT = 12
_RESOLVED_COLUMN_GAIN = 3
_ENUMERATION_COST = 0.7
_TOTALS_COST = 1e-6  # The query selects whole keys, whose totals are exact.


class Selection(NamedTuple):
    family: int
    keys: np.ndarray  # Ascending.
    ids: np.ndarray  # [key]: without the digits of the columns that the keys do not determine.
    part_count: int  # The combinations of those columns' values.


def select_family(restriction: Restriction[WindowModel]) -> Selection:
    """Few and small keys give the narrowest intervals, as do those that resolve more columns."""
    names, tables = restriction.codes.keys() | restriction.positions.keys(), restriction.model.key_tables
    candidates = []
    for family, table in enumerate(tables if names else tables[:1]):
        if family and names.isdisjoint(table.attributes):
            continue
        resolved = names & table.attributes.keys()
        is_needed = len({table.attributes[name][0] for name in resolved}) == len(table.key_codes)
        if is_needed and (resolved >= table.key_codes.keys() or len(resolved) > 1):
            sizes = [len(positions) for name, positions in restriction.positions.items() if name not in resolved]
            candidates.append((math.prod(sizes), family, len(resolved)))
    max_part_count = max(min(candidates)[0], _MAX_OPTIONAL_PART_COUNT)
    options = []
    for part_count, family, resolved_count in candidates:
        if part_count <= max_part_count:
            table = tables[family]
            keys, ids = restriction.select_keys(table)
            if len(candidates) == 1:
                return Selection(family, keys, ids, part_count)
            cost = table.root_sum if len(keys) == len(table.row_counts) else np.sqrt(table.row_counts.take(keys)).sum()
            cost *= (_ENUMERATION_COST * part_count if part_count > 1 else 1) / _RESOLVED_COLUMN_GAIN**resolved_count
            if restriction.covers_time and not restriction.ranges and resolved_count == len(names):
                cost *= _TOTALS_COST if len(table.key_codes) == 1 else 1
            options.append((cost, Selection(family, keys, ids, part_count)))
    return min(options, key=lambda option: option[0])[1]
