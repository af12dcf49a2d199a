"""pandas DataFrames and xarray DataArrays, whose labels say which axis is which and what each entry is."""

import re
import sys
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain
from numbers import Real
from typing import TYPE_CHECKING, cast

import numpy as np
from numpy.typing import NDArray

from kinmul.data.formats.arrays import Matrix
from kinmul.data.labels import UNKNOWN_ALLELE, UNNAMED, Marker, SourceLabels, label_text
from kinmul.errors import Refused

if TYPE_CHECKING:
    import pandas
    import xarray

_SAMPLE_AXIS = re.compile(r"(sample|individual|ind|subject|person|people|iid)s?([_ ]?(id|name)s?)?", re.I)
_SAMPLE_ID = re.compile(r"#?iid|sample[_ ]?id", re.I)
_FAMILY_LEVEL = re.compile(r"(fid|fam|family|families|pedigree)([_ ]?(id|name)s?)?", re.I)
_MARKER_AXIS = re.compile(r"(marker|variant|snp|site|locus|loci|rsid|sid)s?([_ ]?(id|name)s?)?", re.I)
# Beside other levels, "site" and "SID" can be said of people.
_MARKER_LEVEL = re.compile(r"(marker|variant|snp|rsid)s?([_ ]?(id|name)s?)?", re.I)
_MARKER_NAME = re.compile(
    r"(.*[:-])?(rs|snp|marker|variant)_?\d+(_\w+)?(:.*)?|(chr)?(\d\d?|X|Y|MT?)(:\d+([:_].*)?|_\d+_[ACGT]+_.+)",
    re.I,
)
_CHROMOSOME = re.compile(r"#?(variant_)?(chr|chrom|chromosome|contig)", re.I)
_POSITION = re.compile(r"(variant_|bp_)?(pos|position|bp)", re.I)
_COUNTED_FIRST = ("counted", "alt")  # as in plink2's .traw files
_ALLELES = (
    _COUNTED_FIRST,
    ("a0", "a1"),
    ("a1", "a2"),
    ("allele_1", "allele_2"),
    ("allele1", "allele2"),
    ("allele0", "allele1"),
    ("alt", "ref"),
    ("effect_allele", "other_allele"),
)
_MADE_UP_NAME = re.compile(r"(?:column_|f)?(\d{1,9})")
_DOUBTFUL_AXIS = "site or sid"  # as the last of several levels
_PEDIGREE_COLUMNS = {"FID", "IID", "PAT", "MAT", "SEX", "PHENOTYPE"}  # of PLINK's .raw files


@dataclass(frozen=True)
class Frame:
    """An input in memory, transposed if need be so that its rows are samples."""

    name: str
    rows: Matrix
    labels: SourceLabels = field(default_factory=SourceLabels)
    axes: tuple[str, ...] = ()  # what the user calls the rows and the columns
    transposed: bool = False
    counts_first: bool = False  # its labels say that the first allele of each pair is the counted one
    unnamed_contigs: bool = False  # its markers lie on several chromosomes, which it only numbers


def read(array: Matrix) -> Frame:
    if is_of(array, "pandas", "DataFrame"):
        return _data_frame(cast("pandas.DataFrame", array))
    if is_of(array, "xarray", "DataArray") and len(array.shape) == 2:
        return _data_array(cast("xarray.DataArray", array))
    return Frame("the array", array, _column_names(array))


def is_of(given: object, library: str, kind: str) -> bool:
    """The library is not imported here: whoever holds one of its objects has done so already.

    Another thread may be half-way through importing it.
    """
    return isinstance(given, getattr(sys.modules.get(library), kind, ()))


def names_samples(name: Hashable) -> bool:
    """Whether an axis or a column is called like sample IDs."""
    return bool(_SAMPLE_AXIS.fullmatch(str(name).removeprefix("#")))


def names_families(name: Hashable) -> bool:
    return bool(_FAMILY_LEVEL.fullmatch(str(name).removeprefix("#")))


