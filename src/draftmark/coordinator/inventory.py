"""What a node offers while it waits for the coordinator to be rebuilt."""

from typing import Literal

import msgspec

from draftmark.coordinator.base import VersionedValue
from draftmark.rpc import Empty, Method

WAITING_NODES_PREFIX = "waiting_nodes/"  # NodeRecord, by node id, in the empty coordinator.
# By node id, a revision that is at least that of the node's copy. It is written first, so a lower one proves a loss.
COPY_REVISIONS_PREFIX = "copy_revisions/"
# The shards that a view on the missing nodes of the last rebuild may cover further. The next view waits for them.
AWAITED_SHARDS_KEY = "awaited_shards"
SKIPPED_EPOCH_COUNT = 1000  # Far more elections than a shard can hold while its nodes write one small file.


class ShardRecords(msgspec.Struct, frozen=True):
    """The contents of a node's file with a few of the coordinator's entries, such as those of its shards."""

    incarnation: bytes
    entries: dict[str, VersionedValue]
    format_version: Literal[1, 2] = 2
    checksum: int = 0  # Format 1 has none.


class NodeInventory(msgspec.Struct, frozen=True):
    """What is on the disk of a waiting node. It runs no replica, so none of this changes."""

    cluster_id: str
    shard_records: ShardRecords | None
    max_tick: int  # At least every tick that its replicas have closed.
    copy_incarnation: bytes  # Of its copy of every key; empty if it has none.
    copy_revision: int
    is_intact: bool
    node_records: ShardRecords | None = None  # Every NodeRecord, and a recent tick.
    view_record: ShardRecords | None = None
    has_copy_checksum: bool = False
    format_version: int = 0  # Of the process. Those before 3 do not send it.


READ_INVENTORY = Method("rebuild.read_inventory", Empty, NodeInventory)
READ_COPY = Method("rebuild.read_copy", int, dict[str, VersionedValue])  # Returns the next entries after that many.
