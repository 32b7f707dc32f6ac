"""Each way to remove rows works while no disk has space for a model file, in any order."""

import pytest

from draftmark.catalog.schema import TableSchema
from draftmark.controller.table_updater import _delays_removal
from draftmark.controller.training import Trainer
from draftmark.controller.view import TableView
from draftmark.errors import DraftmarkError
from draftmark.storage import model_files
from tests.views.harness import TIMEOUT_S, run_scenario, wait_for_row_count, wait_until
from tests.views.test_full_disks import MB, free_bytes  # noqa: F401
from tests.views.test_retention_limits import advance_clocks
from tests.views.test_successors import count_exactly, open_sql_runner


@pytest.fixture
def fill_disk(tmp_path, monkeypatch, free_bytes):  # noqa: F811
    def set_free_bytes():
        monkeypatch.setattr(model_files, "_MAX_SMALL_FILE_BYTES", 0)  # Not even the manifest is a small file.
        free_bytes[tmp_path / "node-0"] = 2.5 * MB
        return free_bytes

    return set_free_bytes


@pytest.mark.parametrize("options", ["", ", PRIMARY KEY (id)"])
def test_deletion_and_truncation_complete_and_models_return_with_space(tmp_path, fill_disk, options):
    async def scenario(cluster):
        async with open_sql_runner(cluster) as run_sql:
            await run_sql(f"CREATE TABLE events (id BIGINT{options})")
            await wait_until(lambda: run_sql("INSERT INTO events SELECT n FROM generate_series(1, 1000) AS s(n)"))
            disks = fill_disk()
            await run_sql("DELETE FROM events WHERE id <= 100", 60_000)
            assert await count_exactly(run_sql) == 900
            disks.clear()
            await wait_for_row_count(cluster.views, cluster.context.topology.tables["events"], 900)
            fill_disk()
            await run_sql("DELETE FROM events WHERE id <= 200", 60_000)
            await run_sql("TRUNCATE events", 60_000)
            await wait_for_row_count(cluster.views, cluster.context.topology.tables["events"], 0)

    run_scenario(tmp_path, scenario, node_count=1)


def test_truncation_ends_a_deletion_that_is_stuck_for_another_cause(tmp_path, monkeypatch, fill_disk):
    async def scenario(cluster):
        await cluster.acquire_view(await cluster.insert_rows(await cluster.create_table(), 1000))
        async with open_sql_runner(cluster) as run_sql:

            async def is_deletion_stuck():  # A timeout before the rows are counted changes nothing.
                with pytest.raises(DraftmarkError) as raised:
                    await run_sql("DELETE FROM events WHERE lane = '1'", 5000)
                return "it continues" in raised.value.message

            fill_disk()
            await wait_until(is_deletion_stuck)
            await run_sql("TRUNCATE events", 60_000)
            assert await count_exactly(run_sql) == 0

    monkeypatch.setattr(Trainer, "lacks_space", lambda *_: False)
    run_scenario(tmp_path, scenario, node_count=1)


@pytest.mark.parametrize(("served_retention_us", "expected"), [(100, False), (200, True)])
def test_models_are_given_up_only_for_rows_that_would_not_expire_otherwise(served_retention_us, expected):
    schema, successor = TableSchema("events", (), retention_us=100), TableView(retention_us=100, retained_tick=5)
    assert _delays_removal(schema, TableView(retention_us=served_retention_us), successor) == expected


def test_shorter_retention_removes_a_part_of_a_model(tmp_path, monkeypatch, fill_disk):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.acquire_view(await cluster.insert_rows(schema, 400))
        await advance_clocks(cluster, monkeypatch, 24)
        await cluster.insert_rows(schema, 600)
        await cluster.views.optimize_table(schema, TIMEOUT_S)
        async with open_sql_runner(cluster) as run_sql:
            fill_disk()
            await run_sql("ALTER TABLE events SET (retention = '9 hours')")

            async def has_expired():
                return await count_exactly(run_sql) == 600

            await wait_until(has_expired)

    run_scenario(tmp_path, scenario, node_count=1)
