"""Rows leave when their retention ends, and a watermark keeps naming the same rows."""

import asyncio
import time
import uuid

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.catalog.ticks import parse_watermark
from draftmark.controller import clock, deltas, publisher, retention, table_updater, training
from draftmark.controller.clock import CLOCK_KEY, ClockRecord
from draftmark.controller.model_messages import BuildWindow
from draftmark.controller.view import Cut, Expiry, ModelKind, ModelRecord, RowRange, TableView
from draftmark.coordinator.records import TICK_KEY, decode_record
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import QueryRequest
from draftmark.gateway.service import GatewayService
from draftmark.gateway.shared_read import SharedReads
from draftmark.ingest.routing import Router
from draftmark.ingest.writer import BatchWriter
from draftmark.node.scan_service import SCAN_SHARD, ScanRequest
from draftmark.replication.client import ShardClient
from draftmark.storage.shard_state import ShardState
from tests.views.harness import COUNT_ALL, TIMEOUT_S, count_modelled_rows, run_scenario, wait_for_row_count, wait_until
from tests.views.test_successors import open_sql_runner

HOUR_US = 3600 * 10**6


async def advance_clocks(cluster, monkeypatch, hour_count):
    for name in ("monotonic_ns", "time_ns"):
        read_clock = getattr(time, name)
        monkeypatch.setattr(time, name, lambda read_clock=read_clock: read_clock() + 1000 * HOUR_US * hour_count)
    for _ in range(2):
        await cluster.views.acquire_current_view(TIMEOUT_S)


def suspend_calls(monkeypatch, module, name, is_suspended=lambda *_: True):
    """Return the event that the first call sets, and the one for which all calls wait."""
    function, has_started, may_continue = getattr(module, name), asyncio.Event(), asyncio.Event()

    async def wait_and_call(*arguments):
        if is_suspended(*arguments):
            has_started.set()
            await may_continue.wait()
        return await function(*arguments)

    monkeypatch.setattr(module, name, wait_and_call)
    return has_started, may_continue


@pytest.mark.parametrize("does_job_end_first", [False, True])
def test_retention_that_is_set_during_optimize_keeps_old_and_new_rows_apart(tmp_path, monkeypatch, does_job_end_first):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.acquire_view(await cluster.insert_rows(schema, 1000))
        await advance_clocks(cluster, monkeypatch, 24)
        await cluster.acquire_view(await cluster.insert_rows(schema, 1000))
        is_training, may_train = suspend_calls(
            monkeypatch, training, "build_remote_model", lambda *arguments: isinstance(arguments[-1].job, BuildWindow)
        )
        is_planning, may_plan = suspend_calls(monkeypatch, table_updater, "plan_row_change")

        async def read_table():
            table = (await cluster.read_manifest()).tables[schema.table_id]
            return table.retention_us and table

        async with open_sql_runner(cluster) as run_sql:
            optimization = asyncio.create_task(run_sql("OPTIMIZE TABLE events"))
            await is_training.wait()
            await run_sql("ALTER TABLE events SET (retention = '48 hours')")
            await is_planning.wait()
            (may_train if does_job_end_first else may_plan).set()
            await (optimization if does_job_end_first else wait_until(read_table))
            may_train.set()
            may_plan.set()
            await optimization
        assert max(model.rows.row_count for model in (await wait_until(read_table)).models) <= 1000

    run_scenario(tmp_path, scenario, node_count=1)


def test_rows_of_other_shards_expire_while_one_lags():
    cuts = [Cut(tick, {0: 10}) for tick in (20, 30, 1000)]
    table = TableView((ModelRecord(RowRange(cuts[0], cuts[1], 5), ModelKind.DELTA, None),))
    assert table.drop_models(900, cuts[2]).models == ()


