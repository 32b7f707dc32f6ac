"""Grants, SHOW USERS and SHOW QUERIES."""

import asyncio

import psycopg
import pytest

from draftmark.node import query_log_store
from draftmark.node.query_log_store import LogEntries, LogRequest, QueryLogStore
from tests.gateway.session import assert_error
from tests.gateway.test_user_sessions import connect_user

QUERIES = [
    "SELECT COUNT(*) FROM {hidden}",
    "SELECT * FROM public.{hidden} LIMIT 1",
    "SELECT absent FROM {hidden} LIMIT 1",
    "EXPLAIN SELECT SUM(salary) FROM {hidden}",
    "SELECT COUNT(*) FROM {granted} JOIN {hidden} ON x = salary",
    "SELECT COUNT(*) FROM {granted} WHERE x IN (SELECT salary FROM {hidden})",
    "SELECT COUNT(*) FROM {granted} UNION ALL SELECT COUNT(*) FROM {hidden}",
    "WITH {granted} AS (SELECT SUM(salary) AS s FROM {hidden}) SELECT s FROM {granted}",
]
COMMANDS = [
    "CREATE TABLE another (x BIGINT)",
    "ALTER TABLE {granted} ADD y BIGINT",
    "ALTER TABLE {hidden} RENAME TO another",
    "OPTIMIZE TABLE {hidden}",
    "DELETE FROM {granted}",
    "TRUNCATE {hidden}",
    "DROP TABLE {hidden}",
    "GRANT ALL ON {hidden} TO {user}",
    "ALTER USER {user} ROLE admin",
]


def test_restricted_user_reaches_no_other_table(cluster, session, other_session, user, user_session):
    granted, hidden = session.create_table("x BIGINT"), session.create_table("salary BIGINT")
    session.insert_columns(hidden, salary=[1])
    assert session.run_query(f"GRANT ALL PRIVILEGES ON TABLE public.{granted} TO {user};")["command"] == "GRANT"
    user_session.insert_columns(granted, x=[1, 2])
    assert user_session.run_query(f"SELECT SUM(x) FROM {granted}", mode="exact")["rows"][0][0] == 3
    other_session.post_query(QUERIES[0].format(hidden=hidden))  # Fills the result cache.
    with connect_user(cluster, user) as connection, psycopg.connect(cluster.gateways[0].postgres_url) as admin:
        for template in [*QUERIES, *COMMANDS, "SELECT COUNT(*) FROM absent"]:
            sql = template.format(granted=granted, hidden=hidden, user=user)
            for mode in ("auto", "exact"):
                assert_error(user_session.post_query(sql, mode=mode), 403, "forbidden")
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(sql)
        preview = f"SELECT * FROM {hidden} LIMIT 1"
        with (
            pytest.raises(psycopg.errors.InsufficientPrivilege),
            connection.cursor().copy(f"COPY ({preview}) TO STDOUT"),
        ):
            pass
        connection.pgconn.prepare(b"preview", preview.encode())
        assert b"permission denied" in connection.pgconn.describe_prepared(b"preview").error_message
        for sql in ("SELECT relname FROM pg_class", "SELECT table_name FROM information_schema.columns"):
            assert (hidden,) in admin.execute(sql).fetchall()
            assert {granted, hidden} & {name for (name,) in connection.execute(sql)} == {granted}
    assert [table["name"] for table in user_session.get("/v1/tables").json()["tables"]] == [granted]
    for path in (f"/v1/tables/{hidden}", "/v1/status", "/metrics"):
        assert_error(user_session.get(path), 403, "forbidden")
    assert_error(user_session.post(f"/v1/tables/{hidden}/streams/topic:0", content="null"), 403, "forbidden")
    assert_error(user_session.post_rows(hidden, "absent\n1\n"), 403, "forbidden")


