"""Copying model files between processes. The receiver always pulls, in chunks, and verifies the digest."""

import asyncio
import contextlib
import logging
import mmap
import time
from collections.abc import Collection, Sequence
from functools import partial

import msgspec
import xxhash

from draftmark.concurrency.tasks import cancel_tasks, gather_or_cancel
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import NodeRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import NodeConfig
from draftmark.rpc import Empty, Method
from draftmark.rpc.client import PROBE_INTERVAL_S
from draftmark.storage.hedging import run_hedged
from draftmark.storage.model_files import Buffer, FileReference, compute_digest

logger = logging.getLogger(__name__)

TARGET_COPY_COUNT = 3
MIN_COPY_COUNT = 2
CHUNK_BYTES = 4 << 20
_MAX_INLINE_DIGEST_BYTES = 256 << 10  # Hashing this much takes less time than a switch to a thread.
_PARALLEL_CHUNK_COUNT = 4
_MAX_CANDIDATE_COUNT = 8
_MIN_BYTES_PER_S = 5_000_000
_SUSPICION_S = 20.0
# Errors with this cause are retryable, and have it in their message. Cluster version 3 knows no code for it.
DISK_FULL_MESSAGE = "disk is too full"


class ChunkRequest(msgspec.Struct, frozen=True):
    digest: str
    offset: int


class CopyRequest(FileReference, frozen=True):
    is_manifest: bool = False  # Cluster version 3 ignores it.


class RetainRequest(msgspec.Struct, frozen=True):
    digests: frozenset[str]
    is_exhaustive: bool  # Whether the node may delete its other files, after a grace period.


READ_MODEL_CHUNK = Method("read_model_chunk_v2", ChunkRequest, bytes, "models")
# The node copies the file from the reference's holders to its disk.
COPY_MODEL_FILE = Method("copy_model_file", CopyRequest, Empty, "training")
# The response has the digests of all files on the node.
RETAIN_MODEL_FILES = Method("retain_model_files", RetainRequest, frozenset[str])


def get_node_address(context: ProcessContext, node_id: str) -> str:
    node = context.topology.nodes.get(node_id)
    if node is None:
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"node {node_id} is not a member of the cluster")
    return node.address


def compute_copy_timeout_s(size_bytes: int) -> float:
    return 4 + size_bytes / _MIN_BYTES_PER_S


async def _compute_file_digest(content: Buffer) -> str:
    if len(content) <= _MAX_INLINE_DIGEST_BYTES:
        return compute_digest(content)
    return await asyncio.to_thread(compute_digest, content)


class SuspectNodes:
    """Nodes that recently failed a call from this process."""

    def __init__(self) -> None:
        self.unreachable_ids: set[str] = set()  # On the controller, the nodes that missed their last ping.
        self._failed_at_s: dict[str, float] = {}

    def add(self, node_id: str) -> None:
        self._failed_at_s[node_id] = time.monotonic()

    def __contains__(self, node_id: str) -> bool:
        failed_at_s = self._failed_at_s.get(node_id, -_SUSPICION_S)
        return node_id in self.unreachable_ids or time.monotonic() - failed_at_s < _SUSPICION_S


