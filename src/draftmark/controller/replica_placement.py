"""Decides which nodes hold the replicas of each shard. No I/O, and deterministic."""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping
from functools import partial

from draftmark.controller.space_budget import SpaceBudget
from draftmark.coordinator.records import NodeRecord
from draftmark.replication.placement_rules import REPLICA_COUNT, PlacementRules

# Two nodes swap replicas if their bytes differ by the first fraction of the mean, and the swap evens out the second.
MIN_GAP_FRACTION = 0.2
MIN_GAIN_FRACTION = 0.05
_MIN_PRIMARY_GAP_FRACTION = 0.4  # Primaries swap only above this gap, and only if no followers can.
_MAX_DOUBLED_LOCAL_NODE_COUNT = 8  # The nodes of one host share its disk, and second shards cost them 5% more CPU.
_PARTNER_COUNT = 4  # The emptiest nodes that a node tries to swap with, of its zone and of the cluster.

Replicas = tuple[str, ...]


def compute_shard_count(node_count: int, host_count: int, stored_bytes: int, min_rebalance_bytes: int) -> int:
    """Return one shard per node, or two once `stored_bytes` (without replication) is enough to balance.

    Shards never split, and a node can give half of its bytes to a new node only if its replica count is even.
    """
    if host_count == 1 and node_count > _MAX_DOUBLED_LOCAL_NODE_COUNT:
        return node_count
    return node_count * (2 if stored_bytes >= node_count * min_rebalance_bytes else 1)


