"""Turns the results of passes into the intervals and marks that SQL treats as proofs."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from draftmark.model.estimation.cell_state import HIGH, LOW, ROWS, VALUES
from draftmark.model.estimation.intervals import CENTER, LOWER, UPPER, VARIANCE
from draftmark.model.estimation.unread_cells import CellResults
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.sql.aggregation import GroupEstimates, Interval
from draftmark.sql.evaluation.frames import concatenate_intervals, concatenate_masks

_ARROW_TYPES = {"i": pa.int64(), "f": pa.float64()}
_NO_MARKS = np.empty(0, np.bool_)
_INTEGER_TOLERANCE = 1e-6
_MAX_EXACT_INTEGER, _ROUNDING_SHARE = 2.0**53, 2.0**-44
_MIN_VALUE_SHARE = 0.01  # The estimate is NULL if it has no value, and under this share of its rows have one.


def wrap_values(values: np.ndarray, is_valid: np.ndarray | None = None) -> pa.Array:
    """pa.array() takes longer than a small query's arithmetic."""
    validity = None if is_valid is None else pa.py_buffer(np.packbits(is_valid, bitorder="little"))
    return pa.Array.from_buffers(_ARROW_TYPES[values.dtype.kind], len(values), [validity, pa.py_buffer(values)])


@compile_kernel
def take_target(results: np.ndarray, listed: np.ndarray, target: int) -> np.ndarray:
    """Return [(estimate, low, high), group] of `CellResults.intervals`."""
    values = np.empty((VARIANCE, len(listed)))
    for group, cell in enumerate(listed):
        for field in range(VARIANCE):
            values[field, group] = results[cell, target, field]
    return values


@compile_helper
def _round_interval(estimate: float, low: float, high: float) -> tuple[float, float, float]:
    """Round the bounds outward, since zero width claims an exact value."""
    estimate, tolerance = np.rint(estimate), _INTEGER_TOLERANCE * (high - low > 0.5)
    if low == high:
        return estimate, estimate, estimate
    return estimate, min(np.floor(low + tolerance), estimate), max(np.ceil(high - tolerance), estimate)


@compile_kernel
def _round_to_integers(values: np.ndarray) -> float:
    """Return the largest magnitude."""
    magnitude = 0.0
    for group in range(values.shape[1]):
        estimate, low, high = _round_interval(values[0, group], values[1, group], values[2, group])
        values[0, group], values[1, group], values[2, group] = estimate, low, high
        magnitude = max(magnitude, -low, high)
    return magnitude