def ids_in_index(rows: "pandas.Index") -> SourceLabels:
    if rows.nlevels != 2:
        return SourceLabels(_texts(rows))
    families, samples = ([label_text(ids[level]) for ids in rows] for level in _family_and_sample(rows.names))
    return SourceLabels(samples, families)


def ids_along(array: "xarray.DataArray", rows: Hashable) -> SourceLabels:
    called = "sample_id", "iid", *_spelt_like(_SAMPLE_ID, array.coords), rows
    samples = next(filter(None, (_texts(_coordinate(array, rows, each) or ()) for each in called)), None)
    families = _coordinate(array, rows, "fid", "FID", "#FID") if samples else None
    return SourceLabels(samples, list(map(label_text, families)) if families else None)


def marker_names(vector: "xarray.DataArray") -> list[str] | None:
    """The names of the markers for which a flat DataArray has values, if it has any."""
    return _marker_names(vector, vector.dims[0])


def _column_names(array: Matrix) -> SourceLabels:
    """Of a table of polars or Arrow. The names that those make up count as pandas' numbers do."""
    given = getattr(array, "column_names", None) or getattr(array, "columns", None)
    if not isinstance(given, list):
        return SourceLabels()
    numbers = [int(found[1]) for name in given if (found := _MADE_UP_NAME.fullmatch(str(name)))]
    _refuse_pedigree("the table", names := _texts(numbers if len(numbers) == len(given) else given))
    return SourceLabels(markers=_markers(len(given), names, None, None, None))


def _refuse_pedigree(name: str, columns: list[str] | None) -> None:
    if strays := sorted(_PEDIGREE_COLUMNS.intersection(columns or ())):
        raise Refused(
            "bad-input", f"{name} has the columns {', '.join(strays)}, which are not markers; drop them"
        )


class _FrameRows:
    """Slices by position whatever the index holds, and reads pandas' NA as a missing call."""

    def __init__(self, frame: "pandas.DataFrame", transposed: bool) -> None:
        self._frame, self._transposed = frame, transposed
        self.shape: tuple[int, ...] = frame.shape[::-1] if transposed else frame.shape
        kinds = set(frame.dtypes)
        values = [kind.categories.dtype if kind.name == "category" else kind for kind in kinds]
        numeric = all(kind.kind in "biuf" for kind in values)
        self._nullable = numeric and not all(isinstance(kind, np.dtype) for kind in kinds)
        self._categorical = numeric and any(kind.name == "category" for kind in kinds)

    def __getitem__(self, rows: slice) -> NDArray[np.generic]:
        part = self._frame.iloc[:, rows] if self._transposed else self._frame.iloc[rows]
        if self._categorical:  # pandas would cast a missing category to the other columns' integers
            part = part.astype(float)
        values = np.asarray(part.to_numpy(float, na_value=np.nan) if self._nullable else part)
        return values.T if self._transposed else values


def _data_frame(frame: "pandas.DataFrame") -> Frame:
    name, rows, columns = "the DataFrame", frame.index, frame.columns
    if transposed := _is_transposed(
        name, (_axis_name(rows.names), _axis_name(columns.names)), list(rows), list(columns)
    ):
        rows, columns = columns, rows
    _refuse_pedigree(name, names := _texts(columns))
    levels = {level: list(columns.get_level_values(n)) for n, level in enumerate(columns.names)}
    chromosomes = next((levels[level] for level in _spelt_like(_CHROMOSOME, levels)), None)
    names, positions = _names_and_positions(levels) or (names, None)
    markers = _markers(len(columns), names, chromosomes, positions, _alleles(levels))
    labels = replace(ids_in_index(rows), markers=markers)
    return Frame(
        name,
        _FrameRows(frame, transposed),
        labels,
        _axes([rows.name, columns.name]),
        transposed,
        _counts_first(levels),
    )


