"""What a list of models knows about a table's columns, and the translation of predicates and group keys into it."""

import math
from collections.abc import Iterator, Sequence

import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.axes import Axis, CellSpace, build_numeric_axis
from draftmark.model.base_model import Model
from draftmark.model.columns import MAX_TEXT_CARDINALITY, merge_summaries
from draftmark.model.integer_values import MAX_EXACT_INTEGER, ROUNDING_STEP, is_rounding_safe, merge_extents
from draftmark.model.key_groups import KeyGroups, build_dictionaries
from draftmark.model.leaf_model import LeafModel
from draftmark.model.regions import ALL_VALUES, Box, RangeSet, split_predicate
from draftmark.model.weights import COUNT_WEIGHT, NEGATIVE, NOT_NULL, POSITIVE, ZERO_WEIGHT, Weight, WeightSet
from draftmark.scan.predicates import collect_columns
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    ColumnKey,
    GroupKey,
    Measure,
    Predicate,
    RangeCondition,
    TextCondition,
)
from draftmark.storage_types import StorageType

_OVERFLOW_MARGIN = 1024.0  # Bounds and sampled sums can be many times the true total.
_MAX_UNRESOLVED_SHARE = 0.05  # With more of its rows in wide bins, an integer column is taken for an identifier.


def build_exact_error(cause: str) -> DraftmarkError:
    return DraftmarkError(ErrorCode.NEEDS_EXACT, f"{cause}; use mode 'exact'")


def _iterate_conditions(predicate: Predicate) -> Iterator[RangeCondition | TextCondition]:
    if isinstance(predicate, RangeCondition | TextCondition):
        yield predicate
    else:
        for operand in predicate.operands:
            yield from _iterate_conditions(operand)


def _keep_column(predicate: Predicate, name: str | None) -> Predicate:
    """Return `predicate` with the conditions on all other columns taken as true."""
    if isinstance(predicate, RangeCondition | TextCondition):
        return predicate if predicate.column == name else And()
    return type(predicate)(tuple(_keep_column(operand, name) for operand in predicate.operands))


