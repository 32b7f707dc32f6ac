"""The values of a category that share a bin of the table's profile, and how far their sums differ from its mean."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.model import PROFILE, SUM, TOTALS, Family, Marginals, Model
from draftmark.model.incidents import read_bucket_totals

_MIN_ERROR_SHARE = 2e-4  # Of the passing sum. Intervals allow this much for the rounding of float16.
_EXCESS_DEVIATION_COUNT = 3  # Of the noise in the sum of a bin.


class SharedBins(NamedTuple):
    bins: np.ndarray  # [code]
    row_counts: np.ndarray  # [code]
    bin_counts: np.ndarray  # [bin]
    magnitudes: np.ndarray  # [measure, bin]: per row, of the values' sums.
    excesses: np.ndarray  # [measure, code]: the sum, less the rows times the bin's mean.
    # Keys without sums share the remainder of their bin's sum in `excesses` by their rows, but any one may hold it.
    unsummed_counts: np.ndarray  # [code]: the rows of such keys.
    unsummed_totals: np.ndarray  # [bin]: the same.
    unsummed_excesses: np.ndarray  # [measure, bin]: how far the remainder is from the other keys' mean, beyond noise.

    def hides_difference(self, codes: np.ndarray) -> bool:
        """Return whether the bins' means misstate a sum over `codes` by more than the error terms of cut bins allow.

        Those terms allow for the rows of the smaller side of each cut bin, at its mean.
        """
        counts = np.bincount(self.bins.take(codes), self.row_counts.take(codes), len(self.bin_counts))
        allowed_counts = np.minimum(counts, self.bin_counts - counts) + _MIN_ERROR_SHARE * counts
        unsummed_counts = np.bincount(self.bins.take(codes), self.unsummed_counts.take(codes), len(self.bin_counts))
        is_split = (unsummed_counts > 0) & (unsummed_counts < self.unsummed_totals)
        errors = np.abs(self.excesses.take(codes, 1).sum(1)) + self.unsummed_excesses @ is_split
        return bool((errors > self.magnitudes @ allowed_counts).any())


def read_key_totals(family: Family, weights: list[int]) -> np.ndarray:
    """Return [index in `weights`, key], with NaN for the keys that have no sums."""
    marginals = family.marginals
    totals = np.full((len(weights), len(marginals.row_counts)), np.nan)
    for tier in marginals.tiers[marginals.tiers["bucket_counts"][:, TOTALS] > 0]:
        grid = read_bucket_totals(marginals, tier)
        totals[:, tier["first_key"] :][:, : tier["key_count"]] = grid[weights].sum(2, dtype=np.float64)
    totals[:, : family.exact_totals.shape[1]] = family.exact_totals[weights]
    return totals


def _read_bin_sums(table: Marginals, column: int, weights: list[int]) -> np.ndarray:
    """Return [index in `weights`, bin]: the sums of the `table`'s profile in the bins of `column`."""
    tier = table.tiers[0]
    first, stop = table.slot_starts[tier["bin_levels"][PROFILE], column : column + 2]
    offsets = tier["offsets"][PROFILE] + np.add.outer(
        tier["slot_counts"][PROFILE] * np.array(weights), range(first, stop)
    )
    return table.slot_sums.view(np.float16).take(offsets) * table.scales[0, weights, None].astype(np.float64)


def find_value_family(model: Model, name: str) -> Family | None:
    """Return the smallest family of one column whose keys determine the column `name`."""
    families = [each for each in model.families if name in each.attributes and len(each.key_codes) == 1]
    return min(families, key=lambda each: len(each.marginals.row_counts), default=None)


def measure_shared_bins(model: Model, name: str) -> SharedBins | None:
    """Return None if each value of the column `name` has its own bin, or if no family has the values' sums."""
    encoding = model.structure.encoding
    column = encoding.column_indices[name]
    bins = encoding.columns[column].levels.map_fine_bins(model.families[0].marginals.tiers[0]["bin_levels"][PROFILE])
    family, row_counts = find_value_family(model, name), model.fine_bins[column].counts.astype(np.float64)
    if not (family and encoding.measure_weights) or np.bincount(bins, row_counts > 0).max() < 2:
        return None
    weights, table = [each[SUM] for each in encoding.measure_weights.values()], model.families[0].marginals
    totals, bin_sums = read_key_totals(family, weights), _read_bin_sums(table, column, weights)
    codes, is_summed = family.get_codes(name, np.arange(totals.shape[1])), ~np.isnan(totals[0])
    key_bins, key_counts, size = bins.take(codes), family.marginals.row_counts, bin_sums.shape[1]

    def sum_bins(sums: np.ndarray) -> np.ndarray:
        return np.array([np.bincount(key_bins, each, size) for each in sums])

    totals, bin_counts = np.nan_to_num(totals), np.bincount(bins, row_counts, size)
    summed_counts, unsummed_totals = sum_bins(key_counts * np.array([is_summed, ~is_summed]))
    summed_sums = sum_bins(totals)
    remainders = (bin_sums - summed_sums) * (unsummed_totals > 0)
    totals += (remainders / unsummed_totals.clip(1)).take(key_bins, 1) * key_counts * ~is_summed
    key_excesses = totals - (sum_bins(totals) / bin_counts.clip(1)).take(key_bins, 1) * key_counts
    table_means = bin_sums.sum(1, keepdims=True) / bin_counts.sum()
    expected = unsummed_totals * np.where(summed_counts > 0, summed_sums / summed_counts.clip(1), table_means)
    columns = (model.fine_bins[encoding.column_indices[each]] for each in encoding.measure_weights)
    row_squares = np.array([each.squares.sum() for each in columns]) / bin_counts.sum()
    noises = np.sqrt(np.outer(row_squares, unsummed_totals + model.rounding_ratio * bin_counts))
    return SharedBins(
        bins,
        row_counts,
        bin_counts,
        sum_bins(np.abs(totals)) / bin_counts.clip(1),
        np.array([np.bincount(codes, each, len(bins)) for each in key_excesses]),
        np.bincount(codes, key_counts * ~is_summed, len(bins)),
        unsummed_totals,
        (np.abs(remainders - expected) - _EXCESS_DEVIATION_COUNT * noises).clip(0),
    )
