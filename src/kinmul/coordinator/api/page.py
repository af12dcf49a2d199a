"""Serves the web page's files. They hold no data: the page asks for a token and then calls the API."""

from importlib.resources import files

from fastapi import APIRouter, Request, Response
from starlette.exceptions import HTTPException

from kinmul.coordinator.service import Served

_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript", "svg": "image/svg+xml"}
_FILES = {file.name: file.read_bytes() for file in (files("kinmul.coordinator") / "web").iterdir()}

router = APIRouter(include_in_schema=False)


@router.get("/")
async def index(service: Served, request: Request) -> Response:
    return await page_file("index.html", service, request)


@router.get("/web/{name}")
async def page_file(name: str, service: Served, request: Request) -> Response:
    if name not in _FILES:
        raise HTTPException(404)
    headers = {
        "Content-Security-Policy": _policy(service.gateways.addresses(request.url.hostname)),
        "X-Content-Type-Options": "nosniff",
        "Referrer-Policy": "no-referrer",
        "Cache-Control": "no-cache",
    }
    return Response(_FILES[name], headers=headers, media_type=_TYPES[name.rpartition(".")[2]])


def _policy(gateways: list[str]) -> str:
    """The page holds a token, so this policy lets it connect only to the coordinator and the gateways."""
    origins = " ".join(f"{each}/" for each in gateways)
    return f"default-src 'self'; connect-src 'self' {origins}; frame-ancestors 'none'; form-action 'none'"
