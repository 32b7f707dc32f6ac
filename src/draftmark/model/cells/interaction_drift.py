"""Measures, on the sample, how much the dependence among a query's filters varies within the mixture's time buckets.

The grids have each filter's own count at a finer time level, but only the mixture says how many rows pass all filters.
"""

import numpy as np

from draftmark.model.cells.filters import Conditions, get_shares
from draftmark.model.cells.row_masks import read_bin
from draftmark.model.format.packed_mixture import PackedMixture
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel

_MIN_BLOCK_SIZE, _MAX_READ_ROW_COUNT = 32, 16_384  # In sampled rows.
_MIN_PAIR_COUNT, _MAX_PAIR_COUNT = 12, 128
_SIGNIFICANT_ERROR_COUNT = 3
_REGRESSION_ITERATION_COUNT = 20
_POSITION_STEP, _LAG_STEP = 0.618034, 0.414214  # Their multiples are spread evenly, and align with no cycle.


@compile_kernel
def measure_interaction_drift(model: PackedMixture, conditions: Conditions, time_share: float) -> float:
    """Return the variance of the pass rate, given the filters' own rates, in a period with `time_share` of the rows.

    It compares pairs of nearby blocks of sampled rows, and is 0 unless they differ beyond chance.
    """
    sample_size, level = len(model.sample_times), model.component_time_level
    # A period may be aligned with the changes, and a block of its length would mostly straddle them.
    block_size = max(int(time_share * sample_size / 2), _MIN_BLOCK_SIZE)
    pair_count = min(sample_size // (2 * block_size), _MAX_PAIR_COUNT)
    if len(conditions.columns) < 2 or pair_count < _MIN_PAIR_COUNT:
        return 0.0
    bucket_count = model.time_grid.starts[level + 1] - model.time_grid.starts[level]
    max_gap, size = sample_size // max(bucket_count, 2), min(block_size, _MAX_READ_ROW_COUNT // (2 * pair_count))
    patterns = np.zeros((pair_count, 2, size), np.int32)
    for index, column in enumerate(conditions.columns):
        item, shares = model.columns[column], get_shares(conditions, index)
        for pair in range(pair_count):
            lag = block_size + int(pair * _LAG_STEP % 1 * max_gap)
            first = int(pair * _POSITION_STEP % 1 * (sample_size - lag - block_size))
            for side in range(2):
                for position in range(size):
                    row = first + side * lag + position * block_size // size
                    is_passing = shares[read_bin(item.sampled_bins, item.item_size, row)] > 0.5
                    patterns[pair, side, position] |= is_passing << index
    return _compare_blocks(patterns, _compute_residuals(patterns, len(conditions.columns)))


@compile_kernel
def _compute_residuals(patterns: np.ndarray, filter_count: int) -> np.ndarray:
    """Return [pattern]: the residual of "passes all filters" after a linear regression on each filter's outcome."""
    counts, residuals = np.zeros(1 << filter_count), np.zeros(1 << filter_count)
    for pattern in patterns.flat:
        counts[pattern] += 1
    residuals[-1] = 1
    for step in range(_REGRESSION_ITERATION_COUNT * filter_count):
        bit = step % filter_count
        for outcome in range(2):
            count, total = TINY, 0.0
            for pattern in range(len(counts)):
                weight = counts[pattern] * (pattern >> bit & 1 == outcome)
                count, total = count + weight, total + weight * residuals[pattern]
            for pattern in range(len(counts)):
                residuals[pattern] -= total / count * (pattern >> bit & 1 == outcome)
    return residuals


@compile_inline
def _compare_blocks(patterns: np.ndarray, residuals: np.ndarray) -> float:
    """Return the significant variance of the mean residual between the blocks `patterns[pair, side]`."""
    pair_count, _, size = patterns.shape
    excess_sum = excess_square = 0.0
    for pair in range(pair_count):
        difference = noise = 0.0
        for side in range(2):
            total = square = 0.0
            for pattern in patterns[pair, side]:
                total, square = total + residuals[pattern], square + residuals[pattern] ** 2
            difference, noise = total / size - difference, noise + (square - total**2 / size) / (size * (size - 1))
        excess = (difference**2 - noise) / 2
        excess_sum, excess_square = excess_sum + excess, excess_square + excess**2
    error_square = excess_square - excess_sum**2 / pair_count
    is_significant = excess_sum > _SIGNIFICANT_ERROR_COUNT * np.sqrt(abs(error_square))
    return excess_sum / pair_count if is_significant else 0.0
