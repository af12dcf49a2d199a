"""Commands that submit, show, cancel and delete jobs."""

from typing import Annotated

import typer

from kinmul.cli import options
from kinmul.cli.arguments import a_and_b
from kinmul.cli.display import (
    Terminal,
    confirm,
    follow,
    print_facts,
    print_id,
    print_json,
    print_list,
    remark,
)
from kinmul.client import facts
from kinmul.client.connection import connect
from kinmul.client.job import Job
from kinmul.client.requests import AskedJob, Computing, request_table
from kinmul.client.tiles.stored import StoredResult
from kinmul.data.cohorts.reading import Reading
from kinmul.errors import Refused
from kinmul.protocol import models

Wait = Annotated[bool, typer.Option("--wait", help="Wait until the job ends, and exit 1 if it fails.")]
Archived = Annotated[bool, typer.Option("--archived", help="Wait until its whole table is in the store.")]


def submit(
    files: options.Cohorts,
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
    """Submit the product A·Bᵀ, and print the job's ID once it is durably accepted."""
    a, b = a_and_b(files, align=False)
    reading = Reading(missing=missing)
    computing = Computing(p=p, q=q, workers=workers, scheme=scheme, reuse=reuse)
    request = request_table(AskedJob(connect(), a, b, reading, computing, Terminal()))
    if dry_run:
        show_dry_run(request.dry_run(), json)
        return
    job = request.submit(key)
    if not json:
        print(job.id, flush=True)
    if wait:
        follow(job)
    if json:
        print_json(job.info)


def check_detaching(**given: object) -> None:
    """Refuses those of the options that were given, since --detach would ignore them."""
    for name in filter(given.get, given):
        hint = "leave out one of the two" if name == "dry_run" else "give it to `kinmul fetch`"
        raise typer.BadParameter(
            f"it does not go with --detach; {hint}", param_hint=f"--{name.replace('_', '-')}"
        )


def show_detached(job: Job[StoredResult], json: bool) -> None:
    remark(f"See `kinmul status {job.id}`, and `kinmul fetch {job.id} --out FILE`.")
    print_id(job.info, json)


def show_dry_run(run: models.DryRun, json: bool) -> None:
    if json:
        print_json(run)
    else:
        print_facts(facts.of_dry_run(run))


def status(
    job_id: options.JobId, wait: Wait = False, archived: Archived = False, json: options.Json = False
) -> None:
    """Show a job's plan, how far it has come, and what it waits for."""
    job = _any_job(job_id)
    if wait or archived:
        follow(job, archived=archived)
    if json:
        print_json(job.info)
    else:
        print_facts(facts.of_job(job.info))


def _any_job(job_id: str) -> Job:
    """Finds a job of the user's, or for an administrator anybody's."""
    client = connect()
    try:
        return client.job(job_id)
    except Refused as refusal:
        if refusal.reason != "not-found" or not client.me().admin:
            raise
        return client.job(job_id, everyone=True)


def jobs(
    state: Annotated[models.State | None, typer.Option(help="Only jobs in this state.")] = None,
    limit: Annotated[int, typer.Option(help="List at most this many jobs.")] = 100,
    before: Annotated[str | None, typer.Option(help="Only jobs older than this one.")] = None,
    everyone: Annotated[
        bool, typer.Option("--everyone", help="List all users' jobs (administrators only).")
    ] = False,
    search: Annotated[
        str | None, typer.Option(help="Only jobs whose cohorts have these words in their names.")
    ] = None,
    shared: Annotated[
        bool, typer.Option("--shared", help="List the jobs that are shared with you or your groups.")
    ] = False,
    json: options.Json = False,
) -> None:
    """List your jobs, newest first."""
    if shared and (state or search or everyone):
        raise Refused("bad-input", "--shared takes only --limit and --before")
    if shared:
        listed = connect().shared_jobs(limit=limit, before=before)
    else:
        listed = connect().jobs(state=state, limit=limit, before=before, everyone=everyone, search=search)
    heading = "JOB", "USER", "STATE", "KIND", "COHORTS", "SAMPLES", "STRIPES", "ACCEPTED", "NOTE"
    print_list([job.info for job in listed], heading, _row, json)


def _row(job: models.JobInfo) -> tuple[object, ...]:
    stripes, note = f"{job.stripes_done}/{job.stripes}", job.error or job.waiting_for or ""
    if job.state == "done" and job.tiles.archived < job.tiles.total:
        note = note or f"{facts.archived(job)} archived"
    if job.new_from:
        note = f"only new pairs; {note}" if note else "only new pairs"
    what = job.reducer, facts.cohorts_of(job), facts.extent(job.shape)
    return job.id, job.user, job.state, *what, stripes, facts.moment(job.accepted_at), note


def cancel(job_id: options.JobId, json: options.Json = False) -> None:
    """Stop a job that has not ended."""
    job = _any_job(job_id)
    job.cancel()
    confirm(f"Job {job.id} is {job.info.state}.", job.info, json)


def delete(
    job_ids: Annotated[list[str], typer.Argument(metavar="JOB...", help="One job's ID, or several.")],
    json: options.Json = False,
) -> None:
    """Delete jobs and their results. If one of them is not yours, none is deleted."""
    client = connect()
    found, user = list(map(client.job, dict.fromkeys(job_ids))), client.me().name
    for job in found:
        if job.info.user != user:
            raise Refused("not-found", f"you have no job {job.id!r}; it is {job.info.user}'s")
    for job in found:
        job.delete()
        remark(f"Deleted job {job.id}.")
    if json:
        print_deleted([job.id for job in found], several=len(job_ids) > 1)


def print_deleted(ids: list[str], *, several: bool) -> None:
    answers = [{"id": each, "deleted": True} for each in ids]
    print_json(answers if several else answers[0])
