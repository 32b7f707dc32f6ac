"""Integration of one leaf's shape: the share of its mass in a time range that passes all feature conditions."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.joints import (
    Joint,
    bound_by_marginals,
    bound_by_pairs,
    get_pair_index,
    get_triple_index,
    integrate_pair,
    integrate_triple,
    mix_epochs,
)
from draftmark.model.leaf_view import Leaf, Records, get_dispersion, get_prefixes, get_total
from draftmark.model.marginals import (
    FRACTION,
    get_cdf,
    integrate_bins,
    integrate_windows,
    project_ranges,
)
from draftmark.model.tiers import HAS_NULLS, PAIR, TRIPLE, Tiers
from draftmark.model.time_grid import TimeLevels
from draftmark.model.time_mass import cover_periods

_SHARE, _VARIANCE, _MISFIT = range(3)


class Workspace(NamedTuple):
    features: np.ndarray  # [dimension]
    choices: np.ndarray  # [dimension, (first, last)]: the ranges of the cell being integrated
    locations: np.ndarray  # [range, end, locate_value's result]
    levels: np.ndarray  # [range, end]
    active: np.ndarray  # The dimensions that exclude some rows.
    marginals: np.ndarray  # [dimension, (_SHARE, _VARIANCE, _MISFIT)]
    cells: np.ndarray  # [3, row of a cell array, cell]
    masses: np.ndarray  # cover_periods' result
    table: np.ndarray


class Shape(NamedTuple):
    """`share` and its errors are relative to the mass of the time range; the limits, to the key's whole mass."""

    share: float
    variance: float
    down: float
    up: float
    excluded_limit: float
    included_limit: float


@compile_kernel
def allocate_workspace(tiers: Tiers, features: np.ndarray, range_count: int) -> Workspace:
    table_size = 1
    for starts in (tiers.pair_starts, tiers.triple_starts):
        for index in range(starts.shape[1] - 1):
            table_size = max(table_size, starts[-1, index + 1] - starts[-1, index])
    return Workspace(
        features,
        np.zeros((len(features), 2), np.int64),
        np.empty((range_count, 2, 3)),
        np.empty((range_count, 2)),
        np.empty(len(features), np.int64),
        np.empty((len(features), 3)),
        np.empty((3, 4, 80)),
        np.empty((3, 2 + (1 << tiers.offsets[-1].window_level))),
        np.empty(table_size),
    )


@compile_helper
def _project(
    records: Records, tiers: Tiers, leaf: Leaf, partition: int, weight: int, work: Workspace, dimension: int, axis: int
) -> int:
    levels = work.levels[work.choices[dimension, 0] : work.choices[dimension, 1]]
    return project_ranges(records, tiers, leaf, partition, work.features[dimension], weight, levels, work.cells[axis])


@compile_helper
def _get_weight_variation(records: Records, offsets: Any, leaf: Leaf, weight: int, table_weights: int) -> float:
    if weight < table_weights:
        return 0.0
    mean = get_total(records, offsets, leaf, weight) / get_total(records, offsets, leaf, 0)
    return np.sqrt(max(get_dispersion(records, offsets, leaf, weight) / mean - 1, 1e-12))


@compile_helper
def _join_pair(
    records: Records, tiers: Tiers, leaf: Leaf, weight: int, coverage: Any, work: Workspace, first: int, second: int
) -> Joint:
    """Return the joint share of the dimensions first < second. `coverage` is that of the pair epochs."""
    offsets, starts = tiers.offsets[leaf.tier], tiers.pair_starts[leaf.tier]
    shares = work.marginals[first, _SHARE], work.marginals[second, _SHARE]
    if starts[-1] == 0:
        return bound_by_marginals(shares[0], shares[1])
    features = work.features[first], work.features[second]
    sides = (
        _project(records, tiers, leaf, PAIR, weight, work, first, 0),
        _project(records, tiers, leaf, PAIR, weight, work, second, 1),
    )
    position = (
        weight * (weight < offsets.pair_weights) * starts[-1]
        + starts[get_pair_index(features[0], features[1], len(tiers.features))]
    )
    table = work.table[: sides[0] * sides[1]]
    mix_epochs(
        records.u8[leaf.start + offsets.pairs + (position << offsets.pair_level) :], coverage, work.masses, table
    )
    variation = _get_weight_variation(records, offsets, leaf, weight, offsets.pair_weights)
    return integrate_pair(
        records, tiers, leaf, features, shares, sides, work.cells[0], work.cells[1], table, coverage[2], variation
    )


