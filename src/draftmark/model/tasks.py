"""Tasks: one box of a query in the terms of one model."""

from bisect import bisect_right
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

import numpy as np

from draftmark.model.axes import Region
from draftmark.model.base_model import Model
from draftmark.model.columns import NULL_VALUE
from draftmark.model.key_groups import Selection

_Model = TypeVar("_Model", bound=Model)


@dataclass(slots=True)
class Task(Generic[_Model]):
    model: _Model
    region: Region
    selection: Selection
    weights: np.ndarray  # The stored index of each of the query's weights.


class PossibleRanges(NamedTuple):
    """The ranges of one dimension that a model's values can lie in."""

    first: int
    last: int  # Exclusive.
    has_null: bool  # Whether the dimension's first range is possible too, because it matches NULL.
    holds_all: bool  # Whether one range holds all the model's values.


class RangeFinder:
    """Compares the ranges of a region with the extremes of models."""

    def __init__(self, region: Region) -> None:
        self._columns, self._starts = region.columns.tolist(), region.starts.tolist()
        self._lows: Any = region.lows.data  # Indexing a memoryview is several times faster than indexing an array.
        self._highs: Any = region.highs.data

    def find_ranges(self, model: Model, dimension: int) -> PossibleRanges | None:
        column, start, stop = self._columns[dimension], self._starts[dimension], self._starts[dimension + 1]
        if column < 0:
            return PossibleRanges(start, start + 1, False, True)
        (lowest, minimum, maximum), lows, highs = model.extremes[column], self._lows, self._highs
        first, last = bisect_right(highs, minimum, start, stop), bisect_right(lows, maximum, start, stop)
        has_null = lowest == NULL_VALUE and lows[start] == NULL_VALUE
        if first >= last:
            return PossibleRanges(start, start + 1, False, highs[start] > maximum) if has_null else None
        holds_all = last - first == 1 and lows[first] <= lowest and highs[first] > maximum
        return PossibleRanges(first, last, has_null and first > start, holds_all)

    def find_all_ranges(self, model: Model) -> tuple[PossibleRanges, ...]:
        """Return the possible ranges of every dimension, or () if one dimension has none."""
        dimensions = []
        for dimension in range(len(self._columns)):
            if (ranges := self.find_ranges(model, dimension)) is None:
                return ()
            dimensions.append(ranges)
        return tuple(dimensions)
