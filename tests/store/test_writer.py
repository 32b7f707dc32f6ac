import asyncio
import random

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.coordinator.records import TICK_KEY, encode_record
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest import admission, chunk_sizes, dispatcher, outbox, pacing, routing_maps
from draftmark.ingest import writer as writer_module
from draftmark.ingest.admission import IngestAdmission
from draftmark.ingest.messages import WriteRequest
from draftmark.ingest.pacing import RoundPacer
from draftmark.ingest.routing import RoutingMap
from draftmark.ingest.routing_history import RoutingHistory
from draftmark.replication.settings import MAX_PAYLOAD_BYTES
from draftmark.storage import shard_state
from draftmark.storage.commands import AppendRows, CloseTick, FinishBatch, OpenBatch, decode_entry, encode_entry
from draftmark.storage.shard_state import HOUR_US, LEASE_US
from tests.store.helpers import SCHEMA, apply_command, generate_rows, normalize_rows, open_cluster, wait_until

ARRIVAL_SCHEMA = msgspec.structs.replace(SCHEMA, placement="arrival")
NOTE_SCHEMA = TableSchema("notes", (Column("row_id", ColumnType.BIGINT), Column("note", ColumnType.TEXT)), "notes-1")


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
    monkeypatch.setattr(shard_state, "MAX_OPEN_BATCH_COUNT", 1)  # It expires only on a shard with too many.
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


@pytest.mark.parametrize(("message_count", "delay_s", "full_mib"), [(8, 0.128, 4), (32, 0.5, 16), (5000, 1.0, 64)])
def test_round_after_a_bulk_round_waits_longer_but_is_no_larger(message_count, delay_s, full_mib):
    pacer = RoundPacer()
    pacer.observe_concurrency(8)
    pacer.record_round(start_s=0.0, chunk_count=2, size_bytes=pacing.MIN_BULK_ROUND_BYTES, message_count=message_count)
    assert pacer.deadline_s == delay_s
    assert not pacer.is_round_full(7, (full_mib << 20) - 1)
    assert pacer.is_round_full(7, full_mib << 20) and pacer.is_round_full(8, 100)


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


def create_notes(texts, codes=None):
    codes = np.arange(len(texts)) if codes is None else codes
    notes = pa.DictionaryArray.from_arrays(codes.astype(np.int32), texts)
    return pa.table({"row_id": np.arange(len(codes)), "note": notes})


def list_appends(request):
    return [command for command in decode_entry(request.entry) if isinstance(command, AppendRows) and command.columns]


def enforce_entry_limit(cluster):
    async def deliver_request(request):
        if sum(len(column) for command in list_appends(request) for column in command.columns) > MAX_PAYLOAD_BYTES:
            raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, "the log entry is too large")
        return cluster.deliver_request(request)

    cluster.intercept_call = deliver_request


async def store_partly(cluster, writer, rows, key):
    async def refuse_rows_of_shard_zero(request):
        if request.shard_id == 0 and list_appends(request):
            raise DraftmarkError(ErrorCode.INTERNAL, "injected")
        return cluster.deliver_request(request)

    cluster.intercept_call = refuse_rows_of_shard_zero
    with pytest.raises(DraftmarkError, match="injected"):
        await writer.write_batch(SCHEMA, rows, key)
    await wait_until(lambda: all(cluster.count_shard_rows()[1:]))
    cluster.intercept_call = None


@pytest.mark.parametrize("round_bytes", [pacing.MAX_ROUND_BYTES, 1 << 30])
def test_batch_with_uneven_rows_is_stored_beside_small_ones(run_with_cluster, monkeypatch, round_bytes):
    monkeypatch.setattr(pacing, "MAX_ROUND_BYTES", round_bytes)
    generator = random.Random(1)
    uneven = create_notes([*map(str, range(288_000)), *(generator.randbytes(4000).hex() for _ in range(12_000))])

    async def scenario(cluster, writer):
        enforce_entry_limit(cluster)
        large, small_count = asyncio.create_task(writer.write_batch(NOTE_SCHEMA, uneven, "uneven")), 0
        while not large.done():
            await writer.write_batch(NOTE_SCHEMA, create_notes(["small"]), None)
            small_count += 1
        assert await large == await writer.write_batch(NOTE_SCHEMA, uneven, "uneven")
        assert cluster.count_shard_rows() == [300_000 + small_count]

    run_with_cluster(scenario, 1)


