"""Tasks: one box of a query in the terms of one model."""

from bisect import bisect_right
from dataclasses import dataclass
from typing import Generic, TypeVar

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


def list_possible_ranges(model: Model, region: Region, dimension: int) -> tuple[list[int], bool]:
    """Return the ranges of `dimension` that the model's values can lie in, and whether one range holds them all."""
    column, (start, stop) = region.columns[dimension], region.starts[dimension : dimension + 2].tolist()
    if column < 0:
        return [start], True
    summary, lows, highs = model.summaries[column], region.lows, region.highs
    minimum, maximum = summary.minimum, summary.maximum
    if summary.text_counts:
        minimum, maximum = 0, len(summary.text_counts) - 1
    indices = list(range(bisect_right(highs, minimum, start, stop), bisect_right(lows, maximum, start, stop)))
    if summary.null_count and lows[start] == NULL_VALUE and indices[:1] != [start]:
        indices.insert(0, start)
    lowest = NULL_VALUE if summary.null_count else minimum
    return indices, len(indices) == 1 and bool(lows[indices[0]] <= lowest and highs[indices[0]] > maximum)