class TableIndex:
    def __init__(self, schema: TableSchema, models: Sequence[Model]) -> None:
        self.schema = schema
        self.models = models
        self._row_count = sum(model.row_count for model in models)
        summaries = merge_summaries(schema, [(model.summaries, model.row_count) for model in models])
        self.summaries = {summary.name: summary for summary in summaries}
        self.dictionaries = build_dictionaries(schema, models)
        # Models with equal text codes and weights have the same layout, so a query is translated once for all of them.
        signatures = [(model.text_orders, *model.weights.weights) for model in models]
        model_of_signature = dict(zip(signatures, models, strict=True))
        self.layout_models = list(model_of_signature.values())
        self.layouts = list(map(list(model_of_signature).index, signatures))
        self._column_names = list(self.summaries)
        self._weights = WeightSet(summaries)
        self._text_positions: dict[str, dict[str | None, int]] = {}
        self._unlisting_models: dict[str, list[Model]] = {}  # By text column: those with too many values to list.
        for index, summary in enumerate(summaries):
            if summary.type is StorageType.TEXT and summary.name not in self.dictionaries:
                texts = summary.text_counts
                if texts is None:
                    counts = {
                        model: model.summaries[index].text_counts for model in models if index < len(model.summaries)
                    }
                    texts = {text: count for each in counts.values() for text, count in (each or {}).items()}
                    self._unlisting_models[summary.name] = [model for model, each in counts.items() if each is None]
                self._text_positions[summary.name] = {text: position for position, text in enumerate((*texts, None))}
        self._text_values = {name: pa.array(list(texts), pa.string()) for name, texts in self._text_positions.items()}
        groupings = [(), *((name,) for name in self.dictionaries)]
        self._key_groups = {grouped: KeyGroups(self.dictionaries, models, grouped, []) for grouped in groupings}

    def get_key_groups(self, grouped: Sequence[str], boxes: Sequence[Box]) -> KeyGroups:
        """Queries that filter no group column, and group by at most one, share their key groups."""
        if len(grouped) > 1 or any(name in box for box in boxes for name in self.dictionaries):
            return KeyGroups(self.dictionaries, self.models, grouped, boxes)
        return self._key_groups[tuple(grouped)]

    def get_dictionary(self, name: str) -> pa.Array | None:
        """Return the distinct values of a text column or a group column, and None for any other."""
        if name in self.dictionaries:
            return self.dictionaries[name].values
        return self._text_values.get(name)

    def check_aggregation(self, aggregation: Aggregation) -> None:
        """Refuse text that a model in the time range does not list, and totals that can overflow."""
        for measure in aggregation.measures:
            if measure.column and measure.function in ("sum", "avg", "stddev"):
                summary = self.summaries[measure.column]
                magnitude = max(summary.maximum, -summary.minimum, 0.0)
                magnitude *= magnitude if measure.function == "stddev" else 1
                if math.isinf(magnitude * _OVERFLOW_MARGIN * self._row_count):
                    raise build_exact_error(f'the totals of column "{measure.column}" can overflow in models')
        for name, models in self._unlisting_models.items():
            filters = [And((aggregation.predicate, measure.filter)) for measure in aggregation.measures]
            predicates = [each for each in (aggregation.predicate, *filters) if name in collect_columns(each)]
            predicates += [aggregation.predicate] * (ColumnKey(name) in aggregation.group_keys)
            if any(self._has_time_overlap(predicate, models) for predicate in predicates):
                raise build_exact_error(
                    f'text column "{name}" has more than {MAX_TEXT_CARDINALITY} distinct values in or near the queried '
                    "time range and is not a group column, so models do not cover it"
                )

    def _has_time_overlap(self, predicate: Predicate, models: Sequence[Model]) -> bool:
        if (name := self.schema.time_column) is None:
            return bool(models)
        column = self._column_names.index(name)
        extents = merge_extents(extent for model in models for extent in model.summaries[column].extents)
        ranges = tuple((first & -ROUNDING_STEP, (last | ROUNDING_STEP - 1) + 1) for first, last in extents)
        return bool(self.split_predicate(And((_keep_column(predicate, name), RangeCondition(name, ranges)))))

    def check_precision(self, name: str) -> None:
        if self.summaries[name].is_rounded:
            raise build_exact_error(f'models do not tell apart the values of column "{name}" beyond 2^53')

    def _check_integer_axis(self, name: str, axis: Axis) -> None:
        """Refuse groups of single values that bins do not resolve: an id's rows would be spread over its neighbors."""
        if ColumnKey(name) in axis.labels and axis.size > MAX_TEXT_CARDINALITY:
            column, leaf_models = (
                self._column_names.index(name),
                (each for each in self.models if isinstance(each, LeafModel)),
            )
            if (
                sum(model.count_unresolved_rows(column) for model in leaf_models)
                > _MAX_UNRESOLVED_SHARE * self._row_count
            ):
                raise build_exact_error(
                    f'column "{name}" is not a group column, and has too many distinct values for models to group by it'
                )

    def split_predicate(self, predicate: Predicate) -> list[Box]:
        for condition in _iterate_conditions(predicate):
            if isinstance(condition, RangeCondition) and condition.column not in self.dictionaries:
                bounds = (bound for pair in condition.ranges for bound in pair if isinstance(bound, int))
                if not all(map(is_rounding_safe, bounds)):
                    self.check_precision(condition.column)
        return split_predicate(predicate, self.get_dictionary)

    def build_cell_space(self, group_keys: Sequence[GroupKey], boxes: Sequence[Box]) -> CellSpace:
        axes = {}
        for name in dict.fromkeys(key.column for key in group_keys):
            keys = [key for key in group_keys if key.column == name]
            if name in self.dictionaries:
                if not all(isinstance(key, ColumnKey) for key in keys):
                    raise build_exact_error(f'models do not divide group column "{name}" into buckets')
            elif (values := self.get_dictionary(name)) is not None:
                axes[name] = Axis(len(values), dict.fromkeys(keys, values))
            else:
                summary = self.summaries[name]
                is_integer = summary.type is StorageType.BIGINT
                if is_integer and max(summary.maximum, -summary.minimum) >= MAX_EXACT_INTEGER:
                    raise build_exact_error(f'models do not group by column "{name}", which has values beyond 2^53')
                axes[name] = build_numeric_axis(keys, summary, [box.get(name, ALL_VALUES) for box in boxes])
                if is_integer:
                    self._check_integer_axis(name, axes[name])
        return CellSpace(axes, self._column_names, self.schema.time_column, self._text_positions)

    def list_weights(self, measure: Measure) -> list[Weight | None]:
        """Return the weights of a measure's positive part, negative part and count; None where one is always zero."""
        if measure.column is None:
            return [COUNT_WEIGHT, None, COUNT_WEIGHT]
        column = self._column_names.index(measure.column)
        indices = self._weights.find_indices([(column, kind) for kind in (POSITIVE, NEGATIVE, NOT_NULL)])
        weights = [None if index == ZERO_WEIGHT else self._weights.weights[index] for index in indices.tolist()]
        return weights if measure.function in ("sum", "avg", "stddev") else [weights[2], None, weights[2]]

    def get_value_range(self, name: str, boxes: Sequence[Box]) -> tuple[float, float]:
        """Return the extremes that the values of a numeric column can have within `boxes`."""
        summary = self.summaries[name]
        value_sets = [box.get(name) for box in boxes]
        ranges = [pair for each in value_sets for pair in (each if isinstance(each, RangeSet) else ALL_VALUES).ranges]
        minimum = max(summary.minimum, min((low for low, _ in ranges), default=summary.minimum))
        maximum = min(summary.maximum, max((high for _, high in ranges), default=summary.maximum))
        return (minimum, maximum) if minimum <= maximum else (0.0, 0.0)
