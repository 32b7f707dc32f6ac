"""The format of a write-ahead log segment, as functions of bytes.

A segment is a header followed by records. After each fsync the writer appends a sync marker, which proves that all
bytes before it were durable. So an invalid record is corruption if a marker follows it, and otherwise a torn write
that was never acknowledged. Checksums are seeded with the segment's random salt, so a payload cannot imitate a marker.
"""

import mmap
import struct
from typing import NamedTuple

from xxhash import xxh3_64_intdigest as compute_checksum

from draftmark.errors import DraftmarkError, ErrorCode

FORMAT_VERSION = 1
_MAGIC = b"DMWL"
_CHECKSUM = struct.Struct("<Q")
_SEGMENT_FIELDS = struct.Struct("<4sIQ")  # Magic, version, salt.
_RECORD_FIELDS = struct.Struct("<IIQIQ")  # The fields of RecordHeader.
SEGMENT_HEADER_BYTES = _SEGMENT_FIELDS.size + _CHECKSUM.size
RECORD_HEADER_BYTES = _RECORD_FIELDS.size + _CHECKSUM.size


class RecordHeader(NamedTuple):
    shard_id: int
    epoch: int
    previous: int  # The packed position of the entry before this one.
    size_bytes: int
    payload_checksum: int


_SYNC_MARKER = RecordHeader(0xFFFFFFFF, 0, 0, 0, 0)


class SegmentContents(NamedTuple):
    records: list[tuple[RecordHeader, int]]  # The valid prefix, with payload offsets.
    valid_bytes: int
    is_corrupt: bool


def encode_segment_header(salt: int) -> bytes:
    return _add_checksum(_SEGMENT_FIELDS.pack(_MAGIC, FORMAT_VERSION, salt), 0)


def encode_record_header(header: RecordHeader, salt: int, offset: int) -> bytes:
    """The checksum depends on `offset`, so a record is invalid anywhere else."""
    return _add_checksum(_RECORD_FIELDS.pack(*header), salt ^ offset)


def encode_sync_marker(salt: int) -> bytes:
    """The same bytes at every offset, so that a search finds it past an invalid record."""
    return encode_record_header(_SYNC_MARKER, salt, 0)


def parse_segment(data: bytes | mmap.mmap) -> SegmentContents:
    fields = _read_fields(data, 0, _SEGMENT_FIELDS, 0)
    if fields is None or fields[0] != _MAGIC:  # The header is fsynced before any record is written.
        return SegmentContents([], 0, is_corrupt=len(data) > SEGMENT_HEADER_BYTES)
    _, version, salt = fields
    if version != FORMAT_VERSION:
        raise DraftmarkError(
            ErrorCode.UNSUPPORTED, f"the write-ahead log has format version {version}; expected {FORMAT_VERSION}"
        )
    marker = encode_sync_marker(salt)
    records = []
    offset = SEGMENT_HEADER_BYTES
    with memoryview(data) as view:
        while True:
            if data[offset : offset + RECORD_HEADER_BYTES] == marker:
                offset += RECORD_HEADER_BYTES
            if (fields := _read_fields(data, offset, _RECORD_FIELDS, salt ^ offset)) is None:
                break
            header = RecordHeader(*fields)
            start = offset + RECORD_HEADER_BYTES
            end = start + header.size_bytes
            if end > len(data) or compute_checksum(view[start:end]) != header.payload_checksum:
                break
            records.append((header, start))
            offset = end
    return SegmentContents(records, offset, is_corrupt=data.find(marker, offset) >= 0)


def _add_checksum(fields: bytes, salt: int) -> bytes:
    return fields + _CHECKSUM.pack(compute_checksum(fields, salt))


def _read_fields(data: bytes | mmap.mmap, offset: int, layout: struct.Struct, salt: int) -> tuple | None:
    encoded = data[offset : offset + layout.size + _CHECKSUM.size]
    is_valid = encoded == _add_checksum(encoded[: layout.size], salt)
    return layout.unpack_from(encoded) if is_valid else None
