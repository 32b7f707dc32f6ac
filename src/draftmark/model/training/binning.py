"""Learns the encoding of every column from the sample."""

import numpy as np
import pyarrow as pa

from draftmark.model.format.bins import BIN_LEVEL_COUNT, Levels, create_levels
from draftmark.model.format.structure import ColumnEncoding, Encoding
from draftmark.model.simd.lanes import TINY, compile_kernel
from draftmark.model.training.anomalies import find_anomalies
from draftmark.model.training.row_encoding import read_numbers, read_times
from draftmark.model.training.summaries import Summary
from draftmark.schema import TableSchema
from draftmark.storage_types import StorageType

_LEVEL_SIZES = 4 * 2 ** np.arange(BIN_LEVEL_COUNT)
_MAX_RESOLUTION = 4
_RESOLUTION_EXPONENTS = np.array([0.5, 0.6, 0.75, 1, 1, 1])  # The grids with time buckets use the first levels.
_FINE_BIN_COUNT = 2048
_ANOMALY_SHARE, _MAX_ANOMALY_WEIGHT = 0.6, 40  # Of the other rows' weight; of one row.
_MAX_TIME_LEVEL = 13
_FIRST_CALENDAR_LEVEL = 3  # The time level that gives the coarsest bins of any other timestamp or date.
_BUDGET_BYTES_PER_FINE_BIN, _BUDGET_BYTES_PER_TIME_BIN = 500, 1500
_MIN_TIME_BIN_SAMPLE_SIZE = 16
_MAX_SAMPLE_SIZE = 1_000_000
_DAY_MS = 86_400_000
# Each width is a multiple of the next, so buckets nest and their edges are those that queries group by.
_BUCKET_WIDTHS_US = 1000 * np.array(
    [
        *(_DAY_MS * 2 ** np.arange(22, -1, -1)),
        *(60_000 * np.array([720, 360, 180, 60, 30, 15, 5, 1])),
        *(30_000, 15_000, 5000, 1000, 500, 100, 50, 10, 5, 1),
    ]
)


def learn_encoding(
    schema: TableSchema,
    summary: Summary,
    contexts: list[np.ndarray],
    budget_bytes: float,
    known_lagged_columns: tuple[str, ...] = (),
) -> Encoding:
    """`contexts` labels the sampled rows by time and by key. A column that is narrow within them gets more bins.

    An extrapolated sample does not show which columns are lagged, and needs `known_lagged_columns`.
    """
    sample = summary.sample[:_MAX_SAMPLE_SIZE]
    times = read_times(sample, schema.time_column)
    columns, lagged_columns, measure_units, all_ranks, rarities = [], [], {}, [], []
    fine_count = int(np.clip(budget_bytes / len(schema.columns) / _BUDGET_BYTES_PER_FINE_BIN, 128, _FINE_BIN_COUNT))
    for column in schema.columns:
        name = column.name
        if name in summary.dictionaries:
            columns.append(_create_category(name, summary.dictionaries[name], summary.categories[name].counts))
            rarities.append(np.log1p(summary.sample_columns[name].to_numpy()[: len(contexts[0])].clip(0)))
        elif column.storage_type is not StorageType.TEXT and name != schema.time_column:
            (values, is_valid), is_nullable = read_numbers(sample[name]), name in summary.nullable_columns
            if column.storage_type is not StorageType.TIMESTAMP:
                measure_units[name] = 2.0 ** min(int(np.frexp(np.abs(values / (len(values) + 1)).sum())[1]), 1023)
            elif name in known_lagged_columns or (
                is_valid.any() and _compute_spread((values - times)[is_valid]) < _compute_spread(times) / 4
            ):
                lagged_columns.append(name)
            if name not in lagged_columns:
                all_ranks.append(compute_ranks(values[: len(contexts[0])]))
            if column.storage_type is StorageType.TIMESTAMP:
                columns.append(_learn_calendar_bins(name, values[is_valid], is_nullable, fine_count))
            else:
                resolution = _choose_resolution(all_ranks[-1], contexts)
                columns.append(_learn_number_bins(name, values[is_valid], is_nullable, resolution, fine_count))
    max_level = int(np.clip(np.log2(budget_bytes / _BUDGET_BYTES_PER_TIME_BIN), 7, _MAX_TIME_LEVEL))
    anomalies = find_anomalies(times[: len(contexts[0])], all_ranks + rarities)
    time_bounds, time_levels = _learn_time_bins(np.sort(times), anomalies, max_level)
    nullable = tuple(name for name in measure_units if name in summary.nullable_columns)
    return Encoding(
        tuple(columns), schema.time_column, time_bounds, time_levels, tuple(lagged_columns), measure_units, nullable
    )


