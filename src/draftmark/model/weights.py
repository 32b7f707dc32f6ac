"""Weights: the non-negative functions of a row that models integrate.

COUNT(*) integrates the constant 1, COUNT(x) the indicator that x is not NULL, and SUM(x) the positive part of x
minus its negative part. The density under a weight is the row density times the regression of that weight.
"""

from collections.abc import Sequence

import numpy as np

from draftmark.model.columns import NULL_VALUE, ColumnSummary
from draftmark.model.jit import compile_helper
from draftmark.storage_types import StorageType

ONE, NOT_NULL, POSITIVE, NEGATIVE = range(4)
ZERO_WEIGHT = -1

Weight = tuple[int, int]  # (column index, kind)
COUNT_WEIGHT: Weight = (0, ONE)


class WeightSet:
    """The distinct, non-zero weights of the rows that `summaries` describe. COUNT_WEIGHT has index 0."""

    def __init__(self, summaries: Sequence[ColumnSummary]) -> None:
        maxima = {COUNT_WEIGHT: 1.0}
        for index, summary in enumerate(summaries):
            if summary.null_count:
                maxima[index, NOT_NULL] = 1.0
            if summary.type in (StorageType.BIGINT, StorageType.DOUBLE):
                if summary.maximum > 0:
                    maxima[index, POSITIVE] = summary.maximum
                if summary.minimum < 0:
                    maxima[index, NEGATIVE] = -summary.minimum
        self.weights = list(maxima)
        self.table = np.array(self.weights, np.int64)
        self.maxima = np.array(list(maxima.values()))
        self._indices = {weight: index for index, weight in enumerate(self.weights)}
        self._column_count = len(summaries)

    def __len__(self) -> int:
        return len(self.weights)

    def find_indices(self, weights: Sequence[Weight]) -> np.ndarray:
        """Return the index of the stored weight that equals each of `weights` on these rows, or ZERO_WEIGHT."""
        return np.array(
            [
                self._indices.get(
                    (column, kind), 0 if kind == NOT_NULL and column < self._column_count else ZERO_WEIGHT
                )
                for column, kind in weights
            ],
            np.int64,
        )

    def select_rows(self, array: np.ndarray, weights: Sequence[Weight]) -> np.ndarray:
        """Rearrange `array`, whose first axis follows this set, to follow `weights`."""
        indices = self.find_indices(weights)
        selected = array[indices]
        selected[indices == ZERO_WEIGHT] = 0
        return selected


@compile_helper
def evaluate_weight(kind: int, value: float) -> float:
    if kind == ONE:
        return 1.0
    if kind == POSITIVE:
        return max(value, 0.0)
    if value == NULL_VALUE:
        return 0.0
    return 1.0 if kind == NOT_NULL else max(-value, 0.0)
