"""Finds the rows that a closed tick has replaced, and that have no copy yet. Memory follows neither them nor the table.

Once a tick is resolved, at most one version of each key has no copy. So the search for a key ends at that version.
"""

import asyncio
import logging
import math
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.arrays.table_sizes import combine_column, compact_dictionary, measure_table
from draftmark.catalog.replaced_rows import SEQUENCE_COLUMN, TICK_COLUMN, derive_replaced_schema, get_lookup_column
from draftmark.catalog.schema import PrimaryKey, TableSchema
from draftmark.ingest.primary_keys import find_losing_rows, find_repeated_keys, group_keys, hash_keys
from draftmark.node.key_lookup import KeyLookup
from draftmark.storage.column_filters import ColumnFilter, ValueFilter, view_integers
from draftmark.storage.commands import AddTombstone
from draftmark.storage.data_files import is_disk_error
from draftmark.storage.shard_store import ShardStore
from draftmark.storage.table_key_index import TooManyMatchesError
from draftmark.storage.tombstones import add_tombstone_columns, find_live_rows, widen_schema

logger = logging.getLogger(__name__)

_INDEX_COST_RATIO = 4  # Adding a row to the table's key index costs as much as searching it so many times.
_MIN_COSTLY_ROW_COUNT = 1 << 17  # Searching fewer rows costs less than the fixed work of that index in a tick.
_MAX_NEW_KEY_BYTES = 128 << 20  # The keys of a larger tick are partitioned by their hashes.
_MAX_PARTITION_COUNT = 1 << 10  # The rows of one key cannot be partitioned.
_MAX_VERSIONS_PER_KEY = 3  # On average, in one read of earlier rows. Beyond it, its ticks are read newest first.
_MIN_VERSION_BYTES = 8 << 20  # Such a read may have this many more.
_IS_LIVE_COLUMN = "$is_live"
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def concatenate_rows(chunks: Iterable[pa.Table], max_bytes: float = math.inf) -> pa.Table | None:
    """Raise TooManyMatchesError past `max_bytes`. A chunk of a few rows can have the dictionaries of a segment."""
    tables = []
    for rows in filter(None, chunks):
        tables.append(pa.table([compact_dictionary(combine_column(each)) for each in rows.columns], rows.column_names))
        if (max_bytes := max_bytes - tables[-1].nbytes) < 0:
            raise TooManyMatchesError
    return pa.concat_tables(tables).combine_chunks() if tables else None


def find_deletions(tombstones: Sequence[AddTombstone], rows: pa.Table) -> np.ndarray:
    """Return the number of the first of `tombstones` that matches each row, or 0."""
    numbers = np.zeros(rows.num_rows, np.int64)
    for tombstone in reversed(tombstones):
        numbers[~find_live_rows([tombstone], rows, view_integers(rows, TICK_COLUMN))] = tombstone.number
    return numbers


def _split_ticks(tick_counts: Sequence[tuple[int, int]], row_count: int) -> list[int]:
    """Return the ascending `after_tick` of ranges with at most about `row_count` rows for the newest, then doubling."""
    after_ticks, range_row_count = list[int](), 0
    for index in range(len(tick_counts) - 1, 0, -1):
        range_row_count += tick_counts[index][1]
        if range_row_count + tick_counts[index - 1][1] > row_count or (index == 1 and not after_ticks):
            after_ticks.append(tick_counts[index][0] - 1)
            row_count, range_row_count = 2 * row_count, 0
    return after_ticks[::-1]


