"""Delta models of the newest rows: exact totals per key, and a sample of points with known inclusion probabilities.

They take one round and no agreement between shards, so a tick never waits for training.
"""

from collections.abc import Iterable, Sequence
from itertools import count

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.model.batches import READ_BLOCK_ROWS, Batch, Columns, gather_rows, iterate_batches, read_values
from draftmark.model.columns import (
    NULL_VALUE,
    UNLISTED_TEXT,
    ColumnSummary,
    allocate_matrix,
    get_time_index,
    limit_text_counts,
    merge_summaries,
)
from draftmark.model.container import Arrays, pack_arrays
from draftmark.model.jit import compile_kernel
from draftmark.model.keys import KeySet, RowKeys, extract_keys, merge_key_sets, sum_by_key
from draftmark.model.point_model import PointHeader, PointModel
from draftmark.model.weights import POSITIVE, WeightSet, evaluate_weight
from draftmark.model.wire.wire_format import compress_message, decompress_message
from draftmark.schema import TableSchema
from draftmark.storage_types import StorageType
from draftmark.table_sizes import compact_dictionary

BASE_SAMPLE_RATE = 0.02
MAX_FULL_HOST_COUNT = 32  # With more hosts, traffic limits a delta's points and keys.
_MIN_POINT_COUNT = 8192
# A query's CPU follows the live points, and not their rate. So a stream on few hosts has at most this many, if
# the base rate allows it. They are spread over the age of its oldest delta, or over the usual age if that is more.
_LIVE_POINT_COUNT, _USUAL_BACKLOG_S = 1_200_000, 20.0
_MAX_STREAM_SAMPLE_RATE = 0.06
# The merger's time and the queries' CPU follow the points, so they must not grow with the rate of a bulk load.
_MAX_POINT_COUNT = 125_000
# A load that reaches this limit at so high a rate also keeps to the live points, down to this many in a delta.
_MIN_BULK_ROWS_PER_S, _MIN_BULK_POINT_COUNT = 3_000_000, 30_000
_SUM_BLOCK_ROWS = 272
_MAX_BATCH_TEXT_COUNT = 8192  # A sampled batch with more values lists only those of its points.
_MAX_COMBINATION_COUNT = 500_000  # A merged delta lists all its combinations, or none.
# Text that is distinct in this share of this many rows has far more values than the merged delta could list.
_IDENTIFIER_SHARE, _MIN_IDENTIFIER_ROW_COUNT = 0.98, 1024


def choose_sample_rate(row_count: int, duration_s: float = 0.0, host_count: int = 1, backlog_s: float = 0.0) -> float:
    """Return the base inclusion probability for the `row_count` rows that all shards received in `duration_s`.

    `backlog_s` is the age of the table's oldest delta. 1.0 keeps every row. Only `row_count` decides that.
    """
    row_count = max(row_count, 1)
    point_count = _LIVE_POINT_COUNT * duration_s / max(backlog_s, _USUAL_BACKLOG_S)
    stream_rate = point_count / row_count if host_count <= MAX_FULL_HOST_COUNT else 0.0
    rate = max(BASE_SAMPLE_RATE, _MIN_POINT_COUNT / row_count, min(stream_rate, _MAX_STREAM_SAMPLE_RATE))
    if row_count > max(_MAX_POINT_COUNT / BASE_SAMPLE_RATE, _MIN_BULK_ROWS_PER_S * duration_s) and backlog_s:
        rate = max(point_count, _MIN_BULK_POINT_COUNT) / row_count
    return min(1.0, _MAX_POINT_COUNT / row_count, rate)


@compile_kernel
def _sum_weights(columns: Columns, weights: np.ndarray, row_keys: RowKeys, key_count: int) -> np.ndarray:
    """Return totals[weight, key] of the first `key_count` keys."""
    tuple_count = len(row_keys.tuple_row_counts)
    sums, totals = np.zeros((tuple_count, len(weights))), np.zeros((len(weights), key_count))
    block = np.empty((len(weights), _SUM_BLOCK_ROWS))
    for start in range(0, columns.row_count, _SUM_BLOCK_ROWS):
        row_tuples = row_keys.row_tuples[start : start + _SUM_BLOCK_ROWS]
        for weight in range(len(weights)):
            values, kind = block[weight, : len(row_tuples)], weights[weight, 1]
            read_values(columns, weights[weight, 0], start, values)
            for row in range(len(values)):
                values[row] = evaluate_weight(kind, values[row])
        for row in range(len(row_tuples)):
            row_tuple = np.uint32(row_tuples[row])
            for weight in range(len(weights)):
                sums[row_tuple, weight] += block[weight, row]
    for keys in row_keys.tuple_keys:
        for index in range(tuple_count * (keys[0] < key_count)):
            for weight in range(len(weights)):
                totals[weight, keys[index]] += sums[index, weight]
    return totals


