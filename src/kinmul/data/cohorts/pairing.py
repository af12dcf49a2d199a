"""Brings two cohorts to the same markers: fills in absent sites, aligns, and compares the counted alleles.

Products, appends, projections and `verify` all come through here.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from kinmul.data.cohorts import absent
from kinmul.data.cohorts.alignment import FEW, match
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.variant_sites import copies, predictors
from kinmul.data.labels import counts_first, normalised
from kinmul.data.packing import MISSING
from kinmul.errors import Refused

_PARTS = 32  # of the genome, nearly all of which must show opposite frequencies
_LEAST_EFFECT = 0.01  # as of 0.45 against 0.55
_LOPSIDED = 0.6  # the leaning of a frequency of 0.8
_MIRRORED = 0.85  # of one cohort's mean leaning, that the other must have the other way
_DEVIATIONS = 6  # by which opposite frequencies must exceed chance

Leanings = NDArray[np.float64]  # for each marker, from -1 if nobody has the counted allele to 1 if all do


def pair(a: Source, b: Source, reading: Reading, *, a_is_fixed: bool = False) -> tuple[Source, Source]:
    """Returns both with the same columns, or refuses. `a_is_fixed` says that A can get no further markers."""
    found = None
    if reading.align:
        a, b, found = absent.settle_sites(a, b, reading, a_is_fixed=a_is_fixed)
    in_doubt = _counted_allele_is_assumed(a, b)
    a, b = match(a, b, align=reading.align, allow_marker_loss=reading.allow_marker_loss, found=found)
    if in_doubt:
        _refuse_opposite_frequencies(a, b)
    return a, b


def extracting_alike(side: Source, other: Source, reading: Reading) -> Reading | None:
    """How to read `side` again, if --extract has kept markers in the other that `side` calls otherwise.

    Callers leave many variants unnamed. With --absent ref, a person would lose those and keep every 0/0.
    """
    if not (reading.align and reading.absent == "ref" and side.report.get("dropped_not_extracted")):
        return None
    left_out = {(normalised(name), at) for name, positions in side.left_out.items() for at in positions}
    own, theirs = ({marker.place for marker in each.labels.markers or ()} for each in (side, other))
    places = frozenset((theirs - own) & left_out)
    return replace(reading, extract_at=places) if places else None


def _counted_allele_is_assumed(a: Source, b: Source) -> bool:
    """Whether both have marker labels, and one is a frame that does not say which allele it counts."""
    sides = [(side.labels.markers, side.steps) for side in (a, b) if side.labels.markers]
    return len(sides) == 2 and not all(own[0].counted or counts_first(own, steps) for own, steps in sides)


def _refuse_opposite_frequencies(a: Source, b: Source) -> None:
    """An allele that is the rarer in one cohort mostly is in another, whatever their ancestries."""
    (one, sure_of_one), (other, sure_of_other) = _leanings(a), _leanings(b)
    agreement = one * other
    # Linked markers stray together, so chance alone is no measure in a cross.
    opposed = np.mean([part.sum() < -_LEAST_EFFECT * len(part) for part in np.array_split(agreement, _PARTS)])
    everywhere = opposed > 0.9 and _is_clearly_negative(agreement)
    if everywhere or _is_mirrored(sure_of_one, other) or _is_mirrored(sure_of_other, one):
        raise Refused(
            "bad-input",
            f"{a.name} and {b.name} seem to count opposite alleles: what is rare in one is common in the "
            "other; take 2 minus the array's genotypes there, or if they are right, call the counted "
            "allele's labels COUNTED, and the other's ALT",
        )


def _leanings(side: Source) -> tuple[Leanings, Leanings]:
    """Of all markers, and the same with 0 where few samples have a call."""
    counts = predictors(side).count_codes()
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
