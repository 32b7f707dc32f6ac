"""Evaluates the parts of a query that read draftmark_queries, on the log's entries in the gateway's memory."""

from dataclasses import dataclass, replace

import pyarrow as pa

from draftmark.gateway.select_driver import run_array_work
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.scan.preview import Preview, collect_preview
from draftmark.sql.aggregation import Aggregation, GroupEstimates, Predicate, RowOrder
from draftmark.sql.execution.projection import GroupSelector
from draftmark.sql.execution.row_sources import RowSource
from draftmark.sql.query_log_table import QUERY_LOG_TABLE


def convert_entries(entries: pa.Table) -> pa.Table:
    """Return the result of SHOW QUERIES in the types of stored rows, in which a boolean is a text."""
    columns = [each.cast(pa.string()) if each.type == pa.bool_() else each for each in entries.columns]
    return pa.table(columns, entries.column_names).cast(QUERY_LOG_TABLE.to_arrow()).combine_chunks()


@dataclass(frozen=True)
class QueryLogSource:
    entries: pa.Table  # From `convert_entries`.
    stored_source: RowSource  # Of the query's other tables.
    table_name: str

    async def aggregate(self, aggregation: Aggregation, select_groups: GroupSelector) -> GroupEstimates:
        def aggregate_entries() -> GroupEstimates:
            partial = scan_rows(QUERY_LOG_TABLE, aggregation, self._list_chunks())
            return merge_partials(QUERY_LOG_TABLE, aggregation, [partial])

        if self.table_name != QUERY_LOG_TABLE.name:
            return await self.stored_source.aggregate(aggregation, select_groups)
        return await run_array_work(aggregate_entries, self.entries.num_rows)

    async def preview_rows(
        self, columns: tuple[str, ...], predicate: Predicate, limit: int, order: tuple[RowOrder, ...]
    ) -> pa.Table:
        def select_entries() -> pa.Table:
            return collect_preview(QUERY_LOG_TABLE, Preview(columns, predicate, limit, order), self._list_chunks())

        if self.table_name != QUERY_LOG_TABLE.name:
            return await self.stored_source.preview_rows(columns, predicate, limit, order)
        return await run_array_work(select_entries, self.entries.num_rows)

    def get_table_source(self, table_name: str) -> RowSource:
        return replace(self, stored_source=self.stored_source.get_table_source(table_name), table_name=table_name)

    def _list_chunks(self) -> list[pa.Table]:
        return [self.entries] if self.entries.num_rows else []
