"""Which shards a gateway sends new batches to."""

import itertools
import time
from collections.abc import Callable

from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.routing_maps import ShardSets

REFRESH_INTERVAL_S = 0.25


class ShardDirectory:
    """Caches lists that take time proportional to the number of shards to compute."""

    def __init__(self, topology: Topology, host_id: str, list_unwritable_shards: Callable[[], set[int]]) -> None:
        self._topology = topology
        self._host_id = host_id
        self._list_unwritable_shards = list_unwritable_shards
        self._expiry_s = 0.0
        self._shard_sets: ShardSets = ((), ())
        self._writable_shard_ids: list[int] = []
        self._local_shard_ids: list[int] = []
        self._selection_counter = itertools.count()
        topology.add_listener(self._invalidate_lists)

    def get_shard_sets(self) -> ShardSets:
        self._refresh_lists()
        return self._shard_sets

    def list_writable_shards(self) -> list[int]:
        self._refresh_lists()
        return self._writable_shard_ids

    def select_local_shard(self) -> int:
        """Rotate over the writable shards whose primary, or else another replica, is on this host, or else all."""
        self._refresh_lists()
        return self._local_shard_ids[next(self._selection_counter) % len(self._local_shard_ids)]

    def _invalidate_lists(self) -> None:
        self._expiry_s = 0.0

    def _refresh_lists(self) -> None:
        if time.monotonic() < self._expiry_s:
            return
        shards, epochs = self._topology.shards, self._topology.epochs
        accepting = sorted(shard_id for shard_id, shard in shards.items() if shard.is_accepting_rows)
        if not accepting:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "no shard is accepting rows")
        writable = sorted(set(accepting) - self._list_unwritable_shards()) or accepting
        local_nodes = {node.node_id for node in self._topology.nodes.values() if node.host_id == self._host_id}
        self._writable_shard_ids = writable
        self._shard_sets = (tuple(sorted(shards)), tuple(sorted(shards.keys() - set(writable))))
        self._local_shard_ids = (
            [shard_id for shard_id in writable if shard_id in epochs and epochs[shard_id].primary in local_nodes]
            or [shard_id for shard_id in writable if local_nodes.intersection(shards[shard_id].replicas)]
            or writable
        )
        self._expiry_s = time.monotonic() + REFRESH_INTERVAL_S
