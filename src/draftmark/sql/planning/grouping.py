"""Translation of GROUP BY expressions into the group keys that models and scans evaluate.

An expression becomes an injective function of one key, so that the groups of the key are the groups of the expression
and no intervals have to be merged. CASE is split into disjoint sets of rows, each with a key or constant of its own.
"""

import math
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import (
    ColumnKey,
    ComputedKey,
    GroupKey,
    NumericBucketKey,
    TimeBucketKey,
    TimeFieldKey,
    TimeStep,
)
from draftmark.sql.arrays import encode_groups
from draftmark.sql.binding.operators import (
    build_and,
    build_call,
    build_cast,
    build_coalesce,
    build_is_not_distinct,
    build_is_null,
    build_is_true,
    build_not,
    build_or,
)
from draftmark.sql.evaluation.evaluator import evaluate_expression
from draftmark.sql.evaluation.frame_types import conform_array
from draftmark.sql.evaluation.frames import Frame, build_exact_interval
from draftmark.sql.evaluation.row_expressions import encode_expression
from draftmark.sql.evaluation.templates import parse_time_template
from draftmark.sql.evaluation.time_buckets import get_grid
from draftmark.sql.evaluation.vectors import list_values, require_exact
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    INTEGER_LIMITS,
    INTEGER_TYPES,
    TIME_TYPES,
    TRUE,
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    TableColumn,
    build_unsupported_error,
    collect_column_names,
    create_call,
    describe_expression,
    find_calls,
    replace_nodes,
    walk_expression,
)
from draftmark.sql.planning.computed_keys import plan_computed_key
from draftmark.sql.planning.lookups import build_lookup, build_membership, find_sole_lookup, tabulate_expression
from draftmark.sql.planning.rewrites import extract_linear_form, is_rounding_cast, split_branches

# Each costs a pass over the values. Adding '1 month 1 day 1 hour' in a time zone takes seven.
_MAX_TIME_STEP_COUNT = 12


class KeyCase(NamedTuple):
    """Where `condition` is true, the group's value is `value`: a constant, or a function of `key`'s label in Slot 0.

    With a `mapping`, that is only a placeholder, which `merge_key_case` replaces once the labels are known.
    """

    condition: Expression
    key: GroupKey | None
    value: Expression
    mapping: "KeyMapping | None" = None


class KeyMapping(NamedTuple):
    """A text function that may give several labels of a key one value, such as left(lane, 3)."""

    operand: Expression  # Over a row.
    label_operand: Expression  # The same as a function of the label.


def _build_key_error(expression: Expression) -> DraftmarkError:
    return build_unsupported_error(
        f"grouping by {describe_expression(expression)}",
        "group by a column, a time bucket, a calendar field, floor((column - origin) / width) or a CASE of those",
    )


def _is_time_cast(expression: Expression) -> bool:
    return type(expression) is Call and expression.name == "cast" and expression.arguments[0].type in TIME_TYPES


def _strip_shifts(expression: Expression, grid: tuple[int, int] | None) -> tuple[Expression, int]:
    """Remove casts and added constants, and also truncations that a later one to `grid` makes redundant."""
    shift_us = 0
    while type(expression) is Call:
        if expression.name == "+" and type(addend := expression.arguments[1]) is Constant:
            shift_us += addend.value
        elif expression.name == "bucket" and grid is not None:
            key, (width, origin) = expression.parameter, get_grid(expression.parameter)
            is_uniform = key.unit in ("fixed", "day") and key.time_zone == "UTC"
            if not is_uniform or grid[0] % width or (grid[1] - shift_us - origin) % width:
                break
        elif not _is_time_cast(expression):
            break
        expression = expression.arguments[0]
    return expression, shift_us


