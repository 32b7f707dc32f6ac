"""The RPC methods of replication."""

import msgspec

from draftmark.coordinator.base import Inspection
from draftmark.coordinator.records import Registration
from draftmark.replication.messages import Message, PollReply, Position
from draftmark.rpc import Empty, Method


class Envelope(msgspec.Struct, frozen=True, array_like=True):
    shard_id: int
    generation: int
    sender: str
    sender_registration: Registration
    recipient: str
    recipient_registration: Registration  # The latest that the sender knows of.
    message: Message


class ReplicaStatus(msgspec.Struct, frozen=True):
    shard_id: int
    epoch: int
    is_primary: bool
    is_trusted: bool
    is_intact: bool
    is_fully_replicated: bool  # Only a primary reports True.
    last_entry_epoch: int
    last_index: int
    durable_index: int
    commit_index: int
    stored_bytes: int
    has_damaged_file: bool = False
    lacks_space: bool = False  # For the entries or the snapshot that it needs.


class ShardCopy(msgspec.Struct, frozen=True):
    """What a node could contribute to the recovery of a shard."""

    last: Position  # Its index is 0 if the copy is empty.
    has_damaged_file: bool = False
    vote: PollReply | None = None  # None if the replica does not run.
    is_primary: bool = False


class CopyContents(msgspec.Struct, frozen=True):
    """What a copy would hold as the source of an override."""

    closed_tick: int
    row_counts: dict[int, int]  # By tick, without the rows of the file that is known to be damaged.
    damaged_row_counts: dict[int, int]  # By tick.
    first_ticks: dict[str, int]  # Of each table with rows, by table id.
    deletion_counts: dict[str, int]  # The last deletion that has reached each such table.


class NodeReport(msgspec.Struct, frozen=True):
    node_id: str
    incarnation: int  # Different after every restart, which resets `exchanged_bytes`.
    replicas: list[ReplicaStatus]
    is_disk_slow: bool
    indirect_callers: list[str]  # The processes that reach this node only through a detour.
    unreachable_members: tuple[str, ...]  # Of the coordinator.
    inspection: Inspection  # Of the coordinator. Empty unless this node is the controller.
    exchanged_bytes: dict[str, int]  # By purpose.
    disk_free_bytes: int  # Of the file system, which other nodes may share.
    disk_total_bytes: int
    storage_problems: list[tuple[str, str]] = []  # The kind and message of each.
    is_process_slow: bool = False
    disk_id: int = 0  # Equal for the nodes of a host that share a file system.
    # The shards whose repair or drain waits for a node with disk space. Empty unless this node is the controller.
    unplaced_shard_ids: list[int] = []


class SnapshotRequest(msgspec.Struct, frozen=True):
    shard_id: int
    requester: str


class SnapshotFile(msgspec.Struct, frozen=True):
    name: str
    size_bytes: int
    modified_ns: int  # Tells apart files of one name in successive checkpoints.


class SnapshotManifest(msgspec.Struct, frozen=True):
    generation: int
    source_epoch: int
    position: int  # Packed.
    files: list[SnapshotFile]


class SnapshotChunkRequest(msgspec.Struct, frozen=True):
    snapshot: SnapshotRequest
    file: SnapshotFile
    offset: int


class SnapshotChunk(msgspec.Struct, frozen=True):
    data: bytes
    checksum: int


DELIVER_MESSAGE = Method("replication.deliver_message.v3", Envelope, Empty, "replication")
# Messages of one method stay in order. With a method of their own, entries do not delay heartbeats.
DELIVER_ENTRIES = Method("replication.deliver_entries.v1", Envelope, Empty, "replication")
# Takes the node id, and its latest registration that the caller knows of.
REPORT_NODE = Method("replication.report_node.v3", tuple[str, Registration], NodeReport)
DESCRIBE_COPY = Method("replication.describe_copy.v1", tuple[str, int], ShardCopy)  # Takes the node and shard ids.
INSPECT_COPY = Method("replication.inspect_copy.v1", int, CopyContents)  # Takes the shard id.
OPEN_SNAPSHOT = Method("replication.open_snapshot.v1", SnapshotRequest, SnapshotManifest, "replication")
READ_CHUNK = Method("replication.read_chunk.v1", SnapshotChunkRequest, SnapshotChunk, "replication")
CLOSE_SNAPSHOT = Method("replication.close_snapshot.v1", SnapshotRequest, Empty, "replication")
