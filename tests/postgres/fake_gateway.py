"""A gateway with scripted answers behind the real PostgreSQL server, for states that a healthy cluster never has."""

import asyncio
import ssl
import threading
from collections.abc import Iterator
from contextlib import contextmanager

import pyarrow as pa
import uvloop

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.answer_checks import check_answer
from draftmark.gateway.api import QueryResult, User
from draftmark.gateway.users import create_credentials, create_decoy_credentials
from draftmark.protocols.postgres.server import start_postgres_server
from draftmark.sql.parsing.parser import parse_uncached_statement
from draftmark.sql.planning.planner import plan_select

PASSWORD = "correct horse"
WATERMARK = "2027-01-08T10:00:04.000000Z"
SHIPMENTS = TableSchema(
    "shipments",
    (
        Column("event_time", ColumnType.TIMESTAMP),
        Column("lane", ColumnType.TEXT),
        Column("piece_count", ColumnType.BIGINT),
        Column("cost_usd", ColumnType.DOUBLE),
    ),
    table_id="1",
    time_column="event_time",
)
COUNTS = pa.table({"lane": ["CHI-DAL", None], "n": [10, 20], "n_low": [9, 18], "n_high": [11, 22]})
USERS = [
    User("draftmark", "admin"),
    User("analyst", "reader"),
    User("charts", "reader", settings=(("draftmark.answer_columns", "off"),)),
    User("producer", "restricted", grants=frozenset({("1", "INSERT"), ("2", "SELECT")})),
]


class FakeGateway:
    def __init__(self):
        self.credentials = create_credentials(PASSWORD)
        self.port = 0
        self.reset_script()

    def reset_script(self):
        self.requests = []
        self.answer = QueryResult(COUNTS, WATERMARK, 0.95, bound_indices=(2, 3))
        self.error = None
        self.is_blocking = False
        self.has_started = threading.Event()

    def get_url(self, user_name="draftmark"):
        return f"postgresql://{user_name}:{PASSWORD.replace(' ', '%20')}@127.0.0.1:{self.port}/draftmark"

    async def get_scram_credentials(self, user_name):
        for user in USERS:
            if user.name == user_name:
                return user, self.credentials
        return None, create_decoy_credentials(user_name, b"secret")

    async def refresh_user(self, user):
        return user

    async def list_tables(self, user):
        return [SHIPMENTS, TableSchema("Mixed Case", (Column("seen at", ColumnType.TIMESTAMP, True),), "2")]

    async def list_views(self, user):
        return []

    async def describe_statement(self, sql, time_zone, user, parameters):
        if not getattr(parse_uncached_statement(sql, parameters), "table_name", SHIPMENTS.name):
            if parameters:
                plan_select(parse_uncached_statement(sql, parameters), None, 0, time_zone)
            raise DraftmarkError(ErrorCode.UNSUPPORTED, "the scripted answer is that of a table")
        if parameters:
            plan_select(parse_uncached_statement(sql, parameters), SHIPMENTS, 0, time_zone)
        return self.answer.table.schema, self.answer.bound_indices

    async def execute_statement(self, request, user):
        self.requests.append(request)
        self.has_started.set()
        if self.is_blocking:
            await asyncio.Future()
        if self.error:
            raise self.error
        check_answer(request, self.answer)
        return self.answer


@contextmanager
def serve_fake_gateway(ssl_context: ssl.SSLContext | None = None) -> Iterator[FakeGateway]:
    gateway = FakeGateway()
    loop = uvloop.new_event_loop()
    server = loop.run_until_complete(start_postgres_server(gateway, "127.0.0.1", 0, ssl_context))
    gateway.port = server.port
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()
    try:
        yield gateway
    finally:
        asyncio.run_coroutine_threadsafe(server.close(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
