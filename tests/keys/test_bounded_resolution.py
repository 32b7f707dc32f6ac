"""The memory, work and disk space that resolving a tick takes."""

import asyncio
import gc

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.catalog.replaced_rows import derive_replaced_schema
from draftmark.catalog.schema import PrimaryKey
from draftmark.controller import folding, retention
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import QueryRequest
from draftmark.ingest.primary_keys import find_losing_rows
from draftmark.node import losing_rows, replacements
from draftmark.node.replacements import ReplacementResolver
from draftmark.replication.override import force_recovery
from draftmark.sql.aggregation import And, RangeCondition
from draftmark.sql.parsing.parser import parse_statement
from draftmark.storage import shard_store
from draftmark.storage.commands import AddTombstone, AppendReplacedRows, CloseTick, DropRows, PurgeRows, decode_entry
from draftmark.storage.disk_space import Reserve, has_bulk_data
from tests.keys.feed import run_feed
from tests.keys.test_storage import Shard
from tests.views.harness import wait_until


@pytest.fixture
def use_key_index(monkeypatch):
    monkeypatch.setattr(losing_rows, "_MIN_COSTLY_ROW_COUNT", 1)
    monkeypatch.setattr(losing_rows, "_INDEX_COST_RATIO", -1)


@pytest.fixture(autouse=True)
def use_small_limits(monkeypatch):
    monkeypatch.setattr(losing_rows, "_MIN_VERSION_BYTES", 0)
    monkeypatch.setattr(shard_store, "RECENT_ROWS_US", 0)


def count_copies(shard):
    chunks = shard.store.read_rows(derive_replaced_schema(shard.schema), 0, shard.store.closed_tick, [])
    return sum(map(len, chunks))


@pytest.mark.parametrize("has_index", [False, True])
def test_rows_of_a_lookup_do_not_grow_with_the_versions(tmp_path, monkeypatch, request, has_index):
    row_counts, concatenate_rows = [], losing_rows.concatenate_rows

    def count_and_concatenate(chunks, *arguments):
        return concatenate_rows((row_counts.append(len(rows)) or rows for rows in chunks), *arguments)

    async def run_history():
        shard, totals = Shard(tmp_path, "BIGINT"), []
        for step in range(40):
            await shard.append_rows(np.arange(1000), step)
            row_counts.clear()
            tick = await shard.close_tick()
            totals.append(sum(row_counts))
            await shard.store.checkpoint()
        assert shard.read_values(tick) == [(key, 39) for key in range(1000)]
        assert count_copies(shard) == 39_000
        assert max(totals) <= 12_000

    if has_index:
        request.getfixturevalue("use_key_index")
    monkeypatch.setattr(losing_rows, "concatenate_rows", count_and_concatenate)
    monkeypatch.setattr("draftmark.storage.segments._CHUNK_ROW_COUNT", 1000)
    asyncio.run(run_history())


@pytest.mark.parametrize("has_index", [False, True])
@pytest.mark.parametrize("key_type", ["BIGINT", "TEXT"])
def test_partitioned_search_finds_old_winners(tmp_path, monkeypatch, request, key_type, has_index):
    """Most versions lose on arrival, so the one that stays is in an early tick."""

    async def run_history():
        shard, random, expected, row_count = Shard(tmp_path, key_type), np.random.default_rng(4), {}, 0
        definition = f"CREATE TABLE t (k {key_type} PRIMARY KEY, n INT) WITH (version_column = 'n')"
        shard.schema = replace(parse_statement(definition).schema, table_id="t")
        for step in range(25):
            for version in random.integers(0, 20, 2).tolist():
                keys = random.integers(0, 300 + 5 * step, 400)
                await shard.append_rows(keys.astype(str) if key_type == "TEXT" else keys, version)
                expected |= {key: max(version, expected.get(key, 0)) for key in keys.tolist()}
                row_count += len(keys)
            assert shard.read_values(await shard.close_tick()) == sorted(expected.items())
            assert count_copies(shard) == row_count - len(expected)
            if step % 3:
                await shard.store.checkpoint()

    if has_index:
        request.getfixturevalue("use_key_index")
    monkeypatch.setattr(losing_rows, "_MAX_NEW_KEY_BYTES", 8000)
    asyncio.run(run_history())


