"""Keeps two processes, such as a replaced machine and its replacement, from acting as the same node.

Each process registers before it opens its replicas, and its peers ignore every earlier registration of that node id.
A primary learns of a replacement from its first message, and so before it has caught it up. A candidate has read all
registrations that precede its epoch, and a process that registers later refuses earlier epochs by itself.
A process that holds the very lock of the registered one has proof of its end, and so may inherit its registration.

Before a process acknowledges an entry, it writes a new activation to its directory and then to its record. So a
directory with an earlier activation is known to be old, and its replicas count as damaged until they have caught up.
An activation is a committed registration or the revision of the process's own write, so no other process has it.
The record keeps the earlier activation for each shard that has not needed the later directory.
"""

import asyncio
import logging
from typing import Any

import msgspec
from msgspec.structs import replace

from draftmark.coordinator.context import ProcessContext, write_node_record
from draftmark.coordinator.records import NO_REGISTRATION, Registration, encode_record, get_node_key
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.data_directory import DataDirectory
from draftmark.replication.override import list_sources
from draftmark.storage.files import run_disk_io, write_file_atomically

logger = logging.getLogger(__name__)

_ACTIVATION_NAME = "activation.json"
_PROBE_TIMEOUT_S = 3.0
_RETRY_DELAY_S = 0.5


class RegistrationFence:
    """The latest registration of each node, from the topology or from messages, whichever shows it first."""

    def __init__(self, context: ProcessContext) -> None:
        self._context = context
        self._latest: dict[str, Registration] = {}

    def observe_registration(self, node_id: str, registration: Registration = NO_REGISTRATION) -> Registration:
        """Return the latest registration of `node_id`."""
        if node := self._context.topology.nodes.get(node_id):
            registration = max(registration, node.registration)
        latest = self._latest[node_id] = max(registration, self._latest.get(node_id, NO_REGISTRATION))
        return latest

    def check_own_registration(self, observed: Registration = NO_REGISTRATION) -> None:
        """Raise if this process has been replaced. `observed` is the latest registration that a peer knows of."""
        node_id = self._context.process_name
        if self.observe_registration(node_id, observed) > self._context.registration:
            raise DraftmarkError(ErrorCode.ALREADY_EXISTS, f"another process has registered as {node_id}")


class Activator:
    """An old or empty directory is activated on demand, shard by shard. So a start without the disk outdates only
    the replicas for which it may have acknowledged entries."""

    def __init__(
        self, context: ProcessContext, directory: DataDirectory, is_active: bool, is_inherited: bool, rebuild_count: int
    ) -> None:
        self._context = context
        self._directory = directory
        self._is_active = is_active
        self._is_inherited = is_inherited
        self._rebuild_count = rebuild_count
        self._inactive_ids = set(dict(context.topology.nodes[context.process_name].shard_activations))
        self._requested_ids: set[int] = set()
        self._is_requested = asyncio.Event()

    def request_activation(self, shard_id: int) -> bool:
        """Return whether the shard's replica may acknowledge entries."""
        if self._is_active and shard_id not in self._inactive_ids:
            return True
        self._requested_ids.add(shard_id)
        self._is_requested.set()
        return False

    async def activate_on_request(self) -> None:
        context, topology, node_id = self._context, self._context.topology, self._context.process_name
        # A process that inherited its registration outdates earlier copies of its directory once etcd has space.
        if self._is_inherited and (
            revision := await _update_record(context, node_id, context.registration, is_forced=True)
        ):
            await _activate_directory(context, self._directory, (self._rebuild_count, revision))
        while await self._is_requested.wait() and (node := topology.nodes.get(node_id)):
            self._is_requested.clear()
            changes: dict[str, Any] = {}
            if not self._is_active:
                await _write_activation(self._directory, context.registration)
                changes["activation"], self._inactive_ids = context.registration, set(topology.epochs)
            voted_ids = {key for key, epoch in topology.epochs.items() if node_id in list_sources(epoch)}
            inactive_ids = (self._inactive_ids & voted_ids) - self._requested_ids
            changes["shard_activations"] = tuple((key, node.get_activation(key)) for key in sorted(inactive_ids))
            await _update_record(context, node_id, context.registration, **changes)
            self._is_active, self._inactive_ids = True, inactive_ids


