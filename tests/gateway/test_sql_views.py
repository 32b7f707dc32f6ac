"""SQL views and text keys with the models, caches and grants."""

import pytest

from tests.gateway.session import Session, assert_error, create_name
from tests.model.redraws import assert_each_cell_covers


def test_models_answer_a_view(session, shipments_table):
    view = create_name()
    session.run_query(
        f"CREATE VIEW {view} AS SELECT lane AS route, cost * 2 AS price FROM {shipments_table} WHERE weight > 90"
    )
    actual = session.run_query(f"SELECT route, sum(price) FROM {view} GROUP BY 1 ORDER BY 1", mode="model")
    sql = f"SELECT lane, sum(cost * 2) FROM {shipments_table} WHERE weight > 90 GROUP BY 1 ORDER BY 1"
    assert actual["rows"] == session.run_query(sql, mode="model")["rows"]
    assert actual["rows_scanned"] == 0 and any(low < high for _, _, low, high, _ in actual["rows"])


def test_replaced_view_is_not_answered_from_the_cache(session, other_session, shipments_table):
    view = create_name()
    for factor in (1, 2):
        session.run_query(f"CREATE OR REPLACE VIEW {view} AS SELECT count(*) * {factor} AS n FROM {shipments_table}")
        assert other_session.run_query(f"SELECT n FROM {view}")["rows"][0][0] == 600_000 * factor
    assert_error(
        session.post_query(f"CREATE OR REPLACE VIEW {view} AS SELECT n FROM {view}"), 400, "invalid_request", "itself"
    )
    assert_error(session.post_rows(view, "n\n1"), 400, "unsupported", "needs a table")


def test_grants_and_owners(cluster, session):
    first, second, view, writer, other, reader = (create_name() for _ in range(6))
    for table in (first, second):
        session.run_query(f"CREATE TABLE {table} AS SELECT 1 AS n")
    for name, role in ((writer, "writer"), (other, "writer"), (reader, "restricted")):
        session.run_query(f"CREATE USER {name} PASSWORD 'long enough secret' ROLE {role}")

    def post_query(name, sql):
        with Session(cluster.gateways[0].http_url, f"{name}:long enough secret") as user_session:
            return user_session.post_query(sql, mode="exact")

    assert post_query(writer, f"CREATE VIEW {view} AS SELECT n FROM {first} JOIN {second} USING (n)").status_code == 200
    assert_error(post_query(reader, f"CREATE VIEW {view}x AS SELECT 1 AS n"), 403, "forbidden")
    assert_error(post_query(reader, f"CREATE TABLE {view}x AS SELECT 1 AS n"), 403, "forbidden")
    assert_error(post_query(other, f"DROP VIEW {view}"), 403, "forbidden", "its creator")
    assert_error(post_query(other, f"CREATE OR REPLACE VIEW {view} AS SELECT 1 AS n"), 403, "forbidden")
    assert_error(session.post_query(f"GRANT SELECT ON {view} TO {reader}"), 400, "invalid_request", "is a view")
    session.run_query(f"GRANT ALL ON {first} TO {reader}")
    for sql in (
        f"SELECT * FROM {view}",
        f"INSERT INTO {first} SELECT * FROM {view}",
        f"EXPLAIN SELECT count(*) FROM {view}",
    ):
        assert_error(response := post_query(reader, sql), 403, "forbidden", view)
        assert second not in response.text
    session.run_query(f"GRANT SELECT ON {second} TO {reader}")
    assert post_query(reader, f"SELECT * FROM {view}").json()["rows"] == [[1]]
    assert_error(post_query(reader, f"INSERT INTO {second} VALUES (2)"), 403, "forbidden", "INSERT")
    assert post_query(reader, f"INSERT INTO {first} SELECT * FROM {view}").json()["command"] == "INSERT 0 1"
    assert_error(post_query(writer, f"DROP TABLE {first} CASCADE"), 403, "forbidden", "its creator")
    assert post_query(writer, f"CREATE TABLE {view}_rows AS SELECT * FROM {view}").status_code == 200
    assert_error(post_query(other, f"DROP TABLE {view}_rows"), 403, "forbidden", "its creator")
    assert post_query(other, f"CREATE VIEW {view}_other AS SELECT * FROM {view}_rows").status_code == 200
    assert_error(post_query(writer, f"DROP TABLE {view}_rows"), 400, "invalid_request", f"{view}_other")
    for sql in (f"DROP TABLE {view}_rows CASCADE", f"DROP VIEW {view}"):
        assert post_query(writer, sql).status_code == 200
    assert_error(post_query(other, f"SELECT * FROM {view}_other"), 404, "unknown_table")


