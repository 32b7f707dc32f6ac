"""The HTTP listener: connection limit, authentication, routing and error responses."""

import asyncio
import logging
import re
import ssl
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import unquote

import httptools
import msgspec
from prometheus_client import CollectorRegistry

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.admission import CapacityLimit
from draftmark.gateway.api import Gateway, User
from draftmark.protocols.connection_limit import ConnectionLimit
from draftmark.protocols.http.connection import ConnectionLimits, HttpConnection
from draftmark.protocols.http.console import create_console_handlers
from draftmark.protocols.http.handlers import Handlers
from draftmark.protocols.http.json_rows import compile_json_kernel
from draftmark.protocols.http.listener import HttpListener
from draftmark.protocols.http.messages import JSON_HEADERS, Request, Response

MAX_CONNECTION_COUNT = 8192
MAX_PIPELINED_BYTES = 128 << 20

_SHUTDOWN_TIMEOUT_S = 5
_TABLE_PATH = "/v1/tables/([^/]+)"
_STATUS_BY_CODE = {
    ErrorCode.UNKNOWN_TABLE: 404,
    ErrorCode.ALREADY_EXISTS: 409,
    ErrorCode.IDEMPOTENCY_CONFLICT: 409,
    ErrorCode.LIMIT_EXCEEDED: 413,
    ErrorCode.UNAUTHENTICATED: 401,
    ErrorCode.FORBIDDEN: 403,
    ErrorCode.OVERLOADED: 429,
    ErrorCode.UNAVAILABLE: 503,
    ErrorCode.NOT_PRIMARY: 503,
    ErrorCode.PARTIAL_ANSWER: 503,
    ErrorCode.TIMEOUT: 504,
    ErrorCode.CORRUPT_DATA: 500,
    ErrorCode.INTERNAL: 500,
}

logger = logging.getLogger(__name__)


class _Route(NamedTuple):
    handlers: Mapping[bytes, Callable[[Request], Awaitable[Response | None]]]  # By method. None: it has responded.
    is_public: bool = False


class HttpServer:
    def __init__(self, gateway: Gateway, registry: CollectorRegistry) -> None:
        self._gateway = gateway
        self._handlers = handlers = Handlers(gateway, registry)
        self._readiness_route = _Route({b"GET": handlers.get_readiness}, is_public=True)
        self._routes = {
            b"/v1/query": _Route({b"POST": handlers.execute_query}),
            b"/v1/tables": _Route({b"GET": handlers.list_tables}),
            b"/v1/local-load": _Route({b"GET": handlers.check_local_load}),
            b"/v1/status": _Route({b"GET": handlers.get_status}),
            b"/metrics": _Route({b"GET": handlers.get_metrics}),
            b"/ready": self._readiness_route,
        }
        for path, handler in create_console_handlers().items():
            self._routes[path.encode()] = _Route({b"GET": handler}, is_public=True)
        self._pattern_routes = {
            _TABLE_PATH + "/rows": _Route({b"POST": handlers.insert_rows}),
            _TABLE_PATH + "/keys": _Route({b"POST": handlers.find_used_keys, b"GET": handlers.describe_keys}),
            _TABLE_PATH + "/streams/([^/]+)": _Route({b"POST": handlers.exchange_position}),
            _TABLE_PATH: _Route({b"GET": handlers.get_table}),
        }
        self._connections: set[HttpConnection] = set()
        self._limits = ConnectionLimits(
            ConnectionLimit(MAX_CONNECTION_COUNT, "HTTP connections"),
            CapacityLimit(MAX_PIPELINED_BYTES, "bytes of pipelined requests"),
            asyncio.Lock(),
        )

    async def start(self, host: str, port: int, ssl_context: ssl.SSLContext | None) -> int:
        """Listen on `host` and `port` (0 for any free port), and return the bound port."""
        await asyncio.to_thread(compile_json_kernel)
        self._listener = HttpListener(self._create_protocol, ssl_context)
        return await self._listener.start(host, port)

    async def close(self) -> None:
        """Give the requests in progress _SHUTDOWN_TIMEOUT_S to end, and start no other."""
        await self._listener.close()
        for connection in list(self._connections):
            connection.close_after_response()
        if tasks := [connection.task for connection in self._connections if connection.task]:
            await asyncio.wait(tasks, timeout=_SHUTDOWN_TIMEOUT_S)
            await cancel_tasks(tasks)
        self._handlers.close()

    def _create_protocol(self) -> asyncio.Protocol:
        return HttpConnection(self._answer_request, self._limits, self._connections)

    async def _answer_request(self, connection: HttpConnection, request: Request) -> None:
        try:
            if request.error:
                raise request.error
            route = self._routes.get(request.target) or self._match_route(request)
            if not route.is_public:
                connection.admit_request(request, await self._authenticate_request(request))
            elif route is self._readiness_route:
                with suppress(DraftmarkError):  # The token is optional.
                    request.user, request.is_authenticated = await self._authenticate_request(request), True
            handler = route.handlers.get(b"GET" if request.method == b"HEAD" else request.method)
            response = await handler(request) if handler else _create_routing_error(request, route)
        except Exception as error:
            if isinstance(error, ConnectionError) and request.channel.transport.is_closing():
                return
            if not isinstance(error, DraftmarkError):
                logger.exception("%s failed", _describe_request(request))
                error = DraftmarkError(ErrorCode.INTERNAL, "internal error; see the gateway log")
            if request.is_response_started:  # The client must not take a part of the body for all of it.
                raise ConnectionAbortedError from None
            response = _create_error_response(error, _STATUS_BY_CODE.get(error.code, 400))
        if response:
            request.is_last |= not (request.is_complete or request.is_authenticated)
            request.send_response(response)

    def _match_route(self, request: Request) -> _Route:
        """Also set the request's `path_parameters`. The route of an unknown path has no handlers."""
        if route := self._routes.get(path := _parse_path(request.target)):
            return route
        for pattern, route in self._pattern_routes.items():
            if match := re.fullmatch(pattern, path.decode(errors="replace")):
                request.path_parameters = tuple(map(unquote, match.groups()))
                return route
        return _Route({})

    def _authenticate_request(self, request: Request) -> Awaitable[User]:
        scheme, _, token = (request.get_header(b"authorization") or "").partition(" ")
        if scheme.lower() != "bearer":
            raise DraftmarkError(ErrorCode.UNAUTHENTICATED, "the header `Authorization: Bearer TOKEN` is required")
        return self._gateway.authenticate_token(token.strip(), request.channel.peer_host)


def _parse_path(target: bytes) -> bytes:
    try:
        return httptools.parse_url(target).path or b"/"
    except httptools.HttpParserInvalidURLError:
        return target.partition(b"?")[0]


def _describe_request(request: Request) -> str:
    return (request.method + b" " + _parse_path(request.target)).decode(errors="replace")


def _create_routing_error(request: Request, route: _Route) -> Response:
    status, reason = (405, "Method Not Allowed") if route.handlers else (404, "Not Found")
    error = DraftmarkError(ErrorCode.INVALID_REQUEST, f"{_describe_request(request)}: {reason}")
    return _create_error_response(error, status)


def _create_error_response(error: DraftmarkError, status: int) -> Response:
    headers, is_retryable = JSON_HEADERS, error.retryable
    if is_retryable:
        headers += b"Retry-After: 1\r\n"
    if error.code is ErrorCode.UNAUTHENTICATED:
        headers += b"WWW-Authenticate: Bearer\r\n"
    body = {"error": {"code": error.code, "message": error.message, "retryable": is_retryable}}
    return Response([msgspec.json.encode(body)], headers, status)
