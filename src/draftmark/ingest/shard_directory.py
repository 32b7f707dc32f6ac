"""Which shards a gateway sends new batches to."""

import random
import time
from collections.abc import Callable

from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.routing_maps import ShardSets

REFRESH_INTERVAL_S = 0.25
# Small batches with placement 'arrival' share a shard, and so a message, up to these limits.
MAX_TURN_BYTES = 512 << 10
MAX_TURN_S = 0.1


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
        self._turn_number = random.getrandbits(32)
        self._turn_bytes = 0
        self._turn_start_s = 0.0
        topology.add_listener(self._invalidate_lists)

    def get_shard_sets(self) -> ShardSets:
        self._refresh_lists()
        return self._shard_sets

    def list_writable_shards(self) -> list[int]:
        self._refresh_lists()
        return self._writable_shard_ids

    def require_local_shard(self) -> None:
        self._refresh_lists()
        if not self._local_shard_ids:
            has_node = any(node.host_id == self._host_id for node in self._topology.nodes.values())
            message = f"no node with the gateway's --host-id, {self._host_id}, holds a writable shard"
            raise DraftmarkError(ErrorCode.UNAVAILABLE if has_node else ErrorCode.INVALID_REQUEST, message)

    def select_local_shard(self, size_bytes: int) -> int:
        """Rotate over the writable shards whose primary, or else another replica, is on this host, or else all."""
        self._refresh_lists()
        if self._turn_bytes >= MAX_TURN_BYTES or time.monotonic() - self._turn_start_s >= MAX_TURN_S:
            self._turn_number += 1
            self._turn_bytes, self._turn_start_s = 0, time.monotonic()
        self._turn_bytes += size_bytes
        shard_ids = self._local_shard_ids or self._writable_shard_ids
        return shard_ids[self._turn_number % len(shard_ids)]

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
        self._local_shard_ids = [
            shard_id for shard_id in writable if shard_id in epochs and epochs[shard_id].primary in local_nodes
        ] or [shard_id for shard_id in writable if local_nodes.intersection(shards[shard_id].replicas)]
        self._expiry_s = time.monotonic() + REFRESH_INTERVAL_S
