"""Sketches: each key's row count, value ranges and quantiles, from which its grid is chosen."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from draftmark.model.batches import READ_BLOCK_ROWS, Batch, Columns, gather_rows, read_values
from draftmark.model.columns import NULL_VALUE, ColumnSummary, merge_summaries
from draftmark.model.container import compress_message, decompress_message
from draftmark.model.jit import compile_kernel
from draftmark.model.keys import (
    KeySet,
    RowKeys,
    compute_starts,
    extract_keys,
    load_key_set,
    merge_key_sets,
    sort_rows,
    sum_by_key,
)
from draftmark.schema import TableSchema
from draftmark.sorting import sort_by_key
from draftmark.storage_types import StorageType

# A key sends one quantile per this many rows at most. Few combinations get a leaf, so they send fewer.
_ROWS_PER_QUANTILE = 24
_ROWS_PER_COMBINATION_QUANTILE = 96
_MAX_TABLE_QUANTILE_COUNT = 250_000
_MAX_QUANTILE_COUNT = 4_000_000  # Of all other keys together.
_SORT_BLOCK_SIZE = 1 << 15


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
    return [index for index, column in enumerate(schema.columns) if column.storage_type is not StorageType.TEXT]


def _count_quantiles(keys: KeySet, row_counts: np.ndarray, max_count: int) -> np.ndarray:
    targets = 8 * np.sqrt(row_counts)
    is_combination = np.arange(1, keys.key_count) >= keys.first_combination
    rows_per_quantile = np.where(is_combination, _ROWS_PER_COMBINATION_QUANTILE, _ROWS_PER_QUANTILE)
    targets[1:] = np.minimum(targets[1:] / 3, row_counts[1:] / rows_per_quantile)
    targets[1:] *= max_count / max(targets[1:].sum(), max_count)
    targets[0] = min(targets[0], _MAX_TABLE_QUANTILE_COUNT)
    return targets


@compile_kernel
def _select_quantiles(
    order: np.ndarray, starts: np.ndarray, masses: np.ndarray, row_counts: np.ndarray, targets: np.ndarray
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
        target = targets[key]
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


def _sort_quantiles(quantiles: np.ndarray, starts: np.ndarray) -> None:
    """Sort each column of each key by itself, which also separates the values from their rows.

    Keys of similar counts are padded to one matrix, whose rows NumPy sorts with vector instructions.
    """
    counts = np.diff(starts)
    size_classes = np.ceil(2 * np.log2(np.maximum(counts, 1)))
    for size_class in np.unique(size_classes[counts > 1]):
        keys = np.flatnonzero(size_classes == size_class)
        offsets = np.arange(counts[keys].max())
        for block in np.array_split(keys, min(len(keys), len(keys) * len(offsets) // _SORT_BLOCK_SIZE + 1)):
            is_used = offsets < counts[block, None]
            indices = (starts[block, None] + offsets)[is_used]
            values, matrix = quantiles.take(indices, axis=0), np.full(is_used.shape, np.inf)
            for column in values.T:
                matrix[is_used] = column
                matrix.sort()
                column[:] = matrix[is_used]
            quantiles[indices] = values


@compile_kernel
def _add_key_statistics(
    source_counts: np.ndarray, source_extremes: np.ndarray, keys: np.ndarray, counts: np.ndarray, extremes: np.ndarray
) -> None:
    for index, key in enumerate(keys):
        counts[key] += source_counts[index]
        for side in range(2):
            for column in range(extremes.shape[2]):
                extremes[key, side, column] = min(extremes[key, side, column], source_extremes[index, side, column])


def sketch_batch(batch: Batch) -> Sketch:
    summaries = batch.summarize_columns()
    columns, column_indices = batch.get_columns(()), np.array(get_numeric_indices(batch.schema), np.int64)
    keys, row_keys = extract_keys(batch)
    row_counts = sum_by_key(row_keys.tuple_keys, row_keys.tuple_row_counts, keys.key_count)
    extremes = np.full((keys.key_count, 2, len(column_indices)), np.inf)
    _find_extremes(columns, column_indices, row_keys, extremes)
    order, counts, selections = np.empty(batch.row_count, np.int32), np.zeros(keys.key_count, np.int64), []
    targets = _count_quantiles(keys, row_counts, _MAX_QUANTILE_COUNT)
    for family in range(len(row_keys.tuple_keys)):
        starts = sort_rows(row_keys, family, order, keys.key_count)
        selected, family_counts = _select_quantiles(order, starts, np.zeros(0), row_counts, targets)
        selections.append(selected)
        counts += family_counts
    quantiles = np.empty((len(column_indices), counts.sum()))
    gather_rows(columns, column_indices, np.concatenate(selections, dtype=np.int64), quantiles)
    return Sketch(summaries, keys, row_counts, extremes, compute_starts(counts), quantiles.T)


def _view_read_only(array: np.ndarray) -> np.ndarray:
    """Decoded sketches are read-only, and a kernel would compile again for the others."""
    view = array.view()
    view.flags.writeable = False
    return view


def merge_sketches(
    schema: TableSchema, sketches: Sequence[Sketch], max_quantile_count: int = _MAX_QUANTILE_COUNT
) -> tuple[Sketch, list[np.ndarray]]:
    """Return the sketch of all rows, with sorted quantiles, and the new number of each input's keys."""
    keys, key_maps = merge_key_sets(schema, [sketch.keys for sketch in sketches])
    column_count = len(get_numeric_indices(schema))
    row_counts = np.zeros(keys.key_count, np.int64)
    extremes = np.full((keys.key_count, 2, column_count), np.inf)
    owners, masses, candidates = [np.zeros(0, np.int32)], [np.zeros(0)], [np.zeros((0, column_count))]
    for sketch, key_map in zip(sketches, key_maps, strict=True):
        _add_key_statistics(*map(_view_read_only, (sketch.row_counts, sketch.extremes)), key_map, row_counts, extremes)
        counts = np.diff(sketch.quantile_starts)
        owners.append(np.repeat(key_map, counts))
        masses.append(np.repeat(sketch.row_counts / np.maximum(counts, 1), counts))
        candidates.append(sketch.quantiles)
    order, starts = sort_by_key(np.concatenate(owners), keys.key_count)
    targets = _count_quantiles(keys, row_counts, max_quantile_count)
    selected, counts = _select_quantiles(order, starts, np.concatenate(masses), row_counts, targets)
    quantiles, quantile_starts = np.concatenate(candidates).take(selected, axis=0), compute_starts(counts)
    _sort_quantiles(quantiles, quantile_starts)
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
