"""The design-based interval of each group's ratio of two sums over points, times an independent estimate."""

from dataclasses import dataclass

import numpy as np

from draftmark.model.query.points import Points

MIN_POINT_COUNT = 10  # Fewer sampled values say too little about the size of the others.

_PSEUDO_POINT_COUNT = 3.0  # Unsampled points that each variance includes.
_TINY = 1e-300


def compute_typical_size(values: np.ndarray, variances: np.ndarray) -> float:
    """Return the magnitude of the typical sampled point that the sum of squares comes from."""
    squares = variances * values**2
    return float((squares * np.abs(values)).sum() / (squares.sum() + _TINY))


@dataclass
class Ratio:
    points: Points
    terms: np.ndarray  # [point]
    divisors: np.ndarray  # [point], not negative.
    multiplicities: np.ndarray  # [group]: the most rows that one point stands for; 0 if all rows are points.

    def __post_init__(self) -> None:
        """An exact point, such as an outlier, stands for no other row, so the ratio leaves it out."""
        points, is_sampled = self.points, self.points.variances > 0
        sums, self._totals, self._exact_sums, self._exact_totals = (
            self._sum_by_group(row_counts * each)
            for row_counts in (points.row_counts * is_sampled, points.row_counts * ~is_sampled)
            for each in (self.terms, self.divisors)
        )
        pooled_sums, pooled_totals = (
            (sums, self._totals) if self._totals.any() else (self._exact_sums, self._exact_totals)
        )
        self.overall = pooled_sums.sum() / (pooled_totals.sum() + _TINY)
        self.by_group = np.where(self._totals > 0, sums / self._totals, self.overall)
        self._residuals = self.terms - self.by_group.take(points.groups) * self.divisors

    def sum_variances(self) -> float:
        return (self.points.variances * self._residuals**2).sum()

    def estimate_unsampled_sizes(self, min_size: float, max_size: float, sample_size: float) -> np.ndarray:
        """Return the residual of each group's unsampled points. `max_size` is that of the table's most extreme row.

        In a power-law tail, the rows past the largest of all `sample_size` points have about the geometric mean of that
        point and the extreme. A group with fewer points reaches less far into the tail.
        """
        size = max(compute_typical_size(self.terms - self.overall * self.divisors, self.points.variances), min_size)
        point_counts = self._sum_by_group(self.points.variances > 0)
        exponents = np.minimum(np.log(point_counts + 2) / np.log(sample_size + 2), 1) / 2
        return size * max(max_size / (size + _TINY), 1) ** exponents

    def bound_product(
        self,
        controls: np.ndarray,
        row_counts: np.ndarray,
        unsampled_sizes: np.ndarray,
        biases: np.ndarray,
        noise_scale: float,
    ) -> np.ndarray:
        """Return [(estimate, low, high), group] of the sum of all rows' terms, divided by `row_counts`.

        `controls` are the sums of their divisors, also divided by `row_counts`. Both have the result's shape.
        """
        points, multiplicities, is_sampled = self.points, self.multiplicities, self.points.variances > 0
        divisors = self.divisors * is_sampled if (self.divisors * is_sampled).any() else self.divisors
        mean_divisor = points.sum_rows(divisors) / (points.sum_rows(divisors > 0) + _TINY) or 1
        variances = self._sum_by_group(points.variances * (self._residuals**2 + biases**2))
        # The unsampled rows of a group may be like the table's, however unusual its points are.
        sizes = np.hypot(unsampled_sizes, (self.by_group - self.overall) * mean_divisor)
        variances += _PSEUDO_POINT_COUNT * (multiplicities * sizes) ** 2
        point_totals, scales = multiplicities * mean_divisor, 1 / row_counts
        totals = np.maximum(self._totals, point_totals) + _TINY
        has_remainder = multiplicities > 0
        remainders = np.maximum(controls - self._exact_totals * scales, 0) * has_remainder
        factors = np.where(totals < MIN_POINT_COUNT * point_totals, remainders[2], remainders[0]) / totals
        noise = np.where(factors > 0, factors, scales[1]) * noise_scale * np.sqrt(variances)
        bias = remainders[2] * self._sum_by_group(points.row_counts * biases * is_sampled) / totals
        bias += scales[1] * self._sum_by_group(points.row_counts * biases * ~is_sampled)
        estimates = self._exact_sums / row_counts[0] + self.by_group * remainders[0]
        slopes = self.by_group * has_remainder
        changes = np.sort(slopes * (controls[1:] - controls[0]), 0)
        changes += np.sort((self._exact_sums - slopes * self._exact_totals) * (scales[1:] - scales[0]), 0)
        below, above = np.hypot(noise, changes) + bias
        return np.array([estimates, estimates - below, estimates + above])

    def _sum_by_group(self, addends: np.ndarray) -> np.ndarray:
        return np.bincount(self.points.groups, addends, len(self.multiplicities)).astype(np.float64)
