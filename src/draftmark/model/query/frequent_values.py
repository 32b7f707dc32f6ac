"""The largest groups of an integer column with too many values to list, such as the top customers.

A frequent value has a bin of its own. All rows of any other bin together must be too few to reach the top groups.
"""

from collections.abc import Callable

import numpy as np
import pyarrow as pa

from draftmark.model.columns import NULL_VALUE
from draftmark.model.query.evaluation import Evaluation, Settings
from draftmark.model.query.filter_plans import FilterPlan
from draftmark.model.query.point_measures import compute_noise_scale
from draftmark.model.query.table_index import TableIndex
from draftmark.model.query.window_samples import describe_bins
from draftmark.model.weights import COUNT_WEIGHT, POSITIVE, ZERO_WEIGHT
from draftmark.query_budget import check_budget
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, GroupEstimates, Measure, RangeCondition
from draftmark.sql.evaluation.frames import concatenate_intervals
from draftmark.sql.execution.precision import convert_to_floats
from draftmark.sql.planning.predicate_algebra import has_expressions
from draftmark.storage_types import StorageType

_MAX_CANDIDATE_COUNT = 150
_DEVIATION_COUNT = 2.5  # Of a sampled total, for a value to be a candidate.
_MIN_POINT_COUNT = 10  # Of the smallest top group. With fewer, the sample could have missed a larger group.


def _sum_overlaps(lows: np.ndarray, highs: np.ndarray, addends: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the distinct `lows`, and at each the sums of the `addends` [kind, point] whose range contains it."""
    values, starts = np.unique(lows, return_inverse=True)
    stops, size = values.searchsorted(highs, "right"), len(values) + 1
    steps = [np.bincount(starts, each, size) - np.bincount(stops, each, size) for each in addends]
    return values, np.cumsum(steps, 1)[:, :-1]


def _select_value(name: str, value: float) -> RangeCondition:
    return RangeCondition(name, () if value == NULL_VALUE else ((int(value), int(value) + 1),), value == NULL_VALUE)


def _bound_unsampled_total(index: TableIndex, plan: FilterPlan, measure: Measure, point_count: float) -> float:
    """Return the largest total of any rows of which the samples are expected to hold only `point_count`."""
    name, parts = measure.column if measure.function == "sum" else None, [np.zeros((2, 0))]
    for window in plan.windows:
        rate, values, counts = window.model.mixture.sample.rate, np.ones(1), np.array([window.model.row_count])
        if name and (column := window.model.mixture.structure.encoding.column_indices.get(name)) is not None:
            values, counts = describe_bins(window.model, name).highs, window.model.mixture.fine_bins[column].counts
            values = values.clip(0, max(plan.find_value_range(name)[1], 0))
        parts.append(np.array([values / rate, counts * rate]))
    for delta in (each for each in plan.deltas if not each.run.is_exact):
        (weight,) = delta.run.weights.find_indices([(index.column_indices[name], POSITIVE) if name else COUNT_WEIGHT])
        if weight != ZERO_WEIGHT:
            parts.append(np.array([[delta.max_contributions[weight]], [point_count]]))
    contributions, point_counts = np.concatenate(parts, 1)
    order = (-contributions).argsort()
    return float(contributions[order] @ np.diff(point_counts[order].cumsum().clip(0, point_count), prepend=0))


def estimate_frequent_values(
    index: TableIndex, aggregation: Aggregation, settings: Settings, estimate: Callable[[Aggregation], GroupEstimates]
) -> GroupEstimates | None:
    """Return the contenders for `aggregation.top_groups`, or None unless they all are frequent values."""
    top, keys, predicate = aggregation.top_groups, aggregation.group_keys, aggregation.predicate
    if not (top and keys) or keys != (ColumnKey(name := keys[0].column),) or has_expressions(predicate):
        return None
    ranked, summary = aggregation.measures[top.measure_index], index.summaries[name]
    is_plain = not (ranked.expression or has_expressions(ranked.filter) or summary.is_rounded)
    if summary.type is not StorageType.BIGINT or not is_plain:
        return None
    evaluation = Evaluation(index, Aggregation(predicate, (), (Measure("count"),)), settings)
    plan = evaluation.get_plan(ranked.filter)
    can_be_null = ranked.function == "sum" and (ranked.filter != And() or plan.matches_null(ranked.column or ""))
    if can_be_null and top.are_nulls_first:
        return None
    points, _ = plan.collect_points(evaluation.table, sorted({name, ranked.column or name}))
    operands = points.columns[ranked.column].means if ranked.column else np.ones(len(points.groups))
    terms = operands.clip(0) if ranked.function == "sum" else (operands != NULL_VALUE).astype(np.float64)
    counted = (terms * points.row_counts).nonzero()[0]
    points, terms = points.take(counted), terms.take(counted)
    _, lows, highs, _ = points.columns[name]
    addends = np.array([points.row_counts * terms, points.variances * terms**2, points.certain_counts])
    values, sums = _sum_overlaps(lows, highs, np.concatenate([addends[:2], addends * (lows == highs)]))
    totals, total_variances, own_totals, variances, point_counts = sums
    is_resolved = (2 * own_totals > totals) & (point_counts > 0)
    if np.count_nonzero(is_resolved) < top.group_count:
        return None
    radii = _DEVIATION_COUNT * np.sqrt(np.abs(variances))
    threshold = np.sort((own_totals - radii / 2)[is_resolved])[-top.group_count]
    candidates = np.flatnonzero(is_resolved & (totals + radii >= threshold))
    if len(candidates) > _MAX_CANDIDATE_COUNT:
        return None
    parts = []
    for value in values[candidates].tolist():
        check_budget()
        parts.append(estimate(Aggregation(And((predicate, _select_value(name, value))), (), aggregation.measures)))
    intervals = tuple(map(concatenate_intervals, zip(*(part.measures for part in parts), strict=True)))
    estimates = np.nan_to_num(convert_to_floats(intervals[top.measure_index].estimate))
    leaders = estimates.argsort()[-top.group_count :]
    max_other_total = np.delete(totals, candidates).max(initial=0)
    if ranked.function == "sum":  # One unsampled row can make a group.
        max_other_total = max(max_other_total, plan.find_value_range(ranked.column or "", includes_exact_rows=False)[1])
    if max_other_total >= estimates[leaders[0]] or point_counts[candidates[leaders]].min() < _MIN_POINT_COUNT:
        return None
    # Any other group has what its points show, and may have a few large rows that no sample holds.
    other_highs = np.delete(totals + compute_noise_scale(settings) * np.sqrt(np.abs(total_variances)), candidates)
    missed_point_count = -settings.widening * np.log((1 - settings.confidence) / 2)
    other_high = other_highs.max(initial=0) + _bound_unsampled_total(index, plan, ranked, missed_point_count)
    excesses = other_high - np.nan_to_num(convert_to_floats(intervals[top.measure_index].low))[leaders]
    selection_error = float((excesses / estimates[leaders]).max(initial=0))
    is_null = values[candidates] == NULL_VALUE
    labels = pa.array(np.where(is_null, 0, values[candidates]).astype(np.int64), mask=is_null)
    may_be_empty = np.zeros(len(candidates), np.bool_)
    return GroupEstimates(
        (labels,), intervals, len(candidates), may_be_empty, is_scan_preferred=True, selection_error=selection_error
    )
