"""The kernel that integrates a region over the keys of one trained model.

Helpers are inlined and compiled once per call site, so each large one has a single call site.
"""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.axes import Region
from draftmark.model.jit import compile_helper, compile_hot_kernel, inline_helper
from draftmark.model.leaf_model import LeafArrays, LeafModel
from draftmark.model.leaf_prefetch import MAX_OFFSET_COUNT, plan_prefetch
from draftmark.model.leaf_view import Leaf, get_dispersion, get_total, open_leaf
from draftmark.model.marginals import locate_value
from draftmark.model.partials import Slots, add_partial, find_slot
from draftmark.model.shapes import Shape, Workspace, allocate_workspace, integrate_marginals, join_dimensions
from draftmark.model.spans import convert_to_spans, prefetch_item
from draftmark.model.tasks import Task
from draftmark.model.tiers import BUCKETS_TIER, COUNT_TIER, RESOLUTIONS
from draftmark.model.time_mass import START, STOP, TimeMass, integrate_time, locate_time
from draftmark.model.weights import ZERO_WEIGHT

_MASS_DTYPE = np.dtype([(name, np.float64) for name in (*TimeMass._fields, "total", "dispersion")])
_SHAPE_DTYPE = np.dtype([(name, np.float64) for name in Shape._fields])  # With limits as masses, not shares.
_OWN, _LENDER = range(2)
_ALL_GROUPS = np.zeros(0, np.bool_)
_PREFETCH_DISTANCE = 3  # In keys.
_MIN_RELATIVE_WEIGHT = 0.25  # The rows near a cut may weigh more than the mean of the passing rows suggests.


class _Query(NamedTuple):
    region: Region
    weights: np.ndarray  # Stored weight indices. No other weight has mass where the first has none.
    keys: np.ndarray
    groups: np.ndarray  # [position in `keys`]
    is_included: np.ndarray  # [group]; empty includes all
    is_screening: bool


class _State(NamedTuple):
    candidates: np.ndarray  # The positions of the keys that may have rows in the current time range.
    masses: np.ndarray  # _MASS_DTYPE [(_OWN, _LENDER), weight]
    lenders: np.ndarray  # [combination of ranges]: the key whose shapes are in shapes[1 + combination]
    shapes: np.ndarray  # _SHAPE_DTYPE [1 + combination, weight]; row 0 belongs to the current key
    prefetch_plans: np.ndarray  # [tier, 1 + offset]


def _count_combinations(region: Region) -> int:
    """Return the product, over the features, of the number of runs of consecutive ranges that belong to one cell."""
    starts, cells, count = region.starts.tolist(), region.cells, 1
    for dimension in range(1, len(region.columns)):
        first, last = starts[dimension : dimension + 2]
        if last - first > 1:
            count *= 1 + int(np.count_nonzero(cells[first + 1 : last] != cells[first : last - 1]))
    return count


def integrate_leaves(
    task: Task[LeafModel],
    slots: Slots,
    partials: np.ndarray,
    is_included: np.ndarray = _ALL_GROUPS,
    is_screening: bool = False,
) -> None:
    """Add the task's integral to partials[slot of each key's group and cell, weight], for the included groups.

    With `is_screening`, features are not joined: the hard limits are unchanged, but the estimates are upper bounds.
    """
    model, region, weights, keys = task.model, task.region, task.weights, task.selection.keys
    combination_count = _count_combinations(region)
    state = _State(
        np.empty(len(keys), np.int32),
        np.zeros((2, len(weights)), _MASS_DTYPE),
        np.empty(combination_count, np.int64),
        np.empty((1 + combination_count, len(weights)), _SHAPE_DTYPE),
        np.empty((len(RESOLUTIONS), 1 + MAX_OFFSET_COUNT), np.int32),
    )
    work = allocate_workspace(model.feature_of_column[region.columns], len(region.lows), model.max_table_size)
    query = _Query(region, weights, keys, task.selection.groups, is_included, is_screening)
    _integrate_keys(model.arrays, query, state, work, slots, partials)


