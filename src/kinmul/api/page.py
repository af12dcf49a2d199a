"""The web page's files. They hold no data: the page asks for a token, and then calls the API like anybody."""

from importlib.resources import files

from fastapi import APIRouter, Response
from starlette.exceptions import HTTPException

from kinmul.api.service import Served
from kinmul.config import Config

_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript", "svg": "image/svg+xml"}
_FILES = {file.name: file.read_bytes() for file in (files("kinmul.api") / "web").iterdir()}

router = APIRouter(include_in_schema=False)


@router.get("/")
async def index(service: Served) -> Response:
    return await page_file("index.html", service)


@router.get("/web/{name}")
async def page_file(name: str, service: Served) -> Response:
    if name not in _FILES:
        raise HTTPException(404)
    headers = {
        "Content-Security-Policy": _policy(service.config),
        "X-Content-Type-Options": "nosniff",
        "Referrer-Policy": "no-referrer",
        "Cache-Control": "no-cache",
    }
    return Response(_FILES[name], headers=headers, media_type=_TYPES[name.rpartition(".")[2]])


def _policy(config: Config) -> str:
    """The browser itself then keeps the page, which holds a token, from talking to anybody else."""
    stores = config.external.store_endpoint or " ".join(
        f"{n.host}:{n.port}" for n in config.nodes_of("store")
    )
    return f"default-src 'self'; connect-src 'self' {stores}; frame-ancestors 'none'; form-action 'none'"
