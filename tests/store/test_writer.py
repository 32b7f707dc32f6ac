import asyncio
import random

import msgspec
import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest import admission, dispatcher, outbox, pacing
from draftmark.ingest import writer as writer_module
from draftmark.ingest.admission import IngestAdmission
from draftmark.ingest.pacing import RoundPacer
from draftmark.storage import shard_state
from draftmark.storage.commands import AppendRows, decode_entry
from draftmark.storage.shard_state import LEASE_US
from tests.store.helpers import SCHEMA, generate_rows, normalize_rows, open_cluster, wait_until

ARRIVAL_SCHEMA = msgspec.structs.replace(SCHEMA, placement="arrival")


@pytest.fixture(autouse=True)
def shorten_delays(monkeypatch):
    monkeypatch.setattr(dispatcher, "BACKGROUND_FLUSH_S", 0.02)
    monkeypatch.setattr(outbox, "RETRY_DELAY_S", 0.002)
    monkeypatch.setattr(writer_module, "LEASE_RETRY_S", 0.002)


@pytest.fixture
def run_with_cluster(tmp_path):
    async def run(scenario, shard_count):
        async with open_cluster(tmp_path, shard_count) as cluster:
            await scenario(cluster, await cluster.start_writer())

    return lambda scenario, shard_count=4: asyncio.run(run(scenario, shard_count))


def test_duplicate_returns_the_original_ticks_after_restart_and_new_shards(run_with_cluster):
    async def scenario(cluster, writer):
        rows = generate_rows(0, 5000)
        ticks = await writer.write_batch(SCHEMA, rows, "key")
        states = [store._state for store in cluster.stores.values()]
        await wait_until(lambda: not any(state.stored_pieces or state.open_records for state in states))
        cluster.close_tick(10 * LEASE_US)
        assert not any(state.released_pieces for state in states)
        await cluster.restart_stores()
        await cluster.write_shard(4)
        other_writer = await cluster.start_writer()
        assert (
            await other_writer.write_batch(SCHEMA, pa.Table.from_pylist(rows.to_pylist(), rows.schema), "key") == ticks
        )
        with pytest.raises(DraftmarkError) as caught:
            await other_writer.write_batch(SCHEMA, rows.slice(1), "key")
        assert caught.value.code is ErrorCode.IDEMPOTENCY_CONFLICT
        assert cluster.read_rows() == normalize_rows([rows])

        other_schema = msgspec.structs.replace(SCHEMA, table_id="table-2")
        await writer.write_batch(other_schema, rows.slice(1), "key")
        assert cluster.read_rows(schema=other_schema).num_rows == 4999

    run_with_cluster(scenario)


def test_retry_completes_a_partly_stored_batch_under_its_first_map(run_with_cluster):
    async def scenario(cluster, writer):
        async def drop_rows_of_shard_zero(request):
            if request.shard_id == 0 and any(isinstance(item, AppendRows) for item in decode_entry(request.entry)):
                await asyncio.Event().wait()
            return cluster.deliver_request(request)

        rows = generate_rows(0, 5000)
        cluster.intercept_call = drop_rows_of_shard_zero
        attempt = asyncio.create_task(writer.write_batch(SCHEMA, rows, "key"))
        await wait_until(lambda: all(cluster.count_shard_rows()[1:]))
        await writer.close()
        await asyncio.wait([attempt])
        cluster.intercept_call = None
        cluster.close_tick(100 * LEASE_US)
        await cluster.restart_stores()
        await cluster.write_shard(4)
        first_tick, last_tick = await (await cluster.start_writer()).write_batch(SCHEMA, rows, "key")
        assert cluster.read_rows(first_tick - 1).num_rows == 0
        assert 0 < cluster.read_rows(last_tick - 1).num_rows < 5000
        assert cluster.read_rows(last_tick) == normalize_rows([rows])
        assert cluster.count_shard_rows()[4] == 0

    run_with_cluster(scenario)


