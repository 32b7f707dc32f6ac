"""Controls that the models learn from repeated queries, as clients of two gateways see them."""

import time
import uuid

import numpy as np

from draftmark.controller.learning import MIN_WIDE_ANSWER_COUNT
from tests.gateway.session import Session, assert_error

ROW_COUNT = 200_000
ROW_IDS = np.arange(ROW_COUNT)
X, Y = np.random.default_rng(5).integers(0, 1000, (2, ROW_COUNT))
MINUTES = ROW_IDS // 10
TIMEOUT_S = 180


def insert_rows(session, table, is_inserted):
    columns = {
        "t": np.datetime64("2027-01-05", "us") + MINUTES * 60_000_000,
        "lane": (ROW_IDS % 5).astype(str),
        "kind": (ROW_IDS % 7).astype(str),
        "x": X,
        "y": Y,
    }
    return session.insert_columns(table, **{name: values[is_inserted] for name, values in columns.items()})


def create_table(session, is_inserted):
    columns = "t TIMESTAMP, lane TEXT, kind TEXT, x BIGINT, y BIGINT"
    table = session.create_table(columns, "time_column = 't', group_columns = 'lane'")
    insert_rows(session, table, is_inserted)
    session.run_query(f"OPTIMIZE TABLE {table}")
    return table


def get_counts(session, table):
    status = session.get("/v1/status").json()["tables"][table]
    return status["learned_measure_count"], status["learned_set_count"]


def learn_queries(session, table, statements, expected_counts):
    """Gateways report their wide answers each second, so the first OPTIMIZE TABLE may come too early."""
    deadline = time.monotonic() + TIMEOUT_S
    while get_counts(session, table) != expected_counts:
        assert time.monotonic() < deadline, get_counts(session, table)
        for sql in statements * MIN_WIDE_ANSWER_COUNT:
            session.post_query(f"{sql} /* {uuid.uuid4()} */", mode="model", max_error=1e-9, timeout_ms=120_000)
        session.run_query(f"OPTIMIZE TABLE {table}")


def query_row(session, sql, **fields):
    return session.run_query(sql, mode="model", **fields)["rows"][0]


def explain_query(session, sql):
    return [row[0] for row in session.run_query(f"EXPLAIN {sql}", mode="model", max_error=0.001)["rows"]]


def test_learned_measures_follow_inserts_deletions_and_column_changes(session, other_session):
    table = create_table(session, is_live := ROW_IDS < 190_000)

    def build_sql(x="x"):
        return f"SELECT SUM({x} * y), COUNT(*) FILTER (WHERE {x} > y), SUM(y) FILTER (WHERE {x} > 500) FROM {table}"

    def assert_exact_totals(is_live, x="x", **fields):
        totals = X[is_live] @ Y[is_live], np.sum(is_live & (X > Y)), Y[is_live & (X > 500)].sum()
        assert query_row(other_session, build_sql(x), **fields) == np.repeat(totals, 3).tolist()

    _, low, high, *_ = query_row(other_session, build_sql())
    assert low < high
    assert any("add a generated column" in line for line in explain_query(session, build_sql()))
    definition = session.get(f"/v1/tables/{table}").json()

    learn_queries(session, table, [build_sql()], (3, 0))
    assert_exact_totals(is_live)
    lines = explain_query(session, build_sql())
    assert sum("(learned measure)" in line for line in lines) == 3
    assert not any(line.startswith("To narrow") for line in lines)
    assert session.get(f"/v1/tables/{table}").json()["columns"] == definition["columns"]
    _, low, high = query_row(other_session, f"SELECT COUNT(*) FROM {table} WHERE x > y")
    assert low == high == np.sum(is_live & (X > Y))

    session.run_query(f"ALTER TABLE {table} ADD w DOUBLE PRECISION")
    assert_exact_totals(ROW_IDS >= 0, min_watermark=insert_rows(session, table, ~is_live))
    session.run_query(f"DELETE FROM {table} WHERE y < 100")
    session.run_query(f"ALTER TABLE {table} RENAME x TO z")
    assert_exact_totals(Y >= 100, "z")

    session.run_query(f"ALTER TABLE {table} DROP z")
    session.run_query(f"DELETE FROM {table} WHERE y < 200")
    session.run_query(f"OPTIMIZE TABLE {table}")
    assert get_counts(session, table) == (0, 0)
    assert query_row(other_session, f"SELECT SUM(y) FROM {table}") == [Y[Y >= 200].sum()] * 3
    assert session.get("/v1/status").json()["tables"][table]["training_state"] == "ok"


def test_measure_with_an_undefined_row_is_not_read(session):
    table = create_table(session, is_live := Y > 0)
    sql = f"SELECT SUM(x / y) FROM {table}"
    learn_queries(session, table, [sql], (1, 0))
    assert query_row(session, sql) == [(X[is_live] // Y[is_live]).sum()] * 3

    watermark = insert_rows(session, table, ~is_live)
    response = session.post_query(sql, max_error=0, min_watermark=watermark, timeout_ms=120_000)
    assert_error(response, 400, "invalid_request", "division by zero")

    session.run_query(f"DELETE FROM {table} WHERE y = 0")
    session.run_query(f"OPTIMIZE TABLE {table}")
    assert query_row(session, sql) == [(X[is_live] // Y[is_live]).sum()] * 3


def test_other_user_sees_neither_a_measure_nor_its_effect(session, cluster):
    table, name = create_table(session, ROW_IDS >= 0), f"u_{uuid.uuid4().hex[:12]}"
    sql = f"SELECT SUM(x * y) FILTER (WHERE x > 617) FROM {table}"

    def assert_not_learned(other):
        _, low, high = query_row(other, sql)
        assert low < high
        assert not any("learned" in line for line in explain_query(other, sql))

    session.run_query(f"CREATE USER {name} PASSWORD 'a long password' ROLE writer")
    with Session(cluster.gateways[0].http_url, f"{name}:a long password") as owner:
        learn_queries(owner, table, [sql], (1, 0))
        assert query_row(owner, sql) == [X[X > 617] @ Y[X > 617]] * 3
        assert_not_learned(session)
    session.run_query(f"DROP USER {name}")
    session.run_query(f"CREATE USER {name} PASSWORD 'another password' ROLE writer")
    with Session(cluster.gateways[0].http_url, f"{name}:another password") as namesake:
        assert_not_learned(namesake)


def test_learned_set_serves_other_literals_and_new_rows(session, other_session):
    table = create_table(session, is_old := ROW_IDS % 100 > 0)

    def build_sql(kind, day):
        times = f"t >= '2027-01-{5 + day:02}' AND t < '2027-01-{6 + day:02}'"
        return f"SELECT lane, COUNT(*) FROM {table} WHERE kind = '{kind}' AND {times} GROUP BY 1 ORDER BY 1"

    assert not session.run_query(build_sql(1, 2), mode="model", max_error=0)["max_error_met"]
    learn_queries(session, table, [build_sql(1, 2)], (0, 1))
    assert "Learned set: kind and lane" in explain_query(session, build_sql(4, 7))
    watermark = insert_rows(session, table, ~is_old)
    rows = other_session.run_query(build_sql(4, 7), mode="model", min_watermark=watermark)["rows"]
    expected = np.bincount(ROW_IDS[(ROW_IDS % 7 == 4) & (MINUTES // 1440 == 7)] % 5)
    assert [row[1] for row in rows] == expected.tolist()
