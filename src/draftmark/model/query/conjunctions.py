"""A box of a query in the form that all models share, and what remains of it in one model."""

from bisect import bisect_right
from collections.abc import Callable, Collection, Hashable
from typing import Generic, TypeVar

import numpy as np

from draftmark.model.cells.time_groups import TimeSegments, cut_segments
from draftmark.model.dictionaries import NULL_CODE
from draftmark.model.key_tables import KeyTable
from draftmark.model.query.delta_runs import CodeMaps, DeltaRun
from draftmark.model.query.group_ids import REJECTED, IdTable, add_digits, drop_rejected
from draftmark.model.query.grouping import Grouping, check_group_count
from draftmark.model.query.regions import ALL_VALUES, ONLY_NULL, Box, RangeSet
from draftmark.model.query.table_index import IndexedModel
from draftmark.model.window_model import WindowModel

_MAX_TIME_US = 2.0**62
_TABLE_KEYS = np.zeros(1, np.int64)

_Model = TypeVar("_Model", bound=WindowModel | DeltaRun, covariant=True)
_Value = TypeVar("_Value")


def _convert_times(times: object) -> np.ndarray:
    return np.minimum(np.maximum(np.asarray(times), -_MAX_TIME_US), _MAX_TIME_US).astype(np.int64)


ALL_TIME = TimeSegments(_convert_times(ALL_VALUES.ranges), np.zeros(1, np.int64), 1)


class Conjunction:
    def __init__(self, grouping: Grouping, box: Box) -> None:
        self.grouping, self.box = grouping, box
        self._time_column = grouping.index.schema.time_column or ""
        self.masks = {name: values for name, values in box.items() if isinstance(values, np.ndarray)}
        self.ranges = {name: values for name, values in box.items() if isinstance(values, RangeSet)}
        self.accepted_codes = {name: mask.nonzero()[0] for name, mask in self.masks.items()}
        time_ranges = _convert_times(self.ranges.pop(self._time_column, ALL_VALUES).ranges)
        if axis := grouping.time_axis:
            edges = _convert_times(axis.edges[1:])
            self.segments = cut_segments(time_ranges, edges, axis.positions[1:], grouping.time_group_count)
        else:
            self.segments = TimeSegments(time_ranges, np.zeros(len(time_ranges), np.int64), 1)
        order = self.segments.ranges[:, 0].argsort(kind="stable")
        self.sorted_ranges, self.sorted_groups = self.segments.ranges.take(order, 0), self.segments.groups.take(order)
        self._starts, self._stops = self.sorted_ranges[:, 0].data, self.sorted_ranges[:, 1].data
        self._digits: dict[str, np.ndarray] = {}

    def get_digits(self, name: str) -> np.ndarray:
        """Return the digit of each shared code of a category that is grouped or filtered, or REJECTED."""
        if name not in self._digits:
            stride, size = self.grouping.strides.get(name, 0), len(self.grouping.index.dictionaries[name])
            if name in self.masks:
                self._digits[name] = np.full(size, REJECTED)
                self._digits[name][self.accepted_codes[name]] = self.accepted_codes[name] * stride
            else:
                self._digits[name] = np.arange(size) * stride
        return self._digits[name]

    def find_segments(self, model: WindowModel | DeltaRun) -> tuple[slice, bool]:
        """Return the sorted segments that overlap the model's times, and whether one of them holds all its rows."""
        if not self._time_column:
            return slice(0, 1), True
        extents = model.summaries[self.grouping.index.column_indices[self._time_column]].extents
        first_us, last_us = extents[0][0], extents[-1][1]
        start, stop = bisect_right(self._stops, first_us), bisect_right(self._starts, last_us)
        return slice(start, stop), start < stop and self._starts[start] <= first_us and last_us < self._stops[start]

    def restrict_to(self, indexed: IndexedModel[_Model]) -> "Restriction[_Model] | None":
        """Return None if no row of the model can match."""
        segments, covers_time = self.find_segments(indexed.model)
        if segments.start >= segments.stop:
            return None
        restriction = Restriction(self, indexed, segments, covers_time)
        return restriction if restriction.simplify_conditions() else None


