"""Aggregations with row expressions, such as SUM(a * b) or a > b.

The models answer the query without those conditions. The points give the ratio of each aggregate to one of that query's
counts or sums, which is the control variate.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import product
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE, SUM_AGGREGATE
from draftmark.model.columns import NULL_VALUE
from draftmark.model.format.model import COUNT
from draftmark.model.query.evaluation import Evaluation, Settings, needs_points
from draftmark.model.query.filter_plans import FilterPlan
from draftmark.model.query.group_ids import build_id_table
from draftmark.model.query.grouping import Grouping
from draftmark.model.query.isolated_values import list_extreme_lookups, list_isolated_values, measure_residuals
from draftmark.model.query.measures import bound_measure, round_to_integers
from draftmark.model.query.point_expressions import (
    CERTAIN,
    LIKELY,
    POSSIBLE,
    RowValues,
    bound_bin_biases,
    evaluate_points,
    match_points,
)
from draftmark.model.query.point_measures import compute_noise_scale, index_listed_groups, list_known_values
from draftmark.model.query.points import wrap_exact_values
from draftmark.model.query.ratios import MIN_POINT_COUNT, Ratio, compute_typical_size
from draftmark.model.query.table_index import TableIndex, build_exact_error
from draftmark.query_budget import ByteScope, ModelForecast
from draftmark.scan.predicates import collect_columns, list_conjuncts
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates, Interval, Measure, Predicate
from draftmark.sql.evaluation.frames import take_interval
from draftmark.sql.evaluation.row_expressions import collect_expression_columns
from draftmark.sql.planning.predicate_algebra import has_expressions
from draftmark.storage_types import StorageType

_MIN_RESIDUAL_SHARE = 0.1  # Of a typical value, where many points have no residual and no condition can fail.
_EXTREME_POINT_COUNT = 16
_MAX_SURVEYED_POINT_COUNT = 50_000
_ROUNDING_SHARE = 1e-12
_COUNT_ROWS = Measure("count")


class _Estimate(NamedTuple):
    result: np.ndarray  # [(estimate, low, high), group]
    has_value: np.ndarray  # [(LIKELY, CERTAIN, POSSIBLE), group]


def select_expressions(predicate: Predicate) -> And:
    """Return the conjuncts of `predicate` that an Evaluation does not fully apply."""
    return And(tuple(filter(has_expressions, list_conjuncts(predicate))))


def list_point_columns(index: TableIndex, predicate: Predicate, names: set[str]) -> list[str]:
    """Return the sorted `names`. Refuse those whose values the points do not tell apart."""
    index.check_listed_texts(predicate, names)
    for name in names:
        index.check_precision(name)
    return sorted(names)


@contextmanager
def refuse_expression_errors() -> Iterator[None]:
    """A point need not match, so only a scan can tell whether its error is the query's."""
    try:
        yield
    except DraftmarkError as error:
        if error.code is not ErrorCode.INVALID_REQUEST:
            raise
        raise build_exact_error(f"an expression fails on a row that the models retain: {error}") from None