def _names_and_positions(
    levels: dict[Hashable, list[object]],
) -> tuple[list[str], list[object] | None] | None:
    """Of columns that have a level of markers' names, if the others only give their places and alleles.

    Other columns are named by all their levels, joined with colons.
    """
    named = _spelt_like(_MARKER_LEVEL, levels)[:1]
    placed = [
        each for each in _spelt_like(_POSITION, levels)[:1] if all(map(str.isdecimal, map(str, levels[each])))
    ]
    others = levels.keys() - {*named, *placed, *_spelt_like(_CHROMOSOME, levels)[:1]}
    known = {"cm", "(c)m", *(chain(*_ALLELES) if _alleles(levels) else ())}
    if len(levels) == 1 or not (named and known.issuperset(str(each).lower() for each in others)):
        return None
    return list(map(label_text, levels[named[0]])), levels[placed[0]] if placed else None


def _axis_name(levels: Sequence[Hashable]) -> str:
    """That of the level which holds the samples, or else the markers, and otherwise of the last."""
    names = [str(level).removeprefix("#") for level in levels]
    last = "marker" if _has_places(levels) else names[-1]
    if names[1:] and last.lower().startswith(("site", "sid")):  # these can be said of people
        of_markers = any(kind.fullmatch(name) for kind in (_CHROMOSOME, _MARKER_AXIS) for name in names[:-1])
        last = "marker" if of_markers else _DOUBTFUL_AXIS
    return [*filter(_SAMPLE_AXIS.fullmatch, names), *filter(_MARKER_LEVEL.fullmatch, names), last][0]


def _has_places(names: Sequence[Hashable]) -> bool:
    """A position alone could be a sample's, on its plate."""
    return all(any(kind.fullmatch(str(name)) for name in names) for kind in (_CHROMOSOME, _POSITION))


def _family_and_sample(levels: Sequence[Hashable]) -> tuple[int, int]:
    """Which level of an index is which. The family comes first, unless their names say otherwise."""
    first, second = (str(level).removeprefix("#") for level in levels)
    if _FAMILY_LEVEL.fullmatch(second) or (
        _SAMPLE_AXIS.fullmatch(first) and not _SAMPLE_AXIS.fullmatch(second)
    ):
        return 1, 0
    return 0, 1


def _data_array(array: "xarray.DataArray") -> Frame:
    """Knows the coordinates that sgkit and pandas-plink write."""
    name = "the DataArray"
    axes = [_dimension_name(array, dimension) for dimension in array.dims]
    indexes = (_telling_labels(array, *each) for each in zip(array.dims, axes, strict=True))
    if transposed := _is_transposed(name, axes, *indexes):
        array = array.transpose()
    rows, columns = array.dims
    along = {name: each for name in array.coords if (each := _coordinate(array, columns, name))}
    markers = _markers(
        array.shape[1],
        _marker_names(array, columns),
        _coordinate(array, columns, "chromosome", "chrom", "contig")
        or _contigs(array, columns)
        or _coordinate(array, columns, *_spelt_like(_CHROMOSOME, array.coords.keys() - {"variant_contig"})),
        _coordinate(
            array, columns, "position", "pos", "variant_position", *_spelt_like(_POSITION, array.coords)
        ),
        _alleles(along),
    )
    labels = replace(ids_along(array, rows), markers=markers)
    unnamed = len(set(along.get("variant_contig", ()))) > 1 and not (markers and markers[0].chromosome)
    return Frame(name, array, labels, _axes(array.dims), transposed, _counts_first(along), unnamed)


def _marker_names(array: "xarray.DataArray", dimension: Hashable) -> list[str] | None:
    """The coordinate that is surest to name the markers. Numbers in the index may be left by a selection."""
    known = [_texts(_coordinate(array, dimension, name) or ()) for name in ("variant_id", "snp", "sid")]
    if names := next(filter(_are_names, known), None):
        return names
    index = _coordinate(array, dimension, dimension) or []
    if all(isinstance(label, int) for label in index):
        places = (name for kind in (_CHROMOSOME, _POSITION) for name in _spelt_like(kind, array.coords))
        others = sorted(array.coords.keys() - {dimension, *places}, key=str)
        along = {name: labels for name in others if (labels := _coordinate(array, dimension, name))}
        for labels in (
            *(along[name] for name in _spelt_like(_MARKER_LEVEL, along)),
            *filter(_like_markers, along.values()),
            *filter(_like_ids, along.values()),
        ):
            if _are_names(names := _texts(labels)):
                return names
    return _texts(index)


