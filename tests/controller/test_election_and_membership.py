"""The election and the membership loop, on real RPC and an in-memory coordinator."""

import asyncio
from contextlib import AsyncExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest

from draftmark.cluster import admin
from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.controller import election, handover, membership
from draftmark.controller.election import CANDIDATE_COUNT, run_controller_election, select_candidates
from draftmark.controller.liveness import LivenessMonitor
from draftmark.controller.membership import is_move_in_progress
from draftmark.coordinator import records
from draftmark.coordinator.context import PING_NODE, open_context, ping_node, register_node
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import ClusterSettings, EpochRecord, NodeRecord, encode_record
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import silence_monitor
from draftmark.process.config import CoordinatorConfig, NodeConfig
from draftmark.rpc import Empty
from draftmark.storage.model_transfer import SuspectNodes
from tests.waiting import wait_until


async def run_membership(context, term):
    liveness = LivenessMonitor(context, SuspectNodes())
    await gather_or_cancel([liveness.run(), membership.run_membership(context, term, liveness)])


class FaultyLink:
    """One node's view of the coordinator, which can be cut off."""

    def __init__(self, coordinator):
        self.is_cut_off = False
        self.watch_prefix = coordinator.watch_prefix
        self._coordinator = coordinator

    def __getattr__(self, name):
        if self.is_cut_off:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "cut off")
        return getattr(self._coordinator, name)


class Fleet(AsyncExitStack):
    def __init__(self, nodes_per_host=1, **settings):
        super().__init__()
        self.nodes_per_host = nodes_per_host
        self.coordinator = MemoryCoordinator()
        self.settings = ClusterSettings(**{"controller_timeout_s": 0.3} | settings)
        self.contexts = {}
        self.elections = {}
        self.monitors = {}
        self.slow_disk_ids = set()
        self.terms = {}  # By node id, while its controller runs.

    @property
    def topology(self):
        return self.contexts["node-0"].topology

    async def add_nodes(self, node_count, run_controller=None):
        await self.coordinator.commit_transaction(
            {records.SETTINGS_KEY: 0}, {records.SETTINGS_KEY: encode_record(self.settings)}
        )
        for index in range(len(self.contexts), len(self.contexts) + node_count):
            config = NodeConfig(
                node_id=f"node-{index}",
                host_id=f"host-{index // self.nodes_per_host}",
                data_directory=Path(),
                coordinator=CoordinatorConfig("embedded", ()),
                secret="secret",
            )
            context = await self.enter_async_context(open_context(config, FaultyLink(self.coordinator)))
            self.contexts[config.node_id] = context
            await register_node(context)
            self.start_election(context, run_controller)

    def start_election(self, context, run_controller):
        async def run(term):
            self.terms[context.config.node_id] = term
            try:
                await (run_controller(context, term) if run_controller else asyncio.Future())
            finally:
                del self.terms[context.config.node_id]

        node_id = context.config.node_id
        monitor = self.monitors[node_id] = handover.HandoverMonitor(context, lambda: node_id in self.slow_disk_ids)
        election = run_controller_election(context, run, lambda: monitor.find_problem() is None)
        task = self.elections[node_id] = asyncio.create_task(election)
        self.callback(task.cancel)

    async def monitor_term(self, context, term):
        liveness = LivenessMonitor(context, SuspectNodes())
        await gather_or_cancel([liveness.run(), self.monitors[context.config.node_id].monitor_term(liveness)])

    async def expect_one_handover(self, inject_fault):
        """Return the successor of the controller to whose node id `inject_fault` is applied."""
        await self.add_nodes(4, self.monitor_term)
        await wait_until(lambda: self.terms)
        (node_id,) = self.terms
        await inject_fault(node_id)
        await wait_until(lambda: self.terms and node_id not in self.terms)
        terms = dict(self.terms)
        await asyncio.sleep(1)
        assert self.terms == terms
        return next(iter(terms))

    async def complete_moves(self):
        """Do what the shards' primaries would."""
        writes = {
            records.get_epoch_key(key): encode_record(EpochRecord(key, 1, shard.replicas[0], shard.replicas))
            for key, shard in self.topology.shards.items()
        }
        await self.coordinator.commit_transaction({}, writes)
        await self.topology.refresh()

    def count_moves(self):
        return sum(is_move_in_progress(self.topology, shard) for shard in self.topology.shards.values())

    async def start_with_shards(self, node_count):
        await self.add_nodes(node_count, run_membership)
        await wait_until(lambda: len(self.topology.shards) == node_count)
        await self.complete_moves()


