"""Reduces a synopsis to a budget, without its rows."""

import numpy as np
from msgspec.structs import replace

from draftmark.model.fitting.dictionary_limits import compact_dictionaries
from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.fitting.plan import Resolution, get_resolution
from draftmark.model.fitting.resolutions import Budget, ResolutionLadder, count_strata
from draftmark.model.fitting.sampling import filter_sample
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.synopsis.parts import Synopsis


def thin_sample(synopsis: Synopsis, level: int) -> Synopsis:
    """`level` must not depend on the sample's random draw, and so not on its size."""
    thinned = replace(synopsis, sample=filter_sample(synopsis.sample, level))
    return compact_dictionaries(thinned) if len(thinned.sample.levels) < len(synopsis.sample.levels) else thinned


def coarsen_grids(synopsis: Synopsis, value_count: float, settings: FittingSettings) -> Synopsis:
    """Return `synopsis` with about `value_count` values beyond one entry a stratum, in about a dozen tiers a set."""
    if not synopsis.row_count:
        return synopsis
    table, moment_count = synopsis.stratum_sets[0].tiers[0].totals, len(synopsis.moments)
    row_counts = table.values[:, 0, 0, 0]
    first, last = np.searchsorted(np.cumsum(row_counts), np.array([0.001, 0.999]) * row_counts.sum())
    budget = Budget(value_count, float(table.ends[last] - table.starts[first]))
    ladder = ResolutionLadder(synopsis.structure, moment_count, budget, settings)
    sets = [count_strata(stratum_set) for stratum_set in synopsis.stratum_sets]
    all_steps, set_plans = ladder.choose_steps(sets, synopsis.schema.group_columns), []
    for stratum_set, counts, steps in zip(synopsis.stratum_sets, sets, all_steps, strict=True):
        candidates, tiers = ladder.get_steps(stratum_set.columns), stratum_set.tiers
        max_steps = [_find_max_step(candidates, get_resolution(tier, moment_count)) for tier in tiers]
        limits = np.repeat(max_steps, [tier.codes.shape[1] for tier in tiers])
        set_plans.append(ladder.create_set_plan(counts, np.minimum(steps, limits) if counts.columns else steps))
    return merge_synopses([synopsis], tuple(set_plans))


def _find_max_step(steps: list[Resolution], available: Resolution) -> int:
    """Return the last step whose bin level `available` has, which keeps the number of tiers low."""
    return max(sum(step.bin_level <= available.bin_level for step in steps) - 1, 0)
