"""What leaf models and point models have in common."""

from functools import cached_property

import msgspec
import numpy as np

from draftmark.model.columns import ColumnSummary
from draftmark.model.container import Arrays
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
