"""Routes for shares, groups and the audit log."""

from typing import Annotated

import msgspec
from fastapi import APIRouter, Path, Query

from kinmul.coordinator.api import views
from kinmul.coordinator.api.cohorts import refuse_sharing
from kinmul.coordinator.api.jobs import Limit
from kinmul.coordinator.service import Caller, Reference, Served, Service, Whose, not_found
from kinmul.errors import Refused
from kinmul.ledger.access.sharing import owner_of
from kinmul.ledger.idempotency import has_turn
from kinmul.planning.plan import CohortFacts
from kinmul.protocol import models

Group = Annotated[models.GroupName, Path()]

router = APIRouter(prefix="/v1", tags=["access"])


@router.put("/shares/{subject}/{recipient}", status_code=204)
async def share(
    subject: Reference, recipient: Reference, user: Caller, service: Served, key: models.Key | None = None
) -> None:
    """Lets a user, or a group that you are in, use one of your cohorts or read one of your results.

    `subject` is the ID of the cohort or the job. A result that was computed from another user's cohort can
    be shared only with those who have been given that cohort too.
    """
    is_job = subject.startswith("j-")
    cohort = None if is_job else (await service.ledger.cohorts.find(user.name, subject)).get(subject)
    is_own_view = cohort and cohort.facts.view and cohort.user == user.name and not cohort.borrowed_from
    if cohort and is_own_view and await service.ledger.sharing.knows(user.name, recipient):
        await _copy_to_share(service, user.name, cohort.facts, key)
    if not await service.ledger.sharing.share(user.name, subject, recipient, key):
        if cohort:
            refuse_sharing(cohort.borrowed_from)
        raise not_found("cohort or job", subject)


async def _copy_to_share(service: Service, user: str, view: CohortFacts, key: str | None) -> None:
    """If it is refused, no other copy of the request shares the view later."""
    try:
        if not await service.ledger.sharing.is_void(user, view.id, key):
            await views.make_real(service, user, view)
    except Refused:
        if not has_turn(key) or await service.ledger.sharing.is_void(user, view.id, key, refusing=True):
            raise


@router.delete("/shares/{subject}/{recipient}", status_code=204)
async def unshare(
    subject: Reference, recipient: Reference, user: Caller, service: Served, key: models.Key | None = None
) -> None:
    """Takes a share back. The recipient keeps the jobs that were accepted before, and their results."""
    if not await service.ledger.sharing.unshare(user.name, subject, recipient, key):
        raise not_found("cohort or job", subject)


@router.delete("/shares/{subject}", status_code=204)
async def make_private(
    subject: Reference, user: Caller, service: Served, key: models.Key | None = None
) -> None:
    """Takes back every share of a job, or of all versions of a cohort, also that with everyone."""
    if not await service.ledger.sharing.unshare(user.name, subject, None, key):
        raise not_found("cohort or job", subject)


@router.get("/groups")
async def list_groups(whose: Whose, service: Served) -> list[models.GroupInfo]:
    """Lists the groups that you are in."""
    return [
        models.GroupInfo(name=group.name, owner=owner_of(group.name), members=group.members)
        for group in await service.ledger.sharing.groups(whose)
    ]


@router.put("/groups/{group}/members/{member}", status_code=204)
async def add_member(
    group: Group, member: Reference, user: Caller, service: Served, key: models.Key | None = None
) -> None:
    """Adds a user to a group of yours, which is made if need be. Your groups are called YOU:NAME."""
    await service.ledger.sharing.add_member(user.name, group, member, key)


@router.delete("/groups/{group}/members/{member}", status_code=204)
async def remove_member(
    group: Group, member: Reference, user: Caller, service: Served, key: models.Key | None = None
) -> None:
    """Removes a user from a group of yours, or yourself from somebody else's."""
    await service.ledger.sharing.remove_member(user.name, group, member, key)


@router.delete("/groups/{group}", status_code=204)
async def delete_group(group: Group, user: Caller, service: Served, key: models.Key | None = None) -> None:
    """Deletes a group of yours, and ends all that was shared with it."""
    await service.ledger.sharing.delete_group(user.name, group, key)


@router.get("/audit")
async def read_audit_log(
    whose: Whose,
    service: Served,
    subject: models.Name | None = None,
    actor: models.Name | None = None,
    before: Annotated[int | None, Query(ge=1, le=2**53)] = None,
    limit: Limit = 100,
    all_versions: bool = False,
) -> list[models.AuditEntry]:
    """Lists what was done with your cohorts, results, groups and token, newest first.

    For the next page, pass the last entry's ID as `before`. With `all_versions`, a cohort's ID stands for
    all its versions.
    """
    found = await service.ledger.audit.newest(
        whose, subject=subject, actor=actor, before=before, limit=limit, all_versions=all_versions
    )
    return [models.AuditEntry(**msgspec.structs.asdict(entry)) for entry in found]
