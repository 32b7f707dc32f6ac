"""The manifest: a store's durable state and the list of its files, replaced atomically.

The file is a magic number, the format version and the XXH3 checksum of the body, followed by a MessagePack body.
"""

import struct
from pathlib import Path

import msgspec
import xxhash

from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.formats import LATEST_FORMATS, get_active_formats
from draftmark.storage.batch_archive import ArchiveInfo
from draftmark.storage.data_files import write_durably
from draftmark.storage.files import sync_directory
from draftmark.storage.segments import SegmentInfo
from draftmark.storage.shard_state import ShardState

MANIFEST_NAME = "MANIFEST"
TEMPORARY_MANIFEST_NAME = "MANIFEST.tmp"
_MAGIC = b"DMSTORE\0"
_HEADER = struct.Struct("<8sQQ")


class TableInfo(msgspec.Struct, frozen=True):
    schema: TableSchema  # The widest schema that rows were written with.
    segments: list[SegmentInfo]  # In log order.


class Manifest(msgspec.Struct, frozen=True):
    shard_id: int
    index: int
    state: ShardState
    tables: list[TableInfo] = []
    archives: list[ArchiveInfo] = []
    key_archives: list[ArchiveInfo] = []  # Of `ShardState.stored_keys`.


def encode_manifest(manifest: Manifest) -> bytes:
    body, version = msgspec.msgpack.encode(manifest), get_active_formats().shard_manifest
    return _HEADER.pack(_MAGIC, version, xxhash.xxh3_64_intdigest(body, version)) + body


def read_manifest(path: Path, shard_id: int) -> Manifest:
    """Earlier formats are subsets: 3 and 2 have fewer fields of batches, and 1 has only Parquet segments."""
    data = path.read_bytes() if path.exists() else b""
    if len(data) < _HEADER.size:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"manifest {path} is missing or truncated")
    magic, version, checksum = _HEADER.unpack_from(data)
    body = data[_HEADER.size :]
    # The version seeds the checksum, which distinguishes a damaged version field from a newer format.
    if magic != _MAGIC or checksum != xxhash.xxh3_64_intdigest(body, version):
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"manifest {path} has a checksum mismatch")
    if version > (max_version := LATEST_FORMATS.shard_manifest):
        raise DraftmarkError(
            ErrorCode.UNSUPPORTED, f"manifest {path} has format version {version}, expected at most {max_version}"
        )
    manifest = msgspec.msgpack.decode(body, type=Manifest)
    if manifest.shard_id != shard_id:
        raise DraftmarkError(
            ErrorCode.CORRUPT_DATA, f"manifest {path} has shard_id {manifest.shard_id}, expected {shard_id}"
        )
    return manifest


def replace_manifest(directory: Path, manifest: Manifest) -> None:
    """Durably replace the manifest. The contents of the files that it lists must already be fsynced."""
    write_durably(directory / TEMPORARY_MANIFEST_NAME, [encode_manifest(manifest)])
    # The directory entries of new files must be durable before the rename can be.
    sync_directory(directory)
    (directory / TEMPORARY_MANIFEST_NAME).replace(directory / MANIFEST_NAME)
    sync_directory(directory)
