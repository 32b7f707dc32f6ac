"""What consumers and gateways agree on about streams. journal/streams.md describes the protocol."""

from typing import Annotated

import msgspec

STREAM_NAME_PATTERN = r"[\w.-]{1,249}:[\w.:-]{1,100}"  # The topic, and what identifies the partition.

_Count = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]


class StreamPosition(msgspec.Struct, frozen=True):
    """The records before `start_offset` are stored. Those up to `end_offset` are reserved as one batch."""

    start_offset: _Count = 0
    end_offset: _Count = 0  # Exclusive.
    timestamp_ms: _Count = 0  # Of the record at `record_offset`, or 0 if unknown.
    lag_record_count: _Count = 0  # After `end_offset`, when the batch was reserved.
    dead_letter_count: _Count = 0  # Before `end_offset`.
    changed_at_ms: _Count = 0  # By the consumer's clock, or 0 if unknown. It tells offset 0 from an unread partition.
    topic_id: Annotated[str, msgspec.Meta(max_length=64)] = ""  # Kafka's, or empty if unknown.
    record_digest: Annotated[str, msgspec.Meta(max_length=64)] = ""  # Of the record at `record_offset`, likewise.
    marker_count: _Count = 0  # The last offsets before `end_offset` that had no record, such as transaction markers.
    skipped_field_count: _Count = 0  # In the records before `end_offset`.

    @property
    def record_offset(self) -> int:
        return self.end_offset - self.marker_count - 1


class PositionChange(msgspec.Struct, frozen=True):
    expected: StreamPosition
    position: StreamPosition
