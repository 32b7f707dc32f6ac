"""Statements that change the catalog."""

import time
import uuid
from collections.abc import Mapping

from msgspec.structs import replace

from draftmark.catalog.access import Role
from draftmark.coordinator.records import encode_record, get_table_key
from draftmark.coordinator.table_records import plan_table_drop
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import User, UserSettings
from draftmark.gateway.catalog import USERS_PREFIX, Catalog
from draftmark.gateway.request_settings import check_setting_name, normalize_setting
from draftmark.gateway.roles import create_role_record, plan_membership_writes
from draftmark.gateway.sql_views import (
    check_name_is_free,
    plan_column_drop,
    plan_dependent_drops,
    plan_view_writes,
    select_leading_drops,
)
from draftmark.gateway.users import (
    ADMIN_USER_NAME,
    UserRecord,
    create_credentials,
    derive_owner_id,
    require_creator,
    require_owner,
)
from draftmark.sql.expressions import build_invalid_error
from draftmark.sql.parsing.statements import (
    AddColumn,
    AlterTable,
    AlterUser,
    CatalogStatement,
    ChangeGrants,
    ChangeMemberships,
    CreateTable,
    CreateUser,
    CreateView,
    DropColumn,
    DropTable,
    DropUser,
    DropView,
    GrantStatement,
    RenameColumn,
    RenameTable,
    SetTableOptions,
)
from draftmark.sql.parsing.table_definitions import alter_table, copy_definition

MAX_TABLE_COUNT = 1000
MAX_USER_COUNT = 10_000

_ANONYMOUS_USER = User("", "restricted", user_id=b"anonymous")

# The command tag of each statement, and the role that it needs.
_COMMANDS: dict[type, tuple[str, Role]] = {
    CreateTable: ("CREATE TABLE", "writer"),
    AddColumn: ("ALTER TABLE", "writer"),
    RenameColumn: ("ALTER TABLE", "writer"),
    RenameTable: ("ALTER TABLE", "writer"),
    SetTableOptions: ("ALTER TABLE", "writer"),
    DropColumn: ("ALTER TABLE", "admin"),
    DropTable: ("DROP TABLE", "writer"),
    CreateView: ("CREATE VIEW", "writer"),
    DropView: ("DROP VIEW", "writer"),
    CreateUser: ("CREATE ROLE", "admin"),
    AlterUser: ("ALTER ROLE", "admin"),
    DropUser: ("DROP ROLE", "admin"),
}


def describe_command(statement: CatalogStatement) -> tuple[str, Role]:
    """Return the command tag and the required role. Only an admin may discard data, but for a writer's own tables."""
    if isinstance(statement, ChangeMemberships):
        return f"{statement.command} ROLE", "admin"
    if isinstance(statement, ChangeGrants):
        return statement.command, "admin"
    if isinstance(statement, RenameTable) and statement.requires_view:
        return "ALTER VIEW", "writer"
    command, role = _COMMANDS[type(statement)]
    return command, "admin" if isinstance(statement, SetTableOptions) and "retention" in statement.options else role


async def change_catalog(
    catalog: Catalog, statement: CatalogStatement, timeout_s: float, user: User = _ANONYMOUS_USER
) -> None:
    """Return once `statement` is in effect on every gateway, or raise once the reason for its refusal is.

    The caller has checked the role of `user`. Here it only decides the ownership of tables and views.
    """
    try:
        await _commit_statement(catalog, statement, user, time.monotonic() + timeout_s)
    except DraftmarkError as error:
        if not error.retryable:
            await catalog.wait_for_old_leases()
        raise
    await catalog.wait_for_old_leases()


async def _commit_statement(catalog: Catalog, statement: CatalogStatement, user: User, deadline: float) -> None:
    """Grants and dependent views that exceed one transaction are committed in several, after all were validated."""
    is_pending = True

    def plan_writes() -> Mapping[str, bytes | None]:
        nonlocal is_pending
        writes = _plan_writes(catalog, statement, user)
        is_pending = bool(drops := select_leading_drops(catalog.relations, writes))
        return drops or writes

    try:
        invalidates_copies = (
            statement.may_replace if type(statement) is CreateView else type(statement) is not CreateTable
        )
        plans_views = isinstance(statement, CreateView | DropColumn)
        while is_pending:
            timeout_s = deadline - time.monotonic()
            await catalog.commit_change(plan_writes, timeout_s, invalidates_copies, is_slow=plans_views)
    except DraftmarkError as error:
        names = statement.user_names if isinstance(statement, GrantStatement) else ()
        if error.code is not ErrorCode.LIMIT_EXCEEDED or len(names) < 2:
            raise
        for half in (names[::2], names[1::2]):
            await _commit_statement(catalog, replace(statement, user_names=half), user, deadline)


def _plan_writes(catalog: Catalog, statement: CatalogStatement, user: User) -> Mapping[str, bytes | None]:
    if isinstance(statement, CreateView | DropView) or (
        isinstance(statement, RenameTable)
        and (statement.requires_view or statement.table_name in catalog.relations.views)
    ):
        return plan_view_writes(catalog.relations, statement, user)
    if isinstance(statement, CreateTable | DropTable | AlterTable):
        return _plan_table_writes(catalog, statement, user)
    if isinstance(statement, ChangeGrants):
        return _plan_grant_writes(catalog, statement)
    if isinstance(statement, ChangeMemberships):
        return plan_membership_writes(catalog.users, statement)
    return _plan_user_writes(catalog, statement)


