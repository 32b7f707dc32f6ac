"""SQL views. Each is its query's text, and what the names in that text meant when the view was defined.

A query that names a view is rewritten to read the view's tables, so it is planned like any other.
"""

from collections.abc import Callable, Iterable, Mapping
from functools import cached_property, lru_cache
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.expressions import build_invalid_error
from draftmark.sql.parsing.parser import parse_uncached_statement
from draftmark.sql.parsing.query_syntax import MAX_QUERY_COUNT, select_all_columns
from draftmark.sql.parsing.statements import CreateView, Select
from draftmark.sql.parsing.syntax import FromItem, Literal, Name, Query
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.planning.assignments import describe_view_outputs
from draftmark.sql.planning.planner import SelectPlan, plan_select
from draftmark.sql.query_log_table import QUERY_LOG_TABLE

_TreeT = TypeVar("_TreeT")


class RelationBinding(msgspec.Struct, frozen=True):
    """The table or view that a name in a view's text refers to."""

    name: str
    relation_id: str
    column_names: tuple[str, ...]  # By index in the relation's `columns`, which only grow. "" is a dropped column.


class ViewDefinition(msgspec.Struct, frozen=True):
    name: str
    view_id: str  # Kept by a rename and by CREATE OR REPLACE.
    sql: str
    columns: tuple[Column, ...]
    bindings: tuple[RelationBinding, ...]
    owner_id: bytes  # The `user_id` of its creator.


@lru_cache(256)
def _parse_query(sql: str) -> Query:
    select = parse_uncached_statement(sql)
    assert isinstance(select, Select)
    return select.query


def _replace_tables(
    tree: _TreeT, replace_table: Callable[[FromItem], FromItem], count_query: Callable[[], None]
) -> _TreeT:
    def visit(node: Any) -> Any:
        if type(node) is tuple:
            return tuple(map(visit, node))
        if type(node) in (Name, Literal) or not isinstance(node, msgspec.Struct):
            return node
        if type(node) is FromItem and node.table_name is not None:
            return replace_table(node)
        if type(node) is Query:
            count_query()
        return type(node)(*map(visit, msgspec.structs.astuple(node)))

    return visit(tree)


def _get_relation_id(relation: TableSchema | ViewDefinition) -> str:
    return relation.table_id if isinstance(relation, TableSchema) else relation.view_id


