"""A retry after `recover-shard` stores exactly the lost rows, or is refused."""

import asyncio
import itertools
from functools import partial

import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.catalog.schema import TableOrigin, TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest import writer
from draftmark.ingest.lost_pieces import BatchIdentity, find_refusal_cause
from draftmark.node import recovered_shards
from draftmark.replication.override import LostTicks, record_lost_ticks
from draftmark.storage.batch_archive import merge_archives, write_archive
from draftmark.storage.commands import Routing, StoredKey
from draftmark.storage.shard_state import HOUR_US, LOST_KEYS_ID, MAX_TICK, FinishedRecord
from tests.views.harness import run_scenario, wait_for_row_count, wait_until
from tests.views.test_recovered_shards import lose_changes, wait_for_complete_view
from tests.views.test_successors import open_sql_runner

BATCH_COUNT, BATCH_ROW_COUNT = 12, 300
PLACEMENTS = ("key", "arrival")


def build_rows(schema, batch_index):
    """Each row of each batch has another cost."""
    costs = [float(batch_index * BATCH_ROW_COUNT + index) for index in range(BATCH_ROW_COUNT)]
    return pa.table([pa.array(map(str, costs)).dictionary_encode(), costs], schema=schema.to_arrow())


async def write_batches(cluster, schema, indices=range(BATCH_COUNT)):
    def write_batch(index):
        key = f"{'permanent:' * (index % 2)}{index}"
        return wait_until(partial(cluster._writer.write_batch, schema, build_rows(schema, index), key))

    return await asyncio.gather(*map(write_batch, indices))


async def read_copy_counts(run_sql, name):
    sql = f"SELECT cost, COUNT(*) FROM {name} GROUP BY cost"
    return (await wait_until(partial(run_sql, sql))).table[1].to_pylist()


def test_concurrent_and_interrupted_retries_restore_each_row_once(tmp_path, monkeypatch):
    """Each batch has several chunks. The second recovery loses a part of what the first retries have stored."""

    def submit_first_chunk(batch, chunks, *arguments):
        async def submit_and_fail():
            await submit_chunks(batch, chunks[:1], *arguments)
            raise InterruptedError

        return submit_and_fail()

    async def scenario(cluster):
        nonlocal submit_chunks
        schemas = [
            await cluster.create_table(f"by_{each}", placement=each, has_complete_keys=True) for each in PLACEMENTS
        ]
        shard_ids = itertools.cycle([0, 0, 1, 2])
        monkeypatch.setattr(cluster._writer._shards, "select_local_shard", lambda _: next(shard_ids))
        async with lose_changes(cluster, [0]):
            for schema in schemas:
                await write_batches(cluster, schema)
        await wait_for_complete_view(cluster)
        async with open_sql_runner(cluster) as run_sql:
            for schema in schemas:
                assert len(await read_copy_counts(run_sql, schema.name)) < BATCH_COUNT * BATCH_ROW_COUNT
            submit_chunks = cluster._writer._submit_chunks
            with monkeypatch.context() as patch:
                patch.setattr(cluster._writer, "_submit_chunks", submit_first_chunk)
                attempts = (write_batches(cluster, each, [index]) for each in schemas for index in range(6))
                results = await asyncio.gather(*attempts, return_exceptions=True)
                assert any(isinstance(each, InterruptedError) for each in results)
            async with lose_changes(cluster, [0]):
                await asyncio.gather(*(write_batches(cluster, schema, range(3, 9)) for schema in schemas))
            await wait_for_complete_view(cluster)
            await asyncio.gather(*(write_batches(cluster, schema) for schema in schemas * 3))
            for schema in schemas:
                assert await read_copy_counts(run_sql, schema.name) == [1] * BATCH_COUNT * BATCH_ROW_COUNT
                await wait_for_row_count(cluster.views, schema, BATCH_COUNT * BATCH_ROW_COUNT)

    submit_chunks = None
    monkeypatch.setattr(writer, "CHUNK_BYTES", 3000)
    run_scenario(tmp_path, scenario)


def test_retry_with_other_rows_or_after_a_deletion_is_refused(tmp_path):
    async def scenario(cluster):
        schema = await cluster.create_table(has_complete_keys=True)
        async with lose_changes(cluster, [0]):
            await write_batches(cluster, schema)
        await wait_for_complete_view(cluster)
        async with open_sql_runner(cluster) as run_sql:
            counts = await read_copy_counts(run_sql, "events")
            for index in range(0, BATCH_COUNT, 2):
                with pytest.raises(DraftmarkError) as refusal:
                    await wait_until(partial(cluster._writer.write_batch, schema, build_rows(schema, 99), str(index)))
                assert refusal.value.code in (ErrorCode.IDEMPOTENCY_CONFLICT, ErrorCode.ALREADY_EXISTS)
            assert await read_copy_counts(run_sql, "events") == counts
            await wait_until(partial(run_sql, "DELETE FROM events WHERE cost >= 0"))
            await cluster.context.topology.refresh()
            for index in range(1, BATCH_COUNT, 2):
                with pytest.raises(DraftmarkError, match="a later DELETE may apply"):
                    await write_batches(cluster, cluster.context.topology.tables["events"], [index])
            assert not await read_copy_counts(run_sql, "events")

    run_scenario(tmp_path, scenario)


