"""Brings two cohorts to the same markers: fills in absent sites, aligns, and compares the counted alleles.

Products, appends, projections and `verify` all come through here.
"""

from dataclasses import replace

from kinmul.data.cohorts import absent
from kinmul.data.cohorts.absent_steps import MEAN_ZEROS, declared_word
from kinmul.data.cohorts.alignment import match
from kinmul.data.cohorts.opposite_alleles import (
    clearly_agree,
    refuse_opposite_frequencies,
    rows_of_first_look,
)
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.formats.arrays import CENTRED
from kinmul.data.labels import counts_first, normalised
from kinmul.errors import Refused


def pair(a: Source, b: Source, reading: Reading, *, a_is_fixed: bool = False) -> tuple[Source, Source]:
    """Returns both with the same columns, or refuses. `a_is_fixed` says that A can get no further markers."""
    _refuse_unclear_coding(a, b)
    _refuse_unclear_coding(b, a)
    found = None
    if reading.align:
        a, b, found = absent.settle_sites(a, b, reading, a_is_fixed=a_is_fixed)
    in_doubt = _counted_allele_is_assumed(a, b)
    a, b = match(a, b, align=reading.align, allow_marker_loss=reading.allow_marker_loss, found=found)
    if in_doubt:
        some = (side.take_samples(rows_of_first_look(side.samples).tolist()) for side in (a, b))
        if not clearly_agree(*(side.count_codes() for side in some)):
            refuse_opposite_frequencies(a.name, b.name, a.count_codes(), b.count_codes())
    return a, b


def _refuse_unclear_coding(side: Source, other: Source) -> None:
    """Alone, an array of 0 and 1 is read as copies. But the other cohort may show that its user centres."""
    if side.may_be_centred and any(step.step.endswith(CENTRED) for step in other.steps):
        raise Refused(
            "bad-input",
            f"{side.name} has only 0 and 1, and {other.name} was given as -1, 0 and 1. If both are coded "
            "that way, pass --minus-one genotype. If its 0 and 1 are numbers of copies, pass --minus-one "
            "missing",
        )


def extracting_alike(side: Source, other: Source, reading: Reading) -> Reading | None:
    """How to read `side` again, if --extract has kept markers in the other that `side` calls otherwise.

    Callers leave many variants unnamed. With --absent ref, a person would lose those and keep every 0/0.
    """
    is_filled = reading.align and declared_word(side.steps) in MEAN_ZEROS
    if not (is_filled and side.report.get("dropped_not_extracted")):
        return None
    left_out = {(normalised(name), at) for name, positions in side.left_out.items() for at in positions}
    own, theirs = ({marker.place for marker in each.labels.markers or ()} for each in (side, other))
    places = frozenset((theirs - own) & left_out)
    return replace(reading, extract_at=places) if places else None


def _counted_allele_is_assumed(a: Source, b: Source) -> bool:
    """Whether both have marker labels, and one is a frame that does not say which allele it counts."""
    sides = [(side.labels.markers, side.steps) for side in (a, b) if side.labels.markers]
    return len(sides) == 2 and not all(own[0].counted or counts_first(own, steps) for own, steps in sides)