def resolve_time_key(
    key: TimeBucketKey | TimeFieldKey, operand: Expression, nests_buckets: bool = False
) -> TimeBucketKey | TimeFieldKey | None:
    """Fold the zone conversions and shifts between a column and `operand` into `key`, or return None.

    With `nests_buckets`, also fold calendar truncations. Without it, the caller can try the simpler inner key first.
    """
    if key.time_zone == "UTC":
        operand, shift_us = _strip_shifts(operand, get_grid(key))
        key = replace(key, shift_us=shift_us)
        if type(operand) is Call and operand.name == "convert_zone" and not operand.parameter[1]:
            key, operand = replace(key, time_zone=operand.parameter[0]), operand.arguments[0]
            key = replace(key, is_local_label=True) if isinstance(key, TimeBucketKey) else key
    steps: list[TimeStep | TimeBucketKey] = []
    while len(steps) <= _MAX_TIME_STEP_COUNT:
        operand, shift_us = _strip_shifts(operand, None)
        steps += [TimeStep(shift_us)] if shift_us else []
        if type(operand) is TableColumn:
            return replace(key, column=operand.name, steps=tuple(reversed(steps)))
        if type(operand) is not Call:
            break
        if operand.name == "convert_zone":
            steps.append(TimeStep(time_zone=operand.parameter[0], is_from_local=operand.parameter[1]))
        elif operand.name == "add_months":
            steps.append(TimeStep(month_count=operand.parameter))
        elif operand.name == "bucket" and nests_buckets and operand.parameter.unit != "fixed":
            steps.append(operand.parameter)
        else:
            break
        operand = operand.arguments[0]
    return None


def _match_float_bucket(quotient: Expression) -> NumericBucketKey | None:
    """Match (column * scale - origin) / width operation by operation, since floating-point rounding moves edges."""
    parts = {"/": 1.0, "-": 0.0, "*": 1.0}
    for names in ("/", "-+", "*"):
        if type(quotient) is Call and quotient.name in names:
            left, right = quotient.arguments
            left, right = (right, left) if type(left) is Constant and quotient.name in "+*" else (left, right)
            if type(right) is Constant:
                parts[names[0]] = -right.value if quotient.name == "+" else right.value
                quotient = left
    if type(quotient) is Call and quotient.name == "cast":
        quotient = quotient.arguments[0]
    if type(quotient) is not TableColumn or parts["/"] <= 0 or parts["*"] <= 0:
        return None
    return NumericBucketKey(quotient.name, parts["/"], parts["-"], scale=parts["*"])


def _has_rounded_operands(quotient: Expression) -> bool:
    has_floats = any(node.type in FLOAT_TYPES for node in walk_expression(quotient))
    return has_floats or any(division is not quotient for division in find_calls(quotient, "/"))


def _resolve_quotient(quotient: Expression, is_truncated: bool) -> tuple[GroupKey, Expression] | None:
    """Return the key of the integer part of `quotient`, and that BIGINT as a function of its label."""
    label = Slot(0, SqlType.BIGINT)
    if quotient.type is SqlType.DOUBLE and (float_key := _match_float_bucket(quotient)):
        return float_key, label
    form = extract_linear_form(quotient)
    term, slope = next(iter(form.coefficients.items()))
    if len(form.coefficients) > 1 or slope <= 0:
        return None
    if term.type in TIME_TYPES and not is_truncated:
        width_us = round(1 / slope)
        origin_us = math.ceil(-form.constant * width_us)
        if not 0 < width_us < 2**59 or abs(origin_us) > 2**59 or abs(slope * width_us - 1) > 1e-15:
            return None
        time_key = resolve_time_key(TimeBucketKey("", "fixed", width_us, origin_us), term)
        distance = build_call("-", (label, Constant(origin_us, SqlType.BIGINT)), SqlType.BIGINT)
        index = build_call("/", (distance, Constant(width_us, SqlType.BIGINT)), SqlType.BIGINT)
        return None if time_key is None else (time_key, index)
    if type(term) is not TableColumn or term.type in TIME_TYPES or _has_rounded_operands(quotient):
        return None
    width = math.lcm(slope.denominator, form.constant.denominator)
    scale, origin = int(slope * width), int(-form.constant * width)
    if max(width, scale, abs(origin)) >= 2**62:
        return None
    return NumericBucketKey(term.name, width, origin, is_truncated, scale), label


