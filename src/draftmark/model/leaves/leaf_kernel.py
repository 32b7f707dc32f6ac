"""The kernel that integrates a region over the keys of one trained model, LANE_COUNT items of one tier at a time.

Helpers are inlined and compiled once per call site, so each large one has a single call site.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

from draftmark.model.axes import Region
from draftmark.model.descriptors import Descriptor, load_descriptor
from draftmark.model.jit import compile_helper, compile_hot_kernel, inline_helper
from draftmark.model.leaf_model import LeafArrays, LeafModel
from draftmark.model.leaf_view import Leaves, load_total, open_leaves
from draftmark.model.leaves.leaf_items import ALL_STRIPES, NO_GROUP, LeafQuery, list_items
from draftmark.model.leaves.leaf_partials import add_lane_partials, measure_borrowed, measure_shaped, measure_unfiltered
from draftmark.model.leaves.leaf_prefetch import plan_prefetch
from draftmark.model.leaves.periods import list_periods
from draftmark.model.leaves.prefetch_queue import advance_prefetch, clear_sections, start_prefetch
from draftmark.model.leaves.runs import advance_runs, locate_runs, measure_runs, select_run
from draftmark.model.leaves.shapes import Shape, integrate_shape
from draftmark.model.leaves.time_mass import TimeMass, integrate_time
from draftmark.model.leaves.time_positions import START, STOP
from draftmark.model.leaves.workspace import LENDER_FIELD_COUNT, Capacity, Workspace, get_workspace
from draftmark.model.partials import Slots, find_slot
from draftmark.model.spans import cast_span, convert_to_spans, prefetch_item
from draftmark.model.tasks import Task
from draftmark.model.tiers import BUCKETS_TIER, COUNT_TIER, FIRST_SHAPED_TIER
from draftmark.model.vector_memory import gather_floats, get_lanes, load_tuple, store_tuple
from draftmark.model.vectors import LANE_COUNT, Mask, Vector, broadcast_value, has_any_lane, pack_mask, select_value
from draftmark.model.weights import ZERO_WEIGHT
from draftmark.query_budget import check_budget

_RECORD_START, _TIME_SHARE, _TIME_RANGE, _LENDER, _ESTIMATE, _LIMIT = range(6)  # In lane_values.


def integrate_leaves(
    tasks: Sequence[Task[LeafModel]], slots: Slots, partials: np.ndarray, stripe_mask: int = ALL_STRIPES
) -> None:
    """Add each task's integral to partials[slot of each key's group and cell, weight], for the groups' stripes."""
    region = None
    for task in tasks:
        check_budget()
        if task.region is not region:
            region, weight_count = task.region, partials.shape[1]
            combination_count, run_length = measure_runs(region)
            lender_value_count = combination_count * weight_count * LENDER_FIELD_COUNT
            work = get_workspace(Capacity(len(region.columns), run_length, weight_count, lender_value_count))
        keys, groups = task.selection.keys, task.selection.groups
        query = LeafQuery(task.region, task.weights, keys, groups, stripe_mask, combination_count)
        _integrate_keys(task.model.descriptor, query, work, slots, partials)


@compile_helper
def _locate_time_ranges(
    model: LeafArrays, leaves: Leaves, time_ranges: Vector, needs_periods: bool, work: Workspace
) -> None:
    """Fill work.positions, and work.periods if `needs_periods`, for each lane's time range."""
    offsets, positions = leaves.offsets, work.lists.positions[0]
    indices = time_ranges * (len(positions) * len(work.positions))
    for field in range(len(work.positions)):
        work.positions[field] = gather_floats(positions[offsets.bucket_level][field:], indices)
    for kind in range(len(work.periods.ends) * needs_periods):
        level = (offsets.window_level, offsets.pair_level, offsets.triple_level)[kind]
        start, stop = gather_floats(positions[level][START:], indices), gather_floats(positions[level][STOP:], indices)
        list_periods(model.levels, offsets.bucket_level, level, start, stop, kind, work.periods)


@compile_helper
def _load_key_total(model: LeafArrays, key: int, weight: int) -> float:
    start = model.keys.record_starts[key] + model.layouts.offsets[model.keys.tiers[key]].totals
    return cast_span(model.records, start, np.float64, weight + 1)[weight]


@compile_helper
def _estimate_combination(model: LeafArrays, key: int, weight: int) -> tuple[float, float]:
    """Return the estimate and the upper limit of the total of a combination that has only a row count."""
    means, row_count, column_count = model.means, model.keys.row_counts[key], len(model.means.combinations)
    estimate = _load_key_total(model, np.int64(0), weight) * (row_count / model.keys.row_counts[0])
    limit, combination = row_count * model.weight_maxima[weight], key - means.family_starts[column_count + 1]
    for column in range(column_count):
        value_key = means.family_starts[column + 1] + means.combinations[column, combination]
        estimate *= means.factors[weight, value_key]
        limit = min(limit, _load_key_total(model, value_key, weight))
    return estimate, limit


