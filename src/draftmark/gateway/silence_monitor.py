"""Finds the node that delays a tick for which a query waits, and tells the others; see journal/early-failover.md."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

from draftmark.coordinator.context import ProcessContext, ping_node
from draftmark.coordinator.silent_nodes import REPORT_SILENT_NODES
from draftmark.tasks import cancel_tasks

CHECK_INTERVAL_S = 0.125
SILENT_CHECK_COUNT = 8  # Checks are counted in place of time, so a pause of this process counts as one.
MAX_NODE_COUNT = 64  # In a larger cluster, the pings cost more and healthy event loops lag longer.
_PING_TIMEOUT_S = 5.0


@dataclass
class _Probe:
    ping: asyncio.Task[bool]
    check_count: int  # Since the node's first unanswered ping.

    @property
    def is_answered(self) -> bool:
        return self.ping.done() and self.ping.result()


class SilenceMonitor:
    def __init__(self, context: ProcessContext, get_outdated_tick: Callable[[], int | None]) -> None:
        """`get_outdated_tick` returns the served tick if a query waits for a later one, and otherwise None."""
        self._context = context
        self._get_outdated_tick = get_outdated_tick
        self._probes: dict[str, _Probe] = {}

    async def run(self) -> None:
        tick = None
        try:
            while True:
                await asyncio.sleep(CHECK_INTERVAL_S)
                previous_tick, tick = tick, self._get_outdated_tick()
                nodes = self._context.topology.nodes
                self._probes = {
                    node_id: probe
                    for node_id, probe in self._probes.items()
                    if node_id in nodes and not (probe.ping.done() if tick is None else probe.is_answered)
                }
                for probe in self._probes.values():
                    probe.check_count += 1
                if tick is not None and tick == previous_tick and len(nodes) <= MAX_NODE_COUNT:
                    await self._report_silent_nodes()
                    self._send_pings()
        finally:
            await cancel_tasks(probe.ping for probe in self._probes.values())

    def _send_pings(self) -> None:
        for node_id, node in self._context.topology.nodes.items():
            probe = self._probes.get(node_id)
            if probe is None or probe.ping.done():
                ping = asyncio.create_task(ping_node(self._context.rpc_client, node, _PING_TIMEOUT_S))
                self._probes[node_id] = _Probe(ping, probe.check_count if probe else 0)

    async def _report_silent_nodes(self) -> None:
        """Unless most nodes answer within one check, the likely cause is load or this gateway's own network."""
        context, nodes = self._context, self._context.topology.nodes
        silent_ids = tuple(key for key, probe in self._probes.items() if probe.check_count >= SILENT_CHECK_COUNT)
        if silent_ids and 2 * len(self._probes) < len(nodes):
            await context.silent_nodes.record_report(silent_ids)
            for node_id in nodes.keys() - silent_ids:
                context.rpc_client.send(nodes[node_id].address, REPORT_SILENT_NODES, silent_ids)
