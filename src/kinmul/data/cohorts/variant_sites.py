"""The evidence that a file lists only where its samples differ from the reference.

`absent.py` acts on it. journal/absent-sites.md has the measurements behind the thresholds.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from kinmul.data.cohorts.alignment import FEW, Alignment
from kinmul.data.cohorts.source import Source
from kinmul.data.endings import READERS
from kinmul.data.labels import UNKNOWN_ALLELE, Marker, SourceLabels
from kinmul.data.packing import MISSING, count_by_sample
from kinmul.data.panel import Slab

SMALL_STUDY = 100  # samples. A larger VCF of variant sites passes unless what it lacks would move a kinship
MANY = 500  # samples. More are counted only in a VCF, which takes far longer to decode than to count
MOST_LOST = 0.01  # of a person's variants, while her 0/0 sites stay. That moves a kinship by about 0.002
EVIDENCE = 20  # calls or sites, below which a lack of 0/0 may be chance
PREDICTORS = 2048  # of a panel's samples. So many say well enough how often people are 0/0
# Steps that record what a file showed before any filter.
VARIANT_SITES, UNCALLED_BLOCKS = "variant-sites", "uncalled-blocks"
FROM_CALLERS = tuple(ending for ending, reader in READERS.items() if reader in ("vcf", "vcz"))
_AMPLE_EVIDENCE = 100  # for one sample among many that could be unlucky, or for a rough prediction
_ERRORS = 0.02  # the largest share of one person's 0/1 calls that a second typing has as 1/1
_COMMON = 0.35  # the least frequency of a common variant
_CHANCE = 3  # deviations, by which a count of heterozygous calls may stray
_SEVERAL = 5  # samples, of whom one nearly always carries a common variant
_STRAY = 0.05  # 0/0 calls for each 0/1 call. Splitting multi-allelic sites makes a few
_BLOCKS = frozenset({"<NON_REF>", "<*>", UNKNOWN_ALLELE})  # the ALT of a gVCF's line for a whole region

Counts = NDArray[np.int64]  # (anything, 4): of calls with 0, 1 and 2 copies, and of missing calls


class Spectrum:
    """How many sites have each number of copies of the counted allele among a cohort's samples."""

    def __init__(self, samples: int, *, from_caller: bool = False) -> None:
        self._samples, self._sites = samples, Counter[int]()
        self._any_loss_matters = samples <= (SMALL_STUDY if from_caller else FEW)
        self._heterozygous, self._expected = 0, 0.0  # calls, and those that the frequencies predict

    def add(self, by_marker: Counts) -> "Spectrum":
        by_marker = by_marker[by_marker[:, :MISSING].any(axis=1)]
        counted, alleles = copies(by_marker), 2 * by_marker[:, :MISSING].sum(axis=1)
        self._sites.update(counted.tolist())
        self._heterozygous += int(by_marker[:, 1].sum())
        self._expected += float((counted * (1 - counted / alleles)).sum())
        return self

    def is_cut_off(self) -> bool:
        """Whether the sites without a carrier are lacking, and are enough to matter."""
        if self._lacks_sites(1):
            return True
        # A backcross has no variant in two of its founders' haplotypes, and a family of people has many.
        _, once, twice = self._by_haplotypes(repeats := self._repeats())
        return twice > _STRAY * once and self._lacks_sites(repeats)

    def _lacks_sites(self, repeats: float) -> bool:
        """Sites with one copy imply sites with none: about once² / (2 twice), by Chao's estimator.

        By Good and Turing's, an outsider has as large a share of her variants there as these have alone.
        """
        never, once, twice = self._by_haplotypes(repeats)
        expected = min(once, once**2 / (2 * twice + 2))  # the cap is for crosses, which have few homozygotes
        matters = self._any_loss_matters or once * repeats > MOST_LOST * self._heterozygous
        return matters and expected >= EVIDENCE and 10 * never < expected

    def _repeats(self) -> float:
        """How often, at least, the samples repeat each of their founders' haplotypes.

        With h haplotypes, the samples' own frequencies predict 1/h fewer heterozygous calls than they have.
        """
        if not self._heterozygous:
            return 1
        excess = 1 - self._expected / self._heterozygous - _CHANCE / math.sqrt(self._heterozygous)
        return max(1, 2 * self._samples * excess)

    def _by_haplotypes(self, repeats: float) -> list[int]:
        """How many sites have the allele in no, one and two of the founders' haplotypes."""
        sites = Counter[int]()
        for counted, count in self._sites.items():
            sites[counted and max(1, round(counted / repeats))] += count
        return [sites[0], sites[1], sites[2]]


