"""One member of a consumer group. Kafka assigns the partitions; their offsets come from the table's positions."""

import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass
from typing import Any

import xxhash
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

from draftmark.client.connection import Client
from draftmark.client.kafka.decoding import RecordDecoder
from draftmark.client.kafka.offsets import BROKER_TIMEOUT_S, OffsetChecker
from draftmark.client.kafka.partition import DeadLetterTopic, Partition, PositionConflictError
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.streams import StreamPosition
from draftmark.schema import TableSchema

ROUND_DURATION_S = 1.0
MAX_ROUND_BYTES = 64 << 20

_RECORD_OVERHEAD_BYTES = 200
_POLL_RECORD_COUNT = 5000
_POLL_TIMEOUT_S = 0.1
_THREAD_COUNT = 8
_MAX_DEAD_LETTER_BYTES = 1_000_000_000  # The most that librdkafka allows, which leaves the limit to the brokers.
_DEFAULT_PROPERTIES = {"session.timeout.ms": 10_000, "fetch.queue.backoff.ms": 10}
_FIXED_PROPERTIES = {
    "enable.auto.commit": False,
    "enable.partition.eof": True,
    "auto.offset.reset": "error",
    "group.protocol": "classic",  # `_load_positions` replaces the whole assignment.
    "partition.assignment.strategy": "range",
}
_TRANSIENT_CODES = (
    KafkaError._TIMED_OUT,
    KafkaError._TIMED_OUT_QUEUE,
    KafkaError._TRANSPORT,
    KafkaError._ALL_BROKERS_DOWN,
    KafkaError._AUTO_OFFSET_RESET,
    KafkaError.OFFSET_NOT_AVAILABLE,
    KafkaError.LEADER_NOT_AVAILABLE,
    KafkaError.NOT_LEADER_FOR_PARTITION,
)

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Subscription:
    properties: dict[str, Any]  # Of librdkafka.
    topic: str
    group: str | None
    dead_letter_topic: str | None
    stream_id: str
    min_offsets: dict[int, int]  # By partition. Earlier records are skipped.


def format_name_prefix(topic: str, cluster_id: str | None, stream_id: str) -> str:
    """Return what the stream names of a topic's partitions have in common. It is part of the stored format."""
    return f"{topic}:{xxhash.xxh3_64_hexdigest(f'{cluster_id}/{stream_id}'.encode())}"


