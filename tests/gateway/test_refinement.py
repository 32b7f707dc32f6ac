import asyncio
import time
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from draftmark.concurrency.query_budget import check_budget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import refinement, scan_costs, scan_planner
from draftmark.gateway.admission import QueryAdmission
from draftmark.gateway.api import QueryRequest, User
from draftmark.gateway.refinement import Refiner
from draftmark.gateway.scanner import ShardScanner
from draftmark.gateway.served_view import ServedView
from draftmark.gateway.statistics_cache import StatisticsCache
from draftmark.model.estimation.model_set import ModelSet
from tests.gateway.session import assert_error

ADMIN = User("draftmark", "admin")
FILTER = "weight BETWEEN 90 AND 310 AND t >= TIMESTAMP '2027-01-05 07:13'"


def test_drill_down_into_a_rare_lane_becomes_exact(session, shipments_table):
    sql = f"SELECT COUNT(*), AVG(cost) FROM {shipments_table} WHERE lane = 'lane-250' AND {FILTER}"
    assert not session.run_query(sql, mode="model")["max_error_met"]
    answer = session.run_query(sql)
    exact = session.run_query(sql, mode="exact", as_of=answer["watermark"])
    assert answer["max_error_met"] and answer["rows"][0] == pytest.approx(exact["rows"][0])
    assert 0 < answer["rows_scanned"] < 300_000


@pytest.mark.parametrize("has_other_estimates", [False, True])
def test_exact_queries_leave_threads_idle_beside_estimates(
    open_gateway, shipments_table, monkeypatch, has_other_estimates
):
    call_replicas, active_ids, active_counts = ShardScanner._call_replicas, set(), []

    async def count_calls(scanner, scan, request, *arguments):
        active_ids.add(request.scan_id)
        active_counts.append(len(active_ids))
        response = await call_replicas(scanner, scan, request, *arguments)
        active_ids.remove(request.scan_id)
        return response

    async def run():
        async with open_gateway() as gateway:
            request = QueryRequest(f"SELECT COUNT(*) FROM {shipments_table} WHERE {FILTER}", mode="exact")
            expected = await gateway.execute_statement(request, ADMIN)
            monkeypatch.setattr(ShardScanner, "_call_replicas", count_calls)
            result = await gateway.execute_statement(msgspec.structs.replace(request, as_of=expected.watermark), ADMIN)
            assert result.table == expected.table

    monkeypatch.setattr(QueryAdmission, "serves_other_estimates", lambda *arguments: has_other_estimates)
    monkeypatch.setattr(StatisticsCache, "_count_threads", lambda *arguments: 2)
    asyncio.run(run())
    assert len(active_counts) > 1 and max(active_counts) == (1 if has_other_estimates else len(active_counts))


def test_answer_within_max_error_reads_no_rows(session, shipments_table):
    answer = session.run_query(f"SELECT COUNT(*) FROM {shipments_table} WHERE {FILTER}", max_error=0.5)
    assert answer["max_error_met"] and answer["rows_scanned"] == 0


def test_small_table_has_exact_sums_beyond_a_float(session):
    name = session.create_table("id INTEGER, amount BIGINT")
    watermark = session.insert_columns(name, id=np.arange(100), amount=(10**15 + 1) * np.arange(100))
    answer = session.run_query(f"SELECT SUM(amount) FROM {name} WHERE id < 50", min_watermark=watermark)
    assert list(map(int, answer["rows"][0])) == [1225 * (10**15 + 1)] * 3


def test_long_timeout_tightens_any_answer_and_a_short_one_keeps_the_model(session, shipments_table):
    sql = f"SELECT date_trunc('hour', t), SUM(cost) FROM {shipments_table} WHERE {FILTER} GROUP BY 1"
    hurried = session.run_query(sql, max_error=1e-6, timeout_ms=0.01)
    assert not hurried["max_error_met"] and hurried["rows_scanned"] == 0
    assert session.run_query(sql, max_error=1e-6)["max_error_met"]


