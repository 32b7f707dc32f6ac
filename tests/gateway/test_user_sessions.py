"""Open PostgreSQL sessions and tokens, after their user is dropped or changed."""

import asyncio
import uuid
from urllib.parse import urlsplit

import psycopg
import pytest

from draftmark.protocols.postgres.backend import encode_message
from draftmark.protocols.postgres.server import start_postgres_server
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


def test_session_follows_its_role_and_ends_after_a_password_change(cluster, session, user_name):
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
        with pytest.raises(psycopg.OperationalError, match="has changed"):
            list_visible_users()
        assert connection.closed
        assert_error(token_session.post_query("SELECT 1"), 401, "unauthenticated")


def test_unknown_user_has_the_same_salt_on_every_gateway(cluster, open_gateway):
    async def read_salt(port):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        first = b"n,,n=,r=nonce"
        writer.write(encode_message(b"", b"\0\3\0\0user\0absent\0\0"))
        writer.write(encode_message(b"p", b"SCRAM-SHA-256\0" + len(first).to_bytes(4) + first))
        challenge = await reader.readuntil(b",i=")
        writer.close()
        return challenge.rpartition(b",s=")[2]

    async def run():
        async with open_gateway() as gateway:
            server = await start_postgres_server(gateway, "127.0.0.1", 0, None)
            assert await read_salt(server.port) == await read_salt(urlsplit(cluster.gateways[0].postgres_url).port)
            await server.close()

    asyncio.run(run())


def test_setting_the_same_password_keeps_sessions(cluster, session, user_name):
    session.run_query(f"CREATE USER {user_name} PASSWORD 'first phrase'")
    with connect_user(cluster, user_name) as connection:
        session.run_query(f"ALTER USER {user_name} PASSWORD 'first phrase' ROLE admin")
        assert connection.execute("DROP TABLE IF EXISTS absent").statusmessage == "DROP TABLE"


def test_empty_statement_of_a_pool_health_check_fails_after_a_password_change(cluster, session, user_name):
    session.run_query(f"CREATE USER {user_name} PASSWORD 'first phrase'")
    with connect_user(cluster, user_name) as simple, connect_user(cluster, user_name) as extended:
        session.run_query(f"ALTER USER {user_name} PASSWORD 'second phrase'")
        for connection, is_prepared in ((simple, False), (extended, True)):
            with pytest.raises(psycopg.OperationalError, match="has changed"):
                connection.execute("", prepare=is_prepared)
