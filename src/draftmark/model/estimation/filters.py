"""The conditions of a query in the codes and bins of one synopsis."""

import math
import struct
from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.packed_columns import (
    MAX_ORDINAL,
    MIN_ORDINAL,
    Encoding,
    count_codes_below,
    flip_bits,
)
from draftmark.model.estimation.store import StoredBins
from draftmark.model.jit import compile_callee, compile_helper, compile_kernel
from draftmark.sql.aggregation import RangeCondition

MAX_CONTROL_COUNT = 6
MAX_STEP_COUNT = 32
MAX_COMPARED_RANGE_COUNT = 6  # A column with more ranges is looked up in a table, or searched.

# What a filter does to a bin. Bins that it cuts share two classes, so that each end of a range has its own.
OUTSIDE, INSIDE, FIRST_CUT, OTHER_CUT = range(4)

FILTER = np.dtype(
    [
        ("address", np.int64),
        ("width", np.int64),
        ("first_range", np.int64),
        ("range_count", np.int64),  # 0 if every row passes.
        ("table_address", np.int64),  # Of a boolean for each code, or 0.
        ("low", np.uint64),  # The first range.
        ("high", np.uint64),
    ]
)
# A filter's classes at one bin level, as a step function of the codes and of the grids' rows.
STEPS = np.dtype(
    [
        ("count", np.int64),
        ("codes", np.uint64, MAX_STEP_COUNT),  # The highest code of the preceding step. The first is unused.
        ("rows", np.int64, MAX_STEP_COUNT + 1),
        ("classes", np.int64, MAX_STEP_COUNT),
        ("shares", np.float64, 4),  # The table's passing share of each class.
    ]
)


class ValueSet(NamedTuple):
    """The values of a column that pass: sorted, disjoint, closed ranges of ordinals, and possibly NULL."""

    ranges: np.ndarray  # int64 [range, (low, high)]
    has_null: bool


class Filters(NamedTuple):
    """The first `len(steps)` filters are controlled: bins tell about them. A row must pass all."""

    columns: np.ndarray  # FILTER
    code_ranges: np.ndarray  # uint64 [range, (low, high)], closed
    steps: np.ndarray  # STEPS [filter, bin level]
    pass_rates: np.ndarray  # The table's, by filter.


def _convert_to_ordinal(number: float) -> int:
    return flip_bits(struct.unpack("q", struct.pack("d", number + 0.0))[0])


def convert_ranges(condition: RangeCondition, is_double: bool) -> ValueSet:
    ordinals: list[Any] = []
    for low, high in condition.ranges:
        if is_double:
            low, high = -math.inf if low is None else low, math.inf if high is None else high
            ordinals += _convert_to_ordinal(low), _convert_to_ordinal(high) - 1
            continue
        low, high = (
            MIN_ORDINAL if low is None else max(low, MIN_ORDINAL),
            MAX_ORDINAL if high is None else min(high - 1, MAX_ORDINAL),
        )
        ordinals += (low, high) if low <= high else ()
    return ValueSet(np.array(ordinals, np.int64).reshape(-1, 2), condition.matches_null)


