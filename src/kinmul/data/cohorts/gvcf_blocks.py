"""Finds a gVCF's blocks without a call. The sites in such a block are not listed, and yet unknown."""

from collections.abc import Iterable, Sequence

from kinmul.data.cohorts.source import Source
from kinmul.data.endings import FROM_CALLERS
from kinmul.data.labels import UNKNOWN_ALLELE, Marker
from kinmul.data.packing import MISSING, count_by_sample
from kinmul.data.panel import Slab
from kinmul.errors import Refused

UNCALLED_BLOCKS = "uncalled-blocks"  # the step that records that a file had some, before any filter
_BLOCKS = frozenset({"<NON_REF>", "<*>", UNKNOWN_ALLELE})  # the ALT of a line that stands for a whole region


class Survey:
    """Sees all lines and samples of a cohort's files as they are read, so that no filter hides a block."""

    def __init__(self, samples: int, file: str) -> None:
        self._samples, self._from_caller = samples, file.endswith(FROM_CALLERS)
        self._has_uncalled_blocks = False

    def add(self, slab: Slab) -> Slab:
        rows = [row for row in _blocks(slab.markers) if row not in slab.flaws] if self._from_caller else []
        if rows and count_by_sample(slab.calls[rows], self._samples)[:, MISSING].any():  # rows are markers
            self._has_uncalled_blocks = True
        return slab

    def findings(self) -> list[str]:
        return [UNCALLED_BLOCKS] if self._has_uncalled_blocks else []


def refuse_uncalled(source: Source, uncalled: Iterable[int] = ()) -> None:
    """Refuses a cohort that is about to be filled with 0/0. `uncalled` are its markers with missing calls."""
    markers = source.labels.markers or []
    if any(step.step == UNCALLED_BLOCKS for step in source.steps) or _blocks(
        [markers[at] for at in uncalled]
    ):
        raise Refused(
            "bad-input",
            f"{source.name} has a gVCF's blocks without a call, and --absent would take the sites in them "
            "for 0/0; give each site its own line (`bcftools convert --gvcf2vcf`, or joint genotyping)",
        )


def _blocks(markers: Sequence[Marker]) -> list[int]:
    return [at for at, marker in enumerate(markers) if marker.counted in _BLOCKS]
