"""Integration of one leaf's shape: the share of its mass in a time range that passes all feature conditions."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.cells import FRACTION, MAX_CELL_COUNT, project_ranges
from draftmark.model.jit import compile_helper
from draftmark.model.joints import (
    Joint,
    TableFit,
    bound_by_marginals,
    bound_by_pairs,
    get_pair_index,
    get_triple_index,
    integrate_pair,
    integrate_triple,
)
from draftmark.model.leaf_view import Leaf, add_table, get_cdf, get_codes, get_dispersion, get_total
from draftmark.model.marginals import CUT_DTYPE, integrate_bins
from draftmark.model.quantize import decode_share
from draftmark.model.spans import CODE_LANE_COUNT
from draftmark.model.tiers import RESOLUTIONS
from draftmark.model.time_grid import MAX_LEVEL, TimeLevels
from draftmark.model.time_mass import COVERED, Coverage, cover_periods
from draftmark.model.windows import integrate_windows

# A dimension's feature, its ranges first to last in the cell being integrated, and their marginal.
_DIMENSION_DTYPE = np.dtype(
    [(name, np.int64) for name in ("feature", "first", "last")]
    + [(name, np.float64) for name in ("share", "variance", "misfit")]
)
_PAIR_DTYPE = np.dtype([(name, np.float64) for name in ("share", "variance", "down", "up")])
_MAX_PERIOD_COUNT = 1 << max(resolution.window_level for resolution in RESOLUTIONS)
_LOST_SHARE_MARGIN = 1.2  # The rows that a fourth filter removes are bounded from one pair, which has its own noise.


class Workspace(NamedTuple):
    positions: np.ndarray  # [level, (START, STOP, START_ERROR, STOP_ERROR)] of the current time range
    dimensions: np.ndarray  # _DIMENSION_DTYPE; 0 is time, which has no entry of its own
    cuts: np.ndarray  # CUT_DTYPE [2 * range + end]
    active: np.ndarray  # The dimensions that exclude some rows.
    cells: np.ndarray  # [position in `active`, row of a cell array, cell]
    pairs: np.ndarray  # _PAIR_DTYPE [one of the first three positions in `active`, a later position]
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


def allocate_workspace(features: np.ndarray, range_count: int, table_size: int) -> Workspace:
    dimensions = np.empty(len(features), _DIMENSION_DTYPE)
    dimensions["feature"] = features
    return Workspace(
        np.empty((MAX_LEVEL + 1, 4)),
        dimensions,
        np.empty(2 * range_count, CUT_DTYPE),
        np.empty(len(features), np.int64),
        np.empty((len(features), 4, MAX_CELL_COUNT)),
        np.empty((3, len(features)), _PAIR_DTYPE),
        np.empty((3, _MAX_PERIOD_COUNT + 1)),
        np.empty(table_size + CODE_LANE_COUNT),
    )


@compile_helper
def _get_active(work: Workspace, position: int) -> Any:
    return work.dimensions[work.active[position]]


@compile_helper
def _project_active(leaf: Leaf, weight: int, work: Workspace, count: int, is_triple: bool) -> None:
    """Project the ranges of the first `count` active dimensions on their pair cells or triple cells."""
    for position in range(count):
        dimension = _get_active(work, position)
        feature, cuts = leaf.features[dimension.feature], work.cuts[2 * dimension.first : 2 * dimension.last]
        if is_triple:
            edges = get_codes(leaf, feature.triple_edges, feature.triple_cell_count + 1)
        else:
            edges = get_codes(leaf, feature.pair_edges, feature.pair_cell_count + 1)
        project_ranges(get_cdf(leaf, feature, weight), edges, cuts, work.cells[position])


@compile_helper
def _mix_epochs(leaf: Leaf, start: int, size: int, coverage: Coverage, work: Workspace) -> None:
    """Fill work.table with the shares of the epochs' tables from byte `start` on, weighted by their covered mass."""
    for epoch in range(coverage.first, coverage.last + 1):
        codes = get_codes(leaf, start + epoch * size, size)
        add_table(codes, work.masses[COVERED, epoch], epoch == coverage.first, work.table)


@compile_helper
def _measure_table_fit(leaf: Leaf, weight: int, table_weights: int, coverage: Coverage) -> TableFit:
    if weight < table_weights:
        return TableFit(coverage.unresolved, 0.0)
    mean = get_total(leaf, weight) / get_total(leaf, 0)
    return TableFit(coverage.unresolved, np.sqrt(max(get_dispersion(leaf, weight) / mean - 1, 1e-12)))


@compile_helper
def get_table_size(starts: np.ndarray) -> int:
    """Return the cell count of all of a tier's pair tables, or triple tables, under one weight in one epoch."""
    return starts[len(starts) - 1]


