"""Intervals of a table whose models have replaced rows."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from tests.keys.feed import list_misses, list_rows, run_feed
from tests.views.harness import wait_until

MEASURES = "COUNT(*), SUM(cost), AVG(cost), AVG(weight), MIN(cost), MAX(cost), COUNT(cost)"
FILTERS = [
    "TRUE",
    "weight < 400",
    "cost > 30 AND weight > 200",
    "t >= '2027-01-05 07:11:00' AND (weight < 90 OR cost > 70)",
]


def test_intervals_cover_large_corrections_on_few_lanes(tmp_path):
    async def scenario(feed):
        async def has_only_windows():
            tables = (await feed.cluster.read_manifest()).tables.values()
            return len(tables) == 2 and all(model.kind for table in tables for model in table.models)

        await feed.create_table(options="time_column = 't'")
        rows = feed.generate_rows(200_000, 0)
        is_wrong = pc.and_(pc.is_in(rows["lane"], pa.array(["2", "7", "29"])), feed.random.random(len(rows)) < 0.8)
        await feed.insert_rows(rows.set_column(4, "cost", pc.multiply(rows["cost"], np.where(is_wrong, 1000.0, 1.0))))
        await feed.insert_rows(rows.filter(is_wrong))
        await feed.insert_batch(0, 6000)
        await feed.run_sql("SELECT COUNT(*) FROM events")
        await wait_until(has_only_windows)
        counts = await feed.compare_answer("SELECT lane, COUNT(*) FROM events GROUP BY lane", "model")
        assert all(low == value == high for low, value, high in counts)
        queries = [f"SELECT lane, {MEASURES} FROM events WHERE {each} GROUP BY lane" for each in FILTERS]
        cells = [cell for sql in queries for cell in await feed.compare_answer(sql, "model")]
        assert sum(-np.inf < low < high for low, _, high in cells) > 500
        assert len(list_misses(cells)) <= 0.05 * len(cells)
        for extreme in ("MIN", "MAX"):  # Without its opposite, the replaced rows have only one extreme.
            sql = f"SELECT SUM(cost), AVG(cost), {extreme}(cost) FROM events"
            _, _, (low, true_extreme, high) = await feed.compare_answer(sql, "model", 0)
            assert low <= true_extreme <= high
        with pytest.raises(DraftmarkError, match="until OPTIMIZE TABLE") as refusal:
            await feed.run_sql("SELECT STDDEV(cost) FROM events", "model")
        assert refusal.value.code is ErrorCode.NEEDS_EXACT
        assert not list_misses(await feed.compare_answer("SELECT STDDEV(cost) FROM events", "auto", 0))
        await feed.run_sql("OPTIMIZE TABLE events")
        ((_, true_maximum, high),) = await feed.compare_answer("SELECT MAX(cost) FROM events", "model", 0)
        assert high == true_maximum

    run_feed(tmp_path, scenario)


def test_sampled_rows_prove_only_the_groups_that_survive(tmp_path):
    """Half of the lanes lose all their matching rows. No hard limit tells them from the others."""

    async def scenario(feed):
        await feed.create_table(options="time_column = 't'")
        rows = feed.generate_rows(600_000, 0)
        lanes, weights = rows["id"].to_numpy() % 40, rows["weight"].to_numpy()
        rows = rows.set_column(3, "lane", pa.array(lanes.astype(str)))
        is_replaced = np.where(lanes % 2, weights % 7 == 0, feed.random.random(len(rows)) < 0.3)
        await feed.insert_rows(rows)
        await feed.insert_rows(rows.set_column(5, "weight", pa.array(np.ones(len(rows), int))).filter(is_replaced))
        sql = f"SELECT lane, COUNT(*), SUM(cost) FROM events WHERE weight IN {tuple(range(7, 1000, 7))} GROUP BY lane"
        assert len(await feed.compare_answer(sql, "model")) == 2 * 20
        assert await feed.count_replaced_rows() == is_replaced.sum() > 100_000
        result = await feed.run_sql(sql, "model")
        marks = {int(row[0].estimate): row[-1].estimate for row in list_rows(result)}
        assert marks == {lane: bool(lane % 2) for lane in range(40)}

    run_feed(tmp_path, scenario, node_count=3)


def test_replaced_values_leave_no_false_exact_result(tmp_path):
    async def scenario(feed):
        async def read_rows(sql, mode="model"):
            return list_rows(await feed.run_sql(sql, mode))

        await feed.run_sql("CREATE TABLE prices (name TEXT PRIMARY KEY, kind TEXT, x DOUBLE PRECISION, n BIGINT)")
        await feed.run_sql("INSERT INTO prices VALUES ('a', 'p', 1e18, 0), ('b', 'p', 1, 7), ('c', 'p', -1e18, 1)")
        await feed.run_sql("INSERT INTO prices VALUES ('d', 'q', 5, 9007199254740993), ('e', 'r', 6, 1)")
        await feed.run_sql("INSERT INTO prices VALUES ('a', 'p', 2, 1), ('c', 'p', 4, 1), ('d', 'r', NULL, 3)")
        await feed.run_sql("INSERT INTO prices VALUES ('e', 'r', NULL, 2)")
        first, second = await read_rows("SELECT kind, SUM(x), AVG(x), MAX(x), SUM(n) FROM prices GROUP BY 1 ORDER BY 1")
        assert all(cell.low <= value <= cell.high for cell, value in zip(first[1:], (7, 7 / 3, 4, 9), strict=False))
        assert second[:5] == (("r",) * 3, *[(None,) * 3] * 3, (5,) * 3)
        assert await read_rows("SELECT SUM(n), COUNT(DISTINCT kind) FROM prices") == [((14,) * 3, (2,) * 3)]
        assert await read_rows("SELECT SUM(x), COUNT(*) FROM prices WHERE kind = 'q'") == [((None,) * 3, (0,) * 3)]
        (row,) = await read_rows("SELECT SUM(x), MAX(x), SUM(42 / n) FROM prices", "auto")
        assert [cell.estimate for cell in row] == [7, 4, 125]
        await feed.run_sql(f"INSERT INTO prices VALUES ('f', 's', 0, {9 * 10**18}), ('g', 's', 0, {9 * 10**18 + 43})")
        for mode in ("model", "auto"):
            ((cell,),) = await read_rows("SELECT SUM(n) FROM prices", mode)
            assert cell.low <= 18 * 10**18 + 57 <= cell.high

    run_feed(tmp_path, scenario)


def test_counts_are_exact_again_after_a_deletion(tmp_path):
    async def scenario(feed):
        async def count_exact_lanes():
            cells = await feed.compare_answer("SELECT lane, COUNT(*) FROM events GROUP BY lane", "model")
            assert not list_misses(cells)
            return sum(low == high for low, _, high in cells)

        await feed.create_table(options="time_column = 't'")
        await feed.insert_batch(100_000, 0)
        await feed.insert_batch(0, 20_000)
        await feed.delete_rows("lane = '3'")
        await feed.insert_batch(0, 20_000)
        assert await count_exact_lanes() == 30

    run_feed(tmp_path, scenario)