class FileDownload:
    """One download from the first holder that answers. `wire_bytes` counts the bytes received."""

    def __init__(self, context: ProcessContext, reference: FileReference) -> None:
        self.wire_bytes = 0
        self._context = context
        self._reference = reference

    async def fetch_content(self) -> memoryview:
        """A holder that becomes silent is left for the others, and is waited for only if they fail."""
        own_id = self._context.config.node_id if isinstance(self._context.config, NodeConfig) else ""
        holders, silent_holders = sorted(self._reference.holders, key=lambda holder: holder != own_id), set()
        while True:
            holder, first_chunk = await self._fetch_first_chunk(holders)
            transfer = asyncio.create_task(self._fetch_remainder(holder, first_chunk))
            holders.remove(holder)
            try:
                if holders and holder not in silent_holders and await self._detect_silence(holder, transfer):
                    silent_holders.add(holder)
                    holders.append(holder)
                    continue
                content = await transfer
                if await _compute_file_digest(content) != self._reference.digest:
                    raise DraftmarkError(ErrorCode.CORRUPT_DATA, "the content does not match the digest")
                return content
            except DraftmarkError as error:
                logger.warning("fetching model file %s from %s failed: %s", self._reference.digest, holder, error)
            finally:
                if not transfer.done():
                    await cancel_tasks([transfer])

    async def _detect_silence(self, holder: str, transfer: asyncio.Task[memoryview]) -> bool:
        """Return False once `transfer` has ended, or True once `holder` ignores pings. A slow holder answers them."""
        while not (await asyncio.wait([transfer], timeout=PROBE_INTERVAL_S))[0]:
            if self._context.rpc_client.probe_silence(get_node_address(self._context, holder)):
                return True
        return False

    async def _fetch_first_chunk(self, holders: Sequence[str]) -> tuple[str, bytes]:
        # A holder verifies the whole file before it sends the first chunk.
        verify_s = self._reference.size_bytes / 100_000_000
        failures = []

        async def fetch_chunk(holder: str) -> tuple[str, bytes]:
            try:
                return holder, await self._fetch_chunk(holder, 0, 3 + verify_s)
            except DraftmarkError as error:
                failures.append(f"{holder}: {error}")
                raise

        if holders:
            with contextlib.suppress(DraftmarkError):
                return await run_hedged([partial(fetch_chunk, holder) for holder in holders], 0.2 + verify_s)
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"no holder serves model file {self._reference.digest}: {failures}")

    async def _fetch_remainder(self, holder: str, first_chunk: bytes) -> memoryview:
        if self._reference.size_bytes <= CHUNK_BYTES:
            return memoryview(first_chunk)
        content = memoryview(mmap.mmap(-1, self._reference.size_bytes, flags=mmap.MAP_PRIVATE))
        offsets = iter(range(0, len(content), CHUNK_BYTES))

        async def fetch_chunks() -> None:
            for offset in offsets:
                chunk = await self._fetch_chunk(holder, offset, 10) if offset else first_chunk
                if len(chunk) != len(target := content[offset : offset + CHUNK_BYTES]):
                    raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"chunk {offset} has {len(chunk)} bytes")
                target[:] = chunk

        await gather_or_cancel([fetch_chunks() for _ in range(_PARALLEL_CHUNK_COUNT)])
        return content.toreadonly()

    async def _fetch_chunk(self, holder: str, offset: int, timeout_s: float) -> bytes:
        address = get_node_address(self._context, holder)
        request = ChunkRequest(self._reference.digest, offset)
        chunk = await self._context.rpc_client.call(address, READ_MODEL_CHUNK, request, timeout_s)
        self.wire_bytes += len(chunk)
        return chunk


def slice_chunk(content: memoryview, offset: int) -> bytes:
    if offset % CHUNK_BYTES or not 0 <= offset <= len(content):
        message = f"offset {offset} is not a multiple of {CHUNK_BYTES} within {len(content)} bytes"
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
    return bytes(content[offset : offset + CHUNK_BYTES])


def order_holders(
    nodes: Collection[NodeRecord], origin: str, used_host_ids: Collection[str] = (), used_zones: Collection[str] = ()
) -> list[str]:
    """Order `nodes` so that each prefix spans the most zones and hosts, starting with `origin` if it is among them.

    The order is stable for one origin, so that its files, and their readers' connections, stay on few nodes.
    """
    shuffled = sorted(
        nodes, key=lambda node: (node.node_id != origin, xxhash.xxh3_64_intdigest((origin + node.node_id).encode()))
    )
    host_counts = dict.fromkeys(used_host_ids, 1)
    zones, ranks = set(used_zones) - {""}, {}
    for node in shuffled:
        host_counts[node.host_id] = host_counts.get(node.host_id, 0) + 1
        ranks[node.node_id] = (host_counts[node.host_id], node.zone in zones)
        zones |= {node.zone} - {""}
    return sorted(ranks, key=ranks.__getitem__)