class _SampledMeasure:
    def __init__(self, evaluation: Evaluation, predicate: Predicate, measure: Measure) -> None:
        self._evaluation, self._measure, index = evaluation, measure, evaluation.index
        self._condition = select_expressions(And((predicate, measure.filter)))
        self._inputs = collect_expression_columns(measure.expression) if measure.expression else {measure.column or ""}
        names = list_point_columns(index, predicate, (self._inputs | collect_columns(self._condition)) - {""})
        self._plan = evaluation.get_plan(measure.filter)
        points, multiplicity = self._plan.collect_points(evaluation.table, names)
        self._points = points = index_listed_groups(evaluation, points, points.row_counts > 0)
        self._sum_by_group = partial(np.bincount, points.groups, minlength=len(evaluation.listed))
        self._counts = evaluation.sum_column(measure.filter, None)
        known_counts = self._sum_by_group(points.certain_counts * (points.variances == 0))
        self._multiplicities = multiplicity * (self._counts.get_moment("highs", COUNT) > known_counts + 0.5)

    def estimate_groups(self) -> _Estimate:
        points, settings, (values, biases, is_counted) = (
            self._points,
            self._evaluation.settings,
            self._evaluate_points(),
        )
        terms, is_average = values * is_counted[LIKELY], self._measure.function == "avg"
        is_selective = bool(self._condition.operands) or any(map(self._has_nulls, self._inputs)) or not is_counted.all()
        row_counts, changes, bias_scales = np.ones((3, 1)), values, np.ones(1)
        if is_average and is_selective:
            control, ratio = None, Ratio(points, terms, is_counted[LIKELY].astype(np.float64), self._multiplicities)
            row_counts = self._bound_counted_rows(is_counted)
            likely, certain = (self._sum_by_group(points.row_counts * is_counted[each]) for each in (LIKELY, CERTAIN))
            means = np.where(likely > 0, self._sum_by_group(points.row_counts * terms) / likely, ratio.overall)
            changes = values - means.take(points.groups)
            # The average may be that of only the rows that certainly match.
            bias_scales = (likely / np.maximum(certain, self._multiplicities.clip(1))).clip(1).take(points.groups)
        else:
            control, ratio = self._choose_control(terms)
            if is_average:
                row_counts = self._counts.bound_aggregate(COUNT_AGGREGATE, settings).clip(1)
        is_uncertain = is_counted[POSSIBLE] & ~is_counted[CERTAIN]
        biases = settings.widening * bias_scales * (biases + np.abs(changes) * is_uncertain)
        may_differ = (is_selective and not is_average) or np.count_nonzero(terms * points.variances) < MIN_POINT_COUNT
        min_size = self._measure_value_size(values) * (1 if may_differ else _MIN_RESIDUAL_SHARE)
        max_size = self._find_extreme_residual(values, control, ratio.overall)
        sample_size = self._evaluation.index.row_count / self._multiplicities.max(initial=1)
        sizes = ratio.estimate_unsampled_sizes(min_size, max_size, sample_size)
        sizes = np.maximum(sizes, self._find_key_residuals(control, ratio.overall))
        controls, noise_scale = self._bound_control(control), compute_noise_scale(settings)
        result = ratio.bound_product(controls, row_counts, sizes, biases, noise_scale)
        counts = is_counted * [points.row_counts, points.certain_counts, points.row_counts]
        has_value = np.array([self._sum_by_group(each) > 0 for each in counts])
        has_value[POSSIBLE] |= self._multiplicities > 0
        if self._measure.function == "count":
            limits = self._sum_by_group(counts[CERTAIN]), self._counts.get_moment("highs", COUNT)
            result = result.clip(*limits)
            # An interval outside the limits must not become an exact value.
            result[1:] = np.where((result[1] == result[2]) & (self._multiplicities > 0), limits, result[1:])
            result[1] *= has_value[CERTAIN] | (not self._measure.tests_existence)
        else:
            magnitudes = self._sum_by_group(points.row_counts * np.abs(terms))
            rounding = _ROUNDING_SHARE * magnitudes * (magnitudes >= 2.0**53) * (self._measure.function == "sum")
            result += np.outer([0, -1, 1], rounding)
        if not np.isfinite(result).all():
            raise build_exact_error("the models cannot bound the values of this expression")
        return _Estimate(result, has_value)

    def _bound_counted_rows(self, is_counted: np.ndarray) -> np.ndarray:
        """Return [(estimate, low, high), group] of the rows that an average divides by, if there is one."""
        points, settings, ones = self._points, self._evaluation.settings, np.ones(len(self._points.groups))
        ratio = Ratio(points, is_counted[LIKELY].astype(np.float64), ones, self._multiplicities)
        counts = self._counts.bound_aggregate(COUNT_AGGREGATE, settings)
        result = ratio.bound_product(counts, np.ones((3, 1)), np.ones(1), 0 * ones, compute_noise_scale(settings))
        known_counts = self._sum_by_group(points.certain_counts * is_counted[LIKELY])
        return result.clip(known_counts, self._counts.get_moment("highs", COUNT)).clip(1)

    def _evaluate_points(self) -> RowValues:
        """The result's `is_valid` also requires the conditions."""
        index, points, measure = self._evaluation.index, self._points, self._measure
        is_counted = match_points(index, self._condition, points, np.arange(len(points.groups)))
        indices, needs_values = is_counted[POSSIBLE].nonzero()[0], measure.function != "count"
        values, biases = is_counted[POSSIBLE].astype(np.float64), np.zeros(len(points.groups))
        if measure.expression:
            values[indices], biases[indices], is_valid = evaluate_points(
                index, measure.expression, points, indices, needs_values
            )
            is_counted[:, indices] &= is_valid
        elif measure.column:
            means, lows, highs, _ = points.columns[measure.column]
            is_counted &= means != NULL_VALUE
            if needs_values:
                values = np.where(is_counted[POSSIBLE], means, 0)
                biases = bound_bin_biases(values, np.where(is_counted[POSSIBLE], highs / 2 - lows / 2, 0))
        return RowValues(values, biases, is_counted)

    def _has_nulls(self, name: str) -> bool:
        return bool(name and self._evaluation.index.summaries[name].null_count)

    def _measure_value_size(self, values: np.ndarray) -> float:
        if self._measure.function == "count":
            return 1.0
        if np.count_nonzero(values * self._points.variances) >= MIN_POINT_COUNT or not self._multiplicities.any():
            return compute_typical_size(values, self._points.variances)
        return max(float(np.abs(values).max(initial=0)), self._find_largest_value())

    def _find_largest_value(self) -> float:
        """Return the measure's largest magnitude among the points of the whole table, whether or not they match."""
        index, measure = self._evaluation.index, self._measure
        if not measure.expression:
            return max(map(abs, self._plan.find_value_range(measure.column or "")))
        plan = FilterPlan(Grouping(index, (), [{}]), And(), [{}])
        points, _ = plan.collect_points(build_id_table([np.zeros(1, np.int64)], 1), sorted(self._inputs))
        indices = np.arange(0, len(points.groups), 1 + len(points.groups) // _MAX_SURVEYED_POINT_COUNT)
        values = evaluate_points(index, measure.expression, points, indices, needs_values=True).values
        if np.count_nonzero(values) < MIN_POINT_COUNT:
            raise build_exact_error(f"the models retain fewer than {MIN_POINT_COUNT} nonzero values of this expression")
        return float(np.abs(values).max())

    def _find_extreme_residual(self, values: np.ndarray, control: str | None, ratio: float) -> float:
        """Return the largest residual of the largest points when one input, or each, moves to its known extreme."""
        index, expression = self._evaluation.index, self._measure.expression
        if self._measure.function == "count" or not (self._multiplicities.any() and len(values)):
            return 0.0
        names = [name for name in self._inputs if index.summaries[name].type is not StorageType.TEXT]
        ranges = {name: self._plan.find_value_range(name, includes_exact_rows=False) for name in names}
        if not expression:
            return max(abs(value) for value in ranges[names[0]])
        point_count, size = min(_EXTREME_POINT_COUNT, len(values)), 0.0
        points = self._points.take(np.abs(values).argpartition(-point_count)[-point_count:])
        for moved_names, end in product({tuple(names), *((name,) for name in names)}, range(2)):
            columns = points.columns | {
                name: wrap_exact_values(np.full(point_count, ranges[name][end])) for name in moved_names
            }
            with suppress(DraftmarkError):  # No row need have these values together.
                terms = evaluate_points(
                    index, expression, points._replace(columns=columns), np.arange(point_count), True
                )
                divisors = np.maximum(columns[control].means, 0) if control else 1
                size = max(size, np.abs(terms.values - ratio * divisors).max())
        return size

    def _find_key_residuals(self, control: str | None, ratio: float) -> np.ndarray:
        """Return each group's largest residual of a typical row, when one input takes any isolated value.

        Unlike those in the tail of a measure, such rows need not be rarer because their terms are large.
        """
        evaluation, expression, points = self._evaluation, self._measure.expression, self._points
        sizes = np.zeros(len(self._multiplicities))
        if not (expression and self._measure.function != "count" and self._multiplicities.any() and len(points.groups)):
            return sizes
        list_values = partial(list_known_values, evaluation, self._plan, points=points)
        for names, candidates in list_isolated_values(evaluation.index, self._plan, expression, list_values).items():
            residuals = measure_residuals(evaluation.index, expression, points, names, candidates, control, ratio)
            if (
                len(names) == 1
                and names[0] in evaluation.grouping.strides
                and names[0] in evaluation.index.dictionaries
            ):
                codes = evaluation.grouping.get_positions(names[0], evaluation.ids)
                sizes = np.maximum(sizes, residuals.take(codes))
            else:
                sizes = np.maximum(sizes, residuals.max(initial=0))
        for variant in list_extreme_lookups(expression):
            residuals = measure_residuals(evaluation.index, variant, points, (), np.empty((0, 1)), control, ratio)
            sizes = np.maximum(sizes, residuals)
        return sizes

    def _choose_control(self, terms: np.ndarray) -> tuple[str | None, Ratio]:
        """Return the input column that leaves the least variance, or None for the count, and the ratio to it."""
        points, index = self._points, self._evaluation.index
        ratios: dict[str | None, Ratio] = {None: Ratio(points, terms, np.ones(len(terms)), self._multiplicities)}
        for name in sorted(self._inputs) if self._measure.function != "count" and self._multiplicities.any() else ():
            is_number = index.summaries[name].type in (StorageType.BIGINT, StorageType.DOUBLE)
            if is_number and index.summaries[name].minimum >= 0 and self._plan.has_measure(name):
                values = np.maximum(points.columns[name].means, 0)
                if values.any() and not terms[values == 0].any():
                    ratios[name] = Ratio(points, terms, values, self._multiplicities)
        return min(ratios.items(), key=lambda item: item[1].sum_variances())

    def _bound_control(self, name: str | None) -> np.ndarray:
        """Return [(estimate, low, high), group] of the models' aggregate that the ratio multiplies."""
        settings, is_average = self._evaluation.settings, self._measure.function == "avg"
        if name is None:
            return np.ones((3, 1)) if is_average else self._counts.bound_aggregate(COUNT_AGGREGATE, settings)
        sums = self._evaluation.sum_column(self._measure.filter, name)
        return sums.bound_aggregate(AVG_AGGREGATE if is_average else SUM_AGGREGATE, settings)


@np.errstate(all="ignore")  # A result that is not finite is refused.
def _estimate_measure(evaluation: Evaluation, predicate: Predicate, measure: Measure) -> _Estimate:
    if measure.function not in ("count", "sum", "avg"):
        raise build_exact_error("with expressions such as a * b or a > b, the models give only COUNT, SUM and AVG")
    with refuse_expression_errors(), ByteScope():
        return _SampledMeasure(evaluation, predicate, measure).estimate_groups()


def _convert_estimate(index: TableIndex, measure: Measure, estimate: _Estimate) -> Interval:
    result, has_value = estimate
    is_integer_sum = (
        measure.function == "sum" and measure.column and index.summaries[measure.column].type is StorageType.BIGINT
    )
    if measure.function == "count" or (is_integer_sum and np.abs(result).max(initial=0) < 2.0**63):
        round_to_integers(result)
        result = result.astype(np.int64)
    if measure.function == "count":
        return Interval(*map(pa.array, result))
    may_be_null = has_value[POSSIBLE] & ~has_value[CERTAIN]
    has_estimate = has_value[LIKELY] | (has_value[POSSIBLE] & (result[0] != 0))
    has_bounds = has_value[POSSIBLE] & ~(may_be_null & has_estimate & (result[1] == result[2]))
    low, high = (pa.array(values, mask=~has_bounds) for values in result[1:])
    return Interval(pa.array(result[0], mask=~has_estimate), low, high, may_be_null)


def estimate_with_expressions(index: TableIndex, aggregation: Aggregation, settings: Settings) -> GroupEstimates:
    evaluation = Evaluation(index, replace(aggregation, top_groups=None), settings, ignores_expressions=True)
    predicate = aggregation.predicate
    forecast = ModelForecast(len(aggregation.measures), f"{len(aggregation.measures)} aggregates of expressions")
    estimates, intervals = {}, []
    if aggregation.group_keys and has_expressions(predicate):
        estimates[_COUNT_ROWS] = _estimate_measure(evaluation, predicate, _COUNT_ROWS)
    for measure in aggregation.measures:
        if needs_points(predicate, measure):
            estimate = estimates.get(measure) or _estimate_measure(evaluation, predicate, measure)
            intervals.append(_convert_estimate(index, measure, estimate))
        else:
            intervals.append(bound_measure(evaluation, measure))
        forecast.finish_step()
    if not estimates:
        return GroupEstimates(evaluation.keys, tuple(intervals), len(evaluation.listed), evaluation.may_be_empty)
    has_rows = estimates[_COUNT_ROWS].has_value
    indices = pa.array(has_rows[POSSIBLE].nonzero()[0])
    keys, may_be_empty = tuple(key.take(indices) for key in evaluation.keys), ~has_rows[CERTAIN, has_rows[POSSIBLE]]
    return GroupEstimates(keys, tuple(take_interval(each, indices) for each in intervals), len(indices), may_be_empty)
