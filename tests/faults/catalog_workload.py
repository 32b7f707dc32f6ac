"""Creates, alters and drops tables and users, and records what each next request must return on another gateway."""

import asyncio
import itertools
import random
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

import numpy as np

from tests.faults.dataset import TABLES, encode_columns
from tests.faults.history import NO_RESPONSE, RETRYABLE_STATUSES, Command, HistoryWriter
from tests.faults.transport import Transport

PASSWORD = "fault-test-password"
TABLE_CYCLE_END = "SELECT from a dropped table"
USER_CYCLE_END = "SELECT by a dropped user"
_ADDED_COLUMN_TYPES = ("DOUBLE PRECISION", "TEXT", "BIGINT", "TIMESTAMP")
_BATCH_ROW_COUNT = 12_000  # Too many for a model to keep them all.
_TIMEOUT_S = 8.0
_RETRY_DELAY_S = 0.2
_CYCLE_INTERVAL_S = 1.0


class _AmbiguousChangeError(Exception):
    """A change failed, but may still take effect at any time, so nothing more can be expected of its table or user."""


class CatalogWorkload:
    def __init__(self, transport: Transport, admin_token: str, history: HistoryWriter, seed: int) -> None:
        self._transport = transport
        self._admin_token = admin_token
        self._history = history
        self._random = random.Random(seed)

    async def run_table_cycles(self, is_stopping: Callable[[], bool]) -> None:
        """A name is reused for as long as no request that could still change its table is in flight."""
        name_index = 0
        for cycle_index in itertools.count():
            if cycle_index < len(_ADDED_COLUMN_TYPES):
                column = f"added_{cycle_index} {_ADDED_COLUMN_TYPES[cycle_index]}"
                statements = (f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {column}" for table in TABLES)
                await asyncio.gather(*map(self._run_statement, statements))
            try:
                name_index += not await self._run_table_cycle(f"scratch_{name_index}", cycle_index)
            except _AmbiguousChangeError:
                await self._run_statement(f"DROP TABLE IF EXISTS scratch_{name_index}")
                name_index += 1
                continue
            if is_stopping():
                return
            await asyncio.sleep(_CYCLE_INTERVAL_S)

    async def run_user_cycles(self, is_stopping: Callable[[], bool]) -> None:
        name_index = 0
        while True:
            try:
                await self._run_user_cycle(f"visitor_{name_index}")
            except _AmbiguousChangeError:
                name_index += 1
                continue
            if is_stopping():
                return
            await asyncio.sleep(_CYCLE_INTERVAL_S)

    async def _run_table_cycle(self, table: str, cycle_index: int) -> bool:
        """Return whether the name can be reused. Every cycle sends other rows under the same idempotency keys."""
        await self._change_catalog(f"CREATE TABLE {table} (lane TEXT, amount BIGINT) WITH (group_columns = 'lane')")
        await self._expect_values(f"SELECT COUNT(*) FROM {table}", [0], {})
        amounts = np.arange(_BATCH_ROW_COUNT) + cycle_index
        columns = {"lane": (amounts % 7).astype(str), "amount": amounts}
        inserts = await self._insert_rows(table, "before", columns)
        if cycle_index % 2:
            await self._run_statement(f"OPTIMIZE TABLE {table}")
        await self._change_catalog(f"ALTER TABLE {table} ADD COLUMN extra BIGINT")
        inserts += await self._insert_rows(table, "after", columns | {"extra": 3 * amounts})
        options = {"min_watermark": max(insert.body.get("watermark", "") for insert in inserts)}
        sql = f"SELECT COUNT(*), SUM(amount), COUNT(extra), SUM(extra) FROM {table}"
        expected_values = [2 * len(amounts), 2 * int(amounts.sum()), len(amounts), 3 * int(amounts.sum())]
        await self._expect_values(sql, expected_values, options)
        if cycle_index % 3 == 0:
            await self._run_statement(f"OPTIMIZE TABLE {table}")
            await self._expect_values(sql, expected_values, options)
        results = await asyncio.gather(
            self._run_statement(f"OPTIMIZE TABLE {table}", (200, 404)),
            self._change_catalog(f"DROP TABLE {table}"),
            return_exceptions=True,
        )
        for result in results:
            if isinstance(result, Exception):
                raise result
        inserts += await self._insert_rows(table, "dropped", columns, expected_status=404)
        await self._run_statement(f"SELECT COUNT(*) FROM {table}", (404,), name=TABLE_CYCLE_END)
        return not any(map(_is_ambiguous, inserts))

    async def _run_user_cycle(self, user: str) -> None:
        token, select = f"{user}:{PASSWORD}", f"SELECT COUNT(*) FROM {TABLES[0]}"
        create = f"CREATE TABLE IF NOT EXISTS {TABLES[0]} (unused BIGINT)"
        await self._change_catalog(f"CREATE USER {user} PASSWORD '{PASSWORD}' ROLE reader")
        await self._run_statement(select, token=token)
        await self._run_statement(create, (403,), token)
        await self._change_catalog(f"ALTER USER {user} ROLE writer")
        await self._run_statement(create, token=token)
        await self._run_statement("DROP USER IF EXISTS absent", (403,), token)
        await self._change_catalog(f"ALTER USER {user} PASSWORD '{PASSWORD}-2'")
        await self._run_statement(select, (401,), token)
        await self._run_statement(select, token=f"{token}-2")
        await self._change_catalog(f"DROP USER {user}")
        await self._run_statement(select, (401,), f"{token}-2", USER_CYCLE_END)

    async def _change_catalog(self, sql: str) -> None:
        send = partial(self._transport.post_query, token=self._admin_token, timeout_s=_TIMEOUT_S, sql=sql)
        if (await self._send_request(send, sql, (200,))).http_status != 200:
            await asyncio.sleep(_RETRY_DELAY_S)
            raise _AmbiguousChangeError

    async def _run_statement(
        self, sql: str, expected_statuses: tuple[int, ...] = (200,), token: str | None = None, name: str | None = None
    ) -> None:
        send = partial(self._transport.post_query, token=token or self._admin_token, timeout_s=_TIMEOUT_S, sql=sql)
        await self._send_until_answered(send, name or sql, expected_statuses)

    async def _expect_values(self, sql: str, expected_values: list[int], options: dict[str, str]) -> None:
        for mode in ("model", "exact"):
            send = partial(
                self._transport.post_query, token=self._admin_token, timeout_s=_TIMEOUT_S, sql=sql, mode=mode, **options
            )
            await self._send_until_answered(send, f"{sql} in {mode} mode", (200,), expected_values)

    async def _insert_rows(
        self, table: str, key: str, columns: dict[str, np.ndarray], expected_status: int = 200
    ) -> list[Command]:
        arguments = {"table": table, "key": key, "body": encode_columns(columns)}
        send = partial(self._transport.post_rows, token=self._admin_token, timeout_s=_TIMEOUT_S, **arguments)
        return await self._send_until_answered(send, f"INSERT {key} into {table}", (expected_status,))

    async def _send_until_answered(self, *arguments: Any) -> list[Command]:
        """Return every attempt."""
        attempts = [await self._send_request(*arguments)]
        while _is_ambiguous(attempts[-1]):
            await asyncio.sleep(_RETRY_DELAY_S)
            attempts.append(await self._send_request(*arguments))
        return attempts

    async def _send_request(
        self,
        send: Callable[[int], Awaitable[dict[str, Any]]],
        name: str,
        expected_statuses: tuple[int, ...],
        expected_values: list[int] | None = None,
    ) -> Command:
        fields = await send(self._random.randrange(self._transport.gateway_count))
        command = Command(name=name, expected_statuses=expected_statuses, expected_values=expected_values, **fields)
        self._history.record_event(command)
        return command


def _is_ambiguous(command: Command) -> bool:
    return command.http_status == NO_RESPONSE or command.http_status in RETRYABLE_STATUSES