@compile_helper
def _estimate_unbucketed(
    model: LeafArrays, leaves: Leaves, tier: int, items: np.ndarray, weight: int, values: np.ndarray
) -> TimeMass:
    """Return the mass of keys that have only totals, or only a row count, from the share of their time spans."""
    keys, zero = model.keys, broadcast_value(0.0)
    if tier > COUNT_TIER and weight > 0:
        total = low = high = load_total(leaves, weight)
    else:
        for lane in range(LANE_COUNT):
            key = items[min(lane, len(items) - 1)].key
            estimate = limit = np.float64(keys.row_counts[key])
            if weight > 0:
                estimate, limit = _estimate_combination(model, np.int64(key), weight)
            get_lanes(values, _ESTIMATE)[lane], get_lanes(values, _LIMIT)[lane] = estimate, limit
        total, high = values[_ESTIMATE], values[_LIMIT]
        low = zero if weight > 0 else total
    low = select_value(values[_TIME_SHARE] == 1, low, 0.0)
    return TimeMass(total * values[_TIME_SHARE], zero, high, low, high, zero, total, zero, zero, zero)


@compile_helper
def _measure_masses(
    model: LeafArrays,
    leaves: Leaves,
    tier: int,
    items: np.ndarray,
    weights: np.ndarray,
    has_lender: bool,
    work: Workspace,
) -> Mask:
    """Fill work.masses with the mass in the time range under each weight. Return the lanes where the first has any."""
    has_mass = broadcast_value(False)
    for index in range(len(weights)):
        if weights[index] != ZERO_WEIGHT:
            advance_prefetch(leaves.records, work.prefetch_queue)
            if tier >= BUCKETS_TIER:
                mass = integrate_time(leaves, weights[index], work.positions)
            else:
                mass = _estimate_unbucketed(model, leaves, tier, items, weights[index], work.lane_values)
            store_tuple(work.masses[index], mass)
            has_mass |= (mass.high > 0) & (index == 0)
        if not (has_any_lane(has_mass) or has_lender):
            break
    return has_mass


@compile_helper
def _lend_shape(shape: Shape, items: np.ndarray, stride: int, values: np.ndarray, shapes: np.ndarray) -> None:
    """Write the share and the limits of each lender among `items` to shapes[stride * its index:]."""
    store_tuple(values, (shape.share, shape.excluded_limit, shape.included_limit))
    for lane in range(len(items)):
        for field in range(LENDER_FIELD_COUNT * (items[lane].group == NO_GROUP)):
            shapes[items[lane].lender * stride + field] = get_lanes(values, field)[lane]


@compile_helper
def _borrow_shape(shapes: np.ndarray, indices: Vector) -> Shape:
    zero, limits = broadcast_value(0.0), (gather_floats(shapes[1:], indices), gather_floats(shapes[2:], indices))
    return Shape(gather_floats(shapes, indices), zero, zero, zero, limits[0], limits[1])


@compile_helper
def _find_slots(items: np.ndarray, is_added: Mask, region: Region, slots: Slots, work: Workspace) -> None:
    """Fill work.slots for the current runs of ranges, with -1 in the lanes that add nothing."""
    bits, cell = pack_mask(is_added), 0
    for index in range(1, len(region.columns)):
        cell += region.cells[work.dimensions[index].first]
    for lane in range(LANE_COUNT):
        work.slots[lane] = -1
        if lane < len(items) and bits >> lane & 1 and items[lane].group != NO_GROUP:
            work.slots[lane] = find_slot(slots, items[lane].group, cell + work.lists.cells[items[lane].time_range])


@inline_helper
def _add_combination(
    leaves: Leaves,
    is_shaped: bool,
    items: np.ndarray,
    query: LeafQuery,
    combination: int,
    has_mass: Mask,
    lenders: Vector,
    work: Workspace,
    slots: Slots,
    partials: np.ndarray,
) -> None:
    """Add the integrals of `items` over the current runs of ranges, and store the shapes of those that are lenders."""
    weight_count, is_filtered, one = len(query.weights), len(query.region.columns) > 1, broadcast_value(1.0)
    stride = query.combination_count * weight_count * LENDER_FIELD_COUNT
    count_shape = Shape(one, one, one, one, one, one)
    if is_filtered and is_shaped:
        locate_runs(leaves, query.region, work)
    for index in range(weight_count):
        if query.weights[index] == ZERO_WEIGHT:
            continue
        advance_prefetch(leaves.records, work.prefetch_queue)
        lender_shapes = work.lender_shapes[(combination * weight_count + index) * LENDER_FIELD_COUNT :]
        mass, is_added = load_tuple(work.masses[index], TimeMass), has_mass
        if not is_filtered:
            partial = measure_unfiltered(mass)
        elif is_shaped:
            shape = integrate_shape(leaves, query, index, has_mass, count_shape, work)
            count_shape = count_shape if index else shape
            is_added &= shape.included_limit > 0
            limits = shape.excluded_limit * mass.total, shape.included_limit * mass.total
            shape = Shape(shape.share, shape.variance, shape.down, shape.up, limits[0], limits[1])
            if has_any_lane(lenders >= 0):
                _lend_shape(shape, items, stride, work.lane_values, lender_shapes)
            partial = measure_shaped(mass, shape, count_shape.share)
        else:
            shape = _borrow_shape(lender_shapes, lenders * stride)
            is_added &= shape.included_limit > 0
            partial = measure_borrowed(mass, shape)
        if index == 0:
            _find_slots(items, is_added, query.region, slots, work)
        add_lane_partials(partial, index, work, partials)


