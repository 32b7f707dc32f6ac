"""What windows and point models have in common."""

from functools import cached_property

import msgspec
import pyarrow as pa

from draftmark.model.columns import UNLISTED_TEXT, ColumnSummary, map_value_ranges
from draftmark.model.dictionaries import CodeMap
from draftmark.model.key_tables import KeyTable
from draftmark.model.keys import KeySet
from draftmark.model.weights import WeightSet
from draftmark.schema import TableSchema


class ModelHeader(msgspec.Struct):
    schema: TableSchema
    summaries: list[ColumnSummary]
    row_count: int


class Model:
    """An immutable model of one range of ticks, over all shards."""

    point_bytes = 0

    def __init__(self, header: ModelHeader, keys: KeySet, size_bytes: int) -> None:
        self.schema = header.schema
        self.summaries = header.summaries
        self.row_count = header.row_count
        self.size_bytes = size_bytes
        self.keys = keys
        self.weights = WeightSet(header.summaries)
        self.code_maps: dict[str, CodeMap] = {}  # By category, from the latest model set.

    @cached_property
    def dictionaries(self) -> dict[str, pa.Array]:
        """The values of each category (a text column or a group column), by code. They may include UNLISTED_TEXT."""
        raise NotImplementedError

    @cached_property
    def key_tables(self) -> list[KeyTable]:
        """The keys of each family. The first family is the whole table."""
        raise NotImplementedError

    @cached_property
    def truncated_columns(self) -> frozenset[str]:
        """The text columns whose dictionaries omit values."""
        texts = {name: values for name, values in self.dictionaries.items() if name not in self.schema.group_columns}
        return frozenset(name for name, values in texts.items() if name and values.index(UNLISTED_TEXT).as_py() >= 0)

    @cached_property
    def value_ranges(self) -> dict[str, list[tuple[float, float]]]:
        return map_value_ranges(self.summaries)

    def describe_contents(self) -> str:
        raise NotImplementedError
