"""Translation of three-valued SQL conditions on rows into two-valued predicates."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import (
    Aggregation,
    ExpressionCondition,
    GroupEstimates,
    Measure,
    Predicate,
    TextCondition,
    TimeBucketKey,
    TimeFieldKey,
)
from draftmark.sql.arrays import convert_to_numpy
from draftmark.sql.binding.operators import (
    build_and,
    build_comparison,
    build_is_null,
    build_is_true,
    build_not,
    build_or,
    escape_pattern,
)
from draftmark.sql.evaluation.evaluator import evaluate_condition
from draftmark.sql.evaluation.frame_types import conform_array
from draftmark.sql.evaluation.frames import Frame, LookupTable, build_exact_interval
from draftmark.sql.evaluation.letter_case import convert_case
from draftmark.sql.evaluation.row_expressions import encode_expression
from draftmark.sql.evaluation.time_buckets import compute_time_edges, get_grid
from draftmark.sql.evaluation.vectors import require_exact
from draftmark.sql.expressions import (
    FALSE,
    INTEGER_TYPES,
    TIME_TYPES,
    TRUE,
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    TableColumn,
    collect_column_names,
    create_call,
    find_calls,
    replace_nodes,
    walk_expression,
)
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.planning.fixed_point import remove_decimals
from draftmark.sql.planning.grouping import KeyCase, resolve_time_key
from draftmark.sql.planning.lookups import (
    build_membership,
    find_sole_lookup,
    is_unresolved,
    resolve_subqueries,
    tabulate_expression,
)
from draftmark.sql.planning.predicate_algebra import (
    ALL_ROWS,
    NO_ROWS,
    build_range_condition,
    combine_predicates,
    negate_predicate,
)
from draftmark.sql.planning.preimages import Boundary, Preimage, compute_preimage, is_exact_cast
from draftmark.sql.planning.rewrites import Branch, split_arguments, split_branches
from draftmark.sql.time_zones import DAY_US

MAX_CONDITION_COUNT = 20_000
MAX_COMPUTED_BOUND_COUNT = 2_000
MAX_CALENDAR_BUCKET_COUNT = 2_000_000
MAX_CALENDAR_RANGE_COUNT = 100_000
MAX_PATTERN_COUNT = 256

_MIRRORED = {"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}
_NEGATED = {"=": "<>", "<>": "=", "<": ">=", "<=": ">", ">": "<=", ">=": "<"}
# Each comparison as (base operator, is_negated).
_BASE_OPERATORS: dict[str, tuple[Any, bool]] = {
    "=": ("in", False), "<>": ("in", True), "<": ("<", False), ">=": ("<", True), "<=": ("<=", False),
    ">": ("<=", True), "in": ("in", False), "like": ("like", False), "ilike": ("ilike", False),
}  # fmt: skip
_CASE_OPERATORS = {
    **{("lower", operator): "ilike" for operator in ("in", "like", "ilike")},
    **{("upper", operator): "upper_like" for operator in ("in", "like")},
}

# For each partial operator, the index of an argument and its comparison with 0 under which the result may be undefined.
_UNDEFINED_ARGUMENTS = {
    "/": (1, "="), "%": (1, "="), "ln": (0, "<="), "log": (0, "<="), "sqrt": (0, "<"), "power": (0, "<="),
    "substring": (2, "<"), "split_part": (2, "="),
}  # fmt: skip


@dataclass
class Prerequisites:
    """Results that some filters need first."""

    tables: Mapping[int, LookupTable] = field(default_factory=dict)  # By subquery index.
    # For each time column, the sorted starts of the UTC days that may hold a row.
    occupied_days: dict[str, np.ndarray] = field(default_factory=dict)
    # For each key case with a mapping, the cases that replace it.
    merged_cases: dict[KeyCase, tuple[KeyCase, ...]] = field(default_factory=dict)
    # A condition whose prerequisites are missing becomes ALL_ROWS. Such a predicate must not be executed.
    is_validation: bool = False

    def resolve_expression(self, expression: Expression) -> Expression:
        if not self.tables:
            return expression
        try:
            return resolve_subqueries(expression, self.tables, folds_constants=True)
        except DraftmarkError as error:
            if error.code is not ErrorCode.INVALID_REQUEST:
                raise
            # No row need reach the operator that is undefined for a scalar subquery's value.
            return resolve_subqueries(expression, self.tables, folds_constants=False)


def list_calendar_columns(conditions: Iterable[Expression]) -> list[str]:
    """Return the time columns whose `occupied_days` the `conditions` need."""
    fields = [call for condition in conditions if type(condition) is Call for call in find_calls(condition, "field")]
    nodes = [node for call in fields for node in walk_expression(call)]
    return sorted({node.name for node in nodes if type(node) is TableColumn and node.type in TIME_TYPES})


def build_day_aggregation(predicate: Predicate, column: str) -> Aggregation:
    """A source lists every bucket that may hold a row, so no matching row has its `column` on another day."""
    return Aggregation(predicate, (TimeBucketKey(column, "day"),), (Measure("count"),))


def list_occupied_days(estimates: GroupEstimates) -> np.ndarray:
    """`estimates` is the result of `build_day_aggregation`."""
    return np.sort(convert_to_numpy(conform_array(estimates.keys[0].drop_null(), SqlType.TIMESTAMP)))


def _compile_text_comparison(
    operand: Expression, operator: Any, values: tuple[str, ...], is_negated: bool
) -> TextCondition | None:
    if type(operand) is Call and (operand.name, operator) in _CASE_OPERATORS:
        if operator != "ilike":  # A value in the other case can never equal the converted column.
            converted = convert_case(operand.name, pa.array(values, pa.string())).to_pylist()
            values = tuple(value for value, other in zip(values, converted, strict=True) if value == other)
        values = tuple(map(escape_pattern, values)) if operator == "in" else values
        operator, operand = _CASE_OPERATORS[operand.name, operator], operand.arguments[0]
    return TextCondition(operand.name, operator, values, is_negated) if type(operand) is TableColumn else None


def _find_integer_column(operand: Expression) -> TableColumn | None:
    if type(operand) is Call and operand.type in INTEGER_TYPES and is_exact_cast(operand):
        operand = operand.arguments[0]
    return operand if type(operand) is TableColumn and operand.type in INTEGER_TYPES else None


def _list_integer_edges(values: tuple[int, ...]) -> list[int]:
    """A run of consecutive integers has only two edges."""
    return sorted({value + 1 for value in values}.symmetric_difference(values))


def _list_cuts(sorted_values: tuple[Any, ...], sql_type: SqlType) -> list[Boundary]:
    if sql_type in INTEGER_TYPES:
        return list(map(Boundary, _list_integer_edges(sorted_values)))
    return [Boundary(value, is_after) for value in sorted_values for is_after in (False, True)]


def _negate_comparison(call: Call) -> Expression:
    return create_call(_NEGATED[call.name], call.arguments, call.type) if call.name in _NEGATED else build_not(call)


def _build_domain_violation(call: Call) -> Expression:
    """Return a condition that is true wherever an argument of `call` is outside the operator's domain."""
    if call.name not in _UNDEFINED_ARGUMENTS:
        return FALSE
    index, comparison = _UNDEFINED_ARGUMENTS[call.name]
    if index >= len(call.arguments):
        return FALSE
    return build_comparison(comparison, call.arguments[index], Constant(0, SqlType.INTEGER))


