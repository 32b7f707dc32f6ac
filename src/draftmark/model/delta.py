"""Delta models of the newest rows: exact totals per key, and a sample of points with known inclusion probabilities.

They take one round and no agreement between shards, so a tick never waits for training.
"""

from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa

from draftmark.model.columns import (
    NULL_VALUE,
    allocate_matrix,
    build_matrix,
    get_time_index,
    iterate_batches,
    merge_summaries,
    summarize_columns,
)
from draftmark.model.container import Arrays, compress_message, decompress_message, pack_arrays
from draftmark.model.jit import compile_hot_kernel
from draftmark.model.keys import extract_keys, merge_key_sets
from draftmark.model.point_model import PointHeader, PointModel
from draftmark.model.weights import POSITIVE, WeightSet, evaluate_weight
from draftmark.schema import TableSchema

_MIN_SAMPLE_RATE = 0.006
_MIN_POINT_COUNT = 8192


def choose_sample_rate(row_count: int) -> float:
    """Return the base inclusion probability for `row_count` rows over all shards; 1.0 keeps every row."""
    return min(1.0, max(_MIN_SAMPLE_RATE, _MIN_POINT_COUNT / max(row_count, 1)))


@compile_hot_kernel
def _add_key_totals(values: np.ndarray, kind: int, row_keys: np.ndarray, totals: np.ndarray) -> None:
    table_total = 0.0
    for value in values:
        table_total += evaluate_weight(kind, value)
    totals[0] = table_total
    for keys in row_keys[1:]:
        for row in range(len(values)):
            totals[np.uint32(keys[row])] += evaluate_weight(kind, values[row])


@compile_hot_kernel
def _raise_sizes(values: np.ndarray, kind: int, threshold: float, sizes: np.ndarray) -> None:
    for row in range(len(values)):
        sizes[row] = max(sizes[row], evaluate_weight(kind, values[row]) / threshold)


def _sample_batch(schema: TableSchema, batch: pa.Table, sample_rate: float, random: np.random.Generator) -> PointModel:
    """Draw a Poisson sample in which outliers are likelier, so that no point's contribution exceeds its grain."""
    summaries = summarize_columns(schema, batch)
    weights = WeightSet(summaries)
    keys, row_keys = extract_keys(schema, batch)
    matrix = build_matrix(schema, summaries, batch)
    totals, grains = np.zeros((len(weights), keys.first_combination)), np.ones(len(weights))
    sizes = np.ones(batch.num_rows)
    outlier_ratio = max(3.0, len(weights) / 2)
    for index, (column, kind) in enumerate(weights.weights):
        _add_key_totals(matrix[column], kind, row_keys[: len(schema.group_columns) + 1], totals[index])
        if kind >= POSITIVE:
            grains[index] = min(outlier_ratio * totals[index, 0] / batch.num_rows, weights.maxima[index])
            _raise_sizes(matrix[column], kind, grains[index], sizes)
    sizes *= sample_rate
    selected = np.flatnonzero(random.random(batch.num_rows) < sizes)
    arrays = {
        "totals": totals,
        "grains": grains / sample_rate * (sample_rate < 1),
        "combination_counts": np.bincount(row_keys[-1], minlength=keys.key_count)[keys.first_combination :],
        "values": matrix[:, selected],
        "point_keys": row_keys[1:, selected],
        "multiplicities": (1 / np.minimum(sizes[selected], 1)).astype(np.float32),
    }
    return PointModel(PointHeader(schema, summaries, batch.num_rows), keys.to_arrays() | arrays, 0)


def _merge_models(schema: TableSchema, models: Sequence[PointModel]) -> tuple[PointHeader, Arrays]:
    summaries = merge_summaries(schema, [(model.summaries, model.row_count) for model in models])
    weights = WeightSet(summaries).weights
    keys, key_maps = merge_key_sets(schema, [model.keys for model in models])
    totals, grains = np.zeros((len(weights), keys.first_combination)), np.zeros(len(weights))
    row_counts = np.zeros(keys.key_count, np.int64)
    point_count = sum(len(model.multiplicities) for model in models)
    values, multiplicities = allocate_matrix(schema, point_count), np.empty(point_count, np.float32)
    point_keys = np.empty((len(keys.family_starts) - 2, point_count), np.int32)
    stop = 0
    for model, key_map in zip(models, key_maps, strict=True):
        totals[:, key_map[: model.keys.first_combination]] += model.weights.select_rows(model.totals, weights)
        grains = np.maximum(grains, model.weights.select_rows(model.grains, weights))
        row_counts[key_map[model.keys.first_combination :]] += model.combination_counts
        start, stop = stop, stop + len(model.multiplicities)
        point_keys[:, start:stop], multiplicities[start:stop] = key_map[model.point_keys], model.multiplicities
        values[len(model.summaries) : len(summaries), start:stop] = NULL_VALUE
        for index, (source, target) in enumerate(zip(model.summaries, summaries, strict=False)):
            column = model.values[index]
            if source.text_counts is not None:
                new_codes = {text: code for code, text in enumerate(target.text_counts or ())}
                code_map = np.array([NULL_VALUE] + [new_codes.get(text, 0) for text in source.text_counts])
                column = code_map[np.maximum(column + 1, 0).astype(np.int64)]
            values[index, start:stop] = column
    order = np.argsort(values[get_time_index(schema)], kind="stable")
    arrays = {
        "totals": totals,
        "grains": grains,
        "combination_counts": row_counts[keys.first_combination :],
        "values": values.take(order, axis=1),
        "point_keys": point_keys.take(order, axis=1),
        "multiplicities": multiplicities[order],
    }
    return PointHeader(schema, summaries, sum(model.row_count for model in models)), keys.to_arrays() | arrays


def build_delta(schema: TableSchema, chunks: Iterable[pa.Table], sample_rate: float, seed: int) -> bytes:
    """Return one shard's delta. Intervals assume that `seed` differs between shards and between ticks."""
    random = np.random.default_rng(seed)
    models = [_sample_batch(schema, batch, sample_rate, random) for batch in iterate_batches(chunks)]
    return compress_message(*_merge_models(schema, models))


def merge_deltas(schema: TableSchema, deltas: Iterable[bytes]) -> bytes:
    """Return the model file of the union of `deltas`, which come from build_delta or from this function."""
    return pack_arrays(
        *_merge_models(schema, [PointModel(*decompress_message(delta, PointHeader), 0) for delta in deltas])
    )
