"""Kills and pauses `draftmark consume` processes under librdkafka's mock cluster, then checks every record."""

import itertools
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

import psutil
from confluent_kafka import Producer

from benchmarks.growth.local_load import start_command
from draftmark.bench.target import Target

# The mock cluster retains 5 MB per partition, which limits the rate times the longest outage.
_RECORDS_PER_S = 20_000
_PRODUCER_PROPERTIES = {"test.mock.num.brokers": 1, "compression.type": "zstd", "queue.buffering.max.messages": 10**7}
_PARTITION_COUNT = 4
_RECORD = b'{"id":%d,"block":%d,"at":"2027-01-08T10:00:00Z","lane":"lane-%d","carrier":"c","cost_usd":80.25}'
_COLUMNS = "id BIGINT, block BIGINT, at TIMESTAMPTZ, lane TEXT, carrier TEXT, cost_usd DOUBLE PRECISION"
_BLOCK_RECORD_COUNT = 1000
_BURST_RECORD_COUNT = 500_000
_FAULT_DURATION_S = 15  # Above the consumers' session timeout.
_CATCH_UP_TIMEOUT_S = 120


class StreamRun:
    def __init__(self, target: Target) -> None:
        self._target = target
        self._client = target.connect_client()
        self._client.query(f"CREATE TABLE stream_events ({_COLUMNS}) WITH (group_columns = 'lane')")
        self._producer = Producer(_PRODUCER_PROPERTIES)
        (broker,) = self._producer.list_topics("events", 30).brokers.values()
        self._arguments = ("consume", f"--brokers={broker.host}:{broker.port}", "--topic=events", "stream_events")
        self._consumers: dict[int, psutil.Popen] = {}
        self._record_count = 0
        self._start_consumer(0)

    def close(self) -> None:
        for consumer in self._consumers.values():
            if consumer.poll() is None:
                consumer.kill()

    def measure_rate(self) -> int:
        """Return the first consumer's records per CPU second."""
        self._produce_records(_BLOCK_RECORD_COUNT)
        self._verify_records()
        start_cpu_s = sum(self._consumers[0].cpu_times()[:2])
        self._produce_records(_BURST_RECORD_COUNT)
        self._verify_records()
        return round(_BURST_RECORD_COUNT / (sum(self._consumers[0].cpu_times()[:2]) - start_cpu_s))

    def run_faults(self, is_stopping: Callable[[], bool]) -> dict[str, Any]:
        self._start_consumer(1)
        counts: Counter[str] = Counter()
        for index in itertools.takewhile(lambda _: not is_stopping(), itertools.cycle((0, 1))):
            self._produce_steadily()
            self._consumers[index].suspend()
            self._produce_steadily()
            self._consumers[index].resume()
            self._produce_steadily()
            exit_codes = [consumer.poll() for consumer in self._consumers.values()]
            assert exit_codes == [None, None], f"a consumer has exited: exit_codes={exit_codes}"
            self._consumers[index].kill()
            self._start_consumer(index)
            counts.update(("pause_count", "kill_count"))
        self._verify_records()
        return {"record_count": self._record_count, **counts}

    def _start_consumer(self, index: int) -> None:
        self._consumers[index] = start_command(self._target.rotate_urls(index), *self._arguments)

    def _produce_steadily(self) -> None:
        for _ in range(10 * _FAULT_DURATION_S):
            self._produce_records(_RECORDS_PER_S // 10)
            time.sleep(0.1 - time.monotonic() % 0.1)

    def _produce_records(self, record_count: int) -> None:
        for index in range(self._record_count, self._record_count + record_count):
            value = _RECORD % (index, index // _BLOCK_RECORD_COUNT, index % 7)
            self._producer.produce("events", value, partition=index % _PARTITION_COUNT)
        self._producer.flush()
        self._record_count += record_count

    def _verify_records(self) -> None:
        ids = range(self._record_count)
        expected = [
            {"block": block, "record_count": _BLOCK_RECORD_COUNT, "id_sum": sum(ids[start:][:_BLOCK_RECORD_COUNT])}
            for block, start in enumerate(ids[::_BLOCK_RECORD_COUNT])
        ]
        sql = "SELECT block, COUNT(*) AS record_count, SUM(id) AS id_sum FROM stream_events GROUP BY 1 ORDER BY 1"
        deadline_s = time.monotonic() + _CATCH_UP_TIMEOUT_S
        while self._client.query(sql, mode="exact").table.select(list(expected[0])).to_pylist() != expected:
            assert time.monotonic() < deadline_s, f"the table does not hold each of {self._record_count} records once"
            time.sleep(0.2)
