"""Conditions that accept or reject single values of a numeric column, which share their bins with other values."""

import numpy as np

from draftmark.model.cells.groups import AGGREGATE_COUNT, COUNT_AGGREGATE, SUM_AGGREGATE
from draftmark.model.cells.time_groups import TimeSegments
from draftmark.model.format.bins import FineBins
from draftmark.model.format.model import COUNT, SQUARE, SUM, VALID, Sample
from draftmark.model.integer_values import convert_to_floats
from draftmark.model.simd.lanes import TINY
from draftmark.model.window_model import WindowModel

_DRIFT_DEVIATION_COUNT = 3.5  # At the best of all split times. Chance reaches it in about 1% of the tests.
_MOVED_BIN_SHARE = 0.6  # Of a bin's rows. An interval with this deviation spans both none and all of them.
_MIN_SPLIT_SHARE = 0.1  # Of the sampled rows, on each side.


def find_single_values(ranges: np.ndarray, bins: FineBins) -> np.ndarray:
    """Return the indices in `ranges.ravel()` of the values that are a whole range, or the whole gap between two."""
    edges = ranges.ravel()
    successors = edges[:-1] + 1 if bins.minima.dtype.kind == "i" else np.nextafter(edges[:-1], np.inf)
    return np.flatnonzero((edges[1:] == successors) & (edges[:-1] > -np.inf))


@np.errstate(over="ignore", invalid="ignore")  # The distances between the largest doubles overflow.
def add_repeated_doubles(ranges: np.ndarray, bins: FineBins, shares: np.ndarray) -> list[int]:
    """Give each single double in `ranges` the share of its fine bin in `shares` that the spacing of the values implies.

    The gaps between adjacent bins measure that spacing. It is negligible unless values repeat. Return the fine bins
    whose share changed.
    """
    if bins.minima.dtype.kind != "f" or not len(indices := find_single_values(ranges, bins)):
        return []
    used = 1 + bins.counts[1:].nonzero()[0]
    minima, maxima, values = bins.minima[used], bins.maxima[used], ranges.ravel()[indices]
    if len(used) < 2:
        return []
    positions = (minima.searchsorted(values, "right") - 1).clip(0)
    gaps = np.pad(minima[1:] - maxima[:-1], 1, "edge")
    spacings, widths = np.minimum(gaps[positions], gaps[positions + 1]), (maxima - minima)[positions]
    is_inside = (minima[positions] <= values) & (values <= maxima[positions]) & (widths > 0)
    masses = np.nan_to_num(spacings / (widths + spacings)).clip(0, 0.5)
    earlier = shares.copy()
    for index, fine_bin, mass in zip(indices[is_inside], used[positions[is_inside]], masses[is_inside], strict=True):
        shares[fine_bin] = min(shares[fine_bin], 1 - mass) if index % 2 else max(shares[fine_bin], mass)
    return np.flatnonzero(shares != earlier).tolist()


def add_unchecked_biases(model: WindowModel, fine_bins: dict[int, list[int]], measure: int, groups: np.ndarray) -> None:
    """Keep the sample from narrowing as much of the biases of `groups` as the rows of `fine_bins` can cause.

    `fine_bins` has the results of `add_repeated_doubles` by column. The sample divides those bins as the model does.
    """
    row_counts, all_bins = np.zeros(AGGREGATE_COUNT), model.mixture.fine_bins
    columns, sampled_bins = model.mixture.structure.encoding.columns, model.full_sample.columns
    for column, indices in fine_bins.items():
        weights = np.ones(AGGREGATE_COUNT)
        if measure >= 0:  # A row with a large value counts as several.
            means = np.abs(all_bins[measure].sums) / all_bins[measure].counts.clip(1)
            values = means.take(sampled_bins[columns[measure].name])
            own_values = values[np.isin(sampled_bins[columns[column].name], indices)]
            if own_values.any():
                weights[SUM_AGGREGATE:] = max(own_values.mean() / values.mean(), 1)
        row_counts += weights * all_bins[column].counts.take(indices).sum()
    biases, variances = np.abs(groups["biases"]), groups["independent_variances"]
    shares = _MOVED_BIN_SHARE * row_counts / (biases[..., COUNT_AGGREGATE, None] + 1)
    np.maximum(variances, np.minimum(biases, np.sqrt(variances) + shares * biases) ** 2, out=variances)


def measure_value_drift(
    sample: Sample, name: str, ranges: np.ndarray, shares: np.ndarray, bin_shares: np.ndarray, segments: TimeSegments
) -> np.ndarray:
    """Return [time group]: the standard deviation of the rows in `ranges`, if their share of the coarse bins drifts.

    `shares` are those of the fine bins of the column `name`, and `bin_shares` those of each one's coarse bin. All
    sampled rows test for a drift, since one time group has too few. If there is one, only its own rows bound it.
    """
    rows = ((bin_shares > 0) & (bin_shares < 1)).take(sample.columns[name]).nonzero()[0]
    fine_bins = sample.columns[name].take(rows)
    passes, expected = shares.take(fine_bins).astype(np.float64), bin_shares.take(fine_bins)
    if name in sample.exact_values:
        is_inside = ranges.ravel().searchsorted(convert_to_floats(sample.read_exact_values(name, rows)), "right") % 2
        passes = np.where((passes > 0) & (passes < 1), is_inside, passes)
    residuals, variances = (np.append(0, each.cumsum()) for each in (passes - expected, expected * (1 - expected)))
    fractions = variances / (variances[-1] or 1)
    is_tested = np.minimum(fractions, 1 - fractions) >= _MIN_SPLIT_SHARE
    noises = _DRIFT_DEVIATION_COUNT**2 * (variances[-1] * fractions * (1 - fractions) + 1)
    if not (is_tested & ((residuals - fractions * residuals[-1]) ** 2 > noises)).any():
        return np.zeros(segments.group_count)
    bounds = sample.times.take(rows).searchsorted(segments.ranges)
    residual, variance = (
        np.bincount(segments.groups, np.diff(each.take(bounds))[:, 0], segments.group_count)
        for each in (residuals, variances)
    )
    return np.sqrt(residual**2 + variance + 1) / sample.rate


def add_moved_rows(deviations: np.ndarray, groups: np.ndarray) -> None:
    """Add biases to the GROUP array `groups`, if its counts err by `deviations` rows that are like its own."""
    sums = groups["sums"]
    deviations = deviations * (sums[..., COUNT] > 0)
    means = sums[..., SUM] / (sums[..., VALID] + TINY)
    variances = np.abs(sums[..., SQUARE] - means * sums[..., SUM]) / (sums[..., COUNT] + TINY)
    sum_biases = deviations * np.abs(sums[..., SUM]) / (sums[..., COUNT] + TINY)
    groups["biases"] += np.stack([deviations, sum_biases, np.sqrt(deviations * variances)], -1)
    groups["weighted_biases"] += np.stack([deviations * means, deviations * means**2], -1)
