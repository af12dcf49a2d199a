"""Finds the cohorts again in a command's arguments, after the shell has expanded unquoted patterns.

`kinship chr1.bed chr2.bed` means one cohort, and `kinship york.bed leeds.bed` two. The files themselves tell
which: a cohort's files are named alike, list the same samples, and begin on different chromosomes. Read as
A and B, such files would have been refused, so no command that works as A and B is given another meaning.
"""

import re
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from kinmul.data.cohorts import files
from kinmul.data.cohorts.reading import Reading
from kinmul.errors import Refused

Group = list[str]

_CHROMOSOME = r"\d+|(?:(?<=chr)|(?<![A-Za-z]))(?:XY?|Y|MT?)(?![A-Za-z])"
_REMEDY = "put each cohort's pattern in quotes, as in 'york_chr*.bed' 'leeds_chr*.bed'"
_AT_ONCE = 8  # files that are looked into


class _Beginning(NamedTuple):
    samples: list[str]
    families: list[str] | None
    chromosome: str | None


def cohorts_in(words: Sequence[str], *, align: bool) -> list[Group]:
    """The words for A, and perhaps those for B. It refuses where they could be divided in another way."""
    words = _without_companions(words)
    if len(words) == 2:
        _refuse_arrays_by_chromosome(*words)
    alike = len({_template(word) for word in words}) == 1
    if len(words) == 1 or (len(words) == 2 and (align or not alike)):
        return [[word] for word in words]
    with ThreadPoolExecutor(_AT_ONCE) as pool:
        beginnings = dict(zip(words, pool.map(_beginning, words), strict=True))
    groups: list[Group] = []
    for word in words:
        if groups and _continues(groups[-1], word, beginnings):
            groups[-1].append(word)
        else:
            groups.append([word])
    if len(words) > 2:
        _refuse_doubt(groups, beginnings)
    return [in_pattern_order(group) for group in groups]


def may_be_one(words: Sequence[str]) -> bool:
    """Whether these could be one cohort's files. Only the first and the last are looked into."""
    words = _without_companions(words)
    if len(words) == 1 or not all(map(files.matching, words)):
        return len(words) == 1
    first, last = _beginning(words[0]), _beginning(words[-1])
    return not (first and last) or first.samples == last.samples


def in_pattern_order(words: Sequence[str]) -> Group:
    """One cohort's files. The shell puts chr10 before chr2, and a quoted pattern does not.

    Arrays stay as they are given, since no labels would show that their markers had been moved.
    """
    words = _without_companions(words)
    if words and words[0].endswith(".npy"):
        _refuse_shell_order(words)
        return words
    return sorted(words, key=files.natural) if len({_template(word) for word in words}) == 1 else words


def _refuse_shell_order(arrays: list[str]) -> None:
    """Nothing shows whether chr10 was put before chr2 on purpose. Most locales sort without punctuation."""
    for ignored in ("", r"[\W_]"):
        names = [re.sub(ignored, "", name) for name in arrays]
        if names == sorted(names) and arrays != (by_number := sorted(arrays, key=files.natural)):
            one, other = next(pair for pair in zip(arrays, by_number, strict=True) if pair[0] != pair[1])
            raise Refused(
                "bad-input",
                f"{one} comes before {other}, as a shell sorts them, and arrays have no labels that would "
                "show markers out of order; put the pattern in quotes to join them by their numbers, or "
                "pass a list in Python to keep this order",
            )


def _without_companions(words: Sequence[str]) -> list[str]:
    """`chr*` also matches each .bed file's .bim and .fam."""
    return [word for word in words if (main := files.main_file(word)) == word or main not in words]


def _template(word: str) -> str:
    return re.sub(_CHROMOSOME, "#", word)


def _beginning(word: str) -> _Beginning | None:
    """None for all that names no single file with labels: a stored cohort, a quoted pattern, an array."""
    if not Path(word).exists() or word.endswith(".npy"):
        return None
    if Path(word).is_dir() and not files.matching(word):
        return None
    panel = files.open_panel(files.find([word])[0], Reading(hard_calls=True, allow_absent_chunks=True))
    with closing(panel.slabs):
        slab = next(panel.slabs, None)
    return _Beginning(panel.samples, panel.families, slab.markers[0].place[0] if slab else None)


def _continues(group: Group, word: str, beginnings: dict[str, _Beginning | None]) -> bool:
    first, own = beginnings[group[0]], beginnings[word]
    if not (first and own and _template(word) == _template(group[0])):
        return False
    chromosomes = {each.chromosome for each in map(beginnings.get, group) if each}
    same_samples = (own.samples, own.families) == (first.samples, first.families)
    return same_samples and own.chromosome not in chromosomes


def _refuse_doubt(groups: list[Group], beginnings: dict[str, _Beginning | None]) -> None:
    firsts = [group[0] for group in groups]
    if len(groups) > 2:
        raise Refused(
            "bad-input",
            f"the {sum(map(len, groups)):,} arguments are not the chromosomes of one cohort or two: "
            f"{firsts[1]} does not go on from {firsts[0]}, nor {firsts[2]} from that; {_REMEDY}",
        )
    a, b = beginnings[firsts[0]], beginnings[firsts[-1]]
    if len(groups) == 2 and a and b and a.samples == b.samples:
        raise Refused(
            "bad-input",
            f"{firsts[0]} and {firsts[1]} have the same samples, so they could be one cohort or two; "
            f"{_REMEDY}",
        )


def _refuse_arrays_by_chromosome(a: str, b: str) -> None:
    """Arrays have no labels to go by, and two of them can have as many markers by chance."""
    stencils = {re.sub(rf"chr(?:{_CHROMOSOME})", "#", word) for word in (a, b)}
    if a != b and a.endswith(".npy") and len(stencils) == 1:
        raise Refused(
            "bad-input",
            f"{a} and {b} are named like two chromosomes of one cohort, not like A and B; {_REMEDY}",
        )
