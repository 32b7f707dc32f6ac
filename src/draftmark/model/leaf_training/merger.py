"""The merger's part in training a window: agree on a layout, add the shards' pieces and write the model."""

import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import pairwise
from queue import LifoQueue

import numpy as np

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.columns import get_time_index
from draftmark.model.container import Arrays, MessageBuffer, pack_arrays
from draftmark.model.delta import merge_deltas
from draftmark.model.integer_values import ROUNDING_STEP
from draftmark.model.jit import compile_kernel
from draftmark.model.keys import compute_starts
from draftmark.model.leaf_model import LeafHeader
from draftmark.model.leaf_training.arrivals import allocate_arrivals, build_time_profile
from draftmark.model.leaf_training.budget import PieceSizes, assign_tiers
from draftmark.model.leaf_training.combination_means import fit_mean_factors
from draftmark.model.leaf_training.fine_dependence import choose_test_sample_rate, measure_fine_dependence
from draftmark.model.leaf_training.grid import fit_grids
from draftmark.model.leaf_training.layout import Layout, encode_layout
from draftmark.model.leaf_training.outliers import choose_outlier_limits, clip_sketch, count_outliers
from draftmark.model.leaf_training.piece_codec import PieceHeader, add_table_slice
from draftmark.model.leaf_training.pieces import Pieces, split_keys
from draftmark.model.leaf_training.records import read_totals, write_records
from draftmark.model.leaf_training.sketch import decode_sketch, get_numeric_indices
from draftmark.model.leaf_training.sketch_union import SketchUnion
from draftmark.model.point_model import open_point_model
from draftmark.model.tiers import COLUMN, build_tiers
from draftmark.model.time_grid import PROFILE_ROWS, build_time_levels, fit_time_grid
from draftmark.model.weights import WeightSet
from draftmark.schema import TableSchema

_THREAD_COUNT = min(4, os.cpu_count() or 1)
_MAX_PARALLEL_PIECE_BYTES = 2 << 30  # Of the totals and tables of the pieces that are decompressed at once.


def _process_in_threads(process: Callable[..., None], arguments: Sequence[tuple[int, ...]]) -> None:
    if len(arguments) == 1:
        return process(*arguments[0])
    with ThreadPoolExecutor(_THREAD_COUNT, "merger") as pool:  # New threads inherit the caller's niceness.
        list(pool.map(lambda each: process(*each), arguments))


def _measure_sections(starts: np.ndarray, keys: np.ndarray) -> int:
    return int((starts[keys + 1] - starts[keys]).sum())


@compile_kernel
def _gather_sections(source: np.ndarray, starts: np.ndarray, keys: np.ndarray, target: np.ndarray) -> None:
    position = 0
    for key in keys:
        section, copy = source[starts[key] : starts[key + 1]], target[position:]
        for index in range(len(section)):
            copy[index] = section[index]
        position += len(section)


@compile_kernel
def _add_sections(target: np.ndarray, starts: np.ndarray, keys: np.ndarray, source: np.ndarray) -> None:
    position = 0
    for key in keys:
        section, addend = target[starts[key] : starts[key + 1]], source[position:]
        for index in range(len(section)):
            section[index] += addend[index]
        position += len(section)