@inline_helper
def _open_key(model: LeafArrays, key: int) -> Leaf:
    return open_leaf(model.records[model.keys.record_starts[key] :], model.layouts, np.int64(model.keys.tiers[key]))


@compile_helper
def _select_run(region: Region, index: int, first: int, dimension: Any) -> None:
    """Choose the consecutive ranges of dimension `index`, from `first` on, that belong to one cell."""
    last = first + 1
    while last < region.starts[index + 1] and region.cells[last] == region.cells[first]:
        last += 1
    dimension.first, dimension.last = first, last


@compile_helper
def _advance_runs(region: Region, dimensions: np.ndarray) -> None:
    """Move to the next combination of runs. After the last one, start over."""
    for index in range(1, len(dimensions)):
        dimension = dimensions[index]
        has_next = dimension.last < region.starts[index + 1]
        _select_run(region, index, dimension.last if has_next else region.starts[index], dimension)
        if has_next:
            break


@compile_helper
def _locate_ranges(leaf: Leaf, region: Region, work: Workspace) -> None:
    for dimension in range(1, len(work.dimensions)):
        feature = leaf.features[work.dimensions[dimension].feature]
        for index in range(2 * region.starts[dimension], 2 * region.starts[dimension + 1]):
            cut, value = work.cuts[index], region.highs[index >> 1] if index & 1 else region.lows[index >> 1]
            cut.position, cut.roughness, cut.lump = locate_value(leaf, feature, value)


@compile_helper
def _count_span_rows(model: LeafArrays, key: int, table_rows: tuple[float, float]) -> tuple[float, float]:
    """Return the table's rows in a key's time span that lie between the rows `table_rows`, and all of them."""
    rows_before, spans = model.timeline.cumulative_rows, model.keys.spans
    first, last = np.float64(rows_before[spans[0, key]]), np.float64(rows_before[spans[1, key] + 1])
    return min(last, table_rows[1]) - max(first, table_rows[0]), last - first


@compile_helper
def _list_candidates(model: LeafArrays, query: _Query, table_rows: tuple[float, float], candidates: np.ndarray) -> int:
    included_count = count = 0
    for position in range(len(query.keys)):
        candidates[included_count] = position
        included_count += len(query.is_included) == 0 or query.is_included[query.groups[position]]
    for index in range(included_count):
        candidates[count] = position = candidates[index]
        count += _count_span_rows(model, np.int64(query.keys[position]), table_rows)[0] > 0
    return count


@compile_helper
def _estimate_unbucketed(model: LeafArrays, key: int, weight: int, time_share: float) -> TimeMass:
    """Return the mass of a key that has only totals, or only a row count, when `time_share` of its span is queried."""
    keys = model.keys
    if weight == 0:
        total = low = high = float(keys.row_counts[key])
    elif keys.tiers[key] == COUNT_TIER:
        source = np.int64(keys.sources[key])
        lender_total = get_total(_open_key(model, source), weight)
        total, low = lender_total * keys.row_counts[key] / keys.row_counts[source], 0.0
        high = min(lender_total, keys.row_counts[key] * model.weight_maxima[weight])
    else:
        total = low = high = get_total(_open_key(model, key), weight)
    return TimeMass(total * time_share, 0.0, high, low * (time_share == 1), high, 0.0)


@compile_helper
def _measure_masses(
    model: LeafArrays, key: int, weights: np.ndarray, table_rows: Any, positions: np.ndarray, masses: np.ndarray
) -> None:
    """Fill `masses` with a key's mass in the time range under each weight; only the first if that one is empty."""
    leaf, is_bucketed, time_share = _open_key(model, key), model.keys.tiers[key] >= BUCKETS_TIER, 0.0
    if not is_bucketed:
        queried_rows, span_rows = _count_span_rows(model, key, table_rows)
        time_share = queried_rows / span_rows
    for index in range(len(weights)):
        weight, row = weights[index], masses[index]
        if weight == ZERO_WEIGHT:
            continue
        if is_bucketed:
            mass = integrate_time(leaf, weight, positions[leaf.offsets.bucket_level])
            row.total, row.dispersion = get_total(leaf, weight), get_dispersion(leaf, weight)
        else:
            mass = _estimate_unbucketed(model, key, weight, time_share)
        row.estimate, row.variance, row.misfit, row.low, row.high, row.hidden_mass = mass
        if index == 0 and mass.high == 0:
            break