class ReplicaPlanner(PlacementRules):
    """Plans against `replicas` (target node ids by shard id), which it updates as it goes.

    Replicas are only added to `available_node_ids`. Replicas on `evicted_node_ids` (draining, or unreachable past the
    replacement delay) are moved. Other nodes are briefly unreachable: their shards are not rebalanced.
    A shard gets a new replica only where `space` allows it, unless the cluster's first shards fit nowhere else.
    """

    def __init__(
        self,
        nodes: Mapping[str, NodeRecord],
        replicas: Mapping[int, Replicas],
        available_node_ids: Collection[str],
        evicted_node_ids: Collection[str],
        space: SpaceBudget | None = None,
    ) -> None:
        super().__init__(nodes, available_node_ids)
        self.replicas = dict(replicas)
        self.unplaced_shard_ids: list[int] = []  # Those whose repair lacks only disk space.
        self._space = space or SpaceBudget(nodes, {}, {})
        self._available = dict.fromkeys(sorted(available_node_ids))
        self._initial_spare_bytes = {key: self._space.measure_spare_bytes(key) for key in self._available}
        self._by_space = sorted(self._available, key=self._initial_spare_bytes.__getitem__, reverse=True)
        self._evicted = set(evicted_node_ids)
        self._moved_shard_ids: set[int] = set()
        self._replica_counts = Counter(node_id for members in replicas.values() for node_id in members)
        self._primary_counts = Counter(members[0] for members in replicas.values())

    def has_space_for_shards(self) -> bool:
        """Return whether enough nodes have space for all replicas of a new shard."""
        spare_bytes = self._initial_spare_bytes.values()
        return sum(each >= 0 for each in spare_bytes) >= min(REPLICA_COUNT, len(spare_bytes))

    def add_shards(self, shard_ids: Collection[int]) -> None:
        """Place new shards: all primaries first, so that followers balance the rest. Requires an available node."""
        node_ids = list(self._available)
        if self.has_space_for_shards():
            node_ids = [key for key in node_ids if self._initial_spare_bytes[key] >= 0]
        for shard_id in shard_ids:
            primary = min(node_ids, key=lambda key: (self._primary_counts[key], self._replica_counts[key]))
            self._set_replicas(shard_id, (primary,))
        for shard_id in shard_ids:
            members = self.replicas[shard_id]
            while len(members) < REPLICA_COUNT and (node_id := self._choose_node(members, members, node_ids)):
                members += (node_id,)
            self._set_replicas(shard_id, members)

    def plan_repairs(self, shard_ids: Collection[int]) -> Iterator[int]:
        """Replace one evicted replica or add a missing one per shard, yielding each changed shard id."""
        for shard_id in sorted(shard_ids, key=lambda key: -len(self._evicted.intersection(self.replicas[key]))):
            members = self.replicas[shard_id]
            evicted = next((node_id for node_id in members if node_id in self._evicted), None)
            if evicted is None and len(members) >= REPLICA_COUNT:
                continue
            kept = [node_id for node_id in members if node_id != evicted]
            if added := self._choose_node(members, kept, self._list_nodes_with_space(shard_id)):
                self._set_replicas(shard_id, _replace_node(members, evicted, added) if evicted else (*members, added))
                self._moved_shard_ids.add(shard_id)
                yield shard_id
            elif any(node_id not in members for node_id in self._available):
                self.unplaced_shard_ids.append(shard_id)

    def plan_space_repairs(self, shard_ids: Collection[int]) -> Iterator[int]:
        """Move one replica of each shard that refuses rows for lack of space, yielding each changed shard id."""
        for shard_id in filter(self._is_movable, shard_ids if self._space.refusing_node_ids else ()):
            members = self.replicas[shard_id]
            refusing = [node_id for node_id in members if node_id in self._space.refusing_node_ids]
            if 2 * len(refusing) < len(members):
                continue
            kept = [node_id for node_id in members if node_id != refusing[-1]]
            if added := self._choose_node(members, kept, self._list_nodes_with_space(shard_id)):
                self._set_replicas(shard_id, _replace_node(members, refusing[-1], added))
                self._moved_shard_ids.add(shard_id)
                yield shard_id

    def plan_rebalancing(self, shard_ids: Collection[int]) -> Iterator[int]:
        """Move one replica per shard to a further zone or host, or a node with fewer. Yield the changed shard ids."""
        median_bytes = self._space.compute_median_shard_bytes()
        receivers = [key for key, spare_bytes in self._initial_spare_bytes.items() if spare_bytes >= median_bytes]
        by_count = sorted(receivers, key=self._replica_counts.__getitem__, reverse=True)
        min_counts = {self._zones[node_id]: self._replica_counts[node_id] for node_id in by_count}
        emptiest_zones = heapq.nsmallest(REPLICA_COUNT, min_counts, min_counts.__getitem__)
        for shard_id in filter(self._is_movable, shard_ids):
            members = self.replicas[shard_id]
            spread = self._measure_spread(members)
            can_spread = self.can_spread(members)
            for removed in sorted(members, key=self._replica_counts.__getitem__, reverse=True):
                kept = [node_id for node_id in members if node_id != removed]
                kept_zones = {self._zones[node_id] for node_id in kept}
                excluded_zones = () if self._zones[removed] in kept_zones else kept_zones
                min_count = next((min_counts[zone] for zone in emptiest_zones if zone not in excluded_zones), math.inf)
                if not can_spread and self._replica_counts[removed] < min_count + 2:
                    continue
                added = self._choose_node(members, kept, self._list_nodes_with_space(shard_id))
                if added is None:
                    break
                moved = _replace_node(members, removed, added)
                load_gain = self._replica_counts[removed] - self._replica_counts[added] - 1
                # Every move strictly improves (zones, hosts, sum of squared loads), so rebalancing terminates.
                if (self._measure_spread(moved), load_gain) > (spread, 0):
                    self._set_replicas(shard_id, moved)
                    yield shard_id
                    break

    def plan_swaps(
        self, shard_ids: Collection[int], shard_bytes: Mapping[int, int], free_bytes: Mapping[str, int], min_bytes: int
    ) -> Iterator[tuple[int, int]]:
        """Swap a large replica of a full node with a small one of an empty node, yielding the pairs of shard ids.

        A swap keeps the replica and primary counts and the spread, so the other plans never undo it. It lowers the
        sum of the nodes' squared bytes, so swapping terminates.
        """
        swap_replicas = partial(self._swap_replicas, shard_ids, shard_bytes, free_bytes, min_bytes)
        yield from swap_replicas(slice(1, None), MIN_GAP_FRACTION)
        if not self._moved_shard_ids and len(shard_ids) == len(self.replicas):
            yield from swap_replicas(slice(1), _MIN_PRIMARY_GAP_FRACTION)

    def _swap_replicas(
        self,
        shard_ids: Collection[int],
        shard_bytes: Mapping[int, int],
        free_bytes: Mapping[str, int],
        min_bytes: int,
        member_indices: slice,
        min_gap_fraction: float,
    ) -> Iterator[tuple[int, int]]:
        node_bytes: Counter[str] = Counter()
        for shard_id, members in self.replicas.items():
            node_bytes.update(dict.fromkeys(members, shard_bytes[shard_id]))
        candidates: defaultdict[str, list[int]] = defaultdict(list)
        for shard_id in filter(self._is_movable, shard_ids):
            for node_id in self.replicas[shard_id][member_indices]:
                candidates[node_id].append(shard_id)
        mean_bytes = node_bytes.total() / len(self._available)
        min_gain_bytes = max(min_bytes, MIN_GAIN_FRACTION * mean_bytes)
        ascending = sorted(candidates, key=node_bytes.__getitem__)
        by_zone: defaultdict[str, list[str]] = defaultdict(list)
        for node_id in ascending:
            by_zone[self._zones[node_id]].append(node_id)

        def list_swaps(full: str, empty: str) -> Iterator[tuple[int, int, int, str]]:
            gap_bytes = node_bytes[full] - node_bytes[empty]
            if gap_bytes >= min_gap_fraction * mean_bytes:
                for large, small in itertools.product(candidates[full], candidates[empty]):
                    moved_bytes = shard_bytes[large] - shard_bytes[small]
                    if (
                        (gain_bytes := min(moved_bytes, gap_bytes - moved_bytes)) >= min_gain_bytes
                        and 2 * shard_bytes[large] <= free_bytes.get(empty, 0)
                        and 2 * shard_bytes[small] <= free_bytes.get(full, 0)
                        and self._can_move(large, full, empty)
                        and self._can_move(small, empty, full)
                    ):
                        yield gain_bytes, large, small, empty

        while ascending:
            full = ascending.pop()
            partners = {*by_zone[self._zones[full]][:_PARTNER_COUNT], *ascending[:_PARTNER_COUNT]}
            if best := max((swap for empty in partners for swap in list_swaps(full, empty)), default=None):
                _, large, small, empty = best
                ascending.remove(empty)
                by_zone[self._zones[empty]].remove(empty)
                self._set_replicas(large, _replace_node(self.replicas[large], full, empty))
                self._set_replicas(small, _replace_node(self.replicas[small], empty, full))
                self._moved_shard_ids |= {large, small}
                yield large, small

    def plan_primaries(self, shard_ids: Collection[int]) -> Iterator[int]:
        """Reorder replicas so that preferred primaries are spread evenly, yielding each changed shard id."""
        for shard_id in shard_ids:
            members = self.replicas[shard_id]
            best = min(members, key=self._primary_counts.__getitem__)
            if best in self._available and self._primary_counts[best] + 1 < self._primary_counts[members[0]]:
                self._set_replicas(shard_id, (best, *(node_id for node_id in members if node_id != best)))
                yield shard_id

    def _list_nodes_with_space(self, shard_id: int) -> list[str]:
        """A shard that fits nowhere is planned again in every round, so that case takes constant time."""
        size_bytes = self._space.get_shard_bytes(shard_id)
        node_ids = itertools.takewhile(lambda key: self._initial_spare_bytes[key] >= size_bytes, self._by_space)
        return [node_id for node_id in node_ids if self._space.has_space(shard_id, node_id)]

    def _choose_node(
        self, members: Collection[str], kept_members: Collection[str], candidates: Collection[str]
    ) -> str | None:
        """Return the least loaded candidate outside `members`, preferring a zone and a host without `kept_members`."""
        kept_zones = {self._zones[node_id] for node_id in kept_members}
        host_counts = Counter(self._hosts[node_id] for node_id in kept_members)
        # Ties go to the nodes that follow the first member in a ring, which keeps the last placements balanced too.
        first_member = next(iter(members))
        return min(
            (node_id for node_id in candidates if node_id not in members),
            key=lambda key: (
                self._zones[key] in kept_zones,
                host_counts.get(self._hosts[key], 0),
                self._replica_counts[key],
                key < first_member,
                key,
            ),
            default=None,
        )

    def _is_movable(self, shard_id: int) -> bool:
        return shard_id not in self._moved_shard_ids and all(key in self._available for key in self.replicas[shard_id])

    def _can_move(self, shard_id: int, removed: str, added: str) -> bool:
        members = self.replicas[shard_id]
        if shard_id in self._moved_shard_ids or added in members or not self._space.has_space(shard_id, added):
            return False
        return self._measure_spread(_replace_node(members, removed, added)) >= self._measure_spread(members)

    def _set_replicas(self, shard_id: int, members: Replicas) -> None:
        previous = self.replicas.get(shard_id, ())
        for node_id in set(members).difference(previous):
            self._space.charge_replica(shard_id, node_id)
        self._replica_counts.subtract(previous)
        self._primary_counts.subtract(previous[:1])
        self._replica_counts.update(members)
        self._primary_counts.update(members[:1])
        self.replicas[shard_id] = members


def _replace_node(members: Replicas, removed: str, added: str) -> Replicas:
    return tuple(added if node_id == removed else node_id for node_id in members)
