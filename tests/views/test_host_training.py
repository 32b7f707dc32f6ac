import asyncio
import itertools
import os
import sys
import threading

import pytest

from draftmark.controller import remote_tasks, training, training_policy
from draftmark.controller.model_messages import ReadPartitionRequest, RowSource, TrainingQueue
from draftmark.controller.replica_placement import ReplicaPlanner
from draftmark.controller.training_policy import JobKind
from draftmark.coordinator.records import NodeRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.compact_delta import CompactDeltaBuilder
from draftmark.model.delta import choose_sample_rate
from draftmark.model.training import sizing
from draftmark.model.training.checkpoint import Checkpoint
from draftmark.model.training.window_training import ReportRequest, SummaryRequest
from draftmark.model.wire.wire_format import decompress_message
from draftmark.node import delta_fetcher, model_builder, piece_collector, report_partitions, shard_groups, shard_trainer
from draftmark.node.shard_groups import group_sources
from draftmark.sql.aggregation import Aggregation, And, Measure
from tests.views.harness import TIMEOUT_S, InProcessCluster, run_scenario, wait_until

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
    candidates = [[RowSource(node_id, shard) for node_id in replicas] for shard, replicas in planner.replicas.items()]
    groups = group_sources(candidates, hosts, row_count, slot_count=3, controller_id="node-0")
    assert len(groups) in expected_counts
    assert sorted(source.rows for group in groups for source in group) == list(range(node_count))
    assert all(source.node_id in planner.replicas[source.rows] for group in groups for source in group)
    assert all(len({hosts[source.node_id] for source in group}) == 1 for group in groups)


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
    monkeypatch.setattr(shard_trainer, "count_training_slots", lambda: slot_count)
    with shard_trainer.create_training_executor(1, queue) as executor:
        niceness = executor.submit(lambda: os.getpriority(os.PRIO_PROCESS, threading.get_native_id())).result()
    assert niceness == max(expected_niceness, os.nice(0))


def get_round(request):
    return type(decompress_message(request.message, SummaryRequest | ReportRequest)[0])


@pytest.mark.parametrize("failing_round", [None, SummaryRequest, ReportRequest])
def test_each_host_trains_one_piece_and_a_failed_group_is_retrained_by_shard(tmp_path, monkeypatch, failing_round):
    monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 10**12)
    monkeypatch.setattr(remote_tasks, "_RESULT_CHUNK_BYTES", 1000)
    requests, failures = [], []
    run_task, write_output = piece_collector.run_remote_task, remote_tasks.write_task_output

    async def record_task(client, address, method, request, *arguments):
        requests.append(request)
        return await run_task(client, address, method, request, *arguments)

    async def fail_after_first_chunk(client, address, task_id, content):
        await write_output(client, address, task_id, content)
        request = next(request for request in requests if request.task_id == task_id)
        if len(request.sources) > 1 and not failures and failing_round is get_round(request):
            failures.append(request)
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "injected failure")

    monkeypatch.setattr(piece_collector, "run_remote_task", record_task)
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
    assert len(failures) == (failing_round is not None)
    assert any(len(request.sources) > 1 and get_round(request) is ReportRequest for request in requests)
    for failure in failures:
        retried = [each.sources[0].rows for each in requests if len(each.sources) == 1]
        assert all(source.rows in retried for source in failure.sources)


@pytest.mark.parametrize("failure", [None, "failed_combination", "lost_report"])
def test_other_nodes_combine_each_partition_exactly_once(tmp_path, monkeypatch, caplog, failure):
    monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 10**12)
    monkeypatch.setattr(sizing, "MAX_DIRECT_REPORT_COUNT", 2)
    call_counter, read_counter, stores = itertools.count(), itertools.count(), set()
    combine_answers, read_partition = report_partitions.combine_answers, report_partitions.ReportStore.read_partition

    def combine_or_fail(*arguments):
        if next(call_counter) == 0 and failure == "failed_combination":
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "injected failure")
        return combine_answers(*arguments)

    async def read_or_lose(store, request):
        stores.add(store)
        if next(read_counter) == 5 and failure == "lost_report":
            await store.release_report(request.report_id)
        return await read_partition(store, request)

    monkeypatch.setattr(report_partitions, "combine_answers", combine_or_fail)
    monkeypatch.setattr(report_partitions.ReportStore, "read_partition", read_or_lose)

    async def scenario():
        async with InProcessCluster(tmp_path, node_count=8, nodes_per_host=1) as cluster:
            schema = await cluster.create_table()
            await cluster.insert_rows(schema, 60_000)
            await cluster.views.optimize_table(schema, TIMEOUT_S)
            view = await cluster.acquire_view()
            assert view.get_table_statistics(schema).window_count == 1
            assert count_values(view, schema) == 60_000

    asyncio.run(scenario())
    assert next(call_counter) == 4 + (failure == "failed_combination")
    assert ("combining partition" in caplog.text) == (failure is not None)
    assert not any(store._reports for store in stores)


