"""The exact coverage of the interval rule, for populations whose residuals have two sizes."""

import itertools
import math

import numba
import numpy as np
import pytest

from draftmark.model.estimation.intervals import compute_quantile, solve_distance

EXPECTED_COUNTS = (0, 0.05, 0.3, 0.7, 1, 1.5, 2, 3, 4, 5, 6, 8, 12, 20, 40, 100, 400)
SECOND_RESIDUALS = (-1, -0.5, -0.1, 0.05, 0.2, 0.5)


@numba.vectorize
def solve_distances(square, variance, slope):
    return solve_distance(square, variance, slope, 0.0)


def list_binomial_outcomes(row_count, rate):
    spread = 8 * math.sqrt(row_count * rate) + 12
    counts = np.arange(max(0, int(row_count * rate - spread)), min(row_count, int(row_count * rate + spread)) + 1)
    logs = [
        math.lgamma(row_count + 1) - math.lgamma(count + 1) - math.lgamma(row_count - count + 1) for count in counts
    ]
    return counts, np.exp(logs + counts * math.log(rate) + (row_count - counts) * math.log1p(-rate))


def compute_coverage(confidence, rate, row_counts, second_residual, has_slope=True):
    """The first kind of row has the residual 1."""
    (first, first_shares), (second, second_shares) = (list_binomial_outcomes(count, rate) for count in row_counts)
    first, weight, square = first[:, None], 1 / rate, compute_quantile(confidence) ** 2
    errors = row_counts[0] + row_counts[1] * second_residual - weight * (first + second * second_residual)
    variances = weight * (weight - 1) * (first + second * second_residual**2)
    slopes = (
        weight
        * has_slope
        * np.where(errors > 0, 1 if row_counts[0] else max(second_residual, 0), max(-second_residual, 0))
    )
    distances = solve_distances(square, variances, slopes)
    return first_shares @ (np.abs(errors) <= distances + 1e-9) @ second_shares


@pytest.mark.parametrize("rate", [0.001, 0.1, 0.5, 0.9])
@pytest.mark.parametrize("confidence", [0.95, 0.99])
def test_rule_covers_every_population(confidence, rate):
    populations = itertools.product(EXPECTED_COUNTS, EXPECTED_COUNTS, SECOND_RESIDUALS)
    coverages = {
        (counts := (round(first / rate), round(second / rate)), residual): compute_coverage(
            confidence, rate, counts, residual
        )
        for first, second, residual in populations
    }
    worst = min(coverages, key=coverages.get)
    assert coverages[worst] >= confidence, worst


def test_normal_interval_alone_misses_rare_residuals():
    assert compute_coverage(0.95, 0.01, (100, 0), 0.5, has_slope=False) < 0.7
