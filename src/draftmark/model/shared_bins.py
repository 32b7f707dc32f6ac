"""The values of a category that share a bin of the table's profile, and how far their sums differ from its mean."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.model import PROFILE, SUM, TOTALS, Family, Model

_MIN_ERROR_SHARE = 2e-4  # Of the passing sum. Intervals allow this much for the rounding of float16.


class SharedBins(NamedTuple):
    bins: np.ndarray  # [code]
    row_counts: np.ndarray  # [code]
    bin_counts: np.ndarray  # [bin]
    magnitudes: np.ndarray  # [measure, bin]: per row, of the values' sums.
    excesses: np.ndarray  # [measure, code]: the sum, less the rows times the bin's mean. It is 0 if it is unknown.

    def hides_difference(self, codes: np.ndarray) -> bool:
        """Return whether the bins' means misstate a sum over `codes` by more than the error terms of cut bins allow.

        Those terms allow for the rows of the smaller side of each cut bin, at its mean.
        """
        counts = np.bincount(self.bins.take(codes), self.row_counts.take(codes), len(self.bin_counts))
        allowed_counts = np.minimum(counts, self.bin_counts - counts) + _MIN_ERROR_SHARE * counts
        return bool((np.abs(self.excesses.take(codes, 1).sum(1)) > self.magnitudes @ allowed_counts).any())


def _read_key_totals(family: Family, weights: list[int]) -> np.ndarray:
    """Return [index in `weights`, key], with NaN for the keys that have no sums."""
    marginals = family.marginals
    totals = np.full((len(weights), len(marginals.row_counts)), np.nan)
    for tier in marginals.tiers[marginals.tiers["bucket_counts"][:, TOTALS] > 0]:
        shape = max(weights, default=0) + 1, tier["key_count"], tier["bucket_counts"][TOTALS]
        grid = marginals.totals[tier["offsets"][TOTALS] :][: np.prod(shape)].reshape(shape)
        totals[:, tier["first_key"] :][:, : tier["key_count"]] = grid[weights].sum(2, dtype=np.float64)
    totals[:, : family.exact_totals.shape[1]] = family.exact_totals[weights]
    return totals


def measure_shared_bins(model: Model, name: str) -> SharedBins | None:
    """Return None if each value of the column `name` has its own bin, or if no family has the values' sums."""
    encoding = model.structure.encoding
    column = encoding.column_indices[name]
    bins = encoding.columns[column].levels.map_fine_bins(model.families[0].marginals.tiers[0]["bin_levels"][PROFILE])
    families = [each for each in model.families if name in each.attributes and len(each.key_codes) == 1]
    row_counts = model.fine_bins[column].counts.astype(np.float64)
    if not (families and encoding.measure_weights) or np.bincount(bins, row_counts > 0).max() < 2:
        return None
    family = min(families, key=lambda each: len(each.marginals.row_counts))
    totals = _read_key_totals(family, [weights[SUM] for weights in encoding.measure_weights.values()])
    keys = np.flatnonzero(~np.isnan(totals[0]))
    codes, key_counts, totals = family.get_codes(name, keys), family.marginals.row_counts.take(keys), totals[:, keys]
    key_bins, bin_counts = bins.take(codes), np.bincount(bins, row_counts)

    def average_bins(sums: np.ndarray) -> np.ndarray:
        known_counts = np.bincount(key_bins, key_counts, len(bin_counts)).clip(1)
        return np.array([np.bincount(key_bins, each, len(bin_counts)) for each in sums]) / known_counts

    key_excesses = totals - average_bins(totals).take(key_bins, 1) * key_counts
    excesses = np.array([np.bincount(codes, each, len(bins)) for each in key_excesses])
    return SharedBins(bins, row_counts, bin_counts, average_bins(np.abs(totals)), excesses)
