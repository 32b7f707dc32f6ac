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

    def __init__(self, schema: TableSchema, key: PrimaryKey, rows: pa.Table) -> None:
        self._schema, self._key, self._rows = schema, key, rows

    def filter_segment(self, segment: Segment, reader: SegmentReader, filters: Sequence[ColumnFilter]) -> None:
        state = _INDEX_STATES.setdefault(segment.file, _IndexState())
        if state.file is not None:
            for column_filter in filters:
                reader.prune_groups(column_filter)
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
        """Return the ascending hashes of the keys within the segment's time bounds."""
        hashes, order = self._sorted_keys
        if self._schema.time_column is None or (bounds := segment.info.time_bounds) is None:
            return hashes
        times = view_integers(self._rows, self._schema.time_column)
        return hashes[((bounds[0] <= times) & (times <= bounds[1]))[order]]
