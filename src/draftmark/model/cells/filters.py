"""Translates the conditions on encoded columns into the share of each bin that passes."""

from itertools import accumulate
from typing import NamedTuple

import numpy as np

from draftmark.model.cells.grid_access import find_position
from draftmark.model.format.bins import BIN_LEVEL_COUNT, RANGE_CUT_COUNT, FineBins, Levels
from draftmark.model.format.model import (
    COUNT,
    DRIFT_BUCKET_COUNTS,
    DRIFT_SCALE,
    MOMENT_COUNT,
    PROFILE,
    SQUARE,
    SUM,
    VALID,
    Marginals,
)
from draftmark.model.format.packed_mixture import PackedMixture
from draftmark.model.integer_values import convert_to_floats
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel, decode_float16
from draftmark.model.simd.pointers import add_tuple

FILTER_BIN = np.dtype(
    [
        ("edge", "i4"),  # The first fine bin.
        ("run_length", "i4"),  # Of the bins from this one on that all pass or all fail; 1 if it is cut.
        ("row_count", "f4"),  # Of the table.
        ("means", "f4", SQUARE),  # [moment], per row.
        ("passing_means", "f4", SQUARE),  # The same, with 0 for failing rows. COUNT is 0 or 1 only if that is certain.
        # The mean of the passing values. Unless the filter is on the measure, it is less that of all the filter's bins.
        ("offset", "f4"),
        ("drift", "f4"),  # The standard deviation of the passing share s over time, divided by s * (1 - s).
        ("share_error", "f4"),  # 0 until `measure_share_errors` writes it.
    ]
)

# The columns of PreparedFilters.cuts. All but the first are relative to the table's passing rows. An edge is the sum of
# n * s * (1 - s) over the bins that the filter cuts at the share s. The slope is the profile's edge, times the
# change of the measure's mean from each cut bin to its neighbors, plus `add_misplaced_sums`. The shift is the fine
# bins' deviation, times the distance of the measure's mean in them from that of the passing rows.
PASS_SHARE, FINE_BIN_DEVIATION, FINE_BIN_SHIFT, HISTOGRAM_EDGE, PROFILE_EDGE, PROFILE_SLOPE, _CUT_FIELD_COUNT = range(7)

_MIN_CUT_SHARE = 0.02
_MIN_CUT_RISK = 0.09  # A fine bin may have only a few distinct values.
WORST_CASE_DEVIATION = 0.65  # Of the largest possible error, so that an interval at 0.95 includes that.


class Conditions(NamedTuple):
    """The passing share of each fine bin of some columns. A share is 0 or 1 only if that is certain."""

    columns: np.ndarray
    starts: np.ndarray  # [index in `columns` + 1], into `shares`.
    shares: np.ndarray  # float32


class Filters(NamedTuple):
    weights: tuple[int, int, int]  # Those of the measure's COUNT, VALID and SUM; 0 where it equals COUNT.
    columns: np.ndarray  # The measure, or -1 without one, and then the filters.
    is_category: np.ndarray  # [filter]
    is_discrete: np.ndarray  # [filter]: whether it accepts or rejects single values, as any filter of a category does.
    column_weights: np.ndarray  # [filter, moment]: as `weights`, of its column. All are 0 if that has no sums.
    # [filter, (mean, variance, valid share, pass rate of its NULLs less that of its values)]: of such a column.
    column_moments: np.ndarray
    null_dispersions: np.ndarray  # [filter], from `_measure_null_dispersion`.
    cuts: np.ndarray  # Those of PreparedFilters.
    bins: np.ndarray  # FILTER_BIN [filter, bin of any level]
    level_starts: np.ndarray  # [filter, level + 1], into `bins`.
    value_range: tuple[float, float]  # Of the measure, in its unit.
    passing_range: tuple[float, float]  # The same within the measure's own filter.
    passes_null: bool  # Whether the measure of a passing row can be NULL.
    min_share: float  # Of the table's rows that pass one filter.


