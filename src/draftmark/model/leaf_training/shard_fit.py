"""A shard's part in training a window: a sketch of its rows, then its piece on the agreed layout."""

import functools
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.batches import iterate_batches
from draftmark.model.container import compress_message
from draftmark.model.delta import build_delta
from draftmark.model.keys import RowKeys, extract_keys, merge_key_sets, sort_rows
from draftmark.model.leaf_training.accumulate import accumulate_rows, allocate_workspace
from draftmark.model.leaf_training.layout import decode_layout
from draftmark.model.leaf_training.outliers import remove_outliers
from draftmark.model.leaf_training.packing import RowPacker, Rows
from draftmark.model.leaf_training.piece_codec import PieceHeader, encode_tables
from draftmark.model.leaf_training.pieces import Pieces
from draftmark.model.leaf_training.sketch import Sketch, encode_sketch, merge_sketches, sketch_batch
from draftmark.model.leaf_training.table_plan import build_table_plan
from draftmark.model.time_grid import build_time_levels
from draftmark.schema import TableSchema

_MAX_PENDING_SKETCHES = 16


def sketch_rows(schema: TableSchema, chunks: Iterable[pa.Table]) -> bytes:
    sketches: list[Sketch] = []
    for batch in iterate_batches(schema, chunks):
        if len(sketches) == _MAX_PENDING_SKETCHES:
            sketches = [merge_sketches(schema, sketches)[0]]
        sketches.append(sketch_batch(batch))
    return encode_sketch(merge_sketches(schema, sketches)[0])


def fit_piece(schema: TableSchema, layout_message: bytes, chunks: Iterable[pa.Table], thread_count: int = 1) -> bytes:
    """Return the additive statistics of `chunks`, which must be the rows that the layout's sketch described."""
    layout = decode_layout(schema, layout_message)
    levels, plan, packer = build_time_levels(layout.time_splits), build_table_plan(layout.tiers), RowPacker(layout)
    total_starts, table_starts = map(layout.compute_key_starts, ("piece_total_count", "piece_table_count"))
    pieces = Pieces(
        layout.key_tiers,
        layout.compute_key_starts("grid_bytes"),
        layout.grids,
        total_starts,
        np.zeros(total_starts[-1]),
        table_starts,
        np.zeros(table_starts[-1], np.float32),
    )
    families = range(len(layout.keys.family_starts) - 1)
    workspaces = [allocate_workspace(layout.tiers, plan, layout.key_tiers, packer.width) for _ in range(thread_count)]

    def accumulate_family(rows: Rows, row_keys: RowKeys, family: int) -> None:
        """Families have disjoint keys, so threads never write the same piece."""
        order, workspace = np.empty(len(rows.packed), np.int32), workspaces.pop()
        starts = sort_rows(row_keys, family, order, layout.keys.key_count)
        accumulate_rows(layout.tiers, plan, levels, rows, order, starts, pieces, workspace)
        workspaces.append(workspace)

    row_count = 0
    outliers: list[pa.Table] = []
    feature_count, group_column_count = len(layout.tiers.features), len(schema.group_columns)
    sample_values, sample_keys = [np.zeros((0, feature_count))], [np.zeros((0, group_column_count), np.int32)]
    with ThreadPoolExecutor(thread_count, "families") as pool:
        map_families = pool.map if thread_count > 1 else map
        for batch in iterate_batches(schema, remove_outliers(chunks, layout.outlier_limits, outliers)):
            batch_keys, row_keys = extract_keys(batch)
            all_keys, (_, key_map) = merge_key_sets(schema, [layout.keys, batch_keys])
            if all_keys.key_count != layout.keys.key_count:
                message = f'rows of table "{schema.name}" have keys that the layout lacks'
                raise DraftmarkError(ErrorCode.INTERNAL, message)
            row_keys = row_keys._replace(tuple_keys=key_map.take(row_keys.tuple_keys))
            rows = packer.pack_batch(batch)
            list(map_families(functools.partial(accumulate_family, rows, row_keys), families))
            row_count += batch.row_count
            random = np.random.default_rng(row_count)
            sampled = random.choice(batch.row_count, round(batch.row_count * layout.sample_rate), replace=False)
            sample_values.append(rows.packed[sampled, :feature_count])
            sample_keys.append(row_keys.tuple_keys[1 : 1 + group_column_count, row_keys.row_tuples[sampled]].T)
    arrays = encode_tables(layout.tiers, pieces) | {
        "totals": pieces.totals,
        "arrival_counts": packer.arrivals.slice_counts,
        "arrival_extremes": packer.arrivals.extremes,
        "sample_values": np.concatenate(sample_values),
        "sample_keys": np.concatenate(sample_keys),
    }
    if outliers:
        arrays["outliers"] = np.frombuffer(build_delta(schema, outliers, 1.0, 0), np.uint8)
        row_count += sum(chunk.num_rows for chunk in outliers)
    return compress_message(PieceHeader(row_count, len(pieces.tables), int(packer.time_step_us[0])), arrays)
