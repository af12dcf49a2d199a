"""The labels of samples and markers, and the comparison of two cohorts' markers."""

import re
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cache, partial
from itertools import chain
from typing import NamedTuple

from kinmul.data.id_blocks import in_parts, take
from kinmul.errors import Refused

UNKNOWN_ALLELE = "."
UNNAMED = "."  # as VCF writes it
NO_FAMILY = "0"  # as PLINK writes it
DECLARED = "chr-set"  # the step that records how many autosomes a file declares
HAPLOID = "haploid"  # the step that records that a file declares one copy of each chromosome
ABSENT = "absent"  # the step that records what --absent said of a file that has only variant sites
APPEND = "append"  # the step that records a batch of further samples
MERGE = "merge"  # the first step of a cohort that was made of two
HOW_TO_MERGE = (
    "make one cohort of them with `kinmul cohorts merge A B --align --name NAME`, and use that name"
)
MOST_NOTES = 500  # files, and steps, that a grown cohort names. It leaves room for those of later filters
COUNTS_FIRST = "counted-allele"  # the step that records that a frame names the allele which it counts
# The steps that record that a filter has named samples by their rows, or markers by their columns.
ROW_NUMBERS, COLUMN_NUMBERS = "row-numbers", "column-numbers"
# A pedigree's letters: M, F or U for a sample's sex, in lower case if a parent of it is listed.
MALES, FEMALES, FOUNDERS = "Mm", "Ff", "MFU"
_CONTROL = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028\u2029]")
HUMAN_AUTOSOMES = 22
_AFTER_AUTOSOMES = {1: "X", 2: "Y", 3: "XY", 4: "MT"}  # PLINK 1 numbers them on from the last autosome
PSEUDO_AUTOSOMAL = frozenset({"PAR1", "PAR2", "XY"})  # PLINK's names for the ends of X
# Human X, Y and MT in RefSeq and in GenBank: of GRCh37 and GRCh38, and then of T2T-CHM13.
_OTHER_ACCESSIONS = {
    *("NC_000023", "NC_000024", "NC_012920", "NC_001807", "CM000685", "CM000686", "J01415"),
    *("NC_060947", "NC_060948", "CP068255", "CP086569", "CP068254"),
}
_SURROGATE = re.compile(r"[\ud800-\udfff]")


class Marker(NamedTuple):
    """A genotype is the number of copies of `counted`: ALT in VCF and pgen, allele 1 in a bim file.

    The labels of a DataFrame or DataArray do not say which allele is counted, so `counted` is empty. If they
    name the alleles, `other` has both, as in A/G. They may have an empty chromosome and position 0.
    """

    name: str
    chromosome: str
    position: int
    counted: str
    other: str

    def __str__(self) -> str:
        where = f" at {self.chromosome}:{self.position}" if self.chromosome or self.position else ""
        if not self.counted:
            return self.name + where + (f" with the alleles {self.other}" if self.other else "")
        return f"{self.name}{where} counting {self.counted} over {self.other}"

    @property
    def place(self) -> tuple[str, int | str]:
        """The normalised chromosome, and the position. A marker without a position has its name there."""
        return normalised(self.chromosome), self.position or self.name

    @property
    def alleles(self) -> tuple[str, str]:
        """The normalised (counted, other). PLINK writes 0 for an allele that no sample carries."""
        written = (self.counted, self.other) if self.counted else self.other.partition("/")[::2]
        counted, other = (UNKNOWN_ALLELE if a == "0" else a.upper() for a in written)
        return counted, other


@dataclass(frozen=True)
class SourceLabels:
    """The labels that a source has. A field is None if the format does not record it."""

    samples: Sequence[str] | None = None  # a list, or those of a stored cohort that has them in blocks
    families: Sequence[str] | None = None
    markers: list[Marker] | None = None
    pedigree: str | None = None  # a letter for each sample, unless all would be U
    sids: Sequence[str] | None = None  # a .psam's, which tell one person's samples apart. They are not stored
    zero_is_unknown: bool = False  # the FID 0 may stand for none, as after an append, and so fits any other
    most_rows: int = 0  # how many samples it had before any filter, if that is known

    def with_history(self, steps: Sequence["Step"]) -> "SourceLabels":
        """Adds what a cohort's steps say about the meaning of an ID."""
        has_grown = any(step.step in (APPEND, MERGE) for step in steps)
        most_rows = max((step.samples for step in steps), default=0)
        return replace(self, zero_is_unknown=has_grown, most_rows=most_rows)

    def iid(self, row: int) -> str:
        """A sample without an ID goes by its row."""
        return self.samples[row] if self.samples else str(row)

    def fid(self, row: int) -> str:
        return self.families[row] if self.families else NO_FAMILY

    @property
    def names_counted_alleles(self) -> bool:
        """A file's markers do, and a frame's do not."""
        return bool(self.markers and self.markers[0].counted)

    @property
    def may_lack_families(self) -> bool:
        return self.zero_is_unknown or not self.families

    def of_samples(self, rows: Sequence[int]) -> "SourceLabels":
        samples, families, sids = (
            ids and take(ids, rows) for ids in (self.samples, self.families, self.sids)
        )
        pedigree = self.pedigree and pedigree_of(map(self.pedigree.__getitem__, rows))
        return SourceLabels(samples, families, self.markers, pedigree, sids, self.zero_is_unknown)