class Survey:
    """Sees all lines and samples of a cohort's files as they are read, so that no filter hides their kind."""

    def __init__(self, samples: int, file: str) -> None:
        self._samples, self._from_caller = samples, file.endswith(FROM_CALLERS)
        self._spectrum, self._has_uncalled_blocks = Spectrum(samples, from_caller=self._from_caller), False

    def add(self, slab: Slab) -> Slab:
        if self._samples <= MANY or self._from_caller:  # a slab's rows are markers
            usable = np.delete(slab.calls, list(slab.flaws), axis=0)
            self._spectrum.add(count_by_sample(usable, self._samples))
        if self._from_caller and (rows := [row for row in blocks(slab.markers) if row not in slab.flaws]):
            self._has_uncalled_blocks |= bool(
                count_by_sample(slab.calls[rows], self._samples)[:, MISSING].any()
            )
        return slab

    def findings(self) -> list[str]:
        found = {VARIANT_SITES: self._spectrum.is_cut_off(), UNCALLED_BLOCKS: self._has_uncalled_blocks}
        return [step for step, is_so in found.items() if is_so]


def blocks(markers: Sequence[Marker]) -> list[int]:
    """The places of the lines that may stand for a whole region."""
    return [at for at, marker in enumerate(markers) if marker.counted in _BLOCKS]


def samples_without_zeros(counts: Counts, evidence: int = EVIDENCE) -> NDArray[np.bool_]:
    """Which samples have next to no 0/0 calls. `evidence` is how many other calls show that of them all."""
    zeros, others = counts[:, 0], counts[:, 1] + counts[:, 2]
    stray = _STRAY * counts[:, 1]  # and not of 1/1, which most calls are if the common allele is counted
    if others.sum() >= evidence and zeros.sum() <= stray.sum():
        return np.ones(len(counts), bool)
    return np.asarray((others >= _AMPLE_EVIDENCE) & (zeros <= stray))


def gaps_replace_zeros(by_marker: Counts) -> bool:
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


def is_never_zero_beside_carriers(own: Counts, others: Counts) -> bool:
    """Whether one sample has next to no 0/0 calls where others have a variant, and is no copy of them."""
    own, others = own[carried := copies(others) > 0], others[carried]
    differs = (own[:, 2] * (others[:, 1] > 0)).sum() > _STRAY * own[:, 2].sum()
    return bool(differs and samples_without_zeros(own.sum(axis=0, keepdims=True), _AMPLE_EVIDENCE)[0])


def is_from_caller(source: Source) -> bool:
    return any(name.endswith(FROM_CALLERS) for name in source.files)


def is_cut_off(side: Source, by_marker: Counts) -> bool:
    """What `Survey` finds in files, for a cohort that was stored without its findings."""
    return Spectrum(side.samples, from_caller=is_from_caller(side)).add(by_marker).is_cut_off()


def lacks_sites(side: Source, other: Source, found: Alignment) -> bool:
    """Whether the samples lack the sites at which they are all 0/0. `found` aligns them with the other."""
    own = side.count_codes()
    if samples_without_zeros(own.sum(axis=0, keepdims=True))[0] or is_cut_off(side, own):
        return True
    if side.samples > FEW:
        return False
    if _names_lone_alleles(side) and _names_lone_alleles(other):  # then no site is shared where all are alike
        return False
    own, theirs = own[found.a_columns], predictors(other).count_codes()[found.b_columns]
    # Either cohort may be the one that counts ALT, since PLINK 1 counts the rarer allele.
    views = (own, _counting_other(theirs, found.swapped)), (_counting_other(own, found.swapped), theirs)
    return any(_lacks_shared_sites(*view, side.samples, other.samples) for view in views)