@compile_helper
def _prefetch_partials(items: np.ndarray, cells: np.ndarray, slots: Slots, partials: np.ndarray) -> None:
    for index in range(len(items)):
        slot = slots.slot_of_group[max(items[index].group, 0) * slots.cell_count + cells[items[index].time_range]]
        rows = partials[slot - 1 if slot else slots.slot_count[0] + LANE_COUNT + index]
        for weight in range(len(rows) + 1):
            prefetch_item(rows, weight)


@compile_helper
def _is_prefetch_worthwhile(items: np.ndarray) -> bool:
    """Return whether the first time range of `items` has enough keys to repay a plan."""
    return len(items) > LANE_COUNT and items[LANE_COUNT].time_range == items[0].time_range


@inline_helper
def _integrate_tier(
    model: LeafArrays, tier: int, query: LeafQuery, work: Workspace, slots: Slots, partials: np.ndarray
) -> None:
    region, values, all_items = query.region, work.lane_values, work.lists.items[tier][: work.lists.counts[tier]]
    is_shaped, time_ranges = tier >= FIRST_SHAPED_TIER, broadcast_value(-1.0)
    for first in range(0, len(all_items), LANE_COUNT):
        items, has_lender = all_items[first : first + LANE_COUNT], False
        for lane in range(LANE_COUNT):  # The lanes past the last item repeat it.
            item = items[min(lane, len(items) - 1)]
            get_lanes(values, _RECORD_START)[lane] = item.record_start
            get_lanes(values, _TIME_SHARE)[lane] = item.time_share
            get_lanes(values, _TIME_RANGE)[lane] = item.time_range
            get_lanes(values, _LENDER)[lane] = item.lender if item.group == NO_GROUP or not is_shaped else -1
            has_lender |= item.group == NO_GROUP
        leaves = open_leaves(model.records, values[_RECORD_START], model.layouts, tier, model.dependence)
        lenders = values[_LENDER]
        if has_any_lane(~(values[_TIME_RANGE] == time_ranges)):
            time_ranges = values[_TIME_RANGE]
            _locate_time_ranges(model, leaves, time_ranges, is_shaped and len(region.columns) > 1, work)
            clear_sections(work.prefetch_queue)
            if _is_prefetch_worthwhile(all_items[first:]):
                plan_prefetch(leaves, tier, query, work.lists.positions[items[0].time_range], work)
                start_prefetch(model.records, items, work.prefetch_queue)
        next_items = all_items[first + LANE_COUNT : first + 2 * LANE_COUNT]
        start_prefetch(model.records, next_items, work.prefetch_queue)
        _prefetch_partials(next_items, work.lists.cells, slots, partials)
        has_mass = _measure_masses(model, leaves, tier, items, query.weights, has_lender, work)
        if not (has_any_lane(has_mass) or has_lender):
            continue
        for index in range(1, len(region.columns)):
            work.dimensions[index].is_located = 0
            for position in range(len(query.weights) * is_shaped):
                work.is_mixed[position, index] = False
        for combination in range(query.combination_count):
            _add_combination(leaves, is_shaped, items, query, combination, has_mass, lenders, work, slots, partials)
            advance_runs(region, work.dimensions)


@compile_hot_kernel
def _integrate_keys(
    model_descriptor: Descriptor, query_arrays: LeafQuery, workspace: Descriptor, slot_arrays: Slots, output: Any
) -> None:
    model, work = load_descriptor(model_descriptor), load_descriptor(workspace)
    query, slots, partials = convert_to_spans((query_arrays, slot_arrays, output))
    region, time_range, position = query.region, np.int64(0), np.int64(0)
    for index in range(1, len(region.columns)):
        work.dimensions[index].feature = model.feature_of_column[region.columns[index]]
        select_run(region, index, region.starts[index], work.dimensions[index])
    max_lender_count = len(work.lender_shapes) // (query.combination_count * len(query.weights) * LENDER_FIELD_COUNT)
    while time_range < region.starts[1]:
        time_range, position = list_items(model, query, time_range, position, max_lender_count, work.lists)
        for tier in range(len(work.lists.counts) - 1, -1, -1):  # Lenders precede their borrowers.
            _integrate_tier(model, tier, query, work, slots, partials)
