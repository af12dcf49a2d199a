"""From a submission to an accepted job: the checks, the search for a stored table, and the plan."""

import asyncio
import logging
import operator
import time
from bisect import bisect
from dataclasses import dataclass, replace
from functools import cached_property

import msgspec

from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.interface import OLDEST_PROTOCOL
from kinmul.analyses.kinds import BY_KIND, WITH_NUMBERS, AnyReducer
from kinmul.analyses.marker_lists import NO_LISTS, Lists
from kinmul.analyses.pc_relate import PcRelate
from kinmul.analyses.steps.interface import DIGITS, Analysis
from kinmul.analyses.steps.pca import Pca
from kinmul.builds import this_build
from kinmul.coordinator import counted_alleles, matrices, relating, sampling, steps
from kinmul.coordinator.cohorts import labels
from kinmul.coordinator.earlier import content_hash, plan_around
from kinmul.coordinator.plans import Planned
from kinmul.coordinator.reports import plan_info
from kinmul.coordinator.service import Service, not_found
from kinmul.data.chunks import digest
from kinmul.data.cohorts.source import IF_MERGED
from kinmul.data.species import Declaration
from kinmul.errors import Refused, Unavailable
from kinmul.integrity import bucket
from kinmul.ledger.records.cohorts import CohortRecord, PackedLabels
from kinmul.ledger.records.jobs import (
    JobRecord,
    JobRequest,
    StoredTable,
    Work,
    key_spent,
    too_many,
)
from kinmul.planning import growth
from kinmul.planning.census import Census
from kinmul.planning.costs import Forecast, predict
from kinmul.planning.plan import CohortFacts, Plan, Request
from kinmul.planning.planner import plan_for
from kinmul.planning.reservations import room_for
from kinmul.planning.steps import plan_steps
from kinmul.protocol import models
from kinmul.scheduling import fairness
from kinmul.store import keys
from kinmul.store.client import Changed