def compute_ranks(values: np.ndarray) -> np.ndarray:
    """Return each value's mid-rank in [0, 1]."""
    _, indices, counts = np.unique(values, return_inverse=True, return_counts=True)
    return (counts.cumsum() - counts / 2)[indices] / len(values)


def compute_correlation_ratio(labels: np.ndarray, values: np.ndarray) -> float:
    """Return the root of the share of the variance of `values` that `labels` explain, beyond noise."""
    counts, centered = np.bincount(labels), values - values.mean(dtype=np.float64)
    explained = (np.bincount(labels, centered) ** 2 / counts.clip(1)).sum() / (centered.var() + 1e-12)
    label_count = np.count_nonzero(counts)
    return float(np.clip((explained - label_count) / (1 + len(labels) - label_count), 0, 1) ** 0.5)


def standardize_scores(scores: np.ndarray, top_bins: np.ndarray) -> np.ndarray:
    """Return the `scores[column, top bin]` of `top_bins[row, column]`, scaled to the mean 0 and the variance 1."""
    values = np.nan_to_num(scores, nan=-0.5)[np.arange(len(scores)), top_bins]
    return np.ascontiguousarray((values - values.mean(0)) / (values.std(0) + 1e-6), np.float32)


def measure_refinement(
    coarse_bins: np.ndarray, fine_bins: np.ndarray, scores: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return two shares of the variance of the standardized `scores[row, column]`.

    The second lies within the rows' `coarse_bins`. The first is its part that their `fine_bins` explain, beyond noise.
    """
    coarse, coarse_count = _explain_variance(coarse_bins, scores)
    fine, fine_count = _explain_variance(fine_bins, scores)
    freedom, unexplained = fine_count - coarse_count, (1 - fine).clip(0) / max(len(scores) - fine_count, 1)
    noise = unexplained * (freedom + 2 * np.sqrt(2 * freedom))
    return (fine - coarse - noise).clip(0), (1 - coarse).clip(1e-6)


def _explain_variance(bins: np.ndarray, scores: np.ndarray) -> tuple[np.ndarray, int]:
    """Return the variance of the means of `scores[row, column]` in each row's bin, and the number of bins with rows."""
    counts = np.bincount(bins)
    sums = _sum_by_label((np.cumsum(counts > 0) - 1)[bins], np.count_nonzero(counts), scores)
    return (sums**2 / counts[counts > 0, None]).sum(0) / len(bins), len(sums)


@compile_kernel
def _sum_by_label(labels: np.ndarray, label_count: int, values: np.ndarray) -> np.ndarray:
    sums = np.zeros((label_count, values.shape[1]))
    for row, label in enumerate(labels):
        for column in range(values.shape[1]):
            sums[label, column] += values[row, column]
    return sums


def _choose_resolution(ranks: np.ndarray, contexts: list[np.ndarray]) -> float:
    """Return the factor of a column's bin counts. A dominant value has a bin of its own, and so does not count."""
    is_used = ranks != np.median(ranks)
    if not is_used.any():
        return 1.0
    dependence = max(compute_correlation_ratio(labels[is_used], ranks[is_used]) for labels in contexts)
    return min((1.01 - dependence**2) ** -0.4, _MAX_RESOLUTION)


def _compute_spread(values: np.ndarray) -> float:
    return float(np.diff(np.quantile(values, [0.25, 0.75]))[0])


def _create_category(name: str, dictionary: pa.Array, counts: np.ndarray) -> ColumnEncoding:
    """The last bin of each level holds all the rarer values."""
    frequent_counts = [int(np.count_nonzero(8 * size * counts[: 2 * size] >= counts.sum())) for size in _LEVEL_SIZES]
    own_counts = [
        len(counts) if len(counts) <= 2 * size else max(count, size // 2)
        for count, size in zip(frequent_counts, _LEVEL_SIZES.tolist(), strict=True)
    ]
    edges = [np.append(np.arange(count), len(dictionary)) for count in own_counts]
    return ColumnEncoding(name, create_levels(edges), dictionary)


def _learn_number_bins(
    name: str, sample: np.ndarray, is_nullable: bool, resolution: float, fine_count: int
) -> ColumnEncoding:
    """Bins are narrower in the tails and where the sum is concentrated. A frequent value has a bin of its own."""
    values, counts = np.unique(sample if len(sample) else np.zeros(1, sample.dtype), return_counts=True)
    shares = np.minimum(counts, 1 + (counts.sum() - counts.max()) / 8)
    magnitudes = shares * np.abs(values.astype(np.float64)) + TINY
    angles = np.arccos(np.clip(1 - 2 * shares.cumsum() / shares.sum(), -1, 1))
    masses = np.diff(angles, prepend=0) + magnitudes / magnitudes.sum()
    frequent = values[counts * fine_count >= counts.sum()]
    frequent = frequent[frequent < (np.finfo if values.dtype.kind == "f" else np.iinfo)(values.dtype).max]
    successors = np.nextafter(frequent, np.inf) if values.dtype.kind == "f" else frequent + 1
    bounds = np.union1d(values[_cut_masses(masses, counts, fine_count) % len(values)], successors)
    fine_bins = 1 + np.searchsorted(bounds, values, "right")
    occupied, indices = np.unique(fine_bins, return_inverse=True)
    masses, counts = np.bincount(indices, masses), np.bincount(indices, counts)
    edges, level_edges = np.array([0, is_nullable, len(bounds) + 2]), []
    for size in resolution**_RESOLUTION_EXPONENTS * _LEVEL_SIZES:
        cuts = _cut_masses(masses, counts, size)
        edges = np.union1d(edges, occupied[cuts[(cuts > 0) & (cuts < len(occupied))]])
        level_edges.append(edges)
    return ColumnEncoding(name, create_levels(level_edges), bounds=bounds)


def _learn_calendar_bins(name: str, sample: np.ndarray, is_nullable: bool, fine_count: int) -> ColumnEncoding:
    """Bins are calendar buckets, as those of the time column are, so that ranges of days or hours cut few of them."""
    times = np.sort(sample) if len(sample) else np.zeros(1, np.int64)
    bounds, levels = _learn_time_bins(times, np.empty(0), int(np.ceil(np.log2(fine_count))))
    level_edges = [
        np.union1d([0, int(is_nullable)], 1 + levels.get_edges(min(level, len(levels.sizes) - 1))[1:])
        for level in range(_FIRST_CALENDAR_LEVEL, _FIRST_CALENDAR_LEVEL + BIN_LEVEL_COUNT)
    ]
    return ColumnEncoding(name, create_levels(level_edges), bounds=bounds)


def _cut_masses(masses: np.ndarray, counts: np.ndarray, bin_count: float) -> np.ndarray:
    """Return the indices that cut `masses` into `bin_count` equal parts and that isolate the largest `counts`."""
    parts = (masses.cumsum() - masses / 2) * (0.999999 * bin_count) // masses.sum()
    frequent = np.flatnonzero(counts * bin_count >= 0.6 * counts.sum())
    return np.concatenate([1 + np.flatnonzero(np.diff(parts)), frequent, frequent + 1])


def _learn_time_bins(times: np.ndarray, anomalies: np.ndarray, max_level: int) -> tuple[np.ndarray, Levels]:
    """Level k divides every calendar bucket with more than 1.5 / 2^k of the rows, so levels follow bursts and gaps.

    Rows count more within the ranges whose sorted bounds are `anomalies`.
    """
    is_anomalous = np.searchsorted(anomalies, times, "right") % 2
    weights = 1 + is_anomalous * min(_ANOMALY_SHARE / (is_anomalous.mean() + TINY), _MAX_ANOMALY_WEIGHT)
    bounds, parent_sizes = [], []
    parents = np.zeros(len(times), np.int64)
    for width_us in _BUCKET_WIDTHS_US:
        buckets = times // width_us
        is_first = np.diff(buckets, prepend=buckets[0]) > 0
        indices = np.flatnonzero(is_first & (np.diff(parents, prepend=0) == 0))
        bounds.append(buckets[indices] * width_us)
        # A bucket of 3 or 5 parts is divided as late as its halves would be, on average.
        part_counts = np.bincount(parents[indices])[parents[indices]] + 1
        parent_sizes.append(np.bincount(parents, weights)[parents[indices]] * np.sqrt(2 / part_counts))
        parents = is_first.cumsum()
    order = np.argsort(np.concatenate(bounds))
    all_bounds, sizes = np.concatenate(bounds)[order], np.concatenate(parent_sizes)[order]
    sizes = sizes / weights.mean()
    limits = 1.5 * len(times) / 2 ** np.arange(max_level + 1)
    limits = limits[limits >= min(_MIN_TIME_BIN_SAMPLE_SIZE, limits[0])]
    all_bounds, sizes = all_bounds[sizes > limits[-1]], sizes[sizes > limits[-1]]
    edges = [np.concatenate([[0], 1 + np.flatnonzero(sizes > limit), [len(sizes) + 1]]) for limit in limits]
    return all_bounds, create_levels(edges)
