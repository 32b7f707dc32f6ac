"""Has nodes in several failure domains copy all of the coordinator's keys to their disks, for a later rebuild."""

import asyncio
import itertools
import logging
import time
import zlib
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from typing import Literal

from draftmark.concurrency.tasks import cancel_tasks, wait_for_first_success, wait_for_result
from draftmark.coordinator.base import Coordinator, VersionedValue
from draftmark.coordinator.records import CATALOG_VERSION_KEY, VIEW_KEY, VOLATILE_KEYS, NodeRecord
from draftmark.coordinator.topology import Topology
from draftmark.coordinator.witnesses import WitnessRecord, decode_witness_record, is_retired
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.rpc import Empty, Method, RpcClient
from draftmark.rpc.method import RequestT, ResponseT

logger = logging.getLogger(__name__)

# What a node's disk says about the coordinator. An empty or old one has "none" until it has seen an acceptance.
Evidence = Literal["none", "own_writes", "sufficient"]
# Each takes the caller's incarnation. A node serves them once it has compared the coordinator with its disk.
ACCEPT_COORDINATOR = Method("accept_coordinator", bytes, str)  # Returns Evidence.
# Also takes the revision that the node's copy must reach, or 0 for the current one. Returns the revision on its disk.
UPDATE_COPY = Method("update_coordinator_copy", tuple[bytes, int], int)
COPY_VIEW = Method("copy_view", tuple[bytes, bytes], Empty)  # Also takes the next value of VIEW_KEY.
REFRESH_INTERVAL_S = 10.0  # Well within the time for which nodes keep the files of a replaced view.
_MAX_COPY_COUNT = 3
_HEDGE_AFTER_S = 0.5
_TIMEOUT_S = 10.0
_REQUEST_TIMEOUT_S = 2.0
_ACCEPTANCE_TIMEOUT_S = 5.0
_MAX_HOLDER_COUNT = 24  # More would tolerate more failures during a write, and fewer at a start.
_MAX_RETRY_DELAY_S = 2.0


def assign_failure_domains(nodes: Collection[NodeRecord]) -> dict[str, str]:
    """Return by node id its zone, or its host if there are under three zones, or itself if under three hosts.

    A draining node has none, because it may be switched off.
    """
    nodes = [node for node in nodes if not node.is_draining]
    zones = {node.node_id: node.zone or node.host_id for node in nodes}
    hosts = {node.node_id: node.host_id for node in nodes}
    return next((each for each in (zones, hosts) if len(set(each.values())) >= 3), {key: key for key in hosts})


