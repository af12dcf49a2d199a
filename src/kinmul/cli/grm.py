"""`kinmul grm` computes a genomic relationship matrix."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from kinmul.analyses.grm import Method
from kinmul.cli import options, relating
from kinmul.cli.display import Terminal, bar, confirm, follow, showing_warnings
from kinmul.cli.jobs import check_detaching, show_detached, show_dry_run
from kinmul.client.connection import connect
from kinmul.client.export.destinations import check_apart
from kinmul.client.job import Job
from kinmul.client.pc_relate import request_matrix
from kinmul.client.requests import Computing, deleted_if_refused
from kinmul.client.results import grm as matrices
from kinmul.client.results.grm import Format, RelationshipMatrix, SparseRelationshipMatrix
from kinmul.data.cohorts.patterns import in_pattern_order
from kinmul.data.cohorts.reading import Reading

_FILES = typer.Argument(help="A genotype file, one for each chromosome, or a stored cohort.")
_OUT = typer.Option("--out", "-o", metavar="PREFIX", help="Write PREFIX.grm.bin, .grm.N.bin and .grm.id.")
_SPARSE = typer.Option(metavar="CUTOFF", help="Write .grm.sp: the diagonal and the entries from CUTOFF up.")
_METHOD = typer.Option(
    help="gcta standardises each marker, and leaves out those with one allele. plink2 counts those too. "
    "vanraden is VanRaden's first. pc-relate is twice the kinship beyond ancestry, and needs --sparse."
)
_FORMAT = typer.Option(
    help="gemma writes the whole square as text to PREFIX.grm.txt, for gemma -k. saige writes a sparse "
    "matrix to PREFIX.grm.mtx and .grm.mtx.sampleIDs.txt."
)


@options.reading_without("align", "autosomes")
def grm(
    files: Annotated[list[str], _FILES],
    out: Annotated[Path | None, _OUT] = None,
    method: Annotated[Literal[Method, "pc-relate"], _METHOD] = "gcta",
    pcs: relating.Pcs = None,
    train: relating.Train = None,
    sparse: Annotated[float | None, _SPARSE] = None,
    format: Annotated[Format, _FORMAT] = "gcta",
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
    """Compute the genomic relationship matrix, and write it as GCTA, GEMMA or SAIGE takes it."""
    paths = matrices.files(out, sparse=sparse is not None, format=format, method=method) if out else []
    if detach:
        check_detaching(out=out, format=format != "gcta", dry_run=dry_run)
    elif not (out or dry_run):
        raise typer.BadParameter("give the prefix of the files to write", param_hint="--out")
    how = relating.adjusting(method, pcs, train, dry_run=dry_run)
    check_apart(paths, [files, how.pcs, train, *reading.list_files])
    computing = Computing(p=p, q=q, workers=workers, scheme=scheme, reuse=reuse)
    request = request_matrix(
        connect(),
        in_pattern_order(files),
        reading,
        computing,
        Terminal(),
        how,
        cutoff=sparse,
        all_chromosomes=all_chromosomes,
    )
    if out and not dry_run:
        cohort = request.client.cohort(request.submission.a)
        labels = cohort.labels()
        with deleted_if_refused(request.uploaded):  # so that no job is run for a result that cannot be saved
            ids = matrices.id_lines(cohort.shape[0], labels.samples, labels.families, format)
            matrices.check_prefix(paths, cohort.info.digest, method, ids)
        download_matrix(request.submit(), out, format, json)
    elif detach:
        show_detached(request.submit(), json)
    else:
        show_dry_run(request.dry_run(), json)


def download_matrix(
    job: Job[RelationshipMatrix | SparseRelationshipMatrix], prefix: Path, format: Format, json: bool
) -> None:
    follow(job)
    matrix = job.result()
    paths = matrices.files(
        prefix,
        sparse=isinstance(matrix, SparseRelationshipMatrix),
        format=format,
        method=matrices.method_of(matrix),
    )
    with showing_warnings(), bar(f"fetch {paths[0].name}") as progress:
        matrix.save(prefix, format=format, progress=progress)
    answer = {**job.info.model_dump(), "out": paths, "matrix": matrices.statement(matrix)}
    confirm(f"Wrote {', '.join(map(str, paths))}.\n{matrix.describe()}", answer, json)
