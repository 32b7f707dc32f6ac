"""Checks passwords at an LDAP directory over TLS, on threads of their own, and reads the user's groups."""

import asyncio
import hmac
import logging
import re
import secrets
import socket
import ssl
import time
import unicodedata
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import Any
from urllib.parse import urlsplit

import ldap3
from ldap3.core.exceptions import LDAPException
from ldap3.core.results import RESULT_BUSY, RESULT_SUCCESS, RESULT_UNAVAILABLE
from ldap3.utils.conv import escape_filter_chars

from draftmark.concurrency.fair_share import FairExecutor
from draftmark.concurrency.query_budget import QueryBudget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.identity import MAX_USER_NAME_LENGTH, Identity
from draftmark.gateway.users import MAX_PASSWORD_LENGTH
from draftmark.process.config import LdapConfig

TIMEOUT_S = 5  # Of a whole check, and of each socket operation. ldap3 needs an integer.

_THREAD_COUNT = 8
_QUEUE_LENGTH = 256
_MAX_CACHED_COUNT = 20_000
_USER_NAME_PATTERN = re.compile(rf"\w[\w.@'-]{{0,{MAX_USER_NAME_LENGTH - 1}}}")  # None is special in a DN or filter.

logger = logging.getLogger(__name__)


def normalize_user_name(name: str) -> str:
    """Directories match names in any letter case and Unicode form. Return "" if `name` is not valid."""
    normalized = unicodedata.normalize("NFKC", name[: MAX_USER_NAME_LENGTH + 1]).lower()
    return normalized if _USER_NAME_PATTERN.fullmatch(normalized) else ""


class _VerifyingTls(ldap3.Tls):
    """ldap3 would load the CAs for every connection, and compare host names itself."""

    def __init__(self, context: ssl.SSLContext) -> None:
        super().__init__(validate=ssl.CERT_REQUIRED)
        self._context = context

    def wrap_socket(self, connection: Any, do_handshake: bool = False) -> None:
        # Otherwise the first request waits 40 ms for the delayed acknowledgement of the handshake.
        connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.socket = self._context.wrap_socket(
            connection.socket, server_hostname=connection.server.host, do_handshake_on_connect=do_handshake
        )


