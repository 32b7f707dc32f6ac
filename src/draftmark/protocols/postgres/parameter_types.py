"""Inference of the parameter types that a client leaves to the server, and stand-ins for their values."""

import re
from collections.abc import Iterable, Sequence
from itertools import islice

from sqlglot import exp

from draftmark.protocols.postgres.catalog.routing import parse_template
from draftmark.protocols.postgres.parameters import UNSPECIFIED_OIDS, format_placeholder
from draftmark.protocols.postgres.statements import Statement
from draftmark.protocols.postgres.types import TYPES, Oid, get_column_oid
from draftmark.schema import TableSchema

_OIDS_BY_TYPE = {
    exp.DataType.build(TYPES[oid].sql_name, dialect="postgres").this: oid
    for oid in Oid
    if oid not in (Oid.CHAR, Oid.OID, Oid.NAME)
} | {"OID": Oid.OID}
_UNIT, _ZONE = "'day'", "'UTC'"
# The type of each argument, or a valid value if it is a text that must not be NULL. None takes the type of the result.
_SIGNATURES: dict[str, tuple[int | str | None, ...]] = {
    "date_trunc": (_UNIT, None, _ZONE),
    "date_part": (_UNIT, Oid.TIMESTAMPTZ),
    "timezone": (_ZONE, None),
    "date_bin": (Oid.INTERVAL, None, None),
    "time_bucket": (Oid.INTERVAL, None, None),
    "round": (None, Oid.INT4),
    "width_bucket": (None, None, None, Oid.INT4),
    "percentile_cont": (Oid.FLOAT8,),
    "percentile_disc": (Oid.FLOAT8,),
}
_FUNCTION_PATTERN = re.compile(rf"\b(?={'|'.join(_SIGNATURES)})\w+(?=\s*\()", re.IGNORECASE)
_FUNCTION_SUFFIX = "__call"  # Keeps sqlglot from rewriting the arguments.
_RESULT_OIDS: dict[type, int] = {
    exp.Count: Oid.INT8,
    exp.Interval: Oid.INTERVAL,
    exp.CurrentTimestamp: Oid.TIMESTAMPTZ,
    exp.CurrentDate: Oid.DATE,
    exp.Extract: Oid.NUMERIC,
    exp.DPipe: Oid.TEXT,
}
_TYPE_PRESERVING_NODES = (
    exp.Paren, exp.Neg, exp.Add, exp.Sub, exp.Mul, exp.Div, exp.Mod, exp.Abs, exp.Floor, exp.Ceil, exp.Min, exp.Max,
    exp.Filter, exp.Coalesce, exp.Nullif, exp.Greatest, exp.Least,
)  # fmt: skip
_ADDEND_OIDS: dict[int | None, int] = {
    **dict.fromkeys((Oid.TIMESTAMP, Oid.TIMESTAMPTZ), Oid.INTERVAL),
    Oid.DATE: Oid.INT4,
    Oid.INTERVAL: Oid.TIMESTAMPTZ,
}
# Of two operands, the one whose type is later in this list gives its type to the result.
_PROMOTIONS = [
    Oid.TEXT, Oid.BOOL, Oid.INT2, Oid.INT4, Oid.INT8, Oid.NUMERIC, Oid.FLOAT4, Oid.FLOAT8, Oid.INTERVAL, Oid.DATE,
    Oid.TIMESTAMP, Oid.TIMESTAMPTZ,
]  # fmt: skip


def describe_parameters(
    statement: Statement, tables: Sequence[TableSchema], oids: Sequence[int]
) -> tuple[list[int], list[str]]:
    """Return each parameter's type and a literal to plan with. A type that the context does not give is text."""
    fragments = tuple(_FUNCTION_PATTERN.sub(rf"\g<0>{_FUNCTION_SUFFIX}", text) for text in statement.fragments)
    tree = parse_template(Statement(fragments, statement.parameter_indices))
    table_names = {table.name for table in tree.find_all(exp.Table)}
    column_oids = {
        column.name: get_column_oid(column) for table in tables if table.name in table_names for column in table.columns
    }
    inferred_oids: dict[int, int] = {}
    literals: dict[int, str] = {}
    for parameter in tree.find_all(exp.Parameter):
        if parameter.name.isdigit() and (inferred := _infer_parameter(parameter, column_oids)):
            if isinstance(inferred, str):
                literals[int(parameter.name) - 1] = inferred
            else:
                inferred_oids[int(parameter.name) - 1] = inferred
    oids = [inferred_oids.get(index, Oid.TEXT) if oid in UNSPECIFIED_OIDS else oid for index, oid in enumerate(oids)]
    return oids, [literals.get(index) or format_placeholder(oid) for index, oid in enumerate(oids)]


