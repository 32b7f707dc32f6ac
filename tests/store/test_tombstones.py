import asyncio
import random
import shutil
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from msgspec.structs import replace

from draftmark.errors import DraftmarkError
from draftmark.ingest.keys import PERMANENT_KEY_PREFIX, STREAM_KEY_PREFIX
from draftmark.sql.aggregation import And, RangeCondition, TextCondition
from draftmark.storage import checkpoints, compaction, purging, segments
from draftmark.storage.checkpoints import open_checkpoint
from draftmark.storage.commands import (
    AddTombstone,
    AppendRows,
    BatchFinished,
    CloseTick,
    FinishBatch,
    OpenBatch,
    Piece,
    PurgeRows,
    Routing,
)
from draftmark.storage.shard_state import ShardState
from tests.store.helpers import (
    SCHEMA,
    append_rows,
    apply_command,
    close_tick,
    generate_rows,
    normalize_rows,
    open_cluster,
    read_all_rows,
)
from tests.store.test_shard_store import open_store, write_segment


def draw_condition(generator):
    """Return a predicate and the equivalent Arrow expression."""
    lane, cost, row_id = f"lane-{generator.randrange(9)}", generator.uniform(5, 40), generator.randrange(100_000)
    conditions = [
        (TextCondition("lane", "in", (lane,)), pc.field("lane").isin([lane])),
        (RangeCondition("cost", ((None, cost),), True), (pc.field("cost") < cost) | pc.field("cost").is_null()),
        (RangeCondition("event_time", ((None, row_id * 1000),)), pc.field("row_id") < row_id),
        (And(), pc.scalar(True)),
    ]
    return generator.choices(conditions, [4, 4, 2, 1])[0]


async def copy_by_snapshot(store, directory):
    staging_directory = directory.with_suffix(".staging")
    staging_directory.mkdir()
    for path in (await store.export_snapshot())[1]:
        shutil.copy(path, staging_directory)
    copy = open_store(directory)
    await copy.install_snapshot(staging_directory)
    return open_store(directory)


@pytest.mark.parametrize("seed", range(3))
def test_reads_apply_their_deletions_through_purges_restarts_and_snapshots(tmp_path, monkeypatch, seed):
    async def run():
        generator, store, checkpoint = random.Random(seed), open_store(tmp_path / "first"), None
        versions, purged_count = [normalize_rows([])], 0  # The expected rows, by deletion count.
        for step in range(120):
            choice = generator.random()
            if choice < 0.45:
                rows = generate_rows(step * 1000, generator.choice([1, 30, 700]))
                append_rows(store, rows)
                close_tick(store)
                versions = [normalize_rows([version, rows]) for version in versions]
            elif choice < 0.6:
                predicate, expression = draw_condition(generator)
                tombstone = AddTombstone(replace(SCHEMA, deletion_count=len(versions)), 0, store.closed_tick, predicate)
                for _ in range(2):
                    apply_command(store, tombstone)
                versions.append(versions[-1].filter(~expression))
            elif choice < 0.7:
                purged_count = generator.randrange(purged_count, len(versions))
                apply_command(store, PurgeRows(SCHEMA.table_id, purged_count))
            else:
                await (checkpoint or asyncio.sleep(0))
                monkeypatch.setattr(checkpoints, "MAX_PURGE_DURATION_S", generator.choice([-1, 60]))
                if choice > 0.95:
                    await store.checkpoint()
                    store = await copy_by_snapshot(store, tmp_path / str(step))
                checkpoint = asyncio.create_task(store.checkpoint())
            await asyncio.sleep(0)
            schema = replace(SCHEMA, deletion_count=generator.randrange(purged_count, len(versions)))
            assert read_all_rows(store, schema) == versions[schema.deletion_count]
            assert store.open_row_counter(schema, 0, store.closed_tick)() == len(versions[schema.deletion_count])
        await checkpoint

    asyncio.run(run())


