"""HyperLogLog sketches of a column's distinct values, by time bucket and optionally by one small group column."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from datasketches import HLL_4, hll_sketch, hll_union

from draftmark.column_roles import is_identifier_name
from draftmark.column_types import ColumnType
from draftmark.model.batches import Batch
from draftmark.model.format.rollups import LOG_REGISTER_COUNT, NO_DIMENSION, Sketches, SketchId, update_sketch
from draftmark.model.jit import compile_kernel
from draftmark.model.training.rollup_dimensions import (
    MAX_BUCKET_COUNT,
    MAX_DIMENSION_SIZE,
    choose_bucket_width,
    encode_dimension,
    list_bucket_starts,
)
from draftmark.model.training.row_encoding import read_numbers, read_times, sort_rows
from draftmark.model.training.summaries import Summary
from draftmark.schema import TableSchema
from draftmark.sql.arrays import encode_groups
from draftmark.storage_types import StorageType

_SKETCH_BYTES = 2**LOG_REGISTER_COUNT // 2 + 100
_MIN_VALUE_COUNT = 1000  # In the sample, unless the column is named like an identifier.
_MIN_COLUMN_COUNT, _MAX_COLUMN_COUNT = 3, 6  # The first get wider buckets if they do not fit.
_MAX_KEYED_COLUMN_COUNT, _MAX_KEYED_LAYOUT_COUNT = 2, 4  # Each layout costs up to one library call per row.
_SAMPLE_SIZE = 100_000
_CACHE_BITS = 16


@dataclass(frozen=True)
class SketchLayout:
    bucket_starts: pa.Array
    keys: dict[str, pa.Array]  # The values of at most one group column.

    @property
    def key_count(self) -> int:
        return max(map(len, self.keys.values()), default=1)

    @property
    def size_bytes(self) -> int:
        return _SKETCH_BYTES * len(self.bucket_starts) * self.key_count

    def find_buckets(self, times: np.ndarray) -> np.ndarray:
        """The first and last buckets are open-ended."""
        return read_numbers(self.bucket_starts)[0][1:].searchsorted(times, "right")


def _pack_sketches(time_ranges: np.ndarray, keys: dict[str, pa.Array], sketches: Iterable[hll_sketch]) -> Sketches:
    contents = [sketch.serialize_compact() for sketch in sketches]
    return Sketches(time_ranges, keys, np.cumsum([0, *map(len, contents)]), np.frombuffer(b"".join(contents), np.uint8))


def count_affordable_buckets(max_bytes: float, column_count: int) -> int:
    return min(max(int(max_bytes / _SKETCH_BYTES) // column_count, 1), MAX_BUCKET_COUNT)


def plan_sketches(
    schema: TableSchema, summary: Summary, max_bytes: float, is_settled: bool
) -> dict[SketchId, SketchLayout]:
    """Choose integer and text columns with many values: identifiers first, then group columns."""
    sample, ranks = summary.sample[:_SAMPLE_SIZE], {}
    for column in schema.columns:
        is_group_column = column.name in schema.group_columns
        has_identifier_name = is_identifier_name(column.public_name)
        is_countable = column.storage_type in (StorageType.BIGINT, StorageType.TEXT) and not column.is_dropped
        is_affordable = is_settled or (has_identifier_name and not is_group_column)
        if is_countable and is_affordable and column.type is not ColumnType.NUMERIC:
            value_count = len(summary.sample_columns[column.name][:_SAMPLE_SIZE].unique())
            is_truncated = column.name in summary.categories and summary.categories[column.name].is_truncated
            if has_identifier_name or is_truncated or value_count >= _MIN_VALUE_COUNT:
                ranks[column.name] = has_identifier_name, is_group_column, is_truncated, value_count
    names = sorted(ranks, key=ranks.__getitem__, reverse=True)[: _MAX_COLUMN_COUNT if is_settled else _MIN_COLUMN_COUNT]
    if not names:
        return {}
    sketch_count = int(max_bytes / _SKETCH_BYTES)
    max_bucket_count = count_affordable_buckets(max_bytes, len(names[:_MIN_COLUMN_COUNT]))
    starts = list_bucket_starts(read_times(sample, schema.time_column), max_bucket_count)
    names = names[: max(sketch_count // len(starts), _MIN_COLUMN_COUNT)]
    return {(name, NO_DIMENSION): SketchLayout(starts, {}) for name in names}


def plan_keyed_sketches(
    schema: TableSchema, summary: Summary, sketched_names: Collection[str], max_bytes: float
) -> dict[SketchId, SketchLayout]:
    """Divide the first identifiers among `sketched_names` by small group columns, and by day or month if that fits."""
    names = [name for name in sketched_names if is_identifier_name(schema.get_column(name).public_name)]
    names = names[:_MAX_KEYED_COLUMN_COUNT]
    starts = list_bucket_starts(read_times(summary.sample[:_SAMPLE_SIZE], schema.time_column))
    months = pa.array(np.unique(starts.to_numpy().astype("datetime64[M]")).astype("datetime64[us]"))
    layouts: dict[SketchId, SketchLayout] = {}
    for key_column in schema.group_columns:
        if 1 < len(values := summary.dictionaries[key_column]) <= MAX_DIMENSION_SIZE:
            options = [SketchLayout(each, {key_column: values}) for each in (starts, months, months[:1])]
            layout = next((each for each in options if len(names) * each.size_bytes <= max_bytes), options[-1])
            for name in names:
                if name != key_column and layout.size_bytes <= max_bytes and len(layouts) < _MAX_KEYED_LAYOUT_COUNT:
                    layouts[name, key_column], max_bytes = layout, max_bytes - layout.size_bytes
    return layouts


@compile_kernel
def _skip_repeats(values: np.ndarray, is_valid: np.ndarray, cells: np.ndarray) -> np.ndarray:
    """Return the valid rows, without most of those that repeat the value and cell of an earlier one."""
    cache, rows, count = np.full((2**_CACHE_BITS, 2), -1), np.empty(len(values), np.int64), 0
    for row in range(len(values)):
        slot = (values[row] + 40_503 * cells[row]) * 0x61C8864680B583EB >> (64 - _CACHE_BITS) & (len(cache) - 1)
        if is_valid[row] and (cache[slot, 0] != values[row] or cache[slot, 1] != cells[row]):
            cache[slot, 0], cache[slot, 1], rows[count] = values[row], cells[row], row
            count += 1
    return rows[:count]


def _allocate_time_ranges(count: int) -> np.ndarray:
    return np.tile([np.iinfo(np.int64).max, np.iinfo(np.int64).min], (count, 1))


def _extend_time_ranges(ranges: np.ndarray, indices: np.ndarray, firsts: np.ndarray, lasts: np.ndarray) -> None:
    np.minimum.at(ranges[:, 0], indices, firsts)
    np.maximum.at(ranges[:, 1], indices, lasts)


class SketchBuilder:
    def __init__(self, name: str, layout: SketchLayout) -> None:
        self._name, self._layout = name, layout
        self._sketches: dict[int, hll_sketch] = defaultdict(lambda: hll_sketch(LOG_REGISTER_COUNT, HLL_4))
        self._time_ranges = _allocate_time_ranges(len(layout.bucket_starts) * layout.key_count)

    def add_batch(self, batch: Batch) -> None:
        layout, array = self._layout, batch.arrays[self._name]
        times = read_times(pa.record_batch(batch.arrays), batch.schema.time_column)
        cells = layout.find_buckets(times)
        for name, values in layout.keys.items():
            cells = cells * len(values) + encode_dimension(batch.arrays[name], values)
        _extend_time_ranges(self._time_ranges, cells, times, times)
        numbers, is_valid = read_numbers(array.indices if pa.types.is_dictionary(array.type) else array)
        rows = _skip_repeats(numbers.astype(np.int64), is_valid, cells)
        order, starts = sort_rows(cells.take(rows), len(self._time_ranges))
        values = array.take(rows.take(order))
        for cell in np.flatnonzero(np.diff(starts)).tolist():
            update_sketch(self._sketches[cell], values[starts[cell] : starts[cell + 1]])

    def build_sketches(self) -> Sketches:
        cells = np.array(list(self._sketches), np.int64)
        keys = {name: values.take(cells % len(values)) for name, values in self._layout.keys.items()}
        return _pack_sketches(self._time_ranges[cells], keys, self._sketches.values())


def merge_sketches(first: Sketches, second: Sketches, layout: SketchLayout, max_bucket_count: int | None) -> Sketches:
    """Unite the sketches with equal keys that start and end in the same time buckets.

    The buckets are those of `layout`. With a `max_bucket_count`, either side may have others, and new ones are chosen.
    """
    ranges = np.concatenate([first.time_ranges, second.time_ranges])
    if not len(ranges):
        return first
    keys = {name: pa.concat_arrays([first.keys[name], second.keys[name]]) for name in layout.keys}
    buckets = layout.find_buckets(ranges)
    if max_bucket_count:
        # The outer ends of the open-ended buckets may be far from all other rows.
        first_us, last_us = sorted([int(ranges[:, 1].min()), int(ranges[:, 0].max())])
        buckets = ranges.clip(first_us, last_us) // choose_bucket_width(first_us, last_us, max_bucket_count)
    groups, indices = encode_groups([*map(pa.array, buckets.T), *keys.values()], len(ranges))
    time_ranges, unions = _allocate_time_ranges(len(indices)), [hll_union(LOG_REGISTER_COUNT) for _ in indices]
    _extend_time_ranges(time_ranges, groups, *ranges.T)
    sketches = (part.load_sketch(index) for part in (first, second) for index in range(len(part.time_ranges)))
    for group, sketch in zip(groups.tolist(), sketches, strict=True):
        unions[group].update(sketch)
    keys = {name: values.take(indices) for name, values in keys.items()}
    return _pack_sketches(time_ranges, keys, (union.get_result() for union in unions))
