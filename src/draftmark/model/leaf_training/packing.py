"""Row-major copies of batches, so that gathering a key's rows reads few cache lines."""

from typing import NamedTuple

import numpy as np

from draftmark.model.batches import READ_BLOCK_ROWS, Batch, Columns, read_values
from draftmark.model.columns import get_time_index
from draftmark.model.intrinsics import allocate_vectors
from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.leaf_training.arrivals import Arrivals, allocate_arrivals, replace_times_by_buckets
from draftmark.model.leaf_training.layout import Layout
from draftmark.model.tiers import COLUMN


class Rows(NamedTuple):
    packed: np.ndarray  # [row, the features, the other columns with weights, then the finest time bucket]
    weight_sources: np.ndarray  # [weight, (packed column, kind)]
    weight_maxima: np.ndarray


class RowPacker:
    """Packs batches into one reused buffer, and collects their arrivals."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        weights = layout.weights.weights
        columns = list(dict.fromkeys(layout.tiers.features[:, COLUMN].tolist() + [column for column, _ in weights[1:]]))
        self._columns = np.array([*columns, get_time_index(layout.schema)], np.int64)
        self.width = len(self._columns)
        sources = [(columns.index(column) if index else 0, kind) for index, (column, kind) in enumerate(weights)]
        self._weight_sources = np.array(sources, np.int64)
        self._buffer = np.empty(0)
        self.arrivals = allocate_arrivals(layout)
        self.time_step_us = np.zeros(1, np.int64)  # The greatest common divisor of the event times.

    def pack_batch(self, batch: Batch) -> Rows:
        size = batch.row_count * self.width
        if len(self._buffer) < size:
            self._buffer = allocate_vectors(size // 8 + 1).view(np.float64)
        packed = self._buffer[:size].reshape(-1, self.width)
        columns, values = batch.get_columns(self._layout.summaries), np.empty(READ_BLOCK_ROWS // 4)
        _pack_rows(columns, self._columns, self.arrivals, self.time_step_us, values, packed)
        return Rows(packed, self._weight_sources, self._layout.weights.maxima)


@compile_helper
def _update_time_step(step_us: int, times: np.ndarray) -> int:
    for time in times:
        if step_us == 1:
            break
        remainder = abs(int(time))
        while remainder and (step_us == 0 or remainder % step_us):
            step_us, remainder = (remainder % step_us, step_us) if step_us else (remainder, 0)
    return step_us


@compile_hot_kernel
def _pack_rows(
    columns: Columns,
    column_indices: np.ndarray,
    arrivals: Arrivals,
    time_step_us: np.ndarray,
    buffer: np.ndarray,
    packed: np.ndarray,
) -> None:
    for start in range(0, len(packed), len(buffer)):
        values, target = buffer[: len(packed) - start], packed[start:]
        for position in range(len(column_indices)):
            read_values(columns, column_indices[position], start, values)
            if position == len(column_indices) - 1:
                time_step_us[0] = _update_time_step(time_step_us[0], values)
                replace_times_by_buckets(values, arrivals)
            for row in range(len(values)):
                target[row, position] = values[row]
