"""`kinmul qc` reports on the quality of a cohort's samples and markers."""

from pathlib import Path
from typing import Annotated

import typer

from kinmul.cli import options
from kinmul.cli.messages import confirm, remark
from kinmul.client.export.destinations import check_apart
from kinmul.client.quality import check_quality, files_of
from kinmul.data.cohorts.patterns import in_pattern_order
from kinmul.data.cohorts.reading import Reading

_FILES = typer.Argument(help="A genotype file, one for each chromosome, or a stored cohort.")
_OUT = typer.Option(
    "--out",
    "-o",
    metavar="PREFIX",
    help="Write PREFIX.smiss, .vmiss, .het, .het.outliers, .afreq and .hardy.",
)
_ALL = typer.Option("--all-chromosomes", help="Take every chromosome for an autosome.")


@options.reading_without("align", unlisted="missing")
def qc(
    files: Annotated[list[str], _FILES],
    out: Annotated[Path, _OUT],
    reading: Reading = options.READING,
    all_chromosomes: Annotated[bool, _ALL] = False,
    json: options.Json = False,
) -> None:
    """Report missing calls, heterozygosity, allele frequencies and Hardy-Weinberg tests, as plink2 does.

    Files need no service. Missing calls are always accepted.
    """
    check_apart(files_of(out).values(), [files, *reading.list_files])
    quality = check_quality(
        in_pattern_order(files), None, reading, all_chromosomes, lambda note: remark(f"Note: {note}")
    )
    paths, summary = quality.save(out), quality.summary()
    answer = {"out": paths, "summary": summary, "provenance": quality.provenance}
    confirm(f"Wrote {', '.join(map(str, paths))}.\n{summary}", answer, json)
