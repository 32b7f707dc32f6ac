"""The kernels that select the points of a point model, block by block, and list or sum them by group."""

from typing import NamedTuple

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.jit import compile_helper, compile_hot_kernel, compile_kernel
from draftmark.model.query.group_ids import add_digit, find_index
from draftmark.model.query.search import count_below, count_not_above
from draftmark.model.simd.lanes import prefetch
from draftmark.model.simd.pointers import add_tuple
from draftmark.model.weights import POSITIVE, evaluate_weight

# Over a group's points: the Horvitz-Thompson sum of a weight, the estimate of its variance, that of its covariance with
# the count, and the plain sum. In place of the last, a stratum has its exact total.
SAMPLED, SQUARES, PRODUCTS, OBSERVED, FIELD_COUNT = range(5)
TOTAL = OBSERVED

# The kinds of steps. Comparisons come first, and test all points of a block at once. The others add digits to ids.
COMPARE_VALUES, LOOK_UP_KEY, LOOK_UP_TEXT, SEARCH_VALUE = range(4)

NO_KEY = (-1, 0)  # Otherwise, a scan's `key` is a row of PointSource.keys and the only key in it that passes.

_BLOCK_SIZE = 512


class PointSource(NamedTuple):
    values: np.ndarray  # [column, point]
    keys: np.ndarray  # [group column, point]
    multiplicities: np.ndarray
    shared_codes: np.ndarray  # Of the codes or keys of all categories.
    lookups: np.ndarray  # [column, (offset into `shared_codes`, code of NULL)]


class Scan(NamedTuple):
    base_id: int
    time_column: int
    time_ranges: np.ndarray  # [segment, (low, high)], ascending.
    time_groups: np.ndarray  # [segment]
    # [step, (kind, column, start in `bounds`, stop in `bounds`, offset into `digits`)]. In place of the start,
    # LOOK_UP_KEY has the row of PointSource.keys.
    steps: np.ndarray
    bounds: np.ndarray
    digits: np.ndarray


class _Block(NamedTuple):
    flags: np.ndarray
    points: np.ndarray
    ids: np.ndarray


@compile_helper
def _compare_range(values: np.ndarray, low: float, high: float, flags: np.ndarray) -> None:
    for index in range(len(flags)):
        flags[index] |= np.uint8((low <= values[index]) & (values[index] < high)) << np.uint8(1)


@compile_helper
def _compare_block(source: PointSource, scan: Scan, key: tuple[int, int], first: int, flags: np.ndarray) -> bool:
    """Set `flags` for the points from `first` on that pass the comparisons. Return whether there is one."""
    has_match = key[0] < 0
    if has_match:
        for index in range(len(flags)):
            flags[index] = 1
    else:
        keys, accepted_key = source.keys[key[0]][first:], np.int32(key[1])
        for index in range(len(flags)):
            has_match |= keys[index] == accepted_key
            flags[index] = keys[index] == accepted_key
    for step in range(len(scan.steps)):
        if scan.steps[step, 0] != COMPARE_VALUES or not has_match:
            break
        values, has_match = source.values[scan.steps[step, 1]][first:], False
        for position in range(scan.steps[step, 2], scan.steps[step, 3], 2):
            _compare_range(values, scan.bounds[position], scan.bounds[position + 1], flags)
        for index in range(len(flags)):
            has_match |= flags[index] == 3
            flags[index] = flags[index] == 3
    return has_match


@compile_helper
def _add_step_digits(source: PointSource, scan: Scan, step: np.ndarray, points: np.ndarray, ids: np.ndarray) -> None:
    kind, values, digits = step[0], source.values[step[1]], scan.digits[step[4] :]
    offset, null_code = source.lookups[step[1], 0], source.lookups[step[1], 1]
    if kind == LOOK_UP_KEY:
        keys = source.keys[step[2]]
        for index in range(len(ids)):
            code = source.shared_codes[np.uint64(offset + keys[points[index]])]
            ids[index] = add_digit(ids[index], digits[np.uint32(code)])
    elif kind == LOOK_UP_TEXT:
        for index in range(len(ids)):
            value = values[points[index]]
            code = source.shared_codes[np.uint64(offset + (null_code if value == NULL_VALUE else np.int64(value)))]
            ids[index] = add_digit(ids[index], digits[np.uint32(code)])
    elif kind == SEARCH_VALUE:
        bounds = scan.bounds[step[2] : step[3]]
        for index in range(len(ids)):
            ids[index] = add_digit(ids[index], digits[count_not_above(bounds, values[points[index]])])


@compile_hot_kernel
def _select_block(source: PointSource, scan: Scan, key: tuple[int, int], first: int, stop: int, block: _Block) -> int:
    """Fill `block` with the points from `first` on that pass the comparisons, and their ids. Return their count."""
    count, flags = 0, block.flags[: stop - first]
    for index in range(len(flags) if _compare_block(source, scan, key, first, flags) else 0):
        block.points[np.uint64(count)] = first + index
        count += flags[index]
    for index in range(count):
        block.ids[index] = scan.base_id
    for step in range(len(scan.steps)):
        _add_step_digits(source, scan, scan.steps[step], block.points, block.ids[:count])
    return count


