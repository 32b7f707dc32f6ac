"""The joint share of several features in a batch of leaves: which tables apply, and how their errors add."""

import math

import numpy as np

from draftmark.model.jit import compile_helper, inline_helper
from draftmark.model.leaf_view import Leaves, get_table_size, load_code, load_code_pair, load_total, locate_table
from draftmark.model.leaves.cells import FRACTION, project_ranges
from draftmark.model.leaves.joints import (
    Joint,
    PairSummary,
    TableFit,
    bound_by_marginals,
    bound_by_pairs,
    get_pair_index,
    get_triple_index,
    integrate_pair,
    integrate_triple,
    summarize_pair,
)
from draftmark.model.leaves.marginals import Marginal
from draftmark.model.leaves.periods import PAIR_EPOCHS, TRIPLE_EPOCHS, cover_periods, mix_tables
from draftmark.model.leaves.prefetch_queue import advance_prefetch
from draftmark.model.leaves.runs import get_cuts
from draftmark.model.leaves.time_mass import TimeMass
from draftmark.model.leaves.workspace import Workspace
from draftmark.model.quantize import decode_share
from draftmark.model.vector_memory import get_lanes, load_tuple, store_tuple
from draftmark.model.vectors import Mask, Vector, broadcast_value, find_first_lane, has_any_lane, select_value

_SHARE, _VARIANCE, _MISFIT, _ROLE = range(4)  # The fields of Workspace.marginals.
# The roles of a dimension. The anchors are the three most selective of those that exclude some rows.
_INACTIVE, _OTHER, _ANCHOR = range(3)
_LOST_SHARE_MARGIN = 1.2  # The rows that a fourth filter removes are bounded from one pair, which has its own noise.


@compile_helper
def store_marginal(marginal: Marginal, is_active: Mask, target: np.ndarray) -> None:
    """Fill a row of Workspace.marginals. A dimension `is_active` in the lanes where it excludes some rows."""
    store_tuple(
        target, (marginal.share, marginal.variance, marginal.misfit, select_value(is_active, _ANCHOR, _INACTIVE))
    )


@compile_helper
def _get_marginal(work: Workspace, position: int) -> np.ndarray:
    return work.marginals[work.active[position]]


@compile_helper
def _get_feature_index(work: Workspace, position: int) -> int:
    return work.dimensions[work.active[position]].feature


@compile_helper
def _get_pair(work: Workspace, first: int, second: int) -> tuple[int, int]:
    """Return two positions in work.active, in the order of their dimensions."""
    return (first, second) if work.active[first] < work.active[second] else (second, first)


@compile_helper
def _prepare_tables(leaves: Leaves, weight: int, mass: TimeMass, kind: int, count: int, work: Workspace) -> Vector:
    """Cover the epochs of one `kind`, and project the first `count` active dimensions on the cells of its tables.

    Return the share of the range that the epochs leave unresolved.
    """
    for position in range(count):
        feature, cuts = leaves.features[_get_feature_index(work, position)], get_cuts(work, work.active[position])
        edges = feature.triple_edges if kind == TRIPLE_EPOCHS else feature.pair_edges
        cell_count = feature.triple_cell_count if kind == TRIPLE_EPOCHS else feature.pair_cell_count
        advance_prefetch(leaves.records, work.prefetch_queue)
        project_ranges(leaves, feature, weight, edges, cell_count, cuts, work.cells[position])
    mass = mass if weight else load_tuple(work.masses[0], TimeMass)
    return cover_periods(leaves, weight, mass, kind, work.periods).unresolved


@compile_helper
def _measure_weight_variation(leaves: Leaves, is_weighted: bool, mass: TimeMass) -> Vector:
    """Return the weight's coefficient of variation, or 0 if the table that describes it `is_weighted`."""
    if is_weighted:
        return broadcast_value(0.0)
    return math.sqrt(max(mass.dispersion * load_total(leaves, np.int64(0)) / mass.total - 1, 1e-12))


@inline_helper
def _summarize_pair(
    leaves: Leaves, weight: int, unresolved: Vector, work: Workspace, first: int, second: int
) -> PairSummary:
    """Integrate the table of the active dimensions at two positions, whose pair cells are projected."""
    offsets, row, column = leaves.offsets, _get_feature_index(work, first), _get_feature_index(work, second)
    features, pair = (leaves.features[row], leaves.features[column]), get_pair_index(row, column, len(leaves.features))
    start = offsets.pairs + locate_table(leaves.pair_starts, pair, weight, offsets.pair_level)
    size = features[0].pair_cell_count * features[1].pair_cell_count
    mix_tables(leaves, start, size, PAIR_EPOCHS, work.periods, work.squares, work.table)
    advance_prefetch(leaves.records, work.prefetch_queue)
    codes, mass = load_code_pair(leaves, offsets.pair_drifts + 2 * pair, 0.0), load_tuple(work.masses[0], TimeMass)
    # A burst of dependence may lie wholly within the time range.
    drift = max(decode_share(codes[0]), min(decode_share(codes[1]) * mass.total / mass.estimate, 1.0))
    are_multimodal = (
        load_code(leaves, offsets.modalities + row, 0.0) > 0,
        load_code(leaves, offsets.modalities + column, 0.0) > 0,
    )
    rows, columns = work.cells[first], work.cells[second]
    strengths = leaves.dependence.pairs[row, column], leaves.dependence.pairs[column, row]
    return summarize_pair(features, rows, columns, work.table, drift, unresolved, are_multimodal, strengths)


