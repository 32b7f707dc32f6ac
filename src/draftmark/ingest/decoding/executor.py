"""Chooses the thread that decodes a request body. journal/ingest-throughput.md has the measurements."""

import contextvars
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.fair_share import FairExecutor
from draftmark.concurrency.query_budget import QueryBudget
from draftmark.ingest import upload_queue
from draftmark.ingest.decoding.body import decode_rows
from draftmark.ingest.decoding.limits import BudgetExceededError, DecodingBudget, apply_budget

# Either takes up to 4 ms. On another thread, each of some thirty Arrow calls would also wait for the GIL.
MAX_INLINE_BINARY_BYTES = 1 << 20
MAX_INLINE_TEXT_BYTES = 256 << 10
_MAX_INLINE_COLUMN_COUNT = 100
_MAX_SMALL_BODY_BYTES = 512 << 10
# Bodies that expand further are decoded one at a time, since only their own size is reserved until then.
_MAX_CONCURRENT_EXPANSION = 5
MIN_CONCURRENT_DECODED_BYTES = 32 << 20
_MAX_CONCURRENT_DECODED_BYTES = 256 << 20
_MAX_WAITING_BODY_COUNT = 4096  # Per user. The limit on batches in flight admits no more.


class BodyDecoder:
    def __init__(self) -> None:
        # Several threads would spend more time contending for the GIL than decoding small bodies.
        self._small_executor = _DecodingThreads(1, "decode-small")
        self._concurrent_executor = _DecodingThreads(4, "decode")
        self._exclusive_executor = _DecodingThreads(1, "decode-exclusive", is_fair=False)

    def close(self) -> None:
        for executor in (self._small_executor, self._concurrent_executor, self._exclusive_executor):
            executor.close()

    async def decode_body(
        self,
        schema: TableSchema,
        chunks: list[bytes],
        content_type: str,
        content_encoding: str | None,
        omissions: set[str],
        user_name: str = "",
    ) -> pa.Table:
        """Return `decode_rows` of the concatenated `chunks`, which replace the items of that list."""

        def decode_chunks(budget: DecodingBudget) -> pa.Table | None:
            chunks[:] = [b"".join(chunks)]
            with suppress(BudgetExceededError), apply_budget(budget):
                return decode_rows(schema, chunks[0], content_type, content_encoding, omissions)
            return None

        size_bytes, rows = sum(map(len, chunks)), None
        is_binary = content_type.startswith("application/vnd.apache.")
        max_inline_bytes = MAX_INLINE_BINARY_BYTES if is_binary else MAX_INLINE_TEXT_BYTES
        if size_bytes <= max_inline_bytes and len(schema.columns) <= _MAX_INLINE_COLUMN_COUNT:
            rows = decode_chunks(DecodingBudget(max_inline_bytes, allows_slow_steps=False))
        if rows is None:
            executor = self._small_executor if size_bytes <= _MAX_SMALL_BODY_BYTES else self._concurrent_executor
            expanded_bytes = max(_MAX_CONCURRENT_EXPANSION * size_bytes, MIN_CONCURRENT_DECODED_BYTES)
            budget = DecodingBudget(min(expanded_bytes, _MAX_CONCURRENT_DECODED_BYTES))
            rows = await executor.run_decoding(partial(decode_chunks, budget), user_name)
        if rows is None:
            rows = await self._exclusive_executor.run_decoding(partial(decode_chunks, DecodingBudget()), user_name)
        return rows


class _DecodingThreads:
    """With `is_fair`, a user who holds no thread gets an extra one, since a small body can take many seconds."""

    def __init__(self, thread_count: int, name: str, is_fair: bool = True) -> None:
        self._executor = FairExecutor(thread_count, _MAX_WAITING_BODY_COUNT, name)
        self._is_fair = is_fair

    def close(self) -> None:
        self._executor.close()

    async def run_decoding(self, decode: Callable[[], pa.Table | None], user_name: str) -> pa.Table | None:
        """Raise OVERLOADED unless `decode` starts within `upload_queue.MAX_WAIT_S`. It runs without that deadline."""
        with QueryBudget(user_name if self._is_fair else "", time.monotonic() + upload_queue.MAX_WAIT_S):
            return await self._executor.run_function(partial(contextvars.Context().run, decode))
