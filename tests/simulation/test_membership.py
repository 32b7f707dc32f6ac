"""Replicas join as learners, vote once caught up, and delete their data after they leave."""

import pytest

from tests.simulation.cluster import Cluster
from tests.simulation.scenario import Scenario


@pytest.mark.parametrize(
    ("initial", "target"), [("a", "ab"), ("a", "abc"), ("abc", "abd"), ("abc", "dbc"), ("abc", "de"), ("abc", "e")]
)
def test_voters_converge_to_the_target_while_writes_continue(initial, target):
    scenario = Scenario(tuple(initial))
    scenario.set_target(tuple(target))
    for _ in range(200):
        assert scenario.measure_write_outage_s() < 0.2
        scenario.scheduler.run_for(0.05)
    scenario.heal_and_verify()
    assert set(scenario.record.members) == set(target)
    assert all(node.disk.checkpoint is None for node_id, node in scenario.nodes.items() if node_id not in target)


def test_learner_does_not_vote_before_it_has_caught_up():
    scenario = Scenario()
    scenario.drop_appends("d")
    scenario.conditions.checkpoint_probability = 0
    scenario.set_target(("a", "b", "d"))
    scenario.scheduler.run_for(20)
    assert scenario.write_piece()
    assert set(scenario.record.members) == {"a", "b", "c"}
    scenario.heal_and_verify()


@pytest.mark.parametrize("dead_node_id", "ab")
@pytest.mark.parametrize("initial", ["ab", "abc"])
def test_dead_voter_is_replaced(initial, dead_node_id):
    scenario = Scenario(tuple(initial))
    scenario.nodes[dead_node_id].crash()
    scenario.set_target(tuple(initial.replace(dead_node_id, "d")))
    scenario.wait_for_convergence()
    scenario.heal_and_verify()


def test_learner_that_dies_during_the_change_does_not_block_writes():
    scenario = Scenario(("a",))
    scenario.set_target(("a", "b"))
    scenario.scheduler.run_until(lambda: scenario.nodes["b"].is_trusted, 5, step_s=0.001)
    scenario.is_coordinator_up = False
    scenario.scheduler.run_for(1)
    scenario.nodes["b"].crash()
    assert not scenario.write_piece(timeout_s=4)
    scenario.is_coordinator_up = True
    assert scenario.measure_write_outage_s() < 1
    assert scenario.record.members == ("a",)
    scenario.heal_and_verify()


def test_new_shard_starts_with_a_majority_of_its_replicas():
    cluster = Cluster(seed=0)
    cluster.nodes["a"].crash()
    assert cluster.scheduler.run_until(lambda: cluster.record.members, 3)


def test_replica_behind_the_log_catches_up_from_a_snapshot():
    scenario = Scenario()
    scenario.nodes["c"].crash()
    scenario.conditions.checkpoint_probability = scenario.conditions.full_wal_probability = 1
    for _ in range(20):
        assert scenario.write_piece()
    scenario.scheduler.run_for(2)
    log = scenario.nodes["a"].replica.state.log
    assert log.base == log.last
    scenario.heal_and_verify()
    assert scenario.history.event_counts["snapshot installations"] == 1


def test_briefly_absent_replica_catches_up_from_the_log():
    scenario = Scenario()
    scenario.scheduler.run_for(1)
    scenario.nodes["a"].crash()
    scenario.conditions.checkpoint_probability = 1
    for _ in range(20):
        scenario.measure_write_outage_s()
    scenario.scheduler.run_for(2)
    scenario.heal_and_verify()
    assert scenario.history.event_counts["snapshot installations"] == 0
