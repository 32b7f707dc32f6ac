"""SQL views in backups, and in a rebuilt coordinator."""

import pytest

from draftmark.backup.restore import BackupRestorer
from draftmark.errors import DraftmarkError
from draftmark.storage.backup_location import BackupLocation
from tests.backup.harness import InterruptionError, run_before, run_operator
from tests.views.harness import run_scenario, wait_until
from tests.views.test_lost_coordinator_data import rebuild_from_nodes
from tests.views.test_successors import open_sql_runner


async def create_views(run_sql):
    await run_sql("CREATE VIEW lanes AS SELECT lane FROM events")
    await run_sql("CREATE VIEW total AS SELECT count(lane) AS n FROM lanes")


async def read_total(run_sql, view="total"):
    return (await wait_until(lambda: run_sql(f"SELECT n FROM {view}"))).table[0][0].as_py()


def test_resumed_restore_binds_views_to_the_restored_tables(tmp_path):
    async def scenario(operator):
        run_sql = operator.run_sql
        await create_views(run_sql)
        await run_sql("CREATE VIEW constant AS SELECT 1 AS n")
        await run_sql("ALTER TABLE events RENAME lane TO route")
        await operator.write_backup()
        await run_sql("DROP TABLE events CASCADE")
        await run_sql("CREATE VIEW other AS SELECT * FROM constant")
        await operator.interrupt_restore()
        await operator.restore_backup()
        assert await read_total(run_sql) == 1000 and not operator.restorer.notices
        await run_sql("ALTER TABLE events RENAME TO old_events")
        await run_sql("ALTER VIEW total RENAME TO old_total")
        await operator.restore_backup("events")
        assert [notice.split()[1] for notice in operator.restorer.notices] == ['"lanes"', '"total"']
        assert await read_total(run_sql, "old_total") == 1000
        with pytest.raises(DraftmarkError, match="does not exist"):
            await run_sql("SELECT * FROM total")

    run_operator(tmp_path, scenario)


def test_views_survive_a_rebuild_of_the_coordinator(tmp_path):
    async def scenario(cluster):
        await cluster.acquire_view(await cluster.insert_rows(await cluster.create_table(), 1000))
        async with open_sql_runner(cluster) as run_sql:
            await create_views(run_sql)
        await cluster.context.copies.refresh_copies()
        await cluster.stop_nodes("node-0")
        await rebuild_from_nodes(cluster, ["node-0"])
        assert sorted(await cluster.coordinator.read_prefix("sql_views/")) == ["sql_views/lanes", "sql_views/total"]

    run_scenario(tmp_path, scenario, node_count=1)


def test_restore_that_starts_a_table_again_moves_its_views_and_grants(tmp_path):
    async def scenario(operator):
        async def raise_interruption():
            raise InterruptionError

        run_sql, first_location = operator.run_sql, operator.location
        await create_views(run_sql)
        await run_sql("CREATE USER ann PASSWORD 'a long random phrase' ROLE restricted")
        await run_sql("GRANT SELECT ON events TO ann")
        await operator.write_backup()
        await run_sql("DELETE FROM events WHERE lane <> '1'")
        expected_total = await read_total(run_sql)
        operator.location = second_location = BackupLocation.from_text(str(tmp_path / "second"))
        await operator.write_backup()
        await run_sql("DROP TABLE events CASCADE")
        await run_sql("DROP USER ann")
        operator.location = first_location
        with run_before(BackupRestorer, "_restore_streams", raise_interruption), pytest.raises(InterruptionError):
            await operator.restore_backup()
        operator.location = second_location
        await operator.restore_backup()
        (notice,) = operator.restorer.notices
        await run_sql(f"DROP TABLE {notice.split()[1]}")
        assert await read_total(run_sql) == expected_total < 1000
        table_id = (await operator.read_tables())["events"].table_id
        assert operator.restorer._catalog.users["ann"].grants == {(table_id, "SELECT")}

    run_operator(tmp_path, scenario)


def test_restore_of_one_table_has_or_names_each_view_that_joins_it_with_another(tmp_path):
    async def scenario(operator):
        run_sql = operator.run_sql
        for name in ("kept", "dropped", "narrowed"):
            await run_sql(f"CREATE TABLE {name} (code TEXT, size BIGINT)")
            join = f"events LEFT JOIN {name} ON lane = code"
            await run_sql(f"CREATE VIEW with_{name} AS SELECT count(*) + count(size) AS n FROM {join}")
        await run_sql("CREATE VIEW unrelated AS SELECT * FROM dropped")
        await operator.write_backup()
        await run_sql("DROP TABLE events CASCADE")
        await run_sql("DROP TABLE dropped CASCADE")
        await run_sql("ALTER TABLE narrowed DROP COLUMN size")
        await operator.restore_backup("events")
        assert await read_total(run_sql, "with_kept") == 1000
        assert sorted(each.split()[1] for each in operator.restorer.notices) == ['"with_dropped"', '"with_narrowed"']
        await operator.restore_backup("dropped")
        assert await read_total(run_sql, "with_dropped") == 1000

    run_operator(tmp_path, scenario)


def test_view_is_skipped_if_an_earlier_copy_has_another_column_at_its_index(tmp_path):
    async def scenario(operator):
        run_sql, first_location = operator.run_sql, operator.location
        await run_sql("CREATE TABLE lanes (code TEXT)")
        join = "events LEFT JOIN lanes ON lane = code"
        await run_sql(f"CREATE VIEW earlier AS SELECT count(*) AS n FROM {join}")
        await operator.write_backup()
        await run_sql("ALTER TABLE lanes ADD discount BIGINT")
        await run_sql(f"CREATE VIEW later AS SELECT sum(discount) AS n FROM {join}")
        operator.location = second_location = BackupLocation.from_text(str(tmp_path / "second"))
        await operator.write_backup()
        await run_sql("DROP TABLE lanes CASCADE")
        await run_sql("DROP TABLE events")
        operator.location = first_location
        await operator.restore_backup("lanes")
        await run_sql("ALTER TABLE lanes ADD salary BIGINT")
        operator.location = second_location
        await operator.restore_backup("events")
        assert [each.split()[1] for each in operator.restorer.notices] == ['"later"']
        assert await read_total(run_sql, "earlier") == 1000

    run_operator(tmp_path, scenario)