@pytest.fixture(autouse=True)
def shorten_handover_intervals(monkeypatch):
    monkeypatch.setattr(handover, "CHECK_INTERVAL_S", 0.05)
    monkeypatch.setattr(handover, "COMPARISON_INTERVAL_S", 0.05)


def run_with_fleet(**settings):
    def decorate(test):
        async def run_in_fleet():
            async with Fleet(**settings) as fleet:
                await test(fleet)

        def run_test():
            asyncio.run(run_in_fleet())

        return run_test

    return decorate


@run_with_fleet()
async def test_cut_off_controller_is_replaced_and_fenced(fleet):
    await fleet.add_nodes(3)
    await wait_until(lambda: fleet.terms)
    ((old_node_id, old_term),) = fleet.terms.items()
    assert await old_term.commit_transaction({}, {"key": b"old"})
    fleet.contexts[old_node_id].coordinator.is_cut_off = True
    await wait_until(lambda: len(fleet.terms) == 2)
    assert [term.silent_node_id for term in fleet.terms.values()] == ["", old_node_id]
    fleet.contexts[old_node_id].coordinator.is_cut_off = False
    assert await old_term.commit_transaction({}, {"key": b"deposed"}) is None
    await wait_until(lambda: old_node_id not in fleet.terms)
    assert (await fleet.coordinator.read_entry("key")).value == b"old"


async def report_until_takeover(fleet, node_id):
    while len(fleet.terms) == 1:
        for context in fleet.contexts.values():
            await context.silent_nodes.record_report((node_id,))
        await asyncio.sleep(0.05)


@run_with_fleet(controller_timeout_s=60)
async def test_silence_report_shortens_the_controller_timeout(fleet):
    await fleet.add_nodes(3)
    await wait_until(lambda: fleet.terms)
    (node_id,) = fleet.terms
    fleet.contexts[node_id].rpc_server.unregister(PING_NODE)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(election, "_EARLY_TIMEOUT_SHARE", 0.005)
        await asyncio.wait_for(report_until_takeover(fleet, node_id), 30)
    assert [term.silent_node_id for term in fleet.terms.values()] == ["", node_id]


@run_with_fleet(controller_timeout_s=60)
async def test_false_report_suspends_the_shorter_controller_timeout(fleet):
    await fleet.add_nodes(3)
    await wait_until(lambda: fleet.terms)
    (node_id,) = fleet.terms
    for context in fleet.contexts.values():
        await context.topology.refresh()
        await context.silent_nodes.record_report((node_id,))
        for _ in range(2):  # The second follows the candidate's own ping on their connection.
            assert await ping_node(context.rpc_client, context.topology.nodes[node_id], 30)
    fleet.contexts[node_id].rpc_server.unregister(PING_NODE)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(election, "_EARLY_TIMEOUT_SHARE", 0.005)
        fleet.callback((reporting := asyncio.create_task(report_until_takeover(fleet, node_id))).cancel)
        await asyncio.wait([reporting], timeout=2.5)
        assert list(fleet.terms) == [node_id]
        patch.setattr(election, "_FALSE_REPORT_PENALTY_S", 0)
        await asyncio.wait_for(reporting, 30)


