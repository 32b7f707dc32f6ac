"""The controller's failure detector."""

import asyncio
import time

from draftmark.coordinator.context import ProcessContext, ping_node
from draftmark.errors import DraftmarkError, ErrorCode

_PINGS_PER_S = 200
_ISOLATION_TIMEOUT_S = 1.0
# For a term that has never reached a majority. The other nodes may all be down, and then resigning gains nothing.
_INITIAL_ISOLATION_TIMEOUT_S = 60.0


class LivenessMonitor:
    """Pings all nodes in rounds, and accumulates how long each has been unreachable.

    Time only accumulates in rounds in which most nodes answer. Otherwise the likely cause is this node's own network,
    or an outage that moving replicas would make worse.
    """

    def __init__(self, context: ProcessContext) -> None:
        self.reachable_node_ids: set[str] = set()
        self.has_majority = False
        self._context = context
        self._unreachable_s: dict[str, float] = {}

    def list_failed_nodes(self) -> set[str]:
        delay_s = self._context.topology.settings.replica_replacement_delay_s
        return {node_id for node_id, duration_s in self._unreachable_s.items() if duration_s >= delay_s}

    async def run(self) -> None:
        """Raise UNAVAILABLE, which ends the term, if this node reaches the coordinator but no other node."""
        isolation_timeout_s, isolated_since_s = _INITIAL_ISOLATION_TIMEOUT_S, None
        while True:
            nodes = list(self._context.topology.nodes.values())
            interval_s = max(0.5, len(nodes) / _PINGS_PER_S)
            results = await asyncio.gather(*(ping_node(self._context.rpc_client, node, 2.0) for node in nodes))
            self.reachable_node_ids = {node.node_id for node, result in zip(nodes, results, strict=True) if result}
            active_node_ids = {node.node_id for node in nodes if not node.is_draining}
            self.has_majority = 2 * len(active_node_ids & self.reachable_node_ids) > len(active_node_ids)
            self._unreachable_s = {
                node.node_id: self._unreachable_s.get(node.node_id, -interval_s) + interval_s
                for node in nodes
                if self.has_majority and node.node_id not in self.reachable_node_ids
            }
            if self.has_majority:
                isolation_timeout_s = _ISOLATION_TIMEOUT_S
            if len(nodes) < 3 or self.reachable_node_ids - {self._context.node_config.node_id}:
                isolated_since_s = None
            elif isolated_since_s is None:
                isolated_since_s = time.monotonic()
            elif time.monotonic() - isolated_since_s > isolation_timeout_s:
                raise DraftmarkError(ErrorCode.UNAVAILABLE, f"the controller reaches none of {len(nodes) - 1} peers")
            await asyncio.sleep(interval_s)
