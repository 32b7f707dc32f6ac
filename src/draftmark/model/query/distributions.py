"""MIN, MAX, percentiles and STDDEV, from one pass over the matching points. Intervals are design-based.

Each function returns [(estimate, low, high), group].
"""

from dataclasses import dataclass

import numpy as np

from draftmark.model.query.lazy import LazyProperty
from draftmark.model.query.point_ranks import select_ranks, thin_points
from draftmark.model.query.points import Points, PointValues
from draftmark.sorting import sort_by_key
from draftmark.sql.aggregation import Measure

_MAX_EXTRAPOLATED_SPACING_COUNT = 5  # After a longer gap in ranks, a group's values end before the column's do.
_MIN_DEVIATION_POINT_COUNT = 8
_EXACT_NOISE_SCALE = 7.0  # An interval that holds only one sampled value needs this many standard deviations.
_MIN_WIDTH_SHARE = 1e-6  # Of a sampled percentile or of its limits' distance. Zero width would claim a proof.


@dataclass
class Distribution:
    """The values of one column in each group."""

    points: Points  # Without NULL.
    values: PointValues
    minima: np.ndarray  # [group]: hard limits.
    maxima: np.ndarray
    multiplicities: np.ndarray  # [group]: the most rows that one point stands for; 0 if all rows are points.
    reference: tuple[np.ndarray, np.ndarray]  # The column's ascending values in any group, and their row counts.
    noise_scale: float  # In standard deviations.

    def sum_by_group(self, addends: np.ndarray) -> np.ndarray:
        return np.bincount(self.points.groups, addends, len(self.minima)).astype(np.float64)

    @LazyProperty
    def row_counts(self) -> np.ndarray:
        return self.sum_by_group(self.points.row_counts)

    @LazyProperty
    def group_order(self) -> tuple[np.ndarray, np.ndarray]:
        return sort_by_key(self.points.groups.astype(np.int32), len(self.minima))


def _find_ranks(distribution: Distribution, values: np.ndarray, ranks: np.ndarray) -> np.ndarray:
    """Return each group's value at a fractional rank from 0 on, or the group's limit beyond its points."""
    whole_ranks, fractions = np.array([np.floor(ranks), np.ceil(ranks)]), ranks % 1
    order, starts = distribution.group_order
    values, weights = (np.asarray(each.take(order), np.float64) for each in (values, distribution.points.row_counts))
    found = select_ranks(starts, values, weights, ranks)
    found = np.where(whole_ranks >= distribution.row_counts, distribution.maxima, found)
    below, above = np.where(whole_ranks < 0, distribution.minima, found)
    return np.where(below == above, below, below * (1 - fractions) + above * fractions)


def bound_percentiles(distribution: Distribution, measure: Measure) -> np.ndarray:
    """Bound the rank of the percentile, and read the values at those bounds (Woodruff's interval)."""
    points, multiplicities = distribution.points, distribution.multiplicities
    row_counts, values = distribution.row_counts, distribution.values.means
    fraction, last_ranks, is_discrete = (
        measure.fraction,
        np.maximum(row_counts - 1, 0),
        measure.function != "percentile",
    )
    ranks = np.floor((np.ceil(fraction * row_counts) - 1).clip(0, last_ranks)) if is_discrete else fraction * last_ranks
    if measure.function == "percentile_disc_descending":
        fraction, ranks = 1 - fraction, np.floor(last_ranks) - ranks
    estimates = _find_ranks(distribution, values, ranks)
    # Each side of the percentile can have its own sample rate, since models cover different times.
    own_estimates, pooled_square = estimates.take(points.groups), fraction * (1 - fraction)
    squares = np.where(values < own_estimates, (1 - fraction) ** 2, fraction**2)
    squares[values == own_estimates] = pooled_square
    variances = np.maximum(*(distribution.sum_by_group(points.variances * each) for each in (squares, pooled_square)))
    deviations = np.sqrt(variances + 2 * pooled_square * multiplicities**2)

    def find_bounds(noise_scale: float) -> np.ndarray:
        errors = noise_scale * deviations + multiplicities
        errors = np.ceil(errors) if is_discrete else errors
        pairs = zip(distribution.values[1:3], (ranks - errors, ranks + errors), strict=True)
        return np.clip([_find_ranks(distribution, *pair) for pair in pairs], distribution.minima, distribution.maxima)

    bounds = find_bounds(distribution.noise_scale)
    if (is_tied := (bounds[0] == bounds[1]) & (multiplicities > 0)).any():
        bounds = np.where(is_tied, find_bounds(max(_EXACT_NOISE_SCALE, distribution.noise_scale)), bounds)
        margins = _MIN_WIDTH_SHARE * np.maximum(np.abs(bounds[0]), distribution.maxima / 2 - distribution.minima / 2)
        bounds += np.outer([-1, 1], np.where(is_tied, margins, 0))
    result = np.array([estimates, *bounds])
    values, counts = distribution.reference
    result[0, row_counts == 0] = np.interp(fraction * counts.sum(), counts.cumsum() - counts / 2, values)
    return result.clip(distribution.minima, distribution.maxima)


