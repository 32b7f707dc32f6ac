"""A delta that no merger awaits must leave its node's queue, or it delays the deltas of the next tick."""

from concurrent.futures import Future, ThreadPoolExecutor

import pytest

from draftmark.controller import delta_jobs
from draftmark.node import delta_fetcher, shard_trainer
from tests.views.harness import TIMEOUT_S, count_modelled_rows, run_scenario, wait_until


class StallingExecutor(ThreadPoolExecutor):
    """Leaves the first submitted function queued."""

    stalled_future = None

    def submit(self, *arguments):
        if self.stalled_future is not None:
            return super().submit(*arguments)
        self.stalled_future = Future()
        return self.stalled_future


@pytest.mark.parametrize("hedge", ["replica", "group", "merger"])
def test_the_loser_of_a_hedge_leaves_the_delta_queue(tmp_path, monkeypatch, hedge):
    executor = StallingExecutor()
    monkeypatch.setattr(shard_trainer, "create_delta_executors", lambda: {False: executor})
    monkeypatch.setattr(delta_fetcher, "needs_grouped_deltas", lambda *_: hedge == "group")
    monkeypatch.setattr(delta_fetcher, "_HEDGE_AFTER_S", TIMEOUT_S if hedge == "merger" else 0.2)
    monkeypatch.setattr(delta_jobs, "_HEDGE_AFTER_S", 0.2 if hedge == "merger" else 10.0)

    async def is_cancelled():
        return executor.stalled_future.cancelled()

    async def scenario(cluster):
        schema = await cluster.create_table()
        view = await cluster.acquire_view(await cluster.insert_rows(schema, 3000))
        assert count_modelled_rows(view, schema) == 3000
        await wait_until(is_cancelled)

    with executor:
        run_scenario(tmp_path, scenario)