def test_returning_shard_keeps_expired_rows_for_an_earlier_as_of(tmp_path, monkeypatch):
    async def scenario(cluster):
        async def close_reachable_shard(collector, shard_id, *arguments):
            return None if shard_id in cut_shard_ids else await close_shard(collector, shard_id, *arguments)

        async def is_empty(status):
            view = await cluster.acquire_view(await cluster.views.read_acknowledged_tick())
            return (view.status, view.count_rows(schema)) == (status, 0)

        cut_shard_ids, close_shard = set(), deltas.DeltaCollector._close_shard
        monkeypatch.setattr(deltas.DeltaCollector, "_close_shard", close_reachable_shard)
        schema = await cluster.create_table(retention_us=30 * HOUR_US)
        await cluster.acquire_view(await cluster.insert_rows(schema, 1000))
        cut_shard_ids.add(0)
        await cluster.views.acquire_current_view(TIMEOUT_S)
        tick = (await cluster.acquire_view(await cluster.insert_rows(schema, 1000))).tick
        request = ScanRequest(b"", 0, schema, 0, tick, TIMEOUT_S, True, COUNT_ALL)
        await advance_clocks(cluster, monkeypatch, 36)
        await wait_until(lambda: is_empty("partial"))
        cut_shard_ids.clear()
        await wait_until(lambda: is_empty("complete"))
        client = ShardClient(cluster.context)
        responses = [
            await client.call_primary(shard_id, SCAN_SHARD, replace(request, shard_id=shard_id), 10)
            for shard_id in (await cluster.acquire_view()).shard_ids
        ]
        assert sum(response.row_count for response in responses) == 2000

    monkeypatch.setattr(retention, "GRACE_PERIOD_S", 3600)
    run_scenario(tmp_path, scenario)


def test_answers_are_stale_while_they_count_expired_rows_of_a_returned_shard(tmp_path, monkeypatch):
    async def scenario(cluster):
        async def close_reachable_shard(collector, shard_id, *arguments):
            return None if shard_id in cut_shard_ids else await close_shard(collector, shard_id, *arguments)

        async def acquire_view():
            return await cluster.views.acquire_view(await cluster.views.read_acknowledged_tick(), 60, schema.table_id)

        async def is_complete():
            view = await acquire_view()
            assert view.status != "complete" or view.count_rows(schema) == 1000
            return view.status == "complete"

        cut_shard_ids, close_shard = set(), deltas.DeltaCollector._close_shard
        monkeypatch.setattr(deltas.DeltaCollector, "_close_shard", close_reachable_shard)
        schema = await cluster.create_table(retention_us=30 * HOUR_US)
        await cluster.acquire_view(await cluster.insert_rows(schema, 1))
        cut_shard_ids.add(0)
        await acquire_view()
        await cluster.acquire_view(await cluster.insert_rows(schema, 1000))
        await advance_clocks(cluster, monkeypatch, 24)
        is_planning, may_plan = suspend_calls(monkeypatch, table_updater, "plan_alignment")
        cut_shard_ids.clear()
        await advance_clocks(cluster, monkeypatch, 0)
        await cluster.acquire_view(await cluster.insert_rows(schema, 1000))
        await advance_clocks(cluster, monkeypatch, 12)
        await asyncio.wait_for(is_planning.wait(), 30)
        view = await acquire_view()
        assert view.count_rows(schema) > 1000 and (view.status, cluster.views.latest_view.status) == (
            "stale",
            "complete",
        )
        gateway = GatewayService((await cluster.start_gateway("host-b"))[0], SharedReads())
        async with gateway.serve():
            for mode in ("model", "exact"):
                request, user = QueryRequest("SELECT COUNT(*) FROM events", mode), await gateway.authenticate_token("")
                assert (await gateway.execute_statement(request, user)).status == "stale"
        may_plan.set()
        await wait_until(is_complete)

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("is_retraining", [False, True])
@pytest.mark.parametrize("does_shard_return_first", [False, True])
def test_rows_from_around_a_shard_outage_expire_on_time(tmp_path, monkeypatch, does_shard_return_first, is_retraining):
    async def scenario(cluster):
        async def insert_rows(lanes):
            rows = pa.table([pa.array(lanes).dictionary_encode(), [1.0] * len(lanes)], schema=schema.to_arrow())
            key = uuid.uuid4().hex
            await wait_until(lambda: gateway.insert_rows(schema, rows, key, user))

        async def check_row_count(row_count, status):
            async def has_expected_view():
                view = await cluster.acquire_view(await cluster.views.read_acknowledged_tick())
                return (view.status, view.count_rows(schema)) == (status, row_count)

            await wait_until(has_expected_view)
            for mode in ("model", "exact"):
                answer = await gateway.execute_statement(QueryRequest("SELECT COUNT(*) FROM events", mode), user)
                assert (answer.status, answer.table.column(0)[0].as_py()) == (status, row_count)

        async def close_reachable_shard(collector, shard_id, *arguments):
            return None if shard_id in cut_shard_ids else await close_shard(collector, shard_id, *arguments)

        cut_shard_ids, close_shard = set(), deltas.DeltaCollector._close_shard
        monkeypatch.setattr(deltas.DeltaCollector, "_close_shard", close_reachable_shard)
        schema, lanes = await cluster.create_table(retention_us=30 * HOUR_US), [str(index) for index in range(600)]
        gateway = GatewayService((await cluster.start_gateway("host-b"))[0], SharedReads())
        async with gateway.serve():
            user = await gateway.authenticate_token("")
            await insert_rows(lanes)
            await check_row_count(600, "complete")
            cut_shard_ids.add(0)
            await insert_rows(lanes)
            view = await cluster.acquire_view(await cluster.views.read_acknowledged_tick())
            visible_row_count = view.count_rows(schema) - 600
            assert 0 < visible_row_count < 600
            await advance_clocks(cluster, monkeypatch, 24)
            await check_row_count(600 + visible_row_count, "partial")
            await insert_rows(lanes * 3)
            await check_row_count(600 + 4 * visible_row_count, "partial")
            if is_retraining:
                await gateway.execute_statement(QueryRequest("ALTER TABLE events SET (group_columns = '')"), user)
                await cluster.views.acquire_current_view(TIMEOUT_S)
            if does_shard_return_first:
                cut_shard_ids.clear()
                await check_row_count(3000, "complete")
            await advance_clocks(cluster, monkeypatch, 12)
            if not does_shard_return_first:
                await check_row_count(3 * visible_row_count, "partial")
                cut_shard_ids.clear()
            await check_row_count(1800, "complete")
            may_retrain.set()
            await gateway.execute_statement(QueryRequest("OPTIMIZE TABLE events"), user)
            await check_row_count(1800, "complete")

    async def build_model(context, node_id, request):
        if not request.schema.group_columns:
            await may_retrain.wait()
        return await build_remote_model(context, node_id, request)

    may_retrain, build_remote_model = asyncio.Event(), training.build_remote_model
    monkeypatch.setattr(training, "build_remote_model", build_model)
    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("does_shard_return_first", [False, True])
