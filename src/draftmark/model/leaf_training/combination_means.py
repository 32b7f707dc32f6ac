"""The regression of each weight on the group columns, for the combinations that keep only a row count.

Such a combination's mean is the table's mean times one factor for each of its values. Iterative proportional fitting
chooses the factors so that the combinations of each value add up to its exact total.
"""

import numpy as np

from draftmark.model.keys import KeySet
from draftmark.model.tiers import COUNT_TIER

_ITERATION_COUNT = 3


def fit_mean_factors(keys: KeySet, key_tiers: np.ndarray, row_counts: np.ndarray, totals: np.ndarray) -> np.ndarray:
    """Return float16 factors[weight, key that is no combination]. `totals` is [weight, key above COUNT_TIER]."""
    value_count = keys.first_combination
    factors, is_counted = np.ones((len(totals), value_count)), key_tiers[value_count:] == COUNT_TIER
    if not is_counted.any():
        return np.ones((len(totals), 0), np.float16)
    value_keys = keys.combinations + np.array(keys.family_starts[1:-2])[:, None]
    counted_keys, other_keys = value_keys.compress(is_counted, axis=1), value_keys.compress(~is_counted, axis=1)
    row_shares = row_counts[value_count:][is_counted] / max(row_counts[0], 1)
    with np.errstate(all="ignore"):  # Totals can be zero or overflow.
        for own_totals, own_factors in zip(totals[1:], factors[1:], strict=True):
            shares, estimates = own_totals / own_totals[0], row_shares.copy()
            known_shares = sum(np.bincount(each, shares[value_count:], value_count) for each in other_keys)
            targets = np.maximum(shares[:value_count] - known_shares, 0)
            for column_keys in list(counted_keys) * _ITERATION_COUNT:
                ratios = np.nan_to_num(targets / np.bincount(column_keys, estimates, value_count), nan=1, posinf=1)
                own_factors *= ratios
                estimates *= ratios[column_keys]
    return np.fmin(factors, np.finfo(np.float16).max).astype(np.float16)
