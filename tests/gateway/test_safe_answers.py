"""A client that discards the bounds and the status gets no misleading answer, and each user has its own defaults."""

import asyncio
import uuid

import msgspec
import psycopg
import pytest
from psycopg import errors

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import refinement, scan_costs, scan_planner
from draftmark.gateway.api import QueryRequest, User
from draftmark.gateway.request_settings import SETTING_NAMES
from draftmark.gateway.statistics_cache import StatisticsCache
from draftmark.gateway.users import UserRecord, create_credentials
from tests.gateway.session import Session, assert_error

ADMIN = User("draftmark", "admin")
FILTER = "weight BETWEEN 90 AND 310 AND t >= TIMESTAMP '2027-01-05 07:13'"
WORST_LANES = f"SELECT lane, AVG(cost) FROM {{}} WHERE {FILTER} GROUP BY lane ORDER BY 2 DESC LIMIT 10"


def run_with_row_cost(open_gateway, monkeypatch, value_cost_s, requests):
    """Return each request's result or error, from a gateway that predicts `value_cost_s` for each scanned value."""
    monkeypatch.setattr(scan_costs, "_VALUE_COST_S", value_cost_s)
    monkeypatch.setattr(scan_costs, "ROW_GROUP_ROW_COUNT", 0)
    monkeypatch.setattr(refinement, "_MAX_PREDICTED_PER_ELAPSED", 0)  # The host's speed must not allow a scan.
    monkeypatch.setattr(StatisticsCache, "get_statistics", lambda *arguments: scan_costs.ScanStatistics([], 0, 3))
    monkeypatch.setattr(scan_planner.ScanPlanner, "record_cost", lambda *arguments: None)

    async def run():
        async with open_gateway() as gateway:
            return [
                (await asyncio.gather(gateway.execute_statement(request, ADMIN), return_exceptions=True))[0]
                for request in requests
            ]

    return asyncio.run(run())


def test_visible_error_gets_a_longer_scan_than_the_default_timeout(open_gateway, monkeypatch, shipments_table):
    sql = WORST_LANES.format(shipments_table)
    requests = [QueryRequest(sql), QueryRequest(sql, allow_wide=False), QueryRequest(sql, "exact")]
    requests.append(QueryRequest(sql, timeout_ms=300, allow_wide=False))
    wide, refined, exact, refusal = run_with_row_cost(open_gateway, monkeypatch, 1e-6, requests)
    assert not wide.max_error_met and wide.table["lane"] != exact.table["lane"]
    assert refined.table["lane"] == exact.table["lane"] and refined.max_error_met
    assert refusal.code is ErrorCode.WIDE_ANSWER and not refusal.retryable


def test_visible_error_is_refused_if_no_scan_fits(open_gateway, monkeypatch, shipments_table):
    request = QueryRequest(WORST_LANES.format(shipments_table), allow_wide=False)
    (refusal,) = run_with_row_cost(open_gateway, monkeypatch, 1.0, [request])
    assert isinstance(refusal, DraftmarkError) and refusal.code is ErrorCode.WIDE_ANSWER
    assert "draftmark.timeout_ms" in refusal.message and "draftmark.allow_wide" in refusal.message


def test_only_visible_errors_are_refined(open_gateway, monkeypatch, shipments_table):
    """Most lanes miss max_error, and a scan of all of them does not fit."""
    sql = f"SELECT lane, SUM(cost) FROM {shipments_table} WHERE {FILTER} GROUP BY lane ORDER BY 2 DESC LIMIT 10000"
    rare_sql = f"SELECT lane, SUM(cost) FROM {shipments_table} WHERE {FILTER} AND lane LIKE 'lane-1_%' GROUP BY lane"
    requests = [QueryRequest(sql, max_error=0.2, allow_wide=False), QueryRequest(rare_sql, allow_wide=False)]
    invisible, refined = run_with_row_cost(open_gateway, monkeypatch, 1e-5, requests)
    assert not invisible.max_error_met and invisible.rows_scanned == 0
    assert refined.rows_scanned > 0