def _are_names(names: list[str] | None) -> bool:
    """A VCF without IDs has only dots."""
    return any(name != UNNAMED for name in names or ())


def _alleles(labels: dict[Hashable, list[object]]) -> list[str] | None:
    """Both alleles of each marker, as in A/G. Which of them is counted, most labels do not say."""
    called = {str(name).lower(): each for name, each in labels.items()}
    if called.keys() >= {"counted", "alt", "ref"}:  # beside REF, ALT may be the counted one itself
        triples = zip(called["counted"], called["alt"], called["ref"], strict=True)
        called["alt"] = [
            ref if _allele(it).upper() == _allele(alt).upper() else alt for it, alt, ref in triples
        ]
    for first, second in _ALLELES:
        if first in called and second in called:
            return ["/".join(map(_allele, pair)) for pair in zip(called[first], called[second], strict=True)]
    return None


def _counts_first(labels: Iterable[Hashable]) -> bool:
    return {str(name).lower() for name in labels}.issuperset(_COUNTED_FIRST)


def _allele(label: object) -> str:
    return (label_text(label) if isinstance(label, str | bytes | int) else "") or UNKNOWN_ALLELE


def _like_ids(labels: list[object]) -> bool:
    """Whether they are texts that are no alleles, and all differ."""
    named = [label for label in labels if label != UNNAMED]
    return (
        len({each for each in named if isinstance(each, str) and each.upper().strip("ACGT")})
        == len(named)
        > 0
    )


def _spelt_like(kind: re.Pattern[str], names: Iterable[Hashable]) -> list[Hashable]:
    return sorted((name for name in names if kind.fullmatch(str(name))), key=str)


def _dimension_name(array: "xarray.DataArray", dimension: Hashable) -> Hashable:
    """Its own name, or if that says nothing, that of a coordinate with its IDs."""
    if _SAMPLE_AXIS.fullmatch(str(dimension)) or _MARKER_AXIS.fullmatch(str(dimension)):
        return dimension
    known = ("sample_id", "iid", "variant_id", "snp", "sid")
    if found := [name for name in known if _coordinate(array, dimension, name)]:
        return found[0]
    along = [name for name, values in array.coords.items() if values.dims == (dimension,)]
    for name in (*_spelt_like(_SAMPLE_AXIS, along), *_spelt_like(_MARKER_LEVEL, along)):
        if _like_ids(_coordinate(array, dimension, name) or []):
            return name
    if dimension in array.indexes and array.indexes[dimension].nlevels > 1:
        level = _axis_name(array.indexes[dimension].names)
        if _SAMPLE_AXIS.fullmatch(level) or _MARKER_LEVEL.fullmatch(level):
            return level
    return "marker" if _has_places(along) else dimension


def _telling_labels(array: "xarray.DataArray", dimension: Hashable, axis: Hashable) -> list[object]:
    """The IDs along a dimension, or if it has none, any coordinate that looks like markers' names."""
    if _texts(ids := _coordinate(array, dimension, axis, dimension) or []):
        return ids
    return next(
        filter(_like_markers, (_coordinate(array, dimension, name) or [] for name in array.coords)), []
    )


def _contigs(array: "xarray.DataArray", dimension: Hashable) -> list[object] | None:
    """sgkit's numbers are places in a list of contigs, and without that list they name no chromosome."""
    contigs, names = _coordinate(array, dimension, "variant_contig"), list(array.attrs.get("contigs", ()))
    if not contigs or all(isinstance(contig, str) for contig in contigs):
        return contigs
    by_number: dict[object, object] = dict(enumerate(names))
    return [by_number[contig] for contig in contigs] if by_number.keys() >= set(contigs) else None


