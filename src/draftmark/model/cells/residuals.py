"""Decides how much of a difference between a sample and a model is the model's error."""

import numpy as np

from draftmark.model.simd.lanes import compile_inline, compile_kernel

_EVEN_ODDS_CHI_SQUARE = 9  # Of a residual that is as likely a flaw of the model as noise.


@compile_inline
def compute_flaw_probability(residual: float, variance: float) -> float:
    """Return the probability that `residual` is a flaw of the model, if it has `variance` without one."""
    return 1 / (1 + np.exp((_EVEN_ODDS_CHI_SQUARE - residual**2 / variance) / 2))


@compile_kernel
def estimate_squared_error(residual: float, variance: float) -> float:
    """Return the expected square of the model's unforeseen error, if `residual` has `variance` without one."""
    return residual**2 * compute_flaw_probability(residual, variance)