class FileDistributor:
    """Stores files on several nodes. New content is served from memory meanwhile, so a slow local disk is harmless."""

    def __init__(self, context: ProcessContext) -> None:
        self.suspects = SuspectNodes()
        self._context = context
        self._offers: dict[asyncio.Task[DraftmarkError | None], tuple[str, memoryview | None]] = {}

    def get_offered_content(self, digest: str) -> memoryview | None:
        return next((content for key, content in self._offers.values() if key == digest and content is not None), None)

    async def store_file(
        self, content: bytes, copy_count: int = TARGET_COPY_COUNT, is_manifest: bool = False
    ) -> FileReference:
        digest = await _compute_file_digest(content)
        source = CopyRequest(digest, len(content), (self._context.node_config.node_id,), is_manifest)
        return await self._create_copies(source, [], memoryview(content), copy_count)

    async def store_locally(self, content: bytes) -> FileReference:
        node_id, digest = self._context.node_config.node_id, await _compute_file_digest(content)
        source = FileReference(digest, len(content), (node_id,))
        if error := await self._start_copy(node_id, source, memoryview(content)):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"node {node_id} did not store model file {digest}: {error}")
        return source

    async def complete_copies(self, reference: FileReference) -> FileReference:
        """Return once enough nodes hold a file whose `holders` are too few."""
        return await self._create_copies(reference, list(reference.holders), None, TARGET_COPY_COUNT)

    async def repair_file(self, reference: FileReference, active_ids: Collection[str]) -> FileReference:
        """Add copies of a file. Of its holders, only one per zone among `active_ids` counts and remains."""
        nodes = self._context.topology.nodes
        holders = [nodes[key] for key in reference.holders if key in active_ids and key in nodes]
        kept = {node.zone or node.host_id: node.node_id for node in holders}
        return await self._create_copies(reference, list(kept.values()), None, TARGET_COPY_COUNT)

    async def _create_copies(
        self, source: FileReference, holders: list[str], content: memoryview | None, copy_count: int
    ) -> FileReference:
        candidates = self._choose_candidates(holders)
        copies: dict[asyncio.Task[DraftmarkError | None], str] = {}
        cause = ""
        while len(holders) < MIN_COPY_COUNT and (candidates or copies):
            while candidates and len(holders) + len(copies) < copy_count:
                node_id = candidates.pop(0)
                copies[self._start_copy(node_id, source, content)] = node_id
            done, _ = await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                node_id = copies.pop(task)
                if (error := task.result()) is None:
                    holders.append(node_id)
                elif DISK_FULL_MESSAGE in error.message:
                    cause = f", and {node_id}'s {DISK_FULL_MESSAGE}"
        if not holders:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"no node stored model file {source.digest}{cause}")
        # Readers try the holders in order, and this node, a merger or the controller, has other work.
        holders.sort(key=lambda node_id: node_id == self._context.node_config.node_id)
        # A copy that is still in progress is listed last; the audit notices if it never completes.
        return FileReference(source.digest, source.size_bytes, (*holders, *copies.values()))

    def _start_copy(
        self, node_id: str, source: FileReference, content: memoryview | None
    ) -> asyncio.Task[DraftmarkError | None]:
        task = asyncio.create_task(self._copy_file(node_id, source))
        self._offers[task] = (source.digest, content)
        task.add_done_callback(self._offers.pop)
        return task

    def _choose_candidates(self, holders: list[str]) -> list[str]:
        nodes = self._context.topology.nodes
        eligible = [node for node in nodes.values() if not node.is_draining and node.node_id not in holders]
        healthy = [node for node in eligible if node.node_id not in self.suspects]
        host_ids = [nodes[holder].host_id for holder in holders]
        origin = self._context.node_config.node_id
        candidates = order_holders(healthy or eligible, origin, host_ids, [nodes[holder].zone for holder in holders])
        healthy_host_ids, missing_count = (
            {*host_ids, *(node.host_id for node in healthy)},
            MIN_COPY_COUNT - len(holders),
        )
        if len(healthy_host_ids) == 1 and len(healthy) >= missing_count:
            # A rolling restart can leave every other host suspected. One gets the copy that nothing waits for.
            remote_nodes = [node for node in eligible if node.host_id not in healthy_host_ids]
            candidates[missing_count:missing_count] = order_holders(remote_nodes, origin)[:1]
        return candidates[:_MAX_CANDIDATE_COUNT]

    async def _copy_file(self, node_id: str, source: FileReference) -> DraftmarkError | None:
        request = CopyRequest(*msgspec.structs.astuple(source))
        try:
            address = get_node_address(self._context, node_id)
            timeout_s = compute_copy_timeout_s(source.size_bytes)
            await self._context.rpc_client.call(address, COPY_MODEL_FILE, request, timeout_s)
        except DraftmarkError as error:
            logger.warning("storing model file %s on %s failed: %s", source.digest, node_id, error)
            self.suspects.add(node_id)
            return error
        return None
