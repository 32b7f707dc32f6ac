"""What leaf models and point models have in common."""

from collections.abc import Callable, Hashable
from functools import cached_property

import msgspec
import numpy as np

from draftmark.model.columns import NULL_VALUE, ColumnSummary
from draftmark.model.container import Arrays
from draftmark.model.dictionaries import CodeMap
from draftmark.model.keys import load_key_set
from draftmark.model.weights import WeightSet
from draftmark.schema import TableSchema


class ModelHeader(msgspec.Struct):
    schema: TableSchema
    summaries: list[ColumnSummary]
    row_count: int


class Model:
    """An immutable model of one range of ticks, over all shards."""

    point_bytes = 0

    def __init__(self, header: ModelHeader, arrays: Arrays, size_bytes: int) -> None:
        self.schema = header.schema
        self.summaries = header.summaries
        self.row_count = header.row_count
        self.size_bytes = size_bytes
        self.keys = load_key_set(header.schema, arrays)
        self.weights = WeightSet(header.summaries)
        self.code_maps: dict[str, CodeMap] = {}  # By group column, from the latest model set.
        self._arrays: dict[Hashable, np.ndarray] = {}

    def get_cached_array(self, key: Hashable, compute_array: Callable[[], np.ndarray]) -> np.ndarray:
        """Return the result of `compute_array`, which depends only on `key`. The caller must not modify it."""
        array = self._arrays.get(key)
        if array is None:
            array = self._arrays[key] = compute_array()
        return array

    @cached_property
    def extremes(self) -> list[tuple[float, float, float]]:
        """The (lowest value including NULL, minimum, maximum) of each column, with codes for listed text."""
        extremes = []
        for summary in self.summaries:
            minimum, maximum = summary.minimum, summary.maximum
            if summary.text_counts:
                minimum, maximum = 0.0, len(summary.text_counts) - 1.0
            extremes.append((NULL_VALUE if summary.null_count else minimum, minimum, maximum))
        return extremes

    @cached_property
    def text_orders(self) -> tuple[tuple[str, ...], ...]:
        """The listed values of each column, by code."""
        return tuple(tuple(summary.text_counts or ()) for summary in self.summaries)

    @cached_property
    def combination_starts(self) -> np.ndarray:
        """Where the combinations of each value of the first group column begin."""
        return np.searchsorted(self.keys.combinations[0], np.arange(len(self.keys.dictionaries[0]) + 1))

    def describe_contents(self) -> str:
        raise NotImplementedError