@compile_kernel
def _raise_sizes(columns: Columns, weights: np.ndarray, max_contributions: np.ndarray, sizes: np.ndarray) -> None:
    """Raise each row's size to the largest ratio of one of its sum weights to that weight's limit."""
    buffer = np.empty(READ_BLOCK_ROWS)
    for start in range(0, columns.row_count, READ_BLOCK_ROWS):
        values, own_sizes = buffer[: columns.row_count - start], sizes[start:]
        for weight in range(len(weights)):
            kind, limit = weights[weight, 1], max_contributions[weight]
            if kind >= POSITIVE:
                read_values(columns, weights[weight, 0], start, values)
                for row in range(len(values)):
                    own_sizes[row] = max(own_sizes[row], evaluate_weight(kind, values[row]) / limit)


def _list_point_texts(summary: ColumnSummary, texts: pa.DictionaryArray, codes: np.ndarray) -> ColumnSummary:
    """Return `summary` with the values of the points' `texts`, and write their `codes`."""
    texts = compact_dictionary(texts)  # Decoding would copy a long text for each of its rows.
    encoded = texts.dictionary.dictionary_encode().take(texts.indices)
    if len(encoded.dictionary) >= max(_IDENTIFIER_SHARE * len(texts), _MIN_IDENTIFIER_ROW_COUNT):
        return summary
    values = encoded.dictionary.to_pylist()
    counts = np.bincount(encoded.indices.drop_null().to_numpy()).tolist()
    if text_counts := limit_text_counts(dict(zip(values, counts, strict=True)) | {UNLISTED_TEXT: 0}):
        indices = pc.index_in(encoded.dictionary, pa.array(list(text_counts))).take(encoded.indices)
        codes[:] = indices.cast(pa.float64()).fill_null(NULL_VALUE).to_numpy()
    return msgspec.structs.replace(summary, text_counts=text_counts)


@np.errstate(over="ignore")  # Queries refuse the totals that can overflow.
def _sample_batch(batch: Batch, sample_rate: float, random: np.random.Generator) -> tuple[PointHeader, Arrays]:
    """Draw a Poisson sample in which outliers are likelier, so that no point's contribution exceeds its limit."""
    can_detect_identifiers = sample_rate < 1 and batch.row_count >= _MIN_IDENTIFIER_ROW_COUNT
    max_text_count = int(batch.row_count * (_IDENTIFIER_SHARE if can_detect_identifiers else 1))
    summaries = batch.summarize_columns(
        min(max_text_count, _MAX_BATCH_TEXT_COUNT) if sample_rate < 1 else max_text_count
    )
    weights, columns = WeightSet(summaries), batch.get_columns(summaries)
    keys, row_keys = extract_keys(batch)
    totals = _sum_weights(columns, weights.table, row_keys, keys.first_combination)
    outlier_ratio = max(3.0, len(weights) / 2)
    max_contributions = np.minimum(outlier_ratio * totals[:, 0] / batch.row_count, weights.maxima)
    max_contributions[weights.table[:, 1] < POSITIVE] = 1
    sizes = np.ones(batch.row_count)
    _raise_sizes(columns, weights.table, max_contributions, sizes)
    sizes *= sample_rate
    selected = np.flatnonzero(random.random(batch.row_count) < sizes)
    values = allocate_matrix(batch.schema, len(selected))
    gather_rows(columns, np.arange(len(summaries)), selected, values)
    for index, summary in enumerate(summaries):
        if (
            summary.type is StorageType.TEXT
            and summary.text_counts is None
            and summary.name not in batch.schema.group_columns
        ):
            summaries[index] = _list_point_texts(summary, batch.arrays[summary.name].take(selected), values[index])
    row_counts = sum_by_key(row_keys.tuple_keys, row_keys.tuple_row_counts, keys.key_count)
    arrays = {
        "totals": totals,
        "max_contributions": max_contributions / sample_rate * (sample_rate < 1),
        "combination_counts": row_counts[keys.first_combination :],
        "values": values,
        "point_keys": row_keys.tuple_keys[1 : 1 + len(keys.dictionaries), row_keys.row_tuples[selected]],
        "multiplicities": (1 / np.minimum(sizes[selected], 1)).astype(np.float32),
    }
    return PointHeader(batch.schema, summaries, batch.row_count), keys.to_arrays() | arrays