class LoserSearch:
    """For a table's first unresolved tick. Reads are opened on the event loop, and consumed in a thread."""

    def __init__(self, store: ShardStore, table_id: str) -> None:
        self._store = store
        self._table, self._key_index = store.keyed_tables[table_id], store.get_key_index(table_id)
        self.tick = self._table.unresolved_ticks[0]
        self._dropped_tick = max(store.get_dropped_tick(table_id), self._table.retained_tick)
        stored = store.find_stored_schema(table_id) or TableSchema("", (), table_id)  # None if all rows have expired.
        state = store.get_table_state(replace(stored, deletion_count=0))
        # A recovered shard can get a deletion before it resolves a tick whose rows that deletion saw.
        later_numbers = [each.number for each in state.later_tombstones if each.through_tick >= self.tick]
        applied_count = min([self._table.applied_deletion_count, *(number - 1 for number in later_numbers)])
        applied_count = max(applied_count, state.purged_count)
        self.pending_tombstones = [each for each in state.later_tombstones if each.number > applied_count]
        self._earlier_tombstones = [each for each in self.pending_tombstones if each.through_tick < self.tick]
        schema = widen_schema(stored, self.pending_tombstones)
        self._key, self._lookup_column = schema.primary_key or PrimaryKey(()), get_lookup_column(schema) or ""
        self.replaced_schema = derive_replaced_schema(schema)
        columns = tuple(replace(each, expression=None) for each in schema.columns)
        self.schema = TableSchema(schema.name, columns, table_id, schema.time_column, deletion_count=applied_count)
        self._names = list(dict.fromkeys([*self._key.list_columns(), SEQUENCE_COLUMN, TICK_COLUMN]))
        self._read_names = add_tombstone_columns(self._names, self._earlier_tombstones)
        # The table gets an index once lookups have searched its rows often enough to pay for one.
        is_costly = self._key_index.searched_row_count > _INDEX_COST_RATIO * self._table.next_sequence
        self._has_index = is_costly or self._key_index.through_tick > 0

    async def generate_readers(self) -> AsyncGenerator[Iterator[pa.Table]]:
        """Yield iterators over chunks of the losing rows, with all columns."""
        if not self._key.columns or self.tick <= self._dropped_tick:
            return
        partitions = [(0, 1)]  # The remainder and the modulus of their hashes.
        while partitions:
            remainder, modulus = partitions.pop()
            try:
                new_rows = await self._read_new_rows(remainder, modulus)
            except TooManyMatchesError:
                partitions += [(remainder, 2 * modulus), (remainder + modulus, 2 * modulus)]
                continue
            if new_rows is None:
                continue
            earlier_rows = await self._find_earlier_rows(new_rows)
            if self._has_index and self._key_index.through_tick < self.tick:
                await self._use_key_index(partial(self._add_keys, [new_rows], self.tick - bool(partitions)))
            if losers := await self._select_losers(new_rows, earlier_rows):
                lookup = self._create_lookup(losers, view_integers(losers, TICK_COLUMN))
                filters = [ValueFilter(SEQUENCE_COLUMN, view_integers(losers, SEQUENCE_COLUMN))]
                yield await self._look_up_rows(lookup, self._dropped_tick, self.tick, None, filters)

    def _create_lookup(self, rows: pa.Table, ticks: np.ndarray | None = None) -> KeyLookup:
        return KeyLookup(self.schema, self._key, self._lookup_column, rows, ticks)

    def _narrow_rows(self, rows: pa.Table) -> pa.Table:
        """Replace the columns of the tombstones, which can be long, with their result."""
        if not self._earlier_tombstones or not rows.num_rows:
            return rows
        is_live = find_deletions(self._earlier_tombstones, rows) == 0
        return rows.select(self._names).append_column(_IS_LIVE_COLUMN, pa.array(is_live))

    async def _read_new_rows(self, remainder: int, modulus: int) -> pa.Table | None:
        def select_partition(rows: pa.Table) -> pa.Table:
            numbers = hash_keys(self._key, rows).view(np.uint64) * _MULTIPLIER >> np.uint64(48)
            return rows.filter(numbers % np.uint64(modulus) == remainder)

        chunks = self._store.read_rows(self.schema, self.tick - 1, self.tick, self._read_names)
        chunks = map(self._narrow_rows, map(select_partition, chunks) if modulus > 1 else chunks)
        max_bytes = _MAX_NEW_KEY_BYTES if modulus < _MAX_PARTITION_COUNT else math.inf
        return await asyncio.to_thread(concatenate_rows, chunks, max_bytes)

    async def _find_earlier_rows(self, new_rows: pa.Table) -> list[pa.Table]:
        """Return the rows of earlier ticks that have no copy, and the hash of one of `new_rows`."""
        if self._has_index and self._key_index.through_tick < self.tick - 1:
            after_tick, names = max(self._key_index.through_tick, self._dropped_tick), [*self._key.columns, TICK_COLUMN]
            if self._store.may_have_rows(self.schema.table_id, after_tick, self.tick - 1):
                unindexed = self._store.read_rows(self.schema, after_tick, self.tick - 1, names)
                await self._use_key_index(partial(self._add_keys, unindexed, self.tick - 1))
        max_bytes: float = _MAX_VERSIONS_PER_KEY * measure_table(new_rows) + _MIN_VERSION_BYTES
        ranges, found, key_count = [(self._dropped_tick, self.tick - 1, max_bytes)], [], new_rows.num_rows
        while ranges and new_rows.num_rows:
            after_tick, through_tick, limit_bytes = ranges.pop()
            try:
                versions = await self._read_versions(new_rows, after_tick, through_tick, limit_bytes)
            except TooManyMatchesError:
                ticks = _split_ticks(
                    self._store.list_tick_counts(self.schema.table_id, after_tick, through_tick), key_count
                )
                bounds = zip([after_tick, *ticks], [*ticks, through_tick], strict=True)
                ranges += [(*each, max_bytes if ticks else math.inf) for each in bounds]
                continue
            if versions and (versions := await self._omit_copied_rows(versions, after_tick)):
                found.append(versions)
                new_rows = await asyncio.to_thread(self._omit_keys, new_rows, versions) if ranges else new_rows
        return found

    def _omit_keys(self, rows: pa.Table, omitted_rows: pa.Table) -> pa.Table:
        groups = group_keys(self._key, pa.concat_tables([rows, omitted_rows]))
        return rows.filter(~np.isin(groups[: rows.num_rows], groups[rows.num_rows :], kind="table"))

    async def _read_versions(
        self, new_rows: pa.Table, after_tick: int, through_tick: int, max_bytes: float
    ) -> pa.Table | None:
        """Return the rows in (after_tick, through_tick] that have the hash of one of `new_rows`."""
        lookup: KeyLookup | None = self._create_lookup(new_rows)

        def search_key_index() -> None:
            nonlocal lookup
            hashes, max_count = hash_keys(self._key, new_rows), max_bytes / (8 * len(self._names))
            rows = new_rows
            if len(find_repeated_keys(hashes)):  # Each repetition would be paired with each earlier version.
                rows = new_rows.take(np.unique(group_keys(self._key, new_rows), return_index=True)[1])
                hashes = hash_keys(self._key, rows)
            indices, ticks = self._key_index.find_keys(hashes, after_tick, through_tick, max_count)
            lookup = self._create_lookup(rows.take(indices), ticks) if len(indices) else None

        def collect_matches(chunks: Iterator[pa.Table]) -> pa.Table | None:
            new_keys = ValueFilter("", hash_keys(self._key, new_rows))
            matches = (rows.filter(new_keys.match_values(hash_keys(self._key, rows))) for rows in chunks)
            return concatenate_rows(map(self._narrow_rows, matches), max_bytes)

        if self._has_index:
            await self._use_key_index(search_key_index)
        if lookup is None:
            return None
        chunks = await self._look_up_rows(lookup, after_tick, through_tick, self._read_names, [])
        try:
            return await asyncio.to_thread(collect_matches, chunks)
        finally:
            row_count = lookup.searched_row_count
            if self.schema.time_column is None:
                row_count += self._store.count_unflushed_rows(self.schema.table_id)
            self._key_index.searched_row_count += row_count * (row_count >= _MIN_COSTLY_ROW_COUNT)

    def _add_keys(self, chunks: Iterable[pa.Table], through_tick: int) -> None:
        for rows in chunks:
            self._key_index.add_keys(hash_keys(self._key, rows), view_integers(rows, TICK_COLUMN), self._dropped_tick)
        self._key_index.through_tick = through_tick

    async def _use_key_index(self, function: Callable[[], None]) -> None:
        """Run `function` in a thread. After a disk error, the search continues without the index."""
        try:
            await asyncio.to_thread(function)
        except TooManyMatchesError:
            raise
        except BaseException as error:
            self._key_index.clear_keys()
            self._has_index = False
            if not is_disk_error(error):
                raise
            logger.warning("discarding the key index of table %s: %s", self.schema.name, error)

    async def _look_up_rows(
        self,
        lookup: KeyLookup,
        after_tick: int,
        through_tick: int,
        names: Sequence[str] | None,
        filters: Sequence[ColumnFilter],
    ) -> Iterator[pa.Table]:
        filters = [*await asyncio.to_thread(lookup.create_filters), *filters]
        arguments = self.schema, after_tick, through_tick, names
        return self._store.read_rows(*arguments, column_filters=filters, filter_segment=lookup.filter_segment)

    async def _omit_copied_rows(self, rows: pa.Table, after_tick: int) -> pa.Table:
        """`rows` are after `after_tick`. A deferred drop of copies concerns only the models."""
        after_tick = max(after_tick, self._store.get_unreadable_tick(self.replaced_schema.table_id))
        if not self._store.may_have_rows(self.replaced_schema.table_id, after_tick, self.tick):
            return rows
        sequences = view_integers(rows, SEQUENCE_COLUMN)
        filters = [await asyncio.to_thread(ValueFilter, SEQUENCE_COLUMN, sequences)]
        arguments = self.replaced_schema, after_tick, self.tick, [SEQUENCE_COLUMN]
        chunks = self._store.read_rows(*arguments, column_filters=filters)

        def filter_rows() -> pa.Table:
            if (copies := concatenate_rows(chunks)) is None:
                return rows
            return rows.filter(~ValueFilter("", view_integers(copies, SEQUENCE_COLUMN)).match_values(sequences))

        return await asyncio.to_thread(filter_rows)

    async def _select_losers(self, new_rows: pa.Table, earlier_rows: list[pa.Table]) -> pa.Table | None:
        """A deleted row loses to any version, and needs a copy while a view may still have it."""

        def select_losers(new_rows: pa.Table) -> pa.Table | None:
            rows = pa.concat_tables([*earlier_rows, new_rows]).combine_chunks()
            if not rows.num_rows or not (rows := rows.take(find_repeated_keys(hash_keys(self._key, rows)))):
                return None
            is_live = rows[_IS_LIVE_COLUMN].to_numpy() if self._earlier_tombstones else None
            indices = find_losing_rows(self._key, rows, view_integers(rows, SEQUENCE_COLUMN), is_live)
            return concatenate_rows([rows.take(indices)])

        return await asyncio.to_thread(select_losers, await self._omit_copied_rows(new_rows, self.tick - 1))