@compile_helper
def _join_triple(
    records: Records,
    tiers: Tiers,
    time_levels: TimeLevels,
    leaf: Leaf,
    weight: int,
    positions: np.ndarray,
    work: Workspace,
    pairs: Any,
) -> Joint:
    offsets, starts = tiers.offsets[leaf.tier], tiers.triple_starts[leaf.tier]
    a, b, c = work.active[0], work.active[1], work.active[2]
    singles = work.marginals[a, _SHARE], work.marginals[b, _SHARE], work.marginals[c, _SHARE]
    if starts[-1] == 0:
        return bound_by_pairs(singles, pairs)
    sides = (
        _project(records, tiers, leaf, TRIPLE, weight, work, a, 0),
        _project(records, tiers, leaf, TRIPLE, weight, work, b, 1),
        _project(records, tiers, leaf, TRIPLE, weight, work, c, 2),
    )
    triple = get_triple_index(work.features[a], work.features[b], work.features[c], len(tiers.features))
    position = weight * (weight < offsets.triple_weights) * starts[-1] + starts[triple]
    prefixes, table = get_prefixes(records, offsets, leaf, weight), work.table[: sides[0] * sides[1] * sides[2]]
    coverage = cover_periods(time_levels, offsets.bucket_level, offsets.triple_level, prefixes, positions, work.masses)
    mix_epochs(
        records.u8[leaf.start + offsets.triples + (position << offsets.triple_level) :], coverage, work.masses, table
    )
    fractions = work.cells[0, FRACTION], work.cells[1, FRACTION], work.cells[2, FRACTION]
    variation = _get_weight_variation(records, offsets, leaf, weight, offsets.triple_weights)
    return integrate_triple(singles, pairs, sides, fractions, table, coverage[2], variation)


@compile_helper
def _propagate_error(joint: Joint, share: float, others: float, variance: float, misfit: float) -> Joint:
    """Add to `joint` the error of one of its factors, `share`. `others` is the joint share of the other factors."""
    sensitivity = max(joint.share / max(share, 1e-12), (others - joint.share) / max(1 - share, 1e-12))
    sensitivity = min(max(sensitivity, others), 1.0)
    return Joint(
        joint.share,
        joint.variance + variance * sensitivity**2,
        joint.down + misfit * sensitivity,
        joint.up + misfit * sensitivity,
    )


