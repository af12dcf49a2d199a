"""Commands that end in a table on the researcher's disk."""

from pathlib import Path
from typing import Annotated

import typer

from kinmul.cli import options
from kinmul.cli.cohorts import cohorts_of
from kinmul.cli.display import bar, confirm, follow
from kinmul.cli.jobs import show_dry_run
from kinmul.cli.kinship import download_pairs
from kinmul.client import export, facts
from kinmul.client.connection import connect
from kinmul.client.job import Job

_OUT = typer.Option("--out", "-o", help="table.zarr, or table.npy with its labels in table.npy.json.")


def multiply(
    a: options.First,
    b: options.Second = None,
    out: Annotated[Path | None, _OUT] = None,
    reuse: options.Reuse = True,
    dry_run: options.DryRun = False,
    missing: options.Missing = "refuse",
    align: options.Align = False,
    keep: options.Keep = None,
    extract: options.Extract = None,
    drop_unusable: options.DropUnusable = False,
    autosomes: options.Autosomes = False,
    p: options.P = None,
    q: options.Q = None,
    workers: options.Workers = None,
    scheme: options.Scheme = "polynomial",
    json: options.Json = False,
) -> None:
    """Upload, submit, wait and fetch: the exact table A·Bᵀ, or A·Aᵀ."""
    if out:
        export.check_destination(out)
    elif not dry_run:
        raise typer.BadParameter("say where the table goes", param_hint="--out")
    client = connect()
    cohorts = cohorts_of(
        client,
        a,
        b,
        missing=missing,
        align=align,
        keep=keep,
        extract=extract,
        drop_unusable=drop_unusable,
        autosomes=autosomes,
    )
    choices: dict = {"p": p, "q": q, "workers": workers, "scheme": scheme, "reuse": reuse, "missing": missing}
    if out and not dry_run:
        _download(client.submit(*cohorts, **choices), out, json)
    else:
        show_dry_run(client.dry_run(*cohorts, **choices), json)


def fetch(job_id: options.JobId, out: Annotated[Path, _OUT], json: options.Json = False) -> None:
    """Wait for a job, and download its table, or its pairs as .kin0."""
    job = connect().job(job_id)
    if job.info.reducer == "kinship":
        download_pairs(job, out, json)
    else:
        export.check_destination(out)
        _download(job, out, json)


def verify(
    table: Annotated[Path, typer.Argument(help="A downloaded .zarr or .npy table.")],
    a: Annotated[str, typer.Argument(metavar="A", help="The genotype files that it was made from.")],
    b: options.Second = None,
    missing: options.Missing = "refuse",
    align: options.Align = False,
    keep: options.Keep = None,
    extract: options.Extract = None,
    drop_unusable: options.DropUnusable = False,
    autosomes: options.Autosomes = False,
    json: options.Json = False,
) -> None:
    """Recheck a downloaded table against your own files. It needs no service."""
    from kinmul.client import verification  # Zarr takes a while to import

    with bar(f"verify {table.name}") as progress:
        verified = verification.verify(
            table,
            a,
            b,
            progress=progress,
            missing=missing,
            align=align,
            keep=keep,
            extract=extract,
            drop_unusable=drop_unusable,
            autosomes=autosomes,
        )
    odds = f"a wrong table would pass with a probability under 2^{verified.error_bound_log2}"
    hashes = (
        "The files' hashes match its provenance" if verified.provenance_compared else "It has no provenance"
    )
    confirm(f"{table} is the exact product: {odds}. {hashes}.", verified, json)


def _download(job: Job, out: Path, json: bool) -> None:
    follow(job)
    table = job.result()
    with bar(f"fetch {out.name}") as progress:
        table.save(out, progress)
    answer = {**job.info.model_dump(), "out": out}
    confirm(f"Wrote {out}: {facts.extent(table.shape)}, exact and checked.", answer, json)
