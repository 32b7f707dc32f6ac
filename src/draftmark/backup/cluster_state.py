"""Finds a watermark at which the rows, the permanent idempotency keys and the stream positions agree.

The pieces of a batch can fall into different ticks. A barrier therefore makes the gateways hold back new batches with
permanent keys for two ticks. Nothing relies on it: each shard later verifies that no such batch has a row in the
quiet period. journal/backup.md has the argument.
"""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass

from draftmark.backup.row_ages import clip_jumps
from draftmark.catalog.replaced_rows import list_stored_schemas
from draftmark.catalog.schema import CREATING_NAME_PREFIX, TableSchema
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.clock import CLOCK_KEY, ClockRecord, TickJump
from draftmark.controller.deletions import read_deletion_record
from draftmark.controller.health import fetch_manifest
from draftmark.controller.retention import PURGE_HOLDS_PREFIX, PurgeHold
from draftmark.controller.view import VIEW_KEY, TableView, ViewManifest, ViewRecord, decode_view
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import TICK_KEY, decode_record, encode_record
from draftmark.coordinator.table_records import SQL_VIEWS_PREFIX, STREAMS_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.catalog import USERS_PREFIX, decode_users, decode_views
from draftmark.gateway.users import UserRecord
from draftmark.ingest.streams import StreamPosition
from draftmark.ingest.writer import BARRIER_KEY, MAX_BARRIER_DURATION_S
from draftmark.node.backup_service import QuietPeriod
from draftmark.sql.aggregation import And
from draftmark.sql.views import ViewDefinition
from draftmark.storage.commands import AddTombstone, decode_entry

_WATERMARK_TIMEOUT_S = 30.0
_HOLD_RENEWAL_INTERVAL_S = 15.0
_HOLD_DURATION_US = 60_000_000
_LAST_WATERMARK_KEY = "backup_watermark"


@dataclass(frozen=True)
class ClusterState:
    period: QuietPeriod
    manifest: ViewManifest  # Of the view at `tick`.
    schemas: list[TableSchema]
    restoring_names: list[str]  # Of the tables that are omitted, because a restore has not finished them.
    users: list[UserRecord]
    streams: dict[str, dict[str, StreamPosition]]  # By table id and name.
    tick_jumps: tuple[TickJump, ...]  # Through `tick`.
    sql_views: tuple[ViewDefinition, ...] = ()

    @property
    def tick(self) -> int:
        return self.period.through_tick

    def get_table_view(self, table_id: str) -> TableView:
        return self.manifest.tables.get(table_id, TableView())


async def read_issued_tick(context: ProcessContext) -> int:
    entry = await context.coordinator.read_entry(TICK_KEY)
    return decode_record(entry.value, int) if entry else 0


async def read_tick_jumps(context: ProcessContext) -> tuple[TickJump, ...]:
    entry = await context.coordinator.read_entry(CLOCK_KEY)
    return decode_record(entry.value, ClockRecord).jumps if entry else ()


async def wait_for_view(context: ProcessContext, min_tick: int) -> ViewRecord:
    deadline_s = time.monotonic() + _WATERMARK_TIMEOUT_S
    while time.monotonic() < deadline_s:
        entry = await context.coordinator.read_entry(VIEW_KEY)
        if entry and (view := decode_view(entry.value, ViewRecord)).tick >= min_tick:
            return view
        await asyncio.sleep(0.05)
    raise DraftmarkError(ErrorCode.UNAVAILABLE, "the cluster's watermark is not advancing")


def check_complete(context: ProcessContext, manifest: ViewManifest) -> None:
    if manifest.lagging_shards:
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"shard-{min(manifest.lagging_shards)} is lagging")
    for shard_id, epoch in context.topology.epochs.items():
        if epoch.generation != manifest.shard_generations.get(shard_id, 0):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"shard-{shard_id} is being recovered")


async def read_complete_view(context: ProcessContext) -> tuple[int, ViewManifest]:
    """Return the tick and the manifest of a view that covers every acknowledged row."""
    view = await wait_for_view(context, await read_issued_tick(context) + 1)
    check_complete(context, manifest := await fetch_manifest(context, view))
    return view.tick, manifest


@asynccontextmanager
async def hold_purges(context: ProcessContext) -> AsyncIterator[None]:
    """Keep the rows of any later watermark readable, although DELETE removes them from newer views."""
    key, tick = PURGE_HOLDS_PREFIX + secrets.token_hex(8), await read_issued_tick(context)

    async def write_hold() -> None:
        hold = PurgeHold(tick, await read_issued_tick(context) + _HOLD_DURATION_US)
        await context.coordinator.commit_transaction({}, {key: encode_record(hold)})

    async def renew_hold() -> None:
        while True:
            await asyncio.sleep(_HOLD_RENEWAL_INTERVAL_S)
            with suppress(DraftmarkError):
                await write_hold()

    await write_hold()
    renewal = asyncio.create_task(renew_hold())
    try:
        yield
    finally:
        await cancel_tasks([renewal])
        with suppress(DraftmarkError):  # It expires.
            await context.coordinator.commit_transaction({}, {key: None})


