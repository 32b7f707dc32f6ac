"""Translates the conditions on encoded columns into the share of each bin that passes."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from draftmark.model.format.bins import FineBins
from draftmark.model.format.model import COUNT, MOMENT_COUNT, PROFILE, SQUARE, SUM, VALID, Model
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel

# `edge` is the first fine bin, `count` has the table's rows, and `shares` the passing shares of COUNT, VALID and SUM.
FILTER_BIN = np.dtype([("edge", "f4"), ("count", "f4"), ("shares", "f4", 3)])


class Filters(NamedTuple):
    weights: tuple[int, int, int]  # Those of the measure's COUNT, VALID and SUM; 0 where it equals COUNT.
    columns: np.ndarray  # The measure, or -1 without one, and then the filters.
    is_category: np.ndarray  # [filter]
    bins: np.ndarray  # FILTER_BIN [filter, bin of any level]
    level_starts: np.ndarray  # [filter, level + 1], into `bins`.


@dataclass
class PreparedFilters:
    filters: Filters
    factors: tuple[np.ndarray, np.ndarray, np.ndarray]  # The last arguments of `integrate_splits`.
    fine_bin_variance: float  # Relative to the squared passing rows.


@compile_inline
def compute_share_below(minimum: float, maximum: float, value: float) -> float:
    """Return the share of a fine bin below `value`. It is 0 or 1 only if that is certain."""
    if minimum < value <= maximum:
        return 0.001 + 0.998 * (value - minimum) / (maximum - minimum)
    return 1.0 * (value > maximum)


@compile_kernel
def compute_range_shares(bins: FineBins, ranges: np.ndarray) -> np.ndarray:
    """Return the share of each fine bin in `ranges`. A range from minus infinity includes NULL."""
    shares = np.zeros(len(bins.counts), np.float32)
    for low, high in ranges:
        for index in range(1, len(shares)):
            minimum, maximum = np.float64(bins.minima[index]), np.float64(bins.maxima[index])
            shares[index] += compute_share_below(minimum, maximum, high) - compute_share_below(minimum, maximum, low)
        shares[0] += low == -np.inf
    for index, share in enumerate(shares):  # A bin may have only a few distinct values.
        shares[index] = min(max(share, 0.1), 0.9) if 0 < share < 1 else share
    return shares


def prepare_filters(model: Model, measure: str | None, pass_shares: dict[int, np.ndarray]) -> PreparedFilters:
    """`pass_shares` has the share of each fine bin, by column index."""
    encoding, layout = model.structure.encoding, model.structure.layout
    measure_column = -1 if measure is None else encoding.column_indices[measure]
    weights = (0, 0, 0) if measure is None else encoding.measure_weights[measure]
    # The measure's column comes first, so that its filter and its moments are adjacent among the integrated values.
    first_column = next(iter(pass_shares), 0) if measure is None else measure_column
    columns = list(dict.fromkeys([first_column, *pass_shares]))
    filter_columns = [column for column in columns if column in pass_shares]
    all_levels = [encoding.columns[column].levels for column in filter_columns]
    bins = np.empty((len(all_levels) + 1, max((len(levels.edges) for levels in all_levels), default=0)), FILTER_BIN)
    functions, variance = [], 0.0
    for column in columns:
        levels, counts = encoding.columns[column].levels, model.fine_bins[column].counts
        means, shares = _compute_measure_means(model, weights, measure_column, column), pass_shares.get(column)
        if shares is not None:
            variance += _write_filter_bins(levels.edges, counts, shares, means, bins[filter_columns.index(column)])
        edges = levels.get_edges(layout.levels[column])
        functions.append(
            _average_functions(edges, counts, shares, means[: MOMENT_COUNT if column == first_column else 1])
        )
    filters = Filters(
        weights,
        np.array([measure_column, *filter_columns]),
        np.array([encoding.columns[column].dictionary is not None for column in filter_columns], bool),
        bins,
        np.array([levels.starts for levels in all_levels] or [[0]]),
    )
    factors = (
        np.array(columns[::-1]),
        np.concatenate(functions[::-1]),
        np.array([len(item) for item in functions[::-1]]),
    )
    return PreparedFilters(filters, factors, variance)


def _compute_measure_means(model: Model, weights: tuple[int, int, int], measure_column: int, column: int) -> np.ndarray:
    """Return the table's mean [moment, fine bin of `column`]. Only the measure's own bins have SQUARE."""
    bins, marginals = model.fine_bins[column], model.families[0].marginals
    if measure_column in (column, -1):
        means = np.ones((MOMENT_COUNT, len(bins.counts)))
        if column == measure_column:
            means[VALID, 0], means[SUM], means[SQUARE] = 0, bins.sums, bins.squares
            means[SUM:] /= bins.counts + TINY
        return means
    level, offset = marginals.tiers["bin_levels"][0, PROFILE], marginals.tiers["offsets"][0, PROFILE]
    starts = marginals.slot_starts[level]
    profile = marginals.slot_sums[offset:].view(np.float16).reshape(-1, starts[-1])
    sums = profile[weights, starts[column] : starts[column + 1]] * marginals.scales[0, weights, None].astype(np.float64)
    edges = model.structure.encoding.columns[column].levels.get_edges(level)
    return (sums / (sums[COUNT] + TINY)).repeat(edges[1:] - edges[:-1], 1)


@compile_kernel
def _average_functions(
    edges: np.ndarray, counts: np.ndarray, shares: np.ndarray | None, means: np.ndarray
) -> np.ndarray:
    """Return [function, histogram bin]: the means of the moments, and then of the moments of the passing rows."""
    functions = np.zeros((len(means) * (1 if shares is None else 2), 128))
    for index in range(len(edges) - 1):
        for moment in range(len(means)):
            count, total, passing = TINY, 0.0, 0.0
            for fine in range(np.uint64(edges[index]), np.uint64(edges[index + 1])):
                count += counts[fine]
                total += counts[fine] * means[moment, fine]
                if shares is not None:
                    passing += counts[fine] * means[moment, fine] * shares[fine]
            functions[moment, index] = 1 if moment == COUNT or count < 0.5 else total / count
            if shares is not None:
                functions[len(means) + moment, index] = passing / count
    return functions


@compile_kernel
def _write_filter_bins(
    edges: np.ndarray, counts: np.ndarray, shares: np.ndarray, means: np.ndarray, bins: np.ndarray
) -> float:
    """Sum the fine bins into the `bins` of all levels, and return the relative variance of the cut fine bins."""
    totals, passing, variance = np.zeros((len(counts) + 1, 3)), np.zeros((len(counts) + 1, 3)), 0.0
    for fine in range(len(counts)):
        variance += counts[fine] ** 2 * shares[fine] * (1 - shares[fine])
        for moment in range(3):
            totals[fine + 1, moment] = totals[fine, moment] + counts[fine] * means[moment, fine]
            passing[fine + 1, moment] = passing[fine, moment] + counts[fine] * means[moment, fine] * shares[fine]
    for index, low in enumerate(edges):
        item, high = bins[index], edges[min(index + 1, len(edges) - 1)]
        item.edge, item.count = low, totals[high, COUNT] - totals[low, COUNT] + TINY
        for moment in range(3):
            share = (passing[high, moment] - passing[low, moment]) / (totals[high, moment] - totals[low, moment] + TINY)
            is_usable = moment == COUNT or (0 < share < 1 and 0 < item.shares[COUNT] < 1)
            item.shares[moment] = share if is_usable else item.shares[COUNT]
    return variance / (passing[-1, COUNT] + 1) ** 2
