"""Which nodes have the disk space for a further replica, according to the last survey. No I/O."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from statistics import median_low

from draftmark.coordinator.records import NodeRecord
from draftmark.replication.methods import NodeReport
from draftmark.storage.disk_space import Reserve

_GROWTH_FRACTION = 0.1  # Of the bytes that a disk stores. That much stays free, if it exceeds Reserve.PLACEMENT.

_Disk = tuple[str, int]  # The host id and disk id, which the nodes on one file system share.


class SpaceBudget:
    """A node without a report is assumed to have space: it checks that itself before it copies."""

    def __init__(
        self,
        nodes: Mapping[str, NodeRecord],
        reports: Mapping[str, NodeReport | None],
        replicas: Mapping[int, Sequence[str]],
    ) -> None:
        """Charge each replica of `replicas` (target node ids by shard id) that `reports` does not show as complete."""
        self._disks: dict[str, _Disk] = {}
        self._free_bytes: dict[_Disk, int] = {}
        self._reserve_bytes: dict[_Disk, int] = {}
        self._stored_bytes: Counter[_Disk] = Counter()
        self.refusing_node_ids: set[str] = set()  # Those with too little space to accept rows.
        self._shard_bytes: Counter[int] = Counter()
        complete: set[tuple[int, str]] = set()
        for node_id, report in reports.items():
            if report is None or node_id not in nodes:
                continue
            disk = self._disks[node_id] = (nodes[node_id].host_id, report.disk_id)
            self._free_bytes[disk] = report.disk_free_bytes
            self._reserve_bytes[disk] = Reserve.PLACEMENT.compute_bytes(report.disk_total_bytes)
            if report.disk_free_bytes < Reserve.ROWS.compute_bytes(report.disk_total_bytes):
                self.refusing_node_ids.add(node_id)
            for status in report.replicas:
                self._stored_bytes[disk] += status.stored_bytes
                self._shard_bytes[status.shard_id] = max(self._shard_bytes[status.shard_id], status.stored_bytes)
                if status.is_intact:
                    complete.add((status.shard_id, node_id))
        for shard_id, node_ids in replicas.items():
            for node_id in node_ids:
                if (shard_id, node_id) not in complete:
                    self.charge_replica(shard_id, node_id)

    def has_space(self, shard_id: int, node_id: str) -> bool:
        return self._shard_bytes[shard_id] <= self.measure_spare_bytes(node_id)

    def measure_spare_bytes(self, node_id: str) -> float:
        """Return the size of the largest replica that fits."""
        if (disk := self._disks.get(node_id)) is None:
            return math.inf
        free_bytes = self._free_bytes[disk]
        above_growth_bytes = (free_bytes - _GROWTH_FRACTION * self._stored_bytes[disk]) / (1 + _GROWTH_FRACTION)
        return min(free_bytes - self._reserve_bytes[disk], above_growth_bytes)

    def get_shard_bytes(self, shard_id: int) -> int:
        return self._shard_bytes[shard_id]

    def compute_median_shard_bytes(self) -> int:
        return median_low(self._shard_bytes.values() or [0])

    def charge_replica(self, shard_id: int, node_id: str) -> None:
        """The replica that it replaces is deleted only later, so that frees nothing."""
        if (disk := self._disks.get(node_id)) is not None:
            self._free_bytes[disk] -= self._shard_bytes[shard_id]
            self._stored_bytes[disk] += self._shard_bytes[shard_id]
