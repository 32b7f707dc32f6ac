"""Reduces a synopsis to a budget, without its rows."""

import numpy as np
from msgspec.structs import replace

from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.fitting.resolutions import BASE_BIN_LEVEL, Budget, ResolutionLadder, count_strata
from draftmark.model.fitting.sampling import filter_sample
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.synopsis.parts import StratumSet, Synopsis

_MAX_BASE_SHARE = 0.6
_MIN_BASE_ROWS_PER_VALUE = 20  # With fewer, the sample serves the small strata better.


def thin_sample(synopsis: Synopsis, level: int) -> Synopsis:
    """`level` must not depend on the sample's random draw, and so not on its size."""
    return replace(synopsis, sample=filter_sample(synopsis.sample, level))


def coarsen_grids(synopsis: Synopsis, value_count: float, settings: FittingSettings) -> Synopsis:
    """Return `synopsis` with about `value_count` values beyond one entry a stratum, in about a dozen tiers a set."""
    if not synopsis.row_count:
        return synopsis
    table = synopsis.stratum_sets[0].tiers[0].totals
    row_counts = table.values[:, 0, 0, 0]
    first, last = np.searchsorted(np.cumsum(row_counts), np.array([0.001, 0.999]) * row_counts.sum())
    tiers = [
        tier for stratum_set in synopsis.stratum_sets if len(stratum_set.columns) == 1 for tier in stratum_set.tiers
    ]
    budget = Budget(
        value_count,
        float(table.ends[last] - table.starts[first]),
        base_value_count=_MAX_BASE_SHARE * value_count * (synopsis.row_count >= _MIN_BASE_ROWS_PER_VALUE * value_count),
        min_base_width=max(
            (tier.bins.width for tier in tiers if tier.bin_level >= BASE_BIN_LEVEL and tier.bins), default=0
        ),
    )
    ladder = ResolutionLadder(synopsis.structure, len(synopsis.moments), budget, settings)
    sets = [count_strata(stratum_set) for stratum_set in synopsis.stratum_sets]
    levels = [_list_bin_levels(stratum_set) for stratum_set in synopsis.stratum_sets]
    set_plans = [
        ladder.create_set_plan(counts, ladder.limit_steps(counts.columns, steps, own_levels))
        for counts, steps, own_levels in zip(
            sets, ladder.choose_steps(sets, synopsis.schema.group_columns, levels), levels, strict=True
        )
    ]
    return merge_synopses([synopsis], tuple(set_plans))


def _list_bin_levels(stratum_set: StratumSet) -> np.ndarray:
    return np.repeat(
        [tier.bin_level for tier in stratum_set.tiers], [tier.codes.shape[1] for tier in stratum_set.tiers]
    )
