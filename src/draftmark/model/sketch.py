"""Sketches: each key's row count, value ranges and quantiles, from which its grid is chosen."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from draftmark.model.batches import READ_BLOCK_ROWS, Batch, Columns, gather_rows, read_values
from draftmark.model.columns import NULL_VALUE, ColumnSummary, merge_summaries
from draftmark.model.container import compress_message, decompress_message
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.keys import (
    KeySet,
    RowKeys,
    extract_keys,
    load_key_set,
    merge_key_sets,
    sort_rows,
    sum_by_key,
)
from draftmark.schema import ColumnType, TableSchema
from draftmark.sorting import sort_by_key

# A key sends one quantile per this many rows at most. Few combinations get a leaf, so they send fewer.
_ROWS_PER_QUANTILE = 24
_ROWS_PER_COMBINATION_QUANTILE = 96


class _SketchHeader(msgspec.Struct, tag="sketch"):
    summaries: list[ColumnSummary]


@dataclass(frozen=True)
class Sketch:
    """The last axis of `extremes` and `quantiles` follows `get_numeric_indices`."""

    summaries: list[ColumnSummary]
    keys: KeySet
    row_counts: np.ndarray  # int64 [key]
    extremes: np.ndarray  # [key, (minimum, negated maximum), column]; infinite without values
    quantile_starts: np.ndarray  # int64 [key + 1]
    quantiles: np.ndarray  # [quantile, column]; a key's quantiles stand for equal numbers of rows


def get_numeric_indices(schema: TableSchema) -> list[int]:
    return [index for index, column in enumerate(schema.columns) if column.type is not ColumnType.TEXT]


@compile_helper
def _count_quantiles(key: int, row_count: int, first_combination: int) -> float:
    target = 8 * np.sqrt(row_count)
    rows_per_quantile = _ROWS_PER_QUANTILE if key < first_combination else _ROWS_PER_COMBINATION_QUANTILE
    return min(target / 3, row_count / rows_per_quantile) if key > 0 else target


@compile_kernel
def _select_quantiles(
    order: np.ndarray, starts: np.ndarray, masses: np.ndarray, row_counts: np.ndarray, first_combination: int
) -> tuple[np.ndarray, np.ndarray]:
    """Sample each key's candidates systematically by `masses`, or evenly if it is empty.

    Return the selection and its count per key.
    """
    selected = np.empty(len(order), np.int32)
    counts = np.zeros(len(row_counts), np.int64)
    selected_count = 0
    for key in range(len(row_counts)):
        members, first_count = order[starts[key] : starts[key + 1]], selected_count
        if len(members) == 0:
            continue
        target = _count_quantiles(key, row_counts[key], first_combination)
        position = (key * 0.6180339887 + row_counts[key] * 0.41421356) % 1.0
        if len(masses) == 0:
            for rank in range(len(members)):
                index = int((position + rank) * max(len(members) / target, 1.0))
                if index >= len(members):
                    break
                selected[selected_count] = members[index]
                selected_count += 1
        else:
            total = 0.0
            for member in members:
                total += masses[member]
            for member in members:
                position += masses[member] * target / total
                if position >= 1:
                    position -= np.floor(position)
                    selected[selected_count] = member
                    selected_count += 1
        counts[key] = selected_count - first_count
    return selected[:selected_count], counts


@compile_kernel
def _find_extremes(columns: Columns, column_indices: np.ndarray, row_keys: RowKeys, extremes: np.ndarray) -> None:
    """Lower extremes[key, (minimum, negated maximum), position in column_indices]."""
    tuple_count = len(row_keys.tuple_row_counts)
    ranges, buffer = np.empty((tuple_count, 2)), np.empty(READ_BLOCK_ROWS)
    for position, column in enumerate(column_indices):
        for index in range(tuple_count):
            ranges[index, 0], ranges[index, 1] = np.inf, -np.inf
        for start in range(0, columns.row_count, READ_BLOCK_ROWS):
            values, row_tuples = buffer[: columns.row_count - start], row_keys.row_tuples[start:]
            read_values(columns, column, start, values)
            for row in range(len(values)):
                row_tuple, value = np.uint32(row_tuples[row]), values[row]
                ranges[row_tuple, 0] = min(ranges[row_tuple, 0], np.inf if value == NULL_VALUE else value)
                ranges[row_tuple, 1] = max(ranges[row_tuple, 1], value)
        for keys in row_keys.tuple_keys:
            for index, key in enumerate(keys):
                extremes[key, 0, position] = min(extremes[key, 0, position], ranges[index, 0])
                extremes[key, 1, position] = min(extremes[key, 1, position], -ranges[index, 1])


def _sort_quantiles(quantiles: np.ndarray, counts: np.ndarray) -> None:
    """Sort each column of each key by itself, which also separates the values from their rows."""
    owners = np.repeat(np.arange(len(counts), dtype=np.int32), counts)
    for column in quantiles.T:
        by_value = np.argsort(column)
        column[:] = column[by_value[sort_by_key(owners[by_value], len(counts))[0]]]


def compute_starts(counts: np.ndarray) -> np.ndarray:
    return np.concatenate([[0], np.cumsum(counts, dtype=np.int64)])


def sketch_batch(batch: Batch) -> Sketch:
    summaries = batch.summarize_columns()
    columns, column_indices = batch.get_columns(()), np.array(get_numeric_indices(batch.schema), np.int64)
    keys, row_keys = extract_keys(batch)
    row_counts = sum_by_key(row_keys.tuple_keys, row_keys.tuple_row_counts, keys.key_count)
    extremes = np.full((keys.key_count, 2, len(column_indices)), np.inf)
    _find_extremes(columns, column_indices, row_keys, extremes)
    order, counts, selections = np.empty(batch.row_count, np.int32), np.zeros(keys.key_count, np.int64), []
    for family in range(len(row_keys.tuple_keys)):
        starts = sort_rows(row_keys, family, order, keys.key_count)
        selected, family_counts = _select_quantiles(order, starts, np.zeros(0), row_counts, keys.first_combination)
        selections.append(selected)
        counts += family_counts
    quantiles = np.empty((len(column_indices), counts.sum()))
    gather_rows(columns, column_indices, np.concatenate(selections, dtype=np.int64), quantiles)
    return Sketch(summaries, keys, row_counts, extremes, compute_starts(counts), quantiles.T)


def merge_sketches(schema: TableSchema, sketches: Sequence[Sketch]) -> tuple[Sketch, list[np.ndarray]]:
    """Return the sketch of all rows, with sorted quantiles, and the new number of each input's keys."""
    keys, key_maps = merge_key_sets(schema, [sketch.keys for sketch in sketches])
    column_count = len(get_numeric_indices(schema))
    row_counts = np.zeros(keys.key_count, np.int64)
    extremes = np.full((keys.key_count, 2, column_count), np.inf)
    owners, masses, candidates = [np.zeros(0, np.int32)], [np.zeros(0)], [np.zeros((0, column_count))]
    for sketch, key_map in zip(sketches, key_maps, strict=True):
        row_counts[key_map] += sketch.row_counts
        extremes[key_map] = np.minimum(extremes[key_map], sketch.extremes)
        counts = np.diff(sketch.quantile_starts)
        owners.append(np.repeat(key_map, counts))
        masses.append(np.repeat(sketch.row_counts / np.maximum(counts, 1), counts))
        candidates.append(sketch.quantiles)
    order, starts = sort_by_key(np.concatenate(owners), keys.key_count)
    selected, counts = _select_quantiles(order, starts, np.concatenate(masses), row_counts, keys.first_combination)
    quantiles, quantile_starts = np.ascontiguousarray(np.concatenate(candidates)[selected]), compute_starts(counts)
    _sort_quantiles(quantiles, counts)
    summaries = merge_summaries(schema, [(sketch.summaries, int(sketch.row_counts[0])) for sketch in sketches])
    return Sketch(summaries, keys, row_counts, extremes, quantile_starts, quantiles), key_maps


_ARRAY_FIELDS = ("row_counts", "extremes", "quantile_starts", "quantiles")


def encode_sketch(sketch: Sketch) -> bytes:
    arrays = {name: getattr(sketch, name) for name in _ARRAY_FIELDS}
    return compress_message(_SketchHeader(sketch.summaries), sketch.keys.to_arrays() | arrays)


def decode_sketch(schema: TableSchema, message: bytes) -> Sketch:
    header, arrays = decompress_message(message, _SketchHeader)
    keys = load_key_set(schema, arrays)
    return Sketch(header.summaries, keys, *(arrays[name] for name in _ARRAY_FIELDS))
