"""Runs: the consecutive ranges of a feature that belong to one cell. A cell combines one run of each feature."""

from typing import Any

import numpy as np

from draftmark.model.axes import Region
from draftmark.model.jit import compile_helper
from draftmark.model.leaf_view import Leaves
from draftmark.model.leaves.marginals import locate_value
from draftmark.model.leaves.workspace import Workspace
from draftmark.model.vector_memory import store_tuple


def measure_runs(region: Region) -> tuple[int, int]:
    """Return the number of combinations of one run per feature, and the longest run."""
    starts, cells, combination_count, longest = region.starts.tolist(), region.cells, 1, 1
    for dimension in range(1, len(region.columns)):
        first, last = starts[dimension : dimension + 2]
        if last - first > 1:
            run_count = 1 + int(np.count_nonzero(cells[first + 1 : last] != cells[first : last - 1]))
            combination_count, longest = combination_count * run_count, max(longest, last - first + 1 - run_count)
    return combination_count, longest


@compile_helper
def get_cuts(work: Workspace, dimension: int) -> np.ndarray:
    return work.cuts[dimension][: 2 * (work.dimensions[dimension].last - work.dimensions[dimension].first)]


@compile_helper
def select_run(region: Region, index: int, first: int, dimension: Any) -> None:
    """Choose the consecutive ranges of dimension `index`, from `first` on, that belong to one cell."""
    last = first + 1
    while last < region.starts[index + 1] and region.cells[last] == region.cells[first]:
        last += 1
    dimension.first, dimension.last, dimension.is_located = first, last, 0


@compile_helper
def advance_runs(region: Region, dimensions: np.ndarray) -> None:
    """Move to the next combination of runs. After the last one, start over."""
    for index in range(1, len(region.columns)):
        dimension = dimensions[index]
        has_next = dimension.last < region.starts[index + 1]
        if has_next or dimension.first > region.starts[index]:
            select_run(region, index, dimension.last if has_next else region.starts[index], dimension)
        if has_next:
            break


@compile_helper
def locate_runs(leaves: Leaves, region: Region, work: Workspace) -> None:
    for index in range(1, len(region.columns)):
        dimension, cuts = work.dimensions[index], get_cuts(work, index)
        for cut in range(0 if dimension.is_located else len(cuts)):
            value = (region.highs if cut & 1 else region.lows)[dimension.first + (cut >> 1)]
            store_tuple(cuts[cut], locate_value(leaves, leaves.features[dimension.feature], value, work.odds_of_code))
        dimension.is_located = 1
