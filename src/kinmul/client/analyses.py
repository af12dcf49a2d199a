"""Functions that upload, submit and wait in one call. Their options are those of the commands."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal, Unpack, cast, overload

from kinmul.analyses.grm import Method
from kinmul.client.cohorts.inputs import Input
from kinmul.client.connection import Client, connect
from kinmul.client.export.destinations import check_apart
from kinmul.client.export.kin0 import check_unrelated
from kinmul.client.job import AnyMatrix, Job
from kinmul.client.keywords import JobOptions, ScreenedOptions
from kinmul.client.marker_files import ByMarker, MarkerOptions
from kinmul.client.pc_relate import Adjusting, Pcs, request_matrix, request_pairs
from kinmul.client.pca import Training
from kinmul.client.requests import AskedJob, Computing, Monitor, request_above, request_table
from kinmul.client.results.grm import RelationshipMatrix, SparseRelationshipMatrix
from kinmul.client.results.grm_between import CrossMatrix, SparseCrossMatrix
from kinmul.client.results.grm_groups import RelationshipMatrices
from kinmul.client.results.pairs import Pairs, read_preferred
from kinmul.client.results.sparse import SparseTable
from kinmul.client.results.table import Table
from kinmul.data.cohorts.reading import OPTIONS, Missing, Names, Reading, with_options
from kinmul.errors import Refused


class _TableOptions(ScreenedOptions, total=False):
    missing: Missing | None
    autosomes: bool


@overload
def multiply(
    a: Input,
    b: Input | None = None,
    client: Client | None = None,
    *,
    above: None = None,
    **options: Unpack[_TableOptions],
) -> Table: ...
@overload
def multiply(
    a: Input,
    b: Input | None = None,
    client: Client | None = None,
    *,
    above: float,
    **options: Unpack[_TableOptions],
) -> SparseTable: ...


@with_options
def multiply(
    a: Input,
    b: Input | None = None,
    client: Client | None = None,
    *,
    above: float | None = None,
    **options: Unpack[_TableOptions],
) -> Table | SparseTable:
    """The exact table A·Bᵀ, once it is checked and readable.

    Args:
        a: Samples by markers: a path, a pattern or a list of paths, an array, a DataFrame or DataArray,
            or a stored cohort, its ID or its name. A string that names both files and a cohort is refused.
        b: The second cohort. Without it, the table is A·Aᵀ.
        client: By default `kinmul.connect()`.
        above: Keeps only the entries greater than this, so that the whole table is never stored.
    """
    asked = _asked(client, a, b, options)
    request = request_table(asked) if above is None else request_above(asked, threshold=above)
    return request.submit().result()


class _PairOptions(ScreenedOptions, total=False):
    """The keywords of `kinship` that do not decide what it returns."""

    method: Literal["king", "pc-relate"]
    pcs: Pcs | None
    train: Training | None
    unrelated: str | os.PathLike[str] | None
    prefer: Names | None
    new: bool
    all_chromosomes: bool


@overload
def kinship(
    a: Input,
    b: Input | None = None,
    min: float | None = None,
    missing: Missing | None = None,
    client: Client | None = None,
    *,
    detach: Literal[False] = False,
    **options: Unpack[_PairOptions],
) -> Pairs: ...
@overload
def kinship(
    a: Input,
    b: Input | None = None,
    min: float | None = None,
    missing: Missing | None = None,
    client: Client | None = None,
    *,
    detach: Literal[True],
    **options: Unpack[_PairOptions],
) -> Job[Pairs]: ...


@with_options
def kinship(
    a: Input,
    b: Input | None = None,
    min: float | None = None,
    missing: Missing | None = None,
    client: Client | None = None,
    *,
    method: Literal["king", "pc-relate"] = "king",
    pcs: Pcs | None = None,
    train: Training | None = None,
    unrelated: str | os.PathLike[str] | None = None,
    prefer: Names | None = None,
    new: bool = False,
    all_chromosomes: bool = False,
    detach: bool = False,
    **options: Unpack[ScreenedOptions],
) -> Pairs | Job[Pairs]:
    """Kinship over the autosomes. `.to_pandas()` gives the columns of a .kin0 file.

    Args:
        a: Samples by markers: a path, a pattern or a list of paths, an array, a DataFrame or DataArray,
            or a stored cohort, its ID or its name. A string that names both files and a cohort is refused.
        b: The second cohort. With it, the pairs are those between A and B, and otherwise those within A.
        min: Keeps only the pairs of at least this kinship. 0.0442 reaches the third degree.
        client: By default `kinmul.connect()`.
        method: "king" is KING-robust. "pc-relate" allows for mixed ancestry, within one cohort.
        pcs: For PC-Relate, a number of principal components, or the components: an .eigenvec file, what
            `kinmul.pca` returned, or an array. By default it takes those that stand out from the noise.
        train: For PC-Relate, unrelated samples that cover all ancestries, as `keep` takes them, or True or
            False for each. By default KING chooses them.
        unrelated: A file to which to write a set of samples with no pair above `min`, or above 0.0442.
        prefer: Samples that this set keeps if it can, such as an earlier release's, as `keep` takes them.
        new: Lists only the pairs with a sample of a stored cohort's latest batch.
        all_chromosomes: Counts X, Y and MT too, which are otherwise left out.
        detach: Returns the job once it is accepted, and does not wait for its `result()`.
    """
    asked = _asked(client, a, b, {**options, "missing": missing}, all_chromosomes)
    preferred = read_preferred(prefer, unrelated=bool(unrelated), new=new)
    if unrelated and detach:
        raise Refused("bad-input", "unrelated does not go with detach; call the result's `save_unrelated`")
    if unrelated:
        check_unrelated(Path(unrelated), one_cohort=b is None)
        check_apart([Path(unrelated)], [a, pcs, train, *asked.reading.list_files])
    request = request_pairs(asked, Adjusting(method, pcs, train), minimum=min, new=new)
    if detach:
        return request.submit()
    pairs = request.submit().result()
    if unrelated:
        pairs.save_unrelated(unrelated, prefer=cast(Names, preferred))
    return pairs


class _MatrixOptions(JobOptions, total=False):
    """The keywords of `grm` that do not decide what it returns."""

    method: Method | Literal["pc-relate"]
    pcs: Pcs | None
    train: Training | None
    read_freq: ByMarker | None
    weights: ByMarker | None
    missing: Missing | None
    all_chromosomes: bool


@overload
def grm(
    a: Input,
    b: Client | None = None,
    client: Client | None = None,
    *,
    sparse: None = None,
    detach: Literal[False] = False,
    **options: Unpack[_MatrixOptions],
) -> RelationshipMatrix: ...
@overload
def grm(
    a: Input,
    b: Client | None = None,
    client: Client | None = None,
    *,
    sparse: float,
    detach: Literal[False] = False,
    **options: Unpack[_MatrixOptions],
) -> SparseRelationshipMatrix: ...
@overload
def grm(
    a: Input,
    b: Input,
    client: Client | None = None,
    *,
    sparse: None = None,
    **options: Unpack[_MatrixOptions],
) -> CrossMatrix: ...
@overload
def grm(
    a: Input, b: Input, client: Client | None = None, *, sparse: float, **options: Unpack[_MatrixOptions]
) -> SparseCrossMatrix: ...
@overload
def grm(
    a: Input,
    b: Client | None = None,
    client: Client | None = None,
    *,
    by_chr: bool = False,
    loco: bool = False,
    partition: ByMarker | None = None,
    **options: Unpack[_MatrixOptions],
) -> RelationshipMatrices: ...
@overload
def grm(
    a: Input,
    b: Input | Client | None = None,
    client: Client | None = None,
    *,
    sparse: float | None = None,
    by_chr: bool = False,
    loco: bool = False,
    partition: ByMarker | None = None,
    detach: Literal[True],
    **options: Unpack[_MatrixOptions],
) -> Job[AnyMatrix]: ...


@with_options
def grm(
    a: Input,
    b: Input | Client | None = None,
    client: Client | None = None,
    *,
    method: Method | Literal["pc-relate"] = "gcta",
    pcs: Pcs | None = None,
    train: Training | None = None,
    sparse: float | None = None,
    read_freq: ByMarker | None = None,
    weights: ByMarker | None = None,
    by_chr: bool = False,
    loco: bool = False,
    partition: ByMarker | None = None,
    missing: Missing | None = None,
    all_chromosomes: bool = False,
    detach: bool = False,
    **options: Unpack[JobOptions],
) -> AnyMatrix | Job[AnyMatrix]:
    """The genomic relationship matrix over the autosomes, of one cohort or between two.

    Args:
        a: Samples by markers: a path, a pattern or a list of paths, an array, a DataFrame or DataArray,
            or a stored cohort, its ID or its name. A string that names both files and a cohort is refused.
        b: The second cohort, whose samples are the columns. Without one, the client may stand here.
        client: By default `kinmul.connect()`.
        method: "gcta" standardises each marker by its own variance, and leaves out markers with one allele,
            as GCTA does. "plink2" counts those in the number of markers, as plink2 does.
            "vanraden" divides all by their mean variance, which gives VanRaden's first matrix.
            "pc-relate" is twice the kinship that ancestry does not explain, and needs `sparse`.
        pcs: For PC-Relate, a number of principal components, or the components: an .eigenvec file, what
            `kinmul.pca` returned, or an array. By default it takes those that stand out from the noise.
        train: For PC-Relate, unrelated samples that cover all ancestries, as `keep` takes them, or True or
            False for each. By default KING chooses them.
        sparse: Keeps only the diagonal and the entries of at least this value.
        read_freq: An .afreq file of plink2, whose allele frequencies replace those of the samples. Or the
            counted alleles' frequencies, in the forms that `weights` takes.
        weights: A file with a marker's ID and its weight on each line, a dict or Series by the markers' IDs,
            or an array with a weight for each marker that is used.
        by_chr: Gives a matrix for each chromosome, by names such as "chr7".
        loco: Gives a matrix without each chromosome, or without each group, by names such as "not7".
        partition: Gives a matrix for each group of markers. It names the groups in the same forms.
        all_chromosomes: Counts X, Y and MT too, which are otherwise left out.
        detach: Returns the job once it is accepted, and does not wait for its `result()`.
    """
    if isinstance(b, Client):
        b, client = None, b
    asked = _asked(client, a, b, {**options, "missing": missing}, all_chromosomes)
    how = Adjusting(method, pcs, train)
    markers = MarkerOptions(read_freq, weights, partition, by_chr=by_chr, loco=loco)
    request = request_matrix(asked, how, cutoff=sparse, markers=markers)
    return request.submit() if detach else request.submit().result()


def _asked(
    client: Client | None,
    a: Input,
    b: Input | None,
    options: Mapping[str, Any],
    all_chromosomes: bool = False,
) -> AskedJob:
    """Divides the keywords into those of what is read, and those of how it is computed."""
    of_reading = {name: value for name, value in options.items() if name in OPTIONS and value is not None}
    of_computing = {name: value for name, value in options.items() if name not in OPTIONS}
    reading, computing = Reading(**of_reading), Computing(**of_computing)
    return AskedJob(client or connect(), a, b, reading, computing, Monitor(), all_chromosomes)
