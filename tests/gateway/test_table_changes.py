"""ALTER TABLE, DELETE and TRUNCATE, as clients of two gateways see them."""

import numpy as np
import psycopg
import pytest

from tests.gateway.session import Session, assert_error
from tests.waiting import wait_until

ROW_COUNT = 30_000
ROW_IDS = np.arange(ROW_COUNT)


@pytest.fixture
def table(session):
    columns = "t TIMESTAMP, lane TEXT, carrier TEXT, x BIGINT"
    name = session.create_table(columns, "time_column = 't', group_columns = 'lane'")
    session.insert_columns(
        name,
        t=np.datetime64("2027-01-05", "us") + ROW_IDS * 60_000_000,
        lane=(ROW_IDS % 50).astype(str),
        carrier=(ROW_IDS % 600).astype(str),
        x=ROW_IDS,
    )
    return name


def query_exactly(session, sql, **fields):
    return session.run_query(sql, mode="exact", **fields)["rows"][0][0]


def assert_row_count(session, table, expected_count):
    for mode in ("model", "auto", "exact"):
        assert session.run_query(f"SELECT COUNT(*) FROM {table}", mode=mode)["rows"] == [[expected_count] * 3]


def test_new_group_columns_move_no_row(session, other_session, table):
    session.run_query(f"ALTER TABLE {table} SET (group_columns = 'carrier, lane')")
    other_session.post_rows(table, "t,lane,carrier\n" + "".join(f"2027-03-01,{lane},7\n" for lane in range(50)))
    other_session.run_query(f"OPTIMIZE TABLE {table}")
    for condition, expected_count in (("carrier = '7'", 100), ("lane = '7'", 601)):
        for mode in ("exact", "model"):
            answer = session.run_query(f"SELECT COUNT(*) FROM {table} WHERE {condition}", mode=mode)
            assert answer["rows"] == [[expected_count] * 3]
    assert session.get(f"/v1/tables/{table}").json()["group_columns"] == ["carrier", "lane"]
    assert session.get("/v1/status").json()["tables"][table]["training_state"] == "ok"


