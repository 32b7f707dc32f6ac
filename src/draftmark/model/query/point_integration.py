"""Integration of one box over point models: exact sums, or one pooled ratio estimate from all samples."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from draftmark.model.axes import Region
from draftmark.model.key_groups import KeyGroups
from draftmark.model.partials import Slots
from draftmark.model.point_model import PointModel
from draftmark.model.query.point_kernel import SampleWeights, add_exact_sums, add_sample_estimates
from draftmark.model.query.point_scan import allocate_sums, sum_matching_points
from draftmark.model.query.strata import pool_strata
from draftmark.model.tasks import PossibleRanges, RangeFinder, Task
from draftmark.model.weights import NOT_NULL, ONE, Weight
from draftmark.query_budget import ByteScope, charge_bytes, check_budget


class _Pool(NamedTuple):
    tasks: list[Task[PointModel]]
    cells: set[int]  # Those that the tasks' matching rows can lie in.
    matches_all: bool  # Whether one cell holds all their rows.


def integrate_points(
    tasks: Sequence[Task[PointModel]],
    weights: Sequence[Weight],
    key_groups: KeyGroups,
    slots: Slots,
    partials: np.ndarray,
) -> None:
    if exact_tasks := [task for task in tasks if task.model.is_exact]:
        with ByteScope():
            sums = _sum_points(exact_tasks, key_groups.family, slots, partials.shape[1])
            add_exact_sums(sums[: slots.slot_count[0]], partials)
    for pool in _pool_samples([task for task in tasks if not task.model.is_exact]):
        with ByteScope():
            _estimate_from_samples(pool, weights, key_groups, slots, partials)


def _list_cells(region: Region, dimensions: Sequence[PossibleRanges]) -> np.ndarray:
    """Return the cells of all combinations of the possible ranges."""
    cells = np.zeros(1, np.int64)
    for start, ranges in zip(region.starts.tolist(), dimensions, strict=False):
        offsets = set(region.cells[ranges.first : ranges.last].tolist())
        if ranges.has_null:
            offsets.add(int(region.cells[start]))
        if offsets != {0}:
            cells = np.add.outer(cells, list(offsets)).ravel()
    return cells


def _pool_samples(tasks: Sequence[Task[PointModel]]) -> list[_Pool]:
    """Pool the tasks that lie wholly in one cell by that cell, and all others that can have matching rows together."""
    finders, cell_lists = {}, {}
    pools: dict[int | None, _Pool] = {}
    for task in tasks:
        region = task.region
        if id(region) not in finders:
            finders[id(region)] = RangeFinder(region)
        if dimensions := finders[id(region)].find_all_ranges(task.model):
            if (id(region), dimensions) not in cell_lists:
                cell_lists[id(region), dimensions] = _list_cells(region, dimensions).tolist()
            cells = cell_lists[id(region), dimensions]
            matches_all = len(cells) == 1 and all(ranges.holds_all for ranges in dimensions)
            pool = pools.setdefault(cells[0] if matches_all else None, _Pool([], set(), matches_all))
            pool.tasks.append(task)
            pool.cells.update(cells)
    return list(pools.values())


def _sum_points(tasks: Sequence[Task[PointModel]], family: int, slots: Slots, weight_count: int) -> np.ndarray:
    sums = allocate_sums(len(slots.group_of_slot), weight_count)
    charge_bytes(sums.vectors.nbytes, "the groups")
    for task in tasks:
        check_budget()
        points, key_map = task.model.family_points[family], task.selection.key_map
        sum_matching_points(points, task.region, key_map, task.weights, slots, sums)
    return sums.values


def _find_maxima(tasks: Sequence[Task[PointModel]], tables: Sequence[np.ndarray], first_weight: int) -> np.ndarray:
    """Return, per weight of the query, the largest entry of the tasks' `tables` from the stored `first_weight` on."""
    rows = [
        [table[weight] if weight >= first_weight else 0.0 for weight in task.weights.tolist()]
        for task, table in zip(tasks, map(np.ndarray.tolist, tables), strict=True)
    ]
    return np.array([max(column) for column in zip(*rows, strict=True)])


def _estimate_from_samples(
    pool: _Pool, weights: Sequence[Weight], key_groups: KeyGroups, slots: Slots, partials: np.ndarray
) -> None:
    """Add one ratio estimate per group."""
    tasks, cells, matches_all = pool.tasks, np.array(sorted(pool.cells), np.int64), pool.matches_all
    weight_count, grains = partials.shape[1], _find_maxima(tasks, [task.model.grains for task in tasks], 0)
    value_limits, needs_points = np.zeros(weight_count), not matches_all  # Otherwise the totals are the answer.
    if key_groups.has_combinations:
        value_limits = _find_maxima(tasks, [task.model.weights.maxima for task in tasks], 1)
        needs_points |= bool(value_limits.any())
    sums = _sum_points(tasks if needs_points else [], key_groups.family, slots, weight_count)
    strata, prior_shares = pool_strata(tasks, key_groups), np.zeros((len(cells), weight_count))
    positions = {column: index for index, (column, kind) in enumerate(weights) if kind == NOT_NULL}
    count_positions = np.array([0 if kind == ONE else positions.get(column, 0) for column, kind in weights])
    sample_weights = SampleWeights(grains, value_limits, count_positions, *np.zeros((2, weight_count)))
    add_sample_estimates(strata, sums, cells, prior_shares, sample_weights, matches_all, slots, partials)