class TopicConsumer:
    def __init__(self, client: Client, schema: TableSchema, subscription: Subscription, decoder: RecordDecoder) -> None:
        self._client = client
        self._schema = schema
        self._subscription = subscription
        self._topic = subscription.topic
        self._decoder = decoder
        group = subscription.group or f"draftmark-{schema.table_id}-{self._topic}"
        properties = {**_DEFAULT_PROPERTIES, **subscription.properties, **_FIXED_PROPERTIES, "group.id": group}
        self._consumer = Consumer(properties)
        self._offset_checker = OffsetChecker(properties, self._topic, subscription.min_offsets)
        self._dead_letters = None
        if subscription.dead_letter_topic:
            producer = Producer({"message.max.bytes": _MAX_DEAD_LETTER_BYTES} | subscription.properties)
            self._dead_letters = DeadLetterTopic(producer, subscription.dead_letter_topic)
        self._partitions: dict[int, Partition] = {}
        self._new_assignment: list[int] | None = None  # The partitions whose positions must be loaded.

    def run_rounds(self, should_stop: Callable[[], bool]) -> None:
        with closing(self._consumer), ThreadPoolExecutor(_THREAD_COUNT, "partition") as executor:
            name_prefix = self._identify_topic()
            self._consumer.subscribe(
                [self._topic],
                on_assign=lambda _, partitions: self._change_assignment([each.partition for each in partitions]),
                on_revoke=lambda *_: self._drop_partitions([]),
            )
            while not should_stop():
                self._fetch_records()
                if self._new_assignment is not None:
                    self._load_positions(name_prefix, self._new_assignment)
                    continue
                self._refresh_schema()
                if not all(list(executor.map(self._store_partition, self._partitions))):
                    self._change_assignment(list(self._partitions))
            for partition in self._partitions.values():
                with suppress(PositionConflictError):
                    partition.release_batch()

    def _identify_topic(self) -> str:
        metadata = self._consumer.list_topics(self._topic, BROKER_TIMEOUT_S)
        if error := metadata.topics[self._topic].error:
            raise KafkaException(error)
        for index in self._subscription.min_offsets.keys() - metadata.topics[self._topic].partitions.keys():
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"--skip-to: {self._topic} has no partition {index}")
        return format_name_prefix(self._topic, metadata.cluster_id, self._subscription.stream_id)

    def _drop_partitions(self, new_assignment: list[int]) -> None:
        self._partitions, self._new_assignment = {}, new_assignment

    def _change_assignment(self, indices: list[int]) -> None:
        self._drop_partitions(indices)
        self._consumer.assign([])

    def _load_positions(self, name_prefix: str, indices: list[int]) -> None:
        """Check every partition before any position changes. If no broker answers, the next round retries."""
        partitions = {
            index: Partition(self._client, self._schema, f"{name_prefix}:{index}", self._decoder, self._dead_letters)
            for index in indices
        }
        try:
            starts = self._offset_checker.find_starts({index: item.position for index, item in partitions.items()})
        except KafkaException as error:
            if error.args[0].code() not in _TRANSIENT_CODES:
                raise
            return logger.warning("Kafka: %s", error.args[0].str())
        self._partitions, self._new_assignment, assignment = partitions, None, []
        for index, partition in partitions.items():
            start, previous = starts[index], partition.position
            try:
                partition.skip_records(start.offset, start.timestamp_ms)
            except PositionConflictError:
                return self._drop_partitions(indices)
            first_offset = start.low_offset if previous == StreamPosition() else previous.start_offset
            if first_offset < start.offset:
                logger.warning(
                    "partition %d of %s: skipped offsets %d to %d", index, self._topic, first_offset, start.offset - 1
                )
            assignment.append(TopicPartition(self._topic, index, start.offset))
        if assignment:
            self._consumer.assign(assignment)

    def _fetch_records(self) -> None:
        deadline_s, size_bytes = time.monotonic() + ROUND_DURATION_S, 0
        while time.monotonic() < deadline_s and size_bytes < MAX_ROUND_BYTES:
            records: list[Any] = self._consumer.consume(_POLL_RECORD_COUNT, _POLL_TIMEOUT_S)
            if self._new_assignment is not None:
                return
            for record in records:
                if (error := record.error()) is None:
                    self._partitions[record.partition()].records.append(record)
                elif error.code() == KafkaError._PARTITION_EOF:
                    self._partitions[record.partition()].fetched_offset = record.offset()
                elif error.code() == KafkaError._AUTO_OFFSET_RESET:  # `_load_positions` reports the missing offsets.
                    return self._change_assignment(list(self._partitions))
                elif error.retriable() or error.code() == KafkaError._MAX_POLL_EXCEEDED:
                    logger.warning("Kafka: %s", error.str())
                else:
                    raise KafkaException(error)
            size_bytes += sum(map(len, records)) + _RECORD_OVERHEAD_BYTES * len(records)

    def _refresh_schema(self) -> None:
        if any(partition.records for partition in self._partitions.values()):
            self._schema = self._client.refresh_table(self._schema)

    def _store_partition(self, index: int) -> bool:
        """Return False if the partition's position must be loaded again."""
        partition = self._partitions[index]
        partition.schema, previous = self._schema, partition.position
        _, high_offset = self._consumer.get_watermark_offsets(TopicPartition(self._topic, index), cached=True)
        try:
            partition.store_records(high_offset)
        except PositionConflictError:
            return False
        except DraftmarkError as error:
            if error.code is ErrorCode.UNKNOWN_COLUMN and self._client.refresh_table(self._schema) != partition.schema:
                return False
            cause, position = error.message, partition.position
            if error.code in (ErrorCode.IDEMPOTENCY_CONFLICT, ErrorCode.ALREADY_EXISTS):
                cause = (
                    f"the batch from offset {position.start_offset} may be partly stored, and cannot be repeated "
                    f"({error.code}); --skip-to {index} {position.end_offset} continues after it"
                )
            raise DraftmarkError(error.code, f"partition {index} of {self._topic}: {cause}") from None
        if partition.position != previous:  # Only for Kafka's own lag monitoring.
            self._consumer.commit(offsets=[TopicPartition(self._topic, index, partition.position.end_offset)])
        return True
