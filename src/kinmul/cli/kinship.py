"""`kinmul kinship` finds the related pairs of samples."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from kinmul.cli import options, relating
from kinmul.cli.arguments import a_and_b
from kinmul.cli.display import Terminal, bar, confirm, follow
from kinmul.cli.jobs import check_detaching, show_detached, show_dry_run
from kinmul.client.connection import connect
from kinmul.client.export.destinations import check_apart, check_text
from kinmul.client.export.kin0 import check_unrelated, files_of
from kinmul.client.job import Job
from kinmul.client.pc_relate import request_pairs
from kinmul.client.requests import AskedJob, Computing
from kinmul.client.results.pairs import Pairs, read_preferred, require_all_pairs, unrelated_rows
from kinmul.data.cohorts.reading import NameList, Reading

_OUT = typer.Option("--out", "-o", help="The .kin0 file to write. Its provenance goes to FILE.json.")
_MIN = typer.Option(
    "--min", help="Keep only pairs of at least this kinship: 0.0442 reaches the third degree."
)
_NEW = typer.Option("--new", help="List only the pairs with a sample of a stored cohort's latest batch.")
_METHOD = typer.Option(help="king is KING-robust. pc-relate allows for mixed ancestry, within one cohort.")
_UNRELATED = typer.Option(
    help="Also write a set of samples in which no pair is above --min (by default 0.0442), for --keep."
)


@options.reading_without("autosomes")
def kinship(
    files: options.Cohorts,
    out: Annotated[Path | None, _OUT] = None,
    minimum: Annotated[float | None, _MIN] = None,
    unrelated: Annotated[Path | None, _UNRELATED] = None,
    prefer: options.Prefer = None,
    new: Annotated[bool, _NEW] = False,
    method: Annotated[Literal["king", "pc-relate"], _METHOD] = "king",
    pcs: relating.Pcs = None,
    train: relating.Train = None,
    screen: options.Screen = "auto",
    reuse: options.Reuse = True,
    detach: options.Detach = False,
    dry_run: options.DryRun = False,
    reading: Reading = options.READING,
    all_chromosomes: options.AllChromosomes = False,
    p: options.P = None,
    q: options.Q = None,
    workers: options.Workers = None,
    scheme: options.Scheme = "polynomial",
    json: options.Json = False,
) -> None:
    """Compute kinship and its counts, by KING-robust or PC-Relate, within A or between A and B."""
    if detach:
        check_detaching(out=out, unrelated=unrelated, dry_run=dry_run)
    elif out:
        check_text(out)
    elif not dry_run:
        raise typer.BadParameter("give the .kin0 file to write", param_hint="--out")
    preferred = read_preferred(prefer, unrelated=bool(unrelated), new=new)
    a, b = a_and_b(files, align=reading.align)
    if unrelated:
        check_unrelated(unrelated, one_cohort=b is None)
        if unrelated == out:
            raise typer.BadParameter("it names the same file as --out", param_hint="--unrelated")
    how = relating.adjusting(method, pcs, train, dry_run=dry_run)
    written = files_of(out, has_model=method == "pc-relate") if out else []
    check_apart([*written, unrelated], [a, b, how.pcs, train, *reading.list_files])
    check_apart(written, [prefer])  # which has been read, so the new set may replace it
    computing = Computing(p=p, q=q, workers=workers, scheme=scheme, reuse=reuse, screen=screen)
    asked = AskedJob(connect(), a, b, reading, computing, Terminal(), all_chromosomes)
    request = request_pairs(asked, how, minimum=minimum, new=new)
    if out and not dry_run:
        download_pairs(request.submit(), out, json, unrelated, preferred)
    elif detach:
        show_detached(request.submit(), json)
    else:
        show_dry_run(request.dry_run(), json)


def download_pairs(
    job: Job[Pairs], out: Path, json: bool, unrelated: Path | None = None, prefer: NameList | None = None
) -> None:
    check_text(out)
    if unrelated:
        require_all_pairs(job.id, job.info.new_from)
        check_text(unrelated)
        check_apart([*files_of(out, has_model=job.info.reducer == "pc-relate"), unrelated], [])
    follow(job)
    pairs = job.result()
    lists = {unrelated: unrelated_rows(pairs, pairs.cutoff(), prefer, Terminal().note)} if unrelated else {}
    with bar(f"fetch {out.name}") as progress:
        count = pairs._save(out, progress, lists)
    poor, review = pairs.poorly_called(), pairs.review()
    answer = {**job.info.model_dump(), "out": out, "pairs": count, "poorly_called": poor, "review": review}
    told = f"Wrote {out}: {count:,} pairs{pairs.describe().removeprefix('Pairs')}"
    if unrelated:
        answer["unrelated"] = kept = len(lists[unrelated])
        told += f"\nWrote {unrelated}: {kept:,} of {pairs.shape[0]:,} samples, "
        told += f"with no pair above {pairs.cutoff():g}."
    confirm("\n".join(filter(None, [told, review.describe_degrees(), *pairs._new_warnings()])), answer, json)
