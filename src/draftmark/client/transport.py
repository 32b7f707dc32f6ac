"""HTTP requests with retries and failover between gateways."""

import os
import random
import ssl
import time
from collections.abc import Callable, Collection, Mapping, Sequence

import msgspec

from draftmark.client.connection_pool import ConnectError, ConnectionPool
from draftmark.client.http_messages import Endpoint
from draftmark.errors import RETRYABLE_CODES, DraftmarkError, ErrorCode

_FIRST_CONTACT_TIMEOUT_S = 10.0
_INITIAL_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 2.0


class Transport:
    """Thread-safe. Requests go to one gateway until it fails, then to the next."""

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | None) -> None:
        if not urls:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, "expected one or more http(s):// URLs, got none")
        self._endpoints = [Endpoint(url, token) for url in urls]
        self._urls = [endpoint.url for endpoint in self._endpoints]
        self._url_index = 0
        self._has_reached_gateway = False
        self._ssl_context = ssl.create_default_context(cafile=ca_file)
        self._pools: dict[int, list[ConnectionPool]] = {}  # By process id.

    def close(self) -> None:
        for pool in self._get_pools():
            pool.close()

    def _get_pools(self) -> list[ConnectionPool]:
        """On an inherited connection, a forked process could read the response to another process's request."""
        process_id = os.getpid()
        return self._pools.get(process_id) or self._pools.setdefault(
            process_id, [ConnectionPool(endpoint, self._ssl_context) for endpoint in self._endpoints]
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
        attempt_count = 0
        while True:
            url_index = self._url_index
            url = self._urls[url_index]
            content = body(attempt_count) if callable(body) else body
            try:
                status, response = self._get_pools()[url_index].send_request(
                    method, path, headers or {}, content or b"", response_timeout_s
                )
            except OSError as cause:
                error = DraftmarkError(ErrorCode.UNAVAILABLE, f"no response from {url}: {cause}")
                if not is_idempotent and not isinstance(cause, ConnectError):
                    raise DraftmarkError(error.code, f"{error}; the statement may have been executed") from cause
                if isinstance(cause, TimeoutError):
                    response_timeout_s *= 2
            else:
                self._has_reached_gateway = True
                if status == 200:
                    return response
                error = _decode_error(url + path, status, response)
                if error.code not in retried_codes:
                    raise error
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


def _decode_error(url: str, status: int, response: bytes) -> DraftmarkError:
    try:
        error = msgspec.json.decode(response)["error"]
        return DraftmarkError(ErrorCode(error["code"]), error["message"])
    except (msgspec.DecodeError, ValueError, KeyError, TypeError):
        # A load balancer answered, or a server that is not a gateway.
        code = ErrorCode.UNAVAILABLE if status in (429, 502, 503, 504) else ErrorCode.INTERNAL
        return DraftmarkError(code, f"{url} returned HTTP {status}: {response[:800].decode(errors='replace')[:200]}")