@compile_helper
def _has_summaries(weight: int, count: int, work: Workspace) -> bool:
    for later in range(1, count):
        for anchor in range(min(later, 3)):
            first, second = _get_pair(work, anchor, later)
            if work.summary_weights[work.active[first], work.active[second]] != weight:
                return False
    return True


@inline_helper
def _join_pairs(
    leaves: Leaves, table_weight: int, unresolved: Vector, variation: Vector, count: int, work: Workspace
) -> None:
    """Fill work.pairs for `count` active dimensions. The weights without tables share the count's summaries."""
    for later in range(1, count):
        for anchor in range(min(later, 3)):
            first, second = _get_pair(work, anchor, later)
            shares = _get_marginal(work, first)[_SHARE], _get_marginal(work, second)[_SHARE]
            if get_table_size(leaves.pair_starts) == 0:
                store_tuple(work.pairs[anchor, later], bound_by_marginals(shares[0], shares[1]))
                continue
            row, column = work.active[first], work.active[second]
            if work.summary_weights[row, column] != table_weight:
                work.summary_weights[row, column] = table_weight
                summary = _summarize_pair(leaves, table_weight, unresolved, work, first, second)
                store_tuple(work.summaries[row, column], summary)
            summary = load_tuple(work.summaries[row, column], PairSummary)
            store_tuple(work.pairs[anchor, later], integrate_pair(summary, shares, variation))


@inline_helper
def _join_triple(leaves: Leaves, weight: int, fit: TableFit, work: Workspace) -> Joint:
    """Return the joint share of the first three active dimensions, without the errors of their pairs."""
    singles = _get_marginal(work, 0)[_SHARE], _get_marginal(work, 1)[_SHARE], _get_marginal(work, 2)[_SHARE]
    pairs = work.pairs[1, 2, _SHARE], work.pairs[0, 2, _SHARE], work.pairs[0, 1, _SHARE]
    if get_table_size(leaves.triple_starts) == 0:
        return bound_by_pairs(singles, pairs)
    a, b, c = _get_feature_index(work, 0), _get_feature_index(work, 1), _get_feature_index(work, 2)
    fractions = (
        work.cells[0, FRACTION][: leaves.features[a].triple_cell_count],
        work.cells[1, FRACTION][: leaves.features[b].triple_cell_count],
        work.cells[2, FRACTION][: leaves.features[c].triple_cell_count],
    )
    triple = get_triple_index(a, b, c, len(leaves.features))
    start = locate_table(leaves.triple_starts, triple, weight, leaves.offsets.triple_level)
    size = len(fractions[0]) * len(fractions[1]) * len(fractions[2])
    mix_tables(leaves, leaves.offsets.triples + start, size, TRIPLE_EPOCHS, work.periods, work.squares, work.table)
    return integrate_triple(singles, pairs, fractions, work.table, fit, leaves.dependence.triples[triple])


@compile_helper
def _add_error(joint: Joint, sensitivity: Vector, variance: Vector, misfit: Vector) -> Joint:
    variance, misfit = joint.variance + variance * sensitivity * sensitivity, misfit * sensitivity
    return Joint(joint.share, variance, joint.down + misfit, joint.up + misfit)


@compile_helper
def _propagate_errors(leaves: Leaves, work: Workspace, joint: Joint, count: int) -> Joint:
    """Add to the `joint` of the first `count` active dimensions, 2 or 3, the errors of its pairs and marginals."""
    for position in range(count):
        marginal = _get_marginal(work, position)
        share = marginal[_SHARE]
        if count == 2:
            others = _get_marginal(work, 1 - position)[_SHARE]
        else:
            pair = load_tuple(work.pairs[int(position == 0), 2 - (position == 2)], Joint)  # It omits `position`.
            others, sensitivity = pair.share, broadcast_value(1.0)
            if get_table_size(leaves.pair_starts):
                sensitivity = min(max(joint.share / max(others, 1e-12), share), 1.0)
            joint = _add_error(joint, sensitivity, pair.variance, max(pair.down, pair.up))
        sensitivity = max(joint.share / max(share, 1e-12), (others - joint.share) / max(1 - share, 1e-12))
        # An error as large as the share itself is a missed point mass, whose rows may all pass the other dimensions.
        lumpiness = marginal[_MISFIT] / max(min(share, 1 - share), 1e-12)
        sensitivity = min(max(max(sensitivity, others), lumpiness * lumpiness), 1.0)
        joint = _add_error(joint, sensitivity, marginal[_VARIANCE], marginal[_MISFIT])
    return joint


