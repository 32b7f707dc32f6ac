"""The positions of the streams that feed each table, which the coordinator holds, and their metrics."""

import asyncio
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress

from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from draftmark.coordinator.base import Snapshot
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import decode_record, encode_record
from draftmark.coordinator.table_records import STREAMS_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.streams import STREAM_NAME_PATTERN, PositionChange, StreamPosition

MAX_TABLE_STREAM_COUNT = 4096

_METRICS_TIMEOUT_S = 1.0
_GAUGES = {
    "end_offset": "Sum of the partitions' reserved offsets",
    "lag_record_count": "Records that were waiting when each partition's last batch was reserved",
    "dead_letter_count": "Records sent to a dead-letter topic",
    "skipped_field_count": "Unknown fields that were skipped, because they are not columns",
}


class StreamPositions(Collector):
    def __init__(self, context: ProcessContext) -> None:
        self._context = context
        self._snapshot = Snapshot()

    async def exchange_position(self, table_id: str, name: str, change: PositionChange | None) -> StreamPosition:
        if not re.fullmatch(STREAM_NAME_PATTERN, name, re.ASCII):
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"a stream's name must match {STREAM_NAME_PATTERN}")
        coordinator, prefix = self._context.coordinator, f"{STREAMS_PREFIX}{table_id}/"
        while True:
            entry = await coordinator.read_entry(key := prefix + name)
            position = decode_record(entry.value, StreamPosition) if entry else StreamPosition()
            if change is None or position != change.expected:
                return position
            if not position.end_offset <= change.position.start_offset <= change.position.end_offset:
                message = f"expected {position.end_offset} <= start_offset <= end_offset"
                raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
            if entry is None and len(await coordinator.list_keys(prefix)) >= MAX_TABLE_STREAM_COUNT:
                raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"a table has at most {MAX_TABLE_STREAM_COUNT} streams")
            revisions = {key: entry.revision if entry else 0}
            if await coordinator.commit_transaction(revisions, {key: encode_record(change.position)}) is not None:
                return change.position

    async def update_metrics(self) -> None:
        with suppress(DraftmarkError, TimeoutError):
            async with asyncio.timeout(_METRICS_TIMEOUT_S):
                self._snapshot = await self._context.coordinator.read_prefix(STREAMS_PREFIX, self._snapshot)

    def collect(self) -> Iterator[Metric]:
        table_names = {schema.table_id: name for name, schema in self._context.topology.tables.items()}
        totals: dict[str, Counter[tuple[str, str]]] = {field: Counter() for field in _GAUGES}
        for key, entry in self._snapshot.items():
            _, table_id, name = key.split("/")
            position = decode_record(entry.value, StreamPosition)
            for field in _GAUGES if table_id in table_names else ():
                totals[field][table_names[table_id], name.partition(":")[0]] += getattr(position, field)
        for field, description in _GAUGES.items():
            family = GaugeMetricFamily(f"draftmark_stream_{field}", description, labels=["table", "topic"])
            for labels, total in totals[field].items():
                family.add_metric(labels, total)
            yield family
