"""One read of a segment file. Each condition narrows a selection of rows, and only their row groups are read."""

import math
import operator
from collections.abc import Callable, Iterator, Sequence
from functools import partial, reduce

import msgspec
import numpy as np
import pyarrow as pa
import zstandard

from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import ARROW_TYPES, StorageType
from draftmark.concurrency.query_budget import check_budget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.packing.packed_rows import ColumnValues, PackedColumn, RowChunk, decode_values
from draftmark.packing.segment_kernels import RowGroups, compute_ordinal, filter_rows, keep_listed_rows
from draftmark.packing.vectors import WORD_BIT_COUNT
from draftmark.scan.predicates import collect_columns, match_rows, match_values, order_conjuncts
from draftmark.sql.aggregation import And, ExpressionCondition, Or, Predicate, RangeCondition, TextCondition
from draftmark.sql.arrays import create_table
from draftmark.storage.column_filters import ColumnFilter, ValueFilter, view_integers
from draftmark.storage.data_files import DataFile
from draftmark.storage.pruning import can_match
from draftmark.storage.segment_format import FORMAT_VERSION, PAGE_BYTES, SLICE_ENTRY_COUNT, Footer

_FOOTER_DECODER = msgspec.msgpack.Decoder(Footer)
_TICK_COLUMN_INDEX = -1
_MIN_INTEGER, _MAX_INTEGER = -(2**63), 2**63 - 1
_FILTER_VALUE_COUNT = 1 << 20  # Decoded at a time for a condition that has no kernel.
_NO_LOOKUP = np.empty(0, np.uint8)


