"""Where a batch is cut into chunks, so that each fits in a log entry whatever the sizes of its rows."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.arrays.table_sizes import split_by_bytes
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.splitting import Chunk
from draftmark.storage.commands import Routing

MAX_ENCODED_BATCH_BYTES = 1 << 30
MAX_PIECE_BYTES = 48 << 20  # A log entry has at most 64 MiB.
_MAX_SPLIT_GROWTH = 1.1


def measure_chunk(rows: pa.Table, shard_count: int) -> int:
    """Return about the largest uncompressed size of the pieces of `rows`. Each has a copy of the texts that it uses."""
    size_bytes = 0
    for values in (values for column in rows.columns for values in column.chunks):
        if not isinstance(values, pa.DictionaryArray):
            size_bytes += 8 * len(values)
            continue
        text_bytes = shard_count * values.dictionary.get_total_buffer_size()
        if text_bytes > 4 * len(values):
            counts = np.bincount(values.indices.drop_null().to_numpy(), minlength=len(values.dictionary))
            lengths = pc.binary_length(values.dictionary).fill_null(0).to_numpy()
            text_bytes = int(np.minimum(counts, shard_count) @ (lengths + 2))
        size_bytes += 4 * len(values) + text_bytes
    return size_bytes


def plan_chunks(
    rows: pa.Table, chunk_row_count: int, target_bytes: int, shard_count: int, is_limited: bool = True
) -> dict[range, int] | None:
    """Halve the chunks of `chunk_row_count` rows that exceed `target_bytes`, and return the sizes of all chunks.

    A chunk whose halves would repeat its texts stays whole if each piece fits in a log entry. Return None if the total
    exceeds MAX_ENCODED_BATCH_BYTES and `is_limited`.
    """

    def measure_range(chunk: range, copy_count: int = shard_count) -> int:
        return measure_chunk(rows.slice(chunk.start, len(chunk)), copy_count)

    def split_chunk(chunk: range, size_bytes: int) -> Iterator[tuple[range, int]]:
        if size_bytes > target_bytes and len(chunk) > 1:
            halves = {half: measure_range(half) for half in (chunk[: len(chunk) // 2], chunk[len(chunk) // 2 :])}
            if sum(halves.values()) <= _MAX_SPLIT_GROWTH * size_bytes or measure_range(chunk, 1) > MAX_PIECE_BYTES:
                for half, half_bytes in halves.items():
                    yield from split_chunk(half, half_bytes)
                return
        yield chunk, size_bytes

    sizes, total_bytes = {}, 0
    for start in range(0, rows.num_rows, chunk_row_count):
        whole = range(start, min(start + chunk_row_count, rows.num_rows))
        for chunk, size_bytes in split_chunk(whole, measure_range(whole)):
            sizes[chunk] = size_bytes
            if (total_bytes := total_bytes + size_bytes) > MAX_ENCODED_BATCH_BYTES and is_limited:
                return None
    return sizes


def build_size_error() -> DraftmarkError:
    return DraftmarkError(
        ErrorCode.LIMIT_EXCEEDED,
        f"with a copy of its repeated texts in each log entry, the batch exceeds the limit of "
        f"{MAX_ENCODED_BATCH_BYTES >> 20} MiB; no row was stored, so send smaller batches",
    )


def group_chunks(chunks: list[Chunk]) -> Iterator[list[Chunk]]:
    """Yield the chunks that the retry of a batch above MAX_ENCODED_BATCH_BYTES encodes at one time."""
    sizes = np.array([chunk.size_bytes for chunk in chunks], np.int64)
    return (chunks[start:stop] for start, stop in split_by_bytes(sizes, MAX_ENCODED_BATCH_BYTES // 4))


def list_chunks(routing: Routing, row_count: int) -> list[range]:
    original_starts = range(0, row_count, routing.original_chunk_row_count or routing.chunk_row_count)
    starts = sorted({*range(0, row_count, routing.chunk_row_count), *routing.extra_chunk_starts, *original_starts})
    return [range(start, stop) for start, stop in pairwise([*starts, row_count])]
