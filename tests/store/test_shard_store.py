import asyncio
import random
import shutil

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import And, Or, RangeCondition, TextCondition
from draftmark.storage import checkpoints, compaction, segment_writer
from draftmark.storage.commands import DropRows
from draftmark.storage.manifest import MANIFEST_NAME, read_manifest
from draftmark.storage.shard_store import ShardStore
from tests.store.helpers import (
    SCHEMA,
    START_TICK,
    append_rows,
    apply_command,
    close_tick,
    generate_rows,
    normalize_rows,
    read_all_rows,
)


def open_store(directory) -> ShardStore:
    return ShardStore(directory, 7, START_TICK)


def write_segment(store: ShardStore, rows: pa.Table, schema: TableSchema = SCHEMA) -> None:
    """Flush `rows` and evict them from memory."""
    append_rows(store, rows, schema)
    close_tick(store, 60_000_000)
    asyncio.run(store.checkpoint())


@pytest.mark.parametrize("listed_tick_count", [2, 5, 128])
@pytest.mark.parametrize("seed", range(3))
def test_tick_ranges_are_exact_through_checkpoints_compaction_and_restarts(
    tmp_path, monkeypatch, seed, listed_tick_count
):
    monkeypatch.setattr(segment_writer, "_MAX_LISTED_TICK_COUNT", listed_tick_count)

    async def run():
        generator = random.Random(seed)
        store = open_store(tmp_path)
        batches, ticks = [], [0, START_TICK]
        checkpoint = None
        for step in range(250):
            choice = generator.random()
            if choice < 0.5:
                batches.append((store.closed_tick + 1, generate_rows(step * 1000, generator.choice([1, 30, 700]))))
                append_rows(store, batches[-1][1])
            elif choice < 0.75:
                ticks.append(close_tick(store))
            else:
                await (checkpoint or asyncio.sleep(0))
                if choice > 0.97:
                    await store.checkpoint()
                    store = open_store(tmp_path)
                checkpoint = asyncio.create_task(store.checkpoint())
            await asyncio.sleep(0)
            after_tick, through_tick = sorted(generator.choices(generator.choice([ticks, ticks[-3:]]), k=2))
            expected = normalize_rows(rows for tick, rows in batches if after_tick < tick <= through_tick)
            assert normalize_rows(store.read_rows(SCHEMA, after_tick, through_tick)) == expected
            assert store.count_rows(after_tick, through_tick).get(SCHEMA.table_id, 0) == expected.num_rows
        await checkpoint
        await store.checkpoint()
        assert store.unflushed_bytes == 0
        assert len(list(tmp_path.glob("*.segment"))) < 12

    asyncio.run(run())


def test_restart_resumes_from_the_checkpoint_and_deletes_unlisted_files(tmp_path):
    store = open_store(tmp_path)
    write_segment(store, generate_rows(0, 100))
    durable_index, closed_tick = store.applied_index, store.closed_tick
    append_rows(store, generate_rows(100, 100))
    (tmp_path / "interrupted.segment").write_bytes(b"PAR1")
    store = open_store(tmp_path)
    assert (store.applied_index, store.durable_index, store.closed_tick) == (durable_index, durable_index, closed_tick)
    assert read_all_rows(store) == normalize_rows([generate_rows(0, 100)])
    assert not (tmp_path / "interrupted.segment").exists()


def test_failed_checkpoint_changes_nothing(tmp_path, monkeypatch):
    def raise_disk_full(*_):
        raise OSError("no space left on device")

    store = open_store(tmp_path)
    for index in range(3):
        write_segment(store, generate_rows(index * 100, 100))
    with monkeypatch.context() as patch, pytest.raises(OSError, match="no space"):
        patch.setattr(checkpoints, "replace_manifest", raise_disk_full)
        write_segment(store, generate_rows(300, 100))
    assert read_all_rows(store).num_rows == 400
    assert read_all_rows(open_store(tmp_path)).num_rows == 300


def test_open_tick_cannot_be_read(tmp_path):
    async def run():
        store = open_store(tmp_path)
        with pytest.raises(DraftmarkError, match="after closed tick"):
            store.read_rows(SCHEMA, 0, START_TICK + 1)
        with pytest.raises(DraftmarkError, match="expected"):
            await store.wait_closed(START_TICK + 1, 0.01)
        waiter = asyncio.create_task(store.wait_closed(START_TICK + 2, 30))
        for _ in range(2):
            await asyncio.sleep(0)
            assert not waiter.done()
            close_tick(store, 1)
        await waiter

    asyncio.run(run())


