"""Generated columns, as clients of two gateways see them."""

import httpx
import numpy as np
import psutil
import psycopg
import pyarrow as pa
import pytest

import draftmark
from draftmark.errors import DraftmarkError
from tests.gateway.session import Session, assert_error

ROW_COUNT = 60_000
ROW_IDS = np.arange(ROW_COUNT)
X, Y = ROW_IDS % 1000, ROW_IDS % 777
COLUMNS = "t TIMESTAMP, lane TEXT, x BIGINT, y BIGINT"
PRODUCT = "product BIGINT GENERATED ALWAYS AS (x * y) STORED"
IS_GREATER = "is_greater BOOLEAN GENERATED ALWAYS AS (x > y) STORED"


def create_table(session, columns=COLUMNS):
    table = session.create_table(columns, "time_column = 't', group_columns = 'lane'")
    times = np.datetime64("2027-01-05", "us") + ROW_IDS * 60_000_000
    session.insert_columns(table, t=times, lane=(ROW_IDS % 5).astype(str), x=X, y=Y)
    return table


def query_cell(session, sql, mode):
    """Return the estimate and the bounds of the only cell."""
    return session.run_query(sql, mode=mode)["rows"][0]


def assert_exact_totals(session, table, is_live, product="x * y", comparison="x > y"):
    for mode in ("model", "exact"):
        for operand in ("product", product):
            assert query_cell(session, f"SELECT SUM({operand}) FROM {table}", mode) == [X[is_live] @ Y[is_live]] * 3
        for condition in ("is_greater", comparison):
            sql = f"SELECT COUNT(*) FROM {table} WHERE {condition}"
            assert query_cell(session, sql, mode) == [(X > Y)[is_live].sum()] * 3


def test_models_follow_deletions_renames_and_drops(session, other_session):
    table, is_live = create_table(session, f"{PRODUCT}, {COLUMNS}, {IS_GREATER}"), np.ones(ROW_COUNT, bool)
    session.run_query(f"OPTIMIZE TABLE {table}")
    assert_exact_totals(other_session, table, is_live)
    rows = session.run_query(f"SELECT * FROM {table} WHERE product = 999 * 222 ORDER BY t LIMIT 1", mode="exact")[
        "rows"
    ]
    assert [row[:1] + row[3:] for row in rows] == [[999 * 222, 999, 222, True]]

    is_deleted = (X * Y > 600_000) & (X > Y)
    result = session.run_query(f"DELETE FROM {table} WHERE product > 600000 AND is_greater")
    assert result["command"] == f"DELETE {is_deleted.sum()}"
    session.run_query(f"ALTER TABLE {table} RENAME x TO z")
    assert_exact_totals(other_session, table, is_live := is_live & ~is_deleted, "z * y", "z > y")

    assert_error(session.post_query(f"ALTER TABLE {table} DROP z"), 400, "invalid_request", '"product" reads it')
    session.run_query(f"ALTER TABLE {table} DROP z CASCADE")
    assert [column["name"] for column in session.get(f"/v1/tables/{table}").json()["columns"]] == ["t", "lane", "y"]
    session.run_query(f"DELETE FROM {table} WHERE y < 100")
    assert query_cell(other_session, f"SELECT SUM(y) FROM {table}", "model") == [Y[is_live & (Y >= 100)].sum()] * 3
    assert session.get("/v1/status").json()["tables"][table]["training_state"] == "ok"


@pytest.mark.parametrize("row_count", [100, ROW_COUNT])
def test_added_column_covers_earlier_rows_at_every_moment(session, other_session, row_count):
    table, is_live = create_table(session), row_count > ROW_IDS
    session.run_query(f"DELETE FROM {table} WHERE t >= timestamp '2027-01-05' + interval '{row_count} minutes'")
    session.run_query(f"OPTIMIZE TABLE {table}")
    expected = X[is_live] @ Y[is_live]
    for definition in (PRODUCT, IS_GREATER):
        session.run_query(f"ALTER TABLE {table} ADD COLUMN {definition}")
        for operand in ("product", "x * y"):
            answer = other_session.run_query(f"SELECT SUM({operand}) FROM {table}", mode="model", confidence=0.999)
            assert answer["rows"][0][1] <= expected <= answer["rows"][0][2]
    sql = f"SELECT is_greater, COUNT(*) FROM {table} GROUP BY 1 ORDER BY 1"
    rows = other_session.run_query(sql, mode="auto", max_error=0)["rows"]
    assert [row[1] for row in rows] == np.bincount((X > Y)[is_live]).tolist()
    session.run_query(f"OPTIMIZE TABLE {table}")
    assert_exact_totals(other_session, table, is_live)


