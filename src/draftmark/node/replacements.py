"""On a shard's primary: finds the rows that a closed tick has replaced, and appends their copies to the log.

The result depends only on the log, and omits the rows that have a copy already. So any primary can continue it.
"""

import asyncio
import logging
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.arrays.table_sizes import combine_column, compact_dictionary, measure_row_texts, split_by_bytes
from draftmark.catalog.replaced_rows import (
    DELETION_COLUMN,
    REPLACED_TICK_COLUMN,
    SEQUENCE_COLUMN,
    TICK_COLUMN,
    derive_replaced_schema,
    get_lookup_column,
)
from draftmark.catalog.schema import TableSchema
from draftmark.ingest.primary_keys import find_losing_rows, find_repeated_keys, hash_keys
from draftmark.node.key_lookup import KeyLookup
from draftmark.node.replica_host import ReplicaHost
from draftmark.storage.column_filters import ColumnFilter, ValueFilter, view_integers
from draftmark.storage.commands import AppendReplacedRows, encode_entry
from draftmark.storage.data_files import is_disk_error
from draftmark.storage.row_blocks import encode_blocks
from draftmark.storage.segments import FilterSegment, apply_filters
from draftmark.storage.shard_store import ShardStore
from draftmark.storage.tombstones import add_tombstone_columns, find_live_rows, widen_schema

logger = logging.getLogger(__name__)

_MAX_ENTRY_BYTES = 8 << 20  # Of decoded values.
_INDEX_COST_RATIO = 4  # Adding a row to the table's key index costs as much as searching it so many times.
_MIN_COSTLY_ROW_COUNT = 1 << 17  # Searching fewer rows costs less than the fixed work of that index in a tick.


def _concatenate_rows(chunks: Iterable[pa.Table]) -> pa.Table | None:
    """A chunk of a few rows can have the dictionaries of a whole segment."""
    tables = [
        pa.table([compact_dictionary(combine_column(each)) for each in rows.columns], rows.column_names)
        for rows in chunks
        if rows.num_rows
    ]
    return pa.concat_tables(tables).combine_chunks() if tables else None


