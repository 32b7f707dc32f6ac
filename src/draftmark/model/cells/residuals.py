"""Measures differences from what a model expects, and decides how much of them is the model's error."""

import numpy as np

from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel
from draftmark.model.simd.vectors import select_values, widen_value

_EVEN_ODDS_CHI_SQUARE = 9  # Of a residual that is as likely a flaw of the model as noise.


@compile_inline
def compute_flaw_probability(residual: float, variance: float) -> float:
    """Return the probability that `residual` is a flaw of the model, if it has `variance` without one."""
    return 1 / (1 + np.exp((_EVEN_ODDS_CHI_SQUARE - residual**2 / variance) / 2))


@compile_kernel
def estimate_squared_error(residual: float, variance: float) -> float:
    """Return the expected square of the model's unforeseen error, if `residual` has `variance` without one."""
    return residual**2 * compute_flaw_probability(residual, variance)


@compile_inline
def measure_excess(sums: np.ndarray, counts: np.ndarray, index: int) -> tuple[float, float]:
    """Return how far the mean of the bucket or bin `index` is above both sides, and below; infinity without any."""
    mean, rise, fall = sums[index] / (widen_value(counts[index]) + TINY), np.inf, np.inf
    for direction in (-1, 1):
        low, high = np.inf, -np.inf
        for neighbor in (index + direction, index + 2 * direction):  # A spike may span two of them.
            if 0 <= neighbor < len(sums):
                other, has_rows = sums[neighbor] / counts[neighbor], counts[neighbor] > 0
                low, high = (
                    min(low, select_values(has_rows, other, low)),
                    max(high, select_values(has_rows, other, high)),
                )
        rise = min(rise, select_values(low <= high, mean - low, rise))
        fall = min(fall, select_values(low <= high, high - mean, fall))
    return rise, fall
