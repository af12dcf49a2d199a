"""Routes for users, their tokens, and the data that they leave behind."""

import hmac
import logging
from datetime import UTC, datetime, timedelta
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request

from kinmul.coordinator.api.gate import new_token
from kinmul.coordinator.api.jobs import Attempt, Limit
from kinmul.coordinator.service import Caller, Reference, Served, Service, not_found, require_admin
from kinmul.errors import Refused
from kinmul.ledger.access.users import ADMIN, User
from kinmul.ledger.idempotency import has_turn
from kinmul.net.proof import token_hash
from kinmul.protocol import models
from kinmul.store import versions

Days = Annotated[int, Query(ge=1, le=36_500)]

router = APIRouter(prefix="/v1", tags=["users"])
log = logging.getLogger(__name__)


@router.get("/me")
async def me(user: Caller, service: Served) -> models.UserInfo:
    return (await _accounts(service, user.name))[0]


@router.post("/me/token")
async def renew_token(request: Request, user: Caller, service: Served) -> models.Token:
    """Returns a new token with a full lifetime.

    The old one works until the new one is first used, so an answer that is lost locks nobody out.
    """
    _require_not_configured(user.name)
    token = new_token()
    expires_at = await service.ledger.users.renew(user.name, request.state.token_hash, token_hash(token))
    return models.Token(name=user.name, token=token, expires_at=expires_at)


@router.post("/keys")
async def issue_key(_: Caller, service: Served) -> models.IssuedKey:
    """Returns a key for one change of a share, a group, a user or a worker.

    That change is refused if one of yours with a later key has reached the same thing first.
    """
    return models.IssuedKey(key=await service.ledger.users.issue_key())


@router.get("/usage")
async def list_usage(user: Caller, service: Served, days: Days = 30) -> list[models.Usage]:
    """Lists your jobs' CPU time in so many days, today included, and your stored bytes.

    An administrator gets a line for each user.
    """
    first = datetime.now(UTC).date() - timedelta(days - 1)
    found = await service.ledger.usage.since(first, None if user.admin else user.name)
    return [models.Usage(**msgspec.structs.asdict(each), since=first) for each in found]


@router.get("/users")
async def list_users(user: Caller, service: Served) -> list[models.UserInfo]:
    require_admin(user)
    return await _accounts(service, None)


@router.post("/users")
async def add_user(
    asked: models.NewUser, user: Caller, service: Served, attempt: Attempt = None
) -> models.Token:
    """Adds a user and returns their token. Only its hash is kept, so it cannot be shown again.

    Copies of the request that have the same `Kinmul-Attempt` get the same token.
    """
    require_admin(user)
    token, added = _token_for(service, attempt, user.name, asked.name), User(asked.name, asked.admin)
    if not await service.ledger.users.add(
        added, token_hash(token), by=user.name, lifetime_s=asked.lifetime_s, renewable=asked.renewable
    ):
        raise Refused("bad-input", f"the user {asked.name!r} exists; replace their token if it was lost")
    log.info("%s added the user %s", user.name, asked.name)
    return await _issued(service, asked.name, token)


@router.post("/users/{name}/token")
async def replace_token(
    name: Reference,
    user: Caller,
    service: Served,
    terms: models.TokenTerms | None = None,
    key: models.Key | None = None,
    attempt: Attempt = None,
) -> models.Token:
    """Returns a new token for a user. The old one stops working.

    Copies of the request that have the same issued key and `Kinmul-Attempt` get the same token.
    """
    # Without such a key, an attempt that is used again would bring an earlier token back.
    token = _token_for(service, attempt, user.name, name, key) if has_turn(key) else new_token()
    await _set_token(service, user, name, token_hash(token), key, terms or models.TokenTerms())
    if not await service.ledger.users.holder_of(token_hash(token)):
        raise Refused("bad-input", models.KEY_USED)
    return await _issued(service, name, token)


@router.delete("/users/{name}/token", status_code=204)
async def revoke_token(name: Reference, user: Caller, service: Served, key: models.Key | None = None) -> None:
    await _set_token(service, user, name, None, key, models.TokenTerms())


@router.get("/users/{name}/data")
async def list_user_data(
    name: Reference, user: Caller, service: Served, before: models.Name | None = None, limit: Limit = 100
) -> list[models.StoredItem]:
    """Lists a user's cohorts, unfinished uploads and jobs, newest first, without their contents.

    For the next page, pass the last ID as `before`.
    """
    require_admin(user)
    if not await _accounts(service, name):
        raise not_found("user", name)
    items = await service.ledger.erasure.stored_by(user.name, name, before, limit)
    return [models.StoredItem(**msgspec.structs.asdict(item)) for item in items]


@router.delete("/users/{name}/data", status_code=204)
async def erase_user(name: Reference, user: Caller, service: Served, key: models.Key | None = None) -> None:
    """Deletes the cohorts, jobs, shares and groups of a user whose token was revoked or has expired.

    Others lose their access at once. A long history is deleted in the background.
    """
    require_admin(user)
    _require_not_configured(name)
    await versions.refuse(service.config, f"erase {name}")
    if not await service.ledger.erasure.erase(user.name, name, key):
        raise not_found("user", name)
    log.info("%s erased the user %s", user.name, name)


async def _accounts(service: Service, name: str | None) -> list[models.UserInfo]:
    quota = service.config.policy.quota_bytes
    return [
        models.UserInfo(**msgspec.structs.asdict(account), quota_bytes=quota)
        for account in await service.ledger.users.accounts(name)
    ]


def _token_for(service: Service, attempt: str | None, *request: str | None) -> str:
    """The same for all copies of a request, so that any answer has it. The attempt is stored nowhere."""
    if not attempt:
        return new_token()
    secret = service.config.secrets.admin_token.encode()
    return new_token(hmac.digest(secret, msgspec.json.encode(["token", attempt, *request]), "sha256"))


async def _issued(service: Service, name: str, token: str) -> models.Token:
    [account] = await service.ledger.users.accounts(name)
    return models.Token(name=name, token=token, expires_at=account.expires_at)


async def _set_token(
    service: Service, user: User, name: str, hashed: str | None, key: str | None, terms: models.TokenTerms
) -> None:
    require_admin(user)
    _require_not_configured(name)
    if not await service.ledger.users.set_token(
        name, hashed, key, by=user.name, lifetime_s=terms.lifetime_s, renewable=terms.renewable
    ):
        raise not_found("user", name)
    log.info("%s %s the token of %s", user.name, "replaced" if hashed else "revoked", name)


def _require_not_configured(name: str) -> None:
    if name == ADMIN.name:
        raise Refused(
            "bad-input", f"the token of {name!r} is in the cluster's configuration; change it there"
        )
