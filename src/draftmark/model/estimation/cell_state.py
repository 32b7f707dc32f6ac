"""What one pass accumulates for each cell. A pass estimates the rows, and the count and sum of one value.

A slice is the rows of one stratum of one synopsis in one time range. It is resolved if the grids give its answer.
For the other slices, each row has a prediction of whether it matches, which is a linear function of its features:

    0           the share of its bucket of the totals that is in the time range
    1           the same for its bucket of the bins, or 0 without bins
    2 + 2j      feature 1 times the passing share of its bin of filter j
    3 + 2j      feature 1 if that bin is cut, and otherwise 0

The grids give the total of each feature times 1, the value and its indicator, and so that of the prediction.
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_hot_kernel, compile_kernel
from draftmark.model.vectors import CACHE_LINE_BYTES

ROWS, VALUES, SUM = range(3)  # The targets.
NOISE, UNSUMMED = 3, 4  # Further totals of a feature: the variance of rounding, and the rows of tiers without sums.
LOW, HIGH = range(2)
MATCH, MISMATCH = range(2)
FIRST_FILTER_FEATURE = 2
UNIT_ROUNDOFF = 2.0**-53
SKIPPED = -1  # As the level of a cell whose sample is not read.

# It has the size of two vectors, which `integration` adds to it.
CELL = np.dtype(
    [
        ("resolved", np.float64, 4),  # By target, and NOISE.
        ("model", np.float64, 5),  # The unresolved slices' totals if time and the filters are independent.
        ("limits", np.float64, (3, 2)),  # [target, (LOW, HIGH)] of all slices.
        ("rounding", np.float64),  # A bound on the float64 error of the sum.
        ("extremes", np.float64, 2),  # Limits of the value in the matching rows.
        ("scanned_extremes", np.float64, 2),  # The same in all rows of the unresolved slices.
        ("range_rows", np.float64),  # The unresolved slices' estimated rows in the time range.
        ("demand", np.float64),  # Their sampled rows to read, divided by the threshold, while it is low.
        ("supply", np.float64),  # Their sampled rows to read at level 0.
        ("first_totals", np.float64, 5),  # Their totals of feature 0, which most cells have alone.
        ("feature_count", np.int64),  # The most that any of them has. The cell's other coefficients and totals are 0.
        ("padding", np.float64, 3),
    ]
)
# The sums over the sampled rows of the unresolved slices. A row's weight is w, and its residual is e.
RESIDUALS = np.dtype(
    [
        ("totals", np.float64, 3),  # Of w e, by target.
        ("variances", np.float64, 3),  # Of w (w - 1) e^2
        ("covariance", np.float64),  # Of w (w - 1) e[VALUES] e[SUM]
        ("matches", np.float64, 2),  # The matching rows, and those with a value.
        ("row_count", np.float64),
        # [slices with sums or without, (1, negative part, positive part) of the value]: the most that it times w can be
        # in a row which the sample might lack.
        ("max_weighted", np.float64, (2, 3)),
        # [slices with sums or without, rows that match or not, (negative part, positive part)]: the most that a match,
        # 1 or 0, can differ from its prediction in such a row.
        ("max_errors", np.float64, (2, 2, 2)),
    ]
)
SLICE = np.dtype([("cell", np.int32), ("stratum", np.int32), ("extent", np.int32)])


class Slices(NamedTuple):
    """The unresolved slices of all sources."""

    extents: np.ndarray  # EXTENT
    slices: np.ndarray  # SLICE
    starts: np.ndarray  # [source + 1]: the index of its first slice.


class Predictor(NamedTuple):
    coefficients: np.ndarray  # [cell, feature]
    # [cell, (indicator, value)]: what the prediction multiplies in a slice without sums, instead of the row's own.
    substitutes: np.ndarray
    pilot_levels: np.ndarray  # [cell]. The rows of this level and above may have chosen the other fields.


class ValueColumn(NamedTuple):
    """The summed column of a pass, in one synopsis."""

    address: int  # Of its codes; 0 if the pass only counts rows.
    width: int
    offset: int
    scale: float  # 0 if the codes are the bits of doubles.
    measure: int  # Negative if the grids lack it.
    null_moment: int  # Negative if absent, like the next.
    removed_moment: int
    may_be_null: bool  # In a matching row.
    is_integer: bool
    minimum: float  # Of all rows; above `maximum` if all are NULL.
    maximum: float
    min_match: float  # Of the matching rows.
    max_match: float
    max_scaled_negative: float
    max_scaled_positive: float


_EMPTY_CELL, _CELL_BYTES = np.zeros(1, CELL), CELL.itemsize
_EMPTY_CELL["extremes"] = _EMPTY_CELL["scanned_extremes"] = np.inf, -np.inf


@compile_kernel
def create_cells(cell_count: int) -> np.ndarray:
    """They start at a cache line."""
    memory = np.empty(cell_count * _CELL_BYTES + CACHE_LINE_BYTES, np.uint8)
    start = -np.int64(memory.ctypes.data) % CACHE_LINE_BYTES
    cells = memory[start : start + cell_count * _CELL_BYTES].view(CELL)
    for index in range(cell_count):
        cells[index] = _EMPTY_CELL[0]
    return cells


@compile_hot_kernel
def add_cells(cells: np.ndarray, others: np.ndarray) -> None:
    """Add the resolved totals and the hard limits of `others`, which describe other rows."""
    for index, other in enumerate(others):
        cell = cells[index]
        cell.rounding, cell.resolved[NOISE] = (
            cell.rounding + other.rounding,
            cell.resolved[NOISE] + other.resolved[NOISE],
        )
        for target in range(SUM + 1):
            cell.resolved[target] += other.resolved[target]
            for side in range(2):
                cell.limits[target, side] += other.limits[target, side]
        for limits, addend in ((cell.extremes, other.extremes), (cell.scanned_extremes, other.scanned_extremes)):
            limits[LOW], limits[HIGH] = min(limits[LOW], addend[LOW]), max(limits[HIGH], addend[HIGH])
