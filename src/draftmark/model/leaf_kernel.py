"""The kernel that integrates a region over the keys of one trained model."""

from typing import NamedTuple

import numpy as np

from draftmark.model.axes import Region
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.leaf_model import KeyTable, Timeline
from draftmark.model.leaf_view import Leaf, Records, get_dispersion, get_total
from draftmark.model.marginals import locate_value
from draftmark.model.partials import Slots, add_partial, find_slot
from draftmark.model.shapes import Shape, Workspace, allocate_workspace, integrate_shape
from draftmark.model.tiers import BUCKETS_TIER, COUNT_TIER, Tiers
from draftmark.model.time_grid import MAX_LEVEL, TimeLevels
from draftmark.model.time_mass import START, STOP, TimeMass, integrate_time, locate_time
from draftmark.model.weights import ZERO_WEIGHT

_BORROWED_SHARE, _BORROWED_EXCLUDED, _BORROWED_INCLUDED = range(3)


class _Query(NamedTuple):
    region: Region
    weights: np.ndarray  # Stored weight indices; the first is the count.
    weight_maxima: np.ndarray
    positions: np.ndarray  # [level, (START, STOP, START_ERROR, STOP_ERROR)] of the current time range
    masses: np.ndarray  # [weight, TimeMass field] of the current key
    lenders: np.ndarray  # [combination of ranges]: the key whose shares are in `borrowed`
    borrowed: np.ndarray  # [combination of ranges, weight, field]


@compile_helper
def _select_run(region: Region, dimension: int, first: int, choices: np.ndarray) -> None:
    """Choose the consecutive ranges from `first` on that belong to one cell."""
    last = first + 1
    while last < region.starts[dimension + 1] and region.cells[last] == region.cells[first]:
        last += 1
    choices[dimension, 0], choices[dimension, 1] = first, last


@compile_helper
def _advance_choices(region: Region, choices: np.ndarray) -> bool:
    """Move to the next combination of runs. After the last one, return False and start over."""
    for dimension in range(1, len(choices)):
        has_next = choices[dimension, 1] < region.starts[dimension + 1]
        _select_run(region, dimension, choices[dimension, 1] if has_next else region.starts[dimension], choices)
        if has_next:
            return True
    return False


@compile_helper
def _locate_ranges(records: Records, tiers: Tiers, leaf: Leaf, region: Region, work: Workspace) -> None:
    for dimension in range(1, len(work.features)):
        for index in range(region.starts[dimension], region.starts[dimension + 1]):
            for end in range(2):
                value, target = region.highs[index] if end else region.lows[index], work.locations[index, end]
                target[0], target[1], target[2] = locate_value(records, tiers, leaf, work.features[dimension], value)


@compile_helper
def _estimate_unbucketed(
    records: Records, tiers: Tiers, keys: KeyTable, key: int, query: _Query, weight: int, time_share: float
) -> TimeMass:
    """Return the mass of a key that has only totals, or only a row count, when `time_share` of its span is queried."""
    leaf = Leaf(np.int64(keys.tiers[key]), keys.record_starts[key])
    if weight == 0:
        total = low = high = np.float64(keys.row_counts[key])
    elif leaf.tier == COUNT_TIER:
        source = keys.sources[key]
        lender = Leaf(np.int64(keys.tiers[source]), keys.record_starts[source])
        lender_total = get_total(records, tiers.offsets[lender.tier], lender, weight)
        total, low = lender_total * keys.row_counts[key] / keys.row_counts[source], 0.0
        high = min(lender_total, keys.row_counts[key] * query.weight_maxima[weight])
    else:
        total = low = high = get_total(records, tiers.offsets[leaf.tier], leaf, weight)
    return TimeMass(total * time_share, 0.0, high, low * (time_share == 1), high, 0.0)


@compile_helper
def _borrow_shape(
    records: Records,
    tiers: Tiers,
    levels: TimeLevels,
    lender: Leaf,
    query: _Query,
    work: Workspace,
    borrowed: np.ndarray,
) -> None:
    offsets = tiers.offsets[lender.tier]
    for index, weight in enumerate(query.weights):
        shape, total = Shape(0.0, 0.0, 0.0, 0.0, 1.0, 1.0), 0.0
        if weight != ZERO_WEIGHT:
            total = get_total(records, offsets, lender, weight)
            mass = integrate_time(records, offsets, lender, weight, query.positions[offsets.bucket_level])
            if mass.estimate > 0:
                shape = integrate_shape(
                    records, tiers, levels, lender, weight, query.positions, mass.estimate / total, work
                )
        borrowed[index, _BORROWED_SHARE] = shape.share
        borrowed[index, _BORROWED_EXCLUDED] = shape.excluded_limit * total
        borrowed[index, _BORROWED_INCLUDED] = shape.included_limit * total


