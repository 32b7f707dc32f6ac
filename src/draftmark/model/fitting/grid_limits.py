"""Widens a plan's time buckets before rows at scattered times make its grids too large.

A plan assumes that each window has its share of the time axis, but a grid is dense in every bucket that has a row.
"""

from collections import Counter

import numpy as np
from msgspec.structs import replace

from draftmark.model.fitting.plan import Resolution, SetPlan
from draftmark.model.fitting.time_buckets import MAX_WIDTH, WIDTHS, unite_buckets
from draftmark.model.synopsis.parts import NO_BINS
from draftmark.model.synopsis.structure import Structure

MAX_GRID_VALUE_COUNT = 24_000_000  # A merger holds about three decoded copies of a file, with 8 bytes a value.

_TOTALS_LAG = 3  # In doublings. Totals have few values and make groups of time exact, so bins are widened first.
_MAX_DOUBLING_COUNT = 64


def _widen_buckets(width: int, doubling_count: int) -> int:
    return int(WIDTHS[WIDTHS.searchsorted(min(width << max(doubling_count, 0), MAX_WIDTH))])


def _widen_resolution(resolution: Resolution, doubling_count: int) -> Resolution:
    return replace(
        resolution,
        totals_width=_widen_buckets(resolution.totals_width, doubling_count - _TOTALS_LAG),
        bins_width=_widen_buckets(resolution.bins_width, doubling_count),
    )


class GridLimiter:
    """`set_plans` have at most MAX_GRID_VALUE_COUNT values beyond one bucket, for all the times that were added."""

    def __init__(self, set_plans: tuple[SetPlan, ...]) -> None:
        self.set_plans = self._original_plans = set_plans
        self._stratum_counts = Counter[Resolution]()
        for tier in (tier for set_plan in set_plans for tier in set_plan.tiers):
            if min(tier.resolution.totals_width, tier.resolution.bins_width) < MAX_WIDTH:
                self._stratum_counts[tier.resolution] += tier.codes.shape[1]
        self._min_width = min((min(each.totals_width, each.bins_width) for each in self._stratum_counts), default=0)
        self._starts = self._ends = np.zeros(0, np.int64)
        self._doubling_count = 0

    def add_buckets(self, starts: np.ndarray, ends: np.ndarray, structure: Structure, moment_count: int) -> bool:
        """Return whether `set_plans` have changed."""
        if not self._stratum_counts:
            return False
        old_bucket_count, old_doubling_count = len(self._starts), self._doubling_count
        all_starts, all_ends = np.append(self._starts, starts), np.append(self._ends, ends)
        _, self._starts, self._ends = unite_buckets(all_starts, all_ends, self._min_width)
        if len(self._starts) in (old_bucket_count, 1):
            return False
        while (
            self._doubling_count < _MAX_DOUBLING_COUNT
            and self._count_entries(structure) * moment_count > MAX_GRID_VALUE_COUNT
        ):
            self._doubling_count += 1
        if self._doubling_count == old_doubling_count:
            return False
        self.set_plans = tuple(map(self._widen_set, self._original_plans))
        return True

    def _count_entries(self, structure: Structure) -> int:
        entry_counts = Counter[int]()  # Of one bucket, by width.
        for planned, stratum_count in self._stratum_counts.items():
            resolution = _widen_resolution(planned, self._doubling_count) if self._doubling_count else planned
            entry_counts[resolution.totals_width] += stratum_count * resolution.has_sums
            if resolution.bin_level != NO_BINS and structure.columns:
                bin_count = int(structure.compute_entry_offsets(resolution.bin_level)[-1])
                entry_counts[resolution.bins_width] += stratum_count * bin_count
        return sum(
            entry_count * (len(unite_buckets(self._starts, self._ends, width)[1]) - 1)
            for width, entry_count in entry_counts.items()
        )

    def _widen_set(self, plan: SetPlan) -> SetPlan:
        tiers = (
            replace(each, resolution=_widen_resolution(each.resolution, self._doubling_count)) for each in plan.tiers
        )
        return replace(plan, tiers=tuple(tiers), default=_widen_resolution(plan.default, self._doubling_count))
