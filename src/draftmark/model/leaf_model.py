"""A trained model: one record per key."""

from typing import NamedTuple

import numpy as np

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.axes import Region
from draftmark.model.base_model import Model, ModelHeader
from draftmark.model.container import Arrays
from draftmark.model.descriptors import Descriptor
from draftmark.model.keys import compute_starts
from draftmark.model.leaf_view import FineDependence, RecordLayouts, build_record_layouts
from draftmark.model.point_model import open_point_model
from draftmark.model.quantize import decode_cdf
from draftmark.model.tiers import COLUMN, FIRST_SHAPED_TIER, build_tiers
from draftmark.model.time_grid import PROFILE_ROWS, TimeLevels, build_time_levels

_MAX_RESOLVED_BIN_WIDTH = 32


class LeafHeader(ModelHeader, tag="leaves"):
    time_step_us: int


class KeyTable(NamedTuple):
    tiers: np.ndarray
    record_starts: np.ndarray
    row_counts: np.ndarray
    spans: np.ndarray  # [(first, last), key]: the finest time buckets that hold the key's rows
    sources: np.ndarray  # The key itself if it has a shape, else its nearest ancestor with one.


class CombinationMeans(NamedTuple):
    """training/combination_means.py describes the factors."""

    combinations: np.ndarray
    family_starts: np.ndarray
    factors: np.ndarray  # [weight, key that is no combination]


class Timeline(NamedTuple):
    starts: np.ndarray  # [finest bucket]
    profile: np.ndarray  # [(PROFILE_ROWS, PROFILE_FIRST, PROFILE_LAST, PROFILE_ERROR), finest bucket]
    cumulative_rows: np.ndarray  # [finest bucket + 1]
    step_us: float


class LeafArrays(NamedTuple):
    """All that kernels read of a model."""

    records: np.ndarray
    layouts: RecordLayouts
    levels: TimeLevels
    timeline: Timeline
    keys: KeyTable
    weight_maxima: np.ndarray
    feature_of_column: np.ndarray
    dependence: FineDependence
    means: CombinationMeans


class LeafModel(Model):
    def __init__(self, header: LeafHeader, arrays: Arrays, size_bytes: int) -> None:
        super().__init__(header, arrays, size_bytes)
        splits, key_tiers, profile = arrays["time_splits"], arrays["key_tiers"], arrays["time_profile"]
        timeline = Timeline(np.sort(splits), profile, compute_starts(profile[PROFILE_ROWS]), float(header.time_step_us))
        self.tiers = build_tiers(self.schema, self.summaries, len(self.weights), len(splits).bit_length() - 1)
        self.records = arrays["records"]
        self.outliers = open_point_model(arrays["outliers"]) if "outliers" in arrays else None
        self.point_bytes = self.outliers.size_bytes if self.outliers else 0
        record_starts = compute_starts(self.tiers.offsets["record_bytes"].take(key_tiers, mode="clip"))
        if record_starts[-1] != len(self.records) or len(key_tiers) != self.keys.key_count:
            raise DraftmarkError(
                ErrorCode.CORRUPT_DATA, f"model has {len(self.records)} record bytes, expected {record_starts[-1]}"
            )
        sources = np.where(key_tiers >= FIRST_SHAPED_TIER, np.arange(len(key_tiers), dtype=np.int32), 0)
        if self.keys.combinations.size:
            own = sources[self.keys.first_combination :]
            own[:] = np.where(own > 0, own, sources[self.keys.combinations[0] + 1])
        self.key_table = KeyTable(key_tiers, record_starts, arrays["row_counts"], arrays["key_spans"], sources)
        feature_of_column = np.zeros(len(self.summaries) + 1, np.int64)
        feature_of_column[self.tiers.features[:, COLUMN]] = np.arange(len(self.tiers.features))
        layouts, levels = build_record_layouts(self.tiers), build_time_levels(splits)
        is_own_weight = self.tiers.features[:, COLUMN, None] == self.weights.table[:, 0]
        pair_strengths = arrays["pair_strengths"].reshape(len(is_own_weight), len(is_own_weight))
        triple_strengths = arrays["triple_strengths"].reshape(self.tiers.triple_starts.shape[1] - 1)
        dependence = FineDependence(
            pair_strengths, np.einsum("ij,jk->ik", pair_strengths, is_own_weight), triple_strengths
        )
        factors = arrays["mean_factors"].view(np.float16).astype(np.float32)
        means = CombinationMeans(self.keys.combinations, np.array(self.keys.family_starts), factors)
        self.arrays = LeafArrays(
            self.records,
            layouts,
            levels,
            timeline,
            self.key_table,
            self.weights.maxima,
            feature_of_column,
            dependence,
            means,
        )
        self.descriptor = Descriptor(self.arrays)

    def count_rows_near(self, region: Region) -> float:
        """Return roughly how many rows lie between the start of the first time range and the end of the last."""
        timeline, times = self.arrays.timeline, (region.lows[0], region.highs[region.starts[1] - 1])
        first, last = timeline.cumulative_rows[timeline.starts.searchsorted(times)]
        return float(last - first)

    def count_unresolved_rows(self, column: int) -> float:
        """Return how many rows lie in the whole table's wide bins of the integer feature `column`."""
        if column >= len(self.summaries):
            return 0.0
        feature = self.arrays.layouts.features[self.key_table.tiers[0], self.arrays.feature_of_column[column]]
        knots, codes = (
            np.frombuffer(self.records, dtype, feature["bin_count"] + 1, feature[section])[feature["first_bin"] :]
            for section, dtype in (("knots", np.float64), ("cdfs", np.uint16))
        )
        shares = np.diff(decode_cdf(codes.astype(np.float64)))
        return self.row_count * float(shares[np.diff(knots) > _MAX_RESOLVED_BIN_WIDTH].sum())

    def describe_contents(self) -> str:
        shaped_count = np.count_nonzero(self.key_table.tiers >= FIRST_SHAPED_TIER)
        return (
            f"{shaped_count:,} fitted leaves, totals of {self.keys.key_count - shaped_count:,} smaller keys, "
            f"and {self.outliers.row_count if self.outliers else 0:,} outliers as points"
        )
