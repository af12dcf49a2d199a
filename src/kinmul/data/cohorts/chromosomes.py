"""Chooses chromosomes for --chr and --not-chr, and tells which markers lie on X, Y and MT."""

import re
from collections.abc import Iterable, Sequence
from itertools import repeat
from numbers import Integral
from operator import itemgetter

import numpy as np
from numpy.typing import NDArray

from kinmul.data import species
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.labels import (
    HUMAN_AUTOSOMES,
    bare_name,
    is_autosome,
    is_haploid,
    normalised,
    pedigree_of,
    recorded_autosomes,
    whole_chromosome,
)
from kinmul.errors import Refused

AUTOSOME, X, Y, MT = range(4)
Kinds = NDArray[np.int64]  # one of those for each marker

_LETTERED = ("X", "Y", "XY", "MT")  # in the order in which PLINK numbers them, after the last autosome
_KINDS = {"X": X, "Y": Y, "MT": MT}
_EXAMPLE = "write it like 1-22,X"


class Choice:
    """The chromosomes that an option lists. Case and a `chr` prefix do not matter, and in people 23 is X."""

    def __init__(self, option: str, listed: object, autosomes: int | None) -> None:
        self._option = option
        given = listed if isinstance(listed, Iterable) and not isinstance(listed, str | bytes) else [listed]
        parts = list(given)
        if any(isinstance(part, bool) or not isinstance(part, str | Integral) for part in parts):
            raise self._refusal(f"takes chromosomes, and not {listed!r:.60}")
        self._autosomes, self._words = autosomes, re.findall(r"[^,\s]+", " ".join(map(str, parts)))
        if not self._words:
            raise self._refusal("lists no chromosome")
        self._names = {name for word in self._words for name in self._expand(word)}
        self._normalised = {normalised(name, autosomes) for name in self._names}
        for number, name in enumerate(("PAR1", "PAR2"), (autosomes or HUMAN_AUTOSOMES) + len(_LETTERED) + 1):
            if str(number) in self._names:  # as plink2 numbers them
                self._normalised.add(name)
        self.took_for_human = False  # whether a number was taken for X, Y or MT

    def __str__(self) -> str:
        return ",".join(self._words)

    def __contains__(self, chromosome: str) -> bool:
        if bare_name(chromosome) in self._names:
            return True
        found = normalised(chromosome, self._autosomes) in self._normalised
        self.took_for_human |= found
        return found

    def refuse_unknown(self, present: Iterable[str], name: str) -> None:
        """A cohort may well lack X or 22. Any other name that it lacks is more likely a slip."""
        for word in sorted(self._names.difference(present, _LETTERED, ("PAR1", "PAR2"))):
            if not word.isdecimal():
                raise self._refusal(f"lists {word!r}, which {name} does not have")

    def _refusal(self, why: str) -> Refused:
        return Refused("bad-input", f"--{self._option} {why}; {_EXAMPLE}")

    def _expand(self, word: str) -> list[str]:
        ends = [bare_name(end) for end in word.split("-")]
        if len(ends) != 2 or not all(re.fullmatch(r"[0-9]{1,4}|X|Y|XY|MT", end) for end in ends):
            return [bare_name(word)]  # a contig's name may have a dash
        last = self._autosomes or HUMAN_AUTOSOMES
        low, high = (int(end) if end.isdecimal() else last + 1 + _LETTERED.index(end) for end in ends)
        if low > high:
            raise self._refusal(f"has the range {word}, which runs backwards")
        lettered = {} if ends[1].isdecimal() else dict(enumerate(_LETTERED, last + 1))
        return [lettered.get(number, str(number)) for number in range(low, high + 1)]


def refuse_unknown(sides: Sequence[Source], reading: Reading) -> None:
    """Refuses a name in --chr or --not-chr that neither of two cohorts has."""
    for option, listed in ("chr", reading.chr), ("not-chr", reading.not_chr):
        if listed is not None:
            present = {bare_name(each) for side in sides for each in side.left_out.chromosomes}
            present.update(*(_census(side).counts for side in sides))
            Choice(option, listed, None).refuse_unknown(present, f"{sides[0].name}, like {sides[1].name},")


