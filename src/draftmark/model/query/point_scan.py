"""The kernels that select the points of a point model, block by block, and list or sum them by group."""

from typing import NamedTuple

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.query.group_ids import add_digit, find_index
from draftmark.model.search import count_below, count_not_above

# Over a group's points: the Horvitz-Thompson sum of a weight, the estimate of its variance, that of its covariance with
# the count, and the plain sum. Each has an item for the kinds ONE, NOT_NULL, POSITIVE and NEGATIVE of one column.
SAMPLED, SQUARES, PRODUCTS, OBSERVED = range(4)
SUMS_SHAPE = (4, 4)

# The kinds of steps. Comparisons come first, and test all points of a block at once. The others add digits to ids.
COMPARE_KEYS, COMPARE_VALUES, LOOK_UP_KEY, LOOK_UP_TEXT, SEARCH_VALUE = range(5)

_BLOCK_SIZE = 512


class Scan(NamedTuple):
    values: np.ndarray  # [column, point]
    keys: np.ndarray  # [group column, point]
    time_column: int
    time_ranges: np.ndarray  # [segment, (low, high)], ascending.
    time_groups: np.ndarray  # [segment]
    # [step, (kind, row of `values` or `keys`, start in `bounds`, stop in `bounds`, offset into `digits`)]. Instead of
    # the start and stop, COMPARE_KEYS has a range of keys, and LOOK_UP_TEXT has the code of NULL.
    steps: np.ndarray
    bounds: np.ndarray
    digits: np.ndarray


@compile_helper
def _compare_range(values: np.ndarray, low: float, high: float, flags: np.ndarray) -> None:
    for index in range(len(flags)):
        flags[index] |= np.uint8((low <= values[index]) & (values[index] < high)) << np.uint8(1)


@compile_helper
def _compare_block(scan: Scan, first: int, flags: np.ndarray) -> bool:
    """Set `flags` for the points from `first` on that pass the comparisons. Return whether there is one."""
    for index in range(len(flags)):
        flags[index] = 1
    for step in range(len(scan.steps)):
        kind, row, start, stop = scan.steps[step, 0], scan.steps[step, 1], scan.steps[step, 2], scan.steps[step, 3]
        if kind == COMPARE_KEYS:
            _compare_range(scan.keys[row][first:], np.int32(start), np.int32(stop), flags)
        elif kind == COMPARE_VALUES:
            for position in range(start, stop, 2):
                _compare_range(scan.values[row][first:], scan.bounds[position], scan.bounds[position + 1], flags)
        else:
            break
        has_match = False
        for index in range(len(flags)):
            has_match |= flags[index] == 3
            flags[index] = flags[index] == 3
        if not has_match:
            return False
    return True


@compile_helper
def _select_block(scan: Scan, first: int, flags: np.ndarray, points: np.ndarray, ids: np.ndarray) -> int:
    """Fill `points` and `ids` with the matches among the len(flags) points from `first` on, and return their count."""
    count = np.uint64(0)
    for index in range(len(flags) if _compare_block(scan, first, flags) else 0):
        points[count] = first + index
        count += np.uint64(flags[index])
    for index in range(np.int64(count)):
        ids[index] = 0
    for step in range(len(scan.steps)):
        kind, row, start, stop = scan.steps[step, 0], scan.steps[step, 1], scan.steps[step, 2], scan.steps[step, 3]
        offset = scan.steps[step, 4]
        for index in range(np.int64(count) if kind >= LOOK_UP_KEY else 0):
            if kind == LOOK_UP_KEY:
                code = np.int64(scan.keys[row, points[index]])
            elif kind == LOOK_UP_TEXT:
                value = scan.values[row, points[index]]
                code = start if value == NULL_VALUE else np.int64(value)
            else:
                code = count_not_above(scan.bounds[start:stop], scan.values[row, points[index]])
            ids[index] = add_digit(ids[index], scan.digits[np.uint64(offset + code)])
    return np.int64(count)  # type: ignore[return-value]


@compile_helper
def _find_span(scan: Scan, segment: int) -> tuple[int, int]:
    times, (low, high) = scan.values[scan.time_column], scan.time_ranges[segment]
    return count_below(times, np.float64(low)), count_below(times, np.float64(high))


@compile_helper
def _add_point(sums: np.ndarray, value: float, multiplicity: float, share: float) -> None:
    """`sums` is flat. The point passes with the probability `share`."""
    is_valid = value != NULL_VALUE
    weights = (1.0, np.float64(is_valid), max(value, 0.0), max(-value, 0.0) if is_valid else 0.0)
    variance = share * multiplicity * (multiplicity - share)
    for kind in range(4):
        sums[4 * SAMPLED + kind] += share * multiplicity * weights[kind]
        sums[4 * SQUARES + kind] += variance * weights[kind] * weights[kind]
        sums[4 * PRODUCTS + kind] += variance * weights[kind]
        sums[4 * OBSERVED + kind] += weights[kind] if share == 1 else 0.0


@compile_helper
def _sum_points(scan: Scan, base_id: int, table: tuple, source: tuple, sums: np.ndarray, scratch: tuple) -> None:
    (flags, points, ids), (listed_ids, slots, is_dense), (column, scale, multiplicities) = scratch, table, source
    for segment in range(len(scan.time_groups)):
        (start, stop), time_group = _find_span(scan, segment), np.uint64(scan.time_groups[segment])
        for first in range(start, stop, _BLOCK_SIZE):
            for index in range(_select_block(scan, first, flags[: stop - first], points, ids)):
                if ids[index] >= 0:
                    group = np.uint64(find_index(listed_ids, slots, is_dense, base_id + ids[index]))
                    value = scale * scan.values[column, points[index]] if column >= 0 else NULL_VALUE
                    _add_point(sums[group, time_group], value, np.float64(multiplicities[points[index]]), 1.0)


@compile_kernel
def sum_points(scan: Scan, base_id: int, table: tuple, source: tuple, sums: np.ndarray) -> None:
    """Add to sums[index in the IdTable `table`, time group, flat SUMS_SHAPE].

    `source` has the summed column, or -1 for one that is all NULL, its factor, and the points' multiplicities.
    """
    scratch = np.empty(_BLOCK_SIZE, np.uint8), np.empty(_BLOCK_SIZE + 1, np.uint64), np.empty(_BLOCK_SIZE, np.int64)
    _sum_points(scan, base_id, table, source, sums, scratch)


@compile_kernel
def list_points(scan: Scan, base_id: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the matching points, their ids and their time groups."""
    flags, points = np.empty(_BLOCK_SIZE, np.uint8), np.empty(_BLOCK_SIZE + 1, np.uint64)
    ids, matches, count = np.empty(_BLOCK_SIZE, np.int64), np.empty((3, scan.values.shape[1]), np.int64), 0
    for segment in range(len(scan.time_groups)):
        start, stop = _find_span(scan, segment)
        for first in range(start, stop, _BLOCK_SIZE):
            for index in range(_select_block(scan, first, flags[: stop - first], points, ids)):
                matches[0, count], matches[1, count] = points[index], base_id + ids[index]
                matches[2, count] = scan.time_groups[segment]
                count += ids[index] >= 0
    return matches[0, :count].copy(), matches[1, :count].copy(), matches[2, :count].copy()


@compile_kernel
def sum_values(
    groups: np.ndarray, values: np.ndarray, multiplicity: float, shares: np.ndarray, sums: np.ndarray
) -> None:
    """Add points of one multiplicity to sums[group, flat SUMS_SHAPE]."""
    for index in range(len(groups)):
        _add_point(sums[groups[index]], values[index], multiplicity, np.float64(shares[index]))
