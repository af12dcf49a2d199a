"""Tells from their allele frequencies that two cohorts count opposite alleles, where no label does."""

import numpy as np
from numpy.typing import NDArray

from kinmul.data.cohorts.alignment import FEW
from kinmul.data.cohorts.frequencies import Counts
from kinmul.data.packing import MISSING
from kinmul.errors import Refused

_PARTS = 32  # of the genome, nearly all of which must show opposite frequencies
_LEAST_EFFECT = 0.01  # as of 0.45 against 0.55
_LOPSIDED = 0.6  # the leaning of a frequency of 0.8
_MIRRORED = 0.85  # of one cohort's mean leaning, that the other must have the other way
_DEVIATIONS = 6  # by which opposite frequencies must exceed chance
_RUNS, _RUN = 16, 128  # the first look is at so many runs of so many samples, so that it reads few chunks

Leanings = NDArray[np.float64]  # for each marker, from -1 if nobody has the counted allele to 1 if all do


def refuse_opposite_frequencies(a_name: str, b_name: str, a: Counts, b: Counts) -> None:
    """An allele that is the rarer in one cohort mostly is in another, whatever their ancestries."""
    (one, sure_of_one), (other, sure_of_other) = _leanings(a), _leanings(b)
    agreement = one * other
    # Linked markers stray together, so chance alone is no measure in a cross.
    opposed = np.mean([part.sum() < -_LEAST_EFFECT * len(part) for part in np.array_split(agreement, _PARTS)])
    everywhere = opposed > 0.9 and _is_clearly_negative(agreement)
    if everywhere or _is_mirrored(sure_of_one, other) or _is_mirrored(sure_of_other, one):
        raise Refused(
            "bad-input",
            f"{a_name} and {b_name} seem to count opposite alleles: what is rare in one is common in the "
            "other; take 2 minus the array's genotypes there, or if they are right, call the counted "
            "allele's labels COUNTED, and the other's ALT",
        )


def rows_of_first_look(samples: int) -> NDArray[np.int64]:
    """Returns the rows to count for `clearly_agree`: all of a small cohort, or runs all over a large one."""
    if samples <= _RUNS * _RUN:
        return np.arange(samples)
    starts = np.arange(_RUNS) * (samples - _RUN) // (_RUNS - 1)
    return (starts[:, None] + np.arange(_RUN)).ravel()


def clearly_agree(a: Counts, b: Counts) -> bool:
    """Whether some samples' counts are so far from a refusal that the other samples need not be counted.

    The same alleles must be the common ones, both overall and among the rarest and the commonest. Anything
    less is judged by all samples, so the order of the samples cannot cause a refusal.
    """
    (one, sure_of_one), (other, sure_of_other) = _leanings(a), _leanings(b)
    return _is_clearly_negative(-one * other) and all(
        sure[tail] @ theirs[tail] >= 0
        for sure, theirs in ((sure_of_one, other), (sure_of_other, one))
        for tail in (sure > _LOPSIDED, sure < -_LOPSIDED)
    )


def copies(counts: Counts) -> Counts:
    """Returns how many copies of the counted allele the samples have at each marker."""
    return counts[:, 1] + 2 * counts[:, 2]


def _leanings(counts: Counts) -> tuple[Leanings, Leanings]:
    """Of all markers, and the same with 0 where few samples have a call."""
    called = counts[:, :MISSING].sum(axis=1)
    leanings = (copies(counts) - called) / np.maximum(called, 1)
    return leanings, leanings * (called >= FEW)


def _is_mirrored(one: Leanings, other: Leanings) -> bool:
    """Whether one cohort's commonest alleles are as rare in the other, or its rarest as common.

    They are if one counts ALT, and the other the minor or the major allele. Drift seldom goes so far.
    """
    return any(
        one[tail] @ other[tail] < -_MIRRORED * (one[tail] @ one[tail])
        and _is_clearly_negative(one[tail] * other[tail])
        for tail in (one > _LOPSIDED, one < -_LOPSIDED)
    )


def _is_clearly_negative(terms: Leanings) -> bool:
    return bool(terms.sum() < -_DEVIATIONS * np.linalg.norm(terms))