def test_retry_waits_until_the_override_has_recorded_its_loss(tmp_path, monkeypatch):
    async def record_late(*arguments):
        await asyncio.sleep(2)
        await record_lost_ticks(*arguments)

    async def scenario(cluster):
        schema = await cluster.create_table(has_complete_keys=True)
        async with lose_changes(cluster, [0]):
            await write_batches(cluster, schema)
        await cluster.context.topology.refresh()
        await write_batches(cluster, schema)
        await wait_for_complete_view(cluster)
        async with open_sql_runner(cluster) as run_sql:
            assert await read_copy_counts(run_sql, "events") == [1] * BATCH_COUNT * BATCH_ROW_COUNT

    monkeypatch.setattr(recovered_shards, "record_lost_ticks", record_late)
    run_scenario(tmp_path, scenario)


def test_interrupted_retry_is_refused_after_a_deletion(tmp_path, monkeypatch):
    def interrupt_batch(*_):
        raise InterruptedError

    async def scenario(cluster):
        schema = await cluster.create_table(has_complete_keys=True)
        async with lose_changes(cluster, [0]):
            await write_batches(cluster, schema, [1])
        await wait_for_complete_view(cluster)
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            patch.setattr(cluster._writer, "_submit_chunks", interrupt_batch)
            await write_batches(cluster, schema, [1])
        async with open_sql_runner(cluster) as run_sql:
            await wait_until(partial(run_sql, "DELETE FROM events WHERE cost >= 0"))
            await cluster.context.topology.refresh()
            with pytest.raises(DraftmarkError, match="a later DELETE may apply"):
                await write_batches(cluster, cluster.context.topology.tables["events"], [1])
            assert not await read_copy_counts(run_sql, "events")

    run_scenario(tmp_path, scenario)


def test_batch_of_several_chunks_is_repaired_after_add_column(tmp_path, monkeypatch):
    async def scenario(cluster):
        rows = build_rows(schema := await cluster.create_table(has_complete_keys=True), 0)
        async with lose_changes(cluster, [0]):
            await write_batches(cluster, schema, [0])
        await wait_for_complete_view(cluster)
        async with open_sql_runner(cluster) as run_sql:
            await wait_until(partial(run_sql, "ALTER TABLE events ADD COLUMN extra BIGINT"))
            await cluster.context.topology.refresh()
            schema = cluster.context.topology.tables["events"]
            rows = rows.append_column("extra", pa.nulls(BATCH_ROW_COUNT, pa.int64()))
            await wait_until(partial(cluster._writer.write_batch, schema, rows, "0"))
            assert await read_copy_counts(run_sql, "events") == [1] * BATCH_ROW_COUNT

    monkeypatch.setattr(writer, "CHUNK_BYTES", 3000)
    run_scenario(tmp_path, scenario)


def test_archive_returns_the_record_of_the_repair(tmp_path):
    key, records = b"k" * 16, [FinishedRecord(b"d" * 16, *ticks, MAX_TICK) for ticks in ((12, 13), (11, 20))]
    archive = merge_archives(tmp_path, [write_archive(tmp_path, {key: each}) for each in records], 0)
    assert archive.find_record(key, 0) == records[1]


def test_routing_is_found_only_for_the_same_rows_and_chunks():
    identity = BatchIdentity("table", "key", b"digest", 100)
    routing = identity.assign_batch_id(Routing(b"random bytes", 500, map_version=3))
    keys = {7: StoredKey(0, routing.batch_id + bytes(4))}
    proposal = Routing(b"", 900, map_version=5)
    assert identity.find_routing(proposal, range(6), keys) == replace(routing, chunk_row_count=900)
    assert identity.find_routing(proposal, range(4, 6), keys) is None
    assert identity.find_routing(replace(proposal, chunk_row_count=50), range(6), keys) is None
    assert identity._replace(digest=b"other").find_routing(proposal, range(6), keys) is None


@pytest.mark.parametrize(
    ("fields", "is_key_permanent", "lost_table_id", "cause"),
    [
        ({}, True, "other", None),
        ({}, False, "", "24 hours"),
        ({"retention_us": HOUR_US}, True, "", "retention"),
        ({"origin": TableOrigin("", 0, "", 0, finished_tick=10)}, True, "", "restored"),
        ({}, True, "table", "damaged"),
        ({}, True, LOST_KEYS_ID, "damaged"),
    ],
)
def test_keys_that_may_be_misleading_refuse_the_retry(fields, is_key_permanent, lost_table_id, cause):
    schema, losses = TableSchema("t", (), "table", **fields), [LostTicks(0, 0, 10, lost_table_id)]
    found_cause = find_refusal_cause(schema, 10, 10 + 24 * HOUR_US, is_key_permanent, losses)
    assert cause in found_cause if cause else found_cause is None
