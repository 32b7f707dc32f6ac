"""The connections and cached state that every node and gateway needs."""

import asyncio
import logging
import random
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field
from functools import cached_property, partial
from typing import cast

from draftmark.coordinator.base import Coordinator, CoordinatorFence
from draftmark.coordinator.copies import CopiedCoordinator, CopyClient
from draftmark.coordinator.embedded import EmbeddedCoordinator
from draftmark.coordinator.etcd import EtcdCoordinator
from draftmark.coordinator.records import (
    LAST_REGISTRATION_KEY,
    NO_REGISTRATION,
    SETTINGS_KEY,
    NodeRecord,
    Registration,
    encode_record,
    get_node_key,
)
from draftmark.coordinator.relay import create_host_topology, serve_topology, watch_relay
from draftmark.coordinator.silent_nodes import LIST_AWAITED_NODES, REPORT_SILENT_NODES, SilentNodes
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import CoordinatorConfig, GatewayConfig, NodeConfig, ProcessConfig
from draftmark.process.formats import FORMAT_VERSION
from draftmark.rpc import Empty, Method, RpcClient, RpcServer, format_address

logger = logging.getLogger(__name__)

# Answers with the node id once the node has registered.
PING_NODE = Method("ping_node", Empty, str)
READ_CLOCK = Method("read_clock", Empty, int)  # The wall time, in microseconds since the Unix epoch.


@dataclass
class ProcessContext:
    config: ProcessConfig
    coordinator: Coordinator
    topology: Topology
    rpc_client: RpcClient
    rpc_server: RpcServer
    address: str = ""  # Where `rpc_server` listens; empty on a gateway.
    silent_nodes: SilentNodes = field(default_factory=SilentNodes)
    registration: Registration = NO_REGISTRATION  # Of a node, once it has written its record.
    unplaced_shard_ids: list[int] = field(default_factory=list)  # On the controller; see `NodeReport`.

    @cached_property
    def copies(self) -> CopyClient:
        return CopyClient(self.topology, self.rpc_client, self.coordinator.incarnation)

    def require_copies(self) -> None:
        """Make the writes of `coordinator` wait until nodes have copied them."""
        self.coordinator = cast(Coordinator, CopiedCoordinator(self.coordinator, self.copies))

    def get_registration_condition(self) -> dict[str, int]:
        """Return the expected revision that makes a transaction fail if another process has registered as this node."""
        node_id = self.node_config.node_id
        if (node := self.topology.nodes.get(node_id)) and node.registration > self.registration:
            raise DraftmarkError(ErrorCode.ALREADY_EXISTS, f"another process has registered as {node_id}")
        return {get_node_key(node_id): self.topology.get_revision(get_node_key(node_id))}

    @property
    def process_name(self) -> str:
        if isinstance(self.config, NodeConfig):
            return self.config.node_id
        return self.config.gateway_id if isinstance(self.config, GatewayConfig) else self.config.host_id

    @property
    def node_config(self) -> NodeConfig:
        assert isinstance(self.config, NodeConfig)
        return self.config

    @property
    def gateway_config(self) -> GatewayConfig:
        assert isinstance(self.config, GatewayConfig)
        return self.config


def connect_coordinator(config: CoordinatorConfig, secret: str, fence: CoordinatorFence | None = None) -> Coordinator:
    """Return a client that connects on first use. Call it on the event loop."""
    return EtcdCoordinator(config, fence) if config.kind == "etcd" else EmbeddedCoordinator(config, secret, fence)


@asynccontextmanager
async def open_context(config: ProcessConfig, coordinator: Coordinator | None = None) -> AsyncIterator[ProcessContext]:
    """Load the topology and, for a node, start its RPC server. Tests may pass their own `coordinator`."""
    async with AsyncExitStack() as stack:
        if coordinator is None:
            coordinator = connect_coordinator(config.coordinator, config.secret)
            stack.push_async_callback(coordinator.close)
        rpc_client, rpc_server = RpcClient(config.secret, config.tls), RpcServer(config.secret, config.tls)
        if isinstance(config, NodeConfig) and (address := config.relay_address):
            watch = partial(watch_relay, address, config.secret, incarnation=coordinator.incarnation)
            topology = Topology(coordinator, watch)
        else:
            topology = create_host_topology(coordinator, config.host_id, config.secret, config.tls)
        context = ProcessContext(config, coordinator, topology, rpc_client, rpc_server)
        for resource in (context.topology, rpc_client, rpc_server):
            stack.push_async_callback(resource.close)
        await context.topology.start()
        if isinstance(config, NodeConfig):
            serve_topology(rpc_server, topology, coordinator)
            port = await rpc_server.start(config.listen_host, config.port)
            context.address = format_address(config.advertise_host, port)
        elif isinstance(config, GatewayConfig):
            context.require_copies()
        _enable_detours(context)
        yield context