@compile_helper
def _get_mass(query: _Query, index: int) -> TimeMass:
    row = query.masses[index]
    return TimeMass(row[0], row[1], row[2], row[3], row[4], row[5])


@compile_helper
def _add_shaped(
    records: Records,
    tiers: Tiers,
    levels: TimeLevels,
    leaf: Leaf,
    query: _Query,
    work: Workspace,
    count_shape: Shape,
    partials: np.ndarray,
) -> None:
    offsets = tiers.offsets[leaf.tier]
    for index, weight in enumerate(query.weights):
        mass = _get_mass(query, index)
        if mass.high == 0:
            continue
        total, shape = get_total(records, offsets, leaf, weight), count_shape
        if weight > 0 and mass.estimate > 0 and count_shape.excluded_limit > 0:
            shape = integrate_shape(records, tiers, levels, leaf, weight, query.positions, mass.estimate / total, work)
        # The rows that decide the error weigh like the passing rows where those are few, and vice versa.
        share, count_share = shape.share, min(max(count_shape.share, 1e-9), 1 - 1e-9)
        relative_weight = share / count_share * (1 - share) + (1 - share) / (1 - count_share) * share
        if min(count_share, 1 - count_share) < 1e-6:
            relative_weight = 1.0
        dispersion = get_dispersion(records, offsets, leaf, weight) * max(relative_weight, 0.25)
        variance = (
            mass.variance * share * min(share * max(relative_weight, 1.0), 1.0)
            + mass.estimate * shape.variance * dispersion
        )
        misfit = mass.misfit * min(share + shape.up, 1.0) + mass.hidden_mass * max(relative_weight, 1.0)
        add_partial(
            partials[index],
            mass.estimate * share,
            variance,
            mass.estimate * shape.down + misfit,
            mass.estimate * shape.up + misfit,
            max(0.0, mass.low - total * shape.excluded_limit),
            min(mass.high, total * shape.included_limit),
            dispersion if variance > 0 else 0.0,
        )


@compile_helper
def _add_unshaped(query: _Query, borrowed: np.ndarray, is_filtered: bool, partials: np.ndarray) -> None:
    """Add a key without a shape of its own. A borrowed shape gives the estimate, but only hard limits bound it."""
    for index in range(len(query.weights)):
        mass = _get_mass(query, index)
        if is_filtered and borrowed[index, _BORROWED_EXCLUDED] > 0:
            low, high = (
                max(0.0, mass.low - borrowed[index, _BORROWED_EXCLUDED]),
                min(mass.high, borrowed[index, _BORROWED_INCLUDED]),
            )
            add_partial(
                partials[index], mass.estimate * borrowed[index, _BORROWED_SHARE], 0.0, high, high, low, high, 0.0
            )
        else:
            grain = query.masses[index, 6] if mass.variance > 0 else 0.0
            misfit = mass.misfit + mass.hidden_mass
            add_partial(partials[index], mass.estimate, mass.variance, misfit, misfit, mass.low, mass.high, grain)


@compile_helper
def _measure_masses(
    records: Records,
    tiers: Tiers,
    keys: KeyTable,
    key: int,
    query: _Query,
    rows_before: np.ndarray,
    table_rows: tuple[float, float],
) -> bool:
    """Fill query.masses for `key`. Return whether it may have rows between the table's rows `table_rows`."""
    leaf = Leaf(np.int64(keys.tiers[key]), keys.record_starts[key])
    offsets = tiers.offsets[leaf.tier]
    first, last = rows_before[keys.spans[0, key]], rows_before[keys.spans[1, key] + 1]
    time_share = (min(last, table_rows[1]) - max(first, table_rows[0])) / (last - first)
    if time_share <= 0:
        return False
    for index, weight in enumerate(query.weights):
        row = query.masses[index]
        if weight == ZERO_WEIGHT:
            continue
        if leaf.tier < BUCKETS_TIER:
            mass = _estimate_unbucketed(records, tiers, keys, key, query, weight, time_share)
        else:
            mass = integrate_time(records, offsets, leaf, weight, query.positions[offsets.bucket_level])
            row[6] = get_dispersion(records, offsets, leaf, weight)
        if index == 0 and mass.high == 0:
            return False
        row[0], row[1], row[2], row[3], row[4], row[5] = mass
    return True