def check_table_limit(catalog: Catalog, new_count: int) -> None:
    if new_count and len(catalog.tables) + new_count > MAX_TABLE_COUNT:
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"a cluster holds at most {MAX_TABLE_COUNT} tables")


def check_user_limit(catalog: Catalog, new_count: int) -> None:
    if new_count and len(catalog.users) + new_count > MAX_USER_COUNT:
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"a cluster holds at most {MAX_USER_COUNT} users")


def _plan_table_writes(
    catalog: Catalog, statement: CreateTable | DropTable | AlterTable, user: User
) -> dict[str, bytes | None]:
    name = statement.schema.name if isinstance(statement, CreateTable) else statement.table_name
    key, existing = get_table_key(name), catalog.tables.get(name)
    catalog.relations.refuse_query_log(name)
    if isinstance(statement, CreateTable):
        if statement.if_not_exists and name in catalog.relations:
            return {}
        check_name_is_free(catalog.relations, name)
        check_table_limit(catalog, 1)
        schema = statement.schema
        if statement.template_name is not None:
            if statement.template_name not in catalog.tables:
                raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'table "{statement.template_name}" does not exist')
            schema = copy_definition(catalog.tables[statement.template_name], name)
        schema = replace(schema, table_id=uuid.uuid4().hex[:16], has_complete_keys=True, owner_id=derive_owner_id(user))
        return {key: encode_record(schema)}
    if name in catalog.relations.views:
        raise build_invalid_error(f'"{name}" is a view, not a table')
    if isinstance(statement, DropTable) and existing:
        require_creator(user, existing)
        return plan_table_drop(existing) | plan_dependent_drops(catalog.relations, name, statement.is_cascading)
    if isinstance(statement, DropTable) and statement.if_exists:
        return {}
    if existing is None:
        raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'table "{name}" does not exist')
    assert not isinstance(statement, DropTable)
    require_owner(user, existing)
    if isinstance(statement, RenameTable):
        check_name_is_free(catalog.relations, statement.new_name)
    altered = alter_table(existing, statement)
    writes = plan_column_drop(catalog.relations, altered, statement) if isinstance(statement, DropColumn) else {}
    return {**writes, key: None, get_table_key(altered.name): encode_record(altered)}


def _plan_user_writes(catalog: Catalog, statement: CreateUser | AlterUser | DropUser) -> dict[str, bytes | None]:
    name = statement.user_name
    key, user = USERS_PREFIX + name, catalog.users.get(name)
    if name == ADMIN_USER_NAME:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f'user "{name}" is the cluster token, and cannot be changed')
    if isinstance(statement, CreateUser):
        if user:
            kind = "role" if user.is_group else "user"
            raise DraftmarkError(ErrorCode.ALREADY_EXISTS, f'{kind} "{name}" already exists')
        if ":" in name:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, "a user name cannot contain a colon")
        check_user_limit(catalog, 1)
        if statement.password is None:
            return {key: encode_record(create_role_record(name, statement.role))}
        return {key: encode_record(UserRecord(name, statement.role, create_credentials(statement.password)))}
    if isinstance(statement, DropUser) and (user or statement.if_exists):
        return {key: None}
    if user is None:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f'user "{name}" does not exist')
    assert isinstance(statement, AlterUser)
    if statement.password is not None and user.is_group:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f'role "{name}" cannot sign in, so it takes no password')
    if statement.password is not None and not user.verify_password(statement.password):  # A new salt ends sessions.
        user = replace(user, credentials=create_credentials(statement.password))
    if statement.setting is not None:
        user = replace(user, settings=_change_settings(user.settings, *statement.setting))
    if statement.role not in (None, user.role):
        user = replace(user, role=statement.role, grants=frozenset())
    return {key: encode_record(user)}


def _change_settings(settings: UserSettings, name: str | None, value: str | None) -> UserSettings:
    if name is None:
        return ()
    check_setting_name(name)
    kept = [setting for setting in settings if setting[0] != name]
    return tuple(kept if value is None else sorted([*kept, (name, normalize_setting(name, value))]))


def _plan_grant_writes(catalog: Catalog, statement: ChangeGrants) -> dict[str, bytes]:
    for name in statement.table_names:
        catalog.relations.refuse_query_log(name)
        if name in catalog.relations.views:
            raise build_invalid_error(f'"{name}" is a view; its readers need the grants of the tables that it reads')
        if name not in catalog.tables:
            raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'table "{name}" does not exist')
    changed = {(catalog.tables[name].table_id, each) for name in statement.table_names for each in statement.privileges}
    table_ids = {schema.table_id for schema in catalog.tables.values()}
    writes = {}
    for name in statement.user_names:
        if (user := catalog.users.get(name)) is None:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f'user "{name}" does not exist')
        if user.role != "restricted":
            message = f'{statement.command} applies to the role restricted, and user "{name}" has the role {user.role}'
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
        grants = user.grants | changed if statement.command == "GRANT" else user.grants - changed
        grants = frozenset(grant for grant in grants if grant[0] in table_ids)
        writes[USERS_PREFIX + name] = encode_record(replace(user, grants=grants))
    return writes
