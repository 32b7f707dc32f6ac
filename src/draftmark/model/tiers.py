"""Tiers: the resolutions that a key's leaf can have, and the memory layout of each.

A leaf holds, under every weight, a hierarchy of tables over the key's rows: totals per time bucket, each feature's
distribution over its bins, its coarser distribution per time window, and coarser still the joint distributions of
feature pairs and triples per epoch. Shards fill the tables as additive *pieces*; the merger quantizes their sum into
a *record*. Features are the columns other than the time column, the group columns and unlisted text.
"""

from collections.abc import Sequence
from itertools import combinations
from typing import NamedTuple

import numpy as np

from draftmark.model.columns import ColumnSummary
from draftmark.schema import TableSchema
from draftmark.storage_types import StorageType


class Resolution(NamedTuple):
    """Levels refer to the time grid. Cell counts are per numeric feature, without the NULL cell."""

    bucket_level: int = 0
    bin_count: int = 0
    window_level: int = 0
    window_cells: int = 0
    pair_level: int = 0
    pair_cells: int = 0
    has_weighted_pairs: bool = False
    triple_level: int = 0
    triple_cells: int = 0
    has_weighted_triples: bool = False


COUNT_TIER, TOTALS_TIER, BUCKETS_TIER, FIRST_SHAPED_TIER = range(4)
RESOLUTIONS = (
    Resolution(),
    Resolution(),
    Resolution(2),
    Resolution(3, 4),
    Resolution(4, 8, 0, 0, 0, 4),
    Resolution(4, 12, 2, 4, 0, 4),
    Resolution(5, 16, 3, 6, 0, 4, True),
    Resolution(6, 24, 4, 8, 0, 6, True, 0, 3),
    Resolution(7, 32, 5, 8, 0, 8, True, 0, 4),
    Resolution(8, 48, 6, 10, 0, 10, True, 0, 4, True),
    Resolution(9, 64, 7, 12, 1, 12, True, 0, 5, True),
    Resolution(10, 96, 8, 16, 2, 14, True, 0, 6, True),
    Resolution(11, 128, 8, 24, 4, 16, True, 1, 8, True),
    Resolution(12, 240, 9, 32, 6, 24, True, 3, 12, True),
)

# Weighted pair tables grow with the cube of the feature count, and triple tables with its fourth power.
_MAX_FEATURES_FOR_WEIGHTED_PAIRS = 16
_MAX_FEATURES_FOR_TRIPLES = 10
_MAX_FEATURES_FOR_PAIRS = 64
_PROBE_CELLS = 6

# The partitions of a feature. All but BINS are unions of consecutive bins. Probes only measure drift within windows.
BINS, WINDOW, PAIR, TRIPLE, PROBE = range(5)

TIER_DTYPE = np.dtype(
    [
        (name, np.int64)
        for name in (
            *("bucket_level", "window_level", "pair_level", "triple_level", "pair_weights", "triple_weights"),
            # Byte offsets in a record. The grid, which shards need, is its first grid_bytes: knots, then cell edges.
            *("edges", "grid_bytes", "totals", "dispersions", "prefixes", "cdfs", "bucket_misfits", "bin_shapes"),
            *("modalities", "windows", "drifts", "pair_drifts", "pairs", "triples", "record_bytes"),
            # Offsets in a piece's float64 totals, which begin with [bucket, weight].
            *("piece_squares", "piece_halves", "piece_total_count"),
            # Offsets in a piece's float32 tables, which begin with [bin, weight].
            *("piece_bin_tests", "piece_probes", "piece_products", "piece_windows", "piece_pairs", "piece_triples"),
            "piece_table_count",
        )
    ]
)


class Tiers(NamedTuple):
    offsets: np.ndarray  # TIER_DTYPE [tier]
    cell_starts: np.ndarray  # [tier, partition, feature + 1]: cumulative cell counts
    knot_starts: np.ndarray  # [tier, feature + 1]: cumulative knot counts; text has none
    edge_starts: np.ndarray  # [tier, partition, feature]: where the bin indices that bound the cells begin
    pair_starts: np.ndarray  # [tier, pair + 1]: cumulative cell counts, pairs in lexicographic order
    triple_starts: np.ndarray  # [tier, triple + 1]
    features: np.ndarray  # [feature, (COLUMN, KIND, HAS_NULLS)]
    weight_count: int


COLUMN, KIND, HAS_NULLS = range(3)
CONTINUOUS, INTEGER, CATEGORICAL = range(3)
_KINDS = {StorageType.DOUBLE: CONTINUOUS, StorageType.TEXT: CATEGORICAL}


def _count_cells(resolution: Resolution, summary: ColumnSummary) -> list[int]:
    counts = [resolution.bin_count, resolution.window_cells, resolution.pair_cells, resolution.triple_cells]
    counts.append(min(resolution.bin_count, _PROBE_CELLS))
    if summary.text_counts is not None:
        cardinality = max(len(summary.text_counts), 1)
        limits = [cardinality, 2 * counts[WINDOW] + 2, counts[PAIR] + 3, counts[TRIPLE] + 2, counts[PROBE] + 2]
        counts = [min(cardinality, limit) * (count > 0) for count, limit in zip(counts, limits, strict=True)]
    elif summary.type is not StorageType.DOUBLE or summary.maximum <= summary.minimum:
        counts = [int(min(count, max(summary.maximum - summary.minimum + 1, 1))) for count in counts]
    return [count + (count > 0 and summary.null_count > 0) for count in counts]


def _accumulate(counts: np.ndarray) -> np.ndarray:
    starts = np.zeros((*counts.shape[:-1], counts.shape[-1] + 1), np.int64)
    np.cumsum(counts, -1, out=starts[..., 1:])
    return starts


