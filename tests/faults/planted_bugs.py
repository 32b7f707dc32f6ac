"""Bugs that a run patches into the server processes as they start, to show that the checker detects them."""

import time
from collections.abc import Callable
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from draftmark.controller.publisher import Publisher
from draftmark.gateway.insertion import TableWriter
from draftmark.gateway.view_cache import ViewCache
from draftmark.ingest.write_order import Sender
from draftmark.protocols.postgres.transactions import Transaction
from draftmark.replication.replica import Replica
from draftmark.storage.wal_segment import SegmentWriter
from tests.simulation.planted_bugs import let_old_disk_vote, store_retry_twice

Patch = pytest.MonkeyPatch


def acknowledge_before_fsync(patch: Patch) -> None:
    """The log is synced at most once a second, and the batches in between are acknowledged at once."""
    sync = SegmentWriter.sync

    def sync_periodically(self: SegmentWriter) -> None:
        if time.monotonic() - getattr(self, "synced_at_s", 0.0) > 1:
            sync(self)
            self.synced_at_s = time.monotonic()

    patch.setattr(SegmentWriter, "sync", sync_periodically)


def skip_fencing(patch: Patch) -> None:
    """A primary ignores later epochs, and its followers do not refuse its earlier one."""
    handle_message, observe_record = Replica.handle_message, Replica.observe_record

    def accept_any_epoch(self: Replica, sender: str, message: object) -> None:
        if self.primary is not None or message.epoch < self.state.epoch:
            message = replace(message, epoch=self.state.epoch)
        handle_message(self, sender, message)

    def ignore_later_epoch(self: Replica, record: object) -> None:
        if self.primary is None or record.epoch == self.state.epoch:
            observe_record(self, record)

    patch.setattr(Replica, "handle_message", accept_any_epoch)
    patch.setattr(Replica, "observe_record", ignore_later_epoch)


def drop_lagging_shards(patch: Patch) -> None:
    """The controller publishes a watermark without the shards that do not answer, and does not list them."""
    advance_manifest = Publisher._advance_manifest

    async def forget_lagging_shards(self: Publisher) -> None:
        await advance_manifest(self)
        self._manifest = replace(self._manifest, lagging_shards={})

    patch.setattr(Publisher, "_advance_manifest", forget_lagging_shards)


def skip_floor_read(patch: Patch) -> None:
    """A gateway serves the view that it has, whatever other gateways have served."""
    acquire_view = ViewCache.acquire_view

    async def serve_latest_view(self: ViewCache, min_tick: int, *arguments: object) -> object:
        return await acquire_view(self, min_tick, *arguments) if min_tick else self.latest_view

    patch.setattr(ViewCache, "acquire_view", serve_latest_view)


def delete_before_inserts(patch: Patch) -> None:
    """An irreversible statement runs while the rows of its transaction are only in memory."""
    patch.setattr(Transaction, "check_change", lambda *arguments, **options: None)


def omit_empty_inserts(patch: Patch) -> None:
    """The identity of a transaction depends on which of its statements have rows."""
    store_inserts = TableWriter.store_inserts

    async def store_inserts_with_rows(self: TableWriter, inserts: list, *arguments: object) -> None:
        if inserts := [insert for insert in inserts if insert.rows.num_rows]:
            await store_inserts(self, inserts, *arguments)

    patch.setattr(TableWriter, "store_inserts", store_inserts_with_rows)


def continue_abandoned_writes(patch: Patch) -> None:
    """A gateway sends a batch until it is stored, even if its client has left."""
    patch.setattr(Sender, "is_abandoned", property(lambda self: False, lambda self, value: None))


class PlantedBug(NamedTuple):
    apply_patch: Callable[[Patch], None]
    scenarios: tuple[str, ...]  # The faults that expose it, repeated where that depends on timing.
    node_count: int


PLANTED_BUGS = {
    "acknowledge-before-fsync": PlantedBug(acknowledge_before_fsync, ("power-loss-all",) * 4, 3),
    "no-fencing": PlantedBug(skip_fencing, ("deposed-primary",), 3),
    "old-disk-votes": PlantedBug(let_old_disk_vote, ("old-disk-lagging-peer",), 3),
    "duplicated-retry": PlantedBug(store_retry_twice, ("kill-gateway",), 3),
    "dropped-shard": PlantedBug(drop_lagging_shards, ("pause-two-nodes",), 5),
    "regressing-watermark": PlantedBug(skip_floor_read, ("pause-gateway",) * 6, 3),
}


# For write_run.py.
PLANTED_WRITE_BUGS = {
    "deletion-before-inserts": delete_before_inserts,
    "empty-inserts-omitted": omit_empty_inserts,
    "abandoned-writes-continue": continue_abandoned_writes,
}


def plant_bug(name: str) -> None:
    (PLANTED_WRITE_BUGS.get(name) or PLANTED_BUGS[name].apply_patch)(Patch())