class _Resolution:
    """One tick of one table. Reads are opened on the event loop, and consumed in a thread."""

    def __init__(self, store: ShardStore, table_id: str) -> None:
        self._store = store
        self._table, self._key_index = store.keyed_tables[table_id], store.get_key_index(table_id)
        self._tick = self._table.unresolved_ticks[0]
        self._dropped_tick = max(store.get_dropped_tick(table_id), self._table.retained_tick)
        stored = store.find_stored_schema(table_id) or TableSchema("", (), table_id)  # None if all rows have expired.
        state = store.get_table_state(replace(stored, deletion_count=0))
        applied_count = max(self._table.applied_deletion_count, state.purged_count)
        self._pending_tombstones = [each for each in state.later_tombstones if each.number > applied_count]
        schema = widen_schema(stored, self._pending_tombstones)
        self._key, self._lookup_column = schema.primary_key, get_lookup_column(schema) or ""
        self._replaced_schema = derive_replaced_schema(schema)
        columns = tuple(replace(each, expression=None) for each in schema.columns)
        self._schema = TableSchema(schema.name, columns, table_id, schema.time_column, deletion_count=applied_count)

    async def build_entries(self) -> list[bytes]:
        rows = await self._find_copies() if self._key and self._tick > self._dropped_tick else None
        return await asyncio.to_thread(self._encode_entries, rows)

    async def _find_copies(self) -> pa.Table | None:
        assert self._key is not None
        key, tick = self._key, self._tick
        names = [*key.list_columns(), SEQUENCE_COLUMN, TICK_COLUMN]
        names = add_tombstone_columns(names, self._pending_tombstones)
        if (new_rows := await self._read_rows(self._schema, tick - 1, tick, names)) is None:
            return None

        def join_earlier_rows(chunks: Iterator[pa.Table]) -> pa.Table | None:
            new_keys = ValueFilter("", hash_keys(key, new_rows))
            matches = (rows.filter(new_keys.match_values(hash_keys(key, rows))) for rows in chunks)
            rows = pa.concat_tables(filter(None, [_concatenate_rows(matches), new_rows]))
            return _concatenate_rows([rows.take(find_repeated_keys(hash_keys(key, rows)))])

        if lookup := await self._search_key_index(new_rows):
            versions = await self._look_up_rows(lookup, tick - 1, names, [], join_earlier_rows)
            row_count = lookup.searched_row_count
            if self._schema.time_column is None:
                row_count += self._store.count_unflushed_rows(self._schema.table_id)
            self._key_index.searched_row_count += row_count * (row_count >= _MIN_COSTLY_ROW_COUNT)
        else:
            versions = await asyncio.to_thread(join_earlier_rows, iter(()))
        if versions is None:
            return None
        filters: list[ColumnFilter] = [ValueFilter(SEQUENCE_COLUMN, view_integers(versions, SEQUENCE_COLUMN))]
        after_tick = max(self._dropped_tick, self._store.get_dropped_tick(self._replaced_schema.table_id))
        copies = await self._read_rows(self._replaced_schema, after_tick, tick, [SEQUENCE_COLUMN], filters)
        if (losers := await asyncio.to_thread(self._select_losers, versions, copies)) is None:
            return None
        filters = [ValueFilter(SEQUENCE_COLUMN, view_integers(losers, SEQUENCE_COLUMN))]
        lookup = KeyLookup(self._schema, key, self._lookup_column, losers, view_integers(losers, TICK_COLUMN))
        return await self._look_up_rows(lookup, tick, None, filters)

    async def _search_key_index(self, new_rows: pa.Table) -> KeyLookup | None:
        """Return the lookup of the earlier rows with those keys, or None if there is none.

        The table gets an index once lookups have searched its rows often enough to pay for one.
        """
        key = self._key
        assert key is not None
        index, create_lookup = self._key_index, partial(KeyLookup, self._schema, key, self._lookup_column)
        if not index.through_tick and index.searched_row_count <= _INDEX_COST_RATIO * self._table.next_sequence:
            return create_lookup(new_rows)
        after_tick = max(index.through_tick, self._dropped_tick)
        unindexed = self._store.read_rows(self._schema, after_tick, self._tick - 1, [*key.columns, TICK_COLUMN])

        def search_and_add_keys() -> KeyLookup | None:
            for rows in unindexed:
                index.add_keys(hash_keys(key, rows), view_integers(rows, TICK_COLUMN), self._dropped_tick)
            indices, ticks = index.find_keys(hashes := hash_keys(key, new_rows))
            if index.through_tick < self._tick:
                index.add_keys(hashes, view_integers(new_rows, TICK_COLUMN), self._dropped_tick)
                index.through_tick = self._tick
            return create_lookup(new_rows.take(indices), ticks) if len(indices) else None

        try:
            return await asyncio.to_thread(search_and_add_keys)
        except BaseException as error:
            index.clear_keys()
            if not is_disk_error(error):
                raise
            logger.warning("discarding the key index of table %s: %s", self._schema.name, error)
            return create_lookup(new_rows)

    async def _look_up_rows(
        self,
        lookup: KeyLookup,
        through_tick: int,
        names: Sequence[str] | None,
        filters: Sequence[ColumnFilter],
        collect: Callable[[Iterator[pa.Table]], pa.Table | None] = _concatenate_rows,
    ) -> pa.Table | None:
        filters = [*await asyncio.to_thread(lookup.create_filters), *filters]
        arguments = self._schema, self._dropped_tick, through_tick, names, filters
        return await self._read_rows(*arguments, lookup.filter_segment, collect)

    async def _read_rows(
        self,
        schema: TableSchema,
        after_tick: int,
        through_tick: int,
        names: Sequence[str] | None,
        filters: Sequence[ColumnFilter] = (),
        filter_segment: FilterSegment = apply_filters,
        collect: Callable[[Iterator[pa.Table]], pa.Table | None] = _concatenate_rows,
    ) -> pa.Table | None:
        arguments = schema, after_tick, through_tick, names
        chunks = self._store.read_rows(*arguments, column_filters=filters, filter_segment=filter_segment)
        return await asyncio.to_thread(collect, chunks)

    def _select_losers(self, versions: pa.Table, copies: pa.Table | None) -> pa.Table | None:
        """A deleted row loses to any version, and needs a copy while a view may still have it."""
        assert self._key is not None
        if copies is not None:
            has_copy = ValueFilter("", view_integers(copies, SEQUENCE_COLUMN)).match_values
            versions = versions.filter(~has_copy(view_integers(versions, SEQUENCE_COLUMN)))
        if not versions.num_rows:
            return None
        sequences, is_live = view_integers(versions, SEQUENCE_COLUMN), self._find_deletions(versions) == 0
        return _concatenate_rows([versions.take(find_losing_rows(self._key, versions, sequences, is_live))])

    def _find_deletions(self, rows: pa.Table) -> np.ndarray:
        """Return the number of the first pending tombstone that matches each row, or 0."""
        numbers = np.zeros(rows.num_rows, np.int64)
        for tombstone in reversed(self._pending_tombstones):
            numbers[~find_live_rows([tombstone], rows, view_integers(rows, TICK_COLUMN))] = tombstone.number
        return numbers

    def _encode_entries(self, rows: pa.Table | None) -> list[bytes]:
        create_command = partial(AppendReplacedRows, self._replaced_schema, self._tick)
        earlier_count = self._table.replaced_row_count
        if rows is None:
            return [encode_entry([create_command(earlier_count, 0, [], True)])]
        numbers = self._find_deletions(rows)
        rows = rows.add_column(0, DELETION_COLUMN, pa.array(numbers, mask=numbers == 0))
        rows = rows.add_column(0, REPLACED_TICK_COLUMN, pa.array(np.full(len(numbers), self._tick)))
        row_bytes = 8 * rows.num_columns + measure_row_texts(list(map(combine_column, rows.columns)), rows.num_rows)
        ranges = split_by_bytes(row_bytes, _MAX_ENTRY_BYTES)
        bounds = np.array([0, *(stop for _, stop in ranges)])
        blocks = encode_blocks(rows, np.arange(rows.num_rows, dtype=np.uint32), bounds)
        return [
            encode_entry([create_command(earlier_count + start, stop - start, columns, stop == rows.num_rows)])
            for (start, stop), columns in zip(ranges, blocks, strict=True)
        ]