def test_batch_that_cannot_be_encoded_fails_no_other(run_with_cluster, monkeypatch):
    def split_or_fail(schema, chunks, split_chunks=dispatcher.split_chunks):
        assert all(chunk.rows.num_rows != 3 for chunk in chunks)
        return split_chunks(schema, chunks)

    async def scenario(cluster, writer):
        writes = (writer.write_batch(SCHEMA, generate_rows(0, row_count), None) for row_count in range(1, 9))
        results = await asyncio.gather(*writes, return_exceptions=True)
        assert [index for index, result in enumerate(results, 1) if isinstance(result, Exception)] == [3]

    monkeypatch.setattr(dispatcher, "split_chunks", split_or_fail)
    run_with_cluster(scenario)


def test_batch_whose_repeated_texts_are_too_large_is_refused_before_any_row(run_with_cluster, monkeypatch):
    monkeypatch.setattr(writer_module, "CHUNK_BYTES", 50_000)
    monkeypatch.setattr(chunk_sizes, "MAX_ENCODED_BATCH_BYTES", 8 << 20)
    texts, codes = [f"{index:>1000}" for index in range(1000)], np.arange(100_000) % 1000

    async def scenario(cluster, writer):
        with pytest.raises(DraftmarkError, match="no row was stored"):
            await writer.write_batch(NOTE_SCHEMA, create_notes(texts, codes), "key")
        await writer.write_batch(NOTE_SCHEMA, create_notes(texts, np.sort(codes)), "key")
        assert sum(cluster.count_shard_rows()) == 100_000

    run_with_cluster(scenario)


def test_texts_that_repeat_on_every_shard_are_sent_once_per_chunk(run_with_cluster):
    schema, sizes = msgspec.structs.replace(NOTE_SCHEMA, group_columns=("row_id",), placement="key"), []
    rows = create_notes([f"{index:>2000}" for index in range(4000)], np.arange(1_000_000) % 4000)

    async def scenario(cluster, writer):
        async def record_sizes(request):
            sizes.extend(command.measure_columns() for command in list_appends(request))
            return cluster.deliver_request(request)

        cluster.intercept_call = record_sizes
        await writer.write_batch(schema, rows, "key")
        assert sum(cluster.count_shard_rows()) == rows.num_rows
        assert sum(sizes) < 3 * 3 * 9_000_000  # Three chunks on three shards, with 8 MB of texts each.

    run_with_cluster(scenario, 3)


def test_retry_is_not_refused_because_added_shards_would_make_the_batch_too_large(run_with_cluster, monkeypatch):
    rows = generate_rows(0, 20_000)
    monkeypatch.setattr(chunk_sizes, "MAX_ENCODED_BATCH_BYTES", chunk_sizes.measure_chunk(rows, 3))

    async def scenario(cluster, writer):
        await store_partly(cluster, writer, rows, "key")
        await cluster.write_shard(3)
        assert await writer.write_batch(SCHEMA, rows, "key") == await writer.write_batch(SCHEMA, rows, "key")
        for key in ("other", None):
            with pytest.raises(DraftmarkError, match="no row was stored"):
                await writer.write_batch(SCHEMA, rows, key)
        assert cluster.read_rows() == normalize_rows([rows])

    run_with_cluster(scenario, 3)


async def store_partly_with_format_2_record(cluster, writer, rows, key):
    async def remove_table_id(shard_id, method, request, timeout_s, call_primary=cluster.call_primary):
        commands = [
            msgspec.structs.replace(each, table_id="") if isinstance(each, OpenBatch) else each
            for each in decode_entry(request.entry)
        ]
        return await call_primary(shard_id, method, WriteRequest(shard_id, encode_entry(commands)), timeout_s)

    cluster.call_primary = remove_table_id
    await store_partly(cluster, writer, rows, key)
    del cluster.call_primary


def test_retries_divide_the_oversized_chunk_of_a_format_2_record_alike(run_with_cluster, monkeypatch):
    rows, row_counts = generate_rows(0, 20_000), []

    async def scenario(cluster, writer):
        async def refuse_second_entry(request):
            if row_count := sum(piece.row_count for command in list_appends(request) for piece in command.pieces):
                row_counts.append(row_count)
                if len(row_counts) == 2:
                    raise DraftmarkError(ErrorCode.INTERNAL, "injected")
            return cluster.deliver_request(request)

        await store_partly_with_format_2_record(cluster, writer, rows, "key")
        cluster.intercept_call = refuse_second_entry
        monkeypatch.setattr(outbox, "MAX_ENTRY_BYTES", 1)
        monkeypatch.setattr(pacing, "MAX_ROUND_BYTES", 1)
        monkeypatch.setattr(writer_module, "CHUNK_BYTES", 50_000)
        with pytest.raises(DraftmarkError, match="injected"):
            await (await cluster.start_writer()).write_batch(SCHEMA, rows, "key")
        await cluster.restart_stores()
        monkeypatch.setattr(writer_module, "CHUNK_BYTES", 70_000)
        await (await cluster.start_writer()).write_batch(SCHEMA, rows, "key")
        assert cluster.read_rows() == normalize_rows([rows]) and max(row_counts) < 2000

    run_with_cluster(scenario, 3)


