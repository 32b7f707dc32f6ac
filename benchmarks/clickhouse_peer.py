"""ClickHouse, embedded through chdb: an exact table, a table with a sampling key, and hourly rollups."""

import re
from collections.abc import Callable
from pathlib import Path

import chdb.session
import pyarrow as pa

from draftmark.bench.generator import RowGenerator
from draftmark.bench.query import Aggregate, Query
from draftmark.column_types import ColumnType
from draftmark.schema import TableSchema

SAMPLE_RATE = 0.01
# SAMPLE reads only the granules with the lowest sampling keys, so the other rows are left out to save disk space.
_STORED_SAMPLE_RATE = 2 * SAMPLE_RATE
_INSERT_ROW_COUNT = 4_000_000
# Only OPTIMIZE merges parts, so each row is rewritten once, and the replaced parts are deleted promptly.
_MERGE_SETTINGS = (
    "max_bytes_to_merge_at_max_space_in_pool = 1, old_parts_lifetime = 0, cleanup_delay_period = 1, "
    "max_cleanup_delay_period = 2"
)
_TIMESTAMP_PATTERN = re.compile(r"TIMESTAMP ('[^']*')")
_TYPE_NAMES = {
    ColumnType.TIMESTAMP: "DateTime64(6, 'UTC')",
    ColumnType.TEXT: "String",
    ColumnType.BIGINT: "Int64",
    ColumnType.DOUBLE: "Float64",
}


def list_measures(schema: TableSchema) -> list[str]:
    names = [column.name for column in schema.columns if column.type is not ColumnType.TEXT]
    return [name for name in names if name not in (schema.time_column, *schema.group_columns)]


