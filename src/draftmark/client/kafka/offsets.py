"""Compares stored positions and `--skip-to` with the records that Kafka retains. Nothing here changes a position."""

import time
from collections.abc import Iterable
from contextlib import closing
from dataclasses import dataclass
from typing import Any

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicCollection, TopicPartition, Uuid
from confluent_kafka.admin import AdminClient

from draftmark.client.kafka.partition import DivergedLogError, verify_record
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.streams import StreamPosition

BROKER_TIMEOUT_S = 20.0


@dataclass(frozen=True)
class PartitionStart:
    low_offset: int  # The earliest that Kafka retains.
    offset: int  # Where storing continues.
    timestamp_ms: int  # Of the record before `offset`, if `offset` is past the stored position; otherwise 0.


@dataclass(frozen=True)
class OffsetChecker:
    properties: dict[str, Any]  # Of librdkafka.
    topic: str
    min_offsets: dict[int, int]

    def find_starts(self, positions: dict[int, StreamPosition]) -> dict[int, PartitionStart]:
        """Return the start of each partition, or raise if one would lose records that `min_offsets` does not skip."""
        with closing(Consumer(self.properties | {"fetch.wait.max.ms": 10})) as consumer:
            ranges = self._fetch_ranges(consumer, positions)

            def fetch_records(offsets: dict[int, int]) -> dict[int, Any]:
                retained = {index: offset for index, offset in offsets.items() if offset in ranges.get(index, ())}
                return self._fetch_records(consumer, retained)

            last_records = fetch_records({index: position.end_offset - 1 for index, position in positions.items()})
            first_records = fetch_records(
                {
                    index: ranges[index].start
                    for index, position in positions.items()
                    if position.changed_at_ms
                    and not position.topic_id
                    and not (position.timestamp_ms and _get_timestamp_ms(last_records.get(index), position.end_offset))
                }
            )
            skipped_records = fetch_records({index: offset - 1 for index, offset in self.min_offsets.items()})
        starts = {}
        for index, position in positions.items():
            try:
                if index in last_records:
                    verify_record(position, last_records[index])
                offset = self._choose_offset(index, position, ranges[index])
                if index in first_records and offset == position.start_offset:
                    _verify_first_record(position, first_records[index])
            except DraftmarkError as error:
                raise type(error)(error.code, f"partition {index} of {self.topic}: {error}") from None
            timestamp_ms = _get_timestamp_ms(skipped_records.get(index), offset)
            starts[index] = PartitionStart(ranges[index].start, offset, timestamp_ms)
        return starts

    def _choose_offset(self, index: int, position: StreamPosition, retained: range) -> int:
        low, high = retained.start, retained.stop
        stored_offset = self.min_offsets.get(index, low) if position == StreamPosition() else position.start_offset
        offset = max(stored_offset, self.min_offsets.get(index, 0))
        prefix = f"Kafka has offsets {low} to {high}, but not"
        if position.end_offset > high:
            raise DivergedLogError(ErrorCode.INVALID_REQUEST, f"{prefix} {position.end_offset}")
        if offset > high:
            message = f"{prefix} {offset}, which --skip-to names"
        elif offset < low:
            message = f"{prefix} {offset}; --skip-to {index} {max(low, position.end_offset)} accepts the loss"
        elif position.start_offset < offset < position.end_offset:
            message = (
                f"offset {offset} is within a reserved batch; --skip-to {index} {position.end_offset} skips it whole"
            )
        else:
            return offset
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)

    def _fetch_ranges(self, consumer: Consumer, indices: Iterable[int]) -> dict[int, range]:
        return {
            index: range(*consumer.get_watermark_offsets(TopicPartition(self.topic, index), BROKER_TIMEOUT_S))
            for index in indices
        }

    def _fetch_records(self, consumer: Consumer, offsets: dict[int, int]) -> dict[int, Any]:
        """Return the first record from each partition's offset on, if it has one."""
        consumer.assign([TopicPartition(self.topic, index, offset) for index, offset in offsets.items()])
        records, pending_indices = {}, set(offsets)
        while pending_indices:
            record: Any = consumer.poll(BROKER_TIMEOUT_S)
            error = KafkaError(KafkaError._TIMED_OUT) if record is None else record.error()
            if error and error.code() != KafkaError._PARTITION_EOF:
                raise KafkaException(error)
            if record.partition() in pending_indices:
                pending_indices.remove(record.partition())
                consumer.incremental_unassign([TopicPartition(self.topic, record.partition())])
                if not error:
                    records[record.partition()] = record
        return records


def fetch_topic_id(admin_client: AdminClient, topic: str, timeout_s: float = BROKER_TIMEOUT_S) -> str:
    """Return "" if the brokers have no topic ids, as before Kafka 2.8, or name no controller to ask."""
    metadata = admin_client.list_topics(topic, timeout_s)
    if metadata.controller_id not in metadata.brokers:
        return ""
    futures = admin_client.describe_topics(TopicCollection([topic]), request_timeout=timeout_s)
    topic_id = str(futures[topic].result().topic_id)
    return "" if topic_id == str(Uuid(0, 0)) else topic_id


def _get_timestamp_ms(record: Any, end_offset: int) -> int:
    """Return the timestamp of `record` if it is the one before `end_offset`, and otherwise 0."""
    return max(record.timestamp()[1], 0) if record is not None and record.offset() == end_offset - 1 else 0


def _verify_first_record(position: StreamPosition, record: Any) -> None:
    """A record that was written after the position cannot be before it. A time in the future shows nothing."""
    is_newer = max(position.changed_at_ms, position.timestamp_ms) < record.timestamp()[1] <= time.time() * 1000
    if is_newer and record.offset() < position.start_offset:
        message = f"offset {record.offset()} is newer than the position {position.start_offset}"
        raise DivergedLogError(ErrorCode.INVALID_REQUEST, message)