def test_purging_removes_deleted_values_from_the_files(tmp_path):
    store, schema = open_store(tmp_path), replace(SCHEMA, deletion_count=1)
    write_segment(store, generate_rows(0, 5000))
    apply_command(store, AddTombstone(schema, 0, store.closed_tick, TextCondition("lane", "in", ("lane-3",), True)))
    with pytest.raises(DraftmarkError, match="may lack a deletion"):
        read_all_rows(store, replace(schema, tombstone_tick=store.closed_tick + 1))
    apply_command(store, PurgeRows(SCHEMA.table_id, 1))
    with pytest.raises(DraftmarkError, match="deleted during the query"):
        read_all_rows(store)
    assert store.is_purging
    asyncio.run(store.checkpoint())
    (segment,) = open_checkpoint(tmp_path, store.shard_id, 0).segments[SCHEMA.table_id]
    lanes = segment.read_column(SCHEMA, "lane")
    assert (lanes.dictionary.to_pylist(), store.is_purging) == (["lane-3"], False)


@pytest.mark.parametrize("step_name", ["merge", "compaction", "purge"])
def test_failed_rewrite_affects_only_its_table_and_is_retried(tmp_path, monkeypatch, step_name):
    def fail_for_first_table(directory, schema, *arguments):
        if schema.table_id == SCHEMA.table_id:
            raise ValueError("injected")
        return checkpoints.write_segment(directory, schema, *arguments)

    def count_stored_rows():
        return [[span.row_count for span in store.describe_segments(each.table_id).spans] for each in schemas]

    if step_name == "compaction":
        monkeypatch.setattr(compaction, "MAX_COMPACTED_BYTES", 3 * 64 * 1000)
        monkeypatch.setattr(compaction, "RECENT_SEGMENT_COUNT", 1)
    if step_name != "merge":
        monkeypatch.setattr(checkpoints, "FULL_SEGMENT_BYTES", 1)
    expected = {"merge": [4000], "compaction": [3000, 1000], "purge": [990, 1000, 1000, 1000]}[step_name]
    store, first = open_store(tmp_path), replace(SCHEMA, deletion_count=int(step_name == "purge"))
    schemas = [first, replace(first, table_id="other", name="other")]
    with monkeypatch.context() as patch:
        patch.setattr(purging if step_name == "purge" else compaction, "write_segment", fail_for_first_table)
        for schema in schemas:
            for index in range(4):
                write_segment(store, generate_rows(index * 1000, 1000), schema)
            if schema.deletion_count:
                apply_command(store, AddTombstone(schema, 0, store.closed_tick, RangeCondition("row_id", ((0, 10),))))
                apply_command(store, PurgeRows(schema.table_id, 1))
        asyncio.run(store.checkpoint())
    assert store.list_failures() == [f'the {step_name} of table "shipments" failed: ValueError: injected']
    assert count_stored_rows() == [[1000] * 4, expected]
    assert read_all_rows(open_store(tmp_path), first) == read_all_rows(store, schemas[1])
    asyncio.run(store.checkpoint())
    assert (store.list_failures(), count_stored_rows()) == ([], [expected] * 2)


def test_keys_of_truncated_batches_store_their_rows_once_more(tmp_path):
    async def run():
        async with open_cluster(tmp_path, 3) as cluster:
            writer, rows = await cluster.start_writer(), generate_rows(0, 100)
            for truncation_count in range(6):
                schema = replace(SCHEMA, truncated_tick=cluster.tick)
                for _ in range(2):
                    await writer.write_batch(schema, rows, PERMANENT_KEY_PREFIX + "file")
                    assert cluster.read_rows().num_rows == 100 * (truncation_count + 1)
                    await asyncio.sleep(0.02)
                    await cluster.restart_stores()

    asyncio.run(run())


