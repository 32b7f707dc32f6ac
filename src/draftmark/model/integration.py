"""Integration of boxes over a list of models, into partial results per group and weight."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from draftmark.model.axes import CellSpace, Region
from draftmark.model.base_model import Model
from draftmark.model.columns import NULL_VALUE
from draftmark.model.key_groups import KeyGroups, Selection
from draftmark.model.leaf_kernel import integrate_leaves
from draftmark.model.leaf_model import LeafModel
from draftmark.model.partials import ESTIMATE, LIMIT_HIGH, Slots, allocate_partials, allocate_slots
from draftmark.model.point_kernel import (
    SAMPLED,
    SQUARES,
    add_exact_sums,
    add_sample_estimates,
    add_strata,
    sum_matching_points,
)
from draftmark.model.point_model import PointModel
from draftmark.model.regions import Box
from draftmark.model.weights import Weight

# With fewer candidates than this, pruning them by time costs more than it saves.
_MIN_PRUNED_CANDIDATES = 200
_ALL_GROUPS = np.zeros(0, np.bool_)


@dataclass(frozen=True)
class _Task:
    """One box in the terms of one model."""

    model: Model
    region: Region
    selection: Selection
    weights: np.ndarray


def _list_possible_cells(task: _Task) -> tuple[np.ndarray, bool]:
    """Return the cells that the model's value ranges allow, and whether the region holds all its rows."""
    region, cells, matches_all = task.region, np.zeros(1, np.int64), True
    for dimension, column in enumerate(region.columns.tolist()):
        if column < 0:
            cells = cells + region.cells[0]
            continue
        summary, span = task.model.summaries[column], slice(*region.starts[dimension : dimension + 2])
        lows, highs = region.lows[span], region.highs[span]
        minimum, maximum = summary.minimum, summary.maximum
        if summary.text_counts:
            minimum, maximum = 0, len(summary.text_counts) - 1
        is_possible = (lows <= maximum) & (highs > minimum)
        is_possible[0] |= summary.null_count > 0 and lows[0] == NULL_VALUE
        possible = is_possible.nonzero()[0]
        lowest = NULL_VALUE if summary.null_count else minimum
        matches_all &= len(possible) == 1 and lows[possible[0]] <= lowest and highs[possible[0]] > maximum
        cells = np.add.outer(cells, region.cells[span][possible]).ravel()
    return cells, bool(matches_all)


