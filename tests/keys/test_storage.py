"""Replacements in segments, and what a deletion leaves on disk."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.catalog.replaced_rows import derive_replaced_schema, omit_replaced_rows
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from draftmark.node.replacements import ReplacementResolver
from draftmark.sql.aggregation import RangeCondition
from draftmark.sql.parsing.parser import parse_statement
from draftmark.storage import column_filters
from draftmark.storage.checkpoints import remove_damaged_files
from draftmark.storage.commands import AddTombstone, AppendRows, CloseTick, DropRows, Piece, PurgeRows, encode_entry
from draftmark.storage.disk_space import DiskSpace, Reserve
from draftmark.storage.row_blocks import encode_blocks
from draftmark.storage.shard_store import ShardStore


class Shard:
    """It is its own ReplicaHost."""

    def __init__(self, directory, key_type):
        self.disk, self.space_waits = DiskSpace(directory), {}
        self.directory, self.store = directory, ShardStore(directory, 0, 0)
        self.schema = replace(parse_statement(f"CREATE TABLE t (k {key_type} PRIMARY KEY, n INT)").schema, table_id="t")

    def get_store(self, shard_id):
        return self.store

    def get_primary(self, shard_id):
        return self

    def require_row_space(self, shard_id):
        self.disk.require_space(0, Reserve.SMALL_FILES)

    async def propose(self, shard_id, entry):
        return self.store.apply(self.store.applied_index + 1, entry)

    async def apply_commands(self, *commands):
        await self.propose(0, encode_entry(list(commands)))

    async def append_rows(self, keys, value):
        rows = convert_table(self.schema.to_public(), pa.table({"k": keys, "n": [value] * len(keys)}), Notation())
        rows, order = self.schema.convert_public_rows(rows), np.arange(len(keys), dtype=np.uint32)
        (columns,) = encode_blocks(rows, order, np.array([0, len(keys)]))
        piece = Piece(str(self.store.applied_index).encode(), self.store.closed_tick, len(keys))
        await self.apply_commands(AppendRows(self.schema, [piece], columns))

    async def close_tick(self):
        await self.apply_commands(CloseTick(tick := self.store.closed_tick + 10))
        await ReplacementResolver(self).resolve_ticks(0, tick)
        assert not self.store.list_unresolved_tables(tick)
        return tick

    async def restart_store(self):
        await self.store.checkpoint()
        self.store = ShardStore(self.directory, 0, 0)

    def read_values(self, tick, schema=None):
        chunks = self.store.read_rows(omit_replaced_rows(schema or self.schema, tick), 0, tick, ["k", "n"])
        return sorted((int(row["k"]), row["n"]) for rows in chunks for row in rows.to_pylist())


@pytest.mark.parametrize("key_type", ["BIGINT", "TEXT"])
def test_lookups_in_merged_segments(tmp_path, monkeypatch, key_type):
    monkeypatch.setattr(column_filters, "_PAGE_SIZE", 1024)
    shard, random, expected, snapshots = Shard(tmp_path, key_type), np.random.default_rng(3), {}, {}

    async def run_history():
        for step in range(12):
            keys = random.integers(0, 3000 * (step + 1), 5000)
            await shard.append_rows(keys.astype(str) if key_type == "TEXT" else keys, step)
            expected.update(dict.fromkeys(keys.tolist(), step))
            if step % 3 == 0:
                await shard.restart_store()  # With an unresolved tick.
            snapshots[await shard.close_tick()] = sorted(expected.items())
            if step % 2:
                await shard.restart_store()

    asyncio.run(run_history())
    assert all(shard.read_values(tick) == rows for tick, rows in snapshots.items())


def test_unresolved_tick_is_not_read(tmp_path):
    async def run_history():
        await (shard := Shard(tmp_path, "BIGINT")).append_rows([1, 1], 0)
        await shard.apply_commands(CloseTick(10))
        with pytest.raises(DraftmarkError, match="has not resolved"):
            shard.read_values(10)
        for schema in (omit_replaced_rows(shard.schema, 10), derive_replaced_schema(shard.schema)):
            with pytest.raises(DraftmarkError, match="still looking up"):
                await shard.store.wait_resolved(schema, 0, 10, 0)

    asyncio.run(run_history())


def test_deletion_and_drop_purge_the_copies(tmp_path):
    async def run_history():
        shard = Shard(tmp_path, "BIGINT")
        for value in range(2):
            await shard.append_rows([1, 2], value)
            tick = await shard.close_tick()
        schema = replace(shard.schema, deletion_count=1)
        await shard.apply_commands(AddTombstone(schema, 0, tick, RangeCondition("k", ((1, 2),))), PurgeRows("t", 1))
        await shard.restart_store()
        assert shard.read_values(tick, schema) == [(2, 1)]
        assert shard.read_values(tick, derive_replaced_schema(schema)) == [(2, 0)]
        await shard.apply_commands(DropRows("t", None))
        await shard.restart_store()
        assert not list(tmp_path.glob("*.segment"))

    asyncio.run(run_history())


def lose_copies(shard, segment_index, later_commands=()):
    shard.store._checkpoint.segments["t-replaced"][segment_index].file.path.write_bytes(b"damaged")
    remove_damaged_files(shard.directory, 0, shard.directory.with_name("quarantine"), later_commands)
    shard.store = ShardStore(shard.directory, 0, 0)


@pytest.mark.parametrize("segment_index", [0, 1, 2])
def test_lost_copies_are_found_again(tmp_path, monkeypatch, segment_index):
    """The log has an update and its copies after the checkpoint, and a deletion that is not purged."""

    async def run_history():
        shard, snapshots, entries = Shard(tmp_path / "store", "BIGINT"), {}, []
        for value in range(5):
            if value == 4:
                monkeypatch.setattr(shard, "propose", lambda *each: entries.append(each) or Shard.propose(shard, *each))
            await shard.append_rows(np.arange(100 - 10 * value), value)
            snapshots[tick] = shard.read_values(tick := await shard.close_tick())
            if value < 4:
                await shard.store.checkpoint()
        schema = replace(shard.schema, deletion_count=1)
        await shard.apply_commands(AddTombstone(schema, 0, tick, RangeCondition("n", ((3, 4),))))
        expected = shard.read_values(tick, schema)
        lose_copies(shard, segment_index)
        for entry in entries:
            await Shard.propose(shard, *entry)
        assert shard.read_values(await shard.close_tick(), schema) == expected
        assert all(shard.read_values(tick) == rows for tick, rows in snapshots.items())
        copies = shard.read_values(tick, derive_replaced_schema(shard.schema))
        assert len(copies) == len(set(copies)) == 90 + 80 + 70 + 60

    asyncio.run(run_history())


@pytest.mark.parametrize("is_checkpointed", [False, True])
def test_lost_copies_refuse_reads_after_a_purge(tmp_path, is_checkpointed):
    async def run_history():
        shard = Shard(tmp_path / "store", "BIGINT")
        for value in range(2):
            await shard.append_rows([1], value)
            tick = await shard.close_tick()
        shard.schema = replace(shard.schema, deletion_count=1)
        commands = [AddTombstone(shard.schema, 0, tick, RangeCondition("n", ((1, 2),))), PurgeRows("t", 1)]
        await shard.apply_commands(*commands * is_checkpointed)
        await shard.store.checkpoint()
        lose_copies(shard, 0, commands * (not is_checkpointed))
        await shard.apply_commands(*commands)
        with pytest.raises(DraftmarkError, match="restore the table"):
            shard.read_values(tick)

    asyncio.run(run_history())
