"""--mind, --geno, --hwe and --maf, which choose samples and markers by their calls, and the counts they need.

Several sources have the same markers here, and keep the same. So their samples are counted together, as
plink2 would count them in the merged cohort.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from fractions import Fraction
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from kinmul.data import hardy
from kinmul.data.cohorts.chromosomes import AUTOSOME, Kinds, X, Y, kinds_of
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.history import NONFOUNDERS, POOLED
from kinmul.data.labels import COLUMN_NUMBERS, FEMALES, FOUNDERS, MALES, ROW_NUMBERS, Marker, Step
from kinmul.data.packing import MISSING
from kinmul.data.tallies import MISSED, SKIPPED
from kinmul.errors import Refused

Counts = NDArray[np.int64]
Flags = NDArray[np.bool_]
_ROUNDING = 1e-9  # by which a P may fall short of a threshold that it equals


def filter_by_calls(sources: Sequence[Source], reading: Reading, kinds: Kinds | None = None) -> list[Source]:
    """Applies the four options in plink2's order. `kinds` by default follow the chromosomes' names."""
    if (
        reading.mind is not None and len({source.markers for source in sources}) > 1
    ):  # they are not paired yet
        return [filter_by_calls([source], reading)[0] for source in sources]
    if kinds is None and (reading.mind is not None or reading.hwe is not None):
        kinds = np.max([kinds_of(source) for source in sources], axis=0)  # one may name no chromosomes
    if reading.mind is not None:
        sources = [_drop_poorly_called(source, reading.mind, np.asarray(kinds == Y)) for source in sources]
    if reading.geno is None and reading.hwe is None and reading.maf is None:
        return list(sources)
    counts, p_values = np.sum([source.count_codes() for source in sources], axis=0), None
    if kinds is not None and reading.hwe is not None:
        p_values = Equilibrium(sources, kinds, reading, counts).p_values
    kept, steps = choose_markers(counts, reading, p_values)
    columns = np.flatnonzero(kept).tolist()
    steps = [*_how_counted(sources, reading), *steps]
    if not (kept.all() or any(source.labels.markers for source in sources)):  # or the columns would shift
        numbers = [Marker(str(column), "", 0, "", "") for column in range(len(kept))]
        sources = [replace(source, labels=replace(source.labels, markers=numbers)) for source in sources]
        steps.append(Step(COLUMN_NUMBERS, None, 0, int(kept.sum()), {}))
    noted = (source.noting(step._replace(samples=source.samples) for step in steps) for source in sources)
    return [_at(source, columns) for source in noted]


def _at(source: Source, columns: list[int]) -> Source:
    kept = source.take(columns)
    before, after = ({marker.chromosome for marker in each.labels.markers or ()} for each in (source, kept))
    return replace(kept, left_out=kept.left_out._replace(emptied=frozenset(before - after)))


def _how_counted(sources: Sequence[Source], reading: Reading) -> Iterator[Step]:
    """The steps that say whose calls the filters of markers count, without their numbers of samples."""
    if sources[1:]:
        yield Step(POOLED, float(sum(source.samples for source in sources)), 0, sources[0].markers, {})
    if reading.nonfounders and reading.hwe is not None:
        yield Step(NONFOUNDERS, None, 0, sources[0].markers, {})


def choose_markers(
    counts: Counts, reading: Reading, p_values: hardy.Floats | None
) -> tuple[Flags, list[Step]]:
    """Which markers pass --geno, --hwe and --maf, and those steps, without their numbers of samples."""
    kept, steps = np.ones(len(counts), bool), []

    def apply(option: str, threshold: float, passed: Flags, reason: str) -> None:
        dropped = int((kept & ~passed).sum())
        kept[~passed] = False
        steps.append(Step(option, float(threshold), 0, int(kept.sum()), {reason: dropped} if dropped else {}))

    if (geno := reading.geno) is not None:
        apply("geno", geno, called_enough(counts, _exactly(geno)), "dropped_often_missing")
    if (hwe := reading.hwe) is not None:
        assert p_values is not None
        apply("hwe", hwe, p_values >= hwe * (1 - _ROUNDING), "dropped_out_of_equilibrium")
    if (maf := reading.maf) is not None:
        apply("maf", maf, common_enough(counts, _exactly(maf)), "dropped_rare")
    return kept, steps


def _exactly(threshold: float) -> Fraction:
    """The decimal that the user wrote, with which Python's integers compare exactly."""
    return Fraction(str(float(threshold)))


