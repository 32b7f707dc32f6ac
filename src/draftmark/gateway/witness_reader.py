"""Reads of a view's witnesses, with which estimates continue without a majority of the coordinator."""

import asyncio
import math
import random
import time

from draftmark.concurrency.tasks import cancel_tasks, gather_or_cancel, wait_for_first_success
from draftmark.controller.view import ViewRecord
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.witnesses import CONFIRM_VIEW, READ_WITNESS, WITNESS_LEASE_S
from draftmark.errors import DraftmarkError
from draftmark.gateway.watermark import ClockReading

_RENEWAL_INTERVAL_S = 0.35
_MIN_READ_INTERVAL_S = 0.05
_CONFIRMATION_HEDGE_S = 0.2
_CONFIRMATION_TIMEOUT_S = 2.0
_CONFIRMING_HOST_COUNT = 3


class WitnessReader:
    def __init__(self, context: ProcessContext) -> None:
        self.view: ViewRecord | None = None  # The one that this gateway serves.
        self.catalog_revision = 0  # While there is a lease, no change after this revision has returned.
        self._context = context
        self._confirmed_at: ClockReading | None = None  # When the last successful read was sent.
        self._started_at_s = -math.inf
        self._outdated_tick = 0
        self._reads: set[asyncio.Task[bool]] = set()
        self._unsent_read: asyncio.Task[bool] | None = None

    async def close(self) -> None:
        await cancel_tasks(self._reads)

    def has_lease(self) -> bool:
        """Return whether the witnesses have confirmed `view` and `catalog_revision` within their lease."""
        return self._confirmed_at is not None and _read_clocks().compute_elapsed_s(self._confirmed_at) < WITNESS_LEASE_S

    def start_renewal(self) -> None:
        if time.monotonic() - self._started_at_s >= _RENEWAL_INTERVAL_S:
            self._schedule_read()

    async def confirm_view(self) -> bool:
        """Return whether a read that was sent after this call shows no view after `view`.

        The lease is not enough for that, since a hypervisor can stop this host's clocks.
        """
        return await asyncio.shield(self._schedule_read())

    def _schedule_read(self) -> asyncio.Task[bool]:
        if self._unsent_read is None:
            self._unsent_read = task = asyncio.create_task(self._read_witnesses())
            self._reads.add(task)
            task.add_done_callback(self._reads.discard)
        return self._unsent_read

    async def _read_witnesses(self) -> bool:
        await asyncio.sleep(self._started_at_s + _MIN_READ_INTERVAL_S - time.monotonic())
        context, view, sent_at = self._context, self.view, _read_clocks()
        self._unsent_read, self._started_at_s = None, time.monotonic()
        if not (view and view.witness_ids and view.tick > self._outdated_tick):
            return False
        if not context.topology.nodes.keys() >= set(view.witness_ids):
            return False
        request = (context.coordinator.incarnation, view.tick)
        addresses = [context.topology.nodes[node_id].address for node_id in view.witness_ids]
        try:
            states = await gather_or_cancel(
                context.rpc_client.call(address, READ_WITNESS, request, WITNESS_LEASE_S) for address in addresses
            )
        except DraftmarkError:
            return False
        if tuple(state.node_id for state in states) != view.witness_ids:
            return False
        if max(state.tick for state in states) > view.tick:
            self._outdated_tick = view.tick  # More reads would only delay the next views.
            return False
        revisions = (state.catalog_revision for state in states)
        self.catalog_revision = max(self.catalog_revision, view.catalog_revision, *revisions)
        self._confirmed_at = sent_at
        return True

    async def confirm_through_nodes(self, revision: int) -> None:
        """After a delay, have other hosts read VIEW_KEY at `revision` from a majority, which this one may not reach."""
        await asyncio.sleep(_CONFIRMATION_HEDGE_S)
        context = self._context
        nodes = random.sample(list(context.topology.nodes.values()), len(context.topology.nodes))
        addresses = list({node.host_id: node.address for node in nodes}.values())[:_CONFIRMING_HOST_COUNT]
        request = (context.coordinator.incarnation, revision)
        await wait_for_first_success(
            context.rpc_client.call(address, CONFIRM_VIEW, request, _CONFIRMATION_TIMEOUT_S) for address in addresses
        )


def _read_clocks() -> ClockReading:
    return ClockReading(time.monotonic(), time.time())
