"""Finds running nodes of a format version that cannot run beside this one. See journal/version-check.md."""

import asyncio
import heapq
import random

from draftmark.coordinator import records
from draftmark.coordinator.base import ABSENT_ENTRY, INCARNATION_KEY, Coordinator, VersionedValue
from draftmark.coordinator.context import PING_NODE
from draftmark.coordinator.incarnations import parse_format_version
from draftmark.coordinator.records import NodeRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import ProcessConfig
from draftmark.process.formats import FORMAT_VERSION
from draftmark.rpc import Empty, RpcClient
from draftmark.rpc.frames import VERSION_MISMATCH
from draftmark.rpc.method import parse_address

PROBE_TIMEOUT_S = 2.5  # Over two of the longest intervals between a controller's heartbeats.
_MAX_PROBE_COUNT = 64  # Every starting process probes, so the total must not grow with the square of the nodes.
_MAX_LISTED_NODE_COUNT = 10


async def require_stopped_cluster(config: ProcessConfig, coordinator: Coordinator, incarnation: VersionedValue) -> int:
    """Raise if a node of an earlier format version runs. Write nothing. Return the revision of the heartbeat.

    The heartbeat also reveals nodes that this process cannot reach, or whose secret or certificate it lacks.
    """
    heartbeat = await coordinator.read_entry(records.HEARTBEAT_KEY) or ABSENT_ENTRY
    entries = await coordinator.read_prefix(records.NODES_PREFIX)
    nodes = [records.decode_record(entry.value, NodeRecord) for entry in entries.values()]
    nodes = [node for node in nodes if node.format_version < FORMAT_VERSION]
    nodes = random.sample(nodes, min(len(nodes), _MAX_PROBE_COUNT))
    client = RpcClient(config.secret, config.tls)
    try:
        results, pauses = await asyncio.gather(
            asyncio.gather(*(_probe_node(client, node) for node in nodes)), asyncio.gather(*map(_is_paused, nodes))
        )
    finally:
        await client.close()
    node_ids = [node.node_id for node, is_running in zip(nodes, results, strict=True) if is_running]
    node_ids += [
        f"{node.node_id} (paused at {node.address})" for node, is_paused in zip(nodes, pauses, strict=True) if is_paused
    ]
    if heartbeat.revision and not node_ids:
        await asyncio.sleep(PROBE_TIMEOUT_S)
    if (latest := await coordinator.read_entry(records.HEARTBEAT_KEY)) and latest != heartbeat:
        node_ids.append(latest.value.decode())
    # After an upgrade by another node, those that answered may be of this version.
    if node_ids and await coordinator.read_entry(INCARNATION_KEY) == incarnation:
        raise DraftmarkError(
            ErrorCode.UNSUPPORTED,
            f"nodes of an earlier version of Draftmark are running, such as "
            f"{', '.join(heapq.nsmallest(_MAX_LISTED_NODE_COUNT, set(node_ids)))} (format version "
            f"{parse_format_version(incarnation.value)}, expected {FORMAT_VERSION}). Nothing was changed: stop "
            "every node and gateway and start this version then, or start this process with the earlier version",
        )
    return (latest or ABSENT_ENTRY).revision


async def _probe_node(client: RpcClient, node: NodeRecord) -> bool:
    try:
        return await client.call(node.address, PING_NODE, Empty(), PROBE_TIMEOUT_S) == node.node_id
    except DraftmarkError as error:
        return VERSION_MISMATCH in error.message


async def _is_paused(node: NodeRecord) -> bool:
    """The kernel accepts a connection for a paused process. Any running server closes one whose input has ended."""
    writer = None
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(*parse_address(node.address))
            writer.write_eof()
            await reader.read(1)
    except OSError as error:
        return writer is not None and isinstance(error, TimeoutError)
    finally:
        if writer is not None:
            writer.close()
    return False
