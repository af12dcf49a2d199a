"""Jobs as their users see them."""

from kinmul.analyses.steps.interface import Analysis
from kinmul.arithmetic.thin.code import MOST_SPARES
from kinmul.builds import __version__
from kinmul.client import facts
from kinmul.coordinator.cohorts.labels import json_bytes
from kinmul.coordinator.results.manifests import notes_of
from kinmul.coordinator.results.provenance import markers_compared
from kinmul.coordinator.service import Service
from kinmul.errors import Unavailable
from kinmul.ledger.records.jobs import JobRecord
from kinmul.ledger.records.limits import backlog_limit
from kinmul.ledger.records.ownership import JobProgress
from kinmul.planning.plan import Plan, is_lookup
from kinmul.protocol import models

REMEMBERED_LOOKUPS = 10_000  # the web page asks for its list of jobs every second
_KEPT_FOR_ANOTHER = (
    "room in the store: what is free is kept for an earlier, larger job, until tables expire or are deleted"
)


def plan_info(plan: Plan, bearable_losses: int | None) -> models.PlanInfo:
    spares = plan.workers - plan.needed if plan.scheme == "polynomial" else 0
    if isinstance(plan.reducer, Analysis):  # its q counts groups, and several workers may share one spare
        spares = min(MOST_SPARES, plan.workers - plan.p)
    return models.PlanInfo(
        scheme=plan.scheme,
        basis=plan.basis,
        p=plan.p,
        q=plan.q,
        workers=plan.workers,
        teams=plan.groups,
        primes=list(plan.primes),
        grain=plan.block_shape,
        stripe_bands=plan.stripe_bands,
        tolerates=spares if bearable_losses is None else min(spares, bearable_losses),
        digest=plan.digest,
    )


async def report(service: Service, job: JobRecord) -> models.JobInfo:
    return (await reports(service, [job]))[0]


async def reports(service: Service, jobs: list[JobRecord]) -> list[models.JobInfo]:
    live = _live_workers(service) if any(job.state == "queued" or job.lapsed for job in jobs) else None
    alone = live is not None and service.runner.lacks_second_machine
    most_bytes = backlog_limit(service.config, live or 0)
    return [_report(job, live, alone, most_bytes, await _markers_compared(service, job)) for job in jobs]


async def _markers_compared(service: Service, job: JobRecord) -> int:
    """Returns the number of markers that a job compares.

    A lookup is planned over all of its panel's markers, and its few samples have missing calls at those that
    are left out. Only the steps in the few samples' labels say how many are compared.
    """
    facts = (job.plan.b, job.plan.a) if job.transposed else (job.plan.a, job.plan.b)
    (few, few_id), (panel, panel_id) = sorted(
        zip(facts, (job.a, job.b), strict=True), key=lambda side: side[0].samples
    )
    if few.missing < few.samples or not is_lookup(few.samples, panel.samples, panel.markers):
        return job.plan.markers
    known = service.compared_markers
    if (few_id, panel_id) not in known:
        packed, notes = await service.ledger.cohorts.sample_labels(few_id), models.Labels()
        if packed:
            notes = await service.offload.run(job.user, json_bytes(packed), notes_of, packed)
        if len(known) >= REMEMBERED_LOOKUPS:
            del known[next(iter(known))]
        known[few_id, panel_id] = markers_compared(few, notes, panel) or job.plan.markers
    return known[few_id, panel_id]


def _live_workers(service: Service) -> int | None:
    try:
        return len(service.runner.census().live)
    except Unavailable:
        return None