class ClickHousePeer:
    def __init__(self, generator: RowGenerator, directory: Path, thread_count: int) -> None:
        self._generator = generator
        self._schema = generator.schema
        self._session = chdb.session.Session(str(directory))
        self._session.query(
            f"SET max_threads = {thread_count}, session_timezone = 'UTC', use_query_condition_cache = 0"
        )
        first, second, *_ = self._schema.group_columns
        text_names = [column.name for column in self._schema.columns if column.type is ColumnType.TEXT]
        texts = tuple(name for name in text_names if name not in (first, second))
        # Each useful set of dimensions, from the smallest rollup to the largest.
        self._rollup_dimensions = [
            texts,
            (second,),
            (first,),
            (second, *texts),
            (first, *texts),
            (first, second, *texts),
        ]

    def close(self) -> None:
        self._session.close()

    def create_exact_table(self) -> None:
        """The table is ordered by hour and first group column."""
        schema = self._schema
        self._session.query(
            f"CREATE TABLE {schema.name} {self._format_definition()} "
            f"ORDER BY (toStartOfHour({schema.time_column}), {schema.group_columns[0]}) SETTINGS {_MERGE_SETTINGS}"
        )

    def insert_rows(self, batch: pa.Table) -> None:
        self._session.query(f"INSERT INTO {self._schema.name} SELECT * FROM Python(batch)", tables={"batch": batch})

    def merge_parts(self) -> None:
        self._session.query(f"OPTIMIZE TABLE {self._schema.name} FINAL")

    def _format_definition(self, *added_columns: str) -> str:
        sample, columns = self._generator.sample_rows(200_000), []
        for column in self._schema.columns:
            type_name = _TYPE_NAMES.get(column.type, column.type_name)
            type_name = f"Nullable({type_name})" if sample[column.name].null_count else type_name
            type_name = f"LowCardinality({type_name})" if column.type is ColumnType.TEXT else type_name
            columns.append(
                f"{column.name} {type_name}" + " CODEC(T64, LZ4)" * (column.name == self._schema.time_column)
            )
        columns += added_columns
        return f"({', '.join(columns)}) ENGINE = MergeTree PARTITION BY toDate({self._schema.time_column})"

    def load_rows(self) -> None:
        """Create the exact table, the sampled table and the rollups."""
        schema, row_count = self._schema, self._generator.total_row_count
        hour = f"toStartOfHour({schema.time_column})"
        self.create_exact_table()
        for first_row in range(0, row_count, _INSERT_ROW_COUNT):
            self.insert_rows(self._generator.generate_batch(first_row, min(_INSERT_ROW_COUNT, row_count - first_row)))
        self.merge_parts()

        # SAMPLE reads whole granules, so an hour's sample must span several of them.
        granule_row_count = min(8192, max(256, int(row_count * SAMPLE_RATE / 84 / 8)))
        self._session.query(
            f"CREATE TABLE sampled {self._format_definition('sample_key UInt32')} ORDER BY ({hour}, sample_key) "
            f"SAMPLE BY sample_key SETTINGS index_granularity = {granule_row_count}, {_MERGE_SETTINGS}"
        )
        self._session.query(
            f"INSERT INTO sampled SELECT *, toUInt32(cityHash64({schema.time_column}, {schema.group_columns[0]})) "
            f"AS sample_key FROM {schema.name} WHERE sample_key < {int(_STORED_SAMPLE_RATE * 2**32)}"
        )
        self._session.query("OPTIMIZE TABLE sampled FINAL")
        self._build_rollups()

    def _build_rollups(self) -> None:
        """Aggregate one hour at a time, which bounds memory, and derive the smaller rollups from the largest."""
        schema = self._schema
        hour = f"toStartOfHour({schema.time_column})"
        measures = list_measures(schema)
        totals = ", ".join(f"count({name}) AS count_{name}, sum({name}) AS sum_{name}" for name in measures)
        sums = ", ".join(f"sum({total}_{name}) AS {total}_{name}" for name in measures for total in ("count", "sum"))
        finest_names = ", ".join(self._rollup_dimensions[-1])
        hours = self._execute_select(f"SELECT DISTINCT {hour} FROM {schema.name}").column(0).to_pylist()
        for hour_index, hour_s in enumerate(hours):
            self._session.query(
                f"CREATE OR REPLACE TABLE one_hour ENGINE = Memory AS SELECT {hour} AS hour_start, {finest_names}, "
                f"count() AS row_count, {totals} FROM {schema.name} WHERE hour_start = {hour_s} GROUP BY ALL"
            )
            for index, dimensions in enumerate(self._rollup_dimensions):
                # The pair rollup only serves drill-downs, so its key starts with the first group column.
                is_pair = set(schema.group_columns) <= set(dimensions)
                order = (schema.group_columns[0], "hour_start") if is_pair else ("hour_start", *dimensions)
                create_table = (
                    f"CREATE TABLE rollup_{index} ENGINE = MergeTree ORDER BY ({', '.join(order)}) "
                    f"SETTINGS allow_nullable_key = 1, {_MERGE_SETTINGS} AS"
                )
                self._session.query(
                    f"{f'INSERT INTO rollup_{index}' if hour_index else create_table} SELECT hour_start, "
                    f"{', '.join(dimensions)}, sum(row_count) AS row_count, {sums} FROM one_hour GROUP BY ALL"
                )
        self._session.query("DROP TABLE one_hour")
        for index in range(len(self._rollup_dimensions)):
            self._session.query(f"OPTIMIZE TABLE rollup_{index} FINAL")

    def query_exact(self, query: Query) -> pa.Table:
        return self._execute_select(query.sql)

    def query_sample(self, query: Query) -> pa.Table:
        def format_aggregate(aggregate: Aggregate) -> str:
            scale = "" if aggregate.function == "avg" else f" / {SAMPLE_RATE}"
            return f"{aggregate.function}({aggregate.column or '*'}){scale}"

        return self._execute_select(_rewrite_query(query, f"sampled SAMPLE {SAMPLE_RATE}", format_aggregate))

    def query_rollup(self, query: Query) -> pa.Table:
        """`query` must have no numeric filter, and time bounds on whole hours."""

        def format_aggregate(aggregate: Aggregate) -> str:
            count = f"sum(count_{aggregate.column})" if aggregate.column else "sum(row_count)"
            total = f"sum(sum_{aggregate.column})"
            return {"count": count, "sum": total, "avg": f"{total} / {count}"}[aggregate.function]

        words = set(re.findall(r"\w+", " ".join((*query.conditions, *query.group_by))))
        used = words & set(self._rollup_dimensions[-1])
        index = next(index for index, dimensions in enumerate(self._rollup_dimensions) if used <= set(dimensions))
        sql = _rewrite_query(query, f"rollup_{index}", format_aggregate)
        answer = self._execute_select(sql.replace(str(self._schema.time_column), "hour_start"))
        if query.group_by and query.group_by[0].startswith("date_trunc('hour'"):  # DateTime arrives as uint32.
            answer = answer.set_column(0, "key_0", answer["key_0"].cast(pa.int64()).cast(pa.timestamp("s")))
        return answer

    def _execute_select(self, sql: str) -> pa.Table:
        result = self._session.query(_TIMESTAMP_PATTERN.sub(r"toDateTime64(\1, 6, 'UTC')", sql), "ArrowStream")
        return pa.ipc.open_stream(result.bytes()).read_all()


def _rewrite_query(query: Query, source: str, format_aggregate: Callable[[Aggregate], str]) -> str:
    sql = query.sql.replace(f" FROM {query.table}", f" FROM {source}")
    for aggregate in query.aggregates:
        sql = sql.replace(f"{aggregate.function.upper()}({aggregate.column or '*'})", format_aggregate(aggregate))
    return sql