@run_with_fleet(controller_timeout_s=60)
async def test_only_a_silent_minority_is_reported_and_only_while_a_query_waits(fleet):
    await fleet.add_nodes(3)
    await wait_until(lambda: len(fleet.topology.nodes) == 3)
    context, reported_ids, outdated_tick = fleet.contexts["node-0"], set(), None
    fleet.contexts["node-1"].silent_nodes.add_listener(reported_ids.add)

    async def ignore_ping(_):
        await asyncio.Future()

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(silence_monitor, "CHECK_INTERVAL_S", 0.02)
        patch.setattr(silence_monitor, "_PING_TIMEOUT_S", 0.5)
        fleet.callback(asyncio.create_task(silence_monitor.SilenceMonitor(context, lambda: outdated_tick).run()).cancel)
        fleet.contexts["node-2"].rpc_server.register(PING_NODE, ignore_ping)
        await asyncio.sleep(0.4)
        outdated_tick = 1
        context.rpc_server.register(PING_NODE, ignore_ping)
        await asyncio.sleep(0.4)
        assert not reported_ids
        await register_node(context)
        await wait_until(lambda: reported_ids)
    assert reported_ids == {"node-2"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a report needs most pings answered within one check")
@run_with_fleet(controller_timeout_s=60)
async def test_paused_node_is_reported_while_the_other_nodes_answer_slowly(fleet):
    """Without a report, a query waits for the ordinary timeouts, which exceed the 2 s that a pause may add."""
    await fleet.add_nodes(3)
    context, reported_ids, responses = fleet.contexts["node-0"], set(), []
    await context.topology.refresh()
    context.silent_nodes.add_listener(reported_ids.add)

    async def answer_after_next_ping(_, node, __):
        """One of the two live nodes always has a pending ping, and neither has one for over two checks."""
        response = asyncio.Future()
        if node.node_id != "node-2":
            if responses:
                responses[-1].set_result(True)
            responses.append(response)
        return await response

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(silence_monitor, "CHECK_INTERVAL_S", 0.01)
        patch.setattr(silence_monitor, "ping_node", answer_after_next_ping)
        fleet.callback(asyncio.create_task(silence_monitor.SilenceMonitor(context, lambda: 1).run()).cancel)
        await wait_until(lambda: len(responses) > 4 * silence_monitor.SILENT_CHECK_COUNT)
    assert reported_ids == {"node-2"}


@run_with_fleet(controller_timeout_s=60)
async def test_large_cluster_reports_an_awaited_primary_to_its_followers_without_pinging_every_node(fleet):
    await fleet.add_nodes(70)
    await wait_until(lambda: fleet.terms and len(fleet.topology.nodes) == 70)
    members = tuple(sorted(fleet.contexts)[index] for index in (61, 62, 64))
    epoch = encode_record(EpochRecord(0, 1, members[0], members))
    await fleet.coordinator.commit_transaction({}, {records.get_epoch_key(0): epoch})
    primary, *followers = (fleet.contexts[node_id] for node_id in members)
    controller, observer = fleet.contexts[next(iter(fleet.terms))], fleet.contexts["node-50"]

    async def ignore_ping(_):
        await asyncio.Future()

    primary.rpc_server.register(PING_NODE, ignore_ping)
    monitor = silence_monitor.SilenceMonitor(observer, lambda: 1)
    await observer.topology.refresh()
    assert monitor._select_watched_nodes().isdisjoint(members)
    for coroutine in (monitor.run(), controller.rpc_client.call(primary.address, PING_NODE, Empty(), 600)):
        fleet.callback(asyncio.create_task(coroutine).cancel)
    await wait_until(lambda: all(members[0] in follower.silent_nodes for follower in followers))
    assert len(observer.rpc_client._connections) < 60


@run_with_fleet(controller_timeout_s=1.0)
async def test_coordinator_outage_does_not_change_the_controller(fleet):
    await fleet.add_nodes(3)
    await wait_until(lambda: fleet.terms)
    terms = dict(fleet.terms)
    for is_cut_off in (True, False):
        for context in fleet.contexts.values():
            context.coordinator.is_cut_off = is_cut_off
        await asyncio.sleep(1.5)
    assert fleet.terms == terms


@run_with_fleet()
async def test_another_node_takes_over_when_every_candidate_is_down(fleet):
    await fleet.add_nodes(CANDIDATE_COUNT + 2)
    await wait_until(lambda: fleet.terms and len(fleet.topology.nodes) == CANDIDATE_COUNT + 2)
    candidates = select_candidates(fleet.topology)
    assert len(candidates) == CANDIDATE_COUNT
    for node_id in candidates:
        fleet.contexts[node_id].coordinator.is_cut_off = True
    await wait_until(lambda: fleet.terms.keys() - candidates)


def test_candidates_are_on_distinct_hosts_in_every_zone():
    hosts = [(f"{zone}{index}", zone) for zone in "abc" for index in range(CANDIDATE_COUNT)]
    nodes = [NodeRecord(f"{host}-{index}", host, "", zone=zone) for host, zone in hosts for index in range(2)]
    topology = SimpleNamespace(nodes={node.node_id: node for node in nodes})
    assert select_candidates(topology) == {"a0-0", "b0-0", "c0-0", "a1-0", "b1-0"}


@run_with_fleet()
async def test_failed_controller_starts_a_new_term(fleet):
    revisions = []

    async def fail(context, term):
        revisions.append(term.revision)
        raise RuntimeError("planted failure")

    await fleet.add_nodes(1, fail)
    await wait_until(lambda: len(revisions) >= 2)
    assert revisions[0] < revisions[1]


@run_with_fleet(initial_node_count=3)
async def test_new_shard_starts_at_the_issued_tick_and_invalidates_it(fleet):
    await fleet.add_nodes(2, run_membership)
    await asyncio.sleep(2.5)
    assert not fleet.topology.shards
    tick_revision = await fleet.coordinator.commit_transaction({}, {records.TICK_KEY: b"77"})
    await fleet.add_nodes(1, run_membership)
    await wait_until(lambda: len(fleet.topology.shards) == 3)
    assert {(shard.created_tick, len(shard.replicas)) for shard in fleet.topology.shards.values()} == {(77, 3)}
    tick = await fleet.coordinator.read_entry(records.TICK_KEY)
    assert tick.value == b"77" and tick.revision > tick_revision


@run_with_fleet(initial_node_count=5, replica_replacement_delay_s=0.5, max_concurrent_replica_moves=1)
async def test_replicas_of_a_failed_node_are_replaced_one_move_at_a_time(fleet):
    await fleet.start_with_shards(5)
    fleet.contexts["node-4"].rpc_server.unregister(PING_NODE)
    for remaining_count in (2, 1, 0):
        await wait_until(fleet.count_moves)
        await asyncio.sleep(0.6)
        assert fleet.count_moves() == 1
        await fleet.complete_moves()
        assert admin.count_replicas(fleet.topology)["node-4"] == remaining_count


@run_with_fleet(initial_node_count=8, replica_replacement_delay_s=0.1, controller_timeout_s=60)
async def test_controller_that_reaches_no_majority_moves_nothing(fleet):
    await fleet.start_with_shards(8)
    shards = dict(fleet.topology.shards)
    for index in range(4, 8):
        fleet.contexts[f"node-{index}"].rpc_server.unregister(PING_NODE)
    await asyncio.sleep(3)
    assert fleet.topology.shards == shards


@run_with_fleet(initial_node_count=3, controller_timeout_s=6)
async def test_controller_that_reaches_only_the_coordinator_resigns(fleet):
    await fleet.start_with_shards(3)
    for node_id in fleet.contexts.keys() - fleet.terms.keys():
        fleet.contexts[node_id].rpc_server.unregister(PING_NODE)
    (isolated_node_id,) = fleet.terms
    await wait_until(lambda: fleet.terms.keys() - {isolated_node_id})
    assert isolated_node_id not in fleet.terms


@run_with_fleet(nodes_per_host=2, initial_node_count=6, controller_timeout_s=6)
async def test_controller_that_reaches_only_its_own_host_resigns(fleet):
    await fleet.start_with_shards(6)
    ((node_id, term),) = fleet.terms.items()
    for context in fleet.contexts.values():
        if context.config.host_id != fleet.contexts[node_id].config.host_id:
            context.rpc_server.unregister(PING_NODE)
    await wait_until(lambda: fleet.terms.get(node_id) is not term)
    await wait_until(lambda: fleet.terms)
    assert await term.commit_transaction({}, {"key": b"value"}) is None


@run_with_fleet(controller_timeout_s=3)
async def test_controller_with_a_cut_link_hands_over_once_to_a_node_at_neither_end(fleet):
    end_ids = []

    def block_calls(source_id, target_id):
        client = fleet.contexts[source_id].rpc_client
        call = client.call

        async def call_unless_cut(address, *arguments):
            if address == fleet.contexts[target_id].address:
                raise DraftmarkError(ErrorCode.UNAVAILABLE, "injected cut")
            return await call(address, *arguments)

        client.call = call_unless_cut

    async def cut_link(node_id):
        end_ids.extend([node_id, min(fleet.contexts.keys() - {node_id})])
        block_calls(*end_ids)
        block_calls(*reversed(end_ids))

    assert await fleet.expect_one_handover(cut_link) not in end_ids


@run_with_fleet(controller_timeout_s=3)
async def test_controller_keeps_its_role_when_no_node_is_fitter(fleet):
    await fleet.add_nodes(4, fleet.monitor_term)
    await wait_until(lambda: fleet.terms)
    terms = dict(fleet.terms)
    fleet.contexts[max(fleet.contexts.keys() - terms.keys())].rpc_server.unregister(PING_NODE)
    fleet.slow_disk_ids.update(fleet.contexts)
    await asyncio.sleep(2)
    assert fleet.terms == terms


@run_with_fleet(controller_timeout_s=3)
async def test_controller_with_a_slow_disk_hands_over_once(fleet):
    async def slow_down_disk(node_id):
        fleet.slow_disk_ids.add(node_id)

    await fleet.expect_one_handover(slow_down_disk)


@run_with_fleet(controller_timeout_s=3)
async def test_removed_controller_resigns_although_its_process_runs(fleet):
    await fleet.expect_one_handover(
        lambda node_id: fleet.coordinator.commit_transaction({}, {records.get_node_key(node_id): None})
    )


@run_with_fleet(controller_timeout_s=3)
async def test_stalled_controller_hands_over_but_the_role_does_not_circulate(fleet):
    node_ids = []

    async def publish_nothing(context, term):
        node_ids.append(context.config.node_id)
        await fleet.monitor_term(context, term)

    shard = records.ShardRecord(0, ("node-0",))
    await fleet.coordinator.commit_transaction({}, {records.get_shard_key(0): encode_record(shard)})
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(handover, "STALL_TIMEOUT_S", 0.2)
        await fleet.add_nodes(3, publish_nothing)
        await wait_until(lambda: len(node_ids) >= 3)
        await asyncio.sleep(1.5)
    assert sorted(node_ids) == sorted(fleet.contexts)


@run_with_fleet(initial_node_count=4)
async def test_drain_empties_a_node_and_keeps_three_nodes(fleet):
    await fleet.start_with_shards(4)
    context, progress = fleet.contexts["node-0"], []
    drain = asyncio.create_task(admin.drain_node(context, "node-3", progress.append))
    await wait_until(fleet.count_moves)
    with pytest.raises(DraftmarkError, match="still holds 3 replicas"):
        await admin.unregister_node(context, "node-3")
    await fleet.complete_moves()
    await asyncio.wait_for(drain, 30)
    assert (progress[0], progress[-1]) == (3, 0)
    with pytest.raises(DraftmarkError, match="add a node first"):
        await admin.set_draining(context, "node-2", True)


def test_only_the_candidates_of_a_large_cluster_stay_connected_to_every_node(monkeypatch):
    monkeypatch.setattr(election, "MAX_COLD_NODE_COUNT", 6)
    monkeypatch.setattr(election, "_STANDBY_ROUND_COUNT", 2)

    async def run():
        async with Fleet(controller_timeout_s=60) as fleet:
            await fleet.add_nodes(7)
            connections = {node_id: context.rpc_client._connections for node_id, context in fleet.contexts.items()}
            standby_ids = select_candidates(fleet.topology) - fleet.terms.keys()
            await wait_until(lambda: all(len(connections[node_id]) == 7 for node_id in standby_ids))
            assert len(standby_ids) == CANDIDATE_COUNT - 1 and not connections["node-6"]

    asyncio.run(run())


@run_with_fleet(initial_node_count=3, min_rebalance_bytes=1000)
async def test_stopped_node_causes_no_new_shard(fleet):
    survey_count = 0

    def get_shard_bytes(_):
        nonlocal survey_count
        survey_count += 1
        return {0: 2500}  # Enough for the second shards of two nodes, but not of three.

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(membership, "_MIN_SURVEY_INTERVAL_S", 0.25)
        patch.setattr(membership.Survey, "get_shard_bytes", get_shard_bytes)
        await fleet.start_with_shards(3)
        fleet.elections["node-2"].cancel()
        await fleet.contexts["node-2"].rpc_server.close()
        survey_count = 0
        await wait_until(lambda: survey_count > 30)
    assert len(fleet.topology.shards) == 3


@run_with_fleet()
async def test_concurrent_drains_leave_three_nodes(fleet):
    await fleet.add_nodes(4)
    for context in fleet.contexts.values():
        await context.topology.refresh()
    await fleet.contexts["node-1"].topology.close()  # It does not see the first drain.
    await admin.set_draining(fleet.contexts["node-0"], "node-0", True)
    with pytest.raises(DraftmarkError, match="leaves 2 nodes"):
        await admin.set_draining(fleet.contexts["node-1"], "node-1", True)


@run_with_fleet(controller_timeout_s=3000)
async def test_lowered_controller_timeout_applies_at_once(fleet):
    await fleet.add_nodes(3)
    await wait_until(lambda: fleet.terms)
    (node_id,) = fleet.terms
    await asyncio.sleep(0.1)
    await admin.update_settings(fleet.contexts[node_id], {"controller_timeout_s": 0.3})
    fleet.contexts[node_id].coordinator.is_cut_off = True
    await wait_until(lambda: fleet.terms.keys() - {node_id})