def _compute_table_starts(cell_counts: np.ndarray, dimension: int, max_feature_count: int) -> np.ndarray:
    feature_count = cell_counts.shape[1] * (cell_counts.shape[1] <= max_feature_count)
    members = np.array(list(combinations(range(feature_count), dimension)), np.int64).reshape(-1, dimension)
    return _accumulate(cell_counts[:, members].prod(-1))


def _place_sections(offsets: np.ndarray, sections: Sequence[tuple[np.ndarray, str]], alignment: int = 1) -> None:
    """Lay out consecutive sections, given as (size per tier, the name of the offset at which it ends)."""
    position = np.zeros(len(offsets), np.int64)
    for size, end_name in sections:
        position = position + size + -size % alignment
        offsets[end_name] = position


def build_tiers(schema: TableSchema, summaries: Sequence[ColumnSummary], weight_count: int, max_level: int) -> Tiers:
    columns = [
        (index, summary)
        for index, summary in enumerate(summaries)
        if summary.name not in (schema.time_column, *schema.group_columns)
        and (summary.type is not StorageType.TEXT or summary.text_counts is not None)
    ]
    feature_count, tier_count = len(columns), len(RESOLUTIONS)
    features = np.array(
        [(index, _KINDS.get(summary.type, INTEGER), summary.null_count > 0) for index, summary in columns], np.int64
    ).reshape(-1, 3)
    counts = np.array([[_count_cells(each, summary) for _, summary in columns] for each in RESOLUTIONS], np.int64)
    counts = counts.reshape(tier_count, feature_count, 5).transpose(0, 2, 1).copy()
    offsets = np.zeros(tier_count, TIER_DTYPE)
    for name in ("bucket_level", "window_level", "pair_level", "triple_level"):
        offsets[name] = [min(getattr(resolution, name), max_level) for resolution in RESOLUTIONS]
    counts[offsets["window_level"] == 0, WINDOW] = 0
    is_narrow = feature_count <= _MAX_FEATURES_FOR_WEIGHTED_PAIRS
    offsets["pair_weights"] = [weight_count if each.has_weighted_pairs and is_narrow else 1 for each in RESOLUTIONS]
    offsets["triple_weights"] = [weight_count if each.has_weighted_triples else 1 for each in RESOLUTIONS]

    cell_starts = _accumulate(counts)
    knot_starts = _accumulate((counts[:, BINS] + 1) * (counts[:, BINS] > 0) * (features[:, KIND] != CATEGORICAL))
    edge_counts = (counts + 1) * (counts > 0)
    edge_counts[:, BINS] = 0
    edge_starts = _accumulate(edge_counts.reshape(tier_count, -1))
    pair_starts = _compute_table_starts(counts[:, PAIR], 2, _MAX_FEATURES_FOR_PAIRS)
    triple_starts = _compute_table_starts(counts[:, TRIPLE], 3, _MAX_FEATURES_FOR_TRIPLES)

    tier = np.arange(tier_count)
    has_totals, has_buckets, has_shape = tier >= TOTALS_TIER, tier >= BUCKETS_TIER, tier >= FIRST_SHAPED_TIER
    bucket_count, window_count = 1 << offsets["bucket_level"], 1 << offsets["window_level"]
    bin_count = cell_starts[:, BINS, -1]
    window_size = window_count * cell_starts[:, WINDOW, -1] * weight_count
    pair_count = (pair_starts.shape[1] - 1) * (pair_starts[:, -1] > 0)
    pair_size = (pair_starts[:, -1] << offsets["pair_level"]) * offsets["pair_weights"]
    triple_size = (triple_starts[:, -1] << offsets["triple_level"]) * offsets["triple_weights"]
    record_sections = [
        (8 * knot_starts[:, -1], "edges"),
        (edge_starts[:, -1], "grid_bytes"),
        (0 * tier, "totals"),
        (8 * weight_count * has_totals, "dispersions"),
        (8 * weight_count * has_buckets, "prefixes"),
        (4 * weight_count * bucket_count * has_buckets, "cdfs"),
        (2 * weight_count * (bin_count + feature_count) * has_shape, "bucket_misfits"),
        (bucket_count * has_buckets, "bin_shapes"),
        (2 * bin_count, "modalities"),
        (feature_count * has_shape, "windows"),
        (window_size, "drifts"),
        (2 * window_count * (feature_count + weight_count) * has_shape, "pair_drifts"),
        (2 * pair_count, "pairs"),
        (pair_size, "triples"),
        (triple_size, "record_bytes"),
    ]
    _place_sections(offsets, record_sections, alignment=8)
    total_sections = [
        (weight_count * bucket_count * has_totals, "piece_squares"),
        (weight_count * has_buckets, "piece_halves"),
        (bucket_count * has_buckets, "piece_total_count"),
    ]
    _place_sections(offsets, total_sections)
    table_sections = [
        (bin_count * weight_count, "piece_bin_tests"),
        (bin_count * 3, "piece_probes"),
        (bucket_count * cell_starts[:, PROBE, -1], "piece_products"),
        (bucket_count.clip(0, 4 * window_count) * pair_count, "piece_windows"),
        (window_size, "piece_pairs"),
        (pair_size, "piece_triples"),
        (triple_size, "piece_table_count"),
    ]
    _place_sections(offsets, table_sections)
    edge_starts = np.ascontiguousarray(edge_starts[:, :-1].reshape(counts.shape))
    return Tiers(offsets, cell_starts, knot_starts, edge_starts, pair_starts, triple_starts, features, weight_count)
