"""Assigns a generator's rows to simulated shards with the product's router, keeping only their row indices."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import RowGenerator
from draftmark.ingest.hashing import SLOT_COUNT, compute_slots
from draftmark.ingest.routing import Router, RoutingMap, balance_map

_BLOCK_ROW_COUNT = 1 << 19
_CHUNK_ROW_COUNT = 1 << 20
_ARRIVAL_BATCH_ROW_COUNT = 1 << 16
_KEY_SAMPLE_ROW_COUNT = 500_000


class ShardedRows:
    """The rows `rows` of a generator, placed as its schema says. Memory use is 4 bytes a row."""

    def __init__(self, generator: RowGenerator, rows: range, shard_count: int, pool: ThreadPoolExecutor) -> None:
        self.rows = rows
        self._generator = generator
        self._shard_count = shard_count
        # Small ranges get smaller batches, so that they still reach every shard.
        self._batch_row_count = max(1, min(_ARRIVAL_BATCH_ROW_COUNT, len(rows) // (4 * shard_count)))
        self._router = None
        if generator.schema.placement == "key":
            slots = self._compute_slots(np.arange(rows.start, rows.stop, 1 + len(rows) // _KEY_SAMPLE_ROW_COUNT))
            slot_row_counts = np.bincount(slots, minlength=SLOT_COUNT)
            self._router = Router(balance_map(RoutingMap(tuple(range(shard_count))), slot_row_counts))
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

    def _compute_slots(self, row_indices: np.ndarray) -> np.ndarray:
        rows = self._generator.generate_rows(row_indices)
        return compute_slots(rows[self._generator.schema.group_columns[0]].combine_chunks())

    def _partition_block(self, rows: range) -> tuple[np.ndarray, np.ndarray]:
        """Return the block's row offsets ordered by shard, and where each shard's part starts."""
        row_indices = np.arange(rows.start, rows.stop)
        if self._router is None:
            shard_ids = row_indices // self._batch_row_count % self._shard_count
        else:
            shard_ids = self._router.route_rows(self._compute_slots(row_indices), rows.start.to_bytes(8, "little"))
        offsets = np.append(0, np.cumsum(np.bincount(shard_ids, minlength=self._shard_count)))
        return np.argsort(shard_ids.astype(np.uint16), kind="stable").astype(np.uint32), offsets