@pytest.mark.parametrize("has_new_term", [False, True])
def test_rows_on_a_lagging_shard_expire_on_time_without_later_rows_on_others(
    tmp_path, monkeypatch, does_shard_return_first, has_new_term
):
    async def scenario(cluster):
        async def close_reachable_shard(collector, *arguments):
            return None if is_cut else await close_shard(collector, *arguments)

        async def acquire_complete_view():
            view = await cluster.acquire_view(await cluster.views.read_acknowledged_tick())
            return view.status == "complete" and view

        async def insert_after_issued_tick(schema):
            tick = await cluster.views.read_acknowledged_tick() - 1
            monkeypatch.setattr(cluster._writer._dispatcher.get_outbox(0), "_get_issued_tick", lambda: tick)
            await cluster.insert_rows(schema, 7)

        schema, close_shard = await cluster.create_table(retention_us=30 * HOUR_US), deltas.DeltaCollector._close_shard
        await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        is_cut = True
        monkeypatch.setattr(deltas.DeltaCollector, "_close_shard", close_reachable_shard)
        await cluster.views.acquire_current_view(TIMEOUT_S)
        await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        await advance_clocks(cluster, monkeypatch, 6)
        await advance_clocks(cluster, monkeypatch, 18)
        await insert_after_issued_tick(schema)
        if has_new_term:
            await cluster.restart_nodes()
        is_cut = not does_shard_return_first
        if does_shard_return_first:
            assert (await wait_until(acquire_complete_view)).count_rows(schema) == 207
        await advance_clocks(cluster, monkeypatch, 13)
        is_cut = False
        view = await wait_until(acquire_complete_view)
        assert does_shard_return_first or view.count_rows(schema) == 7
        await wait_for_row_count(cluster.views, schema, 7)

    run_scenario(tmp_path, scenario, node_count=1)


