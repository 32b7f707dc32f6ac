"""Makes a manifest agree with the shards again, after the loss of its file or of a shard's rows."""

import asyncio
import math
import time
import uuid
from collections.abc import Collection, Mapping, Sequence
from typing import TypeVar

import msgspec

from draftmark.catalog.replaced_rows import is_replaced_table
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.controller.clock import ClockRecord
from draftmark.controller.election import Term
from draftmark.controller.model_messages import COUNT_ROWS, CountRowsRequest
from draftmark.controller.remote_tasks import run_remote_task
from draftmark.controller.training_policy import WINDOWS_PER_RETENTION
from draftmark.controller.view import (
    RECOVERY_VIEW_KEY,
    AppliedDeletions,
    Coarsening,
    Cut,
    Expiry,
    ModelKind,
    ModelRecord,
    RowRange,
    TableView,
    ViewManifest,
)
from draftmark.coordinator.base import MAX_TRANSACTION_KEY_COUNT
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import EpochRecord, decode_record, encode_record
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.rpc import Empty, Method
from draftmark.storage.model_transfer import get_node_address

ValueT = TypeVar("ValueT")

# A gateway sends its encoded manifest to a controller that has none.
OFFER_MANIFEST = Method("offer_manifest", bytes, Empty)
# Each is followed by a table id.
RETENTION_PREFIX = "retention/"  # TableView.retained_tick
COARSENING_PREFIX = "coarsening/"  # TableView.coarsening
APPLIED_DELETIONS_PREFIX = "applied_deletions/"  # TableView.deletions
_FAILOVER_TIMEOUT_S = 10.0
_RETRY_DELAY_S = 0.1


