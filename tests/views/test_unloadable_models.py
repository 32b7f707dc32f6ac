"""A model that a gateway cannot load is rebuilt from its rows, without an operator."""

from draftmark.controller.unloadable_models import MIN_BACKOFF_S, UnloadableModels
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, TableView, ViewManifest
from draftmark.storage.model_files import FileReference
from tests.gateway.test_load_failures import fail_builds
from tests.views.harness import TIMEOUT_S, count_modelled_rows, run_scenario, wait_for_row_count, wait_until
from tests.views.test_successors import suspend_rebuilds


def test_unloadable_window_is_rebuilt_while_gateways_that_have_it_answer(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 100_000)
        await cluster.views.optimize_table(schema, TIMEOUT_S)
        await wait_for_row_count(cluster.views, schema, 100_000)
        (window,) = (await cluster.read_manifest()).tables[schema.table_id].models

        async def has_loaded_window():
            runs = (await cluster.acquire_view())._loaded.tables[schema.table_id].runs
            return runs[0].info.digests == (window.file.digest,)

        async def is_rebuilding():
            view = await cluster.acquire_view()
            return view.get_table_statistics(schema).rebuilding_row_count and view

        await wait_until(has_loaded_window)
        fail_builds(monkeypatch, lambda digests: window.file.digest in digests)
        monkeypatch.setattr("draftmark.gateway.view_cache.START_TIMEOUT_S", 0)
        with suspend_rebuilds(monkeypatch):
            _, views = await cluster.start_gateway("host-b")
            assert views.list_unavailable_tables() == ["events"]
            assert views.latest_view.get_table_statistics(schema).training_state == "rebuilding"
            assert count_modelled_rows(await wait_until(is_rebuilding), schema) == 100_000
            assert cluster.views.list_unavailable_tables() == []
        await wait_for_row_count(views, schema, 100_000)
        assert views.list_unavailable_tables() == []
        assert views.latest_view.get_table_statistics(schema).training_state == "ok"

    run_scenario(tmp_path, scenario)


def test_rows_that_fail_again_get_a_new_plan_after_a_doubling_backoff():
    plan, models = FileReference("plan", 1, ("node",)), UnloadableModels()

    def report_file(digest, now_s, start_tick=0, holders=("node",), **options):
        rows = RowRange(Cut(start_tick), Cut(start_tick + 10), 1)
        table = TableView((ModelRecord(rows, ModelKind.WINDOW, FileReference(digest, 1, holders), plan),), **options)
        return [each.digest for each in models.choose_discarded_files(ViewManifest({"id": table}), {digest}, now_s)]

    assert report_file("first", 0) == ["first"]
    assert report_file("other", 1, start_tick=10) == ["other"]
    assert report_file("second", MIN_BACKOFF_S - 1) == []
    assert report_file("second", MIN_BACKOFF_S) == ["second", "plan"]
    assert report_file("third", 3 * MIN_BACKOFF_S - 1) == []
    assert report_file("third", 3 * MIN_BACKOFF_S, holders=()) == []
    assert report_file("third", 3 * MIN_BACKOFF_S, holders=(), training_error="stuck") == ["third", "plan"]
    assert report_file("fourth", 10**6) == ["fourth"]