def _report(job: JobRecord, live: int | None, alone: bool, most_bytes: int, markers: int) -> models.JobInfo:
    plan, progress = job.plan, job.progress or JobProgress()
    rows, columns = (plan.b, plan.a) if job.transposed else (plan.a, plan.b)
    waiting_for = _waiting_for(job, live, alone, most_bytes)
    names = [job.a_name or job.a] if job.a == job.b else [job.a_name or job.a, job.b_name or job.b]
    return models.JobInfo(
        id=job.id,
        key=job.key,
        user=job.user,
        state=job.state,
        a=job.a,
        b=job.b,
        a_name=job.a_name,
        b_name=job.b_name,
        title=facts.title(plan.reducer.kind, names, only_new=any(plan.reducer.newcomers)),
        shared_with=job.shared_with,
        shape=(rows.samples, columns.samples),
        markers=markers,
        reducer=plan.reducer.kind,
        new_from=plan.reducer.newcomers if any(plan.reducer.newcomers) else None,
        plan=plan_info(plan, job.bearable_losses),
        workers=job.workers or progress.workers or [],
        owner=job.owner,
        epoch=job.epoch,
        stripes=job.stripes,
        stripes_done=job.stripes if job.state == "done" else progress.stripes_done,
        steps_done=progress.steps_done,
        tiles=_tile_counts(job),
        waiting_for=waiting_for,
        forecast_s=job.forecast_s,
        seconds_left=progress.seconds_left if job.state == "running" and not waiting_for else None,
        slow_because=progress.slow_because if job.state in ("running", "done") else None,
        place=job.place,
        quarantined=progress.quarantined,
        reused=job.reused,
        repairing=job.repairing,
        error=job.error,
        cpu_s=progress.cpu_s,
        table_bytes=job.table_bytes if job.state == "done" else 0,
        accepted_at=job.accepted_at,
        started_at=job.started_at,
        ended_at=job.ended_at,
        expires_at=job.expires_at,
        version=job.version,
        service_version=__version__,
    )


def _tile_counts(job: JobRecord) -> models.TileCounts:
    committed = {"done": job.tiles_total, "running": job.tiles_committed}.get(job.state)
    archived = committed - job.tiles_unarchived if committed else 0
    return models.TileCounts(
        total=job.tiles_total,
        decoded=job.tiles_decoded,
        repeated=job.tiles_repeated,
        archived=archived,
        adopted=job.tiles_adopted,
    )


def _waiting_for(job: JobRecord, live: int | None, alone: bool, most_bytes: int) -> str | None:
    if job.state in ("running", "done") and job.no_room:
        return "room in the store, to archive its table"
    if job.state == "done" and job.repairing:
        return job.repair_waits_for
    if job.state == "running":
        if job.short_of_bytes:
            return (
                f"room in the store: its answer has grown, and {job.short_of_bytes:,} more bytes must be "
                "free; delete cohorts or jobs, or raise the minimum"
            )
        if job.held_back:
            return _KEPT_FOR_ANOTHER
        if job.computed:
            return f"the archive: {job.tiles_unarchived:,} of its tiles are not in the store yet"
        if job.lapsed and live is not None and live < 2:  # for which its owner has let the lease go
            return f"workers: it needs at least 2 and {live} are live"
        if job.lapsed and alone:  # likewise
            return f"a worker on another machine, to check its tiles: the {live} live workers share one"
        if job.lapsed:
            return f"a coordinator to take over from {job.owner}"
        return job.progress.waiting_for if job.progress else None
    if job.state != "queued":
        return None
    if live is not None and live < job.needs:
        return f"workers: it needs {job.needs} and {live} are live"
    if alone:
        return f"a worker on another machine, to check its tiles: the {live} live workers share one"
    if job.short_of_bytes:
        return f"room in the store: {job.short_of_bytes:,} more bytes must be free; delete cohorts or jobs"
    if job.standing and job.standing.room.is_kept_from(job.user, job.standing.wants):
        return (
            "room in the store: its user holds over half of it, and the last twentieth is left to the "
            "others; delete cohorts or jobs"
        )
    if job.held_back:
        return _KEPT_FOR_ANOTHER
    if live is not None and job.backlog_bytes > most_bytes:
        return (
            f"the archive: it is {job.backlog_bytes:,} bytes behind, and the limit is {most_bytes:,}; "
            "tables fill the workers' disks until the store has taken them"
        )
    if job.at_limit:
        return "one of the user's running jobs of its size to end"
    return f"its turn: it is number {job.place} in the queue"
