"""Backups under inserts, `load`, `consume`, DELETE, retention and schema changes, with faults in each command."""

import asyncio
import contextlib
import itertools
import json
import random
import signal
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import httpx
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from confluent_kafka import Producer

from tests.faults.dataset import encode_columns
from tests.faults.history import NO_RESPONSE, RETRYABLE_STATUSES
from tests.faults.local_cluster import LocalCluster, RecoveryError, open_local_cluster
from tests.faults.transport import GatewayAddress, Transport, open_transport

_TIMEOUT_S = 120.0
_BUCKET_COUNT = 400
_BATCH_ROW_COUNT = 2000
_COLUMN_VALUES = {
    "lane TEXT": pa.array(["a", "b", "", " ", "ü\n\"'", "x" * 300, None]),
    "carrier TEXT": pa.array(["p", "q", "r", None]),
    "small SMALLINT": pa.array([-32768, 0, 32767, None], pa.int16()),
    "large BIGINT": pa.array([1 - 2**63, 2**53 + 1, 2**63 - 1, None]),
    "single REAL": pa.array([0.1, -3e38, 1e-38, None], pa.float32()),
    "weight DOUBLE PRECISION": pa.array([0.1, -1e100, 5e-324, None]),
    "price NUMERIC(18, 4)": pa.array(["99999999999999.9999", "-0.0001", None]).cast(pa.decimal128(18, 4)),
    "flag BOOLEAN": pa.array([True, False, None]),
    "due DATE": pa.array(["0001-01-01", "1969-12-31", "9999-12-31", None]).cast(pa.date32()),
    "seen TIMESTAMPTZ": pa.array([-1, 253402300799999999, None], pa.timestamp("us", "UTC")),
    "absent TEXT": pa.array([None], pa.string()),
}
_TYPED_COLUMNS = f"(id BIGINT, {', '.join(_COLUMN_VALUES)})"
_TABLES = {
    "typed": f"{_TYPED_COLUMNS} WITH (group_columns = 'lane', placement = 'key')",
    "altered": f"{_TYPED_COLUMNS} WITH (group_columns = 'lane', placement = 'arrival')",
    "expiring": f"{_TYPED_COLUMNS} WITH (retention = '150 seconds')",
    "loaded": "(id BIGINT)",
    "streamed": "(id BIGINT)",
    "shrinking": "(id BIGINT, bucket BIGINT)",
    "unused": "(id BIGINT)",
}
# The fault in each backup and restore, and the statements before them.
_ROUNDS = (
    ("kill-command", ["DELETE FROM typed WHERE flag", "ALTER TABLE altered RENAME small TO tiny"]),
    ("kill-node", ["ALTER TABLE altered ADD small SMALLINT", "ALTER TABLE typed SET (group_columns = 'carrier')"]),
    ("kill-controller", ["ALTER TABLE altered DROP lane", "ALTER TABLE altered ADD lane TEXT", "OPTIMIZE TABLE typed"]),
    ("pause-node", ["TRUNCATE altered", "DELETE FROM typed WHERE id % 5 = 0", "ALTER TABLE loaded ADD note TEXT"]),
    ("kill-gateway", ["ALTER TABLE typed RESET (group_columns)", "ALTER TABLE typed RENAME lane TO route"]),
    ("add-node", ["DROP TABLE unused", "CREATE TABLE unused (id BIGINT, note TEXT)"]),
)