class TableRecords:
    """Keeps in the coordinator the parts of the manifest that the rows do not determine."""

    def __init__(self, term: Term) -> None:
        self._term = term
        self._recovery_revision = 0
        self._recovery_values: dict[str, bytes] = {}
        self._values: dict[str, bytes] = {}

    async def load_records(self) -> None:
        for prefix in (RETENTION_PREFIX, COARSENING_PREFIX, APPLIED_DELETIONS_PREFIX):
            entries = await self._term.coordinator.read_prefix(prefix)
            self._values |= {key: entry.value for key, entry in entries.items()}

    async def store_records(self, manifest: ViewManifest) -> None:
        """Call this before `manifest` is published, so that no row returns that an answer has omitted."""
        values = {
            prefix + table_id: encode_record(value)
            for table_id, table in manifest.tables.items()
            for prefix, value in (
                (RETENTION_PREFIX, table.retained_tick),
                (COARSENING_PREFIX, table.coarsening),
                (APPLIED_DELETIONS_PREFIX, table.deletions != AppliedDeletions() and table.deletions),
            )
            if value
        }
        keys = [key for key in values.keys() | self._values.keys() if values.get(key) != self._values.get(key)]
        for start in range(0, len(keys), MAX_TRANSACTION_KEY_COUNT):
            writes = {key: values.get(key) for key in keys[start : start + MAX_TRANSACTION_KEY_COUNT]}
            await self._commit_writes(writes)
        self._values = values

    async def store_recovery_view(self, view: bytes) -> int:
        """Return the revision that copies need, so that a rebuilt coordinator brings back no row that `view` omits."""
        if self._values != self._recovery_values:
            self._recovery_revision = await self._commit_writes({RECOVERY_VIEW_KEY: view})
            self._recovery_values = self._values
        return self._recovery_revision

    async def _commit_writes(self, writes: Mapping[str, bytes | None]) -> int:
        if (revision := await self._term.commit_transaction({}, writes)) is None:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "this node lost the election")
        return revision

    def restore_table(self, schema: TableSchema, tick: int, clock: ClockRecord) -> TableView:
        """List the retained rows through `tick` as models without a file. `recount_rows` sets their row counts.

        A model expires as a whole, so each spans at most a window's share of the retention.
        """
        table_id, split_ticks = schema.table_id, []
        if retention_us := schema.retention_us:
            step_us = -(-retention_us // WINDOWS_PER_RETENTION)
            ticks = clock.list_split_ticks(tick, retention_us, step_us)
            split_ticks = sorted({*ticks, *(each for each, _ in schema.ingest_ticks)})
        retained_tick = decode_record(self._values.get(RETENTION_PREFIX + table_id, b"0"), int)
        coarsening = self._values.get(COARSENING_PREFIX + table_id)
        deletions = self._values.get(APPLIED_DELETIONS_PREFIX + table_id, b"{}")
        ranges = RowRange(Cut(retained_tick), Cut(tick), 0).split_ticks(split_ticks)
        return TableView(
            tuple(ModelRecord(rows, ModelKind.WINDOW, None) for rows in ranges),
            retained_tick=retained_tick,
            expiries=(Expiry(tick, retained_tick, is_known=False),) if retained_tick else (),
            coarsening=decode_record(coarsening, Coarsening) if coarsening else None,
            deletions=decode_record(deletions, AppliedDeletions),
        )


async def query_shards(
    context: ProcessContext,
    method: Method[CountRowsRequest, list[ValueT]],
    schemas: dict[str, TableSchema],
    ranges: Sequence[tuple[str, RowRange]],
    shard_ids: Collection[int],
) -> list[tuple[ValueT, ...]]:
    """Return every shard's value for each (table id, range).

    A tombstone can take any time per row, so heartbeats bound the wait instead of a timeout.
    """

    async def query_shard(shard_id: int) -> list[ValueT]:
        ticks = [(key, rows.start.get_tick(shard_id), rows.end.get_tick(shard_id)) for key, rows in ranges]
        deadline_s = math.inf
        while True:
            request = CountRowsRequest(shard_id, schemas, ticks, uuid.uuid4().hex)
            try:
                address = get_node_address(
                    context, context.topology.epochs.get(shard_id, EpochRecord(shard_id)).primary
                )
                return await run_remote_task(context.rpc_client, address, method, request, request.task_id)
            except DraftmarkError as error:
                deadline_s = min(deadline_s, time.monotonic() + _FAILOVER_TIMEOUT_S)
                if not error.retryable or time.monotonic() > deadline_s:
                    raise
            await asyncio.sleep(_RETRY_DELAY_S)

    return list(zip(*await gather_or_cancel(map(query_shard, shard_ids)), strict=True))


async def count_rows(
    context: ProcessContext,
    schemas: dict[str, TableSchema],
    ranges: Sequence[tuple[str, RowRange]],
    shard_ids: Collection[int],
) -> list[int]:
    """Return the rows of each (table id, range) that remain after the deletions of the table's schema."""
    return list(map(sum, await query_shards(context, COUNT_ROWS, schemas, ranges, shard_ids)))


def _add_gap_models(table: TableView, tick: int) -> TableView:
    """List the ranges through `tick` that have no model, because they had no rows, as models without a file."""
    models, start = [], Cut(table.retained_tick)
    for model in (*table.models, None):
        if start.tick < (end := model.rows.start if model else Cut(tick)).tick:
            models.append(ModelRecord(RowRange(start, end, 0), ModelKind.WINDOW, None))
        if model:
            models.append(model)
            start = model.rows.end
    return msgspec.structs.replace(table, models=tuple(models))


async def recount_rows(
    context: ProcessContext,
    schemas: Mapping[str, TableSchema],
    tables: dict[str, TableView],
    shard_ids: Collection[int],
    recovered_tick: int = 0,
) -> dict[str, TableView]:
    """Give each model without a file the row count that the shards now have, and drop those without rows.

    Through `recovered_tick`, rows may have returned where no model is. Copies of replaced rows are obsolete by then.
    """
    if recovered_tick:
        tables = {
            key: table if is_replaced_table(key) else _add_gap_models(table, recovered_tick)
            for key, table in tables.items()
        }
    # A recovered shard may again have the rows that expired while it lagged.
    ranges = [
        (key, model.rows.trim_start(table.retained_tick))
        for key, table in tables.items()
        for model in table.models
        if model.file is None
    ]
    model_schemas = {key: table.get_model_schema(schemas[key]) for key, table in tables.items()}
    row_counts = await count_rows(context, model_schemas, ranges, shard_ids)
    counted = (RowRange(rows.start, rows.end, count) for (_, rows), count in zip(ranges, row_counts, strict=True))

    def update_model(model: ModelRecord) -> ModelRecord:
        if model.file is not None:
            return model
        return msgspec.structs.replace(model, rows=next(counted))

    return {
        table_id: msgspec.structs.replace(
            table, models=tuple(model for model in map(update_model, table.models) if model.rows.row_count)
        )
        for table_id, table in tables.items()
    }