@compile_helper
def _find_span(source: PointSource, scan: Scan, segment: int) -> tuple[int, int]:
    times, (low, high) = source.values[scan.time_column], scan.time_ranges[segment]
    if len(times) == 0 or high <= times[0] or low > times[-1]:
        return 0, 0
    return count_below(times, np.float64(low)), count_below(times, np.float64(high))


@compile_helper
def add_weight(sums: np.ndarray, weight: float, row_count: float, variance: float, certain_count: float) -> None:
    """Add a point that stands for `row_count` rows, with that estimate's `variance`, to sums[field]."""
    add_tuple(sums, 0, (weight * row_count, weight * variance * weight, weight * variance, weight * certain_count))


@compile_helper
def _sum_one_group(source: PointSource, block: _Block, count: int, summed: tuple, sums: np.ndarray) -> None:
    """Add to sums[slot, field] from registers, since additions to one address would wait for each other."""
    column, scale, kinds = summed
    for slot, kind in enumerate(kinds):
        values, sampled, squares, products, observed = source.values[column], 0.0, 0.0, 0.0, 0.0
        for index in range(count):
            multiplicity = np.float64(source.multiplicities[block.points[index]])
            weight = evaluate_weight(kind, scale * values[block.points[index]]) if slot else 1.0
            weight = weight if block.ids[index] >= 0 else 0.0
            product = weight * multiplicity * (multiplicity - 1)
            sampled, squares = sampled + weight * multiplicity, squares + weight * product
            products, observed = products + product, observed + weight
        add_tuple(sums[slot], 0, (sampled, squares, products, observed))


@compile_hot_kernel
def _sum_block(
    source: PointSource, block: _Block, count: int, table: tuple, summed: tuple, time_group: int, sums: np.ndarray
) -> None:
    (listed_ids, slots, is_dense), (column, scale, kinds) = table, summed
    if len(slots) == len(listed_ids) == 1:
        _sum_one_group(source, block, count, summed, sums[0, time_group])
        return
    values, match_count, stride = source.values[column], 0, sums.shape[2] * FIELD_COUNT
    for index in range(count):  # Replace each id with its offset into `sums`, and start loading both ends.
        point, group_id = block.points[index], block.ids[index]
        offset = (find_index(listed_ids, slots, is_dense, max(group_id, 0)) * sums.shape[1] + time_group) * stride
        block.points[np.uint64(match_count)], block.ids[np.uint64(match_count)] = point, offset
        match_count += group_id >= 0
        prefetch(sums, offset)
        prefetch(values, np.int64(point))
    for index in range(match_count):
        offset, multiplicity = block.ids[index], np.float64(source.multiplicities[block.points[index]])
        variance = multiplicity * (multiplicity - 1)
        add_tuple(sums, offset, (multiplicity, variance, variance, 1.0))
        for slot in range(1, len(kinds)):
            weight = evaluate_weight(kinds[np.uint64(slot)], scale * values[block.points[index]])
            addends = weight * multiplicity, weight * variance * weight, weight * variance, weight
            add_tuple(sums, offset + slot * FIELD_COUNT, addends)


@compile_kernel
def _allocate_block() -> _Block:
    return _Block(np.empty(_BLOCK_SIZE, np.uint8), np.empty(_BLOCK_SIZE, np.uint64), np.empty(_BLOCK_SIZE, np.int64))


@compile_kernel
def sum_points(
    source: PointSource, scan: Scan, key: tuple[int, int], table: tuple, summed: tuple, sums: np.ndarray
) -> None:
    """Add the matches to sums[index in the IdTable `table`, time group, index in the kinds, field].

    `summed` has a column, its factor, and the kinds of its weights, of which the first is ONE.
    """
    block = _allocate_block()
    for segment in range(len(scan.time_groups)):
        start, stop = _find_span(source, scan, segment)
        for first in range(start, stop, _BLOCK_SIZE):
            count = _select_block(source, scan, key, first, stop, block)
            _sum_block(source, block, count, table, summed, scan.time_groups[segment], sums)


@compile_kernel
def list_points(source: PointSource, scan: Scan, key: tuple[int, int]) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the matching points, their ids and their time groups."""
    block, capacity, count = _allocate_block(), len(source.multiplicities), 0
    points, ids, time_groups = np.empty(capacity, np.int64), np.empty(capacity, np.int64), np.empty(capacity, np.int64)
    for segment in range(len(scan.time_groups)):
        start, stop = _find_span(source, scan, segment)
        for first in range(start, stop, _BLOCK_SIZE):
            for index in range(_select_block(source, scan, key, first, stop, block)):
                points[count], ids[count], time_groups[count] = (
                    block.points[index],
                    block.ids[index],
                    scan.time_groups[segment],
                )
                count += block.ids[index] >= 0
    return points[:count], ids[:count], time_groups[:count]


@compile_hot_kernel
def sum_values(
    groups: np.ndarray, values: np.ndarray, multiplicity: float, shares: np.ndarray, kinds: np.ndarray, sums: np.ndarray
) -> None:
    """Add approximate `values`, which pass with the probabilities `shares`, to sums[group, index in `kinds`, field]."""
    for index in range(len(groups)):
        row_count = multiplicity * shares[index]
        for slot, kind in enumerate(kinds):
            weight, is_certain = evaluate_weight(kind, values[index]), shares[index] == 1 and kind < POSITIVE
            add_weight(
                sums[groups[index], slot],
                weight,
                row_count,
                row_count * (multiplicity - shares[index]),
                1.0 * is_certain,
            )
