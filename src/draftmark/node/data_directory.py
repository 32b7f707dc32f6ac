"""A node's data directory: its lock, its identity cookie, and the layout and marker of each replica."""

import fcntl
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
import xxhash

from draftmark.controller.clock import BOOT_ID
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.formats import LATEST_FORMATS, get_active_formats
from draftmark.storage.files import create_directory, sync_directory, write_file_atomically


class NodeIdentity(msgspec.Struct, frozen=True):
    format_version: int  # 1 has the same layout as 2. The releases that write it refuse any other.
    cluster_id: str
    node_id: str


class ReplicaMarker(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    generation: int
    is_intact: bool
    checksum: int | None = None  # Absent in the markers of version 0.3.0 and earlier.

    def compute_checksum(self) -> int:
        return xxhash.xxh32_intdigest(msgspec.json.encode((self.generation, self.is_intact)))


class ReplicaDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.store_path = path / "store"
        self.staging_path = path / "staging"
        self.quarantine_path = path / "corrupt"
        self._marker_path = path / "replica.json"

    def read_marker(self) -> ReplicaMarker | None:
        """Return None if it is absent or damaged."""
        try:
            marker = msgspec.json.decode(self._marker_path.read_bytes(), type=ReplicaMarker)
        except (FileNotFoundError, ValueError):
            return None
        return marker if marker.checksum in (None, marker.compute_checksum()) else None

    def write_marker(self, marker: ReplicaMarker) -> None:
        marker = msgspec.structs.replace(marker, checksum=marker.compute_checksum())
        create_directory(self.path)
        write_file_atomically(self._marker_path, msgspec.json.encode(marker))

    def mark_damaged(self) -> None:
        marker = self.read_marker()
        if marker is None and self._marker_path.exists():  # A later read may succeed.
            self._marker_path.unlink(missing_ok=True)
            sync_directory(self.path)
        elif marker is not None and marker.is_intact:
            marker = msgspec.structs.replace(marker, is_intact=False)
            if marker.checksum is None:  # Its generation is unverified, so it must not gain a checksum.
                write_file_atomically(self._marker_path, msgspec.json.encode(marker))
            else:
                self.write_marker(marker)

    def discard_store(self) -> None:
        """Move a corrupt store aside, replacing any earlier one."""
        self._move_store(self.quarantine_path)

    def supersede_store(self, generation: int) -> None:
        """Move aside the store that the override of `generation` replaces. It may have rows that no other has."""
        self._move_store(self.path / f"superseded-{generation}")

    def _move_store(self, target_path: Path) -> None:
        self.mark_damaged()
        if self.store_path.exists():
            shutil.rmtree(target_path, ignore_errors=True)
            self.store_path.rename(target_path)
            sync_directory(self.path)

    def delete_staging(self) -> None:
        shutil.rmtree(self.staging_path, ignore_errors=True)

    def delete(self) -> None:
        """Rename first, so that a crash cannot leave half of a replica. Superseded stores are kept beside it."""
        if not self.path.exists():
            return
        for path in list(self.path.glob("superseded-*")):
            path.rename(self.path.with_suffix(f".{path.name}"))
        deleted_path = self.path.with_suffix(".deleted")
        shutil.rmtree(deleted_path, ignore_errors=True)
        self.path.rename(deleted_path)
        sync_directory(self.path.parent)
        shutil.rmtree(deleted_path)


class DataDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.wal_path = path / "wal"
        self.shard_records_path = path / "shard-records.json"
        self.coordinator_copy_path = path / "coordinator-copy.sqlite"
        self.unverified_path = path / "unverified"  # In an empty or old directory, until the coordinator is accepted.
        self._identity_path = path / "identity.json"
        self._shards_path = path / "shards"

    @contextmanager
    def hold_lock(self) -> Iterator[None]:
        create_directory(self.path)
        with (self.path / "lock").open("w") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise DraftmarkError(
                    ErrorCode.ALREADY_EXISTS, f"data_directory {self.path} is in use by another process"
                ) from None
            yield

    def identify_lock(self) -> str:
        """Two processes that get the same result while they hold the lock did not run at once. A copy has another."""
        status = (self.path / "lock").stat()
        return f"{BOOT_ID}/{status.st_dev}/{status.st_ino}"

    def read_identity(self) -> NodeIdentity | None:
        try:
            return msgspec.json.decode(self._identity_path.read_bytes(), type=NodeIdentity)
        except (FileNotFoundError, NotADirectoryError, ValueError):
            return None

    def verify_identity(self, cluster_id: str, node_id: str) -> None:
        """Refuse a directory of another node or cluster, or of a later format version. Write nothing."""
        expected, actual = NodeIdentity(LATEST_FORMATS.data_directory, cluster_id, node_id), self.read_identity()
        if actual and actual != NodeIdentity(min(actual.format_version, expected.format_version), cluster_id, node_id):
            raise DraftmarkError(
                ErrorCode.INVALID_REQUEST, f"data_directory {self.path} belongs to {actual}, expected {expected}"
            )

    def check_identity(self, cluster_id: str, node_id: str) -> None:
        """Like `verify_identity`, but write the cookie if it is absent or of an earlier format version."""
        self.verify_identity(cluster_id, node_id)
        if (actual := self.read_identity()) is None:
            self.mark_replicas_damaged()
            self.mark_unverified()
        if actual != (expected := NodeIdentity(get_active_formats().data_directory, cluster_id, node_id)):
            write_file_atomically(self._identity_path, msgspec.json.encode(expected))

    def mark_unverified(self) -> None:
        write_file_atomically(self.unverified_path, b"")

    def mark_verified(self) -> None:
        if self.unverified_path.exists():
            self.unverified_path.unlink()
            sync_directory(self.path)

    def create_layout(self) -> None:
        if not any(self.wal_path.glob("*.wal")):
            self.mark_replicas_damaged()
        create_directory(self.wal_path)
        create_directory(self._shards_path)
        for path in self._shards_path.glob("*.deleted"):
            shutil.rmtree(path)

    def get_replica_directory(self, shard_id: int) -> ReplicaDirectory:
        return ReplicaDirectory(self._shards_path / str(shard_id))

    def list_shard_ids(self) -> list[int]:
        return sorted(int(path.name) for path in self._shards_path.glob("*") if path.name.isdecimal())

    def mark_replicas_damaged(self) -> None:
        for shard_id in self.list_shard_ids():
            self.get_replica_directory(shard_id).mark_damaged()