def test_default_session_refuses_wide_and_partial_answers(cluster, shipments_table):
    sql = WORST_LANES.format(shipments_table)
    with psycopg.connect(cluster.gateways[0].postgres_url, autocommit=True) as connection:
        connection.execute("SET draftmark.timeout_ms = 0.01")
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match=r'column "avg".*draftmark\.allow_wide'):
            connection.execute(sql)
        connection.execute("SET draftmark.mode = model")
        *_, watermark, _, max_error_met = connection.execute(sql).fetchone()
        assert not max_error_met
        connection.execute(f"RESET ALL; SET draftmark.mode = exact; SET draftmark.as_of = '{watermark}'")
        connection.execute("""SET draftmark.lagging_shards = '{"shard-0": null}'""")
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match=r"partial.*draftmark\.allow_partial"):
            connection.execute(sql)
        connection.execute("SET draftmark.allow_partial = on")
        assert connection.execute(sql).fetchone()[-2] == "partial"


def test_cell_meets_its_target_by_an_absolute_half_width(session, shipments_table):
    sql = f"SELECT AVG(cost) - 575 FROM {shipments_table} WHERE {FILTER}"
    wide = session.run_query(sql, mode="model", max_error=1e-4)
    ((_, low, high),) = wide["rows"]
    assert not wide["max_error_met"]
    answer = session.run_query(sql, max_error=1e-4, max_absolute_error=0.51 * (high - low))
    assert answer["max_error_met"] and answer["rows_scanned"] == 0
    answer = session.run_query(sql, max_error=1e-4, max_absolute_error=0.49 * (high - low))
    assert answer["max_error_met"] and answer["rows_scanned"] > 0
    assert_error(session.post_query(sql, max_absolute_error=-1), 400, "invalid_request", "max_absolute_error")


def test_settings_of_a_user_apply_to_both_protocols(cluster, session, shipments_table):
    name, sql, gateway = f"u_{uuid.uuid4().hex[:8]}", WORST_LANES.format(shipments_table), cluster.gateways[1]
    url = psycopg.conninfo.make_conninfo(gateway.postgres_url, user=name, password="secret")
    session.run_query(f"CREATE USER {name} PASSWORD 'secret'")
    for setting in ("mode = model", "confidence TO 0.99", "allow_wide = off"):
        session.run_query(f"ALTER ROLE {name} SET draftmark.{setting}")
    with Session(gateway.http_url, f"{name}:secret") as user_session, psycopg.connect(url) as connection:
        assert_error(user_session.post_query(sql), 400, "wide_answer", "draftmark.allow_wide")
        answer = user_session.run_query(sql, allow_wide=True)
        assert (answer["confidence"], answer["rows_scanned"], answer["max_error_met"]) == (0.99, 0, False)
        assert user_session.run_query(sql, mode="auto", confidence=0.95)["confidence"] == 0.95
        connection.execute("SET draftmark.confidence = 0.95; RESET ALL")
        assert connection.execute("SHOW draftmark.confidence").fetchone() == ("0.99",)
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="mode = 'auto'"):
            connection.execute(sql)
        assert_error(user_session.post_query(f"ALTER ROLE {name} RESET ALL"), 403, "forbidden")
        session.run_query(f"ALTER ROLE {name} RESET draftmark.allow_wide")
        assert user_session.run_query(sql)["confidence"] == 0.99
        session.run_query(f"ALTER ROLE {name} RESET ALL")
        assert user_session.run_query(sql)["confidence"] == 0.95
    for setting, part in (("confidence = 2", "draftmark.confidence"), ("moed = model", SETTING_NAMES[0])):
        assert_error(session.post_query(f"ALTER ROLE {name} SET draftmark.{setting}"), 400, "invalid_request", part)


def test_user_of_version_0_4_keeps_its_setting():
    stored = {"name": "charts", "role": "reader", "credentials": create_credentials("x"), "answer_columns": False}
    record = msgspec.json.decode(msgspec.json.encode(stored), type=UserRecord)
    assert record.to_user().settings == (("draftmark.answer_columns", "off"),)
    assert msgspec.structs.replace(record, settings=()).to_user().settings == ()
