"""The life cycle of a cluster whose processes all run on this host."""

import asyncio
import logging
import shutil
import time
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from draftmark.cluster import admin
from draftmark.cluster.certificates import issue_certificate
from draftmark.cluster.credentials import create_secret_file
from draftmark.cluster.directory import LOOPBACK_HOST, ClusterDirectory, ClusterFile, Layout, read_cluster_file
from draftmark.cluster.processes import (
    allocate_ports,
    are_ports_free,
    list_used_ports,
    read_log_tail,
    start_processes,
    stop_processes,
)
from draftmark.cluster.rebuild import require_empty_coordinator
from draftmark.cluster.status import fetch_gateway_status
from draftmark.coordinator.base import INCARNATION_KEY
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import ClusterSettings
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.data_directory import DataDirectory
from draftmark.process.config import MAX_GATEWAY_COUNT, CoordinatorKind
from draftmark.process.formats import FORMATS, MIN_FORMAT_VERSION
from draftmark.replication.client import ShardClient
from draftmark.replication.survey import survey_nodes

logger = logging.getLogger(__name__)

MAX_NODE_COUNT = 4096
_READY_TIMEOUT_S = 120.0
_READY_TIMEOUT_PER_NODE_S = 0.5
_CATCH_UP_TIMEOUT_S = 30.0
_MAX_START_COUNT = 3

Settings = Mapping[str, object]


def start_cluster(
    directory: Path | str,
    node_count: int = 3,
    gateway_count: int = 1,
    coordinator: CoordinatorKind = "embedded",
    settings: Settings | None = None,
    wait_until_ready: bool = True,
    host_count: int = 1,
) -> ClusterFile:
    """Create a cluster, or start the stopped processes of the one in `directory` (ignoring the counts and kind).

    `settings` overrides fields of ClusterSettings. On failure, every process that this call started is stopped.
    """
    cluster = ClusterDirectory(directory)
    settings = dict(settings or {})
    admin.apply_setting_changes(ClusterSettings(), settings)
    try:
        cluster.path.mkdir(0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"cannot create {cluster.path}: {error.strerror}") from None
    with cluster.lock():
        is_new = not cluster.layout_file.exists()
        layout = (
            create_layout(cluster, node_count, gateway_count, coordinator, host_count)
            if is_new
            else cluster.read_layout()
        )
        _require_compatible_version(cluster, layout)
        return _start_missing_processes(cluster, layout, settings, wait_until_ready, is_new)


def _start_missing_processes(
    cluster: ClusterDirectory, layout: Layout, settings: Settings, wait_until_ready: bool, is_new: bool
) -> ClusterFile:
    with _open_startup(cluster, layout) as startup:
        startup.start_coordinators(settings)
        startup.start_missing([*layout.nodes, *layout.gateways])
        if wait_until_ready:
            startup.wait_for(lambda context: startup.wait_for_cluster(context, is_new))
    return cluster.write_cluster_file(layout)


def stop_cluster(directory: Path | str) -> None:
    cluster = ClusterDirectory(directory)
    cluster.read_layout()
    with cluster.lock():
        layout = cluster.read_layout()
        _stop_in_order(cluster, layout, layout.processes)


def restart_node(directory: Path | str, node_id: str) -> ClusterFile:
    """Stop the node if it runs, start it, and wait until it answers. Gateway and coordinator names work too."""
    cluster = ClusterDirectory(directory)
    _require_process(cluster.read_layout().processes, node_id)
    with cluster.lock():
        layout = cluster.read_layout()
        _require_compatible_version(cluster, layout)
        stop_processes(cluster, [node_id])
        with _open_startup(cluster, layout) as startup:
            startup.start_missing([node_id])
            startup.wait_for(lambda context: startup.wait_for_processes(context, [node_id]))
        return cluster.write_cluster_file(layout)


def add_nodes(directory: Path | str, node_count: int = 1) -> list[str]:
    """Start new nodes and return their ids. The controller then creates shards and rebalances."""
    cluster = ClusterDirectory(directory)
    cluster.read_layout()
    with cluster.lock():
        layout = cluster.read_layout()
        _require_count("the node count", len(layout.nodes) + node_count, MAX_NODE_COUNT)
        if not any(map(cluster.is_running, layout.coordinators)):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the cluster is stopped; start it with `draftmark cluster up`")
        _require_compatible_version(cluster, layout)
        node_ids = _append_nodes(layout, node_count)
        with _open_startup(cluster, layout) as startup:
            startup.start_missing(node_ids)
            startup.wait_for(lambda context: startup.wait_for_processes(context, node_ids))
        return node_ids


def remove_node(directory: Path | str, node_id: str, report_progress: Callable[[int], object] = bool) -> None:
    """Drain the node, stop it and remove it from the cluster. Its data directory is kept."""
    cluster = ClusterDirectory(directory)
    config = cluster.get_admin_config(cluster.read_layout())

    async def drain_and_remove() -> None:
        async with admin.open_admin_context(config) as context:
            await admin.drain_node(context, node_id, report_progress)
            with cluster.lock():
                layout = cluster.read_layout()
                if layout.nodes.pop(node_id, None):
                    stop_processes(cluster, [node_id])
                await admin.unregister_node(context, node_id)
                cluster.write_layout(layout)
                cluster.write_cluster_file(layout)

    asyncio.run(drain_and_remove())