def compute_copy_count(domains: Mapping[str, str]) -> int:
    return min(_MAX_COPY_COUNT, (len(set(domains.values())) + 1) // 2)


def count_domains(domains: Mapping[str, str], node_ids: Collection[str]) -> int:
    return len({domains[node_id] for node_id in node_ids if node_id in domains})


def _count_reachable_domains(domains: Mapping[str, str], unreachable_ids: set[str]) -> int:
    return count_domains(domains, domains.keys() - unreachable_ids)


def _rank_holders(topology: Topology) -> dict[str, str]:
    """Return the domain of each node that may hold a copy, in order of preference.

    It alternates between the domains. Hashing avoids hosts with adjacent names, which tend to share a rack.
    """
    domains = assign_failure_domains(topology.nodes.values())
    counters: defaultdict[str, itertools.count[int]] = defaultdict(itertools.count)
    node_ids = sorted(domains, key=lambda node_id: (zlib.crc32(node_id.encode()), node_id))
    node_ids.sort(key=lambda node_id: next(counters[domains[node_id]]))
    return {node_id: domains[node_id] for node_id in node_ids[:_MAX_HOLDER_COUNT]}


def can_copy_after_stop(topology: Topology, up_ids: set[str]) -> bool:
    """Return whether writes get their copies without any one of `up_ids`, or any one host if those are on three."""
    holders, down_ids = _rank_holders(topology), topology.nodes.keys() - up_ids
    ids_by_host: defaultdict[str, set[str]] = defaultdict(set)
    for node_id in up_ids:
        ids_by_host[topology.nodes[node_id].host_id].add(node_id)
    stops = ids_by_host.values() if len(ids_by_host) >= 3 else [{node_id} for node_id in up_ids]
    copy_count = compute_copy_count(holders)
    return all(_count_reachable_domains(holders, down_ids | node_ids) >= copy_count for node_ids in stops)


class CopyClient:
    """All clients prefer the same holders of copies, whose updates are therefore incremental."""

    def __init__(self, topology: Topology, rpc_client: RpcClient, incarnation: bytes) -> None:
        self.is_accepted = False
        self._incarnation = incarnation
        self._topology = topology
        self._rpc_client = rpc_client
        self._copied_revision = 0
        self._node_revisions: dict[str, int] = {}  # Each node's copy has reached at least this revision.

    async def wait_for_copies(self, revision: int) -> None:
        """Return once every write up to `revision` would survive the loss of the coordinator."""
        if revision > self._copied_revision:
            await self._update_copies(revision)

    async def wait_for_witness(self, catalog_revision: int, record: WitnessRecord) -> None:
        """Return once the view of `record`, which was read after that revision, can confirm no earlier catalog."""
        revisions = (self._node_revisions.get(node_id, 0) for node_id in record.witness_ids)
        if catalog_revision > max([record.catalog_revision, *revisions]):
            await self._topology.refresh()
            await self._call_witnesses(UPDATE_COPY, (self._incarnation, catalog_revision), record.witness_ids)

    async def refresh_copies(self) -> None:
        """Like `wait_for_copies`, for every write committed before this call."""
        await self._update_copies(0)

    async def request_copies(self) -> None:
        """Like `refresh_copies`, for changes that must work while nodes are down. The controller's refresh follows."""
        with suppress(DraftmarkError, TimeoutError):
            await wait_for_result(self.refresh_copies(), _REQUEST_TIMEOUT_S)

    async def run_refreshes(self) -> None:
        while True:
            try:
                await self.refresh_copies()
            except DraftmarkError as error:
                logger.warning("%s", error)
            await asyncio.sleep(REFRESH_INTERVAL_S)

    async def wait_for_acceptance(self) -> None:
        """Return once a holder of every acknowledged write has found the coordinator to be no older than its disk.

        One node suffices if it has seen that itself, since it has compared every revision since then. So does
        the only voter of a recovered shard.
        """
        delay_s = 0.05
        while True:
            self._topology.check_refusal()
            if not (missing_ids := await self._list_missing_holders()):
                self.is_accepted = True
                return
            if delay_s == _MAX_RETRY_DELAY_S:
                logger.warning(
                    "waiting for %s, which may have writes that the coordinator lacks; start them, on empty "
                    "directories if their disks are lost, or run `draftmark cluster drain-node` or `recover-shard`",
                    ", ".join(missing_ids),
                )
            await asyncio.sleep(delay_s)
            delay_s = min(1.2 * delay_s, _MAX_RETRY_DELAY_S)

    async def _list_missing_holders(self) -> list[str]:
        """Return no node if the coordinator is accepted. Once all have answered, no other evidence can appear."""
        topology, domains = self._topology, _rank_holders(self._topology)
        node_ids = {each.members[0] for each in topology.epochs.values() if each.generation and len(each.members) == 1}
        node_ids.update(domains, [topology.controller.node_id] if topology.controller else [])
        evidence: dict[str, str] = {}

        async def fetch_evidence(node: NodeRecord) -> None:
            with suppress(DraftmarkError):
                call = self._rpc_client.call(node.address, ACCEPT_COORDINATOR, self._incarnation, _ACCEPTANCE_TIMEOUT_S)
                evidence[node.node_id] = await call

        tasks = [asyncio.create_task(fetch_evidence(topology.nodes[key])) for key in node_ids & topology.nodes.keys()]
        try:
            for task in asyncio.as_completed(tasks):
                await task
                unverified_ids = [node_id for node_id in domains if evidence.get(node_id, "none") == "none"]
                is_verified = count_domains(domains, unverified_ids) < compute_copy_count(domains)
                if is_verified or "sufficient" in evidence.values():
                    return []
        finally:
            await cancel_tasks(tasks)
        return sorted(domains.keys() - evidence.keys())

    def list_holders(self) -> tuple[str, ...]:
        return tuple(_rank_holders(self._topology))

    async def copy_view(
        self,
        view: bytes,
        revision: int,
        get_unreachable_ids: Callable[[], set[str]] = set,
        witness_ids: Collection[str] = (),
    ) -> set[str]:
        """Store `view`, also on one of `witness_ids`, and the records up to `revision`, on which it depends.

        While too few failure domains are reachable, only the view is stored, in all of them, so that answers continue.
        The result then has the nodes of the other domains.
        """
        holders = _rank_holders(self._topology)
        if _count_reachable_domains(holders, get_unreachable_ids()) >= compute_copy_count(holders):
            await self.wait_for_copies(revision)
        stored = await self._call_nodes(COPY_VIEW, (self._incarnation, view), get_unreachable_ids)
        if all(node_id not in witness_ids for node_id, _ in stored.values()):
            await self._call_witnesses(COPY_VIEW, (self._incarnation, view), witness_ids)
        if len(stored) >= compute_copy_count(holders):
            return set()
        domains = assign_failure_domains(self._topology.nodes.values())
        return {node_id for node_id, domain in domains.items() if domain not in stored}

    async def _call_witnesses(
        self, method: Method[RequestT, ResponseT], request: RequestT, witness_ids: Collection[str]
    ) -> None:
        """Return once one has answered, or all have failed and are retired. One that runs may not know that yet."""
        nodes = filter(None, map(self._topology.nodes.get, witness_ids))
        try:
            await wait_for_first_success(
                self._rpc_client.call(node.address, method, request, _TIMEOUT_S) for node in nodes
            )
        except DraftmarkError as error:
            if node_ids := [node_id for node_id in witness_ids if not is_retired(self._topology, node_id)]:
                message = f"the next view or catalog needs one of {', '.join(node_ids)}; start one, or drain all"
                raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}: {error}") from None

    async def _update_copies(self, min_revision: int) -> None:
        revisions = dict((await self._call_nodes(UPDATE_COPY, (self._incarnation, min_revision))).values())
        self._node_revisions |= revisions
        self._copied_revision = max(self._copied_revision, min(revisions.values(), default=0))

    async def _call_nodes(
        self,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        get_unreachable_ids: Callable[[], set[str]] = set,
    ) -> dict[str, tuple[str, ResponseT]]:
        """Return a node's id and its response by failure domain.

        Call one node more than required, and another after each failure and each _HEDGE_AFTER_S. A node that has
        failed is called once more after all others: by then it has replaced an etcd member that it cannot reach.
        """
        domains, unreachable_ids = _rank_holders(self._topology), get_unreachable_ids()
        copy_count = compute_copy_count(domains)
        unused_nodes = [self._topology.nodes[node_id] for node_id in domains if node_id not in unreachable_ids]
        pending: dict[asyncio.Task[ResponseT], str] = {}
        responses: dict[str, tuple[str, ResponseT]] = {}
        retryable_nodes = {node.node_id: node for node in unused_nodes}
        call_count, deadline_s, reason = copy_count + 1, time.monotonic() + _TIMEOUT_S, "timeout"
        try:
            while len(responses) < min(copy_count, _count_reachable_domains(domains, get_unreachable_ids())):
                while unused_nodes and len(responses) + len(pending) < call_count:
                    if domains[(node := unused_nodes.pop(0)).node_id] not in responses:
                        call = self._rpc_client.call(node.address, method, request, _TIMEOUT_S)
                        pending[asyncio.create_task(call)] = node.node_id
                if not pending or time.monotonic() > deadline_s:
                    message = f"only {len(responses)} of {copy_count} required nodes copied the coordinator's records"
                    raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}: {reason}")
                done, _ = await asyncio.wait(pending, timeout=_HEDGE_AFTER_S, return_when=asyncio.FIRST_COMPLETED)
                call_count += not done
                for task in done:
                    node_id = pending.pop(task)
                    try:
                        responses[domains[node_id]] = node_id, task.result()
                    except DraftmarkError as error:
                        reason = error.message
                        if failed_node := retryable_nodes.pop(node_id, None):
                            unused_nodes.append(failed_node)
        finally:
            await cancel_tasks(pending)
        return responses