class Relations:
    """The tables and views of one state of the catalog, by name.

    `tables` includes the query log, unless a table from an earlier version has its name.
    """

    def __init__(self, tables: Mapping[str, TableSchema], views: Mapping[str, ViewDefinition]) -> None:
        self.tables = {QUERY_LOG_TABLE.name: QUERY_LOG_TABLE, **tables}
        self.views = views

    def __contains__(self, name: str) -> bool:
        return name in self.tables or name in self.views

    def refuse_query_log(self, name: str) -> None:
        """Call this for the name of a table that a request creates, changes or grants."""
        if self.tables.get(name) is QUERY_LOG_TABLE:
            raise build_invalid_error(f'"{name}" is the query log, which can only be read with SELECT')

    @cached_property
    def _relations_by_id(self) -> dict[str, TableSchema | ViewDefinition]:
        relations: list[TableSchema | ViewDefinition] = [*self.tables.values(), *self.views.values()]
        return {_get_relation_id(relation): relation for relation in relations}

    def has_relation_id(self, relation_id: str) -> bool:
        return relation_id in self._relations_by_id

    def get_relation(self, name: str) -> TableSchema | ViewDefinition:
        if (relation := self.tables.get(name) or self.views.get(name)) is None:
            raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'table "{name}" does not exist')
        return relation

    def get_bound_relation(self, binding: RelationBinding) -> TableSchema | ViewDefinition:
        if (relation := self._relations_by_id.get(binding.relation_id)) is None:
            raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'a view reads "{binding.name}", which no longer exists')
        return relation

    def list_inputs(self, names: Iterable[str]) -> list[TableSchema | ViewDefinition]:
        """Return the relations of `names`, and those that they read, directly or not."""
        inputs = {name: self.get_relation(name) for name in names}
        pending = list(inputs.values())
        while pending:
            for binding in getattr(pending.pop(), "bindings", ()):
                if (relation := self._relations_by_id.get(binding.relation_id)) and relation.name not in inputs:
                    pending.append(inputs.setdefault(relation.name, relation))
        return list(inputs.values())

    def list_dependent_views(self, name: str) -> list[ViewDefinition]:
        """Return the views that read the relation `name`, directly or not."""
        relation_ids, dependents = {_get_relation_id(self.get_relation(name))}, dict[str, ViewDefinition]()
        while relation_ids:
            views = [view for view in self.views.values() if view.name not in dependents]
            views = [view for view in views if any(binding.relation_id in relation_ids for binding in view.bindings)]
            dependents |= {view.name: view for view in views}
            relation_ids = {view.view_id for view in views}
        return list(dependents.values())

    def inline_views(self, select: Select) -> Select:
        """Return `select` in terms of tables only."""
        table_names, query_count, text_lengths = dict[str, None](), 0, list[int]()

        def count_query() -> None:
            nonlocal query_count
            query_count += 1
            check_limit("the number of subqueries, with those of views", query_count, MAX_QUERY_COUNT)

        def replace_table(source: FromItem, relation: TableSchema | ViewDefinition) -> FromItem:
            if isinstance(relation, TableSchema):
                table_names[relation.name] = None
                return replace(source, table_name=relation.name)
            bindings = {binding.name: binding for binding in relation.bindings}
            text_lengths.append(len(relation.sql))

            def replace_bound_table(inner: FromItem) -> FromItem:
                bound = self.get_bound_relation(binding := bindings[inner.table_name or ""])
                return replace_table(_restore_columns(inner, binding, bound), bound)

            query = _replace_tables(_parse_query(relation.sql), replace_bound_table, count_query)
            names = source.column_names + tuple(column.name for column in relation.columns)[len(source.column_names) :]
            names = names if source.column_indices is None else names[: len(source.column_indices)]
            return replace(source, table_name=None, queries=(query,), column_names=names)

        query = _replace_tables(
            select.query, lambda source: replace_table(source, self.get_relation(source.table_name or "")), count_query
        )
        query = replace(query, table_names=tuple(table_names))
        return Select(next(iter(table_names), None), query, target=select.target, view_text_length=sum(text_lengths))

    def plan_view(self, view: ViewDefinition) -> SelectPlan:
        """Return the plan that `view` would have among these relations, or raise its error."""
        query = replace(select_all_columns(FromItem(view.name, table_name=view.name)), limit=Literal(0))
        select = Relations(self.tables, {**self.views, view.name: view}).inline_views(Select(view.name, query))
        schemas, refusals = [self.tables[name] for name in select.query.table_names], []
        for index in range(len(schemas) or 1):  # Any of them may be the main table.
            main, others = schemas[index] if schemas else None, schemas[:index] + schemas[index + 1 :]
            try:
                return plan_select(select, main, 0, "UTC", others, is_exact=True)
            except DraftmarkError as error:
                refusals.append(error)
        raise refusals[0]

    def define_view(self, statement: CreateView, view_id: str, owner_id: bytes) -> ViewDefinition:
        names = _parse_query(statement.sql).table_names
        if any(relation.name == statement.view_name for relation in self.list_inputs(names)):
            raise build_invalid_error(f'view "{statement.view_name}" cannot read itself')
        bindings = tuple(_bind_relation(self.get_relation(name)) for name in names)
        aliases = tuple(Column(name, ColumnType.TEXT) for name in statement.column_names)
        view = ViewDefinition(statement.view_name, view_id, statement.sql, aliases, bindings, owner_id)
        return replace(view, columns=describe_view_outputs(self.plan_view(view)))


def _bind_relation(relation: TableSchema | ViewDefinition) -> RelationBinding:
    names = tuple("" if column.is_dropped else column.public_name for column in relation.columns)
    return RelationBinding(relation.name, _get_relation_id(relation), names)


def _restore_columns(source: FromItem, binding: RelationBinding, relation: TableSchema | ViewDefinition) -> FromItem:
    """Give `source` the columns that `binding` recorded, under those names, except any that were dropped since."""
    indices = [index for index, name in enumerate(binding.column_names) if name]
    names = dict(zip(indices, filter(None, binding.column_names), strict=True))
    if len(source.column_names) > len(names):
        raise build_invalid_error(f'"{source.alias}" has fewer columns than the {len(source.column_names)} specified')
    names |= dict(zip(indices, source.column_names, strict=False))
    visible_indices = [index for index, column in enumerate(relation.columns) if not column.is_dropped]
    kept = {position: names[index] for position, index in enumerate(visible_indices) if index in names}
    return replace(source, column_indices=tuple(kept), column_names=tuple(kept.values()))
