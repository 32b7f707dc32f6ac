"""SQL views in backups, and in a rebuilt coordinator."""

import pytest

from draftmark.errors import DraftmarkError
from tests.backup.harness import run_operator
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