def rebuild_local_coordinator(directory: Path | str, rebuild: Callable[[ProcessContext, int], Awaitable[None]]) -> None:
    """Start the coordinator and the nodes that have data, run `rebuild` with their count, then start the rest."""
    cluster = ClusterDirectory(directory)
    cluster.read_layout()
    with cluster.lock():
        layout = cluster.read_layout()
        with _open_startup(cluster, layout) as startup:
            startup.start_missing(layout.coordinators)
            startup.wait_for(lambda context: require_empty_coordinator(context.coordinator))
            _stop_in_order(cluster, layout, [*layout.gateways, *layout.nodes])
            startup.start_missing(node_ids := _list_nodes_with_data(cluster, layout))
            startup.wait_for(lambda context: rebuild(context, len(node_ids)))
        # The nodes have this version, although their directories may still have an earlier one.
        _start_missing_processes(cluster, layout, {}, wait_until_ready=True, is_new=False)


def _require_compatible_version(cluster: ClusterDirectory, layout: Layout) -> None:
    """A new node would refuse to start too, but only after the old one was stopped, and it cannot see a gateway."""
    identities = (DataDirectory(cluster.get_data_directory(name)).read_identity() for name in layout.nodes)
    min_version = FORMATS[MIN_FORMAT_VERSION].data_directory
    if max((each.format_version for each in identities if each), default=min_version) < min_version:
        names = layout.processes.keys() - (layout.coordinators.keys() if layout.coordinator == "etcd" else set())
        if any(map(cluster.is_running, names)):
            message = (
                "the cluster runs an earlier version of Draftmark; to upgrade it, run `draftmark cluster down` first"
            )
            raise DraftmarkError(ErrorCode.UNSUPPORTED, message)


def _list_nodes_with_data(cluster: ClusterDirectory, layout: Layout) -> list[str]:
    return [name for name in layout.nodes if DataDirectory(cluster.get_data_directory(name)).read_identity()]


def create_layout(
    cluster: ClusterDirectory, node_count: int, gateway_count: int, coordinator: CoordinatorKind, host_count: int = 1
) -> Layout:
    _require_count("the node count", node_count, MAX_NODE_COUNT)
    _require_count("the gateway count", gateway_count, MAX_GATEWAY_COUNT)
    _require_count("the host count", host_count, node_count)
    if coordinator == "etcd":
        if shutil.which("etcd") is None:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, "etcd is not on PATH; install it (Debian: etcd-server)")
        issue_certificate(cluster.etcd_tls_directory, cluster.etcd_tls_directory, [LOOPBACK_HOST])
    create_secret_file(cluster.secret_file)
    create_secret_file(cluster.token_file)
    layout = Layout(coordinator, coordinators={}, nodes={}, gateways={}, next_node_index=0, host_count=host_count)
    member_count, member_port_count = (3, 2) if coordinator == "etcd" else (1, 1)
    for index in range(member_count):
        layout.coordinators[f"coordinator-{index}"] = allocate_ports(member_port_count, list_used_ports(layout))
    for index in range(gateway_count):
        layout.gateways[f"gateway-{index}"] = allocate_ports(2, list_used_ports(layout))
    _append_nodes(layout, node_count)
    return layout


def _append_nodes(layout: Layout, node_count: int) -> list[str]:
    ports = allocate_ports(node_count, list_used_ports(layout))
    nodes = {f"node-{index}": [port] for index, port in enumerate(ports, layout.next_node_index)}
    layout.nodes |= nodes
    layout.next_node_index += node_count
    return list(nodes)


def _require_count(name: str, count: int, max_count: int) -> None:
    if not 1 <= count <= max_count:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"{name} is {count}, expected 1 to {max_count}")


def _require_process(names: Collection[str], name: str) -> None:
    if name not in names:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"the cluster has no node {name!r}")