def test_reader_pins_files_that_compaction_replaces(tmp_path):
    store = open_store(tmp_path)
    for index in range(3):
        write_segment(store, generate_rows(index * 100, 100))
    reader = store.read_rows(SCHEMA, 0, store.closed_tick)
    write_segment(store, generate_rows(300, 100))
    assert len(list(tmp_path.glob("*.segment"))) == 4
    assert normalize_rows(reader).num_rows == 300
    del reader
    assert len(list(tmp_path.glob("*.segment"))) == 1


def test_old_segments_are_compacted_and_keep_their_ticks(tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoints, "FULL_SEGMENT_BYTES", 1)
    monkeypatch.setattr(compaction, "MAX_COMPACTED_BYTES", 5 * 64 * 1000)
    monkeypatch.setattr(compaction, "RECENT_SEGMENT_COUNT", 3)
    store, batches, ticks = open_store(tmp_path), [generate_rows(index * 1000, 1000) for index in range(20)], []
    for rows in batches:
        write_segment(store, rows)
        ticks.append(store.closed_tick)
    assert len(list(tmp_path.glob("*.segment"))) == 8
    store = open_store(tmp_path)
    assert [span.row_count for span in store.describe_segments(SCHEMA.table_id).spans] == [5000] * 3 + [1000] * 5
    assert read_all_rows(store) == normalize_rows(batches)
    assert normalize_rows(store.read_rows(SCHEMA, ticks[2], ticks[7])) == normalize_rows(batches[3:8])


def test_snapshot_survives_compaction_and_replaces_another_replica(tmp_path):
    source, target = open_store(tmp_path / "source"), open_store(tmp_path / "target")
    write_segment(target, generate_rows(9000, 10))
    for index in range(3):
        write_segment(source, generate_rows(index * 100, 100))
    expected = read_all_rows(source)
    index, paths = asyncio.run(source.export_snapshot())
    write_segment(source, generate_rows(300, 100))
    (tmp_path / "staging").mkdir()
    for path in paths:
        shutil.copy(path, tmp_path / "staging")
    source.release_snapshot(paths)
    assert not any(path.exists() for path in paths)
    asyncio.run(target.install_snapshot(tmp_path / "staging"))
    assert len(list((tmp_path / "target").glob("*.segment"))) == 3
    for store in (target, open_store(tmp_path / "target")):
        assert store.applied_index == index
        assert read_all_rows(store) == expected


def test_damaged_snapshot_is_not_installed(tmp_path):
    source, target = open_store(tmp_path / "source"), open_store(tmp_path / "target")
    write_segment(source, generate_rows(0, 1000))
    asyncio.run(source.export_snapshot())
    (path,) = (tmp_path / "source").glob("*.segment")
    path.write_bytes(path.read_bytes()[:50] + b"damage" + path.read_bytes()[56:])
    with pytest.raises(DraftmarkError, match="checksum"):
        asyncio.run(target.install_snapshot(tmp_path / "source"))
    assert target.applied_index == 0


@pytest.mark.parametrize("pattern", ["MANIFEST", "*.segment"])
@pytest.mark.parametrize("fault", ["delete", "truncate", "overwrite"])
def test_damaged_directory_is_refused_at_open(tmp_path, pattern, fault):
    write_segment(open_store(tmp_path), generate_rows(0, 1000))
    (path,) = tmp_path.glob(pattern)
    data = path.read_bytes()
    if fault == "delete":
        path.unlink()
    else:
        path.write_bytes(data[:-1] if fault == "truncate" else data[:100] + b"damage" + data[106:])
    with pytest.raises(DraftmarkError) as caught:
        open_store(tmp_path)
    assert caught.value.code is ErrorCode.CORRUPT_DATA


def test_no_flipped_bit_changes_the_rows_that_are_read(tmp_path):
    store = open_store(tmp_path)
    write_segment(store, generate_rows(0, 20, lane_count=3))
    expected = read_all_rows(store)
    (path,) = tmp_path.glob("*.segment")
    data = path.read_bytes()
    page_bytes = len(data) - store._checkpoint.list_files()[0].info.footer_bytes
    flips = [(offset, bit) for offset in range(page_bytes) for bit in range(8)]
    error_count = 0
    for offset, bit in flips + [(offset, offset % 8) for offset in range(page_bytes, len(data))]:
        with path.open("r+b") as file:
            file.write(data[:offset] + bytes([data[offset] ^ 1 << bit]) + data[offset + 1 :])
        store.damage = None
        try:
            assert read_all_rows(store) == expected, (offset, bit)
        except DraftmarkError as error:
            assert error.code is ErrorCode.CORRUPT_DATA
            error_count += 1
    assert error_count > len(flips) / 2
    with pytest.raises(DraftmarkError, match="damaged"):
        asyncio.run(store.checkpoint())


