"""Restores that follow other restores, and backups of restored tables."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from draftmark.backup import cluster_state, export, restore, row_ages
from draftmark.catalog.schema import TableOrigin, TableSchema
from draftmark.controller.clock import ClockRecord, TickJump
from draftmark.coordinator.records import decode_record
from draftmark.errors import DraftmarkError
from draftmark.gateway import ddl
from draftmark.gateway.catalog import Catalog
from draftmark.storage import backup_rows, shard_state
from draftmark.storage.backup_location import BackupLocation
from tests.backup.harness import InterruptionError, Operator, run_operator
from tests.views.harness import InProcessCluster, count_modelled_rows
from tests.views.test_successors import count_exactly
from tests.views.test_wrong_clocks import DAY_US, ClusterWithClocks, advance_all_clocks


def test_a_second_restore_reports_no_rows_and_refuses_a_table_that_lost_some(tmp_path):
    async def scenario(operator):
        await operator.write_backup()
        await operator.run_sql("DROP TABLE events")
        assert [len(await operator.restore_backup()) for _ in range(2)] == [1, 0]
        await operator.run_sql("TRUNCATE events")
        with pytest.raises(DraftmarkError, match="already exists"):
            await operator.restore_backup()

    run_operator(tmp_path, scenario)


@pytest.mark.parametrize("limit_name", ["MAX_TABLE_COUNT", "MAX_USER_COUNT"])
def test_a_restore_past_a_limit_creates_nothing(tmp_path, monkeypatch, limit_name):
    async def scenario(operator):
        await operator.run_sql("CREATE USER ann PASSWORD 'secret'")
        await operator.write_backup()
        for sql in ("ALTER TABLE events RENAME TO other", "DROP USER ann", "CREATE USER bob PASSWORD 'secret'"):
            await operator.run_sql(sql)
        await (catalog := Catalog(operator.cluster.coordinator, "")).refresh(30)
        count = len(catalog.tables if limit_name == "MAX_TABLE_COUNT" else catalog.users)
        monkeypatch.setattr(ddl, limit_name, count)
        with pytest.raises(DraftmarkError, match=f"at most {count}"):
            await operator.restore_backup()
        assert list(await operator.read_tables()) == ["other"]
        monkeypatch.setattr(ddl, limit_name, count + 1)
        await operator.interrupt_restore()
        assert [len(await operator.restore_backup()) for _ in range(2)] == [1, 0]

    run_operator(tmp_path, scenario)


@pytest.mark.parametrize("has_deletion", [False, True])
def test_a_restore_resumes_from_a_later_backup_or_names_its_first_attempt(tmp_path, monkeypatch, has_deletion):
    monkeypatch.setattr(backup_rows, "ROW_GROUP_BYTES", 2000)
    monkeypatch.setattr(backup_rows, "MAX_FILE_BYTES", 3000)
    # The source is normally another cluster, which does not see the restore.
    monkeypatch.setattr(export.BackupWriter, "_check_unfinished_restores", lambda *_: asyncio.sleep(0))

    async def scenario(operator):
        assert len((await operator.write_backup()).list_file_names()) > 2
        await operator.run_sql("ALTER TABLE events RENAME TO original")
        await operator.interrupt_restore()
        await operator.run_sql("ALTER TABLE original RENAME TO events")
        await operator.cluster.insert_rows((await operator.read_tables())["events"], 50)
        if has_deletion:
            await operator.run_sql("DELETE FROM events WHERE cost > 1")
        row_count = (await operator.write_backup()).row_count
        assert await count_exactly(operator.run_sql) == row_count
        await operator.run_sql("DROP TABLE events")
        await operator.restore_backup()
        assert await count_exactly(operator.run_sql) == row_count
        leftover_names = (await operator.read_tables()).keys() - {"events"}
        assert [name in str(operator.restorer.notices) for name in leftover_names] == [True] * has_deletion

    run_operator(tmp_path, scenario)


@pytest.mark.parametrize("has_table_ids", [True, False])
def test_repeated_restores_do_not_multiply_batch_records(tmp_path, monkeypatch, has_table_ids):
    async def scenario(operator):
        await operator.cluster.create_table("other")
        with monkeypatch.context() as patch:
            if not has_table_ids:  # As version 0.3.0 stored them.
                patch.setattr(shard_state, "compute_owner_tag", lambda _: shard_state.MAX_TICK)
            await operator.insert_permanent_batches("other", 100)
            await operator.insert_permanent_batches("events", 2)
        await operator.write_backup()
        for _ in range(2):
            await operator.run_sql("DROP TABLE events")
            await operator.restore_backup("events")
            record_count = operator.count_batch_records(await operator.write_backup())
        assert record_count == (102 if has_table_ids else 204) + 2  # Each restore is one batch.
        await operator.insert_permanent_batches("events", 3)
        assert await count_exactly(operator.run_sql) == 1003

    run_operator(tmp_path, scenario)


def test_restored_rows_expire_when_the_original_ones_do(tmp_path, monkeypatch):
    retention_us, expiry_ticks = 10**17, {}  # By age.
    monkeypatch.setattr(ClockRecord, "compute_expiry_tick", lambda _, tick, age_us: expiry_ticks.get(age_us, 0))

    async def scenario(operator):
        cluster = operator.cluster
        boundary_tick = (await cluster.acquire_view()).tick
        monkeypatch.setattr(row_ages, "_get_step_us", lambda _: boundary_tick)
        await cluster.insert_rows((await operator.read_tables())["events"], 70)
        backup_ticks = []
        for name in ("first", "second"):
            operator.location = BackupLocation.from_text(str(tmp_path / name))
            backup_ticks.append((await operator.write_backup()).tick)
            await operator.run_sql("DROP TABLE events")
            await operator.restore_backup()
        await operator.run_sql("OPTIMIZE TABLE events")
        schema = (await operator.read_tables())["events"]
        for expiry_tick, grace_tick, row_count in (
            (backup_ticks[0], schema.origin.finished_tick - 1, 1070),
            (boundary_tick - 1, schema.origin.finished_tick, 1070),
            (boundary_tick, schema.origin.finished_tick, 70),
            (backup_ticks[0], schema.origin.finished_tick, 0),
        ):
            expiry_ticks.update({retention_us: expiry_tick, retention_us // 8: grace_tick})
            view = await cluster.acquire_view(await cluster_state.read_issued_tick(cluster.context) + 1)
            assert count_modelled_rows(view, schema) == row_count

    run_operator(tmp_path, scenario, retention_us=retention_us)


def test_no_row_expires_during_a_restore_or_its_grace_period(tmp_path, monkeypatch):
    retention_us, expiry_ticks = 10**17, {}  # By age.
    monkeypatch.setattr(ClockRecord, "compute_expiry_tick", lambda _, tick, age_us: expiry_ticks.get(age_us, 0))

    async def scenario(operator):
        cluster = operator.cluster
        await operator.write_backup()
        await operator.run_sql("DROP TABLE events")
        await operator.interrupt_restore()
        expiry_ticks[retention_us] = await cluster_state.read_issued_tick(cluster.context)
        await operator.restore_backup()
        view = await cluster.acquire_view(await cluster_state.read_issued_tick(cluster.context) + 1)
        assert count_modelled_rows(view, (await operator.read_tables())["events"]) == 1000

    run_operator(tmp_path, scenario, retention_us=retention_us)


def test_a_run_that_skips_a_finished_table_reports_its_overdue_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(ClockRecord, "compute_expiry_tick", lambda *_: 0)

    async def scenario(operator):
        await operator.write_backup()
        await operator.run_sql("DROP TABLE events")
        for _ in range(2):
            await operator.restore_backup()
            assert '1,000 rows of table "events" in the backup are older' in str(operator.restorer.notices)

    run_operator(tmp_path, scenario, retention_us=8)


def test_a_restore_that_version_0_3_0_started_resumes_with_whole_row_groups(tmp_path, monkeypatch):
    monkeypatch.setattr(restore, "TableOrigin", lambda *fields: TableOrigin(*fields[:4]))

    async def scenario(operator):
        await operator.write_backup()
        await operator.run_sql("DROP TABLE events")
        await operator.interrupt_restore()
        monkeypatch.setattr(backup_rows, "ROW_GROUP_BYTES", 2000)
        await operator.restore_backup()
        assert await count_exactly(operator.run_sql) == 1000

    run_operator(tmp_path, scenario)


def test_a_restore_resumes_after_a_deletion_from_a_table_that_it_has_finished(tmp_path, monkeypatch):
    def rename_first_table(table, *arguments, plan_rename=restore._plan_rename):
        if table.schema.name == "other":
            raise InterruptionError
        return plan_rename(table, *arguments)

    async def scenario(operator):
        await operator.cluster.create_table("other")
        await operator.write_backup()
        for name in ("events", "other"):
            await operator.run_sql(f"DROP TABLE {name}")
        with monkeypatch.context() as patch, pytest.raises(InterruptionError):
            patch.setattr(restore, "_plan_rename", rename_first_table)
            await operator.restore_backup()
        await operator.run_sql("DELETE FROM events WHERE cost > 1")
        assert [table.schema.name for table in await operator.restore_backup()] == ["other"]
        assert (await operator.read_tables()).keys() == {"events", "other"}
        assert await count_exactly(operator.run_sql) < 1000

    run_operator(tmp_path, scenario)


def test_an_unfinished_restore_keeps_its_files_and_is_not_finished_by_a_rename(tmp_path):
    async def scenario(operator):
        await operator.cluster.create_table("other")
        index = await operator.write_backup()
        await operator.run_sql("DROP TABLE events")
        await operator.interrupt_restore("events")
        with pytest.raises(DraftmarkError, match="is being restored from"):
            await operator.write_backup()
        assert restore.open_backup(operator.location, ()).tick == index.tick
        (name,) = (await operator.read_tables()).keys() - {"other"}
        await operator.run_sql(f"ALTER TABLE {name} RENAME TO events")
        with pytest.raises(DraftmarkError, match="already exists"):
            await operator.restore_backup("events")

    run_operator(tmp_path, scenario)


def test_a_backup_after_a_clock_error_is_restored_with_its_keys_and_ages(tmp_path, monkeypatch):
    location, day_us = BackupLocation.from_text(str(tmp_path / "backup")), 86_400_000_000

    async def write_backup(operator):
        operator.location, first_tick = location, (await operator.cluster.acquire_view()).tick
        await operator.insert_permanent_batches("events", 3)
        await operator.run_sql("TRUNCATE events")
        await operator.insert_permanent_batches("events", 1)
        await operator.write_backup()
        patch.setattr(time, "time_ns", lambda time_ns=time.time_ns: time_ns() + 400_000 * day_us)
        await operator.cluster.acquire_view(first_tick + 400 * day_us)
        await operator.insert_permanent_batches("events", 2)
        await operator.write_backup()

    async def restore_backup(operator):
        operator.location = location
        await operator.run_sql("DROP TABLE events")
        await operator.restore_backup()
        assert not operator.restorer.notices and await count_exactly(operator.run_sql) == 2
        await operator.insert_permanent_batches("events", 2)  # Waits for the tick of the last record.
        await operator.insert_permanent_batches("events", 3)
        assert await count_exactly(operator.run_sql) == 3

    with monkeypatch.context() as patch:
        run_operator(tmp_path / "source", write_backup, retention_us=day_us)
    run_operator(tmp_path / "target", restore_backup)


def test_a_copy_does_not_await_the_reconciliation_of_its_source():
    table = restore.TableBackup(TableSchema("events", (), "id", may_be_outdated=True, dropped_tick=1), {}, {})
    (record,) = restore._plan_creation(table, 1, 1, 0, SimpleNamespace(tables={})).values()
    assert not decode_record(record, TableSchema).may_be_outdated
    assert decode_record(record, TableSchema).dropped_tick == 0


@pytest.mark.parametrize("is_same_cluster", [False, True])
def test_restored_rows_keep_their_age_through_a_jump_and_half_speed_ticks(is_same_cluster):
    """One tick a second. The clock is 30 days ahead from second 20, and is corrected at second 30."""
    ticks = [10**15 + 10**6 * min(index, 15 + index / 2) + (index >= 20) * 2592 * 10**9 for index in range(71)]
    ticks, retention_us = list(map(int, ticks)), 64 * 10**6
    jumps = (TickJump(ticks[20], 2592 * 10**9), TickJump(ticks[70], ticks[30] - ticks[70]))
    schema, backup_jumps = (
        TableSchema("events", (), "id", retention_us=retention_us),
        row_ages.clip_jumps(jumps, ticks[60]),
    )
    target = ClockRecord(jumps=jumps if is_same_cluster else ())
    now_tick, tick_offset = (ticks[70], 0) if is_same_cluster else (10**15 + 70 * 10**6, ticks[60] - 10**15 - 6 * 10**7)
    steps = row_ages.split_by_age(row_ages.list_step_ticks(schema, ticks[60], backup_jumps), 0, ticks[60])
    for index, tick in enumerate(ticks[:61]):
        end_tick = next(end for start, end in steps if start < tick <= end)
        source_jumps = row_ages.subtract_jumps(backup_jumps, target.jumps)
        ingest_tick, age_us = row_ages.translate_ingest_tick(end_tick, source_jumps, tick_offset), (70 - index) * 10**6
        assert target.compute_expiry_tick(now_tick, age_us + 10**6) < ingest_tick
        assert ingest_tick <= target.compute_expiry_tick(now_tick, age_us - retention_us // 8)


def test_restored_rows_do_not_age_by_the_lead_of_the_targets_ticks(tmp_path, monkeypatch):
    async def run():
        async with InProcessCluster(tmp_path / "source", 1) as source:
            await source.insert_rows(await source.create_table(retention_us=8 * DAY_US), 100)
            await (backup := Operator(source, None)).write_backup()
        target = ClusterWithClocks(tmp_path / "target", monkeypatch, 1)
        target.offsets_us["node-0"] = 400 * DAY_US
        async with target:
            target.offsets_us["node-0"] = 0
            await target.acquire_later_view()
            (operator := Operator(target, None)).location = backup.location
            await operator.restore_backup()
            schema = (await operator.read_tables())["events"]
            for day_count, row_count in ((7, 100), (2, 0)):
                advance_all_clocks(monkeypatch, day_count * DAY_US)
                assert count_modelled_rows(await target.acquire_later_view(), schema) == row_count
            assert not operator.restorer.notices

    asyncio.run(run())
