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
    """`values` begin with NULL. `code_maps[i]` has their index by code of synopsis i, which may lack the column."""

    values: pa.Array
    code_maps: list[np.ndarray]
    own_codes: np.ndarray  # int32 [synopsis, index in `values`]: the inverse, or -1.


def _unite_dictionaries(synopses: Sequence[StoredSynopsis], name: str, value_type: pa.DataType) -> MergedDictionary:
    """The order is that of the newest synopsis, so that the strata of most synopses visit the cells in sequence."""
    values, code_maps = pa.nulls(1, value_type), list[np.ndarray]()
    for stored in reversed(synopses):
        own_values = stored.synopsis.dictionaries.get(name, values[:1])
        codes = pc.index_in(own_values, values).fill_null(-1).to_numpy().astype(np.int64)
        new_indices = np.flatnonzero(codes < 0)
        codes[new_indices] = len(values) + np.arange(len(new_indices))
        values = pa.concat_arrays([values, own_values.take(new_indices)])
        code_maps.insert(0, codes)
    own_codes = np.full((len(synopses), len(values)), -1, np.int32)
    for row, codes in zip(own_codes, code_maps, strict=True):
        row[codes] = np.arange(len(codes))
    return MergedDictionary(values, code_maps, own_codes)


def unite_listed_dictionaries(synopses: Sequence[StoredSynopsis]) -> dict[str, MergedDictionary]:
    """Return those of the categories with a stratum set of their own. Few queries need any other."""
    value_types = {
        name: values.type
        for stored in synopses
        for name, values in stored.synopsis.dictionaries.items()
        if (name,) in stored.stratum_sets
    }
    return {name: _unite_dictionaries(synopses, name, value_type) for name, value_type in value_types.items()}


def _is_category(view: "SynopsisView", name: str) -> bool:
    return name in view.schema.group_columns or view.schema.get_column(name).storage_type is StorageType.TEXT


class SynopsisView(SharedResults):
    def __init__(
        self,
        schema: TableSchema,
        synopses: Sequence[StoredSynopsis],
        dictionaries: Mapping[str, MergedDictionary] | None = None,
    ) -> None:
        """`dictionaries` are from `unite_listed_dictionaries`. Any other is united when a query needs it."""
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
            self._dictionaries.setdefault(name, _unite_dictionaries(self.synopses, name, value_type))
        return self._dictionaries[name]

    def is_category(self, name: str) -> bool:
        return self.get_shared(_is_category, name)

    def check_columns(self, aggregation: Aggregation) -> None:
        """Refuse the numbers that are categories in some synopses only."""
        if self._regrouped_columns and not self._regrouped_columns.isdisjoint(collect_all_columns(aggregation)):
            raise build_needs_exact_error("a model was built for other group columns than the table has")