class UncopiedChangeError(DraftmarkError):
    """The coordinator has committed a transaction. If that is only a step of a request, report `reason` instead."""

    def __init__(self, reason: DraftmarkError) -> None:
        super().__init__(reason.code, f"the change took effect, but {reason}")
        self.reason = reason


class CopiedCoordinator:
    """A gateway's client. A write, or the read of a key, returns only once it would survive the coordinator's loss.

    Reads wait because the writer may have failed between its commit and the copy. Only VOLATILE_KEYS are exempt.
    CATALOG_VERSION_KEY also waits for a witness of the published view.
    """

    def __init__(self, coordinator: Coordinator, copies: CopyClient) -> None:
        self._coordinator = coordinator
        self._copies = copies

    def __getattr__(self, name: str) -> object:
        return getattr(self._coordinator, name)

    async def read_entry(self, key: str) -> VersionedValue | None:
        entry = await self._coordinator.read_entry(key)
        if entry is not None and key not in VOLATILE_KEYS:
            await self._wait_for_copies([key], entry.revision)
        return entry

    async def commit_transaction(self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]) -> int | None:
        revision = await self._coordinator.commit_transaction(expected, writes)
        if revision is not None and writes.keys() - VOLATILE_KEYS:
            try:
                await self._wait_for_copies(writes, revision)
            except DraftmarkError as error:
                raise UncopiedChangeError(error) from None
        return revision

    async def _wait_for_copies(self, keys: Collection[str], revision: int) -> None:
        await self._copies.wait_for_copies(revision)
        if CATALOG_VERSION_KEY in keys and (view := await self._coordinator.read_entry(VIEW_KEY)):
            await self._copies.wait_for_witness(revision, decode_witness_record(view.value))
