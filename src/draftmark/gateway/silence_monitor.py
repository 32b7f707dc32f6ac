"""Finds the node that delays an awaited tick, and tells the others; see journal/early-failover.md."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from draftmark.concurrency.tasks import cancel_tasks, gather_or_cancel
from draftmark.controller.election import select_candidates
from draftmark.coordinator.context import ProcessContext, ping_node
from draftmark.coordinator.silent_nodes import LIST_AWAITED_NODES, REPORT_SILENT_NODES
from draftmark.errors import DraftmarkError

CHECK_INTERVAL_S = 0.125
SILENT_CHECK_COUNT = 8  # Checks are counted in place of time, so a pause of this process counts as one.
SAMPLE_NODE_COUNT = 32
_MAX_AWAITED_NODE_COUNT = 16
_PING_TIMEOUT_S = 5.0
_POLL_TIMEOUT_S = 1.0


@dataclass
class _Probe:
    ping: asyncio.Task[bool]
    check_count: int  # Since the node's first unanswered ping.

    @property
    def is_answered(self) -> bool:
        return self.ping.done() and self.ping.result()


class SilenceMonitor:
    """Pings a fixed sample of the nodes, the controller and the nodes that it awaits, so the cost has a bound."""

    def __init__(self, context: ProcessContext, get_outdated_tick: Callable[[], int | None]) -> None:
        """`get_outdated_tick` returns the served tick if a query or late rows await a later one, or None."""
        self._context = context
        self._get_outdated_tick = get_outdated_tick
        self._probes: dict[str, _Probe] = {}
        self._awaited_ids: list[str] = []

    async def run(self) -> None:
        await gather_or_cancel([self._check_nodes(), self._poll_awaited_nodes()])

    async def _poll_awaited_nodes(self) -> None:
        topology = self._context.topology
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            awaited_ids = []
            if topology.controller and len(topology.nodes) > SAMPLE_NODE_COUNT and self._get_outdated_tick():
                with suppress(DraftmarkError):
                    awaited_ids = await self._context.rpc_client.call(
                        topology.controller.address, LIST_AWAITED_NODES, _MAX_AWAITED_NODE_COUNT, _POLL_TIMEOUT_S
                    )
            self._awaited_ids = awaited_ids

    async def _check_nodes(self) -> None:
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
                if tick is not None and tick == previous_tick:
                    watched_ids = self._select_watched_nodes()
                    await self._report_silent_nodes(watched_ids)
                    self._send_pings(watched_ids)
        finally:
            await cancel_tasks(probe.ping for probe in self._probes.values())

    def _select_watched_nodes(self) -> set[str]:
        topology = self._context.topology
        sample_ids = sorted(topology.nodes)[:: math.ceil(len(topology.nodes) / SAMPLE_NODE_COUNT) or 1]
        node_ids = {*sample_ids, *self._awaited_ids, *self._probes}
        if topology.controller is not None:
            node_ids.add(topology.controller.node_id)
        return node_ids & topology.nodes.keys()

    def _send_pings(self, watched_ids: set[str]) -> None:
        for node_id in watched_ids:
            node, probe = self._context.topology.nodes[node_id], self._probes.get(node_id)
            if probe is None or probe.ping.done():
                ping = asyncio.create_task(ping_node(self._context.rpc_client, node, _PING_TIMEOUT_S))
                self._probes[node_id] = _Probe(ping, probe.check_count if probe else 0)

    async def _report_silent_nodes(self, watched_ids: set[str]) -> None:
        """Unless most nodes answer within one check, the likely cause is load or this gateway's own network."""
        context, topology = self._context, self._context.topology
        silent_ids = tuple(key for key, probe in self._probes.items() if probe.check_count >= SILENT_CHECK_COUNT)
        if silent_ids and 2 * len(self._probes) < len(watched_ids):
            await context.silent_nodes.record_report(silent_ids)
            recipient_ids = watched_ids | select_candidates(topology)
            for epoch in topology.epochs.values():
                if epoch.primary in silent_ids:
                    recipient_ids.update(epoch.members)
            for node_id in recipient_ids.difference(silent_ids) & topology.nodes.keys():
                context.rpc_client.send(topology.nodes[node_id].address, REPORT_SILENT_NODES, silent_ids)
