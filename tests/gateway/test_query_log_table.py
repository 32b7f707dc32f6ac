"""SELECT ... FROM draftmark_queries."""

import pytest
from msgspec.structs import replace

from draftmark.errors import DraftmarkError
from draftmark.gateway.api import User
from draftmark.gateway.sql_views import resolve_select
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.query_log_table import QUERY_LOG_TABLE
from draftmark.sql.views import Relations
from tests.gateway.session import assert_error, create_name
from tests.gateway.test_user_sessions import connect_user


def test_log_is_filtered_grouped_and_ordered_and_hides_other_users(cluster, session, user, user_session):
    assert user_session.post_query("SELECT COUNT(*) FROM draftmark_queries").json()["rows"] == [[0, 0, 0]]
    user_session.run_query("SELECT 1", mode="exact")
    user_session.post_query("SELECT * FROM absent")
    session.run_query("SELECT 2")
    with connect_user(cluster, user) as connection:
        connection.execute("SET draftmark.answer_columns = off")
        sql = "SELECT sql, max_error_met, error FROM draftmark_queries WHERE sql NOT LIKE %s ORDER BY started_at DESC"
        expected_rows = [("SELECT * FROM absent", None, "forbidden"), ("SELECT 1", True, None)]
        assert connection.execute(sql, ["%draftmark%"], prepare=True).fetchall() == expected_rows
        shown = connection.execute("SHOW QUERIES").fetchall()
        assert connection.execute("SELECT * FROM public.draftmark_queries").fetchall() == shown
    sql = (
        "SELECT user_name, mode, COUNT(*) FROM draftmark_queries WHERE started_at > now() - INTERVAL '1 hour' "
        f"AND user_name IN ('{user}', 'draftmark') AND sql IN ('SELECT 1', 'SELECT 2') GROUP BY 1, 2 ORDER BY 1 DESC"
    )
    assert user_session.run_query(sql, mode="model")["rows"] == [[user, "exact", 1, 1, 1, False]]
    assert list(dict.fromkeys(row[0] for row in session.run_query(sql)["rows"])) == [user, "draftmark"]


def test_view_and_join_show_each_reader_its_own_current_entries(session, user, user_session):
    table, view, copy = session.create_table("name TEXT, team TEXT"), create_name(), create_name()
    session.run_query(f"INSERT INTO {table} VALUES ('{user}', 'sales'), ('draftmark', 'operations')")
    session.run_query(f"GRANT SELECT ON {table} TO {user}")
    session.run_query(f"CREATE VIEW {view} AS SELECT user_name FROM draftmark_queries WHERE sql = 'SELECT 3'")
    session.run_query("SELECT 3")
    joined = f"SELECT team, COUNT(*) FROM {view} JOIN {table} ON name = user_name GROUP BY 1 ORDER BY 1"
    filtered = f"SELECT team FROM {table} WHERE name IN (SELECT user_name FROM {view})"
    assert [row[0] for row in session.run_query(joined)["rows"]] == ["operations"]
    assert user_session.run_query(filtered)["rows"] == []
    user_session.run_query("SELECT 3")
    user_session.run_query("SELECT 3")
    assert user_session.run_query(joined)["rows"] == [["sales", 2, 2, 2, False]]
    assert user_session.run_query(filtered, mode="exact")["rows"] == [["sales"]]
    session.run_query(f"CREATE TABLE {copy} AS SELECT * FROM draftmark_queries WHERE user_name = '{user}'")
    assert session.run_query(f"SELECT COUNT(*) FROM {copy} WHERE sql = 'SELECT 3'", mode="exact")["rows"][0][0] == 2
    assert_error(
        session.post_query(f"DELETE FROM {table} WHERE name NOT IN (SELECT * FROM {view})"), 400, "unsupported"
    )
    session.run_query(f"DROP VIEW {view}")


def test_log_cannot_be_changed_or_hidden(session):
    table = session.create_table("x BIGINT")
    for sql in (
        "CREATE TABLE IF NOT EXISTS draftmark_queries (x BIGINT)",
        "CREATE TABLE draftmark_queries AS SELECT 1 AS x",
        "CREATE OR REPLACE VIEW draftmark_queries AS SELECT 1",
        f"ALTER TABLE {table} RENAME TO draftmark_queries",
        "ALTER TABLE draftmark_queries ADD x BIGINT",
        "DROP TABLE draftmark_queries",
        "TRUNCATE draftmark_queries",
        "DELETE FROM draftmark_queries WHERE mode = 'auto'",
        "INSERT INTO draftmark_queries (mode) VALUES ('auto')",
        "GRANT SELECT ON draftmark_queries TO ann",
    ):
        assert_error(session.post_query(sql), 400, "invalid_request", "is the query log")
    response = session.post_query("SELECT * FROM draftmark_queries", mode="exact", as_of="2027-01-01T00:00:00Z")
    assert_error(response, 400, "invalid_request", "no earlier states")
    assert_error(session.post_query("SELECT absent FROM draftmark_queries"), 400, "unknown_column")


def test_table_from_an_earlier_version_keeps_the_name_and_needs_its_grant():
    table, select = replace(QUERY_LOG_TABLE, table_id="1"), parse_statement("SELECT * FROM draftmark_queries")
    view = Relations({}, {}).define_view(
        parse_statement("CREATE VIEW v AS SELECT sql FROM draftmark_queries"), "2", b""
    )
    relations = Relations({table.name: table}, {"v": view})
    relations.refuse_query_log(table.name)
    assert resolve_select(relations, select, User("ann", "reader")).schemas == [table]
    with pytest.raises(DraftmarkError, match="permission denied"):
        resolve_select(relations, select, User("ann", "restricted"))
    with pytest.raises(DraftmarkError, match="no longer exists"):
        resolve_select(relations, parse_statement("SELECT * FROM v"), User("ann", "reader"))