async def capture_state(context: ProcessContext, drain_time_s: float) -> ClusterState:
    """Return a state that covers every acknowledged row. Batches in progress get `drain_time_s` to finish."""
    coordinator = context.coordinator
    check_complete(context, await fetch_manifest(context, await wait_for_view(context, 0)))
    expiry_tick = await read_issued_tick(context) + int(MAX_BARRIER_DURATION_S * 1e6)
    revision = await coordinator.commit_transaction({}, {BARRIER_KEY: encode_record(expiry_tick)})
    try:
        await asyncio.sleep(drain_time_s)
        first_view = await wait_for_view(context, await read_issued_tick(context) + 1)
        await context.topology.refresh()
        earlier_schemas = list(context.topology.tables.values())
        finished_ids = {schema.table_id for schema in earlier_schemas if not schema.is_restoring}
        stream_entries = await coordinator.read_prefix(STREAMS_PREFIX)
        view = await _reserve_next_view(context)
        period = QuietPeriod(first_view.tick, view.tick, await read_issued_tick(context) + 1)
    finally:
        with suppress(DraftmarkError):  # It expires, and this error would replace a cancellation.
            await coordinator.commit_transaction({BARRIER_KEY: revision or 0}, {BARRIER_KEY: None})
    manifest = await fetch_manifest(context, view)
    await context.topology.refresh()
    check_complete(context, manifest)
    schemas = select_tables(context.topology.tables, manifest, finished_ids)
    sql_views = tuple(decode_views(await coordinator.read_prefix(SQL_VIEWS_PREFIX)))
    restoring_names = sorted(context.topology.tables.keys() - {schema.name for schema in schemas})
    schemas = [schema for schema in schemas if not _is_created_after(schema, view.tick, earlier_schemas)]
    for schema in schemas:
        if table := manifest.tables.get(schema.table_id):
            await _check_no_pending_truncation(context, schema, table)
    users = decode_users(await coordinator.read_prefix(USERS_PREFIX))
    streams: dict[str, dict[str, StreamPosition]] = {}
    for key, entry in stream_entries.items():
        _, table_id, name = key.split("/")
        streams.setdefault(table_id, {})[name] = decode_record(entry.value, StreamPosition)
    jumps = clip_jumps(await read_tick_jumps(context), view.tick)
    return ClusterState(period, manifest, schemas, restoring_names, users, streams, jumps, sql_views)


def select_tables(
    tables: Mapping[str, TableSchema], manifest: ViewManifest, finished_ids: set[str]
) -> list[TableSchema]:
    """`tables` is newer than `manifest`. `finished_ids` is older, and omits the tables that a restore was filling."""
    table_ids = list_stored_schemas(tables.values())
    if any(table.models and table_id not in table_ids for table_id, table in manifest.tables.items()):
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "a table was dropped just after the watermark")
    return [schema for _, schema in sorted(tables.items()) if schema.origin is None or schema.table_id in finished_ids]


def _is_created_after(schema: TableSchema, tick: int, earlier_schemas: list[TableSchema]) -> bool:
    """Return whether CREATE TABLE AS has stored rows after `tick`. A replacement has a `first_tick` too."""
    return schema.first_tick > tick and not any(
        each.name == schema.name
        or (each.table_id == schema.table_id and not each.name.startswith(CREATING_NAME_PREFIX))
        for each in earlier_schemas
    )


async def _reserve_next_view(context: ProcessContext) -> ViewRecord:
    """Return a view that no other backup uses, since its tick names the index."""
    coordinator = context.coordinator
    while True:
        view = await wait_for_view(context, await read_issued_tick(context) + 1)
        entry = await coordinator.read_entry(_LAST_WATERMARK_KEY)
        if entry is None or decode_record(entry.value, int) < view.tick:
            expected = {_LAST_WATERMARK_KEY: entry.revision if entry else 0}
            if await coordinator.commit_transaction(expected, {_LAST_WATERMARK_KEY: encode_record(view.tick)}):
                return view


async def _check_no_pending_truncation(context: ProcessContext, schema: TableSchema, table: TableView) -> None:
    """Such a schema has already invalidated the idempotency keys of rows that the view still covers."""
    for number in range(table.deletions.count + 1, schema.deletion_count + 1):
        entry = await read_deletion_record(context.coordinator, schema.table_id, number)
        for command in decode_entry(entry.value) if entry else ():
            if isinstance(command, AddTombstone) and command.predicate == And():
                raise DraftmarkError(ErrorCode.UNAVAILABLE, f'table "{schema.name}" is being truncated')
