"""Finds out how many autosomes a cohort's species has, and whether it is haploid.

A file or --chr-set may declare that. A cohort without a declaration is read as people's, in which PLINK
writes X, Y and MT as 23, 24 and 26, unless its markers speak against it. Then it has no known autosomes.
"""

import contextlib
import gzip
import re
import zlib
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import IO, NamedTuple

import zstandard

from kinmul.data.labels import (
    DECLARED,
    HAPLOID,
    HUMAN_AUTOSOMES,
    Step,
    bare_name,
    is_haploid,
    is_not_human,
    numbered_past_22,
    recorded_autosomes,
)
from kinmul.data.panel import bad_file
from kinmul.errors import Refused

_BLOCK_BYTES = 1 << 20
_HEAD_BLOCKS = 64  # the declaration follows the contigs, of which a draft genome has very many
_DECLARATION = re.compile(rb"^##chrSet=<[^>\n]*(autosomePairCt|haploidAutosomeCt)=(\d{1,9})", re.MULTILINE)
_CONTIG = re.compile(rb"^##contig=<ID=(\w+)[,>]", re.MULTILINE)
UNNAMED_CONTIGS = "unnamed-contigs"  # the step that records that an array from sgkit lacked their names
NUMBERED = frozenset({"23", "24", "26"})  # X, Y and MT in people, and autosomes in many other species
_MT_BASES = 17_000  # people's MT has 16,569
_SHORT_BASES = range(10_000_000, 100_000_000)  # where a 23rd autosome ends. People's X ends at 155 million
_ENOUGH = 20  # markers on a chromosome, for their number or their extent to show anything
_MOST_AUTOSOMES = 18  # of the first 22. A sparse panel may have no marker on a few
_MB = 1_000_000
# Where people's autosomes end, in millions of bases: the most of any build from NCBI36 on, rounded up.
_HUMAN_ENDS = (
    250,
    244,
    202,
    194,
    183,
    173,
    161,
    147,
    151,
    136,
    136,
    134,
    116,
    108,
    103,
    97,
    85,
    81,
    64,
    67,
    49,
    52,
)
_REMEDY = (
    "Give the species' number of autosomes with --chr-set, such as 29 for cattle, 26 for sheep or 22 for "
    "people. A number that you give at upload is remembered"
)


class Declaration(NamedTuple):
    """What a ##chrSet line or --chr-set says about the species."""

    autosomes: int
    haploid: bool

    def __str__(self) -> str:
        return f"{self.autosomes} {'haploid ' * self.haploid}autosomes"

    def steps(self, samples: int, markers: int) -> list[Step]:
        """The steps by which a cohort of this size remembers it."""
        steps = [Step(DECLARED, self.autosomes, samples, markers, {})]
        return [*steps, Step(HAPLOID, None, samples, markers, {})] if self.haploid else steps


def recorded(steps: Sequence[Step]) -> Declaration | None:
    """Returns the species that a cohort's steps remember, if any."""
    autosomes = recorded_autosomes(steps)
    return Declaration(autosomes, is_haploid(steps)) if autosomes else None


def agreed(
    name: str, own: Declaration | None, chr_set: int | None, *, may_differ: bool
) -> Declaration | None:
    """Returns the species that a cohort declares itself or by --chr-set. Refuses if the two differ."""
    given = Declaration(abs(int(chr_set)), haploid=chr_set < 0) if chr_set else None
    if own and given and own != given and not may_differ:
        raise Refused("bad-input", f"{name} was declared to have {own}, and --chr-set says {given}")
    return own or given


