"""Mutable grids and tiers, which grow in place as buckets and strata appear."""

from typing import NamedTuple

import numpy as np

from draftmark.model.fitting import kernels
from draftmark.model.fitting.plan import Resolution
from draftmark.model.fitting.time_buckets import unite_buckets
from draftmark.model.synopsis.parts import NO_BINS, Grid, Tier
from draftmark.model.synopsis.structure import Structure
from draftmark.model.vectors import allocate_aligned

_MAX_FINE_BIN_COUNT = 256


class MeasureMapping(NamedTuple):
    """For each moment and measure of a builder, its index in an added synopsis, or -1 if it is zero or NULL there."""

    moments: np.ndarray
    measures: np.ndarray


def _grow_array(array: np.ndarray, *min_lengths: int) -> np.ndarray:
    """Return `array`, or a copy padded with zeros whose first axes have at least `min_lengths`."""
    shape = [old if new <= old else max(new, 2 * old) for old, new in zip(array.shape, min_lengths, strict=False)]
    if tuple(shape) == array.shape[: len(shape)]:
        return array
    grown = allocate_aligned((*shape, *array.shape[len(shape) :]))
    grown[tuple(map(slice, array.shape))] = array
    return grown


def _project_measures(
    source: np.ndarray, projection: MeasureMapping, missing: float | tuple[float, float]
) -> np.ndarray:
    padding = np.full((len(source), 1, *source.shape[2:]), missing)
    return np.concatenate([source, padding], axis=1)[:, projection.measures]


class GridBuilder:
    """Stores buckets in slots, in order of their first use, so that a new bucket moves no values."""

    def __init__(self, width: int, entry_count: int, moment_count: int, measure_count: int) -> None:
        self._width, self._moment_count = width, moment_count
        self._starts = self._ends = self._slots = np.zeros(0, np.int64)
        self._slot_count = 0
        self.values = np.zeros((0, 0, entry_count, kernels.pad_moment_count(moment_count)))
        self._noise = np.zeros((0, measure_count))

    def reserve_buckets(self, starts: np.ndarray, ends: np.ndarray, stratum_count: int) -> np.ndarray:
        """Return the slot of each bucket, after growing `values` to hold them."""
        old_count = len(self._slots)
        all_starts, all_ends = np.append(self._starts, starts), np.append(self._ends, ends)
        indices, self._starts, self._ends = unite_buckets(all_starts, all_ends, self._width)
        slots = np.full(len(self._starts), -1)
        slots[indices[:old_count]] = self._slots
        for old in np.flatnonzero(slots[indices[:old_count]] != self._slots):
            self.values[slots[indices[old]]] += self.values[self._slots[old]]
        new = np.flatnonzero(slots < 0)
        slots[new] = self._slot_count + np.arange(len(new))
        self._slots, self._slot_count = slots, self._slot_count + len(new)
        self.values = _grow_array(self.values, self._slot_count, stratum_count)
        return slots[indices[old_count:]]

    def add_grid(
        self, grid: Grid, sources: np.ndarray, targets: np.ndarray, entries: np.ndarray, projection: MeasureMapping
    ) -> None:
        """Add the strata `sources` of `grid` to `targets`. `entries` has the target of each entry of `grid`."""
        slots = self.reserve_buckets(grid.starts, grid.ends, targets.max() + 1)
        moments = projection.moments[: self._moment_count]
        kernels.add_grid(self.values, slots, targets, entries, grid.values, np.arange(len(slots)), sources, moments)
        if grid.noise is not None and self._moment_count > 1:
            self._noise = _grow_array(self._noise, targets.max() + 1)
            noise = _project_measures(grid.noise[sources], projection, 0.0)
            self._noise[targets] = np.maximum(self._noise[targets], noise)

    def reserve_strata(self, stratum_count: int) -> None:
        self.values = _grow_array(self.values, 0, stratum_count)

    def count_rows(self, stratum_count: int) -> np.ndarray:
        """Return the rows of the first entry of each stratum."""
        self.reserve_strata(stratum_count)
        return self.values[self._slots, :stratum_count, 0, 0].sum(axis=0)

    def build_grid(self, strata: np.ndarray) -> Grid:
        values = np.zeros((len(self._slots), len(strata), self.values.shape[2], self._moment_count))
        buckets, targets, entries, moments = map(np.arange, values.shape)
        kernels.add_grid(values, buckets, targets, entries, self.values, self._slots, strata, moments)
        noise = _grow_array(self._noise, strata.max() + 1)[strata] if self._noise.any() else None
        return Grid(self._starts, self._ends, values, noise, self._width)