@compile_helper
def locate_table(starts: np.ndarray, table: int, weight: int, table_weights: int, level: int) -> int:
    """Return the offset of a table's first epoch in its section of the record."""
    return (weight * (weight < table_weights) * get_table_size(starts) + starts[table]) << level


@compile_helper
def _join_pair(
    leaf: Leaf, weight: int, coverage: Coverage, fit: TableFit, work: Workspace, first: int, second: int
) -> Joint:
    """Return the joint share of the active dimensions at two positions, whose pair cells are projected."""
    if work.active[first] > work.active[second]:
        first, second = second, first
    offsets, row, column = leaf.offsets, _get_active(work, first), _get_active(work, second)
    if get_table_size(leaf.pair_starts) == 0:
        return bound_by_marginals(row.share, column.share)
    features = leaf.features[row.feature], leaf.features[column.feature]
    pair = get_pair_index(row.feature, column.feature, len(leaf.features))
    start = offsets.pairs + locate_table(leaf.pair_starts, pair, weight, offsets.pair_weights, offsets.pair_level)
    _mix_epochs(leaf, start, features[0].pair_cell_count * features[1].pair_cell_count, coverage, work)
    shares, drift = (row.share, column.share), decode_share(leaf.record[offsets.pair_drifts + pair])
    modalities = leaf.record[offsets.modalities + row.feature], leaf.record[offsets.modalities + column.feature]
    return integrate_pair(features, shares, work.cells[first], work.cells[second], work.table, fit, drift, modalities)


@compile_helper
def _join_pairs(leaf: Leaf, levels: TimeLevels, weight: int, work: Workspace, count: int) -> None:
    """Fill work.pairs for `count` active dimensions."""
    coverage = cover_periods(levels, leaf, weight, leaf.offsets.pair_level, work.positions, work.masses)
    fit = _measure_table_fit(leaf, weight, leaf.offsets.pair_weights, coverage)
    _project_active(leaf, weight, work, count if get_table_size(leaf.pair_starts) else 0, np.bool_(False))
    for second in range(1, count):
        for first in range(min(second, 3)):
            pair = work.pairs[first, second]
            pair.share, pair.variance, pair.down, pair.up = _join_pair(leaf, weight, coverage, fit, work, first, second)


@compile_helper
def _join_triple(leaf: Leaf, levels: TimeLevels, weight: int, work: Workspace) -> Joint:
    """Return the joint share of the first three active dimensions, without the errors of their pairs."""
    offsets, a, b, c = leaf.offsets, _get_active(work, 0), _get_active(work, 1), _get_active(work, 2)
    singles = a.share, b.share, c.share
    pairs = work.pairs[1, 2].share, work.pairs[0, 2].share, work.pairs[0, 1].share
    if get_table_size(leaf.triple_starts) == 0:
        return bound_by_pairs(singles, pairs)
    _project_active(leaf, weight, work, np.int64(3), np.bool_(True))
    fractions = (
        work.cells[0, FRACTION][: leaf.features[a.feature].triple_cell_count],
        work.cells[1, FRACTION][: leaf.features[b.feature].triple_cell_count],
        work.cells[2, FRACTION][: leaf.features[c.feature].triple_cell_count],
    )
    triple = get_triple_index(a.feature, b.feature, c.feature, len(leaf.features))
    start = locate_table(leaf.triple_starts, triple, weight, offsets.triple_weights, offsets.triple_level)
    coverage = cover_periods(levels, leaf, weight, offsets.triple_level, work.positions, work.masses)
    size = len(fractions[0]) * len(fractions[1]) * len(fractions[2])
    _mix_epochs(leaf, offsets.triples + start, size, coverage, work)
    fit = _measure_table_fit(leaf, weight, offsets.triple_weights, coverage)
    return integrate_triple(singles, pairs, fractions, work.table, fit)


@compile_helper
def _add_error(joint: Joint, sensitivity: float, variance: float, misfit: float) -> Joint:
    misfit *= sensitivity
    return Joint(joint.share, joint.variance + variance * sensitivity**2, joint.down + misfit, joint.up + misfit)


@compile_helper
def _get_other_pair(work: Workspace, position: int) -> Any:
    """Return the pair of the first three active dimensions that omits the one at `position`."""
    return work.pairs[int(position == 0), 2 - (position == 2)]


