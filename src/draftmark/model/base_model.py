"""What leaf models and point models have in common."""

from collections.abc import Hashable
from functools import cached_property
from typing import Any

import msgspec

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
        # What queries derive per (family, weight), shared by all model sets. No value may refer to a model.
        self.query_cache: dict[Hashable, Any] = {}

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

    def describe_contents(self) -> str:
        raise NotImplementedError
