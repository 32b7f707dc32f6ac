"""Translation of aggregate calls into arithmetic on measures, which are aggregates of one operand under a filter."""

from fractions import Fraction
from functools import reduce
from typing import Any, NamedTuple

from draftmark.catalog.column_types import MAX_NUMERIC_PRECISION
from draftmark.sql.binding.operators import (
    build_and,
    build_arithmetic,
    build_call,
    build_cast,
    build_coalesce,
    build_comparison,
    build_extreme,
    build_is_not_null,
    build_not,
    build_or,
    require_constant,
    require_type,
)
from draftmark.sql.evaluation.numbers import convert_number, is_terminating
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    INTEGER_TYPES,
    NUMBER_TYPES,
    TRUE,
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    TableColumn,
    build_invalid_error,
    build_unsupported_error,
    create_call,
    get_scale,
    replace_nodes,
)
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.planning.fixed_point import approximate_number, decode_sortable, encode_sortable, merge_terms
from draftmark.sql.planning.preimages import find_monotonic_column
from draftmark.sql.planning.rewrites import Branch, LinearForm, extract_linear_form, split_branches

MAX_MEASURE_COUNT = 256

_FUNCTIONS = {
    "count": "count", "sum": "sum", "avg": "avg", "min": "min", "max": "max", "stddev": "stddev",
    "stddev_samp": "stddev", "variance": "variance", "var_samp": "variance", "median": "percentile",
    "percentile_cont": "percentile", "stddev_pop": "stddev_pop", "var_pop": "var_pop",
    "percentile_disc": "percentile_disc",
}  # fmt: skip
_SCALES_BY_FACTOR = {Fraction(1, 10**scale): scale for scale in range(1, MAX_NUMERIC_PRECISION + 1)}
AGGREGATE_NAMES = frozenset({*_FUNCTIONS, "bool_and", "bool_or"})


class AggregateFunction(NamedTuple):
    """The parameter of an "aggregate" call, whose arguments are its operand and its filter."""

    name: str
    fraction: float
    tests_existence: bool = False  # As in Measure, for each count that it consists of.


class MeasureRequest(NamedTuple):
    function: Any
    operand: Expression | None
    filter: Expression
    fraction: float = 0.5
    tests_existence: bool = False


def get_aggregate_type(function: str, operand_type: SqlType) -> SqlType:
    if function == "count" or (function == "count_distinct" and operand_type is not SqlType.INTERVAL):
        return SqlType.BIGINT
    is_selection = function.startswith(("min", "max", "percentile_disc"))
    if is_selection and operand_type not in (SqlType.BOOLEAN, SqlType.INTERVAL):
        return operand_type
    if operand_type not in NUMBER_TYPES:
        raise build_invalid_error(f"function {function}({operand_type}) does not exist")
    if function == "sum" and operand_type in (SqlType.SMALLINT, SqlType.INTEGER):
        return SqlType.BIGINT
    if function == "sum":
        return SqlType.WIDE_INTEGER if operand_type in INTEGER_TYPES else operand_type
    return SqlType.DOUBLE if function == "percentile" or operand_type in FLOAT_TYPES else SqlType.NUMERIC


def build_aggregate(
    name: str, operand: Expression, condition: Expression, fraction: Expression | None, is_descending: bool = False
) -> Expression:
    if name in ("bool_and", "bool_or"):
        operand = require_type(operand, SqlType.BOOLEAN, f"{name}()")
        indicator = build_cast(operand if name == "bool_or" else build_not(operand), SqlType.INTEGER)
        count = create_call(
            "aggregate", (indicator, condition), SqlType.BIGINT, AggregateFunction("sum", 0.5, tests_existence=True)
        )
        return build_comparison(">" if name == "bool_or" else "<=", count, Constant(0, count.type))
    value = 0.5 if fraction is None else require_constant(fraction, SqlType.DOUBLE, "percentile fraction")
    if value is None or not 0 <= value <= 1:
        raise build_invalid_error(f"the percentile fraction {value} is not between 0 and 1")
    if operand.type is SqlType.UNKNOWN:
        operand = build_cast(operand, SqlType.TEXT)
    if is_descending:
        name, value = (name, 1 - value) if name == "percentile_cont" else ("percentile_disc_descending", value)
    function = AggregateFunction(_FUNCTIONS.get(name, name), value)
    return create_call("aggregate", (operand, condition), get_aggregate_type(function.name, operand.type), function)


