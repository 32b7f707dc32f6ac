"""A node's first contact with the coordinator. If that has lost its data, the node offers its own for a rebuild."""

import asyncio
import logging
import uuid
from collections.abc import Awaitable, Callable
from contextlib import suppress

from draftmark.coordinator.base import INCARNATION_KEY, Coordinator, Snapshot, VersionedValue
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.incarnations import (
    commit_upgrade,
    parse_format_version,
    parse_incarnation,
    refuse_coordinator,
    wait_for_incarnation,
)
from draftmark.coordinator.inventory import (
    COPY_REVISIONS_PREFIX,
    READ_COPY,
    READ_INVENTORY,
    WAITING_NODES_PREFIX,
    NodeInventory,
    ShardRecords,
)
from draftmark.coordinator.records import (
    NODES_PREFIX,
    TICK_KEY,
    NodeRecord,
    encode_record,
    get_node_key,
)
from draftmark.coordinator.versions import require_stopped_cluster
from draftmark.errors import DraftmarkError
from draftmark.node.coordinator_copy import (
    NODE_RECORDS_NAME,
    VIEW_RECORD_NAME,
    read_shard_records,
    read_versioned_copy,
    require_copy_history,
    require_copy_revision,
)
from draftmark.node.data_directory import DataDirectory
from draftmark.process.config import NodeConfig
from draftmark.process.formats import FORMAT_VERSION
from draftmark.replication.earlier_overrides import record_earlier_overrides
from draftmark.rpc import Empty, RpcServer, format_address
from draftmark.storage.commands import CloseTick, decode_entry
from draftmark.storage.files import run_disk_io
from draftmark.storage.manifest import MANIFEST_NAME, read_manifest
from draftmark.storage.wal_segment import recover_segments

logger = logging.getLogger(__name__)

_MAX_TICK_ENTRY_BYTES = 64
_COPY_PAGE_KEY_COUNT = 64
_RETRY_DELAY_S = 0.5


async def create_or_join_cluster(
    coordinator: Coordinator,
    empty_node_id: str = "",
    upgrade: Callable[[VersionedValue], Awaitable[None]] | None = None,
) -> bytes:
    """Return the incarnation. An empty coordinator gets a new cluster, unless other nodes wait for its rebuild."""

    async def create_cluster(incarnation: VersionedValue | None) -> None:
        if incarnation:
            return await upgrade(incarnation) if upgrade else None
        keys = await coordinator.list_keys(WAITING_NODES_PREFIX)
        if (own_key := WAITING_NODES_PREFIX + empty_node_id) in keys:  # The data that it offered has been erased.
            await coordinator.commit_transaction({}, {own_key: None})
        elif keys:
            logger.warning(
                "%s has offered the data of an earlier cluster; run `draftmark cluster rebuild-coordinator`, or to "
                "create a new cluster, erase the coordinator after every node",
                keys[0].removeprefix(WAITING_NODES_PREFIX),
            )
        else:
            await commit_upgrade(coordinator, VersionedValue(uuid.uuid4().hex.encode(), 0))

    return await wait_for_incarnation(coordinator, create_cluster)


async def join_cluster(config: NodeConfig, directory: DataDirectory, coordinator: Coordinator) -> bytes:
    """Like `create_or_join_cluster`, but a node that has been in a cluster waits for an empty coordinator's rebuild."""

    async def upgrade_cluster(incarnation: VersionedValue) -> None:
        heartbeat_revision = await require_stopped_cluster(config, coordinator, incarnation)
        await record_earlier_overrides(coordinator, incarnation)
        await commit_upgrade(coordinator, incarnation, heartbeat_revision)

    if (identity := directory.read_identity()) is None:
        return await create_or_join_cluster(coordinator, config.node_id, upgrade_cluster)
    server, key, record = RpcServer(config.secret, config.tls), WAITING_NODES_PREFIX + config.node_id, b""

    async def offer_inventory() -> None:
        nonlocal record
        if not record:
            logger.error("the coordinator has lost this cluster's data; run `draftmark cluster rebuild-coordinator`")
            _register_methods(server, *await run_disk_io(_read_inventory, directory, identity.cluster_id))
            address = format_address(config.advertise_host, await server.start(config.listen_host, config.port))
            record = encode_record(NodeRecord(config.node_id, config.host_id, address, zone=config.zone))
        if (entry := await coordinator.read_entry(key)) is None or entry.value != record:
            await coordinator.commit_transaction({INCARNATION_KEY: 0}, {key: record})

    async def prepare_coordinator(incarnation: VersionedValue | None) -> None:
        if incarnation is None:
            await offer_inventory()
        else:
            await run_disk_io(directory.verify_identity, parse_incarnation(incarnation.value)[0], config.node_id)
            await upgrade_cluster(incarnation)

    try:
        return await wait_for_incarnation(coordinator, prepare_coordinator)
    finally:
        await server.close()


