"""Fits, adds and subtracts the sketches of distinct values."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from datasketches import hll_sketch, hll_union
from msgspec.structs import replace

from draftmark.arrays.sorting import sort_by_key
from draftmark.model.fitting.plan import SketchPlan
from draftmark.model.fitting.time_buckets import HOUR
from draftmark.model.synopsis.parts import Synopsis
from draftmark.model.synopsis.sketches import LOG_REGISTER_COUNT, SketchCell, SketchSet, add_cells, update_sketch
from draftmark.sql.arrays import encode_groups

MAX_BUCKET_COUNT, MAX_CELL_COUNT = 1024, 4096  # Of one set. They limit the memory and the time of a query.
MAX_KEY_COUNT = 64

_UNITS = ("h", "D", "M", "Y")  # Nested UTC calendar units. The index after the last is one bucket for all times.
_WHOLE_UNIT = len(_UNITS)


def _find_buckets(times: np.ndarray, unit_index: int) -> np.ndarray:
    if unit_index == _WHOLE_UNIT:
        return np.zeros_like(times)
    return times.view("datetime64[us]").astype(f"datetime64[{_UNITS[unit_index]}]").view(np.int64)


def _group_cells(cells: Sequence[SketchCell], min_unit_index: int) -> dict[tuple[Any, ...], list[SketchCell]]:
    """Group `cells` by kind, key and the narrowest bucket of at least the unit `min_unit_index` that holds each."""
    times = np.array([(cell.first_time, cell.last_time) for cell in cells], np.int64).reshape(-1, 2)
    buckets = np.zeros((len(cells), 2), np.int64)
    for unit_index in range(_WHOLE_UNIT, min_unit_index - 1, -1):
        first, last = _find_buckets(times, unit_index).T
        buckets[first == last, 0], buckets[first == last, 1] = unit_index, first[first == last]
    groups = defaultdict(list)
    for cell, bucket in zip(cells, buckets.tolist(), strict=True):
        groups[tuple(bucket), cell.key, cell.is_removed, bool(cell.content)].append(cell)
    return groups


def _unite_cells(cells: Sequence[SketchCell]) -> SketchCell:
    if len(cells) == 1:
        return cells[0]
    return replace(
        cells[0],
        first_time=min(cell.first_time for cell in cells),
        last_time=max(cell.last_time for cell in cells),
        value_count=sum(cell.value_count for cell in cells),
        content=cells[0].content and add_cells(hll_union(LOG_REGISTER_COUNT), cells).get_result().serialize_compact(),
    )


def _merge_cells(cells: Sequence[SketchCell], min_unit_index: int = 0) -> list[SketchCell]:
    """Unite the cells of each bucket, in the finest unit that keeps the limits of a set."""
    for unit_index in range(min_unit_index, _WHOLE_UNIT + 1):
        groups = _group_cells(cells, unit_index)
        if len(groups) <= MAX_CELL_COUNT and len({bucket for bucket, *_ in groups}) <= MAX_BUCKET_COUNT:
            break
    return list(map(_unite_cells, groups.values()))


class RowTimes(NamedTuple):
    """The times of a block of rows, which all of its sets share."""

    values: np.ndarray
    hour_starts: np.ndarray  # Distinct.
    hour_indices: np.ndarray  # [row]


def index_hours(times: np.ndarray) -> RowTimes:
    hours = pa.array(times // HOUR).dictionary_encode()
    return RowTimes(times, hours.dictionary.to_numpy() * HOUR, hours.indices.to_numpy().astype(np.int64))


class SketchFolder:
    """Folds rows into the cells of one set."""

    def __init__(self, plan: SketchPlan) -> None:
        self._plan, self._unit_index, self._row_count, self._keys = plan, 0, 0, set[Any]()
        self._cells: dict[tuple[int, Any], tuple[SketchCell, hll_sketch]] = {}  # Of the current unit.
        self._finer_cells: list[SketchCell] = []
        self._buckets: list[set[int]] = [set() for _ in range(_WHOLE_UNIT + 1)]

    def add_rows(self, arrays: dict[str, pa.Array], times: RowTimes) -> None:
        self._row_count += (row_count := len(times.values))
        if self._has_too_many_keys():
            return
        key_columns = [arrays[self._plan.key_column]] if self._plan.key_column else []
        key_codes, key_rows = encode_groups(key_columns, row_count)
        keys = key_columns[0].take(key_rows[: 2 * MAX_KEY_COUNT + 1]).to_pylist() if key_columns else [None]
        self._keys.update(keys)
        if self._has_too_many_keys():
            return
        buckets, hour_buckets = np.unique(self._assign_buckets(times.hour_starts), return_inverse=True)
        codes = ((hour_buckets * len(keys)).take(times.hour_indices) + key_codes).astype(np.int32)
        order, starts = sort_by_key(codes, len(buckets) * len(keys))
        used = np.flatnonzero(np.diff(starts))
        values, sorted_times = arrays[self._plan.column].take(order), times.values.take(order)
        limits = (function.reduceat(sorted_times, starts[used]) for function in (np.minimum, np.maximum))
        for code, first_time, last_time in np.column_stack([used, *limits]).tolist():
            own_values, bucket, key = (
                values[starts[code] : starts[code + 1]],
                buckets[code // len(keys)],
                keys[code % len(keys)],
            )
            if value_count := len(own_values) - own_values.null_count:
                cell = SketchCell(first_time, last_time, key, value_count, b"")
                earlier, sketch = self._cells.get((bucket, key)) or (None, hll_sketch(LOG_REGISTER_COUNT))
                update_sketch(sketch, own_values)
                self._cells[bucket, key] = _unite_cells([earlier, cell]) if earlier else cell, sketch

    def _has_too_many_keys(self) -> bool:
        return len(self._keys) > 2 * MAX_KEY_COUNT

    def _assign_buckets(self, hour_times: np.ndarray) -> np.ndarray:
        """Return the buckets of `hour_times`, in the finest unit in which all rows keep the planned cell count."""
        for unit_index in range(self._unit_index, _WHOLE_UNIT + 1):
            self._buckets[unit_index].update(_find_buckets(hour_times, unit_index).tolist())
        while len(self._buckets[self._unit_index]) > max(self._plan.max_cell_count // len(self._keys), 1):
            self._finer_cells, self._cells, self._unit_index = self._list_cells(), {}, self._unit_index + 1
        return _find_buckets(hour_times, self._unit_index)

    def _list_cells(self) -> list[SketchCell]:
        cells = [replace(cell, content=sketch.serialize_compact()) for cell, sketch in self._cells.values()]
        return self._finer_cells + cells

    def build_set(self) -> SketchSet | None:
        """Widen the buckets until they fit the planned bytes. Return None for a set by key that cannot."""
        plan, cells = self._plan, self._list_cells()
        if self._has_too_many_keys():
            return None
        for unit_index in range(self._unit_index, _WHOLE_UNIT + 1):
            cells = _merge_cells(cells, unit_index)
            if sum(len(cell.content) for cell in cells) <= plan.max_row_bytes * self._row_count:
                return SketchSet(plan.column, plan.key_column, tuple(cells))
        return None if plan.key_column else SketchSet(plan.column, plan.key_column, tuple(cells))


def _describe_unknown_values(synopsis: Synopsis) -> SketchCell:
    """Return a cell that stands for all rows of `synopsis`, which must have some."""
    first_time = last_time = 0
    if synopsis.schema.time_column:
        summary = synopsis.summaries[synopsis.schema.time_column]
        is_occupied = np.append(False, summary.row_counts[1:] > 0)
        first_time, last_time = int(summary.minimums[is_occupied].min()), int(summary.maximums[is_occupied].max())
    return SketchCell(first_time, last_time, None, synopsis.row_count, b"")


class SketchMerger:
    """Adds the sets of synopses. The rows of a synopsis that lacks a set become unknown values in it."""

    def __init__(self) -> None:
        self._sets = defaultdict[tuple[str, str], list[SketchCell]](list)
        self._inputs: list[tuple[set[str], set[tuple[str, str]], SketchCell]] = []  # Their columns, sets and rows.

    def add_synopsis(self, synopsis: Synopsis, is_removed: bool = False) -> None:
        if synopsis.row_count <= 0:
            return
        sets = {(each.column, each.key_column): each.cells for each in synopsis.sketch_sets}
        for names, cells in sets.items():
            self._sets[names] += (replace(cell, is_removed=True) for cell in cells) if is_removed else cells
            if len(self._sets[names]) > 2 * MAX_CELL_COUNT:
                self._sets[names] = _merge_cells(self._sets[names])
        unknown = replace(_describe_unknown_values(synopsis), is_removed=is_removed)
        self._inputs.append(({column.name for column in synopsis.schema.columns}, set(sets), unknown))

    def build_sets(self) -> tuple[SketchSet, ...]:
        sets = []
        for names, cells in self._sets.items():
            unknown = [cell for columns, own, cell in self._inputs if names[0] in columns and names not in own]
            sets.append(SketchSet(*names, tuple(_merge_cells(cells + unknown))))
        return tuple(sets)


def subtract_sketches(synopsis: Synopsis, deleted: Synopsis) -> tuple[SketchSet, ...]:
    """A sketch cannot forget a value, so the sets of `synopsis` gain the cells of `deleted` as removed ones."""
    merger, names = SketchMerger(), {(each.column, each.key_column) for each in synopsis.sketch_sets}
    merger.add_synopsis(synopsis)
    merger.add_synopsis(deleted, is_removed=True)
    return tuple(each for each in merger.build_sets() if (each.column, each.key_column) in names)
