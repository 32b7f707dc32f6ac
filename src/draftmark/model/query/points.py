"""The matching points of all models in one form, for the aggregates that are estimated from points."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

_GOLDEN_RATIO = 0.6180339887498949


class PointValues(NamedTuple):
    """One column. Of a window's sampled row, only the bin is known. NULL is NULL_VALUE, and a text its shared code."""

    means: np.ndarray
    lows: np.ndarray
    highs: np.ndarray
    deviations: np.ndarray

    def take(self, indices: np.ndarray) -> "PointValues":
        return PointValues(*(array.take(indices) for array in self))


class Points(NamedTuple):
    """An item stands for one point, or for all of a group's points in one bin."""

    groups: np.ndarray
    row_counts: np.ndarray  # The Horvitz-Thompson estimate.
    variances: np.ndarray  # Of `row_counts`.
    certain_counts: np.ndarray  # The rows that are known to exist and to match.
    columns: dict[str, PointValues]

    def sum_rows(self, values: np.ndarray) -> float:
        return (self.row_counts * values).sum()

    def take(self, indices: np.ndarray) -> "Points":
        columns = {name: values.take(indices) for name, values in self.columns.items()}
        return Points._make([*(array.take(indices) for array in self[:4]), columns])


def spread_fractions(indices: np.ndarray) -> np.ndarray:
    """Return a fraction for each of the distinct `indices`. They are evenly distributed in (0, 1)."""
    return (indices + 1) * _GOLDEN_RATIO % 1


def wrap_exact_values(values: np.ndarray) -> PointValues:
    return PointValues(values, values, values, np.zeros(len(values)))


def concatenate_points(parts: Sequence[Points], names: Sequence[str]) -> Points:
    if len(parts) == 1:
        return parts[0]
    empty = np.zeros(0)
    parts = [Points(np.zeros(0, np.int64), empty, empty, empty, dict.fromkeys(names, wrap_exact_values(empty))), *parts]
    columns = {
        name: PointValues(*map(np.concatenate, zip(*(part.columns[name] for part in parts), strict=True)))
        for name in names
    }
    return Points._make([*map(np.concatenate, zip(*(part[:4] for part in parts), strict=True)), columns])
