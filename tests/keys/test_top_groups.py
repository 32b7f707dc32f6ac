"""The top groups of a table whose models have replaced rows."""

import numpy as np
import pyarrow as pa

from draftmark.gateway import sources
from draftmark.model.estimation.surviving_top_groups import SurvivorEvaluation
from tests.keys.feed import list_misses, list_rows, run_feed

LANE_COUNT = 2000


def test_pruning_keeps_the_groups_that_lead_after_corrections(tmp_path, monkeypatch):
    """The lane "900" leads in cost only without its negative versions. Then corrections remove the leaders."""
    group_counts, estimate_groups = [], SurvivorEvaluation.estimate_groups

    def record_group_count(evaluation, grouping):
        group_counts.append(len(grouping.group_ids))
        return estimate_groups(evaluation, grouping)

    monkeypatch.setattr(SurvivorEvaluation, "estimate_groups", record_group_count)

    async def scenario(feed):
        def set_values(rows, **columns):
            for name, values in columns.items():
                rows = rows.set_column(rows.schema.get_field_index(name), name, pa.array(values))
            return rows

        async def check_leaders(measure, condition="TRUE"):
            """Return the leading lanes, and the number of groups that the pruned search estimated."""
            sql = f"SELECT lane, {measure}, AVG(weight) FROM events WHERE {condition}"
            sql += " GROUP BY lane ORDER BY 2 DESC LIMIT 3"
            group_counts.clear()
            actual = list_rows(await feed.run_sql(sql, "model", min_watermark=feed.watermark))
            expected = feed.query_reference(sql)
            assert [row[0].estimate for row in actual] == [row[0] for row in expected]
            for cells, values in zip(actual, expected, strict=True):
                assert not list_misses([(cells[i].low, values[i], cells[i].high) for i in (1, 2)])
            return [row[0] for row in expected], sum(group_counts)

        await feed.create_table(options="time_column = 't'")
        rows = feed.generate_rows(300_000, 0)
        lanes = feed.random.zipf(1.3, len(rows)) % LANE_COUNT
        rows = set_values(
            rows, lane=np.where(lanes == 3, None, lanes.astype(str)).tolist(), cost=np.full(len(rows), 20.0)
        )
        await feed.insert_rows(set_values(rows, cost=np.where(lanes == 900, -1e6, 20.0)))
        await feed.insert_rows(rows.filter(feed.random.random(len(rows)) < 0.05))
        await feed.insert_rows(set_values(rows, cost=np.full(len(rows), 1e6)).filter(lanes == 900))
        for measure in ("COUNT(*)", "SUM(weight)"):
            leaders, group_count = await check_leaders(measure)
            assert leaders == ["1", "2", None] and 0 < group_count < LANE_COUNT / 4
        assert await check_leaders("SUM(cost)") == (["900", "1", "2"], 0)
        assert (await check_leaders("COUNT(*)", "weight > 5000"))[0] == []
        moved_lanes = feed.random.integers(1000, LANE_COUNT, len(rows)).astype(str)
        await feed.insert_rows(set_values(rows, lane=moved_lanes).filter((lanes <= 8) & (lanes != 4)))
        for measure in ("COUNT(*)", "SUM(weight)"):
            assert (await check_leaders(measure))[0] == ["4", "9", "10"]

    run_feed(tmp_path, scenario)


def test_a_busy_gateway_lists_a_top_group_after_all_stored_leaders_are_replaced(tmp_path, monkeypatch):
    """Such a gateway first estimates only the three largest stored groups."""
    monkeypatch.setattr(sources, "FULL_EFFORT", sources.FULL_EFFORT._replace(max_contender_count=50))

    async def scenario(feed):
        await feed.create_table(options="time_column = 't'")
        rows = feed.generate_rows(100_000, 0)
        ids = rows["id"].to_numpy()
        lanes, is_wrong = np.where(ids % 100 == 50, 0, 1 + ids // 100), ids % 100 < 9
        await feed.insert_rows(
            rows.set_column(3, "lane", pa.array(np.where(is_wrong, -1 - ids % 3, lanes).astype(str)))
        )
        await feed.insert_rows(rows.set_column(3, "lane", pa.array(lanes.astype(str))).filter(is_wrong))
        sql = "SELECT lane, COUNT(*) FROM events GROUP BY lane ORDER BY 2 DESC LIMIT 1"
        actual = list_rows(await feed.run_sql(sql, "model", min_watermark=feed.watermark))
        assert [(row[0].estimate, row[1]) for row in actual] == [("0", (1000, 1000, 1000))]

    run_feed(tmp_path, scenario)
