"""The start of a connection: TLS negotiation, startup parameters and SCRAM-SHA-256 authentication."""

import re
import ssl

from scramp import ScramException, ScramMechanism

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import Gateway, User
from draftmark.gateway.request_settings import QUOTA_NAMES
from draftmark.gateway.users import is_too_long
from draftmark.protocols.postgres import backend
from draftmark.protocols.postgres.connection import PostgresConnection
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.frontend import (
    MAX_STARTUP_BYTES,
    PASSWORD,
    CancelRequest,
    EncryptionRequest,
    FieldReader,
    Startup,
    decode_startup,
    decode_text,
)

_MECHANISM = "SCRAM-SHA-256"
# A test of dbt passes or fails by one count, and dbt refuses a result with other columns than its own.
_APPLICATION_DEFAULTS = {"dbt": {"draftmark.mode": "exact", "draftmark.answer_columns": "off"}}
_OPTION = re.compile(r"\s*(?:-c\s*|--)([\w.-]+)=((?:[^\s\\]|\\.)*+)\s*")


async def read_startup(connection: PostgresConnection, ssl_context: ssl.SSLContext | None) -> Startup | CancelRequest:
    """With `ssl_context`, only a cancel request may arrive unencrypted, since older libpq sends it that way."""
    is_encrypted = False
    for _ in range(3):  # At most a GSS request and an SSL request precede the startup message.
        message = decode_startup((await connection.read_frame(MAX_STARTUP_BYTES, has_type=False))[1])
        if not isinstance(message, EncryptionRequest):
            if isinstance(message, Startup) and ssl_context is not None and not is_encrypted:
                raise PostgresError(
                    SqlState.INVALID_AUTHORIZATION, "this gateway requires TLS; use sslmode=verify-full"
                )
            return message
        if message.is_tls and ssl_context is not None and not is_encrypted:
            await connection.start_tls(ssl_context)
            is_encrypted = True
        else:
            connection.write(b"N")
    raise PostgresError(SqlState.PROTOCOL_VIOLATION, "too many encryption requests")


async def authenticate_user(connection: PostgresConnection, startup: Startup, gateway: Gateway) -> User:
    extensions = [name for name in startup.parameters if name.startswith("_pq_.")]
    if startup.minor_version or extensions:
        connection.write(backend.encode_protocol_negotiation(extensions))
    user_name = startup.parameters.get("user", "")
    _, credentials = await gateway.get_scram_credentials(user_name)
    failure = PostgresError(SqlState.INVALID_PASSWORD, f'password authentication failed for user "{user_name}"')
    if credentials is None:
        connection.write(backend.encode_authentication(backend.AUTHENTICATION_CLEARTEXT))
        password = FieldReader(await _read_password_message(connection)).read_string()
        try:
            directory_user = await gateway.authenticate_password(user_name, password, connection.client_host)
        except DraftmarkError as error:
            raise failure if error.code is ErrorCode.UNAUTHENTICATED else error from None
        connection.write(backend.encode_authentication(backend.AUTHENTICATION_OK))
        return directory_user
    server = ScramMechanism(_MECHANISM).make_server(lambda _: credentials)
    connection.write(backend.encode_authentication(backend.AUTHENTICATION_SASL, _MECHANISM.encode() + b"\0\0"))
    reader = FieldReader(await _read_password_message(connection))
    if reader.read_string() != _MECHANISM:
        raise PostgresError(SqlState.PROTOCOL_VIOLATION, f"the SASL mechanism must be {_MECHANISM}")
    client_first = decode_text(reader.read_value() or b"")
    if is_too_long(client_first):
        raise failure
    try:
        # libpq leaves the SCRAM user name empty, which scramp refuses. The proof covers the message as it was sent.
        server.set_client_first(client_first.replace(",n=,", ",n=*,", 1))
        server.client_first_bare = client_first.split(",", 2)[2]
        challenge = server.get_server_first().encode()
        connection.write(backend.encode_authentication(backend.AUTHENTICATION_SASL_CONTINUE, challenge))
        server.set_client_final(decode_text(await _read_password_message(connection)))
        signature = server.get_server_final().encode()
    except ScramException:
        raise failure from None
    # The client decides how long the exchange takes, so the user or its password may have changed meanwhile.
    user, current_credentials = await gateway.get_scram_credentials(user_name)
    if user is None or current_credentials != credentials:
        raise failure
    connection.write(backend.encode_authentication(backend.AUTHENTICATION_SASL_FINAL, signature))
    connection.write(backend.encode_authentication(backend.AUTHENTICATION_OK))
    return user


async def _read_password_message(connection: PostgresConnection) -> bytes:
    message_type, body = await connection.read_frame(MAX_STARTUP_BYTES)
    if message_type != PASSWORD:
        raise PostgresError(
            SqlState.PROTOCOL_VIOLATION, f"expected a password message, got message type {message_type!r}"
        )
    return body


def collect_settings(startup: Startup, user: User) -> dict[str, str]:
    """Return the initial settings: the user's, then those of `options`, then the other startup parameters."""
    settings = _APPLICATION_DEFAULTS.get(startup.parameters.get("application_name", ""), {})
    settings = settings | {name: value for name, value in user.settings if name not in QUOTA_NAMES}
    options, offset = startup.parameters.get("options", "").strip(), 0
    while match := _OPTION.match(options, offset):
        settings[match[1].replace("-", "_")] = re.sub(r"\\(.)", r"\1", match[2])
        offset = match.end()
    if offset != len(options):
        raise PostgresError(
            SqlState.SYNTAX_ERROR, f"invalid startup options {options[offset:]!r}; expected -c name=value"
        )
    for name, value in startup.parameters.items():
        if name not in ("user", "database", "options") and not name.startswith("_pq_."):
            settings[name] = value
    return settings
