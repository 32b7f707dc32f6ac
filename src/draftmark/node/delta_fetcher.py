"""Fetches the parts of a tick's delta: one for each group of shards on a node, or of many rows one for each shard."""

import asyncio
import time
import uuid
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from functools import partial
from typing import Any, TypeVar

from draftmark.concurrency.tasks import cancel_tasks, gather_or_cancel
from draftmark.controller.deltas import LAG_TIMEOUT_S
from draftmark.controller.election import select_candidates
from draftmark.controller.model_messages import BuildModelRequest, ShardRows
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.plan_cache import SETTINGS
from draftmark.node.report_messages import BUILD_DELTA, CANCEL_DELTA, DeltaRequest, FitTask
from draftmark.node.shard_groups import cover_shards, list_primary_nodes
from draftmark.replication.client import ShardClient
from draftmark.rpc.client import PROBE_INTERVAL_S
from draftmark.storage.hedging import run_hedged
from draftmark.storage.model_transfer import SuspectNodes, get_node_address

ReportT = TypeVar("ReportT")

_HEDGE_AFTER_S = 2.5  # The primary has just answered, so it is more likely overloaded than paused.
_GROUP_HEDGE_AFTER_S = 5.0  # On many hosts, a new merger first opens hundreds of connections.
_GROUP_PROBE_DELAY_S = 1.0  # On many hosts.
_MIN_ROWS_PER_S = 200_000
# Groups take longer to fit, but spare the merger most reports. Per node, that saves the time to fit this many rows.
_ROWS_PER_REPORT = 50_000
_MIN_GROUPED_ROWS_PER_NODE, _MAX_GROUPED_ROWS_PER_NODE = 200_000, 1_000_000
_RETRY_DELAY_S = 0.2


def needs_grouped_deltas(row_count: int, node_count: int) -> bool:
    rows_per_node = min(max(_ROWS_PER_REPORT * node_count, _MIN_GROUPED_ROWS_PER_NODE), _MAX_GROUPED_ROWS_PER_NODE)
    return row_count <= rows_per_node * node_count


