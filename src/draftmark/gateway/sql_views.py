"""The catalog changes of SQL views, and who may read and change them."""

import uuid
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

import xxhash
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.base import MAX_TRANSACTION_KEY_COUNT
from draftmark.coordinator.records import encode_record
from draftmark.coordinator.table_records import SQL_VIEWS_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import User
from draftmark.gateway.users import require_privilege
from draftmark.sql.expressions import build_invalid_error
from draftmark.sql.parsing.statements import CreateView, DropColumn, DropView, RenameTable, Select
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.query_log_table import QUERY_LOG_TABLE
from draftmark.sql.views import Relations, ViewDefinition

MAX_VIEW_COUNT = 1000

_Writes = dict[str, bytes | None]


class ResolvedSelect(NamedTuple):
    select: Select  # Without views.
    schemas: list[TableSchema]
    view_digest: str  # Of the definitions of the views that it read, or "" if there were none.


def resolve_select(relations: Relations, select: Select, user: User) -> ResolvedSelect:
    names, view_digest = select.query.table_names, ""
    if user.role == "restricted":
        require_readable(relations, names, user)
    if not all(map(relations.tables.__contains__, names)):
        view_digest = xxhash.xxh3_128_hexdigest(encode_record(relations.list_inputs(names)))
        select = relations.inline_views(select)
    return ResolvedSelect(select, [relations.tables[name] for name in select.query.table_names], view_digest)


def measure_view_texts(relations: Relations, names: Collection[str]) -> int:
    """Return the length of the texts of the views that `names` read."""
    if not any(map(relations.views.__contains__, names)):
        return 0
    inputs = relations.list_inputs(name for name in names if name in relations)
    return sum(len(each.sql) for each in inputs if isinstance(each, ViewDefinition))


def require_readable(relations: Relations, names: Iterable[str], user: User) -> None:
    """A view needs the grants of its tables. The refusal names none of them."""
    for name in names:
        inputs = relations.list_inputs([name]) if name in relations else []
        for table_id in [each.table_id for each in inputs if isinstance(each, TableSchema)] if inputs else [""]:
            if table_id != QUERY_LOG_TABLE.table_id:  # Every user may read its own entries.
                require_privilege(user, "SELECT", name, table_id)


def list_readable_views(relations: Relations, user: User) -> list[ViewDefinition]:
    def is_readable(view: ViewDefinition) -> bool:
        try:
            require_readable(relations, [view.name], user)
        except DraftmarkError:
            return False
        return True

    return list(filter(is_readable, relations.views.values()))


def check_name_is_free(relations: Relations, name: str) -> None:
    relations.refuse_query_log(name)
    if name in relations:
        kind = "table" if name in relations.tables else "view"
        raise DraftmarkError(ErrorCode.ALREADY_EXISTS, f'{kind} "{name}" already exists')


def encode_view(view: ViewDefinition) -> _Writes:
    return {SQL_VIEWS_PREFIX + view.name: encode_record(view)}


def _get_own_view(relations: Relations, name: str, user: User) -> ViewDefinition:
    if name in relations.tables:
        raise build_invalid_error(f'"{name}" is a table, not a view')
    if (view := relations.views.get(name)) is None:
        raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'view "{name}" does not exist')
    if user.role != "admin" and view.owner_id != user.user_id:
        message = f'permission denied: only an admin or its creator can change view "{name}"'
        raise DraftmarkError(ErrorCode.FORBIDDEN, message)
    return view


def plan_dependent_drops(relations: Relations, name: str, is_cascading: bool) -> _Writes:
    """As in PostgreSQL, CASCADE also drops the views of other users."""
    views = relations.list_dependent_views(name)
    if views and not is_cascading:
        raise build_invalid_error(f'cannot drop "{name}", because view "{views[0].name}" reads it; add CASCADE')
    return {SQL_VIEWS_PREFIX + view.name: None for view in views}


def select_leading_drops(relations: Relations, writes: Mapping[str, bytes | None]) -> _Writes:
    """If `writes` exceed one transaction, return as many of their drops of views as fit. No other view reads those."""
    if len(writes) < MAX_TRANSACTION_KEY_COUNT:
        return {}
    names = [name for name in relations.views if writes.get(SQL_VIEWS_PREFIX + name, b"") is None]
    names.sort(key=lambda name: len(relations.list_inputs([name])), reverse=True)
    # The last transaction drops the statement's own relation, so that it finds that relation.
    return {SQL_VIEWS_PREFIX + name: None for name in names[:-1][: MAX_TRANSACTION_KEY_COUNT - 1]}


def plan_column_drop(relations: Relations, altered: TableSchema, statement: DropColumn) -> _Writes:
    """Drop the views that read the column, or refuse without CASCADE. `altered` is its table without it.

    The view's text may remain valid with another meaning, as when GROUP BY then finds an alias of the same name.
    """
    changed, writes = Relations({**relations.tables, altered.name: altered}, relations.views), _Writes()
    views = relations.list_dependent_views(altered.name)
    for view in sorted(views, key=lambda view: len(relations.list_inputs([view.name]))):  # Each after its inputs.
        if SQL_VIEWS_PREFIX + view.name in writes:
            continue
        try:
            is_unchanged = changed.plan_view(view).stage == relations.plan_view(view).stage
        except DraftmarkError:
            is_unchanged = False
        if is_unchanged:
            continue
        if not statement.is_cascading:
            message = f'cannot drop column "{statement.column_name}", because view "{view.name}" reads it'
            raise build_invalid_error(f"{message}; add CASCADE")
        writes |= {SQL_VIEWS_PREFIX + view.name: None, **plan_dependent_drops(relations, view.name, True)}
    return writes


def _plan_creation(relations: Relations, statement: CreateView, user: User) -> _Writes:
    name = statement.view_name
    if not (statement.may_replace and name in relations.views):
        check_name_is_free(relations, name)
        check_limit("the number of views", len(relations.views) + 1, MAX_VIEW_COUNT)
        return encode_view(relations.define_view(statement, uuid.uuid4().hex[:16], user.user_id))
    old = _get_own_view(relations, name, user)
    view = relations.define_view(statement, old.view_id, old.owner_id)
    for index, column in enumerate(old.columns):
        if view.columns[index : index + 1] != (column,):
            message = f'column {index + 1} of view "{name}" must remain "{column.name}" {column.type_name}'
            raise build_invalid_error(f"{message}; to change it, drop the view first")
    return encode_view(view)


def plan_view_writes(relations: Relations, statement: CreateView | DropView | RenameTable, user: User) -> _Writes:
    if isinstance(statement, CreateView):
        return _plan_creation(relations, statement, user)
    if isinstance(statement, RenameTable):
        view = _get_own_view(relations, statement.table_name, user)
        check_name_is_free(relations, statement.new_name)
        return {SQL_VIEWS_PREFIX + view.name: None, **encode_view(replace(view, name=statement.new_name))}
    if statement.if_exists and statement.view_name not in relations:
        return {}
    name = _get_own_view(relations, statement.view_name, user).name
    return {SQL_VIEWS_PREFIX + name: None, **plan_dependent_drops(relations, name, statement.is_cascading)}
