"""The incidents of a measure: the time buckets in which a key's mean differs from that of their neighbors."""

from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from draftmark.model.format.model import SERIES, TOTALS, VALID, Marginals, Model
from draftmark.model.simd.lanes import TINY

INCIDENT_DEVIATION_COUNT = 3

_DAY_US = 86_400e6
_NEIGHBOR_COUNT = 3  # On each side.
MIN_BUCKET_COUNT = 12  # With fewer, a step or a trend looks like an incident at an end.
_SPREAD_QUANTILE, _NORMAL_SPREAD = 0.75, 1.15  # The second is that quantile of a standard normal's magnitude.


class Incidents(NamedTuple):
    level: int  # Of the key's TOTALS.
    # [bucket of `level`]: the sum beyond its baseline, or 0 if that is usual. The other buckets within one
    # of SERIES have their share of its excess, since an estimate gives them that.
    excesses: np.ndarray
    deviation: float  # Of one value. It and the next describe the whole table.
    max_distance: float  # Of any value from the mean.


def read_bucket_totals(marginals: Marginals, tier: np.void) -> np.ndarray:
    """Return the TOTALS of `tier` as [weight, key, bucket]."""
    shape = tier["weight_counts"][TOTALS], tier["key_count"], tier["bucket_counts"][TOTALS]
    return marginals.totals[tier["offsets"][TOTALS] :][: np.prod(shape)].reshape(shape)


def find_incidents(model: Model, name: str, family: int, key: int) -> Incidents:
    """Test the measure `name` from the finest time level on, since an incident stands out only in buckets as long.

    The `key` of `family` must have TOTALS.
    """
    encoding, marginals, grid = model.structure.encoding, model.families[family].marginals, model.time_grid
    weights, bins = encoding.measure_weights[name], model.fine_bins[encoding.column_indices[name]]
    tier = marginals.tiers[marginals.tiers["first_key"].searchsorted(key, "right") - 1]
    counts, sums = read_bucket_totals(marginals, tier)[list(weights[VALID:]), key - tier["first_key"]].astype(
        np.float64
    )
    finest_level, excesses = tier["time_levels"][TOTALS], np.zeros(len(counts))
    first_bins = grid.first_bins[grid.starts[finest_level] : grid.starts[finest_level + 1]]
    first_us, last_us = float(model.time_bins.minima.min()), float(model.time_bins.maxima.max())
    edges_us = np.append(np.append(first_us, encoding.time_bounds).take(first_bins), last_us).clip(first_us, last_us)
    for level in range(finest_level, -1, -1):
        parents = grid.parents[level].take(first_bins)
        excesses += counts * _measure_changes(counts, sums - excesses, edges_us, parents).take(parents)
    parents = grid.parents[max(tier["time_levels"][SERIES], 0)].take(first_bins)
    diluted = counts * (np.bincount(parents, excesses) / (np.bincount(parents, counts) + TINY)).take(parents)
    excesses = np.where(np.abs(diluted) > np.abs(excesses), diluted, excesses)
    value_count, has_values = bins.counts[1:].sum() + TINY, bins.counts[1:] > 0
    mean = bins.sums.sum() / value_count
    extremes = np.append(bins.minima[1:][has_values], bins.maxima[1:][has_values]) / encoding.measure_units[name]
    deviation = np.sqrt(abs(bins.squares.sum() / value_count - mean**2))
    return Incidents(int(finest_level), excesses, deviation, np.abs(extremes - mean).max(initial=0))


def _measure_changes(counts: np.ndarray, sums: np.ndarray, edges_us: np.ndarray, parents: np.ndarray) -> np.ndarray:
    """Return how far the mean of each unusual one of `parents` is from its baseline, and 0 for the others.

    A baseline is the median of the adjacent buckets, or of the same hours of the adjacent days if that fits better.
    """
    own_counts, own_sums = np.bincount(parents, counts), np.bincount(parents, sums)
    changes, buckets = np.zeros(len(own_counts)), own_counts.nonzero()[0]
    if len(buckets) < MIN_BUCKET_COUNT:
        return changes
    means, roots = own_sums[buckets] / own_counts[buckets], np.sqrt(own_counts[buckets])
    neighbors = [sliding_window_view(np.pad(means, _NEIGHBOR_COUNT, "reflect"), 2 * _NEIGHBOR_COUNT + 1)]
    if edges_us[-1] - edges_us[0] > _NEIGHBOR_COUNT * _DAY_US:
        shifts_us = _DAY_US * np.arange(-_NEIGHBOR_COUNT, _NEIGHBOR_COUNT + 1)
        times_us = edges_us.take(parents.searchsorted([buckets, buckets + 1]))[..., None] + shifts_us
        other_counts, other_sums = (
            np.diff(np.interp(times_us, edges_us, np.append(0, each.cumsum())), axis=0)[0] for each in (counts, sums)
        )
        other_means = np.where(other_counts > 0.5, other_sums / other_counts.clip(0.5), np.nan)
        other_means[:, _NEIGHBOR_COUNT] = means
        neighbors.append(other_means)
    distances = np.array([means - _compute_medians(each) for each in neighbors])
    scores = np.abs(distances) * roots
    spreads = np.array([_compute_spread(each, own_counts[buckets]) for each in scores])
    best = spreads.argmin()
    changes[buckets] = distances[best] * (scores[best] > INCIDENT_DEVIATION_COUNT * spreads[best])
    return changes


def _compute_medians(values: np.ndarray) -> np.ndarray:
    """Return `np.nanmedian(values, 1)`, which takes many times as long for short rows."""
    ordered, rows, counts = np.sort(values, 1), np.arange(len(values)), (~np.isnan(values)).sum(1)
    return (ordered[rows, (counts - 1) // 2] + ordered[rows, counts // 2]) / 2


def _compute_spread(magnitudes: np.ndarray, counts: np.ndarray) -> float:
    """Return a robust standard deviation. It weighs buckets by their `counts`, since incidents get finer ones."""
    order = magnitudes.argsort()
    index = counts.take(order).cumsum().searchsorted(_SPREAD_QUANTILE * counts.sum())
    return magnitudes[order[index]] / _NORMAL_SPREAD
