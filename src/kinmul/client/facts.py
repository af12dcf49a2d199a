"""Describes jobs, plans, cohorts and tables for the terminal and for notebooks."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from html import escape

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.interface import Kind
from kinmul.protocol import models

FILLED_BY_GUESS = (
    "An earlier version of kinmul guessed that a cohort of this result is 0/0 at the sites that its files "
    "did not list. That is right only if they were the unfiltered variant sites of whole genomes. If they "
    "were not, upload the files again with --absent missing, and compute the result again."
)
_KINDS: dict[Kind, str] = {
    "table": "Table",
    "above": "Large entries",
    "kinship": "Kinship",
    "grm": "Relationship matrix",
    "pca": "Principal components",
    "projection": "Projection",
    "ancestry": "Ancestry",
    "regression": "Regression on components",
    "pc-relate": "PC-Relate kinship",
    "pc-relate-grm": "PC-Relate matrix",
}
_WITH_A_MODEL = ("regression", "pc-relate", "pc-relate-grm")  # as their second cohort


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


def new_pairs(new_from: Sequence[int], shape: tuple[int, int], *, within: bool) -> str:
    """Says which pairs a result of --new has."""
    in_a, in_b = (samples - first for samples, first in zip(shape, new_from, strict=True))
    which = f"the last {in_a:,} of {shape[0]:,}" if within else f"the last {in_a:,} of A and {in_b:,} of B"
    return f"only the pairs with a new sample ({which})"


def of_plan(plan: models.PlanInfo) -> dict[str, str]:
    groups = f"{plan.teams} coding groups of " if plan.teams > 1 else ""
    primes = f", modulo {' and '.join(map(str, plan.primes))}" if plan.primes else ""
    return {
        "code": f"{plan.scheme}, p = {plan.p}, q = {plan.q}, on {groups}{plan.workers} workers{primes}",
        "tolerates": f"the loss of any {plan.tolerates} of them",
    }


def of_dry_run(run: models.DryRun) -> dict[str, str]:
    expected = f"{duration(run.seconds)}, or {duration(run.cold_seconds)} if the workers lack the cohorts"
    return {
        "table": f"{extent(run.shape)} in {run.stripes:,} stripes, about {size(run.table_bytes)} stored",
        **of_plan(run.plan),
        "work": f"{run.multiply_adds:.2g} multiply-adds, {duration(run.cpu_s)} of CPU",
        "bytes moved": size(run.bytes_moved),
        "expected time": "none: the table is stored already" if run.reused else expected,
    }


def archived(job: models.JobInfo) -> str:
    return f"{job.tiles.archived:,} of {job.tiles.total:,} tiles"


def _archive(job: models.JobInfo) -> str | None:
    if job.state == "done" and job.tiles.archived < job.tiles.total:
        return f"{archived(job)}; the others are on workers, so reading them needs a running pool"
    return archived(job) if job.state in ("running", "done") else None


def paired_by_position(labelled: str) -> str:
    """The warning for two cohorts of which only one, "A" or "B", has marker labels."""
    bare = "B" if labelled == "A" else "A"
    return (
        f"{labelled} has marker labels and {bare} has none, so their columns are paired by position. "
        "Nothing checks that they are the same markers, or that they count the same alleles."
    )


def title(kind: Kind, cohorts: Sequence[str], *, only_new: bool) -> str:
    """Names a job by its kind and its one or two cohorts, such as "Kinship of york and leeds"."""
    named = (" onto " if kind == "projection" else " and ").join(cohorts[: 1 if kind in _WITH_A_MODEL else 2])
    return f"{_KINDS[kind]} of {named}{' (only new pairs)' * only_new}"


def cohorts_of(job: models.JobInfo) -> str:
    first = job.a_name or job.a
    return first if job.a == job.b or job.reducer in _WITH_A_MODEL else f"{first} x {job.b_name or job.b}"


def of_job(job: models.JobInfo) -> dict[str, str]:
    state = f"{job.state}{', being repaired' * job.repairing}{', reused' * job.reused}"
    facts = {
        "job": job.id,
        "title": job.title,
        "cohorts": cohorts_of(job),
        "state": state + (f", number {job.place} in the queue" if job.place else ""),
        "waiting for": job.waiting_for,
        "time left": job.seconds_left and f"about {duration(job.seconds_left)}",
        "slow because": job.slow_because,
        "error": job.error,
        job.reducer: f"{extent(job.shape)} samples over {job.markers:,} markers",
        "lists": job.new_from and new_pairs(job.new_from, job.shape, within=job.a == job.b),
        **of_plan(job.plan),
        "stripes": f"{job.stripes_done:,} of {job.stripes:,}",
        "steps": job.steps_done,
        "quarantined": ", ".join(job.quarantined),
        "accepted": moment(job.accepted_at),
        "forecast": job.forecast_s and f"{duration(job.forecast_s)} on an idle pool",
        "took": job.ended_at and duration(max(0, (job.ended_at - job.accepted_at).total_seconds())),
        "size": job.table_bytes and size(job.table_bytes),
        "archived": _archive(job),
        "shared with": ", ".join(job.shared_with),
        "kept until": job.expires_at and moment(job.expires_at),
        "version": job.version,
    }
    return {name: str(fact) for name, fact in facts.items() if fact}


def _sharing(cohort: models.CohortInfo) -> str:
    recipients = ["everyone"] * cohort.shared + cohort.shared_with
    return f"with {', '.join(recipients)}" if recipients else "-"


def of_cohort(cohort: models.CohortInfo) -> dict[str, str]:
    return {
        "cohort": cohort.id,
        "name": cohort.name or "-",
        "samples": f"{cohort.samples:,}",
        "markers": f"{cohort.markers:,}",
        "missing calls": f"{cohort.missing:,}",
        "size": size(cohort.size_bytes),
        "owner": cohort.user,
        "shared": _sharing(cohort),
        "derived from": cohort.parent or cohort.previous_version or "-",
        "version": str(cohort.version),
        "uploaded": moment(cohort.created_at),
    }


def of_result(manifest: models.Outline, shape: tuple[int, int]) -> dict[str, str]:
    facts = {
        manifest.reducer: f"{extent(shape)} samples over {manifest.markers:,} markers",
        "job": manifest.job,
    }
    return facts if manifest.minimum is None else facts | {"values kept": f"from {manifest.minimum:g} up"}


def corner_html(entries: NDArray[np.int32], rows: Sequence[str] | None, columns: Sequence[str] | None) -> str:
    """A table's first entries, with their samples' IDs or else their numbers."""

    def heading(samples: Sequence[str] | None, number: int) -> str:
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