def _names_lone_alleles(source: Source) -> bool:
    """Whether it is PLINK 1's file of a few people, which names no allele that they do not carry."""
    return 10 * sum(marker.counted == "0" for marker in source.labels.markers or ()) > source.markers


def _counting_other(counts: Counts, swapped: Sequence[bool]) -> Counts:
    return np.where(np.array(swapped)[:, None], counts[:, [2, 1, 0, MISSING]], counts)


def _lacks_shared_sites(own: Counts, theirs: Counts, samples: int, others: int) -> bool:
    # Some callers also write the candidates that they have rejected, as 0/0. Those are seldom variants in
    # anybody, so only the sites at which the other cohort has a carrier are compared.
    carried = copies(theirs) > 0
    if Spectrum(samples).add(own[~carried]).is_cut_off():
        return True
    own, theirs = own[carried], theirs[carried]
    without_carrier = int((copies(own) == 0).sum())
    if samples > others or others == 1:
        unexplained = _unexplained(own, theirs)
        return 2 * unexplained >= EVIDENCE and 8 * without_carrier < unexplained
    expected = _all_zeros(theirs, samples)
    return expected >= EVIDENCE and 4 * without_carrier < expected


def lacks_common_sites(samples: int, shared: Counts, absent: Counts) -> bool:
    """Whether several people lack another cohort's common variants about as often as its rare ones.

    The counts are that cohort's. Whole genomes lack hardly any of its commoner half.
    """
    frequencies = [
        copies(each) / np.maximum(2 * each[:, :MISSING].sum(axis=1), 1) for each in (shared, absent)
    ]
    least = max(_COMMON, np.median(np.concatenate(frequencies)))
    listed, lacking = (int((each > least).sum()) for each in frequencies)
    if samples < _SEVERAL or lacking < _AMPLE_EVIDENCE:
        return False
    return lacking / (listed + lacking) > max(0.1, 0.8 * len(absent) / (len(shared) + len(absent)))


def lacks_rare_sites(samples: int, shared: Counts, absent: Counts) -> bool:
    """Whether a file of so many samples lacks just those variants that they are unlikely to carry.

    The counts are another cohort's, at the sites that the file lists and at those that it does not.
    """
    chances = [share_of_zeros(each[copies(each) > 0]) ** samples for each in (shared, absent)]
    rare, common = [(each > 0.5).sum() for each in chances], [(each < 0.1).sum() for each in chances]
    if rare[1] < max(EVIDENCE, rare[0]) or sum(common) < EVIDENCE:
        return False
    return bool(4 * common[1] / sum(common) < rare[1] / sum(rare))


def share_of_zeros(counts: Counts) -> NDArray[np.float64]:
    called = counts[:, :MISSING].sum(axis=1)
    return np.where(called, counts[:, 0] / np.maximum(called, 1), 1.0)


def predictors(source: Source) -> Source:
    """Enough of its samples to show its allele frequencies."""
    if source.samples <= PREDICTORS:
        return source
    return replace(source, labels=SourceLabels()).take_samples(range(PREDICTORS))


def copies(counts: Counts) -> NDArray[np.int64]:
    return counts[:, 1] + 2 * counts[:, 2]


def _unexplained(own: Counts, theirs: Counts) -> int:
    """At how many sites they have a 1/1 call, and these samples one copy in all.

    It is 0 if errors could explain so few. Then their people may be among these, or be children of these.
    """
    single = copies(own) == 1
    count = int((single & (theirs[:, 2] > 0)).sum())
    return count if count > _ERRORS * single.sum() else 0


def _all_zeros(counts: Counts, samples: int) -> float:
    """At how many markers so many of a cohort's samples, drawn without replacement, are all 0/0."""
    zeros, called = counts[:, 0], counts[:, :MISSING].sum(axis=1)
    chances = [np.maximum(zeros - drawn, 0) / np.maximum(called - drawn, 1) for drawn in range(samples)]
    return float(np.prod(chances, axis=0).sum())
