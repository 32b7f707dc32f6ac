"""Confidence intervals of COUNT, SUM and AVG from merged partial results."""

from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.partials import ESTIMATE, GRAIN, LIMIT_HIGH, LIMIT_LOW, MISFIT_DOWN, MISFIT_UP, VARIANCE
from draftmark.model.weights import ZERO_WEIGHT

# The share of the count's noise that is assumed to cancel in an average: an unresolved row moves both terms.
_NOISE_CANCELLATION = 0.85
_COUNT_TOLERANCE = 1e-6


class Scales(NamedTuple):
    noise: float  # Standard deviations.
    misfit: float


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
def _get_signed_partial(partials: np.ndarray, positive: int, negative: int) -> _Partial:
    plus, minus = _get_partial(partials, positive), _get_partial(partials, negative)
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


@compile_hot_kernel
def bound_sums(
    partials: np.ndarray,
    slots: np.ndarray,
    positive: int,
    negative: int,
    is_integer: bool,
    scales: Scales,
    result: np.ndarray,
) -> None:
    """Fill result[(estimate, low, high), index] with the difference of two weights' totals in each of `slots`."""
    for index, slot in enumerate(slots):
        partial = _get_signed_partial(partials[slot], positive, negative)
        estimate, (low, high) = partial.estimate, _bound_partial(partial, scales)
        if is_integer:
            magnitude = _get_partial(partials[slot], positive).high + _get_partial(partials[slot], negative).high
            tolerance = _COUNT_TOLERANCE + magnitude * (1e-12 if magnitude >= 2.0**53 else 0.0)
            estimate = np.rint(estimate)
            low, high = min(np.ceil(low - tolerance), estimate), max(np.floor(high + tolerance), estimate)
        result[0, index], result[1, index], result[2, index] = estimate, min(low, estimate), max(high, estimate)


@compile_hot_kernel
def bound_averages(
    partials: np.ndarray,
    slots: np.ndarray,
    weights: tuple[int, int, int],
    value_range: tuple[float, float],
    scales: Scales,
    result: np.ndarray,
) -> None:
    """Fill `result` with the ratio of the weights (positive - negative) / count, which lies within `value_range`."""
    minimum, maximum = value_range
    for index, slot in enumerate(slots):
        total, count = (
            _get_signed_partial(partials[slot], weights[0], weights[1]),
            _get_partial(partials[slot], weights[2]),
        )
        estimate = total.estimate / count.estimate if count.estimate > 0 else 0.0
        total_low, total_high = _bound_partial(total, scales)
        count_low, count_high = _bound_partial(count, scales)
        divisor = max(np.ceil(count_low - _COUNT_TOLERANCE), 1.0)
        count_high = max(np.floor(count_high + _COUNT_TOLERANCE), divisor)
        low = total_low / (count_high if total_low > 0 else divisor)
        high = total_high / (divisor if total_high > 0 else count_high)
        if count_low >= 8:
            count_variance = estimate**2 * count.variance
            variance = max(
                total.variance - _NOISE_CANCELLATION * count_variance, (1 - _NOISE_CANCELLATION) * count_variance
            )
            noise = _compute_noise(variance, max(total.grain, abs(estimate) * count.grain), scales)
            # Misfits of the two terms need not cancel, so they add in quadrature.
            misfit = scales.misfit * np.hypot(max(total.down, total.up), estimate * max(count.down, count.up))
            low, high = (
                max(low, estimate - (noise + misfit) / count_low),
                min(high, estimate + (noise + misfit) / count_low),
            )
        low, high = min(low, maximum) if low > minimum else minimum, max(high, minimum) if high < maximum else maximum
        low, high = min(low, high), max(low, high)
        result[0, index], result[1, index], result[2, index] = min(max(estimate, low), high), low, high
