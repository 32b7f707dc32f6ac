"""What pyarrow does not expose of an Arrow message: the memory that it takes once decoded.

The field indices are those of Message.fbs and Schema.fbs in the Arrow format. Damage raises struct.error.
"""

import struct
from collections.abc import Iterator

import pyarrow as pa

from draftmark.ingest.decoding.limits import SchemaCharge

_CONTINUATION_MARKER = b"\xff\xff\xff\xff"
_SCHEMA_HEADER, _TIMESTAMP_TYPE = 1, 10


class _Flatbuffer:
    """Tables, vectors and strings are identified by their offsets. An absent one has the offset 0."""

    def __init__(self, data: memoryview) -> None:
        self.data = data

    def follow_offset(self, position: int) -> int:
        return position + struct.unpack_from("<I", self.data, position)[0]

    def find_field(self, table: int, field_index: int) -> int:
        return self.follow_offset(position) if (position := self._locate_field(table, field_index)) else 0

    def read_scalar(self, table: int, field_index: int, layout: str) -> int:
        position = self._locate_field(table, field_index)
        return struct.unpack_from(layout, self.data, position)[0] if position else 0

    def read_length(self, table: int, field_index: int) -> int:
        """Return the length of a string or a vector."""
        start = self.find_field(table, field_index)
        return struct.unpack_from("<I", self.data, start)[0] if start else 0

    def iterate_tables(self, table: int, field_index: int) -> Iterator[int]:
        if start := self.find_field(table, field_index):
            for index in range(struct.unpack_from("<I", self.data, start)[0]):
                yield self.follow_offset(start + 4 + 4 * index)

    def _locate_field(self, table: int, field_index: int) -> int:
        if table == 0:
            return 0
        vtable, entry = table - struct.unpack_from("<i", self.data, table)[0], 4 + 2 * field_index
        if entry >= struct.unpack_from("<H", self.data, vtable)[0]:
            return 0
        offset = struct.unpack_from("<H", self.data, vtable + entry)[0]
        return table + offset if offset else 0


def charge_metadata(stream: memoryview, charge: SchemaCharge) -> None:
    """Charge the fields and texts of the message that starts `stream`, before pyarrow reads it.

    Many offsets can refer to one field or text, and pyarrow copies it for each of them.
    """
    stream = stream[4:] if stream[:4] == _CONTINUATION_MARKER else stream
    size_bytes = int.from_bytes(stream[:4], "little", signed=True)
    if not 0 < size_bytes <= len(stream) - 4:
        return  # The end of the stream, or damage that pyarrow reports.
    buffer = _Flatbuffer(stream[4 : 4 + size_bytes])

    def charge_pairs(table: int, field_index: int) -> None:
        for pair in buffer.iterate_tables(table, field_index):
            charge.add_item(buffer.read_length(pair, 0) + buffer.read_length(pair, 1))

    message = buffer.follow_offset(0)
    charge_pairs(message, 4)
    if buffer.read_scalar(message, 1, "B") == _SCHEMA_HEADER:
        schema = buffer.find_field(message, 2)
        charge_pairs(schema, 2)
        field_lists, field_count = [buffer.iterate_tables(schema, 1)], 0
        for fields in field_lists:
            for field in fields:
                field_count += 1
                charge.check_field_count(field_count)
                is_timestamp = buffer.read_scalar(field, 2, "B") == _TIMESTAMP_TYPE
                zone_bytes = buffer.read_length(buffer.find_field(field, 3), 1) if is_timestamp else 0
                charge.add_item(buffer.read_length(field, 0) + zone_bytes)
                charge_pairs(field, 6)
                field_lists.append(buffer.iterate_tables(field, 5))


def inspect_message(message: pa.ipc.Message) -> tuple[int, int | None, bool]:
    """Return the decompressed size, the dictionary id and the delta flag of a record batch or a dictionary."""
    buffer = _Flatbuffer(memoryview(message.metadata))
    record_batch, dictionary_id, is_delta = buffer.find_field(buffer.follow_offset(0), 2), None, False
    if message.type == "dictionary":
        dictionary_id = buffer.read_scalar(record_batch, 0, "<q")
        is_delta, record_batch = buffer.read_scalar(record_batch, 2, "B") != 0, buffer.find_field(record_batch, 1)
    buffers, is_compressed = buffer.find_field(record_batch, 2), buffer.find_field(record_batch, 3) != 0
    if not buffers:
        return 0, dictionary_id, is_delta
    ranges = struct.unpack_from(f"<{2 * buffer.read_length(record_batch, 2)}Q", buffer.data, buffers + 4)
    if not is_compressed:
        return sum(ranges[1::2]), dictionary_id, is_delta
    size_bytes = sum(
        max(length, struct.unpack_from("<q", message.body, offset)[0])
        for offset, length in zip(ranges[::2], ranges[1::2], strict=True)
        if length
    )
    return size_bytes, dictionary_id, is_delta
