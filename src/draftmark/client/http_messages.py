"""The client's side of HTTP/1.1, without I/O. See journal/request-path.md."""

import re
from collections.abc import Mapping
from urllib.parse import quote, urlsplit

import httptools

from draftmark.errors import DraftmarkError, ErrorCode

_CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f\ud800-\udfff]")


class Endpoint:
    """A gateway's URL, and the token for it."""

    def __init__(self, url: str, token: str) -> None:
        if "@" in url:  # Errors name the URL.
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, "a URL must not have credentials; pass them as the token")
        if _CONTROL_CHARACTER.search(token):
            raise DraftmarkError(ErrorCode.UNAUTHENTICATED, "the token contains a character that no token has")
        self.url = url.rstrip("/")
        try:
            parts = urlsplit(self.url)
            if parts.scheme not in ("http", "https") or not parts.hostname or _CONTROL_CHARACTER.search(url):
                raise ValueError("it lacks a scheme or a host")
            self.has_tls = parts.scheme == "https"
            self.host, self.port = parts.hostname, parts.port or (443 if self.has_tls else 80)
            authority = parts.netloc.encode("idna").decode()
        except ValueError as error:
            raise DraftmarkError(
                ErrorCode.INVALID_REQUEST, f"expected an http(s):// URL, got {url!r}: {error}"
            ) from None
        self._path_prefix = quote(parts.path, safe="/%:;=,+")
        self._headers = f"Host: {authority}\r\nAuthorization: Bearer {token.strip()}\r\nUser-Agent: draftmark\r\n"

    def encode_head(self, method: str, path: str, headers: Mapping[str, str], body_bytes: int) -> bytes:
        """`path` is percent-encoded."""
        if _CONTROL_CHARACTER.search(path + "".join(headers.values())):
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, "the path or a header contains a control character")
        lines = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
        start = f"{method} {self._path_prefix}{path} HTTP/1.1\r\n"
        return f"{start}{self._headers}{lines}Content-Length: {body_bytes}\r\n\r\n".encode()


class ResponseReader:
    """Reads the responses of one connection, one at a time. The methods `on_*` are the parser's callbacks."""

    def __init__(self) -> None:
        self.status = 0
        self.is_reusable = False  # Whether the connection may take another request after the response.
        self._chunks: list[bytes] = []
        self._headers: dict[bytes, bytes] = {}
        self._is_complete = False
        self.on_body, self.on_header = self._chunks.append, self._headers.setdefault
        self._parser = httptools.HttpResponseParser(self)

    def feed_bytes(self, data: bytes) -> bytes | None:
        """Return the body once it is complete, or raise ConnectionError. Empty `data` is the end of the connection."""
        if data:
            try:
                self._parser.feed_data(data)
            except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
                raise ConnectionError(f"the response is not valid HTTP: {error}") from None
            if not self._is_complete:
                return None
        elif self._is_delimited_by_close():
            self.is_reusable = False
        else:
            raise ConnectionError("the connection closed before the end of the response")
        body, self._is_complete = b"".join(self._chunks), False
        self._chunks.clear()
        self._headers.clear()
        return body

    def _is_delimited_by_close(self) -> bool:
        names = set(map(bytes.lower, self._headers))
        return bool(self._chunks) and names.isdisjoint((b"content-length", b"transfer-encoding"))

    def on_headers_complete(self) -> None:
        self.status, self.is_reusable = self._parser.get_status_code(), self._parser.should_keep_alive()

    def on_message_complete(self) -> None:
        self._is_complete = self.status >= 200  # A 1xx response precedes the final one.