def test_retry_across_a_truncation_stores_only_the_truncated_pieces():
    state = ShardState(1)

    def apply_to_state(command):
        return state.apply_command(command, lambda key, age_us: None)

    def write_pieces(batch_id, piece_count, truncated_tick=0):
        opened, _ = apply_to_state(OpenBatch(b"key", b"digest", Routing(batch_id, 1, 0), False, truncated_tick))
        schema = replace(SCHEMA, truncated_tick=truncated_tick)
        pieces = [Piece(opened.routing.batch_id + bytes([index]), 1, 1) for index in range(piece_count)]
        return [apply_to_state(AppendRows(schema, [piece], []))[1] is not None for piece in pieces]

    assert write_pieces(b"first", 1) == [True]
    apply_to_state(CloseTick(10))
    assert write_pieces(b"first", 2) == [False, True]
    assert write_pieces(b"second", 3, truncated_tick=10) == [True, False, True]
    apply_to_state(FinishBatch(b"key", b"first", 2, 11))  # A delayed command of the first attempt.
    assert write_pieces(b"third", 3, truncated_tick=10) == [False] * 3


def test_key_of_a_partly_truncated_batch_is_refused(tmp_path, monkeypatch):
    def finish_one_tick_later(batch_key, batch_id, first_tick, last_tick, *flags):
        return FinishBatch(batch_key, batch_id, first_tick, last_tick + 1, *flags)

    async def run():
        async with open_cluster(tmp_path, 3) as cluster:
            writer, rows = await cluster.start_writer(), generate_rows(0, 100)
            first_tick, _ = await writer.write_batch(SCHEMA, rows, "key")
            with pytest.raises(DraftmarkError, match="only a part"):
                await writer.write_batch(replace(SCHEMA, truncated_tick=first_tick), rows, "key")
            assert cluster.read_rows().num_rows == 100

    monkeypatch.setattr("draftmark.ingest.writer.FinishBatch", finish_one_tick_later)
    asyncio.run(run())


def test_key_of_a_stream_outlives_a_truncation(tmp_path):
    async def run():
        async with open_cluster(tmp_path, 3) as cluster:
            writer, rows = await cluster.start_writer(), generate_rows(0, 100)
            for _ in range(2):
                await writer.write_batch(replace(SCHEMA, truncated_tick=cluster.tick), rows, STREAM_KEY_PREFIX + "0")
                assert cluster.read_rows().num_rows == 100

    asyncio.run(run())


def test_truncation_frees_the_key_of_an_unfinished_batch_for_other_rows(tmp_path):
    store = open_store(tmp_path)
    apply_command(store, OpenBatch(b"key", b"other", Routing(b"first", 1, 0)))
    tick = close_tick(store)
    for batch_id in (b"second", b"third"):
        result = apply_command(store, OpenBatch(b"key", b"digest", Routing(batch_id, 1, 0), truncated_tick=tick))
        assert result.routing.batch_id == b"second"


def test_finish_of_truncated_pieces_is_ignored_if_the_home_shard_closed_the_tick_first():
    home, routing = ShardState(closed_tick=100), Routing(bytes(12), 1, 0, None)
    command = OpenBatch(bytes(16), bytes(16), routing, False, 0, "table")
    retry = replace(command, truncated_tick=100)
    finishes = [FinishBatch(command.batch_key, routing.batch_id, tick, tick, True) for tick in (91, 101)]
    for each in (command, retry, *finishes):
        home.apply_command(each, lambda *_: None)
    assert home.apply_command(retry, lambda *_: None)[0] == BatchFinished(command.digest, 101, 101)


