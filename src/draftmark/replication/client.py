"""Calls to a shard's primary or to any of its replicas, across failovers."""

import asyncio
import math
import time
from collections import deque
from typing import Any

from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.replication.survey import survey_nodes
from draftmark.rpc import Method
from draftmark.rpc.client import PROBE_INTERVAL_S
from draftmark.rpc.method import RequestT, ResponseT

_FAILOVER_CODES = frozenset({ErrorCode.NOT_PRIMARY, ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT})
_MIN_BACKOFF_S = 0.01
_MAX_BACKOFF_S = 0.32
_SUSPICION_S = 5.0  # A replica that failed or was slow is tried last for this long.
_REPLICA_RETRY_DELAY_S = 0.1


class ShardClient:
    def __init__(self, context: ProcessContext) -> None:
        self._context = context
        self._topology = context.topology
        self._route_changes: dict[int, tuple[tuple[int, str | None], asyncio.Future[None]]] = {}
        self._suspected_until_s: dict[str, float] = {}
        context.topology.add_listener(self._notify_route_changes)

    def close(self) -> None:
        """Needed only for a client that does not last as long as the topology."""
        self._topology.remove_listener(self._notify_route_changes)

    async def call_primary(
        self, shard_id: int, method: Method[RequestT, ResponseT], request: RequestT, timeout_s: float
    ) -> ResponseT:
        """Call the shard's primary, retrying NOT_PRIMARY, UNAVAILABLE and TIMEOUT; `request` must be idempotent.

        A call to a silent primary is abandoned as soon as the shard has a new epoch.
        """
        deadline_s = time.monotonic() + timeout_s
        backoff_s = _MIN_BACKOFF_S
        cause = "no replica answered"
        while (remaining_s := deadline_s - time.monotonic()) > 0:
            route_change = self._watch_route(shard_id)
            record = self._topology.epochs.get(shard_id)
            if record is not None:
                call = asyncio.create_task(self._call_node(record.primary, method, request, remaining_s))
                futures: list[asyncio.Future[Any]] = [call, route_change]
                try:
                    await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
                    if call.done():
                        return call.result()
                except DraftmarkError as error:
                    if error.code not in _FAILOVER_CODES:
                        raise
                    cause = error.message
                finally:
                    _abandon_call(call)
            await asyncio.wait([route_change], timeout=min(backoff_s, deadline_s - time.monotonic()))
            backoff_s = _MIN_BACKOFF_S if route_change.done() else min(2 * backoff_s, _MAX_BACKOFF_S)
        raise DraftmarkError(
            ErrorCode.UNAVAILABLE, f"the primary of shard {shard_id} did not answer within {timeout_s:.3g} s: {cause}"
        )

    async def call_replica(
        self,
        shard_id: int,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        timeout_s: float,
        hedge_after_s: float | None = None,
        preferred_node_id: str | None = None,
    ) -> ResponseT:
        """Call one replica, and the next when it fails retryably, ignores pings or has taken `hedge_after_s`.

        `preferred_node_id` is tried first, and then the primary unless it failed or was slow recently. A replica is
        tried again only if it was unavailable and another one has not failed yet.
        """
        deadline_s = time.monotonic() + timeout_s
        ranked = sorted(self._rank_replicas(shard_id), key=lambda node_id: node_id != preferred_node_id)
        waiting = deque((node_id, 0.0) for node_id in ranked)
        calls: dict[asyncio.Task[ResponseT], str] = {}
        failed_node_ids: set[str] = set()
        failure = DraftmarkError(ErrorCode.UNAVAILABLE, f"shard {shard_id} has no replica that answers")

        async def call_after(node_id: str, delay_s: float) -> ResponseT:
            if delay_s:
                await asyncio.sleep(delay_s)
            return await self._call_node(node_id, method, request, max(deadline_s - time.monotonic(), 0.0))

        try:
            while waiting or calls:
                if waiting:
                    node_id, delay_s = waiting.popleft()
                    calls[asyncio.create_task(call_after(node_id, delay_s))] = node_id
                if waiting:
                    done = await self._wait_until_hedge(calls, hedge_after_s)
                else:
                    done, _ = await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
                for call in done:
                    node_id = calls.pop(call)
                    try:
                        return call.result()
                    except DraftmarkError as error:
                        if not error.retryable and error.code != ErrorCode.CORRUPT_DATA:
                            raise
                        failure = error if error.retryable or not failed_node_ids else failure
                        self._suspect_node(node_id)
                        failed_node_ids.add(node_id)
                        if error.code == ErrorCode.UNAVAILABLE:
                            waiting.append((node_id, _REPLICA_RETRY_DELAY_S))
                if not done:
                    self._suspect_node(node_id)
                if time.monotonic() >= deadline_s or len(failed_node_ids) == len(ranked):
                    waiting.clear()
            raise failure
        finally:
            for call in calls:
                _abandon_call(call)

    def list_healthy_replicas(self, shard_id: int) -> list[str]:
        """Return the replicas that have not failed or been slow recently, the primary first."""
        return [node_id for node_id in self._rank_replicas(shard_id) if not self._is_suspected(node_id)]

    async def _wait_until_hedge(
        self, calls: dict[asyncio.Task[ResponseT], str], hedge_after_s: float | None
    ) -> set[asyncio.Task[ResponseT]]:
        """Return the first finished calls, or none after `hedge_after_s` or once all of their nodes are silent."""
        hedge_at_s = time.monotonic() + (math.inf if hedge_after_s is None else hedge_after_s)
        nodes, rpc_client = self._topology.nodes, self._context.rpc_client
        while True:
            timeout_s = min(PROBE_INTERVAL_S, hedge_at_s - time.monotonic())
            done, _ = await asyncio.wait(calls, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            if done or timeout_s < PROBE_INTERVAL_S:
                return done
            addresses = [nodes[node_id].address for node_id in calls.values() if node_id in nodes]
            if sum(map(rpc_client.probe_silence, addresses)) == len(addresses):
                return done

    async def count_under_replicated_shards(self) -> int:
        """Count the shards with a replica that is down or not caught up, by asking every node now."""
        await self._topology.refresh()
        return len((await survey_nodes(self._context)).list_under_replicated_shards(self._topology))

    async def _call_node(
        self, node_id: str, method: Method[RequestT, ResponseT], request: RequestT, timeout_s: float
    ) -> ResponseT:
        node = self._topology.nodes.get(node_id)
        if node is None:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"node {node_id} is not registered")
        return await self._context.rpc_client.call(node.address, method, request, timeout_s)

    def _rank_replicas(self, shard_id: int) -> list[str]:
        record, shard = self._topology.epochs.get(shard_id), self._topology.shards.get(shard_id)
        if record is not None and record.members:
            node_ids = sorted(record.members, key=lambda node_id: node_id != record.primary)
        else:
            node_ids = list(shard.replicas) if shard else []
        return sorted(node_ids, key=self._is_suspected)

    def _is_suspected(self, node_id: str) -> bool:
        has_failed = self._suspected_until_s.get(node_id, 0.0) > time.monotonic()
        return has_failed or self._context.silent_nodes.has_report(node_id, _SUSPICION_S) or self._has_detour(node_id)

    def _has_detour(self, node_id: str) -> bool:
        node = self._topology.nodes.get(node_id)
        return node is not None and node.address in self._context.rpc_client.detours.relays

    def _suspect_node(self, node_id: str) -> None:
        self._suspected_until_s[node_id] = time.monotonic() + _SUSPICION_S

    def _get_route(self, shard_id: int) -> tuple[int, str | None]:
        record = self._topology.epochs.get(shard_id)
        node = self._topology.nodes.get(record.primary) if record else None
        return (record.epoch if record else 0, node.address if node else None)

    def _watch_route(self, shard_id: int) -> asyncio.Future[None]:
        """Return a future that completes when the shard's epoch or its primary's address changes."""
        if shard_id not in self._route_changes:
            self._route_changes[shard_id] = (self._get_route(shard_id), asyncio.get_running_loop().create_future())
        return self._route_changes[shard_id][1]

    def _notify_route_changes(self) -> None:
        for shard_id, (route, future) in list(self._route_changes.items()):
            if route != self._get_route(shard_id):
                del self._route_changes[shard_id]
                future.set_result(None)


def _abandon_call(call: asyncio.Task[ResponseT]) -> None:
    if not call.cancel() and not call.cancelled():
        call.exception()  # Marks it as retrieved.
