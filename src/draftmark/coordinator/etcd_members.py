"""HTTP requests to the members of an etcd cluster, hedged so that no single member can stall a call."""

import asyncio
import math
import re
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from email.utils import parsedate_to_datetime
from types import SimpleNamespace
from typing import Any, TypeVar

import aiohttp
import msgspec
from yarl import URL

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import CoordinatorConfig
from draftmark.process.tls import create_client_context

ResultT = TypeVar("ResultT")

REQUEST_TIMEOUT_S = 3.0
_TOKEN_REPLACEMENT_INTERVAL_S = 15.0  # Checking a password takes CPU from an etcd that may just be overloaded.
_KEEPALIVE_S = 120.0  # Above the interval of a large cluster's periodic reads, so that an election needs no handshake.
_MAX_ACTIVE_REQUEST_COUNT = 256  # Per member.
# With this header, a member that has no leader fails requests and cancels watches instead of blocking them.
_REQUIRE_LEADER_HEADERS = {"Grpc-Metadata-Hasleader": "true"}
_AUTHENTICATION_ERROR_PATTERN = re.compile(
    rb"user name is empty|invalid auth token|auth store is old|permission denied"
)
_LIMIT_ERROR_PATTERN = re.compile(rb"too many operations in txn request|request is too large|larger than max")


@dataclass(eq=False)
class Member:
    url: URL
    demotion_time: float = 0.0  # When it last failed or was overtaken by a hedged request (monotonic).
    leader_contact_time: float = 0.0  # When it last completed a request that needs the leader (monotonic).
    active_request_count: int = 0
    connection_count: int = 0  # Ever opened to it.
    max_clock_offset_s: float = math.inf  # Its wall clock minus time.monotonic(), at its last response.
    clock_gain_s: float = 0.0  # The sum of the proven increases of that offset.

    def record_clock(self, date_s: float, sent_at_s: float, received_at_s: float) -> None:
        """`date_s` is the member's clock, rounded down to a second, at some time between the other two."""
        self.clock_gain_s += max(date_s - received_at_s - self.max_clock_offset_s, 0)
        self.max_clock_offset_s = date_s + 1 - sent_at_s


async def _count_connection(_: object, trace: SimpleNamespace, __: object) -> None:
    trace.trace_request_ctx.connection_count += 1


def _require_success(status: int, content: bytes) -> None:
    if status != 200 and (match := _LIMIT_ERROR_PATTERN.search(content)):
        message = f"etcd refuses the request ({match[0].decode()}); keep --max-txn-ops and --max-request-bytes at"
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"{message} their defaults or above")
    if status != 200:
        raise aiohttp.ClientError(f"HTTP {status} {content[:200].decode(errors='replace')}")