class TierBuilder:
    def __init__(self, resolution: Resolution, structure: Structure, moment_count: int, measure_count: int) -> None:
        self.resolution, self._structure = resolution, structure
        self.stratum_ids = np.zeros(0, np.int64)  # -1 for a stratum that moved to another tier.
        self._extremes = np.zeros((0, 2, kernels.pad_moment_count(moment_count) * resolution.has_extremes))
        moment_count = moment_count if resolution.has_sums else 1
        self._totals = GridBuilder(resolution.totals_width, 1, moment_count, measure_count)
        self._bins, self._entries = None, np.zeros((0, _MAX_FINE_BIN_COUNT), np.uint32)
        if resolution.bin_level != NO_BINS:
            self._entries = self._list_entries(resolution.bin_level)
            self._bins = GridBuilder(resolution.bins_width, self._entries.max() + 1, moment_count, measure_count)
        self._sums = slice(1, 1 + measure_count)

    def _list_entries(self, bin_level: int) -> np.ndarray:
        """Return the entry of each [column, fine bin]. Unused fine bins repeat the column's last entry."""
        offsets, fine_bins = self._structure.compute_entry_offsets(bin_level), np.arange(_MAX_FINE_BIN_COUNT)
        bins = [column.level_bins[bin_level].take(fine_bins, mode="clip") for column in self._structure.columns]
        return (offsets[:-1, None] + bins).astype(np.uint32)

    def append_strata(self, stratum_ids: np.ndarray) -> np.ndarray:
        """Return the indices of the new strata."""
        first_index, self.stratum_ids = len(self.stratum_ids), np.append(self.stratum_ids, stratum_ids)
        self._extremes = _grow_array(self._extremes, len(self.stratum_ids))
        self._extremes[first_index : len(self.stratum_ids)] = [[np.inf], [-np.inf]]
        return first_index + np.arange(len(stratum_ids))

    def add_rows(self, block: kernels.RowBlock, order: np.ndarray) -> None:
        """`order` is this tier's part of the result of `kernels.sort_rows`."""
        grids = [self._totals, self._bins] if self._bins else [self._totals]
        slots = [grid.reserve_buckets(block.starts, block.ends, len(self.stratum_ids)) for grid in grids]
        totals, bins = (grids[0].values, slots[0]), (grids[-1].values, slots[-1])
        kernels.add_rows(block, order, kernels.TierGrids(*totals, *bins, self._entries, self._extremes))

    def add_tier(self, tier: Tier, sources: np.ndarray, targets: np.ndarray, projection: MeasureMapping) -> None:
        """Add the strata `sources` of `tier`, whose resolution is at least that of `self`, to `targets`."""
        for grid in filter(None, (self._totals, self._bins)):
            grid.reserve_strata(len(self.stratum_ids))
        self._totals.add_grid(tier.totals, sources, targets, np.zeros(1, np.int64), projection)
        if self._bins and tier.bins:
            entries = np.empty(tier.bins.values.shape[2], np.int64)
            entries[self._list_entries(tier.bin_level)] = self._entries
            self._bins.add_grid(tier.bins, sources, targets, entries, projection)
        if self.resolution.has_extremes and tier.extremes is not None:
            extremes = _project_measures(tier.extremes[sources], projection, (np.inf, -np.inf))
            lows, highs = self._extremes[:, 0, self._sums], self._extremes[:, 1, self._sums]
            lows[targets] = np.minimum(lows[targets], extremes[..., 0])
            highs[targets] = np.maximum(highs[targets], extremes[..., 1])

    def list_nonempty_strata(self) -> np.ndarray:
        return np.flatnonzero((self._totals.count_rows(len(self.stratum_ids)) != 0) & (self.stratum_ids >= 0))

    def build_tier(self, strata: np.ndarray, codes: np.ndarray) -> Tier:
        bins = self._bins.build_grid(strata) if self._bins else None
        extremes = self._extremes[strata, :, self._sums].swapaxes(1, 2).copy() if self.resolution.has_extremes else None
        return Tier(codes, self._totals.build_grid(strata), self.resolution.bin_level, bins, extremes)
