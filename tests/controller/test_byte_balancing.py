"""Zones, and swaps of replicas by their bytes."""

import random
from collections import Counter
from unittest.mock import patch

import pytest

from draftmark.controller.replica_placement import ReplicaPlanner, compute_shard_count
from draftmark.coordinator.records import NodeRecord
from draftmark.replication.survey import Survey
from tests.controller.test_election_and_membership import run_with_fleet
from tests.controller.test_replica_placement import converge_placement, count_replicas
from tests.gateway.session import Session
from tests.waiting import wait_until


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


def measure_deviation(nodes, replicas, shard_bytes):
    node_bytes = Counter()
    for key, members in replicas.items():
        node_bytes.update(dict.fromkeys(members, shard_bytes[key]))
    return max(abs(node_bytes[key] * len(nodes) / node_bytes.total() - 1) for key in nodes)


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
    assert measure_deviation(nodes, replicas, shard_bytes) <= 0.25
    assert swap_count <= 1.5 * len(old_replicas)
    assert count_zones(nodes, replicas) == {min(3, zone_count)}
    assert count_replicas(replicas) == count_replicas(placed)
    assert all(replicas[key][0] == placed[key][0] for key in placed)
    assert converge_placement(nodes, replicas) == (replicas, 0)
    assert converge_swaps(nodes, placed, shard_bytes, free_bytes=2000)[1] == 0
    assert converge_swaps(nodes, placed, shard_bytes, min_bytes=1001)[1] == 0


@pytest.mark.parametrize("step_count", [2, 3, 5, 50])
@pytest.mark.parametrize(
    ("node_count", "zone_count"),
    [(3, 3), (4, 4), (5, 5), (6, 3), (9, 3), (30, 3), (30, 10), *((count, 1000) for count in (3, 4, 5, 6, 7, 10, 40))],
)
def test_idle_cluster_balances_its_bytes_after_doubling(node_count, zone_count, step_count):
    nodes = {f"n{i}": NodeRecord(f"n{i}", f"h{i}", "", zone=f"z{i % zone_count}") for i in range(2 * node_count)}
    old_nodes = dict(list(nodes.items())[:node_count])
    replicas, shard_bytes, generator, min_bytes = {}, Counter(), random.Random(1), 1000
    for current_nodes in [old_nodes] * step_count + [nodes]:
        shard_count = compute_shard_count(len(current_nodes), len(current_nodes), shard_bytes.total(), min_bytes)
        replicas, _ = converge_placement(current_nodes, replicas, shard_count=shard_count)
        for key in replicas if current_nodes is old_nodes else ():
            shard_bytes[key] += int(4 * min_bytes * node_count / len(replicas) * generator.uniform(0.9, 1.1))
    replicas, _ = converge_swaps(nodes, replicas, shard_bytes, min_bytes=min_bytes)
    assert measure_deviation(nodes, replicas, shard_bytes) <= 0.25
    assert count_zones(nodes, replicas) == {3}


@run_with_fleet(initial_node_count=3, min_rebalance_bytes=1000, controller_timeout_s=60)
async def test_controller_adds_a_second_shard_per_node_at_min_rebalance_bytes(fleet):
    await fleet.start_with_shards(3)
    assert compute_shard_count(3, 3, 2999, 1000) == 3
    assert [compute_shard_count(32, host_count, 10**9, 1000) for host_count in (1, 2)] == [32, 64]
    with patch.object(Survey, "get_shard_bytes", return_value=dict.fromkeys(range(3), 1000)):
        await wait_until(lambda: len(fleet.topology.shards) == 6)
    assert Counter(shard.replicas[0] for shard in fleet.topology.shards.values()) == dict.fromkeys(fleet.contexts, 2)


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
