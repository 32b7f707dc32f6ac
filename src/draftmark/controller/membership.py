"""Creates shards as nodes join, and moves replicas off failed, draining and overloaded nodes.

The controller only writes targets (`ShardRecord.replicas`). Each shard's primary carries a move out and publishes the
result in `EpochRecord.members`, so a new controller sees the moves in progress and needs no state of its own.
"""

import asyncio
import itertools
import logging
import time

import msgspec

from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.controller.election import Term
from draftmark.controller.liveness import LivenessMonitor
from draftmark.controller.replica_placement import ReplicaPlanner, compute_shard_count
from draftmark.controller.space_budget import SpaceBudget
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import TICK_KEY, ShardRecord, decode_record, encode_record, get_shard_key
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError
from draftmark.replication.methods import NodeReport
from draftmark.replication.placement_rules import REPLICA_COUNT
from draftmark.replication.survey import Survey, survey_nodes

logger = logging.getLogger(__name__)

_INTERVAL_S = 0.25
_MIN_SURVEY_INTERVAL_S = 5.0
_SURVEY_INTERVAL_S_PER_NODE = 0.05
_MAX_SHARDS_PER_TRANSACTION = 100
_JOIN_QUIET_ROUND_COUNT = 8  # Nodes that join together are placed together.


async def run_membership(context: ProcessContext, term: Term, liveness: LivenessMonitor) -> None:
    membership = _Membership(context, term, liveness)
    await gather_or_cancel([membership.run(), membership.run_surveys()])


def is_move_in_progress(topology: Topology, shard: ShardRecord) -> bool:
    epoch = topology.epochs.get(shard.shard_id)
    return epoch is None or set(epoch.members) != set(shard.replicas)


def _plan_cancellations(topology: Topology, survey: Survey) -> dict[int, tuple[str, ...]]:
    """Return the voters of each shard whose move has a destination that lacks the space for it."""
    targets = {}
    for (shard_id, node_id), status in survey.get_replica_statuses().items():
        if status.lacks_space and (epoch := topology.epochs.get(shard_id)) and epoch.members:
            target = topology.shards[shard_id].replicas
            if node_id in target and node_id not in epoch.members:
                targets[shard_id] = tuple(sorted(epoch.members, key=target[0].__ne__))
    return targets


