"""Has the nodes insert the row files of a backup, as fast as the cluster can model them."""

import asyncio
import random
import time
from collections import Counter
from functools import partial

from draftmark.backup.cluster_state import wait_for_view
from draftmark.backup.retries import ReportProgress, retry_step
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import gather_bounded
from draftmark.controller.health import fetch_manifest
from draftmark.controller.view import TableView, ViewManifest
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import NodeRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.admission import BACKLOG_LIMIT, IngestAdmission
from draftmark.node.backup_service import RESTORE_ROWS, RestoreRowsRequest
from draftmark.storage.backup_location import BackupLocation
from draftmark.storage.model_transfer import SuspectNodes

_CALL_TIMEOUT_S = 45.0
_VIEW_POLL_INTERVAL_S = 0.25


class RowLoader:
    def __init__(
        self,
        context: ProcessContext,
        location: BackupLocation,
        total_row_count: int,
        report_progress: ReportProgress,
    ) -> None:
        self._context = context
        self._location = location
        self._report_progress = report_progress
        self._total_row_count = total_row_count
        self._finished_row_count = 0
        self._assigned_nodes: dict[str, NodeRecord] = {}  # By file name.
        self._file_counts: Counter[str] = Counter()
        self._suspects = SuspectNodes()
        self._admission = IngestAdmission()
        self._view_lock = asyncio.Lock()
        self._view_read_at_s = -_VIEW_POLL_INTERVAL_S
        self._tick, self._manifest = 0, ViewManifest()

    async def load_files(self, files: list[tuple[TableSchema, str, int]]) -> None:
        """Each of `files` is (target table, file name, row count)."""
        await gather_bounded((self._load_file(*file) for file in files), len(self._context.topology.nodes))

    async def _load_file(self, schema: TableSchema, name: str, row_count: int) -> None:
        start_row = 0
        while start_row < row_count:
            request = RestoreRowsRequest(schema, self._location, name, row_count, start_row)
            start_row += await retry_step(partial(self._load_batch, request), lambda: self._finished_row_count)
        self._release_node(name)

    def _assign_node(self, file_name: str) -> NodeRecord:
        """A file stays with one node, which reads and verifies it once."""
        if file_name not in self._assigned_nodes:
            node = self._assigned_nodes[file_name] = min(
                self._context.topology.nodes.values(),
                key=lambda each: (each.node_id in self._suspects, self._file_counts[each.node_id], random.random()),
            )
            self._file_counts[node.node_id] += 1
        return self._assigned_nodes[file_name]

    def _release_node(self, file_name: str) -> None:
        self._file_counts[self._assigned_nodes.pop(file_name).node_id] -= 1

    async def _load_batch(self, request: RestoreRowsRequest) -> int:
        while not await self._has_capacity(request.schema):
            await asyncio.sleep(_VIEW_POLL_INTERVAL_S)
        await self._check_table_exists(request.schema)
        node = self._assign_node(request.file_name)
        try:
            response = await self._context.rpc_client.call(node.address, RESTORE_ROWS, request, _CALL_TIMEOUT_S)
        except DraftmarkError:
            self._suspects.add(node.node_id)
            self._release_node(request.file_name)
            raise
        self._admission.record_acknowledgement(response.last_tick, time.monotonic())
        self._finished_row_count += response.row_count
        self._report_progress(self._finished_row_count, self._total_row_count)
        return response.row_count

    async def _check_table_exists(self, schema: TableSchema) -> None:
        """The manifest omits a dropped table as it does an empty one, and the shards accept its rows."""
        topology = self._context.topology
        if schema.name not in topology.tables:
            await topology.refresh()
            if all(each.table_id != schema.table_id for each in topology.tables.values()):
                raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'table "{schema.name}" was dropped during the restore')

    async def _has_capacity(self, schema: TableSchema) -> bool:
        """Apply the limits of a local load."""
        if not self._view_lock.locked() and time.monotonic() - self._view_read_at_s >= _VIEW_POLL_INTERVAL_S:
            async with self._view_lock:
                if (view := await wait_for_view(self._context, 0)).tick != self._tick:
                    self._tick, self._manifest = view.tick, await fetch_manifest(self._context, view)
                self._view_read_at_s = time.monotonic()
        table = self._manifest.tables.get(schema.table_id, TableView())
        has_backlog = table.measure_backlog(self._tick - BACKLOG_LIMIT.min_age_us) > BACKLOG_LIMIT.max_bytes
        is_behind = self._manifest.refuses_inserts(schema.table_id)
        return not (is_behind or has_backlog) and self._admission.has_spare_capacity(self._tick, time.monotonic())
