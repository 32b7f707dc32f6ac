"""Strata: each key's total in a point model, and the sums of all its points."""

from collections.abc import Sequence

import numpy as np

from draftmark.model.axes import build_unbounded_region
from draftmark.model.key_groups import KeyGroups, KeyMap
from draftmark.model.point_model import PointModel
from draftmark.model.query.group_slots import allocate_group_slots
from draftmark.model.query.point_kernel import TOTAL, add_strata
from draftmark.model.query.point_scan import allocate_sums, sum_matching_points
from draftmark.model.tasks import Task
from draftmark.model.weights import ZERO_WEIGHT


def pool_strata(tasks: Sequence[Task[PointModel]], key_groups: KeyGroups) -> np.ndarray:
    """Return [weight, key group, (SAMPLED, SQUARES, PRODUCTS, TOTAL)] over all `tasks`."""
    pooled, family = np.zeros((len(tasks[0].weights), key_groups.group_count, TOTAL + 1)), key_groups.family
    if key_groups.has_combinations:
        for task in tasks:
            _add_combination_strata(task, family, pooled)
        return pooled
    weight_lists = [task.weights.tolist() for task in tasks]
    for task, weights in zip(tasks, weight_lists, strict=True):
        _cache_strata(task.model, family, weights)
    is_reusable = family > 0 and not key_groups.masks and all(task.selection.is_consecutive for task in tasks)
    for target, weights in zip(pooled, zip(*weight_lists, strict=True), strict=True):
        (_extend_pool if is_reusable else _add_cached_strata)(tasks, weights, family, target)
    return pooled


def _add_cached_strata(
    tasks: Sequence[Task[PointModel]], weights: Sequence[int], family: int, target: np.ndarray
) -> None:
    for task, weight in zip(tasks, weights, strict=True):
        if weight != ZERO_WEIGHT:
            model, selection = task.model, task.selection
            source, first_key = model.query_cache["strata", family, weight], model.keys.family_starts[family]
            add_strata(source, first_key, selection.keys, selection.groups, target)


def _extend_pool(tasks: Sequence[Task[PointModel]], weights: Sequence[int], family: int, target: np.ndarray) -> None:
    """Do the equivalent of _add_cached_strata for tasks whose groups are the codes of all their keys.

    Most ticks only append a delta, so the oldest one keeps the sum of the longest run that it has started.
    """
    cache, cache_key = tasks[0].model.query_cache, ("pool", family, weights[0])
    members = [(task.selection.groups, weight) for task, weight in zip(tasks, weights, strict=True)]
    known_members, known_pool = cache.get(cache_key, ([], target[:0]))
    is_consistent = all(
        codes is known_codes and weight == known_weight
        for (codes, weight), (known_codes, known_weight) in zip(members, known_members, strict=False)
    )
    known_count = len(known_members) if is_consistent and len(known_members) <= len(members) else 0
    if known_count:
        target[: len(known_pool)] = known_pool[: len(target)]
    _add_cached_strata(tasks[known_count:], weights[known_count:], family, target)
    if len(members) > len(known_members) or not is_consistent:
        cache[cache_key] = members, target.copy()


def _sum_all_points(model: PointModel, family: int, key_map: KeyMap, key_count: int, weights: np.ndarray) -> np.ndarray:
    """Return [group of `key_map`, index in `weights`, (SAMPLED, SQUARES, PRODUCTS)]."""
    region = build_unbounded_region(model.schema)
    sums, slots = allocate_sums(key_count, len(weights)), allocate_group_slots(key_count)
    sum_matching_points(model.family_points[family], region, key_map, weights, slots, sums)
    return sums.values[:, : len(weights), :TOTAL]


def _cache_strata(model: PointModel, family: int, weights: list[int]) -> None:
    """Put [key of the family, field] in the model's cache for each of the stored `weights`."""
    cache = model.query_cache
    if missing := [each for each in weights if ("strata", family, each) not in cache and each != ZERO_WEIGHT]:
        first, last = model.keys.family_starts[family : family + 2]
        key_map = KeyMap(first, np.arange(last - first, dtype=np.int32))
        sums = _sum_all_points(model, family, key_map, last - first, np.array(missing))
        for index, weight in enumerate(missing):
            cache["strata", family, weight] = np.column_stack([sums[:, index], model.totals[weight, first:last]])


def _add_combination_strata(task: Task[PointModel], family: int, pooled: np.ndarray) -> None:
    """Add the strata of the weights that equal the count, since a combination has no other total.

    Combinations outnumber the points, and most queries select few of them, so their strata are not cached.
    """
    model, selection, group_count = task.model, task.selection, pooled.shape[1]
    sums = _sum_all_points(model, family, selection.key_map, group_count, np.zeros(1, np.int64))
    counts = model.combination_counts.take(selection.keys - model.keys.first_combination)
    pooled[task.weights == 0] += np.column_stack([sums[:, 0], np.bincount(selection.groups, counts, group_count)])
