"""The groups of a query. Each is a time group and a group id, whose digits are the other grouped columns."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.query.arrow_arrays import take_values
from draftmark.model.query.axes import Axis, build_numeric_axis
from draftmark.model.query.categories import get_category
from draftmark.model.query.group_ids import IdTable, build_id_table
from draftmark.model.query.regions import ALL_VALUES, Box
from draftmark.model.query.table_index import TableIndex, build_exact_error
from draftmark.sql.aggregation import MAX_GROUP_COUNT, ColumnKey, GroupKey
from draftmark.storage_types import StorageType

MAX_CANDIDATE_GROUP_COUNT = 2 * MAX_GROUP_COUNT  # Of listed ids times time groups, whether or not they occur together.

_MIN_IDENTIFIER_VALUE_COUNT = 255
_MIN_WIDE_BIN_SPAN = 8
_MIN_CATEGORY_SHARE = 0.8  # A query that lists this share of a category's values gets a group for each value.
_MAX_UNRESOLVED_SHARE = 0.05  # With more of its rows in wide bins, an integer column is taken for an identifier.


def check_group_count(group_count: int, limit: int = MAX_CANDIDATE_GROUP_COUNT) -> None:
    if group_count > limit:
        raise DraftmarkError(
            ErrorCode.LIMIT_EXCEEDED,
            f"the result may have more than {MAX_GROUP_COUNT:,} groups; use coarser groups or narrower filters",
        )


class Grouping:
    """A column's digit is its stride times a category's shared code, or times a number's position on its axis."""

    def __init__(self, index: TableIndex, keys: Sequence[GroupKey], boxes: Sequence[Box]) -> None:
        self.index, self._keys = index, keys
        self.axes: dict[str, Axis] = {}
        self.time_axis: Axis | None = None
        self.strides: dict[str, int] = {}
        self.id_count = 1
        for name in dict.fromkeys(key.column for key in keys):
            own_keys = [key for key in keys if key.column == name]
            if name == index.schema.time_column:
                self.time_axis = self._build_axis(name, own_keys, boxes)
                continue
            if name not in index.dictionaries:
                self.axes[name] = self._build_axis(name, own_keys, boxes)
            elif not all(isinstance(key, ColumnKey) for key in own_keys):
                raise build_exact_error(f'models do not divide group column "{name}" into buckets')
            self.strides[name] = self.id_count
            self.id_count *= self._get_size(name)
        check_group_count(self.id_count, 2**63 - 1)
        self.category = get_category(index, *self.strides) if len(self.strides) == 1 else None
        self.time_group_count = 1
        if self.time_axis:
            self.time_group_count = self.time_axis.size - 1  # The time column has no NULL.

    def number_ids(self, id_arrays: Sequence[np.ndarray]) -> IdTable:
        """Return a table with at least the ids in `id_arrays`."""
        table = self.category.table if self.category and self.time_group_count == 1 else None
        if table and max(map(len, id_arrays), default=0) >= _MIN_CATEGORY_SHARE * len(table.ids):
            return table
        return build_id_table(id_arrays, self.id_count)

    def decode_keys(self, ids: np.ndarray, time_groups: np.ndarray) -> tuple[pa.Array, ...]:
        return tuple(self._decode_key(key, ids, time_groups) for key in self._keys)

    def get_positions(self, name: str, ids: np.ndarray) -> np.ndarray:
        return ids // self.strides[name] % self._get_size(name) if len(self.strides) > 1 else ids

    def _decode_key(self, key: GroupKey, ids: np.ndarray, time_groups: np.ndarray) -> pa.Array:
        if self.time_axis and key.column not in self.strides:
            return self.time_axis.get_labels(key, time_groups)
        if self.category and ids is self.category.table.ids:
            return self.category.values
        positions = self.get_positions(key.column, ids)
        if key.column in self.axes:
            return self.axes[key.column].get_labels(key, positions)
        return take_values(self.index.dictionaries[key.column], positions)

    def _get_size(self, name: str) -> int:
        return self.axes[name].size if name in self.axes else len(self.index.dictionaries[name])

    def _build_axis(self, name: str, keys: list[GroupKey], boxes: Sequence[Box]) -> Axis:
        summary = self.index.summaries[name]
        is_integer = summary.type is StorageType.BIGINT
        if is_integer:
            self.index.check_magnitude(name)
        axis = build_numeric_axis(keys, summary, [box.get(name, ALL_VALUES) for box in boxes])
        if is_integer and ColumnKey(name) in keys and axis.size >= _MIN_IDENTIFIER_VALUE_COUNT:
            self._check_resolution(name)
        return axis

    def _check_resolution(self, name: str) -> None:
        """Refuse groups of single values that bins do not resolve: an id's rows would be spread over its neighbors."""
        all_bins = [window.model.number_bins.get(name) for window in self.index.windows]
        row_count = sum(bins.counts @ (bins.maxima - bins.minima >= _MIN_WIDE_BIN_SPAN) for bins in all_bins if bins)
        if row_count > _MAX_UNRESOLVED_SHARE * self.index.row_count:
            raise build_exact_error(
                f'column "{name}" is not a group column, and has too many distinct values for models to group by it'
            )
