"""The mapping of a block of rows to the bins and cells of their key's grid."""

from typing import NamedTuple

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.intrinsics import VECTOR_SIZE, count_vector_not_above
from draftmark.model.jit import compile_helper
from draftmark.model.leaf_training.pieces import LOWER_HALF_ROWS, NEIGHBOR_PAIRS, TIED_PAIRS
from draftmark.model.tiers import BINS, CATEGORICAL, HAS_NULLS, KIND, PROBE, WINDOW, Tiers

_MAX_BIN_COUNT = VECTOR_SIZE * VECTOR_SIZE
_TEST_BITS = 20  # Bin tests must be flushed before they count 2**_TEST_BITS rows.

_BIN_DTYPE = np.dtype(
    [
        ("midpoint", np.float64),
        ("previous_value", np.float64),
        ("tests", np.int64),  # LOWER_HALF_ROWS, NEIGHBOR_PAIRS and TIED_PAIRS in _TEST_BITS each
        ("cells", np.int64),  # One byte for each partition from WINDOW to PROBE.
    ]
)


class KeyGrid(NamedTuple):
    """The grid of one key, as two-level search trees."""

    knots: np.ndarray  # [feature, bin]: each bin's upper knot, NaN from the last bin; then every VECTOR_SIZE-th of them
    bins: np.ndarray  # _BIN_DTYPE [feature, bin]


def allocate_key_grid(feature_count: int) -> KeyGrid:
    knots = np.empty((feature_count, _MAX_BIN_COUNT + VECTOR_SIZE))
    return KeyGrid(knots, np.zeros((feature_count, _MAX_BIN_COUNT), _BIN_DTYPE))


@compile_helper
def load_key_grid(tiers: Tiers, tier: int, grid: np.ndarray, key_grid: KeyGrid) -> None:
    starts, edges_start = tiers.cell_starts[tier], tiers.offsets[tier].edges
    knots = grid[:edges_start].view(np.float64)
    for feature in range(len(tiers.features)):
        bin_count, first_knot = starts[BINS, feature + 1] - starts[BINS, feature], tiers.knot_starts[tier, feature]
        bins, tree = key_grid.bins[feature], key_grid.knots[feature]
        for index in range(bin_count):
            bins[index].cells = 0
        for partition in range(WINDOW, PROBE + 1):
            first_edge = edges_start + tiers.edge_starts[tier, partition, feature]
            for cell in range(starts[partition, feature + 1] - starts[partition, feature]):
                for index in range(grid[first_edge + cell], grid[first_edge + cell + 1]):
                    bins[index].cells |= cell << 8 * (partition - WINDOW)
        if tiers.features[feature, KIND] == CATEGORICAL:
            continue
        for index in range(bin_count):
            tree[index] = knots[first_knot + index + 1]
            bins[index].midpoint = knots[first_knot + index] / 2 + tree[index] / 2
            bins[index].previous_value = np.inf
        for index in range(bin_count - 1, ((bin_count - 1) | (VECTOR_SIZE - 1)) + 1):
            tree[index] = np.nan
        for index in range(VECTOR_SIZE):
            last = (index + 1) * VECTOR_SIZE - 1
            tree[_MAX_BIN_COUNT + index] = tree[last] if last < bin_count else np.nan


@compile_helper
def find_cells(
    tiers: Tiers, tier: int, key_grid: KeyGrid, values: np.ndarray, row_count: int, cells: np.ndarray
) -> None:
    """Fill cells[partition * feature count + feature, row] from values[feature, row].

    Also count what shows the density within a bin: the rows in its lower half, and ties between consecutive rows.
    """
    feature_count = len(tiers.features)
    for feature in range(feature_count):
        bins, tree, own_values = key_grid.bins[feature], key_grid.knots[feature], values[feature]
        row_bins, packed_cells = cells[BINS * feature_count + feature], cells[PROBE * feature_count + feature]
        if tiers.features[feature, KIND] == CATEGORICAL:
            null_count = tiers.features[feature, HAS_NULLS]
            for row in range(row_count):
                row_bins[row] = np.int32(0.0 if own_values[row] == NULL_VALUE else own_values[row] + null_count)
            for row in range(row_count):
                packed_cells[row] = bins[np.uint32(row_bins[row])].cells
        else:
            if tiers.cell_starts[tier, BINS, feature + 1] - tiers.cell_starts[tier, BINS, feature] <= VECTOR_SIZE:
                for row in range(row_count):
                    row_bins[row] = count_vector_not_above(tree, 0, own_values[row])
            else:
                for row in range(row_count):
                    first = VECTOR_SIZE * count_vector_not_above(tree, _MAX_BIN_COUNT, own_values[row])
                    row_bins[row] = first + count_vector_not_above(tree, first, own_values[row])
            for row in range(row_count):
                entry, value = bins[np.uint32(row_bins[row])], own_values[row]
                entry.tests += (
                    (np.int64(value < entry.midpoint) << _TEST_BITS * LOWER_HALF_ROWS)
                    + (np.int64(entry.previous_value < np.inf) << _TEST_BITS * NEIGHBOR_PAIRS)
                    + (np.int64(entry.previous_value == value) << _TEST_BITS * TIED_PAIRS)
                )
                entry.previous_value, packed_cells[row] = value, entry.cells
        for partition in range(WINDOW, PROBE + 1):
            own_cells, shift = cells[partition * feature_count + feature], np.int32(8 * (partition - WINDOW))
            for row in range(row_count):
                own_cells[row] = (packed_cells[row] >> shift) & 0xFF


@compile_helper
def flush_bin_tests(tiers: Tiers, tier: int, key_grid: KeyGrid, tests: np.ndarray) -> None:
    starts = tiers.cell_starts[tier, BINS]
    for feature in range(len(tiers.features)):
        for index in range(starts[feature + 1] - starts[feature]):
            entry = key_grid.bins[feature, index]
            for test in range(3):
                tests[3 * (starts[feature] + index) + test] += (entry.tests >> _TEST_BITS * test) % (1 << _TEST_BITS)
            entry.tests = 0
