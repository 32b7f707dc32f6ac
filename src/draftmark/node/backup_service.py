"""A node's part in backup and restore: it writes its replicas' rows and batch records, and inserts row groups."""

import asyncio
import os
import secrets
import time
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from functools import lru_cache, partial
from itertools import chain
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import xxhash
import zstandard

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.keys import PERMANENT_KEY_PREFIX
from draftmark.ingest.writer import BatchWriter
from draftmark.node.replica_host import ReplicaHost
from draftmark.process.formats import get_active_formats
from draftmark.replication.client import ShardClient
from draftmark.replication.override import LostTicks, list_affecting_losses, list_lost_ticks
from draftmark.rpc import Method
from draftmark.storage.backup_location import BackupLocation, parse_checksum
from draftmark.storage.backup_rows import clear_generated_values, encode_parquet_files, read_batch
from draftmark.storage.batch_archive import compute_restore_tag, pack_records, view_restore_tags
from draftmark.storage.shard_state import (
    ABANDONED_TICK,
    LOST_RECORDS_ID,
    LOST_TICK,
    MAX_TICK,
    MIN_OWNER_TAG,
    UNKNOWN_DIGEST,
    OpenRecord,
    ShardState,
    compute_owner_tag,
)
from draftmark.storage.shard_store import ShardStore

ResultT = TypeVar("ResultT")

MIN_FILE_RAW_BYTES = 128 << 20  # An export ends with the first segment that takes it past this size.
_CATCH_UP_TIMEOUT_S = 5.0
_OPEN_BATCH_TIMEOUT_S = 10.0
_ABANDONED_BATCH_AGE_US = 60_000_000  # A backup does not wait for an unfinished batch that is older.
_CONFLICT_MESSAGE = "a load or a stream was storing a batch at the watermark"


class SplitRowsRequest(msgspec.Struct, frozen=True):
    shard_id: int
    ranges: list[tuple[str, int, int]]  # (table_id, after_tick, through_tick)
    raw_row_bytes: dict[str, int]  # By table id.


class ExportRowsRequest(msgspec.Struct, frozen=True):
    shard_id: int
    schema: TableSchema
    after_tick: int
    through_tick: int
    row_count: int
    location: BackupLocation
    name_prefix: str


class QuietPeriod(NamedTuple):
    """The ticks in (after_tick, through_tick], in which no batch with a permanent key should have stored a row."""

    after_tick: int
    through_tick: int
    max_opened_tick: int  # A batch that was opened later has no row up to `through_tick`.


class ExportRecordsRequest(msgspec.Struct, frozen=True):
    shard_id: int
    period: QuietPeriod
    owner_ids: set[str]  # See `TableSchema.record_owner_ids`.
    location: BackupLocation
    name_prefix: str
    omitted_batch_ids: set[bytes]  # The files omit those of these batches that are unfinished,
    min_tick: int  # once the replica has closed this tick.
    last_piece_ticks: dict[bytes, int]  # By batch id. An earlier TRUNCATE must not release an abandoned batch's key.


class ExportRecordsResponse(msgspec.Struct, frozen=True):
    file_sizes: dict[str, int]  # By name, oldest records first.
    abandoned_count: int
    omitted_batch_ids: set[bytes]


class ListUnfinishedRequest(msgspec.Struct, frozen=True):
    shard_id: int
    period: QuietPeriod


class ListUnfinishedResponse(msgspec.Struct, frozen=True):
    records: dict[bytes, OpenRecord]  # By batch key.
    piece_ticks: dict[bytes, int]  # Of the unreleased pieces up to the watermark, by piece id.
    unpublished_drops: tuple[tuple[str, int, int], ...]  # See `ShardState`.


class VerifyFilesRequest(msgspec.Struct, frozen=True):
    location: BackupLocation
    file_names: list[str]


class RestoreRowsRequest(msgspec.Struct, frozen=True):
    schema: TableSchema
    location: BackupLocation
    file_name: str
    row_count: int  # Of the file.
    start_row: int


class RestoreRowsResponse(msgspec.Struct, frozen=True):
    row_count: int
    last_tick: int


# The response has the ranges of the exports, without those that hold no row.
SPLIT_ROWS = Method("split_rows", SplitRowsRequest, list[tuple[str, int, int]])
EXPORT_ROWS = Method("export_rows", ExportRowsRequest, dict[str, int])  # The size of each file, by name.
VERIFY_FILES = Method("verify_backup_files", VerifyFilesRequest, list[str])  # An error message for each unusable one.
LIST_UNFINISHED = Method("list_unfinished_batches", ListUnfinishedRequest, ListUnfinishedResponse)
EXPORT_RECORDS = Method("export_records", ExportRecordsRequest, ExportRecordsResponse)
RESTORE_ROWS = Method("restore_rows", RestoreRowsRequest, RestoreRowsResponse)


