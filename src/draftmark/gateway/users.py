"""Users, their roles and their credentials. Only SCRAM-SHA-256 verifiers are stored, never passwords."""

import hashlib
import hmac
import secrets
import unicodedata
from collections.abc import Iterable, Mapping

import msgspec
import pyarrow as pa
from scramp import ScramException, ScramMechanism

from draftmark.catalog.access import PRIVILEGES, ROLES, Grants, Privilege, Role
from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import ScramCredentials, User, UserSettings

ADMIN_USER_NAME = "draftmark"
SCRAM_ITERATION_COUNT = 4096
MAX_PASSWORD_LENGTH = 1024
USERS_SCHEMA = pa.schema(dict.fromkeys(("user_name", "role", "grants"), pa.string()))

_MECHANISM = ScramMechanism("SCRAM-SHA-256")


class SessionExpiredError(DraftmarkError):
    """The session's password was replaced, or must be checked again. The session ends, so that a pool reconnects."""


class UserRecord(msgspec.Struct, frozen=True):
    name: str
    role: Role
    credentials: ScramCredentials
    answer_columns: bool = True  # Versions up to 0.4.0 stored this one setting here.
    user_id: bytes = b""  # The random salt of the user's first password. The cluster token's user has none.
    grants: Grants = frozenset()  # Empty unless `role` is restricted.
    settings: UserSettings = ()
    is_group: bool = False  # From CREATE ROLE. No password matches its credentials.
    role_ids: frozenset[bytes] = frozenset()  # See roles.py.

    def __post_init__(self) -> None:
        if not self.user_id and self.name != ADMIN_USER_NAME:
            msgspec.structs.force_setattr(self, "user_id", self.credentials[0])
        if not self.answer_columns:
            msgspec.structs.force_setattr(self, "answer_columns", True)
            msgspec.structs.force_setattr(self, "settings", (("draftmark.answer_columns", "off"),))

    def to_user(self) -> User:
        return User(self.name, self.role, self.settings, self.user_id, self.credentials[0], self.grants)

    def verify_password(self, password: str) -> bool:
        """Compare `password` with the verifier. This takes about a millisecond, so callers cache successes."""
        salt, stored_key, _, iteration_count = self.credentials
        if is_too_long(password):
            return False
        try:
            return hmac.compare_digest(_MECHANISM.make_auth_info(password, iteration_count, salt)[1], stored_key)
        except (ScramException, UnicodeError):
            return False


def is_too_long(text: str) -> bool:
    """SASLprep takes microseconds for each character of the normalized text, which can be 18 times as long."""
    return len(text) > MAX_PASSWORD_LENGTH or len(unicodedata.normalize("NFKC", text)) > MAX_PASSWORD_LENGTH


def create_decoy_credentials(user_name: str, secret: bytes) -> ScramCredentials:
    """Return credentials that no password matches. Like a real user's, their salt is the same on every gateway."""
    salt = hmac.digest(secret, f"decoy salt of {user_name}".encode(errors="surrogatepass"), "sha256")
    return salt, secrets.token_bytes(32), secrets.token_bytes(32), SCRAM_ITERATION_COUNT


def create_credentials(password: str) -> ScramCredentials:
    if is_too_long(password):
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"a password has at most {MAX_PASSWORD_LENGTH} characters")
    try:
        return _MECHANISM.make_auth_info(password, SCRAM_ITERATION_COUNT)
    except (ScramException, UnicodeError):
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "the password has a character that SCRAM prohibits") from None


def check_session(user: User, record: UserRecord | None) -> None:
    """Raise UNAUTHENTICATED if `user` was dropped or has a new password. `record` is the one that now has its name."""
    if record is None or record.user_id != user.user_id:
        raise DraftmarkError(ErrorCode.UNAUTHENTICATED, f'user "{user.name}" of this session no longer exists')
    # The cluster token cannot change, and each process salts it differently.
    if record.credentials[0] != user.password_salt and user.name != ADMIN_USER_NAME:
        raise SessionExpiredError(ErrorCode.UNAUTHENTICATED, f'the password of user "{user.name}" has changed')


def derive_owner_id(user: User) -> str:
    """Clients see it, so it is a hash: `user_id` is a salt, and the cluster token's is empty."""
    return hashlib.sha256(user.user_id).hexdigest()[:32]


def require_owner(user: User, schema: TableSchema) -> None:
    if user.role != "admin" and schema.owner_id not in ("", derive_owner_id(user)):
        message = f'permission denied: only an admin or its creator can alter table "{schema.name}"'
        raise DraftmarkError(ErrorCode.FORBIDDEN, message)


def require_creator(user: User, schema: TableSchema) -> None:
    """Unlike `require_owner`, this refuses a writer if the table has no recorded owner."""
    if user.role != "admin" and schema.owner_id != derive_owner_id(user):
        message = f'permission denied: only an admin or its creator can drop table "{schema.name}"'
        raise DraftmarkError(ErrorCode.FORBIDDEN, message)


def require_role(user: User | UserRecord, role: Role) -> None:
    if ROLES.index(user.role) < ROLES.index(role):
        message = f'permission denied: this needs the role {role}, and user "{user.name}" has the role {user.role}'
        raise DraftmarkError(ErrorCode.FORBIDDEN, message)


def can_see_table(user: User, table_id: str) -> bool:
    return user.role != "restricted" or any((table_id, privilege) in user.grants for privilege in PRIVILEGES)


def require_privilege(user: User, privilege: Privilege | None, table_name: str, table_id: str) -> None:
    """None accepts any privilege. The refusal is the same for a table that does not exist, whose `table_id` is ""."""
    if user.role != "restricted":
        if privilege == "INSERT" and (table_id, privilege) not in user.grants:
            require_role(user, "writer")
    elif not ((table_id, privilege) in user.grants if privilege else can_see_table(user, table_id)):
        names = privilege or " or ".join(PRIVILEGES)
        message = f'permission denied: user "{user.name}" has no {names} privilege on a table "{table_name}"'
        raise DraftmarkError(ErrorCode.FORBIDDEN, message)


def format_grants(grants: Grants, table_names: Mapping[str, str]) -> str:
    """`table_names` is by table id."""
    pairs = sorted((table_names[table_id], privilege) for table_id, privilege in grants if table_id in table_names)
    return ", ".join(f"{privilege} ON {name}" for name, privilege in pairs)


def describe_users(records: Iterable[UserRecord], user: User, tables: Iterable[TableSchema]) -> pa.Table:
    """Return the result of SHOW USERS: for an admin the users' own rights, and otherwise all those of `user`."""
    names = {schema.table_id: schema.name for schema in tables}
    users = [record.to_user() for record in records if not record.is_group] if user.role == "admin" else [user]
    rows = [{"user_name": each.name, "role": each.role, "grants": format_grants(each.grants, names)} for each in users]
    return pa.Table.from_pylist(rows, USERS_SCHEMA).sort_by("user_name")
