"""Which shards count as under-replicated, although all of their replicas are caught up."""

from types import SimpleNamespace

import pytest

from draftmark.coordinator.records import EpochRecord, NodeRecord, ShardRecord
from draftmark.replication.methods import ReplicaStatus
from draftmark.replication.survey import Survey


def is_under_replicated(node_ids, replicas, voters=None, unreachable_ids=(), draining_ids=()):
    """A node id consists of one character each for the zone, the host and the node."""
    nodes = {key: NodeRecord(key, key[:2], key, key in draining_ids, key[0]) for key in node_ids.split()}
    replicas = tuple(replicas.split())
    epoch = EpochRecord(0, 1, replicas[0], tuple(voters.split()) if voters else replicas)
    topology = SimpleNamespace(nodes=nodes, shards={0: ShardRecord(0, replicas)}, epochs={0: epoch})
    status = ReplicaStatus(0, 1, True, True, True, True, 1, 1, 1, 1, 0)
    reports = {key: None if key in unreachable_ids else SimpleNamespace(replicas=[status]) for key in nodes}
    return Survey("observer", reports).list_under_replicated_shards(topology) == [0]


@pytest.mark.parametrize(
    ("node_ids", "replicas", "options", "expected"),
    [
        ("a00", "a00", {}, False),
        ("a00 a01", "a00", {}, True),
        ("a00 a01 a02", "a00 a01", {}, True),
        ("a00 a01 a02", "a00 a01", {"unreachable_ids": ["a02"]}, True),
        ("a00 a01 a02 a03", "a00 a01 a02", {}, False),
        ("a00 a01 a02", "a00 a01 a02", {"voters": "a00 a01"}, True),
        ("a00 a01 a10 a20", "a00 a01 a10", {}, True),
        ("a00 a10 b00 c00", "a00 a10 b00", {}, True),
        ("a00 a10 b00 c00", "a00 b00 c00", {}, False),
        ("a00 a10 b00 c00", "a00 a10 b00", {"unreachable_ids": ["c00"]}, False),
        ("a00 a10 b00 c00", "a00 a10 b00", {"draining_ids": ["c00"]}, False),
    ],
)
def test_shard_needs_the_replica_count_and_spread_that_the_nodes_allow(node_ids, replicas, options, expected):
    assert is_under_replicated(node_ids, replicas, **options) == expected
