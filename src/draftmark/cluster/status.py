"""The health report of `draftmark cluster status`."""

import asyncio
from collections import Counter
from typing import Any, Literal

import aiohttp
import msgspec
import psutil

from draftmark.cluster import admin
from draftmark.cluster.directory import ClusterDirectory, read_cluster_file
from draftmark.config import ProcessConfig
from draftmark.controller.membership import is_move_in_progress
from draftmark.errors import DraftmarkError
from draftmark.replication.client import ShardClient

_GATEWAY_TIMEOUT_S = 10.0

ProcessState = Literal["up", "unreachable", "stopped"]


class ProcessStatus(msgspec.Struct):
    name: str
    state: ProcessState
    address: str
    pid: int | None = None


class NodeStatus(msgspec.Struct):
    node_id: str
    state: ProcessState
    address: str
    pid: int | None = None
    host_id: str | None = None
    replica_count: int | None = None
    primary_count: int | None = None
    is_draining: bool = False


class ClusterStatus(msgspec.Struct):
    """The counts are None if the coordinator is unavailable."""

    is_healthy: bool = False
    coordinator_error: str | None = None
    controller: str | None = None
    shard_count: int | None = None
    under_replicated_shard_count: int | None = None
    under_replicated_shards: list[int] = []
    moving_shard_count: int | None = None
    coordinators: list[ProcessStatus] = []
    nodes: list[NodeStatus] = []
    gateways: list[ProcessStatus] = []


async def fetch_gateway_status(http_url: str, token: str) -> dict[str, Any] | None:
    """Return the body of GET /v1/status, or None if the gateway does not answer with 200."""
    try:
        async with aiohttp.request(
            "GET",
            f"{http_url}/v1/status",
            headers={"Authorization": f"Bearer {token}"},
            timeout=aiohttp.ClientTimeout(_GATEWAY_TIMEOUT_S),
            raise_for_status=True,
        ) as response:
            return await response.json()
    except (aiohttp.ClientError, OSError):
        return None


async def collect_status(config: ProcessConfig) -> ClusterStatus:
    """Report what the coordinator and the nodes say. Gateways are not registered, so they are not listed."""
    try:
        async with admin.open_admin_context(config) as context:
            topology = context.topology
            reachable, under_replicated = await asyncio.gather(
                admin.list_reachable_nodes(context, topology.nodes), ShardClient(context).list_under_replicated_shards()
            )
    except DraftmarkError as error:
        return ClusterStatus(coordinator_error=error.message)
    replica_counts = admin.count_replicas(topology)
    primary_counts = Counter(epoch.primary for epoch in topology.epochs.values())
    controller = topology.controller.node_id if topology.controller else None
    has_failures = under_replicated or controller not in reachable or len(reachable) < len(topology.nodes)
    return ClusterStatus(
        is_healthy=bool(topology.shards) and not has_failures,
        controller=controller,
        shard_count=len(topology.shards),
        under_replicated_shard_count=len(under_replicated),
        under_replicated_shards=sorted(under_replicated),
        moving_shard_count=sum(is_move_in_progress(topology, shard) for shard in topology.shards.values()),
        nodes=[
            NodeStatus(
                node_id,
                "up" if node_id in reachable else "unreachable",
                node.address,
                host_id=node.host_id,
                replica_count=replica_counts[node_id],
                primary_count=primary_counts[node_id],
                is_draining=node.is_draining,
            )
            for node_id, node in sorted(topology.nodes.items(), key=lambda item: (len(item[0]), item[0]))
        ],
    )


async def collect_local_status(cluster: ClusterDirectory) -> ClusterStatus:
    """Like `collect_status`, and with the state of every process in the cluster's directory."""
    layout, cluster_file = cluster.read_layout(), read_cluster_file(cluster.path)
    pids = {name: cluster.read_last_pid(name) for name in layout.processes if cluster.is_running(name)}

    def get_state(name: str, is_reachable: bool) -> ProcessState:
        return "stopped" if name not in pids else "up" if is_reachable else "unreachable"

    async def collect_gateway_status(name: str, http_url: str) -> ProcessStatus:
        is_reachable = name in pids and await fetch_gateway_status(http_url, cluster_file.token) is not None
        return ProcessStatus(name, get_state(name, is_reachable), http_url, pids.get(name))

    gateways = asyncio.gather(
        *(collect_gateway_status(entry.gateway_id, entry.http_url) for entry in cluster_file.gateways)
    )
    config = cluster.get_admin_config(layout)
    if pids.keys() & layout.coordinators:
        status = await collect_status(config)
    else:
        status = ClusterStatus(coordinator_error="the coordinator is stopped")
    status.gateways = await gateways
    for name, endpoint in zip(layout.coordinators, config.coordinator.endpoints, strict=True):
        is_reachable = status.coordinator_error is None and not _is_paused(pids.get(name))
        status.coordinators.append(ProcessStatus(name, get_state(name, is_reachable), endpoint, pids.get(name)))
    nodes = {node.node_id: node for node in status.nodes}
    for entry in cluster_file.nodes:
        node = nodes.setdefault(entry.node_id, NodeStatus(entry.node_id, "unreachable", entry.address))
        node.state, node.pid = get_state(entry.node_id, node.state == "up"), pids.get(entry.node_id)
    status.nodes = list(nodes.values())
    status.is_healthy &= all(process.state == "up" for process in status.coordinators + status.gateways)
    return status


def _is_paused(pid: int | None) -> bool:
    try:
        return pid is not None and psutil.Process(pid).status() == psutil.STATUS_STOPPED
    except psutil.NoSuchProcess:
        return False
