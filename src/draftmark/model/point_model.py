"""A delta model: exact totals per key, and sampled points in order of event time."""

from typing import Any

import numpy as np

from draftmark.model.base_model import Model, ModelHeader
from draftmark.model.container import Arrays, unpack_arrays
from draftmark.model.point_kernel import SAMPLED, SQUARES, TOTAL, Points, sum_points_by_key
from draftmark.model.weights import ZERO_WEIGHT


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
        self._strata: dict[tuple[int, int], np.ndarray] = {}

    def get_points(self, family: int) -> Points:
        keys = self.point_keys[family - 1] if family else np.frombuffer(b"", np.int32)
        return Points(self.values, keys, self.keys.family_starts[family], self.multiplicities, self.weights.table)

    def get_strata(self, family: int, weight: int) -> np.ndarray:
        """Return [key of the family, (TOTAL, SAMPLED, SQUARES)] of a stored weight.

        A combination's total under a weight other than the count is an estimate.
        """
        if (family, weight) not in self._strata:
            first, last = self.keys.family_starts[family : family + 2]
            strata = np.zeros((last - first, SQUARES + 1))
            if weight != ZERO_WEIGHT:
                sum_points_by_key(self.get_points(family), weight, strata)
                if first < self.keys.first_combination:
                    strata[:, TOTAL] = self.totals[weight, first:last]
                elif weight == 0:
                    strata[:, TOTAL] = self.combination_counts
                else:
                    prior = self.grains[0] * self.totals[weight, 0] / self.row_count
                    means = (strata[:, SAMPLED] + prior) / (self.get_strata(family, 0)[:, SAMPLED] + self.grains[0])
                    strata[:, TOTAL] = self.combination_counts * means
            self._strata[family, weight] = strata
        return self._strata[family, weight]

    def describe_contents(self) -> str:
        if self.is_exact:
            return "every row as a point"
        return f"exact totals of {self.keys.key_count:,} keys and {len(self.multiplicities):,} sampled points"


def open_point_model(buffer: Any) -> PointModel:
    header, arrays = unpack_arrays(buffer, PointHeader)
    return PointModel(header, arrays, len(buffer))
