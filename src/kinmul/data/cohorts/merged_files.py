"""Tells whether a cohort's ./. calls seem to stand for 0/0, as `bcftools merge` writes them.

These statistics only ever lead to a refusal, which --absent answers. None depends on the order of the
samples. journal/absent-sites.md has the measurements behind the thresholds.
"""

import math
import re
import threading
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import islice
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data import species
from kinmul.data.chunks import row_bytes
from kinmul.data.cohorts.alignment import FEW
from kinmul.data.cohorts.opposite_alleles import copies
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.view import View
from kinmul.data.endings import FROM_CALLERS
from kinmul.data.labels import SourceLabels
from kinmul.data.packing import MISSING, count_by_marker, count_by_sample
from kinmul.data.rows import transposed
from kinmul.data.tallies import HETS, MISSED, SKIPPED, WEIGHED

_MANY_GAPS = 0.05  # of a sample's calls. A sample with fewer is not judged
_EVIDENCE = 20  # calls or sites, below which a lack of 0/0 may be chance
_AMPLE_EVIDENCE = 100  # for one sample among many that could be unlucky, or for a rough prediction
_STRAY = 0.05  # 0/0 calls for each 0/1 call. Splitting multi-allelic sites makes a few
_JUDGED_SINGLY = 3  # samples with many gaps. So few hardly predict each other's 0/0 calls
_CHANCE = 3  # deviations, by which a count of heterozygous calls may stray
_LARGEST_GROUP = 100  # samples of one joint file. A larger one lacks too few sites to be recognised
_NEIGHBOURS = 512  # samples with about as many gaps, among which a sample's group is looked for
_TRIES = 12  # groups, after which a cohort in which none has shown anything is passed
_SPREAD_BYTES, _ROWS_AT_ONCE = 4096, 1020  # of the rows by which markers are counted. 6,000 markers do
_MERGE = re.compile(rb"^##bcftools_mergeCommand=(.*)", re.MULTILINE)
_WRITES_ZEROS = re.compile(rb"\s(-0|--missing-to-ref|-g|--gvcf)")

Counts = NDArray[np.int64]  # (markers or samples, 4): of calls with 0, 1 and 2 copies, and of missing calls


def is_from_caller(source: Source) -> bool:
    return any(name.endswith(FROM_CALLERS) for name in source.files)


def says_so(path: Path) -> bool:
    """Whether a file's header records a merge that wrote ./. for the sites that a part did not list."""
    return any(not _WRITES_ZEROS.search(options) for options in _MERGE.findall(species.header(path)))