class _Membership:
    def __init__(self, context: ProcessContext, term: Term, liveness: LivenessMonitor) -> None:
        self._context = context
        self._topology = context.topology
        self._term = term
        self._liveness = liveness
        self._has_changes = True
        self._survey: Survey | None = None  # Until a plan has used it.
        self._reports: dict[str, NodeReport | None] = {}  # Of the last survey.
        self._full_since_s: dict[str, float] = {}  # By node id, while it has the problem disk_full.
        self._stored_bytes = 0  # Of one replica of each shard, at the last survey.
        self._topology.add_listener(self._record_change)

    async def run_surveys(self) -> None:
        while True:
            await self._update_survey()
            await asyncio.sleep(max(_MIN_SURVEY_INTERVAL_S, _SURVEY_INTERVAL_S_PER_NODE * len(self._topology.nodes)))

    async def _update_survey(self) -> None:
        self._survey = survey = await survey_nodes(self._context)
        self._reports, self._stored_bytes = survey.reports, sum(survey.get_shard_bytes().values())
        self._full_since_s = {key: self._full_since_s.get(key, time.monotonic()) for key in survey.list_full_nodes()}
        self._record_change()

    async def run(self) -> None:
        available: set[str] = set()
        evicted: set[str] = set()
        quiet_round_count = 0
        try:
            while True:
                await asyncio.sleep(_INTERVAL_S)
                previous = (available, evicted)
                draining = {node.node_id for node in self._topology.nodes.values() if node.is_draining}
                delay_s = self._topology.settings.replica_replacement_delay_s
                full = {key for key, since_s in self._full_since_s.items() if time.monotonic() - since_s >= delay_s}
                available = (self._liveness.reachable_node_ids & self._topology.nodes.keys()) - draining - full
                evicted = draining | full | self._liveness.list_failed_nodes(delay_s)
                quiet_round_count = 0 if available - previous[0] else quiet_round_count + 1
                self._has_changes |= (available, evicted) != previous
                is_complete = not self._topology.shards and len(available) == self._topology.settings.initial_node_count
                is_quiet = is_complete or quiet_round_count >= _JOIN_QUIET_ROUND_COUNT
                if self._has_changes and self._liveness.has_majority and available and is_quiet:
                    self._has_changes = False
                    try:
                        await self._update_shards(available, evicted)
                    except DraftmarkError as error:
                        logger.warning("updating the shards failed: %s", error)
                        self._has_changes = True
        finally:
            self._topology.remove_listener(self._record_change)
            self._context.unplaced_shard_ids = []

    def _record_change(self) -> None:
        self._has_changes = True

    async def _update_shards(self, available: set[str], evicted: set[str]) -> None:
        topology = self._topology
        if topology.shards and available - self._reports.keys():  # A node that has just joined may lack space too.
            await self._update_survey()
        await topology.refresh()
        if not topology.shards and len(topology.nodes) < topology.settings.initial_node_count:
            return
        replicas = {shard_id: shard.replicas for shard_id, shard in topology.shards.items()}
        removed = {node_id for members in replicas.values() for node_id in members} - topology.nodes.keys()
        space = SpaceBudget(topology.nodes, self._reports, replicas)
        planner = ReplicaPlanner(dict(topology.nodes), replicas, available, evicted | removed, space)
        # Fewer nodes need fewer bytes for their second shards, but a node that stops must not cause new shards.
        active_count = sum(not node.is_draining for node in topology.nodes.values())
        min_bytes = topology.settings.min_rebalance_bytes
        shard_count = min(
            compute_shard_count(node_count, topology.count_hosts(), self._stored_bytes, min_bytes)
            for node_count in (len(available), active_count)
        )
        has_enough_nodes = not replicas or len(available) >= min(REPLICA_COUNT, active_count)
        if shard_count > len(replicas) and has_enough_nodes and (not replicas or planner.has_space_for_shards()):
            # The first placement waits for nodes that have registered and not yet answered, to stay balanced.
            if replicas or len(available | evicted) >= topology.settings.initial_node_count:
                await self._create_shards(planner, shard_count - len(replicas))
        else:
            await self._move_replicas(planner, evicted | removed)

    async def _create_shards(self, planner: ReplicaPlanner, shard_count: int) -> None:
        first_id = max(planner.replicas, default=-1) + 1
        shard_ids = range(first_id, first_id + shard_count)
        await asyncio.to_thread(planner.add_shards, shard_ids)
        while shard_ids:
            batch = shard_ids[:_MAX_SHARDS_PER_TRANSACTION]
            # Rewriting the tick makes the next tick's compare-and-swap fail, so no later tick omits these shards.
            entry = await self._context.coordinator.read_entry(TICK_KEY)
            tick = decode_record(entry.value, int) if entry else 0
            writes = {get_shard_key(key): encode_record(ShardRecord(key, planner.replicas[key], tick)) for key in batch}
            expected = {**dict.fromkeys(writes, 0), TICK_KEY: entry.revision if entry else 0}
            if await self._term.commit_transaction(expected, {**writes, TICK_KEY: encode_record(tick)}) is not None:
                logger.info("created shards %d to %d at tick %d", batch[0], batch[-1], tick)
                shard_ids = shard_ids[len(batch) :]
                continue
            await self._topology.refresh()
            if batch[0] in self._topology.shards:
                return
            await asyncio.sleep(0.05)

    async def _move_replicas(self, planner: ReplicaPlanner, evicted: set[str]) -> None:
        topology, reachable = self._topology, self._liveness.reachable_node_ids
        shards = dict(topology.shards)
        revisions = {shard_id: topology.get_revision(get_shard_key(shard_id)) for shard_id in shards}
        idle_ids, stalled_ids, active_move_count = [], [], 0
        for shard_id, shard in sorted(shards.items()):
            epoch = topology.epochs.get(shard_id)
            voters = epoch.members if epoch and epoch.members else shard.replicas
            if 2 * len(reachable.intersection(voters)) <= len(voters) and epoch and epoch.members:
                continue  # Without a quorum the shard cannot change its membership.
            if not is_move_in_progress(topology, shard):
                idle_ids.append(shard_id)
            elif evicted.intersection(shard.replicas) - set(epoch.members if epoch else ()):
                stalled_ids.append(shard_id)  # The destination of its move is gone.
            else:
                active_move_count += 1
        move_count = max(0, topology.settings.max_concurrent_replica_moves - active_move_count)
        survey, self._survey = self._survey, None
        cancelled = _plan_cancellations(topology, survey) if survey else {}

        def plan_swaps() -> list[int]:
            """Use half of the concurrent moves, or two, so that a repair need not wait for a swap."""
            if survey is None or shards.keys() - (shard_bytes := survey.get_shard_bytes()).keys():
                return []
            settings = topology.settings
            free_bytes = {key: report.disk_free_bytes for key, report in survey.reports.items() if report}
            swaps = planner.plan_swaps(idle_ids, shard_bytes, free_bytes, settings.min_rebalance_bytes)
            max_move_count = min(max(2, settings.max_concurrent_replica_moves // 2), _MAX_SHARDS_PER_TRANSACTION)
            return list(itertools.chain(*itertools.islice(swaps, max(0, max_move_count - active_move_count) // 2)))

        def plan_changes() -> list[int]:
            moves = itertools.chain(
                planner.plan_repairs(stalled_ids + idle_ids),
                planner.plan_space_repairs(idle_ids),
                planner.plan_rebalancing(idle_ids),
            )
            shard_ids = list(itertools.islice(moves, min(move_count, _MAX_SHARDS_PER_TRANSACTION)))
            primaries = itertools.islice(planner.plan_primaries(idle_ids), _MAX_SHARDS_PER_TRANSACTION)
            return shard_ids or list(primaries) or plan_swaps()

        planner.replicas |= cancelled
        changed_ids = list(cancelled)[:_MAX_SHARDS_PER_TRANSACTION] or await asyncio.to_thread(plan_changes)
        if not changed_ids:
            self._context.unplaced_shard_ids = planner.unplaced_shard_ids
            return
        expected = {get_shard_key(key): revisions[key] for key in changed_ids}
        writes = {
            get_shard_key(key): encode_record(msgspec.structs.replace(shards[key], replicas=planner.replicas[key]))
            for key in changed_ids
        }
        if await self._term.commit_transaction(expected, writes) is not None:
            for key in changed_ids:
                logger.info("moving shard %d from %s to %s", key, shards[key].replicas, planner.replicas[key])
