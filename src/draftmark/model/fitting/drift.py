"""Detects the files whose rows differ from what their plan expects. This affects width and cost, but not coverage."""

from draftmark.model.fitting.dictionary_limits import limit_dictionaries
from draftmark.model.fitting.limits import FileLimits, count_reducible_values
from draftmark.model.fitting.plan import Plan, get_resolution
from draftmark.model.fitting.sampling import are_sizes_budgeted
from draftmark.model.synopsis.parts import Synopsis
from draftmark.model.synopsis.priorities import FRACTIONS, LEVELS_PER_OCTAVE

_MAX_SCALED_RATIO = 4.01  # Two divisions of the sizes by 2. The factors of consecutive plans can differ as much.
_MAX_GRID_EXCESS = 4  # Of a window's values to those that the model budget allows.
_MAX_LASTING_EXCESS = 1.5  # Of the planned sample.


def has_divided_sizes(synopsis: Synopsis, plan: Plan) -> bool:
    """Under the sizes of `plan`, no value times its row's inverse size exceeds 1 / factor."""
    names = (moment.column for moment in plan.moments if moment.kind == "sum")
    return synopsis.sample.level > 0 and any(
        max(summary.max_scaled_negative, summary.max_scaled_positive) * factor > _MAX_SCALED_RATIO
        for name, factor in zip(names, plan.size_function.factors.tolist(), strict=True)
        if (summary := synopsis.summaries.get(name))
    )


def has_lost_columns(synopsis: Synopsis, plan: Plan) -> bool:
    """Return whether a category lacks the stratum set or the sampled values that `plan` gives it."""
    listed = {each.columns for each in synopsis.stratum_sets}
    unlisted = {each.columns for each in plan.stratum_sets} - listed
    return any(
        (name,) in unlisted or (name not in synopsis.sample.columns and name not in plan.omitted_columns)
        for name in synopsis.dictionaries
    )


def has_scattered_times(window: Synopsis, plan: Plan, limits: FileLimits) -> bool:
    """Return whether the grids of `window` have wider buckets than planned, or will get them from `limits`."""
    if count_reducible_values(window) > _MAX_GRID_EXCESS * limits.value_count:
        return True
    resolutions = (get_resolution(tier, len(window.moments)) for tier in window.stratum_sets[0].tiers)
    planned = plan.stratum_sets[0].default
    return any(each.bins_width > planned.bins_width or each.totals_width > planned.totals_width for each in resolutions)


def needs_new_plan(window: Synopsis, plan: Plan, limits: FileLimits) -> bool:
    """The sample of `window` must have been drawn under `plan`. Scattered times do not count, as no plan fits them."""
    max_sample_count = _MAX_LASTING_EXCESS * limits.planned_sample_count + limits.max_excess.row_count
    has_grown = has_divided_sizes(window, plan) or len(window.sample.levels) > max_sample_count
    is_budgeted = are_sizes_budgeted(plan.size_function.code_shares, limits.level)
    return (has_grown and is_budgeted) or has_lost_columns(window, plan)


def is_thinned(synopsis: Synopsis, limits: FileLimits) -> bool:
    """Return whether a new sample would have more than twice the sampling rate."""
    return synopsis.sample.level > limits.level + LEVELS_PER_OCTAVE


def exceeds_limits(stored: Synopsis, limits: FileLimits) -> bool:
    """`stored` is an existing file, which may have the lower level of a smaller table."""
    sample = stored.sample
    max_sample_count = limits.max_sample_count * max(FRACTIONS[sample.level] / FRACTIONS[limits.level], 1)
    return (sample.level > 0 and len(sample.levels) > max_sample_count) or limit_dictionaries(stored) is not stored