class DeltaFetcher:
    def __init__(self, context: ProcessContext, suspects: SuspectNodes) -> None:
        self._context = context
        self._suspects = suspects
        self._shard_client = ShardClient(context)
        self._members: dict[int, list[str]] = {}
        self._groups: dict[int, str] = {}  # By shard id: its group's node.

    async def fetch_deltas(
        self, request: BuildModelRequest, task: FitTask, open_report: Callable[[bytes], Coroutine[Any, Any, ReportT]]
    ) -> list[ReportT]:
        """Return the result of `open_report` for each report that has rows. It runs while others are still fetched.

        Of two attempts, the first to succeed counts, whatever it contains.
        """
        topology = self._context.topology
        work_s, is_large = request.row_count / _MIN_ROWS_PER_S, request.is_large
        deadline_s = time.monotonic() + LAG_TIMEOUT_S + work_s

        def create_request(shard_rows: list[ShardRows]) -> DeltaRequest:
            return DeltaRequest(uuid.uuid4().hex, tuple(shard_rows), task, is_large)

        async def fetch_shards(shard_rows: list[ShardRows]) -> list[bytes]:
            return await gather_or_cancel(
                self._fetch_shard(create_request([rows]), deadline_s, _HEDGE_AFTER_S + work_s) for rows in shard_rows
            )

        async def fetch_group(node_id: str, shard_rows: list[ShardRows]) -> list[bytes]:
            if node_id in self._suspects or node_id not in primary_ids:
                return await fetch_shards(shard_rows)
            call_node = partial(self._call_node, node_id, create_request(shard_rows), deadline_s)
            hedge_after_s = (_GROUP_HEDGE_AFTER_S if self._has_many_hosts() else _HEDGE_AFTER_S) + work_s / len(
                grouped_rows
            )
            return await run_hedged([call_node, partial(fetch_shards, shard_rows)], hedge_after_s)

        async def open_reports(fetch: Callable[[], Awaitable[list[bytes]]]) -> list[ReportT]:
            return await gather_or_cancel([open_report(content) for content in await fetch() if content])

        if not needs_grouped_deltas(request.row_count, len(topology.nodes)):
            fetches = [partial(fetch_shards, [rows]) for rows in request.list_shard_rows()]
        else:
            groups, grouped_rows, primary_ids = self._update_groups(), defaultdict(list), list_primary_nodes(topology)
            for rows in request.list_shard_rows():
                grouped_rows[groups.get(rows.shard_id, "")].append(rows)
            fetches = [partial(fetch_group, node_id, rows) for node_id, rows in grouped_rows.items()]
        return [report for reports in await gather_or_cancel(map(open_reports, fetches)) for report in reports]

    def _has_many_hosts(self) -> bool:
        return self._context.topology.count_hosts() > SETTINGS.max_full_host_count

    def _update_groups(self) -> dict[int, str]:
        """The groups ignore failures and failovers, so that their connections and cached plans stay in use."""
        topology = self._context.topology
        members = {key: sorted(epoch.members) for key, epoch in sorted(topology.epochs.items()) if epoch.members}
        if members != self._members:
            own_id = self._context.node_config.node_id
            busy_ids = {own_id, *select_candidates(topology)}
            candidates = {key: [each for each in ids if each not in busy_ids] or ids for key, ids in members.items()}
            if all(own_id in ids for ids in members.values()):  # Different tables have different mergers.
                candidates = {key: [own_id] for key in members}
            self._members = members
            self._groups = {
                shard_id: node_id for node_id, shard_ids in cover_shards(candidates).items() for shard_id in shard_ids
            }
        return self._groups

    async def _call_node(self, node_id: str, task: DeltaRequest, deadline_s: float) -> list[bytes]:
        client, address = self._context.rpc_client, get_node_address(self._context, node_id)
        call = asyncio.create_task(client.call(address, BUILD_DELTA, task, deadline_s - time.monotonic()))
        try:
            await asyncio.wait([call], timeout=_GROUP_PROBE_DELAY_S if self._has_many_hosts() else PROBE_INTERVAL_S)
            while not call.done():
                if client.probe_silence(address):
                    raise DraftmarkError(ErrorCode.UNAVAILABLE, f"node {node_id} does not answer pings")
                await asyncio.wait([call], timeout=PROBE_INTERVAL_S)
            return [call.result()]
        except DraftmarkError:
            self._suspects.add(node_id)
            raise
        finally:
            if not call.done():
                self._cancel_delta(task, [node_id])
                await cancel_tasks([call])

    async def _fetch_shard(self, task: DeltaRequest, deadline_s: float, hedge_after_s: float) -> bytes:
        shard_id, call_replica = task.shard_rows[0].shard_id, self._shard_client.call_replica
        while True:
            started_at_s, delta = time.monotonic(), None
            try:
                delta = await call_replica(shard_id, BUILD_DELTA, task, deadline_s - started_at_s, hedge_after_s)
                return delta
            except DraftmarkError as error:
                if not error.retryable or time.monotonic() + _RETRY_DELAY_S >= deadline_s:
                    raise
            finally:
                has_abandoned_calls = delta is None or time.monotonic() - started_at_s >= hedge_after_s
                if has_abandoned_calls and (epoch := self._context.topology.epochs.get(shard_id)):
                    self._cancel_delta(task, epoch.members)
            await asyncio.sleep(_RETRY_DELAY_S)

    def _cancel_delta(self, task: DeltaRequest, node_ids: Iterable[str]) -> None:
        """An abandoned request that stays queued delays the next tick's deltas, which are then hedged too."""
        for node_id in node_ids:
            if node := self._context.topology.nodes.get(node_id):
                self._context.rpc_client.send(node.address, CANCEL_DELTA, task.task_id)
