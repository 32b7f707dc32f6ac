"""A process's cached copy of the nodes, shards, epochs, tables, controller and settings."""

import asyncio
import logging
import random
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import restart_on_failure, wait_for_result
from draftmark.coordinator import records
from draftmark.coordinator.base import Coordinator, Snapshot, VersionedValue
from draftmark.coordinator.records import ClusterSettings, ControllerRecord, EpochRecord, NodeRecord, ShardRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.formats import FORMAT_VERSION, activate_formats

logger = logging.getLogger(__name__)

_WATCH_WAIT_TIMEOUT_S = 1.0
_WATCH_WAIT_S_PER_KEY = 1e-3  # A refresh scans every key, and those of many writers would overload etcd.
_MAX_START_BACKOFF_S = 5.0
_RELAY_RETRY_DELAY_S = 30.0


class Topology:
    """Always holds the records of one coordinator revision, which never decreases.

    The dictionaries are updated in place, so copy one before iterating over it across an `await`.
    """

    def __init__(
        self, coordinator: Coordinator, watch_relay: Callable[[Snapshot], AsyncIterator[Snapshot]] | None = None
    ) -> None:
        """Changes come from `watch_relay` if it is given, and from the coordinator while that fails."""
        self.nodes: dict[str, NodeRecord] = {}
        self.shards: dict[int, ShardRecord] = {}
        self.epochs: dict[int, EpochRecord] = {}
        self.tables: dict[str, TableSchema] = {}
        self.controller: ControllerRecord | None = None
        self.settings = ClusterSettings()
        self.node_change_count = 0
        self._coordinator = coordinator
        self._nodes_by_address: dict[str, NodeRecord] | None = None
        self._watch_relay = watch_relay
        self.snapshot = Snapshot()
        self._last_read = Snapshot()  # It owes nothing to the watch, which can lose an event.
        self._listeners: list[Callable[[], object]] = []
        self._watch_task: asyncio.Task[None] | None = None
        self._has_advanced = asyncio.Event()
        self._is_refused = asyncio.Event()
        self._refresh_lock = asyncio.Lock()
        self._started_refresh_count = 0
        self._last_refresh: tuple[int, DraftmarkError | None] = (0, None)
        self._collections: list[tuple[str, dict[Any, Any], Callable[[str], object], type]] = [
            (records.NODES_PREFIX, self.nodes, str, NodeRecord),
            (records.SHARDS_PREFIX, self.shards, int, ShardRecord),
            (records.EPOCHS_PREFIX, self.epochs, int, EpochRecord),
            (records.TABLES_PREFIX, self.tables, str, TableSchema),
        ]

    @property
    def revision(self) -> int:
        return self.snapshot.revision

    async def start(self) -> None:
        """Load the records, waiting for the coordinator if it is unavailable, then follow changes."""
        backoff_s = 0.2
        while True:
            try:
                await self.refresh()
                break
            except DraftmarkError as error:
                if not error.retryable:
                    raise
                logger.warning("waiting for the coordinator: %s", error)
                await asyncio.sleep(random.uniform(0, backoff_s))
                backoff_s = min(1.5 * backoff_s, _MAX_START_BACKOFF_S)
        self.check_refusal()
        self._watch_task = asyncio.create_task(restart_on_failure(self._follow_changes))

    async def close(self) -> None:
        if self._watch_task is not None:
            self._watch_task.cancel()
            await asyncio.gather(self._watch_task, return_exceptions=True)

    async def watch_refusal(self) -> None:
        """Raise once any process has refused the coordinator, or has upgraded it to a later format version."""
        await self._is_refused.wait()
        self.check_refusal()

    async def refresh(self) -> None:
        """Include every write committed before this call. Concurrent callers share one incremental read."""
        required_number = self._started_refresh_count + 1
        async with self._refresh_lock:
            if self._last_refresh[0] < required_number:
                self._started_refresh_count += 1
                try:
                    await self._read_changes()
                    self._last_refresh = (self._started_refresh_count, None)
                except DraftmarkError as error:
                    self._last_refresh = (self._started_refresh_count, error)
            if (failure := self._last_refresh[1]) is not None:
                raise DraftmarkError(failure.code, failure.message)

    async def commit_transaction(self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]) -> int | None:
        """Commit changes to mirrored keys, and return once the cache shows them or what they conflicted with.

        The watch usually delivers that. A refresh would make etcd scan every mirrored key.
        """
        revision = await self._coordinator.commit_transaction(expected, writes)

        def is_current() -> bool:
            if revision is None:
                return any(self.get_revision(key) != expected[key] for key in expected)
            return self.snapshot.revision >= revision

        timeout_s = _WATCH_WAIT_TIMEOUT_S + _WATCH_WAIT_S_PER_KEY * len(self.snapshot) * random.uniform(1, 2)
        try:
            async with asyncio.timeout(timeout_s):
                while not is_current():
                    self._has_advanced.clear()
                    await self._has_advanced.wait()
        except TimeoutError:
            await self.refresh()
        return revision

    def add_listener(self, callback: Callable[[], object]) -> None:
        """Call `callback()` on the event loop after every change."""
        self._listeners.append(callback)

    def remove_listener(self, callback: Callable[[], object]) -> None:
        self._listeners.remove(callback)

    def find_node(self, address: str) -> NodeRecord | None:
        if self._nodes_by_address is None:
            self._nodes_by_address = {node.address: node for node in self.nodes.values()}
        return self._nodes_by_address.get(address)

    def count_hosts(self) -> int:
        return len({node.host_id for node in self.nodes.values()})

    def get_entry(self, key: str) -> VersionedValue | None:
        return self.snapshot.get(key)

    def get_revision(self, key: str) -> int:
        """Return the revision of the cached record at `key` (0 if absent), for a compare-and-swap."""
        entry = self.snapshot.get(key)
        return entry.revision if entry else 0

    def check_refusal(self) -> None:
        records.require_known_version(self.settings.format_version)
        if entry := self.snapshot.get(records.REFUSAL_KEY):
            raise DraftmarkError(ErrorCode.CORRUPT_DATA, entry.value.decode())

    async def _follow_changes(self) -> None:
        while self._watch_relay is not None:
            try:
                await self._follow_watch(self._watch_relay)
            except DraftmarkError as error:
                logger.warning("watching the coordinator directly, because the topology relay failed: %s", error)
            with suppress(TimeoutError):
                await wait_for_result(self._follow_coordinator(), _RELAY_RETRY_DELAY_S)
        await self._follow_coordinator()

    async def _follow_coordinator(self) -> None:
        await self._follow_watch(partial(self._coordinator.watch_prefix, records.TOPOLOGY_PREFIX))

    async def _follow_watch(self, watch: Callable[[Snapshot], AsyncIterator[Snapshot]]) -> None:
        """Apply only the differences between its snapshots, so that an event which it lost undoes no read."""
        previous = self.snapshot
        async for snapshot in watch(previous):
            if snapshot.revision >= self.snapshot.revision:
                self._apply_changes(snapshot.list_changes(previous), snapshot.revision)
                previous = snapshot

    async def _read_changes(self) -> None:
        """The watch may overtake the read. A key that only the read has was then either deleted since, or lost."""
        absent_keys: set[str] = set()
        while True:
            read = self._last_read = await self._coordinator.read_prefix(records.TOPOLOGY_PREFIX, self._last_read)
            earlier_absent_keys, absent_keys = absent_keys, read.keys() - self.snapshot.keys()
            if read.revision >= self.snapshot.revision or absent_keys <= earlier_absent_keys:
                return self._apply_changes(read.list_changes(self.snapshot), read.revision)

    def _apply_changes(self, changes: Mapping[str, VersionedValue | None], revision: int) -> None:
        """`changes` are as of `revision`. Those that the cache already has, or has later ones for, are skipped."""
        changes = {
            key: entry
            for key, entry in changes.items()
            if (self.get_revision(key) < entry.revision if entry else 0 < self.get_revision(key) <= revision)
        }
        self.snapshot = self.snapshot.apply_changes(changes, max(revision, self.snapshot.revision))
        self._has_advanced.set()
        for key, entry in changes.items():
            try:
                self._apply_entry(key, entry)
            except DraftmarkError as error:
                logger.error("ignoring key %s: %s", key, error)
        for callback in self._listeners if changes else ():
            try:
                callback()
            except Exception:
                logger.exception("topology listener failed")

    def _apply_entry(self, key: str, entry: VersionedValue | None) -> None:
        if key == records.CONTROLLER_KEY:
            self.controller = records.decode_record(entry.value, ControllerRecord) if entry else None
        elif key == records.SETTINGS_KEY:
            self.settings = records.decode_settings(entry.value) if entry else ClusterSettings()
            activate_formats(self.settings.format_version)
            if self.settings.format_version > FORMAT_VERSION:
                self._is_refused.set()
        elif key == records.REFUSAL_KEY:
            self._is_refused.set()
        elif key.startswith(records.NODES_PREFIX):
            self._nodes_by_address = None
            self.node_change_count += 1
        for prefix, collection, parse_id, record_type in self._collections:
            if key.startswith(prefix):
                record_id = parse_id(key.removeprefix(prefix))
                if entry is None:
                    collection.pop(record_id, None)
                else:
                    collection[record_id] = records.decode_record(entry.value, record_type)
