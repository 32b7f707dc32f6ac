"""What the product's policies decide for a cluster of separate hosts, each with one node and one shard."""

from functools import cache

from draftmark.controller.replica_placement import ReplicaPlanner
from draftmark.coordinator.records import NodeRecord
from draftmark.node.shard_groups import cover_shards


def group_delta_shards(shard_ids: list[int], host_count: int) -> list[list[int]]:
    replicas = _place_replicas(host_count)
    return list(cover_shards({shard_id: replicas[shard_id] for shard_id in sorted(shard_ids)}).values())


@cache
def _place_replicas(host_count: int) -> dict[int, tuple[str, ...]]:
    nodes = {name: NodeRecord(node_id=name, address="", host_id=name) for name in map(str, range(host_count))}
    planner = ReplicaPlanner(nodes, {}, nodes, ())
    planner.add_shards(range(host_count))
    return planner.replicas
