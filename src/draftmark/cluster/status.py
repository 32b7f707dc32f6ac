"""The health report of `draftmark cluster status`."""

import asyncio
import time
from collections import Counter
from typing import Any, Literal

import aiohttp
import msgspec
import psutil

from draftmark.catalog.ticks import format_watermark
from draftmark.cluster import admin
from draftmark.cluster.directory import ClusterDirectory, read_cluster_file
from draftmark.concurrency.tasks import wait_for_result
from draftmark.controller.cadence import IDLE_INTERVAL_S
from draftmark.controller.health import assess_training, list_under_replicated_shards, read_published_manifest
from draftmark.controller.membership import is_move_in_progress
from draftmark.controller.view import VIEW_KEY, TableView, ViewManifest, ViewRecord, decode_view
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.process.config import ProcessConfig
from draftmark.replication.survey import Problem, describe_training, survey_nodes

_GATEWAY_TIMEOUT_S = 10.0
_MANIFEST_TIMEOUT_S = 5.0
_MAX_WATERMARK_AGE_S = 30.0
_PUBLICATION_TIMEOUT_S = IDLE_INTERVAL_S + 2.0
_POLL_INTERVAL_S = 0.1

ProcessState = Literal["up", "degraded", "unreachable", "stopped"]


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
    format_version: int | None = None  # The latest that its last process knows.


class ClusterStatus(msgspec.Struct):
    """The counts are None if the coordinator is unavailable."""

    is_healthy: bool = False
    coordinator_error: str | None = None
    controller: str | None = None
    format_version: int | None = None  # The one that all processes write.
    shard_count: int | None = None
    under_replicated_shard_count: int | None = None
    under_replicated_shards: list[int] = []
    moving_shard_count: int | None = None
    problems: list[Problem] = []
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
            survey, member_health, (manifest, view_problems), stalls = await asyncio.gather(
                survey_nodes(context),
                context.coordinator.check_members(),
                _inspect_view(context),
                _detect_stall(context),
            )
    except DraftmarkError as error:
        return ClusterStatus(coordinator_error=error.message)
    replica_counts = admin.count_replicas(topology)
    primary_counts = Counter(epoch.primary for epoch in topology.epochs.values())
    controller = topology.controller.node_id if topology.controller else None
    under_replicated = list_under_replicated_shards(survey, topology, manifest)
    problems = survey.list_problems(member_health)
    states = survey.get_node_states(problems)
    problems += view_problems + stalls
    has_failures = under_replicated or controller not in states or _has_fault(problems)
    return ClusterStatus(
        is_healthy=bool(topology.shards) and not has_failures,
        problems=problems,
        controller=controller,
        format_version=topology.settings.format_version,
        shard_count=len(topology.shards),
        under_replicated_shard_count=len(under_replicated),
        under_replicated_shards=under_replicated,
        moving_shard_count=sum(is_move_in_progress(topology, shard) for shard in topology.shards.values()),
        nodes=[
            NodeStatus(
                node_id,
                state,
                node.address,
                host_id=node.host_id,
                replica_count=replica_counts[node_id],
                primary_count=primary_counts[node_id],
                is_draining=node.is_draining,
                format_version=node.format_version,
            )
            for node_id, state in states.items()
            if (node := topology.nodes.get(node_id))
        ],
    )


async def _inspect_view(context: ProcessContext) -> tuple[ViewManifest, list[Problem]]:
    try:
        manifest = await wait_for_result(read_published_manifest(context), _MANIFEST_TIMEOUT_S)
    except (DraftmarkError, TimeoutError):
        return ViewManifest(), [
            Problem("unreadable_view", "coordinator", "no node serves the manifest of the published view")
        ]
    problems = [
        Problem("lagging_shard", f"shard-{shard_id}", f"shard-{shard_id} lags, so answers are partial")
        for shard_id in sorted(manifest.lagging_shards)
    ]
    for name, schema in context.topology.tables.items():
        state, cause = assess_training(manifest.tables.get(schema.table_id, TableView()))
        if cause:
            problems.append(describe_training(name, state, cause))
    return manifest, problems