class _Startup:
    """Starts processes and waits for them, failing as soon as one of them exits."""

    def __init__(self, cluster: ClusterDirectory, layout: Layout) -> None:
        self.started_names: list[str] = []
        self._cluster = cluster
        self._layout = layout
        self._required_names: list[str] = []
        self._timeout_s = _READY_TIMEOUT_S + _READY_TIMEOUT_PER_NODE_S * len(layout.nodes)
        self._awaited_condition = ""
        self._is_empty = False  # Whether the cluster had no shards when its coordinator started.

    def start_missing(self, names: Collection[str]) -> None:
        self._required_names += names
        self._check_processes()

    def start_coordinators(self, settings: Settings) -> None:
        async def write_settings(context: ProcessContext) -> None:
            has_data = bool(_list_nodes_with_data(self._cluster, self._layout))
            if has_data and await context.coordinator.read_entry(INCARNATION_KEY) is None:
                message = "the coordinator has lost its data; run `draftmark cluster rebuild-coordinator`"
                raise DraftmarkError(ErrorCode.CORRUPT_DATA, message)
            self._is_empty = not context.topology.shards
            initial_settings = {"initial_node_count": len(self._layout.nodes)} if self._is_empty else {}
            await admin.update_settings(context, {**initial_settings, **settings})

        self.start_missing(self._layout.coordinators)
        self.wait_for(write_settings)

    def wait_for(self, wait: Callable[[ProcessContext], Awaitable[None]]) -> None:
        async def connect_and_wait() -> None:
            self._awaited_condition = "the coordinator"
            config = self._cluster.get_admin_config(self._layout)
            async with admin.open_admin_context(config, self._timeout_s, is_fenced=False) as context:
                await wait(context)

        async def monitor_processes() -> None:
            deadline = time.monotonic() + self._timeout_s
            task = asyncio.create_task(connect_and_wait())
            while not task.done():
                await asyncio.wait([task], timeout=0.25)
                self._check_processes()
                if time.monotonic() > deadline:
                    message = f"waited {self._timeout_s:.0f} s for {self._awaited_condition}"
                    raise DraftmarkError(ErrorCode.TIMEOUT, f"{message}; see {self._cluster.path / 'logs'}")
            await task

        asyncio.run(monitor_processes())

    async def wait_for_processes(self, context: ProcessContext, names: Collection[str]) -> None:
        pending = {name for name in names if name not in self._layout.coordinators}
        while pending:
            self._awaited_condition = ", ".join(sorted(pending)[:5])
            pending -= await admin.list_reachable_nodes(context, pending)
            nodes = [node for name, node in context.topology.nodes.items() if name in pending]
            for name in (await survey_nodes(context, nodes)).list_full_nodes():
                logger.warning("the disk of %s is full; see `draftmark cluster status`", name)
                pending.remove(name)
            for name in pending & self._layout.gateways.keys():
                if await self._fetch_status(name) is not None:
                    pending.remove(name)
            await asyncio.sleep(0.1 if pending else 0)

    async def wait_for_cluster(self, context: ProcessContext, is_new: bool) -> None:
        await self.wait_for_processes(context, self._layout.nodes)
        self._awaited_condition = "the controller to create the shards"
        while len(context.topology.shards) < (context.topology.settings.initial_node_count if self._is_empty else 1):
            await asyncio.sleep(0.05)
        await self.wait_for_processes(context, self._layout.gateways)
        self._awaited_condition = "all replicas to catch up"
        # A restarted cluster stays up with a damaged shard, so that it can be queried and repaired.
        deadline = time.monotonic() + _CATCH_UP_TIMEOUT_S
        shard_client = ShardClient(context)
        while not await _is_fully_replicated(shard_client):
            if not is_new and time.monotonic() > deadline:
                logger.warning("some shards are still under-replicated; see `draftmark cluster status`")
                return
            await asyncio.sleep(0.1)

    async def _fetch_status(self, gateway_id: str) -> dict[str, object] | None:
        cluster_file = read_cluster_file(self._cluster.path)
        (http_url,) = (gateway.http_url for gateway in cluster_file.gateways if gateway.gateway_id == gateway_id)
        return await fetch_gateway_status(http_url, cluster_file.token)

    def _check_processes(self) -> None:
        """Start each required process once, or again if another program took its port before it could bind it.

        A process that was killed just before this command may only now be seen to have exited.
        """
        missing_names = [name for name in self._required_names if not self._cluster.is_running(name)]
        for name in set(missing_names).intersection(self.started_names):
            can_move = name not in self._layout.coordinators and self.started_names.count(name) < _MAX_START_COUNT
            if can_move and not are_ports_free(self._layout.processes[name]):
                continue
            log_file = self._cluster.get_log_file(name)
            message = f"{name} exited during startup. The end of {log_file}:\n{read_log_tail(log_file)}"
            raise DraftmarkError(ErrorCode.INTERNAL, message)
        if missing_names:
            self.started_names += missing_names
            start_processes(self._cluster, self._layout, missing_names)


async def _is_fully_replicated(shard_client: ShardClient) -> bool:
    try:
        return await shard_client.count_under_replicated_shards() == 0
    except DraftmarkError:
        return False


@contextmanager
def _open_startup(cluster: ClusterDirectory, layout: Layout) -> Iterator[_Startup]:
    startup = _Startup(cluster, layout)
    try:
        yield startup
    except BaseException:
        _stop_in_order(cluster, layout, startup.started_names)
        raise


def _stop_in_order(cluster: ClusterDirectory, layout: Layout, names: Collection[str]) -> None:
    # etcd members stop one at a time: a leader waits 7 s to hand over to a member that is also stopping.
    for group in (layout.gateways, layout.nodes, *([name] for name in layout.coordinators)):
        stop_processes(cluster, [name for name in group if name in names])