@compile_helper
def _store_shape(row: Any, shape: Shape, total: float) -> None:
    row.share, row.variance, row.down, row.up = shape.share, shape.variance, shape.down, shape.up
    row.excluded_limit, row.included_limit = shape.excluded_limit * total, shape.included_limit * total


@compile_helper
def _integrate_shapes(
    model: LeafArrays, leaf: Leaf, query: _Query, masses: np.ndarray, work: Workspace, shapes: np.ndarray
) -> None:
    """Fill `shapes` for the current runs of ranges; only the first if no row can pass under the first weight."""
    first_shape = Shape(0.0, 0.0, 0.0, 0.0, 1.0, 1.0)
    for index in range(len(shapes)):
        # A mass that rounds to zero has no shape, and any share of its rounding error may pass.
        weight, mass, shape = query.weights[index], masses[index], Shape(0.0, 0.0, 0.0, 1.0, 1.0, 1.0)
        if index > 0 and (weight == query.weights[0] or first_shape.excluded_limit == 0):
            shape = first_shape
        elif mass.estimate > 0 and masses[0].high > 0:
            count, excluded, included = integrate_marginals(
                leaf, model.levels, weight, mass.estimate / mass.total, work
            )
            joint = join_dimensions(leaf, model.levels, weight, work, count, query.is_screening)
            shape = Shape(
                joint.share if included > 0 else 0.0, joint.variance, joint.down, joint.up, excluded, included
            )
        _store_shape(shapes[index], shape, 0.0 if weight == ZERO_WEIGHT else get_total(leaf, weight))
        if index == 0:
            first_shape = shape
            if shape.included_limit == 0:
                break


@compile_helper
def _add_shaped(masses: np.ndarray, shapes: np.ndarray, partials: np.ndarray) -> None:
    count_share = min(max(shapes[0].share, 1e-9), 1 - 1e-9)
    for index in range(len(masses)):
        mass, shape = masses[index], shapes[index]
        if mass.high == 0:
            continue
        # The rows that decide the error weigh like the passing rows where those are few, and vice versa.
        share, relative_weight = shape.share, 1.0
        if min(count_share, 1 - count_share) >= 1e-6:
            relative_weight = share * (1 - share) / (count_share * (1 - count_share))
        dispersion = mass.dispersion * max(relative_weight, _MIN_RELATIVE_WEIGHT)
        variance = mass.variance * share * min(share * max(relative_weight, 1.0), 1.0)
        variance += mass.estimate * shape.variance * dispersion
        misfit = mass.misfit * min(share + shape.up, 1.0) + mass.hidden_mass * max(relative_weight, 1.0)
        down, up = mass.estimate * shape.down + misfit, mass.estimate * shape.up + misfit
        low, high = max(0.0, mass.low - shape.excluded_limit), min(mass.high, shape.included_limit)
        grain = dispersion if variance > 0 else 0.0
        add_partial(partials[index], mass.estimate * share, variance, down, up, low, high, grain)


@compile_helper
def _add_unshaped(masses: np.ndarray, shapes: np.ndarray, is_filtered: bool, partials: np.ndarray) -> None:
    """Add a key without a shape of its own. A borrowed shape gives the estimate, but only hard limits bound it."""
    for index in range(len(masses)):
        mass, shape = masses[index], shapes[index]
        if is_filtered and shape.excluded_limit > 0:
            low, high = max(0.0, mass.low - shape.excluded_limit), min(mass.high, shape.included_limit)
            add_partial(partials[index], mass.estimate * shape.share, 0.0, high, high, low, high, 0.0)
        else:
            grain, misfit = mass.dispersion if mass.variance > 0 else 0.0, mass.misfit + mass.hidden_mass
            add_partial(partials[index], mass.estimate, mass.variance, misfit, misfit, mass.low, mass.high, grain)


