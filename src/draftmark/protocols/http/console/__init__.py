"""The web console: static files that hold no data, and call the HTTP interface with the user's token."""

from pathlib import Path

from aiohttp import web

_DIRECTORY = Path(__file__).parent
_FILES = {
    **dict.fromkeys(("/", "/console"), _DIRECTORY / "index.html"),
    **{f"/console/{path.name}": path for path in _DIRECTORY.rglob("*") if path.suffix in (".css", ".js")},
}
_CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript"}
_CHUNK_BYTES = 32 << 10  # Bounds the memory of a client that does not read.
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


def create_console_routes() -> list[web.RouteDef]:
    return [web.get(path, _serve_file) for path in _FILES]


async def _serve_file(request: web.Request) -> web.StreamResponse:
    path = _FILES[request.path]
    headers = {**_HEADERS, "Content-Type": f"{_CONTENT_TYPES[path.suffix]}; charset=utf-8"}
    return web.FileResponse(path, _CHUNK_BYTES, headers=headers)