class ReplacementResolver:
    """Each table of each shard has a task, which outlives its callers, or a large tick could never finish."""

    def __init__(self, host: ReplicaHost) -> None:
        self._host = host
        self._tasks: dict[tuple[int, str], asyncio.Task[None]] = {}  # By shard id and table id.

    async def resolve_ticks(
        self, shard_id: int, through_tick: int, timeout_s: float | None = None, late_ids: Collection[str] = ()
    ) -> None:
        """Start the lookups of all closed ticks. Wait up to `timeout_s` for the tables that are not in `late_ids`."""
        table_ids = self._host.get_store(shard_id).list_unresolved_tables(through_tick)
        tasks = {table_id: self._start_task(shard_id, table_id) for table_id in table_ids}
        if awaited := [task for table_id, task in tasks.items() if table_id not in late_ids]:
            for task in (await asyncio.wait(awaited, timeout=timeout_s))[0]:
                task.result()

    def _start_task(self, shard_id: int, table_id: str) -> asyncio.Task[None]:
        if (task := self._tasks.get(key := (shard_id, table_id))) is None:
            task = self._tasks[key] = asyncio.create_task(self._resolve_table(shard_id, table_id))
            task.add_done_callback(lambda done: done.cancelled() or done.exception())
        return task

    async def _resolve_table(self, shard_id: int, table_id: str) -> None:
        try:
            while table_id in (store := self._host.get_store(shard_id)).list_unresolved_tables(store.closed_tick):
                await self._append_copies(shard_id, _Resolution(store, table_id))
        except Exception as error:
            logger.warning("the key lookup of table %s on shard %d will be retried: %r", table_id, shard_id, error)
            raise
        finally:
            del self._tasks[shard_id, table_id]

    async def _append_copies(self, shard_id: int, resolution: _Resolution) -> None:
        for entry in await resolution.build_entries():
            await self._host.propose(shard_id, entry)