# The limits of small and of medium jobs, in seconds of the whole pool. A user's jobs are counted in each
# class apart, so that their small ones do not wait behind their own large ones.
SIZE_CLASSES_S = (1, 30)
REMEMBERED_MARKER_LISTS = 4096
STORE_COUNTS_S = 10.0  # a client hangs up after 30 s

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class ResolvedSubmission:
    """A submission whose cohorts have been found."""

    user: str
    asked: models.Submission
    a: CohortRecord
    b: CohortRecord
    attempt: str | None = None
    haploid: bool = False  # the cohort is declared so, and that changes the result
    lists: Lists = NO_LISTS

    @cached_property
    def reducer(self) -> AnyReducer:
        reducer = self._asked_reducer()
        return msgspec.structs.replace(reducer, haploid=True) if self.haploid else reducer

    def _asked_reducer(self) -> AnyReducer:
        if self.asked.new_from and self.asked.reducer != "kinship":
            raise Refused("bad-input", "only KING's kinship can be limited to the new pairs")
        if self.asked.reducer != "grm" and (self.asked.missing == "mean" or self.asked.marker_lists):
            raise Refused(
                "bad-input", 'only the reducer "grm" takes marker_lists, or "mean" for missing calls'
            )
        if part := relating.reducer_for(self.asked, self.a.facts, self.b.facts):
            return part
        if analysis := steps.analysis_for(self.asked, self.a.facts, self.b.facts):
            return analysis
        one_cohort = self.a.facts.id == self.b.facts.id
        reducer = BY_KIND[self.asked.reducer].asked(self.asked.minimum, one_cohort=one_cohort)
        if new_from := self.asked.new_from:
            sizes = [self.a.facts.samples, self.b.facts.samples][: 1 if one_cohort else 2]
            if len(new_from) != len(sizes) or new_from == sizes or any(map(operator.gt, new_from, sizes)):
                raise Refused(
                    "bad-input",
                    f"new_from needs a number for each cohort, up to {sizes}, and must leave a new sample",
                )
            reducer = msgspec.structs.replace(reducer, new_from=(new_from[0], new_from[-1]))
        if isinstance(reducer, GrmReducer):
            reducer = matrices.with_options(reducer, self.asked, self.lists)
        return reducer.with_method(self.asked.method) if self.asked.method else reducer

    @cached_property
    def contents(self) -> list[str]:
        """What names this table, and then its transpose."""
        sides = self.a.facts.digest, self.b.facts.digest
        return [content_hash(*sides, self.reducer), content_hash(*sides[::-1], self.reducer)]

    @cached_property
    def job_request(self) -> JobRequest:
        options = self.asked.model_dump(exclude={"a", "b", "key"}, exclude_defaults=True)
        return JobRequest(
            user=self.user,
            key=self.asked.key,
            request_hash=_request_hash(self.asked),
            resolved_hash=_digest_of(self.contents[0], self.a.label_digests, self.b.label_digests, options),
            content=self.contents[0],
            a=self.a.facts.id,
            b=self.b.facts.id,
            version=this_build(),
            attempt=self.attempt,
        )

    def request(self, split_both: bool) -> Request:
        code = self.asked.model_dump(include={"scheme", "p", "q", "workers", "basis", "prime_bits"})
        split_both = split_both or self.asked.split_both
        reducer = self._as_planned(self.reducer)
        b = self.a if isinstance(reducer, PcRelate) else self.b  # whose second cohort is its model
        return Request(a=self.a.facts, b=b.facts, reducer=reducer, split_both=split_both, **code)

    def reusable(self, stored: list[StoredTable]) -> StoredTable | None:
        """A stored table that was computed with whatever the submission says about its code."""
        if not self.asked.reuse or self.asked.prime_bits:
            return None
        code = self.asked.model_dump(include={"scheme", "p", "q", "workers", "basis"}, exclude_none=True)
        fitting = [table for table in stored if all(getattr(table.plan, k) == v for k, v in code.items())]
        fitting = [table for table in fitting if table.plan.reducer == self._as_planned(self.reducer)]
        if self.asked.screen != "auto":
            fitting = [
                table for table in fitting if table.plan.is_sampled == (self.asked.screen == "sampled")
            ]
        if self.asked.split_both:
            fitting = [table for table in fitting if min(table.plan.p, table.plan.q) >= 2]
        if (
            isinstance(self.reducer, Analysis | PcRelate | GrmReducer) or self.asked.new_from
        ):  # it has no transpose
            fitting = [table for table in fitting if table.content == self.contents[0]]
        return min(fitting, key=lambda table: table.content != self.contents[0], default=None)

    def _as_planned(self, reducer: AnyReducer) -> AnyReducer:
        return reducer.as_planned(has_missing=self.a.facts.missing + self.b.facts.missing > 0)


async def submit(service: Service, user: str, asked: models.Submission, attempt: str | None) -> JobRecord:
    try:
        resolved = replace(await _resolve(service, user, asked), attempt=attempt)
    except Refused:
        # A retry still gets its job, though a cohort was deleted since.
        earlier = await service.ledger.jobs.with_key(user, asked.key)
        if (
            earlier
            and earlier.request_hash == _request_hash(asked)
            and not await _names_other_cohorts(service, user, asked, earlier)
        ):
            return earlier
        raise
    job = await _admit(service, resolved)
    if job.resolved_hash != resolved.job_request.resolved_hash:
        raise Refused(
            "bad-input",
            f"the key {asked.key!r} belongs to job {job.id}, which has other cohorts or options; choose "
            "another key",
        )
    return job


async def _names_other_cohorts(service: Service, user: str, asked: models.Submission, job: JobRecord) -> bool:
    """Whether either side now means other contents than the job had. An ambiguous name is refused."""
    cohorts, references = service.ledger.cohorts, (asked.a, asked.b or asked.a)
    found = await cohorts.find(user, *references)
    for reference, used in zip(references, (job.a, job.b), strict=True):
        if reference in found and not await cohorts.are_alike(found[reference].facts.id, used):
            return True
    return False