def _enable_detours(context: ProcessContext) -> None:
    topology, detours = context.topology, context.rpc_client.detours
    salt = random.getrandbits(64)

    def list_relays(address: str) -> list[str]:
        """Prefer third hosts. Two relays are the same in every search, which reuses their connections."""
        if (peer := topology.find_node(address)) is None or address == context.address:
            return []
        ranked = sorted(
            (node.host_id in (peer.host_id, context.config.host_id), hash((salt, node.address)), node.address)
            for node in topology.nodes.values()
            if node.address not in (address, context.address) and node.address not in detours.relays
        )
        return [relay for *_, relay in ranked[:2] + random.sample(ranked[2:], len(ranked) > 2)]

    context.rpc_client.own_address = context.address
    detours.process_name, detours.list_relays = context.process_name, list_relays
    if context.address:
        detours.serve_forwarding(context.rpc_server, lambda address: topology.find_node(address) is not None)


async def write_node_record(
    context: ProcessContext, rebuild_count: int = 0, inherited: Registration | None = None
) -> None:
    """Write this node's NodeRecord with a new registration, once per process. Retries while unavailable.

    While etcd has no space, an unchanged record's registration is kept if it is `inherited` from an ended process.
    """
    config, topology = context.node_config, context.topology
    key = get_node_key(config.node_id)
    while context.registration == NO_REGISTRATION:
        existing, registration = topology.nodes.get(config.node_id), (rebuild_count, topology.revision + 1)
        is_draining = bool(existing and existing.is_draining)
        record = NodeRecord(
            config.node_id,
            config.host_id,
            context.address,
            is_draining,
            config.zone,
            registration,
            activation=existing.activation if existing else NO_REGISTRATION,
            shard_activations=existing.shard_activations if existing else (),
            format_version=FORMAT_VERSION,
        )
        topology.check_refusal()
        expected = {name: topology.get_revision(name) for name in (key, SETTINGS_KEY)}
        try:
            if await topology.commit_transaction(expected, {key: encode_record(record), LAST_REGISTRATION_KEY: b"1"}):
                context.registration = registration
        except DraftmarkError as error:
            if not error.retryable:
                raise
            stored = existing and (existing.registration, existing.address, existing.zone, existing.format_version)
            is_inherited = stored == (inherited, context.address, config.zone, FORMAT_VERSION)
            if inherited and is_inherited and "database space exceeded" in error.message:
                logger.warning("%s keeps its last registration: %s", config.node_id, error)
                context.registration = inherited
                return
            logger.warning("retrying the registration of %s: %s", config.node_id, error)
            await asyncio.sleep(0.5)


async def register_node(context: ProcessContext) -> None:
    """Write this node's NodeRecord unless this process has done so, then answer PING_NODE."""
    config, topology = context.node_config, context.topology
    await write_node_record(context)

    async def answer_ping(_: Empty) -> str:
        return config.node_id

    async def read_clock(_: Empty) -> int:
        return time.time_ns() // 1000

    async def list_awaited_nodes(max_count: int) -> list[str]:
        nodes = map(topology.find_node, context.rpc_client.list_awaited_peers()[:max_count])
        return [node.node_id for node in nodes if node is not None]

    context.rpc_server.register(PING_NODE, answer_ping)
    context.rpc_server.register(READ_CLOCK, read_clock)
    context.rpc_server.register(LIST_AWAITED_NODES, list_awaited_nodes)
    context.rpc_server.register(REPORT_SILENT_NODES, context.silent_nodes.record_report)


async def ping_node(rpc_client: RpcClient, node: NodeRecord, timeout_s: float) -> bool:
    try:
        return await rpc_client.call(node.address, PING_NODE, Empty(), timeout_s) == node.node_id
    except DraftmarkError:
        return False
