"""Typed access to a batch of records from kernels: one per lane, all of one tier."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, inline_helper
from draftmark.model.tiers import BINS, HAS_NULLS, KIND, PAIR, TRIPLE, WINDOW, Tiers
from draftmark.model.vector_memory import gather_floats, gather_words
from draftmark.model.vectors import Vector, Words, broadcast_value, unpack_bits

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


class FineDependence(NamedTuple):
    """The strengths, from 0 to 1, of dependence within cells. training/fine_dependence.py measures them."""

    pairs: np.ndarray  # [feature whose cell is cut, other feature]
    weights: np.ndarray  # [feature whose bin is cut, weight]
    triples: np.ndarray  # [triple]


class Leaves(NamedTuple):
    """A batch of records, and their tier's row of each of the RecordLayouts."""

    records: np.ndarray  # All of the model's.
    starts: Vector
    offsets: Any
    features: np.ndarray
    pair_starts: np.ndarray
    triple_starts: np.ndarray
    dependence: FineDependence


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
def open_leaves(
    records: np.ndarray, starts: Vector, layouts: RecordLayouts, tier: int, dependence: FineDependence
) -> Leaves:
    offsets, features = layouts.offsets[tier], layouts.features[tier]
    return Leaves(
        records, starts, offsets, features, layouts.pair_starts[tier], layouts.triple_starts[tier], dependence
    )


@compile_helper
def load_floats(leaves: Leaves, start: int, shifts: Vector) -> Vector:
    """Return the float64 at byte start + shift of each record."""
    return gather_floats(leaves.records[start:], leaves.starts + shifts)


@compile_helper
def load_words(leaves: Leaves, start: int, shifts: Vector) -> Words:
    """Return the 8 bytes from byte start + shift of each record on. All of them must lie within the record."""
    return gather_words(leaves.records[start:], leaves.starts + shifts)


@compile_helper
def load_code_pair(leaves: Leaves, start: int, shifts: Vector) -> tuple[Vector, Vector]:
    """Return the two bytes from byte start + shift on, which may be the last ones of a record."""
    words = load_words(leaves, start - 6, shifts)
    return unpack_bits(words, 48, 8), unpack_bits(words, 56, 8)


@compile_helper
def load_code(leaves: Leaves, start: int, shifts: Vector) -> Vector:
    return load_code_pair(leaves, start - 1, shifts)[1]


@compile_helper
def load_total(leaves: Leaves, weight: int) -> Vector:
    return load_floats(leaves, leaves.offsets.totals + 8 * weight, 0.0)


@compile_helper
def load_dispersion(leaves: Leaves, weight: int) -> Vector:
    """Return the sum of a weight's squares over its sum: the variance that a unit of unresolved mass carries."""
    return load_floats(leaves, leaves.offsets.dispersions + 8 * weight, 0.0)


@compile_helper
def locate_prefixes(leaves: Leaves, weight: int) -> int:
    return leaves.offsets.prefixes + (4 * weight << leaves.offsets.bucket_level)


@compile_helper
def locate_cdf(feature: Any, weight: int) -> int:
    return feature.cdfs + weight * feature.cdf_stride


@compile_helper
def load_squared_codes(leaves: Leaves, start: int, shifts: Vector, count: int, squares: np.ndarray) -> Vector:
    """Fill squares[:count] with the squares of the bytes from byte start + shift on. Return their sum."""
    total = broadcast_value(0.0)
    for first in range(0, count, 8):
        last = min(first + 8, count)
        words = load_words(leaves, start + last - 8, shifts)
        for index in range(first, last):
            code = unpack_bits(words, 8 * (index + 8 - last), 8)
            squares[index] = square = code * code
            total += square
    return total


@compile_helper
def get_table_size(starts: np.ndarray) -> int:
    """Return the cell count of all of a tier's pair tables, or triple tables, under one weight in one epoch."""
    return starts[len(starts) - 1]


@compile_helper
def locate_table(starts: np.ndarray, table: int, weight: int, level: int) -> int:
    """Return the offset of a table's first epoch in its section of the record."""
    return (weight * get_table_size(starts) + starts[table]) << level
