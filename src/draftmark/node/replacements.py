"""On a shard's primary: appends copies of the rows that a closed tick has replaced to the log, an entry at a time.

The result depends only on the log, and omits the rows that have a copy already. So any primary can continue it.
"""

import asyncio
import logging
from collections.abc import AsyncGenerator, Collection, Iterator
from contextlib import aclosing

import numpy as np
import pyarrow as pa

from draftmark.arrays.table_sizes import MAX_SLICE_BYTES, combine_column, measure_row_texts, split_by_bytes
from draftmark.catalog.replaced_rows import DELETION_COLUMN, REPLACED_TICK_COLUMN
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.losing_rows import LoserSearch, concatenate_rows, find_deletions
from draftmark.node.replica_host import ReplicaHost
from draftmark.storage.commands import AppendReplacedRows, CloseTick, PurgeRows, encode_entry
from draftmark.storage.disk_space import Reserve
from draftmark.storage.row_blocks import encode_blocks

logger = logging.getLogger(__name__)

_MAX_ENTRY_BYTES = 8 << 20  # Of decoded values.
_MIN_RESERVED_BYTES = 64 << 10  # For the copies of a tick, beyond those that its rows have reserved.
_SPARE_SHARE_COUNT = 16  # Below Reserve.NEW_REPLICA, a tick's other copies get one such share of the space for rows.
_SPACE_POLL_INTERVAL_S = 0.5
_PURGE_TIMEOUT_S = 5.0

_Block = tuple[int, list[memoryview]]  # Its row count and its columns.


