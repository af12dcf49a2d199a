"""Routes for running the service: workers, health and metrics."""

import hmac
import logging
from ipaddress import IPv4Address
from typing import Annotated

import msgspec
from fastapi import APIRouter, Header, Response
from prometheus_client import CONTENT_TYPE_LATEST

import kinmul
from kinmul.coordinator.service import Caller, Reference, Served, require_admin
from kinmul.errors import Refused, Unavailable
from kinmul.ledger.access.users import User
from kinmul.net import certificates
from kinmul.net.proof import token_hash
from kinmul.planning.pool import WorkerView
from kinmul.planning.topology import rack_of
from kinmul.protocol import models
from kinmul.protocol.members import Member
from kinmul.protocol.tasks import PROTOCOL

router = APIRouter(tags=["operation"])
open_router = APIRouter(tags=["operation"])
log = logging.getLogger(__name__)


@open_router.get("/healthz")
async def health(service: Served) -> dict[str, str]:
    """Answers 200 once this coordinator has reached the ledger and contacted the workers."""
    if not service.migrated.is_set():
        raise Unavailable("the ledger has not yet been reached")
    if service.ledger.marks.refusal:  # which names cohorts, and anybody may ask here
        raise Unavailable("the ledger and the store do not agree; run `kinmul doctor`")
    service.runner.census()
    return {"status": "ok"}


@open_router.post("/pool/certificate", include_in_schema=False)
async def issue_certificate(
    host: IPv4Address, service: Served, authorization: Annotated[str, Header()] = ""
) -> Response:
    """Gives a head or worker that is starting a certificate for its address, which Ray will check."""
    config = service.config
    if not hmac.compare_digest(token_hash(authorization), token_hash(f"Bearer {config.secrets.pool_key}")):
        raise Refused("unauthorized", "this is not the pool's key; copy cluster.pool.toml to the node again")
    issued = config.tls and certificates.for_pool(config.tls, str(host))
    return Response(msgspec.json.encode(issued), media_type="application/json")


@router.get("/metrics", response_class=Response, responses={200: {"content": {"text/plain": {}}}})
async def metrics(service: Served) -> Response:
    """Returns metrics for Prometheus. Any user may read them, since they name no user, cohort or job."""
    jobs, workers = await service.ledger.jobs.counts(), await list_workers(service)
    await service.metrics.read_ledger(service.ledger)
    return Response(
        service.metrics.render(jobs, workers, len(service.warnings)), media_type=CONTENT_TYPE_LATEST
    )


@router.get("/v1/service")
async def describe_service(user: Caller, service: Served) -> models.ServiceInfo:
    require_admin(user)
    return models.ServiceInfo(coordinator=service.name, version=kinmul.__version__, warnings=service.warnings)


@router.get("/v1/workers")
async def list_workers(service: Served) -> list[models.WorkerInfo]:
    """Lists every registered worker, with its state as this coordinator sees it."""
    members = service.runner.with_running(await service.ledger.members.all())
    views = {view.name: view for view in service.runner.pool()}
    return [_worker(member, views.get(member.name)) for member in members]


@router.post("/v1/workers/{name}/release", status_code=204)
async def release_worker(
    name: Reference, user: Caller, service: Served, key: models.Key | None = None
) -> None:
    """Ends a worker's quarantine or draining, or the draining of a machine."""
    require_admin(user)
    _record(user, "released", name, await service.ledger.members.release(name, key))
    service.runner.worker_released(name)


@router.post("/v1/workers/{name}/drain", status_code=204)
async def drain_worker(name: Reference, user: Caller, service: Served, key: models.Key | None = None) -> None:
    """Gives a worker, or all the workers of a machine, no new work."""
    require_admin(user)
    _record(user, "drained", name, await service.ledger.members.drain(name, key))


@router.delete("/v1/workers/{name}", status_code=204)
async def forget_worker(
    name: Reference, user: Caller, service: Served, key: models.Key | None = None
) -> None:
    """Forgets a worker, also one that has left, or a machine's. One that still runs will register again."""
    require_admin(user)
    _record(user, "forgot", name, await service.ledger.members.forget(name, key))


def _record(user: User, action: str, name: str, found: bool) -> None:
    if not found:
        raise Refused("not-found", f"no worker or machine is called {name!r}; see `kinmul workers`")
    log.info("%s %s the worker %s", user.name, action, name)


def _worker(member: Member, view: WorkerView | None) -> models.WorkerInfo:
    return models.WorkerInfo(
        name=member.name,
        machine=member.machine,
        rack=rack_of(member),
        pid=member.pid,
        state=_state(member, view),
        quarantined=member.quarantined,
        note=_incompatibility(member) or member.quarantined,
        cores=member.cores,
        rate=member.rate,
        memory_bytes=member.memory_bytes,
        backlog_s=view.backlog_s if view else 0,
        kernel=member.kernel,
        version=member.version,
    )


def _incompatibility(member: Member) -> str | None:
    if member.compatible:
        return None
    return (
        f"it runs kinmul {member.version} with protocol {member.protocol}, and this coordinator "
        f"{kinmul.__version__} with protocol {PROTOCOL}; upgrade the older one"
    )


def _state(member: Member, view: WorkerView | None) -> models.WorkerState:
    if _incompatibility(member) and view is None:  # else this coordinator has yet to hear of it
        return "incompatible"
    if member.quarantined:
        return "quarantined"
    if member.draining:
        return "draining"
    if view is None or not view.live:
        return "down"
    return "slow" if view.slow else "live"