@pytest.mark.parametrize("is_exported", [False, True])
def test_checkpoints_find_damage_that_no_query_reads(tmp_path, is_exported):
    store = open_store(tmp_path)
    write_segment(store, generate_rows(0, 1000))
    (path,) = tmp_path.glob("*.segment")
    path.write_bytes(path.read_bytes()[:50] + b"damage" + path.read_bytes()[56:])
    if is_exported:
        asyncio.run(store.export_snapshot())
    else:
        for _ in range(30):
            close_tick(store)
    with pytest.raises(DraftmarkError, match="damaged"):
        asyncio.run(store.checkpoint())


def test_appended_columns_read_as_null(tmp_path):
    added_columns = (Column("note", ColumnType.TEXT), Column("tick", ColumnType.DOUBLE))
    wide_schema = msgspec.structs.replace(SCHEMA, columns=SCHEMA.columns + added_columns)
    store = open_store(tmp_path)
    expected = []
    for index in range(9):
        rows = generate_rows(index * 10, 10)
        is_wide = index in (2, 5)  # A gateway with the old schema may write after one with the new.
        notes = pa.array(["x" if is_wide else None] * 10, pa.string()).dictionary_encode()
        ticks = pa.array([0.5 if is_wide else None] * 10, pa.float64())
        expected.append(rows.append_column("note", notes).append_column("tick", ticks))
        append_rows(store, expected[-1] if is_wide else rows, wide_schema if is_wide else SCHEMA)
        close_tick(store, 60_000_000)
        assert read_all_rows(store, wide_schema) == normalize_rows(expected, wide_schema)
        asyncio.run(store.checkpoint())
        store = open_store(tmp_path)
    assert read_all_rows(store, wide_schema) == normalize_rows(expected, wide_schema)
    assert read_all_rows(store).num_rows == 90
    assert sum(chunk.num_rows for chunk in store.read_rows(wide_schema, 0, store.closed_tick, ["note"])) == 90
    assert sum(chunk.num_rows for chunk in store.read_rows(wide_schema, 0, store.closed_tick, [])) == 90


def test_extreme_values_and_large_dictionaries_survive_a_checkpoint(tmp_path):
    rows = generate_rows(0, 20_000, lane_count=50_000)
    costs = np.round(np.arange(20_000) * 0.37, 2)
    for index, special in enumerate([1.0, -0.0, 1.7e308, 5e-324, 0.1 + 0.2, 2.0**53 + 2]):
        costs[-1] = special
        rows = rows.set_column(3, "cost", pa.array(costs.copy()))
        rows = rows.set_column(2, "row_id", pa.array([-(2**63), *range(19_998), 2**63 - 1]))
        store = open_store(tmp_path / str(index))
        write_segment(store, rows)
        actual = read_all_rows(store)
        assert actual == normalize_rows([rows])
        assert actual["cost"].to_numpy().tobytes() == costs.tobytes()


@pytest.mark.parametrize("key_column", ["lane", "row_id"])
def test_predicates_skip_row_groups_and_keep_every_match(tmp_path, monkeypatch, key_column):
    monkeypatch.setattr(segment_writer, "ROW_GROUP_ROW_COUNT", 500)
    schema = msgspec.structs.replace(SCHEMA, group_columns=(key_column,))
    store = open_store(tmp_path)
    batches = [generate_rows(0, 10_000), generate_rows(10_000, 10_000)]
    for rows in batches:
        write_segment(store, rows, schema)
    lane, row_id = pc.field("lane"), pc.field("row_id")
    one_lane = TextCondition("lane", "in", ("lane-57",))
    one_row = RangeCondition("row_id", ((499, 501),))
    early = RangeCondition("event_time", ((None, 1),))
    cases = [
        (one_lane, lane == "lane-57", 2000 if key_column == "lane" else 20_000),
        (one_row, row_id.isin([499, 500]), 1000 if key_column == "row_id" else 20_000),
        (And((early, And())), row_id == 0, 1000),
        (Or((one_lane, early)), (lane == "lane-57") | (row_id == 0), 20_000),
        (TextCondition("lane", "in", ("lane-0",), is_negated=True), lane != "lane-0", 20_000),
        (TextCondition("lane", "in", (), matches_null=True), lane.is_null(), 20_000),
        (RangeCondition("cost", ((10.5, 20.25),)), (pc.field("cost") >= 10.5) & (pc.field("cost") < 20.25), 20_000),
    ]
    for predicate, expression, max_row_count in cases:
        actual = normalize_rows(store.read_rows(schema, 0, store.closed_tick, predicate=predicate))
        assert actual.filter(expression) == normalize_rows(batches).filter(expression)
        assert actual.num_rows <= max_row_count