# Samples that were spread over a panel's markers (`client/cohorts/lookups.py`) list the panel's steps after
# their own, with this prefix. The last step has the panel's counts, and two hashes: theirs before, and its.
OF_PANEL, SPREAD = "panel's ", "spread"


class Step(NamedTuple):
    """One thing that was done to a cohort, and its size after that. The provenance lists them all."""

    step: str  # "read", "stored", or the option that asked for it, such as "maf"
    value: float | str | None  # a threshold, or what was read, listed or aligned with
    samples: int
    markers: int
    counts: dict[str, int]  # of what it left out or corrected


def has_step(steps: Iterable[Step], name: str) -> bool:
    return any(step.step == name for step in steps)


def pedigree_of(letters: Iterable[str]) -> str | None:
    text = "".join(letters)
    return text if text.strip("U") else None


def label_text(label: object) -> str:
    """HDF5 and numpy often give labels as bytes."""
    text = label.decode(errors="surrogateescape") if isinstance(label, bytes) else str(label)
    if not is_utf8(text):
        raise Refused("bad-input", f"the label {text[:60]!r} is not UTF-8; decode the labels first")
    return text


def is_utf8(text: str) -> bool:
    """Python keeps bytes that it could not decode as surrogates, and those cannot be sent or written."""
    return text.isascii() or not _SURROGATE.search(text)


def refuse_control_characters(*lists: Iterable[str] | None) -> None:
    """A tab or a line break in a label would forge columns and rows in the files that it is written to."""
    for some in in_parts(chain.from_iterable(filter(None, lists)), 4096):
        if not "".join(some).isprintable() and (label := next(filter(_CONTROL.search, some), None)):
            raise Refused(
                "bad-input",
                f"the label {label[:60]!r} has a tab, a line break or another control character; correct it, "
                "and upload the cohort again",
            )


def is_autosome(chromosome: str, autosomes: int | None = None) -> bool:
    """Whether kinship counts a chromosome, in a species that has declared this many autosomes, or in people.

    As in plink2, the pseudo-autosomal XY, the unplaced 0 and contigs with other names count.
    """
    name = normalised(chromosome, autosomes)
    other = name in ("X", "Y", "MT", "Z", "W") or name.partition(".")[0] in _OTHER_ACCESSIONS
    return not (other or is_beyond(name, autosomes))


def marker_differences(
    a: Iterable[Marker] | None, b: Iterable[Marker] | None, limit: int = 3, *, autosomes: int | None = None
) -> str | None:
    """Why two equally long lists of markers cannot be multiplied as they are, or None if they can."""
    if a is None or b is None or a == b:
        return None
    pairs = enumerate(zip(a, b, strict=True))
    differing = [(number, x, y) for number, (x, y) in pairs if x != y and not _same(x, y, autosomes)]
    if not differing:
        return None
    first = "; ".join(f"marker {n + 1:,} is {x} in one and {y} in the other" for n, x, y in differing[:limit])
    if all(not x.counted and x.other and x.alleles == y.alleles[::-1] for _, x, y in differing):
        first += (
            "; if the two only list their alleles in other orders, exchange the names of one's coordinates; "
            "if they count other alleles, as a COUNTED that differs says, also take 2 minus its genotypes"
        )
    return (
        f"the cohorts differ at {len(differing):,} of their markers ({first}); "
        "pass --align to match them by position and alleles, or by name where there are no alleles"
    )


def comparable(
    a: list[Marker], b: list[Marker], *, order_is_known: bool = False
) -> tuple[list[Marker], list[Marker]]:
    """Both lists without the fields that one of them lacks.

    `order_is_known` says that a frame lists its counted allele first.
    """
    if a[0].counted and b[0].counted:
        return a, b
    chromosomes = bool(a[0].chromosome and b[0].chromosome)
    positions = all(any(marker.position for marker in side) for side in (a, b))
    alleles = bool(a[0].other and b[0].other)

    def reduce(side: list[Marker], opposite: list[Marker]) -> list[Marker]:
        order = 1
        if alleles and side[0].counted and not order_is_known:
            first, second = count_orders(side, opposite)
            order = 1 if first >= second else -1
        pairs = ("/".join(marker.alleles[::order]) if alleles else "" for marker in side)
        return [
            Marker(marker.name, marker.chromosome * chromosomes, marker.position * positions, "", pair)
            for marker, pair in zip(side, pairs, strict=True)
        ]

    return reduce(a, b), reduce(b, a)


def with_chromosomes(ours: list[Marker], theirs: Iterable[Marker]) -> list[Marker]:
    """Gives a frame's markers the other cohort's chromosomes if they have none, so that X stays known."""
    if ours[0].chromosome:
        return ours
    return [
        own._replace(chromosome=other.chromosome, position=own.position or other.position)
        for own, other in zip(ours, theirs, strict=True)
    ]


