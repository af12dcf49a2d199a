"""What a cohort's rows and columns stand for, and whether two cohorts' columns stand for the same."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

UNKNOWN_ALLELE = "."
_CHROMOSOMES = {"23": "X", "24": "Y", "25": "XY", "26": "MT", "M": "MT"}  # PLINK 1 writes numbers


class Marker(NamedTuple):
    """A genotype is the number of copies of `counted`: ALT in VCF and pgen, allele 1 in a bim file."""

    name: str
    chromosome: str
    position: int
    counted: str
    other: str

    def __str__(self) -> str:
        return f"{self.name} at {self.chromosome}:{self.position} counting {self.counted} over {self.other}"

    @property
    def place(self) -> tuple[str, int | str]:
        """Where it lies, in one spelling. A marker without a position goes by its name."""
        return _spell(self.chromosome), self.position or self.name

    @property
    def alleles(self) -> tuple[str, str]:
        """(counted, other) in one spelling. PLINK writes 0 for an allele that no sample carries."""
        counted, other = (UNKNOWN_ALLELE if a == "0" else a.upper() for a in (self.counted, self.other))
        return counted, other


@dataclass(frozen=True)
class Labels:
    """Each is None where the format has no such thing."""

    samples: list[str] | None = None
    families: list[str] | None = None
    markers: list[Marker] | None = None


def is_autosome(chromosome: str) -> bool:
    """As plink2 has it, for humans: all but X, Y and the mitochondria."""
    return _spell(chromosome) not in ("X", "Y", "MT")


def marker_differences(a: Iterable[Marker] | None, b: Iterable[Marker] | None, limit: int = 3) -> str | None:
    """Why two equally long lists of markers cannot be multiplied as they are, or None if they can."""
    if a is None or b is None:
        return None
    pairs = enumerate(zip(a, b, strict=True))
    differing = [(number, x, y) for number, (x, y) in pairs if x != y and not _same(x, y)]
    if not differing:
        return None
    first = "; ".join(f"marker {n + 1:,} is {x} in one and {y} in the other" for n, x, y in differing[:limit])
    return (
        f"the cohorts differ at {len(differing):,} of their markers ({first}); "
        "pass --align to match them by position and alleles"
    )


def same_alleles(a: tuple[str, str], b: tuple[str, str]) -> bool:
    """Whether both count the same allele. One that is unknown on one side fits any."""
    if a == b:
        return True
    known = [x == y for x, y in zip(a, b, strict=True) if UNKNOWN_ALLELE not in (x, y)]
    return bool(known) and all(known)


def _spell(chromosome: str) -> str:
    bare = chromosome.upper().removeprefix("CHR")
    return _CHROMOSOMES.get(bare, bare)


def _same(a: Marker, b: Marker) -> bool:
    same_name = a.name == b.name or "." in (a.name, b.name)  # VCF writes a dot for no name
    return same_name and a.place == b.place and same_alleles(a.alleles, b.alleles)
