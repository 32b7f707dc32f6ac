from collections import Counter

import pytest

from draftmark.controller.replica_placement import ReplicaPlanner
from draftmark.coordinator.records import NodeRecord


def build_nodes(host_sizes):
    return {
        f"h{host}-{index}": NodeRecord(f"h{host}-{index}", f"h{host}", "")
        for host, size in enumerate(host_sizes)
        for index in range(size)
    }


def converge_placement(nodes, replicas, evicted=(), unreachable=(), shard_count=None):
    """Plan until nothing changes. Return the replicas and the number of replicas that were copied."""
    available, copy_count = nodes.keys() - {*evicted, *unreachable}, 0
    planner = ReplicaPlanner(nodes, replicas, available, evicted)
    planner.add_shards(range(len(replicas), shard_count or len(available)))
    while True:
        replicas = planner.replicas
        planner = ReplicaPlanner(nodes, replicas, available, evicted)
        moved = [*planner.plan_repairs(list(replicas)), *planner.plan_rebalancing(list(replicas))]
        assert len(moved) == len(set(moved))
        assert all(len(set(planner.replicas[key]) - set(replicas[key])) == 1 for key in moved)
        copy_count += len(moved)
        if not moved and not list(planner.plan_primaries(list(replicas))):
            return replicas, copy_count


def count_replicas(replicas):
    return Counter(node_id for members in replicas.values() for node_id in members)


def count_hosts(nodes, replicas):
    return {len({nodes[node_id].host_id for node_id in members}) for members in replicas.values()}


@pytest.mark.parametrize("host_sizes", [[1], [2], [3], [4], [32], [1] * 9, [4, 4], [5, 5, 5], [8] * 4, [10] * 10])
def test_nodes_that_join_together_are_balanced_without_moves(host_sizes):
    nodes = build_nodes(host_sizes)
    replicas, copy_count = converge_placement(nodes, {})
    assert copy_count == 0
    assert count_replicas(replicas) == dict.fromkeys(nodes, min(3, len(nodes)))
    assert count_hosts(nodes, replicas) == {min(3, len(host_sizes))}
    assert sorted(members[0] for members in replicas.values()) == sorted(nodes)


@pytest.mark.parametrize("host_sizes", [[1] * 7, [8] * 5, [6, 10, 8, 7]])
def test_hosts_that_join_one_after_another_end_up_spread_and_balanced(host_sizes):
    replicas = {}
    for host_count in range(1, len(host_sizes) + 1):
        nodes = build_nodes(host_sizes[:host_count])
        replicas, _ = converge_placement(nodes, replicas)
        assert count_hosts(nodes, replicas) == {min(3, host_count)}
    assert len(replicas) == len(nodes)
    assert set(count_replicas(replicas).values()) <= {2, 3, 4}
    assert max(Counter(members[0] for members in replicas.values()).values()) <= 2


def test_failed_host_is_replaced_with_one_copy_per_lost_replica():
    nodes = build_nodes([4] * 5)
    replicas, _ = converge_placement(nodes, {})
    failed = [node_id for node_id in nodes if node_id.startswith("h0")]
    replicas, copy_count = converge_placement(nodes, replicas, evicted=failed)
    assert count_replicas(replicas).keys() == nodes.keys() - failed
    assert count_hosts(nodes, replicas) == {3}
    assert 3 * len(failed) <= copy_count <= 4 * len(failed)


def test_briefly_unreachable_node_keeps_its_replicas():
    nodes = build_nodes([5])
    replicas, _ = converge_placement(nodes, {})
    assert converge_placement(nodes, replicas, unreachable=["h0-0"]) == (replicas, 0)


def test_replica_without_a_destination_stays():
    nodes = build_nodes([3])
    replicas, _ = converge_placement(nodes, {})
    assert converge_placement(nodes, replicas, evicted=["h0-0"]) == (replicas, 0)
