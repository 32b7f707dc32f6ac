"""Hands the controller's role to a node that would do the job better.

A successor must be strictly fitter in consecutive comparisons, so a lasting fault causes one handover.
"""

import asyncio
import math
import time
from collections.abc import Callable

import msgspec

from draftmark.concurrency.tasks import gather_bounded, gather_or_cancel
from draftmark.controller.election import Resignation, select_candidates
from draftmark.controller.liveness import PING_TIMEOUT_S, LivenessMonitor
from draftmark.controller.view import VIEW_KEY
from draftmark.coordinator.context import ProcessContext, ping_node
from draftmark.errors import DraftmarkError
from draftmark.replication.survey import MAX_STATUS_CALL_COUNT
from draftmark.rpc import Empty, Method
from draftmark.storage.model_transfer import get_node_address

CHECK_INTERVAL_S = 1.0
COMPARISON_INTERVAL_S = 5.0
STALL_TIMEOUT_S = 40.0  # A tick can take 30 s when a shard loses its quorum.
_STALL_PENALTY_S = 600.0  # A node that stalled is unhealthy for this long, so the role cannot circulate.
_COMPARISON_COUNT = 3
_COMPARED_NODES_PER_S = 50
_FITNESS_TIMEOUT_S = 10.0


class Fitness(msgspec.Struct, frozen=True, order=True):
    is_healthy: bool = False
    peer_count: int = 0  # The nodes that it reaches directly.


MEASURE_FITNESS = Method("measure_fitness", Empty, Fitness)


class HandoverMonitor:
    """Exists on every node, across its terms."""

    def __init__(self, context: ProcessContext, is_slow: Callable[[], bool]) -> None:
        self._context = context
        self._node_id = context.node_config.node_id
        self._is_slow = is_slow
        self._stalled_at_s = -math.inf
        context.rpc_server.register(MEASURE_FITNESS, self._measure_fitness)

    def find_problem(self) -> str | None:
        """Return why this node should not be the controller."""
        node = self._context.topology.nodes.get(self._node_id)
        if node is None or node.is_draining:
            return "it is leaving the cluster"
        if self._is_slow():
            return "its disk or its process is slow"
        if time.monotonic() - self._stalled_at_s < _STALL_PENALTY_S:
            return f"it published no view for {STALL_TIMEOUT_S:g} s"
        return None

    async def monitor_term(self, liveness: LivenessMonitor) -> None:
        """Raise Resignation when this node should give up the role."""
        await gather_or_cancel([self._watch_progress(), self._compare_candidates(liveness)])

    async def _watch_progress(self) -> None:
        """Only the sleeps between successful reads count, so neither a coordinator outage nor a pause is a stall."""
        topology, revision, stalled_s = self._context.topology, 0, 0.0
        while self._node_id in topology.nodes:
            await asyncio.sleep(CHECK_INTERVAL_S)
            try:
                entry = await self._context.coordinator.read_entry(VIEW_KEY)
            except DraftmarkError:
                stalled_s = 0.0
                continue
            previous_revision, revision = revision, entry.revision if entry else 0
            stalled_s = stalled_s + CHECK_INTERVAL_S if revision == previous_revision and topology.shards else 0.0
            self._stalled_at_s = time.monotonic() if stalled_s >= STALL_TIMEOUT_S else -math.inf
        raise Resignation("it was removed from the cluster")

    async def _compare_candidates(self, liveness: LivenessMonitor) -> None:
        nodes = self._context.topology.nodes
        win_counts: dict[str, int] = {}
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            problem = self.find_problem()
            if problem is None and self._count_direct_peers(liveness.reachable_node_ids) == len(nodes):
                win_counts = {}
                continue
            node_ids = sorted(select_candidates(self._context.topology) | {self._node_id})
            fitness = dict(zip(node_ids, await gather_or_cancel(map(self._fetch_fitness, node_ids)), strict=True))
            own = fitness[self._node_id]
            win_counts = {
                node_id: win_counts.get(node_id, 0) + 1
                for node_id, other in fitness.items()
                if other.is_healthy and other > own and 2 * other.peer_count > own.peer_count
            }
            # Peer counts also differ for a moment when a node starts or stops.
            if winners := [key for key, count in win_counts.items() if problem or count >= _COMPARISON_COUNT]:
                reason = problem or f"it reaches {own.peer_count} of {len(nodes)} nodes directly"
                raise Resignation(reason, max(winners, key=fitness.__getitem__))
            await asyncio.sleep(max(COMPARISON_INTERVAL_S, len(nodes) / _COMPARED_NODES_PER_S))

    async def _fetch_fitness(self, node_id: str) -> Fitness:
        try:
            address = get_node_address(self._context, node_id)
            return await self._context.rpc_client.call(address, MEASURE_FITNESS, Empty(), _FITNESS_TIMEOUT_S)
        except DraftmarkError:
            return Fitness()

    async def _measure_fitness(self, _: Empty) -> Fitness:
        nodes = list(self._context.topology.nodes.values())
        pings = (ping_node(self._context.rpc_client, node, PING_TIMEOUT_S) for node in nodes)
        results = await gather_bounded(pings, MAX_STATUS_CALL_COUNT)
        reachable_ids = {node.node_id for node, is_reachable in zip(nodes, results, strict=True) if is_reachable}
        return Fitness(self.find_problem() is None, self._count_direct_peers(reachable_ids))

    def _count_direct_peers(self, reachable_ids: set[str]) -> int:
        nodes, relays = self._context.topology.nodes.values(), self._context.rpc_client.detours.relays
        return sum(node.node_id in reachable_ids and node.address not in relays for node in nodes)
