"""Pruning of the groups that cannot be among the largest, by successively tighter upper bounds on their estimates.

A bound holds for the estimate itself, so the kept groups and their intervals equal those of a full evaluation.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from draftmark.model.integration import Integrator
from draftmark.model.leaf_model import LeafModel
from draftmark.model.leaf_threads import integrate_leaf_tasks
from draftmark.model.partials import ESTIMATE, LIMIT_HIGH, Slots, allocate_partials, allocate_slots
from draftmark.model.regions import Box
from draftmark.model.tasks import Task
from draftmark.model.weights import ZERO_WEIGHT, Weight

_MIN_SCREENED_CANDIDATES = 100  # With fewer candidates, another bound costs more than it saves.
_BOUND_MARGIN = 1 + 1e-9  # A bound and its estimate are summed in different orders.


def _read_field(slots: Slots, partials: np.ndarray, weight: int, field: int) -> np.ndarray:
    """Return a field of `partials` by group."""
    values, slot_count = np.zeros(len(slots.slot_of_group)), slots.slot_count[0]
    values[slots.group_of_slot[:slot_count]] = partials[:slot_count, weight, field]
    return values


class TopGroupSearch:
    """Needs one cell per key group. After `run`, `partials` is complete for the groups in `is_complete`."""

    def __init__(self, integrator: Integrator, boxes: Sequence[Box], weights: Sequence[Weight]) -> None:
        self._key_groups, self._slots = integrator.key_groups, integrator.slots
        self.partials, self._tasks = integrator.integrate_point_models(boxes, weights)
        self.is_complete = np.zeros(self._key_groups.group_count, np.bool_)

    def run(self, positive: int, negative: int, count: int, top_count: int) -> None:
        """Complete the `top_count` groups with the largest difference of the weights `positive` and `negative`.

        Groups without mass under the weight `count` are NULL, which sorts first, so those are completed too.
        """
        point_estimates = _read_field(self._slots, self.partials, positive, ESTIMATE)
        bounds = sum((self._get_total_limits(task, positive) for task in self._tasks), point_estimates)
        is_candidate = np.zeros_like(self.is_complete)
        is_candidate[np.argpartition(bounds, -2 * top_count)[-2 * top_count :]] = True
        self._complete_groups(is_candidate)
        threshold = self._find_threshold(is_candidate.nonzero()[0], positive, negative, top_count)
        is_candidate = (bounds * _BOUND_MARGIN >= threshold) & ~self.is_complete
        time_tasks = [
            replace(task, region=task.region._replace(columns=task.region.columns[:1])) for task in self._tasks
        ]
        is_filtered = any(len(task.region.columns) > 1 for task in self._tasks)
        for tasks in (time_tasks, self._tasks)[: 1 + is_filtered]:
            if threshold > 0 and np.count_nonzero(is_candidate) > _MIN_SCREENED_CANDIDATES:
                bounds = point_estimates + self._screen_groups(tasks, [positive], is_candidate, ESTIMATE)
                is_candidate &= bounds * _BOUND_MARGIN >= threshold
        if count > 0:
            is_candidate |= self._find_possible_nulls(count, ~(is_candidate | self.is_complete))
        self._complete_groups(is_candidate)

    def _complete_groups(self, is_included: np.ndarray) -> None:
        if is_included.any():
            integrate_leaf_tasks(self._tasks, self._slots, self.partials, is_included)
        self.is_complete |= is_included

    def _find_threshold(self, groups: np.ndarray, positive: int, negative: int, top_count: int) -> float:
        """Return a value that `top_count` of the complete `groups` exceed; -inf unless it is positive."""
        slots = self._slots.slot_of_group[groups]
        rows = self.partials[slots[slots > 0] - 1, :, ESTIMATE]
        estimates = rows[:, positive] - (0.0 if negative == ZERO_WEIGHT else rows[:, negative])
        if len(estimates) < top_count:
            return -np.inf
        threshold = np.partition(estimates, -top_count)[-top_count] - 1  # The margin keeps ties after rounding.
        return threshold if threshold > 0 else -np.inf

    def _get_total_limits(self, task: Task[LeafModel], index: int) -> np.ndarray:
        """Return an upper limit on each group's total under the query's weight `index`."""
        model, selection, weight = task.model, task.selection, int(task.weights[index])
        return self._key_groups.get_cached_array(
            ("total_limits", selection, weight),
            lambda: np.bincount(
                selection.groups, model.get_total_limits(weight)[selection.keys], len(self.is_complete)
            ),
        )

    def _screen_groups(
        self, tasks: Sequence[Task[LeafModel]], indices: list[int], is_included: np.ndarray, field: int
    ) -> np.ndarray:
        """Return a field, by group, of the last of the query's weights `indices`, without joining the features."""
        slots = allocate_slots(len(is_included), 1)
        partials = allocate_partials(slots, len(indices))
        tasks = [replace(task, weights=task.weights[indices]) for task in tasks]
        integrate_leaf_tasks(tasks, slots, partials, is_included, True)
        return _read_field(slots, partials, -1, field)

    def _find_possible_nulls(self, count: int, is_unknown: np.ndarray) -> np.ndarray:
        """Return the groups of `is_unknown` for which no model allows a matching value under the weight `count`."""
        is_unknown &= _read_field(self._slots, self.partials, count, LIMIT_HIGH) <= 0.5
        # Where the count's hard limit is 0, a model adds nothing. That matters only if another one lists the group.
        indices = [count] if len(self._tasks) == 1 and len(self._key_groups.selections) == 1 else [0, count]
        for task in sorted(self._tasks, key=lambda task: -task.model.count_rows_near(task.region)):
            if np.count_nonzero(is_unknown) > _MIN_SCREENED_CANDIDATES:
                is_unknown &= self._screen_groups([task], indices, is_unknown, LIMIT_HIGH) <= 0.5
        return is_unknown
