"""Jobs as their users see them."""

from kinmul import wire
from kinmul.api.service import Service
from kinmul.errors import Unavailable
from kinmul.ledger.jobs import JobRecord
from kinmul.ledger.ownership import Progress
from kinmul.scheduling.plan import Plan


def plan_info(plan: Plan) -> wire.PlanInfo:
    return wire.PlanInfo(
        scheme=plan.scheme,
        basis=plan.basis,
        p=plan.p,
        q=plan.q,
        workers=plan.workers,
        teams=plan.teams,
        primes=list(plan.primes),
        grain=plan.grain,
        stripe_bands=plan.stripe_bands,
        tolerates=plan.workers - plan.needed if plan.scheme == "polynomial" else 0,
        digest=plan.digest,
    )


def report(service: Service, job: JobRecord) -> wire.JobInfo:
    return reports(service, [job])[0]


def reports(service: Service, jobs: list[JobRecord]) -> list[wire.JobInfo]:
    live = _live_workers(service) if any(job.state == "queued" for job in jobs) else None
    return [_report(job, live) for job in jobs]


def _live_workers(service: Service) -> int | None:
    try:
        return sum(worker.live for worker in service.runner.pool())
    except Unavailable:
        return None


def _report(job: JobRecord, live: int | None) -> wire.JobInfo:
    plan, progress = job.plan, job.progress or Progress()
    rows, columns = (plan.b, plan.a) if job.transposed else (plan.a, plan.b)
    return wire.JobInfo(
        id=job.id,
        key=job.key,
        user=job.user,
        state=job.state,
        a=job.a,
        b=job.b,
        shape=(rows.samples, columns.samples),
        markers=plan.markers,
        reducer=plan.reducer.kind,
        plan=plan_info(plan),
        workers=progress.workers,
        owner=job.owner,
        epoch=job.epoch,
        stripes=job.stripes,
        stripes_done=job.stripes if job.state == "done" else progress.stripes_done,
        waiting_for=_waiting_for(job, live),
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
    )


def _waiting_for(job: JobRecord, live: int | None) -> str | None:
    if job.state == "running":
        if job.lapsed:
            return f"a coordinator to take over from {job.owner}"
        return job.progress.waiting_for if job.progress else None
    if job.state != "queued":
        return None
    if live is not None and live < job.needs:
        return f"workers: it needs {job.needs} and {live} are live"
    if job.at_limit:
        return "one of the user's running jobs of its size to end"
    return f"its turn: it is number {job.place} in the queue"
