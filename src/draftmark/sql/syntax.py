"""The untyped syntax tree of a query. It holds only constructs that the planner knows."""

from decimal import Decimal

import msgspec


class Name(msgspec.Struct, frozen=True, gc=False):
    name: str
    qualifier: str = ""


class Star(msgspec.Struct, frozen=True, gc=False):
    qualifier: str = ""


class Literal(msgspec.Struct, frozen=True, gc=False):
    """A number with a decimal point or an exponent is a Decimal."""

    value: bool | int | Decimal | str | None


class Operation(msgspec.Struct, frozen=True, gc=False):
    """An operator or scalar function. The type of a cast and the field of an extract are literal arguments."""

    name: str
    arguments: "tuple[Node, ...]"


class AggregateCall(msgspec.Struct, frozen=True, gc=False):
    """`argument` is None for COUNT(*). `fraction` belongs to percentile_cont."""

    name: str
    argument: "Node | None"
    filter: "Node | None" = None
    fraction: "Node | None" = None


Node = Name | Star | Literal | Operation | AggregateCall


class SelectItem(msgspec.Struct, frozen=True, gc=False):
    """`name` is the alias, or PostgreSQL's default name for the expression."""

    node: Node
    name: str


class OrderItem(msgspec.Struct, frozen=True, gc=False):
    node: Node
    is_descending: bool
    is_nulls_first: bool


class Source(msgspec.Struct, frozen=True, gc=False):
    """An item of the FROM clause: the table if `query` is None, and otherwise a subquery or an inlined CTE."""

    alias: str
    query: "Query | None" = None


class Join(msgspec.Struct, frozen=True, gc=False):
    source: Source
    condition: Node
    is_left: bool


class Query(msgspec.Struct, frozen=True, gc=False):
    items: tuple[SelectItem, ...]
    source: Source | None
    joins: tuple[Join, ...]
    where: Node | None
    group_by: tuple[Node, ...]
    having: Node | None
    order_by: tuple[OrderItem, ...]
    limit: Node | None
    offset: Node | None
    is_distinct: bool
