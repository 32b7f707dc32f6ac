"""Filters of stored rows by sets of integers that are too large for a predicate."""

from collections.abc import Callable, Iterable
from functools import cached_property
from typing import Protocol

import numpy as np
import pyarrow as pa

from draftmark.catalog.replaced_rows import SEQUENCE_COLUMN
from draftmark.sql.aggregation import Predicate, RangeCondition
from draftmark.storage.column_buffers import combine_column, view_column

_PAGE_SIZE = 1 << 24  # In sequence numbers. A segment has fewer rows.
_SPARE_SLOT_BIT_COUNT = 4  # At most one in 16 other values passes the Bloom filter.
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def view_integers(rows: pa.Table, name: str) -> np.ndarray:
    """`rows` is not empty. The values under NULL are arbitrary."""
    return view_column(combine_column(rows[name])).values


class ColumnFilter(Protocol):
    """A condition on an integer or timestamp column without NULLs."""

    column: str

    def match_bounds(self, minimums: np.ndarray, maximums: np.ndarray) -> np.ndarray | bool:
        """Return the mask of the inclusive ranges that can have a matching value."""
        ...

    def match_values(self, values: np.ndarray) -> np.ndarray: ...


class ValueFilter:
    """Matches the listed values."""

    def __init__(self, column: str, values: np.ndarray) -> None:
        self.column = column
        values = np.sort(values)
        self.values = values[np.append(True, values[1:] != values[:-1])[: len(values)]]  # Ascending and distinct.
        self._slot_bit_count = len(values).bit_length() + _SPARE_SLOT_BIT_COUNT

    def _compute_slots(self, values: np.ndarray) -> np.ndarray:
        slots = values.view(np.uint64) * _MULTIPLIER
        slots >>= np.uint64(64 - self._slot_bit_count)
        return slots.view(np.int64)

    @cached_property
    def _is_slot_used(self) -> np.ndarray:
        """A Bloom filter with one hash. Arrow's `is_in` would build its hash table again for each chunk."""
        is_used = np.zeros(1 << self._slot_bit_count, np.bool_)
        is_used[self._compute_slots(self.values)] = True
        return is_used

    def match_bounds(self, minimums: np.ndarray, maximums: np.ndarray) -> np.ndarray:
        return self.values.searchsorted(maximums, "right") > self.values.searchsorted(minimums)

    def match_values(self, values: np.ndarray) -> np.ndarray:
        if not (values[1:] >= values[:-1]).all():
            is_match = self._is_slot_used.take(self._compute_slots(values))
            candidates = values[indices := np.flatnonzero(is_match)]
            is_match[indices] = self.values.take(self.values.searchsorted(candidates), mode="clip") == candidates
            return is_match
        listed = self.values[self.values.searchsorted(values[0]) : self.values.searchsorted(values[-1], "right")]
        edges = np.column_stack([values.searchsorted(listed), values.searchsorted(listed, "right")]).ravel()
        return (np.arange(len(edges) + 1) % 2 == 1).repeat(np.diff(edges, prepend=0, append=len(values)))


class LiveRowFilter:
    """Matches the rows without a copy in the replaced table. It holds the flags of a few pages at a time."""

    column = SEQUENCE_COLUMN

    def __init__(self, read_copies: Callable[[Predicate], Iterable[pa.Table]]) -> None:
        self._read_copies = read_copies
        self._start = 0
        self._is_replaced = np.zeros(0, np.bool_)

    def match_bounds(self, minimums: np.ndarray, maximums: np.ndarray) -> bool:
        return True

    def match_values(self, values: np.ndarray) -> np.ndarray:
        low, high = int(values.min()), int(values.max())
        if low < self._start or high >= self._start + len(self._is_replaced):
            self._start, stop = low - low % _PAGE_SIZE, high - high % _PAGE_SIZE + _PAGE_SIZE
            self._is_replaced = np.zeros(stop - self._start, np.bool_)
            for rows in self._read_copies(RangeCondition(SEQUENCE_COLUMN, ((self._start, stop),))):
                self._is_replaced[view_integers(rows, SEQUENCE_COLUMN) - self._start] = True
        return ~self._is_replaced.take(values - self._start if self._start else values)