class FilterCompiler:
    def __init__(self, prerequisites: Prerequisites, has_subqueries: bool) -> None:
        self._has_subqueries = has_subqueries
        self._prerequisites = prerequisites
        self._usage: dict[str, int] = {}

    def _charge_limit(self, description: str, amount: int, limit: int) -> None:
        total = self._usage[description] = self._usage.get(description, 0) + amount
        check_limit(description, total, limit)

    def compile_condition(self, condition: Expression, truth_value: bool = True) -> Predicate:
        """Return the predicate on the rows for which `condition` has `truth_value`, and so is not NULL."""
        self._charge_limit("the number of filter conditions", 1, MAX_CONDITION_COUNT)
        if type(condition) is Constant:
            return ALL_ROWS if condition.value is truth_value else NO_ROWS
        assert type(condition) is Call
        name, operand = condition.name, condition.arguments[0]
        if name in ("and", "or"):
            predicates = [self.compile_condition(argument, truth_value) for argument in condition.arguments]
            return combine_predicates(predicates, (name == "and") == truth_value)
        if name == "not":
            return self.compile_condition(operand, not truth_value)
        if name == "decode_boolean":
            assert type(operand) is TableColumn
            return TextCondition(operand.name, "in", ("true" if truth_value else "false",))
        if self._has_subqueries:
            if is_unresolved(condition):
                assert self._prerequisites.is_validation, "the condition reads a subquery that has not run"
                return ALL_ROWS
            if lookup := find_sole_lookup(condition):
                return self._compile_joined_condition(condition if truth_value else build_not(condition), lookup)
        if name in ("is_true", "is_null"):
            predicate = self.compile_condition(operand) if name == "is_true" else self._compile_is_null(operand)
            return predicate if truth_value else negate_predicate(predicate)
        branches = split_branches(condition) if name == "case" else split_arguments(condition)
        if len(branches) == 1:
            return self._compile_comparison(condition, truth_value) or ExpressionCondition(
                encode_expression(remove_decimals(condition if truth_value else _negate_comparison(condition)))
            )
        return self._combine_branches(branches, [self.compile_condition(value, truth_value) for _, value in branches])

    def _combine_branches(self, branches: list[Branch], predicates: list[Predicate]) -> Predicate:
        alternatives = [
            combine_predicates((self.compile_condition(branch.condition), predicate), is_conjunction=True)
            for branch, predicate in zip(branches, predicates, strict=True)
            if predicate != NO_ROWS
        ]
        return combine_predicates(alternatives, is_conjunction=False)

    def _compile_is_null(self, operand: Expression, guard: Expression = TRUE) -> Predicate:
        """`operand` is evaluated only where `guard` is true. If it may be undefined there, each row computes it."""
        if type(operand) is Constant:
            return ALL_ROWS if operand.value is None else NO_ROWS
        if type(operand) is TableColumn:
            if operand.type is SqlType.TEXT:
                return TextCondition(operand.name, "in", (), matches_null=True)
            return build_range_condition(operand.name, False, (), matches_null=True)
        assert type(operand) is Call
        if operand.type is SqlType.BOOLEAN:
            return negate_predicate(self.compile_condition(build_or(operand, build_not(operand))))
        if operand.name == "lookup":
            return self.compile_condition(build_is_null(operand))
        if operand.name == "case":
            branches = split_branches(operand)
            predicates = [self._compile_is_null(value, build_and(guard, condition)) for condition, value in branches]
            return self._combine_branches(branches, predicates)
        if self.compile_condition(build_and(guard, _build_domain_violation(operand))) != NO_ROWS:
            return ExpressionCondition(encode_expression(remove_decimals(build_is_null(operand))))
        predicates = [self._compile_is_null(argument, guard) for argument in operand.arguments]
        return combine_predicates(predicates, is_conjunction=False)

    def _compile_joined_condition(self, condition: Expression, lookup: Call) -> Predicate:
        """Turn a condition on the columns of a joined row into a list of the keys for which it is true."""
        table = lookup.parameter.table
        try:
            results = tabulate_expression(build_is_true(condition), table, raises_errors=True)
        except DraftmarkError as error:
            if error.code is not ErrorCode.INVALID_REQUEST:
                raise
            # No matching row need have a key for which the condition is undefined.
            return ExpressionCondition(encode_expression(condition))
        is_true = require_exact(results, "a filter on a subquery's value").to_numpy(zero_copy_only=False)
        usage = self._usage.copy()
        try:
            predicate = self.compile_condition(build_membership(lookup.arguments, table, is_true[:-1] != is_true[-1]))
        except DraftmarkError as error:
            if error.code is not ErrorCode.LIMIT_EXCEEDED:
                raise
            self._usage = usage  # The keys are too many for a filter, so each row looks up its own.
            return ExpressionCondition(encode_expression(condition))
        return negate_predicate(predicate) if is_true[-1] else predicate

    def _compile_comparison(self, call: Call, truth_value: bool) -> Predicate | None:
        """Return None unless `call` selects ranges or texts of one column."""
        if call.depth > 1 and (fields := find_calls(call, "field")):
            return self._compile_calendar_condition(call if truth_value else build_not(call), fields[0])
        name, operand = call.name, call.arguments[0]
        if len(call.arguments) == 1:
            values = tuple(sorted(call.parameter)) if name == "in" else (call.parameter,)
        else:
            other = call.arguments[1]
            if type(operand) is Constant:
                name, operand, other = _MIRRORED[name], other, operand
            if type(other) is not Constant:
                return None
            values = (other.value,)
        operator, is_negated = _BASE_OPERATORS[name]
        is_negated = is_negated == truth_value
        if operand.type is SqlType.TEXT:
            condition = _compile_text_comparison(operand, operator, values, is_negated)
            if condition and condition.operator in ("like", "ilike", "upper_like"):
                if self._has_subqueries and len(condition.operands) > MAX_PATTERN_COUNT:
                    return None
                self._charge_limit("the number of text patterns", len(condition.operands), MAX_PATTERN_COUNT)
            return condition
        if type(operand) is Call and not (operand.depth == 1 and (operand.name == "unscale" or is_exact_cast(operand))):
            if self._has_subqueries and len(values) * operand.depth * 2 > MAX_COMPUTED_BOUND_COUNT // 4:
                return None
            description = "the number of operators to invert for the bounds of filters"
            self._charge_limit(description, len(values) * operand.depth * 2, MAX_COMPUTED_BOUND_COUNT)
        if operator == "in":
            if (column := _find_integer_column(operand)) and values[0] > -(2**63) and values[-1] < 2**63 - 1:
                return build_range_condition(column.name, is_negated, _list_integer_edges(values), False)
            return compute_preimage(operand, Preimage(is_negated, _list_cuts(values, operand.type)))
        return compute_preimage(operand, Preimage(not is_negated, [Boundary(values[0], operator == "<=")]))

    def _compile_calendar_condition(self, condition: Expression, field_call: Call) -> Predicate | None:
        """Turn a condition on a periodic field, such as the hour, into the time ranges in which it is true."""
        key = resolve_time_key(TimeFieldKey("", field_call.parameter), field_call.arguments[0])
        condition = replace_nodes(condition, lambda node: Slot(0, node.type) if node == field_call else None)
        if key is None or collect_column_names(condition):
            return None
        days = self._prerequisites.occupied_days.get(key.column)
        if days is None:  # A condition that a subquery's result gave rise to had no chance to request them.
            return ALL_ROWS if self._prerequisites.is_validation else None
        bucket_count = len(days) * DAY_US // get_grid(key)[0]
        self._charge_limit("the number of calendar buckets in filters", bucket_count, MAX_CALENDAR_BUCKET_COUNT)
        edges, labels = compute_time_edges(key, days, days + DAY_US) if len(days) else (days, days)
        # The last label is that of a NULL time, for which the key of a lookup need not be NULL.
        values = pa.array(np.append(labels, 0), mask=np.arange(len(labels) + 1) == len(labels))
        try:
            is_true = evaluate_condition(condition, Frame([build_exact_interval(values)], len(values)))[0]
        except DraftmarkError as error:
            if error.code is not ErrorCode.INVALID_REQUEST:
                raise
            return None  # No matching row need have a label for which the condition is undefined.
        is_inside, matches_null = is_true[:-1], bool(is_true[-1])
        if len(days) == 0 and not matches_null:
            return NO_ROWS
        toggles = edges[1:-1][np.diff(is_inside)].tolist()
        self._charge_limit("the number of calendar ranges in filters", len(toggles) // 2, MAX_CALENDAR_RANGE_COUNT)
        return build_range_condition(key.column, bool(is_inside[:1].any()), toggles, matches_null)
