"""Partial results: what integrating one model adds to a group. Merging is addition, in any order.

Noise is independent, so variances add. Misfit can be shared by every leaf, so its bounds add linearly.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.vectors import Vector, select_value
from draftmark.sql.aggregation import MAX_GROUP_COUNT

# MISFIT_* bound the model's error in each direction. LIMIT_* hold with certainty. GRAIN is the largest single
# unresolved contribution, which governs the interval when few rows or points decide it; it merges by maximum.
# COVARIANCE is that of a weight's sampling noise with the noise of its column's count. Only samples add to it.
ESTIMATE, VARIANCE, MISFIT_DOWN, MISFIT_UP, LIMIT_LOW, LIMIT_HIGH, GRAIN, COVARIANCE = range(8)
FIELD_COUNT = 8


class Partial(NamedTuple):
    """The fields above up to GRAIN, in their order, as numbers or as vectors."""

    estimate: Any
    variance: Any
    down: Any
    up: Any
    low: Any
    high: Any
    grain: Any


class Slots(NamedTuple):
    """Assigns consecutive slots to the groups that occur, out of key_group * cell_count + cell."""

    slot_of_group: np.ndarray  # The slot plus one, or 0.
    group_of_slot: np.ndarray  # The last slot absorbs the groups past the capacity.
    slot_count: np.ndarray  # [1]
    cell_count: int


def allocate_slots(key_group_count: int, cell_count: int) -> Slots:
    group_count = key_group_count * cell_count
    capacity = min(group_count, MAX_GROUP_COUNT) + 1
    return Slots(np.zeros(group_count, np.int32), np.empty(capacity, np.int64), np.zeros(1, np.int64), cell_count)


def allocate_partials(slots: Slots, weight_count: int) -> np.ndarray:
    return np.zeros((len(slots.group_of_slot), weight_count, FIELD_COUNT))


@compile_helper
def find_slot(slots: Slots, key_group: int, cell: int) -> int:
    group = key_group * slots.cell_count + cell
    if slots.slot_of_group[group] == 0:
        slots.slot_count[0] = min(slots.slot_count[0] + 1, len(slots.group_of_slot))
        slots.slot_of_group[group] = slots.slot_count[0]
        slots.group_of_slot[slots.slot_count[0] - 1] = group
    return slots.slot_of_group[group] - 1


@compile_helper
def limit_partial(estimate: Any, variance: Any, down: Any, up: Any, low: Any, high: Any, grain: Any) -> Partial:
    """Return one contribution, or a vector of them, with its error terms replaced by hard limits that are tighter."""
    estimate = min(max(estimate, low), high)
    span, below, above = high - low, estimate - low, high - estimate
    is_modeled = (variance < span * span / 4) & (grain < 0.999 * span)  # An unsampled key has grain == span.
    return Partial(
        estimate,
        select_value(is_modeled, variance, 0.0),
        select_value(is_modeled & (down < below), down, below),
        select_value(is_modeled & (up < above), up, above),
        low,
        high,
        select_value(is_modeled, grain, 0.0),
    )


@compile_helper
def add_partial(
    partial: np.ndarray, estimate: float, variance: float, down: float, up: float, low: float, high: float, grain: float
) -> float:
    """Return the variance that was added: 0 if the hard limits replaced it."""
    addend = limit_partial(estimate, variance, down, up, low, high, grain)
    partial[ESTIMATE] += addend.estimate
    partial[VARIANCE] += addend.variance
    partial[MISFIT_DOWN] += addend.down
    partial[MISFIT_UP] += addend.up
    partial[LIMIT_LOW] += addend.low
    partial[LIMIT_HIGH] += addend.high
    partial[GRAIN] = max(partial[GRAIN], addend.grain)
    return addend.variance


@compile_helper
def bound_cut_error(cut: Vector, roughness: Vector) -> Vector:
    """Bound the error of splitting a unit mass at the share f, where cut = f * (1 - f).

    `roughness` is the relative variation of the density. A smooth density errs in proportion to `cut`; a rough one
    can concentrate its mass on the short side, hence the square root.
    """
    return roughness * (cut + 0.5 * min(roughness, 1.0) * math.sqrt(cut))