@pytest.fixture
def costly_rows(monkeypatch):
    """With these costs, a scan of the whole table does not fit in 200 s, but scans of the small lanes do."""
    monkeypatch.setattr(scan_costs, "_VALUE_COST_S", 2e-4)
    monkeypatch.setattr(scan_costs, "ROW_GROUP_ROW_COUNT", 0)
    monkeypatch.setattr(StatisticsCache, "get_statistics", lambda *arguments: scan_costs.ScanStatistics([], 0, 3))
    monkeypatch.setattr(scan_planner.ScanPlanner, "record_cost", lambda *arguments: None)


@pytest.mark.parametrize("clauses", ["ORDER BY 2 DESC, 1 LIMIT 3", "HAVING AVG(cost) > 1550 ORDER BY 1"])
def test_contenders_are_refined_by_key(open_gateway, shipments_table, costly_rows, clauses):
    sql = f"SELECT lane, AVG(cost) FROM {shipments_table} WHERE {FILTER} GROUP BY lane {clauses}"

    async def run():
        async with open_gateway() as gateway:
            requests = [QueryRequest(sql, mode, 0.999, timeout_ms=200_000) for mode in ("model", "auto", "exact")]
            return [await gateway.execute_statement(request, ADMIN) for request in requests]

    modelled, refined, exact = asyncio.run(run())
    assert refined.max_error_met and not modelled.max_error_met
    assert refined.table["lane"].to_pylist() == exact.table["lane"].to_pylist() != []


@pytest.mark.parametrize(
    "template",
    [
        "SELECT lane, COUNT(*) FROM {} AND lane > 'lane-5' AND cost > 4000 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
        "SELECT * FROM (SELECT lane, AVG(cost) AS a FROM {} GROUP BY 1) s ORDER BY a DESC LIMIT 2 OFFSET 1",
        "SELECT date_trunc('hour', t), AVG(cost) FROM {} AND lane = 'lane-90' GROUP BY 1 ORDER BY 1",
        "SELECT MAX(t) FROM {} AND lane = 'lane-9'",
    ],
)
def test_refined_answer_lists_the_exact_groups_and_times(session, shipments_table, template):
    sql = template.format(f"{shipments_table} WHERE {FILTER}")
    modelled, refined, exact = (session.run_query(sql, mode=mode) for mode in ("model", "auto", "exact"))
    assert refined["max_error_met"] and not modelled["max_error_met"]
    assert [row[0] for row in refined["rows"]] == [row[0] for row in exact["rows"]]


@pytest.mark.parametrize("refused_output", ["", ", MAX(note)"])
def test_auto_scans_each_row_of_float_totals_that_cancel(session, refused_output):
    table, random = session.create_table("started FLOAT8, ended FLOAT8, note TEXT"), np.random.default_rng(1)
    started, durations = 1.8e12 + random.random(8000), random.integers(0, 8, 8000) / 16
    watermark = session.insert_columns(table, started=started, ended=started + durations, note=["a"] * 8000)
    answer = session.run_query(f"SELECT SUM(ended - started){refused_output} FROM {table}", min_watermark=watermark)
    assert answer["rows"][0][:3] == [durations.sum()] * 3


def test_auto_scans_float_totals_that_cancel_under_a_window(session):
    table, values = session.create_table("billed FLOAT8, paid FLOAT8"), np.random.default_rng(1).random(8000)
    watermark = session.insert_columns(table, billed=values, paid=values)
    sql = f"SELECT SUM(SUM(billed - paid)) OVER () FROM {table}"
    answer = session.run_query(sql, min_watermark=watermark, timeout_ms=30_000)
    assert answer["max_error_met"] and answer["rows"][0][:3] == [0, 0, 0]


def test_auto_scans_what_the_models_refuse(session):
    table = session.create_table("note TEXT")
    session.insert_columns(table, note=(np.arange(400_000) % 1000).astype(str))
    session.run_query(f"OPTIMIZE TABLE {table}")
    for sql, expected in (("COUNT(*) FROM {} WHERE note = '777'", 400), ("MAX(note) FROM {}", "999")):
        assert session.run_query("SELECT " + sql.format(table))["rows"] == [[expected] * 3]
    sql = f"SELECT MAX(note) FROM {table}"
    assert_error(session.post_query(sql, mode="model"), 400, "needs_exact")
    assert_error(session.post_query(sql, timeout_ms=0.01), 400, "needs_exact", "'exact' would take about 0.")


