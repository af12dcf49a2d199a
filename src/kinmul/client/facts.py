"""Jobs, plans, cohorts and tables in words, for the terminal and for notebooks."""

from collections.abc import Mapping
from datetime import datetime
from html import escape

from numpy.typing import NDArray

from kinmul import wire


def size(count: float) -> str:
    for unit in ("B", "kB", "MB", "GB"):
        if count < 999.5:
            return f"{count:.3g} {unit}"
        count /= 1000
    return f"{count:,.1f} TB"


def duration(seconds: float) -> str:
    if seconds < 100:
        return f"{seconds:.2f} s" if seconds < 10 else f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 6000 else f"{seconds / 3600:,.1f} h"


def moment(time: datetime) -> str:
    return time.astimezone().strftime("%Y-%m-%d %H:%M:%S")


def extent(shape: tuple[int, int]) -> str:
    return f"{shape[0]:,} x {shape[1]:,}"


def of_plan(plan: wire.PlanInfo) -> dict[str, str]:
    teams = f"{plan.teams} teams of " if plan.teams > 1 else ""
    primes = f", modulo {' and '.join(map(str, plan.primes))}" if plan.primes else ""
    return {
        "code": f"{plan.scheme}, p = {plan.p}, q = {plan.q}, on {teams}{plan.workers} workers{primes}",
        "tolerates": f"the loss of any {plan.tolerates} of them",
    }


def of_dry_run(run: wire.DryRun) -> dict[str, str]:
    return {
        "table": f"{extent(run.shape)} in {run.stripes:,} stripes, about {size(run.table_bytes)} stored",
        **of_plan(run.plan),
        "work": f"{run.multiply_adds:.2g} multiply-adds, {duration(run.cpu_s)} of CPU",
        "bytes moved": size(run.bytes_moved),
        "expected time": "none: the table is stored already" if run.reused else duration(run.seconds),
    }


def of_job(job: wire.JobInfo) -> dict[str, str]:
    state = f"{job.state}{', being repaired' * job.repairing}{', reused' * job.reused}"
    facts = {
        "job": job.id,
        "state": state + (f", number {job.place} in the queue" if job.place else ""),
        "waiting for": job.waiting_for,
        "error": job.error,
        job.reducer: f"{extent(job.shape)} samples over {job.markers:,} markers",
        **of_plan(job.plan),
        "stripes": f"{job.stripes_done:,} of {job.stripes:,}",
        "quarantined": ", ".join(job.quarantined),
        "accepted": moment(job.accepted_at),
        "took": job.ended_at and duration(max(0, (job.ended_at - job.accepted_at).total_seconds())),
        "stored": job.table_bytes and size(job.table_bytes),
        "kept until": job.expires_at and moment(job.expires_at),
    }
    return {name: str(fact) for name, fact in facts.items() if fact}


def of_cohort(cohort: wire.CohortInfo) -> dict[str, str]:
    return {
        "cohort": cohort.id,
        "name": cohort.name or "-",
        "samples": f"{cohort.samples:,}",
        "markers": f"{cohort.markers:,}",
        "missing calls": f"{cohort.missing:,}",
        "size": size(cohort.size_bytes),
        "owner": cohort.user,
        "shared": "with everyone" if cohort.shared else "no",
        "uploaded": moment(cohort.created_at),
    }


def of_result(manifest: wire.Manifest, shape: tuple[int, int]) -> dict[str, str]:
    facts = {
        manifest.reducer: f"{extent(shape)} samples over {manifest.markers:,} markers",
        "job": manifest.job,
    }
    return facts if manifest.minimum is None else facts | {"pairs kept": f"from {manifest.minimum:g} up"}


def corner_html(entries: NDArray, rows: list[str] | None, columns: list[str] | None) -> str:
    """A table's first entries, with their samples' IDs or else their numbers."""

    def heading(samples: list[str] | None, number: int) -> str:
        return f"<th>{escape(samples[number]) if samples else number}</th>"

    lines = ["<th></th>" + "".join(heading(columns, number) for number in range(entries.shape[1]))]
    lines += [
        heading(rows, at) + "".join(f"<td>{value}</td>" for value in row) for at, row in enumerate(entries)
    ]
    return "<table>" + "".join(f"<tr>{line}</tr>" for line in lines) + "</table>"


def html(facts: Mapping[str, str]) -> str:
    cell = '<{0} style="text-align:left">{1}</{0}>'.format
    rows = (f"<tr>{cell('th', escape(name))}{cell('td', escape(fact))}</tr>" for name, fact in facts.items())
    return f"<table>{''.join(rows)}</table>"
