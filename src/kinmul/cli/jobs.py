"""Commands that submit jobs and look after them."""

from typing import Annotated

import typer

from kinmul import wire
from kinmul.cli import options
from kinmul.cli.cohorts import cohorts_of
from kinmul.cli.display import confirm, follow, print_facts, print_json, print_rows
from kinmul.client import facts
from kinmul.client.connection import connect

Wait = Annotated[bool, typer.Option("--wait", help="Stay until the job ends, and fail if it does.")]


def submit(
    a: options.First,
    b: options.Second = None,
    key: options.Key = None,
    reuse: options.Reuse = True,
    wait: Wait = False,
    dry_run: options.DryRun = False,
    missing: options.Missing = "refuse",
    p: options.P = None,
    q: options.Q = None,
    workers: options.Workers = None,
    scheme: options.Scheme = "polynomial",
    json: options.Json = False,
) -> None:
    """Have A·Bᵀ computed, and print the job's ID once it is durably accepted."""
    client = connect()
    cohorts = cohorts_of(client, a, b, missing=missing)
    choices: dict = {"p": p, "q": q, "workers": workers, "scheme": scheme, "reuse": reuse, "missing": missing}
    if dry_run:
        show_dry_run(client.dry_run(*cohorts, **choices), json)
        return
    job = client.submit(*cohorts, key=key, **choices)
    if not json:
        print(job.id, flush=True)
    if wait:
        follow(job)
    if json:
        print_json(job.info)


def show_dry_run(run: wire.DryRun, json: bool) -> None:
    if json:
        print_json(run)
    else:
        print_facts(facts.of_dry_run(run))


def status(job_id: options.JobId, wait: Wait = False, json: options.Json = False) -> None:
    """Show a job's plan, how far it has come, and what it waits for."""
    job = connect().job(job_id)
    if wait:
        follow(job)
    if json:
        print_json(job.info)
    else:
        print_facts(facts.of_job(job.info))


def jobs(
    state: Annotated[wire.State | None, typer.Option(help="Only jobs in this state.")] = None,
    limit: Annotated[int, typer.Option(help="At most so many.")] = 100,
    before: Annotated[str | None, typer.Option(help="Only jobs older than this one.")] = None,
    everyone: Annotated[bool, typer.Option("--everyone", help="All users' (administrators only).")] = False,
    json: options.Json = False,
) -> None:
    """List your jobs, newest first."""
    found = [job.info for job in connect().jobs(state=state, limit=limit, before=before, everyone=everyone)]
    if json:
        print_json(found)
    else:
        print_rows(
            [("JOB", "USER", "STATE", "KIND", "SAMPLES", "STRIPES", "ACCEPTED", "NOTE"), *map(_row, found)]
        )


def _row(job: wire.JobInfo) -> tuple:
    stripes, note = f"{job.stripes_done}/{job.stripes}", job.error or job.waiting_for or ""
    accepted = facts.moment(job.accepted_at)
    return job.id, job.user, job.state, job.reducer, facts.extent(job.shape), stripes, accepted, note


def cancel(job_id: options.JobId, json: options.Json = False) -> None:
    """Stop a job that has not ended."""
    job = connect().job(job_id)
    job.cancel()
    confirm(f"Job {job.id} is {job.info.state}.", job.info, json)


def delete(job_id: options.JobId, json: options.Json = False) -> None:
    """Delete a job and its table."""
    connect().job(job_id).delete()
    confirm(f"Deleted job {job_id}.", {"id": job_id, "deleted": True}, json)
