"""Lists the vectors of sampled rows that a scan reads, so that the scan can prefetch them across slices."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.allocation import NO_PILOT
from draftmark.model.estimation.cell_state import SKIPPED, SLICE, Slices
from draftmark.model.estimation.sample_layout import ScannedSample
from draftmark.model.estimation.source_table import SourceTable, get_sample
from draftmark.model.jit import compile_helper, compile_hot_kernel, compile_kernel
from draftmark.model.synopsis.priorities import FRACTIONS
from draftmark.model.vectors import (
    LANE_COUNT,
    count_lanes,
    load_vector,
    mask_lanes,
    prefetch_item,
    store_vector,
)

MIXED = -1  # As the state of a vector.

VECTOR = np.dtype(
    [
        ("position", np.uint32),  # A multiple of LANE_COUNT.
        ("lanes", np.uint16),  # A bit for each row that is in the run.
        ("state", np.int16),  # The state of the extent that has all those rows, or MIXED.
    ]
)
# What a scan reads of one slice. Given the pilot's threshold p, another row of inverse size r is in the sample of
# threshold c with probability (c - p) / (r - p).
READ = np.dtype(
    [
        ("cell", np.int32),
        ("stratum", np.int32),
        ("extent", np.int32),
        ("level", np.int32),  # That of c.
        ("main_vector", np.int32),  # The first one after the pilot.
        ("stop_vector", np.int32),  # The first one of the next slice.
        ("pilot_threshold", np.float64),
    ]
)

ALL_LANES = (1 << LANE_COUNT) - 1
_LANE_POSITIONS = np.arange(LANE_COUNT) * LANE_COUNT
_PREFETCH_SLICE_COUNT = 6
_MIN_DIVIDED_ROW_COUNT = 256  # In a shorter span, finding the vectors' states costs more than reading their times.


class ReadPlan(NamedTuple):
    reads: np.ndarray
    vectors: np.ndarray
    starts: np.ndarray  # [source + 1, (read, span, vector)]: the indices of its first ones.


@compile_helper
def get_source_reads(plan: ReadPlan, index: int) -> tuple[np.ndarray, np.ndarray, int]:
    """Return the reads of the source `index`, the vectors up to its last, and the index of its first."""
    first, stop = plan.starts[index], plan.starts[index + 1]
    return plan.reads[first[0] : stop[0]], plan.vectors[: stop[2]], first[2]


@compile_helper
def find_last_run(sample: ScannedSample, stratum: int, run: int, level: int) -> int:
    """Return the first run from `run` on that completes the sample of `level`, or else the stratum's last."""
    while run + 1 < sample.runs.first_runs[np.uint64(stratum + 1)] and sample.runs.levels[np.uint64(run)] > level:
        run += 1
    return run


@compile_helper
def get_row_index(sample: ScannedSample, position: int) -> Any:
    offset = position - len(sample.ranks)
    return np.int64(sample.row_indices[offset]) if offset >= 0 else position


@compile_helper
def _find_vector(sample: ScannedSample, first: int, count: int, rank: int) -> int:
    """Return the first of the `count` vectors from `first` on whose first row has at least `rank`, or else the next."""
    while count > LANE_COUNT:
        half = count >> 1
        first += half * (sample.first_ranks[np.uint64(first + half - 1)] < rank)
        count -= half
    is_below = load_vector(sample.first_ranks.ctypes.data, first, np.uint32) < rank
    return first + count_lanes(is_below & mask_lanes(count))


@compile_helper
def _find_span(sample: ScannedSample, run: int, start_rank: int, end_rank: int) -> tuple[int, int]:
    """Return the positions of `run` in the vectors that may have its rows with ranks in [`start_rank`, `end_rank`)."""
    start: Any = np.int64(sample.runs.starts[np.uint64(run)])
    stop = start + sample.runs.row_counts[np.uint64(run)]
    first = start // LANE_COUNT + 1
    count = (stop - 1) // LANE_COUNT + 1 - first
    return (
        max(start, (_find_vector(sample, first, count, start_rank) - 1) * LANE_COUNT) if start_rank else start,
        min(stop, _find_vector(sample, first, count, end_rank) * LANE_COUNT) if end_rank < len(sample.times) else stop,
    )


@compile_helper
def find_exact_span(sample: ScannedSample, run: int, start_rank: int, end_rank: int) -> tuple[int, int]:
    """Return the positions of the rows of `run` with ranks in [`start_rank`, `end_rank`)."""
    start, stop = _find_span(sample, run, start_rank, end_rank)
    while start < stop and sample.ranks[get_row_index(sample, start)] < start_rank:
        start += 1
    while start < stop and sample.ranks[get_row_index(sample, stop - 1)] >= end_rank:
        stop -= 1
    return start, stop