def test_repeated_key_text_is_not_copied_for_each_row():
    """The decoded texts would exceed the 2 GiB of an array. The dictionary has one of them twice."""
    texts = pa.DictionaryArray.from_arrays(np.arange(3000, dtype=np.int32) % 3, [c * (1 << 20) for c in "aba"])
    rows = pa.table({"text": texts, "id": np.arange(3000) // 3})
    assert sorted(find_losing_rows(PrimaryKey(("text", "id")), rows, np.arange(3000))) == list(range(0, 3000, 3))


def test_copies_are_appended_while_they_are_read(tmp_path, monkeypatch):
    events, read_rows = [], shard_store.ShardStore.read_rows

    def record_reads(store, schema, after_tick, through_tick, columns=None, **options):
        chunks = read_rows(store, schema, after_tick, through_tick, columns, **options)
        return chunks if columns else (events.append("read") or rows for rows in chunks)

    async def run_history():
        shard, propose = Shard(tmp_path, "BIGINT"), Shard.propose
        for value in range(2):
            await shard.append_rows(np.arange(50_000), value)
            await shard.store.checkpoint()
        monkeypatch.setattr(Shard, "propose", lambda *arguments: events.append("append") or propose(*arguments))
        assert shard.read_values(await shard.close_tick()) == [(key, 1) for key in range(50_000)]
        assert "append" in events[events.index("read") : len(events) - events[::-1].index("read")]

    monkeypatch.setattr(replacements, "_MAX_ENTRY_BYTES", 64 << 10)
    monkeypatch.setattr("draftmark.storage.segments._CHUNK_ROW_COUNT", 10_000)
    monkeypatch.setattr(shard_store.ShardStore, "read_rows", record_reads)
    asyncio.run(run_history())


def refuse_rows(*arguments):
    raise DraftmarkError(ErrorCode.OVERLOADED, "the disk is almost full")


def test_copies_take_only_the_space_that_their_tick_has_reserved(tmp_path, monkeypatch):
    async def run_history():
        shard, entries, is_refused = Shard(tmp_path, "BIGINT"), [], asyncio.Event()
        await shard.append_rows(np.arange(20_000), 0)
        await shard.close_tick()
        await shard.append_rows(np.arange(20_000), 1)
        assert shard.store.reserved_bytes > 0
        with monkeypatch.context() as patch:
            patch.setattr(shard, "require_row_space", refuse_rows)
            await shard.close_tick()
            assert shard.store.reserved_bytes == 0
            patch.setattr(shard_store, "_COPY_SIZE_RATIO", 0)
            await shard.append_rows(np.arange(20_000), 2)
            await shard.apply_commands(CloseTick(30))
            patch.setattr(shard, "require_row_space", lambda _: is_refused.set() or refuse_rows())
            patch.setattr(replacements, "_MIN_RESERVED_BYTES", 0)
            resolution = asyncio.create_task(ReplacementResolver(shard).resolve_ticks(0, 30))
            await asyncio.wait([resolution, asyncio.create_task(is_refused.wait())], return_when="FIRST_COMPLETED")
            assert count_copies(shard) == 20_000 and "do not fit" in shard.space_waits[0, "t"]
            monkeypatch.setattr(shard, "propose", lambda *each: entries.append(each[1]) or Shard.propose(shard, *each))
        await resolution
        assert shard.read_values(30) == [(key, 2) for key in range(20_000)]
        assert isinstance(decode_entry(entries[0])[0], AppendReplacedRows) and has_bulk_data(entries[0])

    asyncio.run(run_history())


def test_many_copies_leave_space_for_other_tables(tmp_path, monkeypatch):
    async def run_history():
        shard, keys = Shard(tmp_path, "BIGINT"), np.random.default_rng(0).integers(0, 2**62, 20_000)
        await shard.append_rows(keys, 0)
        await shard.close_tick()
        await shard.append_rows(keys, 1)
        await shard.apply_commands(CloseTick(20))
        for spare_bytes, row_count in ((1 << 16, 0), (1 << 24, 20_000)):
            spare = {Reserve.ROWS: spare_bytes, Reserve.NEW_REPLICA: -1}
            monkeypatch.setattr(shard.disk, "measure_spare_bytes", lambda key, spare=spare: spare.get(key, 1 << 30))
            await replacements._Resolution(shard, 0, "t").append_copies()
            assert count_copies(shard) == row_count

    monkeypatch.setattr(shard_store, "_COPY_SIZE_RATIO", 0)
    monkeypatch.setattr(replacements, "_MIN_RESERVED_BYTES", 0)
    asyncio.run(run_history())


def test_reservation_survives_a_restart(tmp_path, monkeypatch):
    async def run_history():
        shard, keys = Shard(tmp_path, "BIGINT"), np.random.default_rng(0).integers(0, 2**62, 20_000)
        await shard.append_rows(keys, 0)
        await shard.close_tick()
        await shard.restart_store()
        assert shard.store.reserved_bytes == 0
        await shard.append_rows(keys, 1)
        await shard.apply_commands(CloseTick(20))
        await shard.restart_store()
        monkeypatch.setattr(shard, "require_row_space", refuse_rows)
        await replacements._Resolution(shard, 0, "t").append_copies()
        assert (count_copies(shard), shard.store.reserved_bytes) == (20_000, 0)

    monkeypatch.setattr(replacements, "_MIN_RESERVED_BYTES", 0)
    asyncio.run(run_history())


def test_reservation_refuses_only_new_rows(tmp_path, monkeypatch):
    """It exceeds every disk, so neither the primary nor a follower could write the copies if it counted for them."""

    async def scenario(feed):
        await feed.create_table("id", "")
        await feed.insert_batch(1000, 500)
        await feed.check_totals()
        await feed.insert_batch(0, 1000)
        await feed.check_totals()

    def record_row_space(resolution):
        has_row_space.append(resolution._host.disk.has_row_space())
        return append_copies(resolution)

    has_row_space, append_copies = [], replacements._Resolution.append_copies
    monkeypatch.setattr(replacements._Resolution, "append_copies", record_row_space)
    monkeypatch.setattr(shard_store, "_COPY_SIZE_RATIO", 1 << 50)
    monkeypatch.setattr("draftmark.replication.settings.SMALL_PAYLOAD_BYTES", 0)
    run_feed(tmp_path, scenario, node_count=3)
    assert has_row_space and not any(has_row_space)


@pytest.mark.parametrize(
    ("statement", "is_recovered"), [("TRUNCATE events", False), ("TRUNCATE events", True), ("DROP TABLE events", False)]
)
def test_statement_ends_the_wait_for_disk_space(tmp_path, monkeypatch, statement, is_recovered):
    async def scenario(feed):
        await feed.create_table("id", "")
        await feed.run_sql("CREATE TABLE other AS SELECT 1 AS n")
        await feed.insert_batch(1000, 500)
        await feed.check_totals()
        with monkeypatch.context() as patch:
            patch.setattr(replacements, "_MIN_RESERVED_BYTES", -(1 << 30))
            patch.setattr(replacements._Resolution, "_has_space", lambda each: resolutions.append(each))
            await feed.insert_batch(0, 1000)
            result = await feed.run_sql("SELECT COUNT(*) FROM other", min_watermark=feed.watermark)
            assert (result.table[0].to_pylist(), result.status) == ([1], "complete")
            if is_recovered:
                await force_recovery(feed.cluster.coordinator, 0, "node-0")
            removal = asyncio.create_task(feed.run_sql(statement))
            while not removal.done():
                request = QueryRequest("SELECT COUNT(*) FROM events", mode="model", timeout_ms=100)
                query = feed.gateway.execute_statement(request, feed.user)
                answer, _ = await asyncio.gather(query, asyncio.sleep(0.01), return_exceptions=True)
                assert isinstance(answer, DraftmarkError) or answer.table[0].to_pylist() in ([0], [1000])
            await removal
            if statement.startswith("DROP"):
                await wait_until(have_resolutions_ended)
                await feed.create_table("id", "")
        feed.rows.clear()
        await feed.insert_batch(100, 2000)
        await feed.check_totals()
        await feed.check_rows()

    async def have_resolutions_ended():
        return not any(each._store.list_unresolved_tables(each._search.tick) for each in resolutions)

    resolutions = []
    monkeypatch.setattr(folding, "MAX_UNCOUNTED_US", 0)
    monkeypatch.setattr(retention, "GRACE_PERIOD_S", 1.0 if statement.startswith("DROP") else 3600.0)
    run_feed(tmp_path, scenario, node_count=3)


@pytest.mark.xfail(strict=True, raises=DraftmarkError, reason="DELETE counts its rows with a scan that needs copies")
def test_delete_succeeds_during_the_wait_for_disk_space(tmp_path, monkeypatch):
    async def scenario(feed):
        await feed.create_table("id", "")
        await feed.run_sql("CREATE TABLE other AS SELECT 1 AS n")
        await feed.insert_batch(1000, 500)
        await feed.check_totals()
        monkeypatch.setattr(replacements, "_MIN_RESERVED_BYTES", -(1 << 30))
        monkeypatch.setattr(replacements._Resolution, "_has_space", lambda _: False)
        await feed.insert_batch(0, 1000)
        await feed.run_sql("SELECT COUNT(*) FROM other", min_watermark=feed.watermark)
        request = QueryRequest("DELETE FROM events WHERE id < 100", timeout_ms=5000)
        try:
            await feed.gateway.execute_statement(request, feed.user)
        except DraftmarkError as error:
            errors.append(error)

    errors = []
    run_feed(tmp_path, scenario, node_count=1)
    if errors:
        raise errors[0]


def test_deferred_drop_hides_no_copy(tmp_path):
    async def run_history():
        shard = Shard(tmp_path, "BIGINT")
        for value in range(3):
            await shard.append_rows([1, 2], value)
            tick = await shard.close_tick()
            await shard.apply_commands(DropRows("t-replaced", tick, is_deferred=True))
        assert count_copies(shard) == 4

    asyncio.run(run_history())


@pytest.mark.parametrize("predicate", [And(), RangeCondition("k", ((100, None),))])
def test_purge_frees_the_key_index(tmp_path, use_key_index, predicate):
    async def run_history():
        shard = Shard(tmp_path, "BIGINT")
        for value in range(2):
            await shard.append_rows(np.arange(1000), value)
            tick = await shard.close_tick()
        await shard.store.checkpoint()
        assert list(tmp_path.glob("*.hashes"))
        shard.schema = replace(shard.schema, deletion_count=1)
        await shard.apply_commands(AddTombstone(shard.schema, 0, tick, predicate), PurgeRows("t", 1))
        await shard.store.checkpoint()
        gc.collect()
        await wait_until(lambda: asyncio.to_thread(lambda: not list(tmp_path.glob("*.hashes"))))
        await shard.append_rows(np.arange(1000), 2)
        assert shard.read_values(await shard.close_tick()) == [(key, 2) for key in range(1000)]

    asyncio.run(run_history())
