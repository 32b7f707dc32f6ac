"""Enforces the quotas of users and roles. See journal/quotas-and-query-log.md.

Each quota is a token bucket on the nodes of the first shard. A query takes its token before it runs. A scan pays for
each subscan afterwards, and its next subscan waits until the bucket has no debt.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from functools import lru_cache

from msgspec.structs import replace

from draftmark.concurrency.fair_share import ResultT
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.query_log import list_first_shard_addresses
from draftmark.gateway.request_settings import QUERY_RATE_SETTING, Quota
from draftmark.node.quota_store import MAX_BUCKET_COUNT, TAKE_TOKENS, QuotaStore, TokenGrant, TokenRequest

_BURST_S = 1.0  # The capacity of a bucket, in seconds of its rate.
_BATCH_S = 0.02  # A gateway takes the queries of this time with one call, and repeats a refusal for as long.
_CALL_TIMEOUT_S = 0.2
_SUSPICION_S = 5.0
_MAX_SCAN_COUNT = 2  # Of one quota in a gateway. Each holds a slot that other users need, also while it waits.
_MAX_FAILED_SUBSCAN_COST_S = (
    1.0  # No node reports the cost of such a subscan, and it may have spent its time in a queue.
)


class _BucketClient:
    """Asks the first node that answers, and repeats its grant to the others. Without any, the buckets are local."""

    def __init__(self, context: ProcessContext) -> None:
        self._context = context
        self._local_store = QuotaStore()
        self._suspected_until: dict[str, float] = {}

    async def take_tokens(self, request: TokenRequest) -> TokenGrant:
        client, now = self._context.rpc_client, time.monotonic()
        addresses = list_first_shard_addresses(self._context)
        addresses = [address for address in addresses if self._suspected_until.get(address, 0.0) < now]
        while addresses:
            try:
                grant = await client.call(address := addresses.pop(0), TAKE_TOKENS, request, _CALL_TIMEOUT_S)
            except DraftmarkError:
                self._suspected_until[address] = time.monotonic() + _SUSPICION_S
                continue
            for address in addresses if grant.count else ():
                client.send(address, TAKE_TOKENS, replace(request, count=grant.count, is_spent=True))
            return grant
        return await self._local_store.take_tokens(request)


class _Account:
    """One gateway's state of one quota."""

    def __init__(self, client: _BucketClient, quota: Quota) -> None:
        self._client = client
        self._quota = quota
        self._key = quota.setting.encode() + quota.owner_id
        self._available_time = 0.0  # By time.monotonic().

    def build_refusal(self) -> DraftmarkError:
        quota, wait_s = self._quota, max(self._available_time - time.monotonic(), 0.1)
        message = f'the quota {quota.setting} = {quota.limit:g} of "{quota.owner_name}" is exhausted'
        return DraftmarkError(ErrorCode.OVERLOADED, f"{message}; retry in {wait_s:.1f} s")


class _QueryAccount(_Account):
    def __init__(self, client: _BucketClient, quota: Quota) -> None:
        super().__init__(client, quota)
        self.token_count = 0.0
        self._lock = asyncio.Lock()
        self._waiter_count = 0  # Bounded by the gateway's statements in progress.

    async def take_token(self) -> None:
        self._waiter_count += 1
        try:
            async with self._lock:
                if not self.token_count and time.monotonic() >= self._available_time:
                    await self._fetch_tokens()
                if not self.token_count:
                    raise self.build_refusal()
                self.token_count -= 1
        finally:
            self._waiter_count -= 1

    async def _fetch_tokens(self) -> None:
        rate = self._quota.limit
        count = max(int(rate * _BATCH_S), self._waiter_count)
        grant = await self._client.take_tokens(TokenRequest(self._key, rate, max(rate * _BURST_S, 1), count, False))
        self.token_count += grant.count
        if not grant.count:
            self._available_time = time.monotonic() + max((1 - grant.balance) / rate, _BATCH_S)


