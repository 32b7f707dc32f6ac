"""A shard's part in training a window: a sketch of its rows, then its piece on the agreed layout."""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.accumulate import (
    Pieces,
    Rows,
    accumulate_rows,
    allocate_block,
    bucket_times,
    pack_rows,
    update_time_step,
)
from draftmark.model.columns import build_matrix, get_time_index, iterate_batches
from draftmark.model.container import compress_message
from draftmark.model.jit import LANE_COUNT
from draftmark.model.keys import extract_keys, merge_key_sets, sort_by_key
from draftmark.model.layout import decode_layout
from draftmark.model.pieces import PieceHeader, split_tables
from draftmark.model.sketch import Sketch, encode_sketch, merge_sketches, sketch_batch
from draftmark.model.time_grid import build_time_levels
from draftmark.schema import TableSchema

_MAX_PENDING_SKETCHES = 16


def sketch_rows(schema: TableSchema, chunks: Iterable[pa.Table]) -> bytes:
    sketches: list[Sketch] = []
    for batch in iterate_batches(chunks):
        if len(sketches) == _MAX_PENDING_SKETCHES:
            sketches = [merge_sketches(schema, sketches)[0]]
        sketches.append(sketch_batch(schema, batch))
    return encode_sketch(merge_sketches(schema, sketches)[0])


def allocate_time_profile(bucket_count: int) -> np.ndarray:
    return np.repeat([[0.0], [np.inf], [-np.inf]], bucket_count, axis=1)


def fit_piece(schema: TableSchema, layout_message: bytes, chunks: Iterable[pa.Table]) -> bytes:
    """Return the additive statistics of `chunks`, which must be the rows that the layout's sketch described."""
    layout = decode_layout(schema, layout_message)
    levels, bucket_starts = build_time_levels(layout.time_splits), np.sort(layout.time_splits)
    total_starts, table_starts = map(layout.compute_key_starts, ("piece_total_count", "piece_table_count"))
    pieces = Pieces(
        layout.key_tiers,
        layout.compute_key_starts("grid_bytes"),
        layout.grids,
        total_starts,
        np.zeros(total_starts[-1]),
        table_starts,
        np.zeros(table_starts[-1] + LANE_COUNT, np.float32),
    )
    profile, block = allocate_time_profile(len(bucket_starts)), allocate_block(layout.tiers, layout.key_tiers)
    row_count = time_step_us = 0
    for batch in iterate_batches(chunks):
        batch_keys, row_keys = extract_keys(schema, batch)
        all_keys, (_, key_map) = merge_key_sets(schema, [layout.keys, batch_keys])
        if all_keys.key_count != layout.keys.key_count:
            raise DraftmarkError(ErrorCode.INTERNAL, f'rows of table "{schema.name}" have keys that the layout lacks')
        matrix = build_matrix(schema, layout.summaries, batch)
        times, fine_buckets = matrix[get_time_index(schema)], np.empty(batch.num_rows, np.int16)
        bucket_times(times, bucket_starts, profile, fine_buckets)
        time_step_us = update_time_step(time_step_us, times)
        packed = np.empty((batch.num_rows, len(layout.weights) + len(layout.tiers.features)))
        pack_rows(matrix, layout.weights.table, layout.tiers.features, packed)
        rows = Rows(packed, fine_buckets, 2 ** -np.floor(np.log2(layout.weights.maxima.clip(1e-300))))
        for family_keys in row_keys:
            order, starts = sort_by_key(key_map.take(family_keys), all_keys.key_count)
            accumulate_rows(layout.tiers, levels, rows, order, starts, pieces, block)
        row_count += batch.num_rows
    precise_sizes = layout.tiers.offsets["piece_windows"][layout.key_tiers]
    upper, lower = np.empty(table_starts[-1], np.uint16), np.empty(precise_sizes.sum(), np.uint16)
    split_tables(pieces.tables.view(np.uint32), np.diff(table_starts), precise_sizes, upper, lower)
    arrays = {"totals": pieces.totals, "upper_halves": upper, "lower_halves": lower, "time_profile": profile}
    return compress_message(PieceHeader(row_count, time_step_us), arrays)
