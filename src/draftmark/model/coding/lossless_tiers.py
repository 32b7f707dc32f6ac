"""Chooses the tiers whose totals and extremes are not rounded, so that their unfiltered aggregates stay exact."""

import numpy as np

from draftmark.model.synopsis.parts import Synopsis, Tier

_EXTRA_VALUE_BYTES = 4.0  # About what a lossless sum or extreme takes more than a rounded one.
_MIN_BUDGET_ROW_COUNT = 200_000  # A smaller synopsis gets the bytes of this many rows, which are a few tens of KB.

SetColumns = tuple[tuple[str, ...], ...]


def _count_values(tier: Tier, measure_count: int) -> int:
    extreme_count = 0 if tier.extremes is None else tier.extremes.size
    return int(np.count_nonzero(tier.totals.values[..., 0])) * measure_count + extreme_count


def choose_lossless_tiers(synopsis: Synopsis, raw_share: float, preferred_sets: SetColumns = ()) -> set[Tier]:
    """Return the tiers with the fewest values per row that together add at most `raw_share` of the raw bytes.

    The tiers of `preferred_sets` come first.
    """
    preferred = {tier for each in synopsis.stratum_sets if each.columns in preferred_sets for tier in each.tiers}
    costs = {
        tier: _EXTRA_VALUE_BYTES * _count_values(tier, len(synopsis.measures))
        for stratum_set in (synopsis.stratum_sets if raw_share else ())
        for tier in stratum_set.tiers
        if tier.totals.noise is None and tier.totals.values.shape[3] > 1
    }
    tiers = sorted(costs, key=lambda tier: costs[tier] / max(abs(tier.totals.values[..., 0].sum()), 1))
    tiers.sort(key=lambda tier: tier not in preferred)
    max_bytes = raw_share * synopsis.schema.raw_row_bytes * max(synopsis.row_count, _MIN_BUDGET_ROW_COUNT)
    return set(tiers[: np.cumsum([costs[tier] for tier in tiers]).searchsorted(max_bytes, "right")])