def test_purge_with_a_slow_condition_continues_in_later_checkpoints(tmp_path, monkeypatch):
    def evaluate_slowly(tombstones, rows, ticks):
        row_counts.append(len(rows))
        return find_live_rows(tombstones, rows, ticks)

    store, schema, row_counts = open_store(tmp_path), replace(SCHEMA, deletion_count=2), []
    find_live_rows, clock = purging.find_live_rows, SimpleNamespace(monotonic=lambda: sum(row_counts) / 2000)
    monkeypatch.setattr(purging, "find_live_rows", evaluate_slowly)
    for module in (purging, checkpoints):
        monkeypatch.setattr(module, "time", clock)
    write_segment(store, rows := generate_rows(0, 20_000))
    for number in (1, 2):  # The second deletion arrives during the purge of the first.
        condition = TextCondition("lane", "in", (f"lane-{number}",))
        apply_command(store, AddTombstone(replace(SCHEMA, deletion_count=number), 0, store.closed_tick, condition))
        apply_command(store, PurgeRows(SCHEMA.table_id, number))
        for _ in range(1 if number == 1 else 10):
            start_s = clock.monotonic()
            asyncio.run(store.checkpoint())
            assert clock.monotonic() - start_s < 2 * checkpoints.MAX_PURGE_DURATION_S
    assert not store.is_purging
    assert read_all_rows(store, schema) == normalize_rows([rows]).filter(~pc.field("lane").isin(["lane-1", "lane-2"]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="scans keep no mask of the deleted rows")
def test_scans_before_the_purge_evaluate_a_deletion_once(tmp_path, monkeypatch):
    store, schema, row_counts = open_store(tmp_path), replace(SCHEMA, deletion_count=1), []
    write_segment(store, generate_rows(0, 100))
    apply_command(store, AddTombstone(schema, 0, store.closed_tick, TextCondition("lane", "in", ("lane-1",))))
    asyncio.run(store.checkpoint())
    store, find_live_rows = open_store(tmp_path), segments.find_live_rows
    monkeypatch.setattr(
        segments, "find_live_rows", lambda *each: row_counts.append(len(each[1])) or find_live_rows(*each)
    )
    for _ in range(2):
        read_all_rows(store, schema)
    assert sum(row_counts) == 100


def test_purge_decodes_the_columns_of_its_condition_in_chunks(tmp_path, monkeypatch):
    added_columns = tuple(replace(SCHEMA.columns[-1], name=f"added_{index}") for index in range(250))
    store, schema = open_store(tmp_path), replace(SCHEMA, columns=SCHEMA.columns + added_columns, deletion_count=1)
    write_segment(store, rows := generate_rows(0, 100_000))
    conditions = [RangeCondition(column.name, (), True) for column in added_columns]
    predicate = And((RangeCondition("row_id", ((None, 70_000),)), *conditions))
    apply_command(store, AddTombstone(schema, 0, store.closed_tick, predicate))
    apply_command(store, PurgeRows(SCHEMA.table_id, 1))
    sizes_bytes, find_live_rows = [pa.total_allocated_bytes()], purging.find_live_rows

    def record_size(tombstones, chunk, ticks):
        sizes_bytes.append(pa.total_allocated_bytes())
        return find_live_rows(tombstones, chunk, ticks)

    monkeypatch.setattr(purging, "find_live_rows", record_size)
    for module in (purging, checkpoints):  # Each checkpoint evaluates only a few chunks.
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: 0.06 * len(sizes_bytes)))
    monkeypatch.setattr(checkpoints, "MAX_PURGE_DURATION_S", 0.1)
    while store.is_purging:
        asyncio.run(store.checkpoint())
    assert max(sizes_bytes[1:]) - sizes_bytes[0] < 140 << 20
    assert read_all_rows(store, replace(SCHEMA, deletion_count=1)) == normalize_rows([rows[70_000:]])


def test_segments_are_compacted_although_each_checkpoint_has_a_deletion(tmp_path, monkeypatch):
    monkeypatch.setattr(compaction, "MAX_COMPACTED_BYTES", 3 * 64 * 1000)
    monkeypatch.setattr(compaction, "RECENT_SEGMENT_COUNT", 1)
    monkeypatch.setattr(checkpoints, "FULL_SEGMENT_BYTES", 1)
    store, schema = open_store(tmp_path), SCHEMA
    write_segment(store, generate_rows(0, 1000), schema)
    for index in range(6):
        append_rows(store, generate_rows((index + 1) * 1000, 1000), schema)
        close_tick(store)
        schema = replace(schema, deletion_count=index + 1)
        predicate = RangeCondition("row_id", ((index, index + 1),))
        apply_command(store, AddTombstone(schema, 0, store.closed_tick, predicate))
        apply_command(store, PurgeRows(schema.table_id, index + 1))
        asyncio.run(store.checkpoint())
    assert len(store.describe_segments(schema.table_id).spans) < 7
    assert sorted(read_all_rows(open_store(tmp_path), schema)["row_id"].to_pylist()) == list(range(6, 7000))
