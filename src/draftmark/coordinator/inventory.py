"""What a node offers while it waits for the coordinator to be rebuilt."""

from typing import Literal

import msgspec

from draftmark.coordinator.base import Entry
from draftmark.rpc import Empty, Method

WAITING_NODES_PREFIX = "waiting_nodes/"  # NodeRecord, by node id, in the empty coordinator.


class ShardRecords(msgspec.Struct, frozen=True):
    incarnation: bytes
    entries: dict[str, Entry]
    format_version: Literal[1] = 1


class NodeInventory(msgspec.Struct, frozen=True):
    """What is on the disk of a waiting node. It runs no replica, so none of this changes."""

    cluster_id: str
    shard_records: ShardRecords | None
    max_tick: int  # At least every tick that its replicas have closed.
    copy_incarnation: bytes  # Of its copy of every key; empty if it has none.
    copy_revision: int
    is_intact: bool


READ_INVENTORY = Method("rebuild.read_inventory", Empty, NodeInventory)
READ_COPY = Method("rebuild.read_copy", int, dict[str, Entry])  # Returns the next entries after that many.
