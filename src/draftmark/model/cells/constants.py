"""The constants of the error model. Each multiplies the standard deviation of its term.

A cell is one key in one time group. It has n rows before the other filters; r is the variance per row that the exact
marginals leave unexplained, and m the mean square of a passing row's contribution. Over the cells of a group, variances
add, and so do the square roots of biases.
"""

from typing import NamedTuple


class ErrorConstants(NamedTuple):
    # Variance: cluster size * n * r, and the same for the rows of cut buckets and bins; plus the square of one row.
    noise: float = 1.15
    # Variance: that of the dither in the hosts' reports, and of float16.
    rounding: float = 1.2
    # Variance, per cut bucket: the variation within buckets of that level, over all the family's sampled keys.
    time_variation: float = 1.5
    # The same for the sums of passing rows, most of whose variation the finer counts and totals already explain.
    series_variation: float = 0.4
    # Variance, per bucket cut at share s: (rows * s * (1 - s) * difference from a neighboring bucket)^2.
    trend: float = 0.7
    # The same without the factor s * (1 - s), for a query on a few keys and buckets, which may be aimed at the anomaly.
    anomaly: float = 0.6
    # Variance, of a cell without marginals: (n * key dependence)^2 * r.
    key_dependence: float = 1.5
    # Bias, with two or more filters: n^2 * (dependence + min_dependence)^2 * (r * (shift + min_shift^2) + correction).
    # The mixture errs in the filters' interaction in proportion to its observed error in their marginals.
    shift: float = 0.4
    min_shift: float = 0.006
    min_dependence: float = 0.15
    # Bias, likewise: n^2 * r * the dependence within components that the tree's correlations omit.
    misfit: float = 0.5
    # Bias: (n * the difference between two trees)^2. Different trees make mostly different errors.
    disagreement: float = 0.8
    # Bias: (uncertain rows in cut profile bins)^2 * m. A key is as uneven within a bin as across bins.
    profile_bin: float = 2.3
    # Bias: (rows of a cut fine bin)^2 * s * (1 - s) * m, for the filters and for time.
    fine_bin: float = 1.0
    time_bin: float = 1.3
    # Bias: (n * drift)^2 * m. A cut coarse bin changes inside as much as its size and the filters' counts change.
    drift: float = 0.5
    # Bias: the rows near a bound on a lagged column, as far as the query's columns explain the lag.
    lag: float = 0.4
    # 1 to test and correct the groups with the sample, 0 not to.
    evidence: float = 1.0
