"""The keywords that the functions which start a job have in common, each declared once.

`with_options` adds them to a function's signature and docstring, as it does those of `Reading`.
"""

from typing import Annotated, TypedDict

from kinmul.analyses.sampling import Screen
from kinmul.arithmetic.coding.code import Basis
from kinmul.data.cohorts.reading import Keyword, Missing, ReadingOptions
from kinmul.planning.plan import Scheme

_KEY = Keyword(None, "The same key gives the same job, so a script that is run again starts no second one.")
_MISSING = Keyword(
    "refuse",
    '"pairwise" counts over the markers called in both samples. Otherwise a cohort with missing calls is '
    "refused.",
)
_SCREEN = Keyword(
    "auto",
    '"full" rules out pairs by all markers. "sampled" uses a random sample of them, which loses a pair with '
    'a chance of at most 2⁻⁹⁰. "auto" takes the quicker way.',
)
_P = Keyword(None, "The number of blocks into which the code cuts A. By default the planner chooses.")
_SCHEME = Keyword("polynomial", '"uncoded" and "replicated" are the baselines without a code.')


class _Reusing(TypedDict, total=False):
    reuse: Annotated[bool, Keyword(True, "False computes afresh although the same result is stored.")]


class _Screening(TypedDict, total=False):
    screen: Annotated[Screen, _SCREEN]


class _Coding(TypedDict, total=False):
    p: Annotated[int | None, _P]
    q: Annotated[int | None, Keyword(None, "The number of blocks into which the code cuts B.")]
    workers: Annotated[int | None, Keyword(None, "The number of workers, of which any p·q suffice.")]
    scheme: Annotated[Scheme, _SCHEME]


class JobOptions(_Coding, _Reusing, ReadingOptions, total=False):
    """The keywords of `kinmul.multiply`, `kinmul.kinship` and `kinmul.grm`."""

    align: bool


class ScreenedOptions(JobOptions, _Screening):
    """The keywords of the two that can rule out pairs."""


class _Submitting(_Reusing, total=False):
    key: Annotated[str | None, _KEY]
    missing: Annotated[Missing, _MISSING]


class AboveOptions(_Submitting, _Screening):
    """The keywords of `Client.above`."""


class SubmitOptions(_Submitting, _Coding, total=False):
    """The keywords of `Client.submit`."""

    split_both: Annotated[bool, Keyword(False, "Allows only codes with p ≥ 2 and q ≥ 2.")]
    basis: Annotated[Basis | None, Keyword(None, "The code's polynomial basis, for experiments.")]
    prime_bits: Annotated[int | None, Keyword(None, "The size of the code's primes, for experiments.")]


class KinshipOptions(SubmitOptions, _Screening):
    """The keywords of `Client.kinship` and `Client.dry_run`."""
