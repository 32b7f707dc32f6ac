"""The types of the parameters that a client leaves to the server, and stand-ins for their values."""

from collections.abc import Mapping, Sequence

from sqlglot import exp

from draftmark.protocols.postgres.catalog.routing import parse_template
from draftmark.protocols.postgres.parameters import OIDS_BY_SQL_TYPE, UNSPECIFIED_OIDS, format_placeholder
from draftmark.protocols.postgres.statements import Statement
from draftmark.protocols.postgres.types import TYPES, Oid
from draftmark.sql.binding.parameters import SAMPLE_TEXTS, UntypedParameter
from draftmark.sql.expressions import SqlType

_OIDS_BY_TYPE = {
    exp.DataType.build(TYPES[oid].sql_name, dialect="postgres").this: oid
    for oid in Oid
    if oid not in (Oid.CHAR, Oid.OID, Oid.NAME)
} | {"OID": Oid.OID}


def bind_placeholders(statement: Statement, oids: Sequence[int]) -> tuple[str, dict[str, UntypedParameter]]:
    """Return the SQL to describe, and the parameters that it still has. A text is bound as a string literal."""
    literals, parameters = list(map(format_placeholder, oids)), {}
    for index in set(statement.parameter_indices):
        if literals[index] == "NULL":
            literals[index] = f"${index + 1}"
            parameters[str(index + 1)] = UntypedParameter(SAMPLE_TEXTS[SqlType.TEXT])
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
    """Return the types that a cast or LIMIT gives to parameters of a catalog query, which the binder cannot read."""
    oids: dict[str, int] = {}
    for parameter in parse_template(statement).find_all(exp.Parameter):
        parent = parameter.parent
        while isinstance(parent, exp.Paren):
            parent = parent.parent
        if isinstance(parent, exp.Limit | exp.Offset | exp.Fetch):
            oids[parameter.name] = Oid.INT8
        elif isinstance(parent, exp.Cast):
            is_array = parent.to.is_type("array") and parent.to.expressions
            if oid := _OIDS_BY_TYPE.get((parent.to.expressions[0] if is_array else parent.to).this):
                oids[parameter.name] = TYPES[oid].array_oid if is_array else oid
    return oids
