"""FROM clauses. A joined relation has at most one row for each key, so its columns become lookups by that key."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Literal, NamedTuple

from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError
from draftmark.sql.binding.binder import Binder, ScopeColumn
from draftmark.sql.binding.operators import build_and, build_case, build_is_true, unify_operands
from draftmark.sql.expressions import (
    TRUE,
    Constant,
    Expression,
    Slot,
    SortKey,
    SqlType,
    SubqueryOutput,
    TableColumn,
    build_unsupported_error,
    create_call,
    get_scale,
    walk_expression,
)
from draftmark.sql.parsing.syntax import Join, Name, Node, Operation
from draftmark.sql.planning.fixed_point import approximate_number
from draftmark.sql.planning.plan import Stage, collect_measures

SINGLE_ROW_KEYS = (Constant(0, SqlType.BIGINT),)


class Relation(NamedTuple):
    """Columns as expressions over the rows of a table, or over the slots of a subquery's stage."""

    scope: Sequence[ScopeColumn]
    source: TableSchema | Stage | None
    condition: Expression = TRUE
    subqueries: "tuple[LookupSource, ...]" = ()
    sort_keys: tuple[SortKey, ...] = ()  # Of an inlined subquery.
    unique_keys: tuple[Expression, ...] | None = None  # If known, columns that identify a row, even before any LIMIT.


class LookupSource:
    """A subquery while the query that reads it is being bound. It collects the outputs that the query needs."""

    def __init__(
        self,
        index: int,
        kind: Literal["join", "scalar", "in"],
        relation: Relation,
        keys: tuple[Expression, ...] = SINGLE_ROW_KEYS,
        outer_keys: tuple[Expression, ...] = SINGLE_ROW_KEYS,
        is_left_join: bool = False,
    ) -> None:
        if any(key.type is SqlType.INTERVAL for key in keys):
            raise build_unsupported_error("an interval as a join key")
        self.index, self.kind, self.relation, self.outer_keys = index, kind, relation, outer_keys
        self.outputs, self.is_left_join = list(keys), is_left_join

    def build_lookup(self, value: Expression) -> Expression:
        """Convert an expression over `relation` to one over the outer query's rows."""
        if value not in self.outputs:
            self.outputs.append(value)
        source = self.relation.source
        measures = collect_measures(value, source if isinstance(source, Stage) else None)
        output = SubqueryOutput(self.index, self.outputs.index(value), get_scale(value), measures)
        return create_call("lookup", self.outer_keys, value.type, output)


def unify_keys(outer_key: Expression, key: Expression, time_zone: str) -> list[Expression]:
    """Two NUMERIC quotients are matched in float64, which is all the precision that an aggregate of one has."""
    keys = unify_operands("=", outer_key, key, time_zone)
    are_quotients = all(item.type is SqlType.NUMERIC and get_scale(item) is None for item in keys)
    return list(map(approximate_number, keys)) if are_quotients else keys


def _list_conjuncts(node: Node | None) -> list[Node]:
    if type(node) is Operation and node.name == "and":
        return [conjunct for argument in node.arguments for conjunct in _list_conjuncts(argument)]
    return [] if node is None else [node]


def _bind_key_pair(node: Node, outer: Binder, inner: Binder) -> list[Expression] | None:
    """Return the outer and the inner side if `node` is an equality between the columns of two relations."""
    for sides in (node.arguments, node.arguments[::-1]) if type(node) is Operation and node.name == "=" else ():
        with suppress(DraftmarkError):
            keys = [binder.bind_scalar(side, "JOIN ... ON") for binder, side in zip((outer, inner), sides, strict=True)]
            if all(any(type(item) in (TableColumn, Slot) for item in walk_expression(key)) for key in keys):
                return keys
    return None


def join_relations(
    left: Relation,
    right: Relation,
    join: Join,
    looks_up_left: bool,
    index: int,
    create_binder: Callable[[Sequence[ScopeColumn]], Binder],
    time_zone: str,
) -> Relation:
    """Keep the rows of one relation, and make the other, `left` if `looks_up_left`, the subquery `index`."""
    outer, inner = (right, left) if looks_up_left else (left, right)
    outer_binder, inner_binder = create_binder(outer.scope), create_binder(inner.scope)
    create_binder([*left.scope, *right.scope]).bind_condition(join.condition, "JOIN ... ON")  # Reports any error.
    pairs = [[binder.bind_node(Name(name)) for binder in (outer_binder, inner_binder)] for name in join.using]
    other_conjuncts = []
    for conjunct in _list_conjuncts(join.condition):
        if pair := _bind_key_pair(conjunct, outer_binder, inner_binder):
            pairs.append(pair)
        else:
            other_conjuncts.append(conjunct)
    if not pairs and isinstance(inner.source, TableSchema):
        raise build_unsupported_error("a JOIN of a table without an equality of columns in ON or USING")
    pairs = [unify_keys(outer_key, key, time_zone) for outer_key, key in pairs]
    outer_keys, keys = zip(*pairs, strict=True) if pairs else (SINGLE_ROW_KEYS, SINGLE_ROW_KEYS)
    source = LookupSource(index, "join", inner, keys, outer_keys, join.is_left)
    has_row = build_is_true(source.build_lookup(TRUE))

    def build_column(get_value: Callable[[], Expression], condition: Expression) -> Expression:
        value = get_value()
        if value in keys and get_scale(value) == get_scale(outer_key := outer_keys[keys.index(value)]):
            value, condition = outer_key, build_and(has_row, condition)
        else:
            value = source.build_lookup(value)
        return build_case([(condition, value)], Constant(None, value.type)) if join.is_left else value

    def build_scope(condition: Expression) -> list[ScopeColumn]:
        joined = [
            column._replace(
                expression=partial(build_column, column.get_expression, condition),
                row_marker=partial(build_column, column.get_row_marker, condition),
            )
            for column in inner.scope
        ]
        return [*joined, *outer.scope] if looks_up_left else [*outer.scope, *joined]

    binder = create_binder(build_scope(TRUE))
    condition = build_and(*(binder.bind_condition(conjunct, "JOIN ... ON") for conjunct in other_conjuncts))
    scope = [ScopeColumn("", name, key) for name, key in zip(join.using, outer_keys, strict=False)]
    scope += [
        item._replace(needs_qualifier=True) if item.name in join.using else item for item in build_scope(condition)
    ]
    row_condition = outer.condition if join.is_left else build_and(outer.condition, has_row, condition)
    return Relation(scope, outer.source, row_condition, (*outer.subqueries, source))
