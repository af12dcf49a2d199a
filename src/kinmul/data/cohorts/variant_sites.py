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
from kinmul.data.labels import UNKNOWN_ALLELE, Marker, SourceLabels, places, recorded_autosomes
from kinmul.data.packing import MISSING, count_by_sample, pack
from kinmul.data.panel import Slab
from kinmul.data.tallies import HETS, SKIPPED

SMALL_STUDY = 100  # samples. A larger VCF of variant sites passes unless what it lacks would move a kinship
MANY = 500  # samples. More are counted only in a VCF, or if so many of them show that it can matter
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
_KIN = 0.2  # of the variants that one sample alone has. Whoever carries more of them may descend from her
_SCARCE = 8  # times fewer sites than a rough prediction are next to none
_OF_A_FAMILY = 0.35  # of a file's rare variants. One of a trio has half, and a typed foreigner fewer
_RARE = 0.1  # carriers that a rare variant is expected to have among some samples
_DRIFTED = 0.25  # times the share of another ancestry's 0/1 calls at its own variants may be that of its 1/1
_FIXED = 0.8  # of a panel's calls are 1/1 at a variant that is nearly fixed
_STRAY = 0.05  # 0/0 calls for each 0/1 call. Splitting multi-allelic sites makes a few
_BLOCKS = frozenset({"<NON_REF>", "<*>", UNKNOWN_ALLELE})  # the ALT of a gVCF's line for a whole region

Counts = NDArray[np.int64]  # (anything, 4): of calls with 0, 1 and 2 copies, and of missing calls
Flags = NDArray[np.bool_]


class Spectrum:
    """How many sites have each number of copies of the counted allele among a cohort's samples."""

    def __init__(self, samples: int, *, from_caller: bool = False, is_missed: bool = False) -> None:
        """`is_missed` says that another cohort has many variants at the sites that these samples lack."""
        self._samples, self._sites = samples, Counter[int]()
        self._any_loss_matters = is_missed or samples <= (SMALL_STUDY if from_caller else FEW)
        self._heterozygous, self._expected = 0, 0.0  # calls, and those that the frequencies predict

    def add(self, by_marker: Counts) -> "Spectrum":
        by_marker = by_marker[by_marker[:, :MISSING].any(axis=1)]
        self._sites.update(copies(by_marker).tolist())
        self._heterozygous += int(by_marker[:, 1].sum())
        self._expected += float(_predicted_heterozygous(by_marker).sum())
        return self

    def is_cut_off(self, margin: float = 10) -> bool:
        """Whether the sites without a carrier are `margin` times too few, and enough to matter."""
        if self._lacks_sites(1, margin):
            return True
        # A backcross has no variant in two of its founders' haplotypes, and a family of people has many.
        _, once, twice = self._by_haplotypes(repeats := self.repeats())
        return twice > _STRAY * once and self._lacks_sites(repeats, margin)

    def _lacks_sites(self, repeats: float, margin: float) -> bool:
        """Sites with one copy imply sites with none: about once² / (2 twice), by Chao's estimator.

        By Good and Turing's, an outsider has as large a share of her variants there as these have alone.
        """
        never, once, twice = self._by_haplotypes(repeats)
        expected = min(once, once**2 / (2 * twice + 2))  # the cap is for crosses, which have few homozygotes
        differences = self._expected if _is_inbred(self._heterozygous, self._expected) else self._heterozygous
        matters = self._any_loss_matters or once * repeats > MOST_LOST * differences
        return matters and expected >= EVIDENCE and margin * never < expected

    def repeats(self) -> float:
        """How often, at least, the samples repeat each of their founders' haplotypes.

        With h haplotypes, the samples' own frequencies predict 1/h fewer heterozygous calls than they have.
        An inbred line has one haplotype twice.
        """
        if _is_inbred(self._heterozygous, self._expected):
            return 2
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
        self._filler = pack(np.zeros((1, samples % 4 or 4), np.uint8))[0, 0]  # a .bed's own looks like 1/1
        self._spectrum, self._has_uncalled_blocks = Spectrum(samples, from_caller=self._from_caller), False

    def add(self, slab: Slab) -> Slab:
        if self._samples <= MANY or self._from_caller:  # a slab's rows are markers
            usable = np.delete(slab.calls, list(slab.flaws), axis=0)
            usable[:, -1] |= self._filler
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


