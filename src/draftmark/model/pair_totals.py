"""Imputes totals for the pairs of group values that have none, from the totals of each of their two values."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from draftmark.model.format.model import SUM, TOTALS, TOTALS_ROUNDING_SHARE, VALID, Family, Model
from draftmark.model.format.packed_mixture import PackedMixture, pack_mixture
from draftmark.model.shared_bins import read_key_totals
from draftmark.model.simd.lanes import TINY

_FLOAT32_ERROR = 1e-5  # Relative to a stored total. This and the next are those of `limit_moments`.
_MAX_ROUNDING_DEVIATION_COUNT = 7
_EXCESS_CHI_SQUARE = 5
_FIT_ROUND_COUNT = 6


class Remainder(NamedTuple):
    """The total of one weight over the unsummed pairs of each value of a key column. Arrays are [code]."""

    lows: np.ndarray  # Infinite, as are `highs`, if the value has no totals.
    highs: np.ndarray
    is_fitted: np.ndarray  # Whether rounding leaves enough of the total to impute from it.
    excesses: np.ndarray  # Over the table's mean, or 0 unless `is_fitted`.
    variances: np.ndarray  # Of the sum of the imputed totals, or 0 unless `is_fitted`.


def count_summed_keys(family: Family) -> int:
    """Return the number of keys with exact or rounded totals, which are the first ones."""
    tiers = family.marginals.tiers
    return max(int(tiers["key_count"] @ (tiers["bucket_counts"][:, TOTALS] > 0)), family.exact_totals.shape[1])


class PairTotals:
    """The pairs of one family from `first_key` on. Sums are in the model's units. Threads may fit a measure twice."""

    def __init__(self, model: Model, family_index: int) -> None:
        self._model, self._family_index, family = model, family_index, model.families[family_index]
        self.first_key, encoding = count_summed_keys(family), model.structure.encoding
        self.row_counts = family.marginals.row_counts[self.first_key :].astype(np.float64)
        self._names = sorted(family.key_codes, key=lambda name: -len(encoding.dictionaries[name]))
        self.codes = [family.key_codes[name][self.first_key :].astype(np.intp) for name in self._names]
        self.value_row_counts = [  # [key column][code]: the rows of its unsummed pairs.
            np.bincount(codes, self.row_counts, len(encoding.dictionaries[name]))
            for name, codes in zip(self._names, self.codes, strict=True)
        ]
        self._totals = np.zeros((encoding.weight_count, len(family.marginals.row_counts)))  # Written on demand.
        self._totals[0, self.first_key :] = self.row_counts
        self._remainders: dict[int, list[Remainder]] = {}
        self._packed_mixtures: dict[int, PackedMixture] = {}

    def get_packed_mixture(self, model: Model, names: list[str]) -> PackedMixture:
        """Return `model`, which may be thinned, with the imputed totals of the measures `names` as its exact ones.

        It is valid only for the keys from `first_key` on, and the limits that kernels derive from its totals are not.
        """
        for name in names:
            self.get_remainders(name, SUM)
        if (sample_size := len(model.sample.times)) not in self._packed_mixtures:
            families = list(model.families)
            families[self._family_index] = replace(families[self._family_index], exact_totals=self._totals)
            self._packed_mixtures[sample_size] = pack_mixture(replace(model, families=tuple(families)))
        return self._packed_mixtures[sample_size]

    def get_value_range(self, name: str) -> tuple[float, float]:
        encoding = self._model.structure.encoding
        bins, unit = self._model.fine_bins[encoding.column_indices[name]], encoding.measure_units[name]
        if not len(indices := bins.counts[1:].nonzero()[0] + 1):
            return 0.0, 0.0
        return float(bins.minima[indices].min()) / unit, float(bins.maxima[indices].max()) / unit

    def get_remainders(self, name: str, moment: int) -> list[Remainder]:
        """Return for each key column that of the SUM of the measure `name`, or of VALID if it is nullable."""
        encoding = self._model.structure.encoding
        weights, bins = encoding.measure_weights[name], self._model.fine_bins[encoding.column_indices[name]]
        if (weight := weights[moment]) not in self._remainders:
            value_count = bins.counts[1:].sum() + TINY
            if moment == VALID:
                mean = value_count / (bins.counts.sum() + TINY)
                self._fit_weight(weight, self.row_counts, mean, 1.0, (0.0, 1.0), False)
            else:
                if weights[VALID]:
                    self.get_remainders(name, VALID)
                mean, counts = bins.sums.sum() / value_count, self._totals[weights[VALID], self.first_key :]
                variance = abs(bins.squares.sum() / value_count - mean**2)
                self._fit_weight(weight, counts, mean, variance, self.get_value_range(name), True)
        return self._remainders[weight]

    def _sum_totals(self, family: Family, name: str, weight: int, is_rounded: bool) -> np.ndarray:
        """Return [(rows, total, rounding variance, float32 error), code of `name`] over the keys that have totals."""
        key_count, exact_count = count_summed_keys(family), family.exact_totals.shape[1]
        totals, marginals = read_key_totals(family, [weight])[0, :key_count], family.marginals
        row_counts, variances = marginals.row_counts[:key_count].astype(np.float64), np.zeros(key_count)
        deviations = marginals.rounding_deviations[exact_count:key_count, weight].view(np.float16).astype(np.float64)
        variances[exact_count:] = (
            self._model.rounding_ratio * TOTALS_ROUNDING_SHARE * deviations**2 * row_counts[exact_count:]
        )
        errors = _FLOAT32_ERROR * np.abs(totals) * is_rounded
        if len(family.key_codes) == 1:  # A subtrahend is never exact, since the difference cancels its digits.
            errors[:exact_count] = 0
        codes, size = family.key_codes[name][:key_count], len(self._model.structure.encoding.dictionaries[name])
        return np.array([np.bincount(codes, each, size) for each in (row_counts, totals, variances, errors)], float)

    def _fit_weight(
        self, weight: int, counts: np.ndarray, mean: float, variance: float, limits: tuple[float, float], is_sum: bool
    ) -> None:
        """Impute `weight` by iterative proportional fitting. Each pair has `counts` addends within `limits`."""
        remainders, targets = [], []
        for name, codes in zip(self._names, self.codes, strict=True):
            parent = next(each for each in self._model.families if list(each.key_codes) == [name])
            own = self._sum_totals(parent, name, weight, is_sum)
            summed = self._sum_totals(self._model.families[self._family_index], name, weight, is_sum)
            totals, noises = own[1] - summed[1], own[2] + summed[2]
            slacks = _MAX_ROUNDING_DEVIATION_COUNT * np.sqrt(noises) + own[3] + summed[3]
            is_known, value_counts = own[0] > 0, np.bincount(codes, counts, len(totals))
            excesses = totals - mean * value_counts
            is_fitted = is_known & (noises <= np.maximum(excesses**2 / _EXCESS_CHI_SQUARE, variance * value_counts))
            lows, highs = np.where(is_known, totals - slacks, -np.inf), np.where(is_known, totals + slacks, np.inf)
            remainders.append(Remainder(lows, highs, is_fitted, excesses * is_fitted, noises * is_fitted))
            targets.append(totals)
        floors, ceilings = counts * limits[0], counts * limits[1]
        imputed = np.clip(counts * mean, floors, ceilings)
        for index in [0, 1] * _FIT_ROUND_COUNT + [0]:  # The column with more values is fitted first and last.
            codes, size = self.codes[index], len(targets[index])
            changes = (targets[index] - np.bincount(codes, imputed, size)) * remainders[index].is_fitted
            distances = np.where(changes.take(codes) > 0, ceilings, floors) - imputed
            shares = np.abs(changes) / (np.abs(np.bincount(codes, distances, size)) + TINY)
            imputed += np.minimum(shares, 1).take(codes) * distances
        for codes, totals, each in zip(self.codes, targets, remainders, strict=True):
            each.variances[:] += ((totals - np.bincount(codes, imputed, len(totals))) * each.is_fitted) ** 2
        self._totals[weight, self.first_key :] = imputed
        self._remainders[weight] = remainders