def test_column_that_is_undefined_for_an_earlier_row_is_not_added(session):
    table = create_table(session)
    for definition, message in (
        ("FLOAT8 GENERATED ALWAYS AS (x / y)", "division by zero"),
        ("BOOLEAN GENERATED ALWAYS AS (x / y > 1)", "division by zero"),
        ("SMALLINT GENERATED ALWAYS AS (x * 100)", "out of range"),
        ("NUMERIC(4, 2) GENERATED ALWAYS AS (x)", "out of range"),
    ):
        assert_error(
            session.post_query(f"ALTER TABLE {table} ADD g {definition} STORED"), 400, "invalid_request", message
        )
    session.run_query(f"ALTER TABLE {table} ADD IF NOT EXISTS x FLOAT8 GENERATED ALWAYS AS (1 / y) STORED")
    assert len(session.get(f"/v1/tables/{table}").json()["columns"]) == 4


def test_inserts_can_neither_give_a_value_nor_make_one_undefined(session):
    table = session.create_table("x BIGINT, g BIGINT GENERATED ALWAYS AS (12 / x) STORED, y BIGINT")
    assert_error(session.post_rows(table, "x,g\n1,12\n"), 400, "invalid_row", 'into generated column "g"')
    assert_error(session.post_rows(table, "x\n1\n0\n"), 400, "invalid_row", "division by zero")
    for clauses in ("VALUES (1, 12)", "(g) SELECT 1", "(x) VALUES (0)"):
        assert_error(session.post_query(f"INSERT INTO {table} {clauses}"), 400, "invalid_row", 'generated column "g"')
    session.post_rows(table, "x\n1\n").raise_for_status()
    session.run_query(f"INSERT INTO {table} VALUES (2, DEFAULT, 5), (3, DEFAULT, 5)")
    session.run_query(f"INSERT INTO {table} (y, x) VALUES (5, 4)")
    rows = session.run_query(f"SELECT x, g FROM {table} ORDER BY x LIMIT 9", mode="exact")["rows"]
    assert rows == [[1, 12], [2, 6], [3, 4], [4, 3]]


def test_python_client_inserts_the_other_columns(session, cluster):
    table = session.create_table(f"{PRODUCT}, x BIGINT, y BIGINT")
    session.run_query(f"ALTER TABLE {table} RENAME x TO z")
    with draftmark.connect(cluster.gateways[0].http_url, token=cluster.token) as connection:
        connection.insert(table, pa.table({"y": [2, 3], "z": [5, 7]}))
        with pytest.raises(DraftmarkError, match='generated column "product"'):
            connection.insert(table, pa.table({"y": [2], "z": [5], "product": [10]}))
    assert query_cell(session, f"SELECT SUM(product) FROM {table}", "exact") == [31] * 3


def test_catalogs_show_the_expression(session, cluster):
    table = session.create_table(f"x BIGINT, y BIGINT, {PRODUCT}")
    with psycopg.connect(cluster.gateways[0].postgres_url, password=cluster.token, autocommit=True) as connection:
        standard = "SELECT is_generated, generation_expression, column_default FROM information_schema.columns"
        rows = connection.execute(f"{standard} WHERE table_name = '{table}' ORDER BY ordinal_position").fetchall()
        assert rows == [("NEVER", None, None), ("NEVER", None, None), ("ALWAYS", "(x * y)", None)]
        attributes = "pg_attribute JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum"
        sql = f"SELECT attname, attgenerated, atthasdef, pg_get_expr(adbin, adrelid) FROM {attributes}"
        assert connection.execute(f"{sql} WHERE attrelid = '{table}'::regclass").fetchall() == [
            ("product", "s", True, "(x * y)")
        ]


def test_check_of_a_batch_stops_when_its_client_leaves(cluster, session):
    expression = " + ".join(f"length(replace(body, (n + {index})::text, ''))" for index in range(40))
    table = session.create_table(f"body TEXT, n INTEGER, g INTEGER GENERATED ALWAYS AS ({expression}) STORED")
    texts = pa.DictionaryArray.from_arrays(np.zeros(8000, np.int32), ["1" * 60_000])  # About a minute of work.
    gateway = psutil.Process(cluster.gateways[0].pid)
    with Session(cluster.gateways[0].http_url, cluster.token) as client, pytest.raises(httpx.ReadTimeout):
        client.timeout = httpx.Timeout(180, read=2)
        client.insert_columns(table, body=texts, n=np.arange(8000))
    assert any(gateway.cpu_percent(interval=0.5) < 30 for _ in range(30))
