"""The options that decide which genotypes are read, declared once for Python and the command line.

To add one, give `Reading` a field, and name it in `Filters` or `ReadingOptions` for type checkers.
"""

# ruff: noqa: RUF009  # `_option` is `dataclasses.field`

import inspect
import os
import textwrap
from collections.abc import Callable, Collection
from dataclasses import dataclass, field, fields, replace
from functools import wraps
from numbers import Integral, Real
from typing import Annotated, Literal, NamedTuple, ParamSpec, TypedDict, TypeVar, get_args, get_origin

from kinmul.data.cohorts.absent_steps import MEAN_ZEROS
from kinmul.data.formats.arrays import MinusOne
from kinmul.errors import Refused

Location = str | os.PathLike[str]
Names = Location | Collection[str]  # a file that lists them, or the names themselves
Chromosomes = str | int | Collection[str | int]
Missing = Literal["refuse", "pairwise", "mean"]

ABSENT_WORDS = ("missing", "ref", "merged")
LISTS = ("keep", "remove", "extract", "exclude")
CHOICES = ("chr", "not_chr")  # of chromosomes
MOST_AUTOSOMES = 9999
BY_CALLS = {"mind": 1, "geno": 1, "hwe": 1, "maf": 0.5}  # in plink2's order, each with its largest value

P = ParamSpec("P")
T = TypeVar("T")


@dataclass(frozen=True)
class NameList:
    """A list of samples or markers that has been read."""

    lines: list[list[str]]
    file: str | None  # its name, without folders
    texts: list[str]  # a file's same lines as they were written, for IDs that have spaces
    has_fids: bool = False  # it is known, as from a heading, that each line begins with FID and IID
    sids: list[str] | None = None  # for each line, if the heading has a column SID
    of_integers: bool = False  # they were given as integers, and under no name such as IID


def _option(default: T, description: str) -> T:
    return field(default=default, metadata={"description": description})


