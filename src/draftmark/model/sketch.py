"""Sketches: each key's row count, value ranges and quantiles, from which its grid is chosen."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
import pyarrow as pa

from draftmark.model.columns import NULL_VALUE, ColumnSummary, build_matrix, merge_summaries, summarize_columns
from draftmark.model.container import compress_message, decompress_message
from draftmark.model.jit import compile_kernel
from draftmark.model.keys import KeySet, extract_keys, load_key_set, merge_key_sets, sort_by_key
from draftmark.schema import ColumnType, TableSchema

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


@compile_kernel
def _select_quantiles(
    order: np.ndarray, starts: np.ndarray, masses: np.ndarray, row_counts: np.ndarray, first_combination: int
) -> tuple[np.ndarray, np.ndarray]:
    """Sample each key's candidates systematically by `masses`. Return the selection and its count per key."""
    selected = np.empty(len(order), np.int32)
    counts = np.zeros(len(row_counts), np.int64)
    selected_count = 0
    for key in range(len(row_counts)):
        members = order[starts[key] : starts[key + 1]]
        if len(members) == 0:
            continue
        rows_per_quantile = _ROWS_PER_QUANTILE if key < first_combination else _ROWS_PER_COMBINATION_QUANTILE
        target = 8 * np.sqrt(row_counts[key])
        if key > 0:
            target = min(target / 3, row_counts[key] / rows_per_quantile)
        total = 0.0
        for member in members:
            total += masses[member]
        position = (key * 0.6180339887 + row_counts[key] * 0.41421356) % 1.0
        for member in members:
            position += masses[member] * target / total
            if position >= 1:
                position %= 1.0
                selected[selected_count] = member
                selected_count += 1
                counts[key] += 1
    return selected[:selected_count], counts


@compile_kernel
def _find_extremes(values: np.ndarray, row_keys: np.ndarray, key_count: int) -> np.ndarray:
    extremes = np.full((key_count, 2, values.shape[1]), np.inf)
    for family in range(len(row_keys)):
        for row in range(len(values)):
            key = row_keys[family, row]
            for column in range(values.shape[1]):
                value = values[row, column]
                extremes[key, 0, column] = min(extremes[key, 0, column], np.inf if value == NULL_VALUE else value)
                extremes[key, 1, column] = min(extremes[key, 1, column], -value)
    return extremes


def _sort_quantiles(quantiles: np.ndarray, counts: np.ndarray) -> None:
    """Sort each column of each key by itself, which also separates the values from their rows."""
    owners = np.repeat(np.arange(len(counts), dtype=np.int32), counts)
    for column in quantiles.T:
        by_value = np.argsort(column)
        column[:] = column[by_value[sort_by_key(owners[by_value], len(counts))[0]]]


def compute_starts(counts: np.ndarray) -> np.ndarray:
    return np.concatenate([[0], np.cumsum(counts, dtype=np.int64)])


def sketch_batch(schema: TableSchema, batch: pa.Table) -> Sketch:
    summaries = summarize_columns(schema, batch)
    keys, row_keys = extract_keys(schema, batch)
    numeric_summaries = [summaries[index] for index in get_numeric_indices(schema)]
    values = np.ascontiguousarray(build_matrix(schema, numeric_summaries, batch)[: len(numeric_summaries)].T)
    order, starts = sort_by_key(row_keys.ravel(), keys.key_count)
    row_counts = np.diff(starts)
    selected, counts = _select_quantiles(order, starts, np.ones(len(order)), row_counts, keys.first_combination)
    extremes = _find_extremes(values, row_keys, keys.key_count)
    return Sketch(summaries, keys, row_counts, extremes, compute_starts(counts), values[selected % batch.num_rows])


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
    quantiles, quantile_starts = np.concatenate(candidates)[selected], compute_starts(counts)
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
