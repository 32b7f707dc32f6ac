"""When a primary is replaced, when it is not, and how long writes stop. Times are simulated."""

from itertools import permutations

import pytest

from draftmark.gateway.silence_monitor import CHECK_INTERVAL_S, SILENT_CHECK_COUNT
from draftmark.replication import settings
from tests.simulation.scenario import Scenario

PRIMARY_FAULTS = {
    "crash": (lambda scenario: scenario.nodes["a"].crash(), 3.0),
    "restart": (lambda scenario: scenario.restart_node("a"), 3.0),
    "pause": (lambda scenario: setattr(scenario.nodes["a"], "paused_until_s", scenario.scheduler.now_s + 20), 3.0),
    "partition": (lambda scenario: scenario.isolate_node("a"), 3.0),
    "cannot send": (lambda scenario: scenario.isolate_node("a", can_receive=True), 3.0),
    "cannot receive": (lambda scenario: scenario.isolate_node("a", can_send=True), 4.5),
}


@pytest.mark.parametrize("fault_name", PRIMARY_FAULTS)
@pytest.mark.parametrize("seed", range(3))
def test_failover_does_not_wait_for_the_failed_primary(fault_name, seed):
    inject_fault, limit_s = PRIMARY_FAULTS[fault_name]
    scenario = Scenario(seed=seed)
    inject_fault(scenario)
    assert scenario.measure_write_outage_s() <= limit_s
    scenario.heal_and_verify()


@pytest.mark.parametrize("direction", [{}, {"can_send": True}, {"can_receive": True}])
@pytest.mark.parametrize("target", [("a", "b"), ("a", "b", "c")])
def test_isolated_follower_does_not_depose_the_primary(direction, target):
    scenario = Scenario(target)
    epoch = scenario.record.epoch
    scenario.isolate_node("b", **direction)
    scenario.scheduler.run_for(20)
    assert scenario.write_piece() == (len(target) == 3)
    assert scenario.record.epoch == epoch
    scenario.heal_and_verify()


def test_follower_cut_off_from_the_primary_alone_does_not_depose_it():
    scenario = Scenario()
    epoch = scenario.record.epoch
    scenario.blocked_links |= {("a", "b"), ("b", "a")}
    scenario.scheduler.run_for(20)
    scenario.heal_and_verify()
    assert scenario.record.epoch == epoch


@pytest.mark.parametrize("phase_index", range(8))
@pytest.mark.parametrize("lagging_node_id", "bc")
def test_silence_report_shortens_the_failover(phase_index, lagging_node_id):
    scenario = Scenario(seed=phase_index)
    scenario.scheduler.run_for(settings.HEARTBEAT_INTERVAL_S * phase_index / 8)
    scenario.drop_appends(lagging_node_id)
    assert scenario.write_piece()
    scenario.scheduler.run_for(0.01)
    scenario.drop_appends()
    epoch = scenario.record.epoch
    scenario.nodes["a"].paused_until_s = scenario.scheduler.now_s + 20
    scenario.report_silence("a", (SILENT_CHECK_COUNT + 2) * CHECK_INTERVAL_S, 2)
    assert scenario.measure_write_outage_s() <= 1.5
    scenario.scheduler.run_for(5)
    assert scenario.record.epoch == epoch + 1
    scenario.heal_and_verify()


@pytest.mark.parametrize("blocked_links", [set(), {("a", "b"), ("b", "a")}])
@pytest.mark.parametrize("seed", range(3))
def test_false_silence_report_causes_no_election(blocked_links, seed):
    scenario = Scenario(seed=seed)
    epoch = scenario.record.epoch
    scenario.blocked_links |= blocked_links
    scenario.report_silence("a", 0, 30)
    scenario.scheduler.run_for(30)
    scenario.heal_and_verify()
    assert scenario.record.epoch == epoch


def test_silence_report_expires():
    scenario = Scenario()
    epoch = scenario.record.epoch
    scenario.report_silence("a", 0, 1)
    scenario.scheduler.run_for(3)
    scenario.nodes["a"].paused_until_s = scenario.scheduler.now_s + 1.3
    scenario.scheduler.run_for(5)
    assert scenario.record.epoch == epoch


def test_pause_of_every_node_causes_no_election():
    scenario = Scenario()
    epoch = scenario.record.epoch
    for node in scenario.nodes.values():
        node.paused_until_s = scenario.scheduler.now_s + 60
    scenario.scheduler.run_for(70)
    assert scenario.write_piece()
    assert scenario.record.epoch == epoch


def test_writes_continue_without_the_coordinator():
    scenario = Scenario()
    epoch = scenario.record.epoch
    scenario.is_coordinator_up = False
    for _ in range(60):
        assert scenario.write_piece()
        scenario.scheduler.run_for(1)
    scenario.heal_and_verify()
    assert scenario.record.epoch == epoch


def test_primary_that_returns_during_a_coordinator_outage_keeps_its_epoch():
    scenario = Scenario()
    epoch = scenario.record.epoch
    scenario.is_coordinator_up = False
    scenario.nodes["a"].paused_until_s = scenario.scheduler.now_s + 10
    assert scenario.measure_write_outage_s() < 11
    scenario.scheduler.run_for(1)
    scenario.heal_and_verify()
    assert scenario.record.epoch == epoch


