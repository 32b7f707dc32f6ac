"""DELETE and changes of group columns under inserts and queries, and the check of their history."""

import asyncio
import itertools
import random
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from typing import Any

import numpy as np

from tests.faults.dataset import encode_columns
from tests.faults.history import NO_RESPONSE, RETRYABLE_STATUSES, ChangeRequest, History, HistoryWriter
from tests.faults.transport import Transport

PARTS = ("p0", "p1", "p2")  # No DELETE matches the last.
ROWS_PER_PART = 500  # In each batch.
_TABLE = "changing_events"
_GROUP_COLUMNS = ("part, lane", "lane, part", "part")  # Models count the rows of a group value exactly.
_TIMEOUT_S = 8.0
_DELETE_TIMEOUT_S = 40.0


class ChangeWorkload:
    """A DELETE matches only acknowledged batches, so repeating it is harmless."""

    def __init__(self, transport: Transport, admin_token: str, history: HistoryWriter, seed: int) -> None:
        self._post_query = partial(transport.post_query, token=admin_token, timeout_s=_TIMEOUT_S)
        self._post_rows = partial(transport.post_rows, token=admin_token, timeout_s=_TIMEOUT_S, table=_TABLE)
        self._choose_gateway = partial(random.Random(seed).randrange, transport.gateway_count)
        self._history = history
        self._batch_count = 0

    async def run_until(self, is_stopping: Callable[[], bool]) -> None:
        async def repeat_step(run_step: Callable[[int], Awaitable[None]], interval_s: float) -> None:
            for index in itertools.takewhile(lambda _: not is_stopping(), itertools.count()):
                await asyncio.sleep(interval_s)
                await run_step(index)

        sql = f"CREATE TABLE IF NOT EXISTS {_TABLE} (part TEXT, lane TEXT, batch BIGINT) WITH (group_columns = 'part')"
        while (await self._post_query(self._choose_gateway(), sql=sql))["http_status"] != 200:
            await asyncio.sleep(0.2)
        await asyncio.gather(
            repeat_step(self._insert_batch, 0.3),
            repeat_step(self._delete_part, 3.0),
            repeat_step(self._change_group_columns, 11.0),
            repeat_step(partial(self._count_rows, "model"), 0.15),
            repeat_step(partial(self._count_rows, "exact"), 1.0),
        )

    async def _insert_batch(self, index: int) -> None:
        parts = np.repeat(PARTS, ROWS_PER_PART)
        columns = {"part": parts, "lane": (np.arange(len(parts)) % 7).astype(str), "batch": np.full(len(parts), index)}
        send = partial(self._post_rows, key=str(index), body=encode_columns(columns))
        await self._send_until_answered(send, kind="insert", batch_count=index + 1)
        self._batch_count = index + 1

    async def _delete_part(self, index: int) -> None:
        part = PARTS[index % (len(PARTS) - 1)]
        sql = f"DELETE FROM {_TABLE} WHERE part = '{part}' AND batch < {self._batch_count}"
        send = partial(self._post_query, sql=sql, timeout_s=_DELETE_TIMEOUT_S)
        await self._send_until_answered(send, kind="delete", batch_count=self._batch_count, part=part)

    async def _change_group_columns(self, index: int) -> None:
        sql = f"ALTER TABLE {_TABLE} SET (group_columns = '{_GROUP_COLUMNS[index % len(_GROUP_COLUMNS)]}')"
        await self._send_until_answered(partial(self._post_query, sql=sql), kind="regroup")

    async def _count_rows(self, mode: str, _: int) -> None:
        sql = f"SELECT part, COUNT(*) FROM {_TABLE} GROUP BY part"
        await self._send_until_answered(partial(self._post_query, sql=sql, mode=mode), kind=mode)

    async def _send_until_answered(self, send: Callable[[int], Awaitable[dict[str, Any]]], **fields: Any) -> None:
        while True:
            request = ChangeRequest(**fields, **await send(self._choose_gateway()))
            self._history.record_event(request)
            if request.http_status == 200:
                return
            await asyncio.sleep(0.2)


def check_table_changes(history: History) -> Iterator[tuple[str, str]]:
    """Yield the rule and message of each violation."""
    requests = history.change_requests
    inserts, deletions = ([each for each in requests if each.kind == kind] for kind in ("insert", "delete"))
    for kind, request in {request.kind: request for request in requests}.items():
        if request.http_status != 200:
            yield "progress", f"the last {kind} request on {_TABLE} failed: {request.body}"
    if requests and not deletions:
        yield "progress", f"no DELETE on {_TABLE} returned"
    for request in requests:
        context = f"{request.kind} on {_TABLE} at {request.sent_s - history.started_s:.2f} s: {request.body}"
        if request.http_status not in (200, NO_RESPONSE, *RETRYABLE_STATUSES):
            yield "unexpected_error", f"HTTP {request.http_status} for {context}"
        if request.http_status == 200 and request.kind in ("model", "exact"):
            row_counts = {part: row_count for part, row_count, *_ in request.body["rows"]}
            minimum, maximum = _get_batch_count_bounds(inserts, request)
            for part in PARTS:
                candidates = _list_deleted_batch_counts([each for each in deletions if each.part == part], request)
                if not any(minimum <= row_counts.get(part, 0) / ROWS_PER_PART + each <= maximum for each in candidates):
                    yield "deletion", f"expected {minimum} to {maximum} batches of {part} less {candidates}; {context}"


def _is_covered(change: ChangeRequest, watermark: str) -> bool:
    return change.http_status == 200 and change.body["watermark"] <= watermark


def _get_batch_count_bounds(inserts: list[ChangeRequest], answer: ChangeRequest) -> tuple[int, int]:
    watermark = answer.body["watermark"]
    covered_watermark = min([watermark, *(value or "" for value in answer.body["lagging_shards"].values())])
    required = {each.batch_count for each in inserts if _is_covered(each, covered_watermark)}
    sent = {each.batch_count for each in inserts if each.sent_s < answer.received_s}
    later = {each.batch_count for each in inserts if each.body.get("first_watermark", "") > watermark}
    return len(required), len(sent - later)


def _list_deleted_batch_counts(deletions: list[ChangeRequest], answer: ChangeRequest) -> set[int]:
    """A DELETE applies to all of its rows or none, and to all from its watermark on."""
    minimum = max((each.batch_count for each in deletions if _is_covered(each, answer.body["watermark"])), default=0)
    sent_counts = (each.batch_count for each in deletions if each.sent_s < answer.received_s)
    return {minimum, *(count for count in sent_counts if count > minimum)}
