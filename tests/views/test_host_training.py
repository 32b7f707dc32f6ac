import asyncio

import pytest

from draftmark.controller import training_policy
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node import piece_collector, shard_trainer
from draftmark.node.piece_collector import group_sources
from draftmark.sql.aggregation import Aggregation, And, Measure
from tests.views.harness import TIMEOUT_S, InProcessCluster

COUNT_VALUES = Aggregation(predicate=And(), group_keys=(), measures=(Measure("count", "cost"),))


@pytest.mark.parametrize(
    ("row_count", "expected_sizes"), [(1000, [6, 2]), (8_000_000, [3, 3, 2]), (10**9, [2, 2, 2, 1, 1])]
)
def test_groups_stay_on_one_host_and_use_at_most_its_slots(row_count, expected_sizes):
    groups = group_sources({"a": list("aaaaaa"), "b": list("bb")}, row_count, slot_count=3)
    assert [len(group) for group in groups] == expected_sizes
    assert all(len(set(group)) == 1 for group in groups)


@pytest.mark.parametrize("failing_round", [None, "sketch", "piece"])
def test_each_host_trains_one_piece_and_a_failed_group_is_retrained_by_shard(tmp_path, monkeypatch, failing_round):
    monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 10**12)
    monkeypatch.setattr(shard_trainer, "_OUTPUT_CHUNK_BYTES", 1000)
    requests, failures = [], []
    run_task, write_output = piece_collector.run_remote_task, shard_trainer.ShardTrainer._write_output

    async def record_task(client, address, method, request, *arguments):
        requests.append(request)
        return await run_task(client, address, method, request, *arguments)

    async def fail_after_first_chunk(trainer, request, content):
        await write_output(trainer, request, content)
        is_group = len(getattr(request, "sources", ())) > 1
        if is_group and not failures and failing_round == ("piece" if request.layout else "sketch"):
            failures.append(request)
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "injected failure")

    monkeypatch.setattr(piece_collector, "run_remote_task", record_task)
    monkeypatch.setattr(shard_trainer.ShardTrainer, "_write_output", fail_after_first_chunk)

    async def scenario():
        async with InProcessCluster(tmp_path, node_count=6, nodes_per_host=2) as cluster:
            schema = await cluster.create_table()
            await cluster.insert_rows(schema, 60_000)
            await cluster.views.optimize_table(schema, TIMEOUT_S)
            view, nodes = await cluster.acquire_view(), cluster.context.topology.nodes
            assert view.get_table_statistics(schema).window_count == 1
            assert (
                view.get_model_set(schema).estimate_groups(COUNT_VALUES, 0.95).measures[0].estimate[0].as_py() == 60_000
            )
            assert all(len({nodes[source.node_id].host_id for source in each.sources}) == 1 for each in requests)

    asyncio.run(scenario())
    assert len(failures) == (failing_round is not None)
    assert any(len(request.sources) > 1 and request.layout for request in requests)
    for failure in failures:
        retried = [each.sources[0].rows for each in requests if len(each.sources) == 1]
        assert all(source.rows in retried for source in failure.sources)
