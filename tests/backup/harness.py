"""Backup and restore on an in-process cluster, so that tests can act between their steps."""

import contextlib

import numpy as np
import pyarrow as pa
import pytest

from draftmark.backup.batch_records import read_batch_records
from draftmark.backup.export import BackupWriter
from draftmark.backup.restore import BackupRestorer, open_backup
from draftmark.ingest.writer import BatchWriter
from draftmark.replication.client import ShardClient
from draftmark.storage import shard_state
from draftmark.storage.backup_location import BackupLocation
from draftmark.storage.batch_archive import RECORD_TYPE
from tests.views.harness import run_scenario, wait_until
from tests.views.test_successors import open_sql_runner


class InterruptionError(Exception):
    pass


class Operator:
    def __init__(self, cluster, run_sql):
        self.cluster, self.run_sql = cluster, run_sql
        self.location = BackupLocation.from_text(str(cluster.directory / "backup"))

    async def write_backup(self):
        self.writer = BackupWriter(self.cluster.context, self.location, lambda *_: None)
        return await self.writer.write_backup()

    async def restore_backup(self, *table_names):
        context, _ = await self.cluster.start_gateway("host-c")
        self.restorer = BackupRestorer(context, self.location, open_backup(self.location, table_names))
        return await self.restorer.restore_backup(lambda *_: None)

    async def interrupt_restore(self, *table_names):
        """Stop a restore once it has stored its rows."""

        async def raise_interruption():
            raise InterruptionError

        with run_before(BackupRestorer, "_check_row_counts", raise_interruption), pytest.raises(InterruptionError):
            await self.restore_backup(*table_names)

    async def read_tables(self):
        await self.cluster.context.topology.refresh()
        return self.cluster.context.topology.tables

    async def insert_permanent_batches(self, table_name, batch_count):
        context, schema = self.cluster.context, (await self.read_tables())[table_name]
        rows = pa.table([pa.array(["a"]).dictionary_encode(), [1.0]], schema=schema.to_arrow())
        await (writer := BatchWriter(context, ShardClient(context), lambda: shard_state.MAX_TICK)).start()
        for index in range(batch_count):
            _, tick = await wait_until(lambda key=f"permanent:{index}": writer.write_batch(schema, rows, key))
        await writer.close()
        await self.cluster.acquire_view(tick)

    def count_batch_records(self, index):
        """Count those of permanent keys."""
        content = b"".join(read_batch_records(self.location, name) for name in index.batch_files)
        return np.sum(np.frombuffer(content, RECORD_TYPE)["expiry_age_us"] >= shard_state.MIN_OWNER_TAG)


@contextlib.contextmanager
def run_before(owner, name, action):
    """Await `action()` before the first call of a coroutine function."""
    function, actions = getattr(owner, name), [action]

    async def call_after_action(*arguments):
        if actions:
            await actions.pop()()
        return await function(*arguments)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(owner, name, call_after_action)
        yield
    assert not actions


def run_operator(directory, scenario, **table_options):
    async def run(cluster):
        await cluster.acquire_view(await cluster.insert_rows(await cluster.create_table(**table_options), 1000))
        async with open_sql_runner(cluster) as run_sql:
            await scenario(Operator(cluster, run_sql))

    run_scenario(directory, run, node_count=1)
