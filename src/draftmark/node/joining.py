"""A node's first contact with the coordinator. If that has lost its data, the node offers its own for a rebuild."""

import logging
import sqlite3
import uuid
from contextlib import closing, suppress

from draftmark.config import NodeConfig
from draftmark.coordinator.base import INCARNATION_KEY, Coordinator, Entry, Snapshot
from draftmark.coordinator.database import EntryDatabase
from draftmark.coordinator.incarnations import wait_for_incarnation
from draftmark.coordinator.inventory import READ_COPY, READ_INVENTORY, WAITING_NODES_PREFIX, NodeInventory
from draftmark.coordinator.records import NodeRecord, encode_record
from draftmark.errors import DraftmarkError
from draftmark.node.coordinator_copy import read_shard_records
from draftmark.node.data_directory import DataDirectory
from draftmark.rpc import Empty, RpcServer, format_address
from draftmark.storage.commands import CloseTick, decode_entry
from draftmark.storage.files import run_disk_io
from draftmark.storage.manifest import MANIFEST_NAME, read_manifest
from draftmark.storage.wal_segment import recover_segments

logger = logging.getLogger(__name__)

_MAX_TICK_ENTRY_BYTES = 64
_COPY_PAGE_KEY_COUNT = 64


async def create_or_join_cluster(coordinator: Coordinator) -> bytes:
    """Return the incarnation. An empty coordinator gets a new cluster, unless other nodes wait for its rebuild."""

    async def create_cluster() -> None:
        if not await coordinator.list_keys(WAITING_NODES_PREFIX):
            await coordinator.commit_transaction({INCARNATION_KEY: 0}, {INCARNATION_KEY: uuid.uuid4().hex.encode()})

    return await wait_for_incarnation(coordinator, create_cluster)


async def join_cluster(config: NodeConfig, directory: DataDirectory, coordinator: Coordinator) -> bytes:
    """Like `create_or_join_cluster`, but a node that has been in a cluster waits for an empty coordinator's rebuild."""
    if (identity := directory.read_identity()) is None:
        return await create_or_join_cluster(coordinator)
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

    try:
        return await wait_for_incarnation(coordinator, offer_inventory)
    finally:
        await server.close()


def _register_methods(server: RpcServer, inventory: NodeInventory, copy: Snapshot) -> None:
    entries = sorted(copy.items())

    async def get_inventory(_: Empty) -> NodeInventory:
        return inventory

    async def get_entries(start: int) -> dict[str, Entry]:
        return dict(entries[start : start + _COPY_PAGE_KEY_COUNT])

    server.register(READ_INVENTORY, get_inventory)
    server.register(READ_COPY, get_entries)


def _read_inventory(directory: DataDirectory, cluster_id: str) -> tuple[NodeInventory, Snapshot]:
    shard_records, copy = read_shard_records(directory.shard_records_path), Snapshot()
    is_intact = shard_records is not None or not directory.list_shard_ids()
    if directory.coordinator_copy_path.exists():
        try:
            with closing(EntryDatabase(directory.coordinator_copy_path)) as database:
                copy = database.read_snapshot()
        except (DraftmarkError, sqlite3.Error) as error:
            logger.error("the copy of the coordinator's records is unreadable: %s", error)
        is_intact &= bool(copy)
    incarnation = copy[INCARNATION_KEY].value if copy else b""
    max_tick = _read_max_tick(directory)
    return NodeInventory(cluster_id, shard_records, max_tick, incarnation, copy.revision, is_intact), copy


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
