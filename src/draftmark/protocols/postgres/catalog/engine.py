"""Runs catalog queries in a child process, started on first use.

DuckDB's memory limit and interrupts do not cover scalar functions, so `SELECT repeat('x', 4000000000)` could exhaust
a gateway that ran it in process. The operating system bounds the child instead.
"""

import asyncio
import os
import sys
from contextlib import suppress
from weakref import WeakValueDictionary

import msgspec

from draftmark.gateway.admission import CapacityLimit
from draftmark.protocols.postgres.catalog.constant_queries import answer_constant_query
from draftmark.protocols.postgres.catalog.messages import QUERY_TIMEOUT_S, CatalogRequest, CatalogResponse, encode_frame
from draftmark.protocols.postgres.errors import PostgresError, SqlState

MAX_WAITING_QUERY_COUNT = 1_024

_FIRST_CHILD_TIMEOUT_S = 0.25


class CatalogEngine:
    """Each user runs one query at a time. While the first child is slow, other users' queries go to a second one."""

    def __init__(self) -> None:
        self._children = (_Child(), _Child())
        self._user_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._waiting_limit = CapacityLimit(MAX_WAITING_QUERY_COUNT, "waiting catalog queries")

    async def run_query(self, request: CatalogRequest, user_name: str) -> CatalogResponse:
        with self._waiting_limit.reserve(1, user_name):
            async with self._user_locks.setdefault(user_name, asyncio.Lock()):
                response = await asyncio.to_thread(answer_constant_query, request)
                response = response or await self._query_child(request)
        if response.error is not None:
            raise PostgresError(*response.error)
        return response

    async def close(self) -> None:
        for child in self._children:
            await child.close()

    async def _query_child(self, request: CatalogRequest) -> CatalogResponse:
        child = self._children[0]
        try:
            async with asyncio.timeout(_FIRST_CHILD_TIMEOUT_S):
                await child.lock.acquire()
        except TimeoutError:
            child = self._children[1]
            await child.lock.acquire()
        try:
            return await child.exchange_frames(request)
        finally:
            child.lock.release()


class _Child:
    def __init__(self) -> None:
        self._process: asyncio.subprocess.Process | None = None
        self.lock = asyncio.Lock()

    async def close(self) -> None:
        process = self._process
        self._kill_process()
        if process is not None:
            await process.wait()

    async def exchange_frames(self, request: CatalogRequest) -> CatalogResponse:
        if self._process is None or self._process.returncode is not None:
            self._process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", "draftmark.protocols.postgres.catalog.worker"),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                # The child evaluates users' SQL, so it does not inherit the cluster's secrets.
                env={name: value for name, value in os.environ.items() if not name.startswith("DRAFTMARK_")}
                | {"OPENBLAS_NUM_THREADS": "1"},
            )
        stdin, stdout = self._process.stdin, self._process.stdout
        assert stdin is not None and stdout is not None
        try:
            stdin.write(encode_frame(request))
            body = await stdout.readexactly(int.from_bytes(await stdout.readexactly(4)))
        except asyncio.IncompleteReadError:
            self._kill_process()
            message = f"a query without a user table exceeded its memory limit or its timeout of {QUERY_TIMEOUT_S} s"
            raise PostgresError(SqlState.PROGRAM_LIMIT_EXCEEDED, message) from None
        except asyncio.CancelledError:
            self._kill_process()
            raise
        return msgspec.msgpack.decode(body, type=CatalogResponse)

    def _kill_process(self) -> None:
        process, self._process = self._process, None
        if process is not None:
            with suppress(ProcessLookupError):
                process.kill()
