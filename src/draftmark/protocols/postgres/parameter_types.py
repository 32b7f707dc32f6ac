"""The types of the parameters that a client leaves to the server, and stand-ins for their values."""

from collections.abc import Callable, Mapping, Sequence

from sqlglot import exp

from draftmark.protocols.postgres.catalog.routing import parse_template
from draftmark.protocols.postgres.parameters import OIDS_BY_SQL_TYPE, UNSPECIFIED_OIDS, format_placeholder
from draftmark.protocols.postgres.statements import Statement
from draftmark.protocols.postgres.types import TYPES, Oid
from draftmark.sql.binding.literals import parse_number
from draftmark.sql.binding.parameters import SAMPLE_TEXTS, UntypedParameter
from draftmark.sql.expressions import SqlType

_OIDS_BY_TYPE = {
    exp.DataType.build(TYPES[oid].sql_name, dialect="postgres").this: oid
    for oid in Oid
    if oid not in (Oid.CHAR, Oid.OID, Oid.NAME)
} | {"OID": Oid.OID}
_RESULT_OIDS: dict[type, int] = {exp.Count: Oid.INT8, exp.CurrentTimestamp: Oid.TIMESTAMPTZ, exp.CurrentDate: Oid.DATE}
_COMPARISONS = (exp.EQ, exp.NEQ, exp.LT, exp.LTE, exp.GT, exp.GTE)


def bind_placeholders(
    statement: Statement, oids: Sequence[int], format_number: Callable[[int], str] | None = None
) -> tuple[str, dict[str, UntypedParameter]]:
    """Return the SQL to describe, and the parameters that it still has. A text is bound as a string literal.

    Every number is 1, or `format_number` of its index.
    """
    numbers = [format_number(index) if format_number else None for index in range(len(oids))]
    literals, parameters = list(map(format_placeholder, oids, numbers)), {}
    for index in set(statement.parameter_indices):
        if literals[index] == "NULL":
            literals[index] = f"${index + 1}"
            parameters[str(index + 1)] = parameter = UntypedParameter(SAMPLE_TEXTS[SqlType.TEXT])
            parameter.number_text = numbers[index]
    return statement.bind_parameters(literals), parameters


def complete_oids(
    oids: Sequence[int], parameters: Mapping[str, UntypedParameter], explicit_oids: Mapping[str, int]
) -> list[int]:
    """Fill in the unspecified ones of `oids`, once `parameters` are bound. A type that no context gives is text."""
    inferred_oids = {}
    for number, parameter in parameters.items():
        oid = OIDS_BY_SQL_TYPE.get(parameter.type, Oid.TEXT)
        inferred_oids[number] = explicit_oids.get(number, TYPES[oid].array_oid if parameter.is_array else oid)
    return [
        inferred_oids.get(str(number), Oid.TEXT) if oid in UNSPECIFIED_OIDS else oid
        for number, oid in enumerate(oids, 1)
    ]


def find_explicit_oids(statement: Statement) -> dict[str, int]:
    """Return the types that the syntax alone gives to parameters of a catalog query, which the binder cannot read."""
    parameters = parse_template(statement).find_all(exp.Parameter)
    return {parameter.name: oid for parameter in parameters if (oid := _find_context_oid(parameter))}


def _find_context_oid(node: exp.Expr) -> int | None:
    parent = node.parent
    if isinstance(parent, exp.Paren):
        return _find_context_oid(parent)
    if isinstance(parent, exp.Limit | exp.Offset | exp.Fetch):
        return Oid.INT8
    if isinstance(parent, exp.Connector | exp.Not | exp.Where):
        return Oid.BOOL
    if isinstance(parent, (*_COMPARISONS, exp.Add, exp.Sub, exp.Mul, exp.Div, exp.Mod)):
        oid = _find_result_oid((parent.expression if node is parent.this else parent.this).unnest())
        return oid if oid and (isinstance(parent, _COMPARISONS) or TYPES[oid].category == "N") else None
    return _find_result_oid(parent) if isinstance(parent, exp.Cast) else None


def _find_result_oid(node: exp.Expr) -> int | None:
    if isinstance(node, exp.Cast):
        is_array = node.to.is_type("array") and node.to.expressions
        oid = _OIDS_BY_TYPE.get((node.to.expressions[0] if is_array else node.to).this)
        return TYPES[oid].array_oid if oid and is_array else oid
    if isinstance(node, exp.Literal) and node.is_number:
        value = parse_number(node.name)
        return Oid.NUMERIC if type(value) is not int or value >= 2**63 else Oid.INT4 if value < 2**31 else Oid.INT8
    return _RESULT_OIDS.get(type(node))
