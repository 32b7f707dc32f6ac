"""A seeded feed with duplicates and corrections, and a reference that keeps the latest version of each key."""

import contextlib
import math
import uuid
from collections import namedtuple

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from draftmark.gateway.api import QueryRequest
from draftmark.gateway.service import GatewayService
from draftmark.gateway.shared_read import SharedReads
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from tests.views.harness import run_scenario, wait_until

COLUMNS = "t TIMESTAMP, id BIGINT, version BIGINT, lane TEXT, cost DOUBLE PRECISION, weight BIGINT"
TOTALS = "SELECT lane, COUNT(*), SUM(cost), SUM(weight) FROM events GROUP BY lane"

Cell = namedtuple("Cell", ["estimate", "low", "high"])


class Feed:
    def __init__(self, cluster, gateway, user, seed):
        self.cluster, self.gateway, self.user = cluster, gateway, user
        self.random = np.random.default_rng(seed)
        self.has_versions = True
        self.key_count = 0
        self.hot_key_share = 0.0  # Of the repeated keys, which are among the first three.
        self.watermark = None
        self.rows = {}  # The reference, by id.

    async def create_table(self, key="t, id", options="time_column = 't', version_column = 'version'"):
        self.has_versions = "version_column" in options
        options = ", ".join(filter(None, [options, "group_columns = 'lane'"]))
        await self.run_sql(f"CREATE TABLE events ({COLUMNS}, PRIMARY KEY ({key})) WITH ({options})")

    async def run_sql(self, sql, mode="exact", **fields):
        request = QueryRequest(sql, mode=mode, timeout_ms=120_000, **fields)
        return await wait_until(lambda: self.gateway.execute_statement(request, self.user))

    def generate_rows(self, new_count, repeated_count):
        """A repeated key gets another lane, and a version that may be older, equal, newer or NULL."""
        new_ids, self.key_count = np.arange(self.key_count, self.key_count + new_count), self.key_count + new_count
        ids = np.concatenate([new_ids, self.random.integers(0, self.key_count, repeated_count)])
        ids[new_count : new_count + int(self.hot_key_share * repeated_count)] %= 3
        self.random.shuffle(ids)
        count, random = len(ids), self.random
        return pa.table(
            {
                "t": np.datetime64("2027-01-05", "us") + ids // 3 * 1_000_000,
                "id": ids,
                "version": pa.array(random.integers(-2, 3, count), mask=random.random(count) < 0.1),
                "lane": pa.array((random.zipf(1.5, count) % 30).astype(str)),
                "cost": pa.array(random.lognormal(3, 1, count), mask=random.random(count) < 0.05),
                "weight": random.integers(1, 1000, count),
            }
        )

    async def insert_rows(self, rows):
        schema, key = await wait_until(lambda: self.gateway.get_table("events", self.user)), uuid.uuid4().hex
        converted = convert_table(schema.to_public(), rows, Notation())
        self.watermark = (
            await wait_until(lambda: self.gateway.insert_rows(schema, converted, key, self.user))
        ).watermark
        for row in rows.to_pylist():
            old = self.rows.get(row["id"])
            if old is None or not self.has_versions or rank_version(row) >= rank_version(old):
                self.rows[row["id"]] = row

    async def insert_batch(self, new_count, repeated_count):
        await self.insert_rows(self.generate_rows(new_count, repeated_count))

    async def delete_rows(self, condition):
        deleted_ids = [row[0] for row in self.query_reference(f"SELECT id FROM events WHERE {condition}")]
        result = await self.run_sql(f"DELETE FROM events WHERE {condition}")
        assert result.command == f"DELETE {len(deleted_ids)}"
        for key in deleted_ids:
            del self.rows[key]
        self.watermark = result.watermark

    def query_reference(self, sql):
        events = pa.Table.from_pylist(list(self.rows.values()), self.generate_rows(0, 0).schema)
        with duckdb.connect() as database:
            return database.register("events", events).sql(sql).fetchall()

    async def check_rows(self, expected_rows=None, **fields):
        expected_rows = self.rows if expected_rows is None else expected_rows
        result = await self.run_sql("SELECT t, id, version, lane, cost, weight FROM events", **fields)
        tables = [result.table]
        tables += [page async for page in result.more_rows] if hasattr(result, "more_rows") else []
        actual = sorted(pa.concat_tables(tables).to_pylist(), key=lambda row: row["id"])
        assert actual == [expected_rows[key] for key in sorted(expected_rows)]

    async def compare_answer(self, sql, mode, key_count=1):
        """Return the (low, true value, high) of each cell. Groups that are not marked `may_be_empty` must exist."""
        expected = {row[:key_count]: row[key_count:] for row in self.query_reference(sql)}
        result, cells = await self.run_sql(sql, mode, min_watermark=self.watermark), []
        for row in list_rows(result):
            if (truth := expected.pop(tuple(cell.estimate for cell in row[:key_count]), None)) is None:
                assert row[-1].estimate is True  # may_be_empty
                continue
            pairs = zip(row[key_count:], truth, strict=False)
            for cell, value in (pair for pair in pairs if pair[1] is not None):
                assert cell != (None, None, None)
                cells.append((-math.inf, value, math.inf) if cell.low is None else (cell.low, value, cell.high))
        assert not expected
        return cells

    async def check_totals(self):
        """Counts by lane are exact in both modes, and sums are within their bounds."""
        for mode in ("exact", "model"):
            cells = await self.compare_answer(TOTALS, mode)
            assert not list_misses(cells)
            if mode == "exact":
                assert all(low == high for low, _, high in cells)

    async def count_replaced_rows(self):
        """Return the rows in the models of the replaced table."""
        tables = (await self.cluster.read_manifest()).tables
        return sum(table.row_count for key, table in tables.items() if key.endswith("-replaced"))


def list_rows(result):
    """Return each row as its cells. One without bounds is exact."""
    columns, bounds = [column.to_pylist() for column in result.table.columns], set(result.bound_indices)
    triples = [
        columns[index : index + 3] if index + 1 in bounds else [columns[index]] * 3
        for index in range(len(columns))
        if index not in bounds
    ]
    return list(zip(*(map(Cell, *triple) for triple in triples), strict=True))


def rank_version(row):
    return (row["version"] is not None, row["version"] or 0)


def list_misses(cells):
    """Allow for the rounding of another order of additions."""
    return [
        (low, value, high)
        for low, value, high in cells
        if not (low <= value <= high or value in (pytest.approx(low, 1e-9), pytest.approx(high, 1e-9)))
    ]


@contextlib.asynccontextmanager
async def open_feed(cluster, seed=0):
    gateway = GatewayService((await cluster.start_gateway("host-b"))[0], SharedReads())
    async with gateway.serve():
        yield Feed(cluster, gateway, await gateway.authenticate_token(""), seed)


def run_feed(directory, scenario, seed=0, node_count=1):
    async def run(cluster):
        async with open_feed(cluster, seed) as feed:
            await scenario(feed)

    run_scenario(directory, run, node_count)