def build_unless_empty(value: Expression, count: Expression) -> Expression:
    """Build an expression that is NULL if `count` is certainly zero, and otherwise `value`."""
    return create_call("unless_empty", (value, count), value.type)


def build_average(total: Expression, count: Expression) -> Expression:
    total = build_cast(total, get_aggregate_type("avg", total.type))
    return build_arithmetic("/", total, build_unless_empty(count, count))


def _build_number(value: Fraction | int, sql_type: SqlType) -> Constant:
    return Constant(convert_number(value, sql_type), sql_type)


def _scale_value(value: Expression, factor: Fraction, result_type: SqlType) -> Expression:
    if factor == 1:
        return build_cast(value, result_type)
    if result_type is SqlType.NUMERIC and value.type not in FLOAT_TYPES and factor in _SCALES_BY_FACTOR:
        return build_call("unscale", (value,), result_type, _SCALES_BY_FACTOR[factor])
    value = build_cast(value, result_type)
    is_representable = result_type is SqlType.NUMERIC and is_terminating(factor)
    if is_representable or factor.denominator.bit_count() == 1 or factor.denominator > 2**63:
        return build_arithmetic("*", value, _build_number(factor, result_type))
    value = _scale_value(value, Fraction(factor.numerator), result_type)
    return build_arithmetic("/", value, _build_number(factor.denominator, result_type))


def _add_values(values: list[Expression]) -> Expression:
    return reduce(lambda left, right: build_arithmetic("+", left, right), values)


def _can_cancel_floats(value: Expression, form: LinearForm) -> bool:
    """Return whether `form`, that of `value`, has several terms whose aggregates are rounded as floats."""
    has_floats = any(each.type in FLOAT_TYPES for each in (value, *form.coefficients))
    return has_floats and bool(form.coefficients) and len(form.coefficients) + bool(form.constant) > 1


def _add_float_totals(terms: list[Expression]) -> Expression:
    """Add DOUBLE PRECISION aggregates. Where they cancel, the result has the width of their rounding."""
    return create_call("add_totals", tuple(terms), SqlType.DOUBLE)


def _split_values(call: Call) -> list[Branch]:
    """Return a branch for each result of an aggregate's operand other than NULL, under the aggregate's filter."""
    operand, condition = call.arguments
    conditions: dict[Expression, list[Expression]] = {}
    for branch_condition, value in split_branches(operand):
        if value != Constant(None, value.type):
            conditions.setdefault(value, []).append(branch_condition)
    return [Branch(build_and(condition, build_or(*parts)), value) for value, parts in conditions.items()]


