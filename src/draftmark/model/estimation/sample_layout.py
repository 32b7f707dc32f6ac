"""Lays out a sample in flat arrays, so that the runs of every stratum set are ranges of one sequence of positions.

A position below the length of `SampleRows` is the index of a row. Those rows are the whole sample in the order of the
set without columns, and then copies in the order of other sets. The higher positions refer to rows by `row_indices`,
which take 4 bytes a row, and about twice as long to read.
"""

import mmap
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.model.estimation.packed_columns import PackedSampleColumn, pack_column, pack_dictionary_codes
from draftmark.model.estimation.sample_order import SampleRuns, divide_into_runs
from draftmark.model.jit import compile_hot_kernel
from draftmark.model.synopsis.parts import Synopsis
from draftmark.model.vectors import GATHER_PADDING_BYTES, LANE_COUNT
from draftmark.sql.arrays import convert_to_numpy

_MAX_COPIED_ROW_COUNT = 1 << 19  # Of one stratum. Only a query of a short time range reads its later runs.
_MIN_KEY_STRATUM_COUNT = 32
_OTHER_COPY_SHARE = 1.0  # Of the sample, for all sets of one column but those of group columns with that many strata.
_HUGE_PAGE_BYTES = 2 << 20

_Columns = tuple[str, ...]


class ScannedSample(NamedTuple):
    runs: SampleRuns
    row_indices: np.ndarray  # uint32 [position - len(ranks)]
    ranks: np.ndarray  # uint32 [row]: the index of its time in `times`.
    first_ranks: np.ndarray  # uint32 [position // LANE_COUNT]: the rank of each vector's first row.
    times: np.ndarray  # int64, ascending
    size_codes: np.ndarray  # uint8 [row]


class SampleRows(NamedTuple):
    ranks: np.ndarray
    times: np.ndarray
    columns: dict[str, PackedSampleColumn]

    def decode_times(self, indices: np.ndarray) -> np.ndarray:
        return self.times.take(self.ranks.take(indices))


def allocate_zeros(length: int, dtype: np.dtype | type) -> np.ndarray:
    """A large array starts at a page, and has huge pages, so that scattered reads miss the TLB less."""
    if (size_bytes := length * np.dtype(dtype).itemsize) < _HUGE_PAGE_BYTES:
        return np.zeros(length, dtype)
    memory = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    with suppress(AttributeError, OSError):  # Only some Linux kernels have them.
        memory.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(memory, dtype)


@compile_hot_kernel
def _assign_positions(next_positions: np.ndarray, row_runs: np.ndarray) -> None:
    """Replace each of `row_runs` with the next position of that run."""
    for row, run in enumerate(row_runs):
        row_runs[row] = next_positions[run]
        next_positions[run] += 1


@compile_hot_kernel
def _scatter_values(values: np.ndarray, positions: np.ndarray, first_position: int, target: np.ndarray) -> None:
    """Ignore the `positions` that `target` lacks."""
    for row, position in enumerate(positions):
        if 0 <= position - first_position < len(target):
            target[position - first_position] = values[row]


@compile_hot_kernel
def _gather_values(values: np.ndarray, indices: np.ndarray, target: np.ndarray) -> None:
    for row, index in enumerate(indices):
        target[row] = values[index]


def _copy_rows(values: np.ndarray, indices: np.ndarray) -> np.ndarray:
    """`np.take` would first widen `indices` to int64."""
    target = allocate_zeros(len(indices), values.dtype)
    if len(values):
        _gather_values(values, indices, target)
    return target


def _pack_columns(synopsis: Synopsis, order: np.ndarray) -> dict[str, PackedSampleColumn]:
    columns = {}
    for name, values in synopsis.sample.columns.items():
        if name in synopsis.dictionaries:
            codes = pack_dictionary_codes(convert_to_numpy(values), len(synopsis.dictionaries[name]))
            columns[name] = codes.take_rows(order)
        elif name != synopsis.schema.time_column and (column := pack_column(values)):
            columns[name] = column.take_rows(order)
    return columns


def _find_strata(stratum_codes: np.ndarray, row_codes: list[np.ndarray], row_count: int) -> np.ndarray:
    if not row_codes:
        return np.zeros(row_count, np.int32)
    if len(row_codes) == 1:
        strata = np.zeros(stratum_codes.max() + 1, np.int32)
        strata[stratum_codes[0]] = np.arange(stratum_codes.shape[1])
        return strata.take(row_codes[0])
    stratum_ids, row_ids = (pa.array(a.astype(np.int64) << 32 | b) for a, b in (stratum_codes, row_codes))
    return convert_to_numpy(pc.index_in(row_ids, stratum_ids)).astype(np.int32)


