"""Exact aggregation of rows into partial results, and the merging of those across shards.

A partial is a list of tables of group keys and states. The first holds every measure but the percentiles and distinct
counts. For each operand and filter of those, another counts the rows of each (group, value).
"""

from collections.abc import Iterable
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from draftmark.arrays.arrow_streams import encode_stream
from draftmark.arrays.table_sizes import measure_decoded_array
from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import ARROW_TYPES
from draftmark.concurrency.query_budget import ByteScope, charge_bytes, check_budget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.packing.packed_rows import RowChunk, decode_values
from draftmark.scan.grouping import compute_key, group_by_keys, group_rows
from draftmark.scan.predicates import collect_columns, collect_input_columns, match_rows
from draftmark.scan.states import (
    OPERATIONS,
    Groups,
    accumulate_state,
    build_state,
    can_accumulate,
    compute_percentiles,
    finish_state,
    merge_states,
    select_percentiles,
)
from draftmark.scan.value_partitions import match_partition
from draftmark.sql.aggregation import (
    MAX_GROUP_COUNT,
    Aggregation,
    And,
    ColumnKey,
    ComputedKey,
    GroupEstimates,
    Interval,
    Measure,
    RowExpression,
)
from draftmark.sql.arrays import (
    WIDE_INTEGER_TYPE,
    convert_to_numpy,
    filter_table,
    find_rows,
    get_null_mask,
)
from draftmark.sql.evaluation.row_expressions import collect_expression_columns, evaluate_rows
from draftmark.sql.execution.cell_limit import MAX_CELL_COUNT, check_cell_count
from draftmark.sql.expressions import SqlType
from draftmark.sql.planning.predicate_algebra import has_expressions

MAX_PERCENTILE_VALUE_COUNT = 5_000_000

_FORMAT_VERSION = 2
_CHUNK_ROW_COUNT = 1 << 18  # Keeps the temporary arrays in the CPU's cache.
_MAX_PENDING_TABLE_COUNT = 64
_MIN_BATCH_BYTES = 128 << 20  # Of all accumulators of a scan together.
_COPY_COUNT = 2  # Merging or encoding a table copies it.
_MAX_UNMEASURED_TEXT_BYTES = 1 << 20
_ALL_ROWS = And()
_EMPTY_ARRAYS = {storage_type: pa.array([], data_type) for storage_type, data_type in ARROW_TYPES.items()}


class _Partial(msgspec.Struct, array_like=True):
    version: int
    tables: list[memoryview]


class _StateTable(NamedTuple):
    keys: list[pa.Array]
    states: list[list[pa.Array]]

    @property
    def group_count(self) -> int:
        return len(self.states[0][0])

    def list_arrays(self) -> list[pa.Array]:
        return [*self.keys, *(part for state in self.states for part in state)]


def _decode_key(key: pa.Array) -> pa.Array:
    if not pa.types.is_dictionary(key.type):
        return key
    charge_bytes(measure_decoded_array(key), "the texts of the group keys")
    return key.dictionary_decode()


def _charge_text_extremes(groups: Groups, values: pa.DictionaryArray) -> None:
    """Charge for the longest text of each group, since MIN and MAX copy one text per group out of the dictionary."""
    lengths = convert_to_numpy(pc.binary_length(values.dictionary))
    size_bytes = groups.group_count * int(lengths.max(initial=0))
    if size_bytes > _MAX_UNMEASURED_TEXT_BYTES:
        max_lengths = np.zeros(groups.group_count, lengths.dtype)
        np.maximum.at(max_lengths, groups.codes, lengths[convert_to_numpy(values.indices)])
        size_bytes = int(max_lengths.sum())
    charge_bytes(size_bytes, "the texts of MIN and MAX")


def _wrap_table(rows: pa.Table) -> RowChunk:
    """The columns of `rows` have at most one chunk each."""
    columns = zip(rows.column_names, rows.columns, strict=True)
    return RowChunk(
        {name: each.chunk(0) if len(each) else pa.array([], each.type) for name, each in columns}, len(rows)
    )