@compile_helper
def _propagate_errors(leaf: Leaf, work: Workspace, joint: Joint, count: int) -> Joint:
    """Add to the `joint` of the first `count` active dimensions, 2 or 3, the errors of its pairs and marginals."""
    for position in range(count):
        dimension = _get_active(work, position)
        if count == 2:
            others = _get_active(work, 1 - position).share
        else:
            pair = _get_other_pair(work, position)
            others, sensitivity = pair.share, 1.0
            if get_table_size(leaf.pair_starts):
                sensitivity = min(max(joint.share / max(others, 1e-12), dimension.share), 1.0)
            joint = _add_error(joint, sensitivity, pair.variance, max(pair.down, pair.up))
        sensitivity = max(
            joint.share / max(dimension.share, 1e-12), (others - joint.share) / max(1 - dimension.share, 1e-12)
        )
        # An error as large as the share itself is a missed point mass, whose rows may all pass the other dimensions.
        lumpiness = dimension.misfit / max(min(dimension.share, 1 - dimension.share), 1e-12)
        sensitivity = min(max(sensitivity, others, lumpiness * lumpiness), 1.0)
        joint = _add_error(joint, sensitivity, dimension.variance, dimension.misfit)
    return joint


@compile_helper
def _select_anchors(work: Workspace, count: int) -> None:
    """Move the three most selective of `count` active dimensions to the front, in column order."""
    active = work.active
    for position in range(3):
        for other in range(position + 1, count):
            if _get_active(work, other).share < _get_active(work, position).share:
                active[position], active[other] = active[other], active[position]
    for step in range(3):
        position = step & 1
        if active[position] > active[position + 1]:
            active[position], active[position + 1] = active[position + 1], active[position]


@compile_helper
def _apply_other_dimensions(work: Workspace, joint: Joint, count: int) -> Joint:
    """Restrict the anchors' `joint` by each later dimension, through its pair with the anchor that it follows most."""
    share, lost_share = joint.share, 0.0
    for position in range(3, count):
        dimension = _get_active(work, position)
        strongest, least_lost = dimension.share, 1.0
        for anchor in range(3):
            pair, anchor_share = work.pairs[anchor, position], _get_active(work, anchor).share
            conditional = pair.share / max(anchor_share, 1e-12)
            if abs(conditional - dimension.share) > abs(strongest - dimension.share):
                strongest = conditional
            least_lost = min(least_lost, anchor_share - pair.share + pair.down + dimension.misfit)
        share, lost_share = share * strongest, lost_share + _LOST_SHARE_MARGIN * least_lost
    removed = joint.share - share
    return Joint(share, joint.variance, joint.down + max(0.0, lost_share - removed), joint.up + removed)


@compile_helper
def join_dimensions(
    leaf: Leaf, levels: TimeLevels, weight: int, work: Workspace, count: int, is_screening: bool
) -> Joint:
    """Join `count` active dimensions: up to three from their tables, the least selective rest within bounds.

    With `is_screening`, return only the smallest marginal share, which no joint share exceeds.
    """
    if count == 0 or is_screening:
        share = 1.0
        for position in range(count):
            share = min(share, _get_active(work, position).share)
        return Joint(share, 0.0, 0.0, 0.0)
    if count == 1:
        dimension = _get_active(work, 0)
        return Joint(dimension.share, dimension.variance, dimension.misfit, dimension.misfit)
    if count > 3:
        _select_anchors(work, count)
    _join_pairs(leaf, levels, weight, work, count)
    pair = work.pairs[0, 1]
    joint = (
        _join_triple(leaf, levels, weight, work) if count > 2 else Joint(pair.share, pair.variance, pair.down, pair.up)
    )
    return _apply_other_dimensions(work, _propagate_errors(leaf, work, joint, min(count, 3)), count)


@compile_helper
def integrate_marginals(
    leaf: Leaf, levels: TimeLevels, weight: int, range_share: float, work: Workspace
) -> tuple[int, float, float]:
    """Integrate each dimension's ranges over a time range that holds `range_share` > 0 of the key's mass.

    Return the number of active dimensions, and a Shape's excluded_limit and included_limit.
    """
    active_count, excluded_limit, included_limit, coverage = 0, 0.0, 1.0, Coverage(-1, -1, 0.0)
    for index in range(1, len(work.dimensions)):
        dimension = work.dimensions[index]
        feature, cuts = leaf.features[dimension.feature], work.cuts[2 * dimension.first : 2 * dimension.last]
        marginal = integrate_bins(leaf, feature, weight, cuts)
        if marginal.low >= 1:
            continue
        if marginal.high > 0 and range_share < 1 - 1e-9:
            if coverage.first < 0:
                coverage = cover_periods(levels, leaf, weight, leaf.offsets.window_level, work.positions, work.masses)
            marginal = integrate_windows(
                leaf, feature, weight, marginal, cuts, coverage, work.masses, range_share, work.cells[0]
            )
        if marginal.high == 0:
            return 0, 1.0, 0.0
        excluded_limit, included_limit = excluded_limit + 1 - marginal.low, min(included_limit, marginal.high)
        dimension.share, dimension.variance, dimension.misfit = marginal.share, marginal.variance, marginal.misfit
        work.active[active_count] = index
        active_count += 1
    return active_count, excluded_limit, included_limit
