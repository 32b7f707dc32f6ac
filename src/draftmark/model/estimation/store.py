"""A synopsis in the layout that queries read."""

import copy
import functools
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.arrays.sorting import sort_by_key
from draftmark.catalog.schema import TableSchema
from draftmark.model.estimation.packed_columns import MAX_ORDINAL, convert_to_ordinals
from draftmark.model.estimation.sample_layout import SampleRows, ScannedSample, lay_out_sample
from draftmark.model.estimation.stored_grids import StoredGrids, compute_row_offsets, store_grids
from draftmark.model.synopsis.parts import ColumnSummary, Sample, StratumSet, Synopsis
from draftmark.model.synopsis.priorities import FRACTIONS

_MIN_PART_ROW_COUNT = 2.0**-6  # It must not vanish in a cumulative sum, since a part without rows has no groups.

_Result = TypeVar("_Result")


class SharedResults:
    """Caches the results of functions of an immutable object."""

    @functools.cached_property
    def _shared(self) -> dict[tuple[Any, ...], Any]:
        return {}

    def get_shared(self, compute: Callable[..., _Result], *arguments: Hashable) -> _Result:
        """Return `compute(self, *arguments)`, which all queries share and must not modify."""
        try:
            return self._shared[compute, arguments]  # type: ignore[no-any-return]
        except KeyError:
            pass
        return self._shared.setdefault((compute, arguments), compute(self, *arguments))  # type: ignore[no-any-return]


class StratumIndex(NamedTuple):
    """Finds the strata of a set by the code of either column."""

    codes: np.ndarray  # int32 [column, stratum]
    strata: np.ndarray  # int32 [column, position], by code.
    starts: np.ndarray  # int32 [column, code]: its first position.


class StoredBins(NamedTuple):
    """The fine bins of a column, as ordinals. A column without bins in the grids has two: NULL, and all values."""

    row_counts: np.ndarray  # float64
    minimums: np.ndarray
    maximums: np.ndarray
    level_bins: np.ndarray  # [bin level, fine bin]; without bins in the grids, it has no level.
    first_rows: np.ndarray  # [bin level]: the column's first row in the grids.


@dataclass(frozen=True)
class StoredSet:
    grids: StoredGrids
    sample: ScannedSample
    rows: SampleRows
    index: StratumIndex


