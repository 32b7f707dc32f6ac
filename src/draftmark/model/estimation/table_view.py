"""The synopses of one table, with common codes for the values of their categories."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import ARROW_TYPES, StorageType
from draftmark.model.estimation.store import SharedResults, StoredSynopsis
from draftmark.scan.predicates import collect_columns, collect_input_columns
from draftmark.sql.aggregation import Aggregation
from draftmark.sql.expressions import build_needs_exact_error


def collect_all_columns(aggregation: Aggregation) -> set[str]:
    return collect_input_columns(aggregation) | collect_columns(aggregation.predicate)


class MergedDictionary(NamedTuple):
    """`code_maps[i]` has the index of the value of each code of synopsis i, which may lack the column."""

    parts: list[pa.Array]  # The values in consecutive parts, none of them empty. The first value is NULL.
    code_maps: list[np.ndarray]
    # int32 [index of a value], for each synopsis: 1 + its own code, or 0. It has none of the values after the end.
    own_codes: list[np.ndarray]

    def count_values(self) -> int:
        return sum(map(len, self.parts))

    def take_values(self, indices: np.ndarray) -> pa.Array:
        """`ChunkedArray.take` would concatenate all values."""
        if len(self.parts) == 1:
            return self.parts[0].take(indices)
        starts = np.cumsum([0, *map(len, self.parts[:-1])])
        part_indices = starts.searchsorted(indices, "right") - 1
        positions = [np.flatnonzero(part_indices == index) for index in range(len(self.parts))]
        items = zip(self.parts, positions, starts, strict=True)
        values = pa.concat_arrays([part.take(indices[own] - start) for part, own, start in items])
        return values.take(np.concatenate(positions).argsort(kind="stable"))


def unite_dictionaries(synopses: Sequence[StoredSynopsis], name: str, value_type: pa.DataType) -> MergedDictionary:
    """The order is that of the newest synopsis, so that the strata of most synopses visit the cells in sequence."""
    values, code_maps = pa.nulls(1, value_type), list[np.ndarray]()
    for stored in reversed(synopses):
        own_values = stored.synopsis.dictionaries.get(name, values[:1])
        codes = pc.index_in(own_values, values).fill_null(-1).to_numpy().astype(np.int64)
        new_indices = np.flatnonzero(codes < 0)
        codes[new_indices] = len(values) + np.arange(len(new_indices))
        values = pa.concat_arrays([values, own_values.take(new_indices)])
        code_maps.insert(0, codes)
    own_codes = np.zeros((len(synopses), len(values)), np.int32)
    for row, codes in zip(own_codes, code_maps, strict=True):
        row[codes] = np.arange(1, len(codes) + 1)
    return MergedDictionary([values], code_maps, list(own_codes))


def find_listed_types(synopses: Sequence[StoredSynopsis]) -> dict[str, pa.DataType]:
    """Return the value type of each category that has a stratum set of its own in some synopsis."""
    return {
        name: values.type
        for stored in synopses
        for name, values in stored.synopsis.dictionaries.items()
        if (name,) in stored.stratum_sets
    }


def _is_category(view: "SynopsisView", name: str) -> bool:
    return name in view.schema.group_columns or view.schema.get_column(name).storage_type is StorageType.TEXT


class SynopsisView(SharedResults):
    def __init__(
        self,
        schema: TableSchema,
        synopses: Sequence[StoredSynopsis],
        dictionaries: Mapping[str, MergedDictionary] | None = None,
    ) -> None:
        """A category that `dictionaries` lack is united when a query needs it."""
        self.schema, self.synopses = schema, synopses
        self.row_count = sum(stored.row_count for stored in synopses)
        self.unlisted_columns, self._regrouped_columns = set[str](), set[str]()
        for stored in synopses:
            # The dictionary of a category without a stratum set of its own has only the values of the sample.
            self.unlisted_columns |= {
                name for name in stored.synopsis.dictionaries if (name,) not in stored.stratum_sets
            }
            names = stored.column_names & (set(stored.schema.group_columns) ^ set(schema.group_columns))
            self._regrouped_columns |= {n for n in names if schema.get_column(n).storage_type is not StorageType.TEXT}
        self._dictionaries = dict(dictionaries or {})

    def get_dictionary(self, name: str) -> MergedDictionary:
        if name not in self._dictionaries:
            storage_type = self.schema.get_column(name).storage_type
            value_type = pa.string() if storage_type is StorageType.TEXT else ARROW_TYPES[storage_type]
            self._dictionaries.setdefault(name, unite_dictionaries(self.synopses, name, value_type))
        return self._dictionaries[name]

    def is_category(self, name: str) -> bool:
        return self.get_shared(_is_category, name)

    def check_columns(self, aggregation: Aggregation) -> None:
        """Refuse the numbers that are categories in some synopses only."""
        if self._regrouped_columns and not self._regrouped_columns.isdisjoint(collect_all_columns(aggregation)):
            raise build_needs_exact_error("a model was built for other group columns than the table has")