@compile_helper
def _join_dimensions(
    records: Records,
    tiers: Tiers,
    time_levels: TimeLevels,
    leaf: Leaf,
    weight: int,
    positions: np.ndarray,
    work: Workspace,
    count: int,
) -> Joint:
    """Join `count` >= 2 active dimensions: up to three from their tables, the least selective rest within bounds."""
    offsets, active, marginals = tiers.offsets[leaf.tier], work.active, work.marginals
    for position in range(3 * (count > 3)):
        for other in range(position + 1, count):
            if marginals[active[other], _SHARE] < marginals[active[position], _SHARE]:
                active[position], active[other] = active[other], active[position]
    for position in (0, 1, 0):
        if count > 3 and active[position] > active[position + 1]:
            active[position], active[position + 1] = active[position + 1], active[position]
    prefixes = get_prefixes(records, offsets, leaf, weight)
    coverage = cover_periods(time_levels, offsets.bucket_level, offsets.pair_level, prefixes, positions, work.masses)
    a, b = active[0], active[1]
    joint = _join_pair(records, tiers, leaf, weight, coverage, work, a, b)
    others = marginals[b, _SHARE], marginals[a, _SHARE], 0.0
    lift, lost_share = 1.0, 0.0
    if count > 2:
        for dimension in active[3:count]:
            share, strongest, least_lost = marginals[dimension, _SHARE], marginals[dimension, _SHARE], 1.0
            for anchor in active[:3]:
                pair = _join_pair(
                    records, tiers, leaf, weight, coverage, work, min(anchor, dimension), max(anchor, dimension)
                )
                conditional = pair.share / max(marginals[anchor, _SHARE], 1e-12)
                strongest = conditional if abs(conditional - share) > abs(strongest - share) else strongest
                least_lost = min(
                    least_lost, marginals[anchor, _SHARE] - pair.share + pair.down + marginals[dimension, _MISFIT]
                )
            lift, lost_share = lift * strongest, lost_share + 1.2 * least_lost
        c = active[2]
        pairs = (
            _join_pair(records, tiers, leaf, weight, coverage, work, b, c),
            _join_pair(records, tiers, leaf, weight, coverage, work, a, c),
            joint,
        )
        others = pairs[0].share, pairs[1].share, pairs[2].share
        joint = _join_triple(records, tiers, time_levels, leaf, weight, positions, work, others)
        for index in range(3):
            pair, third = pairs[index], marginals[active[index], _SHARE]
            sensitivity = (
                min(max(joint.share / max(pair.share, 1e-12), third), 1.0) if tiers.pair_starts[leaf.tier, -1] else 1.0
            )
            misfit = max(pair.down, pair.up) * sensitivity
            joint = Joint(
                joint.share, joint.variance + pair.variance * sensitivity**2, joint.down + misfit, joint.up + misfit
            )
    for index in range(min(count, 3)):
        marginal = marginals[active[index]]
        joint = _propagate_error(joint, marginal[_SHARE], others[index], marginal[_VARIANCE], marginal[_MISFIT])
    share = joint.share * lift
    return Joint(
        share, joint.variance, joint.down + max(0.0, share - joint.share + lost_share), joint.up + joint.share - share
    )


@compile_helper
def integrate_shape(
    records: Records,
    tiers: Tiers,
    time_levels: TimeLevels,
    leaf: Leaf,
    weight: int,
    positions: np.ndarray,
    range_share: float,
    work: Workspace,
) -> Shape:
    """Integrate the ranges in work.choices over a time range that holds `range_share` > 0 of the key's mass."""
    offsets, active_count, excluded_limit, included_limit = tiers.offsets[leaf.tier], 0, 0.0, 1.0
    coverage = (-1, -1, 0.0)
    for dimension in range(1, len(work.features)):
        feature, first, last = work.features[dimension], work.choices[dimension, 0], work.choices[dimension, 1]
        cdf, count_cdf = get_cdf(records, tiers, leaf, feature, weight), get_cdf(records, tiers, leaf, feature, 0)
        levels, first_bin = work.levels[first:last], tiers.features[feature, HAS_NULLS]
        marginal = integrate_bins(cdf, count_cdf, weight > 0, first_bin, work.locations[first:last], levels)
        if marginal.low >= 1:
            continue
        if marginal.high > 0 and range_share < 1 - 1e-9:
            if coverage[0] < 0:
                prefixes = get_prefixes(records, offsets, leaf, weight)
                coverage = cover_periods(
                    time_levels, offsets.bucket_level, offsets.window_level, prefixes, positions, work.masses
                )
            marginal = integrate_windows(
                records,
                tiers,
                leaf,
                feature,
                weight,
                marginal,
                levels,
                coverage,
                range_share,
                work.masses,
                work.cells[0],
            )
        if marginal.high == 0:
            return Shape(0.0, 0.0, 0.0, 0.0, 1.0, 0.0)
        excluded_limit, included_limit = excluded_limit + 1 - marginal.low, min(included_limit, marginal.high)
        row = work.marginals[dimension]
        row[_SHARE], row[_VARIANCE], row[_MISFIT] = marginal.share, marginal.variance, marginal.misfit
        work.active[active_count] = dimension
        active_count += 1
    if active_count == 0:
        return Shape(1.0, 0.0, 0.0, 0.0, 0.0, 1.0)
    if active_count == 1:
        row = work.marginals[work.active[0]]
        return Shape(row[_SHARE], row[_VARIANCE], row[_MISFIT], row[_MISFIT], excluded_limit, included_limit)
    joint = _join_dimensions(records, tiers, time_levels, leaf, weight, positions, work, active_count)
    return Shape(joint.share, joint.variance, joint.down, joint.up, excluded_limit, included_limit)
