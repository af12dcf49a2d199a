"""`kinmul pca` finds principal components, and `kinmul project` places other samples on them."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from kinmul.analyses.steps.pca import COMPONENTS, PASSES
from kinmul.cli import options
from kinmul.cli.display import Terminal, confirm, follow, showing_warnings, spinner
from kinmul.cli.jobs import show_dry_run
from kinmul.client.connection import connect
from kinmul.client.export import eigenvec
from kinmul.client.export.destinations import check_apart
from kinmul.client.job import Job
from kinmul.client.pca import request_pca, request_projection
from kinmul.client.requests import AskedJob, Computing, PreparedJob
from kinmul.client.results.components import Components, Scores
from kinmul.data.cohorts.patterns import in_pattern_order
from kinmul.data.cohorts.reading import Reading

_FILES = typer.Argument(help="A genotype file, one for each chromosome, or a stored cohort.")
_OUT = typer.Option("--out", "-o", metavar="PREFIX", help="Write PREFIX.eigenvec, .eigenval and .loadings.")
_PROJECTED = typer.Option("--out", "-o", metavar="PREFIX", help="Write PREFIX.eigenvec.")
_PCS = typer.Option(help="The number of components.")
_TRAIN = typer.Option(
    help="The samples that define the components, as --keep lists them. The rest are projected."
)
_PASSES = typer.Option(help="Fail if it has not converged after so many passes over the genotypes.")
_APPROX = typer.Option(
    "--approx",
    help="Estimate each pair's number of markers if over 5,000 samples train. It suits any size, but with "
    "missing calls weak components may differ from plink2's exact ones.",
)
_ONTO = typer.Option(metavar="PREFIX", help="The prefix to which `kinmul pca` wrote.")

Scheme = Annotated[Literal["polynomial", "uncoded"], typer.Option(help="Uncoded is the baseline.")]


@options.reading_without("align", "autosomes")
def pca(
    files: Annotated[list[str], _FILES],
    out: Annotated[Path | None, _OUT] = None,
    pcs: Annotated[int, _PCS] = COMPONENTS,
    train: Annotated[Path | None, _TRAIN] = None,
    max_passes: Annotated[int, _PASSES] = PASSES,
    approx: Annotated[bool, _APPROX] = False,
    reuse: options.Reuse = True,
    dry_run: options.DryRun = False,
    reading: Reading = options.READING,
    all_chromosomes: options.AllChromosomes = False,
    scheme: Scheme = "polynomial",
    json: options.Json = False,
) -> None:
    """Compute principal components, and write them as plink2 does, with their loadings."""
    _check_out(out, dry_run, [files, train, *reading.list_files], with_loadings=True)
    computing = Computing(scheme=scheme, reuse=reuse)
    asked = AskedJob(
        connect(), in_pattern_order(files), None, reading, computing, Terminal(), all_chromosomes
    )
    request = request_pca(asked, pcs=pcs, train=train, max_passes=max_passes, approx=approx)
    _run(request, None if dry_run else out, json)


@options.reading_without("autosomes")
def project(
    files: Annotated[list[str], _FILES],
    onto: Annotated[Path, _ONTO],
    out: Annotated[Path | None, _PROJECTED] = None,
    reuse: options.Reuse = True,
    dry_run: options.DryRun = False,
    reading: Reading = options.READING,
    all_chromosomes: options.AllChromosomes = False,
    scheme: Scheme = "polynomial",
    json: options.Json = False,
) -> None:
    """Place samples on the principal components of another cohort."""
    _check_out(out, dry_run, [files, *reading.list_files], with_loadings=False)
    computing = Computing(scheme=scheme, reuse=reuse)
    asked = AskedJob(
        connect(), in_pattern_order(files), None, reading, computing, Terminal(), all_chromosomes
    )
    _run(request_projection(asked, onto=onto), None if dry_run else out, json)


def download_components(job: Job[Scores], prefix: Path, json: bool) -> None:
    follow(job)
    result = job.result()
    with showing_warnings(), spinner(f"fetch {prefix.name}"):
        paths = result.save(prefix)
    said = f"Wrote {', '.join(map(str, paths))}: {result.describe()}"
    answer = {**job.info.model_dump(), "out": paths}
    if isinstance(result, Components):
        answer |= {
            "passes": result.passes,
            "residual": float(result.residuals.max()),
            "is_exact": result.is_exact,
        }
        said += (
            f"\n{int(result.trained.sum()):,} samples trained. The components converged in {result.passes} "
            f"passes, and their largest relative residual is {answer['residual']:.1e}."
        )
    confirm(said, answer, json)


def _check_out(out: Path | None, dry_run: bool, inputs: list[object], *, with_loadings: bool) -> None:
    if out:
        check_apart(eigenvec.files(out, with_loadings=with_loadings), inputs)
    elif not dry_run:
        raise typer.BadParameter("give the prefix of the files to write", param_hint="--out")


def _run(request: PreparedJob[Scores], out: Path | None, json: bool) -> None:
    if out:
        download_components(request.submit(), out, json)
    else:
        show_dry_run(request.dry_run(), json)
