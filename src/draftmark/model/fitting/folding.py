"""Folds rows into a synopsis. The result depends only on the arguments, so every replica can repeat it."""

from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.replaced_rows import SEQUENCE_COLUMN, has_sequence_numbers
from draftmark.catalog.schema import TableSchema
from draftmark.model.fitting import kernels, sampling
from draftmark.model.fitting.bins import find_bins
from draftmark.model.fitting.builder import SynopsisBuilder
from draftmark.model.fitting.columns import read_arrays, read_measures, read_numbers, take_items
from draftmark.model.fitting.dictionary_limits import MAX_DICTIONARY_BYTES, limit_dictionaries
from draftmark.model.fitting.grid_limits import GridLimiter
from draftmark.model.fitting.kernels import RowBlock
from draftmark.model.fitting.plan import Plan
from draftmark.model.fitting.size_limits import SampleExcess, limit_size_codes
from draftmark.model.fitting.sketches import SketchFolder, index_hours
from draftmark.model.synopsis.parts import NULL_CODE, Moment, Sample, Synopsis
from draftmark.model.synopsis.priorities import FRACTIONS, MAX_LEVEL
from draftmark.model.vectors import allocate_aligned

_BLOCK_VALUE_COUNT = 1 << 21
_BLOCK_BYTES = 128 << 20  # Only long texts reach it.
_MAX_EXACT_INTEGER = 2.0**53