@compile_kernel
def list_code_ranges(code_mask: np.ndarray) -> np.ndarray:
    ranges, count = np.empty((len(code_mask) // 2 + 1, 2), np.int64), 0
    for code in range(1, len(code_mask)):
        if code_mask[code]:
            if code == 1 or not code_mask[code - 1]:
                ranges[count, 0], count = code, count + 1
            ranges[count - 1, 1] = code
    return ranges[:count]


@compile_helper
def convert_to_number(ordinal: int, is_double: bool) -> Any:
    return np.int64(flip_bits(ordinal)).view(np.float64) if is_double else np.float64(ordinal) + 0.0


@compile_kernel
def classify_fine_bins(bins: StoredBins, ranges: np.ndarray, has_null: bool, is_double: bool) -> np.ndarray:
    """Return [fine bin, (estimated, certain, possible, next change)]. The first three count passing rows.

    The estimate interpolates between extremes. The next change is the next occupied bin of another class.
    """
    counts, first = np.zeros((len(bins.row_counts), 4)), 0
    counts[0, 0] = counts[0, 1] = counts[0, 2] = bins.row_counts[0] * has_null
    for index in range(1, len(counts)):
        row_count, minimum, maximum = bins.row_counts[index], bins.minimums[index], bins.maximums[index]
        if row_count == 0:
            continue
        while first < len(ranges) and ranges[first, 1] < minimum:
            first += 1
        for item in range(first, len(ranges)):
            low, high = ranges[item, 0], ranges[item, 1]
            if low > maximum:
                break
            if low <= minimum and maximum <= high:
                counts[index, 0] = counts[index, 1] = counts[index, 2] = row_count
                break
            length = convert_to_number(maximum, is_double) / 2 - convert_to_number(minimum, is_double) / 2
            start, end = (
                convert_to_number(max(low, minimum), is_double),
                convert_to_number(min(high, maximum), is_double),
            )
            unit = 0.0 if is_double else 0.5
            share = (end / 2 - start / 2 + unit) / max(length + unit, 1e-300)
            counts[index, 0], counts[index, 2] = min(row_count, counts[index, 0] + share * row_count), row_count
    next_change, next_occupied, next_kind = len(counts), len(counts), FIRST_CUT
    for index in range(len(counts) - 1, -1, -1):
        if bins.row_counts[index]:
            kind = INSIDE if counts[index, 1] else FIRST_CUT if counts[index, 2] else OUTSIDE
            next_change = next_change if kind == next_kind else next_occupied
            counts[index, 3], next_occupied, next_kind = next_change, index, kind
    return counts


@compile_kernel
def fill_level_steps(bins: StoredBins, counts: np.ndarray, encoding: Encoding, level: int, steps: Any) -> bool:
    """Return False if there are too many."""
    steps.count = 0
    level_bins, class_counts, fine_bin, has_cut = bins.level_bins[level], np.zeros((4, 2)), 0, False
    while fine_bin < len(level_bins):
        coarse_bin, first_occupied, row_count, estimated, certain, possible = (
            level_bins[fine_bin],
            -1,
            0.0,
            0.0,
            0.0,
            0.0,
        )
        while fine_bin < len(level_bins) and level_bins[fine_bin] == coarse_bin:
            if first_occupied < 0 and bins.row_counts[fine_bin]:
                first_occupied = fine_bin
            row_count, estimated = row_count + bins.row_counts[fine_bin], estimated + counts[fine_bin, 0]
            certain, possible = certain + counts[fine_bin, 1], possible + counts[fine_bin, 2]
            fine_bin += 1
        if first_occupied < 0:
            continue
        kind = OUTSIDE if possible == 0 else INSIDE if certain == row_count else OTHER_CUT if has_cut else FIRST_CUT
        has_cut |= kind == FIRST_CUT
        class_counts[kind, 0] += estimated
        class_counts[kind, 1] += row_count
        if steps.count == 0 or steps.classes[steps.count - 1] != kind:
            if steps.count == MAX_STEP_COUNT:
                return False
            steps.codes[steps.count] = count_codes_below(encoding, bins.minimums[first_occupied], False)
            steps.rows[steps.count] = bins.first_rows[level] + (coarse_bin if steps.count else 0)
            steps.classes[steps.count] = kind
            steps.count += 1
        if kind <= INSIDE:  # The bins before that of the next change continue this step.
            stop = int(counts[first_occupied, 3])
            while fine_bin < stop < len(level_bins) and level_bins[stop - 1] == level_bins[stop]:
                stop -= 1
            fine_bin = max(fine_bin, stop)
    steps.rows[steps.count] = bins.first_rows[level] + level_bins[-1] + 1
    for kind in range(4):
        steps.shares[kind] = class_counts[kind, 0] / class_counts[kind, 1] if class_counts[kind, 1] else kind == INSIDE
    return True


@compile_helper
def fill_uniform_steps(bin_count: int, rate: float, is_certain: bool, steps: Any) -> None:
    """Describe a filter that bins tell nothing about, over the `bin_count` bins of the first column."""
    steps.count, steps.rows[0], steps.rows[1], steps.classes[0] = 1, 0, bin_count, INSIDE if is_certain else FIRST_CUT
    steps.shares[OUTSIDE], steps.shares[INSIDE], steps.shares[FIRST_CUT], steps.shares[OTHER_CUT] = 0, 1, rate, 0


@compile_callee
def fill_code_ranges(encoding: Encoding, ranges: np.ndarray, has_null: bool, code_ranges: np.ndarray) -> int:
    """Return the number of `code_ranges` that it fills, which is positive."""
    code_ranges[0, 0], code_ranges[0, 1], count = 1 - has_null, 0, int(has_null)  # No code is in the range from 1 to 0.
    for index in range(len(ranges)):
        previous, last = (
            count_codes_below(encoding, ranges[index, 0], False),
            count_codes_below(encoding, ranges[index, 1], True),
        )
        if previous < last:
            if count == 0 or code_ranges[count - 1, 1] != previous:
                code_ranges[count, 0], count = previous + np.uint64(1), count + 1
            code_ranges[count - 1, 1] = last
    return max(count, 1)
