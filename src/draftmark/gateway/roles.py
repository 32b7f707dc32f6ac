"""Roles from CREATE ROLE: records in the namespace of users that cannot sign in, and whose members have their rights.

A member stores the `user_id` of each role. DROP ROLE therefore changes one record, and a new role with an old name has
no members.
"""

import secrets
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.access import ROLES, Grants, Role
from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.records import USERS_PREFIX, encode_record
from draftmark.gateway.api import User, UserSettings
from draftmark.gateway.request_settings import QUOTA_NAMES, Quota
from draftmark.gateway.users import ADMIN_USER_NAME, UserRecord, create_decoy_credentials, format_grants
from draftmark.sql.expressions import build_invalid_error
from draftmark.sql.parsing.statements import ChangeMemberships
from draftmark.sql.parsing.tokens import check_limit

MAX_MEMBERSHIP_COUNT = 256  # The roles that are granted directly to one user or role.
ROLES_SCHEMA = pa.schema(dict.fromkeys(("role_name", "role", "grants", "settings", "members"), pa.string()))

_MAX_CACHED_RIGHTS_COUNT = 20_000


class Rights(NamedTuple):
    role: Role
    grants: Grants
    settings: UserSettings


class RoleGraph:
    """The memberships in one version of the catalog."""

    def __init__(self, records: Mapping[str, UserRecord]) -> None:
        self.records = records
        self._roles = {record.user_id: record for record in records.values() if record.is_group}
        self.token_users: dict[str, User] = {}  # By name, those that presented a token, with their current rights.
        self._rights: dict[tuple[str, frozenset[str]], Rights] = {}
        self._quotas: dict[tuple[str, frozenset[str] | None], tuple[Quota, ...]] = {}

    def find_role(self, name: str) -> UserRecord | None:
        record = self.records.get(name)
        return record if record and record.is_group else None

    def list_direct_roles(self, record: UserRecord) -> list[UserRecord]:
        return [self._roles[role_id] for role_id in record.role_ids if role_id in self._roles]

    def expand_roles(self, roles: Iterable[UserRecord]) -> list[UserRecord]:
        """Return `roles` and all those of which they are direct or indirect members, sorted by name."""
        found: dict[str, UserRecord] = {}
        pending = list(roles)
        while pending:
            if (role := pending.pop()).name not in found:
                found[role.name] = role
                pending += self.list_direct_roles(role)
        return [found[name] for name in sorted(found)]

    def list_roles(self, user: User) -> list[UserRecord]:
        if user.mapped_roles is None:
            return self.expand_roles(self.list_direct_roles(self.records[user.name]))
        return self.expand_roles(filter(None, map(self.find_role, user.mapped_roles)))

    def _list_records(self, user: User) -> list[UserRecord]:
        return ([self.records[user.name]] if user.mapped_roles is None else []) + self.list_roles(user)

    def list_quotas(self, user: User) -> tuple[Quota, ...]:
        """Return those of `user` and of its roles. All users have them in one order, in which slots are acquired."""
        if (quotas := self._quotas.get(key := (user.name, user.mapped_roles))) is None:
            quotas = tuple(
                Quota(record.user_id, record.name, name, float(value))
                for record in self._list_records(user)
                for name, value in record.settings
                if name in QUOTA_NAMES
            )
            if len(self._quotas) < _MAX_CACHED_RIGHTS_COUNT:
                self._quotas[key] = quotas
        return quotas

    def get_rights(self, user: User) -> Rights:
        """Return the highest role, all grants, and for each setting the user's own value or its first role's."""
        key = (user.name, frozenset()) if user.mapped_roles is None else ("", user.mapped_roles)
        if (rights := self._rights.get(key)) is None:
            records = self._list_records(user)
            names = {"restricted", *(record.role for record in records), *(user.mapped_roles or ())}
            settings = dict(setting for record in reversed(records) for setting in record.settings)
            for quota in sorted(self.list_quotas(user), key=lambda quota: -quota.limit):  # The lowest is shown.
                settings[quota.setting] = f"{quota.limit:.15g}"
            grants = [record.grants for record in records]
            rights = Rights(
                next(role for role in reversed(ROLES) if role in names),
                grants[0] if len(grants) == 1 else frozenset().union(*grants),  # The same object compares at once.
                tuple(sorted(settings.items())),
            )
            if len(self._rights) < _MAX_CACHED_RIGHTS_COUNT:
                self._rights[key] = rights
        return rights


def create_role_record(name: str, role: Role) -> UserRecord:
    if name in ROLES:
        raise build_invalid_error(f'"{name}" is a built-in role; choose another name')
    return UserRecord(name, role, create_decoy_credentials(name, secrets.token_bytes(32)), is_group=True)


def plan_membership_writes(records: Mapping[str, UserRecord], statement: ChangeMemberships) -> dict[str, bytes]:
    graph, roles = RoleGraph(records), []
    for name in statement.role_names:
        if (role := graph.find_role(name)) is None:
            hint = f"; for a built-in role, use ALTER USER ... ROLE {name}" if name in ROLES else ""
            cause = "is a user" if name in records else "does not exist"
            raise build_invalid_error(f'role "{name}" {cause}{hint}')
        roles.append(role)
    changed_ids, inherited_names = {role.user_id for role in roles}, {role.name for role in graph.expand_roles(roles)}
    writes = {}
    for name in statement.user_names:
        if name == ADMIN_USER_NAME:
            raise build_invalid_error(f'user "{name}" is the cluster token, and cannot be changed')
        if (member := records.get(name)) is None:
            raise build_invalid_error(f'user "{name}" does not exist')
        if statement.command == "GRANT" and name in inherited_names:
            raise build_invalid_error(f'role "{name}" would be a member of itself')
        role_ids = frozenset(role.user_id for role in graph.list_direct_roles(member))
        role_ids = role_ids | changed_ids if statement.command == "GRANT" else role_ids - changed_ids
        check_limit(f'the number of roles of "{name}"', len(role_ids), MAX_MEMBERSHIP_COUNT)
        writes[USERS_PREFIX + name] = encode_record(replace(member, role_ids=role_ids))
    return writes


def describe_roles(graph: RoleGraph, user: User, tables: Iterable[TableSchema]) -> pa.Table:
    """Return the result of SHOW ROLES. Only an admin sees all roles, and their members."""
    table_names, members = {schema.table_id: schema.name for schema in tables}, defaultdict(list)
    records = list(graph.records.values()) if user.role == "admin" else []
    for record in records:
        for role_id in record.role_ids:
            members[role_id].append(record.name)
    rows = [
        {
            "role_name": role.name,
            "role": role.role,
            "grants": format_grants(role.grants, table_names),
            "settings": ", ".join(f"{name} = {value}" for name, value in role.settings),
            "members": ", ".join(sorted(members[role.user_id])) if records else None,
        }
        for role in records or graph.list_roles(user)
        if role.is_group
    ]
    return pa.Table.from_pylist(rows, ROLES_SCHEMA).sort_by("role_name")
