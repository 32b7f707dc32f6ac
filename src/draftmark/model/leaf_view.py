"""Typed access to one key's record from kernels."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, inline_helper


class Records(NamedTuple):
    """The same bytes under each type that records use."""

    u8: np.ndarray
    u16: np.ndarray
    u32: np.ndarray
    f64: np.ndarray


class Leaf(NamedTuple):
    tier: int
    start: int  # The record's byte offset.


@compile_helper
def get_total(records: Records, offsets: Any, leaf: Leaf, weight: int) -> float:
    return records.f64[np.uint64(((leaf.start + offsets.totals) >> 3) + weight)]


@compile_helper
def get_dispersion(records: Records, offsets: Any, leaf: Leaf, weight: int) -> float:
    """Return the sum of a weight's squares over its sum: the variance that a unit of unresolved mass carries."""
    return records.f64[np.uint64(((leaf.start + offsets.dispersions) >> 3) + weight)]


@inline_helper
def get_prefixes(records: Records, offsets: Any, leaf: Leaf, weight: int) -> np.ndarray:
    start = ((leaf.start + offsets.prefixes) >> 2) + (weight << offsets.bucket_level)
    return records.u32[start : start + (1 << offsets.bucket_level)]
