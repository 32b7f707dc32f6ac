"""Checks that each published file has enough copies, repairs it if not, and tells nodes which files to keep."""

import asyncio
import itertools
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Collection

import msgspec

from draftmark.concurrency.tasks import cancel_tasks, gather_or_cancel
from draftmark.controller.liveness import LivenessMonitor
from draftmark.controller.unloadable_models import UnloadableModels
from draftmark.controller.view import ViewManifest
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.storage.model_files import FileReference
from draftmark.storage.model_transfer import (
    MIN_COPY_COUNT,
    RETAIN_MODEL_FILES,
    TARGET_COPY_COUNT,
    FileDistributor,
    RetainRequest,
    get_node_address,
)

logger = logging.getLogger(__name__)

AUDIT_INTERVAL_S = 3.0
ABSENCE_TIMEOUT_S = 30.0  # The copies on a node that has not listed its files for this long are replaced.
_ROUNDS_PER_FULL_AUDIT = 20
_MAX_PARALLEL_REPAIR_COUNT = 4
_MAX_QUEUED_REPAIR_COUNT = 512


class FileAuditor:
    def __init__(self, context: ProcessContext, distributor: FileDistributor, liveness: LivenessMonitor) -> None:
        self._context = context
        self._distributor = distributor
        self._liveness = liveness
        self._repair_slots = asyncio.Semaphore(_MAX_PARALLEL_REPAIR_COUNT)
        self._unreachable_since_s: dict[str, float] = {}
        self._repairs: dict[str, asyncio.Task[None]] = {}
        self._changes: dict[str, FileReference] = {}
        self._unloadable_models = UnloadableModels()
        self._discarded_digests: set[str] = set()

    def discard_files(self, manifest: ViewManifest, digests: Collection[str]) -> bool:
        """Treat the unloadable `digests` as lost, so gateways that have loaded them answer during their rebuild.

        Return whether there are new changes.
        """
        files = self._unloadable_models.choose_discarded_files(manifest, digests, time.monotonic())
        for file in files:
            logger.error("a gateway cannot load a model with the file %s; rebuilding it from rows", file.digest)
            self._discarded_digests.add(file.digest)
            self._changes[file.digest] = msgspec.structs.replace(file, holders=())
        return bool(files)

    def take_changes(self) -> dict[str, FileReference]:
        """Return, by digest, the references whose holders changed since the last call."""
        changes, self._changes = self._changes, {}
        return changes

    async def run_audits(self, list_files: Callable[[], list[FileReference]]) -> None:
        try:
            for round_index in itertools.count():
                files = list_files()
                self._discarded_digests &= {file.digest for file in files}
                await self._audit_files(files, includes_all_nodes=round_index % _ROUNDS_PER_FULL_AUDIT == 0)
                await asyncio.sleep(AUDIT_INTERVAL_S)
        finally:
            await cancel_tasks(self._repairs.values())

    async def has_copy(self, file: FileReference) -> bool:
        return bool((await self._find_copies([file], includes_all_nodes=False, is_exhaustive=False))[file.digest])

    async def _find_copies(
        self, files: Collection[FileReference], includes_all_nodes: bool, is_exhaustive: bool
    ) -> dict[str, list[str]]:
        """Return by digest the nodes that have each file, or that should have it and are not known to be down."""
        nodes = self._context.topology.nodes
        expected: dict[str, set[str]] = defaultdict(set, {node_id: set() for node_id in nodes if includes_all_nodes})
        for file in files:
            for node_id in file.holders or nodes:
                expected[node_id].add(file.digest)
        inventories = await gather_or_cancel(
            [self._read_inventory(*entry, is_exhaustive) for entry in expected.items()]
        )
        copies = defaultdict(list)
        for node_id, digests in zip(expected, inventories, strict=True):
            for digest in digests:
                copies[digest].append(node_id)
        return copies

    async def _read_inventory(self, node_id: str, expected_digests: set[str], is_exhaustive: bool) -> Collection[str]:
        try:
            address = get_node_address(self._context, node_id)
            request = RetainRequest(frozenset(expected_digests), is_exhaustive)
            digests = await self._context.rpc_client.call(address, RETAIN_MODEL_FILES, request, AUDIT_INTERVAL_S)
        except DraftmarkError:
            self._unreachable_since_s.setdefault(node_id, time.monotonic())
            is_down = node_id in self._liveness.list_failed_nodes(ABSENCE_TIMEOUT_S)
            return () if is_down or node_id not in self._context.topology.nodes else expected_digests
        self._unreachable_since_s.pop(node_id, None)
        return digests

    async def _audit_files(self, files: list[FileReference], includes_all_nodes: bool) -> None:
        copies = await self._find_copies(files, includes_all_nodes, is_exhaustive=True)
        nodes = self._context.topology.nodes
        active_ids = {node.node_id for node in nodes.values() if not node.is_draining}
        reachable_ids = active_ids - self._unreachable_since_s.keys()
        min_node_count = min(MIN_COPY_COUNT, len(reachable_ids))
        min_host_count = min(MIN_COPY_COUNT, len({nodes[node_id].host_id for node_id in reachable_ids}))
        zones = {node_id: node.zone or node.host_id for node_id, node in nodes.items()}
        min_zone_count = min(MIN_COPY_COUNT, len({zones[node_id] for node_id in reachable_ids}))
        now_s = time.monotonic()
        active_ids -= {key for key, since_s in self._unreachable_since_s.items() if now_s - since_s > ABSENCE_TIMEOUT_S}

        def has_enough_copies(holders: Collection[str]) -> bool:
            host_ids = [nodes[node_id].host_id for node_id in active_ids.intersection(holders)]
            has_zones = len({zones[node_id] for node_id in active_ids.intersection(holders)}) >= min_zone_count
            return has_zones and len(host_ids) >= min_node_count and len(set(host_ids)) >= min_host_count

        for file in files:
            if file.digest in self._discarded_digests and (not file.holders or file.digest in self._changes):
                continue
            holders = [
                node_id for node_id in copies[file.digest] if file.holders or node_id not in self._unreachable_since_s
            ]
            holders.sort(key=lambda node_id: node_id not in active_ids)
            found = msgspec.structs.replace(file, holders=tuple(holders[:TARGET_COPY_COUNT]))
            if not holders:
                if file.holders:
                    logger.error("every copy of model file %s is lost; rebuilding it from rows", file.digest)
                    self._changes[file.digest] = found
            elif has_enough_copies(set(holders).intersection(file.holders)):
                continue
            elif has_enough_copies(found.holders):
                self._changes[file.digest] = found
            elif file.digest not in self._repairs and len(self._repairs) < _MAX_QUEUED_REPAIR_COUNT:
                self._repairs[file.digest] = asyncio.create_task(self._repair_file(found, active_ids))

    async def _repair_file(self, file: FileReference, active_ids: set[str]) -> None:
        try:
            async with self._repair_slots:
                self._changes[file.digest] = await self._distributor.repair_file(file, active_ids)
        except DraftmarkError as error:
            logger.warning("repairing model file %s failed: %s", file.digest, error)
        finally:
            del self._repairs[file.digest]
