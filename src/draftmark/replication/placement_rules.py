"""How many replicas a shard needs, and over how many zones and hosts. The controller and the status share these."""

from collections import defaultdict
from collections.abc import Collection, Mapping

from draftmark.coordinator.records import NodeRecord

REPLICA_COUNT = 3


class PlacementRules:
    def __init__(self, nodes: Mapping[str, NodeRecord], available_node_ids: Collection[str]) -> None:
        self._hosts: dict[str, str] = defaultdict(str, {node_id: node.host_id for node_id, node in nodes.items()})
        self._zones: dict[str, str] = defaultdict(str, {key: node.zone or node.host_id for key, node in nodes.items()})
        self._available_spread = self._measure_spread(available_node_ids)

    def can_spread(self, members: Collection[str]) -> bool:
        """Return whether the available nodes allow more zones or hosts than `members` have."""
        return self._measure_spread(members) < tuple(min(len(members), count) for count in self._available_spread)

    def _measure_spread(self, members: Collection[str]) -> tuple[int, int]:
        """Return the numbers of zones and hosts."""
        return len({self._zones[node_id] for node_id in members}), len({self._hosts[node_id] for node_id in members})
