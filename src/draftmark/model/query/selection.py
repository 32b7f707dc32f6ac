"""Chooses the family and the keys that answer a conjunction of conditions."""

import math
from dataclasses import dataclass

import numpy as np

from draftmark.model.format.model import Family, Model
from draftmark.model.simd.lanes import compile_kernel

MAX_ENUMERATED_GROUP_COUNT = 512

_MAX_OPTIONAL_GROUP_COUNT = 12
_RESOLVED_COLUMN_GAIN = 3
_ENUMERATION_COST = 0.7


@dataclass
class Selection:
    family: Family
    keys: np.ndarray  # Ascending.
    enumerated_columns: list[str]  # The group columns that the keys do not determine. Each value is a filter.


def select_keys(model: Model, masks: dict[str, np.ndarray], group_sizes: dict[str, int]) -> Selection | None:
    """Few and small keys give the narrowest intervals, as do those that resolve more columns.

    `masks` has the accepted codes of the filtered categories, and `group_sizes` the possible values of group columns.
    """
    names, best_cost, best = masks.keys() | group_sizes.keys(), (math.inf, math.inf), None
    for family in model.families:
        resolved = names & family.attributes.keys()
        enumerated = [name for name in group_sizes if name not in resolved]
        group_count = math.prod(group_sizes[name] for name in enumerated)
        is_needed = len({family.attributes[name][0] for name in resolved}) == len(family.key_codes)
        if (
            is_needed
            and (resolved >= family.key_codes.keys() or len(resolved) > 1)
            and group_count <= MAX_ENUMERATED_GROUP_COUNT
        ):
            keys = None
            for name in resolved & masks.keys():
                key_column, mapping = family.attributes[name]
                mask = masks[name] if key_column == name else masks[name].take(mapping)
                keys = _filter_keys(keys, family.key_codes[key_column], mask)
            keys = np.arange(len(family.marginals.row_counts)) if keys is None else keys
            cost = np.sqrt(family.marginals.row_counts.take(keys)).sum() / _RESOLVED_COLUMN_GAIN ** len(resolved)
            cost *= _ENUMERATION_COST * group_count if enumerated else 1
            if (candidate := (max(group_count, _MAX_OPTIONAL_GROUP_COUNT), cost)) < best_cost:
                best_cost, best = candidate, Selection(family, keys, enumerated)
    return best


@compile_kernel
def _filter_keys(keys: np.ndarray | None, codes: np.ndarray, mask: np.ndarray) -> np.ndarray:
    """Return those of `keys`, or of all keys, whose code is in `mask`."""
    result, count = np.empty(len(codes) if keys is None else len(keys), np.int64), 0
    for index in range(len(result)):
        key = index if keys is None else keys[index]
        if mask[codes[key]]:
            result[count] = key
            count += 1
    return result[:count]
