"""Users, their roles and their credentials. Only SCRAM-SHA-256 verifiers are stored, never passwords."""

import hmac
from dataclasses import replace
from typing import get_args

import msgspec
from scramp import ScramException, ScramMechanism

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import Role, ScramCredentials, User

ADMIN_USER_NAME = "draftmark"
SCRAM_ITERATION_COUNT = 4096

_ROLES = get_args(Role)
_MECHANISM = ScramMechanism("SCRAM-SHA-256")


class UserRecord(msgspec.Struct, frozen=True):
    name: str
    role: Role
    credentials: ScramCredentials
    answer_columns: bool = True
    user_id: bytes = b""  # The random salt of the user's first password. The cluster token's user has none.

    def __post_init__(self) -> None:
        if not self.user_id and self.name != ADMIN_USER_NAME:
            msgspec.structs.force_setattr(self, "user_id", self.credentials[0])

    def to_user(self) -> User:
        return User(self.name, self.role, self.answer_columns, self.user_id, self.credentials[0])

    def verify_password(self, password: str) -> bool:
        """Compare `password` with the verifier. This takes about a millisecond, so callers cache successes."""
        salt, stored_key, _, iteration_count = self.credentials
        try:
            return hmac.compare_digest(_MECHANISM.make_auth_info(password, iteration_count, salt)[1], stored_key)
        except (ScramException, UnicodeError):
            return False


def create_credentials(password: str) -> ScramCredentials:
    try:
        return _MECHANISM.make_auth_info(password, SCRAM_ITERATION_COUNT)
    except (ScramException, UnicodeError):
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "the password has a character that SCRAM prohibits") from None


def update_user(user: User, record: UserRecord | None) -> User:
    """Return `user` with its current role. `record` is the one that now has its name.

    As in PostgreSQL, a session survives a change of password. From then on, it can lose rights but gains none.
    """
    if record is None or record.user_id != user.user_id:
        raise DraftmarkError(ErrorCode.UNAUTHENTICATED, f'user "{user.name}" of this session no longer exists')
    has_current_password = record.credentials[0] == user.password_salt
    role = record.role if has_current_password else min(record.role, user.role, key=_ROLES.index)
    return user if role == user.role else replace(user, role=role)


def require_role(user: User | UserRecord, role: Role) -> None:
    if _ROLES.index(user.role) < _ROLES.index(role):
        message = f'permission denied: this needs the role {role}, and user "{user.name}" has the role {user.role}'
        raise DraftmarkError(ErrorCode.FORBIDDEN, message)
