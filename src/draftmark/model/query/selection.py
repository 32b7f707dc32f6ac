"""Chooses the family and the keys of a window that answer a conjunction."""

import math
from typing import NamedTuple

import numpy as np

from draftmark.model.cells.time_groups import ROWS, locate_time_groups
from draftmark.model.format.model import TOTALS
from draftmark.model.query.conjunctions import Restriction
from draftmark.model.window_model import WindowModel

_MAX_OPTIONAL_PART_COUNT = 12
_RESOLVED_COLUMN_GAIN = 3
_ENUMERATION_COST = 0.7
_TOTALS_COST = 1e-6  # The query selects whole keys or mostly whole time buckets, whose totals are exact.
_MIN_SPANNED_BUCKET_COUNT = 8


class Selection(NamedTuple):
    family: int
    keys: np.ndarray  # Ascending.
    ids: np.ndarray  # [key]: without the digits of the columns that the keys do not determine.
    part_count: int  # The combinations of those columns' values.
    is_biased: bool = False  # The bins of one of those columns misstate the sums of its accepted values.


def select_family(restriction: Restriction[WindowModel]) -> Selection:
    """Prefer a family whose keys resolve each column that its bins would misstate."""
    selections, model = _list_selections(restriction), restriction.model
    for selection in selections:
        names = restriction.codes.keys() - model.key_tables[selection.family].attributes.keys()
        pairs = ((model.get_shared_bins(name), restriction.codes[name]) for name in names)
        if not any(bins and bins.hides_difference(codes) for bins, codes in pairs):
            return selection
    return selections[0]._replace(is_biased=True)


def _list_selections(restriction: Restriction[WindowModel]) -> list[Selection]:
    """Return the narrowest first. Few and small keys give narrow intervals, as do those that resolve more columns."""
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
                return [Selection(family, keys, ids, part_count)]
            cost = table.root_sum if len(keys) == len(table.row_counts) else np.sqrt(table.row_counts.take(keys)).sum()
            cost *= (_ENUMERATION_COST * part_count if part_count > 1 else 1) / _RESOLVED_COLUMN_GAIN**resolved_count
            if not restriction.ranges and resolved_count == len(names) and len(table.key_codes) == 1:
                cost *= _TOTALS_COST if restriction.covers_time or _spans_many_buckets(restriction, family, keys) else 1
            options.append((cost, Selection(family, keys, ids, part_count)))
    return [selection for _, selection in sorted(options, key=lambda option: option[0])]


def _spans_many_buckets(restriction: Restriction[WindowModel], family: int, keys: np.ndarray) -> bool:
    """Return whether the query has one time range, with many buckets of TOTALS for even the smallest of `keys`.

    The table's family would give these keys the times of the rejected ones that share a coarse bin with them.
    """
    model, segments = restriction.model, restriction.conjunction.segments
    if len(segments.ranges) != 1 or not len(keys):
        return False
    tiers = model.mixture.families[family].marginals.tiers
    bucket_count = tiers["bucket_counts"].item(tiers["first_key"].searchsorted(keys[-1], "right") - 1, TOTALS)
    groups = locate_time_groups(model.packed_mixture, family, segments.ranges, segments.groups, segments.group_count)
    return bucket_count * groups.sums[:, ROWS].sum() >= _MIN_SPANNED_BUCKET_COUNT * model.row_count