@compile_helper
def _write_vectors(first: int, index: int, stop_index: int, state: int, vectors: np.ndarray) -> None:
    """Set `vectors[index:stop_index]` to whole ones from `first` + `index` on. It may overwrite LANE_COUNT more."""
    while index < stop_index:
        words = load_vector(_LANE_POSITIONS.ctypes.data, 0, np.int64) + (first + index) * LANE_COUNT
        store_vector(vectors.ctypes.data, index, words | (ALL_LANES << 32 | state << 48))
        index += LANE_COUNT


@compile_helper
def count_vectors(start: int, stop: int) -> int:
    return (stop - 1) // LANE_COUNT + 1 - start // LANE_COUNT


@compile_helper
def _mask_ends(start: int, stop: int, vectors: np.ndarray) -> None:
    first_lanes, last_lanes = ALL_LANES << (start & (LANE_COUNT - 1)), ALL_LANES >> (-stop & (LANE_COUNT - 1))
    vectors[0].lanes = first_lanes
    vectors[np.uint64(len(vectors) - 1)].lanes = last_lanes & first_lanes if len(vectors) == 1 else last_lanes


@compile_helper
def fill_uniform_vectors(start: int, stop: int, vectors: np.ndarray) -> None:
    """Describe the `vectors` of the nonempty span [`start`, `stop`), whose rows all have the state 0."""
    _write_vectors(start // LANE_COUNT, np.int64(0), len(vectors), 0, vectors)
    _mask_ends(start, stop, vectors)


@compile_helper
def _fill_vectors(sample: ScannedSample, extent: Any, start: int, stop: int, vectors: np.ndarray) -> None:
    """Describe the `vectors` of the nonempty span [`start`, `stop`)."""
    first, count, ranks, index = start // LANE_COUNT, len(vectors), extent.ranks, 0
    is_uniform = ranks[0] == 0 and ranks[1] == len(sample.times)
    if stop - start >= _MIN_DIVIDED_ROW_COUNT and not is_uniform:
        for state in range(extent.state_count):
            _write_vectors(first, index, index + 1, MIXED, vectors)
            last_index = _find_vector(sample, first + 1, count - 1, ranks[state + 1]) - first - 1
            _write_vectors(first, index + 1, last_index, state, vectors)
            index = last_index
    _write_vectors(first, index, count, 0 if is_uniform else MIXED, vectors)
    _mask_ends(start, stop, vectors)


@compile_helper
def _prefetch_runs(sample: ScannedSample, slices: np.ndarray, index: int) -> None:
    """Each of three dependent loads is prefetched for a nearer slice."""
    runs, last = sample.runs, len(slices) - 1
    prefetch_item(runs.first_runs, slices[np.uint64(min(index + 3 * _PREFETCH_SLICE_COUNT, last))].stratum)
    run = runs.first_runs[np.uint32(slices[np.uint64(min(index + 2 * _PREFETCH_SLICE_COUNT, last))].stratum)]
    prefetch_item(runs.starts, run)
    prefetch_item(runs.row_counts, run)
    prefetch_item(runs.levels, run)
    run = runs.first_runs[np.uint32(slices[np.uint64(min(index + _PREFETCH_SLICE_COUNT, last))].stratum)]
    for line in range(3):
        prefetch_item(sample.first_ranks, runs.starts[np.uint64(run)] // LANE_COUNT + line * LANE_COUNT)


@compile_helper
def _list_spans(
    sample: ScannedSample,
    extents: np.ndarray,
    slices: np.ndarray,
    pilot_levels: np.ndarray,
    levels: np.ndarray,
    reads: np.ndarray,
    spans: np.ndarray,
    counts: np.ndarray,
) -> None:
    """Raise the `counts` of `reads`, of `spans` [span, (start, stop, extent, first vector)] and of vectors."""
    read_count, span_count, vector_count = counts[0], counts[1], counts[2]
    first_runs, run_levels = sample.runs.first_runs, sample.runs.levels
    for index, record in enumerate(slices):
        _prefetch_runs(sample, slices, index)
        cell, extent, stratum = np.uint64(record.cell), extents[np.uint64(record.extent)], np.int64(record.stratum)
        main_run = first_run = first_runs[np.uint64(stratum)]
        while (
            main_run + 1 < first_runs[np.uint64(stratum + 1)] and run_levels[np.uint64(main_run)] >= pilot_levels[cell]
        ):
            main_run += 1
        last_run = find_last_run(sample, stratum, main_run, levels[cell]) if len(levels) else main_run - 1
        if last_run < first_run:
            continue
        read, read_count = reads[np.uint64(read_count)], read_count + 1
        read.cell, read.stratum, read.extent, read.level = cell, stratum, record.extent, run_levels[np.uint64(last_run)]
        read.pilot_threshold = FRACTIONS[run_levels[np.uint64(main_run - 1)]] if main_run > first_run else 0.0
        for run in range(first_run, last_run + 1):
            if run <= main_run:
                read.main_vector = vector_count
            start, stop = _find_span(sample, run, extent.ranks[0], extent.ranks[np.uint64(extent.state_count)])
            span = spans[np.uint64(span_count)]
            span[0], span[1], span[2], span[3] = start, stop, record.extent, vector_count
            span_count += start < stop
            vector_count += (start < stop) * count_vectors(start, stop)
        read.stop_vector = vector_count
    counts[0], counts[1], counts[2] = read_count, span_count, vector_count


@compile_helper
def _select_slices(
    table: SourceTable, unresolved: Slices, levels: np.ndarray, skipped_level: int, selected: Slices
) -> int:
    """Fill `selected` with the slices whose cells have other `levels` than `skipped_level`. Count their runs."""
    count = run_count = 0
    for index, source in enumerate(table.sources):
        first_runs = get_sample(source).runs.first_runs
        for record in unresolved.slices[unresolved.starts[index] : unresolved.starts[index + 1]]:
            selected.slices[np.uint64(count)] = record
            count += levels[np.uint32(record.cell)] != skipped_level
        selected.starts[index + 1] = count
        for record in selected.slices[selected.starts[index] : count]:
            run_count += first_runs[np.uint64(record.stratum + 1)] - first_runs[np.uint32(record.stratum)]
    return run_count


@compile_kernel
def plan_reads(table: SourceTable, unresolved: Slices, pilot_levels: np.ndarray, levels: np.ndarray) -> ReadPlan:
    """List the smallest sample of each slice that includes the one of `levels[cell]`, or without `levels` its pilot."""
    extents, starts = unresolved.extents, np.zeros((len(table.sources) + 1, 3), np.int64)
    slices, first_slices = np.empty(unresolved.starts[-1], SLICE), np.zeros(len(starts), np.int64)
    own_levels, skipped_level = (levels, SKIPPED) if len(levels) else (pilot_levels, NO_PILOT)
    run_count = _select_slices(table, unresolved, own_levels, skipped_level, Slices(extents, slices, first_slices))
    reads, spans = np.empty(first_slices[-1], READ), np.empty((run_count, 4), np.uint32)
    for index, source in enumerate(table.sources):
        own_slices, counts = slices[first_slices[index] : first_slices[index + 1]], starts[index + 1]
        counts[0], counts[1], counts[2] = starts[index, 0], starts[index, 1], starts[index, 2]
        _list_spans(get_sample(source), extents, own_slices, pilot_levels, levels, reads, spans, counts)
    vectors = np.empty(starts[-1, 2] + LANE_COUNT, VECTOR)[: starts[-1, 2]]
    for index, source in enumerate(table.sources):
        own_spans = spans[starts[index, 1] : starts[index + 1, 1]]
        _fill_all_vectors(get_sample(source), extents, own_spans, vectors[: starts[index + 1, 2]])
    return ReadPlan(reads, vectors, starts)


@compile_helper
def _fill_all_vectors(sample: ScannedSample, extents: np.ndarray, spans: np.ndarray, vectors: np.ndarray) -> None:
    for index in range(len(spans)):
        span, stop_vector = spans[index], spans[index + 1, 3] if index + 1 < len(spans) else len(vectors)
        _fill_vectors(sample, extents[span[2]], np.int64(span[0]), np.int64(span[1]), vectors[span[3] : stop_vector])


@compile_hot_kernel
def fill_read_rows(table: SourceTable, extents: np.ndarray, plan: ReadPlan, index: int, indices: np.ndarray) -> int:
    """List the `indices` in `SampleRows` of the rows that matter to a scan of the source `index`, and count them."""
    sample, (reads, vectors, first) = get_sample(table.sources[index]), get_source_reads(plan, index)
    count = 0
    for read in reads:
        extent = extents[read.extent]
        start_rank, end_rank = extent.ranks[0], extent.ranks[extent.state_count]
        for vector in vectors[first : read.stop_vector]:
            for lane in range(LANE_COUNT):
                indices[count] = row = get_row_index(sample, vector.position + lane)
                count += vector.lanes >> lane & 1 and start_rank <= sample.ranks[row] < end_rank
        first = read.stop_vector
    return count
