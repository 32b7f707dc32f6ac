"""The index of all keys of a table on a shard."""

import asyncio
import errno

import numpy as np
import pytest

from draftmark.node import losing_rows
from draftmark.storage import shard_store, table_key_index
from draftmark.storage.data_files import DataFile
from draftmark.storage.table_key_index import TableKeyIndex
from tests.keys.test_key_index import DEFINITIONS, IndexedShard
from tests.keys.test_storage import Shard


@pytest.fixture(autouse=True)
def use_small_limits(monkeypatch):
    monkeypatch.setattr(table_key_index, "_MAX_NODE_ENTRY_COUNT", 4096)
    monkeypatch.setattr(shard_store, "RECENT_ROWS_US", 0)
    monkeypatch.setattr(losing_rows, "_MIN_COSTLY_ROW_COUNT", 1)
    monkeypatch.setattr(losing_rows, "_INDEX_COST_RATIO", 0)


def test_search_finds_every_tick_of_a_hash(tmp_path):
    index, random, stored = TableKeyIndex(tmp_path), np.random.default_rng(1), {}
    values = np.concatenate([[-(2**63), 2**63 - 1], np.arange(20_000), random.integers(-(2**63), 2**63 - 1, 20_000)])
    for tick in range(1, 40):
        hashes = random.choice(values, random.choice([1, 300, 5000]))
        hashes = np.append(hashes, [7] * 300)  # Its entries exceed a node.
        searched = np.append(random.choice(values, random.choice([1, 2000])), [7, 7, *values[:2]])
        expected = [(position, each) for position, key in enumerate(searched.tolist()) for each in stored.get(key, ())]
        assert sorted(zip(*index.find_keys(searched), strict=True)) == expected
        index.add_keys(hashes, np.full(len(hashes), tick), 0)
        for key in hashes.tolist():
            stored.setdefault(key, []).append(tick)


def test_expired_keys_leave_the_disk(tmp_path):
    index = TableKeyIndex(tmp_path)
    for tick in range(1, 200):
        index.add_keys(np.arange(1000) + 1000 * tick, np.full(1000, tick), tick - 10)
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 18 * 30_000
    assert index.find_keys(np.array([190_000, 199_999]))[1].tolist() in ([190, 199], [199, 190])


@pytest.mark.parametrize("definition", DEFINITIONS)
@pytest.mark.parametrize("fault", ["restart", "damage", "full_disk"])
def test_history_matches_reference(tmp_path, monkeypatch, definition, fault):
    def raise_disk_full(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run_history():
        shard, random = IndexedShard(tmp_path, definition), np.random.default_rng(5)
        for step in range(14):
            with monkeypatch.context() as patch:
                if step == 7:
                    paths = list(tmp_path.glob("*.hashes"))
                    assert paths
                    if fault == "restart":
                        await shard.restart_store()
                    elif fault == "full_disk":
                        patch.setattr(table_key_index, "write_data_file", raise_disk_full)
                    for path in paths if fault == "damage" else ():
                        path.write_bytes(bytes(600) + path.read_bytes()[600:])
                await shard.write_keys(random.integers(0, 20_000, 5000 if step % 2 else 2), step)
            shard.check_rows()
            if step % 3:
                await shard.store.checkpoint()
        assert shard.store.get_key_index("t").through_tick == shard.store.closed_tick - 9  # Of the last rows.

    asyncio.run(run_history())


def test_unordered_new_keys_read_no_segment(tmp_path, monkeypatch):
    async def run_history():
        shard, batches = Shard(tmp_path, "BIGINT"), np.random.default_rng(2).permutation(50_000).reshape(10, -1)
        for step, keys in enumerate(batches):
            await shard.append_rows(keys, 0)
            with monkeypatch.context() as patch:
                if step > 2:
                    patch.setattr(DataFile, "read_pages", lambda file, *_: pytest.fail(f"read {file.path}"))
                await shard.close_tick()
            await shard.store.checkpoint()
        await shard.append_rows(np.arange(0, 50_000, 7), 1)
        assert shard.read_values(await shard.close_tick()) == [(key, int(key % 7 == 0)) for key in range(50_000)]

    asyncio.run(run_history())
