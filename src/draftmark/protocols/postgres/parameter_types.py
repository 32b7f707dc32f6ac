"""Inference of the parameter types that a client leaves to the server."""

from collections.abc import Sequence

from sqlglot import exp

from draftmark.protocols.postgres.parameters import UNSPECIFIED_OIDS
from draftmark.protocols.postgres.types import TYPES, Oid, get_column_oid
from draftmark.schema import TableSchema

_OIDS_BY_TYPE = {
    exp.DataType.build(TYPES[oid].sql_name, dialect="postgres").this: oid
    for oid in Oid
    if oid not in (Oid.CHAR, Oid.OID, Oid.NAME, Oid.INTERVAL)
}


def infer_parameter_oids(tree: exp.Expr, tables: Sequence[TableSchema], oids: Sequence[int]) -> list[int]:
    """A parameter takes the type of its cast, or of the column that it is compared with; otherwise it is text."""
    table_names = {table.name for table in tree.find_all(exp.Table)}
    column_oids = {
        column.name: get_column_oid(column) for table in tables if table.name in table_names for column in table.columns
    }
    inferred = {
        int(parameter.name) - 1: oid
        for parameter in tree.find_all(exp.Parameter)
        if parameter.name.isdigit() and (oid := _infer_oid(parameter, column_oids))
    }
    return [inferred.get(index, Oid.TEXT) if oid in UNSPECIFIED_OIDS else oid for index, oid in enumerate(oids)]


def _infer_oid(node: exp.Expr, column_oids: dict[str, Oid]) -> int | None:
    parent = node.parent
    if isinstance(parent, exp.Paren):
        return _infer_oid(parent, column_oids)
    if isinstance(parent, exp.Any):
        element_oid = _infer_oid(parent, column_oids)
        return TYPES[element_oid].array_oid if element_oid in TYPES else None
    if isinstance(parent, exp.Cast):
        is_array = parent.to.is_type("array") and parent.to.expressions
        oid = _OIDS_BY_TYPE.get((parent.to.expressions[0] if is_array else parent.to).this)
        return TYPES[oid].array_oid if oid and is_array else oid
    if isinstance(parent, exp.Limit | exp.Offset):
        return Oid.INT8
    if not isinstance(parent, exp.Binary | exp.Between | exp.In):
        return None
    other = parent.this if parent.this is not node else parent.expression
    if isinstance(other, exp.Column) and isinstance(parent, exp.Predicate):
        return column_oids.get(other.name if other.this.args.get("quoted") else other.name.lower())
    return Oid.INT8 if isinstance(other, exp.Count) else Oid.FLOAT8 if isinstance(other, exp.AggFunc) else None
