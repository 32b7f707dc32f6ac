"""A body waits for a decoding thread no longer than for the upload queue."""

import asyncio
import threading
from contextlib import closing

from draftmark.errors import ErrorCode
from draftmark.ingest import upload_queue
from draftmark.ingest.decoding.executor import MAX_INLINE_TEXT_BYTES, BodyDecoder
from tests.loading.test_executor import SCHEMA


def test_body_is_refused_while_the_decoding_thread_stays_busy(monkeypatch):
    monkeypatch.setattr(upload_queue, "MAX_WAIT_S", 0.01)

    async def run():
        with closing(BodyDecoder()) as decoder:
            is_released = threading.Event()
            decoder._small_executor.submit(is_released.wait)
            try:
                chunks = [b"[]" + b" " * MAX_INLINE_TEXT_BYTES]
                task = asyncio.create_task(decoder.decode_body(SCHEMA, chunks, "application/json", None, set()))
                await asyncio.wait([task], timeout=30)
                assert task.done()
                assert task.exception().code is ErrorCode.OVERLOADED
            finally:
                is_released.set()

    asyncio.run(run())
