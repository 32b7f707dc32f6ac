"""The web console: static files that hold no data, and call the HTTP interface with the user's token."""

from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from draftmark.protocols.http.messages import Request

_DIRECTORY = Path(__file__).parent
_FILES = {
    **dict.fromkeys(("/", "/console"), _DIRECTORY / "index.html"),
    **{f"/console/{path.name}": path for path in _DIRECTORY.rglob("*") if path.suffix in (".css", ".js")},
}
_CONTENTS = {path: path.read_bytes() for path in _FILES.values()}
_CONTENT_TYPES = {".html": b"text/html", ".css": b"text/css", ".js": b"text/javascript"}
_CHUNK_BYTES = 32 << 10  # Bounds the memory of a client that does not read.
_HEADERS = (
    b"Content-Security-Policy: default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'\r\n"
    b"X-Content-Type-Options: nosniff\r\nCache-Control: no-cache\r\nContent-Type: %b; charset=utf-8\r\n"
)


def create_console_handlers() -> dict[str, Callable[[Request], Awaitable[None]]]:
    return {url_path: partial(_send_file, path) for url_path, path in _FILES.items()}


async def _send_file(path: Path, request: Request) -> None:
    content = memoryview(_CONTENTS[path])  # A slice of bytes would be a copy in each connection's write buffer.
    request.start_response(_HEADERS % _CONTENT_TYPES[path.suffix], len(content))
    for start in range(0, len(content), _CHUNK_BYTES):
        await request.write_body(content[start : start + _CHUNK_BYTES])
