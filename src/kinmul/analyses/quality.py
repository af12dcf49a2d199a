"""Quality control: the reports of `plink2 --missing --freq --hardy --het`, from counts of a cohort's calls.

As in plink2, each is made at its own place among the filters, so that it shows what the next one will drop:

    the filters by labels, --mind, (.smiss, .vmiss, .afreq), --geno, (.hardy), --hwe, --maf, (.het)
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from operator import itemgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.outliers import heterozygous_outliers
from kinmul.data.cohorts.chromosomes import AUTOSOME, MT, Kinds, X, Y, kinds_of, plink_names, require_human
from kinmul.data.cohorts.frequencies import (
    Counts,
    Equilibrium,
    Flags,
    among,
    choose_markers,
    count_over,
    filter_by_calls,
)
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.hardy import Floats
from kinmul.data.labels import MALES, UNKNOWN_ALLELE, Marker, Step, counts_first, is_haploid
from kinmul.data.packing import MISSING
from kinmul.data.report_lines import Report
from kinmul.data.tallies import HETS, MISSED, SKIPPED, WEIGHED, WEIGHT_BITS

_UNIT = 2.0 ** -(WEIGHT_BITS + 1)  # of a weight, which is an expected heterozygosity of at most 1/2


@dataclass(frozen=True)
class Findings:
    reports: dict[str, Report]  # by their files' endings
    steps: tuple[Step, ...]
    notes: list[str]  # on what plink2 would do otherwise, or the cohort does not allow


def examine(source: Source, reading: Reading, *, all_chromosomes: bool) -> Findings:
    """`source` has been filtered by its labels, and not yet by its calls."""
    if not all_chromosomes:
        require_human(source)
    haploid = is_haploid(source.steps)
    kinds = np.full(source.markers, AUTOSOME) if all_chromosomes and not haploid else kinds_of(source)
    (source,) = filter_by_calls([source], reading.by_calls("mind"), kinds)
    counts, males = source.count_codes(), among(source, MALES)
    founders = Equilibrium([source], kinds, reading, counts)
    kept, steps = choose_markers(counts, reading, founders.p_values)
    tested = choose_markers(counts, reading.by_calls("geno"), None)[0]
    expected_of = np.where((kinds == Y)[:, None], count_over(source, males, kinds == Y), counts)
    markers = _marker_columns(source)
    frequency, alleles = _frequencies(founders, kinds)
    reports = {
        **_of_samples(source, kinds, males, kept, frequency),
        "vmiss": {name: markers[name] for name in ("CHROM", "ID")}
        | _missing(expected_of[:, MISSING], expected_of.sum(axis=1)),
        "afreq": markers | {"ALT_FREQS": frequency, "OBS_CT": alleles},
        "hardy": _hardy(markers, founders, tested & founders.on_autosomes),
    }
    if haploid:
        del reports["het"], reports["hardy"]
    else:
        rows, columns = heterozygous_outliers(source, counts, kept & (kinds == AUTOSOME))
        ids = {name: [each[row] for row in rows] for name, each in _ids(source).items()}
        reports["het.outliers"] = {**ids, **columns}
    if (tested & founders.on_x).any():
        reports["hardy.x"] = _hardy_on_x(markers, founders, tested & founders.on_x)
    done = source.steps + tuple(step._replace(samples=source.samples) for step in steps)
    return Findings(reports, done, _notes(source, reading, kinds, founders))


def _of_samples(
    source: Source, kinds: Kinds, males: Flags, kept: Flags, frequency: Floats
) -> dict[str, Report]:
    """F counts the autosomal markers at which founders have both alleles, and Y counts only in males."""
    # plink2 takes a marker at which no founder has a call for one of frequency 1/2.
    heterozygosity = np.nan_to_num(2 * frequency * (1 - frequency), nan=0.5)
    varying = kept & (kinds == AUTOSOME) & (heterozygosity > 0)
    groups = np.array([varying, ~varying & (kinds != Y), kinds == Y])
    weights = np.where(groups, 0, SKIPPED)
    weights[0, varying] = np.rint(heterozygosity[varying] / _UNIT)
    used = groups.any(axis=1)
    tallies = dict(zip(np.flatnonzero(used).tolist(), source.tally(weights[used]), strict=True))
    of_varying, of_others, on_y = (tallies.get(n, np.zeros((source.samples, 3), np.int64)) for n in range(3))

    missed = of_varying[:, MISSED] + of_others[:, MISSED] + males * on_y[:, MISSED]
    called = varying.sum() - of_varying[:, MISSED]
    expected_hets = np.where(called, heterozygosity[varying].sum() - of_varying[:, WEIGHED] * _UNIT, 0)
    ids: Report = {**_ids(source)}
    return {
        "smiss": ids | _missing(missed, source.markers - ~males * (kinds == Y).sum()),
        "het": ids
        | {
            "O(HOM)": called - of_varying[:, HETS],
            "E(HOM)": called - expected_hets,
            "OBS_CT": called,
            "F": _share(expected_hets - of_varying[:, HETS], expected_hets),
        },
    }


def _ids(source: Source) -> dict[str, Sequence[str]]:
    """The columns that name the samples in a report."""
    ids = {"FID": source.labels.families} if source.labels.families else {}
    ids["IID"] = source.labels.samples or list(map(str, range(source.samples)))
    if source.labels.sids and len(set(ids["IID"])) < source.samples:
        ids["SID"] = source.labels.sids
    return ids


def _missing(missed: Counts, expected: Counts) -> Report:
    return {"MISSING_CT": missed, "OBS_CT": expected, "F_MISS": _share(missed, expected)}


def _frequencies(founders: Equilibrium, kinds: Kinds) -> tuple[Floats, Counts]:
    """The counted allele's frequency, and the number of alleles seen. A haploid call is one allele.

    If it is heterozygous, it counts half for each.
    """
    counts = np.where((kinds == Y)[:, None], founders.males, founders.counts)
    haploid = np.where((kinds == X)[:, None], founders.males, counts * np.isin(kinds, (Y, MT))[:, None])
    each = 2 * counts - haploid  # the alleles in the calls of each code
    alleles = each[:, :MISSING].sum(axis=1)
    return _share(each[:, 1] / 2 + each[:, 2], alleles), alleles


def _hardy(markers: Report, founders: Equilibrium, chosen: Flags) -> Report:
    calls = founders.counts[chosen]
    observed, expected, _ = _heterozygosity(calls)
    return _tested(markers, chosen) | {
        **dict(zip(("HOM_A1_CT", "HET_A1_CT", "TWO_AX_CT"), calls.T, strict=False)),
        "O(HET_A1)": observed,
        "E(HET_A1)": expected,
        "P": founders.p_values[chosen],
    }


def _hardy_on_x(markers: Report, founders: Equilibrium, chosen: Flags) -> Report:
    females, males = founders.females[chosen], founders.males[chosen]
    observed, expected, frequency = _heterozygosity(females)
    return _tested(markers, chosen) | {
        **dict(zip(("FEMALE_HOM_A1_CT", "FEMALE_HET_A1_CT", "FEMALE_TWO_AX_CT"), females.T, strict=False)),
        "MALE_A1_CT": males[:, 0],
        "MALE_AX_CT": males[:, 2],
        "O(FEMALE_HET_A1)": observed,
        "E(FEMALE_HET_A1)": expected,
        "FEMALE_A1_FREQ": frequency,
        "MALE_A1_FREQ": _share(males[:, 0], males[:, 0] + males[:, 2]),
        "P": founders.p_values[chosen],
    }


def _heterozygosity(calls: Counts) -> tuple[Floats, Floats, Floats]:
    """The observed and the expected share of heterozygous calls, and the frequency of the other allele."""
    called = calls[:, :MISSING].sum(axis=1)
    frequency = _share(2 * calls[:, 0] + calls[:, 1], 2 * called)
    return _share(calls[:, 1], called), np.nan_to_num(2 * frequency * (1 - frequency)), frequency


def _tested(markers: Report, chosen: Flags) -> Report:
    """A1 is REF here."""
    columns = (each if chosen.all() else np.array(each, object)[chosen].tolist() for each in markers.values())
    return dict(zip(("CHROM", "ID", "A1", "AX"), columns, strict=True))


def _marker_columns(source: Source) -> Report:
    """Markers without names go by their columns from 0. What else is not known is written as in a .pvar."""
    markers = source.labels.markers or [
        Marker(str(column), "", 0, "", "") for column in range(source.markers)
    ]
    chromosomes, columns = plink_names(replace(source, labels=replace(source.labels, markers=markers))), {}
    columns["CHROM"] = list(map(chromosomes.__getitem__, map(itemgetter(1), markers)))
    columns["ID"] = list(map(itemgetter(0), markers))
    pairs = [each.alleles for each in markers] if counts_first(markers, source.steps) else None
    for heading, field in (("REF", 4), ("ALT", 3)):
        if pairs or markers[0].counted:
            alleles = list(map(itemgetter(field - 3), pairs) if pairs else map(itemgetter(field), markers))
            columns[heading] = list(map({"0": UNKNOWN_ALLELE}.get, alleles, alleles))
        else:
            columns[heading] = [UNKNOWN_ALLELE] * len(markers)
    return dict(columns)


def _share(part: NDArray[Any], whole: NDArray[Any]) -> Floats:
    return np.asarray(np.divide(part, whole, out=np.full(len(part), np.nan), where=whole != 0))


def _notes(source: Source, reading: Reading, kinds: Kinds, founders: Equilibrium) -> list[str]:
    if is_haploid(source.steps):
        return [
            f"{source.name} is declared haploid. So, as in plink2, it has no report of heterozygosity or of "
            "Hardy-Weinberg equilibrium, and --hwe drops nothing."
        ]
    notes, on_y, on_x = [], (kinds == Y).any(), (kinds == X).any()
    sexed = among(source, "MmFf").any()
    if (on_x or on_y) and not sexed:
        notes.append(
            f"{source.name} gives no sexes. So, as in plink2, everybody has two copies of X and none of Y, "
            "and X is not tested for equilibrium."
        )
    if reading.maf is not None and (founders.left_out or (kinds == MT).any() or on_y or (on_x and sexed)):
        notes.append("--maf counts two alleles for every sample. plink2 counts founders, and one if haploid.")
    if reading.geno is not None and on_y:
        notes.append("--geno counts every sample on Y, where plink2 counts only males.")
    return notes
