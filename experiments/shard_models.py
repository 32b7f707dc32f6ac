"""Models that each cover one shard's rows, and the merging of their answers."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pyarrow as pa

from benchmarks.comparison import CONFIDENCE
from draftmark.bench.generator import RowGenerator
from draftmark.bench.offline_models import DEFAULT_SETTINGS
from draftmark.catalog.schema import TableSchema
from draftmark.model.coding.synopsis_format import decode_synopsis, encode_synopsis
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.policy import get_file_precision
from draftmark.model.fitting.table import fit_table
from draftmark.sql.aggregation import Aggregation, GroupEstimates, Interval, Measure
from experiments.placement import ShardedRows


def train_shard_models(generator: RowGenerator, shard_count: int, thread_count: int) -> list[bytes]:
    schema = generator.schema

    def train_model(shard_id: int) -> bytes:
        synopsis = fit_table(schema, [partial(shards.read_shard, shard_id)], shards.row_counts[shard_id], shard_id)
        return encode_synopsis(synopsis, get_file_precision(DEFAULT_SETTINGS), shard_id)

    with ThreadPoolExecutor(thread_count) as pool:
        shards = ShardedRows(generator, range(generator.total_row_count), shard_count, pool)
        return list(pool.map(train_model, shards.shard_ids))


def open_shard_model(schema: TableSchema, file: bytes) -> ModelSet:
    return ModelSet(schema, [StoredSynopsis(decode_synopsis(file))])


def _split_measure(measure: Measure) -> list[Measure]:
    if measure.function == "avg":
        return [Measure("sum", measure.column, measure.filter), Measure("count", measure.column, measure.filter)]
    return [measure]


def _list_additive_measures(aggregation: Aggregation) -> list[Measure]:
    return list(dict.fromkeys(part for measure in aggregation.measures for part in _split_measure(measure)))


def answer_on_shard(model_set: ModelSet, aggregation: Aggregation) -> pa.Table:
    """Return all groups with each additive measure's estimate and half-width. A shard cannot prune a top-N."""
    additive = Aggregation(aggregation.predicate, aggregation.group_keys, tuple(_list_additive_measures(aggregation)))
    groups = model_set.estimate_groups(additive, CONFIDENCE)
    columns = {f"key_{index}": keys for index, keys in enumerate(groups.keys)}
    for index, interval in enumerate(groups.measures):
        estimate, low, high = (
            np.nan_to_num(values.to_numpy(zero_copy_only=False).astype(np.float64))
            for values in (interval.estimate, interval.low, interval.high)
        )
        columns |= {f"estimate_{index}": estimate, f"half_width_{index}": np.maximum(estimate - low, high - estimate)}
    return pa.table(columns)


def merge_shard_answers(aggregation: Aggregation, answers: Sequence[pa.Table], exponent: int) -> GroupEstimates:
    """Add the estimates. Half-widths add as variances if `exponent` is 2, and linearly if it is 1."""
    rows = pa.concat_tables(answers)
    key_names = rows.column_names[: len(aggregation.group_keys)]
    names = rows.column_names[len(key_names) :]
    terms = {name: rows[name].to_numpy() ** (exponent if name.startswith("half_width") else 1) for name in names}
    sums = pa.table({name: rows[name] for name in key_names} | terms)
    sums = sums.group_by(key_names, use_threads=False).aggregate([(name, "sum") for name in names])
    parts = {
        measure: (sums[f"estimate_{index}_sum"].to_numpy(), sums[f"half_width_{index}_sum"].to_numpy())
        for index, measure in enumerate(_list_additive_measures(aggregation))
    }
    intervals = []
    for measure in aggregation.measures:
        (estimate, spread), *denominators = (parts[part] for part in _split_measure(measure))
        for count, count_spread in denominators:
            count = np.maximum(count, 1)
            estimate = estimate / count
            spread = (spread + np.abs(estimate) ** exponent * count_spread) / count**exponent
        values = np.stack([estimate, estimate - spread ** (1 / exponent), estimate + spread ** (1 / exponent)])
        intervals.append(
            Interval(*map(pa.array, np.rint(values).astype(int) if measure.function == "count" else values))
        )
    return GroupEstimates(tuple(sums[name].combine_chunks() for name in key_names), tuple(intervals), len(sums))