@compile_kernel
def list_groups(count_limits: np.ndarray, target: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the cells whose count of `target` can be positive, and whether each may have no row."""
    listed, may_be_empty, count = np.empty(len(count_limits), np.int64), np.empty(len(count_limits), np.bool_), 0
    for cell, limits in enumerate(count_limits):
        listed[np.uint64(count)], may_be_empty[np.uint64(count)] = cell, limits[ROWS, LOW] == 0
        count += limits[np.uint64(target), HIGH] != 0
    return listed[:count], may_be_empty[:count]


def _get_count_limits(result: CellResults, listed: np.ndarray, target: int) -> np.ndarray:
    return result.count_limits[listed, target].T


def get_limits(result: CellResults, listed: np.ndarray, function: str, target: int) -> np.ndarray:
    """Return hard limits of a count of `target`, or of a value if there is one. Rounded sums prove nothing."""
    extremes = result.extremes[listed].T
    if function != "sum":
        return _get_count_limits(result, listed, target) if function == "count" else extremes
    factors = _get_count_limits(result, listed, VALUES).clip(1)
    with np.errstate(all="ignore"):
        return np.array([(extremes[LOW] * factors).min(0), (extremes[HIGH] * factors).max(0)])


@compile_kernel
def _take_counts(
    intervals: np.ndarray, count_limits: np.ndarray, listed: np.ndarray, target: int, may_be_empty: np.ndarray
) -> np.ndarray:
    counts = np.empty((VARIANCE, len(listed)), np.int64)
    for group, cell in enumerate(listed):
        interval = intervals[cell, target]
        estimate, low, high = _round_interval(interval[CENTER], interval[LOWER], interval[UPPER])
        is_certain = count_limits[cell, target, LOW] != 0 and not (len(may_be_empty) and may_be_empty[group])
        counts[0, group], counts[1, group], counts[2, group] = estimate, low if is_certain else 0, high
    return counts


def build_count(result: CellResults, listed: np.ndarray, target: int, may_be_empty: np.ndarray | None) -> Interval:
    """The lower bound is 0 unless a row is certain, which SQL reads as a proof."""
    marks = _NO_MARKS if may_be_empty is None else may_be_empty
    counts = _take_counts(result.intervals, result.count_limits, listed, target, marks)
    return Interval(wrap_values(counts[0]), wrap_values(counts[1]), wrap_values(counts[2]))


@compile_kernel
def _mark_values(result: CellResults, listed: np.ndarray, min_count: int, values: np.ndarray) -> tuple:
    """Mark the groups that can have `min_count` values, that can also have fewer, and that probably have none.

    Also return the sums of the first two, and the largest magnitude of a value or a partial sum. Set the `values` of
    groups outside the first to 0.
    """
    masks, bounded_count, nullable_count, magnitude = np.zeros((3, len(listed)), np.bool_), 0, 0, 0.0
    for group, cell in enumerate(listed):
        if result.count_limits[cell, VALUES, HIGH] < min_count:
            values[:, group] = 0
            continue
        masks[0, group], low, high = True, result.extremes[cell, LOW], result.extremes[cell, HIGH]
        cancelled = max(min(-low, high), 0.0) * result.count_limits[cell, VALUES, HIGH]
        bounded_count += 1
        magnitude = max(magnitude, -low, high, max(-values[1, group], values[2, group]) + cancelled)
        if result.count_limits[cell, VALUES, LOW] < min_count:
            nullable_count += 1
            row_count, value_count = result.intervals[cell, ROWS, CENTER], result.intervals[cell, VALUES, CENTER]
            masks[1, group], masks[2, group] = True, not value_count >= min(_MIN_VALUE_SHARE * max(row_count, 1), 0.5)
    return masks, bounded_count, nullable_count, magnitude


def _allow_for_rounding(values: np.ndarray, extremes: np.ndarray, counts: np.ndarray, function: str) -> None:
    """Widen the bounds where float64 cannot hold an integer result, its terms, or their partial sums."""
    largest, bounds = np.abs(extremes).max(1), np.abs(values[1:])
    cancelled = np.minimum(-extremes[:, LOW], extremes[:, HIGH]).clip(0) * (function in ("sum", "avg"))
    if function == "sum":
        magnitudes = np.where(largest >= _MAX_EXACT_INTEGER, largest * counts, bounds + cancelled * counts)
    else:
        magnitudes = np.where(largest >= _MAX_EXACT_INTEGER, largest, bounds + cancelled)
    is_rounded = np.maximum(magnitudes, cancelled * counts) >= _MAX_EXACT_INTEGER
    values[1:] += np.where(is_rounded, magnitudes, 0) * [[-_ROUNDING_SHARE], [_ROUNDING_SHARE]]


def build_value(
    result: CellResults, listed: np.ndarray, values: np.ndarray, function: str, is_integer: bool, is_never_null: bool
) -> Interval:
    """`values` is [(estimate, low, high), group]. With `is_never_null`, a group that has a row also has a value."""
    min_count = 1 + (function == "stddev")
    marks, bounded_count, nullable_count, magnitude = _mark_values(result, listed, min_count, values)
    has_bounds, may_be_null = marks[0], marks[1]
    has_estimate, is_all_valid = has_bounds, bounded_count == len(listed)
    if is_integer and magnitude >= _MAX_EXACT_INTEGER:
        extremes = np.where(has_bounds[:, None], result.extremes[listed], 0)
        _allow_for_rounding(values, extremes, result.count_limits[listed, VALUES, HIGH], function)
        values = values.clip(0) if function == "stddev" else values
    if is_integer and function in ("sum", "min", "max") and _round_to_integers(values) < 2.0**63:
        values = values.astype(np.int64)
    estimate, low, high = values[0], values[1], values[2]
    if is_never_null and min_count == 1:
        may_be_null = None
    elif nullable_count:
        # A sum is NULL only where it would otherwise look like an exact number.
        is_doubtful = may_be_null & (low == high) if function == "sum" else may_be_null
        if is_doubtful.any():
            has_estimate = has_bounds & ~(is_doubtful & marks[2])
            if function != "sum":
                has_bounds = has_bounds & ~(may_be_null & has_estimate & (low == high))  # Zero width would mean exact.
            is_all_valid = has_estimate.all() and has_bounds.all()
    if is_all_valid:
        has_estimate = has_bounds = None
    arrays = wrap_values(estimate, has_estimate), wrap_values(low, has_bounds), wrap_values(high, has_bounds)
    return Interval(*arrays, may_be_null=may_be_null)


def concatenate_groups(parts: Sequence[GroupEstimates]) -> GroupEstimates:
    if len(parts) == 1:
        return parts[0]
    group_counts = [part.group_count for part in parts]
    return GroupEstimates(
        tuple(map(pa.concat_arrays, zip(*(part.keys for part in parts), strict=True))),
        tuple(map(concatenate_intervals, zip(*(part.measures for part in parts), strict=True))),
        sum(group_counts),
        concatenate_masks([part.may_be_empty for part in parts], group_counts, False),
        limits={measure: np.hstack([part.limits[measure] for part in parts]) for measure in parts[0].limits},
    )