@compile_helper
def _prefetch_key(model: LeafArrays, key: int, weights: np.ndarray, work: Workspace, plans: np.ndarray) -> None:
    tier, leaf = np.int64(model.keys.tiers[key]), _open_key(model, key)
    plan = plans[tier]
    if plan[0] < 0:
        plan_prefetch(leaf, tier, weights, work, plan)
    for index in range(1, plan[0] + 1):
        prefetch_item(leaf.record, plan[index])


@compile_helper
def _prefetch_partials(slots: Slots, group: int, cell: int, partials: np.ndarray) -> None:
    slot = slots.slot_of_group[group * slots.cell_count + cell]
    rows = partials[slot - 1 if slot else slots.slot_count[0] + _PREFETCH_DISTANCE]
    for weight in range(len(rows) + 1):
        prefetch_item(rows, weight)


@compile_hot_kernel
def _integrate_keys(
    model_arrays: LeafArrays,
    query_arrays: _Query,
    state_arrays: _State,
    workspace: Workspace,
    slot_arrays: Slots,
    output: Any,
) -> None:
    model, query, state, work, slots, partials = convert_to_spans(
        (model_arrays, query_arrays, state_arrays, workspace, slot_arrays, output)
    )
    region, is_filtered, located_key = query.region, len(work.dimensions) > 1, np.int64(-1)
    for index in range(1, len(work.dimensions)):
        _select_run(region, index, region.starts[index], work.dimensions[index])
    for time_range in range(region.starts[1]):
        table_rows = (
            locate_time(model.timeline, model.levels, region.lows[time_range], START, work.positions),
            locate_time(model.timeline, model.levels, region.highs[time_range], STOP, work.positions),
        )
        if table_rows[1] <= table_rows[0]:
            continue
        for combination in range(len(state.lenders)):
            state.lenders[combination] = -1
        for tier in range(len(state.prefetch_plans)):
            state.prefetch_plans[tier, 0] = -1
        candidate_count = _list_candidates(model, query, table_rows, state.candidates)
        for index in range(candidate_count):
            if index + _PREFETCH_DISTANCE < candidate_count:
                position = state.candidates[index + _PREFETCH_DISTANCE]
                _prefetch_key(model, np.int64(query.keys[position]), query.weights, work, state.prefetch_plans)
                _prefetch_partials(slots, np.int64(query.groups[position]), region.cells[time_range], partials)
            position = state.candidates[index]
            key, masses = np.int64(query.keys[position]), state.masses[_OWN]
            _measure_masses(model, key, query.weights, table_rows, work.positions, masses)
            if masses[0].high == 0:
                continue
            source = np.int64(model.keys.sources[key])
            is_borrowed = source != key
            for combination in range(len(state.lenders)):
                cell, shapes = region.cells[time_range], state.shapes[1 + combination if is_borrowed else 0]
                for dimension in range(1, len(work.dimensions)):
                    cell += region.cells[work.dimensions[dimension].first]
                if is_filtered and not (is_borrowed and state.lenders[combination] == source):
                    leaf, source_masses = _open_key(model, source), state.masses[_LENDER if is_borrowed else _OWN]
                    if is_borrowed:
                        _measure_masses(model, source, query.weights, table_rows, work.positions, source_masses)
                        state.lenders[combination] = source
                    if located_key != source:
                        _locate_ranges(leaf, region, work)
                        located_key = source
                    _integrate_shapes(model, leaf, query, source_masses, work, shapes)
                if not is_filtered or shapes[0].included_limit > 0:
                    target = partials[find_slot(slots, query.groups[position], cell)]
                    if is_filtered and not is_borrowed:
                        _add_shaped(masses, shapes, target)
                    else:
                        _add_unshaped(masses, shapes, is_filtered, target)
                if len(state.lenders) > 1:
                    _advance_runs(region, work.dimensions)
