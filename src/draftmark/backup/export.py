"""Writes a backup: each shard adds the files that the destination lacks, and the index commits them."""

import asyncio
import re
from collections import defaultdict
from contextlib import closing
from typing import NamedTuple

from draftmark.backup.cluster_state import (
    ClusterState,
    capture_state,
    hold_purges,
    read_issued_tick,
    wait_for_view,
)
from draftmark.backup.commit import check_newest_index, check_same_cluster, commit_backup
from draftmark.backup.file_names import RowFile, RowSet, get_batch_name_prefix, list_column_digests
from draftmark.backup.index import (
    FORMAT_VERSION,
    BackupIndex,
    TableBackup,
    UnfinishedBatch,
    find_newest_index,
    list_lineage_ids,
    read_index,
)
from draftmark.backup.retries import ReportProgress, retry_step
from draftmark.backup.row_ages import list_step_ticks, split_by_age
from draftmark.backup.unfinished_batches import list_unfinished_batches
from draftmark.catalog.replaced_rows import omit_replaced_rows
from draftmark.catalog.schema import TableSchema
from draftmark.catalog.ticks import format_watermark
from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.controller.model_messages import COUNT_ROWS, CountRowsRequest
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.backup_service import (
    EXPORT_RECORDS,
    EXPORT_ROWS,
    SPLIT_ROWS,
    VERIFY_FILES,
    ExportRecordsRequest,
    ExportRecordsResponse,
    ExportRowsRequest,
    SplitRowsRequest,
    VerifyFilesRequest,
)
from draftmark.replication.client import ShardClient
from draftmark.replication.lost_keys import list_shards_with_lost_keys
from draftmark.storage.backup_location import BackupLocation

_CALL_TIMEOUT_S = 600.0
_MIN_DRAIN_TIME_S = 0.5
_MAX_DRAIN_TIME_S = 8.0


class _BackupExport(NamedTuple):
    row_set: RowSet
    file_names: list[str]


