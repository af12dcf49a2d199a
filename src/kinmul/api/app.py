"""The HTTP application. `kinmul.wire` lists its routes."""

from typing import Any

from fastapi import Depends, FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from fastapi.security import HTTPBearer
from starlette.exceptions import HTTPException

import kinmul
from kinmul import wire
from kinmul.api import cohorts, jobs, operation, page, tables
from kinmul.api.gate import Gate, problem
from kinmul.api.service import Service

_PROBLEMS: dict[int | str, dict[str, Any]] = {
    "4XX": {"model": wire.Problem, "description": "Refused; nothing has changed"},
    503: {"model": wire.Problem, "description": "Try again, here or at another coordinator"},
}


def create(service: Service) -> FastAPI:
    app = FastAPI(
        title="kinmul",
        version=kinmul.__version__,
        docs_url=None,  # these pages load their scripts from the internet
        redoc_url=None,
        redirect_slashes=False,
        generate_unique_id_function=lambda route: route.name,
    )
    app.state.service = service
    described = [Depends(HTTPBearer(auto_error=False))]  # for OpenAPI; it is the gate that checks tokens
    for router in (cohorts.router, jobs.router, tables.router, operation.router):
        app.include_router(router, dependencies=described, responses=_PROBLEMS)
    app.include_router(operation.open_router, responses=_PROBLEMS)
    app.include_router(page.router)
    app.add_middleware(Gate, service=service)
    app.exception_handler(RequestValidationError)(_invalid)
    app.exception_handler(HTTPException)(_unrouted)
    return app


async def _invalid(_: Request, error: RequestValidationError) -> Response:
    faults = (f"{'.'.join(map(str, fault['loc']))[:100]}: {fault['msg']}" for fault in error.errors()[:3])
    return problem("bad-input", "; ".join(faults))


async def _unrouted(_: Request, error: HTTPException) -> Response:
    reason = "not-found" if error.status_code == 404 else "bad-input"
    response = problem(reason, f"{error.detail}; /openapi.json describes the routes", error.status_code)
    response.headers.update(error.headers or {})
    return response
