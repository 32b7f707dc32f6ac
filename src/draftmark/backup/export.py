"""Writes a backup: each shard adds the files that the destination lacks, and the index commits them."""

import asyncio
import re
from collections import defaultdict
from contextlib import closing, suppress

import msgspec

from draftmark.backup.cluster_state import ClusterState, capture_state
from draftmark.backup.index import (
    FORMAT_VERSION,
    BackupIndex,
    RowFile,
    TableBackup,
    check_files_exist,
    get_batch_file_name,
    get_index_name,
    is_backup_file,
    list_column_digests,
    read_index,
)
from draftmark.backup.retries import ReportProgress, retry_step
from draftmark.controller.model_messages import COUNT_ROWS, CountRowsRequest
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.backup_service import (
    EXPORT_RECORDS,
    EXPORT_ROWS,
    SPLIT_ROWS,
    ExportRecordsRequest,
    ExportRowsRequest,
    SplitRowsRequest,
)
from draftmark.replication.client import ShardClient
from draftmark.storage.backup_location import BackupLocation
from draftmark.tasks import gather_or_cancel
from draftmark.ticks import format_watermark, parse_watermark

_CALL_TIMEOUT_S = 600.0
_MIN_DRAIN_TIME_S = 0.5
_MAX_DRAIN_TIME_S = 8.0


class BackupWriter:
    def __init__(self, context: ProcessContext, location: BackupLocation, report_progress: ReportProgress) -> None:
        self.written_row_count = 0
        self.written_bytes = 0
        self.abandoned_batch_count = 0
        self._context = context
        self._location = location
        self._report_progress = report_progress
        self._shard_client = ShardClient(context)
        self._drain_time_s = _MIN_DRAIN_TIME_S
        self._finished_row_count = self._total_row_count = 0

    async def write_backup(self) -> BackupIndex:
        """A retry takes a new watermark, since a deletion or retention may have removed rows of the previous one."""
        with closing(self._shard_client):
            await asyncio.to_thread(self._location.create_root)
            return await retry_step(self._attempt_backup, lambda: self.written_row_count)

    async def _attempt_backup(self) -> BackupIndex:
        location = self._location
        # Listed before the watermark is chosen, so that no file of a concurrent, later backup is deleted below.
        file_sizes = await asyncio.to_thread(location.list_files)
        previous = await asyncio.to_thread(read_index, location, file_sizes)
        state = await capture_state(self._context, self._drain_time_s)
        self._drain_time_s = min(2 * self._drain_time_s, _MAX_DRAIN_TIME_S)
        if previous is not None:
            self._check_same_cluster(previous, state)
        shard_ids, self.abandoned_batch_count = state.manifest.shard_ids, 0
        batch_files = await gather_or_cancel(self._export_records(state, shard_id) for shard_id in shard_ids)
        self._drain_time_s = _MIN_DRAIN_TIME_S
        tables = await self._export_tables(state, [name for name, size_bytes in file_sizes.items() if size_bytes])
        watermark = format_watermark(state.tick)
        index = BackupIndex(FORMAT_VERSION, watermark, tables, state.users, list(filter(None, batch_files)))
        advice = "; every node must share this directory with the host of the command"
        check_files_exist(location, index, await asyncio.to_thread(location.list_files), advice)
        content = msgspec.json.format(msgspec.json.encode(index))
        await asyncio.to_thread(location.write_file, get_index_name(state.tick), content)
        for name in filter(is_backup_file, file_sizes.keys() - set(index.list_file_names())):
            with suppress(DraftmarkError):  # The backup is committed, and the next one tries again.
                await asyncio.to_thread(location.delete_file, name)
        return index

    def _check_same_cluster(self, previous: BackupIndex, state: ClusterState) -> None:
        """A scheduled backup of a new, empty cluster must not replace the backup that is meant to fill it."""
        table_ids = {table.schema.table_id for table in previous.tables}
        has_other_tables = table_ids and table_ids.isdisjoint(schema.table_id for schema in state.schemas)
        if has_other_tables or parse_watermark(previous.watermark) >= state.tick:
            message = f"{self._location} holds a backup of tables that this cluster does not have"
            raise DraftmarkError(ErrorCode.ALREADY_EXISTS, f"{message}; choose another destination")

    async def _export_records(self, state: ClusterState, shard_id: int) -> str | None:
        name = get_batch_file_name(shard_id, state.tick)
        request = ExportRecordsRequest(shard_id, state.period, self._location, name)
        response = await self._shard_client.call_replica(shard_id, EXPORT_RECORDS, request, _CALL_TIMEOUT_S)
        self.written_bytes += response.size_bytes
        self.abandoned_batch_count += response.abandoned_count
        return name if response.size_bytes else None

    async def _export_tables(self, state: ClusterState, existing_names: list[str]) -> list[TableBackup]:
        row_counts = {
            schema.table_id: sum(model.rows.row_count for model in state.get_table_view(schema.table_id).models)
            for schema in state.schemas
        }
        self._finished_row_count, self._total_row_count = 0, sum(row_counts.values())
        planner = _FilePlanner(self._shard_client, state, existing_names)
        files: dict[str, dict[str, int]] = {table_id: {} for table_id in row_counts}
        for shard_files in await gather_or_cancel(self._export_shard(planner, key) for key in state.manifest.shard_ids):
            for file in shard_files:
                files[file.table_id][file.name] = file.row_count
        for schema in state.schemas:
            row_count, expected_count = sum(files[schema.table_id].values()), row_counts[schema.table_id]
            if row_count != expected_count:
                message = f'the shards hold {row_count} rows of table "{schema.name}", expected {expected_count}'
                raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
        return [TableBackup(each, files[each.table_id], state.streams.get(each.table_id, {})) for each in state.schemas]

    async def _export_shard(self, planner: "_FilePlanner", shard_id: int) -> list[RowFile]:
        reused_files = await planner.select_reusable_files(shard_id)
        self._advance_progress(sum(file.row_count for file in reused_files))
        new_files = await planner.plan_new_files(shard_id, reused_files)
        for file in new_files:
            schema = planner.schemas[file.table_id]
            request = ExportRowsRequest(
                shard_id, schema, file.after_tick, file.through_tick, file.row_count, self._location, file.name
            )
            size_bytes = await self._shard_client.call_replica(shard_id, EXPORT_ROWS, request, _CALL_TIMEOUT_S)
            self.written_bytes += size_bytes
            self.written_row_count += file.row_count
            self._advance_progress(file.row_count)
        return sorted(reused_files + new_files)

    def _advance_progress(self, row_count: int) -> None:
        self._finished_row_count += row_count
        self._report_progress(self._finished_row_count, self._total_row_count)