class BackupWriter:
    def __init__(self, context: ProcessContext, location: BackupLocation, report_progress: ReportProgress) -> None:
        self.written_row_count = 0
        self.written_bytes = 0
        self.abandoned_batch_count = 0
        self.restoring_names: list[str] = []
        self.notices: list[str] = []
        self._context = context
        self._file_validity: dict[str, bool] = {}  # By the first file name of each export that was read or written.
        self._location = location
        self._report_progress = report_progress
        self._shard_client = ShardClient(context)
        self._drain_time_s = _MIN_DRAIN_TIME_S
        self._finished_row_count = self._total_row_count = 0
        self._max_finished_row_count = 0  # Of any attempt. Writing the same rows again is no progress.

    async def write_backup(self) -> BackupIndex:
        """A retry takes a new watermark, since DROP TABLE or retention may have removed rows of the previous one."""
        with closing(self._shard_client):
            await asyncio.to_thread(self._location.create_root)
            return await retry_step(self._attempt_backup, lambda: self._max_finished_row_count)

    async def _attempt_backup(self) -> BackupIndex:
        names = list(await asyncio.to_thread(self._location.list_files))
        previous_name = find_newest_index(names)
        try:
            async with hold_purges(self._context):
                index = await self._write_files(names, previous_name)
            await asyncio.to_thread(commit_backup, self._location, index, previous_name)
        except DraftmarkError as error:  # Another run may have deleted a file that this one was using.
            await asyncio.to_thread(check_newest_index, self._location, previous_name)
            if error.code is ErrorCode.UNKNOWN_TABLE:
                raise DraftmarkError(ErrorCode.UNAVAILABLE, error.message) from None
            raise
        return index

    async def _write_files(self, names: list[str], previous_name: str | None) -> BackupIndex:
        location = self._location
        previous = await asyncio.to_thread(read_index, location, previous_name) if previous_name else None
        state = await capture_state(self._context, self._drain_time_s)
        self._drain_time_s = min(2 * self._drain_time_s, _MAX_DRAIN_TIME_S)
        table_ids = {key for schema in state.schemas for key in list_lineage_ids(schema)}
        await asyncio.to_thread(check_same_cluster, location, names, table_ids)
        if previous and previous.tick >= state.tick:
            message = f"{location} holds a backup at {previous.watermark}, which is ahead of this cluster's clock"
            raise DraftmarkError(ErrorCode.ALREADY_EXISTS, f"{message}; choose another destination")
        batch_files, unfinished_batches = await self._export_records(state)
        self._drain_time_s = _MIN_DRAIN_TIME_S
        tables = await self._export_tables(state, _list_exports(names, previous), unfinished_batches)
        watermark, self.restoring_names = format_watermark(state.tick), state.restoring_names
        index = BackupIndex(
            FORMAT_VERSION, watermark, tables, state.users, batch_files, state.tick_jumps, state.sql_views
        )
        if previous:
            await self._check_unfinished_restores(previous, index)
        return index

    async def _check_unfinished_restores(self, previous: BackupIndex, index: BackupIndex) -> None:
        """`previous` may have the only copy of the rows that a restore has yet to read."""

        def can_finish_copy(backup: BackupIndex, copy: TableSchema) -> bool:
            return any(table.can_finish_copy(copy, backup.tick) for table in backup.tables)

        await self._context.topology.refresh()
        for name, schema in self._context.topology.tables.items():
            if can_finish_copy(previous, schema) and not can_finish_copy(index, schema):
                message = f'table "{name}" is being restored from {self._location}, which this backup would change'
                raise DraftmarkError(ErrorCode.ALREADY_EXISTS, f"{message}; finish the restore, or drop that table")

    async def _export_records(self, state: ClusterState) -> tuple[list[str], list[UnfinishedBatch]]:
        """Return the names of the files of finished records, and the unfinished batches with rows in the backup."""
        context = self._context
        await wait_for_view(context, state.period.max_opened_tick)  # An idle tick can outlast a replica's timeout.
        batches, last_piece_ticks = await list_unfinished_batches(context, self._shard_client, state)
        # A batch that is still unfinished at a later tick had released none of its pieces when they were listed.
        min_tick = (await wait_for_view(context, await read_issued_tick(context) + 1)).tick if batches else 0
        batch_ids = {batch.routing.batch_id for batch in batches}
        owner_ids = {owner_id for schema in state.schemas for owner_id in schema.record_owner_ids}

        async def export_shard_records(shard_id: int) -> ExportRecordsResponse:
            prefix = get_batch_name_prefix(shard_id, state.tick)
            request = ExportRecordsRequest(
                shard_id, state.period, owner_ids, self._location, prefix, batch_ids, min_tick, last_piece_ticks
            )
            return await self._shard_client.call_replica(shard_id, EXPORT_RECORDS, request, _CALL_TIMEOUT_S)

        responses = await gather_or_cancel(map(export_shard_records, state.manifest.shard_ids))
        self.written_bytes += sum(sum(response.file_sizes.values()) for response in responses)
        self.abandoned_batch_count = sum(response.abandoned_count for response in responses)
        open_ids = {batch_id for response in responses for batch_id in response.omitted_batch_ids}
        batches = [batch for batch in batches if batch.routing.batch_id in open_ids and batch.routing.restored]
        return [name for response in responses for name in response.file_sizes], batches

    async def _export_tables(
        self, state: ClusterState, existing: list[_BackupExport], unfinished_batches: list[UnfinishedBatch]
    ) -> list[TableBackup]:
        row_counts = {
            schema.table_id: sum(model.rows.row_count for model in state.get_table_view(schema.table_id).models)
            for schema in state.schemas
        }
        self._finished_row_count, self._total_row_count = 0, sum(row_counts.values())
        planner = _FilePlanner(self._shard_client, state, existing)
        files: dict[str, dict[str, int]] = {table_id: {} for table_id in row_counts}
        for exports in await gather_or_cancel(self._export_shard(planner, key) for key in state.manifest.shard_ids):
            for name in (name for export in exports for name in export.file_names):
                if file := RowFile.from_name(name):
                    files[file.row_set.table_id][name] = file.row_count
        for schema in state.schemas:
            row_count, expected_count = sum(files[schema.table_id].values()), row_counts[schema.table_id]
            if schema.primary_key:  # Its files omit more replaced rows than its models.
                row_count = await planner.count_modeled_rows(schema)
            if row_count != expected_count:
                message = f'the shards hold {row_count} rows of table "{schema.name}", expected {expected_count}'
                raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
        return [
            TableBackup(
                schema,
                files[schema.table_id],
                state.streams.get(schema.table_id, {}),
                [batch for batch in unfinished_batches if batch.table_id == schema.table_id],
                bool(list_shards_with_lost_keys(self._context.topology, schema)),
            )
            for schema in state.schemas
        ]

    async def _export_shard(self, planner: "_FilePlanner", shard_id: int) -> list[_BackupExport]:
        exports: list[_BackupExport] = []
        for export in await planner.list_current_exports(shard_id):
            rows, last = export.row_set, exports[-1].row_set if exports else None
            overlaps = last and last.table_id == rows.table_id and rows.after_tick < last.through_tick
            if not overlaps and await self._verify_export(export):
                exports.append(export)
                self._advance_progress(rows.row_count)
        for rows in await planner.plan_row_sets(shard_id, [export.row_set for export in exports]):
            schema, prefix = planner.schemas[rows.table_id], rows.get_name_prefix(planner.tick)
            request = ExportRowsRequest(
                shard_id, schema, rows.after_tick, rows.through_tick, rows.row_count, self._location, prefix
            )
            file_sizes = await self._shard_client.call_replica(shard_id, EXPORT_ROWS, request, _CALL_TIMEOUT_S)
            exports.append(_BackupExport(rows, sorted(file_sizes)))
            self._file_validity[min(file_sizes)] = True
            self.written_bytes += sum(file_sizes.values())
            self.written_row_count += rows.row_count
            self._advance_progress(rows.row_count)
        return sorted(exports)

    async def _verify_export(self, export: _BackupExport) -> bool:
        if (name := export.file_names[0]) not in self._file_validity:
            request, shard_id = VerifyFilesRequest(self._location, export.file_names), export.row_set.shard_id
            messages = await self._shard_client.call_replica(shard_id, VERIFY_FILES, request, _CALL_TIMEOUT_S)
            self.notices += [f"{message}; its rows were written again" for message in messages]
            self._file_validity[name] = not messages
        return self._file_validity[name]

    def _advance_progress(self, row_count: int) -> None:
        self._finished_row_count += row_count
        self._max_finished_row_count = max(self._max_finished_row_count, self._finished_row_count)
        self._report_progress(self._finished_row_count, self._total_row_count)


