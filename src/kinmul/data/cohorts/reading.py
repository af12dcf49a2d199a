"""The options that decide which genotypes are read, with the defaults of Python and the command line."""

import os
from collections.abc import Collection
from dataclasses import dataclass
from numbers import Real
from typing import Literal

from kinmul.errors import Refused

Location = str | os.PathLike[str]
Names = Location | Collection[str]  # a file that lists them, or the names themselves
Missing = Literal["refuse", "pairwise"]
Absent = Literal["ref", "missing"]


@dataclass(frozen=True)
class NameList:
    """A list of samples or markers that has been read."""

    lines: list[list[str]]
    file: str | None  # its name, without folders
    texts: list[str]  # a file's same lines as they were written, for IDs that have spaces


@dataclass(frozen=True, kw_only=True)
class Reading:
    """`kinmul.multiply` documents each field."""

    # The switches below are off so that nothing is guessed or left out unless the user asks. Each gains a
    # result from input that would be refused, or counted otherwise; none is for speed, and no gain was
    # measured. See journal/the-genotypes-that-were-meant.md. The client and the command line pass them on.
    # "pairwise" counts each pair over the markers called in both. Use it if calls are missing.
    missing: Missing = "refuse"
    # What a file of variant sites alone means by the sites that it lacks. Use "ref" for whole genomes.
    absent: Absent | None = None
    # Matches markers and swaps alleles, and drops those not shared. Use it for two different studies.
    align: bool = False
    keep: Names | NameList | None = None
    extract: Names | NameList | None = None
    maf: float | None = None
    geno: float | None = None
    # Reads GT and ignores dosages. Use it if rounded calls are good enough for the study.
    hard_calls: bool = False
    # Drops multi-allelic and fractional markers. Use it if they are few; in an imputed file they are not.
    drop_unusable: bool = False
    # Drops X, Y and MT. Use it if a plain product should leave them out, as kinship does.
    autosomes: bool = False
    # Like `autosomes`, but it accepts an input that names no chromosomes. Kinship and grm set it.
    autosomes_if_known: bool = False
    # Goes on with under half of the markers, which usually means the wrong files: with a tenth, 63 pairs
    # looked related instead of 5. Use it if so small a panel is meant.
    allow_marker_loss: bool = False
    # Accepts samples whose rows cannot be told apart by ID. Use it for deliberate replicates.
    allow_duplicate_ids: bool = False
    # Counts a repeated marker each time, which usually means a file read twice. Use it if that is meant.
    allow_duplicate_markers: bool = False

    def __post_init__(self) -> None:
        if self.absent not in (None, "ref", "missing"):
            raise Refused("bad-input", f"absent is 'ref' or 'missing', not {self.absent!r}")
        for option, value, most in (("--maf", self.maf, 0.5), ("--geno", self.geno, 1)):
            if value is not None and not (isinstance(value, Real) and 0 <= float(value) <= most):
                raise Refused("bad-input", f"{option} is a share from 0 to {most}, not {value!r}")

    @property
    def filters(self) -> bool:
        """Whether any option could change a stored cohort."""
        choices = self.keep, self.extract, self.maf, self.geno
        return self.align or self.autosomes or self.autosomes_if_known or any(c is not None for c in choices)

    def refuse_loss(self, kept: int, total: int, what: str, remedy: str) -> None:
        """Losing most markers usually means that the inputs are not what the user takes them for."""
        if 2 * kept < total and not self.allow_marker_loss:
            raise Refused(
                "bad-input",
                f"{what} only {kept:,} of {total:,} markers ({kept / total:.2%}); {remedy}, or pass "
                "--allow-marker-loss to go on with so few",
            )
