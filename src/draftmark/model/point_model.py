"""A delta model: exact totals per key, and sampled points in order of event time."""

from functools import cached_property
from typing import Any

import numpy as np
import pyarrow as pa

from draftmark.model.base_model import Model, ModelHeader
from draftmark.model.columns import UNLISTED_TEXT
from draftmark.model.container import Arrays, unpack_arrays
from draftmark.model.key_tables import KeyTable
from draftmark.model.keys import load_key_set
from draftmark.storage_types import StorageType


class PointHeader(ModelHeader, tag="points"):
    pass


class PointModel(Model):
    def __init__(self, header: PointHeader, arrays: Arrays, size_bytes: int) -> None:
        super().__init__(header, load_key_set(header.schema, arrays), size_bytes)
        self.totals = arrays["totals"]  # [weight, key]; combinations have only combination_counts
        # Otherwise all totals are NaN but the table's and the row counts, as in a compact delta.
        self.has_key_totals = not np.isnan(self.totals[:, -1]).any()
        self.combination_counts = arrays["combination_counts"]
        # [weight]: the most that one point with a multiplicity above 1 contributes.
        self.max_contributions = arrays["max_contributions"]
        self.values = arrays["values"]  # [column, point]
        self.point_keys = arrays["point_keys"]  # [family - 1, point]
        self.multiplicities = arrays["multiplicities"]  # [point]: the inverse of the inclusion probability
        self.point_bytes = self.values.nbytes + self.point_keys.nbytes + self.multiplicities.nbytes
        self.is_exact = not self.max_contributions.any()

    @cached_property
    def dictionaries(self) -> dict[str, pa.Array]:
        """Outside the group columns, NULL is the last value."""
        dictionaries = dict(zip(self.schema.group_columns, self.keys.dictionaries, strict=True))
        for summary in self.summaries:
            if summary.type is StorageType.TEXT and summary.name not in dictionaries:
                texts = [UNLISTED_TEXT] if summary.text_counts is None else summary.text_counts
                dictionaries[summary.name] = pa.array([*texts, *[None] * (summary.null_count > 0)], pa.string())
        return dictionaries

    @cached_property
    def key_tables(self) -> list[KeyTable]:
        """Only the combinations of a sampled model need a table."""
        if self.is_exact or not len(self.combination_counts):
            return []
        key_codes = dict(zip(self.schema.group_columns, self.keys.combinations, strict=True))
        return [KeyTable(key_codes, self.combination_counts)]

    def describe_contents(self) -> str:
        if self.is_exact:
            return "every row as a point"
        return f"exact totals of {self.keys.key_count:,} keys and {len(self.multiplicities):,} sampled points"


def open_point_model(buffer: Any) -> PointModel:
    header, arrays = unpack_arrays(buffer, PointHeader)
    return PointModel(header, arrays, len(buffer))
