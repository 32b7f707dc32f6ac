"""The web console: static files that hold no data, and call the HTTP interface with the user's token."""

from importlib.resources import files

from aiohttp import web

_FILES = {
    "/console": ("index.html", "text/html"),
    "/console/style.css": ("style.css", "text/css"),
    "/console/main.js": ("main.js", "text/javascript"),
    "/console/cells.js": ("cells.js", "text/javascript"),
    "/console/chart.js": ("chart.js", "text/javascript"),
    "/console/elements.js": ("elements.js", "text/javascript"),
}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


def create_console_routes() -> list[web.RouteDef]:
    return [web.get(path, _serve_file) for path in _FILES]


async def _serve_file(request: web.Request) -> web.Response:
    file_name, content_type = _FILES[request.path]
    body = files(__name__).joinpath(file_name).read_bytes()
    return web.Response(body=body, content_type=content_type, charset="utf-8", headers=_HEADERS)
