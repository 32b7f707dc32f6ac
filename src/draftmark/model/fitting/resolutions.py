"""Distributes a budget of grid values over strata, from their exact row counts."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from draftmark.model.fitting.bins import LEVEL_BIN_COUNTS
from draftmark.model.fitting.plan import Resolution, SetPlan, TierPlan
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.time_buckets import HOUR, MAX_WIDTH, WIDTHS, choose_width
from draftmark.model.synopsis.parts import NO_BINS, StratumSet
from draftmark.model.synopsis.structure import Structure

_STEP_COUNT = 32
_FIRST_STEP_SCALE = 2.0**-8
_MIN_PAIR_SUMS_SCALE = 0.25
_MIN_EXTREMES_SCALE = 8
_MAX_LEARNED_SHARE = 0.1  # Of the budget, for the totals of learned sets.
_LEARNED_BUCKET_COUNT = 64  # A learned set needs days, and more buckets only if the table has fewer days than this.


class StratumCounts(NamedTuple):
    columns: tuple[str, ...]
    codes: np.ndarray  # int32 [column, stratum]
    row_counts: np.ndarray


class Budget(NamedTuple):
    """The grids of `window_count` windows, which together span `duration`, may each have `value_count` values."""

    value_count: float
    duration: float
    window_count: float = 1
    has_all_extremes: bool = True
    min_known_row_count: float = 0  # A plan does not list smaller pairs.
    window_row_count: int = 0  # 0 for a settled table.


def count_strata(stratum_set: StratumSet) -> StratumCounts:
    codes = [np.zeros((len(stratum_set.columns), 0), np.int32), *(tier.codes for tier in stratum_set.tiers)]
    row_counts = [np.zeros(0), *(tier.totals.values[:, :, 0, 0].sum(axis=0) for tier in stratum_set.tiers)]
    return StratumCounts(stratum_set.columns, np.hstack(codes), np.concatenate(row_counts))


class ResolutionLadder:
    """A chain of resolutions, each at least as fine as the previous one, for scales that double."""

    def __init__(self, structure: Structure, moment_count: int, budget: Budget, settings: FittingSettings) -> None:
        self._structure, self._moment_count, self._budget, self._settings = structure, moment_count, budget, settings
        self._steps: dict[bool, list[Resolution]] = {}  # By whether the strata are pairs.
        for is_pair in (False, True):
            steps = [self._create_resolution(_FIRST_STEP_SCALE * 2**step, is_pair) for step in range(_STEP_COUNT)]
            for step in range(_STEP_COUNT - 2, -1, -1):
                steps[step] = steps[step].intersect(steps[step + 1])
            self._steps[is_pair] = steps
        self._learned_widths: dict[tuple[str, ...], int] = {}

    def get_steps(self, columns: tuple[str, ...]) -> list[Resolution]:
        steps, width = self._steps[len(columns) == 2], self._learned_widths.get(columns)
        if width is None:
            return steps
        return [replace(each, totals_width=min(each.totals_width, width), has_sums=True) for each in steps]

    def _choose_learned_widths(self, sets: list[StratumCounts]) -> float:
        """Give all strata of each learned set sums, in the finest buckets that fit. Return their value count."""
        budget, used_count = self._budget, 0.0
        learned = [each for each in sets if tuple(sorted(each.columns)) in self._settings.learned_sets]
        min_width = min(choose_width(budget.duration, _LEARNED_BUCKET_COUNT), 24 * HOUR)
        for index, counts in enumerate(sorted(learned, key=lambda each: len(each.row_counts))):
            max_count = (_MAX_LEARNED_SHARE * budget.value_count - used_count) / (len(learned) - index)
            for width in WIDTHS[min_width <= WIDTHS].tolist():
                value_count = len(counts.row_counts) * self._count_values(Resolution(width, has_sums=True))
                if value_count <= max_count:
                    self._learned_widths[counts.columns], used_count = width, used_count + value_count
                    break
        return used_count

    def _create_resolution(self, scale: float, is_pair: bool) -> Resolution:
        """`scale` is about the number of entries of one binned column in one window."""
        settings, (_, duration, window_count, has_all_extremes, *_) = self._settings, self._budget
        totals_count = settings.totals_bucket_factor * (scale * window_count) ** settings.totals_bucket_exponent
        totals_count = min(totals_count, settings.max_bucket_count)
        bucket_count = settings.bins_bucket_factor * (scale * window_count) ** settings.bins_bucket_exponent
        bucket_count = min(bucket_count, totals_count)
        bins_width = choose_width(duration, bucket_count)
        bin_level = int(np.searchsorted(LEVEL_BIN_COUNTS, scale / max(1, bucket_count / window_count), "right")) - 1
        if bin_level < settings.min_bin_level or not self._structure.columns:
            bins_width, bin_level = MAX_WIDTH, NO_BINS
        has_sums = not is_pair or scale >= _MIN_PAIR_SUMS_SCALE or bin_level != NO_BINS or self._moment_count == 1
        has_extremes = (has_all_extremes and not is_pair) or scale >= _MIN_EXTREMES_SCALE
        return Resolution(choose_width(duration, totals_count), bins_width, bin_level, has_sums, has_extremes)

    def _count_values(self, resolution: Resolution) -> float:
        """Return the expected values of one stratum in one window."""
        window_duration = self._budget.duration / self._budget.window_count
        entry_count = 1 + window_duration / resolution.totals_width + resolution.has_extremes
        if resolution.bin_level != NO_BINS:
            bin_count = self._structure.compute_entry_offsets(resolution.bin_level)[-1]
            entry_count += bin_count * (1 + window_duration / resolution.bins_width)
        return entry_count * (self._moment_count if resolution.has_sums else 1)

    def choose_steps(self, sets: list[StratumCounts], group_columns: tuple[str, ...]) -> list[np.ndarray]:
        """Return the step of each stratum. The first step is exempt from the budget."""
        settings, max_value_count = self._settings, self._budget.value_count - self._choose_learned_widths(sets)
        weights: dict[tuple[str, ...], float] = {(name,): settings.group_weight for name in group_columns}
        weights[()] = settings.table_weight
        log_scales, costs = [], []
        for columns, _, row_counts in sets:
            weight = weights.get(columns, settings.pair_weight if len(columns) == 2 else settings.category_weight)
            log_scales.append(np.log2(weight * np.maximum(row_counts, 1) ** settings.resolution_exponent))
            values = np.array([self._count_values(resolution) for resolution in self.get_steps(columns)])
            costs.append(values - values[0])

        def list_steps(shift: float) -> list[np.ndarray]:
            return [np.clip(each + shift, 0, _STEP_COUNT - 1).astype(np.int64) for each in log_scales]

        low, high = -64.0, 16.0
        while high - low > 0.01:
            middle = (low + high) / 2
            value_count = sum(cost[steps].sum() for cost, steps in zip(costs, list_steps(middle), strict=True))
            low, high = (low, middle) if value_count > max_value_count else (middle, high)
        return list_steps(low)

    def create_set_plan(self, counts: StratumCounts, steps: np.ndarray) -> SetPlan:
        """Return tiers from the finest to the coarsest, each with its strata in order of their codes."""
        resolutions = self.get_steps(counts.columns)
        order = np.lexsort(counts.codes[::-1]) if counts.columns else np.arange(len(steps))
        steps = np.array([resolutions.index(resolution) for resolution in resolutions])[steps[order]]
        tiers = [TierPlan(counts.codes[:, order[steps == step]], resolutions[step]) for step in np.unique(steps)[::-1]]
        if counts.columns:
            default = self._steps[len(counts.columns) == 2][0]
            return SetPlan(counts.columns, tuple(tiers), default, self._learned_widths.get(counts.columns, 0))
        table = replace(resolutions[steps.max(initial=0)], has_extremes=True)
        return SetPlan((), (TierPlan(np.zeros((0, 1), np.int32), table),), table)