def _coordinate(array: "xarray.DataArray", dimension: Hashable, *names: Hashable) -> list[object] | None:
    """The first of the named coordinates that runs along this dimension."""
    for name in names:
        if name in array.coords and array.coords[name].dims == (dimension,):
            values = array.coords[name].values.tolist()
            return [x.decode(errors="surrogateescape") if isinstance(x, bytes) else x for x in values]
    return None


def _texts(index: Iterable[object]) -> list[str] | None:
    """None for 0, 1, 2 and so on, which is the index of an axis that nobody labelled."""
    labels = list(index)
    if all(isinstance(label, Real) and label == number for number, label in enumerate(labels)):
        return None
    return [":".join(map(label_text, label if isinstance(label, tuple) else [label])) for label in labels]


def _markers(
    count: int,
    names: list[str] | None,
    chromosomes: list[object] | None,
    positions: list[object] | None,
    alleles: list[str] | None,
) -> list[Marker] | None:
    if not (names or chromosomes or positions):
        return None
    if not all(str(position).isdecimal() for position in positions or ()):
        raise Refused("bad-input", "the markers' positions must be whole numbers of bases")
    columns = zip(
        names or [UNNAMED] * count,
        chromosomes or [""] * count,
        positions or [0] * count,
        alleles or [""] * count,
        strict=True,
    )
    return [  # beside a NaN, pandas turns chromosome 23 into 23.0
        Marker(name, label_text(chromosome).removesuffix(".0"), int(str(position)), "", pair)
        for name, chromosome, position, pair in columns
    ]


def _axes(names: Sequence[Hashable]) -> tuple[str, ...]:
    return () if any(name in (None, "dim_0", "dim_1") for name in names) else tuple(map(str, names))


def _is_transposed(name: str, axes: Sequence[Hashable], rows: list[object], columns: list[object]) -> bool:
    """The names of the axes decide. Without them, rows that are named like markers are refused."""
    down, across = map(str, axes)
    upright = bool(_SAMPLE_AXIS.fullmatch(down) or _MARKER_AXIS.fullmatch(across))
    transposed = bool(
        _MARKER_AXIS.fullmatch(down) or down == _DOUBTFUL_AXIS or _SAMPLE_AXIS.fullmatch(across)
    )
    rows_like, columns_like = _like_markers(rows), _like_markers(columns)
    # `sid` is bed-reader's name for markers, and many a study's for its subjects.
    doubtful = not rows_like and (columns_like or down.lower() in ("sid", _DOUBTFUL_AXIS))
    if transposed and not upright and doubtful and not _SAMPLE_AXIS.fullmatch(across):
        raise Refused(
            "bad-input",
            f"the axis {down!r} of {name} may hold samples; name its axes 'sample' and 'marker'",
        )
    if upright and not transposed and not _SAMPLE_AXIS.fullmatch(down):
        upright = False  # the columns' name alone does not outrank the rows' labels
    if upright != transposed:
        return transposed
    if upright:
        raise Refused(
            "bad-input", f"{name} has the axes {down!r} and {across!r}; a cohort is samples by markers"
        )
    if rows_like and not columns_like:
        first = ", ".join(_texts(rows[:3]) or ())
        raise Refused(
            "bad-input",
            f"the {len(rows):,} rows of {name} are named like markers ({first}), and a cohort "
            "is samples by markers; pass its transpose, .T, or name its axes 'sample' and 'marker'",
        )
    return False


def _like_markers(labels: list[object]) -> bool:
    """Whether most are, with their levels joined or in any one level."""
    levels = zip(*(label for label in labels if isinstance(label, tuple)), strict=False)
    return any(
        2 * sum(bool(_MARKER_NAME.fullmatch(text)) for text in _texts(each) or ()) > len(labels)
        for each in (labels, *levels)
    )