def test_delete_takes_effect_at_its_watermark_on_every_gateway(session, other_session, table):
    count_sql, is_live = f"SELECT COUNT(*) FROM {table}", np.ones(ROW_COUNT, bool)
    names = session.create_table("name TEXT")
    session.insert_columns(names, name=["30", "none"])
    earlier = session.run_query(f"OPTIMIZE TABLE {table}")["watermark"]
    assert_row_count(other_session, table, ROW_COUNT)
    assert_error(session.post_query(f"DELETE FROM {table} WHERE 5 / (x % 7) = 1"), 400, "invalid_request", "by zero")
    for condition, is_match in (
        ("lane = 'none' OR FALSE", ROW_IDS < 0),
        ("FALSE", ROW_IDS < 0),
        ("lane IN ('1', '2') OR x % 7 = 0", np.isin(ROW_IDS % 50, [1, 2]) | (ROW_IDS % 7 == 0)),
        ("5 / (x % 7) = 5", ROW_IDS % 7 == 1),
        (f"carrier IN (SELECT name FROM {names})", ROW_IDS % 600 == 30),
        (f"x = (SELECT MAX(x) FROM {table})", ROW_IDS == ROW_COUNT - 1),
        ("extract(hour from t) = 3", ROW_IDS // 60 % 24 == 3),
    ):
        result = session.run_query(f"DELETE FROM {table} WHERE {condition}")
        assert result["command"] == f"DELETE {(is_live & is_match).sum()}"
        is_live &= ~is_match
        assert_row_count(other_session, table, is_live.sum())
    assert query_exactly(session, f"SELECT SUM(x) FROM {table}", as_of=result["watermark"]) == ROW_IDS[is_live].sum()
    assert session.run_query(f"SELECT x FROM {table} WHERE lane = '1' LIMIT 5")["rows"] == []
    assert_error(other_session.post_query(count_sql, mode="exact", as_of=earlier), 400, "invalid_request", "deleted")
    session.post_rows(table, "t,lane,x\n2027-01-05,1,0\n")
    session.run_query(f"OPTIMIZE TABLE {table}")
    assert_row_count(other_session, table, is_live.sum() + 1)


@pytest.mark.anyio
async def test_sketches_and_products_follow_deletion_renaming_and_retention(session):
    columns = "user_id BIGINT, x BIGINT, y BIGINT, product BIGINT GENERATED ALWAYS AS (x * y) STORED"
    table, ids = session.create_table(columns), np.arange(400_000)
    session.insert_columns(table, user_id=ids // 4, x=ids % 1000, y=ids % 777)

    def assert_answers(name, live_ids):
        sql = f"SELECT SUM(x * y), COUNT(DISTINCT {name}) FROM {table}"
        (row,) = session.run_query(sql, mode="model")["rows"]
        assert row[:3] == [(live_ids % 1000) @ (live_ids % 777)] * 3
        assert row[4] <= len(live_ids) // 4 <= row[5] < 1.04 * row[4]

    session.run_query(f"OPTIMIZE TABLE {table}")
    assert_answers("user_id", ids)
    session.run_query(f"DELETE FROM {table} WHERE user_id < 25000")
    session.run_query(f"ALTER TABLE {table} RENAME user_id TO account_id")
    session.run_query(f"OPTIMIZE TABLE {table}")
    assert_answers("account_id", ids[100_000:])
    for change in ("DROP account_id", "ADD account_id BIGINT"):
        session.run_query(f"ALTER TABLE {table} {change}")
    assert session.run_query(f"SELECT COUNT(DISTINCT account_id) FROM {table}", mode="model")["rows"] == [[0] * 3]
    session.run_query(f"ALTER TABLE {table} SET (retention = '1 second')")
    sql = f"SELECT SUM(x * y) FROM {table}"
    await wait_until(lambda: session.run_query(sql, mode="model")["rows"] == [[None] * 3], 120)


def test_truncate_resets_idempotency_keys(session, other_session):
    table = session.create_table("x BIGINT")
    for body in ("x\n1\n2\n", "x\n1\n2\n", "x\n3\n4\n"):
        assert session.run_query(f"TRUNCATE {table}")["command"] == "TRUNCATE TABLE"
        assert_row_count(other_session, table, 0)
        for _ in range(2):
            assert other_session.post_rows(table, body, Idempotency_Key="batch").status_code == 200
        assert query_exactly(session, f"SELECT COUNT(*) FROM {table}") == 2


def test_postgres_clients_get_the_deleted_row_count(cluster, table):
    with psycopg.connect(cluster.gateways[0].postgres_url, password=cluster.token, autocommit=True) as connection:
        assert connection.execute(f"DELETE FROM {table} AS s WHERE s.x < %s", [25]).rowcount == 25


def test_a_reused_name_never_shows_the_old_values(session, other_session, table):
    session.run_query(f"OPTIMIZE TABLE {table}")
    for change in ("RENAME lane TO route", "RENAME COLUMN carrier TO lane", "DROP COLUMN x", "ADD x DOUBLE PRECISION"):
        session.run_query(f"ALTER TABLE {table} {change}")
    session.run_query(f"ALTER TABLE {table} RENAME TO {table}_new")
    assert_error(other_session.post_query(f"SELECT COUNT(*) FROM {table}"), 404, "unknown_table")
    table += "_new"
    assert_error(other_session.post_query(f"SELECT COUNT(carrier) FROM {table}"), 400, "unknown_column")
    assert other_session.post_rows(table, "t,carrier\n2027-03-01,a\n").status_code == 400
    assert other_session.post_rows(table, "t,route,lane,x\n2027-03-01,7,new,0.5\n").status_code == 200
    for mode in ("exact", "model"):
        assert session.run_query(f"SELECT SUM(x) FROM {table}", mode=mode)["rows"][0][0] == 0.5
        assert session.run_query(f"SELECT COUNT(*) FROM {table} WHERE route = '7'", mode=mode)["rows"][0][0] == 601
    assert session.run_query(f"SELECT * FROM {table} WHERE lane = 'new' LIMIT 5")["rows"][0][1:] == ["7", "new", 0.5]
    definition = session.get(f"/v1/tables/{table}").json()
    assert [column["name"] for column in definition["columns"]] == ["t", "route", "lane", "x"]
    assert definition["group_columns"] == ["route"] and definition in session.get("/v1/tables").json()["tables"]
    assert session.run_query(f"DELETE FROM {table} WHERE x IS NULL AND lane <> '7'")["command"] == "DELETE 29950"
    assert_row_count(other_session, table, 51)


def test_invalid_changes_are_refused(cluster, session, table):
    for sql, code, message in (
        ("ALTER TABLE {} DROP COLUMN t", "invalid_request", "time_column"),
        ("ALTER TABLE {} DROP COLUMN lane", "invalid_request", "placement key"),
        ("ALTER TABLE {} DROP COLUMN y", "unknown_column", '"y"'),
        ("ALTER TABLE {} RENAME x TO lane", "already_exists", '"lane"'),
        ("ALTER TABLE {0} RENAME TO {0}", "already_exists", table),
        ("ALTER TABLE {} SET (placement = 'arrival')", "unsupported", "placement"),
        ("ALTER TABLE {} SET (group_columns = 't')", "invalid_request", "timestamp"),
        ("ALTER TABLE {} SET (retention = '0 days')", "invalid_request", "positive"),
        ("DELETE FROM {} WHERE x > 1 LIMIT 1", "unsupported", "LIMIT"),
        ("DELETE FROM {} RETURNING x", "unsupported", "RETURNING"),
        ("DELETE FROM (SELECT * FROM {}) s", "unsupported", "one table"),
        ("DELETE FROM {} WHERE", "syntax_error", ""),
        ("DELETE FROM {} WERE x = 1", "syntax_error", ""),
        ("DELETE FROM {} WHERE y = 1", "unknown_column", '"y"'),
        ("DELETE {}", "syntax_error", "FROM"),
        ("TRUNCATE {} WHERE x = 1", "unsupported", "WHERE"),
    ):
        error = session.post_query(sql.format(table)).json()["error"]
        assert error["code"] == code and message in error["message"], (sql, error)
    session.run_query(f"CREATE USER {table} PASSWORD 'secret' ROLE writer")
    with Session(cluster.gateways[0].http_url, f"{table}:secret") as writer:
        for sql in ("DELETE FROM {}", "TRUNCATE {}", "ALTER TABLE {} DROP x", "ALTER TABLE {} SET (retention = '1 s')"):
            assert_error(writer.post_query(sql.format(table)), 403, "forbidden")
    assert query_exactly(session, f"SELECT COUNT(x) FROM {table}") == ROW_COUNT


@pytest.mark.parametrize("new_type", ["TEXT", "BIGINT"])
def test_retry_is_recognized_after_its_dropped_column_was_added_again(session, other_session, new_type):
    table, body = session.create_table("id BIGINT, note TEXT"), "id,note\n1,a\n"
    acknowledgement = session.post_rows(table, body, idempotency_key="first").json()
    for change in ("DROP COLUMN note", f"ADD COLUMN note {new_type}", "SET (group_columns = 'note')"):
        session.run_query(f"ALTER TABLE {table} {change}")
    assert other_session.post_rows(table, body, idempotency_key="first").json() == acknowledgement
    assert_error(other_session.post_rows(table, "id,note\n1,2\n", idempotency_key="first"), 409, "idempotency_conflict")
    assert other_session.post_rows(table, "id,note\n1,2\n", idempotency_key="second").status_code == 200
    assert query_exactly(session, f"SELECT COUNT(*) FROM {table}") == 2
    assert query_exactly(session, f"SELECT COUNT(note) FROM {table}") == 1


def test_only_a_retry_may_name_a_dropped_column(session, other_session):
    table, body = session.create_table("id BIGINT, note TEXT"), "id,note\n1,a\n"
    acknowledgement = session.post_rows(table, body, idempotency_key="first").json()
    session.run_query(f"ALTER TABLE {table} DROP COLUMN note")
    assert other_session.post_rows(table, body, idempotency_key="first").json() == acknowledgement
    assert_error(other_session.post_rows(table, body + "2,b\n", idempotency_key="first"), 400, "unknown_column")
    assert_error(other_session.post_rows(table, body, idempotency_key="second"), 400, "unknown_column")
    assert other_session.post_rows(table, "id\n2\n", idempotency_key="second").status_code == 200
    assert query_exactly(session, f"SELECT COUNT(*) FROM {table}") == 2
