"""The PostgreSQL listener."""

import asyncio
import logging
import ssl

from draftmark.errors import DraftmarkError
from draftmark.gateway.admission import create_request_limit
from draftmark.gateway.api import Gateway
from draftmark.protocols.connection_limit import ConnectionLimit, Evictor
from draftmark.protocols.postgres.backend import encode_report
from draftmark.protocols.postgres.backends import BackendRegistry
from draftmark.protocols.postgres.catalog.engine import CatalogEngine
from draftmark.protocols.postgres.connection import ClientReader, PostgresConnection
from draftmark.protocols.postgres.errors import PostgresError, SqlState, convert_error
from draftmark.protocols.postgres.executor import Executor
from draftmark.protocols.postgres.frontend import CancelRequest
from draftmark.protocols.postgres.session import Session
from draftmark.protocols.postgres.settings import Settings
from draftmark.protocols.postgres.startup import authenticate_user, collect_settings, read_startup

MAX_CONNECTION_COUNT = 4096
AUTHENTICATION_TIMEOUT_S = 30.0

logger = logging.getLogger(__name__)


class PostgresServer:
    def __init__(self, gateway: Gateway, ssl_context: ssl.SSLContext | None) -> None:
        self._gateway = gateway
        self._ssl_context = ssl_context
        self._registry = BackendRegistry()
        self._catalog_engine = CatalogEngine()
        self._request_bytes = create_request_limit()
        self._connection_limit = ConnectionLimit(MAX_CONNECTION_COUNT, "PostgreSQL connections")
        self._tasks: set[asyncio.Task[None]] = set()

    async def start(self, host: str, port: int) -> None:
        self._listener = await asyncio.get_running_loop().create_server(self._create_protocol, host, port, backlog=1024)
        self.port: int = self._listener.sockets[0].getsockname()[1]

    async def close(self) -> None:
        self._listener.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._catalog_engine.close()

    def _create_protocol(self) -> asyncio.Protocol:
        reader = ClientReader()
        return asyncio.StreamReaderProtocol(reader, lambda _, writer: self._accept_client(reader, writer))

    def _accept_client(self, reader: ClientReader, writer: asyncio.StreamWriter) -> None:
        connection = PostgresConnection(reader, writer, self._request_bytes)

        def evict_connection() -> None:
            _send_fatal_error(connection, _build_connection_limit_error())
            task.cancel()

        def close_connection(_: object) -> None:  # A task that is cancelled before it starts runs no `finally`.
            self._tasks.discard(task)
            self._connection_limit.remove_connection(evict_connection)
            connection.close()

        task = asyncio.create_task(self._serve_client(connection, evict_connection))
        self._tasks.add(task)
        task.add_done_callback(close_connection)
        self._connection_limit.add_connection(evict_connection, writer.get_extra_info("peername"))

    async def _serve_client(self, connection: PostgresConnection, evict: Evictor) -> None:
        try:
            async with asyncio.timeout(AUTHENTICATION_TIMEOUT_S):
                startup = await read_startup(connection, self._ssl_context)
                if isinstance(startup, CancelRequest):
                    self._registry.cancel_statement(startup.process_id, startup.secret_key)
                    return
                user = await authenticate_user(connection, startup, self._gateway)
            if self._connection_limit.is_full_for(user):
                raise _build_connection_limit_error()
            connection.set_user(user.name)
            settings = Settings(collect_settings(startup, user), user.settings)
            self._connection_limit.assign_user(evict, user)
            with self._registry.register_backend(user, startup.parameters.get("database") or user.name) as backend:
                executor = Executor(self._gateway, self._catalog_engine, self._registry, backend, settings, connection)
                await Session(connection, executor, backend, settings).run()
        except PostgresError as error:
            _send_fatal_error(connection, error)
        except DraftmarkError as error:
            _send_fatal_error(connection, convert_error(error))
        except OSError as error:
            logger.debug("PostgreSQL connection ended: %r", error)
        except Exception:
            logger.exception("PostgreSQL session failed")


def _build_connection_limit_error() -> PostgresError:
    message = f"the gateway has reached its limit of {MAX_CONNECTION_COUNT} PostgreSQL connections"
    return PostgresError(SqlState.TOO_MANY_CONNECTIONS, message)


def _send_fatal_error(connection: PostgresConnection, error: PostgresError) -> None:
    connection.write(encode_report("FATAL", error.state, error.message))


async def start_postgres_server(
    gateway: Gateway, host: str, port: int, ssl_context: ssl.SSLContext | None
) -> PostgresServer:
    """Listen on `host` and `port` (0 for any free port). With `ssl_context`, clients must use TLS."""
    server = PostgresServer(gateway, ssl_context)
    await server.start(host, port)
    return server
