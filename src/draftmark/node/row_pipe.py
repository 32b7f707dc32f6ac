"""Hands rows from the event loop to a modelling thread: the local replicas', then those that other nodes send."""

import asyncio
import itertools
import queue
from collections.abc import Iterator

import pyarrow as pa

from draftmark.arrays.arrow_streams import encode_stream
from draftmark.errors import DraftmarkError, ErrorCode

_MAX_QUEUED_CHUNK_COUNT = 4


def encode_next_chunk(chunks: Iterator[pa.Table]) -> bytes:
    """Return the input of `RowPipe.write_chunk`, or nothing after the last chunk."""
    if (chunk := next(chunks, None)) is None:
        return b""
    return encode_stream(chunk).to_pybytes()


class RowPipe:
    """Only the iterator of `iterate_chunks` may be used outside the event loop."""

    def __init__(self, local_chunks: Iterator[pa.Table], has_writer: bool) -> None:
        self._local_chunks = local_chunks
        self._loop = asyncio.get_running_loop()
        self._queue: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
        self._free_slots = asyncio.Semaphore(_MAX_QUEUED_CHUNK_COUNT)
        self._is_closed = False
        if not has_writer:
            self.finish_writing()

    async def write_chunk(self, content: bytes) -> None:
        await self._free_slots.acquire()
        self._queue.put(content)

    def finish_writing(self) -> None:
        self._queue.put(None)

    def close(self) -> None:
        """Make the iterator raise at its next step, so that its thread stops."""
        self._is_closed = True
        self.finish_writing()

    def iterate_chunks(self) -> Iterator[pa.Table]:
        for chunk in itertools.chain(self._local_chunks, self._iterate_written_chunks()):
            self._check_open()
            yield chunk
        self._check_open()

    def _iterate_written_chunks(self) -> Iterator[pa.Table]:
        for content in iter(self._queue.get, None):
            self._loop.call_soon_threadsafe(self._free_slots.release)
            yield pa.ipc.open_stream(content, options=pa.ipc.IpcReadOptions(use_threads=False)).read_all()

    def _check_open(self) -> None:
        if self._is_closed:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "training was cancelled")
