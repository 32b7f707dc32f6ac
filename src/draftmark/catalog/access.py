"""The roles of users, and the privileges on tables."""

from typing import Literal, get_args

Role = Literal["restricted", "reader", "writer", "admin"]  # Apart from grants, each has the rights of those before it.
Privilege = Literal["SELECT", "INSERT"]
Grants = frozenset[tuple[str, Privilege]]  # By table id, which survives RENAME and is never reused.

ROLES: tuple[Role, ...] = get_args(Role)
PRIVILEGES: tuple[Privilege, ...] = get_args(Privilege)
