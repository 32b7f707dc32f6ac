"""Worker processes that build runs, so that a build never holds the GIL of a process that answers queries.

A gateway has threads, so it cannot fork. Before it starts any, it forks a server that forks its workers on demand. They
share its loaded modules and kernels, touch no file, and end with the gateway.
"""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import struct
import time
import traceback
from collections.abc import Sequence
from concurrent.futures import Executor
from typing import NamedTuple, NoReturn

import msgspec
import numpy as np

from draftmark.concurrency.tasks import wait_for_result
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.runs.building import BuildRequest, build_run
from draftmark.model.estimation.sample_layout import allocate_zeros
from draftmark.process.formats import FORMAT_VERSION, activate_formats
from draftmark.storage.model_files import Buffer

logger = logging.getLogger(__name__)

_LENGTH = struct.Struct("<Q")
_IDLE_TIMEOUT_S = 30.0
_START_TIMEOUT_S = 1.0
_TIMEOUTS = (2.0, 20), (60.0, 100)  # Of each attempt: seconds, and a multiple of the build's predicted cost.

_fork_server: socket.socket | None = None


class BuildError(DraftmarkError):
    """The build raised an exception (INTERNAL), or its workers died or timed out (UNAVAILABLE)."""


class _Worker(NamedTuple):
    connection: socket.socket
    process_id: int


def _send_frame(connection: socket.socket, *parts: Buffer) -> None:
    for part in (_LENGTH.pack(sum(map(len, parts))), *parts):
        connection.sendall(part)


def _receive_bytes(connection: socket.socket, size_bytes: int) -> memoryview:
    remainder = content = allocate_zeros(size_bytes, np.uint8).data
    while remainder:
        if not (received_bytes := connection.recv_into(remainder, 0, socket.MSG_WAITALL)):
            raise ConnectionResetError("the other process has closed the connection")
        remainder = remainder[received_bytes:]
    return content


def _receive_frame(connection: socket.socket) -> memoryview:
    return _receive_bytes(connection, _LENGTH.unpack(_receive_bytes(connection, _LENGTH.size))[0])


def _serve_request(connection: socket.socket) -> None:
    """The response is an error message, or else an empty frame and the file."""
    request, content_count = msgspec.msgpack.decode(_receive_frame(connection), type=tuple[BuildRequest, int])
    contents = [_receive_frame(connection) for _ in range(content_count)]
    try:
        parts = build_run(request, contents)
    except MemoryError:  # As after an OOM kill, the files need not be the cause.
        raise
    except Exception:
        _send_frame(connection, traceback.format_exc().encode())
    else:
        _send_frame(connection)
        _send_frame(connection, *parts)


def _run_worker(connection: socket.socket) -> NoReturn:
    try:
        activate_formats(FORMAT_VERSION)  # No node reads a run.
        with contextlib.suppress(OSError), open("/proc/self/oom_score_adj", "w") as file:
            file.write("1000")  # Its loss costs the least.
        connection.sendall(_LENGTH.pack(os.getpid()))
        while True:
            _serve_request(connection)
    finally:
        os._exit(0)


def _run_fork_server(connection: socket.socket) -> NoReturn:
    """Fork a worker for each descriptor that arrives."""
    os.setpgid(0, 0)
    try:
        os.closerange(3, connection.fileno())
        os.closerange(connection.fileno() + 1, 2**31 - 1)
        while descriptors := socket.recv_fds(connection, 1, 1)[1]:
            with contextlib.suppress(ChildProcessError):
                while os.waitpid(-1, os.WNOHANG)[0]:
                    pass
            with socket.socket(fileno=descriptors[0]) as worker_connection, contextlib.suppress(OSError):
                if not os.fork():
                    connection.close()
                    _run_worker(worker_connection)
    finally:
        os.killpg(0, signal.SIGKILL)
        os._exit(0)


def start_fork_server() -> None:
    """The calling process must not have threads yet."""
    global _fork_server
    _fork_server, connection = socket.socketpair()
    if not os.fork():
        _run_fork_server(connection)
    connection.close()


def _request_worker() -> socket.socket | None:
    """Return None if this process has no fork server, or if that has died."""
    if _fork_server is None:
        return None
    connection, worker_connection = socket.socketpair()
    with worker_connection:
        try:
            socket.send_fds(_fork_server, [b"\0"], [worker_connection.fileno()], socket.MSG_DONTWAIT)
        except OSError as error:
            logger.warning("building a run in a thread, because the fork server failed: %r", error)
            connection.close()
            return None
    return connection


