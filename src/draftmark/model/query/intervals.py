"""Confidence intervals of COUNT, SUM and AVG from merged partial results."""

from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.partials import (
    COVARIANCE,
    ESTIMATE,
    GRAIN,
    LIMIT_HIGH,
    LIMIT_LOW,
    MISFIT_DOWN,
    MISFIT_UP,
    VARIANCE,
)
from draftmark.model.weights import ZERO_WEIGHT

# The share of the leaves' count noise that is assumed to cancel in an average: an unresolved row moves both terms.
_NOISE_CANCELLATION = 0.85
_COUNT_TOLERANCE = 1e-6
_MIN_ROUNDING_COUNT = 128  # Roundings of float64 that any sum may have: in reading values and in merging totals.
_MAX_ROUNDING_COUNT = 1 << 22  # Longer chains of additions do not round in one direction.
_MIN_UNCANCELLED_SHARE = 1e-3  # A sum of doubles that keeps this share of its magnitudes is as precise as a scan's.


class Scales(NamedTuple):
    noise: float  # Standard deviations.
    misfit: float


# The claim that a group has rows must hold for every group, not at a rate, so it takes wider bounds than an interval.
_PRESENCE_SCALES = Scales(noise=4.5, misfit=2.5)
_MIN_LARGE_GROUP_ROW_COUNT = 3000  # The misfit of a larger group is mostly hard limits, which need no margin.


class Operand(NamedTuple):
    """A measure's positions among the weights of its partials, and what is known of the values that it adds."""

    positive: int
    negative: int
    non_null: int
    is_integer: bool
    minimum: float = -np.inf
    maximum: float = np.inf


class _Partial(NamedTuple):
    estimate: float
    variance: float
    down: float
    up: float
    low: float
    high: float
    grain: float


@compile_helper
def _get_partial(partials: np.ndarray, weight: int) -> _Partial:
    if weight == ZERO_WEIGHT:
        return _Partial(0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0)
    row = partials[weight]
    return _Partial(
        row[ESTIMATE], row[VARIANCE], row[MISFIT_DOWN], row[MISFIT_UP], row[LIMIT_LOW], row[LIMIT_HIGH], row[GRAIN]
    )


@compile_helper
def _limit_part(part: _Partial, limit: float) -> _Partial:
    """Next to a filtered-out sentinel, a sum is mostly rounding error, which the values' own range limits."""
    if not (part.low < limit < part.high):
        return part
    if part.estimate <= limit:
        return _Partial(part.estimate, part.variance, part.down, part.up, part.low, limit, part.grain)
    return _Partial((part.low + limit) / 2, part.variance, limit, limit, part.low, limit, part.grain)


@compile_helper
def _get_signed_partial(partials: np.ndarray, operand: Operand) -> _Partial:
    max_count = _get_partial(partials, operand.non_null).high
    plus = _limit_part(_get_partial(partials, operand.positive), max_count * operand.maximum)
    minus = _limit_part(_get_partial(partials, operand.negative), max_count * -operand.minimum)
    return _Partial(
        plus.estimate - minus.estimate,
        plus.variance + minus.variance,
        plus.down + minus.up,
        plus.up + minus.down,
        plus.low - minus.high,
        plus.high - minus.low,
        max(plus.grain, minus.grain),
    )


@compile_helper
def _compute_noise(variance: float, grain: float, scales: Scales) -> float:
    """Return the noise half-width. Without variance it is z * z grains, the score bound for a count of zero."""
    return scales.noise * np.sqrt(variance + (scales.noise * grain) ** 2)


@compile_helper
def _bound_partial(partial: _Partial, scales: Scales) -> tuple[float, float]:
    noise = _compute_noise(partial.variance, partial.grain, scales)
    low, high = (
        partial.estimate - noise - scales.misfit * partial.down,
        partial.estimate + noise + scales.misfit * partial.up,
    )
    return low if low > partial.low else partial.low, high if high < partial.high else partial.high


@compile_helper
def _bound_rounding(partials: np.ndarray, operand: Operand) -> float:
    """Return the error of adding in float64, or 0 if the sum is exact or as precise as a scan's."""
    plus, minus = _get_partial(partials, operand.positive), _get_partial(partials, operand.negative)
    magnitude = min(plus.high + minus.high, partials[0, LIMIT_HIGH] * max(operand.maximum, -operand.minimum))
    if operand.is_integer and magnitude < 2.0**53:
        return 0.0
    if not operand.is_integer and abs(plus.low - minus.low) >= _MIN_UNCANCELLED_SHARE * (plus.low + minus.low):
        return 0.0
    return magnitude * 2.0**-53 * min(partials[0, LIMIT_HIGH] + _MIN_ROUNDING_COUNT, _MAX_ROUNDING_COUNT)