def test_refused_query_gets_a_long_scan_unless_it_has_a_timeout_or_the_gateway_is_saturated(
    open_gateway, shipments_table, monkeypatch
):
    sql, user = f"SELECT COUNT(DISTINCT t) FROM {shipments_table}", User("draftmark", "admin")
    monkeypatch.setattr("draftmark.gateway.queries.DEFAULT_FALLBACK_TIMEOUT_S", 120)
    monkeypatch.setattr(Refiner, "_grant_allowance", lambda self: None)

    async def run():
        async with open_gateway() as gateway:
            assert (await gateway.execute_statement(QueryRequest(sql), user)).table[0].to_pylist() == [600_000]
            with pytest.raises(DraftmarkError, match="would take"):
                await gateway.execute_statement(QueryRequest(sql, timeout_ms=300), user)
            monkeypatch.setattr(Refiner, "is_saturated", lambda self: True)
            with pytest.raises(DraftmarkError, match="would take"):
                await gateway.execute_statement(QueryRequest(f"{sql} WHERE cost > 0"), user)

    asyncio.run(run())


def test_imprecise_top_identifiers_get_a_long_scan_only_if_they_would_be_refused(session, open_gateway, monkeypatch):
    random, table = np.random.default_rng(5), session.create_table("customer_id BIGINT, x DOUBLE PRECISION")
    customers, values = random.zipf(1.3, 400_000) * 7919 % 10**7, random.random(400_000)
    session.insert_columns(table, customer_id=customers, x=values)
    session.run_query(f"OPTIMIZE TABLE {table}")
    sql = f"SELECT customer_id, COUNT(*) FROM {table} WHERE x < 0.3 GROUP BY 1 ORDER BY 2 DESC LIMIT 3"
    monkeypatch.setattr("draftmark.gateway.queries.DEFAULT_FALLBACK_TIMEOUT_S", 120)
    monkeypatch.setattr(Refiner, "_grant_allowance", lambda self: None)

    async def run():
        async with open_gateway() as gateway:
            scanned = await gateway.execute_statement(QueryRequest(sql, max_error=1e-6, allow_wide=False), ADMIN)
            monkeypatch.setattr(Refiner, "is_saturated", lambda self: True)
            with pytest.raises(DraftmarkError, match="too wide"):
                await gateway.execute_statement(QueryRequest(sql, max_error=3e-6, allow_wide=False), ADMIN)
            saturated = await gateway.execute_statement(QueryRequest(sql, max_error=4e-6), ADMIN)
            monkeypatch.setattr(Refiner, "is_saturated", lambda self: False)
            return scanned, saturated, await gateway.execute_statement(QueryRequest(sql, max_error=2e-6), ADMIN)

    scanned, *estimates = asyncio.run(run())
    assert scanned.max_error_met and scanned.table[1][0].as_py() == np.sum((customers == 7919) & (values < 0.3))
    for estimated in estimates:
        assert not (estimated.max_error_met or estimated.rows_scanned) and estimated.table[0] == scanned.table[0]


def test_auto_scans_a_table_whose_models_are_being_rebuilt(open_gateway, shipments_table, monkeypatch):
    sql = f"SELECT COUNT(*) FROM {shipments_table}"

    async def run():
        async with open_gateway() as gateway:
            monkeypatch.setattr(ServedView, "_lacks_own_models", lambda *arguments: True)
            with pytest.raises(DraftmarkError, match="being rebuilt"):
                await gateway.execute_statement(QueryRequest(sql, "model"), ADMIN)
            return await gateway.execute_statement(QueryRequest(sql, timeout_ms=120_000), ADMIN)

    assert asyncio.run(run()).table["count"].to_pylist() == [600_000]


def test_only_the_wide_groups_are_replaced(open_gateway, shipments_table, costly_rows):
    sql = f"SELECT lane, COUNT(*) AS n FROM {shipments_table} WHERE {FILTER} GROUP BY lane ORDER BY lane"

    async def run():
        async with open_gateway() as gateway:
            requests = [
                QueryRequest(sql, mode, max_error=0.1, timeout_ms=200_000) for mode in ("model", "auto", "exact")
            ]
            return [(await gateway.execute_statement(request, ADMIN)).table.to_pylist() for request in requests]

    modelled, refined, exact = asyncio.run(run())
    is_wide = [row["n_high"] - row["n_low"] > 0.2 * row["n"] for row in modelled]
    assert any(is_wide) and modelled != refined != exact
    assert refined == [pair[wide] for wide, *pair in zip(is_wide, modelled, exact, strict=True)]


