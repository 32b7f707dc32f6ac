"""The sessions of one gateway, as cancel requests and pg_stat_activity see them."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager

from draftmark.gateway.api import User
from draftmark.protocols.postgres.errors import PostgresError, SqlState


class Backend:
    def __init__(self, process_id: int, user: User, database: str) -> None:
        self.process_id = process_id
        self.secret_key = secrets.token_bytes(4)
        self.user = user
        self.database = database
        self._task = asyncio.current_task()
        self._timeout: asyncio.Timeout | None = None
        self._is_canceled = False

    @property
    def is_active(self) -> bool:
        return self._timeout is not None

    @asynccontextmanager
    async def run_cancelable(self, timeout_s: float | None) -> AsyncIterator[None]:
        """Raise QUERY_CANCELED from the block at `timeout_s`, or when `cancel_statement` is called."""
        self._is_canceled = False
        try:
            async with asyncio.timeout(timeout_s) as self._timeout:
                yield
        except TimeoutError:
            cause = "user request" if self._is_canceled else "statement timeout"
            raise PostgresError(SqlState.QUERY_CANCELED, f"canceling statement due to {cause}") from None
        finally:
            self._timeout = None

    def cancel_statement(self) -> None:
        if self._timeout is not None and not self._timeout.expired():
            self._is_canceled = True
            self._timeout.reschedule(0)

    def terminate_session(self) -> None:
        if self._task is not None:
            self._task.cancel()


class BackendRegistry:
    def __init__(self) -> None:
        self._backends: dict[int, Backend] = {}

    @contextmanager
    def register_backend(self, user: User, database: str) -> Iterator[Backend]:
        # Random, so that a request that a load balancer sends to another gateway does not hit another session.
        while (process_id := 1 + secrets.randbelow(2**31 - 1)) in self._backends:
            pass
        backend = self._backends[process_id] = Backend(process_id, user, database)
        try:
            yield backend
        finally:
            del self._backends[process_id]

    def cancel_statement(self, process_id: int, secret_key: bytes) -> None:
        backend = self._backends.get(process_id)
        if backend is not None and secrets.compare_digest(backend.secret_key, secret_key):
            backend.cancel_statement()

    def list_backends(self, user: User) -> list[Backend]:
        """Return the sessions that `user` may see and stop: its own, or all for an admin."""
        return [
            item
            for item in self._backends.values()
            if user.role == "admin" or (item.user.name, item.user.user_id) == (user.name, user.user_id)
        ]
