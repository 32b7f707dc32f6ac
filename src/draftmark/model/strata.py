"""Strata: each key's total in a point model, and the sums of all its points."""

import numpy as np

from draftmark.model.axes import Region
from draftmark.model.columns import NULL_VALUE, get_time_index
from draftmark.model.key_groups import KeyGroups, KeyMap, Selection
from draftmark.model.point_kernel import TOTAL, add_strata
from draftmark.model.point_model import PointModel
from draftmark.model.point_scan import SAMPLED, allocate_matches, sum_matching_points
from draftmark.model.tasks import Task, allocate_group_slots
from draftmark.model.weights import ZERO_WEIGHT


def pool_strata(tasks: list[Task[PointModel]], key_groups: KeyGroups) -> np.ndarray:
    """Return [weight, key group, (SAMPLED, SQUARES, TOTAL)] over all `tasks`."""
    pooled, family = np.zeros((len(tasks[0].weights), key_groups.group_count, TOTAL + 1)), key_groups.family
    targets = list(pooled)
    for task in tasks:
        model, selection, weights = task.model, task.selection, task.weights.tolist()
        if key_groups.has_combinations:
            first_key, keys = 0, np.arange(len(selection.keys), dtype=np.int32)
            sources = _estimate_combination_strata(model, family, Selection(selection.keys, keys), task.weights)
        else:
            first_key, keys = model.keys.family_starts[family], selection.keys
            sources = [None if each == ZERO_WEIGHT else _get_family_strata(model, family, each) for each in weights]
        for source, target in zip(sources, targets, strict=True):
            if source is not None:
                add_strata(source, first_key, keys, selection.groups, target)
    return pooled


def _sum_all_points(model: PointModel, family: int, key_map: KeyMap, key_count: int, weights: np.ndarray) -> np.ndarray:
    """Return [group of `key_map`, weight, field] with a TOTAL of zero."""
    columns, lows, highs = np.array([get_time_index(model.schema)]), np.array([NULL_VALUE]), np.array([np.inf])
    region = Region(columns, np.arange(2), lows, highs, np.zeros(1, np.int64))
    strata, slots = np.zeros((key_count, len(weights), TOTAL + 1)), allocate_group_slots(key_count)
    sum_matching_points(model.family_points[family], region, key_map, weights, allocate_matches(), slots, strata)
    return strata


def _get_family_strata(model: PointModel, family: int, weight: int) -> np.ndarray:
    """Return [key of the family, field] of a stored weight."""

    def compute_strata() -> np.ndarray:
        first, last = model.keys.family_starts[family : family + 2]
        key_map = KeyMap(first, np.arange(last - first, dtype=np.int32))
        strata = _sum_all_points(model, family, key_map, last - first, np.array([weight]))[:, 0]
        strata[:, TOTAL] = model.totals[weight, first:last]
        return strata

    return model.get_cached_array(("strata", family, weight), compute_strata)


def _estimate_combination_strata(
    model: PointModel, family: int, selection: Selection, weights: np.ndarray
) -> list[np.ndarray | None]:
    """Return [key of `selection`, field] per weight. A total under a weight other than the count is an estimate.

    Combinations outnumber the points, and most queries select few of them, so their strata are not cached.
    """
    sums = _sum_all_points(model, family, selection.key_map, len(selection.keys), weights)
    counts = model.combination_counts.take(selection.keys - model.keys.first_combination)
    priors = model.grains[0] * model.totals[weights, 0] / model.row_count
    means = (sums[:, :, SAMPLED] + priors) / (sums[:, :1, SAMPLED] + model.grains[0])
    sums[:, :, TOTAL] = counts[:, None] * np.where(weights == 0, 1.0, means)
    return [None if weight == ZERO_WEIGHT else sums[:, index].copy() for index, weight in enumerate(weights.tolist())]