def measure_longest_outage_s(scenario: Scenario, duration_s: float) -> float:
    end_s = scenario.scheduler.now_s + duration_s
    outages_s = []
    while scenario.scheduler.now_s < end_s:
        outages_s.append(scenario.measure_write_outage_s())
        scenario.scheduler.run_for(0.02)
    return max(outages_s)


def test_primary_with_a_stalled_disk_hands_over_while_writes_continue(monkeypatch):
    monkeypatch.setattr(settings, "MAX_BACKLOG_BYTES", 1 << 30)
    scenario = Scenario()
    scenario.nodes["a"].disk_stalled_until_s = scenario.scheduler.now_s + 30
    assert measure_longest_outage_s(scenario, 5) < 0.2
    assert scenario.record.primary == "b"
    scenario.heal_and_verify()


def test_primary_with_a_stalled_store_hands_over_until_it_recovers():
    scenario = Scenario()
    scenario.nodes["a"].store_stalled_until_s = scenario.scheduler.now_s + 30
    assert scenario.measure_write_outage_s() < 4
    assert measure_longest_outage_s(scenario, 20) < 0.2
    scenario.heal_and_verify()


@pytest.mark.parametrize("link", list(permutations("abc", 2)), ids="".join)
@pytest.mark.parametrize("is_one_way", [False, True])
def test_single_cut_link_delays_no_write_and_causes_no_election(link, is_one_way):
    scenario = Scenario()
    epoch = scenario.record.epoch
    scenario.blocked_links |= {link} if is_one_way else {link, link[::-1]}
    assert measure_longest_outage_s(scenario, 10) < 0.1
    scenario.heal_and_verify()
    assert scenario.record.epoch == epoch


@pytest.mark.parametrize(("slow_node_id", "expected_primary"), [("a", "b"), ("b", "a"), ("c", "a")])
@pytest.mark.parametrize("seed", range(2))
def test_slow_disk_causes_at_most_one_handover(slow_node_id, expected_primary, seed):
    scenario = Scenario(seed=seed)
    epoch = scenario.record.epoch
    scenario.nodes[slow_node_id].disk_slow_until_s = scenario.scheduler.now_s + 120
    assert measure_longest_outage_s(scenario, 120) < 0.2
    assert (scenario.record.primary, scenario.record.epoch) == (expected_primary, epoch + (expected_primary != "a"))
    scenario.heal_and_verify()


@pytest.mark.parametrize("later_slow_ids", ["b", "c", "bc"])
def test_cpu_pressure_on_several_replicas_moves_no_role(later_slow_ids):
    scenario = Scenario()
    epoch = scenario.record.epoch
    for node_ids, duration_s in (("a", 2), (later_slow_ids, 30)):
        for node_id in node_ids:
            scenario.nodes[node_id].cpu_delay_s = 0.5
        scenario.scheduler.run_for(duration_s)
    assert scenario.record.epoch == epoch
    scenario.heal_and_verify()


@pytest.mark.parametrize(("starved_ids", "min_outage_s", "max_outage_s"), [("b", 0, 3.5), ("abc", 5, 7.5)])
def test_only_starved_followers_wait_longer_for_their_primary(starved_ids, min_outage_s, max_outage_s):
    scenario = Scenario()
    for node_id in starved_ids:
        scenario.nodes[node_id].cpu_delay_s = 0.5
    scenario.scheduler.run_for(2)
    scenario.nodes["a"].crash()
    assert min_outage_s < scenario.measure_write_outage_s() <= max_outage_s
    for node in scenario.nodes.values():
        node.cpu_delay_s = 0
    scenario.heal_and_verify()


def test_slow_follower_delays_no_write():
    scenario = Scenario()
    scenario.nodes["b"].disk_stalled_until_s = scenario.scheduler.now_s + 30
    assert measure_longest_outage_s(scenario, 5) < 0.1
    assert not scenario.nodes["a"].replica.primary.is_fully_replicated
    scenario.heal_and_verify()


def test_primary_returns_to_the_preferred_replica_while_writes_continue():
    scenario = Scenario()
    scenario.nodes["a"].crash()
    scenario.wait_for_primary("b", "c")
    scenario.nodes["a"].start()
    assert measure_longest_outage_s(scenario, 10) < 0.2
    assert scenario.record.primary == "a"
    scenario.heal_and_verify()


def test_backlog_is_bounded_while_no_follower_can_fsync():
    scenario = Scenario()
    for node_id in "bc":
        scenario.nodes[node_id].disk_stalled_until_s = scenario.scheduler.now_s + 20
    for _ in range(1000):
        assert not scenario.write_piece(timeout_s=0.005)
    state = scenario.nodes["a"].replica.state
    assert scenario.history.event_counts["refusals: overloaded"] > 0
    assert state.log.count_bytes(state.commit_index, state.log.last_index) < 2.1 * settings.MAX_BACKLOG_BYTES
    follower_log = scenario.nodes["b"].replica.state.log
    assert follower_log.count_bytes(follower_log.durable_index, follower_log.last_index) < 41 << 20
    scenario.heal_and_verify()