@pytest.mark.parametrize("schema", [SCHEMA, ARRIVAL_SCHEMA], ids=["key", "arrival"])
@pytest.mark.parametrize("seed", range(4))
def test_each_row_is_stored_once_under_lost_repeated_and_late_messages(run_with_cluster, monkeypatch, seed, schema):
    monkeypatch.setattr(writer_module, "CHUNK_BYTES", 10_000)
    generator = random.Random(seed)
    sent_requests = []

    async def scenario(cluster, writer):
        async def inject_faults(request):
            sent_requests.append(request)
            await asyncio.sleep(generator.random() * 0.005)
            if generator.random() < 0.05:
                cluster.close_tick(generator.choice([1, LEASE_US // 2, 30 * LEASE_US]))
            cluster.deliver_request(generator.choice(sent_requests))
            response = cluster.deliver_request(request) if generator.random() < 0.9 else None
            if response is None or generator.random() < 0.1:
                raise DraftmarkError(generator.choice([ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED]), "injected")
            return response

        async def write_concurrently(index, rows):
            async def write_later(key):
                await asyncio.sleep(generator.random() * 0.5)
                return await generator.choice(writers).write_batch(schema, rows, key)

            keys = [None] if index % 4 == 0 else [f"key-{index}"] * 3
            (ticks,) = set(await asyncio.gather(*map(write_later, keys)))
            return ticks

        async def change_shards():
            await asyncio.sleep(0.15)
            await cluster.write_shard(4)
            await cluster.restart_stores()
            await cluster.write_shard(1, is_accepting_rows=False)

        writers = [writer, await cluster.start_writer(), await cluster.start_writer()]
        cluster.intercept_call = inject_faults
        batches = [generate_rows(index * 1000, generator.choice([1, 50, 900])) for index in range(40)]
        *ticks, _ = await asyncio.gather(*map(write_concurrently, range(40), batches), change_shards())
        cluster.close_tick(30 * LEASE_US)
        for request in sent_requests:
            cluster.deliver_request(request)
        assert cluster.read_rows() == normalize_rows(batches)
        for rows, (first_tick, last_tick) in list(zip(batches, ticks, strict=True))[:8]:
            row_ids = set(rows["row_id"].to_pylist())
            assert row_ids.isdisjoint(cluster.read_rows(first_tick - 1)["row_id"].to_pylist())
            assert row_ids.issubset(cluster.read_rows(last_tick)["row_id"].to_pylist())

    run_with_cluster(scenario)


def test_permanent_key_outlives_the_deduplication_window(run_with_cluster, monkeypatch):
    monkeypatch.setattr(shard_state, "BATCH_RETENTION_US", 1)

    async def scenario(cluster, writer):
        for _ in range(2):
            await writer.write_batch(SCHEMA, generate_rows(0, 1), "permanent:key")
            await writer.write_batch(SCHEMA, generate_rows(1, 1), "key")
            await wait_until(lambda: not any(store._state.open_records for store in cluster.stores.values()))
            cluster.close_tick()
            await cluster.restart_stores()
        assert cluster.read_rows()["row_id"].to_pylist() == [0, 1, 1]

    run_with_cluster(scenario)


def test_permanent_batch_is_finished_before_it_is_acknowledged(run_with_cluster, monkeypatch):
    monkeypatch.setattr(dispatcher, "BACKGROUND_FLUSH_S", 3600)

    async def scenario(cluster, writer):
        await writer.write_batch(SCHEMA, generate_rows(0, 100), "permanent:key")
        assert not any(store._state.open_records for store in cluster.stores.values())

    run_with_cluster(scenario)


def test_permanent_batch_that_expired_unfinished_is_not_stored_again(run_with_cluster, monkeypatch):
    monkeypatch.setattr(shard_state, "BATCH_RETENTION_US", 1)

    async def scenario(cluster, writer):
        append_chunks = writer._append_chunks

        async def fail_after_appending(*arguments):
            await append_chunks(*arguments)
            raise TimeoutError

        with monkeypatch.context() as patch, pytest.raises(DraftmarkError, match="not stored on all"):
            patch.setattr(writer, "_append_chunks", fail_after_appending)
            await writer.write_batch(SCHEMA, generate_rows(0, 1), "permanent:key")
        cluster.close_tick()
        for store in cluster.stores.values():
            await store.checkpoint()
        await cluster.restart_stores()
        with pytest.raises(DraftmarkError, match="partly stored"):
            await writer.write_batch(SCHEMA, generate_rows(0, 1), "permanent:key")
        assert cluster.read_rows()["row_id"].to_pylist() == [0]

    run_with_cluster(scenario)


def test_empty_batch_takes_part_in_deduplication(run_with_cluster):
    async def scenario(cluster, writer):
        empty = SCHEMA.to_arrow().empty_table()
        assert await writer.write_batch(SCHEMA, empty, "key") == (cluster.tick + 1, cluster.tick + 1)
        assert await writer.write_batch(ARRIVAL_SCHEMA, empty, None) == (cluster.tick + 1, cluster.tick + 1)
        with pytest.raises(DraftmarkError, match="other rows"):
            await writer.write_batch(SCHEMA, generate_rows(0, 1), "key")

    run_with_cluster(scenario)


def test_find_shards_covers_every_map_and_ordinary_keys_stay_together(run_with_cluster):
    async def scenario(cluster, writer):
        reader = await cluster.start_writer()
        assert await reader.find_shards(SCHEMA, ["lane-0"], cluster.tick) == set()
        await writer.write_batch(SCHEMA, generate_rows(0, 20_000), None)
        assert max(cluster.count_shard_rows()) < 1.5 * 20_000 / 12
        cluster.close_tick()
        assert len(await reader.find_shards(SCHEMA, ["lane-0"], cluster.tick)) > 1
        assert {len(await reader.find_shards(SCHEMA, [f"lane-{i}"], cluster.tick)) for i in range(10, 200)} == {1}

        await cluster.write_shard(12)
        await cluster.write_shard(3, is_accepting_rows=False)
        drained_row_count = cluster.count_shard_rows()[3]
        await writer.write_batch(SCHEMA, generate_rows(20_000, 20_000), None)
        assert cluster.count_shard_rows()[3] == drained_row_count
        assert cluster.count_shard_rows()[12] > 0
        cluster.close_tick()
        for shard_id, store in cluster.stores.items():
            for lane in normalize_rows(store.read_rows(SCHEMA, 0, cluster.tick))["lane"].unique().to_pylist():
                assert shard_id in await reader.find_shards(SCHEMA, [lane], cluster.tick)

    run_with_cluster(scenario, 12)


def test_new_batches_avoid_an_unwritable_shard_until_it_answers(run_with_cluster, monkeypatch):
    monkeypatch.setattr(outbox, "UNWRITABLE_AFTER_S", 0.1)

    async def scenario(cluster, writer):
        batches = [generate_rows(index * 500, 500) for index in range(3)]
        cluster.stopped_shard_ids.add(2)
        blocked = asyncio.create_task(writer.write_batch(SCHEMA, batches[0], None))
        await wait_until(lambda: writer._shards.get_shard_sets()[1] == (2,))
        await writer.write_batch(SCHEMA, batches[1], None)
        assert not blocked.done()
        cluster.stopped_shard_ids.clear()
        await blocked
        await wait_until(lambda: writer._shards.get_shard_sets()[1] == ())
        row_count = cluster.count_shard_rows()[2]
        await writer.write_batch(SCHEMA, batches[2], None)
        assert cluster.count_shard_rows()[2] > row_count
        assert cluster.read_rows() == normalize_rows(batches)

    run_with_cluster(scenario)


def test_arrival_placement_keeps_a_large_batch_on_the_gateways_host(run_with_cluster, monkeypatch):
    monkeypatch.setattr(writer_module, "CHUNK_BYTES", 50_000)
    monkeypatch.setattr(outbox, "MAX_ENTRY_BYTES", 15_000)
    monkeypatch.setattr(pacing, "MAX_ROUND_BYTES", 50_000)

    async def scenario(cluster, writer):
        await writer.write_batch(ARRIVAL_SCHEMA, generate_rows(0, 50_000), "key")
        assert cluster.count_shard_rows() == [0, 50_000, 0, 0]
        assert cluster.message_counts[1] > 5
        assert await writer.find_shards(ARRIVAL_SCHEMA, ["lane-0"]) == {0, 1, 2, 3}

    run_with_cluster(scenario)


def test_concurrent_batches_share_messages(run_with_cluster):
    async def scenario(cluster, writer):
        batches = [generate_rows(index * 100, 100) for index in range(200)]
        await asyncio.gather(*(writer.write_batch(SCHEMA, rows, str(index)) for index, rows in enumerate(batches)))
        assert max(cluster.message_counts.values()) < 20
        assert cluster.read_rows() == normalize_rows(batches)

    run_with_cluster(scenario)


def test_full_buffer_refuses_batches_and_a_cancelled_request_still_completes(run_with_cluster, monkeypatch):
    monkeypatch.setattr(admission, "MAX_BUFFERED_BYTES", 1000)

    async def scenario(cluster, writer):
        cluster.stopped_shard_ids.update(cluster.stores)
        request = asyncio.create_task(writer.write_batch(SCHEMA, generate_rows(0, 1000), None))
        await asyncio.sleep(0)
        with pytest.raises(DraftmarkError) as caught:
            await writer.write_batch(SCHEMA, generate_rows(1000, 1000), None)
        assert caught.value.code is ErrorCode.OVERLOADED
        request.cancel()
        cluster.stopped_shard_ids.clear()
        await wait_until(lambda: sum(cluster.count_shard_rows()) == 1000)

    run_with_cluster(scenario)


@pytest.mark.parametrize(
    ("get_open_tick", "get_published_tick", "expected_range"),
    [
        pytest.param(lambda second: second, lambda second: second - 5, (100, 100), id="healthy"),
        pytest.param(lambda second: min(second, 5), lambda second: 3, (100, 100), id="controller-down"),
        pytest.param(
            lambda second: second + 600 * (second > 50), lambda s: s - 3 + 600 * (s > 53), (100, 100), id="jump"
        ),
        pytest.param(lambda second: second, lambda second: 0, (26, 35), id="models-stalled"),
    ],
)
def test_ingest_is_throttled_only_when_models_lag(get_open_tick, get_published_tick, expected_range):
    gate, admitted_count = IngestAdmission(), 0
    for second in range(100):
        try:
            gate.admit_batch(1, get_published_tick(second), second)
        except DraftmarkError as error:
            assert error.code is ErrorCode.OVERLOADED
            continue
        admitted_count += 1
        gate.release_batch(1)
        gate.record_acknowledgement(get_open_tick(second), second)
    assert expected_range[0] <= admitted_count <= expected_range[1]


@pytest.mark.parametrize(("message_count", "scale"), [(250, 1), (500, 2), (1000, 4), (5000, 4)])
def test_rounds_grow_with_the_message_count(message_count, scale):
    pacer = RoundPacer()
    pacer.observe_concurrency(8)
    pacer.record_round(start_s=0.0, chunk_count=1, size_bytes=100, message_count=message_count)
    assert pacer.deadline_s == scale * pacing.MAX_DELAY_S
    assert not pacer.is_round_full(1, scale * pacing.MAX_ROUND_BYTES - 1)
    assert pacer.is_round_full(1, scale * pacing.MAX_ROUND_BYTES)


def test_rounds_wait_only_for_batches_that_can_arrive():
    pacer = RoundPacer()
    pacer.observe_concurrency(1)
    pacer.record_round(start_s=0.0, chunk_count=1, size_bytes=100, message_count=1000)
    assert pacer.is_round_full(1, 100)

    pacer.observe_concurrency(8)
    pacer.record_round(start_s=1.0, chunk_count=1, size_bytes=100, message_count=100)
    assert pacer.deadline_s == 1.25
    assert not pacer.is_round_full(7, 700)
    assert pacer.is_round_full(8, 800)
    assert pacer.is_round_full(1, pacing.MAX_ROUND_BYTES)

    pacer.record_round(start_s=1.25, chunk_count=1, size_bytes=100, message_count=1000)
    assert pacer.is_round_full(1, 100)
