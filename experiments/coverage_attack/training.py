"""Builds the models of in-memory rows in each state that a served table can have."""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np
import pyarrow as pa

from draftmark.model.delta import build_delta, choose_sample_rate, merge_deltas
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.training.merger import WindowMerger
from draftmark.model.training.shard_fit import fit_piece, sketch_rows
from draftmark.schema import TableSchema


@dataclass(frozen=True)
class State:
    """Trained windows over the oldest rows, then `delta_count` sampled deltas over the newest `delta_share`."""

    shard_count: int = 4
    window_count: int = 1
    is_settled: bool = True
    delta_share: float = 0.0
    delta_count: int = 0
    is_placed_by_key: bool = True


STATES = {
    "settled": State(),
    "streaming": State(window_count=6, is_settled=False, delta_share=0.1, delta_count=3, is_placed_by_key=False),
    "deltas": State(window_count=0, delta_share=1.0, delta_count=2),
    "windows_32": State(window_count=32, is_settled=False),
    "shards_500": State(shard_count=500, is_placed_by_key=False),
}


def _split_rows(schema: TableSchema, rows: pa.Table, state: State) -> list[pa.Table]:
    if state.is_placed_by_key and schema.group_columns:
        keys = rows[schema.group_columns[0]].combine_chunks().dictionary_encode()
        shard_ids = keys.indices.fill_null(0).to_numpy() % state.shard_count
    else:
        shard_ids = np.arange(rows.num_rows) // 500 % state.shard_count
    ordered = rows.take(np.argsort(shard_ids, kind="stable"))
    edges = np.cumsum([0, *np.bincount(shard_ids)])
    return [ordered.slice(start, stop - start) for start, stop in pairwise(edges) if stop > start]


def _train_window(schema: TableSchema, shards: list[pa.Table], is_settled: bool) -> bytes:
    merger = WindowMerger(schema, is_settled)
    for shard_id, shard in enumerate(shards):
        merger.add_sketch(shard_id, sketch_rows(schema, [shard]))
    merger.plan_layout()
    for shard_id, shard in enumerate(shards):
        merger.add_piece(shard_id, fit_piece(schema, merger.get_layout(shard_id), [shard]))
    return merger.build_model()


def build_model_set(schema: TableSchema, rows: pa.Table, state: State, seed: int) -> ModelSet:
    trained_row_count = int(rows.num_rows * (1 - state.delta_share))
    random, files = np.random.default_rng(seed), []
    for start, stop in pairwise(np.linspace(0, trained_row_count, state.window_count + 1).astype(int)):
        shards = _split_rows(schema, rows.slice(start, stop - start), state)
        files.append(_train_window(schema, shards, state.is_settled))
    for start, stop in pairwise(np.linspace(trained_row_count, rows.num_rows, state.delta_count + 1).astype(int)):
        shards, rate = _split_rows(schema, rows.slice(start, stop - start), state), choose_sample_rate(stop - start)
        deltas = [build_delta(schema, [shard], rate, int(random.integers(1 << 62))) for shard in shards]
        files.append(merge_deltas(schema, deltas))
    return ModelSet(schema, [open_model(file) for file in files])
