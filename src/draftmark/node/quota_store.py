"""A node's copy of the token buckets of quotas, in memory. gateway/quotas.py uses those of the first shard's nodes."""

import time
from collections import OrderedDict

import msgspec

from draftmark.rpc import Method, RpcServer

MAX_BUCKET_COUNT = 40_000  # Twice the quotas of the most users. The least recently used bucket is dropped.


class TokenRequest(msgspec.Struct, frozen=True, array_like=True):
    key: bytes
    rate: float  # Tokens per second.
    capacity: float
    count: float
    is_spent: bool  # Take `count` even if that leaves a debt. Otherwise take as many whole tokens as there are.


class TokenGrant(msgspec.Struct, frozen=True, array_like=True):
    count: float
    balance: float  # After the grant.


TAKE_TOKENS = Method("quotas.take_tokens.v1", TokenRequest, TokenGrant)


class QuotaStore:
    def __init__(self) -> None:
        self._buckets: OrderedDict[bytes, tuple[float, float]] = OrderedDict()  # The balance, and its time.

    def register_methods(self, server: RpcServer) -> None:
        server.register(TAKE_TOKENS, self.take_tokens)

    async def take_tokens(self, request: TokenRequest) -> TokenGrant:
        now = time.monotonic()
        balance, update_time = self._buckets.pop(request.key, (request.capacity, now))
        balance = min(balance + request.rate * (now - update_time), request.capacity)
        count = request.count if request.is_spent else min(request.count, max(int(balance), 0))
        self._buckets[request.key] = balance - count, now
        if len(self._buckets) > MAX_BUCKET_COUNT:
            self._buckets.popitem(last=False)
        return TokenGrant(count, balance - count)