class _Operator:
    """Runs statements, commands and faults on one cluster."""

    def __init__(self, cluster: LocalCluster, transport: Transport, seed: int) -> None:
        self.cluster = cluster
        self._transport = transport
        self._token = cluster.read_cluster_file()["token"]
        self._random = random.Random(seed)

    async def run_query(self, sql: str, token: str | None = None, **options: Any) -> dict[str, Any]:
        return await self._send_until_answered(self._transport.post_query, token or self._token, sql=sql, **options)

    async def insert_rows(self, table: str, key: str, columns: dict[str, Any]) -> None:
        body = encode_columns(columns)
        await self._send_until_answered(self._transport.post_rows, self._token, table=table, key=key, body=body)

    async def read_contents(self, table: str, **options: Any) -> list[Any]:
        """Return the totals of all rows, the column names, and every value of one row in 997."""
        totals = await self.run_query(f"SELECT COUNT(*), SUM(id) FROM {table}", mode="exact", **options)
        sql = f"SELECT * FROM {table} WHERE id % 997 = 0 ORDER BY id LIMIT 10000"
        preview = await self.run_query(sql, mode="exact", **options)
        return [totals["rows"][0][::3], preview["columns"], preview["rows"]]

    async def run_with_fault(self, fault: str, command: str, location: Path) -> str:
        controller = await self.cluster.wait_until_healthy()
        node = self._random.choice(self.cluster.list_names("node"))
        task = asyncio.create_task(self.cluster.run_program(command, location))
        existing_paths = set(location.rglob("*.parquet"))
        while not task.done() and not await self._has_copied_rows(command, location, existing_paths):
            await asyncio.sleep(0.01)
        if fault == "kill-command":
            task.cancel()
            await asyncio.wait([task])
            task = asyncio.create_task(self.cluster.run_program(command, location))
        elif fault == "add-node":
            await self.cluster.run_command("add-node")
        elif fault == "pause-node":
            self.cluster.send_signal([node], signal.SIGSTOP)
            await asyncio.sleep(8)
            self.cluster.send_signal([node], signal.SIGCONT)
        else:
            targets = {"kill-node": node, "kill-controller": controller, "kill-gateway": "gateway-0"}
            await self.cluster.kill_processes([targets[fault]], is_power_loss=True)
            await asyncio.sleep(5)
            await self.cluster.start_missing_processes()
        return (await task).decode().strip()

    async def _has_copied_rows(self, command: str, location: Path, existing_paths: set[Path]) -> bool:
        if command == "backup":
            return not existing_paths.issuperset(location.rglob("*.parquet"))
        url = f"{self.cluster.read_cluster_file()['gateways'][0]['http_url']}/v1/tables"
        async with httpx.AsyncClient(headers={"Authorization": f"Bearer {self._token}"}, timeout=_TIMEOUT_S) as client:
            is_filling = (await client.get(url)).text.count('"restoring_') == len(_TABLES)
        await asyncio.sleep(self._random.uniform(0.1, 0.8) if is_filling else 0.1)
        return is_filling

    async def _send_until_answered(self, send: Any, token: str, **arguments: Any) -> dict[str, Any]:
        deadline_s = time.monotonic() + _TIMEOUT_S
        while True:
            fields = await send(0, token, _TIMEOUT_S, **arguments)
            if fields["http_status"] == 200 and fields["body"].get("status") != "partial":
                return fields["body"]
            if fields["http_status"] not in (200, NO_RESPONSE, *RETRYABLE_STATUSES) or time.monotonic() > deadline_s:
                raise RecoveryError(f"{arguments.get('sql', 'an insert')} failed: {fields}")
            await asyncio.sleep(0.2)