def samples_without_zeros(counts: Counts, evidence: int = EVIDENCE) -> Flags:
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


def has_few_founders(side: Source) -> bool:
    """Whether an outsider has enough variants that none of these samples has for their loss to matter."""
    if side.samples > MANY and not has_few_founders(_some(side, range(max(MANY, side.samples // 4)))):
        return False  # more samples only add founders
    counts = side.count_codes()
    return _spectrum(side, counts[copies(counts) > 0]).is_cut_off()


def has_only_variant_sites(side: Source) -> bool:
    """Whether it has variants in a single copy, and next to no site without one, however large it is."""
    counts = predictors(side).count_codes()
    if side.samples > PREDICTORS:
        if np.count_nonzero(_carriers(counts) <= 1) < EVIDENCE:
            return False
        counts = side.count_codes()
    return Spectrum(side.samples, is_missed=True).add(counts).is_cut_off()


def _spectrum(side: Source, by_marker: Counts) -> Spectrum:
    return Spectrum(side.samples, from_caller=is_from_caller(side)).add(by_marker)


def lacks_sites(side: Source, other: Source, found: Alignment) -> bool:
    """Whether the samples lack the sites at which they are all 0/0. `found` aligns them with the other."""
    if side.samples > MANY and not has_few_founders(side):
        return False
    own = side.count_codes()
    if samples_without_zeros(own.sum(axis=0, keepdims=True))[0] or _spectrum(side, own).is_cut_off():
        return True
    if side.samples > FEW:
        return _lacks_outsiders_variants(side, other, found, own)
    if any(found.swapped) and _lacks_uniform_sites(side, other, own):
        return True
    if _names_lone_alleles(side) and _names_lone_alleles(other):  # then no site is shared where all are alike
        return False
    own, theirs = own[found.a_columns], predictors(other).count_codes()[found.b_columns]
    # Either cohort may be the one that counts ALT, since PLINK 1 counts the rarer allele.
    views = (own, counting_other(theirs, found.swapped)), (counting_other(own, found.swapped), theirs)
    return any(_lacks_shared_sites(*view, side.samples, other.samples) for view in views)


def _lacks_outsiders_variants(side: Source, other: Source, found: Alignment, own: Counts) -> bool:
    """Whether it lists next to none of the variants that only the other cohort's people have.

    An outsider has about as many variants that no founder of these samples has as variants that one has.
    Whoever is among them, or descends from them, has none of the first kind, even if they were typed.
    """
    repeats, own = _spectrum(side, own).repeats(), own[found.a_columns]
    unseen, single = (copies(own) == 0) & (own[:, 0] > 0), _in_one_haplotype(own, repeats)
    theirs = counting_other(predictors(other).count_codes()[found.b_columns], found.swapped)
    if _SCARCE * copies(theirs[unseen]).sum() >= copies(theirs[single]).sum():
        return False
    any_loss_matters = is_from_caller(side) and side.samples <= SMALL_STUDY
    if not (any_loss_matters or theirs[single, 1].sum() > MOST_LOST * theirs[:, 1].sum()):
        return False
    if other.stands_in:  # then outsiders show in frequencies twice as high as one founder's copy gives
        return _beyond_errors(copies(theirs) / other.samples > 2 * repeats / side.samples, single) >= EVIDENCE
    other = predictors(other)
    worst_off = _heterozygous_at(other, np.delete(np.arange(other.markers), found.b_columns)).argmax()
    hers = counting_other(_some(other, [int(worst_off)]).count_codes()[found.b_columns], found.swapped)
    of_strangers = _apart_from_kin(side.take(found.a_columns), single, single & (copies(hers) > 0))
    expected = max(of_strangers, 2 * _beyond_errors(hers[:, 2] > 0, single))
    return bool(expected >= EVIDENCE and _SCARCE * np.count_nonzero(copies(hers[unseen])) < expected)


def _apart_from_kin(side: Source, rare: Flags, hers: Flags) -> int:
    """How many of one person's share of the cohort's rare variants none of her relatives in it has."""
    each, shared = (_heterozygous_at(side, np.flatnonzero(sites)) for sites in (rare, hers))
    kin = np.flatnonzero(shared > _KIN * each).tolist()
    return _beyond_errors(copies(_some(side, kin).count_codes()) == 0, hers) if kin else int(hers.sum())


def _heterozygous_at(side: Source, columns: NDArray[np.int64]) -> NDArray[np.int64]:
    """For each sample, how many of its calls in these columns are 0/1."""
    weights = np.full((1, side.markers), SKIPPED)
    weights[0, columns] = 0
    return side.tally(weights)[0, :, HETS]


def _lacks_uniform_sites(side: Source, other: Source, own: Counts) -> bool:
    """For a few people's file that counts the rarer allele, as PLINK 1's does, so that 1/1 looks like 0/0.

    The lack shows best at the sites that the other cohort does not list, which are seldom 1/1.
    """
    if (own[:, 2] > own[:, 0]).any():
        return False
    autosomes = recorded_autosomes(side.steps + other.steps)
    ours, theirs = places(side.labels.markers or (), other.labels.markers or (), autosomes=autosomes)
    listed = set(theirs)
    parts = own, own[[place not in listed for place in ours]]
    if side.samples > 1:
        return any(_spectrum(side, each).is_cut_off(margin=3) for each in parts)
    # At any allele frequency, a person is homozygous at least as often as not.
    totals = (each.sum(axis=0) for each in parts)
    return any(ones - 1.2 * zeros > _CHANCE * math.sqrt(ones + zeros) for zeros, ones, _, _ in totals)


def _names_lone_alleles(source: Source) -> bool:
    """Whether it is PLINK 1's file of a few people, which names no allele that they do not carry."""
    return 10 * sum(marker.counted == "0" for marker in source.labels.markers or ()) > source.markers


def counting_other(counts: Counts, swapped: Sequence[bool]) -> Counts:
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
        # Without such 1/1 calls, their people may be among these, or be children of these.
        unexplained = _beyond_errors(theirs[:, 2] > 0, _in_one_haplotype(own))
        return 2 * unexplained >= EVIDENCE and _SCARCE * without_carrier < unexplained
    expected = _all_zeros(theirs, samples)
    return expected >= EVIDENCE and 4 * without_carrier < expected


def causes_of_absence(
    side: Source, own: Counts, other: Source, found: Alignment, absent: list[int]
) -> tuple[float, float]:
    """The shares of the other cohort's variants that a filter took from the file, and that it never had.

    People are 1/1 less often for the variants that none of its founders has than for those that one has.
    So any further 1/1 calls in the `absent` columns are a filter's doing, unless yet more 0/1 calls come with
    them, as another ancestry's own variants do.
    """
    if side.samples == 1:
        return 0, 1
    theirs = _as_outbred(predictors(other).count_codes())
    lacking, shared = theirs[absent], theirs[found.b_columns]
    spectrum = Spectrum(side.samples, is_missed=True).add(own)
    repeats, own = spectrum.repeats(), own[found.a_columns]
    single = shared[_in_one_haplotype(own, repeats) | (_carriers(own) == 1)]  # an inbred line's is 1/1
    of_fixed = _lost_of_nearly_fixed(lacking, shared, single) if side.samples <= FEW <= other.samples else 0
    if of_fixed or side.samples < _SEVERAL:
        return of_fixed, 1
    totals = np.maximum(lacking.sum(axis=0) + shared.sum(axis=0), 1)
    _, ones, twos, _ = lacking.sum(axis=0) / totals
    carriers = single[:, 1:3].sum()
    never_seen, usual = carriers / totals[1], single[:, 2].sum() / totals[2]
    usual *= 1 + 2 * single[:, 2].sum() / max(1, carriers)  # inbreeding makes rare variants 1/1 too
    # Unless a filter by frequency took those, and the single copies with them.
    foreign = max(0, ones - twos - never_seen) if spectrum.is_cut_off() else 0
    removed = twos - usual - _DRIFTED * foreign
    chance = _CHANCE * math.hypot(*(np.linalg.norm(each[:, 2]) for each in (lacking, single))) / totals[2]
    if foreign > max(MOST_LOST, never_seen, twos / 4):
        never_seen += foreign
    return float(removed) if removed > chance else 0, float(never_seen)


def _lost_of_nearly_fixed(*counts: NDArray[np.float64]) -> float:
    """The share that a filter took of a panel's commonest variants, which even a couple hardly ever lacks.

    The panel's counts are at the sites that the file lacks, lists, and has in one founder's haplotype.
    Another ancestry lacks some of them, but then has about as many of the last kind.
    """
    lacking, listed, single = (
        np.count_nonzero(each[:, 2] > _FIXED * each[:, :MISSING].sum(axis=1)) for each in counts
    )
    excess = lacking - 2 * single
    least = max(_ERRORS * (lacking + listed), _CHANCE * math.sqrt(lacking + 4 * single))
    return float(excess / (lacking + listed)) if excess > least else 0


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


def lacks_sites_at_random(theirs: Counts, absent: Sequence[int]) -> bool:
    """Whether the other cohort is hardly more often 0/0 at the absent sites, nor less often 1/1."""
    lost = theirs[absent].sum(axis=0).astype(float)
    kept, (ones, twos) = theirs.sum(axis=0) - lost, shares_of_variants(theirs, absent)
    return bool(kept[0] > kept[1] / 4 and lost[0] * kept[1] < 1.5 * kept[0] * lost[1] and 2 * twos > ones)


def has_too_many_rare_variants(own: Counts, theirs: Counts) -> bool:
    """Whether a few people have a good part of the shared variants that are rare in the other cohort.

    Somebody who was cut out of her family's file does, since each of its sites is somebody's variant.
    """
    rare = (share_of_zeros(theirs) ** own[0].sum() > 0.9) & (copies(theirs) > 0)
    carried = np.count_nonzero(copies(own[rare]))
    return bool(carried >= EVIDENCE and carried > _OF_A_FAMILY * rare.sum())


def loses_rare_variants(theirs: Counts, absent: Sequence[int]) -> bool:
    """Whether a file lacks another cohort's rarer variants above all, and enough of them to matter."""
    ones, twos = shares_of_variants(theirs, absent)
    by_chance = ones * _as_outbred(theirs)[:, 2].sum()  # so many 1/1 calls would be lost with the 0/1 calls
    return bool(
        by_chance >= EVIDENCE
        and ones - twos > max(MOST_LOST, ones / 3, _CHANCE * ones / math.sqrt(by_chance))
    )


def is_better_filled(own: Counts, theirs: Counts, absent: Counts) -> bool:
    """Whether some samples resemble another cohort's more with 0/0 at the `absent` sites than without those.

    `own` and `theirs` count the two cohorts at the sites that both have, and `absent` the other at the rest.
    If the samples' calls did not choose their sites, a rare variant's carrier is one of them by chance. If
    they did, the samples have as many more as the other cohort's variants at the absent sites predict.
    """
    ours, others = (each[:, :MISSING].sum() for each in (own, theirs))
    share = ours / max(1, ours + others)  # of the calls, and so of the carriers
    carried, both, lost = _carriers(own), _carriers(own) + _carriers(theirs), _carriers(absent)
    fewest = 1 if carried[carried == both].any() else 2  # the other may have no marker that does not vary
    most = max(fewest, _RARE / max(share, 1e-9))
    rare = (both >= fewest) & (both <= most)
    expected, more = share * both[rare].sum(), share * lost[(lost >= fewest) & (lost <= most)].sum()
    chance = max(EVIDENCE, _CHANCE * math.sqrt((1 - share) * expected))
    return bool(carried[rare].sum() - expected > max(more / 2, chance))


def lacks_rare_sites(samples: int, shared: Counts, absent: Counts) -> bool:
    """Whether a file of so many samples lacks just those variants that they are unlikely to carry.

    The counts are another cohort's, at the sites that the file lists and at those that it does not.
    """
    chances = [share_of_zeros(each[copies(each) > 0]) ** samples for each in (shared, absent)]
    rare, common = [(each > 0.5).sum() for each in chances], [(each < 0.1).sum() for each in chances]
    if rare[1] < max(EVIDENCE, rare[0]) or sum(common) < EVIDENCE:
        return False
    return bool(4 * common[1] / sum(common) < rare[1] / sum(rare))


def shares_of_variants(counts: Counts, columns: Sequence[int]) -> tuple[float, float]:
    """The shares of a cohort's 0/1 and of its 1/1 calls in these columns, which chance makes equal."""
    calls = _as_outbred(counts)
    _, ones, twos, _ = calls[columns].sum(axis=0) / np.maximum(calls.sum(axis=0), 1)
    return float(ones), float(twos)


def _as_outbred(counts: Counts) -> NDArray[np.float64]:
    """A cohort's counts by marker. For inbred lines, those to be expected of as many of their hybrids."""
    if not _is_inbred(counts[:, 1].sum(), _predicted_heterozygous(counts).sum()):
        return counts.astype(float)
    lines, carriers = counts[:, :MISSING].sum(axis=1), _carriers(counts)
    partners = np.maximum(lines - 1, 1)
    ones, twos = 2 * carriers * (lines - carriers) / partners, carriers * (carriers - 1) / partners
    return np.column_stack([lines - ones - twos, ones, twos, counts[:, MISSING]])


def _predicted_heterozygous(counts: Counts) -> NDArray[np.float64]:
    alleles = np.maximum(2 * counts[:, :MISSING].sum(axis=1), 1)
    return np.asarray(copies(counts) * (1 - copies(counts) / alleles))


def _is_inbred(heterozygous: float, predicted: float) -> bool:
    return 2 * heterozygous < predicted


def share_of_zeros(counts: Counts) -> NDArray[np.float64]:
    called = counts[:, :MISSING].sum(axis=1)
    return np.where(called, counts[:, 0] / np.maximum(called, 1), 1.0)


def predictors(source: Source) -> Source:
    """Enough of its samples to show its allele frequencies."""
    return source if source.samples <= PREDICTORS else _some(source, range(PREDICTORS))


def _some(source: Source, rows: Sequence[int]) -> Source:
    return replace(source, labels=SourceLabels()).take_samples(rows)


def copies(counts: Counts) -> NDArray[np.int64]:
    return counts[:, 1] + 2 * counts[:, 2]


def _carriers(counts: Counts) -> NDArray[np.int64]:
    return counts[:, 1] + counts[:, 2]


def _in_one_haplotype(counts: Counts, repeats: float = 1) -> Flags:
    """The variants of which the samples' founders have one copy in all."""
    return np.asarray((counts[:, 2] == 0) & (counts[:, 1] > 0) & (counts[:, 1] < 1.5 * repeats))


def _beyond_errors(odd: Flags, among: Flags) -> int:
    """How many of some sites are odd, or 0 if errors of typing could explain so few."""
    count = int((odd & among).sum())
    return count if count > _ERRORS * among.sum() else 0


def _all_zeros(counts: Counts, samples: int) -> float:
    """At how many markers so many of a cohort's samples, drawn without replacement, are all 0/0."""
    zeros, called = counts[:, 0], counts[:, :MISSING].sum(axis=1)
    chances = [np.maximum(zeros - drawn, 0) / np.maximum(called - drawn, 1) for drawn in range(samples)]
    return float(np.prod(chances, axis=0).sum())
