"""Tests each large key's interaction of the filters on its sampled rows.

Given how many of them pass each filter, the number that pass all varies far less than a sampled count does.
"""

import numpy as np

from draftmark.model.cells.filters import Conditions, get_shares
from draftmark.model.cells.residuals import estimate_squared_error
from draftmark.model.cells.row_masks import count_rows, read_bin
from draftmark.model.format.model import COUNT
from draftmark.model.format.packed_mixture import PackedMixture
from draftmark.model.simd.lanes import TINY, compile_callee, compile_inline, compile_kernel

MAX_TESTED_KEY_COUNT = 1024

_MIN_PASSING_SHARE = 0.005  # Of the sample. It limits how many parts of one query read all sampled rows.


@compile_kernel
def count_sampled_subsets(
    model: PackedMixture, conditions: Conditions, mask: np.ndarray, sampled_keys: np.ndarray, key_count: int
) -> np.ndarray:
    """Return [key, subset of the filters]: the sampled rows that pass it. The result is empty if no key is tested.

    `sampled_keys` is empty, or has each row's key up to MAX_TESTED_KEY_COUNT. `mask` is that of `conditions`.
    """
    size, subset_count = len(sampled_keys), 1 << len(conditions.columns)
    if not size or count_rows(mask, 0, size) < _MIN_PASSING_SHARE * size:
        return np.zeros((0, subset_count), np.int32)
    key_count, patterns = min(key_count, MAX_TESTED_KEY_COUNT), np.zeros(size, np.uint8)
    for index, column in enumerate(conditions.columns):
        bits = (get_shares(conditions, index) > 0.5).astype(np.uint8) << np.uint8(index)
        sampled_bins, item_size = model.columns[column].sampled_bins, model.columns[column].item_size
        for row in range(size):
            patterns[row] |= bits[read_bin(sampled_bins, item_size, row)]
    counts = np.zeros((key_count + 1, subset_count), np.int32)
    for row in range(size):
        counts[min(sampled_keys[row], key_count), patterns[row]] += 1
    for key, index, subset in np.ndindex(key_count, len(conditions.columns), subset_count):
        if not subset >> index & 1:
            counts[key, subset] += counts[key, subset | 1 << index]
    return counts[:key_count]


@compile_inline
def _compute_odds_ratio(both: float, first: float, second: float) -> float:
    """The arguments are shares of the rows: those that pass two conditions, and each."""
    neither, only_first, only_second = max(1 - first - second + both, 1e-9), first - both, second - both
    return max(both, 1e-9) * neither / (max(only_first, 1e-9) * max(only_second, 1e-9))


@compile_inline
def _solve_joint_count(odds_ratio: float, size: float, first: float, second: float) -> float:
    """Return how many of `size` rows pass two conditions with `odds_ratio`, if `first` and `second` pass each."""
    middle, product = size + (odds_ratio - 1) * (first + second), odds_ratio * first * second
    joint = 2 * product / (middle + np.sqrt(max(middle**2 - 4 * (odds_ratio - 1) * product, 0)) + TINY)
    return min(max(joint, first + second - size, 0), first, second)


@compile_callee
def estimate_interaction_error(counts: np.ndarray, subsets: np.ndarray, share: float) -> float:
    """Return the squared error of the `share` of a cell's rows that pass all filters, as its key's sample shows it.

    `counts` is a row of `count_sampled_subsets`, and `subsets[subset, moment]` has the cell's shares.
    Each filter is tested against all others together.
    """
    size, last, bit, square = np.float64(counts[0]), len(counts) - 1, 1, 0.0
    while bit <= last and size:
        first, second = np.float64(counts[bit]), np.float64(counts[last - bit])
        odds_ratio = _compute_odds_ratio(share, subsets[bit, COUNT], subsets[last - bit, COUNT])
        expected, precision = _solve_joint_count(odds_ratio, size, first, second), 0.0
        for count in (expected, first - expected, second - expected, size - first - second + expected):
            precision += 1 / max(count, TINY)
        square = max(square, estimate_squared_error(counts[last] - expected, 1 / precision + 1) / size**2)
        bit *= 2
    return square
