"""The summary of the time column. Its bins are the ranges that have rows, so that stray times stretch none of them."""

import numpy as np
import pyarrow as pa

from draftmark.model.synopsis.parts import ColumnSummary
from draftmark.sql.time_zones import DAY_US

_MIN_RANGE_LIMIT, _MAX_RANGE_LIMIT = 16, 255
_ROWS_PER_RANGE = 1024  # Each further range needs so many rows, which pay for its bytes.


class TimeRangeBuilder:
    """Has sorted ranges that are over a day apart. The result does not depend on the order of additions."""

    def __init__(self) -> None:
        self._row_counts = self._minimums = self._maximums = np.zeros(0, np.int64)

    def add_times(self, times: np.ndarray) -> None:
        """`times` must not be empty."""
        first, last = times.min(keepdims=True), times.max(keepdims=True)
        if last.item() - first.item() <= DAY_US:
            return self._add_ranges(np.array([len(times)]), first, last)
        indices = pa.array(times // DAY_US).dictionary_encode().indices.to_numpy().astype(np.int64)
        row_counts = np.bincount(indices)
        minimums, maximums = last.repeat(len(row_counts)), first.repeat(len(row_counts))
        np.minimum.at(minimums, indices, times)
        np.maximum.at(maximums, indices, times)
        self._add_ranges(row_counts, minimums, maximums)

    def add_summary(self, summary: ColumnSummary) -> None:
        """Negative row counts are those of deleted rows."""
        used = 1 + np.flatnonzero(summary.row_counts[1:])
        self._add_ranges(summary.row_counts[used], summary.minimums[used], summary.maximums[used])

    def _add_ranges(self, row_counts: np.ndarray, minimums: np.ndarray, maximums: np.ndarray) -> None:
        order = (minimums := np.append(self._minimums, minimums)).argsort()
        self._row_counts, self._minimums = np.append(self._row_counts, row_counts)[order], minimums[order]
        self._maximums = np.maximum.accumulate(np.append(self._maximums, maximums)[order])
        self._close_gaps(16 * _MAX_RANGE_LIMIT)

    def _close_gaps(self, max_range_count: int) -> None:
        """Keep only the longest gaps, and none of up to a day."""
        if len(self._row_counts) < 2:
            return
        gaps = self._minimums[1:] - self._maximums[:-1].astype(np.float64)
        kept = np.sort((-gaps).argsort(kind="stable")[: min(max_range_count - 1, np.count_nonzero(gaps > DAY_US))])
        starts = np.append(0, kept + 1)
        self._row_counts, self._minimums = np.add.reduceat(self._row_counts, starts), self._minimums[starts]
        self._maximums = self._maximums[np.append(kept, -1)]

    def build_bins(self) -> list[np.ndarray]:
        """Return the row counts, minimums and maximums of an empty bin for NULL, and of at least one other bin."""
        self._close_gaps(min(_MIN_RANGE_LIMIT + abs(self._row_counts.sum()) // _ROWS_PER_RANGE, _MAX_RANGE_LIMIT))
        used = np.flatnonzero(self._row_counts)
        padding = np.zeros(1 if len(used) else 2, np.int64)
        return [np.append(padding, each[used]) for each in (self._row_counts, self._minimums, self._maximums)]