def test_on_many_hosts_a_node_trains_several_of_its_replicas_without_sending_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 10**12)
    monkeypatch.setattr(shard_groups, "MAX_SPREAD_HOST_COUNT", 2)
    monkeypatch.setattr(piece_collector, "MAX_SPREAD_HOST_COUNT", 2)
    monkeypatch.setattr(shard_trainer.ShardTrainer, "send_rows", None)
    source_counts, train_piece = [], shard_trainer.ShardTrainer.train_piece
    monkeypatch.setattr(
        shard_trainer.ShardTrainer,
        "train_piece",
        lambda trainer, request: source_counts.append(len(request.sources)) or train_piece(trainer, request),
    )

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 60_000)
        await cluster.views.optimize_table(schema, TIMEOUT_S)
        assert count_values(await cluster.acquire_view(), schema) == 60_000

    run_scenario(tmp_path, scenario, node_count=6)
    assert max(source_counts) == 3


def test_report_store_drops_its_oldest_reports_past_its_size_limit(monkeypatch):
    monkeypatch.setattr(report_partitions, "_MAX_STORED_BYTES", 10)

    async def scenario():
        store = report_partitions.ReportStore()
        for report_id in "abc":
            store.add_report(report_id, [b"12", b"34"])
        assert [await store.read_partition(ReadPartitionRequest(report_id, 1)) for report_id in "bc"] == [b"34"] * 2
        with pytest.raises(DraftmarkError, match="does not have report a"):
            await store.read_partition(ReadPartitionRequest("a", 1))

    asyncio.run(scenario())


def test_bulk_optimize_starts_after_its_deltas_are_trained(tmp_path, monkeypatch):
    monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 2_000_000)
    monkeypatch.setattr(training, "_MIN_BULK_ROW_COUNT", 1)
    jobs, run_job = [], training.Trainer._run_job
    monkeypatch.setattr(
        training.Trainer, "_run_job", lambda self, job, *rest: jobs.append(job) or run_job(self, job, *rest)
    )

    async def scenario():
        async with InProcessCluster(tmp_path) as cluster:
            schema = await cluster.create_table()
            await cluster.insert_rows(schema, 60_000)
            await cluster.views.optimize_table(schema, TIMEOUT_S)
            assert count_values(await cluster.acquire_view(), schema) == 60_000

    asyncio.run(scenario())
    assert [job.kind for job in jobs] == [JobKind.FIRST_LEVEL, JobKind.OPTIMIZE]


def test_many_hosts_send_compact_deltas_against_a_shared_reference(tmp_path, monkeypatch):
    monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 10**12)
    monkeypatch.setattr(model_builder, "needs_compact_deltas", lambda row_count, _: choose_sample_rate(row_count) < 1)
    offers, build_delta = [], CompactDeltaBuilder.build_delta
    monkeypatch.setattr(
        CompactDeltaBuilder, "build_delta", lambda *arguments: offers.append(arguments[-1]) or build_delta(*arguments)
    )

    async def scenario():
        async with InProcessCluster(tmp_path) as cluster:
            schema = await cluster.create_table()
            for row_count in range(60_000, 300_001, 60_000):
                view = await cluster.acquire_view(await cluster.insert_rows(schema, 60_000))
                assert count_values(view, schema) == row_count

    asyncio.run(scenario())
    assert any(offer.digest and not offer.content for offer in offers)


@pytest.mark.parametrize("failure", [None, "error", "stall"])
def test_on_many_hosts_a_node_builds_one_delta_of_several_replicas(tmp_path, monkeypatch, failure):
    monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 10**12)
    monkeypatch.setattr(delta_fetcher, "MAX_FULL_HOST_COUNT", 2)
    monkeypatch.setattr(delta_fetcher, "_GROUP_HEDGE_AFTER_S", 0.2)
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


@pytest.mark.parametrize("is_restarted", [True, False])
def test_window_is_extended_until_its_checkpoint_is_lost_or_unusable(tmp_path, monkeypatch, is_restarted):
    monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 10**18)
    monkeypatch.setattr(training_policy, "IDLE_INTERVAL_US", 10**18)

    async def scenario(cluster):
        async def list_window_rows():
            models = (await cluster.read_manifest()).tables[schema.table_id].models
            return all(model.origin for model in models) and [model.rows.row_count for model in models]

        schema = await cluster.create_table()
        for expected_counts in ([30_000], [60_000], [90_000], [90_000, 30_000]):
            if len(expected_counts) > 1 and is_restarted:
                await cluster.restart_nodes()
            elif len(expected_counts) > 1:
                monkeypatch.setattr(Checkpoint, "read_state", lambda _: 1 / 0)
            await cluster.acquire_view(await cluster.insert_rows(schema, 30_000))
            with monkeypatch.context() as patch:
                patch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 0)
                assert await wait_until(list_window_rows) == expected_counts
            assert count_values(await cluster.acquire_view(), schema) == sum(expected_counts)

    run_scenario(tmp_path, scenario)
