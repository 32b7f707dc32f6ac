"""Assigns a generator's rows to simulated shards, keeping only their row indices."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from draftmark.bench.generator import RowGenerator

_BLOCK_ROW_COUNT = 1 << 19
_CHUNK_ROW_COUNT = 1 << 20
_ARRIVAL_BATCH_ROW_COUNT = 1 << 16
_KEY_SAMPLE_ROW_COUNT = 500_000
# A hot key is spread so that it adds at most this share of the mean shard size to any one shard.
_MAX_KEY_LOAD = 0.5


class ShardedRows:
    """The rows `rows` of a generator, placed as its schema says. Memory use is 4 bytes a row."""

    def __init__(self, generator: RowGenerator, rows: range, shard_count: int, pool: ThreadPoolExecutor) -> None:
        self._generator = generator
        self._shard_count = shard_count
        self._key_column = generator.schema.group_columns[0]
        # Small ranges get smaller batches, so that they still reach every shard.
        self._batch_row_count = max(1, min(_ARRIVAL_BATCH_ROW_COUNT, len(rows) // (4 * shard_count)))
        sample = generator.generate_rows(np.array(rows[:: 1 + len(rows) // _KEY_SAMPLE_ROW_COUNT], np.int64))
        key_counts = pc.value_counts(sample[self._key_column].cast(pa.string()))
        self._keys = key_counts.field("values")
        key_loads = key_counts.field("counts").to_numpy() * (shard_count / len(sample))
        self._key_spreads = np.clip(np.ceil(key_loads / _MAX_KEY_LOAD), 1, shard_count).astype(np.int64)
        self._block_starts = rows[::_BLOCK_ROW_COUNT]
        block_ranges = [range(start, min(start + _BLOCK_ROW_COUNT, rows.stop)) for start in self._block_starts]
        self._blocks = list(pool.map(self._partition_block, block_ranges))
        self.row_counts = np.sum([np.diff(offsets) for _, offsets in self._blocks], axis=0)
        # Largest first, which balances a thread pool.
        self.shard_ids = [int(shard_id) for shard_id in np.argsort(-self.row_counts) if self.row_counts[shard_id]]

    def read_shard(self, shard_id: int) -> Iterator[pa.Table]:
        """Generate the rows of one shard, in chunks and in arrival order."""
        row_indices = np.concatenate(
            [
                order[offsets[shard_id] : offsets[shard_id + 1]].astype(np.int64) + start
                for start, (order, offsets) in zip(self._block_starts, self._blocks, strict=True)
            ]
        )
        for start in range(0, len(row_indices), _CHUNK_ROW_COUNT):
            yield self._generator.generate_rows(row_indices[start : start + _CHUNK_ROW_COUNT])

    def _partition_block(self, rows: range) -> tuple[np.ndarray, np.ndarray]:
        """Return the block's row offsets ordered by shard, and where each shard's part starts."""
        row_indices = np.arange(rows.start, rows.stop)
        if self._generator.schema.placement == "arrival":
            slots = row_indices // self._batch_row_count
        else:
            keys = pc.dictionary_encode(self._generator.generate_rows(row_indices)[self._key_column].chunk(0))
            names, codes = keys.dictionary.cast(pa.string()), keys.indices.to_numpy()
            hashes = np.fromiter(map(xxhash.xxh32_intdigest, names.cast(pa.binary()).to_pylist()), np.int64)
            spreads = np.append(self._key_spreads, 1)[pc.index_in(names, self._keys).fill_null(-1).to_numpy()]
            slots = hashes[codes] + row_indices % spreads[codes]
        shard_ids = (slots % self._shard_count).astype(np.uint16)
        offsets = np.append(0, np.cumsum(np.bincount(shard_ids, minlength=self._shard_count)))
        return np.argsort(shard_ids, kind="stable").astype(np.uint32), offsets
