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
from confluent_kafka.admin import AdminClient

from draftmark.catalog.schema import TableSchema
from draftmark.client.connection import Client
from draftmark.client.kafka.decoding import RecordDecoder
from draftmark.client.kafka.offsets import BROKER_TIMEOUT_S, OffsetChecker, fetch_topic_id
from draftmark.client.kafka.partition import (
    DeadLetterTopic,
    DivergedLogError,
    Partition,
    PositionConflictError,
    derive_batch_key,
)
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.keys import FINGERPRINT_SEPARATOR
from draftmark.ingest.streams import StreamPosition

ROUND_DURATION_S = 1.0
MAX_ROUND_BYTES = 64 << 20

_RECORD_OVERHEAD_BYTES = 200
_POLL_RECORD_COUNT = 5000
_POLL_TIMEOUT_S = 0.1
_TOPIC_ID_TIMEOUT_S = 5.0
_TOPIC_ID_RETRY_DELAY_S = 0.5
_GROUP_CHECK_INTERVAL_S = 5.0
_GROUP_CHECK_TIMEOUT_S = 1.0
_THREAD_COUNT = 8
_MAX_DEAD_LETTER_BYTES = 1_000_000_000  # The most that librdkafka allows, which leaves the limit to the brokers.
_DEFAULT_PROPERTIES = {"session.timeout.ms": 10_000, "fetch.queue.backoff.ms": 10, "check.crcs": True}
_FIXED_PROPERTIES = {
    "enable.auto.commit": False,
    "enable.partition.eof": True,
    "auto.offset.reset": "error",
    "group.protocol": "classic",  # `_load_positions` replaces the whole assignment.
    "partition.assignment.strategy": "range",
}
# librdkafka omits the batch that causes one of these, and continues after it.
_UNREADABLE_BATCH_CODES = (KafkaError._BAD_COMPRESSION, KafkaError._BAD_MSG, KafkaError._NOT_IMPLEMENTED)
# A retry cannot resolve these. A broker's restart causes too many other codes to list, and the binding does not set
# `retriable` on the error of a fetch.
_PERMANENT_CODES = (
    *_UNREADABLE_BATCH_CODES,
    KafkaError._AUTHENTICATION,
    KafkaError._FATAL,
    KafkaError._INVALID_ARG,
    KafkaError._UNSUPPORTED_FEATURE,
    KafkaError.CLUSTER_AUTHORIZATION_FAILED,
    KafkaError.GROUP_AUTHORIZATION_FAILED,
    KafkaError.MSG_SIZE_TOO_LARGE,
    KafkaError.SASL_AUTHENTICATION_FAILED,
    KafkaError.TOPIC_AUTHORIZATION_FAILED,
    KafkaError.UNKNOWN_TOPIC_OR_PART,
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
    accepts_unknown_topic: bool = False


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
        self._offset_checker = OffsetChecker(
            properties, self._topic, subscription.min_offsets, subscription.accepts_unknown_topic
        )
        self._admin_client = AdminClient(subscription.properties | {"allow.auto.create.topics": False})
        self._topic_id = ""  # When the positions were loaded.
        self._is_cluster_checked = False
        self._dead_letters = None
        if subscription.dead_letter_topic:
            producer = Producer({"message.max.bytes": _MAX_DEAD_LETTER_BYTES} | subscription.properties)
            self._dead_letters = DeadLetterTopic(producer, subscription.dead_letter_topic)
        self._partitions: dict[int, Partition] = {}
        self._new_assignment: list[int] | None = None  # The partitions whose positions must be loaded.
        self._partition_indices: set[int] = set()  # Of the topic, at the start.
        self._committed_offsets: dict[int, int] = {}  # Of the group, by partition, at the last check.
        self._next_group_check_s = 0.0

    def run_rounds(self, should_stop: Callable[[], bool]) -> None:
        with closing(self._consumer):
            name_prefix = self._identify_topic()
            try:
                self._consume_topic(name_prefix, should_stop)
            except DivergedLogError as error:
                raise DraftmarkError(error.code, f"{error}; {self._format_divergence_advice(name_prefix)}") from None
            except DraftmarkError as error:
                if not error.retryable:  # The restart may have other options or columns, and could not repeat a batch.
                    with suppress(DraftmarkError):
                        self._release_batches()
                raise

    def _consume_topic(self, name_prefix: str, should_stop: Callable[[], bool]) -> None:
        with ThreadPoolExecutor(_THREAD_COUNT, "partition") as executor:
            self._consumer.subscribe(
                [self._topic],
                on_assign=lambda _, partitions: self._change_assignment([each.partition for each in partitions]),
                on_revoke=lambda *_: self._drop_partitions([]),
            )
            while not should_stop():
                self._check_group(name_prefix)
                fetch_error = self._fetch_records()
                if self._new_assignment is not None:
                    self._load_positions(name_prefix, self._new_assignment)
                    continue
                self._refresh_schema()
                if not self._verify_fetched_topic() or not all(
                    list(executor.map(self._store_partition, self._partitions))
                ):
                    self._change_assignment(list(self._partitions))
                elif fetch_error:
                    self._release_batches()
                    raise fetch_error
            self._release_batches()

    def _check_group(self, name_prefix: str) -> None:
        """Refuse a group of which another member commits offsets that the table's positions have not reached."""
        indices = self._partition_indices - self._partitions.keys()
        if not self._subscription.group or not indices or time.monotonic() < self._next_group_check_s:
            return
        self._next_group_check_s = time.monotonic() + _GROUP_CHECK_INTERVAL_S
        try:
            partitions = [TopicPartition(self._topic, index) for index in indices]
            commits = self._consumer.committed(partitions, _GROUP_CHECK_TIMEOUT_S)
        except KafkaException:  # The next check has the same evidence.
            return
        for index, offset in ((each.partition, each.offset) for each in commits if not each.error):
            # An unchanged offset may be from an earlier use of the group. A member commits after it has stored.
            is_changed = self._committed_offsets.setdefault(index, offset) != offset
            if (
                is_changed
                and offset > self._client.exchange_position(self._schema, f"{name_prefix}:{index}").end_offset
            ):
                raise DraftmarkError(
                    ErrorCode.INVALID_REQUEST,
                    f"another member of --group {self._subscription.group} reads partition {index} of {self._topic}, "
                    f'but not into table "{self._schema.name}" with this --stream-id; use a group for each table',
                )
            self._committed_offsets[index] = offset

    def _release_batches(self) -> None:
        for partition in self._partitions.values():
            with suppress(PositionConflictError):
                partition.release_batch()

    def _identify_topic(self) -> str:
        metadata = self._consumer.list_topics(self._topic, BROKER_TIMEOUT_S)
        if error := metadata.topics[self._topic].error:
            raise KafkaException(error)
        self._partition_indices = set(metadata.topics[self._topic].partitions)
        for index in self._subscription.min_offsets.keys() - self._partition_indices:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"--skip-to: {self._topic} has no partition {index}")
        return format_name_prefix(self._topic, metadata.cluster_id, self._subscription.stream_id)

    def _fetch_positions(self, name_prefix: str) -> dict[int, StreamPosition]:
        indices = sorted(self._consumer.list_topics(self._topic, BROKER_TIMEOUT_S).topics[self._topic].partitions)
        return {index: self._client.exchange_position(self._schema, f"{name_prefix}:{index}") for index in indices}

    def _check_cluster(self, name_prefix: str) -> None:
        """Record the stream's Kafka cluster in an empty batch. Another one may be a mirror, with the same records."""
        key = derive_batch_key(f"{self._topic}:cluster:{self._subscription.stream_id!a}", 0)
        cluster_hash = name_prefix.rpartition(":")[2]
        try:
            list(self._client.insert_parts(self._schema, [], key + FINGERPRINT_SEPARATOR + cluster_hash, parallelism=1))
        except DraftmarkError as error:
            if error.code is not ErrorCode.IDEMPOTENCY_CONFLICT:
                raise
            # Version 0.3.0 may have read several clusters under one stream id.
            if set(self._fetch_positions(name_prefix).values()) <= {StreamPosition()}:
                raise DraftmarkError(
                    ErrorCode.INVALID_REQUEST,
                    f"the table has read {self._topic} from a Kafka cluster with another id; if this one has other "
                    "records, pass a new --stream-id; if it is a mirror, also pass a --skip-to for each partition, "
                    "with the offset of its first record that is not stored, or records are stored twice",
                ) from None
        self._is_cluster_checked = True

    def _format_divergence_advice(self, name_prefix: str) -> str:
        positions = self._fetch_positions(name_prefix)
        keys = {key: derive_batch_key(f"{name_prefix}:{key}", each.start_offset) for key, each in positions.items()}
        used_keys = self._client.find_used_keys(self._schema, list(keys.values()))
        begun = {index: positions[index] for index, key in keys.items() if key in used_keys}
        offsets = {index: each.end_offset if index in begun else each.start_offset for index, each in positions.items()}
        options = " ".join(
            f"--skip-to {index} {offset}" for index, offset in offsets.items() if positions[index].end_offset
        )
        advice = (
            f"once no other consumer runs, continue with a new --stream-id and {options}, but for a partition that "
            "Kafka truncated, name the offset of its first new record; without --skip-to, records are stored twice"
        )
        if begun:
            ranges = (f"{each.start_offset} to {each.end_offset - 1} of partition {key}" for key, each in begun.items())
            advice += f"; if a consumer was interrupted, these offsets may be partly stored: {', '.join(ranges)}"
        if any(position.topic_id for position in positions.values()):
            return advice
        return f"if the topic was deleted and created again, pass only a new --stream-id; otherwise, {advice}"

    def _check_topic_id(self, position: StreamPosition) -> None:
        if position.topic_id and not self._topic_id:
            raise KafkaException(KafkaError(KafkaError.LEADER_NOT_AVAILABLE, f"no broker has the id of {self._topic}"))
        if position.topic_id not in ("", self._topic_id):
            raise DraftmarkError(
                ErrorCode.INVALID_REQUEST,
                f"topic {self._topic} was deleted and created again: its id is {self._topic_id}, and was "
                f"{position.topic_id}; pass a new --stream-id to store the new topic",
            )

    def _verify_fetched_topic(self) -> bool:
        """Return whether the fetched records are of the topic whose positions were loaded. A new one has its name."""
        positions = {index: each.position for index, each in self._partitions.items() if each.records}
        if not positions or (self._subscription.accepts_unknown_topic and not self._topic_id):
            return True
        if not self._topic_id:
            with suppress(KafkaException):
                return bool(self._offset_checker.find_starts(positions))
            return False
        # Wait for a new controller here, because `_load_positions` also needs the leader of every partition.
        deadline_s = time.monotonic() + BROKER_TIMEOUT_S
        while time.monotonic() < deadline_s:
            with suppress(KafkaException):  # `_load_positions` reports an error that persists.
                if topic_id := fetch_topic_id(self._admin_client, self._topic, _TOPIC_ID_TIMEOUT_S):
                    return topic_id == self._topic_id
            time.sleep(_TOPIC_ID_RETRY_DELAY_S)
        return False

    def _drop_partitions(self, new_assignment: list[int]) -> None:
        self._partitions, self._new_assignment = {}, new_assignment

    def _change_assignment(self, indices: list[int]) -> None:
        self._drop_partitions(indices)
        self._consumer.assign([])

    def _load_positions(self, name_prefix: str, indices: list[int]) -> None:
        """Check every partition before any position changes. If no broker answers, the next round retries."""

        def open_partition(index: int) -> Partition:
            name = f"{name_prefix}:{index}"
            return Partition(self._client, self._schema, name, self._decoder, self._dead_letters, self._topic_id)

        try:
            self._topic_id = fetch_topic_id(self._admin_client, self._topic)
            partitions = {index: open_partition(index) for index in indices}
            for partition in (open_partition(0), *partitions.values()):  # An earlier topic may have lacked `indices`.
                self._check_topic_id(partition.position)
            starts = self._offset_checker.find_starts({index: item.position for index, item in partitions.items()})
            if not self._is_cluster_checked:
                self._check_cluster(name_prefix)
        except KafkaException as error:
            if error.args[0].code() in _PERMANENT_CODES:
                raise
            return logger.warning("Kafka: %s", error.args[0].str())
        self._partitions, self._new_assignment, assignment = partitions, None, []
        for index, partition in partitions.items():
            start, previous = starts[index], partition.position
            try:
                partition.skip_records(start.offset, start.skipped_record)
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

    def _fetch_records(self) -> DraftmarkError | None:
        """Return the error to raise once the fetched records are stored."""
        deadline_s, size_bytes = time.monotonic() + ROUND_DURATION_S, 0
        while time.monotonic() < deadline_s and size_bytes < MAX_ROUND_BYTES:
            records: list[Any] = self._consumer.consume(_POLL_RECORD_COUNT, _POLL_TIMEOUT_S)
            if self._new_assignment is not None:
                return None
            for record in records:
                if (error := record.error()) is None:
                    self._partitions[record.partition()].records.append(record)
                elif error.code() == KafkaError._PARTITION_EOF:
                    self._partitions[record.partition()].fetched_offset = record.offset()
                elif error.code() == KafkaError._AUTO_OFFSET_RESET:  # `_load_positions` reports the missing offsets.
                    self._change_assignment(list(self._partitions))
                    return None
                elif error.code() in _UNREADABLE_BATCH_CODES:
                    return DraftmarkError(
                        ErrorCode.CORRUPT_DATA,
                        f"partition {record.partition()} of {self._topic}: {error.str()}; if a restart gives the "
                        f"same error, repair the broker's log, or pass --skip-to {record.partition()} with the "
                        "offset after that batch",
                    )
                elif error.code() in _PERMANENT_CODES:
                    raise KafkaException(error)
                else:
                    logger.warning("Kafka: %s", error.str())
            size_bytes += sum(map(len, records)) + _RECORD_OVERHEAD_BYTES * len(records)
        return None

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
            is_mismatch = error.code in (ErrorCode.UNKNOWN_COLUMN, ErrorCode.INVALID_ROW)
            if is_mismatch and self._client.refresh_table(self._schema) != partition.schema:
                return False
            cause, position = error.message, partition.position
            if error.code in (ErrorCode.IDEMPOTENCY_CONFLICT, ErrorCode.ALREADY_EXISTS):
                cause = (
                    f"the batch from offset {position.start_offset} may be partly stored, and cannot be repeated "
                    f"({error.code}); --skip-to {index} {position.end_offset} continues after it"
                )
            error_type = DivergedLogError if isinstance(error, DivergedLogError) else DraftmarkError
            raise error_type(error.code, f"partition {index} of {self._topic}: {cause}") from None
        if partition.position != previous:  # Only for Kafka's own lag monitoring.
            self._consumer.commit(offsets=[TopicPartition(self._topic, index, partition.position.end_offset)])
        return True
