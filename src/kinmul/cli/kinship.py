"""`kinmul kinship` finds the related pairs of samples."""

from pathlib import Path
from typing import Annotated

import typer

from kinmul.cli import options
from kinmul.cli.arguments import a_and_b
from kinmul.cli.display import Terminal, bar, confirm, follow
from kinmul.cli.jobs import show_dry_run
from kinmul.client.connection import connect
from kinmul.client.export.destinations import check_apart, check_text, sidecar
from kinmul.client.export.kin0 import check_unrelated, save
from kinmul.client.job import Job
from kinmul.client.requests import Computing, request_kinship
from kinmul.client.results.pairs import Pairs, describe_poorly_called, reviewer_of, unrelated_rows
from kinmul.data.cohorts.reading import Reading

_OUT = typer.Option("--out", "-o", help="The .kin0 file to write. Its provenance goes to FILE.json.")
_MIN = typer.Option(
    "--min", help="Keep only pairs of at least this kinship: 0.0442 reaches the third degree."
)
_UNRELATED = typer.Option(
    help="Also write a set of samples in which no pair is above --min (by default 0.0442), for --keep."
)


@options.reading_without("autosomes")
def kinship(
    files: options.Cohorts,
    out: Annotated[Path | None, _OUT] = None,
    minimum: Annotated[float | None, _MIN] = None,
    unrelated: Annotated[Path | None, _UNRELATED] = None,
    reuse: options.Reuse = True,
    dry_run: options.DryRun = False,
    reading: Reading = options.READING,
    all_chromosomes: options.AllChromosomes = False,
    p: options.P = None,
    q: options.Q = None,
    workers: options.Workers = None,
    scheme: options.Scheme = "polynomial",
    json: options.Json = False,
) -> None:
    """Compute KING-robust kinship and its counts, within A or between A and B."""
    if out:
        check_text(out)
    elif not dry_run:
        raise typer.BadParameter("give the .kin0 file to write", param_hint="--out")
    a, b = a_and_b(files, align=reading.align)
    if unrelated:
        check_unrelated(unrelated, one_cohort=b is None)
        if unrelated == out:
            raise typer.BadParameter("it names the same file as --out", param_hint="--unrelated")
    check_apart([out, out and sidecar(out), unrelated], [a, b, *reading.list_files])
    computing = Computing(p=p, q=q, workers=workers, scheme=scheme, reuse=reuse)
    request = request_kinship(
        connect(), a, b, reading, computing, Terminal(), minimum=minimum, all_chromosomes=all_chromosomes
    )
    if out and not dry_run:
        download_pairs(request.submit(), out, json, unrelated)
    else:
        show_dry_run(request.dry_run(), json)


def download_pairs(job: Job[Pairs], out: Path, json: bool, unrelated: Path | None = None) -> None:
    check_text(out)
    follow(job)
    pairs = job.result()
    lists = {unrelated: unrelated_rows(pairs, pairs.cutoff())} if unrelated else {}
    poor = pairs.poorly_called()
    with bar(f"fetch {out.name}") as progress:
        count, review = save(pairs, pairs.tiles(progress), out, poor, reviewer_of(pairs), lists)
    answer = {**job.info.model_dump(), "out": out, "pairs": count, "poorly_called": poor, "review": review}
    told = f"Wrote {out}: {count:,} pairs over {job.info.markers:,} markers, exact and checked."
    if unrelated:
        answer["unrelated"] = kept = len(lists[unrelated])
        told += f"\nWrote {unrelated}: {kept:,} of {pairs.shape[0]:,} samples, "
        told += f"with no pair above {pairs.cutoff():g}."
    if poor:
        told += f"\n{describe_poorly_called(poor)}"
    confirm(f"{told}\n{review}".rstrip(), answer, json)
