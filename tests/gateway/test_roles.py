"""Roles as groups of users, and the ownership of tables."""

import psycopg
import pytest
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.records import decode_record
from draftmark.errors import DraftmarkError
from draftmark.gateway.api import User
from draftmark.gateway.roles import MAX_MEMBERSHIP_COUNT, RoleGraph, create_role_record, plan_membership_writes
from draftmark.gateway.users import UserRecord, create_credentials, require_owner
from draftmark.sql.parsing.parser import parse_statement
from tests.gateway.session import Session, assert_error, create_name
from tests.gateway.test_user_sessions import connect_user


@pytest.fixture
def records():
    roles = {name: create_role_record(name, "restricted") for name in "abc"}
    return roles | {"ann": UserRecord("ann", "restricted", create_credentials("phrase"))}


def change_memberships(records, *statements):
    for sql in statements:
        for value in plan_membership_writes(records, parse_statement(sql)).values():
            record = decode_record(value, UserRecord)
            records[record.name] = record


def get_rights(records):
    return RoleGraph(records).get_rights(records["ann"].to_user())


def test_member_has_the_rights_of_nested_roles_and_its_own_settings_come_first(records):
    records["ann"] = replace(records["ann"], settings=(("x", "ann"),), grants=frozenset({("1", "SELECT")}))
    records["a"] = replace(records["a"], settings=(("x", "a"), ("y", "a")), grants=frozenset({("2", "INSERT")}))
    records["c"] = replace(records["c"], settings=(("y", "c"), ("z", "c")), role="reader")
    change_memberships(records, "GRANT a, b TO ann", "GRANT c TO a, b", "REVOKE b FROM ann")
    expected_settings = (("x", "ann"), ("y", "a"), ("z", "c"))
    assert get_rights(records) == ("reader", {("1", "SELECT"), ("2", "INSERT")}, expected_settings)
    records["a"] = create_role_record("a", "admin")
    assert get_rights(records) == ("restricted", {("1", "SELECT")}, (("x", "ann"),))


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("GRANT a TO a", "member of itself"),
        ("GRANT a TO c", "member of itself"),
        ("GRANT ann TO a", "is a user"),
        ("GRANT admin TO ann", "ALTER USER"),
        ("REVOKE absent FROM ann", "does not exist"),
        ("GRANT a TO ann, absent", "does not exist"),
        ("GRANT a TO draftmark", "cluster token"),
        ("GRANT a TO ann WITH ADMIN OPTION", "(?i)with"),
        ("GRANT UPDATE ON t TO ann", "SELECT, INSERT or ALL"),
        ("CREATE ROLE d LOGIN PASSWORD 'phrase'", "CREATE USER"),
    ],
)
def test_invalid_statement_is_refused(records, sql, message):
    change_memberships(records, "GRANT b TO a", "GRANT c TO b")
    with pytest.raises(DraftmarkError, match=message):
        change_memberships(records, sql)


def test_number_of_memberships_is_limited(records):
    roles = {f"r{index}": create_role_record(f"r{index}", "reader") for index in range(MAX_MEMBERSHIP_COUNT)}
    records |= roles
    change_memberships(records, f"GRANT {', '.join(roles)} TO ann")
    with pytest.raises(DraftmarkError, match="number of roles"):
        change_memberships(records, "GRANT a TO ann")


def test_open_session_follows_its_role(cluster, session):
    user, role, table = create_name(), create_name(), session.create_table("x BIGINT")
    with psycopg.connect(cluster.gateways[0].postgres_url, autocommit=True) as admin:
        for sql, expected_tag in (
            (f"CREATE USER {user} PASSWORD 'first phrase' ROLE restricted", "CREATE ROLE"),
            (f"CREATE ROLE {role} WITH NOLOGIN", "CREATE ROLE"),
            (f"GRANT ALL ON {table} TO {role}", "GRANT"),
            (f"ALTER ROLE {role} SET draftmark.confidence = 0.99", "ALTER ROLE"),
            (f"GRANT {role} TO {user}", "GRANT ROLE"),
        ):
            assert admin.execute(sql).statusmessage == expected_tag
        expected_row = (role, "restricted", f"INSERT ON {table}, SELECT ON {table}", "draftmark.confidence = 0.99")
        assert (*expected_row, user) in admin.execute("SHOW ROLES").fetchall()
        assert role not in [row[0] for row in admin.execute("SHOW USERS")]
    assert_error(session.post_query(f"ALTER ROLE {role} PASSWORD 'phrase'"), 400, "invalid_request", "no password")
    assert_error(session.post_query(f"CREATE USER {role} PASSWORD 'phrase'"), 409, "already_exists", "role")
    assert_error(session.post_query("CREATE ROLE admin"), 400, "invalid_request", "built-in")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        connect_user(cluster, role)
    sql = f"SELECT COUNT(*) FROM {table}"
    with (
        connect_user(cluster, user) as connection,
        Session(cluster.gateways[1].http_url, f"{user}:first phrase") as http,
    ):
        assert connection.execute("SHOW ROLES").fetchall() == [(*expected_row, None)]
        assert connection.execute("SHOW draftmark.confidence").fetchone() == ("0.99",)
        assert http.run_query(sql)["confidence"] == 0.99
        connection.execute(sql, prepare=True)
        for refused_sql in (f"GRANT {role} TO {user}", f"CREATE ROLE {create_name()}", f"DROP ROLE {role}"):
            assert_error(http.post_query(refused_sql), 403, "forbidden")
        session.run_query(f"REVOKE {role} FROM {user}")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(sql, prepare=True)
        session.run_query(f"ALTER USER {user} ROLE reader")
        session.run_query(f"GRANT {role} TO {user}")
        http.insert_columns(table, x=[1])
        session.run_query(f"DROP ROLE {role}")
        assert_error(http.post_rows(table, "x\n1\n"), 403, "forbidden")
        assert http.run_query(sql)["confidence"] == 0.95


def test_writer_alters_only_its_own_tables(cluster, session):
    user, new_name, other_table = create_name(), create_name(), session.create_table("x BIGINT, k TEXT")
    session.run_query(create_sql := f"CREATE USER {user} PASSWORD 'first phrase' ROLE writer")
    with Session(cluster.gateways[1].http_url, f"{user}:first phrase") as writer:
        own_table = writer.create_table("x BIGINT, k TEXT")
        session.run_query(f"ALTER TABLE {own_table} ADD z BIGINT")
        for action in ("ADD y BIGINT", "RENAME x TO w", "SET (group_columns = 'k')", f"RENAME TO {new_name}"):
            assert_error(writer.post_query(f"ALTER TABLE {other_table} {action}"), 403, "forbidden", "its creator")
            writer.run_query(f"ALTER TABLE {own_table} {action}")
        writer.insert_columns(other_table, x=[1])
        session.run_query(f"DROP USER {user}")
        session.run_query(create_sql)
        assert_error(writer.post_query(f"ALTER TABLE {new_name} ADD v BIGINT"), 403, "forbidden", "its creator")


def test_table_of_an_earlier_version_has_no_owner():
    schema, writer = decode_record(b'{"name": "t", "columns": []}', TableSchema), User("ann", "writer", user_id=b"1")
    require_owner(writer, schema)
    with pytest.raises(DraftmarkError, match="its creator"):
        require_owner(writer, replace(schema, owner_id="other"))
