"""A delta model: exact totals per key, and sampled points in order of event time."""

from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from draftmark.model.base_model import Model, ModelHeader
from draftmark.model.container import Arrays, unpack_arrays


class Points(NamedTuple):
    values: np.ndarray
    keys: np.ndarray  # Each point's key in one family; empty for the whole table.
    multiplicities: np.ndarray
    weight_table: np.ndarray


class PointHeader(ModelHeader, tag="points"):
    pass


class PointModel(Model):
    def __init__(self, header: PointHeader, arrays: Arrays, size_bytes: int) -> None:
        super().__init__(header, arrays, size_bytes)
        self.totals = arrays["totals"]  # [weight, key]; combinations have only combination_counts
        self.combination_counts = arrays["combination_counts"]
        self.grains = arrays["grains"]  # [weight]: the most that one point with a multiplicity above 1 contributes
        self.values = arrays["values"]  # [column, point]
        self.point_keys = arrays["point_keys"]  # [family - 1, point]
        self.multiplicities = arrays["multiplicities"]  # [point]: the inverse of the inclusion probability
        self.point_bytes = self.values.nbytes + self.point_keys.nbytes + self.multiplicities.nbytes
        self.is_exact = not self.grains.any()

    @cached_property
    def family_points(self) -> list[Points]:
        key_arrays = [np.frombuffer(b"", np.int32), *self.point_keys]
        return [Points(self.values, keys, self.multiplicities, self.weights.table) for keys in key_arrays]

    def describe_contents(self) -> str:
        if self.is_exact:
            return "every row as a point"
        return f"exact totals of {self.keys.key_count:,} keys and {len(self.multiplicities):,} sampled points"


def open_point_model(buffer: Any) -> PointModel:
    header, arrays = unpack_arrays(buffer, PointHeader)
    return PointModel(header, arrays, len(buffer))
