"""Finds the families or batches of a merged file whose own joint files listed only their variant sites.

Their members have 0/0 calls, but only beside each other's variants. Elsewhere all of them have ./. together.
"""

from collections.abc import Iterator

import numpy as np

from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.variant_sites import (
    EVIDENCE,
    MANY,
    SMALL_STUDY,
    Counts,
    Flags,
    Spectrum,
    is_from_caller,
)
from kinmul.data.packing import MISSING, count_by_sample

_ALIKE = 0.7  # of two neighbours' gaps are the same if they came from one file. The others are failed calls
_TRIES = 100  # groups, after which a file in which none has shown anything is passed


def with_gaps_for_zeros(source: Source, by_sample: Counts) -> Flags:
    """Which samples belong to such a group."""
    found = np.zeros(source.samples, bool)
    if (source.samples <= MANY or is_from_caller(source)) and by_sample[:, MISSING].max() >= EVIDENCE:
        for tried, rows in enumerate(_groups(source, by_sample)):
            if tried == _TRIES and not found.any():
                break
            found[rows] = _is_never_all_zero(source.take_samples(rows).count_codes(), len(rows))
    return found


def _groups(source: Source, by_sample: Counts) -> Iterator[list[int]]:
    """Runs of neighbours with the same gaps. A merge keeps each file's samples together."""
    shared = []
    for lo, hi in source.spans():
        rows = source.read(max(0, lo - 1), hi)
        shared.append(count_by_sample(rows[1:] & rows[:-1], source.markers)[:, MISSING])
    gaps = by_sample[:, MISSING]
    apart = np.concatenate(shared) < np.maximum(EVIDENCE, _ALIKE * np.maximum(gaps[1:], gaps[:-1]))
    for run in np.split(np.arange(source.samples), np.flatnonzero(apart) + 1):
        if 1 < len(run) <= min(SMALL_STUDY, source.samples - 1):
            yield run.tolist()


def _is_never_all_zero(by_marker: Counts, samples: int) -> bool:
    zeros, gaps = (np.count_nonzero(by_marker[:, code] == samples) for code in (0, MISSING))
    return bool(10 * zeros < gaps) and Spectrum(samples).add(by_marker).is_cut_off()