def test_retention_and_dropped_tables_delete_files(tmp_path):
    store = open_store(tmp_path)
    write_segment(store, generate_rows(0, 100))
    retained_tick = store.closed_tick
    write_segment(store, generate_rows(100, 50))
    apply_command(store, DropRows(SCHEMA.table_id, retained_tick))
    asyncio.run(store.checkpoint())
    store = open_store(tmp_path)
    assert len(list(tmp_path.glob("*.segment"))) == 1
    assert store.count_rows(0, store.closed_tick) == {SCHEMA.table_id: 50}
    assert normalize_rows(store.read_rows(SCHEMA, retained_tick, store.closed_tick)).num_rows == 50
    with pytest.raises(DraftmarkError, match="retention"):
        read_all_rows(store)

    append_rows(store, generate_rows(200, 10))
    apply_command(store, DropRows(SCHEMA.table_id, None))
    write_segment(store, generate_rows(300, 10))
    assert store.count_rows(0, store.closed_tick) == {}
    assert not list(tmp_path.glob("*.segment"))
    with pytest.raises(DraftmarkError, match="dropped"):
        read_all_rows(store)


def test_expired_rows_leave_a_segment_that_has_later_rows(tmp_path):
    store = open_store(tmp_path)
    append_rows(store, generate_rows(0, 1000))
    retained_tick = close_tick(store)
    write_segment(store, generate_rows(1000, 50))
    expected_rows = normalize_rows(store.read_rows(SCHEMA, retained_tick, store.closed_tick))
    apply_command(store, DropRows(SCHEMA.table_id, retained_tick))
    asyncio.run(store.checkpoint())
    store = open_store(tmp_path)
    assert [segment.row_count for segment in store._checkpoint.segments[SCHEMA.table_id]] == [50]
    assert len(list(tmp_path.glob("*.segment"))) == 1
    assert normalize_rows(store.read_rows(SCHEMA, retained_tick, store.closed_tick)) == expected_rows


@pytest.mark.parametrize("is_flushed", [False, True])
def test_chunks_of_a_widened_table_are_bounded_in_bytes(tmp_path, is_flushed):
    added_columns = tuple(Column(f"added_{index}", ColumnType.DOUBLE) for index in range(250))
    store, schema = open_store(tmp_path), msgspec.structs.replace(SCHEMA, columns=SCHEMA.columns + added_columns)
    for start in range(0, 100_000, 10_000):
        append_rows(store, generate_rows(start, 10_000))
    tick = close_tick(store)
    if is_flushed:
        asyncio.run(store.checkpoint())
        store = open_store(tmp_path)
    row_counts, sizes_bytes = zip(*((len(each), each.nbytes) for each in store.read_rows(schema, 0, tick)), strict=True)
    assert sum(row_counts) == 100_000 and max(sizes_bytes) < 80 << 20


def test_manifest_does_not_grow_with_the_ticks_of_a_segment(tmp_path):
    store, rows = open_store(tmp_path), generate_rows(0, 1)
    for _ in range(500):
        append_rows(store, rows)
        close_tick(store)
    asyncio.run(store.checkpoint())
    assert len(msgspec.msgpack.encode(read_manifest(tmp_path / MANIFEST_NAME, store.shard_id).tables)) < 4000


def test_only_a_count_within_old_ticks_reads_the_segment_and_notices_its_damage(tmp_path):
    store, rows, ticks = open_store(tmp_path), generate_rows(0, 2), []
    for _ in range(200):
        append_rows(store, rows)
        ticks.append(close_tick(store))
    asyncio.run(store.checkpoint())
    store = open_store(tmp_path)
    assert [store.count_rows(0, tick)[SCHEMA.table_id] for tick in ticks] == list(range(2, 402, 2))
    asyncio.run(store.prefetch_row_counts(ticks[9], ticks[-1]))
    (path,) = tmp_path.glob("*.segment")
    path.write_bytes(bytes(path.stat().st_size))
    assert store.count_rows(ticks[9], ticks[-1]) == {SCHEMA.table_id: 380}
    assert (store.count_rows(ticks[99], ticks[-1]), store.damage) == ({SCHEMA.table_id: 200}, None)
    with pytest.raises(DraftmarkError, match="damaged"):
        store.count_rows(ticks[10], ticks[-1])
    assert store.damage is not None