async def dry_run(service: Service, user: str, asked: models.Submission) -> models.DryRun:
    resolved = await _resolve(service, user, asked)
    stored = resolved.reusable((await service.ledger.jobs.precedents(user, None, resolved.contents)).stored)
    if stored:
        plan, cost = stored.plan, Forecast(0, 0, 0, stored.table_bytes, 0)
    else:
        request, _ = await _request(service, resolved)
        (plan, cost), _ = await _plan_what_is_new(service, resolved, request, service.runner.census())
        cost = service.forecasts.calibration.corrected(plan, cost)
    return models.DryRun(
        plan=plan_info(plan, service.runner.bearable_losses),
        shape=(resolved.a.facts.samples, resolved.b.facts.samples),
        stripes=plan.stripe_count,
        reused=stored is not None,
        seconds=cost.seconds,
        cold_seconds=cost.cold_seconds,
        cpu_s=cost.cpu_s,
        bytes_moved=cost.bytes_moved,
        table_bytes=cost.table_bytes,
        multiply_adds=cost.multiply_adds,
    )


async def _admit(service: Service, resolved: ResolvedSubmission) -> JobRecord:
    jobs, policy, key = service.ledger.jobs, service.config.policy, resolved.asked.key
    before = await jobs.precedents(resolved.user, key, resolved.contents if resolved.asked.reuse else [])
    if before.key_taken:
        if job := await jobs.with_key(resolved.user, key):
            return job
        raise key_spent(key)
    if resolved.asked.reducer not in WITH_NUMBERS:
        await counted_alleles.refuse_opposite(service, resolved.user, resolved.a, resolved.b)
    if (stored := resolved.reusable(before.stored)) and (
        job := await jobs.reuse(resolved.job_request, stored.id)
    ):
        log.info("accepted, with the table of %s", stored.id, extra={"job": job.id})
        return job
    if len(before.unfinished) >= policy.queued_jobs_per_user:  # before planning, so that a flood costs little
        raise too_many(len(before.unfinished))
    request, counts = await _request(service, resolved)
    pool = service.runner.census()
    (plan, cost), adopted_bytes = await _plan_what_is_new(service, resolved, request, pool)
    if isinstance(plan.reducer, PcRelate):
        plan = msgspec.structs.replace(plan, model=resolved.b.facts)
    if plan.protocol > OLDEST_PROTOCOL:
        await _require_upgraded(service, pool, plan.protocol)
    await asyncio.gather(
        *(_store_counts(service, *each) for each in zip((resolved.a, resolved.b), counts, strict=False))
    )
    rate = pool.rate
    work = Work(
        plan=plan,
        effort=cost.effort,
        table_bytes=max(room_for(plan), adopted_bytes),
        size_class=bisect(SIZE_CLASSES_S, cost.effort / rate),
        forecast_s=service.forecasts.seconds(resolved.user, plan, cost),
        bearable_losses=service.runner.bearable_losses,
        rank=fairness.rank(
            time.time(),
            cost.effort,
            before.unfinished,
            rate,
            before.in_service,
            before.served,
            before.served_work,
        ),
        marker_lists=await service.aside(resolved.lists.pack) if plan.has_marker_lists else None,
    )
    job = await jobs.accept(resolved.job_request, work)
    service.runner.wake()
    service.forecasts.accepted(resolved.user, job.id, plan, cost)
    log.info("accepted: p=%d q=%d on %d workers", plan.p, plan.q, plan.workers, extra={"job": job.id})
    return job


async def _require_upgraded(service: Service, pool: Census, protocol: int) -> None:
    live = {worker.name for worker in pool.live}
    old = [each.name for each in await service.ledger.members.all() if each.protocol < protocol]
    if old := sorted(live.intersection(old)):
        raise Refused(
            "too-few-workers",
            f"{len(old):,} workers, such as {old[0]}, run a version of kinmul that does not know this kind "
            "of job; submit it again once they are upgraded",
        )


