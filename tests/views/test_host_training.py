import asyncio
import os
import sys
import threading

import pytest
from msgspec.structs import replace

from draftmark.controller import remote_tasks, training_policy
from draftmark.controller.model_messages import TrainingQueue
from draftmark.controller.replica_placement import ReplicaPlanner
from draftmark.coordinator.records import NodeRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node import delta_fetcher, report_collector, shard_groups, shard_trainer, training_threads
from draftmark.node.report_messages import FitTask, PilotTask, ReportSource
from draftmark.node.shard_groups import group_sources
from draftmark.sql.aggregation import Aggregation, And, Measure
from tests.views.harness import TIMEOUT_S, InProcessCluster, run_scenario

COUNT_VALUES = Aggregation(predicate=And(), group_keys=(), measures=(Measure("count", "cost"),))


def count_values(view, schema):
    return view.get_model_set(schema).estimate_groups(COUNT_VALUES, 0.95).measures[0].estimate[0].as_py()


@pytest.mark.parametrize(
    ("node_count", "host_count", "row_count", "expected_counts"),
    [
        (32, 1, 1000, [1]),
        (32, 1, 5_000_000, [2]),
        (32, 1, 10**9, [3]),
        (200, 8, 20_000_000, [8]),
        (200, 200, 20_000_000, range(67, 77)),
        (200, 200, 10**9, range(67, 77)),
        (200, 200, 10**11, [200]),
    ],
)
def test_groups_cover_each_shard_once_and_stay_on_one_host(node_count, host_count, row_count, expected_counts):
    hosts = {f"node-{index}": f"host-{index % host_count}" for index in range(node_count)}
    planner = ReplicaPlanner({node_id: NodeRecord(node_id, host, "") for node_id, host in hosts.items()}, {}, hosts, ())
    planner.add_shards(range(node_count))
    candidates = [
        [ReportSource(node_id, shard) for node_id in replicas] for shard, replicas in planner.replicas.items()
    ]
    groups = group_sources(candidates, hosts, row_count, 64, slot_count=3, controller_id="node-0")
    assert len(groups) in expected_counts
    assert sorted(source.rows for group in groups for source in group) == list(range(node_count))
    assert all(source.node_id in planner.replicas[source.rows] for group in groups for source in group)
    assert all(len({hosts[source.node_id] for source in group}) == 1 for group in groups)


@pytest.mark.parametrize(("row_bytes", "expected_count"), [(12, 2), (64, 2), (204, 6), (2000, 10)])
def test_wide_rows_are_divided_among_more_groups(row_bytes, expected_count):
    hosts = {f"node-{index}": "host" for index in range(30)}
    candidates = [[ReportSource(node_id, shard)] for shard, node_id in enumerate(hosts)]
    assert len(group_sources(candidates, hosts, 5_000_000, row_bytes, 10, "node-0")) == expected_count


def test_training_nodes_read_their_own_replicas():
    hosts = {f"node-{index}": "host" for index in range(30)}
    candidates = [[ReportSource(f"node-{(shard + offset) % 30}", shard) for offset in range(3)] for shard in range(30)]
    groups = group_sources(candidates, hosts, 10**9, 64, slot_count=10, controller_id="node-0")
    assert [len({source.node_id for source in group}) for group in groups] == [1] * 10
    assert sorted(source.rows for group in groups for source in group) == list(range(30))
    assert len({group[0].node_id for group in groups} - {"node-0"}) == 10


@pytest.mark.skipif(sys.platform != "linux", reason="other systems have no priority per thread")
@pytest.mark.parametrize(
    ("queue", "slot_count", "expected_niceness"),
    [
        (TrainingQueue.URGENT, 1, 2),
        (TrainingQueue.BULK, 1, 4),
        (TrainingQueue.HISTORY, 1, 10),
        (TrainingQueue.URGENT, 2, 10),
    ],
)
def test_frequent_training_has_priority_on_small_hosts(monkeypatch, queue, slot_count, expected_niceness):
    monkeypatch.setattr(training_threads, "count_training_slots", lambda: slot_count)
    with training_threads.create_training_executor(1, queue) as executor:
        niceness = executor.submit(lambda: os.getpriority(os.PRIO_PROCESS, threading.get_native_id())).result()
    assert niceness == max(expected_niceness, os.nice(0))