@pytest.mark.parametrize("fault", ["late_shard", "failed_shard", "overloaded_gateway"])
def test_model_answer_is_kept_when_refinement_cannot_finish(open_gateway, shipments_table, monkeypatch, fault):
    scan_count = 0

    async def scan_shard(*arguments):
        nonlocal scan_count
        scan_count += 1
        if fault == "failed_shard":
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "injected")
        await asyncio.Future()

    monkeypatch.setattr(ShardScanner, "_scan_shard", scan_shard)
    monkeypatch.setattr("draftmark.gateway.auditor.Auditor.offer_answer", lambda *arguments: None)
    if fault == "overloaded_gateway":
        monkeypatch.setattr(QueryAdmission, "is_contended", lambda self: True)
        monkeypatch.setattr(refinement, "MAX_UTILIZATION", -1)
        monkeypatch.setattr(refinement, "MAX_LIGHT_UTILIZATION", -1)
    sql = f"SELECT AVG(cost) FROM {shipments_table} WHERE lane = 'lane-251' AND {FILTER}"
    timeout_ms = None if fault == "overloaded_gateway" else 3000

    async def run():
        async with open_gateway() as gateway:
            requests = [QueryRequest(sql, mode, timeout_ms=timeout_ms) for mode in ("model", "auto")]
            return [await gateway.execute_statement(request, ADMIN) for request in requests]

    modelled, answer = asyncio.run(run())
    assert answer.table == modelled.table and answer.status == "complete" and not answer.max_error_met
    assert (scan_count == 0) == (fault == "overloaded_gateway")


def test_contended_gateway_scans_only_the_shards_of_a_drill_down(open_gateway, shipments_table, monkeypatch):
    shard_ids, scan_shard = [], ShardScanner._scan_shard

    async def record_scan(scanner, scope, shard_id, *arguments):
        shard_ids.append(shard_id)
        return await scan_shard(scanner, scope, shard_id, *arguments)

    monkeypatch.setattr(ShardScanner, "_scan_shard", record_scan)
    monkeypatch.setattr("draftmark.gateway.auditor.Auditor.offer_answer", lambda *arguments: None)
    monkeypatch.setattr(QueryAdmission, "is_contended", lambda self: True)
    monkeypatch.setattr(refinement, "MAX_UTILIZATION", 2)
    monkeypatch.setattr(scan_costs, "_VALUE_COST_S", 20e-9)  # So that the table does not count as small.
    monkeypatch.setattr(refinement, "MAX_LIGHT_UTILIZATION", -1)
    monkeypatch.setattr(refinement, "_CONTENDED", replace(refinement._CONTENDED, timeout_s=30))
    monkeypatch.setattr("draftmark.gateway.queries.DEFAULT_TIMEOUT_S", 30)
    sql = f"SELECT COUNT(*) FROM {shipments_table} WHERE {FILTER} AND lane "

    async def run():
        async with open_gateway() as gateway:

            async def run_query(condition, mode):
                shard_ids.clear()
                result = await gateway.execute_statement(QueryRequest(sql + condition, mode, max_error=1e-6), ADMIN)
                return result.table, len(shard_ids)

            everywhere, shard_count = await run_query("LIKE '%-252'", "exact")
            assert shard_count == 3
            for mode in ("auto", "exact"):
                table, shard_count = await run_query("= 'lane-252'", mode)
                assert table == everywhere and 0 < shard_count < 3
            assert (await run_query("LIKE '%-252'", "auto"))[1] == 0

    asyncio.run(run())


def test_explain_names_models_and_the_query_class(session, shipments_table):
    answer = session.run_query(f"EXPLAIN SELECT lane, SUM(cost) FROM {shipments_table} WHERE {FILTER} GROUP BY lane")
    text = "\n".join(row[0] for row in answer["rows"])
    assert "by_lane/1_filters" in text and "600,000 rows" in text and "half-width" in text


