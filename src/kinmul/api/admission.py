"""From a submission to an accepted job: the checks, the search for a stored table, and the plan."""

import logging
import time
from bisect import bisect
from dataclasses import dataclass

import msgspec

import kinmul
from kinmul import wire
from kinmul.api import labels
from kinmul.api.reports import plan_info
from kinmul.api.service import Service, not_found
from kinmul.errors import Refused
from kinmul.genotypes.chunks import digest
from kinmul.ledger.cohorts import CohortRecord
from kinmul.ledger.jobs import JobRecord, Order, Stored, Work, key_spent, too_many
from kinmul.scheduling.costs import Forecast, forecast
from kinmul.scheduling.fairness import rank
from kinmul.scheduling.plan import Cohort, Plan, Reducer, Request
from kinmul.scheduling.planner import plan as choose_plan
from kinmul.scheduling.pool import WorkerView

# Seconds of the whole pool that part small jobs from medium and large. A user's jobs are counted in each
# class apart, so that their small ones do not wait behind their own large ones.
SIZE_CLASSES_S = (1, 30)

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Wish:
    """A submission whose cohorts have been found."""

    user: str
    asked: wire.Submission
    a: CohortRecord
    b: CohortRecord

    @property
    def reducer(self) -> Reducer:
        within = self.asked.reducer == "kinship" and self.a.facts.id == self.b.facts.id
        return Reducer(self.asked.reducer, self.asked.minimum, within)

    @property
    def contents(self) -> list[str]:
        """What names this table, and then its transpose."""
        sides = self.a.facts.digest, self.b.facts.digest
        return [_digest_of(*sides, self.reducer), _digest_of(*reversed(sides), self.reducer)]

    @property
    def order(self) -> Order:
        options = self.asked.model_dump(exclude={"a", "b", "key"}, exclude_defaults=True)
        return Order(
            user=self.user,
            key=self.asked.key,
            worded=_worded(self.asked),
            meant=_digest_of(self.contents[0], self.a.label_digests, self.b.label_digests, options),
            content=self.contents[0],
            a=self.a.facts.id,
            b=self.b.facts.id,
            version=kinmul.__version__,
        )

    def request(self, split_both: bool) -> Request:
        code = self.asked.model_dump(include={"scheme", "p", "q", "workers", "basis", "prime_bits"})
        split_both = split_both or self.asked.split_both
        return Request(a=self.a.facts, b=self.b.facts, reducer=self.reducer, split_both=split_both, **code)

    def reusable(self, stored: list[Stored]) -> Stored | None:
        """A stored table that was computed with whatever the submission says about its code."""
        if not self.asked.reuse or self.asked.prime_bits:
            return None
        code = self.asked.model_dump(include={"scheme", "p", "q", "workers", "basis"}, exclude_none=True)
        fitting = [table for table in stored if all(getattr(table.plan, k) == v for k, v in code.items())]
        if self.asked.split_both:
            fitting = [table for table in fitting if min(table.plan.p, table.plan.q) >= 2]
        return min(fitting, key=lambda table: table.content != self.contents[0], default=None)


async def submit(service: Service, user: str, asked: wire.Submission) -> JobRecord:
    try:
        wish = await _wish(service, user, asked)
    except Refused:
        # A retry still gets its job, though a cohort was deleted since.
        earlier = await service.ledger.jobs.with_key(user, asked.key)
        if earlier and earlier.worded == _worded(asked):
            return earlier
        raise
    job = await _admit(service, wish)
    if job.meant != wish.order.meant:
        raise Refused(
            "bad-input",
            f"the key {asked.key!r} belongs to job {job.id}, which has other cohorts or options; choose "
            "another key",
        )
    return job


