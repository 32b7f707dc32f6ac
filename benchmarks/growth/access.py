"""Checks on each gateway that a restricted user reaches only its table, and that the query log has its queries."""

import secrets
from collections import Counter
from urllib.parse import urlsplit

import psycopg
import pyarrow as pa
import pytest

from draftmark.bench.target import Target
from draftmark.client import connect
from draftmark.errors import DraftmarkError, ErrorCode

_FORBIDDEN_STATEMENTS = (
    "SELECT COUNT(*) FROM {other}",
    "SELECT * FROM {other} LIMIT 1",
    "EXPLAIN SELECT COUNT(*) FROM {other}",
    "SELECT COUNT(*) FROM {own} a JOIN {other} b ON a.x = b.x",
    "SELECT COUNT(*) FROM {own} WHERE x IN (SELECT x FROM {other})",
    "WITH {own} AS (SELECT x FROM {other}) SELECT COUNT(*) FROM {own}",
    "ALTER TABLE {other} ADD COLUMN y BIGINT",
    "ALTER TABLE {other} RENAME TO {own}_2",
    "OPTIMIZE TABLE {other}",
    "DELETE FROM {other}",
    "TRUNCATE {other}",
    "DROP TABLE {other}",
    "GRANT SELECT ON {other} TO {user}",
    "ALTER USER {user} ROLE admin",
)


def check_access(target: Target, postgres_port: int) -> Counter[str]:
    user, password, rows = f"analyst_{secrets.token_hex(4)}", secrets.token_hex(16), pa.table({"x": [1, 2, 3]})
    own, other = f"{user}_own", f"{user}_other"
    statements = [sql.format(user=user, own=own, other=other) for sql in _FORBIDDEN_STATEMENTS]
    allowed_sql = f"SELECT SUM(x) FROM {own}"
    admin = target.connect_client()
    for table_name in (own, other):
        admin.query(f"CREATE TABLE {table_name} (x BIGINT)")
        admin.insert(table_name, rows)
    admin.query(allowed_sql)  # Waits until the rows are visible.
    admin.query(f"CREATE USER {user} PASSWORD '{password}' ROLE restricted")
    admin.query(f"GRANT ALL ON {own} TO {user}")
    counts: Counter[str] = Counter()
    for url in target.urls:
        with connect(url, f"{user}:{password}", ca_file=target.ca_file) as client:
            assert client.query(allowed_sql).rows[0][0] == 6
            calls = [(client.query, sql) for sql in statements] + [(client.insert, other, rows)]
            calls += [(client.get_table, other), (client.exchange_position, admin.get_table(other), "stream")]
            for function, *arguments in calls:
                with pytest.raises(DraftmarkError) as raised:
                    function(*arguments)
                assert raised.value.code is ErrorCode.FORBIDDEN, f"{arguments}: {raised.value}"
                counts["http_refusal_count"] += 1
        host = urlsplit(url).hostname
        with psycopg.connect(host=host, port=postgres_port, user=user, password=password, autocommit=True) as session:
            assert session.execute(allowed_sql).fetchall()[0][0] == 6
            sql = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'"
            assert session.execute(sql).fetchall() == [(own,)]
            for sql in statements:
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    session.execute(sql)
                counts["postgres_refusal_count"] += 1
    entries = [entry for entry in admin.query("SHOW QUERIES").table.to_pylist() if entry["user_name"] == user]
    logged = Counter((entry["sql"], entry["error"]) for entry in entries)
    assert logged[allowed_sql, None] == logged[statements[0], "forbidden"] == 2 * len(target.urls), logged
    counts["logged_query_count"] = len(entries)
    return counts
