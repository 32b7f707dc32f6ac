"""The interval of each kind of measure, as Arrow arrays."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE, SUM_AGGREGATE
from draftmark.model.format.model import COUNT, VALID
from draftmark.model.jit import compile_hot_kernel
from draftmark.model.query.arrow_arrays import build_validity, wrap_values
from draftmark.model.query.evaluation import NO_FILTER, Evaluation, Pass
from draftmark.model.query.point_measures import bound_point_measure
from draftmark.query_budget import ByteScope, ModelForecast
from draftmark.sql.aggregation import Interval, Measure
from draftmark.storage_types import ARROW_TYPES, StorageType

AGGREGATES = {"count": COUNT_AGGREGATE, "sum": SUM_AGGREGATE, "avg": AVG_AGGREGATE}

_MIN_VALUE_SHARE = 0.01  # The estimate is NULL if it has no value, and under this share of its rows have one.
_INTEGER_TOLERANCE = 1e-6

Limits = dict[Measure, np.ndarray]


@compile_hot_kernel
def round_to_integers(result: np.ndarray) -> None:
    """Round the bounds of [(estimate, low, high), group] outward, since zero width claims an exact value."""
    for group in range(result.shape[1]):
        estimate, low, high = np.rint(result[0, group]), result[1, group], result[2, group]
        tolerance = _INTEGER_TOLERANCE if high - low > 0.5 else 0.0
        result[0, group] = estimate
        result[1, group] = estimate if low == high else min(np.floor(low + tolerance), estimate)
        result[2, group] = estimate if low == high else max(np.ceil(high - tolerance), estimate)


@compile_hot_kernel
def _apply_presence(counts: np.ndarray, may_be_empty: np.ndarray, counts_rows: bool) -> bool:
    """Make counts[(estimate, low, high), group] agree with `may_be_empty`. Return whether a high is just one row."""
    has_single_row = False
    for group in range(len(may_be_empty)):
        minimum = np.float64(counts_rows & (not may_be_empty[group]))
        counts[0, group], counts[2, group] = max(counts[0, group], minimum), max(counts[2, group], minimum)
        counts[1, group] = max(counts[1, group], minimum) * (not may_be_empty[group])
        has_single_row |= counts[2, group] * minimum == 1
    return has_single_row


def _find_exact_value_counts(evaluation: Evaluation, measure: Measure) -> np.ndarray | None:
    """Return the exact COUNT of a nullable column, if the totals of whole keys have it."""
    name, plan = measure.column, evaluation.get_plan(measure.filter)
    if not (name and plan.matches_null(name)):
        return None
    if not (plan.mixtures and plan.has_measure(name) and all(window.matches_whole_keys for window in plan.windows)):
        return None
    sums = evaluation.sum_column(measure.filter, name)
    counts = sums.get_moment("lows", VALID)
    return np.array([counts] * 3) if np.array_equal(counts, sums.get_moment("highs", VALID)) else None


def _record_limits(evaluation: Evaluation, measure: Measure, counts: Pass, moment: int, limits: Limits | None) -> None:
    """`moment` of `counts` counts the values. Its limits of rounded sums are statistical, and so are not used."""
    if limits is None or measure.function in ("min", "max", "stddev"):
        return
    lows, certain_counts, highs = (counts.get_moment(name, moment) for name in ("lows", "certain_counts", "highs"))
    count_limits = np.array([np.maximum(lows, certain_counts > 0), highs], np.float64)
    if measure.function == "count" or measure.column is None:
        limits[measure] = count_limits
        return
    factors = count_limits.clip(1) if measure.function == "sum" else np.ones_like(count_limits)
    minimum, maximum = evaluation.get_plan(measure.filter).find_value_range(measure.column)
    limits[measure] = np.array([(minimum * factors).min(0), (maximum * factors).max(0)])


def _bound_count(evaluation: Evaluation, measure: Measure, limits: Limits | None) -> Interval:
    if (result := _find_exact_value_counts(evaluation, measure)) is None:
        counts = evaluation.count_values(measure.filter, measure.column)
        result = counts.bound_aggregate(COUNT_AGGREGATE, evaluation.settings)
        _record_limits(evaluation, measure, counts, COUNT, limits)
        if measure.tests_existence:
            result[1] *= counts.find_certain_groups(COUNT)
    round_to_integers(result)
    if evaluation.may_be_empty is not None:
        counts_rows = measure.column is None and measure.filter == NO_FILTER
        if _apply_presence(result, evaluation.may_be_empty, counts_rows):
            singles = ((result[2] == 1) & ~evaluation.may_be_empty).nonzero()[0]
            result[2, singles] += counts.groups["highs"][counts.listed.take(singles), COUNT] > 1.5
    return Interval(*[wrap_values(values, pa.int64()) for values in result.astype(np.int64)])


def _find_possible_nulls(evaluation: Evaluation, measure: Measure, counts: Pass, moment: int) -> np.ndarray | None:
    """Return the mask of the groups that may have rows, but too few values. `moment` of `counts` counts the values."""
    if measure.function == "stddev":
        known_counts = np.maximum(counts.get_moment("lows", moment), counts.get_moment("certain_counts", moment))
        return known_counts < 2
    if (
        evaluation.keys
        and measure.filter == NO_FILTER
        and not evaluation.get_plan(NO_FILTER).matches_null(measure.column or "")
    ):
        return None
    return ~counts.find_certain_groups(moment)


def bound_measure(evaluation: Evaluation, measure: Measure, limits: Limits | None = None) -> Interval:
    """Also add the hard limits of `measure`, if they are known, to `limits`."""
    function, name = measure.function, measure.column
    if function == "count" or name is None:
        return _bound_count(evaluation, measure, limits)
    summary = evaluation.index.summaries[name]
    is_whole_table = not evaluation.keys and evaluation.get_plan(measure.filter).boxes == [{}]
    if function in ("min", "max") and summary.extents and is_whole_table:
        value = summary.extents[0][0] if function == "min" else summary.extents[-1][1]
        return Interval(*[pa.array([value], ARROW_TYPES[summary.type])] * 3)
    if evaluation.is_summed(measure):
        counts, moment = evaluation.sum_column(measure.filter, name), VALID
        result = counts.bound_aggregate(AGGREGATES[function], evaluation.settings)
    else:
        counts, moment = evaluation.count_values(measure.filter, name), COUNT
        with ByteScope():
            result = bound_point_measure(
                evaluation, measure, counts.bound_aggregate(COUNT_AGGREGATE, evaluation.settings)
            )
    _record_limits(evaluation, measure, counts, moment, limits)
    value_type = pa.float64()
    if summary.type is not StorageType.DOUBLE and function in ("sum", "min", "max"):
        round_to_integers(result)
        if np.abs(result).max(initial=0) < 2.0**63:
            result, value_type = result.astype(np.int64), ARROW_TYPES[summary.type]
    return _mark_nulls(evaluation, measure, counts, moment, result, value_type)


def _mark_nulls(
    evaluation: Evaluation, measure: Measure, counts: Pass, moment: int, result: np.ndarray, value_type: pa.DataType
) -> Interval:
    is_stddev = measure.function == "stddev"
    has_estimate = has_bounds = (
        counts.get_moment("highs", moment) > 1.5 if is_stddev else counts.find_possible_groups(moment)
    )
    (estimate, low, high), may_be_null = result, _find_possible_nulls(evaluation, measure, counts, moment)
    if may_be_null is not None:
        may_be_null &= has_bounds
        # A sum is NULL only where it would otherwise look like an exact number.
        is_doubtful = may_be_null & (low == high) if measure.function == "sum" else may_be_null
        if is_doubtful.any():
            rows = counts if moment == VALID else evaluation.sum_column(measure.filter, None)
            row_counts = np.maximum(rows.get_moment("sums", COUNT), not evaluation.keys)
            has_values = counts.get_moment("sums", moment) >= np.minimum(_MIN_VALUE_SHARE * row_counts, 0.5)
            has_estimate = has_bounds & (has_values | ~is_doubtful)
            if measure.function != "sum":
                has_bounds = has_bounds & ~(may_be_null & has_estimate & (low == high))  # Zero width would mean exact.
    validity = build_validity(has_bounds)
    bounds = wrap_values(low, value_type, validity), wrap_values(high, value_type, validity)
    return Interval(wrap_values(estimate, value_type, build_validity(has_estimate)), *bounds, may_be_null)


def bound_measures(
    evaluation: Evaluation, measures: Sequence[Measure], limits: Limits | None = None
) -> tuple[Interval, ...]:
    """Take the measures by filter and column, and counts of rows last, so that each pass runs once."""
    filter_ranks = {each: rank for rank, each in enumerate(dict.fromkeys(measure.filter for measure in measures))}
    ordered = sorted(measures, key=lambda each: (filter_ranks[each.filter], each.column is None, each.column or ""))
    description = f"{len(measures)} aggregates of {len(evaluation.listed):,} groups"
    forecast = ModelForecast(len(measures), description, evaluation.setup_cpu_s)
    intervals = {}
    for measure in ordered:
        intervals[measure] = bound_measure(evaluation, measure, limits)
        forecast.finish_step()
    return tuple(intervals[measure] for measure in measures)