def _get_signature(node: exp.Expr | None) -> tuple[int | str | None, ...]:
    is_call = isinstance(node, exp.Anonymous)
    return _SIGNATURES.get(node.name.lower().removesuffix(_FUNCTION_SUFFIX), ()) if node and is_call else ()


def _find_common_oid(nodes: Iterable[exp.Expr], column_oids: dict[str, Oid]) -> int | None:
    oids = {_find_oid(node, column_oids) for node in islice(nodes, 4)}  # The limit keeps a long list linear.
    return next((oid for oid in reversed(_PROMOTIONS) if oid in oids), None)


def _find_oid(node: exp.Expr, column_oids: dict[str, Oid]) -> int | None:
    if isinstance(node, exp.Column):
        return column_oids.get(node.name if node.this.args.get("quoted") else node.name.lower())
    if isinstance(node, exp.Cast):
        is_array = node.to.is_type("array") and node.to.expressions
        oid = _OIDS_BY_TYPE.get((node.to.expressions[0] if is_array else node.to).this)
        return TYPES[oid].array_oid if oid and is_array else oid
    if isinstance(node, exp.Literal) and node.is_number:
        return Oid.INT4 if node.name.isdigit() else Oid.NUMERIC
    if isinstance(node, exp.AtTimeZone):
        return Oid.TIMESTAMPTZ if _find_oid(node.this, column_oids) == Oid.TIMESTAMP else Oid.TIMESTAMP
    if isinstance(node, _TYPE_PRESERVING_NODES) or None in _get_signature(node):
        return _find_common_oid(node.iter_expressions(), column_oids)
    is_number = isinstance(node, exp.AggFunc) or _get_signature(node)
    return _RESULT_OIDS.get(type(node), Oid.FLOAT8 if is_number else None)


def _infer_parameter(node: exp.Expr, column_oids: dict[str, Oid]) -> int | str | None:
    """Return the type that the context of `node` gives it, or an entry of _SIGNATURES."""
    parent = node.parent
    if isinstance(parent, exp.Paren | exp.Neg):
        return _infer_parameter(parent, column_oids)
    if isinstance(parent, exp.Any):
        element_oid = _infer_parameter(parent, column_oids)
        return TYPES[element_oid].array_oid if isinstance(element_oid, Oid) else None
    if isinstance(parent, exp.Cast):
        oid, context = _find_oid(parent, column_oids), _infer_parameter(parent, column_oids)
        return context if isinstance(context, str) else oid
    if isinstance(parent, exp.Limit | exp.Offset | exp.Fetch):
        return Oid.INT8
    if isinstance(parent, exp.AtTimeZone):
        return _ZONE if node.arg_key == "zone" else Oid.TIMESTAMPTZ
    if parent and (index := node.index or 0) < len(signature := _get_signature(parent)):
        return signature[index] or _find_oid(parent, column_oids)
    if not isinstance(parent, (exp.Binary, exp.Between, exp.In, *_TYPE_PRESERVING_NODES)) or type(parent) is exp.DPipe:
        return None
    if isinstance(parent, exp.Connector):
        return Oid.BOOL
    oid = _find_common_oid(parent.iter_expressions(), column_oids)
    if isinstance(parent, exp.Add | exp.Sub) and oid in _ADDEND_OIDS:
        return _ADDEND_OIDS[oid]
    return Oid.FLOAT8 if oid == Oid.INTERVAL and isinstance(parent, exp.Mul | exp.Div) else oid