class _ScanAccount(_Account):
    def __init__(self, client: _BucketClient, quota: Quota) -> None:
        super().__init__(client, quota)
        self.scan_slots = asyncio.Semaphore(_MAX_SCAN_COUNT)
        self.subscan_slots = asyncio.Semaphore(math.ceil(quota.limit))
        self._unreported_s = 0.0
        self._report: asyncio.Task[None] | None = None

    def charge_time(self, cost_s: float) -> None:
        self._unreported_s += cost_s
        if self._report is None or self._report.done():
            self._report = asyncio.create_task(self._report_costs())

    async def _report_costs(self) -> None:
        rate = self._quota.limit
        while self._unreported_s:
            cost_s, self._unreported_s = self._unreported_s, 0.0
            grant = await self._client.take_tokens(TokenRequest(self._key, rate, rate * _BURST_S, cost_s, True))
            self._available_time = time.monotonic() - grant.balance / rate

    async def wait_for_balance(self, deadline: float) -> None:
        """Wait until the debt as of the last report is paid. Later debts delay the gateways that caused them."""
        if self._report and not self._report.done():
            await asyncio.wait([self._report], timeout=_BATCH_S)
        self.check_balance(deadline)
        if (wait_s := self._available_time - time.monotonic()) > 0:
            await asyncio.sleep(wait_s)

    def check_balance(self, deadline: float) -> None:
        if self._available_time > max(deadline, time.monotonic()):
            raise self.build_refusal()


@dataclass
class SubscanCost:
    cost_s: float | None = None  # Of a node's thread. Without it, the elapsed time counts.


@dataclass(frozen=True)
class ScanQuotas:
    """The values of max_scan_cores that apply to one query. Each `deadline` is a time.monotonic() value."""

    accounts: Sequence[_ScanAccount] = ()

    def check_balances(self, deadline: float) -> None:
        """Raise OVERLOADED if no subscan could start by `deadline`."""
        for account in self.accounts:
            account.check_balance(deadline)

    @asynccontextmanager
    async def hold_scan(self, deadline: float, needs_slot: bool) -> AsyncIterator[None]:
        async with AsyncExitStack() as stack:
            for account in self.accounts:
                if needs_slot:
                    await _acquire_slot(stack, account, account.scan_slots, deadline)
                await account.wait_for_balance(deadline)  # Before the scan takes a slot of the gateway's queue.
            yield

    @asynccontextmanager
    async def hold_subscan(self, deadline: float, needs_slot: bool) -> AsyncIterator[SubscanCost]:
        async with AsyncExitStack() as stack:
            for account in self.accounts:
                if needs_slot:
                    await _acquire_slot(stack, account, account.subscan_slots, deadline)
                await account.wait_for_balance(deadline)
            subscan, start_time = SubscanCost(), time.monotonic()
            try:
                yield subscan
            finally:
                elapsed_s = min(time.monotonic() - start_time, _MAX_FAILED_SUBSCAN_COST_S)
                for account in self.accounts:
                    account.charge_time(elapsed_s if subscan.cost_s is None else subscan.cost_s)


async def _acquire_slot(stack: AsyncExitStack, account: _Account, slots: asyncio.Semaphore, deadline: float) -> None:
    try:
        async with asyncio.timeout(deadline - time.monotonic()):
            await stack.enter_async_context(slots)
    except TimeoutError:
        raise account.build_refusal() from None


_current_quotas: ContextVar[ScanQuotas] = ContextVar("scan_quotas")
_NO_QUOTAS = ScanQuotas()


def get_scan_quotas() -> ScanQuotas:
    """Return those of the query that the current task works for."""
    return _current_quotas.get(_NO_QUOTAS)


class QuotaEnforcer:
    def __init__(self, context: ProcessContext) -> None:
        client = _BucketClient(context)

        @lru_cache(MAX_BUCKET_COUNT)
        def get_account(quota: Quota) -> _Account:
            return (_QueryAccount if quota.setting == QUERY_RATE_SETTING else _ScanAccount)(client, quota)

        self._get_account = get_account

    async def run_query(
        self, quotas: Sequence[Quota], run: Callable[..., Awaitable[ResultT]], *arguments: object
    ) -> ResultT:
        """Call `run` as one query under `quotas`. A query that one of them refuses counts against none."""
        accounts, charged_accounts = list(map(self._get_account, quotas)), []
        try:
            for account in accounts:
                if isinstance(account, _QueryAccount):
                    await account.take_token()
                    charged_accounts.append(account)
        except BaseException:
            for account in charged_accounts:
                account.token_count += 1
            raise
        token = _current_quotas.set(ScanQuotas([each for each in accounts if isinstance(each, _ScanAccount)]))
        try:
            return await run(*arguments)
        finally:
            _current_quotas.reset(token)
