"""An exception in a background loop is logged, and the loop runs again."""

import pytest

from draftmark.coordinator.topology import Topology
from draftmark.gateway.view_cache import ViewCache
from draftmark.ingest.dispatcher import Dispatcher
from tests.views.harness import run_scenario, wait_for_row_count


@pytest.mark.parametrize(
    ("owner", "method_name"),
    [(Dispatcher, "_take_round"), (ViewCache, "_watch_view"), (Topology, "_follow_watch")],
)
def test_background_loop_is_restarted_after_an_exception(tmp_path, monkeypatch, caplog, owner, method_name):
    method, failed_instances = getattr(owner, method_name), set()

    def fail_once(instance, *arguments):
        if instance not in failed_instances:
            failed_instances.add(instance)
            raise MemoryError("injected failure")
        return method(instance, *arguments)

    monkeypatch.setattr(owner, method_name, fail_once)

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 100)
        await wait_for_row_count(cluster.views, schema, 100)

    run_scenario(tmp_path, scenario)
    assert "after a failure: injected failure" in caplog.text
