"""The known ways in which a replicated log loses acknowledged entries, one scenario each."""

import pytest

from draftmark.replication import settings
from draftmark.replication.messages import Append, Heartbeat
from tests.simulation.history import InvariantError
from tests.simulation.planted_bugs import commit_earlier_epoch_by_counting, let_old_disk_vote, skip_fencing
from tests.simulation.scenario import Scenario
from tests.simulation.storage import Disk

DISK_FAULTS = {
    "old": lambda disk, backup: backup,
    "empty": lambda disk, backup: Disk(),
    "corrupt": lambda disk, backup: Disk(backup.wal, backup.checkpoint, is_intact=False),
}


def write_to_a_and_b_then_damage(scenario: Scenario, node_id: str, fault_name: str) -> None:
    node = scenario.nodes[node_id]
    scenario.scheduler.run_for(1)
    backup = node.disk.copy()
    scenario.isolate_node("c")
    assert scenario.write_piece()
    node.crash()
    node.disk = DISK_FAULTS[fault_name](node.disk, backup)


@pytest.mark.parametrize("fault_name", DISK_FAULTS)
def test_damaged_disk_forms_no_quorum_with_a_lagging_follower(fault_name):
    scenario = Scenario()
    write_to_a_and_b_then_damage(scenario, "b", fault_name)
    scenario.nodes["a"].crash()
    scenario.blocked_links.clear()
    scenario.nodes["b"].start()
    assert scenario.measure_write_outage_s() is None
    scenario.heal_and_verify()


@pytest.mark.parametrize("fault_name", DISK_FAULTS)
@pytest.mark.parametrize("node_id", "ab")
def test_power_loss_with_one_damaged_disk_loses_nothing(fault_name, node_id):
    scenario = Scenario()
    write_to_a_and_b_then_damage(scenario, node_id, fault_name)
    for node in scenario.nodes.values():
        node.crash()
    scenario.heal()
    assert scenario.measure_write_outage_s() < 2
    scenario.heal_and_verify()


def test_recovery_refuses_two_empty_disks():
    scenario = Scenario()
    for node in scenario.nodes.values():
        node.crash()
    scenario.nodes["a"].disk, scenario.nodes["b"].disk = Disk(), Disk()
    scenario.heal()
    assert scenario.measure_write_outage_s() is None


def test_live_primary_repairs_two_empty_disks():
    scenario = Scenario()
    for node_id in "bc":
        scenario.nodes[node_id].crash()
        scenario.nodes[node_id].disk = Disk()
    scenario.heal_and_verify()


def test_restarted_primary_waits_for_a_dead_follower():
    scenario = Scenario()
    scenario.nodes["c"].crash()
    scenario.restart_node("a")
    assert scenario.measure_write_outage_s() is None
    scenario.heal_and_verify()


def test_restarted_follower_does_not_wait_for_a_dead_follower():
    scenario = Scenario()
    for node_id in "bc":
        scenario.nodes[node_id].crash()
    scenario.scheduler.run_for(30)
    scenario.nodes["b"].start()
    assert scenario.measure_write_outage_s() < 1.5
    scenario.heal_and_verify()


def test_delayed_heartbeats_do_not_make_an_old_disk_trusted():
    scenario = Scenario()
    heartbeats = []
    scenario.drop_message = lambda _, to, message: to == "b" and heartbeats.append(message)
    write_to_a_and_b_then_damage(scenario, "b", "old")
    scenario.nodes["a"].crash()
    scenario.nodes["b"].start()
    scenario.scheduler.run_for(1)
    assert any(isinstance(message, Heartbeat) for message in heartbeats)
    for message in heartbeats:
        if not isinstance(message, Append):
            scenario.nodes["b"].receive_message("a", message)
    assert not scenario.nodes["b"].is_trusted
    scenario.heal_and_verify()


def test_messages_of_earlier_epochs_change_nothing():
    scenario = Scenario()
    recorded = []
    scenario.drop_message = lambda *delivery: recorded.append(delivery)
    scenario.restart_node("a")
    scenario.measure_write_outage_s()
    scenario.heal_and_verify()
    scenario.drop_message = lambda *delivery: recorded.append(delivery)
    scenario.set_target(("b", "a", "c"))
    scenario.heal_and_verify()
    epoch = scenario.record.epoch
    for delivery in recorded:
        scenario.transmit(*delivery)
    scenario.scheduler.run_for(5)
    scenario.heal_and_verify()
    assert scenario.record.epoch == epoch