class MemberPool:
    def __init__(self, config: CoordinatorConfig, first_index: int) -> None:
        """`first_index` selects the initially preferred member, which spreads processes over the members."""
        members = [Member(URL(endpoint)) for endpoint in config.endpoints]
        self.members = members[first_index:] + members[:first_index]
        self._credentials = config.credentials
        self._authorization: dict[str, str] = {}  # The header with the token, once etcd has asked for one.
        self._token_lock = asyncio.Lock()
        self._next_replacement_s = 0.0
        trace_config = aiohttp.TraceConfig()
        trace_config.on_connection_create_end.append(_count_connection)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                limit=0, keepalive_timeout=_KEEPALIVE_S, ssl=create_client_context(config.tls) or True
            ),
            trace_configs=[trace_config],
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
            timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S),
        )
        self._tasks: set[asyncio.Task[Any]] = set()

    def rank_members(self) -> list[Member]:
        return sorted(self.members, key=lambda member: member.demotion_time)

    async def send_request(self, member: Member, path: str, body: bytes | None, needs_leader: bool) -> bytes:
        """POST `body`, or GET if it is None. Return the response body, or raise UNAVAILABLE or LIMIT_EXCEEDED."""
        member.active_request_count += 1
        try:
            if member.active_request_count > _MAX_ACTIVE_REQUEST_COUNT:
                raise aiohttp.ClientError(f"more than {_MAX_ACTIVE_REQUEST_COUNT} requests are active")
            authorization = self._authorization
            status, content = await self._exchange_request(member, path, body, needs_leader, authorization)
            if status != 200 and _AUTHENTICATION_ERROR_PATTERN.search(content):  # The request had no effect.
                await self._renew_token(member, authorization)
                status, content = await self._exchange_request(member, path, body, needs_leader, self._authorization)
            _require_success(status, content)
        except (aiohttp.ClientError, OSError) as error:
            member.demotion_time = time.monotonic()
            if isinstance(error, TimeoutError) and self._authorization and time.monotonic() > self._next_replacement_s:
                self._next_replacement_s = time.monotonic() + _TOKEN_REPLACEMENT_INTERVAL_S
                self._start_task(self._replace_token(member))
            reason = str(error) or f"no response within {REQUEST_TIMEOUT_S} s"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"etcd member {member.url}: {reason}") from None
        finally:
            member.active_request_count -= 1
        if needs_leader:
            member.leader_contact_time = time.monotonic()
        return content

    async def run_hedged(
        self, read: Callable[[Member], Coroutine[None, None, ResultT]], response_count: int, hedge_after_s: float
    ) -> dict[Member, ResultT]:
        """Run `read` on `response_count` members, and on one more after each failure or `hedge_after_s`."""
        unused_members = self.rank_members()
        pending: dict[asyncio.Task[ResultT], Member] = {}
        responses: dict[Member, ResultT] = {}
        error: BaseException = DraftmarkError(ErrorCode.UNAVAILABLE, "the etcd client was closed")
        hedge_count = 0
        while len(responses) < response_count:
            if len(responses) + len(pending) + len(unused_members) < response_count:
                raise error
            while unused_members and len(responses) + len(pending) < response_count + hedge_count:
                member = unused_members.pop(0)
                pending[self._start_task(read(member))] = member
            timeout_s = hedge_after_s if unused_members else None
            done, _ = await asyncio.wait(pending, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            if not done:
                hedge_count += 1
                for member in pending.values():
                    member.demotion_time = time.monotonic()
            for task in done:
                member = pending.pop(task)
                if task.cancelled():
                    raise error
                if (failure := task.exception()) is not None:
                    error = failure
                else:
                    responses[member] = task.result()
        # Overtaken requests finish in the background: cancelling one would close its connection.
        for member in pending.values():
            member.demotion_time = time.monotonic()
        return responses

    @asynccontextmanager
    async def open_stream(self, member: Member, path: str, request: object) -> AsyncIterator[aiohttp.StreamReader]:
        async with asyncio.timeout(REQUEST_TIMEOUT_S):
            response = await self._session.post(
                member.url.with_path(path),
                data=msgspec.json.encode(request),
                headers=_REQUIRE_LEADER_HEADERS | self._authorization,
                timeout=aiohttp.ClientTimeout(),
                raise_for_status=True,
                trace_request_ctx=member,
            )
        try:
            yield response.content
        finally:
            response.close()

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._session.close()

    async def _exchange_request(
        self, member: Member, path: str, body: bytes | None, needs_leader: bool, authorization: dict[str, str]
    ) -> tuple[int, bytes]:
        headers = _REQUIRE_LEADER_HEADERS | authorization if needs_leader else authorization
        send = self._session.get if body is None else self._session.post
        sent_at_s = time.monotonic()
        async with send(member.url.with_path(path), data=body, headers=headers, trace_request_ctx=member) as response:
            if date := response.headers.get("Date"):
                member.record_clock(parsedate_to_datetime(date).timestamp(), sent_at_s, time.monotonic())
            return response.status, await response.read()

    async def _renew_token(self, member: Member, rejected_authorization: dict[str, str]) -> None:
        if not self._credentials:
            raise aiohttp.ClientError("authentication is enabled; pass --coordinator-user-file")
        name, _, password = self._credentials.partition(":")
        async with asyncio.timeout(REQUEST_TIMEOUT_S), self._token_lock:
            if self._authorization is rejected_authorization:
                body = msgspec.json.encode({"name": name, "password": password})
                status, content = await self._exchange_request(member, "/v3/auth/authenticate", body, True, {})
                if b"authentication is not enabled" in content:
                    self._authorization = {}
                    return
                _require_success(status, content)
                self._authorization = {"Authorization": msgspec.json.decode(content)["token"]}

    async def _replace_token(self, member: Member) -> None:
        """An etcd that has lost its data does not reject an old token: it waits for the log index in it."""
        with suppress(aiohttp.ClientError, OSError):
            await self._renew_token(member, self._authorization)

    def _start_task(self, coroutine: Coroutine[None, None, ResultT]) -> asyncio.Task[ResultT]:
        task = asyncio.create_task(coroutine)
        task.add_done_callback(self._release_task)
        self._tasks.add(task)
        return task

    def _release_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled():
            task.exception()  # Marks the failure of an overtaken request as retrieved.