@pytest.mark.parametrize(
    "template",
    [
        "SELECT round(AVG(cost)::numeric / 700) FROM {}",
        "SELECT AVG(cost) > 100 FROM {}",
        "SELECT lane, round(AVG(cost)::numeric / 700) FROM {} GROUP BY 1 ORDER BY COUNT(*) DESC LIMIT 1",
    ],
)
def test_value_that_only_intervals_decide_is_refined(session, shipments_table, template):
    sql = template.format(f"{shipments_table} WHERE {FILTER}")
    assert not session.run_query(sql, mode="model")["max_error_met"]
    answer = session.run_query(sql, timeout_ms=200_000)
    assert answer["max_error_met"] and answer["rows"] == session.run_query(sql, mode="exact")["rows"]


def test_rounded_estimate_has_no_visible_error(open_gateway, shipments_table):
    async def run():
        async with open_gateway() as gateway:
            sql = f"SELECT round(AVG(cost)::numeric / 700) FROM {shipments_table} WHERE {FILTER}"
            return await gateway.execute_statement(QueryRequest(sql, "model", allow_wide=False), ADMIN)

    assert not asyncio.run(run()).max_error_met


@pytest.mark.parametrize("is_scan_failing", [False, True])
def test_scan_replaces_a_slower_model(open_gateway, shipments_table, monkeypatch, is_scan_failing):
    estimate_groups, finished_calls = ModelSet.estimate_groups, []

    def estimate_slowly(*arguments):
        check_budget(next_cost_s=5.0)
        finished_calls.append(arguments)
        return estimate_groups(*arguments)

    async def fail_scan(*arguments):
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "no replica")

    async def run():
        async with open_gateway() as gateway:
            monkeypatch.setattr(ModelSet, "estimate_groups", estimate_slowly)
            if is_scan_failing:
                monkeypatch.setattr(ShardScanner, "aggregate_rows", fail_scan)
            sql = f"SELECT AVG(cost) FROM {shipments_table} WHERE {FILTER}"
            return await gateway.execute_statement(QueryRequest(sql, max_error=0.5), ADMIN)

    assert (asyncio.run(run()).rows_scanned == 0) == is_scan_failing
    assert len(finished_calls) == is_scan_failing


@pytest.mark.parametrize("model_duration_s", [0, 4])
def test_idle_gateway_scans_for_as_long_as_the_model_took(
    open_gateway, shipments_table, costly_rows, monkeypatch, model_duration_s
):
    """The scan is predicted to take about 5 s, and the query has the rationing of the default timeout."""
    monkeypatch.setattr(scan_costs, "_VALUE_COST_S", 6e-6)
    monkeypatch.setattr(refinement, "_BURST_S", 1000)
    monkeypatch.setattr("draftmark.gateway.queries.DEFAULT_TIMEOUT_S", 100)
    refine_groups = Refiner.refine_groups

    async def refine_later(refiner, query, estimates, select_groups, target, job, may_exceed_timeout):
        job.start_time = time.monotonic() - model_duration_s
        return await refine_groups(refiner, query, estimates, select_groups, target, job, may_exceed_timeout)

    async def run():
        async with open_gateway() as gateway:
            sql = f"SELECT AVG(cost) FROM {shipments_table} WHERE {FILTER}"
            return await gateway.execute_statement(QueryRequest(sql, max_error=1e-6), ADMIN)

    monkeypatch.setattr(Refiner, "refine_groups", refine_later)
    assert asyncio.run(run()).max_error_met == bool(model_duration_s)


def test_only_the_default_timeout_may_be_exceeded(open_gateway, shipments_table, monkeypatch):
    flags = []

    async def record_flag(refiner, query, estimates, select_groups, target, job, may_exceed_timeout):
        flags.append(may_exceed_timeout)
        return estimates, False

    async def run():
        async with open_gateway() as gateway:
            for timeout_ms in (None, 300):
                request = QueryRequest(f"SELECT COUNT(*) FROM {shipments_table}", timeout_ms=timeout_ms)
                await gateway.execute_statement(request, ADMIN)

    monkeypatch.setattr(Refiner, "refine_groups", record_flag)
    asyncio.run(run())
    assert flags == [True, False]
