"""The layout of a window: everything that shards must agree on so that their pieces add."""

from dataclasses import dataclass
from functools import cached_property

import msgspec
import numpy as np

from draftmark.model.columns import ColumnSummary
from draftmark.model.container import compress_message, decompress_message
from draftmark.model.keys import KeySet, compute_starts, load_key_set
from draftmark.model.tiers import Tiers, build_tiers
from draftmark.model.weights import WeightSet
from draftmark.schema import TableSchema


class _LayoutHeader(msgspec.Struct, tag="layout"):
    summaries: list[ColumnSummary]
    outlier_limits: dict[str, float]
    sample_rate: float


@dataclass(frozen=True)
class Layout:
    schema: TableSchema
    summaries: list[ColumnSummary]
    keys: KeySet
    time_splits: np.ndarray
    key_tiers: np.ndarray  # uint8 [key]
    grids: np.ndarray  # uint8: the keys' grids, concatenated
    outlier_limits: dict[str, float]
    sample_rate: float  # Of the rows on which the merger measures fine dependence.

    @cached_property
    def weights(self) -> WeightSet:
        return WeightSet(self.summaries)

    @cached_property
    def tiers(self) -> Tiers:
        return build_tiers(self.schema, self.summaries, len(self.weights), len(self.time_splits).bit_length() - 1)

    def compute_key_starts(self, size_field: str) -> np.ndarray:
        """Return where each key begins in the concatenation of per-key arrays of the size `size_field`."""
        return compute_starts(self.tiers.offsets[size_field][self.key_tiers])


def encode_layout(layout: Layout) -> bytes:
    arrays = {"time_splits": layout.time_splits, "key_tiers": layout.key_tiers, "grids": layout.grids}
    return compress_message(
        _LayoutHeader(layout.summaries, layout.outlier_limits, layout.sample_rate), layout.keys.to_arrays() | arrays
    )


def decode_layout(schema: TableSchema, message: bytes) -> Layout:
    header, arrays = decompress_message(message, _LayoutHeader)
    keys = load_key_set(schema, arrays)
    return Layout(
        schema,
        header.summaries,
        keys,
        arrays["time_splits"],
        arrays["key_tiers"],
        arrays["grids"],
        header.outlier_limits,
        header.sample_rate,
    )
