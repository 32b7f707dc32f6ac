"""The controller's part of coordinator/witnesses.py."""

import asyncio
import contextlib

from draftmark.controller.election import Term
from draftmark.controller.view import VIEW_KEY, ViewRecord
from draftmark.coordinator.base import ABSENT_ENTRY, VersionedValue
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import ANNOUNCED_TICK_KEY, CATALOG_VERSION_KEY, encode_record
from draftmark.coordinator.witnesses import WitnessRecord, announce_view
from draftmark.errors import DraftmarkError
from draftmark.process.formats import get_active_formats


class ViewAnnouncer:
    def __init__(self, context: ProcessContext, term: Term) -> None:
        self._context = context
        self._term = term
        self._copied_catalog: tuple[int, tuple[str, ...]] = (0, ())  # A revision that one of these nodes has.
        self._published: tuple[ViewRecord, VersionedValue] | None = None
        self._has_new_view = asyncio.Event()

    def needs_announcement(self, previous: ViewRecord | None) -> bool:
        """Return whether the view after `previous` keeps its witnesses, so that one announcement serves both views."""
        has_same_witnesses = previous is not None and previous.witness_ids == self._context.copies.list_holders()
        return has_same_witnesses and get_active_formats().messages >= 2

    async def copy_catalog(self, previous: ViewRecord | None) -> None:
        """Have a witness copy each DROP TABLE that the next view reflects, or that table would appear to be empty."""
        revision = (await self._context.coordinator.read_entry(CATALOG_VERSION_KEY) or ABSENT_ENTRY).revision
        if previous and (revision, previous.witness_ids) != self._copied_catalog:
            record = WitnessRecord(previous.witness_ids, previous.catalog_revision)
            await self._context.copies.wait_for_witness(revision, record)
            self._copied_catalog = revision, previous.witness_ids

    def record_publication(self, record: ViewRecord, entry: VersionedValue) -> None:
        self._published = record, entry
        self._has_new_view.set()

    async def run_announcements(self) -> None:
        """Write ANNOUNCED_TICK_KEY, for the gateways that reach the coordinator but no witness."""
        context = self._context
        while True:
            await self._has_new_view.wait()
            self._has_new_view.clear()
            assert self._published is not None
            record, entry = self._published
            if record.needs_announcement:
                with contextlib.suppress(DraftmarkError):  # The next view's announcement covers this one.
                    await context.coordinator.read_majority(VIEW_KEY, entry.revision)
                    incarnation = context.coordinator.incarnation
                    await announce_view(context.topology, context.rpc_client, incarnation, record.witness_ids, entry)
                    await self._term.commit_transaction({}, {ANNOUNCED_TICK_KEY: encode_record(record.tick)})
