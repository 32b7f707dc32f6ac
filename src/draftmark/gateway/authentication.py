"""Finds the user of a token or password, in the catalog or at an identity provider, and keeps its rights current."""

import asyncio
import hashlib
import hmac
import logging
import math
import time
from dataclasses import replace

from draftmark.catalog.access import ROLES
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import ScramCredentials, User
from draftmark.gateway.catalog import Catalog
from draftmark.gateway.identity import Identity
from draftmark.gateway.ldap_directory import LdapDirectory, normalize_user_name
from draftmark.gateway.oidc_issuer import OidcIssuer
from draftmark.gateway.roles import RoleGraph
from draftmark.gateway.users import SessionExpiredError, check_session, create_decoy_credentials
from draftmark.gateway.view_cache import MIN_COORDINATOR_TIMEOUT_S
from draftmark.process.config import GatewayConfig

_MAX_SEARCH_WAIT_S = 1.0  # A session applies a later answer of the directory to its next statement.

logger = logging.getLogger(__name__)


class Authenticator:
    """A name in the catalog never signs in through a provider."""

    def __init__(self, catalog: Catalog, config: GatewayConfig) -> None:
        self._catalog = catalog
        self._secret = config.secret.encode()
        self._admin_token = config.admin_token.encode()
        group_names = [name for name, _ in config.group_roles]
        self._directory = LdapDirectory(config.ldap, group_names) if config.ldap else None
        self._issuer = OidcIssuer(config.oidc) if config.oidc else None
        self._session_s = config.ldap.session_s if config.ldap else 0.0
        self._search_interval_s = config.ldap.cache_s if config.ldap and not config.ldap.user_dn else None
        # By user name: the time.monotonic() of the last search, also one by a session's sign-in, with its result.
        self._searches: dict[str, tuple[float, asyncio.Future[Identity | None]]] = {}
        self._group_roles = config.group_roles
        self._graph = RoleGraph({})
        if (config.ldap or config.oidc) and not config.group_roles:
            logger.warning("no user of LDAP or OpenID Connect can sign in; map their groups with --group-role")

    def close(self) -> None:
        if self._directory:
            self._directory.close()
        if self._issuer:
            self._issuer.close()

    def get_role_graph(self) -> RoleGraph:
        if self._graph.records is not self._catalog.users:
            self._graph = RoleGraph(self._catalog.users)
        return self._graph

    async def authenticate_token(self, token: str, client_host: str) -> User:
        name, separator, password = token.partition(":")
        if self._directory and separator and not self._is_admin_token(token) and await self._is_external(name):
            identity = await self._ask_directory(name, password, client_host, may_use_cache=True)
            return await self._admit_identity(identity, folds_case=True)
        if record := await self._catalog.find_user_by_token(token, MIN_COORDINATOR_TIMEOUT_S, client_host):
            graph = self.get_role_graph()
            if record is not graph.records.get(record.name) or not (user := graph.token_users.get(record.name)):
                user = graph.token_users[record.name] = self.update_rights(record.to_user(), updates_settings=True)
            return user
        if self._issuer and not separator and token.count(".") == 2:
            return await self._admit_identity(await self._issuer.verify_token(token), folds_case=False)
        raise _build_refusal()

    async def authenticate_password(self, name: str, password: str, client_host: str) -> User:
        start_s = time.monotonic()
        identity = await self._ask_directory(name, password, client_host, may_use_cache=False)
        if identity.name not in self._searches or self._searches[identity.name][0] <= start_s:
            search: asyncio.Future[Identity | None] = asyncio.get_running_loop().create_future()
            search.set_result(identity)  # It postpones the next search, so it must apply to the user's open sessions.
            self._searches[identity.name] = (start_s, search)
        user = await self._admit_identity(identity, folds_case=True)
        return replace(user, expires_at_s=time.time() + self._session_s)

    async def _ask_directory(self, name: str, password: str, client_host: str, may_use_cache: bool) -> Identity:
        if not self._directory or not await self._is_external(name):
            raise _build_refusal()
        if not (identity := await self._directory.verify_password(name, password, client_host, may_use_cache)):
            raise _build_refusal()
        return identity

    async def get_scram_credentials(self, user_name: str) -> tuple[User | None, ScramCredentials | None]:
        record = await self._catalog.find_user_by_name(user_name, MIN_COORDINATOR_TIMEOUT_S)
        if record and not record.is_group:
            return self.update_rights(record.to_user(), updates_settings=True), record.credentials
        if self._directory and await self._is_external(user_name):
            return None, None
        return None, create_decoy_credentials(user_name, self._secret)

    async def refresh_user(self, user: User) -> User:
        if user.expires_at_s is not None:
            await self._check_directory_entry(user)
        await self._catalog.find_user_by_name(user.name, MIN_COORDINATOR_TIMEOUT_S)
        return self.update_rights(user)

    async def _check_directory_entry(self, user: User) -> None:
        """End the session of a user whose entry or groups are gone. It outlives an outage of the directory."""
        if self._directory is None or self._search_interval_s is None:
            return
        start_s, search = self._searches.get(user.name, (-math.inf, None))
        if search is None or search.done():
            self._apply_search(user, search)
            if time.monotonic() < start_s + self._search_interval_s:
                return
            start_s, search = time.monotonic(), asyncio.create_task(self._directory.find_identity(user.name))
            search.add_done_callback(lambda done: done.cancelled() or done.exception())
            self._searches[user.name] = (start_s, search)
        await asyncio.wait([search], timeout=start_s + _MAX_SEARCH_WAIT_S - time.monotonic())
        self._apply_search(user, search)

    def _apply_search(self, user: User, search: asyncio.Future[Identity | None] | None) -> None:
        if search is None or not search.done() or search.cancelled() or search.exception():
            return
        identity = search.result()
        if not (
            identity
            and _derive_user_id(identity) == user.user_id
            and self._map_groups(identity.groups, folds_case=True).issuperset(user.mapped_roles or ())
        ):
            message = f'the LDAP entry or groups of user "{user.name}" have changed; connect again'
            raise SessionExpiredError(ErrorCode.UNAUTHENTICATED, message)

    def update_rights(self, user: User, updates_settings: bool = False) -> User:
        """Return `user` with its current role and grants, or raise UNAUTHENTICATED if its session is invalid."""
        if (graph := self.get_role_graph()).token_users.get(user.name) is user:
            return user
        if user.mapped_roles is None:
            check_session(user, self._catalog.users.get(user.name))
        elif user.expires_at_s is not None and time.time() > user.expires_at_s:
            message = f'the session of user "{user.name}" has expired; connect again'
            raise SessionExpiredError(ErrorCode.UNAUTHENTICATED, message)
        role, grants, settings = graph.get_rights(user)
        settings = settings if updates_settings else user.settings
        if (role, grants, settings) == (user.role, user.grants, user.settings):
            return user
        return replace(user, role=role, grants=grants, settings=settings)

    def _is_admin_token(self, token: str) -> bool:
        return hmac.compare_digest(token.encode(errors="surrogatepass"), self._admin_token)

    async def _is_external(self, name: str) -> bool:
        record = await self._catalog.find_user_by_name(name, MIN_COORDINATOR_TIMEOUT_S)
        return record is None and normalize_user_name(name) not in self._catalog.users

    async def _admit_identity(self, identity: Identity, folds_case: bool) -> User:
        await self._catalog.ensure_lease(MIN_COORDINATOR_TIMEOUT_S, is_read=True)
        if identity.name in self._catalog.users:
            message = f'"{identity.name}" is the name of a user or role of the cluster'
            raise DraftmarkError(ErrorCode.UNAUTHENTICATED, message)
        role_names = self._map_groups(identity.groups, folds_case)
        if not any(name in ROLES or self.get_role_graph().find_role(name) for name in role_names):
            message = f'permission denied: no group of user "{identity.name}" maps to a role by --group-role'
            raise DraftmarkError(ErrorCode.FORBIDDEN, message)
        user = User(identity.name, "restricted", (), _derive_user_id(identity), mapped_roles=role_names)
        return self.update_rights(user, updates_settings=True)

    def _map_groups(self, groups: frozenset[str], folds_case: bool) -> frozenset[str]:
        """With `folds_case`, `groups` are in lowercase."""
        return frozenset(role for name, role in self._group_roles if (name.lower() if folds_case else name) in groups)


def _derive_user_id(identity: Identity) -> bytes:
    return hashlib.sha256(identity.subject.encode(errors="surrogatepass")).digest()


def _build_refusal() -> DraftmarkError:
    return DraftmarkError(ErrorCode.UNAUTHENTICATED, "the token is not valid, or the name or password is wrong")