async def _await_worker(connection: socket.socket) -> _Worker | None:
    """Return None if the fork has failed."""
    connection.setblocking(False)
    try:
        greeting = await asyncio.get_running_loop().sock_recv(connection, _LENGTH.size)
    except BaseException:
        connection.close()
        raise
    if not greeting:
        connection.close()
        return None
    connection.setblocking(True)
    return _Worker(connection, _LENGTH.unpack(greeting)[0])


def _call_worker(connection: socket.socket, request: BuildRequest, contents: Sequence[Buffer]) -> memoryview:
    for frame in (msgspec.msgpack.encode((request, len(contents))), *contents):
        _send_frame(connection, frame)
    if message := _receive_frame(connection):
        raise BuildError(ErrorCode.INTERNAL, f"building a run failed: {bytes(message).decode()}")
    return _receive_frame(connection)


def _build_in_thread(request: BuildRequest, contents: Sequence[Buffer]) -> memoryview:
    try:
        return memoryview(b"".join(build_run(request, contents)))
    except Exception as error:
        code = ErrorCode.UNAVAILABLE if isinstance(error, MemoryError) else ErrorCode.INTERNAL
        raise BuildError(code, f"building a run failed: {traceback.format_exc()}") from None


class WorkerPool:
    def __init__(self) -> None:
        self._idle_workers: list[tuple[_Worker, float]] = []  # With the time of their last use, ascending.
        self._late_starts: set[asyncio.Task[_Worker | None]] = set()  # While there is one, threads build the runs.

    def close(self) -> None:
        self.stop_workers(0)
        for start in self._late_starts:
            start.cancel()

    def stop_workers(self, min_idle_s: float = _IDLE_TIMEOUT_S) -> None:
        while self._idle_workers and time.monotonic() - self._idle_workers[0][1] >= min_idle_s:
            self._idle_workers.pop(0)[0].connection.close()

    async def _start_worker(self) -> _Worker | None:
        """Return None if the fork server is absent, dead or paused."""
        if self._late_starts or not (connection := _request_worker()):
            return None
        start = asyncio.create_task(_await_worker(connection))
        try:
            await asyncio.wait([start], timeout=_START_TIMEOUT_S)
        finally:
            if not start.done():
                self._late_starts.add(start)
                start.add_done_callback(self._finish_late_start)
        if start.done():
            return None if start.exception() else start.result()
        logger.warning("building runs in threads, because the fork server is silent for %g s", _START_TIMEOUT_S)
        return None

    def _finish_late_start(self, start: asyncio.Task[_Worker | None]) -> None:
        self._late_starts.remove(start)
        if not (start.cancelled() or start.exception()) and (worker := start.result()):
            self._idle_workers.append((worker, time.monotonic()))

    async def build_run(
        self, executor: Executor, request: BuildRequest, contents: Sequence[Buffer], cost_s: float
    ) -> memoryview:
        """A thread of `executor` waits for the worker. A worker that dies or times out is replaced once."""
        loop = asyncio.get_running_loop()
        for attempt, (min_timeout_s, timeout_factor) in enumerate(_TIMEOUTS):
            may_reuse, timeout_s = not attempt and self._idle_workers, min_timeout_s + timeout_factor * cost_s
            if not (worker := self._idle_workers.pop()[0] if may_reuse else await self._start_worker()):
                return await loop.run_in_executor(executor, _build_in_thread, request, contents)
            connection = worker.connection
            call = executor.submit(_call_worker, connection, request, contents)
            try:
                content = await wait_for_result(asyncio.wrap_future(call), timeout_s)
            except BaseException as error:
                if isinstance(error, TimeoutError) and call.running():  # It is connected, so the id is still its own.
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(worker.process_id, signal.SIGKILL)
                connection.shutdown(socket.SHUT_RDWR)
                call.add_done_callback(lambda _, close=connection.close: close())  # type: ignore[misc]
                if not isinstance(error, OSError):
                    raise
                logger.warning("a worker that builds runs has failed: %r", error)
            else:
                self._idle_workers.append((worker, time.monotonic()))
                return content
        raise BuildError(ErrorCode.UNAVAILABLE, "two workers died or timed out while building a run")
