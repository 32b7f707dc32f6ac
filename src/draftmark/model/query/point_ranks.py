"""The kernels that find the values at given ranks among weighted points, without sorting them."""

import numpy as np

from draftmark.model.jit import compile_helper, compile_kernel

_MIN_THINNED_POINT_COUNT, _THINNING_STEP = 256, 64


@compile_helper
def _partition_points(values: np.ndarray, weights: np.ndarray, limit: float) -> tuple[int, float]:
    """Move the points with a value below `limit` to the front. Return their count and weight."""
    count, total = np.uint64(0), 0.0
    for index in range(len(values)):
        value, weight = values[index], weights[index]
        values[index], weights[index] = values[count], weights[count]
        values[count], weights[count] = value, weight
        count += np.uint64(value < limit)
        total += weight * (value < limit)
    return int(np.int64(count)), total


@compile_helper
def _select_values(values: np.ndarray, weights: np.ndarray, position: float, step: float) -> tuple[float, float]:
    """Return the first values whose cumulative weights reach `position` and `position + step`, by quickselect."""
    start, stop, seed, first_value, has_first = 0, len(values), 1, 0.0, False
    while True:
        seed = seed * 48271 % 2147483647
        pivot = values[start + seed % (stop - start)]
        count, total = _partition_points(values[start:stop], weights[start:stop], pivot)
        if count and total >= position:
            stop = start + count
            continue
        start, position = start + count, position - total
        count, total = _partition_points(values[start:stop], weights[start:stop], np.nextafter(pivot, np.inf))
        start, position = start + max(count, 1), position - total
        if position > 0 and start < stop:
            continue
        if has_first or position + step <= 0 or start == len(values):
            return first_value if has_first else pivot, pivot
        first_value, has_first, position, stop = pivot, True, position + step, len(values)


@compile_kernel
def select_ranks(starts: np.ndarray, values: np.ndarray, weights: np.ndarray, ranks: np.ndarray) -> np.ndarray:
    """Return [(floor, ceiling), group]: the values at each group's rounded rank, or at its nearest point.

    `starts` divides `values` and `weights` into groups, which are reordered. A group without points gets 0.
    """
    result = np.zeros((2, len(ranks)))
    for group, rank in enumerate(ranks):
        start, stop, floor = starts[group], starts[group + 1], np.floor(rank)
        if start < stop:
            pair = _select_values(values[start:stop], weights[start:stop], floor + 0.5, np.ceil(rank) - floor)
            result[0, group], result[1, group] = pair
    return result


@compile_kernel
def thin_points(groups: np.ndarray, group_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the indices of a systematic sample of each large group's points, and the points that each stands for."""
    indices, weights, size = np.empty(len(groups), np.int64), np.empty(len(groups)), 0
    counts = np.zeros(group_count, np.int64)
    for index, group in enumerate(groups):
        counts[group] += 1
        if counts[group] <= _MIN_THINNED_POINT_COUNT or counts[group] % _THINNING_STEP == 0:
            indices[size], weights[size] = index, 1 if counts[group] <= _MIN_THINNED_POINT_COUNT else _THINNING_STEP
            size += 1
    return indices[:size], weights[:size]
