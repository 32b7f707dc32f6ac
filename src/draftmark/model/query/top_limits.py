"""Hard upper limits on the totals of a task's keys, for the search for the largest groups."""

from dataclasses import dataclass

import numpy as np

from draftmark.model.axes import Region, build_unbounded_region
from draftmark.model.jit import compile_hot_kernel
from draftmark.model.key_groups import KeyGroups, Selection
from draftmark.model.leaf_model import LeafModel
from draftmark.model.leaves.leaf_threads import integrate_leaf_tasks
from draftmark.model.partials import LIMIT_HIGH, allocate_partials
from draftmark.model.query.group_slots import allocate_group_slots
from draftmark.model.spans import convert_to_spans
from draftmark.model.tasks import Task
from draftmark.model.weights import ZERO_WEIGHT


@dataclass(slots=True)
class Term:
    """Some keys of a task, with a hard upper limit on the total of each under one weight."""

    task: Task[LeafModel]
    covered_rows: float  # Roughly the model's rows in the time range.
    keys: np.ndarray
    groups: np.ndarray
    limits: np.ndarray

    def select_groups(self, is_selected: np.ndarray) -> "Term":
        indices = np.empty(len(self.groups), np.int64)
        indices = indices[: _list_selected(self.groups, is_selected, indices)]
        return Term(self.task, self.covered_rows, self.keys[indices], self.groups[indices], self.limits[indices])

    def build_task(self) -> Task[LeafModel]:
        return Task(self.task.model, self.task.region, Selection(self.keys, self.groups), self.task.weights)

    def limit_by_time(self, weight: int) -> np.ndarray:
        """Return the limits that the time range alone gives under the query's `weight`."""
        task = self.task
        region = task.region._replace(columns=task.region.columns[:1])
        return _compute_limits(task.model, region, self.keys, task.weights[weight : weight + 1])


def _compute_limits(model: LeafModel, region: Region, keys: np.ndarray, weights: np.ndarray) -> np.ndarray:
    slots, selection = allocate_group_slots(len(keys)), Selection(keys, np.arange(len(keys), dtype=np.int32))
    partials = allocate_partials(slots, len(weights))
    if weights[0] != ZERO_WEIGHT:
        integrate_leaf_tasks([Task(model, region, selection, weights)], slots, partials)
    return partials[:-1, 0, LIMIT_HIGH].copy()


@compile_hot_kernel
def _list_selected(group_array: np.ndarray, selected_array: np.ndarray, output: np.ndarray) -> int:
    groups, is_selected, indices = convert_to_spans((group_array, selected_array, output))
    count = 0
    for index in range(len(groups)):
        indices[count] = index
        count += is_selected[groups[index]]
    return count


@compile_hot_kernel
def add_by_group(group_array: np.ndarray, value_array: np.ndarray, factor: float, output: np.ndarray) -> None:
    """Add `factor` times each value to output[its group]."""
    groups, values, sums = convert_to_spans((group_array, value_array, output))
    for index in range(len(groups)):
        sums[groups[index]] += factor * values[index]


def create_term(task: Task[LeafModel], key_groups: KeyGroups, weight: int) -> Term:
    """Limit all the task's keys by their totals under the query's `weight`."""
    model, keys, weights = task.model, task.selection.keys, task.weights[weight : weight + 1]
    is_cached = task.selection.is_consecutive and not key_groups.has_combinations  # Those are too many to cache.
    cache, cache_key = model.query_cache if is_cached else {}, ("totals", key_groups.family, int(weights[0]))
    if cache_key not in cache:
        region = build_unbounded_region(model.schema)
        cache[cache_key] = _compute_limits(model, region, keys, weights)
    return Term(task, model.count_rows_near(task.region), keys, task.selection.groups, cache[cache_key])
