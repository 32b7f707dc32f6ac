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
    """`argument` is None for COUNT(*). `fraction` and `is_descending` belong to percentiles."""

    name: str
    argument: "Node | None"
    filter: "Node | None" = None
    fraction: "Node | None" = None
    is_descending: bool = False
    is_distinct: bool = False


class WindowFrame(msgspec.Struct, frozen=True, gc=False):
    """Inclusive offsets from the current row, or None if unbounded. Without `is_rows`, 0 includes the row's peers."""

    start: int | None = None
    end: int | None = 0
    is_rows: bool = False


class WindowCall(msgspec.Struct, frozen=True, gc=False):
    function: Operation | AggregateCall
    partition_by: "tuple[Node, ...]"
    order_by: "tuple[OrderItem, ...]"
    frame: WindowFrame


class SubqueryNode(msgspec.Struct, frozen=True, gc=False):
    """`operand` IN (`query`), or a scalar subquery if `operand` is None."""

    query: "Query"
    operand: "Node | None" = None


Node = Name | Star | Literal | Operation | AggregateCall | WindowCall | SubqueryNode


class SelectItem(msgspec.Struct, frozen=True, gc=False):
    """`name` is the alias, or PostgreSQL's default name for the expression."""

    node: Node
    name: str


class OrderItem(msgspec.Struct, frozen=True, gc=False):
    node: Node
    is_descending: bool
    is_nulls_first: bool


class FromItem(msgspec.Struct, frozen=True, gc=False):
    """An item of the FROM clause: a table, the UNION ALL of subqueries, VALUES or a series. A CTE is inlined."""

    alias: str
    queries: "tuple[Query, ...]" = ()
    table_name: str | None = None
    rows: tuple[tuple[Node, ...], ...] = ()  # Of VALUES.
    series: Operation | None = None  # A call of generate_series().
    column_indices: tuple[int, ...] | None = None  # In a view, the columns that existed when it was defined.
    column_names: tuple[str, ...] = ()  # Aliases of the first columns.


class Join(msgspec.Struct, frozen=True, gc=False):
    """A cross join has neither `condition` nor `using`."""

    source: FromItem
    condition: Node | None
    using: tuple[str, ...]
    is_left: bool


class Query(msgspec.Struct, frozen=True, gc=False):
    items: tuple[SelectItem, ...]
    source: FromItem | None
    joins: tuple[Join, ...] = ()
    where: Node | None = None
    group_by: tuple[Node, ...] = ()
    grouping_sets: tuple[tuple[Node, ...], ...] = ()  # Subsets of `group_by`, unless it is a plain list.
    having: Node | None = None
    order_by: tuple[OrderItem, ...] = ()
    limit: Node | None = None
    offset: Node | None = None
    is_distinct: bool = False
    has_distinct_sets: bool = False  # GROUP BY DISTINCT
    table_names: tuple[str, ...] = ()  # In the outermost query, those of the whole statement.
