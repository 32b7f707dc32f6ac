"""Stores the records of one partition: reserves a batch's offsets, then inserts it under a key made of them."""

import bisect
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

import msgspec
import pyarrow as pa
import xxhash
from confluent_kafka import KafkaError, KafkaException, Producer
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.client.connection import Client
from draftmark.client.kafka.decoding import RecordDecoder
from draftmark.client.layouts import MISMATCH_CODES, PartLayout, list_retry_layouts, try_layouts
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.keys import STREAM_KEY_PREFIX
from draftmark.ingest.streams import PositionChange, StreamPosition

_MAX_QUEUED_DEAD_LETTER_COUNT = 1000
_MAX_ADDED_COLUMN_COUNT = 32  # Between two attempts of a batch. Each costs a decoding of it.
_TOMBSTONE_CAUSE = "the record is a tombstone, and consume deletes no rows"


class PositionConflictError(Exception):
    """Another consumer has changed the partition's position."""


class DivergedLogError(DraftmarkError):
    """The records before a position are not the stored ones: the topic was re-created, or the partition truncated."""


def derive_batch_key(stream_name: str, start_offset: int) -> str:
    return f"{STREAM_KEY_PREFIX}{xxhash.xxh3_128_hexdigest(stream_name.encode())}:{start_offset}"


def describe_last_record(position: StreamPosition, record: Any) -> StreamPosition:
    """Return `position` with what `verify_record` needs of `record`, which is the one before its end."""
    return replace(position, timestamp_ms=max(record.timestamp()[1], 0), record_digest=_compute_digest(record))


def _compute_digest(record: Any) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode([record.key(), record.value()]))


def _generate_earlier_layouts(stored: TableSchema) -> Iterator[PartLayout]:
    """Also omit the newest columns, whose fields `--ignore-unknown-fields` skipped before they were added."""
    for count in range(len(stored.columns), stored.min_column_count - 1, -1)[: _MAX_ADDED_COLUMN_COUNT + 1]:
        yield from list_retry_layouts(replace(stored.restore_columns(count), columns=stored.columns[:count]))


def verify_record(position: StreamPosition, record: Any) -> None:
    is_new = position.record_offset < record.offset() < position.end_offset
    if record.offset() == position.record_offset:
        is_new = position.timestamp_ms not in (0, record.timestamp()[1])
        is_new |= position.record_digest not in ("", _compute_digest(record))
    if is_new:
        message = f"offset {record.offset()} has another record than before"
        raise DivergedLogError(ErrorCode.INVALID_REQUEST, message)


@dataclass(frozen=True)
class DeadLetterTopic:
    producer: Producer
    name: str

    def send_records(self, records: list[tuple[Any, str]]) -> None:
        """Return once the brokers have acknowledged each record, with its cause."""
        results: list[KafkaError | None] = []
        for record, cause in records:
            origin = {"topic": record.topic(), "partition": record.partition(), "offset": record.offset()}
            added = [(f"draftmark.{name}", str(value)) for name, value in (origin | {"cause": cause}).items()]
            self.producer.produce(
                self.name,
                record.value(),
                record.key(),
                headers=[*(record.headers() or ()), *added],
                on_delivery=lambda error, _: results.append(error),
            )
            if len(self.producer) >= _MAX_QUEUED_DEAD_LETTER_COUNT:
                self.producer.flush()
        self.producer.flush()
        for error in filter(None, results):
            raise KafkaException(error)


