"""A body waits for a decoding thread no longer than for the upload queue, and not behind another user's body."""

import asyncio
import gzip
import threading
from contextlib import closing

import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest import upload_queue
from draftmark.ingest.decoding import decode_rows, executor
from draftmark.ingest.decoding.executor import BodyDecoder
from tests.loading.test_executor import HEADER, ROW, SCHEMA

ROW_COUNT = 20_000


def decode_beside_blocked_body(monkeypatch, user_name):
    """Return the rows of a body of `user_name`, while a thread is blocked after it decoded one of "first"."""
    is_blocked, is_released = threading.Event(), threading.Event()
    body = gzip.compress((HEADER + ROW * ROW_COUNT).encode())

    def decode_and_block(*arguments):
        rows = decode_rows(*arguments)
        if not is_blocked.is_set():
            is_blocked.set()
            is_released.wait()
        return rows

    async def run():
        with closing(BodyDecoder()) as decoder:
            task = asyncio.create_task(decoder.decode_body(SCHEMA, [body], "text/csv", "gzip", set(), "first"))
            try:
                assert await asyncio.to_thread(is_blocked.wait, 60)
                async with asyncio.timeout(60):
                    return await decoder.decode_body(SCHEMA, [body], "text/csv", "gzip", set(), user_name)
            finally:
                is_released.set()
                await task

    monkeypatch.setattr(upload_queue, "MAX_WAIT_S", 0.01)
    monkeypatch.setattr(executor, "decode_rows", decode_and_block)
    return asyncio.run(run())


def test_body_is_refused_while_the_decoding_thread_stays_busy(monkeypatch):
    with pytest.raises(DraftmarkError) as error:
        decode_beside_blocked_body(monkeypatch, "first")
    assert error.value.code is ErrorCode.OVERLOADED


def test_slow_body_does_not_exclude_another_user(monkeypatch):
    assert decode_beside_blocked_body(monkeypatch, "second").num_rows == ROW_COUNT


@pytest.mark.xfail(strict=True, raises=DraftmarkError, reason="one thread decodes all bodies that expand greatly")
def test_slow_expanding_body_does_not_exclude_that_of_another_user(monkeypatch):
    monkeypatch.setattr(executor, "MIN_CONCURRENT_DECODED_BYTES", 0)
    assert decode_beside_blocked_body(monkeypatch, "second").num_rows == ROW_COUNT