def bound_maxima(distribution: Distribution) -> np.ndarray:
    """The bounds are certain: a matching row's value, and the hard limit."""
    points, values = distribution.points, distribution.values
    largest, lows = distribution.minima.copy(), distribution.minima.copy()
    np.maximum.at(largest, points.groups, values.means)
    np.maximum.at(lows, points.groups, np.where(points.certain_counts > 0, values.lows, -np.inf))
    # In the ranks of the whole column, the unsampled rows reach one spacing of the points past the largest one.
    reference, counts = distribution.reference
    shares = (counts.cumsum() - counts / 2) / counts.sum()
    row_counts = distribution.row_counts
    indices, weights = thin_points(points.groups, len(largest))
    weights *= points.row_counts.take(indices)
    groups, point_ranks = points.groups.take(indices), np.interp(values.means.take(indices), reference, shares)
    rank_sums, weight_sums = (np.bincount(groups, each, len(largest)) for each in (weights * point_ranks, weights))
    top_ranks, multiplicities = np.interp(largest, reference, shares), np.maximum(distribution.multiplicities, 1)
    divisors = np.maximum(row_counts, 1)
    spacings = 2 * (top_ranks - rank_sums / np.maximum(weight_sums, 1)) * multiplicities / divisors
    is_extrapolated = (multiplicities > 1) & (1 - top_ranks < _MAX_EXTRAPOLATED_SPACING_COUNT * spacings)
    ranks = np.where(row_counts > 0, 1 - spacings / multiplicities, 1 - 1 / (1 + multiplicities / 2))
    extrapolated = np.maximum(np.interp(ranks, shares, reference), largest)
    estimates = np.where(is_extrapolated | (row_counts == 0), extrapolated, largest)
    highs = np.where(distribution.multiplicities > 0, distribution.maxima, lows)
    np.maximum.at(highs, points.groups, values.highs)
    return np.array([estimates, lows, highs]).clip(distribution.minima, distribution.maxima)


def bound_minima(distribution: Distribution) -> np.ndarray:
    (means, lows, highs, deviations), (reference, counts) = distribution.values, distribution.reference
    mirrored = Distribution(
        distribution.points,
        PointValues(-means, -highs, -lows, deviations),
        -distribution.maxima,
        -distribution.minima,
        distribution.multiplicities,
        (-reference[::-1], counts[::-1]),
        distribution.noise_scale,
    )
    return 0.0 - bound_maxima(mirrored)[[0, 2, 1]]


def _compute_tail_square(values: np.ndarray, counts: np.ndarray) -> float:
    """Return the squared deviation of the typical row that the variance comes from."""
    if not len(values):
        return 0.0
    squares = (values - np.average(values, weights=counts)) ** 2
    return float(np.average(squares, weights=counts * (squares / squares.max()))) if squares.any() else 0.0


def bound_deviations(distribution: Distribution, known_values: np.ndarray) -> np.ndarray:
    """The sample standard deviation. The upper bound allows for unsampled rows from the whole column's tails.

    `known_values[(value, row count), item]` describe that column.
    """
    points, values, scale = distribution.points, distribution.values, distribution.noise_scale
    spans, multiplicities = distribution.maxima - distribution.minima, distribution.multiplicities
    row_counts = distribution.row_counts
    divisors = np.maximum(row_counts - 1, 1)
    origins = np.zeros(len(spans))  # The mean of large values would be rounded by more than they deviate.
    origins[points.groups] = values.means
    offsets = values.means - origins.take(points.groups)
    means = distribution.sum_by_group(points.row_counts * offsets) / np.maximum(row_counts, 1e-9)
    squares = (offsets - means.take(points.groups)) ** 2
    between = distribution.sum_by_group(points.row_counts * squares) / divisors
    within = distribution.sum_by_group(points.row_counts * values.deviations**2) / divisors
    # A group with a part of a bin's rows may have those at one end, and so up to the whole bin's squared deviations.
    shares = np.clip(row_counts / max(known_values[1].sum(), 1), 1e-12, 1).take(points.groups)
    distances = np.maximum(values.highs - values.means, values.means - values.lows)
    distances = np.minimum(distances, values.deviations / np.sqrt(shares))
    bin_errors = np.sqrt(distribution.sum_by_group(points.row_counts * distances**2) / divisors)
    ratios = squares / (between.take(points.groups) + 1e-300)
    errors = scale * np.sqrt(distribution.sum_by_group(points.variances * (ratios - 1) ** 2)) / divisors
    tails = scale**2 * _compute_tail_square(*known_values) * multiplicities / divisors
    lows = np.sqrt(between * np.maximum(1 - errors, 0)) - bin_errors
    highs = np.sqrt(between + np.hypot(between * errors, np.sqrt(between) * np.sqrt(tails)) + tails) + bin_errors
    is_sparse = row_counts < _MIN_DEVIATION_POINT_COUNT * multiplicities
    result = np.array([np.sqrt(between + within), np.where(is_sparse, 0, lows), np.where(is_sparse, spans, highs)])
    return result.clip(0, spans * 0.7072)  # Two rows at the extremes have the largest deviation.


def bound_means(distribution: Distribution) -> np.ndarray:
    """The values must be exact."""
    points, values, scale = distribution.points, distribution.values.means, distribution.noise_scale
    minima, maxima, row_counts = distribution.minima, distribution.maxima, distribution.row_counts
    divisors = np.maximum(row_counts, 1e-9)
    means = np.where(
        row_counts > 0, distribution.sum_by_group(points.row_counts * values) / divisors, minima / 2 + maxima / 2
    )
    variances = distribution.sum_by_group(points.variances * (values - means.take(points.groups)) ** 2)
    radii = scale * np.sqrt(variances + 2 * (distribution.multiplicities * (maxima - minima)) ** 2) / divisors
    magnitudes = np.maximum(maxima, -minima)
    rounding = 1e-12 * magnitudes * (magnitudes * np.maximum(row_counts, 1e3 * distribution.multiplicities) > 2**50)
    return np.array([means, means - radii, means + radii]).clip(minima, maxima) + np.outer([0, -1, 1], rounding)