async def dry_run(service: Service, user: str, asked: wire.Submission) -> wire.DryRun:
    wish = await _wish(service, user, asked)
    stored = wish.reusable((await service.ledger.jobs.precedents(user, None, wish.contents)).stored)
    if stored:
        plan, cost = stored.plan, Forecast(0, 0, 0, stored.table_bytes, 0)
    else:
        request = wish.request(service.config.policy.split_both)
        plan, cost = await service.aside(_plan, request, service.runner.pool())
    return wire.DryRun(
        plan=plan_info(plan),
        shape=(wish.a.facts.samples, wish.b.facts.samples),
        stripes=len(plan.stripes),
        reused=stored is not None,
        seconds=cost.seconds,
        cpu_s=cost.cpu_s,
        bytes_moved=cost.bytes_moved,
        table_bytes=cost.table_bytes,
        multiply_adds=cost.multiply_adds,
    )


async def _admit(service: Service, wish: Wish) -> JobRecord:
    jobs, policy, key = service.ledger.jobs, service.config.policy, wish.asked.key
    before = await jobs.precedents(wish.user, key, wish.contents if wish.asked.reuse else [])
    if before.key_taken:
        if job := await jobs.with_key(wish.user, key):
            return job
        raise key_spent(key)
    if (stored := wish.reusable(before.stored)) and (job := await jobs.reuse(wish.order, stored.id)):
        log.info("accepted, with the table of %s", stored.id, extra={"job": job.id})
        return job
    if len(before.unfinished) >= policy.queued_jobs_per_user:  # before planning, so that a flood costs little
        raise too_many(len(before.unfinished))
    pool = service.runner.pool()
    plan, cost = await service.aside(_plan, wish.request(policy.split_both), pool)
    rate = sum(worker.rate for worker in pool if worker.live) or sum(worker.rate for worker in pool)
    work = Work(
        plan=plan,
        multiply_adds=cost.multiply_adds,
        table_bytes=cost.table_bytes,
        size_class=bisect(SIZE_CLASSES_S, cost.multiply_adds / rate),
        rank=rank(time.time(), cost.multiply_adds, before.unfinished, rate),
    )
    job = await jobs.accept(wish.order, work)
    service.runner.wake()
    log.info("accepted: p=%d q=%d on %d workers", plan.p, plan.q, plan.workers, extra={"job": job.id})
    return job


def _plan(request: Request, pool: list[WorkerView]) -> tuple[Plan, Forecast]:
    plan = choose_plan(request, pool)
    return plan, forecast(plan, pool)


async def _wish(service: Service, user: str, asked: wire.Submission) -> Wish:
    if asked.reducer != "kinship" and asked.minimum is not None:
        raise Refused("bad-input", "a minimum applies only to kinship")
    references = asked.a, asked.b or asked.a
    found = await service.ledger.cohorts.find(user, *references)
    for reference in references:
        if reference not in found:
            raise not_found("cohort", reference)
        if asked.missing == "refuse":
            _refuse_missing(reference, found[reference].facts)
    wish = Wish(user, asked, *(found[reference] for reference in references))
    await _match_markers(service, wish)
    return wish


def _refuse_missing(reference: str, cohort: Cohort) -> None:
    if cohort.missing:
        raise Refused(
            "bad-input",
            f"cohort {reference!r} has {cohort.missing:,} missing calls; impute or filter them, or "
            "pass --missing pairwise to count over the markers called in both samples",
        )


async def _match_markers(service: Service, wish: Wish) -> None:
    a, b = wish.a, wish.b
    first, second = (repr(cohort.name or cohort.facts.id) for cohort in (a, b))
    if a.facts.markers != b.facts.markers:
        raise Refused(
            "bad-input",
            f"cohort {first} has {a.facts.markers:,} markers and {second} has {b.facts.markers:,}; pass "
            "--align to use those they share",
        )
    digests = {cohort.label_digests.get("markers") for cohort in (a, b)}
    if None in digests or len(digests) == 1:
        return
    of_a, of_b = [await service.ledger.cohorts.labels(wish.user, cohort.facts.id) for cohort in (a, b)]
    if of_a is None or of_b is None:
        raise not_found("cohort", (a if of_a is None else b).facts.id)
    if why := await service.aside(labels.differences, of_a, of_b):
        raise Refused("bad-input", f"{first} and {second}: {why}")


def _worded(asked: wire.Submission) -> str:
    return _digest_of(asked.model_dump(exclude_defaults=True))


def _digest_of(*values: object) -> str:
    return digest(msgspec.json.encode(values, order="sorted"))
