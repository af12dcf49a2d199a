"""Applies --absent, which says for each cohort what it means that its files do not list a site.

A variant caller writes no line for a site at which everybody is 0/0. An array has no line for a site that it
did not type. The two files can look the same, and taking either for the other gives wrong kinships. So the
user declares it with one word, which is recorded as a step of the cohort and always obeyed.

Whether the word is needed follows from the two lists of markers alone. Statistics may refuse a cohort here,
but they never change a call or choose a marker. See journal/absent-sites-are-declared.md.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import product
from pathlib import Path
from typing import TypeVar

from kinmul.data.cohorts import gvcf_blocks, merged_files
from kinmul.data.cohorts.absent_steps import FILLED_CALLS, MEAN_ZEROS, declared_word, was_filled_by_guess
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import WORD_FOR_EACH, Source
from kinmul.data.cohorts.view import View
from kinmul.data.labels import ABSENT, Marker
from kinmul.data.packing import MISSING, missing_as_zero
from kinmul.errors import Refused

_KINDS = {"missing": "was typed, imputed or filtered", "ref": "has only the variant sites of whole genomes"}
_MEANINGS = """\
A file cannot show why it lacks a marker, and a wrong guess would give wrong kinships. So each cohort needs \
one of these words:
  missing  Nothing is known at a marker that it does not list. This is right for an array, for imputed \
genotypes, and for any file from which markers were filtered out.
  ref      All its samples have two reference alleles (0/0) there. This is right for unfiltered calls of \
whole genomes, because variant callers list only the sites at which somebody differs from the reference. \
For an exome, or if sites were filtered out, also --extract the markers that were sequenced and passed.
  merged   The same as ref, and every ./. is 0/0 too. This is right for what `bcftools merge` makes of such \
files."""

SourceT = TypeVar("SourceT", bound=Source)


def words_for(reading: Reading, are_files: Sequence[bool]) -> list[str | None]:
    """Returns the word that --absent gives to each of a command's cohorts, of which some may be stored.

    A lone `missing` is never for a stored cohort, and no lone word is for one beside another. `pair` gives it
    a lone `missing` later, if it has no word of its own.
    """
    words = reading.absent_words
    if not words:
        return [None] * len(are_files)
    if len(are_files) == 1 and len(set(words)) > 1:
        raise Refused(
            "bad-input",
            f"--absent {reading.absent} has words for two cohorts, and there is only one; give one word",
        )
    if len(words) >= len(are_files) and words != ["missing"]:
        return list(words[: len(are_files)])
    [word] = words
    if word in MEAN_ZEROS and sum(are_files) != 1:
        raise Refused(
            "bad-input",
            f"--absent {word} does not say which of the two cohorts it is for; give a word for each, in "
            f"their order: --absent {word},missing or --absent missing,{word} or --absent {word},{word} (in "
            f'Python, absent="missing,{word}" and so on). `missing` is for an array, and for imputed or '
            "filtered genotypes",
        )
    return [word if is_file else None for is_file in are_files]


def declare(source: SourceT, word: str | None) -> SourceT:
    """Records the cohort's word. `merged` also turns its missing calls into 0/0."""
    if word is None or word == declared_word(source.steps):
        return source
    if word in MEAN_ZEROS and not source.labels.names_counted_alleles:
        raise Refused(
            "bad-input",
            f"--absent {word} needs to know the reference allele, and {source.name} does not name it; fill "
            "in its 0/0 calls and sites yourself, or give its VCF",
        )
    gaps = int(source.count_codes()[:, MISSING].sum()) if word == "merged" else 0
    if not gaps:
        return source.after(ABSENT, word, {})
    if isinstance(source, View):
        raise Refused(
            "bad-input",
            f"{source.name} was stored with {gaps:,} missing calls, which cannot be made 0/0 now; upload its "
            "files again with --absent merged",
        )
    gvcf_blocks.refuse_uncalled(source)
    filled = replace(source, read=lambda lo, hi: missing_as_zero(source.read(lo, hi), source.markers))
    return filled.after(ABSENT, word, {FILLED_CALLS: gaps})


