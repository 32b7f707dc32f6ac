"""The controls that would narrow an aggregation, and the same aggregation on those that its table has learned."""

from collections.abc import Callable, Collection, Iterator

import msgspec
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import StorageType
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.fitting.learned_controls import Control, LearnedMeasure, LearnedSet, create_column, is_defined
from draftmark.scan.predicates import collect_columns, list_column_conjuncts, list_conjuncts
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    ExpressionCondition,
    Measure,
    Or,
    Predicate,
    RangeCondition,
    RowExpression,
)
from draftmark.sql.expressions import FLOAT_TYPES, INTEGER_TYPES, SqlType

MAX_DEFINITION_BYTES = 2000  # It travels with every manifest and training job of the table.

_ADDITIVE_FUNCTIONS = ("count", "sum", "avg")

_NameFinder = Callable[[LearnedMeasure], str | None]  # Returns the learned column that may stand for a measure.


def _is_vectorized(node: Predicate | RowExpression) -> bool:
    """A text or NUMERIC value is a Python object for each row, and a lookup holds the rows of another table."""
    if isinstance(node, And | Or):
        return all(map(_is_vectorized, node.operands))
    if isinstance(node, RowExpression):
        is_slow = node.type in (SqlType.TEXT, SqlType.NUMERIC) or node.name == "lookup"
        return not is_slow and all(map(_is_vectorized, node.arguments))
    return not isinstance(node, ExpressionCondition) or _is_vectorized(node.expression)


def _is_learnable(measure: LearnedMeasure) -> bool:
    operand = measure.operand
    if operand and not (operand.type in (*INTEGER_TYPES, *FLOAT_TYPES) and _is_vectorized(operand)):
        return False
    return _is_vectorized(measure.filter) and len(msgspec.msgpack.encode(measure)) <= MAX_DEFINITION_BYTES


def _replace_measure(schema: TableSchema, measure: Measure, find_name: _NameFinder) -> Measure:
    """Conditions on the time column stay in the filter, since their literals move and time buckets serve them."""
    if measure.function not in _ADDITIVE_FUNCTIONS or not (measure.expression or measure.filter != And()):
        return measure
    time_conjuncts = list_column_conjuncts(measure.filter, schema.time_column)
    conjuncts = tuple([each for each in list_conjuncts(measure.filter) if each not in time_conjuncts])
    operand = measure.expression
    if not (operand or conjuncts):
        return measure
    if measure.column:
        operand = RowExpression("column", schema.get_column(measure.column).storage_type.value, measure.column)
    if name := find_name(LearnedMeasure(And(conjuncts), operand)):
        return replace(measure, column=name, expression=None, filter=And(tuple(time_conjuncts)))
    return measure


def _replace_conjunct(conjunct: Predicate, find_name: _NameFinder) -> Predicate:
    """Bins and strata serve a condition on one column, and only the sample one on several."""
    name = len(collect_columns(conjunct)) > 1 and find_name(LearnedMeasure(And((conjunct,))))
    return RangeCondition(name, ((None, None),)) if name else conjunct


def _replace_aggregation(schema: TableSchema, aggregation: Aggregation, find_name: _NameFinder) -> Aggregation:
    measures = tuple([_replace_measure(schema, each, find_name) for each in aggregation.measures])
    conjuncts = list_conjuncts(aggregation.predicate)
    replaced = [_replace_conjunct(each, find_name) for each in conjuncts]
    predicate = aggregation.predicate if replaced == conjuncts else And(tuple(replaced))
    return replace(aggregation, predicate=predicate, measures=measures)


def list_candidate_measures(schema: TableSchema, aggregation: Aggregation) -> list[LearnedMeasure]:
    """Return the expressions and filtered aggregates that no stored column stands for, learnable or not."""
    measures: list[LearnedMeasure] = []
    _replace_aggregation(schema, aggregation, measures.append)
    return list(dict.fromkeys(measures))


def list_controls(schema: TableSchema, aggregation: Aggregation) -> Iterator[Control]:
    yield from filter(_is_learnable, list_candidate_measures(schema, aggregation))
    names = collect_columns(aggregation.predicate).union([key.column for key in aggregation.group_keys])
    has_time = schema.time_column in names.union(*(collect_columns(each.filter) for each in aggregation.measures))
    texts = {name for name in names if schema.get_column(name).storage_type is StorageType.TEXT}
    categories = texts | names.intersection(schema.group_columns)
    if len(categories) == 2 or (len(categories) == 1 and has_time):
        yield LearnedSet(tuple(sorted(categories)))


def substitute_measures(
    schema: TableSchema, aggregation: Aggregation, model_set: ModelSet, measures: Collection[LearnedMeasure]
) -> Aggregation:
    """Return an aggregation with the same result, which reads those of `measures` that all models have defined."""

    def find_name(measure: LearnedMeasure) -> str | None:
        name = create_column(measure).name if measure in measures and model_set.models else None
        return name if name and all(is_defined(each.synopsis, name) for each in model_set.models) else None

    return _replace_aggregation(schema, aggregation, find_name) if measures else aggregation