async def _store_counts(service: Service, cohort: CohortRecord, counts: matrices.Counts) -> None:
    """Stores a cohort's marker counts for its first job, and charges them to the cohort.

    If the store lacks them the workers count again, so a full quota, or a store that is away or full, keeps
    no job out.
    """
    key = keys.cohort_chunk(cohort.facts.id, counts.digest)
    if key in service.stored_counts:
        return
    try:
        async with asyncio.timeout(STORE_COUNTS_S):
            if not await service.ledger.cohorts.charge_counts(cohort, len(counts.compressed)):
                return
            await bucket.require_own(service.ledger, service.store)
            await service.store.put(key, counts.compressed, check=True)
    except Changed:
        raise  # so the client submits again, and sound counts replace the spoilt ones
    except (TimeoutError, Unavailable, Refused) as error:
        log.warning("a cohort's counts were not stored as %s: %r", key, error)
    else:
        service.stored_counts.add(key)


async def _request(service: Service, resolved: ResolvedSubmission) -> tuple[Request, list[matrices.Counts]]:
    """What the planner needs. For a reducer with terms, also the counts that they come from, to be stored."""
    request = resolved.request(service.config.policy.split_both)
    if resolved.asked.screen == "sampled" and (refusal := sampling.obstacle(request)):
        raise refusal
    if not request.reducer.has_terms:
        return request, []
    return await matrices.with_terms(service, resolved.user, request, resolved.lists)


async def _plan_what_is_new(
    service: Service, resolved: ResolvedSubmission, request: Request, pool: Census
) -> tuple[tuple[Plan, Forecast], int]:
    """Also the bytes of the earlier result whose tiles the job is to adopt, if there is one."""
    asked, sides, adopted = resolved.asked, (resolved.a, resolved.b), dict[bool, int]()

    async def plan(request: Request) -> Planned:
        planned, size = await _planned(service, request, pool), 0
        if asked.new_from:
            planned = await service.aside(growth.for_new_pairs, planned[0], pool.capacity)
        elif asked.reuse:
            planned, size = await plan_around(
                service, resolved.user, sides, resolved.reducer, planned, asked.screen
            )
        adopted[bool(request.sampling)] = size
        return planned

    best = await service.runner.sampler.improve(asked.screen, request, await plan(request), plan, pool)
    return best, adopted[bool(best[0].sampling)]


async def _planned(service: Service, request: Request, pool: Census) -> tuple[Plan, Forecast]:
    if not (found := service.plans.get(request, pool)):
        service.plans.keep(request, pool, found := await service.aside(_plan, request, pool))
    return found


def _plan(request: Request, pool: Census) -> tuple[Plan, Forecast]:
    if isinstance(request.reducer, Analysis):
        return plan_steps(request, pool)
    plan = plan_for(request, pool)
    return plan, predict(plan, pool.capacity)


async def _resolve(service: Service, user: str, asked: models.Submission) -> ResolvedSubmission:
    references = asked.a, asked.b or asked.a
    found = await service.ledger.cohorts.find(user, *references)
    for reference in references:
        if reference not in found:
            raise not_found("cohort", reference)
        is_numbers = asked.reducer in WITH_NUMBERS and reference != asked.a  # whose digits use all codes
        if asked.missing == "refuse" and not is_numbers:
            _refuse_missing(reference, found[reference].facts)
    resolved = ResolvedSubmission(user, asked, found[references[0]], found[references[1]])
    if asked.marker_lists:
        lists = await service.aside(matrices.lists_of, asked.marker_lists, resolved.a.facts.markers)
        resolved = replace(resolved, lists=lists)
    if resolved.reducer.needs_autosomes:
        are_haploid = set[bool]()
        for cohort in {cohort.facts.id: cohort for cohort in (resolved.a, resolved.b)}.values():
            species = await _declared_species(service, user, cohort)
            are_haploid.add(bool(species and species.haploid))
            if species and species.haploid:
                resolved = _as_haploid(resolved, cohort)
            if not asked.all_chromosomes:
                await _refuse_sex_chromosomes(service, user, cohort, species.autosomes if species else None)
        if len(are_haploid) > 1:
            raise Refused("bad-input", "only one of the two cohorts is declared haploid; declare both alike")
    for reference in references[: 1 if asked.reducer in WITH_NUMBERS else 2]:
        _refuse_numbers(reference, found[reference])
    await match_markers(service, user, resolved.a, resolved.b)
    return resolved