class SegmentReader:
    """`ticks` are the segment's distinct ticks. A `groups` argument is an ascending array of row group indices."""

    def __init__(self, file: DataFile, schema: TableSchema, ticks: np.ndarray) -> None:
        footer = _FOOTER_DECODER.decode(file.read_footer())
        if footer.version != FORMAT_VERSION:
            message = f"segment {file.path} has format version {footer.version}, expected {FORMAT_VERSION}"
            raise DraftmarkError(ErrorCode.UNSUPPORTED, message)
        self._file = file
        self._schema = schema
        self._ticks = ticks
        self._columns = footer.columns
        self._column_indices = {each.name: index for index, each in enumerate(schema.columns[: len(self._columns) - 1])}
        self._page_checksums = footer.page_checksums.cast("Q")
        starts = np.arange(0, footer.row_count, footer.group_row_count)
        self._sizes = np.minimum(footer.row_count - starts, footer.group_row_count)
        self._counts = self._sizes.copy()
        self._masks = np.full((len(starts), math.ceil(footer.group_row_count / WORD_BIT_COUNT)), ~np.uint64(0))
        self._dictionaries: dict[int, tuple[range, pa.Array]] = {}  # By column index: the slices that were last read.
        self._matching_entries: dict[TextCondition, np.ndarray] = {}  # Kept from pruning for filtering.

    def select_rows(self, predicate: Predicate, after_tick: int, through_tick: int) -> int:
        """Prune row groups by every condition, and then filter their rows. Return how many rows were candidates."""
        conjuncts = order_conjuncts(predicate)
        for conjunct in conjuncts:
            self._counts *= self._find_candidates(conjunct)
        first_index, end_index = self._ticks.searchsorted([after_tick, through_tick], "right").tolist()
        if end_index - first_index < len(self._ticks):
            self._filter_by_values(_TICK_COLUMN_INDEX, np.arange(first_index, end_index), matches_null=False)
        candidate_count = self.count_selected_rows()
        for conjunct in [each for each in conjuncts if not self._filter_encoded_rows(each)]:
            self._filter_decoded_rows(sorted(collect_columns(conjunct)), partial(match_rows, conjunct))
        return candidate_count

    def count_selected_rows(self) -> int:
        return int(self._counts.sum())

    def keep_rows(self, row_indices: np.ndarray) -> None:
        """Narrow the selection to `row_indices`, which are positions in the segment."""
        groups, positions = np.divmod(row_indices.astype(np.int64), self._sizes[0])
        words, bits = np.divmod(positions, WORD_BIT_COUNT)
        masks = np.zeros_like(self._masks)
        np.bitwise_or.at(masks, (groups, words), np.uint64(1) << bits.astype(np.uint64))
        self._masks &= masks
        self._counts[:] = np.bitwise_count(self._masks).sum(axis=1) * (self._counts > 0)

    def prune_groups(self, column_filter: ColumnFilter) -> None:
        self._counts *= column_filter.match_bounds(*self._get_bounds(self._column_indices[column_filter.column]))

    def apply_filter(self, column_filter: ColumnFilter) -> None:
        name, index = column_filter.column, self._column_indices[column_filter.column]
        self.prune_groups(column_filter)
        if not isinstance(column_filter, ValueFilter):
            self._filter_decoded_rows([name], lambda rows: column_filter.match_values(view_integers(rows, name)))
            return
        values, (minimums, maximums) = column_filter.values, self._get_bounds(index)
        ranges = values.searchsorted(minimums), values.searchsorted(maximums, "right")
        for groups in self._split_groups(self._sizes, _FILTER_VALUE_COUNT):
            keep_listed_rows(self._read_groups(index, groups), values, *ranges)

    def read_chunks(
        self, column_names: Sequence[str], needs_ticks: bool, max_row_count: int
    ) -> Iterator[tuple[pa.Table, np.ndarray]]:
        """Yield the selected rows, about `max_row_count` at a time, with their ticks if `needs_ticks`."""
        for groups in self._split_groups(self._counts, max_row_count):
            ticks = self._ticks[:0]
            if needs_ticks:
                ticks = self._ticks.take(self._read_column(_TICK_COLUMN_INDEX, StorageType.BIGINT, groups).array)
            yield self._decode_table(column_names, groups), ticks

    def read_packed_chunks(self, column_names: Sequence[str], max_row_count: int) -> Iterator[RowChunk]:
        """Like `read_chunks`, without decoding. `max_row_count` includes the unselected rows of the row groups.

        A chunk reads no file later, so only this iterator finds damage.
        """
        for groups in self._split_groups(self._sizes, max_row_count):
            columns = {name: self._read_named_column(name, groups) for name in column_names}
            yield RowChunk(columns, int(self._counts[groups].sum()))

    def _split_groups(self, row_counts: np.ndarray, max_row_count: int) -> list[np.ndarray]:
        groups = np.flatnonzero(self._counts)
        ends = np.cumsum(row_counts[groups])
        if not len(groups) or ends[-1] <= max_row_count:
            return [groups] if len(groups) else []
        chunk_numbers = (ends - 1) * math.ceil(ends[-1] / max_row_count) // ends[-1]
        return np.split(groups, np.flatnonzero(np.diff(chunk_numbers)) + 1)

    def _is_double(self, name: str) -> bool:
        return self._schema.get_column(name).storage_type is StorageType.DOUBLE

    def _get_bounds(self, index: int) -> np.ndarray:
        return np.frombuffer(self._columns[index].bounds, np.int64).reshape(-1, 2).T

    def _find_candidates(self, predicate: Predicate) -> np.ndarray | bool:
        """Return the mask of the row groups whose bounds allow a match."""
        check_budget()
        if isinstance(predicate, And | Or):
            combine = operator.and_ if isinstance(predicate, And) else operator.or_
            return reduce(combine, map(self._find_candidates, predicate.operands), isinstance(predicate, And))
        assert not isinstance(predicate, ExpressionCondition)
        index = self._column_indices.get(predicate.column)
        if (
            index is None
            or self._is_double(predicate.column)
            or (predicate.matches_null and self._columns[index].has_nulls)
        ):
            return True
        minimums, maximums = self._get_bounds(index)
        if isinstance(predicate, TextCondition):
            return _count_between(self._match_entries(index, predicate), minimums, maximums) > 0
        lows, highs = np.array(_list_integer_ranges(predicate), np.int64).reshape(-1, 2).T
        return (minimums <= maximums) & (lows.searchsorted(maximums, "right") > highs.searchsorted(minimums))

    def _match_entries(self, index: int, condition: TextCondition) -> np.ndarray:
        """Return the ascending indices of the matching dictionary entries that the selection can use."""
        if (entries := self._matching_entries.pop(condition, None)) is None:
            slices = self._list_used_slices(index)
            if bounds := self._columns[index].slice_bounds:
                numbers = [number for number in slices if can_match(condition, {condition.column: bounds[number]}.get)]
                slices = range(numbers[0], numbers[-1] + 1) if numbers else range(0)
            entries = np.flatnonzero(match_values(condition, self._read_dictionary(index, slices)))
            entries += slices.start * SLICE_ENTRY_COUNT
            if len(entries) <= SLICE_ENTRY_COUNT:
                self._matching_entries[condition] = entries
        return entries

    def _filter_encoded_rows(self, condition: Predicate) -> bool:
        """Apply `condition` if the kernel supports it, and return whether it does."""
        check_budget()
        if not isinstance(condition, TextCondition | RangeCondition) or condition.column not in self._column_indices:
            return False
        index, matches_null = self._column_indices[condition.column], condition.matches_null
        if isinstance(condition, TextCondition):
            self._filter_by_values(index, self._match_entries(index, condition), matches_null)
            return True
        is_double = self._is_double(condition.column)
        ranges = _list_ordinal_ranges(condition) if is_double else _list_integer_ranges(condition)
        if len(ranges) != 1:
            return False
        (low, high), (minimums, maximums) = ranges[0], self._get_bounds(index)
        is_covered = (low <= minimums) & (maximums <= high) & (not is_double)
        if len(groups := self._list_undecided_groups(index, is_covered, matches_null)):
            filter_rows(self._read_groups(index, groups), is_double, low, high, _NO_LOOKUP, matches_null)
        return True

    def _filter_by_values(self, index: int, values: np.ndarray, matches_null: bool) -> None:
        """Keep the rows that have one of the ascending, non-negative `values`."""
        minimums, maximums = self._get_bounds(index)
        is_covered = _count_between(values, minimums, maximums) > maximums - minimums
        if len(groups := self._list_undecided_groups(index, is_covered, matches_null)):
            low, high = values[[0, -1]].tolist() if len(values) else (-1, -1)
            lookup = _NO_LOOKUP
            if 0 < len(values) <= high - low:
                lookup = np.zeros(high - low + 2, np.uint8)  # The last entry stands for every value outside the range.
                lookup[values - low] = 1
            filter_rows(self._read_groups(index, groups), False, low, high, lookup, matches_null)

    def _list_undecided_groups(self, index: int, is_covered: np.ndarray, matches_null: bool) -> np.ndarray:
        """`is_covered` marks the row groups in which every value but NULL matches."""
        has_rejected_nulls = self._columns[index].has_nulls and not matches_null
        return np.flatnonzero(self._counts if has_rejected_nulls else self._counts * ~is_covered)

    def _filter_decoded_rows(self, names: list[str], match: Callable[[pa.Table], np.ndarray]) -> None:
        for groups in self._split_groups(self._counts, _FILTER_VALUE_COUNT // (len(names) + 1)):
            is_match = match(self._decode_table(names, groups))
            flags = np.unpackbits(self._masks[groups].view(np.uint8), axis=1, bitorder="little")
            flags[:, self._sizes[0] :] = flags[-1, self._sizes[groups[-1]] :] = 0
            flags.ravel()[np.flatnonzero(flags.view(np.bool_))] = is_match
            self._masks[groups] = np.packbits(flags, axis=1, bitorder="little").view(np.uint64)
            self._counts[groups] = np.bitwise_count(self._masks[groups]).sum(axis=1)

    def _read_bytes(self, starts: list[int], stops: list[int]) -> tuple[np.ndarray, int]:
        return self._file.read_pages(starts, stops, PAGE_BYTES, self._page_checksums)

    def _read_groups(self, index: int, groups: np.ndarray) -> RowGroups:
        offsets = np.frombuffer(self._columns[index].offsets, np.int64)
        firsts, lasts = groups[:1], groups[-1:]
        if groups[-1] - groups[0] >= len(groups):
            is_gap = offsets[groups[1:]] - offsets[groups[:-1] + 1] >= PAGE_BYTES
            firsts, lasts = np.concatenate([firsts, groups[1:][is_gap]]), np.concatenate([groups[:-1][is_gap], lasts])
        data, data_offset = self._read_bytes(offsets[firsts].tolist(), offsets[lasts + 1].tolist())
        has_nulls = self._columns[index].has_nulls
        return RowGroups(data, offsets - data_offset, self._sizes, self._counts, self._masks, groups, has_nulls)

    def _list_used_slices(self, index: int) -> range:
        if self._columns[index].entry_count <= SLICE_ENTRY_COUNT:
            return range(len(self._columns[index].slice_offsets) - 1)
        minimums, maximums = self._get_bounds(index)
        if not (is_used := (self._counts > 0) & (minimums <= maximums)).any():
            return range(0)
        return range(minimums[is_used].min() // SLICE_ENTRY_COUNT, maximums[is_used].max() // SLICE_ENTRY_COUNT + 1)

    def _read_dictionary(self, index: int, slices: range) -> pa.Array:
        if not slices:
            return pa.array([], pa.string())
        if index in self._dictionaries and self._dictionaries[index][0] == slices:
            return self._dictionaries[index][1]
        offsets, entry_count = self._columns[index].slice_offsets, self._columns[index].entry_count
        data, data_offset = self._read_bytes([offsets[slices.start]], [offsets[slices.stop]])
        decompressor, parts = zstandard.ZstdDecompressor(), []
        for number in slices:
            content = decompressor.decompress(
                data.data[offsets[number] - data_offset : offsets[number + 1] - data_offset]
            )
            count = min(SLICE_ENTRY_COUNT, entry_count - number * SLICE_ENTRY_COUNT)
            text_offsets = np.zeros(count + 1, np.int32)
            np.cumsum(np.frombuffer(content, np.int32, count), out=text_offsets[1:])
            parts.append(
                pa.StringArray.from_buffers(count, pa.py_buffer(text_offsets), pa.py_buffer(content)[4 * count :])
            )
        self._dictionaries[index] = (slices, pa.concat_arrays(parts) if len(parts) > 1 else parts[0])
        return self._dictionaries[index][1]

    def _decode_table(self, column_names: Sequence[str], groups: np.ndarray) -> pa.Table:
        arrays = [decode_values(self._read_named_column(name, groups)) for name in column_names]
        return create_table(arrays, column_names, int(self._counts[groups].sum()))

    def _read_named_column(self, name: str, groups: np.ndarray) -> ColumnValues:
        storage_type = self._schema.get_column(name).storage_type
        if name in self._column_indices:
            return self._read_column(self._column_indices[name], storage_type, groups)
        return pa.nulls(int(self._counts[groups].sum()), ARROW_TYPES[storage_type])

    def _read_column(self, index: int, storage_type: StorageType, groups: np.ndarray) -> PackedColumn:
        arguments = self._read_groups(index, groups), ARROW_TYPES[storage_type], self._get_bounds(index)
        if storage_type is not StorageType.TEXT:
            return PackedColumn(*arguments)
        slices = self._list_used_slices(index)
        return PackedColumn(*arguments, self._read_dictionary(index, slices), slices.start * SLICE_ENTRY_COUNT)


def _count_between(values: np.ndarray, minimums: np.ndarray, maximums: np.ndarray) -> np.ndarray:
    return values.searchsorted(maximums, "right") - values.searchsorted(minimums)


def _list_integer_ranges(condition: RangeCondition) -> list[tuple[int, int]]:
    """Return the non-empty ranges of `condition`, with inclusive int64 bounds."""
    ranges = [
        (
            _MIN_INTEGER if low is None else max(math.ceil(low), _MIN_INTEGER),
            _MAX_INTEGER if high is None else min(math.ceil(high) - 1, _MAX_INTEGER),
        )
        for low, high in condition.ranges
    ]
    return [(low, high) for low, high in ranges if low <= high]


def _list_ordinal_ranges(condition: RangeCondition) -> list[tuple[int, int]]:
    def convert_bound(bound: float | None) -> int | None:
        return None if bound is None else compute_ordinal(np.float64(bound).view(np.int64))

    ranges = tuple((convert_bound(low), convert_bound(high)) for low, high in condition.ranges)
    return _list_integer_ranges(RangeCondition(condition.column, ranges))