@compile_helper
def _integrate_keys(
    records: Records,
    tiers: Tiers,
    levels: TimeLevels,
    timeline: Timeline,
    keys: KeyTable,
    selected_keys: np.ndarray,
    groups: np.ndarray,
    query: _Query,
    work: Workspace,
    slots: Slots,
    partials: np.ndarray,
) -> None:
    region, is_filtered, located_key = query.region, len(work.features) > 1, -1
    for dimension in range(1, len(work.features)):
        _select_run(region, dimension, region.starts[dimension], work.choices)
    for time_range in range(region.starts[1]):
        table_rows = (
            locate_time(timeline, levels, region.lows[time_range], START, query.positions),
            locate_time(timeline, levels, region.highs[time_range], STOP, query.positions),
        )
        query.lenders[:] = -1
        for position in range(len(selected_keys) * (table_rows[1] > table_rows[0])):
            key = selected_keys[position]
            if not _measure_masses(records, tiers, keys, key, query, timeline.cumulative_rows, table_rows):
                continue
            source = keys.sources[key]
            leaf = Leaf(np.int64(keys.tiers[source]), keys.record_starts[source])
            for combination in range(len(query.lenders)):
                cell = region.cells[time_range]
                for dimension in range(1, len(work.features)):
                    cell += region.cells[work.choices[dimension, 0]]
                is_cached = source != key and query.lenders[combination] == source
                if is_filtered and not is_cached and located_key != source:
                    _locate_ranges(records, tiers, leaf, region, work)
                    located_key = source
                if is_filtered and source == key:
                    range_share = query.masses[0, 0] / keys.row_counts[key]
                    shape = integrate_shape(records, tiers, levels, leaf, 0, query.positions, range_share, work)
                    if shape.included_limit > 0:
                        slot = find_slot(slots, groups[position], cell)
                        _add_shaped(records, tiers, levels, leaf, query, work, shape, partials[slot])
                else:
                    borrowed = query.borrowed[combination]
                    if is_filtered and not is_cached:
                        _borrow_shape(records, tiers, levels, leaf, query, work, borrowed)
                        query.lenders[combination] = source
                    if not is_filtered or borrowed[0, _BORROWED_INCLUDED] > 0:
                        _add_unshaped(query, borrowed, is_filtered, partials[find_slot(slots, groups[position], cell)])
                if not _advance_choices(region, work.choices):
                    break


@compile_kernel
def integrate_leaves(
    record_bytes: np.ndarray,
    tiers: Tiers,
    levels: TimeLevels,
    timeline: Timeline,
    keys: KeyTable,
    feature_of_column: np.ndarray,
    weight_maxima: np.ndarray,
    region: Region,
    selected_keys: np.ndarray,
    groups: np.ndarray,
    weights: np.ndarray,
    slots: Slots,
    partials: np.ndarray,
) -> None:
    """Add the integral of `region` over each of `selected_keys` to partials[slot of its group and cell, weight]."""
    records = Records(
        record_bytes, record_bytes.view(np.uint16), record_bytes.view(np.uint32), record_bytes.view(np.float64)
    )
    combination_count = 1
    for dimension in range(1, len(region.columns)):
        run_count = 1
        for index in range(region.starts[dimension] + 1, region.starts[dimension + 1]):
            run_count += region.cells[index] != region.cells[index - 1]
        combination_count *= run_count
    query = _Query(
        region,
        weights,
        weight_maxima,
        np.empty((MAX_LEVEL + 1, 4)),
        np.zeros((len(weights), 7)),
        np.empty(combination_count, np.int64),
        np.empty((combination_count, len(weights), 3)),
    )
    work = allocate_workspace(tiers, feature_of_column[region.columns], len(region.lows))
    _integrate_keys(records, tiers, levels, timeline, keys, selected_keys, groups, query, work, slots, partials)