def _build_measure_state(measure: Measure, rows: RowChunk, groups: Groups, row_counts: np.ndarray) -> list[pa.Array]:
    values, is_included = rows.columns.get(measure.column or ""), None
    if measure.filter != _ALL_ROWS and rows.row_count:
        is_included = match_rows(measure.filter, rows.decode_table(collect_columns(measure.filter)))
    if measure.expression:
        inputs = rows.decode_table(collect_expression_columns(measure.expression))
        values = _evaluate_operand(measure.expression, inputs, is_included)
        if is_included is not None:
            groups, is_included = groups.filter_inputs(is_included), None
            row_counts = groups.count_inputs()
    if can_accumulate(measure.function, values):
        return accumulate_state(measure.function, groups, row_counts, values, is_included)
    array = decode_values(values)
    if array.null_count:
        is_included = ~get_null_mask(array) if is_included is None else is_included & ~get_null_mask(array)
    if is_included is not None:
        groups, array = groups.filter_inputs(is_included), array.filter(pa.array(is_included))
    if pa.types.is_dictionary(array.type):
        _charge_text_extremes(groups, array)
    return build_state(measure.function, groups, array)


def _take_items(array: pa.Array, indices: np.ndarray) -> pa.Array:
    """NumPy's fixed cost is a fraction of Arrow's."""
    if array.null_count or array.type not in (pa.int64(), pa.float64()):
        return array.take(indices)
    return pa.array(convert_to_numpy(array).take(indices))