def _resolve_bucket_call(call: Call, nests_buckets: bool = False) -> tuple[GroupKey, Expression] | None:
    operand = call.arguments[0]
    if call.name in ("bucket", "field"):
        template = call.parameter if call.name == "bucket" else TimeFieldKey("", call.parameter)
        key = resolve_time_key(template, operand, nests_buckets)
        return None if key is None else (key, Slot(0, call.type))
    if call.name == "floor":
        resolved = _resolve_quotient(operand, is_truncated=False)
        if resolved and isinstance(resolved[0], NumericBucketKey) and operand.type is SqlType.NUMERIC:
            resolved = replace(resolved[0], expression=encode_expression(build_cast(call, SqlType.BIGINT))), resolved[1]
        return resolved and (resolved[0], build_cast(resolved[1], call.type))
    if call.name == "/" and call.type in INTEGER_LIMITS and type(divisor := call.arguments[1]) is Constant:
        operands = (build_cast(operand, SqlType.NUMERIC), build_cast(divisor, SqlType.NUMERIC))
        return _resolve_quotient(create_call("/", operands, SqlType.NUMERIC), is_truncated=True)
    return None


def _has_integer_steps(key: GroupKey, value: Expression) -> bool:
    """Return whether `value` is a whole number in every group, so that rounding does not change it."""
    form = extract_linear_form(value)
    (term, slope), *other_terms = form.coefficients.items()
    step = math.gcd(*get_grid(key)) if isinstance(key, TimeBucketKey) and term.type in TIME_TYPES else 1
    is_integer = term.type in INTEGER_TYPES + TIME_TYPES
    return is_integer and not other_terms and (slope * step).denominator == form.constant.denominator == 1


def _is_bucket(expression: Expression) -> bool:
    return type(expression) is Call and expression.name == "bucket"


def _is_injective(call: Call, key: GroupKey, value: Expression) -> bool:
    """Return whether `call` keeps the groups apart when `value` is its only argument that is not constant.

    This disregards the rare collisions that `_may_collide` identifies.
    """
    is_calendar = isinstance(key, TimeBucketKey) and key.unit != "fixed"
    is_local = isinstance(key, TimeBucketKey) and (key.is_local_label or key.time_zone == "UTC")
    has_adjacent_values = isinstance(key, ColumnKey) or bool(find_calls(value, "decode_float"))
    if has_adjacent_values and (call.type in FLOAT_TYPES or value.type in FLOAT_TYPES):
        return False
    if call.name == "bucket":
        return is_calendar and call.parameter == TimeBucketKey("", "day")
    if call.name == "format_time":
        return parse_time_template(call.parameter).is_injective and _is_bucket(call.arguments[0])
    if call.name == "add_months":
        return isinstance(key, TimeBucketKey) and key.unit in ("month", "quarter", "year")
    if call.name == "convert_zone":
        is_inverse = isinstance(key, TimeBucketKey) and is_local and call.parameter == (key.time_zone, True)
        return is_calendar or (is_inverse and type(value) is Slot)
    if call.name in ("floor", "ceil") or is_rounding_cast(call):
        return _has_integer_steps(key, value)
    if call.name == "*":
        return all(argument.value != 0 for argument in call.arguments if type(argument) is Constant)
    if call.name == "/":
        return call.type not in INTEGER_LIMITS and type(call.arguments[1]) is Constant
    return call.name in ("+", "-", "||", "cast", "unscale", "decode_boolean", "limit_digits", "count_days")