def called_enough(counts: Counts, most_missing: Fraction) -> Flags:
    return counts[:, MISSING] <= int(int(counts[0].sum()) * most_missing)


def common_enough(counts: Counts, least: Fraction) -> Flags:
    """A marker without any call has no frequency, and passes as it does in plink2. --geno drops it."""
    counted, other = (counts[:, 1] + 2 * counts[:, homozygous] for homozygous in (2, 0))
    minor, alleles = np.minimum(counted, other).astype(object), (counted + other).astype(object)
    return np.asarray(minor * least.denominator >= alleles * least.numerator, bool)


def _drop_poorly_called(source: Source, most_missing: float, on_y: Flags) -> Source:
    """Only males are expected to have calls on Y."""
    males = among(source, MALES)
    missed = source.tally(np.where([~on_y, on_y][: 1 + int(on_y.any())], 0, SKIPPED))[..., MISSED]
    share = _exactly(most_missing)
    of_males, of_others = (int(markers * share) for markers in (source.markers, int((~on_y).sum())))
    rows = np.flatnonzero(np.where(males, missed.sum(axis=0) <= of_males, missed[0] <= of_others)).tolist()
    counts = {"samples_often_missing": source.samples - len(rows)} if len(rows) < source.samples else {}
    source = source.noting([Step("mind", float(most_missing), len(rows), source.markers, counts)])
    if counts and not source.labels.samples:  # or the rows by which results name them would shift
        source = replace(source, labels=replace(source.labels, samples=list(map(str, range(source.samples)))))
        source = source.noting([Step(ROW_NUMBERS, None, len(rows), source.markers, {})])
    return source.take_samples(rows) if counts else source


def among(source: Source, letters: str) -> Flags:
    """Which samples have one of these letters in the pedigree. Without one, all are U."""
    pedigree = source.labels.pedigree or "U" * source.samples
    return np.isin(np.frombuffer(pedigree.encode(), np.uint8), list(letters.encode()))


def founders_of(source: Source, reading: Reading) -> Flags:
    return among(source, FOUNDERS) | reading.nonfounders


def count_over(source: Source, samples: Flags, markers: Flags) -> Counts:
    """`count_codes` over these samples. The other markers' counts are 0."""
    counts = np.zeros((source.markers, 4), np.int64)
    if samples.any() and markers.any():
        some = source if samples.all() else source.take_samples(np.flatnonzero(samples).tolist())
        counts[markers] = (
            some if markers.all() else some.take(np.flatnonzero(markers).tolist())
        ).count_codes()
    return counts


class Equilibrium:
    """The founders' genotype counts, on which allele frequencies and the Hardy-Weinberg tests rest."""

    def __init__(self, sources: Sequence[Source], kinds: Kinds, reading: Reading, everybody: Counts) -> None:
        """`everybody` has the counts of all samples, so that a cohort of founders is not counted again."""
        founders = [founders_of(source, reading) for source in sources]
        if not any(each.any() for each in founders):
            raise Refused(
                "bad-input",
                f"every sample of {sources[0].name} has a parent listed, and allele frequencies and "
                "Hardy-Weinberg tests count only founders; pass --nonfounders to count everybody",
            )

        def count(letters: str, markers: Flags) -> Counts:
            sides = zip(sources, founders, strict=True)
            parts = [count_over(side, own & among(side, letters), markers) for side, own in sides]
            return np.asarray(np.sum(parts, axis=0))

        self.left_out = sum(int((~each).sum()) for each in founders)
        self.counts = count(FOUNDERS, np.ones(len(kinds), bool)) if self.left_out else everybody
        self.males, self.females = count(MALES, (kinds == X) | (kinds == Y)), count(FEMALES, kinds == X)
        self.on_autosomes = kinds == AUTOSOME
        self.on_x = (kinds == X) & (self.males + self.females).any(axis=1)  # if any sex is known

    @cached_property
    def p_values(self) -> hardy.Floats:
        """A marker that cannot be tested has 1."""
        found = np.ones(len(self.counts))
        found[self.on_autosomes] = hardy.autosomal(self.counts[self.on_autosomes])
        found[self.on_x] = hardy.on_x(self.females[self.on_x], self.males[self.on_x])
        return found