@compile_hot_kernel
def _fill_sums(partials: np.ndarray, slots: np.ndarray, operand: Operand, scales: Scales, result: np.ndarray) -> None:
    for index, slot in enumerate(slots):
        partial, rounding = _get_signed_partial(partials[slot], operand), _bound_rounding(partials[slot], operand)
        estimate, (low, high) = partial.estimate, _bound_partial(partial, scales)
        low, high = low - rounding, high + rounding
        if operand.is_integer:
            if _COUNT_TOLERANCE < high - low < 2:  # Rounding inward would claim an exact value without proof.
                low = 1.0 if _COUNT_TOLERANCE < low < 1 else max(np.floor(low), partial.low - rounding)
                high = min(max(np.ceil(high), np.floor(low) + 1), partial.high + rounding)
            estimate, low, high = np.rint(estimate), np.ceil(low - _COUNT_TOLERANCE), np.floor(high + _COUNT_TOLERANCE)
        result[0, index], result[1, index], result[2, index] = estimate, min(low, estimate), max(high, estimate)


@compile_helper
def _get_covariance(partials: np.ndarray, weight: int) -> float:
    return 0.0 if weight == ZERO_WEIGHT else partials[weight, COVARIANCE]


@compile_helper
def _compute_residual_variance(
    partials: np.ndarray, operand: Operand, total: _Partial, count: _Partial, mean: float
) -> float:
    """Return the variance of total - mean * count. Samples measure their covariance, and leaves assume theirs."""
    covariance = _get_covariance(partials, operand.positive) - _get_covariance(partials, operand.negative)
    sample_variance = mean**2 * _get_covariance(partials, operand.non_null)
    leaf_variance = max(mean**2 * count.variance - sample_variance, 0.0)
    variance = total.variance - 2 * mean * covariance + sample_variance - _NOISE_CANCELLATION * leaf_variance
    return max(variance, (1 - _NOISE_CANCELLATION) * leaf_variance)


@compile_hot_kernel
def _fill_averages(
    partials: np.ndarray, slots: np.ndarray, operand: Operand, scales: Scales, result: np.ndarray
) -> None:
    minimum, maximum = operand.minimum, operand.maximum
    for index, slot in enumerate(slots):
        total, count = _get_signed_partial(partials[slot], operand), _get_partial(partials[slot], operand.non_null)
        estimate = total.estimate / count.estimate if count.estimate > 0 else 0.0
        total_low, total_high = _bound_partial(total, scales)
        count_low, count_high = _bound_partial(count, scales)
        divisor = max(np.ceil(count_low - _COUNT_TOLERANCE), 1.0)
        count_high = max(np.floor(count_high + _COUNT_TOLERANCE), divisor)
        low = total_low / (count_high if total_low > 0 else divisor)
        high = total_high / (divisor if total_high > 0 else count_high)
        if count_low >= 8:
            variance = _compute_residual_variance(partials[slot], operand, total, count, estimate)
            noise = _compute_noise(variance, max(total.grain, abs(estimate) * count.grain), scales)
            # Misfits of the two terms need not cancel, so they add in quadrature.
            misfit = scales.misfit * np.hypot(max(total.down, total.up), estimate * max(count.down, count.up))
            low, high = (
                max(low, estimate - (noise + misfit) / count_low),
                min(high, estimate + (noise + misfit) / count_low),
            )
        if (
            not minimum <= estimate <= maximum and high > low
        ):  # Clipping must not collapse the interval onto an extreme.
            low, high = min(low, maximum - (high - low)), max(high, minimum + (high - low))
        low, high = min(low, maximum) if low > minimum else minimum, max(high, minimum) if high < maximum else maximum
        rounding = _bound_rounding(partials[slot], operand) / divisor
        low, high = min(low, high) - rounding, max(low, high) + rounding
        result[0, index], result[1, index], result[2, index] = min(max(estimate, low), high), low, high


@compile_hot_kernel
def _fill_certain_counts(
    partials: np.ndarray, slots: np.ndarray, weight: int, scales: Scales, result: np.ndarray
) -> None:
    for index, slot in enumerate(slots):
        count = _get_partial(partials[slot], weight)
        misfit = max(scales.misfit, _PRESENCE_SCALES.misfit * (count.estimate < _MIN_LARGE_GROUP_ROW_COUNT))
        result[index] = np.rint(_bound_partial(count, Scales(max(scales.noise, _PRESENCE_SCALES.noise), misfit))[0])


def bound_sums(partials: np.ndarray, slots: np.ndarray, operand: Operand, scales: Scales) -> np.ndarray:
    """Return [(estimate, low, high), index in `slots`] of the total positive - negative."""
    result = np.empty((3, len(slots)))
    _fill_sums(partials, slots, operand, scales, result)
    return result


def bound_counts(partials: np.ndarray, slots: np.ndarray, weight: int, scales: Scales) -> np.ndarray:
    return bound_sums(partials, slots, Operand(weight, ZERO_WEIGHT, weight, is_integer=True), scales)


def bound_averages(partials: np.ndarray, slots: np.ndarray, operand: Operand, scales: Scales) -> np.ndarray:
    """Return [(estimate, low, high), index in `slots`] of the ratio (positive - negative) / non_null."""
    result = np.empty((3, len(slots)))
    _fill_averages(partials, slots, operand, scales, result)
    return result


def count_certain_rows(partials: np.ndarray, slots: np.ndarray, weight: int, scales: Scales) -> np.ndarray:
    """Return a count under `weight` that each of `slots` reaches by its hard limits, or far beyond its interval."""
    result = np.empty(len(slots))
    _fill_certain_counts(partials, slots, weight, scales, result)
    return result