class Restriction(Generic[_Model]):
    """A conjunction in one model, without the conditions that all its rows pass. A column that it lacks is NULL."""

    def __init__(
        self, conjunction: Conjunction, indexed: IndexedModel[_Model], segments: slice, covers_time: bool
    ) -> None:
        self.conjunction, self.model, self.code_maps = conjunction, indexed.model, indexed.code_maps
        self.segments, self.covers_time, self._indexed = segments, covers_time, indexed
        self.codes: dict[str, np.ndarray] = {}  # The accepted codes of the model's own dictionaries.
        self.ranges: dict[str, RangeSet] = {}
        self.positions: dict[str, np.ndarray] = {}  # Those that are possible, of each grouped column with several.
        self._values: dict[str, RangeSet] = {}
        self.base_id = 0  # The digits of the other grouped columns.

    @property
    def first_time_group(self) -> int:
        return self.conjunction.sorted_groups.item(self.segments.start)

    def simplify_conditions(self) -> bool:
        """Fill the attributes. Return whether a row can match."""
        conjunction, grouping = self.conjunction, self.conjunction.grouping
        for name, shared_codes in conjunction.accepted_codes.items():
            if code_map := self.code_maps.get(name):
                codes = code_map.find_indices(shared_codes)
                has_unlisted_rows = isinstance(self.model, DeltaRun) and name in self.model.truncated_columns
                if not (len(codes := codes[codes >= 0]) or has_unlisted_rows):
                    return False
                if len(codes) < len(code_map.codes) or has_unlisted_rows:
                    self.codes[name] = codes
            elif not conjunction.masks[name][NULL_CODE]:
                return False
        for name, values in conjunction.ranges.items():
            if not (common := self.get_values(name).ranges):
                return False
            if common != self.model.value_ranges.get(name, ONLY_NULL.ranges):
                self.ranges[name] = values
        for name, stride in grouping.strides.items():
            if len(positions := self.list_positions(name)) == 1:
                self.base_id += int(positions[0]) * stride
            else:
                self.positions[name] = positions
        return True

    def get_values(self, name: str) -> RangeSet:
        """Return the values that the matching rows can have in a numeric or timestamp column."""
        if (result := self._values.get(name)) is None:
            values, stored = (
                self.conjunction.box.get(name),
                RangeSet(self.model.value_ranges.get(name, ONLY_NULL.ranges)),
            )
            result = self._values[name] = stored & values if isinstance(values, RangeSet) else stored
        return result

    def get_digits(self, name: str) -> np.ndarray:
        """Return what each shared code of a category adds to `base_id`."""
        digits = self.conjunction.get_digits(name)
        is_in_base = name in self.conjunction.grouping.strides and name not in self.positions
        return np.minimum(digits, 0) if is_in_base else digits

    def reuse_result(self, key: Hashable, names: Collection[str], compute_result: Callable[[], _Value]) -> _Value:
        """Return `compute_result()`, which depends only on the model, the grouping and the conditions on `names`.

        Queries by one category that have no such condition share one result for each `key`.
        """
        category = self.conjunction.grouping.category
        if category and category.name not in self.codes and self.codes.keys().isdisjoint(names):
            return category.reuse_result((self._indexed, key), compute_result)
        return compute_result()

    def reuse_indices(
        self, key: Hashable, names: Collection[str], table: IdTable, compute_result: Callable[[], _Value]
    ) -> _Value:
        """As `reuse_result`, for a result that also depends on `table`."""
        category = self.conjunction.grouping.category
        if category and table is category.table:
            return self.reuse_result(key, names, compute_result)
        return compute_result()

    def translate_codes(self, names: Collection[str], code_maps: CodeMaps) -> dict[str, np.ndarray]:
        """Return the `codes` of the columns `names` for the member of a run that has `code_maps`."""
        accepted_codes = self.conjunction.accepted_codes
        all_codes = {name: code_maps[name].find_indices(accepted_codes[name]) for name in self.codes if name in names}
        return {name: codes[codes >= 0] for name, codes in all_codes.items()}

    def select_keys(self, table: KeyTable, code_maps: CodeMaps | None = None) -> tuple[np.ndarray, np.ndarray]:
        """Return the ascending keys that pass the conditions on the columns that they determine, and their ids.

        `code_maps` are those of the member of a run that `table` belongs to.
        """
        if not table.key_codes:
            return _TABLE_KEYS, np.array([self.base_id])
        if len(table.key_codes) == 1 and code_maps is None:
            return self.reuse_result(("keys", table), table.attributes, lambda: self._filter_keys(table, None))
        return self._filter_keys(table, code_maps)

    def _filter_keys(self, table: KeyTable, code_maps: CodeMaps | None) -> tuple[np.ndarray, np.ndarray]:
        keys = table.list_candidates(self.translate_codes(table.key_codes, code_maps) if code_maps else self.codes)
        ids, is_filtered = np.empty(len(keys), np.int64), False
        ids.fill(self.base_id)
        for name, (key_column, mapping) in table.attributes.items():
            if name in self.codes or name in self.positions:
                codes = (code_maps or self.code_maps)[name].codes
                codes = codes if key_column == name else codes.take(mapping)
                add_digits(ids, self.get_digits(name), codes, table.key_codes[key_column], keys)
                is_filtered |= name in self.codes
        key_count = drop_rejected(keys, ids) if is_filtered else len(keys)
        return keys[:key_count], ids[:key_count]

    def list_id_offsets(self, key_columns: Collection[str]) -> np.ndarray:
        """Return the possible sums of the digits of the columns other than `key_columns`."""
        offsets = np.zeros(1, np.int64)
        for name, positions in self.positions.items():
            if name not in key_columns:
                check_group_count(len(offsets) * len(positions))
                digits = positions * np.int64(self.conjunction.grouping.strides[name])
                offsets = np.add.outer(offsets, digits).ravel()
        return offsets

    def list_positions(self, name: str) -> np.ndarray:
        if axis := self.conjunction.grouping.axes.get(name):
            return axis.list_positions(self.get_values(name))
        if name not in self.code_maps:
            return np.array([NULL_CODE])
        codes = self.code_maps[name].codes
        return codes.take(self.codes[name]) if name in self.codes else codes
