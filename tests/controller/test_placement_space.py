"""New shards, and shards that refuse rows, go to nodes with disk space."""

from types import SimpleNamespace

from draftmark.controller.replica_placement import ReplicaPlanner
from draftmark.controller.space_budget import SpaceBudget
from draftmark.coordinator.records import NodeRecord

DISK_BYTES = 10**9


def create_planner(free_shares, replicas):
    nodes = {key: NodeRecord(key, f"host-{key}", "") for key in free_shares}
    reports = {
        key: SimpleNamespace(disk_id=0, disk_free_bytes=share * DISK_BYTES, disk_total_bytes=DISK_BYTES, replicas=[])
        for key, share in free_shares.items()
    }
    return ReplicaPlanner(nodes, replicas, list(nodes), (), SpaceBudget(nodes, reports, replicas))


def test_new_shards_avoid_the_emptied_nodes_that_lack_space():
    planner = create_planner({"a": 0.015, "b": 0.09, "c": 0.5, "d": 0.5, "e": 0.5, "f": 0.9}, {0: ("c", "d", "e")})
    planner.add_shards([1, 2])
    assert [len(set(members) - {"a", "b"}) for members in planner.replicas.values()] == [3, 3, 3]


def test_only_the_first_shards_are_placed_without_space():
    planner = create_planner({"a": 0.05, "b": 0.05, "c": 0.5, "d": 0.5}, {})
    assert not planner.has_space_for_shards()
    planner.add_shards([0])
    assert len(planner.replicas[0]) == 3


def test_shard_that_refuses_rows_moves_until_two_replicas_have_space():
    free_shares = {"a": 0.03, "b": 0.03, "c": 0.03, "d": 0.5, "e": 0.5, "f": 0.08}
    replicas = {0: ("a", "b", "c"), 1: ("a", "d", "e"), 2: ("f", "b", "c")}
    for expected_ids in ([0, 2], [0], []):
        planner = create_planner(free_shares, replicas)
        assert list(planner.plan_space_repairs(list(replicas))) == expected_ids
        replicas = planner.replicas
    assert set(replicas[0]) == {"a", "d", "e"} and replicas[1] == ("a", "d", "e")