def test_grant_follows_its_table_and_applies_to_open_connections(cluster, session, user, user_session):
    table = session.create_table("x BIGINT")
    with connect_user(cluster, user) as connection:

        def can_select(name):
            try:
                return connection.execute(f"SELECT COUNT(*) FROM {name}", prepare=True).fetchone()[0] == 0
            except psycopg.errors.InsufficientPrivilege:
                return False

        connection.execute("SET draftmark.mode = 'exact'")
        session.run_query(f"GRANT SELECT ON {table} TO {user}")
        assert can_select(table)
        assert_error(user_session.post_rows(table, "x\n1\n"), 403, "forbidden", "INSERT")
        session.run_query(f"ALTER TABLE {table} RENAME TO {table}_old")
        session.run_query(f"CREATE TABLE {table} (x BIGINT)")
        assert (can_select(f"{table}_old"), can_select(table)) == (True, False)
        expected = (user, "restricted", f"SELECT ON {table}_old")
        assert connection.execute(" show users", prepare=True).fetchall() == [expected]
        assert {expected, ("draftmark", "admin", "")} <= set(map(tuple, session.run_query("SHOW USERS")["rows"]))
        session.run_query(f"REVOKE INSERT, SELECT ON {table}, {table}_old FROM {user}")
        assert not can_select(f"{table}_old")
        session.run_query(f"ALTER USER {user} PASSWORD 'second phrase'")
        session.run_query(f"GRANT SELECT ON {table} TO {user}")
        with pytest.raises(psycopg.OperationalError, match="has changed"):
            can_select(table)


def test_invalid_grants_are_refused(session):
    table = session.create_table("x BIGINT")
    for sql, message in {
        f"REVOKE SELECT ON {table} FROM draftmark": "applies to the role restricted",
        f"GRANT SELECT ON {table} TO absent": 'user "absent" does not exist',
        "GRANT SELECT ON absent TO ann": 'table "absent" does not exist',
        f"GRANT UPDATE ON {table} TO ann": "expected SELECT, INSERT or ALL",
        f"GRANT SELECT (x) ON {table} TO ann": 'expected "ON"',
        f"GRANT SELECT ON {table} TO ann WITH GRANT OPTION": "WITH in GRANT",
        "GRANT SELECT ON ALL TABLES IN SCHEMA public TO ann": "list the tables",
        "SHOW TABLES": "USERS or QUERIES",
    }.items():
        assert message in session.post_query(sql).json()["error"]["message"]


def test_query_log_covers_every_gateway_and_hides_other_users(cluster, session, user, user_session):
    table = session.create_table("x BIGINT")
    session.insert_columns(table, x=[1, 2, 3])
    session.run_query(f"GRANT SELECT ON {table} TO {user}")
    scan, refused = f"SELECT SUM(x) FROM {table} WHERE x <> 2", "SELECT COUNT(*) FROM absent"
    session.run_query(scan)
    user_session.run_query(scan, mode="exact")
    session.post_query("CREATE USER PASSWORD 'first phrase'")
    with connect_user(cluster, user) as connection:
        connection.execute("SET draftmark.mode = 'exact'")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(refused)
        rows = connection.execute("SHOW QUERIES").fetchall()
    assert [(*row[1:4], *row[5:]) for row in rows] == [
        (user, cluster.gateways[0].gateway_id, "exact", None, None, "forbidden", refused),
        (user, cluster.gateways[1].gateway_id, "exact", 3, True, None, scan),
    ]
    assert all(row[4] > 0 for row in rows)
    all_rows = session.run_query("SHOW QUERIES")["rows"]
    assert {user, "draftmark"} <= {row[1] for row in all_rows}
    assert "first phrase" not in str(all_rows)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the entries of all users share MAX_LOG_BYTES")
def test_query_log_keeps_the_last_queries_of_each_of_many_users():
    store, entries = QueryLogStore(), LogEntries({bytes([index]): [bytes(1000)] * 1000 for index in range(12)})
    asyncio.run(store.append_entries(entries))
    assert {len(each) for each in asyncio.run(store.read_entries(LogRequest(None))).by_user.values()} == {1000}


def test_query_log_is_bounded_and_a_busy_user_displaces_no_other():
    async def fill_store():
        store = QueryLogStore()
        await store.append_entries(LogEntries({b"idle": [b"only"], b"busy": [b"%d" % n for n in range(1500)]}))
        for index in range(30):
            await store.append_entries(LogEntries({bytes([index]): [bytes(1000)] * 1000}))
        return (await store.read_entries(LogRequest(None))).by_user

    by_user = asyncio.run(fill_store())
    assert (by_user[b"idle"], by_user[b"busy"]) == ([b"only"], [b"%d" % n for n in range(500, 1500)])
    assert sum(len(entry) for entries in by_user.values() for entry in entries) <= query_log_store.MAX_LOG_BYTES