class Partition:
    def __init__(
        self,
        client: Client,
        schema: TableSchema,
        stream_name: str,
        decoder: RecordDecoder,
        dead_letters: DeadLetterTopic | None,
        topic_id: str = "",
    ) -> None:
        self.schema = schema
        self.records: list[Any] = []  # Fetched and not yet stored.
        self.fetched_offset = 0  # Every record before it has been fetched.
        self.position = client.exchange_position(schema, stream_name)
        self._client = client
        self._stream_name = stream_name
        self._decoder = decoder
        self._dead_letters = dead_letters
        self._topic_id = topic_id
        self._stored_offsets = range(0)  # Of the last batch whose rows and dead letters were all acknowledged.

    @property
    def _reserved_offsets(self) -> range:
        return range(self.position.start_offset, self.position.end_offset)

    @property
    def _is_batch_stored(self) -> bool:
        """Derived from `position`, so that each new reservation is unstored until its own offsets are recorded."""
        return not self._reserved_offsets or self._reserved_offsets == self._stored_offsets

    def store_records(self, high_offset: int) -> None:
        """Store `records`, unless the reserved batch is still being fetched. `high_offset` is the partition's end."""
        position = self.position
        for record in self._take_records(position.start_offset):
            verify_record(position, record)
        if not self._is_batch_stored:
            if not self.records or self.records[-1].offset() < position.end_offset - 1:
                return
            if records := self._take_records(position.end_offset):
                verify_record(position, records[-1])
            self._repeat_batch(records)
        if self.records:
            records, self.records = self.records, []
            self._store_batch(records, high_offset)
        else:
            self.release_batch()
            # Transaction markers are not records, so their expiry must not look like a loss.
            if (count := self.fetched_offset - self.position.end_offset) > 0:
                end_offset, count = self.fetched_offset, count + self.position.marker_count
                self._change_position(
                    replace(
                        self.position,
                        start_offset=end_offset,
                        end_offset=end_offset,
                        lag_record_count=0,
                        marker_count=count,
                    )
                )

    def release_batch(self) -> None:
        """Record that the reserved batch is stored, so that no consumer needs its records again."""
        released = replace(self.position, start_offset=self.position.end_offset, topic_id=self._topic_id)
        if self._is_batch_stored and released != self.position:
            self._change_position(released)

    def skip_records(self, end_offset: int, last_record: Any = None) -> None:
        """`last_record` is the one before `end_offset`, if it exists. An unread partition starts at `end_offset`."""
        if self.position.start_offset < end_offset or self.position == StreamPosition():
            position = StreamPosition(
                end_offset,
                end_offset,
                dead_letter_count=self.position.dead_letter_count,
                skipped_field_count=self.position.skipped_field_count,
            )
            self._change_position(position if last_record is None else describe_last_record(position, last_record))

    def _take_records(self, end_offset: int) -> list[Any]:
        count = bisect.bisect_left(self.records, end_offset, key=lambda record: record.offset())
        taken = self.records[:count]
        del self.records[:count]
        return taken

    def _repeat_batch(self, records: list[Any]) -> None:
        """Store the reserved `records`. A begun batch keeps the columns that it had before an ALTER TABLE."""
        try:
            self._store_batch(records, None)
        except DraftmarkError as error:
            key = derive_batch_key(self._stream_name, self.position.start_offset)
            if error.code not in MISMATCH_CODES or not self._client.find_used_keys(self.schema, [key]):
                raise
            layouts = _generate_earlier_layouts(self._client.refresh_table(self.schema, includes_dropped=True))
            try:
                try_layouts(layouts, partial(self._store_batch, records, None))
            except DraftmarkError as layout_error:
                raise (layout_error if layout_error.retryable else error) from None

    def _store_batch(self, records: list[Any], high_offset: int | None, layout: PartLayout | None = None) -> None:
        """`high_offset` is None if `records` are already reserved. Only those can have an earlier `layout`."""
        skipped_counts: Counter[str] = Counter()
        values = [record.value() or b"" for record in records]
        tables, causes = self._decoder.decode_values(layout.schema if layout else self.schema, values, skipped_counts)
        causes |= {index: _TOMBSTONE_CAUSE for index in causes if records[index].value() is None}
        if causes and self._dead_letters is None:
            index, cause = min(causes.items())
            if index and high_offset is not None:
                self._store_batch(records[:index], high_offset)
                self.release_batch()
            message = f"offset {records[index].offset()}: {cause}; pass --dead-letter-topic to continue"
            raise DraftmarkError(ErrorCode.INVALID_ROW, message)
        if high_offset is not None:
            self._check_exclusions()
            end_offset = records[-1].offset() + 1
            position = StreamPosition(
                start_offset=records[0].offset(),
                end_offset=end_offset,
                lag_record_count=max(high_offset - end_offset, 0),
                dead_letter_count=self.position.dead_letter_count + len(causes),
                skipped_field_count=self.position.skipped_field_count + skipped_counts.total(),
            )
            self._change_position(describe_last_record(position, records[-1]))
        key = derive_batch_key(self._stream_name, self.position.start_offset)
        if layout:
            list(self._client.insert_parts(layout.schema, tables, key, 1, layout))
        else:
            self._insert_rows(tables, key)
        if self._dead_letters and causes:
            try:
                self._dead_letters.send_records([(records[index], cause) for index, cause in causes.items()])
            except KafkaException as error:
                record = records[min(causes)]
                raise DraftmarkError(
                    ErrorCode.UNAVAILABLE,
                    f"topic {self._dead_letters.name} refused a dead letter from offset {record.offset()} on: "
                    f"{error.args[0].str()}; --skip-to {record.partition()} {self.position.end_offset} gives up "
                    "the bad records of this batch",
                ) from None
        self._stored_offsets = self._reserved_offsets

    def _insert_rows(self, tables: list[pa.Table], key: str) -> None:
        """The gateway's limit also counts dropped columns, which `schema` omits. Wide parts are always within it."""
        try:
            list(self._client.insert_parts(self.schema, tables, key, parallelism=1))
        except DraftmarkError as error:
            if error.code is not ErrorCode.LIMIT_EXCEEDED:
                raise
            list(self._client.insert_parts(self.schema, tables, key, 1, PartLayout(self.schema, is_wide=True)))

    def _check_exclusions(self) -> None:
        """An empty batch records each excluded field that a record has had, for later and other consumers."""
        decoder, topic_prefix = self._decoder, self._stream_name.rpartition(":")[0]
        names = decoder.notation.excluded_names - decoder.recorded_names
        keys = {derive_batch_key(f"{topic_prefix}:excluded:{name!a}", 0): name for name in names}
        unknown_keys = [key for key, name in keys.items() if name in decoder.list_ambiguous_names()]
        for key in self._client.find_used_keys(self.schema, unknown_keys):
            decoder.found_names.add(keys[key])
        for key, name in keys.items():
            if name in decoder.found_names:
                list(self._client.insert_parts(self.schema, [], key, parallelism=1))
                decoder.recorded_names.add(name)
        decoder.check_exclusions()

    def _change_position(self, position: StreamPosition) -> None:
        position = replace(position, changed_at_ms=time.time_ns() // 1_000_000, topic_id=self._topic_id)
        change = PositionChange(self.position, position)
        if self._client.exchange_position(self.schema, self._stream_name, change) != position:
            raise PositionConflictError
        self.position = position
