"""Refuses a job on two cohorts that count opposite alleles, where their labels cannot show it."""

from kinmul.coordinator.cohorts import labels
from kinmul.coordinator.service import Service
from kinmul.data.cohorts.opposite_alleles import (
    clearly_agree,
    refuse_opposite_frequencies,
    rows_of_first_look,
)
from kinmul.ledger.records.cohorts import CohortRecord
from kinmul.protocol.numbers import MOST_MARKERS


async def refuse_opposite(service: Service, user: str, a: CohortRecord, b: CohortRecord) -> None:
    """Counts only such cohorts, which takes live workers. Only a count of all samples can refuse them."""
    are_labelled = all("markers" in side.label_digests for side in (a, b))
    if a.facts.digest == b.facts.digest or not are_labelled or a.facts.markers > MOST_MARKERS:
        return
    if await _is_in_doubt(service, user, a) or await _is_in_doubt(service, user, b):
        service.runner.require_workers_in_service()
        count, sides = service.runner.deriver.count, (a.facts, b.facts)
        some = [await count(user, side, rows_of_first_look(side.samples)) for side in sides]
        if await service.aside(clearly_agree, some[0], some[1]):
            return
        counts = [
            own if own[0].sum() == side.samples else await count(user, side)
            for side, own in zip(sides, some, strict=True)
        ]
        names = [f"cohort {side.name or side.facts.id!r}" for side in (a, b)]
        await service.aside(refuse_opposite_frequencies, names[0], names[1], counts[0], counts[1])


async def _is_in_doubt(service: Service, user: str, cohort: CohortRecord) -> bool:
    """Whether a cohort's labels leave open which allele it counts."""
    cohorts = service.ledger.cohorts
    if cohort.names_alleles or not (packed := await cohorts.labels(user, cohort.facts.id)):
        return False
    size = labels.json_bytes(packed.marker_labels, packed.sample_labels)
    if not await service.offload.run(user, size, labels.says_what_it_counts, packed):
        return True
    await cohorts.note_named_alleles(cohort.facts.id)
    return False
