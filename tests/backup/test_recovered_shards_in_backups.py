"""Retries on a table that was restored from a backup from before or after `recover-shard`."""

import shutil

import pytest

from draftmark.errors import DraftmarkError
from draftmark.replication.override import LostTicks, record_lost_ticks
from tests.backup.harness import Operator, run_operator
from tests.views.harness import run_scenario, wait_until
from tests.views.test_recovered_shards import build_rows, lose_changes, wait_for_complete_view
from tests.views.test_successors import count_exactly, open_sql_runner


def test_recovery_does_not_affect_a_table_that_is_restored_from_an_earlier_backup(tmp_path):
    async def scenario(operator):
        await operator.insert_permanent_batches("events", 1)
        tick = (await operator.write_backup()).tick
        await record_lost_ticks(operator.cluster.context.topology, LostTicks(0, 0, tick))
        for _ in range(2):
            await operator.run_sql("DROP TABLE events")
            await operator.restore_backup()
            await operator.insert_permanent_batches("events", 2)
            assert await count_exactly(operator.run_sql) == 1002
            shutil.rmtree(tmp_path / "backup")
            await operator.write_backup()

    run_operator(tmp_path, scenario)


def test_partly_lost_batches_are_refused_after_a_restore(tmp_path):
    async def scenario(cluster):
        async def write_batch(key):
            return await wait_until(lambda: writer.write_batch(schema, build_rows(schema), key))

        schema, writer = await cluster.create_table(), cluster._writer
        await cluster.insert_rows(schema, 1)
        keys, maps = [f"permanent:{index}" for index in range(100)], writer._get_routing_maps(schema)
        keys = {writer._locate_home(schema, key, maps)[1]: key for key in keys}.values()
        async with lose_changes(cluster, [0]):
            for key in (*keys, "permanent:stream:key"):
                await write_batch(key)
        await wait_for_complete_view(cluster)
        async with open_sql_runner(cluster) as run_sql:
            row_count = (await (operator := Operator(cluster, run_sql)).write_backup()).row_count
            await run_sql("DROP TABLE events")
            await operator.restore_backup()
            schema = (await operator.read_tables())["events"]
            for key in keys:
                with pytest.raises(DraftmarkError, match="recovery"):
                    await write_batch(key)
            await write_batch("permanent:stream:key")
            assert await count_exactly(run_sql) == row_count

    run_scenario(tmp_path, scenario)
