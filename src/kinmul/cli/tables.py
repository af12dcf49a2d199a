"""Commands that compute, download and verify tables."""

from contextlib import ExitStack
from pathlib import Path
from typing import Annotated, Literal, cast

import typer

from kinmul.analyses.kinds import OF_RELATIONSHIPS, OF_SEVERAL_STEPS
from kinmul.analyses.pc_relate import PAIRS_OF
from kinmul.cli import options
from kinmul.cli.arguments import a_and_b
from kinmul.cli.display import Terminal, bar, confirm, follow, following, remark, showing_warnings
from kinmul.cli.grm import download_matrix
from kinmul.cli.jobs import show_dry_run
from kinmul.cli.kinship import download_pairs
from kinmul.cli.pca import download_components
from kinmul.client import facts
from kinmul.client.connection import connect
from kinmul.client.export import destinations, kin0
from kinmul.client.export.draft import drafting
from kinmul.client.job import AnyMatrix, Job
from kinmul.client.requests import AskedJob, Computing, request_above, request_table
from kinmul.client.results.components import Scores
from kinmul.client.results.grm import Format
from kinmul.client.results.pairs import Pairs, read_preferred
from kinmul.client.results.sparse import SparseTable
from kinmul.client.results.table import Table
from kinmul.data.cohorts.reading import Reading

_OUT = typer.Option("--out", "-o", help="The .zarr or .npy to write. The labels of a .npy go to FILE.json.")
_FETCHED = typer.Option("--out", "-o", help="The file or prefix to write, as for the job's own command.")
_UNRELATED = typer.Option(help="For kinship: also write a set of samples of which no two are related.")
_FORMAT = typer.Option(help="For a relationship matrix, as in `kinmul grm`.")
_BATCH = typer.Option(
    help="A file or pattern that was appended to A, or merged with it. Give it for each, in their order."
)
_ABOVE = typer.Option(help="Keep only the entries greater than this, and write them as tab-separated text.")
_SAMPLE = typer.Option(
    metavar="N", help="Check only N random entries, such as 300, and the pairs around them."
)
_VERIFYING_SCREEN = typer.Option(
    help="auto lets a sample of the markers rule out most pairs of a large list. full counts every pair."
)
_MIN = typer.Option(
    "--min", help="The least value that belongs in a list or a .grm.sp. By default its provenance says."
)


@options.all_reading
def multiply(
    files: options.Cohorts,
    out: Annotated[Path | None, _OUT] = None,
    above: Annotated[float | None, _ABOVE] = None,
    screen: options.Screen = "auto",
    reuse: options.Reuse = True,
    dry_run: options.DryRun = False,
    reading: Reading = options.READING,
    p: options.P = None,
    q: options.Q = None,
    workers: options.Workers = None,
    scheme: options.Scheme = "polynomial",
    json: options.Json = False,
) -> None:
    """Compute the exact table A·Bᵀ, or A·Aᵀ: upload, submit, wait and download."""
    if out:
        (destinations.check_destination if above is None else destinations.check_text)(out)
    elif not dry_run:
        raise typer.BadParameter("give the .zarr or .npy file to write", param_hint="--out")
    a, b = a_and_b(files, align=reading.align)
    destinations.check_apart([out, out and destinations.sidecar(out)], [a, b, *reading.list_files])
    computing = Computing(p=p, q=q, workers=workers, scheme=scheme, reuse=reuse, screen=screen)
    asked = AskedJob(connect(), a, b, reading, computing, Terminal())
    request = request_table(asked) if above is None else request_above(asked, threshold=above)
    if out and not dry_run:
        _download(request.submit(), out, json)
    else:
        show_dry_run(request.dry_run(), json)


def fetch(
    job_id: options.JobId,
    out: Annotated[Path, _FETCHED],
    unrelated: Annotated[Path | None, _UNRELATED] = None,
    prefer: options.Prefer = None,
    format: Annotated[Format | None, _FORMAT] = None,
    json: options.Json = False,
) -> None:
    """Wait for a job, and download its table, its pairs as .kin0, its matrix or its components."""
    job, preferred = connect().job(job_id), read_preferred(prefer, unrelated=bool(unrelated))
    for option, given, kinds in ("--unrelated", unrelated, PAIRS_OF), ("--format", format, OF_RELATIONSHIPS):
        if given and job.info.reducer not in kinds:
            raise typer.BadParameter(f"job {job.id} has a {job.info.reducer!r} result", param_hint=option)
    if job.info.reducer in PAIRS_OF:
        destinations.check_apart(kin0.files_of(out, has_model=job.info.reducer == "pc-relate"), [prefer])
        download_pairs(cast(Job[Pairs], job), out, json, unrelated, preferred)
    elif job.info.reducer in OF_SEVERAL_STEPS:
        download_components(cast(Job[Scores], job), out, json)
    elif job.info.reducer in OF_RELATIONSHIPS:
        download_matrix(cast(Job[AnyMatrix], job), out, format or "gcta", json)
    else:
        (destinations.check_destination if job.info.reducer == "table" else destinations.check_text)(out)
        _download(cast(Job[Table | SparseTable], job), out, json)


