"""Emulates cut links and slow disks on one host, without privileges and without importing the product.

The test writes the conditions to a file. Each server reads it, passes its outgoing connections through a forwarder of
its own that holds bytes back as an unacknowledged TCP stream would, and delays its disk operations.
"""

import asyncio
import contextlib
import os
import socket
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import uvloop

SLOW_DISK_IOPS = 20
SLOW_DISK_BYTES_PER_S = 2 << 20
_OPERATIONS_PER_SYNC = 9  # With the file system's journal.
_POLL_INTERVAL_S = 0.05


class Conditions(msgspec.Struct, frozen=True):
    """A connection is identified by the pid of its client and the port of its server."""

    blocked_requests: frozenset[tuple[int, int]] = frozenset()
    blocked_responses: frozenset[tuple[int, int]] = frozenset()
    slow_disk_pids: frozenset[int] = frozenset()


class ConditionsFile:
    def __init__(self, path: Path | str) -> None:
        self._path = Path(path)
        self._conditions = Conditions()
        self._read_at_s = 0.0

    def read_conditions(self) -> Conditions:
        if time.monotonic() - self._read_at_s > _POLL_INTERVAL_S:
            self._read_at_s = time.monotonic()
            try:
                self._conditions = msgspec.json.decode(self._path.read_bytes(), type=Conditions)
            except FileNotFoundError:
                self._conditions = Conditions()
        return self._conditions

    @contextlib.contextmanager
    def apply_conditions(self, conditions: Conditions) -> Iterator[None]:
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.write_bytes(msgspec.json.encode(conditions))
        temporary_path.replace(self._path)
        try:
            yield
        finally:
            self._path.unlink()


def emulate_conditions(path: str) -> None:
    """Subject this process and its forks to the conditions in the file at `path`."""
    file = ConditionsFile(path)
    uvloop.new_event_loop = partial(_ForwardingLoop, file)
    _throttle_disk(file)


def _throttle_disk(file: ConditionsFile) -> None:
    synced_sizes: dict[int, int] = {}
    lock = threading.Lock()
    idle_at_s = 0.0

    def wait_for_disk(operation_count: int, size_bytes: int) -> None:
        nonlocal idle_at_s
        if os.getpid() in file.read_conditions().slow_disk_pids:
            duration_s = max(operation_count / SLOW_DISK_IOPS, size_bytes / SLOW_DISK_BYTES_PER_S)
            with lock:
                end_s = idle_at_s = max(idle_at_s, time.monotonic()) + duration_s
            while time.monotonic() < end_s and os.getpid() in file.read_conditions().slow_disk_pids:
                time.sleep(_POLL_INTERVAL_S)

    def sync_slowly(sync: Callable[[int], None], descriptor: int) -> None:
        status = os.fstat(descriptor if isinstance(descriptor, int) else descriptor.fileno())
        wait_for_disk(_OPERATIONS_PER_SYNC, status.st_size - synced_sizes.get(status.st_ino, 0))
        synced_sizes[status.st_ino] = status.st_size
        sync(descriptor)

    def change_slowly(change: Callable[..., None], *arguments: Any, **options: Any) -> None:
        wait_for_disk(1, 0)
        change(*arguments, **options)

    os.fsync, os.fdatasync = (partial(sync_slowly, sync) for sync in (os.fsync, os.fdatasync))
    os.unlink, os.rename, os.replace = (partial(change_slowly, change) for change in (os.unlink, os.rename, os.replace))


class _ForwardingLoop(uvloop.Loop):
    def __init__(self, file: ConditionsFile) -> None:
        super().__init__()
        self._file = file
        self._forwarders: dict[int, asyncio.Task[asyncio.Server]] = {}
        self._forwarding_tasks: set[asyncio.Task] = set()

    async def create_connection(self, create_protocol: Any, host: Any = None, port: Any = None, **options: Any) -> Any:
        port = port and await self._start_forwarder(host, port)
        return await super().create_connection(create_protocol, host, port, **options)

    async def sock_connect(self, connection: socket.socket, address: tuple[str, int]) -> None:
        await super().sock_connect(connection, (address[0], await self._start_forwarder(*address)))

    async def _start_forwarder(self, host: str, port: int) -> int:
        if port not in self._forwarders:
            forward = partial(self._forward_connection, host, port)
            self._forwarders[port] = self.create_task(asyncio.start_server(forward, host, 0))
        return (await asyncio.shield(self._forwarders[port])).sockets[0].getsockname()[1]

    async def _forward_connection(
        self, host: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        async def wait_until_open(direction: str) -> None:
            while (os.getpid(), port) in getattr(self._file.read_conditions(), direction):
                await asyncio.sleep(_POLL_INTERVAL_S)

        async def copy_bytes(source: asyncio.StreamReader, target: asyncio.StreamWriter, direction: str) -> None:
            with contextlib.suppress(OSError, RuntimeError):  # uvloop raises the latter for a closed transport.
                while data := await source.read(1 << 20):
                    await wait_until_open(direction)
                    target.write(data)
                    await target.drain()
            await wait_until_open(direction)
            target.close()

        self._forwarding_tasks.add(task := asyncio.current_task())
        task.add_done_callback(self._forwarding_tasks.discard)
        await wait_until_open("blocked_requests")
        await wait_until_open("blocked_responses")
        with contextlib.closing(writer), contextlib.suppress(OSError), socket.socket() as connection:
            connection.setblocking(False)
            await super().sock_connect(connection, (host, port))
            server_reader, server_writer = await asyncio.open_connection(sock=connection.dup())
            await asyncio.gather(
                copy_bytes(reader, server_writer, "blocked_requests"),
                copy_bytes(server_reader, writer, "blocked_responses"),
            )