def _aggregate_rows(aggregation: Aggregation, rows: RowChunk) -> _StateTable:
    if aggregation.predicate != _ALL_ROWS:
        is_match = match_rows(aggregation.predicate, rows.decode_table(collect_columns(aggregation.predicate)))
        rows = _wrap_table(filter_table(rows.decode_table(collect_input_columns(aggregation)), is_match))
    keys = [compute_key(key, rows.columns[key.column]) for key in aggregation.group_keys]
    groups, row_counts, keys = group_rows(keys, rows.row_count, MAX_CELL_COUNT // len(aggregation.measures))
    check_cell_count(groups.group_count, len(aggregation.measures))
    used_codes = np.flatnonzero(row_counts) if keys and len(keys[0]) < groups.group_count else None
    inputs = [replace(each, function="sum") if each.function == "avg" else each for each in aggregation.measures]
    states = {}
    for measure in dict.fromkeys(inputs):
        check_budget()
        state = _build_measure_state(measure, rows, groups, row_counts)
        states[measure] = state if used_codes is None else [_take_items(part, used_codes) for part in state]
    return _StateTable(keys, [states[measure] for measure in inputs])


def _evaluate_operand(expression: RowExpression, rows: pa.Table, is_included: np.ndarray | None) -> pa.Array:
    """The type of the result does not depend on the values, so that the states of all chunks can be merged."""
    values = evaluate_rows(expression, rows, is_included)
    return values.cast(WIDE_INTEGER_TYPE) if expression.type == SqlType.WIDE_INTEGER else values


def _count_values(aggregation: Aggregation, chunk: RowChunk) -> _StateTable:
    """Count the rows of each group and each non-NULL operand of the only measure. The operand is the last key."""
    (measure,), rows = aggregation.measures, chunk.decode_table()
    is_match = match_rows(And((aggregation.predicate, measure.filter)), rows)
    rows = filter_table(rows.select(sorted(collect_input_columns(aggregation))), is_match)
    if measure.expression:
        values = _evaluate_operand(measure.expression, rows, None)
    else:
        values = rows[measure.column].combine_chunks()
    keys = [compute_key(key, rows[key.column].combine_chunks()) for key in aggregation.group_keys]
    keys.append(compute_key(ColumnKey(""), values))
    if values.null_count or aggregation.value_partition:
        partition = aggregation.value_partition
        is_counted = match_partition(values, *partition) if partition else values.is_valid()
        keys = [key.filter(is_counted) for key in keys]
    if len(keys) == 1 and keys[0].type == pa.float64():  # Vectorized sorting is several times faster than hashing.
        distinct_values, counts = np.unique(convert_to_numpy(keys[0]), return_counts=True)
        return _StateTable([pa.array(distinct_values)], [[pa.array(counts)]])
    groups, keys = group_by_keys(keys, len(keys[-1]))
    return _StateTable(keys, [[pa.array(groups.count_inputs())]])


class _Accumulator:
    """Merges state tables in batches that grow with the result, so that the total work is linear."""

    def __init__(
        self, schema: TableSchema, aggregation: Aggregation, is_value_counts: bool, accumulator_count: int
    ) -> None:
        self.aggregation = aggregation
        self._is_value_counts = is_value_counts
        self._build_table = _count_values if is_value_counts else _aggregate_rows
        self._schema = schema
        self._tables: list[_StateTable] = []
        self._charged_bytes = self._merged_bytes = 0
        self._min_batch_bytes = _MIN_BATCH_BYTES // accumulator_count

    @cached_property
    def _empty_table(self) -> _StateTable:
        """The states of no rows, whose types do not depend on the predicate."""
        names = collect_input_columns(self.aggregation)
        rows = RowChunk({name: _EMPTY_ARRAYS[self._schema.get_column(name).storage_type] for name in names}, 0)
        return self._build_table(replace(self.aggregation, predicate=_ALL_ROWS), rows)

    def add_rows(self, rows: RowChunk) -> None:
        with ByteScope():
            table = self._build_table(self.aggregation, rows)
        self._add_table(table)

    def _charge_table(self, table: _StateTable, freed_bytes: int = 0) -> None:
        size_bytes = _COPY_COUNT * sum(array.get_total_buffer_size() for array in table.list_arrays()) - freed_bytes
        charge_bytes(
            size_bytes,
            "the values of the exact percentiles and distinct counts" if self._is_value_counts else "the groups",
        )
        self._charged_bytes += size_bytes

    def _add_table(self, table: _StateTable) -> None:
        self._charge_table(table)
        self._tables.append(table)
        pending_count = sum(pending.group_count for pending in self._tables[1:])
        min_batch_count = min(_CHUNK_ROW_COUNT, MAX_CELL_COUNT // len(self.aggregation.measures))
        if (
            pending_count > max(self._tables[0].group_count, min_batch_count)
            or len(self._tables) > _MAX_PENDING_TABLE_COUNT
            or (len(self._tables) > 2 and self._charged_bytes > 2 * self._merged_bytes + self._min_batch_bytes)
        ):
            self.merge_tables()

    def merge_tables(self) -> _StateTable:
        if len(self._tables) <= 1:
            table = self._tables[0] if self._tables else self._empty_table
            self._check_group_count(table.group_count)
            return table
        keys = [pa.concat_arrays(parts) for parts in zip(*(table.keys for table in self._tables), strict=True)]
        groups, keys = group_by_keys(keys, sum(table.group_count for table in self._tables))
        self._check_group_count(groups.group_count)
        check_cell_count(groups.group_count, len(self.aggregation.measures))
        states = []
        for index, measure in enumerate(self.aggregation.measures):
            check_budget()
            parts = zip(*(table.states[index] for table in self._tables), strict=True)
            states.append(merge_states(measure.function, groups, list(map(pa.concat_arrays, parts))))
        self._tables = [_StateTable(keys, states)]
        self._charge_table(self._tables[0], self._charged_bytes)
        self._merged_bytes = self._charged_bytes
        return self._tables[0]

    def _check_group_count(self, group_count: int) -> None:
        if self._is_value_counts and group_count > MAX_PERCENTILE_VALUE_COUNT:
            operand = f'"{column}"' if (column := self.aggregation.measures[0].column) else "an expression"
            max_count = MAX_PERCENTILE_VALUE_COUNT * (self.aggregation.value_partition or (0, 1))[1]
            raise DraftmarkError(
                ErrorCode.LIMIT_EXCEEDED,
                f"an exact COUNT(DISTINCT) or percentile of {operand} covers more than "
                f"{max_count:,} distinct values in all groups; narrow the filter or use mode 'model'",
            )
        if not self._is_value_counts and group_count > MAX_GROUP_COUNT:
            raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"the result has more than {MAX_GROUP_COUNT:,} groups")

    def encode_table(self) -> memoryview:
        """Also frees the table."""
        arrays = self.merge_tables().list_arrays()
        self._tables.clear()
        batch = pa.record_batch(arrays, names=[str(index) for index in range(len(arrays))])
        return memoryview(encode_stream(batch))

    def add_encoded_table(self, encoded_table: memoryview) -> None:
        batch = pa.ipc.open_stream(bytes(encoded_table)).read_next_batch()  # The copy aligns the buffers.
        batch.validate(full=True)
        columns = iter(batch.columns)
        self._tables = self._tables or [self._empty_table]  # Merging with it checks the types of a single table too.
        keys = [next(columns) for _ in self._empty_table.keys]
        self._add_table(_StateTable(keys, [[next(columns) for _ in state] for state in self._empty_table.states]))


def _needs_value_counts(measure: Measure) -> bool:
    return measure.function.startswith(("percentile", "count_distinct"))


def _get_value_input(measure: Measure) -> Measure:
    """Return what the measures that can share a table of value counts have in common."""
    return Measure("count", measure.column, measure.filter, expression=measure.expression)


def _list_value_inputs(aggregation: Aggregation) -> list[Measure]:
    return list(dict.fromkeys(_get_value_input(item) for item in aggregation.measures if _needs_value_counts(item)))


def _create_accumulators(schema: TableSchema, aggregation: Aggregation) -> list[_Accumulator]:
    count = Measure("count")
    measures = tuple(count if _needs_value_counts(measure) else measure for measure in aggregation.measures)
    value_inputs = _list_value_inputs(aggregation)
    accumulator_count = 1 + len(value_inputs)
    accumulators = [_Accumulator(schema, replace(aggregation, measures=measures or (count,)), False, accumulator_count)]
    for measure in value_inputs:
        value_counts = replace(aggregation, measures=(measure,))
        accumulators.append(_Accumulator(schema, value_counts, True, accumulator_count))
    return accumulators


def prefers_packed_rows(aggregation: Aggregation) -> bool:
    """Return whether `aggregation` needs few temporary arrays, so that large, packed chunks suit it."""
    return (
        aggregation.predicate == _ALL_ROWS
        and not any(isinstance(key, ComputedKey) for key in aggregation.group_keys)
        and all(
            each.function in OPERATIONS and not each.expression and not has_expressions(each.filter)
            for each in aggregation.measures
        )
    )


def _split_chunk(chunk: RowChunk | pa.Table) -> Iterable[RowChunk]:
    if isinstance(chunk, RowChunk):
        return [chunk]
    return (_wrap_table(pa.Table.from_batches([batch])) for batch in chunk.to_batches(_CHUNK_ROW_COUNT))


def scan_rows(schema: TableSchema, aggregation: Aggregation, chunks: Iterable[RowChunk | pa.Table]) -> bytes:
    """Return the partial result of `chunks`, which need only have the columns that `aggregation` names."""
    accumulators = _create_accumulators(schema, aggregation)
    with np.errstate(over="ignore", invalid="ignore"):
        for chunk in chunks:
            for rows in _split_chunk(chunk):
                for accumulator in accumulators:
                    accumulator.add_rows(rows)
        tables = [accumulator.encode_table() for accumulator in accumulators]
    return msgspec.msgpack.encode(_Partial(_FORMAT_VERSION, tables))


def _finish_value_counts(table: _StateTable, value_counts: _StateTable, measure: Measure) -> pa.Array:
    keys = [pa.concat_arrays(parts) for parts in zip(table.keys, value_counts.keys[:-1], strict=True)]
    groups = Groups(find_rows(keys, table.group_count, value_counts.group_count).astype(np.int32), table.group_count)
    values, counts = value_counts.keys[-1], convert_to_numpy(value_counts.states[0][0])
    if measure.function == "count_distinct":
        return pa.array(groups.count_inputs())
    if measure.function == "percentile":
        return compute_percentiles(groups, convert_to_numpy(values), counts, measure.fraction)
    is_descending = measure.function == "percentile_disc_descending"
    return select_percentiles(groups, _decode_key(values), counts, measure.fraction, is_descending)


class PartialMerger:
    """Merges partial results as they arrive, so that its memory does not grow with the number of shards."""

    def __init__(self, schema: TableSchema, aggregation: Aggregation) -> None:
        self._aggregation = aggregation
        self._accumulators = _create_accumulators(schema, aggregation)

    def add_partial(self, encoded_partial: bytes | memoryview) -> None:
        partial = msgspec.msgpack.decode(encoded_partial, type=_Partial)
        if partial.version != _FORMAT_VERSION:
            raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"a partial result has unknown version {partial.version}")
        with np.errstate(over="ignore", invalid="ignore"):
            for accumulator, encoded_table in zip(self._accumulators, partial.tables, strict=True):
                accumulator.add_encoded_table(encoded_table)

    def finish_groups(self) -> GroupEstimates:
        with np.errstate(over="ignore", invalid="ignore"):
            table, *value_tables = [accumulator.merge_tables() for accumulator in self._accumulators]
        value_counts = dict(zip(_list_value_inputs(self._aggregation), value_tables, strict=True))
        measures = []
        for measure, state in zip(self._aggregation.measures, table.states, strict=False):
            check_budget()
            if _needs_value_counts(measure):
                values = _finish_value_counts(table, value_counts[_get_value_input(measure)], measure)
            else:
                values = finish_state(measure.function, state)
            measures.append(Interval(values, values, values))
        return GroupEstimates(tuple(map(_decode_key, table.keys)), tuple(measures), table.group_count)


def merge_partials(
    schema: TableSchema, aggregation: Aggregation, partials: Iterable[bytes | memoryview]
) -> GroupEstimates:
    merger = PartialMerger(schema, aggregation)
    for partial in partials:
        merger.add_partial(partial)
    return merger.finish_groups()
