"""HTTP requests with retries and failover between gateways."""

import os
import random
import re
import ssl
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial

import httpx

from draftmark.errors import RETRYABLE_CODES, DraftmarkError, ErrorCode

_CONNECT_TIMEOUT_S = 3.0
_FIRST_CONTACT_TIMEOUT_S = 10.0
_INITIAL_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 2.0


class RefusedRetryError(DraftmarkError):
    """The final error of a request of which an earlier attempt may have been executed."""


class Transport:
    """Thread-safe. Requests go to one gateway until it fails, then to the next."""

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | None) -> None:
        if any("@" in url for url in urls):  # Errors name the URL.
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, "a URL must not have credentials; pass them as the token")
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"expected one or more http(s):// URLs, got {list(urls)}")
        if re.search(r"[\x00-\x1f\x7f\ud800-\udfff]", token):
            raise DraftmarkError(ErrorCode.UNAUTHENTICATED, "the token contains a character that no token has")
        self._urls = [url.rstrip("/") for url in urls]
        self._url_index = 0
        self._has_reached_gateway = False
        self._http_clients: dict[int, httpx.Client] = {}  # By process id.
        self._create_http_client = partial(
            httpx.Client,
            headers={b"Authorization": f"Bearer {token.strip()}".encode()},
            verify=ssl.create_default_context(cafile=ca_file),
            trust_env=False,  # A proxy configured for the internet must not receive the token.
        )

    def close(self) -> None:
        self._get_http_client().close()

    def _get_http_client(self) -> httpx.Client:
        """On an inherited connection, a forked process could read the response to another process's request."""
        process_id = os.getpid()
        return self._http_clients.get(process_id) or self._http_clients.setdefault(
            process_id, self._create_http_client()
        )

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | Callable[[int], bytes] | None = None,
        headers: Mapping[str, str] | None = None,
        *,
        response_timeout_s: float,
        retry_timeout_s: float,
        retried_codes: Collection[ErrorCode] = RETRYABLE_CODES,
        is_idempotent: bool = True,
    ) -> bytes:
        """Return the body of the first successful response. Every gateway is tried before `retry_timeout_s` applies.

        A request that is not idempotent is repeated only if it was not sent, or was refused with a retried code.
        A callable `body` gets the number of earlier attempts.
        """
        started_s = time.monotonic()
        backoff_s = _INITIAL_BACKOFF_S
        attempt_count, may_be_executed = 0, False
        while True:
            url_index = self._url_index
            url = self._urls[url_index]
            timeout = httpx.Timeout(response_timeout_s, connect=_CONNECT_TIMEOUT_S)
            content = body(attempt_count) if callable(body) else body
            try:
                response = self._get_http_client().request(
                    method, url + path, content=content, headers=httpx.Headers(headers, "utf-8"), timeout=timeout
                )
            except httpx.TransportError as cause:
                error = DraftmarkError(
                    ErrorCode.UNAVAILABLE, f"no response from {url}: {cause or type(cause).__name__}"
                )
                may_be_executed |= not isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout)
                if not is_idempotent and may_be_executed:
                    raise DraftmarkError(error.code, f"{error}; the statement may have been executed") from cause
                if isinstance(cause, httpx.ReadTimeout):
                    response_timeout_s *= 2
            else:
                self._has_reached_gateway = True
                if response.status_code == 200:
                    return response.content
                error = _decode_error(response)
                if error.code not in retried_codes:
                    raise RefusedRetryError(error.code, error.message) if may_be_executed else error
                may_be_executed |= error.code is not ErrorCode.OVERLOADED
            self._url_index = (url_index + 1) % len(self._urls)
            attempt_count += 1
            if attempt_count % len(self._urls) == 0:
                # A URL that has never answered is probably wrong, and the user should learn that soon.
                limit_s = (
                    retry_timeout_s if self._has_reached_gateway else min(retry_timeout_s, _FIRST_CONTACT_TIMEOUT_S)
                )
                if time.monotonic() - started_s >= limit_s:
                    raise error
                time.sleep(backoff_s * random.uniform(0.5, 1.5))
                backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)


def _decode_error(response: httpx.Response) -> DraftmarkError:
    try:
        error = response.json()["error"]
        return DraftmarkError(ErrorCode(error["code"]), error["message"])
    except (ValueError, KeyError, TypeError):
        # A load balancer answered, or a server that is not a gateway.
        code = ErrorCode.UNAVAILABLE if response.status_code in (429, 502, 503, 504) else ErrorCode.INTERNAL
        return DraftmarkError(code, f"{response.url} returned HTTP {response.status_code}: {response.text[:200]}")