async def _detect_stall(context: ProcessContext) -> list[Problem]:
    """This host's clock may be wrong, so a watermark that is far from it counts only if no other follows."""
    if (entry := await context.coordinator.read_entry(VIEW_KEY)) is None:
        return [Problem("stalled_watermark", "coordinator", "no watermark is published, so no query is answered")]
    tick, deadline_s = decode_view(entry.value, ViewRecord).tick, time.monotonic() + _PUBLICATION_TIMEOUT_S
    while (
        abs(time.time() - tick / 1e6) > _MAX_WATERMARK_AGE_S and await context.coordinator.read_entry(VIEW_KEY) == entry
    ):
        if time.monotonic() > deadline_s:
            message = f"the watermark has stopped at {format_watermark(tick)}; see the controller's log"
            return [Problem("stalled_watermark", "coordinator", message)]
        await asyncio.sleep(_POLL_INTERVAL_S)
    return []


def _has_fault(problems: list[Problem]) -> bool:
    """A table that is coarsened or retraining answers queries, and may stay so for long."""
    return any(problem.kind not in ("training_coarsened", "training_retraining") for problem in problems)


async def collect_local_status(cluster: ClusterDirectory) -> ClusterStatus:
    """Like `collect_status`, and with the state of every process in the cluster's directory."""
    layout, cluster_file = cluster.read_layout(), read_cluster_file(cluster.path)
    pids = {name: cluster.read_last_pid(name) for name in layout.processes if cluster.is_running(name)}

    gateway_problems: set[Problem] = set()

    def get_state(name: str, running_state: ProcessState) -> ProcessState:
        return running_state if name in pids else "stopped"

    async def collect_gateway_status(name: str, http_url: str) -> ProcessStatus:
        report = await fetch_gateway_status(http_url, cluster_file.token) if name in pids else None
        problems = msgspec.convert(report.get("problems", []), list[Problem]) if report else []  # 0.2.0 has none.
        own_problems = [problem for problem in problems if problem.subject == name]
        gateway_problems.update(own_problems)
        state = get_state(name, "unreachable" if report is None else "degraded" if own_problems else "up")
        return ProcessStatus(name, state, http_url, pids.get(name))

    gateways = asyncio.gather(
        *(collect_gateway_status(entry.gateway_id, entry.http_url) for entry in cluster_file.gateways)
    )
    config = cluster.get_admin_config(layout)
    if pids.keys() & layout.coordinators:
        status = await collect_status(config)
    else:
        status = ClusterStatus(coordinator_error="the coordinator is stopped")
    status.gateways = await gateways
    status.problems = sorted(gateway_problems.union(status.problems))
    has_alarm = any(problem.kind == "coordinator_alarm" for problem in status.problems)
    for name, endpoint in zip(layout.coordinators, config.coordinator.endpoints, strict=True):
        is_reachable = status.coordinator_error is None and not _is_paused(pids.get(name))
        state = get_state(name, "unreachable" if not is_reachable else "degraded" if has_alarm else "up")
        status.coordinators.append(ProcessStatus(name, state, endpoint, pids.get(name)))
    nodes = {node.node_id: node for node in status.nodes}
    for entry in cluster_file.nodes:
        node = nodes.setdefault(entry.node_id, NodeStatus(entry.node_id, "unreachable", entry.address))
        node.state, node.pid = get_state(entry.node_id, node.state), pids.get(entry.node_id)
    status.nodes = list(nodes.values())
    status.is_healthy &= all(process.state == "up" for process in status.coordinators + status.gateways)
    return status


def _is_paused(pid: int | None) -> bool:
    try:
        return pid is not None and psutil.Process(pid).status() == psutil.STATUS_STOPPED
    except psutil.NoSuchProcess:
        return False