class Integrator:
    """Integrates the boxes of one query. All its results share `slots`."""

    def __init__(
        self, models: Sequence[Model], key_groups: KeyGroups, cell_space: CellSpace, group_columns: Sequence[str]
    ) -> None:
        self._models = models
        self._key_groups = key_groups
        self._cell_space = cell_space
        self._group_columns = group_columns
        self.slots = allocate_slots(key_groups.group_count, cell_space.cell_count)

    def integrate_boxes(self, boxes: Sequence[Box], weights: Sequence[Weight]) -> np.ndarray:
        """Return partials[slot, weight, field]. The first of `weights` is the count."""
        partials, leaf_tasks = self._integrate_points(boxes, weights)
        self._integrate_leaves(leaf_tasks, self.slots, partials)
        return partials

    def integrate_top_groups(
        self, boxes: Sequence[Box], weights: Sequence[Weight], signed_weights: tuple[int, int], top_count: int
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return partials that are complete for the returned mask of key groups, given one cell per key group.

        The mask includes the `top_count` largest estimates of the difference of the two `signed_weights`, the second
        of which is negative if absent. The other groups are pruned by their hard upper limits.
        """
        partials, tasks = self._integrate_points(boxes, weights)
        positive, negative = signed_weights

        def read_field(slots: Slots, source: np.ndarray, weight: int, field: int) -> np.ndarray:
            return np.where(slots.slot_of_group > 0, source[:, weight, field].take(slots.slot_of_group - 1), 0.0)

        point_estimates = read_field(self.slots, partials, positive, ESTIMATE)
        limits = point_estimates.copy()
        for task in tasks:
            assert isinstance(task.model, LeafModel)
            totals = task.model.get_total_limits(task.weights[positive])[self._get_first_key(task) :]
            limits += np.bincount(task.selection.groups, totals.take(task.selection.keys), len(limits))
        is_done = np.zeros(len(limits), np.bool_)
        is_done[np.argpartition(-limits, 2 * top_count)[: 2 * top_count]] = True
        self._integrate_leaves(tasks, self.slots, partials, is_done)
        estimates = read_field(self.slots, partials, positive, ESTIMATE)
        if negative >= 0:
            estimates -= read_field(self.slots, partials, negative, ESTIMATE)
        threshold = np.partition(estimates[is_done], top_count)[top_count] - 1  # The margin keeps ties after rounding.
        threshold = threshold if threshold > 0 else -np.inf
        is_candidate = (limits >= threshold) & ~is_done
        if np.count_nonzero(is_candidate) > _MIN_PRUNED_CANDIDATES and any(
            len(task.region.columns) > 1 for task in tasks
        ):
            slots = allocate_slots(len(limits), 1)
            time_partials = allocate_partials(slots, 2)
            time_tasks = [
                _Task(
                    task.model,
                    task.region._replace(columns=task.region.columns[:1]),
                    task.selection,
                    task.weights[[0, positive]],
                )
                for task in tasks
            ]
            self._integrate_leaves(time_tasks, slots, time_partials, is_candidate)
            is_candidate &= point_estimates + read_field(slots, time_partials, 1, LIMIT_HIGH) >= threshold
        self._integrate_leaves(tasks, self.slots, partials, is_candidate)
        return partials, is_done | is_candidate

    def _get_first_key(self, task: _Task) -> int:
        return task.model.keys.family_starts[self._key_groups.family]

    def _list_tasks(self, box: Box, weights: Sequence[Weight]) -> list[_Task]:
        shared_masks = self._key_groups.masks
        masks = {
            name: box[name] for name in self._group_columns if name in box and box[name] is not shared_masks.get(name)
        }
        feature_box = {name: values for name, values in box.items() if name not in self._group_columns}
        regions = self._cell_space.build_regions(feature_box, self._models)
        return [
            _Task(model, region, selection.restrict(masks), model.weights.find_indices(weights))
            for model, region, selection in zip(self._models, regions, self._key_groups.selections, strict=True)
            if region is not None and len(selection.keys)
        ]

    def _integrate_leaves(
        self, tasks: Sequence[_Task], slots: Slots, partials: np.ndarray, is_included: np.ndarray | None = None
    ) -> None:
        for task in tasks:
            model, selection = task.model, task.selection
            assert isinstance(model, LeafModel)
            if is_included is not None:
                selection = selection.take(is_included.take(selection.groups))
            keys = selection.keys + np.int32(self._get_first_key(task))
            integrate_leaves(model, task.region, task.weights, keys, selection.groups, _ALL_GROUPS, slots, partials)

    def _integrate_points(self, boxes: Sequence[Box], weights: Sequence[Weight]) -> tuple[np.ndarray, list[_Task]]:
        """Return the partials of all point models, and the remaining tasks."""
        partials, leaf_tasks = allocate_partials(self.slots, len(weights)), []
        for box in boxes:
            tasks = self._list_tasks(box, weights)
            leaf_tasks += [task for task in tasks if isinstance(task.model, LeafModel)]
            if exact_tasks := [task for task in tasks if isinstance(task.model, PointModel) and task.model.is_exact]:
                add_exact_sums(self._sum_points(exact_tasks)[: self.slots.slot_count[0]], partials)
            if sampled_tasks := [
                task for task in tasks if isinstance(task.model, PointModel) and not task.model.is_exact
            ]:
                self._estimate_from_samples(sampled_tasks, partials)
        return partials, leaf_tasks

    def _sum_points(self, tasks: Sequence[_Task]) -> np.ndarray:
        family = self._key_groups.family
        sums = np.zeros((len(self.slots.group_of_slot), len(tasks[0].weights), SQUARES + 1))
        for task in tasks:
            assert isinstance(task.model, PointModel)
            key_count = task.model.keys.family_starts[family + 1] - self._get_first_key(task)
            keys, groups, _ = task.selection
            sum_matching_points(
                task.model.get_points(family), task.region, key_count, keys, groups, task.weights, self.slots, sums
            )
        return sums

    def _estimate_from_samples(self, tasks: Sequence[_Task], partials: np.ndarray) -> None:
        """Pool the samples that can hold matching rows, and add one ratio estimate per group."""
        family, weight_count = self._key_groups.family, len(tasks[0].weights)
        strata = np.zeros((weight_count, self._key_groups.group_count, SQUARES + 1))
        grains, value_limits = np.zeros(weight_count), np.zeros(weight_count)
        pooled_tasks, cell_lists, matches_all = [], [], True
        for task in tasks:
            model = task.model
            assert isinstance(model, PointModel)
            cells, model_matches_all = _list_possible_cells(task)
            if len(cells):
                pooled_tasks.append(task)
                cell_lists.append(cells)
                matches_all &= model_matches_all
                for index, weight in enumerate(task.weights.tolist()):
                    if weight >= 0:
                        add_strata(
                            model.get_strata(family, weight), task.selection.keys, task.selection.groups, strata[index]
                        )
                        grains[index] = max(grains[index], model.grains[weight])
                        if weight > 0 and family > len(self._group_columns):
                            value_limits[index] = max(value_limits[index], model.weights.maxima[weight])
        if not pooled_tasks:
            return
        cells, sums = np.unique(np.concatenate(cell_lists)), self._sum_points(pooled_tasks)
        matches_all &= len(cells) == 1
        slot_count = self.slots.slot_count[0]
        positions = cells.searchsorted(self.slots.group_of_slot[:slot_count] % self.slots.cell_count)
        matched = [
            np.bincount(positions, sums[:slot_count, index, SAMPLED], len(cells) + 1)[:-1]
            for index in range(weight_count)
        ]
        prior_shares = np.ascontiguousarray(np.transpose(matched) / np.maximum(strata[:, :, SAMPLED].sum(1), 1e-300))
        prior_shares[:] = 1.0 if matches_all else prior_shares
        add_sample_estimates(strata, sums, cells, prior_shares, grains, value_limits, matches_all, self.slots, partials)