def is_directory_current(context: ProcessContext, directory: DataDirectory) -> bool:
    """Return False if this node may have acknowledged entries from another directory, or a later state of this one."""
    node = context.topology.nodes.get(context.process_name)
    return node is None or _read_activation(directory) >= node.activation


def _read_activation(directory: DataDirectory) -> Registration:
    try:
        return msgspec.json.decode((directory.path / _ACTIVATION_NAME).read_bytes(), type=Registration)
    except (FileNotFoundError, ValueError):
        return NO_REGISTRATION


async def _write_activation(directory: DataDirectory, activation: Registration) -> None:
    await run_disk_io(write_file_atomically, directory.path / _ACTIVATION_NAME, encode_record(activation))


async def _activate_directory(context: ProcessContext, directory: DataDirectory, activation: Registration) -> None:
    await _write_activation(directory, activation)
    await _update_record(context, context.process_name, context.registration, activation=activation)


async def register_directory(
    context: ProcessContext, directory: DataDirectory, rebuild_count: int, is_empty: bool
) -> Activator:
    """Register this process. A directory that has been replaced is refused while its replacement runs."""
    existing, path = context.topology.nodes.get(context.process_name), directory.path / "registration.json"
    if existing and existing.registration != NO_REGISTRATION and not is_empty:
        is_replaced = not path.exists() or path.read_bytes() != encode_record(existing.registration)
        if is_replaced and await probe_registered_process(context, existing.node_id):
            raise DraftmarkError(
                ErrorCode.ALREADY_EXISTS,
                f"data_directory {directory.path} has been replaced by the process that runs as {existing.node_id} at "
                f"{existing.address}; to use this directory again, stop that process first",
            )
    if not (is_current := is_directory_current(context, directory) and not (is_empty and existing)):
        await run_disk_io(directory.mark_unverified)
    lock_id, owner_path = directory.identify_lock(), directory.path / "owner.json"
    inherited = existing.registration if existing and is_current else None
    if not owner_path.exists() or owner_path.read_bytes() != encode_record((lock_id, inherited)):
        inherited = None
    await write_node_record(context, rebuild_count, inherited)
    is_current = is_current and is_directory_current(context, directory)  # No earlier process can activate any more.
    if not is_current:
        node, stored = context.topology.nodes[context.process_name], _read_activation(directory)
        shard_ids = [key for key in directory.list_shard_ids() if stored < node.get_activation(key)]
        logger.warning("data_directory %s is empty or old; it is outdated for shards %s", directory.path, shard_ids)
        for shard_id in shard_ids:
            await run_disk_io(directory.get_replica_directory(shard_id).mark_damaged)
    await run_disk_io(write_file_atomically, path, encode_record(context.registration))
    is_inherited = context.registration == inherited
    if is_current and not is_inherited:
        await _activate_directory(context, directory, context.registration)
    await run_disk_io(write_file_atomically, owner_path, encode_record((lock_id, context.registration)))
    return Activator(context, directory, is_current, is_inherited, rebuild_count)


async def answer_probes(context: ProcessContext) -> None:
    has_changed = asyncio.Event()
    context.topology.add_listener(has_changed.set)
    while True:
        has_changed.clear()
        await _update_record(context, context.process_name, context.registration, is_probed=False)
        await has_changed.wait()


async def probe_registered_process(context: ProcessContext, node_id: str) -> bool:
    """Return whether it runs. The probe goes through the coordinator, because its address may not reach it."""
    nodes = context.topology.nodes
    await _update_record(context, node_id, nodes[node_id].registration, is_probed=True)
    await asyncio.sleep(_PROBE_TIMEOUT_S)
    return node_id in nodes and not nodes[node_id].is_probed


async def _update_record(
    context: ProcessContext, node_id: str, registration: Registration, is_forced: bool = False, **changes: Any
) -> int:
    """Return the revision of the write, or 0 without one. With `is_forced`, an unchanged record is written too."""
    topology, key = context.topology, get_node_key(node_id)
    while (node := topology.nodes.get(node_id)) and node.registration == registration:
        if (record := replace(node, **changes)) == node and not is_forced:
            break
        try:
            expected = {key: topology.get_revision(key)}
            if revision := await topology.commit_transaction(expected, {key: encode_record(record)}):
                return revision
        except DraftmarkError as error:
            if not error.retryable:
                raise
            logger.warning("retrying the write of key %s: %s", key, error)
            await asyncio.sleep(_RETRY_DELAY_S)
    return 0
