"""Chooses how much of each window's sample checks the mixtures, so that this work does not grow with the table.

Sampled rows inform a query most if all windows have one rate, so a query has one minimum rate.
"""

from collections.abc import Sequence

from draftmark.model.query.window_plans import WindowPlan

# The matching sampled rows that a query keeps: in all, per listed key and part, and per time group.
_MIN_MATCH_COUNT, _MATCHES_PER_KEY, _MATCHES_PER_TIME_GROUP = 25_000, 15, 1000
_INTERACTION_FACTOR = 4  # Under several filters no marginal is exact, so the sample corrects more.
_MIN_CHECKED_ROW_COUNT = 10_000  # That pass a part's filters in one window, for `check_mixture`.


def _estimate_shares(plan: WindowPlan) -> tuple[float, float]:
    """Return the shares of the window's rows that pass the filters, and that match, as if all were independent."""
    model, restriction, pass_share = plan.model, plan.restriction, 1.0
    for pass_count in plan.filters.pass_counts.values():
        pass_share *= pass_count / model.row_count
    match_share, row_counts = pass_share, plan.key_table.row_counts
    if len(plan.keys) < len(row_counts):
        match_share *= float(row_counts.take(plan.keys).sum()) / model.row_count
    if not restriction.covers_time:
        times = model.mixture.sample.times
        edges = times.searchsorted(restriction.conjunction.sorted_ranges[restriction.segments])
        match_share *= int((edges[:, 1] - edges[:, 0]).sum()) / max(len(times), 1)
    return pass_share, match_share


def _choose_sample(plan: WindowPlan, pass_share: float, min_rate: float) -> WindowPlan:
    for model in reversed(plan.model.thinned_models):
        pass_count = pass_share * len(model.mixture.sample.times) / plan.part_count
        if model.mixture.sample.rate >= min_rate and pass_count >= _MIN_CHECKED_ROW_COUNT:
            return plan.replace_model(model)
    return plan


def thin_samples(plans: Sequence[WindowPlan], time_group_count: int) -> Sequence[WindowPlan]:
    """Return the `plans` of one conjunction, each on the smallest of its window's samples that suffices."""
    thinnable = [plan for plan in plans if plan.model.thinned_models and not plan.matches_whole_keys]
    if not thinnable:
        return plans
    first = thinnable[0]
    key_count = len(first.keys) * first.part_count if first.restriction.positions else 1
    min_count = _MIN_MATCH_COUNT + key_count * time_group_count * _MATCHES_PER_KEY
    min_count += _MATCHES_PER_TIME_GROUP * time_group_count
    min_count *= _INTERACTION_FACTOR if len(first.filtered_columns) > 1 else 1
    max_rate = max(plan.model.thinned_models[0].mixture.sample.rate for plan in thinnable)
    if max_rate * sum(plan.model.row_count for plan in plans) < min_count:
        return plans
    shares = [_estimate_shares(plan) for plan in plans]
    match_count = sum(plan.model.row_count * match_share for plan, (_, match_share) in zip(plans, shares, strict=True))
    min_rate = min_count / max(match_count, 1)
    return [_choose_sample(plan, pass_share, min_rate) for plan, (pass_share, _) in zip(plans, shares, strict=True)]
