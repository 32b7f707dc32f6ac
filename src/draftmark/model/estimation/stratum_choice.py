"""Chooses the stratum set through which a pass reads a synopsis, and its strata that pass the conditions."""

import math

import numpy as np

from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.table_view import TableView
from draftmark.model.jit import compile_kernel

MAX_FILTERED_PART_COUNT = 16  # Up to this many parts, each is a filter on all rows of the strata.

_MAX_SLICE_COUNT = 50_000  # Beyond it, conditions on categories are filters instead of selecting strata.
_STRATA_PER_DOUBLING = 50  # A group of this many strata costs as much as one stratum of twice the rows.
_DECIDED_FACTOR = 0.01  # The preference for a set that leaves no filter to the sample.


@compile_kernel
def _select_strata(
    codes: np.ndarray, mask: np.ndarray, other_codes: np.ndarray, other_mask: np.ndarray, row_counts: np.ndarray
) -> tuple[np.ndarray, float]:
    """Return the strata whose codes pass both masks, and their number of rows."""
    strata, count, row_count = np.empty(len(codes) + 1, np.int32), 0, 0.0
    for stratum in range(len(codes)):
        strata[count] = stratum
        count += mask[np.uint32(codes[stratum])] & other_mask[np.uint32(other_codes[stratum])]
    for stratum in strata[:count]:
        row_count += row_counts[stratum]
    return strata[:count], row_count


def choose_strata(
    view: TableView, index: int, conditions: Conditions, grouped: set[str], range_count: int
) -> tuple[tuple[str, ...], np.ndarray]:
    """Return the columns of a stratum set of the synopsis `index`, and its ascending int32 strata.

    A set leaves a part for each combination of the categories of `grouped` that it lacks. Prefer the set with the
    fewest rows times parts, among those with at most MAX_FILTERED_PART_COUNT parts or else the fewest parts.
    """
    stored, candidates = view.synopses[index], []
    masks = {
        name: mask.take(view.get_dictionary(name).code_maps[index])
        for name, mask in conditions.code_masks.items()
        if name in stored.column_names
    }
    sizes = {n: np.count_nonzero(masks[n]) if n in masks else len(stored.synopsis.dictionaries[n]) for n in grouped}
    usable = grouped | masks.keys()
    for columns, codes in stored.stratum_codes.items():
        if not usable.issuperset(columns):
            continue
        row_counts = stored.stratum_row_counts[columns]
        if masked := [(codes[position], masks[name]) for position, name in enumerate(columns) if name in masks]:
            strata, cost = _select_strata(*masked[0], *masked[-1], row_counts)
        else:
            strata, cost = np.arange(len(row_counts), dtype=np.int32), float(stored.row_count)
        if not grouped.issuperset(columns):
            group_count = min(len(strata), math.prod(sizes.get(name, 1) for name in columns))
            cost *= 1 + (len(strata) / max(group_count, 1) - 1) / _STRATA_PER_DOUBLING
            cost += stored.row_count * len(strata) * (len(strata) * range_count > _MAX_SLICE_COUNT)
        if not conditions.numbers and masks.keys() <= set(columns):
            cost *= _DECIDED_FACTOR
        part_count = math.prod(size + 1 for name, size in sizes.items() if name not in columns)
        candidates.append((max(part_count, MAX_FILTERED_PART_COUNT), cost * part_count, columns, strata))
    _, _, columns, strata = min(candidates, key=lambda candidate: candidate[:2])
    return columns, strata
