"""Lookups through the key indexes of segments."""

import asyncio
import errno
import gc

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from draftmark.node import key_lookup
from draftmark.sql.aggregation import RangeCondition
from draftmark.sql.parsing.parser import parse_statement
from draftmark.storage.commands import AddTombstone, AppendRows, DropRows, Piece, PurgeRows
from draftmark.storage.data_files import DataFile
from draftmark.storage.key_index import search_key_index, write_key_index
from draftmark.storage.row_blocks import encode_blocks
from tests.keys.test_storage import Shard

DEFINITIONS = {
    "text": "(t TIMESTAMP, k TEXT, n INT, PRIMARY KEY (k))",
    "repeated_first_column": "(t TIMESTAMP, k TEXT, n INT, PRIMARY KEY (t, k))",
    "repeated_time": "(t TIMESTAMP, k TEXT, n INT, PRIMARY KEY (t, k)) WITH (time_column = 't')",
}


class IndexedShard(Shard):
    def __init__(self, directory, definition="text"):
        super().__init__(directory, "TEXT")
        self.schema = replace(parse_statement(f"CREATE TABLE t {DEFINITIONS[definition]}").schema, table_id="t")
        self.expected = {}

    async def write_keys(self, keys, value):
        times = np.datetime64("2027-01-05", "us") + keys % 3 * 86_400_000_000
        rows = pa.table({"t": times, "k": keys.astype(str), "n": [value] * len(keys)})
        rows = self.schema.convert_public_rows(convert_table(self.schema.to_public(), rows, Notation()))
        (columns,) = encode_blocks(rows, np.arange(len(keys), dtype=np.uint32), np.array([0, len(keys)]))
        piece = Piece(str(self.store.applied_index).encode(), self.store.closed_tick, len(keys))
        await self.apply_commands(AppendRows(self.schema, [piece], columns))
        self.expected.update(dict.fromkeys(keys.tolist(), value))
        await self.close_tick()

    async def create_indexed_segment(self):
        await self.write_keys(np.arange(20_000), 0)
        await self.restart_store()
        await self.write_keys(np.arange(0, 20_000, 997), 1)

    def check_rows(self):
        assert self.read_values(self.store.closed_tick) == sorted(self.expected.items())

    def list_index_paths(self):
        return list(self.directory.glob("*.keys"))


@pytest.mark.parametrize("row_count", [1, 512, 513, 5000])
def test_search_finds_every_row_of_a_hash(tmp_path, row_count):
    random = np.random.default_rng(row_count)
    values = np.append(random.integers(-(2**63), 2**63 - 1, 300), [-(2**63), 2**63 - 1])
    row_hashes = values[np.minimum(random.zipf(1.3, row_count), len(values)) - 1]  # Some span several pages.
    file = write_key_index(tmp_path, row_hashes)
    for hashes in (values[:0], values[:1], values[-2:], values, np.repeat(values[::7], 2), values ^ 1):
        actual = np.sort(search_key_index(file, np.sort(hashes)))
        assert actual.tolist() == np.flatnonzero(np.isin(row_hashes, hashes)).tolist()


@pytest.mark.parametrize("definition", DEFINITIONS)
def test_history_matches_reference(tmp_path, definition):
    async def run_history():
        shard, random, index_counts = IndexedShard(tmp_path, definition), np.random.default_rng(5), []
        for step in range(16):
            await shard.write_keys(random.integers(0, 40_000, 9000 if step % 2 else 2), step)
            shard.check_rows()
            index_counts.append(len(shard.list_index_paths()))
            await (shard.restart_store() if step % 7 == 1 else shard.store.checkpoint())
        assert max(index_counts) > 1
        await shard.apply_commands(DropRows("t", None))
        await shard.store.checkpoint()
        return shard

    shard = asyncio.run(run_history())
    shard.store = None
    gc.collect()
    assert not shard.list_index_paths()


@pytest.mark.parametrize("definition", DEFINITIONS)
def test_new_keys_read_no_segment_rows(tmp_path, monkeypatch, definition):
    async def run_history():
        await (shard := IndexedShard(tmp_path, definition)).create_indexed_segment()
        read_paths, read_pages = [], DataFile.read_pages

        def record_and_read_pages(file, *arguments):
            read_paths.append(file.path)
            return read_pages(file, *arguments)

        monkeypatch.setattr(DataFile, "read_pages", record_and_read_pages)
        await shard.write_keys(np.arange(20_000, 200_000, 997), 2)
        assert not read_paths
        shard.check_rows()

    asyncio.run(run_history())


@pytest.mark.parametrize("damage", ["missing", "truncated", "body", "footer"])
def test_damaged_index_is_rebuilt(tmp_path, damage):
    async def run_history():
        await (shard := IndexedShard(tmp_path)).create_indexed_segment()
        (path,) = shard.list_index_paths()
        data = path.read_bytes()
        if damage == "missing":
            path.unlink()
        else:
            contents = {"truncated": data[:-1], "body": bytes(600) + data[600:], "footer": data[:-48] + bytes(48)}
            path.write_bytes(contents[damage])
        await shard.write_keys(np.arange(0, 20_000, 3), 2)
        shard.check_rows()
        assert shard.store.damage is None
        assert [each.read_bytes() for each in shard.list_index_paths() if each != path] == [data]

    asyncio.run(run_history())


def test_lookup_succeeds_on_a_full_disk(tmp_path, monkeypatch):
    def raise_disk_full(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run_history():
        await (shard := IndexedShard(tmp_path)).create_indexed_segment()
        shard.check_rows()
        assert not shard.list_index_paths()

    monkeypatch.setattr(key_lookup, "write_key_index", raise_disk_full)
    asyncio.run(run_history())


def test_purged_segment_gets_another_index(tmp_path):
    async def run_history():
        await (shard := IndexedShard(tmp_path)).write_keys(np.arange(5000), 9)
        await shard.write_keys(np.arange(5000, 20_000), 0)
        await shard.restart_store()
        await shard.write_keys(np.arange(4000, 20_000, 97), 1)
        (old_path,) = shard.list_index_paths()
        shard.schema = replace(shard.schema, deletion_count=1)
        tombstone = AddTombstone(shard.schema, 0, shard.store.closed_tick, RangeCondition("n", ((9, 10),)))
        await shard.apply_commands(tombstone, PurgeRows("t", 1))
        shard.expected = {key: value for key, value in shard.expected.items() if value != 9}
        await shard.write_keys(np.arange(0, 20_000, 89), 2)
        shard.check_rows()
        await shard.store.checkpoint()  # It changes the row indices.
        await shard.write_keys(np.arange(0, 20_000, 83), 3)
        shard.check_rows()
        assert set(shard.list_index_paths()) - {old_path}

    asyncio.run(run_history())