def test_lag_ticks_stay_few_and_close_enough_for_every_retention():
    record, end_tick = ClockRecord(), 20_000 * 10**6
    for tick in range(10**6, end_tick + 1, 500_000):
        record = record.add_lag_tick(tick)
    assert len(record.lag_ticks) < 400
    for age_us in range(0, end_tick - 10**6, 7_300_000):
        assert 0 <= end_tick - age_us - record.find_lag_tick(end_tick - age_us) <= max(age_us / 32, 10**6)
    assert record.find_lag_tick(10**6 - 1) == 0


def test_batch_of_a_table_with_a_retention_is_finished_before_its_acknowledgement(tmp_path, monkeypatch):
    """A resent batch that is unfinished could store its expired rows again."""

    def record_finish(state, command):
        finished_ticks.append(command.last_tick)
        return finish_batch(state, command)

    async def scenario(cluster):
        tick = await cluster.insert_rows(await cluster.create_table(retention_us=HOUR_US), 100)
        assert finished_ticks == [tick]

    finished_ticks, finish_batch = [], ShardState._finish_batch
    monkeypatch.setattr(ShardState, "_finish_batch", record_finish)
    run_scenario(tmp_path, scenario, node_count=1)


@pytest.mark.parametrize("key", ["batch", "permanent:batch"])
@pytest.mark.parametrize("does_shard_return_first", [False, True])
def test_retry_stores_the_rows_that_expired_unpublished_on_a_lagging_shard(
    tmp_path, monkeypatch, does_shard_return_first, key
):
    async def scenario(cluster):
        async def close_reachable_shard(collector, shard_id, *arguments):
            return None if shard_id in cut_shard_ids else await close_shard(collector, shard_id, *arguments)

        async def append_and_fail(*arguments):
            stamps.extend(ticks[0] for ticks in (await append_chunks(*arguments)).values())
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the response is lost")

        async def acquire_view(status):
            view = await cluster.acquire_view(await cluster.views.read_acknowledged_tick())
            return view.status == status and view

        cut_shard_ids, close_shard = set(), deltas.DeltaCollector._close_shard
        monkeypatch.setattr(deltas.DeltaCollector, "_close_shard", close_reachable_shard)
        schema, lanes = await cluster.create_table(retention_us=30 * HOUR_US), [str(index) for index in range(600)]
        rows = pa.table([pa.array(lanes).dictionary_encode(), [1.0] * len(lanes)], schema=schema.to_arrow())
        gateway = GatewayService((await cluster.start_gateway("host-b"))[0], SharedReads())
        async with gateway.serve():
            user, request = await gateway.authenticate_token(""), QueryRequest("SELECT COUNT(*) FROM events", "exact")
            await wait_until(lambda: gateway.insert_rows(schema, rows, "first", user))
            await wait_for_row_count(cluster.views, schema, 600)
            cut_shard_ids.add(0)
            await wait_until(lambda: acquire_view("partial"))
            if is_on_one_shard := key == "batch":
                monkeypatch.setattr(Router, "route_rows", route_batch_to_one_shard)
            with monkeypatch.context() as patch, pytest.raises(DraftmarkError, match="the response is lost"):
                patch.setattr(BatchWriter, "_append_chunks", append_and_fail)
                await gateway.insert_rows(schema, rows, key, user)
            unpublished_row_count = 1200 - (await acquire_view("partial")).count_rows(schema)
            assert unpublished_row_count == 600 if is_on_one_shard else 0 < unpublished_row_count < 600
            await cluster.acquire_view(await cluster.insert_rows(schema, 1000))
            await advance_clocks(cluster, monkeypatch, 36)
            await wait_for_row_count(cluster.views, schema, 0)
            if does_shard_return_first:
                cut_shard_ids.clear()
                await wait_until(lambda: acquire_view("complete"))
            assert (await gateway.execute_statement(request, user)).table.column(0)[0].as_py() == 0
            retry = asyncio.create_task(wait_until(lambda: gateway.insert_rows(schema, rows, key, user)))
            await asyncio.wait([retry], timeout=1)
            cut_shard_ids.clear()
            result = await retry
            assert parse_watermark(result.first_watermark) <= min(stamps)  # An earlier `as_of` still reads that copy.
            assert (await wait_until(lambda: acquire_view("complete"))).count_rows(schema) == unpublished_row_count
            assert await wait_until(lambda: gateway.insert_rows(schema, rows, key, user)) == result
            assert (await gateway.execute_statement(request, user)).table.column(0)[0].as_py() == unpublished_row_count

    def route_batch_to_one_shard(router, slots, piece_id):
        return np.zeros(600, np.int32) if len(slots) == 600 else route_rows(router, slots, piece_id)

    route_rows = Router.route_rows
    append_chunks, stamps = BatchWriter._append_chunks, []
    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("is_retention_shortened", [False, True])
