"""The models of one table at one watermark, and the evaluation of aggregations over them."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from statistics import NormalDist
from typing import Any

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.axes import Axis, CellSpace, build_numeric_axis
from draftmark.model.base_model import Model
from draftmark.model.columns import MAX_TEXT_CARDINALITY, merge_summaries
from draftmark.model.container import unpack_arrays
from draftmark.model.integration import Integrator
from draftmark.model.intervals import NOISE_MARGIN, Scales, bound_averages, bound_sums
from draftmark.model.key_groups import KeyGroups, build_dictionaries
from draftmark.model.leaf_model import LeafHeader, LeafModel
from draftmark.model.partials import ESTIMATE, LIMIT_HIGH, LIMIT_LOW, MISFIT_DOWN, MISFIT_UP, VARIANCE
from draftmark.model.point_model import PointHeader, PointModel
from draftmark.model.regions import ALL_VALUES, Box, RangeSet, split_predicate
from draftmark.model.weights import COUNT_WEIGHT, NEGATIVE, NOT_NULL, POSITIVE, ZERO_WEIGHT, Weight, WeightSet
from draftmark.schema import ColumnType, TableSchema
from draftmark.sql.aggregation import (
    MAX_GROUP_COUNT,
    Aggregation,
    And,
    ColumnKey,
    GroupEstimates,
    Interval,
    Measure,
    Predicate,
    RangeCondition,
    TextCondition,
)

# The limit on key groups times cells, whether or not they occur.
_MAX_CANDIDATE_GROUPS = 50_000_000
_MAX_EXACT_INTEGER = 2**53


def open_model(buffer: Any) -> Model:
    header, arrays = unpack_arrays(buffer, LeafHeader | PointHeader)
    return (LeafModel if isinstance(header, LeafHeader) else PointModel)(header, arrays, len(buffer))  # type: ignore[arg-type]


def _iterate_conditions(predicate: Predicate) -> Iterator[RangeCondition | TextCondition]:
    if isinstance(predicate, RangeCondition | TextCondition):
        yield predicate
    else:
        for operand in predicate.operands:
            yield from _iterate_conditions(operand)


@dataclass(frozen=True)
class _Integral:
    """The partial results of one measure filter."""

    boxes: list[Box]
    weights: list[Weight]
    partials: np.ndarray


@dataclass(frozen=True)
class _Evaluation:
    keys: tuple[pa.Array, ...]
    slots: np.ndarray
    integrals: dict[Predicate, _Integral]


class ModelSet:
    """Immutable and thread-safe. `models` cover disjoint rows."""

    def __init__(self, schema: TableSchema, models: Sequence[Model], previous: "ModelSet | None" = None) -> None:
        self.schema = schema
        self.models = [model for model in models if model.row_count]
        summaries = merge_summaries(schema, [(model.summaries, model.row_count) for model in self.models])
        self.summaries = {summary.name: summary for summary in summaries}
        self._column_names = list(self.summaries)
        self._weights = WeightSet(summaries)
        self._dictionaries = build_dictionaries(schema, self.models)
        self._text_positions = {
            summary.name: {text: position for position, text in enumerate((*summary.text_counts, None))}
            for summary in summaries
            if summary.text_counts is not None
        }
        self._text_values = {
            name: pa.array(list(positions), pa.string()) for name, positions in self._text_positions.items()
        }

    def estimate_groups(self, aggregation: Aggregation, confidence: float, widening: float = 1.0) -> GroupEstimates:
        """Return each measure's interval at `confidence`, with its error terms multiplied by `widening`."""
        evaluation = self._evaluate(aggregation)
        quantile = NormalDist().inv_cdf((1 + confidence) / 2)
        scales = Scales(quantile * NOISE_MARGIN * widening, max(quantile / 1.96, 1.0) ** 1.5 * widening)
        intervals = [
            self._bound_measure(measure, evaluation.integrals[measure.filter], evaluation.slots, scales)
            for measure in aggregation.measures
        ]
        return GroupEstimates(evaluation.keys, tuple(intervals), len(evaluation.slots))

    def explain_aggregation(self, aggregation: Aggregation, confidence: float) -> list[str]:
        """Describe the models that answer, and where the width of each measure's intervals comes from."""
        evaluation = self._evaluate(aggregation)
        lines = [
            f"Model of {each.row_count:,} rows, {each.size_bytes:,} bytes: {each.describe_contents()}"
            for each in self.models
        ]
        lines.append(
            f"Groups: {len(evaluation.slots):,}; disjoint filter regions: {len(evaluation.integrals[And()].boxes)}"
        )
        quantile = NormalDist().inv_cdf((1 + confidence) / 2) * NOISE_MARGIN
        for measure in aggregation.measures:
            integral = evaluation.integrals[measure.filter]
            weights = self._find_weights(measure, integral.weights)[: 1 if measure.function == "count" else 2]
            partials = integral.partials[evaluation.slots][
                :, [weight for weight in weights if weight != ZERO_WEIGHT]
            ].sum(1)
            partials = partials[partials[:, ESTIMATE] > 0]
            if len(partials):
                noise, misfit, limits = (
                    np.median(half_widths / partials[:, ESTIMATE])
                    for half_widths in (
                        quantile * np.sqrt(partials[:, VARIANCE]),
                        (partials[:, MISFIT_DOWN] + partials[:, MISFIT_UP]) / 2,
                        (partials[:, LIMIT_HIGH] - partials[:, LIMIT_LOW]) / 2,
                    )
                )
                lines.append(
                    f"{measure.function.upper()}({measure.column or '*'}), median half-width: "
                    f"noise {noise:.3%} plus misfit {misfit:.3%}, within hard limits of {limits:.3%}"
                )
        return lines

    def _get_dictionary(self, name: str) -> pa.Array | None:
        if name in self._dictionaries:
            return self._dictionaries[name].values
        if self.summaries[name].type is ColumnType.TEXT and name not in self._text_values:
            raise DraftmarkError(
                ErrorCode.NEEDS_EXACT,
                f'text column "{name}" has more than {MAX_TEXT_CARDINALITY} distinct values and is not a group column, '
                "so models do not cover it; use mode 'exact'",
            )
        return self._text_values.get(name)

    def _check_precision(self, name: str) -> None:
        summary = self.summaries[name]
        if summary.type is ColumnType.BIGINT and max(summary.maximum, -summary.minimum) >= _MAX_EXACT_INTEGER:
            raise DraftmarkError(
                ErrorCode.NEEDS_EXACT,
                f"models do not tell apart the values of column \"{name}\" beyond 2^53; use mode 'exact'",
            )

    def _split_predicate(self, predicate: Predicate) -> list[Box]:
        for condition in _iterate_conditions(predicate):
            if isinstance(condition, RangeCondition) and condition.column not in self._dictionaries:
                if any(bound and abs(bound) >= _MAX_EXACT_INTEGER for pair in condition.ranges for bound in pair):
                    self._check_precision(condition.column)
        return split_predicate(predicate, self._get_dictionary)

    def _build_cell_space(self, aggregation: Aggregation, boxes: list[Box]) -> CellSpace:
        axes = {}
        for name in dict.fromkeys(key.column for key in aggregation.group_keys):
            keys = [key for key in aggregation.group_keys if key.column == name]
            if name in self._dictionaries:
                if not all(isinstance(key, ColumnKey) for key in keys):
                    raise DraftmarkError(ErrorCode.NEEDS_EXACT, f"buckets of group column \"{name}\" need mode 'exact'")
            elif (values := self._get_dictionary(name)) is not None:
                axes[name] = Axis(len(values), dict.fromkeys(keys, values))
            else:
                self._check_precision(name)
                axes[name] = build_numeric_axis(
                    keys, self.summaries[name], [box.get(name, ALL_VALUES) for box in boxes]
                )
        return CellSpace(axes, self._column_names, self.schema.time_column, self._text_positions)

    def _list_weights(self, measure: Measure) -> list[Weight | None]:
        """Return the distinct weights for the positive part, the negative part and the count; None where it is zero."""
        if measure.function not in ("count", "sum", "avg"):
            raise DraftmarkError(ErrorCode.NEEDS_EXACT, f"{measure.function.upper()} needs mode 'exact'")
        if measure.column is None:
            return [COUNT_WEIGHT, None, COUNT_WEIGHT]
        kinds = (NOT_NULL, None, NOT_NULL) if measure.function == "count" else (POSITIVE, NEGATIVE, NOT_NULL)
        column = self._column_names.index(measure.column)
        indices = self._weights.find_indices([(column, -1 if kind is None else kind) for kind in kinds])
        return [None if index == ZERO_WEIGHT else self._weights.weights[index] for index in indices.tolist()]

    def _find_weights(self, measure: Measure, weights: list[Weight]) -> list[int]:
        return [ZERO_WEIGHT if weight is None else weights.index(weight) for weight in self._list_weights(measure)]

    def _evaluate(self, aggregation: Aggregation) -> _Evaluation:
        weight_lists: dict[Predicate, list[Weight]] = {And(): [COUNT_WEIGHT]}
        for measure in aggregation.measures:
            weights = weight_lists.setdefault(measure.filter, [COUNT_WEIGHT])
            weights += [each for each in dict.fromkeys(self._list_weights(measure)) if each and each not in weights]
        box_lists = {
            condition: self._split_predicate(And((aggregation.predicate, condition))) for condition in weight_lists
        }
        boxes = box_lists[And()]
        cell_space = self._build_cell_space(aggregation, boxes)
        grouped = [name for name in self._dictionaries if ColumnKey(name) in aggregation.group_keys]
        key_groups = KeyGroups(
            self._dictionaries, self.models, grouped, [box for each in box_lists.values() for box in each]
        )
        self._check_group_count(key_groups.group_count * cell_space.cell_count, _MAX_CANDIDATE_GROUPS)
        integrator = Integrator(self.models, key_groups, cell_space, self.schema.group_columns)

        top, is_complete, integrals = aggregation.top_groups, None, {}
        for condition, weights in weight_lists.items():
            signed_weights = (
                self._find_weights(aggregation.measures[top.measure_index], weights)
                if top and len(weight_lists) == 1
                else None
            )
            if (
                top
                and signed_weights
                and signed_weights[0] != ZERO_WEIGHT
                and cell_space.cell_count == 1
                and 0 < 4 * top.group_count < key_groups.group_count <= MAX_GROUP_COUNT
            ):
                partials, is_complete = integrator.integrate_top_groups(
                    boxes, weights, (signed_weights[0], signed_weights[1]), top.group_count
                )
            else:
                partials = integrator.integrate_boxes(box_lists[condition], weights)
            integrals[condition] = _Integral(box_lists[condition], weights, partials)
        if not aggregation.group_keys:
            return _Evaluation((), np.zeros(1, np.int64), integrals)

        slot_count = integrator.slots.slot_count[0]
        self._check_group_count(slot_count, MAX_GROUP_COUNT)
        is_listed = integrals[And()].partials[:slot_count, 0, LIMIT_HIGH] > 0.5
        if is_complete is not None:
            is_listed &= is_complete[integrator.slots.group_of_slot[:slot_count]]
        slots = is_listed.nonzero()[0]
        groups, cells = np.divmod(integrator.slots.group_of_slot[slots], cell_space.cell_count)
        keys = tuple(
            key_groups.get_labels(key.column, groups) if key.column in grouped else cell_space.get_labels(key, cells)
            for key in aggregation.group_keys
        )
        return _Evaluation(keys, slots, integrals)

    @staticmethod
    def _check_group_count(group_count: int, limit: int) -> None:
        if group_count > limit:
            raise DraftmarkError(
                ErrorCode.LIMIT_EXCEEDED,
                f"the result may have more than {MAX_GROUP_COUNT:,} groups; use coarser groups or narrower filters",
            )

    def _get_value_range(self, name: str, boxes: list[Box]) -> tuple[float, float]:
        """Return the extremes that the values of a numeric column can have within `boxes`."""
        summary = self.summaries[name]
        value_sets = [box.get(name) for box in boxes]
        ranges = [pair for each in value_sets for pair in (each if isinstance(each, RangeSet) else ALL_VALUES).ranges]
        minimum = max(summary.minimum, min((low for low, _ in ranges), default=-np.inf))
        maximum = min(summary.maximum, max((high for _, high in ranges), default=np.inf))
        return (minimum, maximum) if minimum <= maximum else (0.0, 0.0)

    def _bound_measure(self, measure: Measure, integral: _Integral, slots: np.ndarray, scales: Scales) -> Interval:
        positive, negative, count = self._find_weights(measure, integral.weights)
        result = np.empty((3, len(slots)))
        is_integer = measure.function == "count"
        if measure.function == "avg":
            value_range = self._get_value_range(measure.column or "", integral.boxes)
            bound_averages(integral.partials, slots, (positive, negative, count), value_range, scales, result)
        else:
            is_integer = is_integer or self.summaries[measure.column or ""].type is ColumnType.BIGINT
            bound_sums(integral.partials, slots, positive, negative, is_integer, scales, result)
        if is_integer and np.abs(result).max(initial=0) < 2.0**63:
            result = result.astype(np.int64)
        is_null = None if measure.function == "count" else integral.partials[slots, count, LIMIT_HIGH] <= 0.5
        return Interval(*(pa.array(values, mask=is_null) for values in result))