def require_human(source: Source) -> None:
    """Refuses a cohort that declares no species, and whose chromosomes are unlike people's."""
    if not recorded_autosomes(source.steps):
        _census(source).require_human(source.name)


def refuse_single_copies(source: Source) -> None:
    """Refuses an array of a haploid species that has 0 and 1, since each 1 would be a heterozygous call."""
    _, ones, twos, _ = source.count_codes().sum(axis=0)
    if ones and not twos:
        raise Refused(
            "bad-input",
            f"{source.name} is of a haploid species and has only 0 and 1, but a haploid call counts as "
            "homozygous; write 2 for each 1",
        )


def _census(source: Source) -> species.Census:
    census = species.Census()
    census.add(map(itemgetter(1, 2), source.labels.markers or ()))
    for chromosome, positions in source.left_out.positions.items():
        census.add(zip(repeat(chromosome), positions))
    return census


def plink_names(source: Source) -> dict[str, str]:
    """What plink2 calls each of the source's chromosomes: 1 for chr1, and in people X for 23."""
    markers, declared = source.labels.markers or [], recorded_autosomes(source.steps)
    written = set(map(itemgetter(1), markers))
    names = {each: normalised(each, declared) for each in written}
    bare = {each: bare_name(each) for each in written}
    if not declared and bare != names and _census(source).sign_of_another_species():
        names = bare
    usual = re.compile(r"[0-9]+|X|Y|XY|MT|PAR1|PAR2")
    return {each: name if usual.fullmatch(name) else each or "0" for each, name in names.items()}


def whole_names(source: Source) -> dict[str, str]:
    """One name for all spellings and parts of each of the source's chromosomes: the first that it has.

    X goes before its pseudo-autosomal parts.
    """
    names, firsts = plink_names(source), dict[str, str]()
    keys = {each: whole_chromosome(bare_name(name)) for each, name in names.items()}
    for each in dict.fromkeys(map(itemgetter(1), source.labels.markers or ())):
        if keys[each] not in firsts or names[each] == "X":
            firsts[keys[each]] = names[each]
    return {each: firsts[key] for each, key in keys.items()}


def emptied(source: Source) -> list[str]:
    """The chromosomes of which the filters have left no marker, although none asked for that."""
    declared, left_out = recorded_autosomes(source.steps), source.left_out
    kept = {whole_chromosome(normalised(each, declared)) for each in plink_names(source)}
    touched = (left_out.positions.keys() - left_out.chromosomes) | left_out.emptied
    return sorted(each for each in touched if whole_chromosome(normalised(each, declared)) not in kept)


def needed_pedigree(source: Source) -> str | None:
    """What the service is told. Sexes matter only on X and Y, so without those they are not sent."""
    pedigree = source.labels.pedigree
    if not pedigree or np.isin(kinds_of(source), (X, Y)).any():
        return pedigree
    numbers = {int(name) for name in plink_names(source).values() if name.isdecimal()}
    if not recorded_autosomes(source.steps) and len(numbers) > 1 and max(numbers) != HUMAN_AUTOSOMES:
        return pedigree  # a later --chr-set may make the last numbers X and Y
    return pedigree_of([pedigree.translate(str.maketrans("MFmf", "UUuu"))])


def kinds_of(source: Source) -> Kinds:
    """Any other chromosome that is no autosome, such as a bird's Z, is taken for haploid like MT.

    So is every chromosome of a haploid species.
    """
    if is_haploid(source.steps):
        return np.full(source.markers, MT)
    if not (markers := source.labels.markers):
        return np.full(source.markers, AUTOSOME)
    declared = recorded_autosomes(source.steps)
    kinds = {
        each: _KINDS.get(
            name, AUTOSOME if (name.isdecimal() and not declared) or is_autosome(name, declared) else MT
        )
        for each, name in plink_names(source).items()
    }
    return np.fromiter(map(kinds.__getitem__, map(itemgetter(1), markers)), np.int64, len(markers))
