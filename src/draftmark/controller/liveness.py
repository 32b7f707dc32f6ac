"""The controller's failure detector."""

import asyncio
import time

from draftmark.coordinator.context import ProcessContext, ping_node
from draftmark.coordinator.records import NodeRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.model_transfer import SuspectNodes

_PINGS_PER_S = 200
PING_TIMEOUT_S = 2.0
_ISOLATION_TIMEOUT_S = 1.0
# For a term that has never reached a majority. The other nodes may all be down, and then resigning gains nothing.
_INITIAL_ISOLATION_TIMEOUT_S = 60.0


class LivenessMonitor:
    """Pings all nodes in rounds, and accumulates how long each has been unreachable.

    Time only accumulates in rounds in which most nodes answer. Otherwise the likely cause is this node's own network,
    or an outage that moving replicas would make worse.
    """

    def __init__(self, context: ProcessContext, suspects: SuspectNodes) -> None:
        self.suspects = suspects
        self.reachable_node_ids: set[str] = set()
        self.has_majority = False
        self._context = context
        self._unreachable_s: dict[str, float] = {}

    def list_failed_nodes(self, delay_s: float) -> set[str]:
        """Return the nodes that have been unreachable for `delay_s`."""
        return {node_id for node_id, duration_s in self._unreachable_s.items() if duration_s >= delay_s}

    async def run(self) -> None:
        """Raise UNAVAILABLE, which ends the term, if this node is cut off, alone or with its host."""
        try:
            await self._ping_nodes()
        finally:
            self.suspects.unreachable_ids = set()

    async def _ping_nodes(self) -> None:
        isolation_timeout_s, isolated_since_s = _INITIAL_ISOLATION_TIMEOUT_S, None
        round_end_s = time.monotonic()
        while True:
            nodes = list(self._context.topology.nodes.values())
            interval_s = max(0.5, len(nodes) / _PINGS_PER_S)
            pings = (ping_node(self._context.rpc_client, node, PING_TIMEOUT_S) for node in nodes)
            results = await asyncio.gather(*pings)
            # The limit keeps a pause of this process from counting.
            round_s = min(time.monotonic() - round_end_s, interval_s + PING_TIMEOUT_S)
            round_end_s = time.monotonic()
            self.reachable_node_ids = {node.node_id for node, result in zip(nodes, results, strict=True) if result}
            self.suspects.unreachable_ids = {node.node_id for node in nodes} - self.reachable_node_ids
            active_node_ids = {node.node_id for node in nodes if not node.is_draining}
            self.has_majority = 2 * len(active_node_ids & self.reachable_node_ids) > len(active_node_ids)
            self._unreachable_s = {
                node.node_id: self._unreachable_s.get(node.node_id, -round_s) + round_s
                for node in nodes
                if self.has_majority and node.node_id not in self.reachable_node_ids
            }
            if self.has_majority:
                isolation_timeout_s = _ISOLATION_TIMEOUT_S
            if not self._is_isolated(nodes):
                isolated_since_s = None
            elif isolated_since_s is None:
                isolated_since_s = time.monotonic()
            elif time.monotonic() - isolated_since_s > isolation_timeout_s:
                raise DraftmarkError(ErrorCode.UNAVAILABLE, "the controller reaches no other host or node")
            await asyncio.sleep(interval_s)

    def _is_isolated(self, nodes: list[NodeRecord]) -> bool:
        """With fewer than three hosts or nodes, the silent side is as likely to be down."""
        config = self._context.node_config
        if len({node.host_id for node in nodes}) >= 3:
            return all(node.host_id == config.host_id for node in nodes if node.node_id in self.reachable_node_ids)
        return len(nodes) >= 3 and self.reachable_node_ids <= {config.node_id}
