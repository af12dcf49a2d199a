"""From genotype files to related pairs."""

from pathlib import Path
from typing import Annotated

import typer

from kinmul.cli import options
from kinmul.cli.cohorts import cohorts_of
from kinmul.cli.display import bar, confirm, follow, remark
from kinmul.cli.jobs import show_dry_run
from kinmul.client import kinship as kin0
from kinmul.client.cohort import Cohort
from kinmul.client.connection import connect
from kinmul.client.export import check_file
from kinmul.client.job import Job
from kinmul.genotypes.files import is_path
from kinmul.genotypes.labels import is_autosome

_OUT = typer.Option("--out", "-o", help="pairs.kin0, with its provenance in pairs.kin0.json.")
_MIN = typer.Option(
    "--min", help="Keep only pairs of at least this kinship: 0.0442 reaches the third degree."
)


def kinship(
    a: options.First,
    b: options.Second = None,
    out: Annotated[Path | None, _OUT] = None,
    minimum: Annotated[float | None, _MIN] = None,
    reuse: options.Reuse = True,
    dry_run: options.DryRun = False,
    align: options.Align = False,
    missing: options.Missing = "refuse",
    keep: options.Keep = None,
    extract: options.Extract = None,
    drop_unusable: options.DropUnusable = False,
    all_chromosomes: options.AllChromosomes = False,
    p: options.P = None,
    q: options.Q = None,
    workers: options.Workers = None,
    scheme: options.Scheme = "polynomial",
    json: options.Json = False,
) -> None:
    """KING-robust kinship and its counts, within A or between A and B."""
    if out:
        check_file(out)
    elif not dry_run:
        raise typer.BadParameter("say where the pairs go", param_hint="--out")
    client = connect()
    only_files = all(is_path(word) for word in (a, b) if word is not None)
    reading: dict = {"align": align, "keep": keep, "extract": extract, "drop_unusable": drop_unusable}
    cohorts = cohorts_of(
        client, a, b, missing=missing, autosomes=only_files and not all_chromosomes, **reading
    )
    if not (only_files or all_chromosomes):
        _warn_of_sex_chromosomes(cohorts[0])
    choices: dict = {"p": p, "q": q, "workers": workers, "scheme": scheme, "reuse": reuse}
    choices |= {"reducer": "kinship", "minimum": minimum, "missing": missing}
    if out and not dry_run:
        download_pairs(client.submit(*cohorts, **choices), out, json)
    else:
        show_dry_run(client.dry_run(*cohorts, **choices), json)


def download_pairs(job: Job, out: Path, json: bool) -> None:
    check_file(out)
    follow(job)
    pairs = job.result()
    with bar(f"fetch {out.name}") as progress:
        count = kin0.save(pairs, out, progress)
    answer = {**job.info.model_dump(), "out": out, "pairs": count}
    confirm(
        f"Wrote {out}: {count:,} pairs over {job.info.markers:,} markers, exact and checked.", answer, json
    )


def _warn_of_sex_chromosomes(cohort: Cohort) -> None:
    if count := sum(not is_autosome(name) for name in cohort.labels().markers.chromosomes or ()):
        remark(
            f"Warning: {count:,} markers on X, Y or MT are counted, which biases kinship. A stored cohort "
            "cannot be changed; upload it with --autosomes."
        )