class _FilePlanner:
    """Divides the rows of each shard at one watermark into files."""

    def __init__(self, shard_client: ShardClient, state: ClusterState, existing_names: list[str]) -> None:
        self.schemas = {
            schema.table_id: table.get_model_schema(schema)
            for schema in state.schemas
            if (table := state.get_table_view(schema.table_id)).models
        }
        self._shard_client = shard_client
        self._state = state
        self._digests = {table_id: list_column_digests(schema) for table_id, schema in self.schemas.items()}
        self._labels = {key: re.sub(r"\W", "_", schema.name, flags=re.ASCII) for key, schema in self.schemas.items()}
        self._existing_files: defaultdict[int, list[RowFile]] = defaultdict(list)
        for file in filter(None, map(RowFile.from_name, existing_names)):
            if self._is_candidate(file):
                self._existing_files[file.shard_id].append(file)
                self._labels[file.table_id] = file.label

    def _is_candidate(self, file: RowFile) -> bool:
        state = self._state
        return (
            file.column_digest in self._digests.get(file.table_id, ())
            and file.generation == state.manifest.shard_generations.get(file.shard_id, 0)
            and state.get_table_view(file.table_id).retained_tick <= file.after_tick < file.through_tick <= state.tick
        )

    async def select_reusable_files(self, shard_id: int) -> list[RowFile]:
        """Return disjoint files. A closed range of ticks can only lose rows, so an equal count means equal rows."""
        candidates = sorted(self._existing_files[shard_id], key=lambda file: (file.table_id, file.after_tick, file))
        ranges = [(file.table_id, file.after_tick, file.through_tick) for file in candidates]
        files: list[RowFile] = []
        for file, row_count in zip(candidates, await self._count_rows(shard_id, ranges), strict=True):
            overlaps = files and files[-1].table_id == file.table_id and file.after_tick < files[-1].through_tick
            if row_count == file.row_count and not overlaps:
                files.append(file)
        return files

    async def plan_new_files(self, shard_id: int, reused_files: list[RowFile]) -> list[RowFile]:
        covered_ticks = {table_id: self._state.get_table_view(table_id).retained_tick for table_id in self.schemas}
        gaps = []
        for file in reused_files:
            gaps.append((file.table_id, covered_ticks[file.table_id], file.after_tick))
            covered_ticks[file.table_id] = file.through_tick
        gaps += [(table_id, tick, self._state.tick) for table_id, tick in covered_ticks.items()]
        request = SplitRowsRequest(shard_id, gaps, {key: schema.raw_row_bytes for key, schema in self.schemas.items()})
        ranges = await self._shard_client.call_replica(shard_id, SPLIT_ROWS, request, _CALL_TIMEOUT_S)
        generation = self._state.manifest.shard_generations.get(shard_id, 0)
        return [
            RowFile(self._labels[key], key, shard_id, generation, start, end, row_count, self._digests[key][-1])
            for (key, start, end), row_count in zip(ranges, await self._count_rows(shard_id, ranges), strict=True)
            if row_count
        ]

    async def _count_rows(self, shard_id: int, ranges: list[tuple[str, int, int]]) -> list[int]:
        request = CountRowsRequest(shard_id, {table_id: self.schemas[table_id] for table_id, *_ in ranges}, ranges)
        return await self._shard_client.call_replica(shard_id, COUNT_ROWS, request, _CALL_TIMEOUT_S)
