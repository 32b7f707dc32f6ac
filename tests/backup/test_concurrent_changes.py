"""Statements and other runs between the steps of a backup or a restore."""

import asyncio

import pyarrow as pa
import pytest

from draftmark.backup import cluster_state, retries
from draftmark.backup.export import BackupWriter
from draftmark.backup.restore import BackupRestorer
from draftmark.backup.row_loader import RowLoader
from draftmark.controller import retention
from draftmark.errors import DraftmarkError
from draftmark.node import backup_service
from draftmark.storage import shard_state
from draftmark.storage.backup_location import BackupLocation
from tests.backup.harness import run_before, run_operator
from tests.views.harness import wait_until


async def wait_for_reclaimer_rounds():
    """Return once the controller has acted on a view that was published after this call."""
    for _ in range(3):
        rounds = asyncio.Queue()
        with run_before(retention.RowReclaimer, "_delete_dropped_tables", lambda queue=rounds: queue.put(None)):
            await rounds.get()


def test_a_deletion_is_purged_only_after_a_running_backup(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "GRACE_PERIOD_S", 0.3)
    purged_counts, apply_command = [], shard_state.ShardState.apply_command

    def record_purges(state, *arguments):
        purged_counts[:] = state.purged_counts.values()
        return apply_command(state, *arguments)

    async def scenario(operator):
        async def delete_rows():
            await operator.run_sql("DELETE FROM events WHERE cost > 1")
            await wait_for_reclaimer_rounds()

        with run_before(BackupWriter, "_export_tables", delete_rows):
            assert (await operator.write_backup()).row_count == operator.writer.written_row_count == 1000
        await wait_until(lambda: asyncio.sleep(0, purged_counts == [1]))

    monkeypatch.setattr(shard_state.ShardState, "apply_command", record_purges)
    run_operator(tmp_path, scenario)


def test_a_table_that_is_replaced_after_the_watermark_is_not_backed_up_empty(tmp_path, monkeypatch):
    async def scenario(operator):
        reserve_view = cluster_state._reserve_next_view

        async def reserve_view_and_replace_table(context):
            monkeypatch.undo()
            view = await reserve_view(context)
            await operator.run_sql("DROP TABLE events")
            await operator.cluster.insert_rows(await operator.cluster.create_table(), 70)
            return view

        monkeypatch.setattr(cluster_state, "_reserve_next_view", reserve_view_and_replace_table)
        assert (await operator.write_backup()).row_count == 70

    run_operator(tmp_path, scenario)


def test_a_table_that_is_created_from_a_query_after_the_watermark_is_omitted(tmp_path, monkeypatch):
    async def scenario(operator):
        reserve_view = cluster_state._reserve_next_view

        async def reserve_view_and_create_table(context):
            monkeypatch.undo()
            view = await reserve_view(context)
            await operator.run_sql("CREATE TABLE report AS SELECT cost FROM events")
            return view

        monkeypatch.setattr(cluster_state, "_reserve_next_view", reserve_view_and_create_table)
        assert [table.schema.name for table in (await operator.write_backup()).tables] == ["events"]

    run_operator(tmp_path, scenario)


def test_no_file_is_written_under_a_definition_that_lacks_a_column(tmp_path, monkeypatch):
    async def scenario(operator):
        cluster, outdated_schemas = operator.cluster, list((await operator.read_tables()).values())
        await operator.run_sql("ALTER TABLE events ADD COLUMN amount BIGINT")
        schema = (await operator.read_tables())["events"]
        rows = pa.table([pa.array(["a"]).dictionary_encode(), [1.0], [5]], schema=schema.to_arrow())
        await wait_until(lambda: cluster._writer.write_batch(schema, rows, "added"))
        monkeypatch.setattr(cluster_state, "select_tables", lambda *_: monkeypatch.undo() or outdated_schemas)
        for _ in range(2):
            await operator.write_backup()
        await operator.run_sql("DROP TABLE events")
        await operator.restore_backup()
        assert (await wait_until(lambda: operator.run_sql("SELECT SUM(amount) FROM events"))).table[0][0].as_py() == 5

    run_operator(tmp_path, scenario)


def test_a_backup_outlasts_the_deletion_of_a_dropped_table(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "GRACE_PERIOD_S", 0.3)
    operators = []

    async def drop_table():
        await operators[0].run_sql("DROP TABLE events")
        await operators[0].cluster.acquire_view(await cluster_state.read_issued_tick(operators[0].cluster.context) + 1)
        await wait_for_reclaimer_rounds()

    async def scenario(operator):
        operators.append(operator)
        await operator.cluster.create_table("other")
        assert [table.schema.name for table in (await operator.write_backup()).tables] == ["other"]

    with run_before(backup_service._BackupService, "export_rows", drop_table):
        run_operator(tmp_path, scenario)


def test_a_restore_stops_when_its_table_is_dropped(tmp_path):
    async def scenario(operator):
        async def drop_table():
            await operator.run_sql(f"DROP TABLE {min(await operator.read_tables())}")

        await operator.write_backup()
        await drop_table()
        with run_before(RowLoader, "load_files", drop_table), pytest.raises(DraftmarkError, match="dropped during"):
            await operator.restore_backup()

    run_operator(tmp_path, scenario)


def test_a_backup_omits_a_table_that_is_restored_at_its_watermark(tmp_path, monkeypatch):
    async def scenario(operator):
        await operator.cluster.create_table("other")
        await operator.write_backup()
        await operator.run_sql("DROP TABLE events")
        monkeypatch.setattr(retries, "STALL_TIMEOUT_S", -1)
        source, destination = operator.location, BackupLocation.from_text(str(tmp_path / "second"))

        async def interrupt_restore():
            operator.location = source
            await operator.interrupt_restore("events")
            operator.location = destination

        operator.location = destination
        with run_before(cluster_state, "_reserve_next_view", interrupt_restore):
            index = await operator.write_backup()
        assert [table.schema.name for table in index.tables] == ["other"] and operator.count_batch_records(index) == 0
        assert operator.writer.restoring_names == [max(await operator.read_tables())]

    run_operator(tmp_path, scenario)


@pytest.mark.parametrize("statement", ["DELETE FROM events WHERE cost > 1", "ALTER TABLE events RENAME TO renamed"])
def test_a_restore_finishes_after_a_change_to_a_table_that_has_its_name(tmp_path, monkeypatch, statement):
    restore_streams = BackupRestorer._restore_streams

    async def scenario(operator):
        async def change_first_table(restorer, table, schema):
            if table.schema.name == "other":
                await operator.run_sql(statement)
            await restore_streams(restorer, table, schema)

        await operator.cluster.create_table("other")
        await operator.write_backup()
        for name in ("events", "other"):
            await operator.run_sql(f"DROP TABLE {name}")
        monkeypatch.setattr(BackupRestorer, "_restore_streams", change_first_table)
        assert len(await operator.restore_backup()) == 2

    run_operator(tmp_path, scenario)


def test_a_backup_does_not_need_a_tick_within_the_timeout_of_a_replica(tmp_path, monkeypatch):
    async def scenario(operator):
        monkeypatch.setattr("draftmark.node.backup_service._CATCH_UP_TIMEOUT_S", 0)
        monkeypatch.setattr(retries, "STALL_TIMEOUT_S", -1)
        assert (await operator.write_backup()).row_count == 1000

    run_operator(tmp_path, scenario)
