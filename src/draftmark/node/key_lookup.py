"""Narrows the read of a segment to the rows that can have given primary keys."""

import logging
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from weakref import WeakKeyDictionary

import numpy as np
import pyarrow as pa

from draftmark.catalog.schema import PrimaryKey, TableSchema
from draftmark.ingest.primary_keys import hash_keys
from draftmark.storage.column_filters import ColumnFilter, ValueFilter, view_integers
from draftmark.storage.data_files import DamagedFileError, DataFile
from draftmark.storage.key_index import search_key_index, write_key_index
from draftmark.storage.segment_reader import SegmentReader
from draftmark.storage.segments import Segment, apply_filters

logger = logging.getLogger(__name__)


@dataclass
class _IndexState:
    selected_row_count: int = 0  # By all lookups without the index.
    file: DataFile | None = None


_INDEX_STATES: WeakKeyDictionary[DataFile, _IndexState] = WeakKeyDictionary()  # By segment file.


class KeyLookup:
    """A segment gets an index once lookups have selected as many rows as it has, which is the cost of building one."""

    def __init__(
        self, schema: TableSchema, key: PrimaryKey, sort_column: str, rows: pa.Table, ticks: np.ndarray | None = None
    ) -> None:
        """`ticks`, if known, has for each of `rows` the tick of the stored rows to find."""
        self._schema, self._key, self._sort_column, self._rows, self._ticks = schema, key, sort_column, rows, ticks
        self.searched_row_count = 0  # In the segments whose order does not suffice to find a key.

    def create_filters(self, is_selected: np.ndarray | slice = slice(None)) -> list[ColumnFilter]:
        """Return the filter on the column that sorts the segments, unless it is text."""
        name = self._sort_column
        if pa.types.is_dictionary(self._rows[name].type):
            return []
        return [ValueFilter(name, view_integers(self._rows, name)[is_selected])]

    def filter_segment(self, segment: Segment, reader: SegmentReader, filters: Sequence[ColumnFilter]) -> None:
        """`filters` starts with those of `create_filters`."""
        if self._ticks is not None:
            if not (is_stored := self._match_ticks(segment, self._ticks)).any():
                reader.keep_rows(np.empty(0, np.int64))
                return
            narrower = self.create_filters(is_stored)
            filters = [*narrower, *filters[len(narrower) :]]
        for column_filter in filters:
            reader.prune_groups(column_filter)
        state = _INDEX_STATES.setdefault(segment.file, _IndexState())
        if state.file is not None or self._schema.time_column is None:
            self.searched_row_count += reader.count_selected_rows()
        if state.file is not None:
            try:
                if reader.count_selected_rows():
                    reader.keep_rows(search_key_index(state.file, self._select_hashes(segment)))
            except DamagedFileError as error:
                logger.warning("discarding the key index of segment %s: %s", segment.file.path, error)
                state.file = None
        apply_filters(segment, reader, filters)
        if state.file is None:
            state.selected_row_count += reader.count_selected_rows()
            if state.selected_row_count >= segment.row_count:
                self._build_index(segment, reader, state)

    @staticmethod
    def _match_ticks(segment: Segment, ticks: np.ndarray) -> np.ndarray:
        return (segment.first_tick <= ticks) & (ticks <= segment.last_tick)

    def _build_index(self, segment: Segment, reader: SegmentReader, state: _IndexState) -> None:
        chunks = segment.read_chunks(self._schema, self._key.columns)
        row_hashes = np.concatenate([hash_keys(self._key, rows) for rows, _ in chunks])
        if len(hashes := self._select_hashes(segment)):
            reader.keep_rows(np.flatnonzero(ValueFilter("", hashes).match_values(row_hashes)))
        state.selected_row_count = 0
        try:
            state.file = write_key_index(segment.file.path.parent, row_hashes)
        except OSError as error:
            logger.warning("cannot write the key index of segment %s: %s", segment.file.path, error)

    @cached_property
    def _sorted_keys(self) -> tuple[np.ndarray, np.ndarray]:
        """The ascending hashes, and the row index of each."""
        order = np.argsort(hashes := hash_keys(self._key, self._rows))
        return hashes[order], order

    def _select_hashes(self, segment: Segment) -> np.ndarray:
        """Return the ascending hashes of the keys within the segment's ticks or time bounds."""
        hashes, order = self._sorted_keys
        if self._ticks is not None:
            return hashes[self._match_ticks(segment, self._ticks)[order]]
        if self._schema.time_column is None or (bounds := segment.info.time_bounds) is None:
            return hashes
        times = view_integers(self._rows, self._schema.time_column)
        return hashes[((bounds[0] <= times) & (times <= bounds[1]))[order]]