def settle_calls(source: Source, reading: Reading, paths: Sequence[Path]) -> Source:
    """Declares a cohort that has just been read. Refuses it if its ./. calls seem to stand for 0/0."""
    source = declare(source, word := reading.absent)
    # Without these options, any missing call will be refused, and that refusal asks the same question.
    gaps_would_pass = reading.missing != "refuse" or reading.drops_missing_calls
    if not gaps_would_pass or word in ("missing", "merged"):
        return source
    says_merged = any(map(merged_files.says_so, paths))
    if not (says_merged or _gaps_are_in_doubt(source, word)):
        return source
    counts = merged_files.SampleCounts(source)

    def refuse_if_merged() -> None:
        if counts.of_all()[:, MISSING].any() if says_merged else merged_files.seems_merged(source, counts):
            sign = "was merged, as its header says, so it may have" if says_merged else "seems to have"
            raise Refused(
                "bad-input",
                f"{source.name} {sign} ./. in place of 0/0, as `bcftools merge` writes it when it "
                "joins files that list only variant sites, and its kinships would be wrong; if so, pass "
                '--absent merged (in Python, absent="merged"), and if the calls really are unknown, --absent '
                f"missing. {WORD_FOR_EACH}",
            )

    if reading.read_once and counts.can_wait():
        return replace(source, read=counts.read, last_checks=(*source.last_checks, refuse_if_merged))
    refuse_if_merged()
    return source


def refuse_stored_gaps(source: Source, missing_calls: int, reading: Reading, word: str | None) -> None:
    """Refuses a cohort that an earlier version stored by a guess, unless it is declared now."""
    word = word or declared_word(source.steps)
    if word not in MEAN_ZEROS and was_filled_by_guess(source.steps):
        raise Refused(
            "bad-input",
            f"an earlier version of kinmul guessed that {source.name} is 0/0 at the sites that its files "
            "did not list; upload its files again, or if they were the unfiltered variant sites of whole "
            "genomes, confirm that by giving it the word ref in --absent",
        )
    if declared_word(source.steps) or not _gaps_are_in_doubt(source, word or reading.absent):
        return
    gaps_were_dropped = merged_files.is_from_caller(source) and any(
        "dropped_often_missing" in step.counts for step in source.steps
    )
    has_many_gaps = 10 * missing_calls > source.samples * source.markers
    if (has_many_gaps or gaps_were_dropped) and merged_files.seems_merged(source):
        raise Refused(
            "bad-input",
            f"{source.name} seems to have missing calls in place of 0/0, as `bcftools merge` writes them; if "
            "so, upload its files again with --absent merged, and if those calls really are unknown, pass "
            "--absent missing",
        )


def _is_of_several(source: Source) -> bool:
    """Whether its file had several samples, whatever has been filtered out since."""
    return (source.steps[0] if source.steps else source).samples > 1


def _gaps_are_in_doubt(source: Source, word: str | None) -> bool:
    may_be_merged = source.labels.names_counted_alleles and _is_of_several(source)
    return may_be_merged and word not in ("missing", "merged")


def question(a: Source, b: Source, unlisted: Sequence[Sequence[Marker]], shared: int) -> Refused:
    """The refusal that explains the words, and lists what to type for each kind of file."""
    facts = [
        f"{side.name} does not list {len(markers):,} of the {other.markers:,} markers of {other.name}, "
        f"such as {markers[0]}"
        for side, other, markers in ((a, b, unlisted[0]), (b, a, unlisted[1]))
        if markers
    ]
    sides = [
        (side, bool(markers)) for side, markers in zip((a, b), unlisted, strict=True) if not side.stands_in
    ]
    can_be_filled = a.labels.names_counted_alleles and b.labels.names_counted_alleles
    choices = [
        [(word, f"{side.name} {kind}") for word, kind in _KINDS.items() if can_be_filled or word == "missing"]
        if is_asked
        else [(declared_word(side.steps) or "missing", "")]
        for side, is_asked in sides
    ]
    answers = [
        (",".join(word for word, _ in choice), ", and ".join(kind for _, kind in choice if kind))
        for choice in product(*choices)
    ]
    fewest = min(a.markers, b.markers)
    build = f" Only {shared:,} of {fewest:,} markers match, so first check that both are on one genome build."
    lines = [
        f"{'; and '.join(facts)}.{build if 2 * shared < fewest else ''}",
        _MEANINGS,
        "Run the same command again with:",
        *(f"  --absent {words:<16}if {kinds}" for words, kinds in answers),
        *([] if can_be_filled else ["For ref, give both cohorts as files, which name the reference allele."]),
        f'In Python, pass absent="{answers[0][0]}" or the like. A word given at upload is remembered.',
    ]
    return Refused("bad-input", "\n".join(lines))