def test_format_2_record_of_a_batch_over_the_limit_is_completed(run_with_cluster, monkeypatch):
    async def scenario(cluster, writer):
        await store_partly_with_format_2_record(cluster, writer, rows := generate_rows(0, 1000), "key")
        monkeypatch.setattr(chunk_sizes, "MAX_ENCODED_BATCH_BYTES", 1000)
        monkeypatch.setattr(writer_module, "CHUNK_BYTES", 5000)
        await writer.write_batch(SCHEMA, rows, "key")
        assert cluster.read_rows() == normalize_rows([rows])

    run_with_cluster(scenario, 3)


def test_batch_that_outlasts_its_first_lease_sends_each_row_once(run_with_cluster, monkeypatch):
    monkeypatch.setattr(writer_module, "CHUNK_BYTES", 50_000)
    monkeypatch.setattr(writer_module, "LEASE_RENEWAL_S", 0)
    monkeypatch.setattr(outbox, "MAX_ENTRY_BYTES", 1)
    monkeypatch.setattr(pacing, "MAX_ROUND_BYTES", 1)
    row_counts = []

    async def scenario(cluster, writer):
        async def write_slowly(request):
            for command in list_appends(request):
                row_counts.extend(piece.row_count for piece in command.pieces)
                cluster.close_tick(LEASE_US // 6)
            await asyncio.sleep(0.005)
            return cluster.deliver_request(request)

        cluster.intercept_call = write_slowly
        await writer.write_batch(ARRIVAL_SCHEMA, generate_rows(0, 50_000), "key")
        assert sum(row_counts) == sum(cluster.count_shard_rows()) == 50_000

    run_with_cluster(scenario, 1)


def test_retry_of_a_large_batch_sends_only_the_missing_chunks(run_with_cluster):
    rows, row_counts = generate_rows(0, 1_500_000), []

    async def scenario(cluster, writer):
        async def refuse_second_entry(request):
            if commands := list_appends(request):
                row_counts.append(sum(piece.row_count for command in commands for piece in command.pieces))
                if len(row_counts) == 2:
                    raise DraftmarkError(ErrorCode.INTERNAL, "injected")
            return cluster.deliver_request(request)

        cluster.intercept_call = refuse_second_entry
        with pytest.raises(DraftmarkError, match="injected"):
            await writer.write_batch(SCHEMA, rows, "key")
        await wait_until(lambda: sum(row_counts) == rows.num_rows)
        await writer.write_batch(SCHEMA, rows, "key")
        assert [sum(row_counts) - row_counts[1]] == cluster.count_shard_rows() == [rows.num_rows]

    run_with_cluster(scenario, 1)


def test_new_batch_is_refused_while_rows_wait_too_long_for_a_shard(run_with_cluster, monkeypatch):
    monkeypatch.setattr(writer_module, "MAX_BACKLOG_S", 0.05)
    monkeypatch.setattr(outbox, "UNWRITABLE_AFTER_S", 3600)

    async def scenario(cluster, writer):
        async def delay_rows(request):
            if list_appends(request):
                await is_released.wait()
            return cluster.deliver_request(request)

        cluster.intercept_call, is_released = delay_rows, asyncio.Event()
        large = asyncio.create_task(writer.write_batch(SCHEMA, generate_rows(0, 1_500_000), None))
        await wait_until(lambda: writer._dispatcher.measure_backlog_s() > 0.05)
        with pytest.raises(DraftmarkError, match="have waited") as caught:
            await writer.write_batch(SCHEMA, generate_rows(0, 1), None)
        is_released.set()
        await large
        assert (caught.value.code, cluster.count_shard_rows()) == (ErrorCode.OVERLOADED, [1_500_000])

    run_with_cluster(scenario, 1)


@pytest.mark.parametrize("is_home_down", [True, False])
def test_unfinished_permanent_batch_is_completed_once_after_any_time(run_with_cluster, monkeypatch, is_home_down):
    monkeypatch.setattr(shard_state, "BATCH_RETENTION_US", 2 * LEASE_US)
    monkeypatch.setattr(shard_state, "PIECE_RETENTION_US", 3 * LEASE_US)

    async def scenario(cluster, writer):
        await store_partly(cluster, writer, rows := generate_rows(0, 5000), "permanent:key")
        for _ in range(10):
            cluster.tick += LEASE_US
            for store in cluster.stores.values():
                if not (is_home_down and store._state.open_records):
                    apply_command(store, CloseTick(cluster.tick))
        cluster.close_tick()
        await cluster.restart_stores()
        await writer.write_batch(SCHEMA, rows, "permanent:key")
        assert cluster.read_rows() == normalize_rows([rows])
        await wait_until(lambda: not any(store._state.permanent_pieces for store in cluster.stores.values()))

    run_with_cluster(scenario)


def test_unfinished_batch_keeps_its_routing_map_after_a_clock_step(run_with_cluster, monkeypatch):
    async def scenario(cluster, writer):
        await store_partly(cluster, writer, rows := generate_rows(0, 500), "key")
        coordinator = cluster.context.coordinator
        history = RoutingHistory(coordinator, SCHEMA.table_id)
        await history.load_maps()
        for slot in range(20):
            await history.add_map(RoutingMap((0, 1, 2, 3), (), {slot: (0, 1)}), cluster.tick)
        await coordinator.commit_transaction({}, {TICK_KEY: encode_record(cluster.tick + 48 * HOUR_US)})
        monkeypatch.setattr(routing_maps, "RESELECTION_INTERVAL_S", 0)
        await (await cluster.start_writer()).write_batch(SCHEMA, rows.slice(0, 0), None)
        assert await coordinator.read_entry(f"routing/{SCHEMA.table_id}/1") is None
        await (await cluster.start_writer()).write_batch(SCHEMA, rows, "key")
        assert cluster.read_rows() == normalize_rows([rows])

    run_with_cluster(scenario)


def test_finish_that_is_delayed_past_a_truncation_releases_no_piece(run_with_cluster):
    async def scenario(cluster, writer):
        async def delay_finish(request):
            if any(isinstance(command, FinishBatch) for command in decode_entry(request.entry)):
                gates.append(gate := asyncio.Event())
                await gate.wait()
            return cluster.deliver_request(request)

        cluster.intercept_call, gates, rows = delay_finish, [], generate_rows(0, 100)
        await writer.write_batch(SCHEMA, rows, "key")
        await wait_until(lambda: gates)
        cluster.close_tick()
        truncated = msgspec.structs.replace(SCHEMA, truncated_tick=cluster.tick)
        ticks = await (await cluster.start_writer()).write_batch(truncated, rows, "key")
        await wait_until(lambda: len(gates) == 2)
        gates[0].set()
        for _ in range(2):  # The second follows any release.
            await writer._dispatcher.submit_command(0, CloseTick(0))
        cluster.close_tick(2 * LEASE_US)
        assert await (await cluster.start_writer()).write_batch(truncated, rows, "key") == ticks
        assert cluster.count_shard_rows() == [200]

    run_with_cluster(scenario, 1)


@pytest.mark.parametrize("later_lagging_shards", [{}, {2: None}])
def test_find_shards_covers_the_maps_of_rows_that_a_lagging_shard_stamps_later(run_with_cluster, later_lagging_shards):
    async def scenario(cluster, writer):
        reader, tick = await cluster.start_writer(), cluster.tick + 1
        assert not await reader.find_shards(SCHEMA, ["lane-0"], tick, {1: None, 2: None})
        await writer.write_batch(SCHEMA, generate_rows(0, 5000, lane_count=1), None)
        assert await reader.find_shards(SCHEMA, ["lane-0"], tick, later_lagging_shards) == {0, 1, 2, 3}

    run_with_cluster(scenario)


def test_slow_entries_reduce_the_number_in_flight(run_with_cluster, monkeypatch):
    monkeypatch.setattr(outbox, "MIN_LARGE_ENTRY_BYTES", 1)
    monkeypatch.setattr(outbox, "MAX_ENTRY_DURATION_S", 0)
    shard_ids, concurrent_counts = set(), []

    async def scenario(cluster, writer):
        async def count_entries(request):
            if list_appends(request):
                shard_ids.add(request.shard_id)
                concurrent_counts.append(len(shard_ids))
                await asyncio.sleep(0.01)
                shard_ids.remove(request.shard_id)
            return cluster.deliver_request(request)

        cluster.intercept_call = count_entries
        for _ in range(2):
            await writer.write_batch(SCHEMA, generate_rows(0, 5000), None)
        assert concurrent_counts[4:] == [1, 1, 1, 1]

    run_with_cluster(scenario)
