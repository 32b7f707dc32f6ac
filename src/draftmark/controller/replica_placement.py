"""Decides which nodes hold the replicas of each shard. No I/O, and deterministic."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping

from draftmark.coordinator.records import NodeRecord

REPLICA_COUNT = 3

Replicas = tuple[str, ...]


class ReplicaPlanner:
    """Plans against `replicas` (target node ids by shard id), which it updates as it goes.

    Replicas are only added to `available_node_ids`. Replicas on `evicted_node_ids` (draining, or unreachable past the
    replacement delay) are moved. Other nodes are briefly unreachable: their shards are not rebalanced.
    """

    def __init__(
        self,
        nodes: Mapping[str, NodeRecord],
        replicas: Mapping[int, Replicas],
        available_node_ids: Collection[str],
        evicted_node_ids: Collection[str],
    ) -> None:
        self.replicas = dict(replicas)
        self._hosts: dict[str, str] = defaultdict(str, {node_id: node.host_id for node_id, node in nodes.items()})
        self._available = dict.fromkeys(sorted(available_node_ids))
        self._evicted = set(evicted_node_ids)
        self._moved_shard_ids: set[int] = set()
        self._replica_counts = Counter(node_id for members in replicas.values() for node_id in members)
        self._primary_counts = Counter(members[0] for members in replicas.values())
        self._available_host_count = self._count_hosts(tuple(self._available))

    def add_shards(self, shard_ids: Collection[int]) -> None:
        """Place new shards: all primaries first, so that followers balance the rest. Requires an available node."""
        for shard_id in shard_ids:
            primary = min(self._available, key=lambda key: (self._primary_counts[key], self._replica_counts[key]))
            self._set_replicas(shard_id, (primary,))
        for shard_id in shard_ids:
            members = self.replicas[shard_id]
            while len(members) < REPLICA_COUNT and (node_id := self._choose_node(members, members)):
                members += (node_id,)
            self._set_replicas(shard_id, members)

    def plan_repairs(self, shard_ids: Collection[int]) -> Iterator[int]:
        """Replace one evicted replica or add a missing one per shard, yielding each changed shard id."""
        for shard_id in sorted(shard_ids, key=lambda key: -len(self._evicted.intersection(self.replicas[key]))):
            members = self.replicas[shard_id]
            evicted = next((node_id for node_id in members if node_id in self._evicted), None)
            if evicted is None and len(members) >= REPLICA_COUNT:
                continue
            if added := self._choose_node(members, [node_id for node_id in members if node_id != evicted]):
                self._set_replicas(shard_id, _replace_node(members, evicted, added) if evicted else (*members, added))
                self._moved_shard_ids.add(shard_id)
                yield shard_id

    def plan_rebalancing(self, shard_ids: Collection[int]) -> Iterator[int]:
        """Move one replica per shard to a further host or a less loaded node, yielding each changed shard id."""
        min_count = min((self._replica_counts[node_id] for node_id in self._available), default=0)
        for shard_id in shard_ids:
            members = self.replicas[shard_id]
            if shard_id in self._moved_shard_ids or any(node_id not in self._available for node_id in members):
                continue
            host_count = self._count_hosts(members)
            can_spread = host_count < min(len(members), self._available_host_count)
            for removed in sorted(members, key=self._replica_counts.__getitem__, reverse=True):
                if not can_spread and self._replica_counts[removed] < min_count + 2:
                    break
                added = self._choose_node(members, [node_id for node_id in members if node_id != removed])
                if added is None:
                    break
                moved = _replace_node(members, removed, added)
                load_gain = self._replica_counts[removed] - self._replica_counts[added] - 1
                # Every move strictly improves (hosts per shard, sum of squared loads), so rebalancing terminates.
                if (self._count_hosts(moved) - host_count, load_gain) > (0, 0):
                    self._set_replicas(shard_id, moved)
                    yield shard_id
                    break

    def plan_primaries(self, shard_ids: Collection[int]) -> Iterator[int]:
        """Reorder replicas so that preferred primaries are spread evenly, yielding each changed shard id."""
        for shard_id in shard_ids:
            members = self.replicas[shard_id]
            best = min(members, key=self._primary_counts.__getitem__)
            if best in self._available and self._primary_counts[best] + 1 < self._primary_counts[members[0]]:
                self._set_replicas(shard_id, (best, *(node_id for node_id in members if node_id != best)))
                yield shard_id

    def _choose_node(self, members: Collection[str], kept_members: Collection[str]) -> str | None:
        """Return the least loaded node outside `members`, preferring a host without any of `kept_members`."""
        host_counts = Counter(self._hosts[node_id] for node_id in kept_members)
        # Ties go to the nodes that follow the first member in a ring, which keeps the last placements balanced too.
        first_member = next(iter(members))
        return min(
            (node_id for node_id in self._available if node_id not in members),
            key=lambda key: (host_counts.get(self._hosts[key], 0), self._replica_counts[key], key < first_member),
            default=None,
        )

    def _count_hosts(self, members: Replicas) -> int:
        return len({self._hosts[node_id] for node_id in members})

    def _set_replicas(self, shard_id: int, members: Replicas) -> None:
        previous = self.replicas.get(shard_id, ())
        self._replica_counts.subtract(previous)
        self._primary_counts.subtract(previous[:1])
        self._replica_counts.update(members)
        self._primary_counts.update(members[:1])
        self.replicas[shard_id] = members


def _replace_node(members: Replicas, removed: str, added: str) -> Replicas:
    return tuple(added if node_id == removed else node_id for node_id in members)