class Census:
    """Counts the markers on each chromosome of a cohort, and notes how far they reach."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self._ends: Counter[str] = Counter()

    def add(self, places: Iterable[tuple[str, int]]) -> None:
        """Takes the chromosome and the position of some markers."""
        for chromosome, run in groupby(places, key=itemgetter(0)):
            name, positions = bare_name(chromosome), list(map(itemgetter(1), run))
            self.counts[name] += len(positions)
            self._ends[name] = max(self._ends[name], max(positions))

    def require_human(self, name: str) -> None:
        """Refuses a cohort whose chromosomes are unlike people's."""
        if sign := self.sign_of_another_species():
            why = f"{name} declares no species and {sign}, so kinmul cannot tell which are its autosomes"
            raise Refused("bad-input", f"{why}. {_REMEDY}")

    def sign_of_another_species(self) -> str | None:
        counts, ends = self.counts, self._ends
        if strange := sorted(filter(is_not_human, counts)):
            return f"has a chromosome {strange[0]}"
        if numbered_past_22(counts):
            return "has both a chromosome 23 and X"
        if ends["26"] > _MT_BASES:
            return f"has a chromosome 26 that reaches {ends['26']:,}, too far for people's MT"
        # Arrays and sequencing give Y at most a quarter as many markers as X.
        before = counts["22"], counts["23"]
        if all(before) and counts["24"] >= max(_ENOUGH, max(before) / 2):
            return f"has {counts['24']:,} markers on chromosome 24, too many for people's Y"
        if min(counts["22"], counts["23"]) >= _ENOUGH and ends["23"] in _SHORT_BASES:
            return f"has a chromosome 23 that ends at {ends['23']:,}, too early for people's X"
        in_doubt = NUMBERED & counts.keys() and ends["23"] < _SHORT_BASES.stop
        return self._sign_in_autosomes() if in_doubt else None

    def _sign_in_autosomes(self) -> str | None:
        """Few markers on 23 to 26 show nothing themselves, but the extent of the first 22 does."""
        ends = [self._ends[str(number)] for number in range(1, HUMAN_AUTOSOMES + 1)]
        for number, (end, most) in enumerate(zip(ends, _HUMAN_ENDS, strict=True), 1):
            if end > 1.05 * most * _MB:
                return f"has a chromosome {number} that reaches {end:,}, too far for people's"
        # A quarter of people's genome lies beyond 100 million, so even a sparse panel has markers there.
        present = sum(bool(self.counts[str(number + 1)]) for number in range(len(ends)))
        if max(ends) > 100 * _MB or present < _MOST_AUTOSOMES:
            return None
        if ends[0] >= _MB:
            return f"has {present} chromosomes that all end by {max(ends):,}, too early for people's"
        if 2 * self.counts["24"] >= self.counts["22"] > 2:  # its positions are no bases, as on a linkage map
            return f"has {self.counts['24']:,} markers on chromosome 24, too many for people's Y"
        return None


def refuse_unnamed_contigs(name: str, steps: Iterable[Step]) -> None:
    if any(step.step == UNNAMED_CONTIGS for step in steps):
        raise Refused(
            "bad-input",
            f"{name} only numbers its contigs, so kinmul cannot tell which are autosomes; give the array "
            "their names (`ds.contig_id.values[ds.variant_contig]`) as the coordinate `contig`, or if it has "
            "only autosomes, pass --all-chromosomes",
        )


def declared(path: Path) -> Declaration | None:
    """The species that plink2 has written into a .pvar, VCF or BCF file, if any."""
    found = _DECLARATION.search(header(path))
    return Declaration(int(found[2]), haploid=found[1] == b"haploidAutosomeCt") if found else None


def header(path: Path) -> bytes:
    """Returns the beginning of a VCF or BCF file, or of a .pgen's .pvar, which has its whole header."""
    headed = map(path.with_suffix, (".pvar", ".pvar.zst")) if path.suffix == ".pgen" else [path]
    return b"\n".join(map(_head, filter(Path.is_file, headed if path.suffix != ".bed" else ())))


def declared_autosomes(path: Path) -> int | None:
    """The number of autosomes that a file declares, if any."""
    species = declared(path)
    return species.autosomes if species else None


def declared_by_all(paths: Iterable[Path]) -> Declaration | None:
    """The species that a cohort's files declare. Those that declare one must agree."""
    first = None
    for path in paths:
        own = declared(path)
        if own and first and own != first:
            raise bad_file(path, f"declares {own}, and the files before it {first}")
        first = first or own
    return first


def last_autosome(path: Path) -> int:
    """What the header of a VCF or BCF file shows about 23, 24 and 26: those up to this are autosomes."""
    if autosomes := declared_autosomes(path):
        return autosomes
    contigs = [name.decode() for name in _CONTIG.findall(_head(path))]
    if any(map(is_not_human, contigs)):
        return 26
    if numbered_past_22(contigs):
        raise ValueError(
            "has DS without GT, and the header lists both 23 and X, so nothing shows whether it is on an "
            "autosome; give its GT too, or a header line such as ##chrSet=<autosomePairCt=26>"
        )
    return HUMAN_AUTOSOMES


def _head(path: Path) -> bytes:
    with contextlib.suppress(OSError, EOFError, zlib.error, zstandard.ZstdError), path.open("rb") as file:
        stream: IO[bytes] | gzip.GzipFile = file
        if path.suffix == ".zst":
            stream = zstandard.ZstdDecompressor().stream_reader(file, read_across_frames=True)
        elif file.peek(2).startswith(b"\x1f\x8b"):
            stream = gzip.GzipFile(fileobj=file)
        blocks = [stream.read(_BLOCK_BYTES)]
        while b"\n##" in blocks[-1] and b"\n#CHROM" not in blocks[-1] and len(blocks) < _HEAD_BLOCKS:
            blocks.append(stream.read(_BLOCK_BYTES))
        return b"".join(blocks)
    return b""  # the file's reader says what is wrong with it