class MeasurePlanner:
    """Collects the distinct measures of one aggregation. Measure i is Slot `first_slot_index` + i."""

    def __init__(self, first_slot_index: int, is_exact: bool) -> None:
        self._is_exact = is_exact
        self._first_slot_index = first_slot_index
        self.slots: dict[MeasureRequest, Slot] = {}

    def add_measure(
        self,
        function: str,
        operand: Expression | None,
        condition: Expression,
        fraction: float = 0.5,
        tests_existence: bool = False,
    ) -> Slot:
        request = MeasureRequest(function, operand, condition, fraction, tests_existence and condition != TRUE)
        if request not in self.slots:
            check_limit("the number of aggregates", len(self.slots) + 1, MAX_MEASURE_COUNT)
            slot_type = get_aggregate_type(function, operand.type if operand else SqlType.BIGINT)
            if (function, slot_type) == ("sum", SqlType.REAL):  # Only the final result is rounded to float32.
                slot_type = SqlType.DOUBLE
            self.slots[request] = Slot(self._first_slot_index + len(self.slots), slot_type)
        return self.slots[request]

    def expand_aggregate(self, call: Expression) -> Expression:
        assert type(call) is Call
        return build_cast(self._expand_call(call), call.type)

    def _expand_call(self, call: Call) -> Expression:
        (operand, condition), (function, fraction, _) = call.arguments, call.parameter
        if function in ("variance", "var_pop", "stddev_pop"):
            return self._expand_variance(call)
        if type(operand) is TableColumn:
            return self.add_measure(function, operand, condition, fraction)
        if function == "count":
            return self._count_values(call)
        if function.startswith(("count_distinct", "percentile_disc")):
            return self._expand_value_function(call)
        branches = _split_values(call)
        if not branches:
            return build_unless_empty(Constant(None, call.type), self._count_values(call))
        if function in ("min", "max"):
            extremes = [self._expand_extreme(function, branch) for branch in branches]
            return build_extreme("<=" if function == "min" else ">=", extremes)
        if function not in ("sum", "avg"):
            return self._expand_branch(call, branches[0] if len(branches) == 1 else Branch(condition, operand))
        if (
            function == "avg"
            and len(branches) == 1
            and len(self._get_form(function, branches[0].value).coefficients) == 1
        ):
            return self._expand_branch(call, branches[0])
        total = self._expand_sum(call, branches)
        if function == "sum":
            return total
        average = build_average(total, self._count_values(call))
        values = [branch.value.value for branch in branches if type(branch.value) is Constant]
        if self._is_exact or len(values) < len(branches):
            return average
        # A quotient of estimated counts can leave the range of the constants, as for a rate above 1.
        limits = [_build_number(Fraction(value), average.type) for value in (min(values), max(values))]
        return create_call("clamp", (average, *limits), average.type)

    def _expand_variance(self, call: Call) -> Expression:
        deviation = self.expand_aggregate(build_aggregate("stddev", call.arguments[0], call.arguments[1], None))
        deviation = build_cast(deviation, SqlType.DOUBLE)
        variance = build_arithmetic("*", deviation, deviation)
        if call.parameter.name == "variance":
            return variance
        count = self.expand_aggregate(build_aggregate("count", call.arguments[0], call.arguments[1], None))
        variance = build_coalesce((variance, Constant(0, SqlType.BIGINT)))
        one = Constant(1.0, SqlType.DOUBLE)
        variance = build_arithmetic("*", variance, build_arithmetic("-", one, build_average(one, count)))
        return variance if call.parameter.name == "var_pop" else create_call("sqrt", (variance,), call.type)

    def _count_values(self, call: Call) -> Expression:
        operand, condition = call.arguments
        if operand is not TRUE:
            condition = build_and(condition, build_is_not_null(operand))
        return self.add_measure("count", None, condition, tests_existence=call.parameter.tests_existence)

    def _get_form(self, function: str, value: Expression) -> LinearForm:
        """Return `value` as a linear combination of numeric columns or, failing that, of one row expression."""
        form = extract_linear_form(value)
        is_interpolated = function == "percentile" and len(form.coefficients) + bool(form.constant) > 1
        if self._is_exact and (is_interpolated or _can_cancel_floats(value, form)):
            # Large terms could cancel after their aggregates have been rounded.
            return LinearForm({approximate_number(value): Fraction(1)}, Fraction(0))
        has_plain_terms = all(type(term) is TableColumn and term.type in NUMBER_TYPES for term in form.coefficients)
        is_separable = function in ("sum", "avg") or len(form.coefficients) <= 1
        return form if has_plain_terms and is_separable else merge_terms(value)

    def _expand_value_function(self, call: Call) -> Expression:
        """Expand COUNT(DISTINCT) or percentile_disc."""
        (operand, condition), (function, fraction, _) = call.arguments, call.parameter
        if type(operand) is Call and operand.name == "case" and len(branches := _split_values(call)) == 1:
            condition, operand = branches[0]
        if function != "count_distinct":
            return decode_sortable(self.add_measure(function, encode_sortable(operand), condition, fraction), operand)
        if operand.type is SqlType.NUMERIC and get_scale(operand) is None:
            raise build_unsupported_error("COUNT(DISTINCT) of a numeric without a fixed scale", "use round(x, digits)")
        if type(operand) is Call and operand.name == "decode_boolean":
            operand = operand.arguments[0]
        return self.add_measure(function, encode_sortable(operand), condition)

    def _expand_extreme(self, function: str, branch: Branch) -> Expression:
        """The extreme of a monotonic function is that function of an extreme, and so is rounded as each row is."""
        if type(branch.value) is Constant:
            return build_unless_empty(
                branch.value, self.add_measure("count", None, branch.condition, tests_existence=True)
            )
        if (monotonic := find_monotonic_column(branch.value)) is None:
            measure = self.add_measure(function, encode_sortable(branch.value), branch.condition)
            return decode_sortable(measure, branch.value)
        column, is_decreasing = monotonic
        measure = self.add_measure("min" if (function == "min") != is_decreasing else "max", column, branch.condition)
        return replace_nodes(branch.value, lambda node: measure if node == column else None)

    def _expand_branch(self, call: Call, branch: Branch) -> Expression:
        """Expand AVG, STDDEV or a percentile of a * term + b."""
        function, fraction, _ = call.parameter
        form = self._get_form(function, branch.value)
        ((term, slope),) = form.coefficients.items() or [(Constant(0, SqlType.BIGINT), Fraction(1))]
        if function == "percentile" and term.type is SqlType.WIDE_INTEGER:
            term = build_cast(term, SqlType.DOUBLE)
        measure = self.add_measure(function, term, branch.condition, 1 - fraction if slope < 0 else fraction)
        if function == "avg" and _can_cancel_floats(branch.value, form):
            terms = [_scale_value(measure, slope, SqlType.DOUBLE), _build_number(form.constant, SqlType.DOUBLE)]
            return _add_float_totals(terms)
        value = _scale_value(measure, abs(slope) if function == "stddev" else slope, call.type)
        if function == "stddev" or form.constant == 0:
            return value
        return build_arithmetic("+", value, _build_number(form.constant, call.type))

    def _expand_sum(self, call: Call, branches: list[Branch]) -> Expression:
        forms = [self._get_form("sum", branch.value) for branch in branches]
        can_cancel = any(map(_can_cancel_floats, (branch.value for branch in branches), forms))
        add_terms, is_float = _add_float_totals if can_cancel else _add_values, can_cancel or call.type in FLOAT_TYPES
        result_type = SqlType.DOUBLE if is_float else get_aggregate_type("sum", call.arguments[0].type)
        terms: list[Expression] = []
        for (condition, _), form in zip(branches, forms, strict=True):
            # A row counts only if none of the expression's columns is NULL.
            for column, coefficient in form.coefficients.items():
                others = [build_is_not_null(other) for other in form.coefficients if other != column]
                measure = self.add_measure("sum", column, build_and(condition, *others))
                terms.append(_scale_value(measure, coefficient, result_type))
            if form.constant != 0:
                measure = self.add_measure(
                    "count",
                    None,
                    build_and(condition, *map(build_is_not_null, form.coefficients)),
                    tests_existence=call.parameter.tests_existence,
                )
                terms.append(_scale_value(measure, form.constant, result_type))
        if len(branches) == 1 and type(branches[0].value) is not Constant:
            return add_terms(terms)
        zero = build_cast(Constant(0, SqlType.BIGINT), result_type)
        total = add_terms([build_coalesce((term, zero)) for term in terms] or [zero])
        return build_unless_empty(total, self._count_values(call))