def _choose_copied_runs(synopsis: Synopsis, all_runs: Mapping[_Columns, SampleRuns]) -> dict[_Columns, np.ndarray]:
    """Prefer the runs that a query reads first, and the small strata, whose rows are far apart in any other order."""
    masks = {columns: np.full(len(runs.levels), not columns) for columns, runs in all_runs.items()}
    singles = {columns: runs for columns, runs in all_runs.items() if len(columns) == 1}
    others = [
        columns
        for columns, runs in singles.items()
        if columns[0] not in synopsis.schema.group_columns or len(runs.first_runs) <= _MIN_KEY_STRATUM_COUNT
    ]
    for columns, runs in singles.items():
        masks[columns] = (read_counts := runs.count_read_rows()) <= _MAX_COPIED_ROW_COUNT
        if columns in others:
            order = read_counts.argsort(kind="stable")
            max_row_count = len(synopsis.sample.levels) * _OTHER_COPY_SHARE / len(others)
            masks[columns][order] &= runs.row_counts[order].cumsum() <= max_row_count
    return masks


def _place_runs(all_runs: Mapping[_Columns, SampleRuns], masks: Mapping[_Columns, np.ndarray], position: int) -> int:
    """Set the starts of the runs in `masks`. Return the next position, after a padding to whole vectors."""
    for columns, runs in all_runs.items():
        row_counts = runs.row_counts[masks[columns]].astype(np.int64)
        runs.starts[masks[columns]] = position + row_counts.cumsum() - row_counts
        position += int(row_counts.sum())
    return ((position + GATHER_PADDING_BYTES) // LANE_COUNT + 1) * LANE_COUNT


def lay_out_sample(
    synopsis: Synopsis, stratum_codes: Mapping[_Columns, np.ndarray], stratum_row_counts: Mapping[_Columns, np.ndarray]
) -> tuple[SampleRows, dict[_Columns, ScannedSample]]:
    """Return the rows, and the sample of each stratum set. The first of the sets has no columns."""
    sample, time_column, row_count = synopsis.sample, synopsis.schema.time_column, len(synopsis.sample.levels)
    times = convert_to_numpy(sample.columns[time_column]) if time_column else np.zeros(row_count, np.int64)
    order = times.argsort()  # From here on, the index of a row is its rank.
    times, levels, packed = times.take(order), sample.levels.take(order), _pack_columns(synopsis, order)
    all_runs, positions = {}, {}
    for columns, codes in stratum_codes.items():
        strata = _find_strata(codes, [packed[name].codes for name in columns], row_count)
        expected_counts = stratum_row_counts[columns] * (row_count / synopsis.row_count)
        all_runs[columns], positions[columns] = divide_into_runs(strata, levels, expected_counts, sample.level)
    masks = _choose_copied_runs(synopsis, all_runs)
    length = _place_runs(all_runs, masks, 0)
    position_count = _place_runs(all_runs, {columns: ~mask for columns, mask in masks.items()}, length)
    if position_count >> 32:
        raise ValueError(f"{row_count} sampled rows in {len(all_runs)} stratum sets need more than 2^32 positions")
    for columns, runs in all_runs.items():
        _assign_positions(runs.starts.copy(), positions[columns])

    ranks = allocate_zeros(length, np.uint32)
    for columns in (columns for columns, mask in masks.items() if mask.any()):
        _scatter_values(np.arange(row_count, dtype=np.uint32), positions[columns], 0, ranks)
    row_indices = allocate_zeros(position_count - length, np.uint32)
    for columns in (columns for columns, mask in masks.items() if not mask.all()):
        # The rows of a pair are close together in a copy for its first column.
        parents = positions.get(columns[:-1], positions[()])
        _scatter_values(np.where(parents < length, parents, positions[()]), positions[columns], length, row_indices)
    positions.clear()
    first_ranks = np.concatenate([ranks[::LANE_COUNT], ranks.take(row_indices[::LANE_COUNT]), ranks[-LANE_COUNT:]])
    size_codes = _copy_rows(sample.size_codes.take(order), ranks)
    for name, column in packed.items():
        packed[name] = replace(column, codes=_copy_rows(column.codes, ranks))
    shared = row_indices, ranks, first_ranks, times, size_codes
    return SampleRows(ranks, times, packed), {
        columns: ScannedSample(runs, *shared) for columns, runs in all_runs.items()
    }
