"""From genotype files to a genomic relationship matrix."""

from pathlib import Path
from typing import Annotated

import typer

from kinmul.cli import options
from kinmul.cli.cohorts import send
from kinmul.cli.display import bar, confirm, follow, spinner
from kinmul.cli.jobs import show_dry_run
from kinmul.client import grm as gcta
from kinmul.client.connection import connect
from kinmul.client.job import Job
from kinmul.genotypes.relationship import Centring, centre, count_alleles
from kinmul.genotypes.sources import open_source

_FILES = typer.Argument(help="A genotype file, or one for each chromosome.")
_OUT = typer.Option("--out", "-o", metavar="PREFIX", help="For PREFIX.grm.bin, .grm.N.bin and .grm.id.")
_SPARSE = typer.Option(metavar="CUTOFF", help="Write .grm.sp: the diagonal, and entries of at least this.")


def grm(
    files: Annotated[list[str], _FILES],
    out: Annotated[Path | None, _OUT] = None,
    sparse: Annotated[float | None, _SPARSE] = None,
    reuse: options.Reuse = True,
    dry_run: options.DryRun = False,
    keep: options.Keep = None,
    extract: options.Extract = None,
    drop_unusable: options.DropUnusable = False,
    all_chromosomes: options.AllChromosomes = False,
    json: options.Json = False,
) -> None:
    """VanRaden's first relationship matrix, with the cohort's own allele frequencies, as GCTA's files."""
    if out:
        gcta.files(out, sparse=sparse is not None)
    elif not dry_run:
        raise typer.BadParameter("say where the matrix goes", param_hint="--out")
    client = connect()
    client.me()
    with spinner("reading"):
        source = open_source(
            files, keep=keep, extract=extract, drop_unusable=drop_unusable, autosomes=not all_chromosomes
        )
        counts = count_alleles(source)
    cohort = send(client, source)
    if out and not dry_run:
        job = client.submit(cohort, reuse=reuse)
        with spinner(f"centring, while job {job.id} runs"):
            centring = centre(source, counts)
        _download(job, centring, out, sparse, json)
    else:
        show_dry_run(client.dry_run(cohort, reuse=reuse), json)


def _download(job: Job, centring: Centring, prefix: Path, cutoff: float | None, json: bool) -> None:
    follow(job)
    paths = gcta.files(prefix, sparse=cutoff is not None)
    with bar(f"fetch {paths[0].name}") as progress:
        gcta.save(job.result(), centring, prefix, cutoff=cutoff, progress=progress)
    statement = gcta.statement(job.info.shape[0], job.info.markers)
    answer = {**job.info.model_dump(), "out": paths, "matrix": statement}
    confirm(f"Wrote {', '.join(map(str, paths))}.\n{statement}", answer, json)