def test_as_of_gives_the_same_rows_or_is_refused_after_some_have_expired(tmp_path, monkeypatch, is_retention_shortened):
    async def scenario(cluster):
        schema = await cluster.create_table(retention_us=30 * HOUR_US)
        await cluster.acquire_view(await cluster.insert_rows(schema, 1000))
        await advance_clocks(cluster, monkeypatch, 24)
        await cluster.insert_rows(schema, 1000)
        gateway = GatewayService((await cluster.start_gateway("host-b"))[0], SharedReads())
        async with gateway.serve():
            user, request = await gateway.authenticate_token(""), QueryRequest("SELECT COUNT(*) FROM events", "exact")
            answer = await gateway.execute_statement(request, user)
            if is_retention_shortened:
                await gateway.execute_statement(QueryRequest("ALTER TABLE events SET (retention = '9 hours')"), user)
            else:
                await advance_clocks(cluster, monkeypatch, 24)
            await wait_for_row_count(cluster.views, schema, 1000)
            later_answer = await gateway.execute_statement(request, user)
            assert later_answer.table != answer.table
            for expected in (answer, later_answer):
                check = await gateway.execute_statement(replace(request, as_of=expected.watermark), user)
                assert (check.table, check.retained_since) == (expected.table, expected.retained_since)
            await advance_clocks(cluster, monkeypatch, 1)
            await gateway.execute_statement(request, user)
            with pytest.raises(DraftmarkError, match='when retention dropped rows of "events"'):
                await gateway.execute_statement(replace(request, as_of=answer.watermark), user)
            check = await gateway.execute_statement(replace(request, as_of=later_answer.watermark), user)
            assert check.table == later_answer.table

    run_scenario(tmp_path, scenario, node_count=1)