@compile_helper
def _apply_other_dimensions(work: Workspace, joint: Joint, count: int) -> Joint:
    """Restrict the anchors' `joint` by each later dimension, through its pair with the anchor that it follows most."""
    share, lost_share = joint.share, broadcast_value(0.0)
    for position in range(3, count):
        marginal = _get_marginal(work, position)
        strongest, least_lost = marginal[_SHARE], broadcast_value(1.0)
        for anchor in range(3):
            pair, anchor_share = load_tuple(work.pairs[anchor, position], Joint), _get_marginal(work, anchor)[_SHARE]
            conditional = pair.share / max(anchor_share, 1e-12)
            is_stronger = abs(conditional - marginal[_SHARE]) > abs(strongest - marginal[_SHARE])
            strongest = select_value(is_stronger, conditional, strongest)
            least_lost = min(least_lost, anchor_share - pair.share + pair.down + marginal[_MISFIT])
        share, lost_share = share * strongest, lost_share + _LOST_SHARE_MARGIN * least_lost
    removed = joint.share - share
    return Joint(share, joint.variance, joint.down + max(0.0, lost_share - removed), joint.up + removed)


@inline_helper
def _join_active(leaves: Leaves, weight: int, mass: TimeMass, count: int, work: Workspace) -> Joint:
    """Join `count` > 1 active dimensions: up to three from their tables, the least selective rest within bounds."""
    unresolved = variation = broadcast_value(0.0)
    table_weight = np.int64(0)
    for kind in range(PAIR_EPOCHS, TRIPLE_EPOCHS + (count > 2)):
        is_pair = kind == PAIR_EPOCHS
        is_weighted = weight < (leaves.offsets.pair_weights if is_pair else leaves.offsets.triple_weights)
        table_weight, variation = weight * is_weighted, _measure_weight_variation(leaves, is_weighted, mass)
        has_tables = get_table_size(leaves.pair_starts if is_pair else leaves.triple_starts) > 0
        if has_tables and not (is_pair and _has_summaries(table_weight, count, work)):
            unresolved = _prepare_tables(leaves, table_weight, mass, kind, count if is_pair else 3, work)
        if is_pair:
            _join_pairs(leaves, table_weight, unresolved, variation, count, work)
    joint = load_tuple(work.pairs[0, 1], Joint)
    if count > 2:
        joint = _join_triple(leaves, table_weight, TableFit(unresolved, variation), work)
    return _apply_other_dimensions(work, _propagate_errors(leaves, work, joint, min(count, 3)), count)


@compile_helper
def _select_anchors(marginals: np.ndarray) -> None:
    """Leave the role _ANCHOR only to the three most selective dimensions of each lane."""
    for dimension in range(1, len(marginals)):
        share, role, rank = marginals[dimension, _SHARE], marginals[dimension, _ROLE], broadcast_value(0.0)
        for other in range(1, len(marginals)):
            is_ahead = marginals[other, _SHARE] <= share if other < dimension else marginals[other, _SHARE] < share
            rank += is_ahead & (marginals[other, _ROLE] > _INACTIVE)
        marginals[dimension, _ROLE] = select_value(rank < 3, role, min(role, _OTHER))


@compile_helper
def _list_active(marginals: np.ndarray, lane: int, active: np.ndarray) -> tuple[int, Mask]:
    """List the anchors of `lane`, then its other active dimensions. Return their count and the lanes that agree."""
    count, is_same = 0, broadcast_value(True)
    for role in range(_ANCHOR, -1, -1):
        for dimension in range(1, len(marginals)):
            if get_lanes(marginals[dimension], _ROLE)[lane] == role:
                active[count] = dimension
                count, is_same = count + (role != _INACTIVE), is_same & (marginals[dimension, _ROLE] == role)
    return count, is_same


@inline_helper
def join_dimensions(
    leaves: Leaves,
    weight: int,
    mass: TimeMass,
    single: Joint,
    active_counts: Vector,
    dimension_count: int,
    work: Workspace,
) -> Joint:
    """Return the joint share of the active dimensions in work.marginals, or `single` in lanes with at most one."""
    joint, is_pending, marginals = single, active_counts > 1, work.marginals[:dimension_count]
    if has_any_lane(active_counts > 3):
        _select_anchors(marginals)
    while has_any_lane(is_pending):  # Lanes whose dimensions have the same roles are joined together.
        count, is_same = _list_active(marginals, find_first_lane(is_pending), work.active)
        joint = select_value(is_same, _join_active(leaves, weight, mass, count, work), joint)
        is_pending &= ~is_same
    return joint
