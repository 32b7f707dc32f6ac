"""Each cell's integral under independent filters, and the regressors of its error. No interval depends on them."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.cell_state import FIRST_FILTER_FEATURE, ROWS, SUM, UNSUMMED, VALUES
from draftmark.model.estimation.intervals import MEAN
from draftmark.model.jit import compile_helper

# A cell without bins has only the first two regressors, which are 0 in the others.
IS_UNBINNED, UNBINNED_MEAN, IS_BINNED, BINNED_MEAN, _UNBINNED_SHARE, _FIRST_FILTER_REGRESSOR = range(6)
# The log of the variance that the regression leaves is linear in these. The first is 1.
_HAS_NO_BINS, _SHARE_WITHOUT_BINS, _LOG_CUT_SHARE, SPREAD_FEATURE_COUNT = range(1, 5)
MAX_FILTER_COUNT = 4  # Further filters have no regressors.

_ODDS_RATIOS = (1 / 6, 6.0)
_MIN_PASS_RATE, _MIN_REGRESSED_PASS_RATE = 1e-4, 0.003
_MIN_CUT_SHARE = 0.02


class TableGuesses(NamedTuple):
    mean: float  # Of the value, and of its magnitude.
    magnitude: float
    uncontrolled_pass_rate: float  # Of the filters that have no features.


@compile_helper
def has_one_sign(mean: float, magnitude: float) -> bool:
    return abs(mean) > 0.9 * magnitude


@compile_helper
def has_bins(cell: Any, totals: np.ndarray) -> bool:
    return cell.feature_count > 1 and totals[1, ROWS] > 0


@compile_helper
def _get_pass_rate(totals: np.ndarray, feature: int, target: int) -> float:
    return min(max(totals[feature, target] / totals[1, target], _MIN_PASS_RATE), 1.0)


@compile_helper
def _integrate_values(totals: np.ndarray, guesses: TableGuesses) -> tuple[float, float]:
    """Return the share of the rows in the time range that match and have a value, and their mean."""
    base = 0 if totals[0, VALUES] > 0 else 1
    share = guesses.uncontrolled_pass_rate * totals[base, VALUES] / (totals[base, ROWS] - totals[base, UNSUMMED])
    mean, binned_mean = totals[base, SUM] / totals[base, VALUES], totals[1, SUM] / totals[1, VALUES]
    for feature in range(FIRST_FILTER_FEATURE, len(totals), 2):
        share *= _get_pass_rate(totals, feature, VALUES)
        if totals[feature, VALUES] > 0:
            passing_mean = totals[feature, SUM] / totals[feature, VALUES]
            is_scaled = has_one_sign(guesses.mean, guesses.magnitude) and passing_mean * binned_mean > 0
            mean = mean * (passing_mean / binned_mean) if is_scaled else mean + (passing_mean - binned_mean)
    return share, mean


@compile_helper
def fill_models(cell: Any, totals: np.ndarray, substitutes: np.ndarray, guesses: TableGuesses, models: Any) -> None:
    """Fill `models[target]`. `totals` are the cell's [feature, total].

    `cell.model` gives slices without bins the table's pass rates. Those of the cell's other slices are more probable.
    """
    row_count = cell.model[ROWS]
    value_count = cell.model[VALUES] + substitutes[0] * cell.model[UNSUMMED]
    total = cell.model[SUM] + substitutes[1] * cell.model[UNSUMMED]
    if has_bins(cell, totals):
        row_count = cell.range_rows * guesses.uncontrolled_pass_rate
        for feature in range(FIRST_FILTER_FEATURE, len(totals), 2):
            row_count *= _get_pass_rate(totals, feature, ROWS)
        value_count, total = substitutes[0] * row_count, substitutes[1] * row_count
        if totals[1, VALUES] > 0:
            share, mean = _integrate_values(totals, guesses)
            value_count, total = share * cell.range_rows, share * cell.range_rows * mean
    models[ROWS], models[VALUES] = cell.resolved[ROWS] + row_count, cell.resolved[VALUES] + value_count
    models[SUM] = cell.resolved[SUM] + total
    models[MEAN] = models[SUM] / models[VALUES]


@compile_helper
def describe_mean(mean: float, guesses: TableGuesses) -> float:
    """Return a regressor that grows with a cell's `mean`, and has no unit. It is not finite if there is none."""
    return np.log(mean / guesses.mean) if has_one_sign(guesses.mean, guesses.magnitude) else mean / guesses.magnitude


@compile_helper
def _compute_joint_gain(first: float, second: float, odds_ratio: float) -> float:
    """Return how much more often two filters with these pass rates and this odds ratio both pass than by chance."""
    total = 1 + (first + second) * (odds_ratio - 1)
    total += np.sqrt(max(total**2 - 4 * odds_ratio * (odds_ratio - 1) * first * second, 0.0))
    return 2 * (2 * odds_ratio - total) / (2 * odds_ratio + total)


@compile_helper
def count_regressors(filter_count: int) -> int:
    return _FIRST_FILTER_REGRESSOR + 4 * filter_count + (len(_ODDS_RATIOS) + 1) * filter_count * (filter_count - 1) // 2


@compile_helper
def fill_regressors(cell: Any, totals: np.ndarray, filters: np.ndarray, regressors: Any, spread_features: Any) -> int:
    """Set all but that of the mean, and return the number of `regressors`. `filters` is scratch space [filter, 2]."""
    spread_features[0] = 1.0
    if not has_bins(cell, totals):
        regressors[IS_UNBINNED] = 1.0
        spread_features[_HAS_NO_BINS] = spread_features[_SHARE_WITHOUT_BINS] = 1.0
        spread_features[_LOG_CUT_SHARE] = 0.0
        return IS_BINNED
    count, total_cut_share = _FIRST_FILTER_REGRESSOR, _MIN_CUT_SHARE
    for index in range(len(filters)):
        feature = FIRST_FILTER_FEATURE + 2 * index
        rate = max(_get_pass_rate(totals, feature, ROWS), _MIN_REGRESSED_PASS_RATE)
        # The share by which the filter changes the mean of the value.
        shift = min(max(totals[feature, SUM] / (rate * totals[1, SUM]) - 1, -2.0), 2.0) if totals[1, SUM] else 0.0
        cut_share = min(max(totals[feature + 1, ROWS], 0.0) / (2 * rate * totals[1, ROWS]), 2.0)
        regressors[count], regressors[count + 1] = cut_share, cut_share * (2 * rate - 1)
        regressors[count + 2], regressors[count + 3] = shift, np.log(rate)
        filters[index, 0], filters[index, 1], count = rate, shift, count + 4
        total_cut_share += cut_share
        for other in range(index):
            regressors[count], count = shift * filters[other, 1], count + 1
            for odds_ratio in _ODDS_RATIOS:
                regressors[count], count = _compute_joint_gain(rate, filters[other, 0], odds_ratio), count + 1
    unbinned_share = 1 - min(totals[1, ROWS] / max(totals[0, ROWS], cell.range_rows), 1.0)
    regressors[IS_UNBINNED] = regressors[UNBINNED_MEAN] = spread_features[_HAS_NO_BINS] = 0.0
    regressors[IS_BINNED] = 1.0
    regressors[_UNBINNED_SHARE] = spread_features[_SHARE_WITHOUT_BINS] = unbinned_share
    spread_features[_LOG_CUT_SHARE] = np.log(total_cut_share) / 2
    return count
