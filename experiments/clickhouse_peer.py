"""ClickHouse, embedded through chdb: an exact table, a table with a sampling key, and hourly rollups."""

import re
from collections.abc import Callable
from pathlib import Path

import chdb.session
import pyarrow as pa

from draftmark.bench.generator import RowGenerator
from draftmark.bench.query import Aggregate, Query
from draftmark.schema import ColumnType

SAMPLE_RATE = 0.01
_INSERT_ROW_COUNT = 4_000_000
_TIMESTAMP_PATTERN = re.compile(r"TIMESTAMP ('[^']*')")
_TYPE_NAMES = {ColumnType.TEXT: "String", ColumnType.BIGINT: "Int64", ColumnType.DOUBLE: "Float64"}


class ClickHousePeer:
    def __init__(self, generator: RowGenerator, directory: Path, thread_count: int) -> None:
        self._generator = generator
        self._schema = generator.schema
        self._session = chdb.session.Session(str(directory))
        self._session.query(
            f"SET max_threads = {thread_count}, session_timezone = 'UTC', use_query_condition_cache = 0"
        )
        self._rollup_dimensions: list[tuple[str, ...]] = []

    def close(self) -> None:
        self._session.close()

    def load_rows(self, is_sampled: bool) -> None:
        """Replace the table. It is ordered by hour, then by the first group column or by a random sampling key."""
        schema, row_count = self._schema, self._generator.total_row_count
        sample = self._generator.sample_rows(200_000)
        columns = [f"{schema.time_column} DateTime64(6, 'UTC')"]
        for column in schema.columns[1:]:
            type_name = _TYPE_NAMES[column.type]
            type_name = f"Nullable({type_name})" if sample[column.name].null_count else type_name
            columns.append(f"{column.name} " + (f"LowCardinality({type_name})" if "String" in type_name else type_name))
        hour = f"toStartOfHour({schema.time_column})"
        layout = f"ORDER BY ({hour}, {schema.group_columns[0]})"
        if is_sampled:
            columns.append("sample_key UInt32 MATERIALIZED rand()")
            # SAMPLE reads whole granules, so an hour's sample must span several of them.
            granule_row_count = min(8192, max(256, int(row_count * SAMPLE_RATE / 84 / 8)))
            layout = (
                f"ORDER BY ({hour}, sample_key) SAMPLE BY sample_key SETTINGS index_granularity = {granule_row_count}"
            )
        self._session.query(f"DROP TABLE IF EXISTS {schema.name} SYNC")
        self._session.query(
            f"CREATE TABLE {schema.name} ({', '.join(columns)}) ENGINE = MergeTree "
            f"PARTITION BY toDate({schema.time_column}) {layout}"
        )
        self._session.query(f"ALTER TABLE {schema.name} MODIFY SETTING old_parts_lifetime = 1")
        for first_row in range(0, row_count, _INSERT_ROW_COUNT):
            batch = self._generator.generate_batch(first_row, min(_INSERT_ROW_COUNT, row_count - first_row))
            self._session.query(f"INSERT INTO {schema.name} SELECT * FROM Python(batch)", tables={"batch": batch})
        self._session.query(f"OPTIMIZE TABLE {schema.name} FINAL")

    def build_rollups(self) -> None:
        """Aggregate the exact table per hour, once for each useful set of dimensions, from the smallest set up."""
        schema = self._schema
        first, second = schema.group_columns
        others = [column for column in schema.columns[1:] if column.name not in schema.group_columns]
        texts = tuple(column.name for column in others if column.type is ColumnType.TEXT)
        measures = [column.name for column in others if column.type is not ColumnType.TEXT]
        totals = ", ".join(f"count({name}) AS count_{name}, sum({name}) AS sum_{name}" for name in measures)
        self._rollup_dimensions = [
            texts,
            (second,),
            (first,),
            (second, *texts),
            (first, *texts),
            (first, second, *texts),
        ]
        for index, dimensions in enumerate(self._rollup_dimensions):
            # The pair rollup only serves drill-downs, so its key starts with the first group column.
            order = (first, "hour_start") if {first, second} <= set(dimensions) else ("hour_start", *dimensions)
            self._session.query(
                f"CREATE TABLE rollup_{index} ENGINE = MergeTree ORDER BY ({', '.join(order)}) "
                f"SETTINGS allow_nullable_key = 1 AS SELECT toStartOfHour({schema.time_column}) AS hour_start, "
                f"{', '.join(dimensions)}, count() AS row_count, {totals} FROM {schema.name} GROUP BY ALL"
            )
            self._session.query(f"OPTIMIZE TABLE rollup_{index} FINAL")

    def query_exact(self, query: Query) -> pa.Table:
        return self._execute_select(query.sql)

    def query_sample(self, query: Query) -> pa.Table:
        def format_aggregate(aggregate: Aggregate) -> str:
            scale = "" if aggregate.function == "avg" else f" / {SAMPLE_RATE}"
            return f"{aggregate.function}({aggregate.column or '*'}){scale}"

        return self._execute_select(_rewrite_query(query, f"{query.table} SAMPLE {SAMPLE_RATE}", format_aggregate))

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
