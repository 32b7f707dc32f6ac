"""Runs SQL over in-memory rows through the planner and the exact scan, and compares the result with DuckDB's."""

import asyncio
import math
from datetime import UTC, date, datetime
from decimal import Decimal
from functools import cache

import duckdb
import msgspec
import numpy as np
import pyarrow as pa

from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.scan.preview import Preview, collect_preview
from draftmark.sql.aggregation import Aggregation
from draftmark.sql.execution.executor import execute_select
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.planning.planner import plan_select

SCHEMA = parse_statement(
    "CREATE TABLE shipments (ts TIMESTAMP, delivered_at TIMESTAMPTZ, lane TEXT, carrier TEXT, pieces BIGINT, "
    "cost DOUBLE PRECISION, weight DOUBLE PRECISION) WITH (time_column = 'ts', group_columns = 'lane,carrier')"
).schema
NOW = datetime(2025, 11, 5, 12, 34, 56, tzinfo=UTC)
NOW_US = int(NOW.timestamp()) * 10**6
LANES = ["CHI-DAL", "chi-nyc", "Others", "a_b", "a%b", "", "Zürich", *(f"L{index}" for index in range(13))]
LANE_SCHEMA = parse_statement("CREATE TABLE lanes (lane TEXT, id BIGINT, region TEXT, rate DOUBLE PRECISION)").schema
# It lacks some of LANES, and has a lane without shipments and a NULL.
LANE_ROWS = pa.table(
    {
        "lane": [*LANES[1:11], "unused", None],
        "id": range(12),
        "region": ["West", "East", None, "North"] * 3,
        "rate": [0.0, 0.5, 2.0] * 4,
    }
).cast(LANE_SCHEMA.to_arrow())


