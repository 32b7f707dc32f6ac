import pytest
from msgspec.structs import replace

from draftmark.cluster.rebuild import SKIPPED_EPOCH_COUNT, correct_copy, plan_rebuild
from draftmark.coordinator.base import INCARNATION_KEY, VersionedValue
from draftmark.coordinator.inventory import NodeInventory, ShardRecords
from draftmark.coordinator.records import (
    CONTROLLER_KEY,
    TICK_KEY,
    EpochRecord,
    NodeRecord,
    ShardRecord,
    decode_record,
    encode_record,
    get_epoch_key,
    get_node_key,
    get_shard_key,
)

NODE_IDS = ("a0", "a1", "b0", "b1", "c0", "c1")  # The letter is the host.
VOTERS = ("a0", "b0", "c0")


def build_copy(target=VOTERS):
    records = {get_node_key(node_id): NodeRecord(node_id, node_id[0], "") for node_id in NODE_IDS}
    records |= {get_shard_key(0): ShardRecord(0, target), get_epoch_key(0): EpochRecord(0, 1, "a0", VOTERS)}
    records |= {TICK_KEY: 5, CONTROLLER_KEY: "a0", "future_feature/key": 1}
    entries = {key: VersionedValue(encode_record(record), 10) for key, record in records.items()}
    return entries | {INCARNATION_KEY: VersionedValue(b"cluster/1", 2)}


def build_inventories(missing_ids=(), **shard_records):
    return {
        node_id: NodeInventory("cluster", shard_records.get(node_id), 7, b"", 0, True)
        for node_id in NODE_IDS
        if node_id not in missing_ids
    }


def build_shard_records(incarnation, revision, record):
    return ShardRecords(incarnation, {get_epoch_key(0): VersionedValue(encode_record(record), revision)})


def test_unknown_keys_are_restored_and_the_term_is_not():
    values = plan_rebuild(build_copy(), build_inventories()).values
    assert values.keys() == build_copy().keys() - {CONTROLLER_KEY}
    assert (values[INCARNATION_KEY], values[TICK_KEY]) == (b"cluster/2", b"7")


def test_voters_come_from_the_highest_revision_of_the_last_incarnation():
    inventories = build_inventories(
        a0=build_shard_records(b"cluster/1", 11, EpochRecord(0, 2, "a0", ("a0", "b0", "c1"))),
        b0=build_shard_records(b"cluster", 99, EpochRecord(0, 1, "b0", ("b0",))),
    )
    record = decode_record(plan_rebuild(build_copy(), inventories).values[get_epoch_key(0)], EpochRecord)
    assert (record.members, record.epoch) == (("a0", "b0", "c1"), 2 + SKIPPED_EPOCH_COUNT)


def test_pending_override_is_restored_unchanged():
    override = EpochRecord(0, 2, "a0", ("a0",), generation=2)
    inventories = build_inventories(a0=build_shard_records(b"cluster/1", 11, override))
    assert plan_rebuild(build_copy(), inventories).values[get_epoch_key(0)] == encode_record(override)


@pytest.mark.parametrize(
    ("missing_ids", "target", "expected_risk"),
    [
        (["a0", "a1"], VOTERS, ""),
        (["a1", "b1"], VOTERS, "the last changes to tables, users, routing maps and stream positions"),
        (["a1"], ("a0", "b0", "c1"), ""),
        (["a0"], ("a0", "b0", "c1"), "the last rows of the moving shards [0]"),
    ],
)
def test_missing_nodes_are_a_risk_only_if_they_can_hold_every_copy(missing_ids, target, expected_risk):
    plan = plan_rebuild(build_copy(target), build_inventories(missing_ids))
    assert (plan.missing_node_ids, plan.risk) == (missing_ids, expected_risk)


def test_damaged_records_without_a_checksum_are_outvoted():
    record = EpochRecord(0, 1, "a0", VOTERS)
    inventories = build_inventories(
        a0=build_shard_records(b"cluster/1", 10, replace(record, generation=1)),
        b0=build_shard_records(b"cluster/1", 10, record),
    )
    assert not decode_record(plan_rebuild(build_copy(), inventories).values[get_epoch_key(0)], EpochRecord).generation
    damaged = build_copy() | {"future_feature/key": VersionedValue(b"3", 10)}
    assert correct_copy([damaged, build_copy(), build_copy()]) == build_copy()


def test_missing_drained_nodes_are_no_risk():
    drained = {get_node_key(key): VersionedValue(encode_record(NodeRecord(key, key, "", True)), 10) for key in "def"}
    assert plan_rebuild(build_copy() | drained, build_inventories(["a1"]))[1:] == (["a1"], "")