@dataclass(frozen=True, kw_only=True)
class Reading:
    """What to read of a cohort, and what to accept in it. The descriptions go into --help and docstrings."""

    # The switches below are off so that nothing is guessed or left out unless the user asks. Each gains a
    # result from input that would be refused, or counted otherwise; none is for speed, and no gain was
    # measured. See journal/the-genotypes-that-were-meant.md.
    # Use it if calls are missing.
    missing: Missing = _option(
        "refuse",
        '"pairwise" accepts missing calls, and counts over the markers called in both samples. '
        '"mean", for relationship matrices, counts a missing call as twice its allele frequency.',
    )
    # Use it to align cohorts that list different markers. See journal/absent-sites-are-declared.md.
    absent: str | None = _option(
        None,
        'What it means that a cohort does not list a site: "missing" (unknown, as for an array), "ref" (0/0, '
        'as for the variant sites of whole genomes) or "merged" (0/0, and so is every ./.). For two cohorts, '
        'give a word for each, as in "missing,ref".',
    )
    # An array that has -1 and no 2 needs it. See journal/minus-one.md.
    minus_one: MinusOne | None = _option(
        None, 'What -1 means in an array: "missing", or "genotype" if genotypes are coded -1, 0 and 1.'
    )
    # It drops the markers that are not shared. Use it for two different studies.
    align: bool = _option(
        False,
        "Match the two cohorts' markers by position and alleles, or by name if one has no alleles, and "
        "correct swapped alleles and strands.",
    )
    keep: Names | NameList | None = _option(
        None, "The samples to use: a file of their IDs as PLINK takes it, or in Python a list."
    )
    remove: Names | NameList | None = _option(None, "The samples to leave out, listed in the same way.")
    extract: Names | NameList | None = _option(
        None, "The markers to use: a file of their names, or in Python a list."
    )
    exclude: Names | NameList | None = _option(None, "The markers to leave out, listed in the same way.")
    chr: Chromosomes | None = _option(None, "The chromosomes to use, such as 1-22,X.")
    not_chr: Chromosomes | None = _option(None, "The chromosomes to leave out, listed in the same way.")
    # Use it for any species but people, unless its files have a ##chrSet line.
    chr_set: int | None = _option(
        None, "The species' number of autosomes, such as 29 for cattle. A negative number means haploid."
    )
    mind: float | None = _option(None, "Leave out samples that lack more than this share of their calls.")
    geno: float | None = _option(
        None, "Leave out markers at which more than this share of the samples used have no call."
    )
    hwe: float | None = _option(
        None, "Leave out markers whose P in the founders' exact Hardy-Weinberg test is below this."
    )
    maf: float | None = _option(
        None, "Leave out markers whose minor allele frequency among the samples used is below this."
    )
    # Use it for a pedigree with few founders. Relatives make the test too strict.
    nonfounders: bool = _option(False, "Take every sample for a founder, also if its parents are listed.")
    # Use it if rounded calls are good enough for the study.
    hard_calls: bool = _option(False, "Use GT, or a .pgen's hard calls, in files that also have dosages.")
    # Use it if such markers are few; in an imputed file they are not.
    drop_unusable: bool = _option(
        False, "Leave out multi-allelic, polyploid and fractional markers instead of refusing them."
    )
    # Use it if a plain product should leave them out, as kinship does.
    autosomes: bool = _option(False, "Leave out X, Y and MT.")
    # Like `autosomes`, but it accepts an input that names no chromosomes. Kinship and grm set it.
    autosomes_if_known: bool = False
    # `read_inputs` sets the next four. X, Y and MT stay until --mind has counted them, as in plink2.
    autosomes_later: bool = False
    # `chr_set` comes from a result's record, so a file's own declaration goes first. `verify` sets it.
    chr_set_is_recorded: bool = False
    # --mind or --geno will follow, so missing calls may go without a refusal.
    filtered_later: bool = False
    # The cohort is one of two, and the other may have a chromosome that --chr or --not-chr lists.
    one_of_two: bool = False
    # A first cohort's filled sites come after its own, as before 0.3.1. `verify` sets it for such a result.
    filled_last: bool = False
    # The one cohort will be matched with loadings. `project` sets it.
    onto_loadings: bool = False
    # The genotypes will only be counted, so .bed files need not be turned into rows. Quality control sets it.
    only_counted: bool = False
    # The rows will be read once, by an upload that calls `Source.last_check`. `for_upload` sets it.
    read_once: bool = False
    # Losing over half usually means the wrong files: with a tenth of the markers, 63 pairs looked related
    # instead of 5. Use it if so small a panel is meant.
    allow_marker_loss: bool = _option(
        False, "Go on although most markers were unusable, not found or not matched."
    )
    # Use it for deliberate replicates.
    allow_duplicate_ids: bool = _option(False, "Accept samples that have the same ID.")
    # A repeated marker usually means a file read twice. Use it if that is meant.
    allow_duplicate_markers: bool = _option(False, "Accept markers that are listed twice, and count both.")
    # A lost chunk looks the same as one that was never stored. Use it if the folder was not copied since.
    allow_absent_chunks: bool = _option(False, "Take the chunks that a VCF Zarr folder lacks for 0/0 calls.")

    def __post_init__(self) -> None:
        if len(self.absent_words) > 2 or not set(self.absent_words) <= set(ABSENT_WORDS):
            raise Refused(
                "bad-input",
                "--absent takes missing, ref or merged, or one of those for each of two cohorts, as in "
                f'"missing,ref", and not {self.absent!r}',
            )
        if self.minus_one not in (None, *get_args(MinusOne)):
            raise Refused("bad-input", f"minus_one is 'missing' or 'genotype', not {self.minus_one!r}")
        if self.chr_set is not None and not (
            isinstance(self.chr_set, Integral) and 0 < abs(self.chr_set) <= MOST_AUTOSOMES
        ):
            raise Refused(
                "bad-input", f"--chr-set is a number of autosomes, such as 29, and not {self.chr_set!r}"
            )
        for option, most in BY_CALLS.items():
            value = getattr(self, option)
            if value is not None and not (isinstance(value, Real) and 0 <= float(value) <= most):
                raise Refused("bad-input", f"--{option} is a share from 0 to {most}, not {value!r}")

    @property
    def absent_words(self) -> list[str]:
        return [] if self.absent is None else str(self.absent).split(",")

    @property
    def filters(self) -> bool:
        """Whether any option could change a stored cohort."""
        choices = (getattr(self, option) for option in (*LISTS, *BY_CALLS, *CHOICES, "chr_set", "absent"))
        return self.align or self.autosomes or self.autosomes_if_known or any(c is not None for c in choices)

    @property
    def list_files(self) -> list[Location]:
        """The files that list samples or markers, which no output may replace."""
        return [each for option in LISTS if isinstance(each := getattr(self, option), str | os.PathLike)]

    @property
    def drops_missing_calls(self) -> bool:
        return self.filtered_later or self.mind is not None or self.geno is not None

    def makes_filters_wait(self, word: str | None) -> bool:
        """Whether a cohort with this word is filtered only once its absent sites are known."""
        return self.align and word in MEAN_ZEROS

    def by_calls(self, *options: str) -> "Reading":
        """The same, but of the filters that need the calls only these."""
        return replace(self, **{option: None for option in BY_CALLS if option not in options})  # type: ignore[arg-type]

    def for_upload(self) -> "Reading":
        """The same, but with no pass over the calls before they are sent, unless a filter needs one."""
        return replace(self, read_once=all(getattr(self, option) is None for option in BY_CALLS))

    def refuse_loss(self, kept: int, total: int, what: str, remedy: str) -> None:
        """Losing most markers usually means that the inputs are not what the user takes them for."""
        if 2 * kept < total and not self.allow_marker_loss:
            raise Refused(
                "bad-input",
                f"{what} only {kept:,} of {total:,} markers ({kept / total:.2%}); {remedy}, or pass "
                "--allow-marker-loss to go on with so few",
            )