@cache
def generate_rows(row_count=3000, seed=1):
    """Rows over the ten days before NOW, in which daylight saving ends in America/Chicago."""
    random = np.random.default_rng(seed)

    def add_nulls(values):
        return pa.array(values, mask=random.random(row_count) < 0.1)

    def draw_times():
        times = NOW_US - random.integers(0, 10 * 86_400 * 10**6, row_count)
        return np.where(random.random(row_count) < 0.3, times // 1_800_000_000 * 1_800_000_000, times)

    columns = [
        pa.array(draw_times()),
        add_nulls(draw_times()),
        add_nulls(np.array(LANES)[np.minimum(random.geometric(0.2, row_count), len(LANES)) - 1]).dictionary_encode(),
        add_nulls(random.choice(["a", "b", "c", "d"], row_count)).dictionary_encode(),
        add_nulls(random.integers(-25, 40, row_count)),
        add_nulls(np.round(random.lognormal(3, 1, row_count) - 10, 2)),
        add_nulls(random.integers(0, 60, row_count) / 10),
    ]
    return pa.table(columns, names=SCHEMA.to_arrow().names).cast(SCHEMA.to_arrow())


class ExactSource:
    """Three shards, which get each aggregation in its wire format."""

    def __init__(self, rows, schema=SCHEMA):
        self.rows, self.schema, self.aggregations = rows, schema, []

    async def aggregate(self, aggregation, select_groups):
        self.aggregations.append(aggregation)
        decoded = msgspec.msgpack.decode(msgspec.msgpack.encode(aggregation), type=Aggregation)
        shard_size = self.rows.num_rows // 3 + 1
        shards = [self.rows.slice(index * shard_size, shard_size) for index in range(3)]
        estimates = merge_partials(self.schema, decoded, [scan_rows(self.schema, decoded, [shard]) for shard in shards])
        assert all(0 <= index < estimates.group_count for index in select_groups(estimates))
        return estimates

    async def preview_rows(self, *arguments):
        preview = msgspec.msgpack.decode(msgspec.msgpack.encode(Preview(*arguments)), type=Preview)
        return collect_preview(self.schema, preview, [self.rows[:5], self.rows[5:]])

    def get_table_source(self, table_name):
        return ExactSource(LANE_ROWS, LANE_SCHEMA)


class Database(ExactSource):
    """`tables` has the column definitions and the columns of each table. Queries start from the first."""

    def __init__(self, **tables):
        self.sources = {}
        for name, (definitions, *columns) in tables.items():
            schema = parse_statement(f"CREATE TABLE {name} ({definitions})").schema
            arrays = [
                pa.array(values).cast(field.type) for values, field in zip(columns, schema.to_arrow(), strict=True)
            ]
            self.sources[name] = ExactSource(pa.table(arrays, schema.to_arrow()), schema)
        first = next(iter(self.sources.values()))
        super().__init__(first.rows, first.schema)

    def get_table_source(self, table_name):
        return self.sources[table_name]

    def query(self, sql):
        schemas = [source.schema for source in self.sources.values()]
        plan = plan_select(parse_statement(sql), schemas[0], NOW_US, "UTC", schemas[1:])
        table = asyncio.run(execute_select(plan, self)).table
        return list_rows(table.select([i for i in range(len(plan.output_schema)) if i not in plan.bound_indices]))


def plan_query(sql, time_zone="UTC", schema=SCHEMA):
    return plan_select(parse_statement(sql), schema, NOW_US, time_zone, [LANE_SCHEMA] if " lanes" in sql else [])


def run_query(sql, source=None, time_zone="UTC", schema=SCHEMA):
    return asyncio.run(execute_select(plan_query(sql, time_zone, schema), source or ExactSource(generate_rows())))


def list_rows(table):
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


@cache
def connect_duckdb(time_zone):
    connection = duckdb.connect(config={"threads": 1})
    rows = generate_rows()
    rows = rows.set_column(1, "delivered_at", rows["delivered_at"].cast(pa.timestamp("us", "UTC")))
    connection.register("generated_rows", rows)
    connection.register("lane_rows", LANE_ROWS)
    connection.execute(f"""
        SET TimeZone = '{time_zone}';
        SET default_null_order = 'nulls_last_on_asc_first_on_desc';
        CREATE SCHEMA public;
        USE public;
        CREATE TABLE shipments AS SELECT * REPLACE (lane::TEXT AS lane, carrier::TEXT AS carrier) FROM generated_rows;
        CREATE TABLE lanes AS SELECT * REPLACE (lane::TEXT AS lane, region::TEXT AS region) FROM lane_rows;
    """)
    return connection


def _normalize_value(value):
    if isinstance(value, datetime):
        return value.replace(tzinfo=value.tzinfo or UTC).timestamp()
    if isinstance(value, date):
        return _normalize_value(datetime(value.year, value.month, value.day))
    return float(value) if isinstance(value, Decimal) else value


def _get_sort_key(row):
    return [(value is None, round(value, 5) if isinstance(value, float) else value) for value in row]


def _is_close(actual, expected):
    if isinstance(actual, float | int) and isinstance(expected, float | int):
        return math.isclose(actual, expected, rel_tol=1e-13, abs_tol=1e-6)
    return actual == expected


def assert_matches_duckdb(sql, duckdb_sql=None, time_zone="UTC"):
    """A query with ORDER BY must define the order of all rows."""
    plan, table = plan_query(sql, time_zone), run_query(sql, time_zone=time_zone).table
    assert table.schema == plan.result_schema
    for index in plan.bound_indices[::2]:
        assert table.column(index - 1).equals(table.column(index)), sql
        assert table.column(index).equals(table.column(index + 1)), sql
    assert not plan.stage.is_grouped or not any(table.columns[-1].to_pylist()), sql
    table = table.select([index for index in range(len(plan.output_schema)) if index not in plan.bound_indices])
    duckdb_sql = (duckdb_sql or sql).replace("now()", f"TIMESTAMPTZ '{NOW}'").replace("NOW()", f"TIMESTAMPTZ '{NOW}'")
    expected_table = pa.table(connect_duckdb(time_zone).sql(duckdb_sql))
    actual, expected = (
        [list(map(_normalize_value, row)) for row in list_rows(item)] for item in (table, expected_table)
    )
    if not plan.stage.sort_keys:
        actual, expected = (sorted(rows, key=_get_sort_key) for rows in (actual, expected))
    assert len(actual) == len(expected), sql
    for actual_row, expected_row in zip(actual, expected, strict=True):
        assert all(map(_is_close, actual_row, expected_row)), (sql, actual_row, expected_row)
    return len(actual)
