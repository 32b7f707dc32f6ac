"""Zones, and swaps of replicas by their bytes."""

import random
from collections import Counter

import pytest

from draftmark.controller.replica_placement import ReplicaPlanner
from draftmark.coordinator.records import NodeRecord
from tests.controller.test_replica_placement import converge_placement, count_replicas
from tests.gateway.session import Session


def build_nodes(zone_sizes):
    """Two nodes share each host."""
    return {
        f"z{zone}-{index}": NodeRecord(f"z{zone}-{index}", f"h{zone}-{index // 2}", "", zone=f"z{zone}")
        for zone, size in enumerate(zone_sizes)
        for index in range(size)
    }


def converge_swaps(nodes, replicas, shard_bytes, free_bytes=10**9, min_bytes=1):
    swap_count = 0
    while True:
        planner = ReplicaPlanner(nodes, replicas, nodes, ())
        swaps = list(planner.plan_swaps(list(replicas), shard_bytes, dict.fromkeys(nodes, free_bytes), min_bytes))
        if not swaps:
            return replicas, swap_count
        assert all(len(set(planner.replicas[key]) - set(replicas[key])) == 1 for swap in swaps for key in swap)
        replicas, swap_count = planner.replicas, swap_count + len(swaps)


def count_zones(nodes, replicas):
    return {len({nodes[node_id].zone for node_id in members}) for members in replicas.values()}


@pytest.mark.parametrize("zone_sizes", [[4, 4, 4], [10, 3, 2], [6, 1, 1, 5], [8] * 6])
def test_replicas_spread_over_zones_that_join_one_after_another(zone_sizes):
    replicas = {}
    for zone_count in range(1, len(zone_sizes) + 1):
        nodes = build_nodes(zone_sizes[:zone_count])
        replicas, _ = converge_placement(nodes, replicas)
        assert count_zones(nodes, replicas) == {min(3, zone_count)}


@pytest.mark.parametrize(("zone_count", "zone_size"), [(1, 3), (3, 1), (3, 2), (3, 20), (10, 6)])
def test_doubled_cluster_balances_its_bytes_and_keeps_its_other_properties(zone_count, zone_size):
    old_replicas, _ = converge_placement(build_nodes([zone_size] * zone_count), {})
    nodes = build_nodes([2 * zone_size] * zone_count)
    placed, _ = converge_placement(nodes, old_replicas)
    shard_bytes = {key: 1250 if key in old_replicas else 250 for key in placed}
    replicas, swap_count = converge_swaps(nodes, placed, shard_bytes)
    node_bytes = Counter()
    for key, members in replicas.items():
        node_bytes.update(dict.fromkeys(members, shard_bytes[key]))
    assert all(abs(node_bytes[key] * len(nodes) / node_bytes.total() - 1) <= 0.25 for key in nodes)
    assert swap_count <= 1.5 * len(old_replicas)
    assert count_zones(nodes, replicas) == {min(3, zone_count)}
    assert count_replicas(replicas) == count_replicas(placed)
    assert all(replicas[key][0] == placed[key][0] for key in placed)
    assert converge_placement(nodes, replicas) == (replicas, 0)
    assert converge_swaps(nodes, placed, shard_bytes, free_bytes=2000)[1] == 0
    assert converge_swaps(nodes, placed, shard_bytes, min_bytes=1001)[1] == 0


def test_balanced_cluster_moves_nothing_under_ingest():
    nodes, generator = build_nodes([40] * 3), random.Random(1)
    replicas, _ = converge_placement(nodes, {})
    for step in range(1, 20):
        shard_bytes = {key: int(1000 * step * generator.uniform(0.91, 1.09)) for key in replicas}
        assert converge_swaps(nodes, replicas, shard_bytes)[1] == 0


def test_status_and_metrics_report_disk_use(cluster):
    with Session(cluster.gateways[0].http_url, cluster.token) as session:
        table = session.create_table("x BIGINT")
        session.insert_columns(table, x=random.Random(1).sample(range(2**62), 20_000))
        storage = session.get("/v1/status").json()["storage"]
        assert len(storage) == 3
        assert max(node["stored_bytes"] for node in storage.values()) > 100_000
        assert all(0 < node["disk_free_bytes"] < node["disk_total_bytes"] for node in storage.values())
        assert 'draftmark_node_disk_free_bytes{node_id="node-0",zone=""}' in session.get("/metrics").text
