"""Brings two cohorts to the same markers, and compares the alleles that they count.

Products, lookups, appends, merges, projections and `verify` all come through here.
"""

from kinmul.data import species
from kinmul.data.cohorts import absent
from kinmul.data.cohorts.absent_steps import declared_word
from kinmul.data.cohorts.alignment import refuse_unalignable, same_markers
from kinmul.data.cohorts.chromosomes import refuse_single_copies
from kinmul.data.cohorts.frequencies import filter_by_calls
from kinmul.data.cohorts.matching import match_markers, taken
from kinmul.data.cohorts.opposite_alleles import (
    clearly_agree,
    refuse_opposite_frequencies,
    rows_of_first_look,
)
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.formats.arrays import CENTRED
from kinmul.data.labels import counts_first, is_haploid, with_chromosomes
from kinmul.errors import Refused


def pair(a: Source, b: Source, reading: Reading, *, a_is_fixed: bool = False) -> tuple[Source, Source]:
    """Returns both with the same columns, or refuses. `a_is_fixed` says that A can get no further markers."""
    _refuse_unclear_coding(a, b)
    _refuse_unclear_coding(b, a)
    if a.axes and a.axes == b.axes[::-1]:
        raise Refused(
            "bad-input",
            f"one input has the axes {a.axes} and the other {b.axes}; make both samples by markers",
        )
    in_doubt = _counted_allele_is_assumed(a, b)
    a, b = _aligned(a, b, reading, a_is_fixed) if reading.align else (a, same_markers(a, b))
    if in_doubt:
        some = (side.take_samples(rows_of_first_look(side.samples).tolist()) for side in (a, b))
        if not clearly_agree(*(side.count_codes() for side in some)):
            refuse_opposite_frequencies(a.name, b.name, a.count_codes(), b.count_codes())
    return a, b


def _aligned(a: Source, b: Source, reading: Reading, a_is_fixed: bool) -> tuple[Source, Source]:
    refuse_unalignable(a, b)
    if reading.absent == "missing":
        a, b = (
            side if side.stands_in or declared_word(side.steps) else absent.declare(side, "missing")
            for side in (a, b)
        )
    found, filters_wait = match_markers(a, b, reading, a_is_fixed=a_is_fixed), b.filters_wait
    markers, theirs = found.markers, b.labels.markers or []
    if theirs[0].chromosome and not (a_is_fixed or markers[0].chromosome):
        markers = with_chromosomes(markers, (theirs[at] for at in found.b.columns))
        if declared := species.recorded(b.steps):
            a = a.noting(declared.steps(a.samples, a.markers))
    a, b = taken(a, found.a, markers), taken(b, found.b, markers)
    if a_is_fixed and filters_wait:  # two cohorts are filtered together, by the caller
        [b] = filter_by_calls([b], reading)
        if b.markers < a.markers:
            kept = set(b.labels.markers or ())
            a = a.take([at for at, marker in enumerate(markers) if marker in kept])
    return a, b


def _refuse_unclear_coding(side: Source, other: Source) -> None:
    """Alone, an array of 0 and 1 is read as copies. But the other cohort may show that its user centres."""
    if side.may_be_centred and is_haploid(other.steps):
        refuse_single_copies(side)
    if side.may_be_centred and any(step.step.endswith(CENTRED) for step in other.steps):
        raise Refused(
            "bad-input",
            f"{side.name} has only 0 and 1, and {other.name} was given as -1, 0 and 1. If both are coded "
            "that way, pass --minus-one genotype. If its 0 and 1 are numbers of copies, pass --minus-one "
            "missing",
        )


def _counted_allele_is_assumed(a: Source, b: Source) -> bool:
    """Whether both have marker labels, and one is a frame that does not say which allele it counts."""
    sides = [(side.labels.markers, side.steps) for side in (a, b) if side.labels.markers]
    return len(sides) == 2 and not all(own[0].counted or counts_first(own, steps) for own, steps in sides)
