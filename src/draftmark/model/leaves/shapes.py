"""Integration of leaves' shapes: the share of their mass in a time range that passes all feature conditions."""

from typing import NamedTuple

from draftmark.model.jit import compile_helper, inline_helper
from draftmark.model.leaf_view import Leaves
from draftmark.model.leaves.dimensions import join_dimensions, store_marginal
from draftmark.model.leaves.joints import (
    Joint,
)
from draftmark.model.leaves.leaf_items import LeafQuery
from draftmark.model.leaves.marginals import integrate_bins
from draftmark.model.leaves.prefetch_queue import advance_prefetch
from draftmark.model.leaves.runs import get_cuts
from draftmark.model.leaves.time_mass import TimeMass
from draftmark.model.leaves.windows import cover_windows, integrate_windows, mix_windows
from draftmark.model.leaves.workspace import Workspace
from draftmark.model.vector_memory import load_tuple
from draftmark.model.vectors import Mask, Vector, broadcast_value, has_any_lane, select_value


class Shape(NamedTuple):
    """`share` and its errors are relative to the mass of the time range; the limits, to the key's whole mass."""

    share: Vector
    variance: Vector
    down: Vector
    up: Vector
    excluded_limit: Vector
    included_limit: Vector


@compile_helper
def _integrate_dimensions(leaves: Leaves, query: LeafQuery, index: int, is_live: Mask, work: Workspace) -> Shape:
    """Return the shape in the lanes `is_live`, whose mass in the time range is positive."""
    weight, mass, dimension_count = (
        query.weights[index],
        load_tuple(work.masses[index], TimeMass),
        len(query.region.columns),
    )
    zero, one, range_share = broadcast_value(0.0), broadcast_value(1.0), mass.estimate / mass.total
    joint, excluded_limit, included_limit, active_count = Joint(one, zero, zero, zero), zero, one, zero
    unresolved, change, is_covered = zero, zero, False
    for dimension in range(1, dimension_count):
        feature, cuts = leaves.features[work.dimensions[dimension].feature], get_cuts(work, dimension)
        for earlier in range(1, dimension if weight == 0 else 0):
            work.summary_weights[earlier, dimension] = -1
        advance_prefetch(leaves.records, work.prefetch_queue)
        marginal = integrate_bins(leaves, feature, weight, cuts)
        is_active = is_live & ~(marginal.low >= 1)
        is_restricted = is_active & (marginal.high > 0) & (range_share < 1 - 1e-9)
        if has_any_lane(is_restricted):
            edges, mixture = work.edges[index], work.windows[index, dimension]
            if not work.is_mixed[index, dimension]:  # All combinations of runs share the mixture.
                if not is_covered:
                    unresolved, is_covered = cover_windows(leaves, weight, mass, edges, work), True
                mix_windows(leaves, feature, weight, unresolved, mixture, work)
                work.is_mixed[index, dimension] = True
            restricted = integrate_windows(leaves, feature, weight, marginal, cuts, edges, mixture, mass, work)
            marginal = select_value(is_restricted, restricted, marginal)
        is_live &= marginal.high > 0
        if not has_any_lane(is_live):
            break
        excluded_limit += select_value(is_active, 1 - marginal.low, 0.0)
        included_limit = select_value(is_active, min(included_limit, marginal.high), included_limit)
        change = select_value(is_active, max(change, marginal.change), change)
        single = Joint(marginal.share, marginal.variance, marginal.misfit, marginal.misfit)
        joint, active_count = select_value(is_active, single, joint), active_count + is_active
        store_marginal(marginal, is_active, work.marginals[dimension])
    joint = join_dimensions(
        leaves, weight, mass, joint, select_value(is_live, active_count, 0.0), dimension_count, work
    )
    change *= active_count > 1
    shape = Shape(
        joint.share, joint.variance, max(joint.down, change), max(joint.up, change), excluded_limit, included_limit
    )
    return select_value(is_live, shape, Shape(zero, zero, zero, zero, one, zero))


@inline_helper
def integrate_shape(
    leaves: Leaves, query: LeafQuery, index: int, has_mass: Mask, count_shape: Shape, work: Workspace
) -> Shape:
    """Integrate the current runs under query.weights[index]. Past index 0, `count_shape` is the result for that one."""
    zero, one = broadcast_value(0.0), broadcast_value(1.0)
    is_shared = (index > 0) & ((query.weights[index] == 0) | (count_shape.excluded_limit == 0))
    is_needed = has_mass & (load_tuple(work.masses[index], TimeMass).estimate > 0) & ~is_shared
    if index > 0:  # Other weights build on the levels and the pair summaries of the count.
        is_needed &= (load_tuple(work.masses[0], TimeMass).estimate > 0) & (count_shape.included_limit > 0)
    # A mass that rounds to zero has no shape, and any share of its rounding error may pass.
    shape = select_value(is_shared, count_shape, Shape(zero, zero, zero, one, one, one))
    if has_any_lane(is_needed):
        shape = select_value(is_needed, _integrate_dimensions(leaves, query, index, is_needed, work), shape)
    return shape