@options.all_reading
def verify(
    table: Annotated[
        Path,
        typer.Argument(
            help="A downloaded .zarr or .npy table, --above list, .kin0, .grm.bin, .grm.sp or .eigenvec."
        ),
    ],
    files: Annotated[
        list[str], typer.Argument(metavar="A [B]", help="The genotype files that it was made from.")
    ],
    minimum: Annotated[float | None, _MIN] = None,
    sample: Annotated[int | None, _SAMPLE] = None,
    screen: Annotated[Literal["auto", "full"], _VERIFYING_SCREEN] = "auto",
    batch: Annotated[list[str] | None, _BATCH] = None,
    onto: Annotated[Path | None, typer.Option(help="For a projection, the prefix of its components.")] = None,
    unrelated: Annotated[
        Path | None, typer.Option(help="For a .kin0 file, its list of unrelated samples.")
    ] = None,
    read_freq: options.ReadFreq = None,
    weights: options.Weights = None,
    partition: options.Partition = None,
    reading: Reading = options.READING,
    all_chromosomes: options.AllChromosomes = False,
    json: options.Json = False,
) -> None:
    """Recheck a downloaded table, .kin0 file, relationship matrix or PCA against your own files.

    It needs no service, and takes the options of the original commands from the provenance.
    """
    from kinmul.client.verify import verification  # Zarr takes a while to import

    a, b = a_and_b(files, align=reading.align)
    with bar(f"verify {table.name}") as progress:
        verified = verification.verify(
            table,
            a,
            b,
            progress=progress,
            min=minimum,
            sample=sample,
            screen=screen,
            batches=batch or (),
            onto=onto,
            unrelated=unrelated,
            read_freq=read_freq,
            weights=weights,
            partition=partition,
            all_chromosomes=all_chromosomes,
            **options.keywords(reading),
        )
    odds = f"a wrong table would pass with a probability under 2^{verified.error_bound_log2}"
    hashes = (
        "The files' hashes match its provenance" if verified.provenance_compared else "It has no provenance"
    )
    verdict = f"is the exact product: {odds}"
    if verified.pairs is not None:
        verdict = f"is right: its {verified.pairs:,} pairs were counted again, and none is left out"
        verdict += " that belongs in it" if verified.scope else ""
        if verified.error_bound_log2:
            verdict += (
                f" (a missing pair would go unseen with a probability under 2^{verified.error_bound_log2})"
            )
    if verified.tolerance is not None:
        verdict = f"is right: every entry was computed again, and agrees within {verified.tolerance:g}"
    if verified.sampled:
        verdict = f"has passed a check of a sample: {verified.sampled}"
    scope = f" It has {verified.scope}." if verified.scope else ""
    scope += f" {unrelated} is an unrelated set by those pairs." if unrelated else ""
    if verified.options:
        remark(f"These options were taken from the provenance: {'; then '.join(verified.options)}")
    confirm(" ".join([f"{table} {verdict}.{scope} {hashes}.", *verified.caveats]), verified, json)


def _download(job: Job[Table | SparseTable], out: Path, json: bool) -> None:
    if job.info.reducer == "table":
        table: Table | SparseTable = _save_while_running(cast(Job[Table], job), out)
        entries = None
    else:
        follow(job)
        table = job.result()
        with showing_warnings(), bar(f"fetch {out.name}") as progress:
            entries = table.save(out, progress)
    answer = {**job.info.model_dump(), "out": out}
    what = facts.extent(table.shape) if entries is None else f"{entries:,} entries"
    scope = "" if entries is None else f"\n{table.describe()}"
    confirm(f"Wrote {out}: {what}, exact and checked.{scope}", answer, json)


def _save_while_running(job: Job[Table], out: Path) -> Table:
    """Saves as `Job.save` does, and shows a line for the job and then one for the rest of the download."""
    with showing_warnings(), ExitStack() as later_line:
        with drafting(job._service, out) as draft:
            with following(job) as show:
                job._fill(draft, watch=show)
                table = job.result(watch=show)
            draft.complete(table, later_line.enter_context(bar(f"fetch {out.name}")))
        table._warn()
    return table