def _select_open_records(state: ShardState, period: QuietPeriod) -> dict[bytes, OpenRecord]:
    records = state.open_records.items()
    return {key: each for key, each in records if each.has_key and each.opened_tick <= period.max_opened_tick}


def _select_records(records: np.ndarray, owner_tags: np.ndarray, period: QuietPeriod, age_us: int) -> np.ndarray:
    """Return finished records as a backup holds them. Those of ordinary keys name no table, so all are selected."""
    records = records[(records["first_tick"] <= period.through_tick) & (records["expiry_age_us"] > age_us)]
    permanent = records[np.isin(records["expiry_age_us"], owner_tags)]
    if np.any(permanent["last_tick"] > period.after_tick):
        raise DraftmarkError(ErrorCode.UNAVAILABLE, _CONFLICT_MESSAGE)
    ordinary = records[records["expiry_age_us"] < MIN_OWNER_TAG]
    ordinary["expiry_age_us"] -= age_us
    is_partial = ordinary["last_tick"] > period.through_tick
    # Only a TRUNCATE after the last possible piece may release the key.
    ordinary["first_tick"][is_partial], ordinary["last_tick"][is_partial] = period.through_tick, ABANDONED_TICK
    return np.concatenate([permanent, ordinary])


def _mark_lost_records(records: np.ndarray, lost_ticks: list[LostTicks], schemas: list[TableSchema]) -> np.ndarray:
    """Set LOST_TICK in the finished `records` as `list_affecting_losses` would decide, and return the mask of those."""

    def select_owned_records(schema: TableSchema) -> np.ndarray:
        return np.isin(records["expiry_age_us"], list(map(compute_owner_tag, schema.record_owner_ids)))

    first_ticks, last_ticks = records["first_tick"], records["last_tick"]
    is_ordinary = records["expiry_age_us"] < MIN_OWNER_TAG  # These name no table.
    is_lost, has_own_ticks = np.zeros(len(records), np.bool_), np.ones(len(records), np.bool_)
    for schema in schemas if lost_ticks else ():
        if origin := schema.origin:
            has_tag = view_restore_tags(records) == compute_restore_tag(int(origin.restore_id or 0))
            is_restored = select_owned_records(schema) | (is_ordinary & has_tag)
            is_restored &= last_ticks <= origin.tick - origin.tick_offset
            has_own_ticks &= ~is_restored
            if list_affecting_losses(lost_ticks, schema, 0, 0):
                is_lost |= is_restored
    schemas_by_id = {each.table_id: each for each in schemas}
    for lost in lost_ticks:
        is_affected = has_own_ticks & lost.affects_batches(first_ticks, last_ticks)
        if not lost.table_id:
            is_lost |= is_affected
        elif owner := schemas_by_id.get(lost.table_id):
            is_lost |= is_affected & (select_owned_records(owner) | is_ordinary)
    is_lost &= last_ticks != ABANDONED_TICK  # A stream would continue after LOST_TICK.
    last_ticks[is_lost] = LOST_TICK
    return is_lost