def merge_points(
    schema: TableSchema, parts: Sequence[tuple[PointHeader, Arrays]], point_keys: np.ndarray
) -> tuple[PointHeader, Arrays]:
    """Return a merged model without its keys and totals. `point_keys` are in its numbering, in the order of `parts`."""
    summaries = merge_summaries(schema, [(header.summaries, header.row_count) for header, _ in parts], lists_texts=True)
    weights, all_codes = (
        WeightSet(summaries).weights,
        [dict(zip(each.text_counts or (), count())) for each in summaries],
    )
    multiplicities, stop = np.empty(point_keys.shape[1], np.float32), 0
    values, max_contributions = allocate_matrix(schema, len(multiplicities)), np.zeros(len(weights))
    for header, sample in parts:
        own_contributions = WeightSet(header.summaries).select_rows(sample["max_contributions"], weights)
        max_contributions = np.maximum(max_contributions, own_contributions)
        start, stop = stop, stop + len(sample["multiplicities"])
        multiplicities[start:stop] = sample["multiplicities"]
        values[len(header.summaries) : len(summaries), start:stop] = NULL_VALUE
        for index, (source, new_codes) in enumerate(zip(header.summaries, all_codes, strict=False)):
            column = sample["values"][index]
            if source.text_counts is not None:
                code_map = np.array([NULL_VALUE] + [new_codes.get(text, 0) for text in source.text_counts])
                column = code_map[np.maximum(column + 1, 0).astype(np.int64)]
            values[index, start:stop] = column
    order = np.argsort(values[get_time_index(schema)], kind="stable")
    arrays: Arrays = {
        "point_keys": point_keys.take(order, axis=1),
        "max_contributions": max_contributions,
        "values": values.take(order, axis=1),
        "multiplicities": multiplicities[order],
    }
    return PointHeader(schema, summaries, sum(header.row_count for header, _ in parts)), arrays


@np.errstate(over="ignore")
def _merge_models(schema: TableSchema, parts: Sequence[tuple[PointHeader, Arrays]]) -> tuple[PointHeader, Arrays]:
    models = [PointModel(*part, 0) for part in parts]
    keys, key_maps = merge_key_sets(schema, [model.keys for model in models])
    point_keys = [key_map[model.point_keys] for model, key_map in zip(models, key_maps, strict=True)]
    no_keys = np.zeros((len(keys.dictionaries), 0), np.int32)
    header, points = merge_points(schema, parts, np.concatenate([no_keys, *point_keys], axis=1, dtype=np.int32))
    weights, row_counts = WeightSet(header.summaries).weights, np.zeros(keys.key_count, np.int64)
    totals = np.zeros((len(weights), keys.first_combination))
    for model, key_map in zip(models, key_maps, strict=True):
        totals[:, key_map[: model.keys.first_combination]] += model.weights.select_rows(model.totals, weights)
        row_counts[key_map[model.keys.first_combination :]] += model.combination_counts
    if not all(model.has_key_totals for model in models):
        totals[1:, 1:] = np.nan
    combination_counts = row_counts[keys.first_combination :]
    if combination_counts.sum() < totals[0, 0] or len(combination_counts) > _MAX_COMBINATION_COUNT:
        keys, combination_counts = KeySet(keys.dictionaries, keys.combinations[:, :0]), combination_counts[:0]
    return header, keys.to_arrays() | points | {"totals": totals, "combination_counts": combination_counts}


def sample_rows(
    schema: TableSchema, chunks: Iterable[pa.Table], sample_rate: float, seed: int
) -> tuple[PointHeader, Arrays]:
    """Return the point model of one shard. Intervals assume that `seed` differs between shards and between ticks."""
    random = np.random.default_rng(seed)
    samples = [_sample_batch(batch, sample_rate, random) for batch in iterate_batches(schema, chunks)]
    return samples[0] if len(samples) == 1 else _merge_models(schema, samples)


def build_delta(schema: TableSchema, chunks: Iterable[pa.Table], sample_rate: float, seed: int) -> bytes:
    """Return the result of `sample_rows` as a message."""
    is_urgent = sample_rate >= _MAX_STREAM_SAMPLE_RATE  # At a lower rate, the stream is large and its traffic matters.
    return compress_message(*sample_rows(schema, chunks, sample_rate, seed), is_urgent)


def merge_deltas(schema: TableSchema, deltas: Iterable[bytes]) -> bytes:
    """Return the model file of the union of `deltas`, which come from build_delta or from this function."""
    return pack_arrays(*_merge_models(schema, [decompress_message(delta, PointHeader) for delta in deltas]))