def are_a_frames(counted: list[str] | None, other: list[str] | None) -> bool:
    """Whether stored alleles came from a DataFrame or DataArray."""
    return not any(counted or ()) and all("/" in pair for pair in other or [""])


def counts_first(markers: list[Marker], steps: Iterable[Step]) -> bool:
    """Whether these are a frame's, which has said that it counts the first allele of each pair."""
    return not markers[0].counted and any(step.step == COUNTS_FIRST for step in steps)


def count_orders(of_file: list[Marker], of_frame: list[Marker]) -> list[int]:
    """At how many markers the frame lists the file's counted allele first, and at how many second."""

    def keys(marker: Marker, order: int) -> set[tuple[object, ...]]:
        known = {marker.name, marker.position} - {UNNAMED, 0}
        return {(each, *marker.alleles[::order]) for each in known}

    listed = {key for marker in of_frame for key in keys(marker, 1)}
    return [sum(bool(keys(each, order) & listed) for each in of_file) for order in (1, -1)]


def same_alleles(a: tuple[str, str], b: tuple[str, str]) -> bool:
    """Whether both count the same allele. One that is unknown on one side fits any."""
    if a == b:
        return True
    known = [x == y for x, y in zip(a, b, strict=True) if UNKNOWN_ALLELE not in (x, y)]
    return bool(known) and all(known)


def is_not_human(chromosome: str) -> bool:
    """Whether it is a bird's Z or W, or its number is beyond 28, PLINK's last for people."""
    return bare_name(chromosome) in ("Z", "W") or is_beyond(chromosome, 28)


def is_beyond(chromosome: str, last: int | None) -> bool:
    bare = bare_name(chromosome)
    return last is not None and bare.isdecimal() and len(bare) < 10 and int(bare) > last


def recorded_autosomes(steps: Iterable[Step]) -> int | None:
    """What the files declared that a source came from, also if it has been stored since."""
    values = (step.value for step in steps if step.step == DECLARED)
    return next((int(value) for value in values if isinstance(value, int | float)), None)


def is_haploid(steps: Iterable[Step]) -> bool:
    """Whether the files that a source came from declared a haploid species."""
    return has_step(steps, HAPLOID)


def numbered_past_22(chromosomes: Iterable[str]) -> bool:
    """Whether 23 follows 22 although X has its letter, as in sheep."""
    return {"22", "23", "X"} <= set(map(bare_name, chromosomes))


def spelling(markers: Iterable[Marker], autosomes: int | None) -> Callable[[str], str]:
    """What normalises one cohort's chromosomes. 23 beside X is X, unless the cohort cannot be of people."""
    if autosomes:
        return partial(normalised, autosomes=autosomes)
    return bare_name if any(map(is_not_human, {marker.chromosome for marker in markers})) else normalised


def places(*sides: Sequence[Marker], autosomes: int | None) -> list[list[tuple[str, int | str]]]:
    """The key of the chromosome and the position of each cohort's markers."""
    name = naming(sides, autosomes)
    key = cache(lambda chromosome: whole_chromosome(name(chromosome)))
    return [[(key(marker.chromosome), marker.position or marker.name) for marker in side] for side in sides]


def whole_chromosome(name: str) -> str:
    """The one key of a chromosome with this normalised name. A pseudo-autosomal site has X's position."""
    return "X" if name in PSEUDO_AUTOSOMAL else name


def naming(sides: Iterable[Sequence[Marker]], autosomes: int | None) -> Callable[[str], str]:
    """As `spelling`, for several cohorts. Nor is 23 taken for X if one of them has both."""
    if autosomes:
        return partial(normalised, autosomes=autosomes)
    written = [set(map(bare_name, {marker.chromosome for marker in side})) for side in sides]
    twice = any(len(set(map(normalised, side))) < len(side) for side in written)
    return bare_name if twice or any(map(is_not_human, chain(*written))) else normalised


def normalised(chromosome: str, autosomes: int | None = None) -> str:
    """Its bare name, with letters for the numbers that PLINK gives X, Y, XY and MT."""
    bare, last = bare_name(chromosome), autosomes or HUMAN_AUTOSOMES
    return _AFTER_AUTOSOMES.get(int(bare) - last, bare) if bare.isdecimal() and len(bare) < 10 else bare


def bare_name(chromosome: str) -> str:
    """A chromosome's name without its prefix. A number stays a number."""
    bare = chromosome.upper().removeprefix("CHR")
    if len(bare) == 2:  # `plink2 --output-chr 0M` writes 01, 0X and 0M
        bare = bare.removeprefix("0")
    return "MT" if bare == "M" else bare


def _same(a: Marker, b: Marker, autosomes: int | None) -> bool:
    same_name = a.name == b.name or UNNAMED in (a.name, b.name)
    here, there = (
        (whole_chromosome(normalised(each.chromosome, autosomes)), each.position or each.name)
        for each in (a, b)
    )
    return same_name and here == there and same_alleles(a.alleles, b.alleles)