class Factors(NamedTuple):
    """Each of the `columns` has its `function_counts` next rows of `functions[function, histogram bin]`."""

    columns: np.ndarray
    functions: np.ndarray
    function_counts: np.ndarray


class PreparedFilters(NamedTuple):
    filters: Filters
    factors: Factors
    cuts: np.ndarray  # [filter, field]


def concatenate_columns(arrays: dict[int, np.ndarray], dtype: type) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the keys of `arrays`, the start of each and the end of the last, and their concatenation."""
    parts = list(arrays.values()) or [np.empty(0, dtype)]
    starts = np.array([0, *accumulate(map(len, arrays.values()))])
    return np.array([*arrays], np.int64), starts, np.concatenate(parts) if len(parts) > 1 else parts[0]


def create_conditions(pass_shares: dict[int, np.ndarray]) -> Conditions:
    return Conditions(*concatenate_columns(pass_shares, np.float32))


@compile_kernel
def get_shares(conditions: Conditions, index: int) -> np.ndarray:
    return conditions.shares[conditions.starts[index] : conditions.starts[index + 1]]


@compile_kernel
def count_passing_rows(model: PackedMixture, column: int, shares: np.ndarray) -> float:
    counts, row_count = model.columns[column].bins.counts, 0.0
    for index in range(len(shares)):
        row_count += counts[index] * shares[index]
    return row_count


def compute_range_shares(bins: FineBins, ranges: np.ndarray, unit: float = 0.0) -> np.ndarray:
    """Return the share of each fine bin in the half-open `ranges`. A range from minus infinity includes NULL.

    `bins` must have the column's own type, since an integer spans the range up to the next one. `unit` is that of
    their sums, or 0 if they have none.
    """
    step, minima, maxima = float(bins.minima.dtype.kind == "i"), *map(convert_to_floats, bins[1:3])
    return _compute_range_shares(bins.counts, minima, maxima, bins.sums, float(unit), step, ranges)


@compile_inline
def _correct_end_share(share: float, mean: float, row_count: float) -> float:
    """Return the share of a bin's rows within `share` of its length from one end. Their `mean` is measured likewise.

    A mean that is far from the center refutes uniform values, and leaves only Markov's inequality.
    """
    skew = min(max(4 * abs(mean - 0.5) - 4 / np.sqrt(row_count), 0), 1)
    return min(max(share + skew * (0.5 - share), 1 - mean / (share + TINY)), (1 - mean) / (1 - share + TINY))


@compile_kernel
def _compute_range_shares(
    counts: np.ndarray,
    minima: np.ndarray,
    maxima: np.ndarray,
    sums: np.ndarray,
    unit: float,
    step: float,
    ranges: np.ndarray,
) -> np.ndarray:
    shares = np.zeros(len(minima), np.float32)
    for low, high in ranges:
        shares[0] += low == -np.inf
        for index in range(1, len(shares)):
            minimum, maximum = minima[index], maxima[index]
            if minimum > maximum or maximum < low or minimum >= high:
                continue
            if low <= minimum and maximum < high:
                shares[index] = 1
            else:  # Halving prevents overflow.
                length = min(high, maximum + step) / 2 - max(low, minimum) / 2
                width = max((maximum + step) / 2 - minimum / 2, 1e-320)
                share = length / width
                if low < minimum or high > np.nextafter(maximum + step, np.inf):
                    if unit:
                        offset = sums[index] / counts[index] * unit / 2 - minimum / 2 + step / 4
                        mean = min(max(offset / width, 0), 1)
                        share = _correct_end_share(share, mean if low < minimum else 1 - mean, counts[index])
                    elif index in (1, len(shares) - 1):  # One stray value can stretch an outermost bin.
                        share = 0.5
                shares[index] = min(max(shares[index] + share, _MIN_CUT_SHARE), 1 - _MIN_CUT_SHARE)
    return shares


@compile_kernel
def prepare_filters(model: PackedMixture, measure: int, conditions: Conditions, time_share: float) -> PreparedFilters:
    """A time group has `time_share` of the rows. A condition on the column `measure` must be the first.

    That order makes the measure's filter and its moments adjacent among the integrated values.
    """
    layout, table, filter_count = model.layout, model.families[0].marginals, len(conditions.columns)
    weights, no_shares = model.columns[measure].weights if measure >= 0 else (0, 0, 0), conditions.shares[:0]
    has_own_filter = filter_count > 0 and conditions.columns[0] == measure
    first_index = 0 if has_own_filter or (filter_count and measure < 0) else -1  # -1 is a factor without a filter.
    columns, is_category = np.empty(filter_count + 1, np.int64), np.empty(filter_count, np.int64)
    level_starts, max_bin_count = np.empty((filter_count, BIN_LEVEL_COUNT + 1), np.int64), 0
    for index, column in enumerate(conditions.columns):
        columns[index + 1], is_category[index] = column, model.columns[column].is_category
        max_bin_count = max(max_bin_count, len(model.columns[column].levels.edges))
        for position, start in enumerate(model.columns[column].levels.starts):
            level_starts[index, position] = start
    is_discrete = np.empty(filter_count, np.int64)
    for index in range(filter_count):
        own_bins, shares = model.columns[columns[index + 1]].bins, get_shares(conditions, index)
        is_discrete[index] = (
            is_category[index]
            or _has_isolated_bin(own_bins.counts, shares)
            or _separates_frequent_values(own_bins, shares)
        )
    columns[0], drift_index, min_share, null_dispersions = measure, 0, 1.0, np.zeros(filter_count)
    for size in DRIFT_BUCKET_COUNTS[:-1]:
        drift_index += size * time_share < 2
    bins, cuts = np.empty((filter_count, max_bin_count), FILTER_BIN), np.empty((filter_count, _CUT_FIELD_COUNT))
    stop = 2 * filter_count + (MOMENT_COUNT if first_index else 2 * MOMENT_COUNT - 2)
    functions, factor_count = np.zeros((stop, layout.scores.shape[1])), filter_count - first_index
    factors = Factors(np.empty(factor_count, np.int64), functions, np.empty(factor_count, np.int64))
    profile_level = table.tiers[0].bin_levels[PROFILE]
    for index in range(first_index, filter_count):
        column, shares = max(columns[index + 1], 0), get_shares(conditions, index) if index >= 0 else no_shares
        levels, level, is_measure = model.columns[column].levels, np.int64(layout.levels[column]), column == measure
        sums, variances = _sum_bins(levels, model.columns[column].bins, shares, table, column, weights, is_measure)
        moment_count, position = MOMENT_COUNT if index == first_index else 1, filter_count - 1 - index
        start, histogram_sums = stop - moment_count * (1 + (index >= 0)), sums[levels.starts[level] :]
        _average_functions(histogram_sums[: levels.sizes[level]], moment_count, functions[start:stop])
        factors.columns[position], factors.function_counts[position], stop = column, stop - start, start
        if index >= 0:
            _write_filter_bins(levels, sums, is_measure, model.bin_drifts[drift_index, column], bins[index])
            _measure_cuts(levels, sums, variances, (level, profile_level), cuts[index])
            min_share = min(min_share, cuts[index, PASS_SHARE])
            if weights[VALID] and not is_measure:
                null_dispersions[index] = _measure_null_dispersion(levels, sums, profile_level)
    own_shares = get_shares(conditions, first_index) if has_own_filter else no_shares
    ranges = _find_value_range(model, measure, no_shares), _find_value_range(model, measure, own_shares)
    passes_null = weights[VALID] > 0 and (not has_own_filter or own_shares[0] > 0)
    column_weights, column_moments = _describe_columns(model, conditions)
    filters = Filters(
        weights,
        columns,
        is_category,
        is_discrete,
        column_weights,
        column_moments,
        null_dispersions,
        cuts,
        bins,
        level_starts,
        *ranges,
        passes_null,
        min_share,
    )
    return PreparedFilters(filters, factors, cuts)


@compile_kernel
def _describe_columns(model: PackedMixture, conditions: Conditions) -> tuple[np.ndarray, np.ndarray]:
    """Return the `column_weights` and `column_moments` of Filters."""
    columns = conditions.columns
    weights, moments = np.empty((len(columns), SQUARE), np.int64), np.zeros((len(columns), 4))
    for index, column in enumerate(columns):
        item = model.columns[column]
        weights[index, COUNT], weights[index, VALID], weights[index, SUM] = item.weights
        if item.weights[SUM]:
            null_count, valid_count = item.bins.counts[0], item.bins.counts[1:].sum() + TINY
            shares = get_shares(conditions, index)
            passing_count = count_passing_rows(model, column, shares) - null_count * shares[0]
            moments[index, 0], moments[index, 1] = item.bins.sums[1:].sum() / valid_count, item.variance
            moments[index, 2] = valid_count / (valid_count + null_count)
            moments[index, 3] = shares[0] - passing_count / valid_count
    return weights, moments


@compile_inline
def _measure_null_dispersion(levels: Levels, sums: np.ndarray, level: int) -> float:
    """Return the variance of the measure's valid share v between the bins of `level`, over (v - v^2)^2, at most 1.

    It comes from the products of successive differences, to which a trend or a step adds nothing.
    """
    start, stop = levels.starts[level], levels.starts[level + 1] - 1
    row_count, valid_count, variance, total_weight = TINY, 0.0, 0.0, TINY
    for index in range(start, stop):
        row_count, valid_count = row_count + sums[index, 0, COUNT], valid_count + sums[index, 0, VALID]
    row_variance = abs(valid_count / row_count * (1 - valid_count / row_count))
    for index in range(start + 1, stop - 1):
        before, own, after = sums[index - 1, 0], sums[index, 0], sums[index + 1, 0]
        weight = min(before[COUNT], own[COUNT], after[COUNT])
        if weight > 0:
            share = own[VALID] / own[COUNT]
            product = (share - before[VALID] / before[COUNT]) * (share - after[VALID] / after[COUNT])
            variance, total_weight = variance + weight * (product - row_variance / own[COUNT]), total_weight + weight
    return min(max(variance / (total_weight * row_variance**2 + TINY), 0), 1)


@compile_inline
def _has_isolated_bin(counts: np.ndarray, shares: np.ndarray) -> bool:
    """Return whether the share of one fine bin is above or below those of its neighbors, among the bins with values."""
    before = middle = np.float32(np.nan)
    for index in range(np.uint64(1), np.uint64(len(shares))):
        if counts[index]:
            after = shares[index]
            if (middle > after and not middle <= before) or (middle < after and not middle >= before):
                return True
            before, middle = middle, after
    return bool(abs(middle - before) > 0)


@compile_inline
def _separates_frequent_values(bins: FineBins, shares: np.ndarray) -> bool:
    """Return whether a bound lies between two fine bins that have one value each, as those of status codes do."""
    previous = 0
    for index in range(1, len(shares)):
        if bins.counts[index]:
            is_single = bins.minima[index] == bins.maxima[index]
            if is_single and previous and shares[previous] != shares[index]:
                return True
            previous = index * is_single
    return False


@compile_inline
def _find_value_range(model: PackedMixture, measure: int, shares: np.ndarray) -> tuple[float, float]:
    """Return the range of `measure` in the fine bins that have `shares`, or in all without any; (1, -1) if empty."""
    if measure < 0:
        return 1.0, 1.0
    bins = model.columns[measure].bins
    first, last = 1, len(bins.counts) - 1
    while first <= last and (bins.counts[first] == 0 or (len(shares) > 0 and shares[first] == 0)):
        first += 1
    while first <= last and (bins.counts[last] == 0 or (len(shares) > 0 and shares[last] == 0)):
        last -= 1
    return (bins.minima[first], bins.maxima[last]) if first <= last else (1.0, -1.0)


@compile_kernel
def _sum_bins(
    levels: Levels,
    bins: FineBins,
    shares: np.ndarray,
    table: Marginals,
    column: int,
    weights: tuple[int, int, int],
    is_measure: bool,
) -> tuple[np.ndarray, np.ndarray]:
    """Return the table's sums [bin of any level, (all, passing), moment], and the variances of cutting fine bins.

    Those are the variance of the passing rows, and the same weighted by the measure's mean and by its square.
    Within a bin of the table's profile, the measure's mean is taken as constant unless `column` is the measure.
    """
    counts, totals, squares = bins.counts, bins.sums, bins.squares
    edges, starts, tier = levels.edges, levels.starts, table.tiers[0]
    sums, parents, variances = np.zeros((len(edges), 2, MOMENT_COUNT)), starts[:-1].copy(), np.zeros(3)
    profile_level, slot_sums, scales = tier.bin_levels[PROFILE], table.slot_sums, table.scales[0]
    first_offset = tier.offsets[PROFILE] + table.slot_starts[profile_level, column] - starts[profile_level]
    cut_count, max_error = 0, 0.0
    for top_bin in range(starts[-2], starts[-1] - 1):
        for level in range(BIN_LEVEL_COUNT):
            parents[level] += edges[np.uint64(parents[level] + 1)] <= edges[top_bin]
        overall = passing = (0.0, 0.0, 0.0, 0.0)
        fine, stop, bin_variance = np.uint64(edges[top_bin]), np.uint64(edges[top_bin + 1]), 0.0
        while fine < stop:
            share, moments = np.float64(shares[fine]) if len(shares) else 1.0, (counts[fine], 0.0, 0.0, 0.0)
            if is_measure and fine:
                moments = counts[fine], counts[fine], totals[fine], squares[fine]
            overall, passing = _add_moments(overall, moments, 1.0), _add_moments(passing, moments, share)
            if 0 < share < 1:
                variance = counts[fine] ** 2 * max(share * (1 - share), _MIN_CUT_RISK)
                bin_variance += variance
                if is_measure:
                    _add_variance(variances, variance, totals[fine] / counts[fine])
                cut_count, max_error = cut_count + 1, max_error + counts[fine] * max(share, 1 - share)
            fine += np.uint64(1)
        if not is_measure:
            offset, stride = first_offset + parents[profile_level], tier.slot_counts[PROFILE]
            count = np.float64(decode_float16(slot_sums[offset])) * scales[0] + TINY
            valid_count = (
                np.float64(decode_float16(slot_sums[offset + weights[VALID] * stride])) * scales[weights[VALID]]
            )
            total = np.float64(decode_float16(slot_sums[offset + weights[SUM] * stride])) * scales[weights[SUM]]
            means = 0.0, valid_count / count, total / count, total / count
            _add_variance(variances, bin_variance, total / (valid_count + TINY))
            overall, passing = (
                _add_moments(overall, means, overall[COUNT]),
                _add_moments(passing, means, passing[COUNT]),
            )
        for level in range(BIN_LEVEL_COUNT):
            add_tuple(sums, parents[level] * 2 * MOMENT_COUNT, overall + passing)
    if cut_count > RANGE_CUT_COUNT:
        variances *= (WORST_CASE_DEVIATION * max_error) ** 2 / (variances[0] + TINY)
    return sums, variances


@compile_inline
def _add_variance(variances: np.ndarray, variance: float, mean: float) -> None:
    add_tuple(variances, 0, (variance, variance * mean, variance * mean * mean))


@compile_inline
def _add_moments(sums: tuple, addends: tuple, scale: float) -> tuple[float, float, float, float]:
    count, valid_count = sums[COUNT] + scale * addends[COUNT], sums[VALID] + scale * addends[VALID]
    return count, valid_count, sums[SUM] + scale * addends[SUM], sums[SQUARE] + scale * addends[SQUARE]


@compile_inline
def _average_functions(sums: np.ndarray, moment_count: int, functions: np.ndarray) -> None:
    """Write [function, histogram bin]: the means of the moments, and then of the moments of the passing rows."""
    for index in range(len(sums)):
        for function in range(len(functions)):
            total = sums[index, function // moment_count, function % moment_count]
            functions[function, index] = total / (sums[index, 0, COUNT] + TINY) if function else 1


@compile_inline
def _write_filter_bins(
    levels: Levels, sums: np.ndarray, is_measure: bool, drifts: np.ndarray, bins: np.ndarray
) -> None:
    """Convert the `sums` of `_sum_bins`. `drifts` are the column's, from Model.bin_drifts."""
    edges, starts, total, valid_count = levels.edges, levels.starts, 0.0, TINY
    for index in range(0 if is_measure else starts[1]):
        total, valid_count = total + sums[index, 1, SUM], valid_count + sums[index, 1, VALID]
    for index, edge in enumerate(edges):
        item, count, passing = bins[index], sums[index, 0, COUNT] + TINY, sums[index, 1]
        for moment in range(SQUARE):
            item.means[moment], item.passing_means[moment] = sums[index, 0, moment] / count, passing[moment] / count
        share, variance = min(passing[COUNT] / count, 1 - 1e-6 * (passing[COUNT] < count)), 0.0
        top_bin = find_position(edges, starts[-2], starts[-1] - 1, edge) if 0 < share < 1 else starts[-1]
        while top_bin < starts[-1] - 1 and edges[top_bin] < edges[index + 1]:
            excess = sums[top_bin, 1, COUNT] - share * sums[top_bin, 0, COUNT]
            variance, top_bin = variance + (excess * drifts[top_bin - starts[-2]]) ** 2, top_bin + 1
        item.edge, item.row_count, item.passing_means[COUNT], item.share_error = edge, count, share, 0
        item.offset = passing[SUM] / (passing[VALID] + TINY) - total / valid_count
        item.drift = np.sqrt(variance) / (DRIFT_SCALE * count * share * (1 - share)) if variance else 0.0
    run_length, next_share = 0, np.float32(-1)
    for index in range(len(edges) - 1, -1, -1):
        own_share = bins[index].passing_means[COUNT]
        run_length = 1 + run_length * (own_share == next_share and not 0 < own_share < 1)
        bins[index].run_length, next_share = run_length, own_share


