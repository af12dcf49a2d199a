"""The HTTP application. `kinmul.protocol.models` lists its routes."""

from functools import cache
from typing import Any

from fastapi import Depends, FastAPI, Request, Response, params
from fastapi.exceptions import RequestValidationError
from fastapi.security import HTTPBearer
from starlette.exceptions import HTTPException

import kinmul
from kinmul.builds import this_build
from kinmul.coordinator.api import (
    access,
    cohorts,
    deriving,
    expecting,
    ids,
    jobs,
    operation,
    page,
    sparse,
    summaries,
    tables,
    users,
)
from kinmul.coordinator.api.gate import RequestGate, problem
from kinmul.coordinator.service import Service
from kinmul.protocol import models

_PROBLEMS: dict[int | str, dict[str, Any]] = {
    "4XX": {"model": models.Problem, "description": "The request was refused, and nothing has changed"},
    503: {"model": models.Problem, "description": "Try again, here or at another coordinator"},
}


def create(service: Service) -> FastAPI:
    this_build()  # now, since an upgrade may replace the files while this process runs
    app = _routed()
    # RequestGate checks the tokens. As a dependency, the scheme would be parsed again for every request.
    app.openapi = cache(lambda: _routed(Depends(HTTPBearer(auto_error=False))).openapi())  # type: ignore[method-assign]
    app.state.service = service
    app.add_middleware(RequestGate, service=service)
    app.exception_handler(RequestValidationError)(_invalid)
    app.exception_handler(HTTPException)(_unrouted)
    return app


def _routed(*security: params.Depends) -> FastAPI:
    app = FastAPI(
        title="kinmul",
        version=kinmul.__version__,
        docs_url=None,  # these pages load their scripts from the internet
        redoc_url=None,
        redirect_slashes=False,
        generate_unique_id_function=lambda route: route.name,
    )
    for routes in (
        jobs,
        tables,
        cohorts,
        deriving,
        expecting,
        sparse,
        summaries,
        ids,
        access,
        users,
        operation,
    ):  # the busiest first
        app.include_router(routes.router, dependencies=security, responses=_PROBLEMS)
    app.include_router(operation.open_router, responses=_PROBLEMS)
    app.include_router(page.router)
    return app


async def _invalid(_: Request, error: RequestValidationError) -> Response:
    return problem("bad-input", models.describe_faults(error.errors()))


async def _unrouted(_: Request, error: HTTPException) -> Response:
    reason = "not-found" if error.status_code == 404 else "bad-input"
    response = problem(reason, f"{error.detail}; /openapi.json describes the routes", error.status_code)
    response.headers.update(error.headers or {})
    return response
