"""What a list of models knows about a table's columns, and the translation of predicates and group keys into it."""

from collections.abc import Iterator, Sequence

import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.axes import Axis, CellSpace, build_numeric_axis
from draftmark.model.base_model import Model
from draftmark.model.columns import MAX_TEXT_CARDINALITY, merge_summaries
from draftmark.model.key_groups import KeyGroups, build_dictionaries
from draftmark.model.regions import ALL_VALUES, Box, RangeSet, split_predicate
from draftmark.model.weights import COUNT_WEIGHT, NEGATIVE, NOT_NULL, POSITIVE, ZERO_WEIGHT, Weight, WeightSet
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import ColumnKey, GroupKey, Measure, Predicate, RangeCondition, TextCondition
from draftmark.storage_types import StorageType

_MAX_EXACT_INTEGER = 2**53


def build_exact_error(cause: str) -> DraftmarkError:
    return DraftmarkError(ErrorCode.NEEDS_EXACT, f"{cause}; use mode 'exact'")


def _iterate_conditions(predicate: Predicate) -> Iterator[RangeCondition | TextCondition]:
    if isinstance(predicate, RangeCondition | TextCondition):
        yield predicate
    else:
        for operand in predicate.operands:
            yield from _iterate_conditions(operand)


class TableIndex:
    def __init__(self, schema: TableSchema, models: Sequence[Model]) -> None:
        self.schema = schema
        self.models = models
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
        self._text_positions = {
            summary.name: {text: position for position, text in enumerate((*summary.text_counts, None))}
            for summary in summaries
            if summary.text_counts is not None
        }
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
        if self.summaries[name].type is StorageType.TEXT and name not in self._text_values:
            raise build_exact_error(
                f'text column "{name}" has more than {MAX_TEXT_CARDINALITY} distinct values and is not a group column, '
                "so models do not cover it"
            )
        return self._text_values.get(name)

    def check_precision(self, name: str) -> None:
        summary = self.summaries[name]
        if summary.type is StorageType.BIGINT and max(summary.maximum, -summary.minimum) >= _MAX_EXACT_INTEGER:
            raise build_exact_error(f'models do not tell apart the values of column "{name}" beyond 2^53')

    def split_predicate(self, predicate: Predicate) -> list[Box]:
        for condition in _iterate_conditions(predicate):
            if isinstance(condition, RangeCondition) and condition.column not in self.dictionaries:
                bounds = [abs(bound) for pair in condition.ranges for bound in pair if bound]
                if max(bounds, default=0) >= _MAX_EXACT_INTEGER:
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
                self.check_precision(name)
                axes[name] = build_numeric_axis(
                    keys, self.summaries[name], [box.get(name, ALL_VALUES) for box in boxes]
                )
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
