"""Open PostgreSQL sessions and tokens, after their user is dropped or changed."""

import uuid

import psycopg
import pytest

from tests.gateway.session import Session, assert_error


@pytest.fixture
def user_name():
    return f"u_{uuid.uuid4().hex[:12]}"


def connect_user(cluster, user_name):
    return psycopg.connect(cluster.gateways[0].postgres_url, user=user_name, password="first phrase", autocommit=True)


def test_session_of_a_dropped_user_is_refused_after_its_name_is_reused(cluster, session, user_name):
    table = session.create_table("x BIGINT")
    session.run_query(f"CREATE USER {user_name} PASSWORD 'first phrase'")
    statements = [f"SELECT COUNT(*) FROM {table}", "SELECT relname FROM pg_class"]
    with connect_user(cluster, user_name) as connection:
        for sql in statements:
            connection.execute(sql, prepare=True)
        session.run_query(f"DROP USER {user_name}")
        session.run_query(f"CREATE USER {user_name} PASSWORD 'first phrase' ROLE admin")
        for sql in (*statements, f"DROP TABLE {table}"):
            with pytest.raises(psycopg.Error, match="no longer exists"):
                connection.execute(sql)
    with connect_user(cluster, user_name) as connection:
        assert connection.execute(f"DROP TABLE {table}").statusmessage == "DROP TABLE"


def test_session_follows_its_role_but_gains_no_rights_after_a_password_change(cluster, session, user_name):
    session.run_query(f"CREATE USER {user_name} PASSWORD 'first phrase'")
    with (
        connect_user(cluster, user_name) as connection,
        psycopg.connect(cluster.gateways[0].postgres_url),
        Session(cluster.gateways[0].http_url, f"{user_name}:first phrase") as token_session,
    ):

        def list_visible_users():
            return {row[0] for row in connection.execute("SELECT usename FROM pg_stat_activity")}

        session.run_query(f"ALTER USER {user_name} ROLE admin")
        assert "draftmark" in list_visible_users()
        session.run_query(f"ALTER USER {user_name} ROLE reader")
        assert list_visible_users() == {user_name}
        token_session.run_query("SELECT 1")
        session.run_query(f"ALTER USER {user_name} PASSWORD 'second phrase' ROLE admin")
        assert list_visible_users() == {user_name}
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("DROP TABLE IF EXISTS absent")
        assert_error(token_session.post_query("SELECT 1"), 401, "unauthenticated")
