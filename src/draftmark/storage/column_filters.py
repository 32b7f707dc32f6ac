"""Filters of stored rows by sets of integers that are too large for a predicate."""

from collections.abc import Callable, Iterable
from typing import Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.replaced_rows import SEQUENCE_COLUMN
from draftmark.sql.aggregation import Predicate, RangeCondition
from draftmark.storage.column_buffers import combine_column, view_column

_PAGE_SIZE = 1 << 24  # In sequence numbers. A segment has fewer rows.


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
        self._values = np.sort(values)

    def match_bounds(self, minimums: np.ndarray, maximums: np.ndarray) -> np.ndarray:
        return self._values.searchsorted(maximums, "right") > self._values.searchsorted(minimums)

    def match_values(self, values: np.ndarray) -> np.ndarray:
        is_sorted = (values[1:] >= values[:-1]).all()
        low, high = values[[0, -1]] if is_sorted else (values.min(), values.max())
        listed = self._values[self._values.searchsorted(low) : self._values.searchsorted(high, "right")]
        if not is_sorted:
            return pc.is_in(values, pa.array(listed)).to_numpy(zero_copy_only=False)
        starts, stops = values.searchsorted(listed), values.searchsorted(listed, "right")
        is_first = np.diff(stops, prepend=0) > 0  # A repeated value has the range of the previous one.
        edges = np.column_stack([starts[is_first], stops[is_first]]).ravel()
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
