"""Reads of a view's witnesses, with which estimates continue without a majority of the coordinator."""

import asyncio
import math
import random
import time
from collections.abc import Callable
from contextlib import suppress

from draftmark.concurrency.tasks import cancel_tasks, gather_or_cancel, wait_for_first_success
from draftmark.controller.view import ViewRecord
from draftmark.coordinator.base import Snapshot, VersionedValue
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import ANNOUNCED_TICK_KEY, decode_record
from draftmark.coordinator.witnesses import (
    CONFIRM_VIEW,
    READ_ANNOUNCED_VIEW,
    READ_COPY,
    READ_WITNESS,
    WITNESS_LEASE_S,
    announce_view,
)
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.watermark import ClockReading
from draftmark.process.formats import get_active_formats

_MIN_READ_INTERVAL_S = 0.05
_CONFIRMATION_HEDGE_S = 0.2
_CONFIRMATION_TIMEOUT_S = 2.0
_CONFIRMING_HOST_COUNT = 3
_COPY_TIMEOUT_S = 5.0


class WitnessReader:
    def __init__(self, context: ProcessContext, observe_announcement: Callable[[VersionedValue], None]) -> None:
        self.is_preferred = False  # The coordinator has been silent, so estimates ask the witnesses first.
        self.view: ViewRecord | None = None  # The one that this gateway serves.
        self.catalog_revision = 0  # While there is a lease, no change after this revision has returned.
        self._context = context
        self._observe_announcement = observe_announcement
        self._confirmed_at: ClockReading | None = None  # When the last successful read was sent.
        self._started_at_s = -math.inf
        self._reads: set[asyncio.Task[bool]] = set()
        self._unsent_read: asyncio.Task[bool] | None = None

    async def close(self) -> None:
        await cancel_tasks(self._reads)

    def has_lease(self) -> bool:
        """Return whether the witnesses have confirmed `view` and `catalog_revision` within their lease."""
        return self._confirmed_at is not None and _read_clocks().compute_elapsed_s(self._confirmed_at) < WITNESS_LEASE_S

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
        if not (view and view.witness_ids):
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
        ticks = [state.tick for state in states]
        if max(ticks) > view.tick:
            if get_active_formats().messages >= 2:
                with suppress(DraftmarkError):
                    address = addresses[ticks.index(max(ticks))]
                    entry = await context.rpc_client.call(address, READ_ANNOUNCED_VIEW, request[0], WITNESS_LEASE_S)
                    if entry.revision:
                        self._observe_announcement(entry)
            return False
        revisions = (state.catalog_revision for state in states)
        self.catalog_revision = max(self.catalog_revision, view.catalog_revision, *revisions)
        self._confirmed_at = sent_at
        return True

    async def read_prefixes(self, prefixes: list[str], min_revision: int) -> list[Snapshot]:
        """Like `Coordinator.read_recent_prefix` for each of `prefixes`, from the copy of a witness."""
        context, failure = self._context, DraftmarkError(ErrorCode.UNAVAILABLE, "no witness serves its copy")
        witness_ids = self.view.witness_ids if self.view and get_active_formats().messages >= 2 else ()
        request = (context.coordinator.incarnation, min_revision, prefixes)
        for node in filter(None, map(context.topology.nodes.get, witness_ids)):
            try:
                revision, groups = await context.rpc_client.call(node.address, READ_COPY, request, _COPY_TIMEOUT_S)
                return [Snapshot().apply_changes(entries, revision) for entries in groups]
            except DraftmarkError as error:
                failure = error
        raise failure

    async def announce_view(self, record: ViewRecord, entry: VersionedValue) -> None:
        """Return once a witness counts `record`, the value of `entry`, which a majority of the coordinator shows."""
        context = self._context
        incarnation = context.coordinator.incarnation
        announcement = announce_view(context.topology, context.rpc_client, incarnation, record.witness_ids, entry)
        await wait_for_first_success([announcement, self._require_announced_tick(record.tick)])

    async def _require_announced_tick(self, tick: int) -> None:
        await asyncio.sleep(_CONFIRMATION_HEDGE_S)
        entry = await self._context.coordinator.read_entry(ANNOUNCED_TICK_KEY)
        if entry is None or decode_record(entry.value, int) < tick:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"no witness has acknowledged the view with tick {tick}")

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
