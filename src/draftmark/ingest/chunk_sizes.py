"""Where a batch is cut into chunks, so that each fits in a log entry whatever the sizes of its rows."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.commands import Routing

MAX_ENCODED_BATCH_BYTES = 1 << 30


def measure_chunk(rows: pa.Table, shard_count: int) -> int:
    """Return about the largest uncompressed size of the pieces of `rows`. Each has a copy of the texts that it uses."""
    size_bytes = 0
    for values in (values for column in rows.columns for values in column.chunks):
        if not isinstance(values, pa.DictionaryArray):
            size_bytes += 8 * len(values)
            continue
        text_bytes = shard_count * values.dictionary.get_total_buffer_size()
        if text_bytes > 4 * len(values):
            entries, counts = pc.value_counts(values.indices.drop_null()).flatten()
            lengths = pc.binary_length(values.dictionary).take(entries).to_numpy()
            text_bytes = int(np.minimum(counts.to_numpy(), shard_count) @ (lengths + 2))
        size_bytes += 4 * len(values) + text_bytes
    return size_bytes


def plan_chunks(rows: pa.Table, chunk_row_count: int, max_bytes: int, shard_count: int) -> dict[range, int]:
    """Halve chunks of `chunk_row_count` rows until each has at most `max_bytes` or one row, and return their sizes."""

    def split_chunk(chunk: range) -> Iterator[tuple[range, int]]:
        size_bytes = measure_chunk(rows.slice(chunk.start, len(chunk)), shard_count)
        if size_bytes <= max_bytes or len(chunk) == 1:
            yield chunk, size_bytes
        else:
            yield from split_chunk(chunk[: len(chunk) // 2])
            yield from split_chunk(chunk[len(chunk) // 2 :])

    sizes, total_bytes = {}, 0
    for start in range(0, rows.num_rows, chunk_row_count):
        for chunk, size_bytes in split_chunk(range(start, min(start + chunk_row_count, rows.num_rows))):
            sizes[chunk] = size_bytes
            if (total_bytes := total_bytes + size_bytes) > MAX_ENCODED_BATCH_BYTES:
                raise DraftmarkError(
                    ErrorCode.LIMIT_EXCEEDED,
                    f"with a copy of its repeated texts in each log entry, the batch exceeds the limit of "
                    f"{MAX_ENCODED_BATCH_BYTES >> 20} MiB; no row was stored, so send smaller batches",
                )
    return sizes


def list_chunks(routing: Routing, row_count: int) -> list[range]:
    starts = sorted({*range(0, row_count, routing.chunk_row_count), *routing.extra_chunk_starts})
    return [range(start, stop) for start, stop in pairwise([*starts, row_count])]
