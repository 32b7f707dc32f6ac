"""Copies a checkpoint to a replica that is too far behind for the log."""

import asyncio
import os
import shutil
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

from xxhash import xxh3_64_intdigest as compute_checksum

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.replication.methods import (
    CLOSE_SNAPSHOT,
    OPEN_SNAPSHOT,
    READ_CHUNK,
    SnapshotChunk,
    SnapshotChunkRequest,
    SnapshotFile,
    SnapshotManifest,
    SnapshotRequest,
)
from draftmark.replication.state import ReplicaState
from draftmark.replication.state_machine import StateMachine
from draftmark.rpc import Empty, RpcClient
from draftmark.storage.files import create_directory, run_disk_io, sync_directory

CHUNK_BYTES = 4 << 20
MAX_SEND_BYTES_PER_S = 128 << 20  # For all transfers from one node together.
_CALL_TIMEOUT_S = 30.0
_SESSION_TIMEOUT_S = 60.0
_FINAL_ROUND_S = 2.0
_MAX_ROUND_COUNT = 8


@dataclass
class _Session:
    store: StateMachine
    paths: list[Path]
    files: dict[SnapshotFile, Path]
    used_at_s: float


class SnapshotServer:
    """Keeps the files of one checkpoint pinned per shard and requester."""

    def __init__(self, prepare_source: Callable[[int], Awaitable[tuple[StateMachine, ReplicaState]]]) -> None:
        self._prepare_source = prepare_source
        self._sessions: dict[SnapshotRequest, _Session] = {}
        self._next_send_at_s = 0.0

    async def open_snapshot(self, request: SnapshotRequest) -> SnapshotManifest:
        store, state = await self._prepare_source(request.shard_id)
        position, paths = await store.export_snapshot()
        files = await run_disk_io(lambda: {_describe_file(path): path for path in paths})
        self._close_session(request)
        self._sessions[request] = _Session(store, paths, files, time.monotonic())
        return SnapshotManifest(state.record.generation, state.epoch, position, list(files))

    async def read_chunk(self, request: SnapshotChunkRequest) -> SnapshotChunk:
        session = self._sessions.get(request.snapshot)
        if session is None or request.file not in session.files:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"no open snapshot has the file {request.file.name!r}")
        session.used_at_s = now_s = time.monotonic()
        size_bytes = min(CHUNK_BYTES, request.file.size_bytes - request.offset)
        send_at_s = max(self._next_send_at_s, now_s)
        self._next_send_at_s = send_at_s + size_bytes / MAX_SEND_BYTES_PER_S
        await asyncio.sleep(send_at_s - now_s)
        return await run_disk_io(_read_chunk, session.files[request.file], request.offset)

    async def close_snapshot(self, request: SnapshotRequest) -> Empty:
        self._close_session(request)
        return Empty()

    def close_idle_sessions(self) -> None:
        for request, session in list(self._sessions.items()):
            if time.monotonic() - session.used_at_s > _SESSION_TIMEOUT_S:
                self._close_session(request)

    def _close_session(self, request: SnapshotRequest) -> None:
        if (session := self._sessions.pop(request, None)) is not None:
            session.store.release_snapshot(session.paths)


async def download_snapshot(
    rpc_client: RpcClient,
    address: str,
    request: SnapshotRequest,
    staging_directory: Path,
    claim_bytes: Callable[[int], None],
) -> SnapshotManifest:
    """Fill `staging_directory` with the fsynced files of the source's checkpoint.

    The source may drop its log past that checkpoint during a long transfer. So further rounds fetch only the files
    that newer checkpoints added, until a round is short. `claim_bytes` gets the remaining bytes before each chunk.
    """

    async def download_file(file: SnapshotFile, remaining_bytes: int) -> None:
        if Path(file.name).name != file.name:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"snapshot file name {file.name!r} is not a base name")
        with await run_disk_io(lambda: (staging_directory / file.name).open("wb")) as output:
            for offset in range(0, file.size_bytes, CHUNK_BYTES):
                claim_bytes(remaining_bytes - offset)
                data = await _fetch_chunk(rpc_client, address, SnapshotChunkRequest(request, file, offset))
                await run_disk_io(output.write, data)
            await run_disk_io(output.flush)
            await run_disk_io(os.fsync, output.fileno())

    await run_disk_io(shutil.rmtree, staging_directory, ignore_errors=True)
    await run_disk_io(create_directory, staging_directory)
    staged: set[SnapshotFile] = set()
    try:
        for _ in range(_MAX_ROUND_COUNT):
            started_at_s = time.monotonic()
            manifest = await rpc_client.call(address, OPEN_SNAPSHOT, request, _CALL_TIMEOUT_S)
            for file in staged.difference(manifest.files):
                await run_disk_io((staging_directory / file.name).unlink)
            files = [file for file in manifest.files if file not in staged]
            remaining_bytes = sum(file.size_bytes for file in files)
            for file in files:
                await download_file(file, remaining_bytes)
                remaining_bytes -= file.size_bytes
            staged = set(manifest.files)
            if time.monotonic() - started_at_s < _FINAL_ROUND_S:
                break
    finally:
        rpc_client.send(address, CLOSE_SNAPSHOT, request)
    await run_disk_io(sync_directory, staging_directory)
    return manifest


async def _fetch_chunk(rpc_client: RpcClient, address: str, request: SnapshotChunkRequest) -> bytes:
    chunk, file, offset = (
        await rpc_client.call(address, READ_CHUNK, request, _CALL_TIMEOUT_S),
        request.file,
        request.offset,
    )
    if len(chunk.data) != min(CHUNK_BYTES, file.size_bytes - offset) or compute_checksum(chunk.data) != chunk.checksum:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"snapshot file {file.name} is damaged at offset {offset}")
    return chunk.data


def _describe_file(path: Path) -> SnapshotFile:
    status = path.stat()
    return SnapshotFile(path.name, status.st_size, status.st_mtime_ns)


def _read_chunk(path: Path, offset: int) -> SnapshotChunk:
    with path.open("rb") as file:
        file.seek(offset)
        data = file.read(CHUNK_BYTES)
    return SnapshotChunk(data, compute_checksum(data))
