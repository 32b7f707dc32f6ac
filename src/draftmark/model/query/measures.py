"""The interval of each kind of measure, as Arrow arrays."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from draftmark.model.arrow_arrays import build_validity, wrap_values
from draftmark.model.columns import NULL_VALUE
from draftmark.model.leaves.distributions import bound_deviations, bound_quantiles, count_integrations
from draftmark.model.partials import ESTIMATE, LIMIT_HIGH
from draftmark.model.query.evaluation import Evaluation, Integral
from draftmark.model.query.intervals import Scales, bound_averages, bound_counts, bound_sums, count_certain_rows
from draftmark.model.query.table_index import TableIndex, build_exact_error
from draftmark.model.regions import RangeSet, intersect_boxes
from draftmark.model.weights import COUNT_WEIGHT, ZERO_WEIGHT
from draftmark.query_budget import ByteScope, ModelForecast, charge_bytes
from draftmark.sql.aggregation import And, Interval, Measure
from draftmark.storage_types import ARROW_TYPES, StorageType

_THRESHOLD_COPY_COUNT = 2  # The counts of a threshold are kept, and copied when another is inserted.
_MIN_VALUE_SHARE = 0.01  # The estimate is NULL if it has no value, and under this share of its rows have one.


def create_forecast(measures: Sequence[Measure], evaluation: Evaluation) -> ModelForecast:
    """Return the forecast of the integrations that the distributions of `measures` need."""
    step_count = sum(
        count_integrations(integral.operand.maximum - integral.operand.minimum, integral.operand.is_integer)
        for measure, integral in zip(measures, evaluation.integrals, strict=True)
        if measure.function not in ("count", "sum", "avg")
    )
    return ModelForecast(step_count, f"MIN, MAX, STDDEV or percentiles of {len(evaluation.slots):,} groups")


def _bound_distribution(
    index: TableIndex,
    evaluation: Evaluation,
    measure: Measure,
    integral: Integral,
    scales: Scales,
    forecast: ModelForecast,
) -> np.ndarray:
    name, slots = measure.column or "", evaluation.slots
    if name in index.dictionaries or index.summaries[name].type is StorageType.TEXT:
        raise build_exact_error(
            f'models do not give {measure.function.upper()} of text column or group column "{name}"'
        )
    index.check_precision(name)

    def count_values(low: float, high: float) -> np.ndarray:
        boxes = [intersect_boxes(box, {name: RangeSet([(low, high)])}) for box in integral.boxes]
        with ByteScope():
            partials = evaluation.integrator.integrate_boxes([box for box in boxes if box is not None], [COUNT_WEIGHT])
            counts = bound_counts(partials, slots, 0, scales)
        charge_bytes(_THRESHOLD_COPY_COUNT * counts.nbytes, "the groups")
        forecast.finish_step()
        return counts

    operand = integral.operand
    total = bound_counts(integral.partials, slots, operand.non_null, scales)
    value_range = operand.minimum, operand.maximum
    if measure.function == "stddev":
        means = bound_averages(integral.partials, slots, operand, scales)
        return bound_deviations(count_values, total, value_range, operand.is_integer, means)
    fraction = {"min": 0.0, "max": 1.0}.get(measure.function, measure.fraction)
    if fraction in (0, 1) and not evaluation.keys and integral.boxes == [{}]:
        return np.full((3, 1), value_range[int(fraction)])
    return bound_quantiles(count_values, total, value_range, operand.is_integer, fraction)


def _find_possible_nulls(
    evaluation: Evaluation, measure: Measure, integral: Integral, min_count: int, scales: Scales
) -> np.ndarray | None:
    """Return the mask of the groups that may have rows, but fewer than `min_count` values."""
    weight = integral.operand.non_null
    if evaluation.keys and min_count == 1 and measure.filter == And():
        value_sets = (box.get(measure.column or "") for box in integral.boxes)
        if weight == 0 or all(isinstance(each, RangeSet) and each.ranges[0][0] > NULL_VALUE for each in value_sets):
            return None
    return count_certain_rows(integral.partials, evaluation.slots, weight, scales) < min_count


def bound_measure(
    index: TableIndex,
    evaluation: Evaluation,
    measure: Measure,
    integral: Integral,
    scales: Scales,
    forecast: ModelForecast,
) -> Interval:
    slots, function, partials, operand = evaluation.slots, measure.function, integral.partials, integral.operand
    if function == "count":
        result = bound_counts(partials, slots, operand.non_null, scales).astype(np.int64)
        if evaluation.may_be_empty is not None:
            result[1] *= ~evaluation.may_be_empty
        return Interval(*[wrap_values(values, pa.int64()) for values in result])
    summary = index.summaries[measure.column or ""]
    if function in ("min", "max") and summary.extents and not evaluation.keys and integral.boxes == [{}]:
        extreme = pa.array(
            [summary.extents[0][0] if function == "min" else summary.extents[-1][1]], ARROW_TYPES[summary.type]
        )
        return Interval(extreme, extreme, extreme)
    if function in ("sum", "avg"):
        result = (bound_sums if function == "sum" else bound_averages)(partials, slots, operand, scales)
    else:
        with ByteScope():
            result = _bound_distribution(index, evaluation, measure, integral, scales, forecast)
    value_type = pa.float64()
    if operand.is_integer and function in ("sum", "min", "max") and np.abs(result).max(initial=0) < 2.0**63:
        result, value_type = np.rint(result).astype(np.int64), ARROW_TYPES[summary.type]
    if operand.non_null == ZERO_WEIGHT:
        return Interval(*[pa.nulls(len(slots), value_type)] * 3)
    min_count = 1 + (function == "stddev")
    has_bounds = partials[:, operand.non_null, LIMIT_HIGH][slots] > min_count - 0.5
    estimate, low, high = np.ascontiguousarray(result)
    has_estimate, may_be_null = has_bounds, _find_possible_nulls(evaluation, measure, integral, min_count, scales)
    if may_be_null is not None:
        may_be_null &= has_bounds
        if function != "sum" and may_be_null.any():
            row_counts, value_counts = (partials[:, weight, ESTIMATE][slots] for weight in (0, operand.non_null))
            row_counts = row_counts if evaluation.keys else np.maximum(row_counts, 1)
            has_estimate = has_bounds & (value_counts >= np.minimum(_MIN_VALUE_SHARE * row_counts, 0.5))
            has_bounds = has_bounds & ~(may_be_null & has_estimate & (low == high))  # Zero width would mean exact.
    validity = build_validity(has_bounds)
    bounds = wrap_values(low, value_type, validity), wrap_values(high, value_type, validity)
    return Interval(wrap_values(estimate, value_type, build_validity(has_estimate)), *bounds, may_be_null)