class SampleCounts:
    """Counts each sample's calls as its row is read, so that an upload needs no pass for that alone.

    It also counts evenly spread markers, for as long as enough may turn out to have one carrier or two.
    """

    def __init__(self, source: Source) -> None:
        self._source, self._counts = source, np.zeros((source.samples, 4), np.int64)
        self._every = -(-row_bytes(source.markers) // _SPREAD_BYTES)  # of a row's bytes, one is counted
        self._by_marker = np.zeros((4 * -(-row_bytes(source.markers) // self._every), 4), np.int64)
        self._lock, self._waiting, self._has_rare_markers = threading.Lock(), list[Packed](), True

    def read(self, lo: int, hi: int) -> Packed:
        rows = self._source.read(lo, hi)
        counts = count_by_sample(rows, self._source.markers)
        with self._lock:
            is_new, self._counts[lo:hi] = ~self._counts[lo:hi].any(axis=1), counts
        if self._has_rare_markers:
            self._count_markers(rows[:, :: self._every].compress(is_new, axis=0), _ROWS_AT_ONCE)
        return rows

    def _count_markers(self, rows: Packed, least: int) -> None:
        """Keeps the rows until there are so many, since each count of the markers has a fixed cost."""
        with self._lock:
            self._waiting.append(rows)
            if sum(map(len, self._waiting)) < least:
                return
            parts, self._waiting = self._waiting, []
        counts = count_by_marker(np.concatenate(parts), len(self._by_marker))
        with self._lock:
            self._by_marker += counts
            self._has_rare_markers = int(np.count_nonzero(_carriers(self._by_marker) <= 2)) >= _EVIDENCE

    def can_wait(self) -> bool:
        """Whether to judge the cohort after it has been sent. This changes only when it would be refused.

        A cohort that is held in memory is counted at once, and so is one that begins with many gaps.
        """
        source = self._source
        if source.samples * row_bytes(source.markers) <= transposed.HELD_BYTES:
            return False
        first = self.read(*next(source.spans()))
        return bool(self._counts[: len(first), MISSING].mean() < _MANY_GAPS * source.markers)

    def of_all(self) -> Counts:
        """Reads the chunks that have a row which has not been counted."""
        source, is_counted = self._source, self._counts.sum(axis=1) > 0
        spans = [(lo, hi) for lo, hi in source.spans() if not is_counted[lo:hi].all()]
        list(replace(source, read=self.read).each_chunk(lambda *_: None, spans))
        return self._counts

    def show_merged_studies(self) -> bool:
        self.of_all()
        self._count_markers(np.empty((0, len(self._by_marker) // 4), np.uint8), least=1)
        return self._has_rare_markers and _lone_carriers_lack_zeros(self._by_marker)


def seems_merged(source: Source, counts: SampleCounts | None = None) -> bool:
    """Judges the rarest markers, and then the samples with many gaps, alone and in groups with the same."""
    source = replace(source, labels=SourceLabels())
    if isinstance(source, View):  # which can be counted, but not read sample by sample
        by_marker = source.count_codes()
        if _have_no_zeros(by_marker.sum(axis=0), _EVIDENCE) or _gaps_replace_zeros(by_marker):
            return True
        if _lone_carriers_lack_zeros(by_marker):
            return True
        if source.samples > FEW:
            return _has_merged_group(source, np.arange(source.samples))
        by_sample = np.array([_count(source, [row]).sum(axis=0) for row in range(source.samples)])
    else:
        counts = counts or SampleCounts(source)
        if counts.show_merged_studies():
            return True
        by_sample = counts.of_all()
    rows = np.flatnonzero(by_sample[:, MISSING] >= _MANY_GAPS * source.markers)
    return len(rows) > 0 and (
        _have_no_zeros(by_sample.sum(axis=0), _EVIDENCE)
        or _have_no_zeros(by_sample[rows])
        or _has_only_rejected_zeros(source, by_sample)
        or _has_merged_group(source, rows)
    )


def _count(source: Source, rows: Iterable[int]) -> Counts:
    return source.take_samples(sorted(rows)).count_codes()


def _carriers(by_marker: Counts) -> Counts:
    return np.asarray(by_marker[:, 1] + by_marker[:, 2])


def _lone_carriers_lack_zeros(by_marker: Counts) -> bool:
    """Whether the markers with one carrier never have as many 0/0 calls as some with two carriers have.

    In a merge, a variant with one carrier was in one file, so only that file's samples can be 0/0. Two
    carriers can be in two files. That holds for files of any size. Failed calls and arrays take no notice of
    the carriers. Even an array of common markers leaves over a tenth as many with one carrier as with two,
    since that ratio is 2 / (the expected carriers), and with 20 of those no marker has only two.
    """
    carriers = _carriers(by_marker[by_marker[:, 0] > 0])
    rare = by_marker[np.isin(_carriers(by_marker), (1, 2))]
    never, once = (np.count_nonzero(carriers == count) for count in (0, 1))
    if len(rare) < _EVIDENCE or never >= once:  # a merge has no marker without a carrier
        return False
    # For each number of 0/0 calls, the markers that have at least so many, and those with one carrier.
    rare = rare[np.argsort(-rare[:, 0])]
    both = 1 + np.flatnonzero(np.diff(rare[:, 0], append=-1))
    lone = np.cumsum(_carriers(rare) == 1)[both - 1]
    # One of two carriers may have failed. The best called markers show how often that happens at the least.
    failing = np.quantile(by_marker[:, MISSING], 0.1) / by_marker[0].sum()
    are_strays = lone <= np.minimum(_STRAY + 2 * failing, lone[-1] / len(rare) / 2) * both
    factorials = np.log(np.arange(len(rare) + 1).clip(1)).cumsum()

    def ways(among: Counts, chosen: Counts) -> NDArray[np.float64]:
        return np.asarray(factorials[among] - factorials[chosen] - factorials[among - chosen])

    # The logarithm of a bound on the chance of so few, at any of those numbers, by Fisher's exact test.
    chance = ways(both, lone) + ways(len(rare) - both, lone[-1] - lone) - ways(both[-1], lone[-1])
    return bool((are_strays & (chance + np.log((1 + lone) * len(both)) < math.log(1e-6))).any())


def _have_no_zeros(counts: Counts, evidence: int = _AMPLE_EVIDENCE) -> bool:
    """Whether any of these counts has next to no 0/0 calls, beside at least `evidence` other calls."""
    zeros, ones, twos, _ = counts.T
    # The 1/1 calls allow no stray 0/0, because most calls are 1/1 if the common allele is counted.
    return bool(((ones + twos >= evidence) & (zeros <= _STRAY * ones)).any())


def _has_only_rejected_zeros(source: Source, by_sample: Counts) -> bool:
    """Whether some samples have ./. for 0/0, although their caller wrote its rejected candidates as 0/0."""
    zeros, ones, twos, gaps = by_sample.T
    rows = np.flatnonzero(zeros < np.minimum(gaps, ones + twos)).tolist()
    if not rows:
        return False
    if _gaps_replace_zeros(_count(source, rows)):
        return True
    if len(rows) > _JUDGED_SINGLY:
        return False
    everybody, singles = source.count_codes(), (_count(source, [row]) for row in rows)
    return any(_is_never_zero_beside_carriers(own, everybody - own) for own in singles)


def _gaps_replace_zeros(by_marker: Counts) -> bool:
    """Whether most of the 0/0 calls that the carriers predict are lacking, with missing calls in their place.

    By Hardy-Weinberg, h heterozygotes and t homozygotes go with at least h(h - 1) / 4(t + 1) calls of 0/0, on
    average. Inbreeding and a mix of populations only add to those. Relatives can have fewer, so the gaps
    must also be rarer beside a 1/1 call than beside a 0/1 call, as 0/0 is and failed calls are not.
    """
    zeros, ones, twos, missing = by_marker[by_marker[:, 1] > 1].T
    expected = (ones * (ones - 1) / (4 * (twos + 1))).sum()
    if not (expected >= _AMPLE_EVIDENCE and 2 * zeros.sum() < expected < 2 * missing.sum()):
        return False
    if (calls := by_marker[:, 1:3].sum(axis=0)).min() < _AMPLE_EVIDENCE:
        return False
    beside_one, beside_two = by_marker[:, MISSING].astype(float) @ by_marker[:, 1:3] / calls
    return bool(beside_two < 0.9 * beside_one)


def _is_never_zero_beside_carriers(own: Counts, others: Counts) -> bool:
    """Whether one sample has next to no 0/0 calls where others have a variant, and is no copy of them."""
    carried = copies(others) > 0
    own, others = own[carried], others[carried]
    differs = (own[:, 2] * (others[:, 1] > 0)).sum() > _STRAY * own[:, 2].sum()
    return bool(differs and _have_no_zeros(own.sum(axis=0)))


def _has_merged_group(source: Source, rows: NDArray[np.int64]) -> bool:
    """Whether some of these samples came from a joint file, such as a family's, of only variant sites.

    Its members have 0/0 calls beside each other's variants. Elsewhere all of them have ./. together.
    """
    for members in islice(_groups(source, rows), _TRIES):
        if 1 < len(members) <= min(_LARGEST_GROUP, source.samples - 1):
            by_marker = _count(source, members)
            zeros, gaps = (np.count_nonzero(by_marker[:, code] == len(members)) for code in (0, MISSING))
            if 10 * zeros < gaps and _lacks_sites_without_carriers(by_marker, len(members)):
                return True
    return False


def _groups(source: Source, rows: NDArray[np.int64]) -> Iterator[list[int]]:
    """Yields sets of samples that have nearly the same gaps, beginning with those that have the most.

    The samples are sorted by what their calls are, so their order in the file does not matter.
    """
    [tally] = source.take_samples(rows.tolist()).tally(np.arange(source.markers)[None])
    order = np.lexsort((tally[:, HETS], tally[:, WEIGHED], -tally[:, MISSED]))
    gaps = dict(zip(rows[order].tolist(), tally[order, MISSED].tolist(), strict=True))
    left = [row for row, count in gaps.items() if count >= max(_EVIDENCE, _MANY_GAPS * source.markers)]
    while left:
        first, near = left[0], np.sort(left[:_NEIGHBOURS])
        at_her_gaps = np.where(_count(source, [first])[:, MISSING], 0, SKIPPED)
        shared = source.take_samples(near.tolist()).tally(at_her_gaps[None])[0, :, MISSED]
        # Samples of one file differ only in their failed calls, of which there may be few or many.
        differing = gaps[first] + np.array([gaps[row] for row in near.tolist()]) - 2 * shared
        close, wide = (
            near[differing <= min(0.6 * gaps[first], share * (source.markers - gaps[first]))].tolist()
            for share in (0.15, 0.35)
        )
        yield from [close] if close == wide else [close, wide]
        left = np.setdiff1d(left, close, assume_unique=True).tolist()


def _lacks_sites_without_carriers(by_marker: Counts, samples: int) -> bool:
    """Whether a group has ten times fewer sites without a carrier than its rare variants imply.

    Sites with one copy of the counted allele imply sites with none: about once² / (2 twice), by Chao's
    estimator. An array of common markers implies hardly any.
    """
    by_marker = by_marker[by_marker[:, :MISSING].any(axis=1)]
    counted = copies(by_marker)
    heterozygous = int(by_marker[:, 1].sum())
    predicted = float((counted * (1 - counted / (2 * by_marker[:, :MISSING].sum(axis=1)))).sum())
    is_inbred = 2 * heterozygous < predicted
    # How often the samples repeat each of their founders' haplotypes. With h haplotypes, their own
    # frequencies predict 1/h fewer heterozygous calls than they have. An inbred line has one haplotype twice.
    repeats = 2.0 if is_inbred else 1.0
    if heterozygous and not is_inbred:
        repeats = max(1, 2 * samples * (1 - predicted / heterozygous - _CHANCE / math.sqrt(heterozygous)))

    def sites_by_haplotypes(repeats: float) -> list[int]:
        """How many sites have the allele in no, one and two of the founders' haplotypes."""
        haplotypes = np.where(counted, np.maximum(1, np.rint(counted / repeats)), 0)
        return [int(np.count_nonzero(haplotypes == count)) for count in range(3)]

    def lacks(repeats: float) -> bool:
        never, once, twice = sites_by_haplotypes(repeats)
        expected = min(once, once**2 / (2 * twice + 2))  # the cap is for crosses, which have few homozygotes
        # By Good and Turing's estimator, an outsider has as many variants there as these have alone.
        matters = samples <= FEW or once * repeats > 0.01 * (predicted if is_inbred else heterozygous)
        return matters and expected >= _EVIDENCE and 10 * never < expected

    # A backcross has no variant in two of its founders' haplotypes, and a family of people has many.
    _, once, twice = sites_by_haplotypes(repeats)
    return lacks(1) or (twice > _STRAY * once and lacks(repeats))
