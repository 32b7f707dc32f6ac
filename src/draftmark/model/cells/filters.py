"""Translates the conditions on encoded columns into the share of each bin that passes."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.bins import FineBins, Levels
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
    Model,
)
from draftmark.model.simd.lanes import TINY, compile_kernel, decode_float16

FILTER_BIN = np.dtype(
    [
        ("edge", "i4"),  # The first fine bin.
        ("row_count", "f4"),  # Of the table.
        ("means", "f4", SQUARE),  # [moment], per row.
        ("passing_means", "f4", SQUARE),  # The same, with 0 for failing rows. COUNT is 0 or 1 only if that is certain.
        # The mean of the passing values. Unless the filter is on the measure, it is less that of all the filter's bins.
        ("offset", "f4"),
        ("drift", "f4"),  # The standard deviation of the passing share s over time, divided by s * (1 - s).
    ]
)

# The columns of PreparedFilters.cuts. All but the first are relative to the table's passing rows. An edge is the sum of
# n * s * (1 - s) over the bins that the filter cuts at the share s. The slope is the profile's edge, times the
# change of the measure's mean from each cut bin to its neighbors.
PASS_SHARE, FINE_BIN_DEVIATION, HISTOGRAM_EDGE, PROFILE_EDGE, PROFILE_SLOPE, _CUT_FIELD_COUNT = range(6)

_MIN_CUT_SHARE = 0.02
_MIN_CUT_RISK = 0.09  # A fine bin may have only a few distinct values.
_NO_SHARES = np.empty(0, np.float32)


class Filters(NamedTuple):
    weights: tuple[int, int, int]  # Those of the measure's COUNT, VALID and SUM; 0 where it equals COUNT.
    columns: np.ndarray  # The measure, or -1 without one, and then the filters.
    is_category: np.ndarray  # [filter]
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


def compute_range_shares(bins: FineBins, ranges: np.ndarray) -> np.ndarray:
    """Return the share of each fine bin in the half-open `ranges`. A range from minus infinity includes NULL."""
    step = float(bins.minima.dtype.kind == "i")
    return _compute_range_shares(bins.minima.astype(np.float64), bins.maxima.astype(np.float64), step, ranges)


@compile_kernel
def _compute_range_shares(minima: np.ndarray, maxima: np.ndarray, step: float, ranges: np.ndarray) -> np.ndarray:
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
                share = shares[index] + length / max((maximum + step) / 2 - minimum / 2, 1e-320)
                shares[index] = min(max(share, _MIN_CUT_SHARE), 1 - _MIN_CUT_SHARE)
    return shares


def prepare_filters(
    model: Model, measure: str | None, pass_shares: dict[int, np.ndarray], time_share: float
) -> PreparedFilters:
    """`pass_shares` has the share of each fine bin, by column index. A time group has `time_share` of the rows."""
    encoding, layout, table = model.structure.encoding, model.structure.layout, model.families[0].marginals
    measure_column = -1 if measure is None else encoding.column_indices[measure]
    weights = (0, 0, 0) if measure is None else encoding.measure_weights[measure]
    # The measure's column comes first, so that its filter and its moments are adjacent among the integrated values.
    first_column = next(iter(pass_shares), 0) if measure is None else measure_column
    columns = list(dict.fromkeys([first_column, *pass_shares]))
    filter_columns = [column for column in columns if column in pass_shares]
    all_levels = [encoding.columns[column].levels for column in filter_columns]
    bins = np.empty((len(all_levels), max((len(levels.edges) for levels in all_levels), default=0)), FILTER_BIN)
    drifts = model.bin_drifts[sum(size * time_share < 2 for size in DRIFT_BUCKET_COUNTS[:-1])]
    functions, cuts = [], np.empty((len(filter_columns), _CUT_FIELD_COUNT))
    for column in columns:
        levels, statistics = encoding.columns[column].levels, model.fine_bins[column]
        moments, shares = (statistics.counts, statistics.sums, statistics.squares), pass_shares.get(column, _NO_SHARES)
        sums, variance = _sum_bins(levels, moments, shares, table, column, weights, column == measure_column)
        level, moment_count = layout.levels[column], MOMENT_COUNT if column == first_column else 1
        start, stop = levels.starts[level : level + 2]
        functions.append(_average_functions(sums[start : stop - 1], moment_count, len(shares) > 0, layout.scores))
        if len(shares):
            index, cut_levels = filter_columns.index(column), (level, table.tiers["bin_levels"][0, PROFILE])
            _write_filter_bins(levels, sums, column == measure_column, drifts[column], bins[index])
            _measure_cuts(levels, sums, variance, cut_levels, cuts[index])
    own_shares = pass_shares.get(measure_column)
    value_range = _find_value_range(model, measure, True)
    filters = Filters(
        weights,
        np.array([measure_column, *filter_columns]),
        np.array([encoding.columns[column].dictionary is not None for column in filter_columns], bool),
        bins,
        np.array([levels.starts for levels in all_levels], np.int64, ndmin=2),
        value_range,
        value_range if own_shares is None else _find_value_range(model, measure, own_shares[1:] > 0),
        weights[VALID] > 0 and (own_shares is None or bool(own_shares[0])),
        min(cuts[:, PASS_SHARE].tolist(), default=1.0),
    )
    functions.reverse()
    factors = Factors(np.array(columns[::-1]), np.concatenate(functions), np.array([len(item) for item in functions]))
    return PreparedFilters(filters, factors, cuts)


def _find_value_range(model: Model, measure: str | None, is_selected: np.ndarray | bool) -> tuple[float, float]:
    """Return the range of `measure` in its unit, over the selected fine bins from 1 on; (1, -1) if they are empty."""
    if measure is None:
        return 1.0, 1.0
    encoding = model.structure.encoding
    bins, unit = model.fine_bins[encoding.column_indices[measure]], encoding.measure_units[measure]
    if not len(indices := ((bins.counts[1:] > 0) & is_selected).nonzero()[0]):
        return 1.0, -1.0
    return float(bins.minima[1 + indices[0]]) / unit, float(bins.maxima[1 + indices[-1]]) / unit


@compile_kernel
def _sum_bins(
    levels: Levels,
    fine_moments: tuple[np.ndarray, np.ndarray, np.ndarray],
    shares: np.ndarray,
    table: Marginals,
    column: int,
    weights: tuple[int, int, int],
    is_measure: bool,
) -> tuple[np.ndarray, float]:
    """Return the table's sums [bin of any level, (all, passing), moment], and the variance of cutting fine bins.

    Within a bin of the table's profile, the measure's mean is taken as constant unless `column` is the measure.
    """
    (counts, totals, squares), (edges, starts, _), tier = fine_moments, levels, table.tiers[0]
    sums, parents, variance = np.zeros((len(edges), 2, MOMENT_COUNT)), starts[:-1].copy(), 0.0
    for top_bin in range(starts[-2], starts[-1] - 1):
        for level in range(len(parents)):
            parents[level] += edges[parents[level] + 1] <= edges[top_bin]
        for fine in range(np.uint64(edges[top_bin]), np.uint64(edges[top_bin + 1])):
            share = np.float64(shares[fine]) if len(shares) else 1.0
            sums[top_bin, 0, COUNT] += counts[fine]
            sums[top_bin, 1, COUNT] += counts[fine] * share
            if 0 < share < 1:
                variance += counts[fine] ** 2 * max(share * (1 - share), _MIN_CUT_RISK)
            for side in range(2 if is_measure and fine else 0):
                sums[top_bin, side, VALID] += counts[fine] * (share if side else 1)
                sums[top_bin, side, SUM] += totals[fine] * (share if side else 1)
                sums[top_bin, side, SQUARE] += squares[fine] * (share if side else 1)
        level = tier.bin_levels[PROFILE]
        offset = tier.offsets[PROFILE] + table.slot_starts[level, column] + parents[level] - starts[level]
        count = np.float64(decode_float16(table.slot_sums[offset])) * table.scales[0, 0]
        for moment in range(VALID, 0 if is_measure else MOMENT_COUNT):
            weight = weights[min(moment, SUM)]
            total = np.float64(decode_float16(table.slot_sums[offset + weight * tier.slot_counts[PROFILE]]))
            for side in range(2):
                sums[top_bin, side, moment] = sums[top_bin, side, COUNT] * total * table.scales[0, weight]
                sums[top_bin, side, moment] /= count + TINY
        for parent in parents[:-1]:
            for side in range(2):
                for moment in range(MOMENT_COUNT):
                    sums[parent, side, moment] += sums[top_bin, side, moment]
    return sums, variance


@compile_kernel
def _average_functions(sums: np.ndarray, moment_count: int, has_filter: bool, scores: np.ndarray) -> np.ndarray:
    """Return [function, histogram bin]: the means of the moments, and then of the moments of the passing rows."""
    functions = np.zeros((moment_count * (1 + has_filter), scores.shape[1]))
    for index in range(len(sums)):
        for function in range(len(functions)):
            total = sums[index, function // moment_count, function % moment_count]
            functions[function, index] = total / (sums[index, 0, COUNT] + TINY) if function else 1
    return functions


@compile_kernel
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
        for top_bin in range(starts[-2], starts[-1] - 1 if 0 < share < 1 else 0):
            if edge <= edges[top_bin] < edges[index + 1]:
                variance += (
                    (sums[top_bin, 1, COUNT] - share * sums[top_bin, 0, COUNT]) * drifts[top_bin - starts[-2]]
                ) ** 2
        item.edge, item.row_count, item.passing_means[COUNT] = edge, count, share
        item.offset = passing[SUM] / (passing[VALID] + TINY) - total / valid_count
        item.drift = np.sqrt(variance) / (DRIFT_SCALE * count * share * (1 - share)) if variance else 0.0


@compile_kernel
def _measure_cuts(
    levels: Levels, sums: np.ndarray, variance: float, cut_levels: tuple[int, int], cuts: np.ndarray
) -> None:
    """Write a row of PreparedFilters.cuts. `cut_levels` are those of the components' histograms and of the profile."""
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
        cuts[PASS_SHARE], cuts[FINE_BIN_DEVIATION] = passing_count / count, np.sqrt(variance) / passing_count
        cuts[HISTOGRAM_EDGE + position] = edge_count / passing_count
