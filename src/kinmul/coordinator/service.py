"""What the routes work with, and who is calling."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Annotated, ParamSpec, TypeVar, cast

from fastapi import Depends, Path, Request

from kinmul.config import Config
from kinmul.coordinator.forecasts import Forecasts
from kinmul.coordinator.metrics import Metrics
from kinmul.coordinator.offload import PROCESSES, Offload
from kinmul.coordinator.plans import RecentPlans
from kinmul.coordinator.results.examiner import Examiner
from kinmul.coordinator.results.gateways import Gateways
from kinmul.coordinator.runner import Runner
from kinmul.coordinator.user_limits import Turns
from kinmul.errors import Refused
from kinmul.gateway.reading import Reader
from kinmul.integrity.witness import Witness
from kinmul.ledger import Ledger
from kinmul.ledger.access.users import User
from kinmul.ledger.fairness import FairSlots
from kinmul.protocol import models
from kinmul.store.client import Store
from kinmul.store.upload_guard import UploadGuard

P = ParamSpec("P")
T = TypeVar("T")


@dataclass(frozen=True)
class Service:
    config: Config
    name: str
    ledger: Ledger
    store: Store
    runner: Runner
    examiner: Examiner
    witness: Witness
    gateways: Gateways
    reader: Reader
    metrics: Metrics = field(default_factory=Metrics)
    turns: Turns = field(default_factory=Turns)
    offload: Offload = field(default_factory=Offload)
    upload_guard: UploadGuard = field(default_factory=UploadGuard)
    migrated: asyncio.Event = field(default_factory=asyncio.Event)
    bucket_claimed: asyncio.Event = field(default_factory=asyncio.Event)
    stored_counts: set[str] = field(default_factory=set)  # the keys of the marker counts that it has stored
    # By a user and a digest of markers that are all autosomal, the number of autosomes that was declared.
    autosomal_markers: dict[tuple[str, str], int | None] = field(default_factory=dict)
    # By a lookup's two cohorts, the number of markers that it compares. The oldest are dropped.
    compared_markers: dict[tuple[str, str], int] = field(default_factory=dict)
    forecasts: Forecasts = field(default_factory=Forecasts)
    plans: RecentPlans = field(default_factory=RecentPlans)
    warnings: list[str] = field(default_factory=list)
    # Few, because the threads share the interpreter with running jobs. A user has one at a time.
    threads: FairSlots = field(default_factory=lambda: FairSlots(2))
    # For requests that hold a whole result in memory. Any more of them would only wait for `offload`.
    whole_results: FairSlots = field(default_factory=lambda: FairSlots(PROCESSES))

    async def aside(self, work: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
        """Does a bounded amount of CPU work in a thread. Work that grows with a request goes to `offload`."""
        async with self.threads.held(None):
            return await asyncio.to_thread(work, *args, **kwargs)


def require_admin(user: User) -> None:
    if not user.admin:
        raise Refused("unauthorized", f"only an administrator may do this, and {user.name} is not one")


def not_found(kind: str, reference: str) -> Refused:
    """The same words whether it does not exist or is somebody else's."""
    return Refused("not-found", f"you have no {kind} {reference!r}")


# The two routes that every job takes call these themselves, since a dependency costs FastAPI much more.
def service_of(request: Request) -> Service:
    return cast(Service, request.app.state.service)


def caller_of(request: Request) -> User:
    return cast(User, request.state.user)


def whose_jobs(request: Request, everyone: bool) -> str | None:
    if everyone:
        require_admin(caller_of(request))
    return None if everyone else caller_of(request).name


# These are async only so that FastAPI does not send each of them to a thread.
async def _service(request: Request) -> Service:
    return service_of(request)


async def _caller(request: Request) -> User:
    return caller_of(request)


async def _whose(request: Request, everyone: bool = False) -> str | None:
    return whose_jobs(request, everyone)


Served = Annotated[Service, Depends(_service)]
Caller = Annotated[User, Depends(_caller)]
Whose = Annotated[str | None, Depends(_whose)]  # the user whose jobs are meant; None is anybody's
Reference = Annotated[models.Name, Path()]
