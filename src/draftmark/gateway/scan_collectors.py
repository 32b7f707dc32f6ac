"""Collectors combine the payloads that shards return for one scan, within the query's byte budget."""

from contextlib import suppress
from functools import partial
from typing import Protocol

import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.fair_share import FairExecutor
from draftmark.concurrency.query_budget import CpuLimitError, charge_bytes, limit_cpu_time
from draftmark.gateway.select_driver import MAX_INLINE_ARRAY_COST_S
from draftmark.scan.aggregate import PartialMerger, merge_partials
from draftmark.scan.preview import PREVIEW_COPY_COUNT, Preview, create_preview_schema, merge_previews
from draftmark.sql.aggregation import Aggregation, GroupEstimates

_MAX_INLINE_BYTES = 64 << 10
_MAX_PENDING_BYTES = 4 << 20


class Collector(Protocol):
    def is_complete(self) -> bool:
        """Return whether the remaining payloads are unnecessary."""
        ...

    async def add_payload(self, payload: memoryview) -> None: ...


class GroupCollector:
    def __init__(self, schema: TableSchema, aggregation: Aggregation, executor: FairExecutor) -> None:
        self._schema = schema
        self._aggregation = aggregation
        self._executor = executor
        self._merger: PartialMerger | None = None
        self._pending: list[memoryview] = []
        self._pending_bytes = 0

    def is_complete(self) -> bool:
        return False

    async def add_payload(self, payload: memoryview) -> None:
        self._pending.append(payload)
        self._pending_bytes += len(payload)
        if self._pending_bytes > _MAX_PENDING_BYTES:
            await self._executor.run_function(self._merge_pending)

    async def finish_groups(self) -> GroupEstimates:
        if self._merger is None and self._pending_bytes <= _MAX_INLINE_BYTES:
            with suppress(CpuLimitError), limit_cpu_time(MAX_INLINE_ARRAY_COST_S):
                return merge_partials(self._schema, self._aggregation, self._pending)
        return await self._executor.run_function(lambda: self._merge_pending().finish_groups(), self._merger is None)

    def _merge_pending(self) -> PartialMerger:
        self._merger = self._merger or PartialMerger(self._schema, self._aggregation)
        while self._pending:
            self._merger.add_partial(self._pending.pop(0))
        self._pending_bytes = 0
        return self._merger


class RowCollector:
    def __init__(self, schema: TableSchema, preview: Preview, executor: FairExecutor) -> None:
        self._result_schema = pa.schema([schema.to_arrow().field(name) for name in preview.columns])
        self._executor = executor
        self._tables = [create_preview_schema(schema, preview.columns).empty_table()]
        self._size_bytes = 0
        self._remaining_count = preview.limit
        self._preview = preview

    def is_complete(self) -> bool:
        return not self._remaining_count

    async def add_payload(self, payload: memoryview) -> None:
        rows = pa.ipc.open_stream(payload).read_all()
        if self._preview.order:
            merge = partial(merge_previews, self._preview, [*self._tables, rows])
            self._tables = [await self._executor.run_function(merge, len(payload) <= _MAX_INLINE_BYTES)]
            self._size_bytes = self._tables[0].nbytes
            return
        kept_bytes = len(payload)
        if rows.num_rows > self._remaining_count:
            rows = rows.slice(0, self._remaining_count)
            kept_bytes = rows.nbytes
        charge_bytes(len(payload) + (PREVIEW_COPY_COUNT - 1) * kept_bytes, "the rows of the preview")
        self._tables.append(rows)
        self._size_bytes += kept_bytes
        self._remaining_count -= rows.num_rows

    async def finish_rows(self) -> pa.Table:
        if self._size_bytes <= _MAX_INLINE_BYTES:
            return self._combine_tables()
        return await self._executor.run_function(self._combine_tables, self._size_bytes <= _MAX_PENDING_BYTES)

    def _combine_tables(self) -> pa.Table:
        return pa.concat_tables(self._tables).combine_chunks().cast(self._result_schema)