def fit_synopsis(
    schema: TableSchema,
    plan: Plan,
    chunks: Iterable[pa.Table],
    level: int | None = None,
    seed: int = 0,
    max_excess: SampleExcess = SampleExcess(),  # noqa: B008
) -> Synopsis:
    """Return the synopsis of `chunks`, with a sample of `level`.

    `seed`, in [0, 2 ** 64), must differ between all sets of rows that a query can combine. Without a `level`, the
    result is a window report, which needs `merging.attach_sample` before it can answer queries.
    """
    folder = _RowFolder(schema, plan, level, seed, max_excess)
    for rows in _split_blocks(chunks, max(_BLOCK_VALUE_COUNT // len(schema.columns), 1)):
        folder.add_rows(read_arrays(schema, rows), len(rows))
    return folder.build_synopsis()


def _split_blocks(chunks: Iterable[pa.Table], max_row_count: int) -> Iterator[pa.Table]:
    """Split large chunks, and concatenate small ones."""
    pending: list[pa.Table] = []
    pending_count = pending_bytes = 0
    for chunk in chunks:
        for start in range(0, len(chunk), max_row_count):
            pending.append(chunk.slice(start, max_row_count))
            pending_count += len(pending[-1])
            pending_bytes += pending[-1].nbytes
            if pending_count >= max_row_count // 2 or pending_bytes > _BLOCK_BYTES:
                yield pa.concat_tables(pending)
                pending, pending_count, pending_bytes = [], 0, 0
    if pending:
        yield pa.concat_tables(pending)


class _RowFolder:
    def __init__(self, schema: TableSchema, plan: Plan, level: int | None, seed: int, max_excess: SampleExcess) -> None:
        self._schema, self._plan, self._planned_level, self._seed = schema, plan, level, np.uint64(seed)
        self._builder = SynopsisBuilder(schema, plan.structure, plan.dictionaries, plan.moments, plan.stratum_sets)
        self._level = MAX_LEVEL if level is None else level
        self._max_rate = max_excess.factor * sampling.compute_expected_count(
            plan.size_function.code_shares, self._level
        )
        self._spare_row_count = float(max_excess.row_count)  # What the rows so far have left of the sample's limit.
        self._grid_limiter = GridLimiter(plan.stratum_sets)
        self._moments = np.zeros((0, 0))  # Every block reuses it.
        self._sketch_folders = list(map(SketchFolder, plan.sketches))
        empty = self._builder.samples[0]
        self._sample_names = [name for name in empty.columns if name not in plan.omitted_columns]
        self._builder.samples[0] = Sample(
            self._level, {name: empty.columns[name] for name in self._sample_names}, empty.size_codes, empty.levels
        )

    def add_rows(self, arrays: dict[str, pa.Array], row_count: int) -> None:
        time_column = self._schema.time_column
        times = read_numbers(arrays[time_column] if time_column else pa.array(np.zeros(row_count, np.int64)))[0]
        buckets = self._plan.time_axis.assign_buckets(times)
        self._update_layout(arrays, *buckets[1:])
        builder, codes = self._builder, self._encode_categories(arrays)
        measures = read_measures(arrays, builder.measures, row_count)
        inverse_sizes = np.ones(row_count)
        if self._planned_level is not None:
            size_codes = self._choose_size_codes(measures)
            inverse_sizes = take_items(FRACTIONS, size_codes)
            self._draw_sample(arrays, codes, size_codes, inverse_sizes)
        bins = {name: self._summarize_column(name, arrays[name], inverse_sizes) for name in builder.summaries}
        for name in builder.edges.keys() & codes.keys():
            all_codes = np.arange(len(builder.dictionaries[name].values) + 1)
            bins[name] = take_items(find_bins(builder.edges[name], all_codes, all_codes != NULL_CODE), codes[name])
        if self._sketch_folders:
            row_times = index_hours(times)
            for folder in self._sketch_folders:
                folder.add_rows(arrays, row_times)
        block = self._create_block(buckets, measures, [bins[name] for name in builder.edges])
        for columns, stratum_set in list(builder.sets.items()):
            stratum_set.add_rows(block, [codes[name] for name in columns])
            if len(columns) == 2 and stratum_set.count_strata() > self._plan.max_pair_count:
                del builder.sets[columns]
        builder.row_count += row_count

    def _update_layout(self, arrays: dict[str, pa.Array], starts: np.ndarray, ends: np.ndarray) -> None:
        """Add the "nulls" moment of each measure that has its first NULL in `arrays`, and limit the time buckets."""
        old = self._builder
        needed = [Moment("nulls", name) for name in old.measures if arrays[name].null_count]
        moments = tuple(dict.fromkeys([*old.moments, *needed]))
        if self._grid_limiter.add_buckets(starts, ends, old.structure, len(moments)) or moments != old.moments:
            set_plans = tuple(plan for plan in self._grid_limiter.set_plans if plan.columns in old.sets)
            self._builder = SynopsisBuilder(self._schema, old.structure, self._plan.dictionaries, moments, set_plans)
            self._builder.add_synopsis(old.build_synopsis())

    def _encode_categories(self, arrays: dict[str, pa.Array]) -> dict[str, np.ndarray]:
        """Return the codes of the categories with bins or strata, and drop the stratum sets that grow too large."""
        builder, codes = self._builder, {}
        for name, dictionary in builder.dictionaries.items():
            if name not in self._schema.group_columns:
                is_long = dictionary.values.nbytes > MAX_DICTIONARY_BYTES
                if (name,) not in builder.sets and is_long and name in self._sample_names:
                    self._sample_names.remove(name)
                if is_long or len(dictionary.values) > self._plan.max_category_value_count:
                    builder.sets = {columns: each for columns, each in builder.sets.items() if name not in columns}
            if (name,) in builder.sets or name in builder.edges:
                codes[name] = dictionary.encode_values(arrays[name], can_append=(name,) in builder.sets)
        return codes

    def _choose_size_codes(self, measures: np.ndarray) -> np.ndarray:
        max_count = self._spare_row_count + self._max_rate * measures.shape[1]
        size_codes = sampling.compute_size_codes(measures, self._plan.size_function.factors)
        size_codes, expected_count = limit_size_codes(size_codes, self._level, max_count)
        self._spare_row_count = max_count - expected_count
        return size_codes

    def _draw_sample(
        self,
        arrays: dict[str, pa.Array],
        codes: dict[str, np.ndarray],
        size_codes: np.ndarray,
        inverse_sizes: np.ndarray,
    ) -> None:
        builder, row_count = self._builder, len(size_codes)
        if has_sequence_numbers(self._schema):  # A row and its copy need the same number; see surviving_rows.py.
            priorities = sampling.derive_uniforms(read_numbers(arrays[SEQUENCE_COLUMN])[0]) * inverse_sizes
        else:
            priorities = sampling.draw_uniforms(self._seed, builder.row_count, row_count) * inverse_sizes
        rows, columns = np.flatnonzero(priorities < FRACTIONS[self._level]), {}
        for name in self._sample_names:
            if (name,) in builder.sets:
                columns[name] = pa.array(codes[name][rows])
            elif name in builder.dictionaries:
                columns[name] = pa.array(builder.dictionaries[name].encode_values(arrays[name].take(rows)))
            else:
                columns[name] = arrays[name].take(rows)
        builder.samples.append(
            Sample(self._level, columns, size_codes[rows], sampling.compute_levels(priorities[rows]))
        )

    def _summarize_column(self, name: str, array: pa.Array, inverse_sizes: np.ndarray) -> np.ndarray:
        """Add `array` to the column's summary, and return its fine bins."""
        summary, (values, is_valid) = self._builder.summaries[name], read_numbers(array)
        bins = find_bins(summary.edges, values, is_valid)
        summary.add_values(values, bins)
        summary.widen_limits(*kernels.find_limits(values, is_valid, inverse_sizes))
        return bins

    def _create_block(
        self, buckets: tuple[np.ndarray, np.ndarray, np.ndarray], measures: np.ndarray, bins: list[np.ndarray]
    ) -> RowBlock:
        builder, row_count = self._builder, measures.shape[1]
        null_measures = [builder.measures.index(each.column) for each in builder.moments if each.kind == "nulls"]
        length = kernels.pad_moment_count(len(builder.moments))
        if len(self._moments) < row_count or self._moments.shape[1] != length:
            self._moments = allocate_aligned((row_count, length))
        moments = self._moments[:row_count]
        kernels.write_moments(measures, np.array(null_measures, np.uint32), moments)
        row_bins = np.column_stack(bins) if bins else np.zeros((row_count, 0), np.uint8)
        return RowBlock(*buckets, moments, row_bins)

    def build_synopsis(self) -> Synopsis:
        synopsis = limit_dictionaries(self._builder.build_synopsis())
        is_integer = np.array([self._builder.summaries[name].edges.dtype == np.int64 for name in synopsis.measures])
        for tier in (tier for stratum_set in synopsis.stratum_sets for tier in stratum_set.tiers):
            if tier.extremes is not None and is_integer.any():
                is_rounded = (np.abs(tier.extremes) >= _MAX_EXACT_INTEGER) & np.isfinite(tier.extremes)
                np.nextafter(
                    tier.extremes, [-np.inf, np.inf], out=tier.extremes, where=is_rounded & is_integer[:, None]
                )
        return replace(synopsis, sketch_sets=tuple(filter(None, map(SketchFolder.build_set, self._sketch_folders))))
