"""The interval of each kind of measure, as Arrow arrays."""

import numpy as np
import pyarrow as pa

from draftmark.model.arrow_arrays import build_validity, wrap_values
from draftmark.model.leaves.distributions import bound_deviations, bound_quantiles
from draftmark.model.partials import LIMIT_HIGH
from draftmark.model.query.evaluation import Evaluation, Integral
from draftmark.model.query.intervals import Scales, bound_averages, bound_sums
from draftmark.model.query.table_index import TableIndex, build_exact_error
from draftmark.model.regions import RangeSet, intersect_boxes
from draftmark.model.weights import COUNT_WEIGHT, ZERO_WEIGHT
from draftmark.sql.aggregation import Interval, Measure
from draftmark.storage_types import StorageType


def _bound_counts(partials: np.ndarray, slots: np.ndarray, weight: int, scales: Scales) -> np.ndarray:
    result = np.empty((3, len(slots)))
    bound_sums(partials, slots, weight, ZERO_WEIGHT, True, scales, result)
    return result


def _bound_means(index: TableIndex, name: str, slots: np.ndarray, integral: Integral, scales: Scales) -> np.ndarray:
    result, weights = np.empty((3, len(slots))), (integral.positive, integral.negative, integral.count)
    bound_averages(integral.partials, slots, weights, index.get_value_range(name, integral.boxes), scales, result)
    return result


def _bound_distribution(
    index: TableIndex, evaluation: Evaluation, measure: Measure, integral: Integral, scales: Scales
) -> np.ndarray:
    name, slots = measure.column or "", evaluation.slots
    if name in index.dictionaries or index.summaries[name].type is StorageType.TEXT:
        raise build_exact_error(
            f'models do not give {measure.function.upper()} of text column or group column "{name}"'
        )
    index.check_precision(name)

    def count_values(low: float, high: float) -> np.ndarray:
        boxes = [intersect_boxes(box, {name: RangeSet([(low, high)])}) for box in integral.boxes]
        partials = evaluation.integrator.integrate_boxes([box for box in boxes if box is not None], [COUNT_WEIGHT])
        return _bound_counts(partials, slots, 0, scales)

    total = _bound_counts(integral.partials, slots, integral.count, scales)
    value_range, is_integer = (
        index.get_value_range(name, integral.boxes),
        index.summaries[name].type is not StorageType.DOUBLE,
    )
    if measure.function == "stddev":
        means = _bound_means(index, name, slots, integral, scales)
        return bound_deviations(count_values, total, value_range, is_integer, means)
    fraction = {"min": 0.0, "max": 1.0}.get(measure.function, measure.fraction)
    if fraction in (0, 1) and not evaluation.keys and integral.boxes == [{}]:
        return np.full((3, 1), value_range[int(fraction)])
    return bound_quantiles(count_values, total, value_range, is_integer, fraction)


def bound_measure(
    index: TableIndex, evaluation: Evaluation, measure: Measure, integral: Integral, scales: Scales
) -> Interval:
    slots, function, name = evaluation.slots, measure.function, measure.column or ""
    is_integer = function == "count" or (
        function in ("sum", "min", "max") and index.summaries[name].type is not StorageType.DOUBLE
    )
    if function in ("count", "sum"):
        result = np.empty((3, len(slots)))
        bound_sums(integral.partials, slots, integral.positive, integral.negative, is_integer, scales, result)
    elif function == "avg":
        result = _bound_means(index, name, slots, integral, scales)
    else:
        result = _bound_distribution(index, evaluation, measure, integral, scales)
    value_type, validity = pa.float64(), None
    if is_integer and np.abs(result).max(initial=0) < 2.0**63:
        is_timestamp = function in ("min", "max") and index.summaries[name].type is StorageType.TIMESTAMP
        result, value_type = np.rint(result).astype(np.int64), pa.timestamp("us") if is_timestamp else pa.int64()
    if function != "count":
        min_count = np.inf if integral.count == ZERO_WEIGHT else 0.5 + (function == "stddev")
        validity = build_validity(integral.partials[:, integral.count, LIMIT_HIGH][slots] > min_count)
    return Interval(*[wrap_values(values, value_type, validity) for values in np.ascontiguousarray(result)])