class _BackupRun:
    def __init__(self, directory: Path, source: _Operator, target: _Operator, seed: int) -> None:
        self.violation_count = 0
        self._directory = directory
        self._source = source
        self._target = target
        self._random = np.random.default_rng(seed)
        self._producer = Producer({"test.mock.num.brokers": 1, "log_level": 3})
        self._schema_lock, self._producer_lock = asyncio.Lock(), asyncio.Lock()
        self._record_count = self._file_row_count = 0
        self._files: list[Path] = []
        self._deletion_watermarks: list[str] = []

    async def run_rounds(self) -> None:
        for table, definition in _TABLES.items():
            await self._source.run_query(f"CREATE TABLE {table} {definition}")
        await self._source.run_query("CREATE USER ann PASSWORD 'a long random phrase' ROLE reader")
        ids = np.arange(500 * _BUCKET_COUNT)
        await self._source.insert_rows("shrinking", "all", {"id": ids, "bucket": ids % _BUCKET_COUNT})
        self._producer.list_topics("events", timeout=_TIMEOUT_S)  # Creates the topic.
        async with asyncio.TaskGroup() as group, self._open_consumer(self._source, "source"):
            loops = (self._insert_batches, self._load_files, self._produce_records, self._delete_buckets)
            tasks = [group.create_task(run_loop()) for run_loop in loops]
            await asyncio.sleep(8)
            for fault, statements in _ROUNDS:
                for sql in statements:
                    async with self._schema_lock if sql.startswith("ALTER") else contextlib.nullcontext():
                        await self._source.run_query(sql)
                await self._check_restore(fault)
                await self._check_resumed_inputs(fault)
                for table in _TABLES:
                    await self._target.run_query(f"DROP TABLE {table}")
            for task in tasks:
                task.cancel()

    async def _check_restore(self, fault: str) -> None:
        location = self._directory / "backup"
        print(f"{fault}: {(output := await self._source.run_with_fault(fault, 'backup', location))}", flush=True)
        watermark = output.partition("at watermark ")[2].partition(";")[0]
        expected = {
            table: await self._source.read_contents(table, as_of=watermark) for table in _TABLES if table != "shrinking"
        }
        print(f"{fault}: {await self._target.run_with_fault(fault, 'restore', location)}", flush=True)
        for table, contents in expected.items():
            actual = await self._target.read_contents(table)
            answer = await self._target.run_query(
                f"SELECT COUNT(*) FROM {table}", "ann:a long random phrase", mode="model"
            )
            self._expect_equal(f"the modelled row count of {table}", answer["rows"][0][0], actual[0][0])
            if table == "expiring" and actual[0][0] > contents[0][0]:  # The source has expired more rows since.
                actual, contents = actual[2][-len(contents[2]) :], contents[2]
            self._expect_equal(f"the contents of {table}", actual, contents)
        sql = "SELECT bucket, COUNT(*) FROM shrinking GROUP BY bucket ORDER BY bucket"
        buckets = [row[:2] for row in (await self._target.run_query(sql, mode="exact"))["rows"]]
        deleted_count = sum(each <= watermark for each in self._deletion_watermarks)
        self._expect_equal("the buckets", buckets, [[bucket, 500] for bucket in range(deleted_count, _BUCKET_COUNT)])

    async def _check_resumed_inputs(self, consumer_group: str) -> None:
        """`load` and `consume` must store exactly what the backup lacks."""
        file_row_count = self._file_row_count
        await self._target.cluster.run_program("load", "loaded", *self._files)
        await self._expect_consecutive_ids("loaded", file_row_count)
        async with self._producer_lock, self._open_consumer(self._target, consumer_group) as consumer:
            sql, deadline_s = "SELECT COUNT(DISTINCT id) FROM streamed", time.monotonic() + _TIMEOUT_S
            while (await self._target.run_query(sql, mode="exact"))["rows"][0][0] < self._record_count:
                if consumer.returncode is not None:
                    print((await consumer.communicate())[1].decode())
                if consumer.returncode is not None or time.monotonic() > deadline_s:
                    break
                await asyncio.sleep(0.2)
            await self._expect_consecutive_ids("streamed", self._record_count)

    def _open_consumer(self, operator: _Operator, group: str) -> contextlib.AbstractAsyncContextManager:
        (broker,) = self._producer.list_topics(timeout=_TIMEOUT_S).brokers.values()
        options = (f"--brokers={broker.host}:{broker.port}", "--topic=events", f"--group={group}")
        return operator.cluster.open_program("consume", *options, "streamed")

    async def _insert_batches(self) -> None:
        values = {definition.split()[0]: array for definition, array in _COLUMN_VALUES.items()}
        for batch_id, table in enumerate(itertools.cycle(("typed", "altered", "expiring"))):
            columns = {"id": batch_id * _BATCH_ROW_COUNT + np.arange(_BATCH_ROW_COUNT)}
            async with self._schema_lock:
                for name in (await self._source.run_query(f"SELECT * FROM {table} LIMIT 0"))["columns"]:
                    if name in values:
                        columns[name] = values[name].take(self._random.choice(len(values[name]), _BATCH_ROW_COUNT))
                await self._source.insert_rows(table, str(batch_id), columns)
            await asyncio.sleep(0.1)

    async def _load_files(self) -> None:
        for index in itertools.count():
            row_count = 20_000 if index % 10 else 1_200_000  # The larger files take several batches.
            path = self._directory / f"input-{index}.parquet"
            pq.write_table(pa.table({"id": self._file_row_count + np.arange(row_count)}), path)
            self._files.append(path)
            self._file_row_count += row_count
            await self._source.cluster.run_program("load", "loaded", path)

    async def _produce_records(self) -> None:
        while True:
            async with self._producer_lock:
                for _ in range(10):
                    self._producer.produce("events", json.dumps({"id": self._record_count}), str(self._record_count))
                    self._record_count += 1
            self._producer.poll(0)
            await asyncio.sleep(0.1)

    async def _delete_buckets(self) -> None:
        for bucket in range(_BUCKET_COUNT):
            answer = await self._source.run_query(f"DELETE FROM shrinking WHERE bucket = {bucket}")
            self._deletion_watermarks.append(answer["watermark"])
            await asyncio.sleep(2)

    async def _expect_consecutive_ids(self, table: str, row_count: int) -> None:
        totals, *_ = await self._target.read_contents(table)
        self._expect_equal(f"the totals of {table}", totals, [row_count, row_count * (row_count - 1) // 2])

    def _expect_equal(self, name: str, actual: Any, expected: Any) -> None:
        if actual != expected:
            self.violation_count += 1
            print(f"VIOLATION in {name}: got {actual!s:.400}, expected {expected!s:.400}", flush=True)


@contextlib.asynccontextmanager
async def _open_operator(directory: Path, node_count: int, seed: int) -> AsyncIterator[_Operator]:
    directory.mkdir()
    async with open_local_cluster(directory, node_count, 1, "embedded", None) as cluster:
        address = GatewayAddress(cluster.read_cluster_file()["gateways"][0]["http_url"], 0)
        async with open_transport([address], None) as transport:
            yield _Operator(cluster, transport, seed)


async def run_backup_test(output_directory: Path, seed: int) -> int:
    """Return the number of violations."""
    async with (
        _open_operator(output_directory / "source", 5, seed) as source,
        _open_operator(output_directory / "target", 3, seed) as target,
    ):
        await (run := _BackupRun(output_directory, source, target, seed)).run_rounds()
    return run.violation_count
