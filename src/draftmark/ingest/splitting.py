"""Splitting chunks of batches into one AppendRows command per shard."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace

import numpy as np
import pyarrow as pa
import zstandard

from draftmark.arrays.sorting import sort_by_key
from draftmark.arrays.table_sizes import combine_column, compact_dictionary
from draftmark.catalog.schema import TableSchema
from draftmark.ingest.write_order import Sender
from draftmark.storage.commands import AppendRows, Piece
from draftmark.storage.row_blocks import encode_blocks

_MAX_UNCOMPACTED_BYTES = 1 << 20
_MIN_COMPRESSED_COLUMN_BYTES = 2048  # Below this, the fixed cost of a zstd frame dominates.


@dataclass(frozen=True, slots=True)
class Chunk:
    """Consecutive rows of a batch. Its pieces on all shards have the same `piece_id`."""

    piece_id: bytes
    lease_tick: int
    rows: pa.Table
    size_bytes: int
    route_rows: Callable[[], np.ndarray]  # Returns the int32 shard id of each row.
    is_permanent: bool = False
    batch_key: bytes = b""
    is_key_permanent: bool = False
    stream_key: bytes = b""
    sender: Sender = field(default_factory=Sender)

    def select_rows(self, piece_id: bytes, route: np.ndarray, is_selected: np.ndarray) -> "Chunk":
        """`route` is the result of `route_rows`."""
        return replace(self, piece_id=piece_id, rows=self.rows.filter(is_selected), route_rows=route[is_selected].copy)


def split_chunks(schema: TableSchema, chunks: Sequence[Chunk]) -> dict[int, tuple[AppendRows, list[int]]]:
    """Return each shard's command, and the index in `chunks` of each of its pieces."""
    routes = [chunk.route_rows() for chunk in chunks]
    pieces: dict[int, list[Piece]] = {}
    chunk_indices: dict[int, list[int]] = {}
    for index, (chunk, route) in enumerate(zip(chunks, routes, strict=True)):
        row_counts = np.bincount(route)
        shard_ids = np.flatnonzero(row_counts)
        for shard_id, row_count in zip(shard_ids.tolist(), row_counts[shard_ids].tolist(), strict=True):
            pieces.setdefault(shard_id, []).append(
                Piece(
                    chunk.piece_id,
                    chunk.lease_tick,
                    row_count,
                    chunk.is_permanent,
                    chunk.batch_key,
                    chunk.is_key_permanent,
                    chunk.stream_key,
                )
            )
            chunk_indices.setdefault(shard_id, []).append(index)
    row_order, bounds = sort_by_key(np.concatenate(routes), max(pieces) + 1)
    rows = pa.concat_tables(map(_compact_rows, chunks)) if len(chunks) > 1 else chunks[0].rows
    blocks = encode_blocks(rows, row_order.view(np.uint32), np.unique(bounds))
    text_indices = [index for index, field in enumerate(rows.schema) if pa.types.is_dictionary(field.type)]
    compressor, commands = zstandard.ZstdCompressor(level=1), {}
    for shard_id, columns in zip(sorted(pieces), blocks, strict=True):
        indices = [index for index in text_indices if len(columns[index]) >= _MIN_COMPRESSED_COLUMN_BYTES]
        for index in indices:
            columns[index] = memoryview(compressor.compress(columns[index]))
        commands[shard_id] = (AppendRows(schema, pieces[shard_id], columns, indices), chunk_indices[shard_id])
    return commands


def _compact_rows(chunk: Chunk) -> pa.Table:
    """A chunk has the dictionaries of its whole batch, which would be hashed again for each chunk of a round."""
    rows = chunk.rows
    if rows.get_total_buffer_size() > _MAX_UNCOMPACTED_BYTES:
        for index, values in enumerate(map(combine_column, rows.columns)):
            if isinstance(values, pa.DictionaryArray) and values.dictionary.nbytes > _MAX_UNCOMPACTED_BYTES:
                rows = rows.set_column(index, rows.field(index), compact_dictionary(values))
    return rows
