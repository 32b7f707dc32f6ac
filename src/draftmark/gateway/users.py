"""Users, their roles and their credentials. Only SCRAM-SHA-256 verifiers are stored, never passwords."""

import hmac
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

    def to_user(self) -> User:
        return User(self.name, self.role, self.answer_columns)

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


def require_role(user: User | UserRecord, role: Role) -> None:
    if _ROLES.index(user.role) < _ROLES.index(role):
        message = f'permission denied: this needs the role {role}, and user "{user.name}" has the role {user.role}'
        raise DraftmarkError(ErrorCode.FORBIDDEN, message)