OPTIONS = {option.name: option for option in fields(Reading) if option.metadata}


class Filters(TypedDict, total=False):
    """The keywords that choose from a stored cohort."""

    keep: Names | None
    remove: Names | None
    extract: Names | None
    exclude: Names | None
    chr: Chromosomes | None
    not_chr: Chromosomes | None
    chr_set: int | None
    mind: float | None
    geno: float | None
    hwe: float | None
    maf: float | None
    nonfounders: bool
    allow_marker_loss: bool


class ReadingOptions(Filters, total=False):
    """The keywords of every function that reads files."""

    absent: str | None
    minus_one: MinusOne | None
    hard_calls: bool
    drop_unusable: bool
    allow_duplicate_ids: bool
    allow_duplicate_markers: bool
    allow_absent_chunks: bool


class Keyword(NamedTuple):
    """Annotates a keyword that is no option of `Reading`, for `with_options`."""

    default: object
    description: str


def with_options(function: Callable[P, T]) -> Callable[P, T]:
    """Spells out a function's `**options: Unpack[...]` in its signature, and accepts no other keywords.

    It also describes those, and each option of `Reading` that the function takes, at the end of its "Args:".
    """
    signature = inspect.signature(function)
    *named, rest = signature.parameters.values()
    known = {name: Keyword(each.default, each.metadata["description"]) for name, each in OPTIONS.items()}
    for name, kind in get_args(rest.annotation)[0].__annotations__.items():
        if get_origin(kind) is Annotated:
            kind, known[name] = get_args(kind)
        named.append(inspect.Parameter(name, rest.KEYWORD_ONLY, default=known[name].default, annotation=kind))
    signature = signature.replace(parameters=named)
    described = (f"{name}: {known[name].description}" for name in signature.parameters if name in known)
    # Both go on the function itself, since the API reference looks behind any wrapper.
    function.__doc__ = "\n".join(
        [inspect.getdoc(function) or "", textwrap.indent("\n".join(described), "    ")]
    )
    vars(function)["__signature__"] = signature

    @wraps(function)
    def checked(*arguments: P.args, **keywords: P.kwargs) -> T:
        if unknown := keywords.keys() - signature.parameters.keys():
            raise TypeError(f"{function.__name__}() got an unexpected keyword argument {min(unknown)!r}")
        return function(*arguments, **keywords)

    return checked
