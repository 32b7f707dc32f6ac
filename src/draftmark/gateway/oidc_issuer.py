"""Verifies the JSON Web Tokens of one OpenID Connect issuer with the keys that it publishes."""

import asyncio
import hashlib
import logging
import math
import ssl
import time
from contextlib import suppress
from typing import Any

import httpx
import jwt
import msgspec

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.identity import MAX_USER_NAME_LENGTH, Identity
from draftmark.process.config import OidcConfig
from draftmark.process.tls import is_protected_url

TIMEOUT_S = 5.0
MIN_FETCH_INTERVAL_S = 1.0  # Anybody can send a token with an unknown key id.
KEY_REFRESH_AGE_S = 60.0  # Older keys are fetched again in the background.
MAX_KEY_AGE_S = 300.0

_ALGORITHMS = ("RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA")
_CLOCK_SKEW_S = 60.0  # For the claims nbf and iat, but not for exp.
_MAX_DOCUMENT_BYTES = 1 << 20
_MAX_CACHED_COUNT = 20_000

logger = logging.getLogger(__name__)


class _Discovery(msgspec.Struct):
    issuer: str
    jwks_uri: str


class _KeySet(msgspec.Struct):
    keys: list[dict[str, Any]]


class OidcIssuer:
    def __init__(self, config: OidcConfig) -> None:
        self._config = config
        self._ssl_context = ssl.create_default_context(cafile=config.ca_file)
        self._keys: list[dict[str, Any]] = []
        self._fetched_at = self._attempted_at = -math.inf  # By time.monotonic().
        self._fetch: asyncio.Task[None] | None = None
        self._identities: dict[bytes, tuple[Identity, float]] = {}  # With exp, by the digest of a verified token.

    def close(self) -> None:
        if self._fetch:
            self._fetch.cancel()

    async def verify_token(self, token: str) -> Identity:
        if not token.isascii():
            raise _build_refusal("it is not ASCII")
        if time.monotonic() > self._fetched_at + KEY_REFRESH_AGE_S:
            fetch = self._start_fetch()
            if time.monotonic() > self._fetched_at + MAX_KEY_AGE_S:
                await asyncio.shield(fetch)
            if time.monotonic() > self._fetched_at + MAX_KEY_AGE_S:
                message = "the gateway has no current keys of the OpenID Connect issuer; see its log"
                raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
        digest = hashlib.sha256(token.encode()).digest()
        if (verified := self._identities.get(digest)) is None:
            try:
                claims = await self._decode_claims(token)
                verified = self._read_identity(claims), float(claims["exp"])
            except (jwt.PyJWTError, TypeError, ValueError, OverflowError, RecursionError) as error:
                raise _build_refusal(str(error)[:200]) from None
            if len(self._identities) >= _MAX_CACHED_COUNT:
                del self._identities[next(iter(self._identities))]
            self._identities[digest] = verified
        identity, expires_at_s = verified
        if not time.time() < expires_at_s:
            raise _build_refusal("it has expired")
        return identity

    async def _decode_claims(self, token: str) -> dict[str, Any]:
        header = jwt.get_unverified_header(token)
        if (algorithm := header.get("alg")) not in _ALGORITHMS:
            raise jwt.InvalidAlgorithmError(f"its algorithm is not one of {', '.join(_ALGORITHMS)}")
        if self._find_keys(header):
            with suppress(jwt.InvalidSignatureError):  # The issuer may have replaced the key under its id.
                return self._verify_claims(token, header, algorithm)
        await asyncio.shield(self._start_fetch())
        if self._fetched_at != self._attempted_at and not self._find_keys(header):
            message = "the token has a new key, and the OpenID Connect issuer gave no answer; see the gateway log"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
        return self._verify_claims(token, header, algorithm)

    def _verify_claims(self, token: str, header: dict[str, Any], algorithm: str) -> dict[str, Any]:
        if len(keys := self._find_keys(header)) != 1:
            raise jwt.InvalidTokenError("its key id and algorithm do not identify a key of the issuer")
        return jwt.decode(
            token,
            jwt.PyJWK(keys[0], algorithm),
            [algorithm],
            options={"require": ["exp", "iss", "aud", "sub"]},
            audience=self._config.audience,
            issuer=self._config.issuer,
            leeway=_CLOCK_SKEW_S,
        )

    def _find_keys(self, header: dict[str, Any]) -> list[dict[str, Any]]:
        return [
            key
            for key in self._keys
            if header.get("kid") in (None, key.get("kid")) and key.get("alg") in (None, header["alg"])
        ]

    def _read_identity(self, claims: dict[str, Any]) -> Identity:
        name, groups = claims.get(self._config.user_claim, claims["sub"]), claims.get(self._config.groups_claim) or []
        if not isinstance(name, str) or not 0 < len(name) <= MAX_USER_NAME_LENGTH or not name.isprintable():
            raise jwt.InvalidTokenError(f"its user name is not 1 to {MAX_USER_NAME_LENGTH} printable characters")
        if not isinstance(groups := [groups] if isinstance(groups, str) else groups, list) or not claims["sub"]:
            raise jwt.InvalidTokenError(f"its claim {self._config.groups_claim} is not a list, or sub is empty")
        subject = f"oidc:{self._config.issuer} {claims['sub']}"
        return Identity(name, subject, frozenset(map(str, groups)))

    def _start_fetch(self) -> asyncio.Task[None]:
        if self._fetch is None or self._fetch.done():
            self._fetch = asyncio.create_task(self._fetch_keys())
        return self._fetch

    async def _fetch_keys(self) -> None:
        await asyncio.sleep(max(self._attempted_at + MIN_FETCH_INTERVAL_S - time.monotonic(), 0))
        self._attempted_at, issuer = time.monotonic(), self._config.issuer
        try:
            async with asyncio.timeout(TIMEOUT_S), httpx.AsyncClient(verify=self._ssl_context, trust_env=False) as http:
                body = await _fetch_document(http, f"{issuer.rstrip('/')}/.well-known/openid-configuration")
                discovery = msgspec.json.decode(body, type=_Discovery)
                if discovery.issuer != issuer or not is_protected_url(discovery.jwks_uri):
                    raise ValueError(f"expected this issuer and an https jwks_uri, got {discovery}")
                key_set = msgspec.json.decode(await _fetch_document(http, discovery.jwks_uri), type=_KeySet)
        except (httpx.HTTPError, httpx.InvalidURL, OSError, ValueError, msgspec.DecodeError) as error:
            return logger.warning("cannot fetch the keys of %s: %r", issuer, error)
        keys = [key for key in key_set.keys if key.get("use", "sig") == "sig"]
        if keys != self._keys:
            self._keys, self._identities = keys, {}
        self._fetched_at = self._attempted_at


async def _fetch_document(http: httpx.AsyncClient, url: str) -> bytearray:
    body = bytearray()
    async with http.stream("GET", url) as response:
        async for chunk in response.raise_for_status().aiter_bytes():
            body += chunk
            if len(body) > _MAX_DOCUMENT_BYTES:
                raise ValueError(f"{url} exceeds {_MAX_DOCUMENT_BYTES} bytes")
    return body


def _build_refusal(cause: str) -> DraftmarkError:
    return DraftmarkError(ErrorCode.UNAUTHENTICATED, f"the token is not valid: {cause}")