def test_cascading_column_drop_takes_only_the_views_that_read_it(session):
    table = session.create_table("x BIGINT, y BIGINT")
    for name, query in {"x": f"x FROM {table}", "all": f"* FROM {table}", "nested": f"x FROM {table}_all"}.items():
        session.run_query(f"CREATE VIEW {table}_{name} AS SELECT {query}")
    assert_error(session.post_query(f"ALTER TABLE {table} DROP y"), 400, "invalid_request", "add CASCADE")
    session.run_query(f"ALTER TABLE {table} DROP y CASCADE")
    statuses = [session.post_query(f"SELECT x FROM {table}_{name}").status_code for name in ("x", "all", "nested")]
    assert statuses == [200, 404, 404]


def assert_intervals_hold(session, sql):
    """Each row of `sql` has a key and one estimate."""
    answer, truths = (
        session.run_query(sql, mode="model"),
        {row[0]: row[1] for row in session.run_query(sql, mode="exact")["rows"]},
    )
    rows = answer["rows"]
    assert (
        answer["rows_scanned"] == 0
        and {row[0] for row in rows} >= truths.keys()
        and len({row[0] for row in rows}) == len(rows)
    )
    assert any(row[2] < row[3] for row in rows)
    assert sum(row[2] <= truths.get(row[0], 0) <= row[3] for row in rows) >= 0.9 * len(rows)
    return rows


def test_intervals_survive_gap_filling(session, shipments_table):
    counts = f"SELECT date_trunc('hour', t) AS hour, count(*) AS n FROM {shipments_table} "
    counts += "WHERE lane = 'lane-200' AND weight > 300 GROUP BY 1"
    hours = "generate_series(TIMESTAMP '2027-01-04 20:00', '2027-01-07 04:00', '1 hour') h"
    rows = assert_intervals_hold(
        session, f"SELECT h, coalesce(n, 0) FROM {hours} LEFT JOIN ({counts}) c ON hour = h ORDER BY 1"
    )
    assert len(rows) == 57 and rows[0][1:] == [0, 0, 0] and any(low == 0 < high for _, _, low, high in rows)
    response = session.post_query(f"SELECT h, hour FROM {hours} LEFT JOIN ({counts}) c ON hour = h", mode="model")
    assert_error(response, 400, "needs_exact", "which rows")


def test_models_group_by_text_functions(session, shipments_table):
    for key in (
        "left(lane, 7)",
        "to_char(t, 'YYYY-MM-DD HH24')",
        "to_char(t, 'HH24')",
        "right(lane, 1) || to_char(t, ' Dy')",
    ):
        assert_intervals_hold(session, f"SELECT {key}, sum(cost) FROM {shipments_table} WHERE weight > 90 GROUP BY 1")


@pytest.mark.parametrize(
    "template",
    [
        "HH24",
        "HH12 AM",
        pytest.param("Dy HH24", marks=pytest.mark.xfail(strict=True, reason="1,440 buckets exceed a filter's limit")),
    ],
)
def test_models_group_two_months_by_the_text_of_their_hours(session, template):
    series = "generate_series(TIMESTAMP '2026-11-01', '2026-12-30 23:59', '10 minutes')"

    def list_missed_labels(_):
        table = session.create_table("t TIMESTAMP", "time_column = 't'")  # Each table draws its own sample.
        session.run_query(f"INSERT INTO {table} SELECT * FROM {series}")
        sql = f"SELECT to_char(t, '{template}'), count(*) FROM {table} GROUP BY 1 ORDER BY 1"
        estimates, truths = (session.run_query(sql, mode=mode)["rows"] for mode in ("model", "exact"))
        assert len(truths) >= 24 and [row[0] for row in estimates] == [row[0] for row in truths]
        return [row[0] for row, truth in zip(estimates, truths, strict=True) if not row[2] <= truth[1] <= row[3]]

    assert_each_cell_covers(list_missed_labels)