class _Resolution:
    """One attempt at one tick of one table."""

    def __init__(self, host: ReplicaHost, shard_id: int, table_id: str) -> None:
        self._host, self._shard_id, self._table_id = host, shard_id, table_id
        self._store, self._primary = host.get_store(shard_id), host.get_primary(shard_id)
        self._search = LoserSearch(self._store, table_id)
        self._earlier_row_count = self._store.keyed_tables[table_id].replaced_row_count
        self._removals = self._get_removals()
        self._reserved_bytes = self._store.get_copy_reservation(table_id, self._search.tick) + _MIN_RESERVED_BYTES

    async def append_copies(self) -> None:
        """Return early if the attempt is outdated, or the disks lack space. See `wait_for_space`."""
        previous: _Block | None = None
        async with aclosing(self.generate_blocks()) as blocks:
            async for block in blocks:
                if previous and not await self._append_block(previous, is_last=False):
                    return
                previous = block
        await self._append_block(previous or (0, []), is_last=True)

    async def wait_for_space(self) -> None:
        """Return once another attempt can make progress. The table is `behind` meanwhile."""
        key, name = (self._shard_id, self._table_id), self._search.schema.name
        try:
            while self._is_current() and not self._has_space():
                self._host.space_waits[key] = (
                    f'the rows that an update of table "{name}" replaced do not fit; add disk space, or remove rows '
                    "with DROP TABLE or TRUNCATE"
                )
                await asyncio.sleep(_SPACE_POLL_INTERVAL_S)
        finally:
            self._host.space_waits.pop(key, None)

    async def generate_blocks(self) -> AsyncGenerator[_Block]:
        async with aclosing(self._search.generate_readers()) as readers:
            async for chunks in readers:
                blocks = map(self._encode_block, self._group_rows(chunks))
                while block := await asyncio.to_thread(next, blocks, None):
                    yield block

    def _get_removals(self) -> tuple[int, bool]:
        state = self._store.get_table_state(self._search.schema)
        return state.purged_count, self._search.tick <= state.dropped_tick

    def _is_current(self) -> bool:
        table = self._store.keyed_tables.get(self._table_id)
        if table is None or table.unresolved_ticks[:1] != (self._search.tick,):
            return False
        if self._host.get_primary(self._shard_id) is not self._primary:  # Another one copies in another order.
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"the primary of shard {self._shard_id} has changed")
        return (table.replaced_row_count, self._get_removals()) == (self._earlier_row_count, self._removals)

    def _has_space(self) -> bool:
        """Many copies stop early, which leaves space for other tables, and for the log that a slower replica needs."""
        disk = self._host.disk
        is_large = -self._reserved_bytes > max(disk.measure_spare_bytes(Reserve.ROWS) // _SPARE_SHARE_COUNT, 0)
        if is_large and not disk.has_space(Reserve.NEW_REPLICA):
            return False
        try:
            self._host.require_row_space(self._shard_id)
        except DraftmarkError as error:
            if error.code is not ErrorCode.OVERLOADED:
                raise
            return False
        return True

    async def _append_block(self, block: _Block, is_last: bool) -> bool:
        row_count, columns = block
        self._reserved_bytes -= sum(map(len, columns))
        is_reserved = not row_count or (self._reserved_bytes >= 0 and self._host.disk.has_space(Reserve.LOG))
        if not self._is_current() or not (is_reserved or self._has_space()):
            return False
        schema, tick = self._search.replaced_schema, self._search.tick
        command = AppendReplacedRows(schema, tick, self._earlier_row_count, row_count, columns, is_last)
        await self._host.propose(self._shard_id, encode_entry([command]))
        self._earlier_row_count += row_count
        return True

    def _group_rows(self, chunks: Iterator[pa.Table]) -> Iterator[pa.Table]:
        """Yield the rows of each entry. Entries shrink as the disk fills, so that none can pass a reserve by much."""
        slices: list[pa.Table | None] = []
        size_bytes, slice_bytes = 0, min(MAX_SLICE_BYTES, _MAX_ENTRY_BYTES)
        for rows in chunks:
            row_bytes = 8 * rows.num_columns + measure_row_texts(list(map(combine_column, rows.columns)), rows.num_rows)
            for start, stop in split_by_bytes(row_bytes, slice_bytes):
                slices.append(concatenate_rows([rows.slice(start, stop - start)]))
                size_bytes += row_bytes[start:stop].sum()
                if size_bytes + slice_bytes > min(_MAX_ENTRY_BYTES, self._host.disk.measure_pending_limit()):
                    yield pa.concat_tables(slices).combine_chunks()
                    slices, size_bytes = [], 0
        if slices:
            yield pa.concat_tables(slices).combine_chunks()

    def _encode_block(self, rows: pa.Table) -> _Block:
        numbers = find_deletions(self._search.pending_tombstones, rows)
        rows = rows.add_column(0, DELETION_COLUMN, pa.array(numbers, mask=numbers == 0))
        rows = rows.add_column(0, REPLACED_TICK_COLUMN, pa.array(np.full(len(numbers), self._search.tick)))
        (columns,) = encode_blocks(rows, np.arange(rows.num_rows, dtype=np.uint32), np.array([0, rows.num_rows]))
        return rows.num_rows, columns


class ReplacementResolver:
    """Each table of each shard has a task, which outlives its callers, or a large tick could never finish."""

    def __init__(self, host: ReplicaHost) -> None:
        self._host = host
        self._tasks: dict[tuple[int, str], asyncio.Task[None]] = {}  # By shard id and table id.

    async def resolve_ticks(
        self, shard_id: int, through_tick: int, timeout_s: float | None = None, late_ids: Collection[str] = ()
    ) -> None:
        """Start the lookups of all closed ticks. Wait up to `timeout_s` for the tables that are not in `late_ids`.

        Only the shard's errors are raised. After another one, its table stays unresolved.
        """
        table_ids = self._host.get_store(shard_id).list_unresolved_tables(through_tick)
        tasks = {table_id: self._start_task(shard_id, table_id) for table_id in table_ids}
        if awaited := [task for table_id, task in tasks.items() if table_id not in late_ids]:
            for task in (await asyncio.wait(awaited, timeout=timeout_s))[0]:
                if isinstance(error := task.exception(), DraftmarkError):
                    raise error

    async def prepare_purge(self, shard_id: int, command: PurgeRows) -> None:
        """Resolve the ticks that the purged deletions cover. A recovered shard may not have, and needs their rows."""
        if command.table_id not in self._host.get_store(shard_id).keyed_tables:
            return
        await self._host.propose(shard_id, encode_entry([CloseTick(0)]))  # A recovered shard gets its tombstones.
        tick = self._host.get_store(shard_id).find_purged_tick(command)
        await self.resolve_ticks(shard_id, tick, _PURGE_TIMEOUT_S)
        if command.table_id in self._host.get_store(shard_id).list_unresolved_tables(tick):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"shard-{shard_id} has not resolved tick {tick} yet")

    def _start_task(self, shard_id: int, table_id: str) -> asyncio.Task[None]:
        if (task := self._tasks.get(key := (shard_id, table_id))) is None:
            task = self._tasks[key] = asyncio.create_task(self._resolve_table(shard_id, table_id))
            task.add_done_callback(lambda done: done.cancelled() or done.exception())
        return task

    async def _resolve_table(self, shard_id: int, table_id: str) -> None:
        try:
            while table_id in (store := self._host.get_store(shard_id)).list_unresolved_tables(store.closed_tick):
                resolution = _Resolution(self._host, shard_id, table_id)
                await resolution.append_copies()
                await resolution.wait_for_space()
        except Exception as error:
            logger.warning("the key lookup of table %s on shard %d will be retried: %r", table_id, shard_id, error)
            raise
        finally:
            del self._tasks[shard_id, table_id]