class WindowMerger:
    """Call add_sketch for each shard, plan_layout, get_layout and add_piece for each shard, then build_model.

    `max_bytes` limits the model, and `memory_bytes` the buffers of sketches and pieces.
    """

    def __init__(
        self, schema: TableSchema, is_settled: bool, max_bytes: float = np.inf, memory_bytes: float = np.inf
    ) -> None:
        self._max_bytes = max_bytes
        self._schema = schema
        self._is_settled = is_settled
        self._sketches = SketchUnion(schema, memory_bytes)
        self._max_buffer_bytes = int(min(_MAX_PARALLEL_PIECE_BYTES, memory_bytes / 6))
        self._outlier_deltas: list[bytes] = []
        self._samples: list[tuple[int, np.ndarray, np.ndarray]] = []  # (shard id, values, keys)
        self._lock = threading.Lock()

    def add_sketch(self, shard_id: int, sketch: bytes) -> None:
        self._sketches.add_sketch(shard_id, decode_sketch(self._schema, sketch))

    def plan_layout(self) -> None:
        schema = self._schema
        sketch, self._key_maps = self._sketches.take_union()
        shard_row_counts = self._sketches.row_counts
        limits = choose_outlier_limits(schema, sketch)
        sketch = clip_sketch(schema, sketch, limits)
        self._pending_row_counts = {shard_id: int(counts[0]) for shard_id, counts in shard_row_counts.items()}
        self._row_counts = sketch.row_counts
        row_count = int(sketch.row_counts[0])
        numeric_indices = get_numeric_indices(schema)

        times, time_ranges = np.zeros(1), np.zeros((2, sketch.keys.key_count))
        gap_ends = []
        if schema.time_column and row_count:
            gap_ends = [first & -ROUNDING_STEP for first, _ in sketch.summaries[get_time_index(schema)].extents[1:]]
            column = numeric_indices.index(get_time_index(schema))
            time_ranges = sketch.extremes[:, :, column].T * [[1], [-1]]
            times = np.sort(np.append(sketch.quantiles[: sketch.quantile_starts[1], column], time_ranges[:, 0]))
        time_splits = fit_time_grid(times, row_count, gap_ends) if times[0] < times[-1] else times[:1]
        self._key_spans = (np.searchsorted(np.sort(time_splits), time_ranges, "right") - 1).astype(np.uint16)

        weight_count = len(WeightSet(sketch.summaries))
        tiers = build_tiers(schema, sketch.summaries, weight_count, len(time_splits).bit_length() - 1)
        pieces = [PieceSizes(key_map, shard_row_counts[shard_id]) for shard_id, key_map in self._key_maps.items()]
        key_tiers = assign_tiers(
            tiers,
            sketch.row_counts,
            pieces,
            sketch.keys.first_combination,
            schema.raw_row_bytes,
            self._is_settled,
            self._max_bytes,
        )
        grid_starts = compute_starts(tiers.offsets["grid_bytes"][key_tiers])
        grids = np.zeros(grid_starts[-1], np.uint8)
        sketch_columns = np.searchsorted(numeric_indices, tiers.features[:, COLUMN])

        def fit_keys(first: int, last: int) -> None:
            keys, quantile_starts = slice(first, last), sketch.quantile_starts[first:]
            quantiles, extremes = sketch.quantiles, sketch.extremes[keys]
            fit_grids(
                tiers, key_tiers[keys], sketch_columns, extremes, quantile_starts, quantiles, grid_starts[first:], grids
            )

        _process_in_threads(fit_keys, list(pairwise(split_keys(grid_starts))))
        sample_rate = choose_test_sample_rate(row_count, len(tiers.features))
        self._layout = layout = Layout(
            schema, sketch.summaries, sketch.keys, time_splits, key_tiers, grids, limits, sample_rate
        )

        total_starts, table_starts = map(layout.compute_key_starts, ("piece_total_count", "piece_table_count"))
        totals, tables = np.zeros(total_starts[-1]), np.zeros(table_starts[-1], np.float32)
        self._sums = Pieces(key_tiers, grid_starts, grids, total_starts, totals, table_starts, tables)
        self._arrivals = allocate_arrivals(layout)
        self._time_step_us = 0
        piece_bytes = max(
            (
                8 * _measure_sections(total_starts, keys) + 4 * _measure_sections(table_starts, keys)
                for keys, _ in pieces
            ),
            default=0,
        )
        self._buffers: LifoQueue[MessageBuffer] = LifoQueue()
        for _ in range(min(max(1, self._max_buffer_bytes // (piece_bytes + 1)), _THREAD_COUNT + 1)):
            self._buffers.put(MessageBuffer())

    def get_layout(self, shard_id: int) -> bytes:
        """Return the layout of only the keys that the shard holds, in the order of its sketch."""
        layout, key_map = self._layout, self._key_maps[shard_id]
        grids = np.empty(_measure_sections(self._sums.grid_starts, key_map), np.uint8)
        _gather_sections(layout.grids, self._sums.grid_starts, key_map, grids)
        keys = self._sketches.key_sets[shard_id]
        return encode_layout(replace(layout, keys=keys, key_tiers=layout.key_tiers[key_map], grids=grids))

    def add_piece(self, shard_id: int, piece: bytes) -> None:
        """Add the statistics of all or some of the rows of a sketch. Several threads may call this at once."""
        buffer = self._buffers.get()
        try:
            self._add_arrays(shard_id, *buffer.decompress_message(piece, PieceHeader))
        finally:
            self._buffers.put(buffer)

    def _add_arrays(self, shard_id: int, header: PieceHeader, arrays: Arrays) -> None:
        sums, key_map, arrivals = self._sums, self._key_maps[shard_id], self._arrivals
        totals, slices = arrays["totals"], [(index,) for index in range(len(arrays["slice_bounds"]) - 1)]
        expected_sizes = [_measure_sections(starts, key_map) for starts in (sums.total_starts, sums.table_starts)]
        is_misshapen = [len(totals), header.table_entry_count] != expected_sizes
        with self._lock:
            pending_row_count = self._pending_row_counts[shard_id]
            if header.row_count > pending_row_count or is_misshapen:
                raise DraftmarkError(
                    ErrorCode.INTERNAL,
                    f"the piece of shard {shard_id} ({header.row_count} rows) is a duplicate "
                    f"or does not match its sketch ({pending_row_count} rows remain)",
                )
            self._pending_row_counts[shard_id] -= header.row_count
            if "outliers" in arrays:
                self._outlier_deltas.append(arrays["outliers"].tobytes())
            _add_sections(sums.totals, sums.total_starts, key_map, totals)
            _process_in_threads(partial(add_table_slice, self._layout.tiers, sums, key_map, arrays), slices)
            np.add(arrivals.slice_counts, arrays["arrival_counts"], out=arrivals.slice_counts)
            np.minimum(arrivals.extremes, arrays["arrival_extremes"], out=arrivals.extremes)
            self._samples.append((shard_id, arrays["sample_values"].copy(), key_map[arrays["sample_keys"]]))
            self._time_step_us = int(np.gcd(self._time_step_us, header.time_step_us))

    def build_model(self) -> bytes:
        if pending_ids := [shard_id for shard_id, row_count in self._pending_row_counts.items() if row_count]:
            raise DraftmarkError(ErrorCode.INTERNAL, f"pieces of shards {pending_ids} are missing")
        del self._buffers
        layout = self._layout
        record_starts = layout.compute_key_starts("record_bytes")
        records = np.zeros(record_starts[-1], np.uint8)
        time_step_us = max(self._time_step_us, 1)
        time_profile = build_time_profile(self._arrivals, time_step_us)
        cumulative_rows = compute_starts(time_profile[PROFILE_ROWS])
        levels = build_time_levels(layout.time_splits)

        def write_keys(first: int, last: int) -> None:
            sums = self._sums.slice_keys(first, last)
            write_records(layout.tiers, levels, cumulative_rows, sums, record_starts[first:], records)

        _process_in_threads(write_keys, list(pairwise(split_keys(record_starts))))
        del self._sums  # They are three times the size of the records, which are about to be copied.
        row_counts, outlier_arrays = self._row_counts, {}
        if self._outlier_deltas:
            outlier_file = merge_deltas(self._schema, self._outlier_deltas)
            outlier_arrays["outliers"] = np.frombuffer(outlier_file, np.uint8)
            row_counts = row_counts - count_outliers(self._schema, layout.keys, open_point_model(outlier_file))
        totals = read_totals(layout.tiers, layout.key_tiers, record_starts, records)
        samples = [(values, keys) for _, values, keys in sorted(self._samples, key=lambda sample: sample[0])]
        arrays = measure_fine_dependence(layout.tiers, samples) | {
            "time_splits": layout.time_splits,
            "time_profile": time_profile,
            "key_tiers": layout.key_tiers,
            "key_spans": self._key_spans,
            "row_counts": row_counts,
            "mean_factors": fit_mean_factors(layout.keys, layout.key_tiers, row_counts, totals).view(np.uint16),
            "records": records,
        }
        header = LeafHeader(self._schema, layout.summaries, int(self._row_counts[0]), time_step_us)
        return pack_arrays(header, layout.keys.to_arrays() | arrays | outlier_arrays)