def test_deposed_primary_cannot_commit():
    scenario = Scenario()
    scenario.nodes["a"].reaches_coordinator = False
    scenario.isolate_node("a")
    scenario.drop_message = lambda sender, _, message: sender != "a" and isinstance(message, Append | Heartbeat)
    new_primary = scenario.wait_for_primary("b", "c")
    scenario.blocked_links = {("a", new_primary), (new_primary, "a")}  # It reaches only the fenced follower.
    for _ in range(8):
        scenario.write_piece("a")
    scenario.blocked_links.clear()
    scenario.isolate_node("a")
    scenario.drop_appends()
    scenario.scheduler.run_for(5)
    scenario.heal_and_verify()


def test_two_quick_failovers_truncate_by_epoch():
    """a and b each hold an entry at the same index that the other lacks, as in Kafka's KIP-279."""
    scenario = Scenario()
    scenario.drop_appends("a", "b", "c")
    assert not scenario.write_piece()
    assert not scenario.write_piece()
    scenario.isolate_node("a")
    scenario.wait_for_primary("b")
    assert not scenario.write_piece()
    scenario.blocked_links.clear()
    scenario.isolate_node("b")
    scenario.drop_appends()
    assert scenario.measure_write_outage_s() is not None
    scenario.heal_and_verify()


def test_follower_keeps_entries_past_its_commit_index_across_a_restart():
    """b restarts before it learns that its last entry is committed, and then a loses its disk, as in KIP-101."""
    scenario = Scenario()
    scenario.isolate_node("c")
    scenario.drop_message = lambda sender, _, message: sender == "a" and not isinstance(message, Append)
    assert scenario.write_piece()
    assert scenario.nodes["b"].replica.state.commit_index < scenario.nodes["a"].replica.state.commit_index
    scenario.restart_node("b")
    scenario.nodes["a"].crash()
    scenario.nodes["a"].disk = Disk()
    scenario.heal_and_verify()


def test_entry_of_an_earlier_epoch_is_not_committed_by_counting(monkeypatch):
    """Figure 8 of the Raft paper: a copies its old entry to c, but b's entry of a later epoch still overwrites it."""
    monkeypatch.setattr(settings, "MAX_APPEND_BYTES", 1)
    scenario = Scenario()
    scenario.drop_appends("a", "b", "c")
    assert not scenario.write_piece()
    first_epoch = scenario.record.epoch
    scenario.isolate_node("a")
    scenario.wait_for_primary("b")
    scenario.blocked_links.clear()
    scenario.isolate_node("b")
    scenario.drop_message = lambda _, to, message: (
        isinstance(message, Append) and any(entry.epoch > first_epoch for entry in message.entries)
    )
    scenario.wait_for_primary("a")
    scenario.scheduler.run_for(3)
    assert scenario.nodes["c"].replica.state.log.last_index == scenario.nodes["b"].replica.state.log.last_index
    scenario.blocked_links.clear()
    scenario.isolate_node("a")
    scenario.wait_for_primary("b")
    scenario.drop_appends()
    scenario.scheduler.run_for(3)
    scenario.heal_and_verify()


def test_retry_after_a_failover_is_stored_once():
    scenario = Scenario()
    scenario.blocked_links |= {("b", "a"), ("c", "a")}
    piece_id = scenario.producer.write_piece("a")
    scenario.producer.write_piece(scenario.wait_for_primary("b", "c"), piece_id)
    scenario.heal_and_verify()
    assert piece_id in scenario.history.acknowledgements


@pytest.mark.parametrize(
    ("plant_bug", "run_scenario"),
    [
        (let_old_disk_vote, lambda _: test_damaged_disk_forms_no_quorum_with_a_lagging_follower("old")),
        (skip_fencing, lambda _: test_deposed_primary_cannot_commit()),
        (commit_earlier_epoch_by_counting, test_entry_of_an_earlier_epoch_is_not_committed_by_counting),
    ],
)
def test_scenario_detects_its_bug(plant_bug, run_scenario, monkeypatch):
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match="committed"):
        run_scenario(monkeypatch)
