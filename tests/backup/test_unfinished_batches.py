"""After a restore, a retry stores exactly the rows of its batch that the backup lacks."""

import contextlib
import dataclasses

import pyarrow as pa
import pytest

from draftmark.backup import export, unfinished_batches
from draftmark.errors import DraftmarkError
from draftmark.ingest import writer as writer_module
from draftmark.ingest.dispatcher import Dispatcher
from draftmark.ingest.writer import BatchWriter
from draftmark.node import backup_service
from draftmark.replication.client import ShardClient
from draftmark.storage.backup_location import BackupLocation
from draftmark.storage.shard_state import MAX_TICK
from tests.backup.harness import InterruptionError, Operator, run_before
from tests.views.harness import run_scenario, wait_until
from tests.views.test_successors import open_sql_runner

ROW_COUNT = 600
ALL_ROWS = [float(index) for index in range(ROW_COUNT)]


@pytest.fixture
def run_operator(tmp_path, monkeypatch):
    monkeypatch.setattr(writer_module, "CHUNK_BYTES", 2000)
    monkeypatch.setattr(backup_service, "_ABANDONED_BATCH_AGE_US", 0)

    def run_operator(scenario, **table_options):
        async def run(cluster):
            await cluster.create_table(**table_options)
            async with open_sql_runner(cluster) as run_sql:
                await scenario(Operator(cluster, run_sql))

        run_scenario(tmp_path, run)

    return run_operator


async def write_batch(operator, key, schema=None):
    context, schema = operator.cluster.context, schema or (await operator.read_tables())["events"]
    lanes = pa.array([str(index % 50) for index in range(ROW_COUNT)]).dictionary_encode()
    rows = pa.table([lanes, ALL_ROWS], schema=schema.to_arrow())
    await (writer := BatchWriter(context, ShardClient(context), lambda: MAX_TICK)).start()
    try:
        for _ in range(2):  # The retry follows the command that finishes the record.
            await wait_until(lambda: writer.write_batch(schema, rows, key))
    finally:
        await writer.close()


async def write_one_piece(operator, key, statement=None, chunk_index=0):
    """Leave the batch unfinished, with one more piece stored. `statement` runs once the batch's record is open."""
    submit_chunk, chunks = Dispatcher.submit_chunk, []

    async def submit_first_piece(dispatcher, schema, chunk, get_lease_tick):
        chunks.append(chunk)
        if len(chunks) != chunk_index + 1:
            return {}
        if statement:
            await operator.run_sql(statement)
        is_selected = (route := chunk.route_rows()) == route[0]
        piece = dataclasses.replace(chunk, rows=chunk.rows.filter(is_selected), route_rows=route[is_selected].copy)
        await submit_chunk(dispatcher, schema, piece, get_lease_tick)
        raise InterruptionError

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(InterruptionError):
        patch.setattr(Dispatcher, "submit_chunk", submit_first_piece)
        await write_batch(operator, key)


async def read_costs(operator):
    result = await wait_until(lambda: operator.run_sql("SELECT cost FROM events ORDER BY cost LIMIT 5000"))
    return result.table[0].to_pylist()


async def replace_with_backup(operator, name="backup"):
    operator.location = BackupLocation.from_text(str(operator.cluster.directory / name))
    await operator.write_backup()
    await operator.run_sql("DROP TABLE events")
    await operator.restore_backup()


def test_an_ordinary_key_is_recognized_after_a_restore(run_operator):
    async def scenario(operator):
        await write_batch(operator, "key")
        await replace_with_backup(operator)
        await write_batch(operator, "key")
        assert await read_costs(operator) == ALL_ROWS

    run_operator(scenario)


@pytest.mark.parametrize(("key", "placement"), [("permanent:key", "key"), ("key", "arrival")])
def test_an_unfinished_batch_is_completed_after_two_restores(run_operator, key, placement):
    async def scenario(operator):
        row_counts = []
        for name in ("first", "second"):
            await write_one_piece(operator, key)
            await replace_with_backup(operator, name)
            row_counts.append(len(await read_costs(operator)))
        assert 0 < row_counts[0] < row_counts[1] < ROW_COUNT
        await write_batch(operator, key)
        assert await read_costs(operator) == ALL_ROWS

    run_operator(scenario, placement=placement)


def test_restored_pieces_are_stored_again_after_a_truncation(run_operator):
    async def scenario(operator):
        await write_one_piece(operator, "permanent:key")
        await replace_with_backup(operator)
        await operator.run_sql("TRUNCATE events")
        await write_batch(operator, "permanent:key")
        assert await read_costs(operator) == ALL_ROWS

    run_operator(scenario)


def test_a_batch_that_finishes_just_after_the_watermark_is_refused(run_operator):
    async def scenario(operator):
        await write_one_piece(operator, "key")
        with run_before(export.BackupWriter, "_export_records", lambda: write_batch(operator, "key")):
            await replace_with_backup(operator)
        assert operator.writer.abandoned_batch_count == 1
        with pytest.raises(DraftmarkError, match="a backup cut it"):
            await write_batch(operator, "key")

    run_operator(scenario)


@pytest.mark.xfail(strict=True, reason="a finished batch has no routing that a backup could keep")
def test_a_batch_that_finishes_just_after_the_watermark_is_completed(run_operator):
    async def scenario(operator):
        await write_one_piece(operator, "key")
        with run_before(export.BackupWriter, "_export_records", lambda: write_batch(operator, "key")):
            await replace_with_backup(operator)
        await write_batch(operator, "key")
        assert await read_costs(operator) == ALL_ROWS

    run_operator(scenario)


@pytest.mark.parametrize("key", ["permanent:key", "key"])
def test_a_batch_that_spans_a_truncation_is_completed_after_a_restore(run_operator, key):
    async def scenario(operator):
        await write_one_piece(operator, key, "TRUNCATE events")
        await replace_with_backup(operator)
        assert 0 < len(await read_costs(operator)) < ROW_COUNT
        await write_batch(operator, key)
        assert await read_costs(operator) == ALL_ROWS

    run_operator(scenario)


@pytest.mark.parametrize("is_finished", [False, True])
def test_an_abandoned_batch_that_spans_a_truncation_is_refused(run_operator, monkeypatch, is_finished):
    async def scenario(operator):
        async def finish_first_attempt():
            if is_finished:
                await write_batch(operator, "key", schema)

        schema = (await operator.read_tables())["events"]
        await write_one_piece(operator, "key", chunk_index=1)
        await write_one_piece(operator, "key", "TRUNCATE events")
        with run_before(export.BackupWriter, "_export_records", finish_first_attempt):
            await replace_with_backup(operator)
        assert 0 < len(await read_costs(operator)) < ROW_COUNT
        with pytest.raises(DraftmarkError, match="a backup cut it"):
            await write_batch(operator, "key")

    monkeypatch.setattr(unfinished_batches, "_is_completable", lambda *_: False)
    run_operator(scenario)
