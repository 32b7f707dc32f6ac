"""Conversion of rows to a float64 matrix, and the per-column summaries that every model carries."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.schema import Column, ColumnType, TableSchema

MAX_TEXT_CARDINALITY = 254
NULL_VALUE = -np.inf
BATCH_VALUE_COUNT = 10_000_000


class ColumnSummary(msgspec.Struct, frozen=True):
    """Exact facts about one column. `minimum` exceeds `maximum` if it holds no number.

    `text_counts` lists a text column's values, most frequent first; a value's position is its code in the matrix.
    It is None for numbers, for group columns and past MAX_TEXT_CARDINALITY.
    """

    name: str
    type: ColumnType
    null_count: int
    minimum: float = np.inf
    maximum: float = -np.inf
    text_counts: dict[str, int] | None = None


def iterate_batches(chunks: Iterable[pa.Table]) -> Iterator[pa.Table]:
    """Regroup `chunks` into non-empty contiguous tables of about BATCH_VALUE_COUNT values."""
    pending: list[pa.Table] = []
    value_count = 0
    for chunk in chunks:
        step = BATCH_VALUE_COUNT // chunk.num_columns
        for start in range(0, chunk.num_rows, step):
            pending.append(chunk.slice(start, step))
            value_count += pending[-1].num_rows * chunk.num_columns
            if value_count > BATCH_VALUE_COUNT * 0.75:
                yield pa.concat_tables(pending).combine_chunks()
                pending, value_count = [], 0
    if pending:
        yield pa.concat_tables(pending).combine_chunks()


def encode_values(array: pa.Array) -> tuple[pa.Array, np.ndarray]:
    """Return the distinct values that occur in `array`, NULL included, and each element's int32 index into them."""
    if not pa.types.is_dictionary(array.type):
        encoded = pc.dictionary_encode(array, null_encoding="encode")
        return encoded.dictionary, encoded.indices.to_numpy()
    candidates = pa.concat_arrays([array.dictionary, pa.nulls(1, array.dictionary.type)])
    indices = array.indices.fill_null(len(array.dictionary)).to_numpy()
    is_used = np.zeros(len(candidates), np.bool_)
    is_used[indices] = True
    values, used_codes = encode_values(candidates.filter(is_used))
    codes = np.zeros(len(candidates), np.int32)
    codes[is_used] = used_codes
    return values, codes.take(indices)


def _convert_numbers(array: pa.Array) -> np.ndarray:
    if pa.types.is_timestamp(array.type):
        array = array.view(pa.int64())
    return array.cast(pa.float64(), safe=False).fill_null(NULL_VALUE).to_numpy()


def _limit_text_counts(counts: Counter[str]) -> dict[str, int] | None:
    if len(counts) > MAX_TEXT_CARDINALITY:
        return None
    return dict(sorted(counts.items(), key=lambda item: (-item[1], item[0])))


def summarize_columns(schema: TableSchema, batch: pa.Table) -> list[ColumnSummary]:
    summaries = []
    for column in schema.columns:
        array = batch[column.name].chunk(0)
        summary = ColumnSummary(column.name, column.type, array.null_count)
        if column.type is not ColumnType.TEXT:
            if array.null_count < len(array):
                extremes = pc.min_max(array.view(pa.int64()) if column.type is ColumnType.TIMESTAMP else array)
                minimum, maximum = (float(extremes[end].as_py()) for end in ("min", "max"))
                summary = msgspec.structs.replace(summary, minimum=minimum, maximum=maximum)
        elif column.name not in schema.group_columns:
            values, codes = encode_values(array)
            if len(values) - values.null_count <= MAX_TEXT_CARDINALITY:
                counts = Counter(dict(zip(values.to_pylist(), np.bincount(codes).tolist(), strict=True)))
                counts.pop(None, None)
                summary = msgspec.structs.replace(summary, text_counts=_limit_text_counts(counts))
        summaries.append(summary)
    return summaries


def get_summary(summaries: Sequence[ColumnSummary], index: int, column: Column, row_count: int) -> ColumnSummary:
    """Return the summary of a column, which is all NULL if it was added after `summaries` were taken."""
    if index < len(summaries):
        return summaries[index]
    return ColumnSummary(
        column.name, column.type, row_count, text_counts={} if column.type is ColumnType.TEXT else None
    )


def merge_summaries(schema: TableSchema, parts: Sequence[tuple[Sequence[ColumnSummary], int]]) -> list[ColumnSummary]:
    """Merge (summaries, row count) pairs."""
    merged = []
    for index, column in enumerate(schema.columns):
        members = [get_summary(summaries, index, column, row_count) for summaries, row_count in parts]
        text_counts = None
        is_listed = column.type is ColumnType.TEXT and column.name not in schema.group_columns
        if is_listed and all(member.text_counts is not None for member in members):
            counts: Counter[str] = Counter()
            for member in members:
                counts.update(member.text_counts)
            text_counts = _limit_text_counts(counts)
        merged.append(
            ColumnSummary(
                column.name,
                column.type,
                sum(member.null_count for member in members),
                min((member.minimum for member in members), default=np.inf),
                max((member.maximum for member in members), default=-np.inf),
                text_counts,
            )
        )
    return merged


def get_time_index(schema: TableSchema) -> int:
    """Return the time column's position, or -1: the matrix of a table without one ends in a row of zeros."""
    return [column.name for column in schema.columns].index(schema.time_column) if schema.time_column else -1


def allocate_matrix(schema: TableSchema, row_count: int) -> np.ndarray:
    return np.zeros((len(schema.columns) + (schema.time_column is None), row_count))


def build_matrix(schema: TableSchema, summaries: Sequence[ColumnSummary], batch: pa.Table) -> np.ndarray:
    """Return float64 [column, row]. NULL is NULL_VALUE; text is its code in `text_counts`, or 0 without one."""
    matrix = allocate_matrix(schema, batch.num_rows)
    for index, summary in enumerate(summaries):
        array = batch[summary.name].chunk(0)
        if summary.type is not ColumnType.TEXT:
            matrix[index] = _convert_numbers(array)
        elif summary.text_counts is not None:
            values, codes = encode_values(array)
            positions = pc.index_in(values, pa.array(list(summary.text_counts), pa.string()))
            _convert_numbers(positions).take(codes, out=matrix[index], mode="clip")
        elif array.null_count:
            matrix[index, array.is_null().to_numpy(zero_copy_only=False)] = NULL_VALUE
    return matrix