@compile_inline
def _measure_cuts(
    levels: Levels, sums: np.ndarray, variances: np.ndarray, cut_levels: tuple[int, int], cuts: np.ndarray
) -> None:
    """Write a row of PreparedFilters.cuts. `cut_levels` are those of the components' histograms and of the profile."""
    total, valid_count = 0.0, TINY
    for index in range(levels.starts[1]):
        total, valid_count = total + sums[index, 1, SUM], valid_count + sums[index, 1, VALID]
    mean = total / valid_count
    shift = np.sqrt(abs(variances[2] - mean * (2 * variances[1] - mean * variances[0])))
    for position, level in enumerate(cut_levels):
        count, passing_count, edge_count, slope = TINY, TINY, 0.0, 0.0
        start, stop = levels.starts[level], levels.starts[level + 1] - 1
        for index in range(start, stop):
            count, passing_count = count + sums[index, 0, COUNT], passing_count + sums[index, 1, COUNT]
            edge, change = sums[index, 1, COUNT] * abs(1 - sums[index, 1, COUNT] / (sums[index, 0, COUNT] + TINY)), 0.0
            for other in range(max(index - 1, start), min(index + 2, stop) if edge else 0):
                own, neighbor = sums[index, 0], sums[other, 0]
                change += abs(own[SUM] / own[COUNT] - neighbor[SUM] / neighbor[COUNT]) / 2 if neighbor[COUNT] else 0.0
            edge_count, slope = edge_count + edge, slope + edge * change
        cuts[PROFILE_SLOPE] = slope / passing_count
        cuts[PASS_SHARE], cuts[FINE_BIN_DEVIATION] = passing_count / count, np.sqrt(variances[0]) / passing_count
        cuts[FINE_BIN_SHIFT] = shift / passing_count
        cuts[HISTOGRAM_EDGE + position] = edge_count / passing_count