def test_rows_that_arrive_while_the_coordinator_delays_a_tick_do_not_age_from_it(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table(retention_us=HOUR_US)
        await cluster.acquire_view(await cluster.insert_rows(schema, 10))
        commit, is_delayed, may_commit = cluster.coordinator.commit_transaction, asyncio.Event(), asyncio.Event()

        async def delay_tick(expected, writes):
            if TICK_KEY in writes:
                is_delayed.set()
                await may_commit.wait()
            return await commit(expected, writes)

        monkeypatch.setattr(cluster.coordinator, "commit_transaction", delay_tick)
        await is_delayed.wait()
        await asyncio.sleep(publisher._MAX_ISSUE_DURATION_S)
        arrival_tick = time.time_ns() // 1000
        tick = await cluster.insert_rows(schema, 10)
        may_commit.set()
        view = await cluster.acquire_view(tick)
        assert view.get_last_write_tick(schema) >= arrival_tick

    run_scenario(tmp_path, scenario, node_count=1)


def test_view_keeps_the_expiries_of_the_grace_period_and_one_more():
    table = TableView()
    for time_s in range(10, 1001, 10):
        table = TableView(retained_tick=time_s).record_expiry(table, time_s * 10**6)
    assert table.expiries == tuple(Expiry(time_s * 10**6, time_s - 10) for time_s in range(940, 1001, 10))


@pytest.mark.parametrize("has_rows_on_others", [False, True])
def test_expired_rows_of_a_returned_shard_leave_at_the_next_tick(tmp_path, monkeypatch, has_rows_on_others):
    async def scenario(cluster):
        async def close_reachable_shard(collector, shard_id, *arguments):
            is_cut = is_lagging and (shard_id == 0 or not has_rows_on_others)
            return None if is_cut else await close_shard(collector, shard_id, *arguments)

        async def acquire_view():
            return await cluster.views.acquire_view(await cluster.views.read_acknowledged_tick(), 60, schema.table_id)

        async def is_aligned():
            manifest = await cluster.read_manifest()
            return not manifest.lagging_shards and not manifest.tables[schema.table_id].has_late_rows()

        is_lagging, close_shard = False, deltas.DeltaCollector._close_shard
        monkeypatch.setattr(deltas.DeltaCollector, "_close_shard", close_reachable_shard)
        schema = await cluster.create_table(retention_us=30 * HOUR_US)
        await cluster.acquire_view(await cluster.insert_rows(schema, 1000))
        for outbox in map(cluster._writer._dispatcher.get_outbox, (await acquire_view()).shard_ids):
            monkeypatch.setattr(outbox, "_get_issued_tick", lambda: cluster.views.issued_tick)
        is_lagging = True
        for _ in range(3):
            await advance_clocks(cluster, monkeypatch, 6)
            await cluster.acquire_view(await cluster.insert_rows(schema, 1000))
            await asyncio.sleep(clock._MIN_LAG_TICK_INTERVAL_US / 1e6)
            await advance_clocks(cluster, monkeypatch, 0)
        await advance_clocks(cluster, monkeypatch, 6)
        is_lagging = False
        await wait_until(is_aligned)
        suspend_calls(monkeypatch, table_updater, "plan_alignment")
        suspend_calls(monkeypatch, training, "build_remote_model")
        for hour_count, row_count in ((0, 4000), (11, 3000), (6, 2000), (6, 1000), (6, 0)):
            await advance_clocks(cluster, monkeypatch, hour_count)
            view = await acquire_view()
            assert (view.status, view.count_rows(schema)) == ("complete", row_count)
            assert count_modelled_rows(view, schema) == row_count

    run_scenario(tmp_path, scenario)


def test_rows_age_from_the_end_of_the_delay_of_their_tick(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table(retention_us=HOUR_US)
        await cluster.acquire_view(await cluster.insert_rows(schema, 10))
        commit, is_delayed, may_commit = cluster.coordinator.commit_transaction, asyncio.Event(), asyncio.Event()

        async def delay_tick(expected, writes):
            if TICK_KEY in writes and writes[TICK_KEY] != (await cluster.coordinator.read_entry(TICK_KEY)).value:
                is_delayed.set()
                await may_commit.wait()
            return await commit(expected, writes)

        monkeypatch.setattr(cluster.coordinator, "commit_transaction", delay_tick)
        await is_delayed.wait()
        await asyncio.sleep(1)
        arrival_tick = time.time_ns() // 1000
        tick = await cluster.insert_rows(schema, 10)
        may_commit.set()
        write_tick = (await cluster.acquire_view(tick)).get_last_write_tick(schema)
        record = decode_record((await cluster.coordinator.read_entry(CLOCK_KEY)).value, ClockRecord)
        assert record.compute_expiry_tick(arrival_tick + HOUR_US, HOUR_US) < write_tick < arrival_tick

    monkeypatch.setattr(publisher, "_MAX_ISSUE_DURATION_S", 3600)  # As for a short delay, or the second in a row.
    run_scenario(tmp_path, scenario, node_count=1)


def test_delays_stay_few_and_never_let_a_tick_expire_early():
    random, record, delays_us = np.random.default_rng(1), ClockRecord(), {}
    for tick in range(2_000_000, 4_000_000_000, 2_000_000):
        delays_us[tick] = int(random.lognormal(11, 1.5))
        record = record.add_delay(tick, delays_us[tick])
    assert len(record.delays) <= 50
    for tick, delay_us in delays_us.items():
        assert record.compute_expiry_tick(tick + delay_us + HOUR_US - 1, HOUR_US) < tick
    assert record.compute_expiry_tick(10 * HOUR_US, HOUR_US) == 9 * HOUR_US


def test_long_delay_postpones_the_expiry_of_no_earlier_row():
    record = ClockRecord().add_delay(HOUR_US, 20_000_000)
    expiry_ticks = [record.compute_expiry_tick(2 * HOUR_US + us, HOUR_US) for us in (-5, 0, 19_999_999, 20_000_000)]
    assert expiry_ticks == [HOUR_US - 5, HOUR_US - 1, HOUR_US - 1, HOUR_US + 20_000_000]