def _may_collide(node: Expression) -> bool:
    """Return whether an operator can merge labels, by rounding them or because a time zone skips or repeats them."""
    if type(node) is not Call:
        return False
    is_rounded = node.type in FLOAT_TYPES or (node.name == "/" and node.type is SqlType.NUMERIC)
    return is_rounded or node.name in ("bucket", "convert_zone", "add_months")


def _require_distinct(value: Expression, key_value: Expression) -> Expression:
    """Return `value`, an injective function of `key_value`, with a check that the latter merges no labels."""
    nodes = list(walk_expression(key_value))
    if not any(map(_may_collide, nodes)):
        return value
    label = next(node for node in nodes if type(node) is Slot)
    return create_call("require_distinct", (value, key_value, label), value.type)


def _resolve_key(expression: Expression) -> tuple[GroupKey, Expression]:
    if type(expression) is TableColumn:
        is_date = expression.type is SqlType.DATE
        return TimeBucketKey(expression.name, "day") if is_date else ColumnKey(expression.name), Slot(
            0, expression.type
        )
    assert type(expression) is Call
    if resolved := _resolve_bucket_call(expression):
        return resolved
    operands = [argument for argument in expression.arguments if type(argument) is not Constant]
    if len(operands) != 1:
        raise _build_key_error(expression)
    try:
        key, value = _resolve_key(operands[0])
        if not _is_injective(expression, key, value):
            raise _build_key_error(expression)
    except DraftmarkError:
        if resolved := plan_computed_key(expression) or _resolve_bucket_call(expression, nests_buckets=True):
            return resolved
        raise
    arguments = tuple(argument if type(argument) is Constant else value for argument in expression.arguments)
    return key, create_call(expression.name, arguments, expression.type, expression.parameter)


def _plan_joined_key(condition: Expression, expression: Expression, lookup: Call) -> tuple[KeyCase, ...]:
    """Plan a key that depends only on the columns of a joined row."""
    columns, table, label = collect_column_names(lookup), lookup.parameter.table, Slot(0, SqlType.BIGINT)
    if len(columns) > 1:
        raise build_unsupported_error("grouping by a column of a JOIN on several columns", "group by those too")
    if table is None:  # A placeholder, until the subquery has run.
        return (KeyCase(condition, None, Constant(None, expression.type)),)

    def list_results(raises_errors: bool) -> pa.Array:
        if columns:
            return require_exact(tabulate_expression(expression, table, raises_errors), "a group key")
        frame = Frame([], 1, is_certain=np.array([raises_errors]))
        return require_exact(evaluate_expression(expression, frame), "a group key")

    try:
        values = list_results(raises_errors=True)
    except DraftmarkError as error:
        if error.code is not ErrorCode.INVALID_REQUEST:
            raise
        # No row need read the undefined value. The test is true for each row, or raises the error.
        values, is_null = list_results(raises_errors=False), build_is_null(expression)
        condition = build_and(condition, build_or(is_null, build_not(is_null)))
    if not columns:  # A scalar subquery that was not folded.
        return (KeyCase(condition, None, Constant(list_values(values, expression.type)[0], expression.type)),)
    codes, row_indices = encode_groups([values], len(values))
    is_chained = bool(find_calls(lookup.arguments[0], "lookup"))
    if len(row_indices) == len(values) and table.key_count == 1 and not is_chained:  # The join key has the same groups.
        with suppress(DraftmarkError):
            key, key_value = _resolve_key(lookup.arguments[0])
            joined_value = build_lookup((key_value,), [*table.keys, values[:-1]], expression.type)
            value = _require_distinct(joined_value, key_value)
            has_row = build_is_true(build_membership(lookup.arguments, table))
            default = Constant(list_values(values[-1:], expression.type)[0], expression.type)
            return KeyCase(build_and(condition, has_row), key, value), KeyCase(
                build_and(condition, build_not(has_row)), None, default
            )
    # A key that has no row gets the label NULL, so every other key with the same value must get it too.
    labels = build_lookup(
        lookup.arguments, [*table.keys, pa.array(codes[:-1], mask=codes[:-1] == codes[-1])], label.type
    )
    code = build_coalesce((label, Constant(int(codes[-1]), label.type)))
    value = build_lookup((code,), [pa.array(codes[row_indices]), values.take(row_indices)], expression.type)
    return (KeyCase(condition, ComputedKey(columns[0], encode_expression(labels), is_increasing=False), value),)