@pytest.mark.parametrize("failing_task", [None, PilotTask, FitTask])
def test_each_host_sends_one_report_and_a_failed_group_reports_by_shard(tmp_path, monkeypatch, failing_task):
    monkeypatch.setattr(training_policy, "IDLE_INTERVAL_US", 10**12)
    monkeypatch.setattr(remote_tasks, "_RESULT_CHUNK_BYTES", 1000)
    requests, failures = [], []
    run_task, write_output = report_collector.run_remote_task, remote_tasks.write_task_output

    async def record_task(client, address, method, request, *arguments):
        requests.append(request)
        return await run_task(client, address, method, request, *arguments)

    async def fail_after_first_chunk(client, address, task_id, content):
        await write_output(client, address, task_id, content)
        request = next(request for request in requests if request.task_id == task_id)
        if len(request.sources) > 1 and not failures and failing_task is type(request.task):
            failures.append(request)
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "injected failure")

    monkeypatch.setattr(report_collector, "run_remote_task", record_task)
    monkeypatch.setattr(remote_tasks, "write_task_output", fail_after_first_chunk)

    async def scenario():
        async with InProcessCluster(tmp_path, node_count=6, nodes_per_host=2) as cluster:
            schema = await cluster.create_table()
            await cluster.insert_rows(schema, 60_000)
            await cluster.views.optimize_table(schema, TIMEOUT_S)
            view, nodes = await cluster.acquire_view(), cluster.context.topology.nodes
            assert view.get_table_statistics(schema).window_count == 1
            assert count_values(view, schema) == 60_000
            assert all(len({nodes[source.node_id].host_id for source in each.sources}) == 1 for each in requests)

    asyncio.run(scenario())
    assert len(failures) == (failing_task is not None)
    assert any(len(request.sources) > 1 and isinstance(request.task, FitTask) for request in requests)
    for failure in failures:
        retried = [each.sources[0].rows for each in requests if len(each.sources) == 1]
        assert all(source.rows in retried for source in failure.sources)


def test_on_many_hosts_a_node_trains_several_of_its_replicas_without_sending_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(training_policy, "IDLE_INTERVAL_US", 10**12)
    monkeypatch.setattr(shard_groups, "MAX_SPREAD_HOST_COUNT", 2)
    monkeypatch.setattr(report_collector, "MAX_SPREAD_HOST_COUNT", 2)
    monkeypatch.setattr(shard_trainer.ShardTrainer, "send_rows", None)
    source_counts, build_report = [], shard_trainer.ShardTrainer.build_report
    monkeypatch.setattr(
        shard_trainer.ShardTrainer,
        "build_report",
        lambda trainer, request: source_counts.append(len(request.sources)) or build_report(trainer, request),
    )

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 60_000)
        await cluster.views.optimize_table(schema, TIMEOUT_S)
        assert count_values(await cluster.acquire_view(), schema) == 60_000

    run_scenario(tmp_path, scenario, node_count=6)
    assert max(source_counts) == 3


@pytest.mark.parametrize("failure", [None, "error", "stall"])
@pytest.mark.parametrize("max_full_host_count", [2, 32])
def test_node_builds_one_delta_of_several_replicas(tmp_path, monkeypatch, failure, max_full_host_count):
    monkeypatch.setattr(training_policy, "IDLE_INTERVAL_US", 10**12)
    monkeypatch.setattr(
        delta_fetcher, "SETTINGS", replace(delta_fetcher.SETTINGS, max_full_host_count=max_full_host_count)
    )
    monkeypatch.setattr(delta_fetcher, "_GROUP_HEDGE_AFTER_S" if max_full_host_count == 2 else "_HEDGE_AFTER_S", 0.2)
    shard_counts, build_delta = [], shard_trainer.ShardTrainer.build_delta

    async def build_or_fail(trainer, request):
        shard_counts.append(len(request.shard_rows))
        if failure and len(request.shard_rows) > 1:
            await asyncio.sleep(TIMEOUT_S * (failure == "stall"))
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "injected failure")
        return await build_delta(trainer, request)

    monkeypatch.setattr(shard_trainer.ShardTrainer, "build_delta", build_or_fail)

    async def scenario(cluster):
        schema = await cluster.create_table()
        for row_count in (30_000, 60_000):
            view = await cluster.acquire_view(await cluster.insert_rows(schema, 30_000))
            assert count_values(view, schema) == row_count

    run_scenario(tmp_path, scenario, node_count=6)
    assert max(shard_counts) > 1
