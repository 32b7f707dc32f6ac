"""ClickHouse, embedded through chdb: an exact table, a table with a sampling key, and hourly rollups."""

import re
from pathlib import Path

import chdb.session
import pyarrow as pa
from msgspec.structs import replace

from draftmark.bench.generator import RowGenerator
from draftmark.bench.query import Aggregate, BenchmarkQuery
from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import TableSchema

# SAMPLE reads only the granules with the lowest sampling keys, so the other rows are left out to save disk space.
SAMPLE_RATES = (0.01, 0.1, 0.3)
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
        self._rollup_dimensions = [texts, (second,), (first,), (second, *texts), (first, *texts)]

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
        granule_row_count = min(8192, max(256, int(row_count * min(SAMPLE_RATES) / 84 / 8)))
        self._session.query(
            f"CREATE TABLE sampled {self._format_definition('sample_key UInt32')} ORDER BY ({hour}, sample_key) "
            f"SAMPLE BY sample_key SETTINGS index_granularity = {granule_row_count}, {_MERGE_SETTINGS}"
        )
        self._session.query(
            f"INSERT INTO sampled SELECT *, toUInt32(cityHash64({schema.time_column}, {schema.group_columns[0]})) "
            f"AS sample_key FROM {schema.name} WHERE sample_key < {int(max(SAMPLE_RATES) * 2**32) + 1}"
        )
        self._session.query("OPTIMIZE TABLE sampled FINAL")
        self._build_rollups()

    def _build_rollups(self) -> None:
        schema = self._schema
        totals = ", ".join(f"{sql} AS {name}" for name, sql in _list_totals(list_measures(schema)).items())
        for index, dimensions in enumerate(self._rollup_dimensions):
            names = ", ".join(dimensions)
            self._session.query(
                f"CREATE TABLE rollup_{index} ENGINE = MergeTree ORDER BY (hour_start, {names}) "
                f"SETTINGS allow_nullable_key = 1, {_MERGE_SETTINGS} AS "
                f"SELECT toStartOfHour({schema.time_column}) AS hour_start, {names}, {totals} FROM {schema.name} "
                "GROUP BY ALL SETTINGS optimize_aggregation_in_order = 1"
            )
            self._session.query(f"OPTIMIZE TABLE rollup_{index} FINAL")

    def query_exact(self, query: BenchmarkQuery) -> pa.Table:
        return self._execute_select(query.sql)

    def query_routed(self, sample_rate: float, query: BenchmarkQuery) -> pa.Table:
        """Answer as a tuned deployment would: exactly if the primary key prunes, else from a rollup or the sample."""
        schema = self._schema
        if query.query_class == "newest" or any(
            condition.startswith(f"{schema.group_columns[0]} ") for condition in query.conditions
        ):
            return self.query_exact(query)
        words = set(re.findall(r"\w+", " ".join((*query.conditions, *query.group_by))))
        used_names = words & {column.name for column in schema.columns} - {schema.time_column}
        indices = [index for index, dimensions in enumerate(self._rollup_dimensions) if used_names <= set(dimensions)]
        if indices:
            answer = self._execute_select(self._format_rollup_query(query, f"rollup_{indices[0]}", sample_rate))
            if query.group_by and query.group_by[0].startswith("date_trunc") and answer["key_0"].type == pa.uint32():
                return answer.set_column(0, "key_0", answer["key_0"].cast(pa.int64()).cast(pa.timestamp("s")))
            return answer
        sql = query.sql.replace(f" FROM {query.table}", f" FROM sampled SAMPLE {sample_rate}")
        for aggregate in {each for each in query.aggregates if each.function != "avg"}:
            sql = sql.replace(aggregate.sql, f"{aggregate.sql} / {sample_rate}")
        return self._execute_select(sql)

    def _format_rollup_query(self, query: BenchmarkQuery, rollup_name: str, sample_rate: float) -> str:
        """The rollup answers for the whole hours of the time range, and the sample for the rest."""
        time_column, hour_conditions, filters = str(self._schema.time_column), [], []
        for condition in query.conditions:
            if match := re.fullmatch(rf"{time_column} (>=|<) (.*)", condition):
                shift = " + INTERVAL 3599999999 MICROSECOND" * (match[1] == ">=")
                hour_conditions.append(f"{time_column} {match[1]} toStartOfHour({match[2]}{shift})")
            else:
                filters.append(condition)
        totals = _list_totals([each.column for each in query.aggregates if each.column])
        rollup_query = replace(query, table=rollup_name, conditions=(*hour_conditions, *filters))
        source = rollup_query.format_select([f"toFloat64(sum({name})) AS total_{name}" for name in totals])
        source = source.replace(time_column, "hour_start")
        if hour_conditions:
            conditions = (*query.conditions, f"NOT ({' AND '.join(hour_conditions)})")
            sample_query = replace(query, table=f"sampled SAMPLE {sample_rate}", conditions=conditions)
            source += " UNION ALL " + sample_query.format_select([f"{sql} / {sample_rate}" for sql in totals.values()])
        sql = replace(query, table="SOURCE", conditions=(), group_by=tuple(query.key_names)).sql
        for aggregate in query.aggregates:
            sql = sql.replace(aggregate.sql, _format_from_totals(aggregate))
        return sql.replace("SOURCE", f"({source})")

    def _execute_select(self, sql: str) -> pa.Table:
        result = self._session.query(_TIMESTAMP_PATTERN.sub(r"toDateTime64(\1, 6, 'UTC')", sql), "ArrowStream")
        return pa.ipc.open_stream(result.bytes()).read_all()


def _list_totals(measures: list[str]) -> dict[str, str]:
    """Return the SQL of a rollup's columns, by name."""
    return {"row_count": "count()"} | {
        f"{function}_{name}": f"ifNull({function}({name}), 0)" for name in measures for function in ("count", "sum")
    }


def _format_from_totals(aggregate: Aggregate) -> str:
    count = f"sum(total_count_{aggregate.column})" if aggregate.column else "sum(total_row_count)"
    total = f"sum(total_sum_{aggregate.column})"
    return {"count": count, "sum": total, "avg": f"{total} / nullIf({count}, 0)"}[aggregate.function]