@dataclass(init=False, repr=False, eq=False)
class StoredSynopsis(SharedResults):
    """Immutable. The synopsis must have rows. `model.container` stores exactly these fields, for gateways to map."""

    synopsis: Synopsis  # Without its stratum sets and sampled rows.
    schema: TableSchema
    row_count: int
    column_names: set[str]
    stratum_sets: dict[tuple[str, ...], StoredSet]
    stratum_codes: dict[tuple[str, ...], np.ndarray]
    stratum_row_counts: dict[tuple[str, ...], np.ndarray]
    time_range: tuple[int, int]
    time_profile: tuple[np.ndarray, np.ndarray]
    bins: dict[str, StoredBins]
    level: int
    sample_rate: float
    mean_size: float
    rows: SampleRows

    def __init__(self, synopsis: Synopsis) -> None:
        self.synopsis, self.schema, self.row_count = synopsis, synopsis.schema, synopsis.row_count
        stratum_sets = {each.columns: each for each in synopsis.stratum_sets}
        self.stratum_codes = {
            columns: np.concatenate([tier.codes for tier in each.tiers], axis=1)
            for columns, each in stratum_sets.items()
        }
        self.stratum_row_counts = {columns: _count_rows(each) for columns, each in stratum_sets.items()}
        self.column_names = {column.name for column in self.schema.columns}
        self.time_range = self._find_time_range()
        self.time_profile = self._compute_time_profile()
        self.bins = {name: self._store_bins(name) for name in (*synopsis.summaries, *synopsis.dictionaries)}
        self.level = synopsis.sample.level
        self.sample_rate = len(synopsis.sample.levels) / self.row_count
        self.mean_size = max(1.0, self.sample_rate / FRACTIONS[self.level])
        self.rows, samples = lay_out_sample(synopsis, self.stratum_codes, self.stratum_row_counts)
        self.stratum_sets = {
            columns: StoredSet(
                store_grids(synopsis, each, self.time_range), samples[columns], self.rows, self._index_strata(columns)
            )
            for columns, each in stratum_sets.items()
        }
        # The arrays of `synopsis` may be views of one buffer, which any of them would keep alive.
        self.synopsis = replace(
            synopsis,
            structure=copy.deepcopy(synopsis.structure),
            dictionaries={name: pa.concat_arrays([values]) for name, values in synopsis.dictionaries.items()},
            stratum_sets=(),
            summaries=copy.deepcopy(synopsis.summaries),
            sample=Sample(self.level, {}, np.empty(0, np.uint8), np.empty(0, np.uint8)),
        )

    def _index_strata(self, columns: tuple[str, ...]) -> StratumIndex:
        codes = self.stratum_codes[columns]
        code_count = max((len(self.synopsis.dictionaries[name]) for name in columns), default=0)
        index = StratumIndex(codes, np.empty(codes.shape, np.int32), np.empty((len(codes), code_count + 1), np.int32))
        for position, own_codes in enumerate(codes):
            index.strata[position], index.starts[position] = sort_by_key(own_codes.astype(np.int64), code_count)
        return index

    def _find_time_range(self) -> tuple[int, int]:
        if not self.schema.time_column:
            return 0, 1
        summary = self.synopsis.summaries[self.schema.time_column]
        is_occupied = summary.row_counts[1:] > 0
        return int(summary.minimums[1:][is_occupied].min()), int(summary.maximums[1:][is_occupied].max()) + 1

    def _compute_time_profile(self) -> tuple[np.ndarray, np.ndarray]:
        """Return the starts and ends of ascending ranges that hold all rows, and the estimated rows before each."""
        totals = self.synopsis.stratum_sets[0].tiers[0].totals
        edges, row_counts = np.column_stack([totals.starts, totals.ends]), totals.values[:, 0, 0, 0]
        summary = self.synopsis.summaries.get(self.schema.time_column or "")
        if summary and len(summary.row_counts) > 2:
            edges, row_counts = _divide_buckets(edges, row_counts, summary)
        return edges.ravel().clip(*self.time_range), np.append(0, row_counts.cumsum()).repeat(2)[1:-1]

    def _store_bins(self, name: str) -> StoredBins:
        synopsis = self.synopsis
        index, bins = next(
            ((i, each) for i, each in enumerate(synopsis.structure.columns) if each.column == name), (0, None)
        )
        if name in synopsis.summaries:
            summary = synopsis.summaries[name]
            row_counts: np.ndarray = summary.row_counts.astype(np.float64)
            minimums, maximums = convert_to_ordinals(summary.minimums), convert_to_ordinals(summary.maximums)
        else:
            edges = np.array([0, 1, *(bins.edges if bins else ()), MAX_ORDINAL], np.int64)
            code_row_counts = self.count_rows_by_code(name)
            minimums, maximums = edges[:-1].copy(), np.minimum(edges[1:], len(code_row_counts)) - 1
            fine_bins = np.searchsorted(edges, np.arange(len(code_row_counts)), "right") - 1
            row_counts = np.bincount(fine_bins, code_row_counts, len(minimums))
        if bins is None or bins.level_bins.shape[1] != len(row_counts):
            return StoredBins(row_counts, minimums, maximums, np.empty((0, 0), np.int32), np.empty(0, np.int64))
        first_rows = np.array([compute_row_offsets(synopsis, level)[index] for level in range(len(bins.level_bins))])
        return StoredBins(row_counts, minimums, maximums, np.array(bins.level_bins, np.int32), first_rows)

    def count_rows_by_code(self, name: str) -> np.ndarray:
        """Without a stratum set, return a positive guess for every code."""
        code_count = len(self.synopsis.dictionaries[name])
        if (name,) not in self.stratum_codes:
            return np.full(code_count, self.row_count / code_count)
        return np.bincount(self.stratum_codes[name,][0], self.stratum_row_counts[name,], code_count)

    def get_stored_set(self, columns: tuple[str, ...]) -> StoredSet:
        return self.stratum_sets[columns]

    def measure_resident_bytes(self) -> int:
        arrays = [*self.stratum_sets[()].sample[1:], *(column.codes for column in self.rows.columns.values())]
        arrays += (
            array for each in self.stratum_sets.values() for array in (*each.grids, *each.sample.runs, *each.index)
        )
        arrays += self.stratum_row_counts.values()
        return sum(each.nbytes for each in self.synopsis.dictionaries.values()) + sum(array.nbytes for array in arrays)


def _divide_buckets(edges: np.ndarray, row_counts: np.ndarray, summary: ColumnSummary) -> tuple[np.ndarray, np.ndarray]:
    """Return the parts of the buckets `edges` in the time column's bins, and divide `row_counts` by their densities."""
    minimums, maximums = summary.minimums[1:], summary.maximums[1:]
    firsts, stops = maximums.searchsorted(edges[:, 0]), minimums.searchsorted(edges[:, 1])
    part_counts = (stops - firsts) * (row_counts > 0)
    buckets = np.arange(len(edges)).repeat(part_counts)
    bins = (firsts - part_counts.cumsum() + part_counts)[buckets] + np.arange(len(buckets))
    starts, ends = np.maximum(edges[buckets, 0], minimums[bins]), np.minimum(edges[buckets, 1], maximums[bins] + 1)
    weights = (summary.row_counts[1:] / (maximums - minimums + 1))[bins] * (ends - starts)
    part_rows = row_counts[buckets] * (weights / np.bincount(buckets, weights)[buckets])
    return np.column_stack([starts, ends]), np.maximum(part_rows, _MIN_PART_ROW_COUNT)


def _count_rows(stratum_set: StratumSet) -> np.ndarray:
    return np.concatenate([tier.totals.values[:, :, 0, 0].sum(0) for tier in stratum_set.tiers])