def _list_exports(names: list[str], previous: BackupIndex | None) -> list[_BackupExport]:
    """Return the complete exports whose files have checksums, and which `previous` has not made obsolete."""
    listed_names, previous_tick = (set(previous.list_file_names()), previous.tick) if previous else (set(), 0)
    parts: defaultdict[tuple[RowSet, str], dict[str, int]] = defaultdict(dict)
    for name in names:
        file = RowFile.from_name(name)
        if file and file.export_id and (name in listed_names or file.backup_tick > previous_tick):
            parts[file.row_set, file.export_id][name] = file.row_count
    return [
        _BackupExport(rows, sorted(files))
        for (rows, _), files in parts.items()
        if sum(files.values()) == rows.row_count
    ]


class _FilePlanner:
    """Divides the rows of each shard at one watermark into files."""

    def __init__(self, shard_client: ShardClient, state: ClusterState, existing: list[_BackupExport]) -> None:
        self.tick = state.tick
        self.schemas = {
            each.table_id: omit_replaced_rows(state.get_table_view(each.table_id).get_model_schema(each), state.tick)
            for each in state.schemas
        }
        self._shard_client = shard_client
        self._state = state
        self._step_ticks = {
            key: list_step_ticks(each, state.tick, state.tick_jumps) for key, each in self.schemas.items()
        }
        self._digests = {table_id: list_column_digests(schema) for table_id, schema in self.schemas.items()}
        self._labels = {key: re.sub(r"\W", "_", schema.name, flags=re.ASCII) for key, schema in self.schemas.items()}
        self._candidates: defaultdict[int, list[_BackupExport]] = defaultdict(list)
        for export in existing:
            if self._is_candidate(rows := export.row_set):
                self._candidates[rows.shard_id].append(export)
                self._labels[rows.table_id] = rows.label

    def _is_candidate(self, rows: RowSet) -> bool:
        state = self._state
        return (
            rows.column_digest in self._digests.get(rows.table_id, ())
            and rows.generation == state.manifest.shard_generations.get(rows.shard_id, 0)
            and state.get_table_view(rows.table_id).retained_tick <= rows.after_tick < rows.through_tick <= state.tick
            and len(split_by_age(self._step_ticks[rows.table_id], rows.after_tick, rows.through_tick)) == 1
        )

    async def list_current_exports(self, shard_id: int) -> list[_BackupExport]:
        """Return them by table and tick. A closed range of ticks only loses rows, so equal counts mean equal rows."""
        exports = sorted(self._candidates[shard_id], key=lambda each: (each.row_set.table_id, each.row_set.after_tick))
        ranges = [(rows.table_id, rows.after_tick, rows.through_tick) for rows, _ in exports]
        row_counts = await self._count_rows(shard_id, ranges)
        return [each for each, count in zip(exports, row_counts, strict=True) if count == each.row_set.row_count]

    async def plan_row_sets(self, shard_id: int, reused: list[RowSet]) -> list[RowSet]:
        covered_ticks = {table_id: self._state.get_table_view(table_id).retained_tick for table_id in self.schemas}
        gaps = []
        for rows in reused:
            gaps.append((rows.table_id, covered_ticks[rows.table_id], rows.after_tick))
            covered_ticks[rows.table_id] = rows.through_tick
        gaps += [(table_id, tick, self._state.tick) for table_id, tick in covered_ticks.items()]
        gaps = [(key, *step) for key, *gap in gaps for step in split_by_age(self._step_ticks[key], *gap)]
        request = SplitRowsRequest(shard_id, gaps, {key: schema.raw_row_bytes for key, schema in self.schemas.items()})
        ranges = await self._shard_client.call_replica(shard_id, SPLIT_ROWS, request, _CALL_TIMEOUT_S)
        generation = self._state.manifest.shard_generations.get(shard_id, 0)
        return [
            RowSet(self._labels[key], key, shard_id, generation, start, end, row_count, self._digests[key][-1])
            for (key, start, end), row_count in zip(ranges, await self._count_rows(shard_id, ranges), strict=True)
            if row_count
        ]

    async def count_modeled_rows(self, schema: TableSchema) -> int:
        view, table_id = self._state.get_table_view(schema.table_id), schema.table_id
        schemas, ranges = {table_id: view.get_model_schema(schema)}, [(table_id, view.retained_tick, self.tick)]
        row_counts = await gather_or_cancel(
            self._shard_client.call_replica(key, COUNT_ROWS, CountRowsRequest(key, schemas, ranges), _CALL_TIMEOUT_S)
            for key in self._state.manifest.shard_ids
        )
        return sum(row_count for (row_count,) in row_counts)

    async def _count_rows(self, shard_id: int, ranges: list[tuple[str, int, int]]) -> list[int]:
        request = CountRowsRequest(shard_id, {table_id: self.schemas[table_id] for table_id, *_ in ranges}, ranges)
        return await self._shard_client.call_replica(shard_id, COUNT_ROWS, request, _CALL_TIMEOUT_S)
