"""Typed access to one key's record from kernels."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, inline_helper
from draftmark.model.spans import CODE_LANE_COUNT, add_squared_lanes, cast_span, sum_squared_lanes
from draftmark.model.tiers import BINS, HAS_NULLS, KIND, PAIR, TRIPLE, WINDOW, Tiers

# Where a record of one tier keeps one feature. Offsets are in bytes, and a stride separates two weights or windows.
_FEATURE_DTYPE = np.dtype(
    [
        (name, np.int64)
        for name in (
            *("number", "kind", "first_bin", "bin_count", "knots", "bin_shapes", "cdfs", "cdf_stride"),
            *("windows", "window_stride", "drifts", "drift_stride"),
            *(
                "window_cell_count",
                "window_edges",
                "pair_cell_count",
                "pair_edges",
                "triple_cell_count",
                "triple_edges",
            ),
        )
    ]
)


class RecordLayouts(NamedTuple):
    offsets: np.ndarray  # TIER_DTYPE [tier]
    features: np.ndarray  # _FEATURE_DTYPE [tier, feature]
    pair_starts: np.ndarray  # [tier, pair + 1]
    triple_starts: np.ndarray  # [tier, triple + 1]


class Leaf(NamedTuple):
    """A record, and its tier's row of each of the RecordLayouts."""

    record: np.ndarray
    offsets: Any
    features: np.ndarray
    pair_starts: np.ndarray
    triple_starts: np.ndarray


def build_record_layouts(tiers: Tiers) -> RecordLayouts:
    offsets, feature_count = tiers.offsets[:, None], len(tiers.features)
    starts, totals, counts = tiers.cell_starts[..., :-1], tiers.cell_starts[..., -1:], np.diff(tiers.cell_starts)
    features = np.zeros((len(offsets), feature_count), _FEATURE_DTYPE)
    features["number"] = np.arange(feature_count)
    features["kind"], features["first_bin"] = tiers.features[:, KIND], tiers.features[:, HAS_NULLS]
    features["bin_count"] = counts[:, BINS]
    features["knots"] = 8 * tiers.knot_starts[:, :-1]
    features["bin_shapes"] = offsets["bin_shapes"] + 2 * starts[:, BINS]
    features["cdfs"] = offsets["cdfs"] + 2 * (starts[:, BINS] + features["number"])
    features["cdf_stride"] = 2 * (totals[:, BINS] + feature_count)
    features["windows"] = offsets["windows"] + (starts[:, WINDOW] << offsets["window_level"])
    features["window_stride"] = totals[:, WINDOW] << offsets["window_level"]
    features["drifts"] = offsets["drifts"] + 2 * features["number"]
    features["drift_stride"] = 2 * (feature_count + tiers.weight_count)
    for name, partition in (("window", WINDOW), ("pair", PAIR), ("triple", TRIPLE)):
        features[f"{name}_cell_count"] = counts[:, partition]
        features[f"{name}_edges"] = offsets["edges"] + tiers.edge_starts[:, partition]
    return RecordLayouts(tiers.offsets, features, tiers.pair_starts, tiers.triple_starts)


@inline_helper
def open_leaf(record: np.ndarray, layouts: RecordLayouts, tier: int) -> Leaf:
    return Leaf(
        record, layouts.offsets[tier], layouts.features[tier], layouts.pair_starts[tier], layouts.triple_starts[tier]
    )


@compile_helper
def get_total(leaf: Leaf, weight: int) -> float:
    return cast_span(leaf.record, leaf.offsets.totals, np.float64, weight + 1)[weight]


@compile_helper
def get_dispersion(leaf: Leaf, weight: int) -> float:
    """Return the sum of a weight's squares over its sum: the variance that a unit of unresolved mass carries."""
    return cast_span(leaf.record, leaf.offsets.dispersions, np.float64, weight + 1)[weight]


@compile_helper
def get_prefixes(leaf: Leaf, weight: int) -> np.ndarray:
    bucket_count = 1 << leaf.offsets.bucket_level
    return cast_span(leaf.record, leaf.offsets.prefixes + 4 * weight * bucket_count, np.uint32, bucket_count)


@compile_helper
def get_cdf(leaf: Leaf, feature: Any, weight: int) -> np.ndarray:
    return cast_span(leaf.record, feature.cdfs + weight * feature.cdf_stride, np.uint16, feature.bin_count + 1)


@compile_helper
def get_codes(leaf: Leaf, start: int, count: int) -> np.ndarray:
    return cast_span(leaf.record, start, np.uint8, count)


@compile_helper
def add_table(codes: np.ndarray, mass: float, is_first: bool, target: np.ndarray) -> float:
    """Add `mass`, divided in proportion to the squared `codes`, to `target`. Return the sum of the squared codes.

    `target` is overwritten if `is_first`, and must be padded to a multiple of CODE_LANE_COUNT.
    """
    norm = sum_squared_lanes(codes) + 0
    for start in range(CODE_LANE_COUNT, len(codes), CODE_LANE_COUNT):
        norm += sum_squared_lanes(codes[start:])
    scale = mass / max(norm, 1)
    add_squared_lanes(target, codes, scale, is_first)
    for start in range(CODE_LANE_COUNT, len(codes), CODE_LANE_COUNT):
        add_squared_lanes(target[start:], codes[start:], scale, is_first)
    return np.float64(norm)
