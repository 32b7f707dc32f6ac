"""Parsed statements."""

from dataclasses import dataclass
from typing import Literal

import msgspec

from draftmark.catalog.access import Privilege, Role
from draftmark.catalog.schema import Column, TableSchema
from draftmark.sql.parsing.syntax import Query

MAX_TEMPLATE_COUNT = 4096


@dataclass(frozen=True, eq=False, slots=True)
class QueryTemplate:
    """What the statements that differ only in a simple WHERE clause have in common. Its identity is a cache key."""

    query: Query  # Without that clause; any other kind of WHERE clause is part of the template.


class InsertTarget(msgspec.Struct, frozen=True):
    columns: tuple[Column, ...]  # With their public names.
    is_listed: bool  # Otherwise the query may fill only the first ones.


class Select(msgspec.Struct, frozen=True, gc=False):
    """A query. `table_name` is the one table that it reads, or None if it has no FROM clause."""

    table_name: str | None
    query: Query
    template: QueryTemplate | None = None
    target: InsertTarget | None = None  # The columns to which the outputs are converted.
    view_text_length: int = 0  # Of the views that were inlined into it.


class Explain(msgspec.Struct, frozen=True):
    select: Select


class CreateTable(msgspec.Struct, frozen=True):
    schema: TableSchema
    if_not_exists: bool = False
    template_name: str | None = None  # With LIKE, `schema` has only the name.


class CreateTableAs(msgspec.Struct, frozen=True):
    table_name: str
    select: Select
    options: dict[str, str]
    if_not_exists: bool = False
    has_data: bool = True


class Insert(msgspec.Struct, frozen=True):
    table_name: str
    column_names: tuple[str, ...]
    select: Select
    is_values: bool


class CreateView(msgspec.Struct, frozen=True):
    view_name: str
    sql: str  # Of its query.
    column_names: tuple[str, ...]
    may_replace: bool = False


class DropView(msgspec.Struct, frozen=True):
    view_name: str
    if_exists: bool = False
    is_cascading: bool = False


class DropTable(msgspec.Struct, frozen=True):
    table_name: str
    if_exists: bool = False
    is_cascading: bool = False  # Whether the views that read it are dropped too.


class AddColumn(msgspec.Struct, frozen=True):
    table_name: str
    column: Column
    if_not_exists: bool = False


class DropColumn(msgspec.Struct, frozen=True):
    table_name: str
    column_name: str
    if_exists: bool = False
    is_cascading: bool = False  # Whether the generated columns and views that read it are dropped too.


class RenameColumn(msgspec.Struct, frozen=True):
    table_name: str
    column_name: str
    new_name: str


class RenameTable(msgspec.Struct, frozen=True):
    """Also renames a view."""

    table_name: str
    new_name: str
    requires_view: bool = False


class SetTableOptions(msgspec.Struct, frozen=True):
    table_name: str
    options: dict[str, str | None]  # None restores the default.


class DeleteRows(msgspec.Struct, frozen=True):
    table_name: str
    count_query: Select  # SELECT COUNT(*) with the statement's table and WHERE clause.


class TruncateTable(msgspec.Struct, frozen=True):
    table_name: str


class ReplaceTable(msgspec.Struct, frozen=True):
    table_name: str
    source_name: str


class OptimizeTable(msgspec.Struct, frozen=True):
    table_name: str


class CreateUser(msgspec.Struct, frozen=True):
    user_name: str
    password: str | None  # None for CREATE ROLE.
    role: Role = "reader"


class AlterUser(msgspec.Struct, frozen=True):
    """Changes the fields that are not None."""

    user_name: str
    password: str | None = None
    role: Role | None = None
    setting: tuple[str | None, str | None] | None = None  # (name, value). RESET has no value, and RESET ALL no name.


class DropUser(msgspec.Struct, frozen=True):
    user_name: str
    if_exists: bool = False


class ChangeGrants(msgspec.Struct, frozen=True):
    command: Literal["GRANT", "REVOKE"]
    privileges: tuple[Privilege, ...]
    table_names: tuple[str, ...]
    user_names: tuple[str, ...]


class ChangeMemberships(msgspec.Struct, frozen=True):
    command: Literal["GRANT", "REVOKE"]
    role_names: tuple[str, ...]
    user_names: tuple[str, ...]


class Show(msgspec.Struct, frozen=True):
    subject: Literal["users", "roles", "queries"]


AlterTable = AddColumn | DropColumn | RenameColumn | RenameTable | SetTableOptions
UserStatement = CreateUser | AlterUser | DropUser
GrantStatement = ChangeGrants | ChangeMemberships
CatalogStatement = CreateTable | DropTable | AlterTable | CreateView | DropView | UserStatement | GrantStatement
RowStatement = Insert | CreateTableAs | DeleteRows | TruncateTable | ReplaceTable
Statement = Select | Explain | Show | CatalogStatement | RowStatement | OptimizeTable


def list_read_names(statement: Statement | None) -> tuple[str, ...]:
    """Return the tables and views whose rows `statement` reads or deletes."""
    if isinstance(statement, TruncateTable | DropTable | OptimizeTable):
        return (statement.table_name,)
    if isinstance(statement, ReplaceTable):
        return statement.table_name, statement.source_name
    if isinstance(statement, Insert | CreateTableAs):
        return statement.select.query.table_names
    select = statement.count_query if isinstance(statement, DeleteRows) else statement
    return select.query.table_names if isinstance(select, Select) else ()


def is_irreversible(statement: Statement) -> bool:
    """Return whether `statement` discards something that no later statement can bring back."""
    if isinstance(statement, SetTableOptions):
        return statement.options.get("retention") is not None
    return isinstance(statement, DeleteRows | TruncateTable | ReplaceTable | DropTable | DropColumn | DropUser)