def _plan_mapped_key(condition: Expression, expression: Expression) -> KeyCase | None:
    """Return None unless `expression` is a function, by way of texts, of one simpler key."""
    nodes = list(walk_expression(expression))
    if len(collect_column_names(expression)) != 1 or all(node.type is not SqlType.TEXT for node in nodes):
        return None
    column = next(node for node in nodes if type(node) is TableColumn)
    candidates = (node for node in nodes if node is not expression and collect_column_names(node))
    for operand in (column,) if column.type is SqlType.TEXT else candidates:
        with suppress(DraftmarkError):
            key, label_operand = _resolve_key(operand)
            value = replace_nodes(expression, {operand: label_operand}.get)
            if not collect_column_names(value):
                return KeyCase(condition, key, value, KeyMapping(operand, label_operand))
    return None


def merge_key_case(case: KeyCase, labels: pa.Array) -> tuple[KeyCase, ...]:
    """Resolve the mapping of `case`. `labels` has those of its key that the query's rows may have."""
    assert case.mapping is not None
    label_type = next(node.type for node in walk_expression(case.value) if type(node) is Slot)
    labels = conform_array(labels.drop_null(), label_type)
    frame = Frame([build_exact_interval(labels)], len(labels))
    operands, values = (evaluate_expression(each, frame).estimate for each in (case.mapping.label_operand, case.value))
    if len(values.unique()) == len(values):
        return (case._replace(mapping=None),)
    _, indices = encode_groups([operands], len(operands))
    lookup = build_lookup((case.mapping.operand,), [operands.take(indices), values.take(indices)], case.value.type)
    return _plan_joined_key(case.condition, lookup, lookup)


def _plan_variable_key(condition: Expression, expression: Expression) -> tuple[KeyCase, ...]:
    if type(expression) is Call and (lookup := find_sole_lookup(expression)):
        return _plan_joined_key(condition, expression, lookup)
    try:
        key, value = _resolve_key(expression)
    except DraftmarkError:
        if find_calls(expression, "lookup") or (case := _plan_mapped_key(condition, expression)) is None:
            raise
        return (case,)
    return (KeyCase(condition, key, _require_distinct(value, value)),)


def plan_key_cases(expression: Expression) -> tuple[KeyCase, ...]:
    """Partition the rows so that no value of `expression` occurs in two cases."""
    if type(expression) is Call and (expression.name == "decode_boolean" or find_sole_lookup(expression)):
        return _plan_variable_key(TRUE, expression)
    conditions: dict[Expression, list[Expression]] = {}
    for condition, value in split_branches(expression):
        conditions.setdefault(value, []).append(condition)
    variables = [value for value in conditions if type(value) is not Constant]
    constants = [value for value in conditions if type(value) is Constant]
    if len(variables) > 1:
        raise build_unsupported_error("grouping by a CASE with more than one result that is not constant")
    if not variables:
        return tuple(KeyCase(build_or(*conditions[constant]), None, constant) for constant in constants)
    if not constants:
        return _plan_variable_key(TRUE, variables[0])
    # A row whose own value equals a constant, such as a lane named 'Others', belongs to that constant's group.
    is_variable = build_or(*conditions[variables[0]])
    collisions = [build_is_not_distinct(variables[0], constant) for constant in constants]
    constant_cases = [
        KeyCase(build_or(*conditions[constant], build_and(is_variable, collision)), None, constant)
        for constant, collision in zip(constants, collisions, strict=True)
    ]
    return (*_plan_variable_key(build_and(is_variable, *map(build_not, collisions)), variables[0]), *constant_cases)
