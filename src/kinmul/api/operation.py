"""Routes for running the service: users, workers, health and metrics."""

import logging

from fastapi import APIRouter, Response
from prometheus_client import CONTENT_TYPE_LATEST

import kinmul
from kinmul import wire
from kinmul.api.gate import new_token, token_hash
from kinmul.api.service import Caller, Reference, Served, Service, not_found, require_admin
from kinmul.errors import Refused, Unavailable
from kinmul.ledger.members import Member
from kinmul.ledger.users import ADMIN, User
from kinmul.scheduling.messages import PROTOCOL
from kinmul.scheduling.pool import WorkerView

router = APIRouter(tags=["operation"])
open_router = APIRouter(tags=["operation"])
log = logging.getLogger(__name__)


@open_router.get("/healthz")
async def health(service: Served) -> dict[str, str]:
    """200 once this coordinator has reached the ledger and looked at the pool."""
    if not service.migrated.is_set():
        raise Unavailable("the ledger has not yet been reached")
    service.runner.pool()
    return {"status": "ok"}


@router.get("/metrics", response_class=Response, responses={200: {"content": {"text/plain": {}}}})
async def metrics(service: Served) -> Response:
    """For Prometheus. Any user's token will do: they name no user, cohort or job."""
    jobs, workers = await service.ledger.jobs.counts(), await list_workers(service)
    return Response(
        service.metrics.render(jobs, workers, len(service.warnings)), media_type=CONTENT_TYPE_LATEST
    )


@router.get("/v1/service")
async def describe_service(user: Caller, service: Served) -> wire.ServiceInfo:
    require_admin(user)
    return wire.ServiceInfo(coordinator=service.name, version=kinmul.__version__, warnings=service.warnings)


@router.get("/v1/me")
async def me(user: Caller, service: Served) -> wire.UserInfo:
    return (await _accounts(service, user.name))[0]


@router.get("/v1/users")
async def list_users(user: Caller, service: Served) -> list[wire.UserInfo]:
    require_admin(user)
    return await _accounts(service, None)


@router.post("/v1/users")
async def add_user(asked: wire.NewUser, user: Caller, service: Served) -> wire.Token:
    """The token is shown this once. Only its hash is kept."""
    require_admin(user)
    token = new_token()
    if not await service.ledger.users.add(User(asked.name, asked.admin), token_hash(token)):
        raise Refused("bad-input", f"the user {asked.name!r} exists; replace their token if it was lost")
    log.info("%s added the user %s", user.name, asked.name)
    return wire.Token(name=asked.name, token=token)


@router.post("/v1/users/{name}/token")
async def replace_token(
    name: Reference, user: Caller, service: Served, key: wire.Key | None = None
) -> wire.Token:
    token = new_token()
    await _set_token(service, user, name, token_hash(token), key)
    if not await service.ledger.users.holder_of(token_hash(token)):
        raise Refused("bad-input", "a request with this key was served already; choose another key")
    return wire.Token(name=name, token=token)


@router.delete("/v1/users/{name}/token", status_code=204)
async def revoke_token(name: Reference, user: Caller, service: Served, key: wire.Key | None = None) -> None:
    await _set_token(service, user, name, None, key)


@router.get("/v1/workers")
async def list_workers(service: Served) -> list[wire.WorkerInfo]:
    """Every registered worker, as this coordinator finds it."""
    members = await service.ledger.members.all()
    views = {view.name: view for view in service.runner.pool()}
    return [_worker(member, views.get(member.name)) for member in members]


@router.post("/v1/workers/{name}/release", status_code=204)
async def release_worker(name: Reference, user: Caller, service: Served, key: wire.Key | None = None) -> None:
    """Ends quarantine and draining."""
    require_admin(user)
    _record(user, "released", name, await service.ledger.members.release(name, key))


@router.post("/v1/workers/{name}/drain", status_code=204)
async def drain_worker(name: Reference, user: Caller, service: Served, key: wire.Key | None = None) -> None:
    """Gives the worker no new work."""
    require_admin(user)
    _record(user, "drained", name, await service.ledger.members.drain(name, key))


@router.delete("/v1/workers/{name}", status_code=204)
async def forget_worker(name: Reference, user: Caller, service: Served, key: wire.Key | None = None) -> None:
    """For a machine that is gone for good. A worker that still runs will register again."""
    require_admin(user)
    _record(user, "forgot", name, await service.ledger.members.forget(name, key))


def _record(user: User, deed: str, name: str, found: bool) -> None:
    if not found:
        raise not_found("worker", name)
    log.info("%s %s the worker %s", user.name, deed, name)


async def _accounts(service: Service, name: str | None) -> list[wire.UserInfo]:
    quota = service.config.policy.quota_bytes
    return [
        wire.UserInfo(
            name=a.name, admin=a.admin, revoked=a.revoked, stored_bytes=a.stored_bytes, quota_bytes=quota
        )
        for a in await service.ledger.users.accounts(name)
    ]


async def _set_token(service: Service, user: User, name: str, hashed: str | None, key: str | None) -> None:
    require_admin(user)
    if name == ADMIN.name:
        raise Refused(
            "bad-input", f"the token of {name!r} is in the cluster's configuration; change it there"
        )
    if not await service.ledger.users.set_token(name, hashed, key):
        raise not_found("user", name)
    log.info("%s %s the token of %s", user.name, "replaced" if hashed else "revoked", name)


def _worker(member: Member, view: WorkerView | None) -> wire.WorkerInfo:
    return wire.WorkerInfo(
        name=member.name,
        machine=member.machine,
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
    if member.protocol == PROTOCOL:
        return None
    return (
        f"it runs kinmul {member.version} with protocol {member.protocol}, and this coordinator "
        f"{kinmul.__version__} with protocol {PROTOCOL}; upgrade the older"
    )


def _state(member: Member, view: WorkerView | None) -> wire.WorkerState:
    if _incompatibility(member) and view is None:  # else this coordinator has yet to hear of it
        return "incompatible"
    if member.quarantined:
        return "quarantined"
    if member.draining:
        return "draining"
    if view is None or not view.live:
        return "down"
    return "slow" if view.slow else "live"