class _BackupService:
    def __init__(self, context: ProcessContext, host: ReplicaHost) -> None:
        self._context = context
        self._host = host
        self._executor = ThreadPoolExecutor(2, "backup", initializer=os.nice, initargs=(10,))
        self._writer: BatchWriter | None = None
        self._read_restored_file = lru_cache(2)(BackupLocation.read_file)

    async def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)
        if self._writer is not None:
            await self._writer.close()

    async def split_rows(self, request: SplitRowsRequest) -> list[tuple[str, int, int]]:
        store = await self._wait_for_store(request.shard_id, max((tick for *_, tick in request.ranges), default=0))
        ranges = []
        for table_id, after_tick, through_tick in request.ranges:
            measured_bytes = store.measure_row_bytes(table_id, after_tick, through_tick)
            row_count = MIN_FILE_RAW_BYTES // max(request.raw_row_bytes[table_id], measured_bytes)
            while store.has_rows(table_id, after_tick, through_tick):
                split_tick = store.find_split_tick(table_id, after_tick, through_tick, row_count)
                ranges.append((table_id, after_tick, split_tick))
                after_tick = split_tick
        return ranges

    async def export_rows(self, request: ExportRowsRequest) -> dict[str, int]:
        schema = request.schema
        store = await self._wait_for_store(request.shard_id, max(request.through_tick, schema.tombstone_tick))
        await store.wait_resolved(schema, request.after_tick, request.through_tick, _CATCH_UP_TIMEOUT_S)
        if len(store.get_table_state(schema).columns) > len(schema.columns):  # Later backups would reuse the files.
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f'table "{schema.name}" has gained a column during the backup')
        names = [column.name for column in schema.columns if not column.is_dropped]
        chunks = store.read_rows(schema, request.after_tick, request.through_tick, names)

        def write_rows() -> dict[str, int]:
            export_id, file_sizes, total_count = secrets.token_hex(6), {}, 0
            for index, (content, row_count) in enumerate(encode_parquet_files(schema, chunks)):
                if (total_count := total_count + row_count) <= request.row_count:
                    prefix = f"{request.name_prefix}-{export_id}-{index}-{row_count}"
                    name = request.location.write_checksummed_file(prefix, ".parquet", memoryview(content))
                    file_sizes[name] = len(content)
            if total_count != request.row_count:
                message = f"{request.name_prefix} would have {total_count} rows, expected {request.row_count}"
                raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
            return file_sizes

        return await self._run_in_thread(write_rows)

    async def verify_files(self, request: VerifyFilesRequest) -> list[str]:
        messages = []
        for name in request.file_names:
            try:
                await self._run_in_thread(partial(request.location.read_file, name))
            except DraftmarkError as error:
                messages.append(error.message)
        return messages

    async def list_unfinished(self, request: ListUnfinishedRequest) -> ListUnfinishedResponse:
        """After an override, an open record may replace a lost one, whose pieces have another batch id."""
        period = request.period
        state, _ = (await self._wait_for_store(request.shard_id, period.max_opened_tick)).open_batch_records()
        pieces = (*state.stored_pieces.items(), *state.permanent_pieces.items())
        piece_ticks = {piece_id: each[0] for piece_id, each in pieces if each[0] <= period.through_tick}
        return ListUnfinishedResponse(
            {} if state.recovered_age_us else _select_open_records(state, period), piece_ticks, state.unpublished_drops
        )

    async def export_records(self, request: ExportRecordsRequest) -> ExportRecordsResponse:
        period = request.period
        abandoned_tick = period.after_tick - _ABANDONED_BATCH_AGE_US
        deadline_s = time.monotonic() + _OPEN_BATCH_TIMEOUT_S
        while True:
            store = await self._wait_for_store(request.shard_id, max(period.max_opened_tick, request.min_tick))
            if not store.has_open_permanent_batch(request.owner_ids, abandoned_tick, period.max_opened_tick):
                break
            if time.monotonic() > deadline_s:
                raise DraftmarkError(ErrorCode.UNAVAILABLE, _CONFLICT_MESSAGE)
            await asyncio.sleep(0.05)
        state, archived_records = store.open_batch_records()
        open_ids = request.omitted_batch_ids.intersection(each.routing.batch_id for each in state.open_records.values())

        def get_last_tick(record: OpenRecord) -> int:
            return max(record.opened_tick, request.last_piece_ticks.get(record.routing.batch_id, 0))

        abandoned = {
            key: record.to_abandoned()._replace(first_tick=min(get_last_tick(record), period.through_tick))
            for key, record in _select_open_records(state, period).items()
            if record.table_id in request.owner_ids and record.routing.batch_id not in open_ids
        }
        tags = np.array(list(map(compute_owner_tag, request.owner_ids)), np.int64)
        await (topology := self._context.topology).refresh()
        lost_ticks, schemas = list_lost_ticks(topology), list(topology.tables.values())
        stream_keys = {
            key: record._replace(expiry_age_us=compute_owner_tag(table_id))
            for table_id, key, record in state.stream_keys.values()
        }
        stored_keys = chain(store.open_stored_keys(), [pack_records(stream_keys)]) if lost_ticks else iter(())
        lost_leases = [  # A damaged archive may have held the record of any batch that was opened in its range.
            msgspec.structs.replace(each, table_id="") if each.table_id == LOST_RECORDS_ID else each
            for each in lost_ticks
        ]
        partial_counts = []

        def generate_records() -> Iterator[np.ndarray]:
            for part in stored_keys:  # They stand for the records that their home shards may have lost.
                records, leases = part.copy(), part.copy()
                leases["last_tick"] = part["first_tick"]
                # A piece can be stored after a recovery, under a lease from a record that it has lost.
                is_lost = _mark_lost_records(records, lost_ticks, schemas)
                is_lost |= _mark_lost_records(leases, lost_leases, schemas)
                # Only a TRUNCATE after the piece may release the key.
                records["first_tick"], records["last_tick"] = part["last_tick"], LOST_TICK
                records = _select_records(records[is_lost], tags, period, state.age_us)
                is_unfinished = np.fromiter(map(state.may_be_unfinished, records["digest"].tolist()), np.bool_)
                records["last_tick"][is_unfinished], records["digest"][is_unfinished] = ABANDONED_TICK, UNKNOWN_DIGEST
                yield records
            for part in chain(archived_records, [pack_records(state.finished_records | abandoned)]):
                _mark_lost_records(records := _select_records(part, tags, period, state.age_us), lost_ticks, schemas)
                partial_counts.append(int(np.sum(records["last_tick"] == ABANDONED_TICK)))
                yield records

        def write_records() -> ExportRecordsResponse:
            file_sizes = {}
            for records in generate_records():
                if len(records):
                    content = zstandard.ZstdCompressor(write_checksum=True).compress(records.tobytes())
                    name = request.location.write_checksummed_file(request.name_prefix, ".zst", content)
                    file_sizes[name] = len(content)
            return ExportRecordsResponse(file_sizes, sum(partial_counts), open_ids)

        return await self._run_in_thread(write_records)

    async def restore_rows(self, request: RestoreRowsRequest) -> RestoreRowsResponse:
        location, file_name = request.location, request.file_name

        def read_rows() -> tuple[str, pa.Table]:
            if parse_checksum(file_name) is None:  # A file of format 1, whose size is unbounded.
                with location.open_file(file_name) as file:
                    return read_batch(request.schema, file, request.start_row)
            content = self._read_restored_file(location, file_name)
            return read_batch(request.schema, pa.BufferReader(content), request.start_row)

        batch_id, rows = await self._run_in_thread(read_rows)
        if request.start_row + rows.num_rows >= request.row_count:
            self._read_restored_file.cache_clear()
        if self._writer is None:  # The caller paces the batches by the watermark, so this writer does not.
            self._writer = BatchWriter(self._context, ShardClient(self._context), lambda: MAX_TICK)
            await self._writer.start()
        name = f"{request.schema.table_id}/{file_name}/{batch_id}"
        key = f"{PERMANENT_KEY_PREFIX}restore:{xxhash.xxh3_128_hexdigest(name.encode())}"
        # Cluster version 3 stores generated values, and a batch that it has started must keep its digest.
        stored_rows = clear_generated_values(request.schema, rows) if get_active_formats().messages >= 2 else rows
        try:
            _, last_tick = await self._writer.write_batch(request.schema, stored_rows, key)
        except DraftmarkError as error:
            if error.code is not ErrorCode.IDEMPOTENCY_CONFLICT or stored_rows is rows:
                raise
            _, last_tick = await self._writer.write_batch(request.schema, rows, key)
        return RestoreRowsResponse(rows.num_rows, last_tick)

    async def _wait_for_store(self, shard_id: int, tick: int) -> ShardStore:
        await self._host.get_store(shard_id).wait_closed(tick, _CATCH_UP_TIMEOUT_S)
        store = self._host.get_store(shard_id)
        await store.wait_closed(tick, timeout_s=0)  # The replica may have been rebuilt during the wait.
        return store

    async def _run_in_thread(self, function: Callable[[], ResultT]) -> ResultT:
        try:
            return await asyncio.wrap_future(self._executor.submit(function))
        except DraftmarkError as error:
            raise DraftmarkError(error.code, f"{self._context.process_name}: {error.message}") from None


@asynccontextmanager
async def open_backup_service(context: ProcessContext, host: ReplicaHost) -> AsyncIterator[None]:
    service = _BackupService(context, host)
    context.rpc_server.register(SPLIT_ROWS, service.split_rows)
    context.rpc_server.register(EXPORT_ROWS, service.export_rows)
    context.rpc_server.register(VERIFY_FILES, service.verify_files)
    context.rpc_server.register(LIST_UNFINISHED, service.list_unfinished)
    context.rpc_server.register(EXPORT_RECORDS, service.export_records)
    context.rpc_server.register(RESTORE_ROWS, service.restore_rows)
    try:
        yield
    finally:
        await service.close()