class LdapDirectory:
    def __init__(self, config: LdapConfig, group_names: Sequence[str] = ()) -> None:
        """With `group_names`, only those are searched, since a user can have more groups than a search returns."""
        self._config = config
        self._name_filter = "".join(f"(cn={escape_filter_chars(name)})" for name in group_names)
        self._url = urlsplit(config.url)
        self._tls = _VerifyingTls(ssl.create_default_context(cafile=config.ca_file))
        self._executor = FairExecutor(_THREAD_COUNT, _QUEUE_LENGTH, "LDAP checks")
        self._digest_key = secrets.token_bytes(32)
        self._checks: dict[bytes, asyncio.Task[Identity | None]] = {}
        self._cache: dict[bytes, tuple[float, Identity]] = {}  # With the time.monotonic() of the check, oldest first.

    def close(self) -> None:
        self._executor.close()

    async def verify_password(self, name: str, password: str, client_host: str, may_use_cache: bool) -> Identity | None:
        """Return None if the directory refuses them, and raise UNAVAILABLE if it gives no verdict."""
        name = normalize_user_name(name)
        # An empty password would request an anonymous bind, which succeeds. Servers in C may end it at a NUL.
        if not name or not 0 < len(password) <= MAX_PASSWORD_LENGTH or re.search("[\0\ud800-\udfff]", password):
            return None
        digest = hmac.digest(self._digest_key, f"{name}:{password}".encode(), "sha256")
        cached = self._cache.get(digest)
        if may_use_cache and cached and time.monotonic() < cached[0] + self._config.cache_s:
            return cached[1]
        if digest not in self._checks:
            self._checks[digest] = task = asyncio.create_task(self._run_check(digest, name, password, client_host))
            task.add_done_callback(lambda done: self._checks.pop(digest).cancelled() or done.exception())
        return await asyncio.shield(self._checks[digest])

    async def find_identity(self, name: str, password: str | None = None, client_host: str = "") -> Identity | None:
        """Without `password`, only search for the normalized `name`, which `user_dn` does not allow."""
        try:
            async with asyncio.timeout(TIMEOUT_S):
                with QueryBudget(client_host):  # The queue's share: a client could choose any number of names.
                    return await self._executor.run_function(partial(self._query_directory, name, password))
        except (LDAPException, OSError) as error:
            logger.warning("no sign-in through %s: %r", self._config.url, error)
            message = "the LDAP directory gave no answer; see the gateway log"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message) from None

    async def _run_check(self, digest: bytes, name: str, password: str, client_host: str) -> Identity | None:
        start_time = time.monotonic()
        self._cache.pop(digest, None)
        if identity := await self.find_identity(name, password, client_host):
            if len(self._cache) >= _MAX_CACHED_COUNT:
                del self._cache[next(iter(self._cache))]
            self._cache[digest] = (start_time, identity)
        return identity

    def _query_directory(self, name: str, password: str | None) -> Identity | None:
        config, is_ldaps = self._config, self._url.scheme == "ldaps"
        server = ldap3.Server(
            self._url.hostname, self._url.port, is_ldaps, get_info=ldap3.NONE, tls=self._tls, connect_timeout=TIMEOUT_S
        )
        connection = ldap3.Connection(server, auto_referrals=False, receive_timeout=TIMEOUT_S, check_names=False)
        try:
            connection.open(read_server_info=False)
            if not is_ldaps and not connection.start_tls(read_server_info=False):
                raise LDAPException(f"StartTLS failed: {connection.result}")
            if config.user_dn:
                user_dn = config.user_dn.replace("{user}", name)
                if password is None or not _bind_user(connection, user_dn, password):
                    return None
                groups = self._search_groups(connection, name, user_dn)
            else:
                if config.bind_dn and not _bind_user(connection, config.bind_dn, config.bind_password):
                    raise LDAPException(f"the bind as --ldap-bind-dn failed: {connection.result['description']}")
                entries = _search_entries(connection, config.base_dn, config.user_filter.replace("{user}", name), "1.1")
                if len(entries) != 1:
                    return None
                user_dn = entries[0]["dn"]
                groups = self._search_groups(connection, name, user_dn)
                if password is not None and not _bind_user(connection, user_dn, password):
                    return None
        finally:
            with suppress(LDAPException, OSError):
                connection.unbind()
            if connection.socket:
                connection.socket.close()
        return Identity(name, f"ldap:{user_dn.lower()}", groups)

    def _search_groups(self, connection: ldap3.Connection, name: str, user_dn: str) -> frozenset[str]:
        def fill_filter(spelling: str) -> str:
            values = {"{user}": escape_filter_chars(spelling), "{dn}": escape_filter_chars(user_dn)}
            return re.sub(r"\{user}|\{dn}", lambda match: values[match[0]], self._config.group_filter)

        search_filter = f"(|{''.join(map(fill_filter, {name, *_list_spellings(connection, name, user_dn)}))})"
        if self._name_filter:
            search_filter = f"(&{search_filter}(|{self._name_filter}))"
        entries = _search_entries(connection, self._config.group_base_dn, search_filter, "cn")
        names = (value for entry in entries for value in entry["raw_attributes"].get("cn", ()))
        return frozenset(value.decode(errors="replace").lower() for value in names)


def _list_spellings(connection: ldap3.Connection, name: str, user_dn: str) -> list[str]:
    """Return the entry's own spellings of `name`, if they are readable. memberUid matches only in the same case."""
    connection.search(user_dn, "(objectClass=*)", ldap3.BASE, attributes=["uid"], time_limit=TIMEOUT_S)
    values = (value for entry in connection.response or () for value in entry.get("raw_attributes", {}).get("uid", ()))
    return [text for value in values if normalize_user_name(text := value.decode(errors="replace")) == name]


def _bind_user(connection: ldap3.Connection, dn: str, password: str) -> bool:
    """ldap3 would apply SASLprep to a str, which directories do not do when they store a password."""
    connection.authentication, connection.user, connection.password = ldap3.SIMPLE, dn, password.encode()
    is_bound = connection.bind(read_server_info=False)
    if connection.result["result"] in (RESULT_BUSY, RESULT_UNAVAILABLE):
        raise LDAPException(f"the bind failed: {connection.result['description']}")
    return is_bound


def _search_entries(connection: ldap3.Connection, base_dn: str, search_filter: str, attribute: str) -> list[Any]:
    connection.search(base_dn, search_filter, attributes=[attribute], time_limit=TIMEOUT_S)
    if connection.result["result"] != RESULT_SUCCESS:
        raise LDAPException(f"the search below {base_dn} failed: {connection.result['description']}")
    return [entry for entry in connection.response if entry["type"] == "searchResEntry"]
