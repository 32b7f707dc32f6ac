"""Dependence that is finer than the cells of any leaf, as in b = 37 * a mod 100, measured on a sample of rows.

Sort the rows by one feature. If adjacent rows agree in another feature much more than rows a fraction of a cell apart
do, then part of a cell need not resemble the whole. A *strength* is the share of the worst case that intervals allow.
"""

from collections.abc import Sequence
from itertools import combinations, permutations

import numpy as np

from draftmark.model.container import Arrays
from draftmark.model.delta import choose_sample_rate
from draftmark.model.tiers import CATEGORICAL, KIND, Tiers

_MAX_SAMPLE_ROW_COUNT = 32_768
_MAX_COMPARISON_COUNT = 16_000_000  # Rows times ordered pairs of features.
_MIN_STRATUM_ROW_COUNT = 128
_FEATURE_STRATUM_COUNT = 128
_MAX_UNSHARED_TEXT_COUNT = 8  # Past this, text values share cells in large leaves too.
_LAG_SHARES = (0.013, 0.06)  # Of a stratum's rows. Neither is a multiple of the other, so no period hides from both.
_SMOOTH_GROWTH = 12.0  # Times a squared lag share: twice the variance share by which equal columns differ at that lag.
_NOISE_SIGMAS = 4.5
_STRENGTH_SIGMAS = 2.0


def choose_test_sample_rate(row_count: int, feature_count: int) -> float:
    sample_row_count = min(_MAX_SAMPLE_ROW_COUNT, _MAX_COMPARISON_COUNT / max(feature_count, 1) ** 2)
    return min(choose_sample_rate(row_count), sample_row_count / max(row_count, 1))


class _RankedSample:
    def __init__(self, values: np.ndarray, is_numeric: np.ndarray) -> None:
        self.levels = np.empty(values.shape, np.float32)  # [row, feature]: the middle of the value's ranks, from 0 to 1
        self._orders = {}
        for feature, column in enumerate(values.T):
            _, codes, counts = np.unique(column, return_inverse=True, return_counts=True)
            self.levels[:, feature] = ((counts.cumsum() - counts / 2) / len(column))[codes]
            if is_numeric[feature] or len(counts) > _MAX_UNSHARED_TEXT_COUNT:
                self._orders[feature] = np.argsort(codes.astype(np.min_scalar_type(len(counts))), kind="stable")
        self._scores = np.ascontiguousarray((self.levels / np.maximum(self.levels.std(0), 1e-6)).T)

    def measure_strengths(self, strata: np.ndarray) -> np.ndarray:
        """Return [sorting feature, other feature], comparing only rows that have the same value of `strata`."""
        strengths = np.zeros((len(self._scores), len(self._scores)))
        sizes = np.bincount(strata)
        is_tested = sizes >= _MIN_STRATUM_ROW_COUNT
        strata, sizes = np.where(is_tested, is_tested.cumsum(), -1).astype(np.uint16)[strata], sizes[is_tested]
        starts, own_sizes, positions = (
            (sizes.cumsum() - sizes).repeat(sizes),
            sizes.repeat(sizes),
            np.arange(sizes.sum()),
        )
        lags = [1, *(np.ceil(share * own_sizes).astype(np.int64) for share in _LAG_SHARES)]
        partners = [np.where(positions - lag >= starts, positions - lag, positions + lag) for lag in lags]
        smooth_shares = _SMOOTH_GROWTH * np.square(_LAG_SHARES)[:, None]
        for feature, order in self._orders.items() if len(positions) else ():
            scores = self._scores.take(order[np.argsort(strata[order], kind="stable")[: len(positions)]], axis=1)
            differences = (scores - scores.take(indices, axis=1) for indices in partners)
            shares = np.array([np.einsum("ij,ij->i", each, each) for each in differences]) / (2 * len(positions))
            excess = (shares[1:] - shares[0] - smooth_shares).max(0)
            excess[excess < _NOISE_SIGMAS * np.sqrt(2 / len(positions))] = 0
            strengths[feature] = np.minimum(_STRENGTH_SIGMAS * np.sqrt(excess), 1)
        np.fill_diagonal(strengths, 0)
        return strengths


def measure_fine_dependence(tiers: Tiers, samples: Sequence[tuple[np.ndarray, np.ndarray]]) -> Arrays:
    """Return a model's strengths, from the samples' values[row, feature] and keys[row, group column].

    `pair_strengths` is [feature whose cell is cut, other feature]; `triple_strengths` follows the triple tables.
    """
    feature_count, triple_count = len(tiers.features), tiers.triple_starts.shape[1] - 1
    pair_strengths, triple_strengths = np.zeros((feature_count, feature_count)), np.zeros(triple_count)
    if sum(len(values) for values, _ in samples) >= _MIN_STRATUM_ROW_COUNT and feature_count > 1:
        values, keys = map(np.concatenate, zip(*samples, strict=True))
        order = np.random.default_rng(0).permutation(len(values))  # Tied rows must not stay in order of time.
        sample = _RankedSample(values[order], tiers.features[:, KIND] != CATEGORICAL)
        for strata in (np.zeros(len(values), np.int32), *keys[order].T):
            pair_strengths = np.maximum(pair_strengths, sample.measure_strengths(strata))
        if triple_count:
            stratum_count = min(_FEATURE_STRATUM_COUNT, len(values) // (2 * _MIN_STRATUM_ROW_COUNT))
            strengths = [sample.measure_strengths((each * stratum_count).astype(np.int32)) for each in sample.levels.T]
            for index, triple in enumerate(combinations(range(feature_count), 3)):
                triple_strengths[index] = max(
                    max(strengths[a][b, c], pair_strengths[b, c]) for a, b, c in permutations(triple)
                )
    return {"pair_strengths": pair_strengths, "triple_strengths": triple_strengths}
