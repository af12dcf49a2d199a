"""`kinmul grm` computes a genomic relationship matrix."""

from itertools import chain
from pathlib import Path
from typing import Annotated, Literal

import typer

from kinmul.analyses.grm import Method
from kinmul.cli import options, relating
from kinmul.cli.arguments import a_and_b
from kinmul.cli.display import Terminal, bar, confirm, follow, showing_warnings
from kinmul.cli.jobs import check_detaching, show_detached, show_dry_run
from kinmul.client.connection import connect
from kinmul.client.export.destinations import check_apart, check_destination, check_text, sidecar
from kinmul.client.job import AnyMatrix, Job
from kinmul.client.marker_files import MarkerOptions
from kinmul.client.pc_relate import request_matrix
from kinmul.client.requests import AskedJob, Computing, deleted_if_refused
from kinmul.client.results import grm as matrices
from kinmul.client.results.grm import Format
from kinmul.client.results.grm_between import CrossMatrix, SparseCrossMatrix
from kinmul.client.results.grm_groups import refuse_other_groups
from kinmul.data.cohorts.patterns import in_pattern_order, may_be_one
from kinmul.data.cohorts.reading import Reading
from kinmul.errors import Refused

_OUT = typer.Option(
    "--out",
    "-o",
    metavar="PREFIX",
    help="Write PREFIX.grm.bin, .grm.N.bin and .grm.id. Between two cohorts, name a .npy or .zarr file, or "
    "with --sparse a text file.",
)
_SPARSE = typer.Option(metavar="CUTOFF", help="Write .grm.sp: the diagonal and the entries from CUTOFF up.")
_BY_CHR = typer.Option("--by-chr", help="Write a matrix for each chromosome, such as PREFIX.chr7.grm.bin.")
_LOCO = typer.Option(
    "--loco", help="Write a matrix without each chromosome or group, such as PREFIX.not7.grm.bin."
)
_METHOD = typer.Option(
    help="gcta standardises each marker, and leaves out those with one allele. plink2 counts those too. "
    "vanraden is VanRaden's first. pc-relate is twice the kinship beyond ancestry, and needs --sparse."
)
_FORMAT = typer.Option(
    help="gemma writes the whole square as text to PREFIX.grm.txt, for gemma -k. saige writes a sparse "
    "matrix to PREFIX.grm.mtx and .grm.mtx.sampleIDs.txt."
)


@options.reading_without("autosomes")
def grm(
    files: options.Cohorts,
    out: Annotated[Path | None, _OUT] = None,
    method: Annotated[Literal[Method, "pc-relate"], _METHOD] = "gcta",
    pcs: relating.Pcs = None,
    train: relating.Train = None,
    sparse: Annotated[float | None, _SPARSE] = None,
    format: Annotated[Format, _FORMAT] = "gcta",
    read_freq: options.ReadFreq = None,
    weights: options.Weights = None,
    by_chr: Annotated[bool, _BY_CHR] = False,
    loco: Annotated[bool, _LOCO] = False,
    partition: options.Partition = None,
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
    """Compute the genomic relationship matrix of a cohort, or between two, for GCTA, GEMMA or SAIGE."""
    are_two = reading.align or bool(out and out.suffix in (".npy", ".zarr", ".tsv")) or not may_be_one(files)
    a, b = a_and_b(files, align=reading.align) if are_two else (in_pattern_order(files), None)

    def paths_for(names: list[str]) -> list[list[Path]]:
        found = (
            _paths(out, names, between=b is not None, sparse=sparse is not None, format=format, method=method)
            if out
            else []
        )
        check_apart(chain(*found), [files, pcs, train, read_freq, weights, partition, *reading.list_files])
        return found

    paths_for([])
    if detach:
        check_detaching(out=out, format=format != "gcta", dry_run=dry_run)
    elif not (out or dry_run):
        raise typer.BadParameter("give the prefix of the files to write", param_hint="--out")
    how = relating.adjusting(method, pcs, train, dry_run=dry_run)
    markers = MarkerOptions(read_freq, weights, partition, by_chr=by_chr, loco=loco)
    computing = Computing(p=p, q=q, workers=workers, scheme=scheme, reuse=reuse)
    asked = AskedJob(connect(), a, b, reading, computing, Terminal(), all_chromosomes)
    request = request_matrix(asked, how, cutoff=sparse, markers=markers)
    if out and not dry_run:
        if b is None:  # so that no job is run for a result that cannot be saved
            cohort, lists = request.client.cohort(request.submission.a), request.submission.marker_lists
            labels = cohort.labels()
            with deleted_if_refused(request.uploaded):
                ids = matrices.id_lines(cohort.shape[0], labels.samples, labels.families, format)
                if lists and lists.names:
                    refuse_other_groups(out, lists.names, lists.by_chromosome, lists.leave_out)
                for paths in paths_for(lists.names if lists else []):
                    matrices.check_prefix(paths, cohort.info.digest, method, ids)
        download_matrix(request.submit(), out, format, json)
    elif detach:
        show_detached(request.submit(), json)
    else:
        show_dry_run(request.dry_run(), json)


def _paths(
    out: Path, names: list[str], *, between: bool, sparse: bool, format: Format, method: str
) -> list[list[Path]]:
    """The files of each of a job's matrices. It refuses those that cannot be written."""
    if not between:
        prefixes = [matrices.prefix_of(out, name) for name in names] or [out]
        return [matrices.files(each, sparse=sparse, format=format, method=method) for each in prefixes]
    if format != "gcta" or (out.suffix in (".npy", ".zarr")) == sparse:
        raise Refused(
            "bad-input",
            "the matrix between two cohorts is saved as --out FILE.npy or FILE.zarr, or with --sparse as "
            "FILE.tsv, and has no --format. For one matrix of all their samples, first use "
            "`kinmul cohorts merge`",
        )
    (check_text if sparse else check_destination)(out)
    return [[out] if out.suffix == ".zarr" else [out, sidecar(out)]]


def download_matrix(job: Job[AnyMatrix], out: Path, format: Format, json: bool) -> None:
    follow(job)
    matrix = job.result()
    each = _paths(
        out,
        matrices.lists_of(matrix).get("names", []),
        between=isinstance(matrix, CrossMatrix | SparseCrossMatrix),
        sparse=matrix.outline.minimum is not None,
        format=format,
        method=matrices.method_of(matrix),
    )
    with showing_warnings(), bar(f"fetch {each[0][0].name if len(each) == 1 else out.name}") as progress:
        if isinstance(matrix, CrossMatrix | SparseCrossMatrix):
            matrix.save(out, progress)
        else:
            matrix.save(out, format=format, progress=progress)
    answer = {**job.info.model_dump(), "out": list(chain(*each)), "matrix": matrices.statement(matrix)}
    others = f", and the same for {len(each) - 1} more" * (len(each) > 1)
    confirm(f"Wrote {', '.join(map(str, each[0]))}{others}.\n{matrix.describe()}", answer, json)