def _refuse_numbers(reference: str, cohort: CohortRecord) -> None:
    if cohort.is_temporary and cohort.facts.samples % DIGITS == 0:
        raise Refused(
            "bad-input",
            f"cohort {reference!r} holds loadings or components for a job, and no genotypes; choose another "
            "cohort, or upload genotypes without `temporary`",
        )


def _refuse_missing(reference: str, cohort: CohortFacts) -> None:
    if cohort.missing:
        raise Refused(
            "bad-input",
            f"cohort {reference!r} has {cohort.missing:,} missing calls; impute or filter them, or "
            f"pass --missing pairwise to count over the markers called in both samples, or for `grm --method "
            f"vanraden` --missing mean. {IF_MERGED}: upload "
            "the files again with --absent merged",
        )


async def _declared_species(service: Service, user: str, cohort: CohortRecord) -> Declaration | None:
    packed = await _labels_of(service, user, cohort, omit_markers=True)
    size = labels.json_bytes(packed.sample_labels)
    return await service.offload.run(user, size, labels.declared_species, packed)


def _as_haploid(resolved: ResolvedSubmission, cohort: CohortRecord) -> ResolvedSubmission:
    """Refuses what has no meaning without two copies of each chromosome, as plink2 refuses KING."""
    if not isinstance(resolved.reducer, GrmReducer | Pca):
        raise Refused(
            "bad-input",
            f"cohort {cohort.name or cohort.facts.id!r} is declared haploid, and KING and PC-Relate need two "
            "copies of each chromosome; find its close strains with `kinmul grm --sparse`",
        )
    return replace(resolved, haploid=True)


async def _refuse_sex_chromosomes(
    service: Service, user: str, cohort: CohortRecord, declared: int | None
) -> None:
    """Markers that have passed are not read again: both sides of every lookup in a panel have the same.

    Each user's are remembered apart, or a quick answer would show what markers another has.
    """
    if "markers" not in cohort.label_digests:
        return
    passed, key = service.autosomal_markers, (user, cohort.label_digests["markers"])
    if key in passed and passed[key] == declared:
        return
    packed = await _labels_of(service, user, cohort)
    size = labels.json_bytes(packed.sample_labels, packed.marker_labels)
    if count := await service.offload.run(user, size, labels.not_autosomal, packed):
        raise Refused(
            "bad-input",
            f"cohort {cohort.name or cohort.facts.id!r} has {count:,} markers on X, Y or MT, which bias "
            "relatedness; make a cohort without them by `kinmul cohorts filter --autosomes`, or pass "
            "--all-chromosomes to count them",
        )
    passed[key] = declared
    if len(passed) > REMEMBERED_MARKER_LISTS:
        del passed[next(iter(passed))]


async def _labels_of(
    service: Service, user: str, cohort: CohortRecord, *, omit_markers: bool = False
) -> PackedLabels:
    if packed := await service.ledger.cohorts.labels(user, cohort.facts.id, omit_markers=omit_markers):
        return packed
    raise not_found("cohort", cohort.facts.id)


async def match_markers(service: Service, user: str, a: CohortRecord, b: CohortRecord) -> None:
    """Refuses two cohorts whose markers differ in number, or in their labels."""
    first, second = (repr(cohort.name or cohort.facts.id) for cohort in (a, b))
    if a.facts.markers != b.facts.markers:
        raise Refused(
            "bad-input",
            f"cohort {first} has {a.facts.markers:,} markers and {second} has {b.facts.markers:,}; pass "
            "--align to use those they share",
        )
    digests = {cohort.label_digests.get("markers") for cohort in (a, b)}
    if None in digests or len(digests) == 1:  # a cohort without labels can only be meant by position
        return
    of_a, of_b = [await _labels_of(service, user, cohort) for cohort in (a, b)]
    size = labels.json_bytes(of_a.marker_labels, of_b.marker_labels, of_a.sample_labels, of_b.sample_labels)
    if why := await service.offload.run(user, size, labels.differences, of_a, of_b):
        raise Refused("bad-input", f"{first} and {second}: {why}")


def _request_hash(asked: models.Submission) -> str:
    return _digest_of(asked.model_dump(exclude_defaults=True))


def _digest_of(*values: object) -> str:
    return digest(msgspec.json.encode(values, order="sorted"))