async def verify_coordinator(context: ProcessContext, directory: DataDirectory) -> None:
    """Refuse a coordinator that lacks a write of which `directory` has evidence. Call it before any file changes."""
    copy, is_recorded = await run_disk_io(read_versioned_copy, directory.coordinator_copy_path)
    paths = (directory.shard_records_path, directory.path / NODE_RECORDS_NAME)
    files = [records for path in paths if (records := await run_disk_io(read_shard_records, path))]
    while True:
        try:
            return await _compare_with_coordinator(context, copy, is_recorded, files)
        except DraftmarkError as error:
            if not error.retryable:
                raise
            logger.warning("waiting for the coordinator: %s", error)
            await asyncio.sleep(_RETRY_DELAY_S)
        with suppress(DraftmarkError):
            await context.topology.refresh()


async def _compare_with_coordinator(
    context: ProcessContext, copy: Snapshot, is_recorded: bool, files: list[ShardRecords]
) -> None:
    coordinator, node_id = context.coordinator, context.process_name
    if (incarnation := await coordinator.read_entry(INCARNATION_KEY)) is None:
        return
    cluster_id, rebuild_count = current = parse_incarnation(incarnation.value)
    if copy:
        copy_incarnation = copy[INCARNATION_KEY].value
        files = [*files, ShardRecords(copy_incarnation, {key: copy[key] for key in copy.keys() & {TICK_KEY}})]
        is_own_copy = get_node_key(node_id) in copy  # A renamed directory may have lost its identity.
        if (
            is_own_copy
            and parse_incarnation(copy_incarnation) == current
            and parse_format_version(copy_incarnation) > 1
        ):
            if is_recorded:
                entry = await coordinator.read_entry(COPY_REVISIONS_PREFIX + node_id)
                await require_copy_revision(context, entry, copy.revision)
            else:  # The node ran version 0.3.0 until after another had upgraded the cluster.
                await require_copy_history(context, copy)
    tick = await coordinator.read_entry(TICK_KEY)
    for records in files:
        stored = parse_incarnation(records.incarnation)
        if stored[0] == cluster_id and stored[1] > rebuild_count:
            await refuse_coordinator(coordinator, f"{node_id} has used a coordinator that was rebuilt later")
        for key, (_, revision) in records.entries.items() if stored == current else ():
            entry = tick if key == TICK_KEY else context.topology.get_entry(key)
            if entry.revision < revision if entry else not key.startswith(NODES_PREFIX):  # Only nodes are deleted.
                evidence = f"{node_id} has revision {revision} of key {key!r}"
                await refuse_coordinator(coordinator, evidence, {key: entry.revision if entry else 0})


def _register_methods(server: RpcServer, inventory: NodeInventory, copy: Snapshot) -> None:
    entries = sorted(copy.items())

    async def get_inventory(_: Empty) -> NodeInventory:
        return inventory

    async def get_entries(start: int) -> dict[str, VersionedValue]:
        return dict(entries[start : start + _COPY_PAGE_KEY_COUNT])

    server.register(READ_INVENTORY, get_inventory)
    server.register(READ_COPY, get_entries)


def _read_inventory(directory: DataDirectory, cluster_id: str) -> tuple[NodeInventory, Snapshot]:
    paths = (directory.shard_records_path, directory.path / NODE_RECORDS_NAME, directory.path / VIEW_RECORD_NAME)
    shard_records, node_records, view_record = map(read_shard_records, paths)
    copy, has_checksum = read_versioned_copy(directory.coordinator_copy_path)
    is_intact = (
        (shard_records is not None or not directory.list_shard_ids())
        and (view_record is not None or not paths[-1].exists())
        and (bool(copy) or not directory.coordinator_copy_path.exists())
    )
    incarnation = copy[INCARNATION_KEY].value if copy else b""
    max_tick = _read_max_tick(directory)
    inventory = NodeInventory(
        cluster_id,
        shard_records,
        max_tick,
        incarnation,
        copy.revision,
        is_intact,
        node_records,
        view_record,
        has_checksum,
        FORMAT_VERSION,
    )
    return inventory, copy


def _read_max_tick(directory: DataDirectory) -> int:
    """Return the last tick that a replica has closed. Other replicas cover damaged files."""
    ticks = [0]
    for shard_id in directory.list_shard_ids():
        with suppress(DraftmarkError, FileNotFoundError):
            path = directory.get_replica_directory(shard_id).store_path / MANIFEST_NAME
            ticks.append(read_manifest(path, shard_id).state.closed_tick)
    for record in recover_segments(directory.wal_path, directory.mark_replicas_damaged)[1]:
        if 0 < record.size_bytes <= _MAX_TICK_ENTRY_BYTES:
            ticks += [command.tick for command in decode_entry(record.read()) if isinstance(command, CloseTick)]
    return max(ticks)
