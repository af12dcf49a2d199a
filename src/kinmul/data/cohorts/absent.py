"""Applies --absent, which says for each cohort what it means that its files do not list a site.

A variant caller writes no line for a site at which everybody is 0/0. An array has no line for a site that it
did not type. The two files can look the same, and taking either for the other gives wrong kinships. So the
user declares it with one word, which is recorded as a step of the cohort and always obeyed.

Whether the word is needed follows from the two lists of markers alone. Statistics may refuse a cohort here,
but they never change a call or choose a marker. See journal/absent-sites-are-declared.md.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from itertools import product
from typing import TypeVar

import numpy as np

from kinmul.data import history
from kinmul.data.cohorts import gvcf_blocks, merged_files
from kinmul.data.cohorts.absent_steps import (
    ADDED_SITES,
    FILLED_CALLS,
    FILLED_SITES,
    MEAN_ZEROS,
    declared_word,
    was_filled_by_guess,
)
from kinmul.data.cohorts.alignment import Alignment, alignment_of, comparable_markers, could_be_same
from kinmul.data.cohorts.name_lists import marker_names
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import WORD_FOR_EACH, Source
from kinmul.data.cohorts.spellings import respelt
from kinmul.data.cohorts.view import View
from kinmul.data.labels import ABSENT, Marker, naming, places, recorded_autosomes
from kinmul.data.packing import MISSING, ZEROS, missing_as_zero
from kinmul.errors import Refused

_MOST_LOST = 0.01  # of a person's variants, while her 0/0 sites stay. That moves a kinship by about 0.002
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

    A lone word is not for a stored cohort beside another. `settle_sites` gives it a lone `missing` later, if
    it has no word of its own.
    """
    words = reading.absent_words
    if not words:
        return [None] * len(are_files)
    if len(are_files) == 1 and len(set(words)) > 1:
        raise Refused(
            "bad-input",
            f"--absent {reading.absent} has words for two cohorts, and there is only one; give one word",
        )
    if len(words) >= len(are_files):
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


def settle_calls(source: Source, reading: Reading) -> Source:
    """Declares a cohort that has just been read. Refuses it if its ./. calls seem to stand for 0/0."""
    [word] = words_for(reading, [True])
    source = declare(source, word)
    # Without these options, any missing call will be refused, and that refusal asks the same question.
    gaps_would_pass = reading.missing != "refuse" or reading.drops_missing_calls
    if not (gaps_would_pass and _gaps_are_in_doubt(source, word)):
        return source
    counts = merged_files.SampleCounts(source)

    def refuse_if_merged() -> None:
        if merged_files.seems_merged(source, counts):
            raise Refused(
                "bad-input",
                f"{source.name} seems to have ./. in place of 0/0, as `bcftools merge` writes it when it "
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


def settle_sites(
    a: Source, b: Source, reading: Reading, *, a_is_fixed: bool
) -> tuple[Source, Source, Alignment | None]:
    """Gives each cohort, before aligning, the 0/0 sites that its word calls for, or asks for the word.

    Also returns their alignment, if that has not changed. `a_is_fixed` says that A can gain no markers.
    """
    if not (a.labels.markers and b.labels.markers):
        return a, b, None
    if reading.absent == "missing":
        a, b = (side if _word(side) else declare(side, "missing") for side in (a, b))
    found = alignment_of(a, b)
    if not found.a_columns:  # aligning refuses that
        return a, b, found
    turned = Alignment(found.b_columns, found.a_columns, found.swapped, found.b_report, found.a_report)
    unasked = [
        [] if _word(side) else _unlisted(side, other, shared, reading)
        for side, other, shared in ((a, b, found), (b, a, turned))
    ]
    if any(unasked):
        raise _question(a, b, unasked, len(found.a_columns))
    left = _with_absent_sites(a, b, found, reading, is_fixed=a_is_fixed) if _word(a) in MEAN_ZEROS else a
    right = _with_absent_sites(b, a, turned, reading, is_fixed=False) if _word(b) in MEAN_ZEROS else b
    return left, right, found if left is a and right is b else None


def _word(side: Source) -> str | None:
    """Loadings are only a list of markers, so nobody is asked about them."""
    return "missing" if side.stands_in else declared_word(side.steps)


def _is_of_several(source: Source) -> bool:
    """Whether its file had several samples, whatever has been filtered out since."""
    return (source.steps[0] if source.steps else source).samples > 1


def _gaps_are_in_doubt(source: Source, word: str | None) -> bool:
    may_be_merged = source.labels.names_counted_alleles and _is_of_several(source)
    return may_be_merged and word not in ("missing", "merged")


def _lists_all(found: Alignment) -> bool:
    """Whether the first cohort lists every marker of the second, though aligning may find some ambiguous."""
    return not found.b_report.keys() & {"dropped_unshared", "dropped_other_alleles"}


def _unlisted(side: Source, other: Source, found: Alignment, reading: Reading) -> list[int]:
    """Returns the columns of the other cohort for which `side` needs a word."""
    if _lists_all(found):
        return []
    if side.labels.names_counted_alleles and other.labels.names_counted_alleles:
        return _absent_markers(side, other, reading)[0]
    return _unlisted_beside_a_frame(side, other, reading)


def _unlisted_beside_a_frame(side: Source, other: Source, reading: Reading) -> list[int]:
    """A frame may have no chromosomes or positions, so the markers are compared by what both lists have."""
    ours, theirs = comparable_markers(side, other)
    autosomes = recorded_autosomes(side.steps + other.steps)
    own_places, their_places = places(ours, theirs, autosomes=autosomes)
    listed, chromosomes = set(own_places), {chromosome for chromosome, _ in own_places}
    extract, exclude = marker_names(reading.extract), marker_names(reading.exclude) or ()
    return [
        at
        for at, (place, marker) in enumerate(zip(their_places, theirs, strict=True))
        if place[0] in chromosomes and place not in listed
        if (extract is None or marker.name in extract) and marker.name not in exclude
    ]


def _question(a: Source, b: Source, unlisted: list[list[int]], shared: int) -> Refused:
    """The refusal that explains the words, and lists what to type for each kind of file."""
    facts = [
        f"{side.name} does not list {len(columns):,} of the {other.markers:,} markers of {other.name}, "
        f"such as {_markers(other)[columns[0]]}"
        for side, other, columns in ((a, b, unlisted[0]), (b, a, unlisted[1]))
        if columns
    ]
    sides = [
        (side, bool(columns)) for side, columns in zip((a, b), unlisted, strict=True) if not side.stands_in
    ]
    can_be_filled = a.labels.names_counted_alleles and b.labels.names_counted_alleles
    choices = [
        [(word, f"{side.name} {kind}") for word, kind in _KINDS.items() if can_be_filled or word == "missing"]
        if is_asked
        else [(_word(side) or "missing", "")]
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


def _with_absent_sites(
    side: Source, other: Source, found: Alignment, reading: Reading, *, is_fixed: bool
) -> Source:
    """Adds the other cohort's markers that `side` does not list, as 0/0. Refuses if that cannot be right."""
    if _lists_all(found):
        return side
    if not other.labels.names_counted_alleles:
        if not _unlisted_beside_a_frame(side, other, reading):
            return side
        raise Refused(
            "bad-input",
            f"{side.name} is 0/0 at the sites that it does not list, but {other.name} does not say which "
            "allele is the reference; give that cohort as a file, or pass --absent missing,missing to leave "
            "those sites out, which distorts kinships",
        )
    uncalled = np.flatnonzero(side.count_codes()[:, MISSING]).tolist()
    absent, lost = _absent_markers(side, other, reading, uncalled)
    if not absent:
        return side
    if is_fixed or history.may_have_grown(side.steps):
        raise _cannot_gain_sites(side, other, len(absent), is_fixed=is_fixed)
    gvcf_blocks.refuse_uncalled(side, uncalled)
    absent = _without_respelt(side, other, absent, len(found.a_columns))
    _refuse_unknown_reference(side, other, found)
    _refuse_lost_variants(side, other, lost, len(found.a_columns))
    _refuse_part_of_genome(side, other, found.b_columns, absent, reading)
    markers = [*_markers(side), *map(_markers(other).__getitem__, absent)]
    wider = side.take([*range(side.markers), *[ZEROS] * len(absent)])
    wider = replace(wider, labels=replace(side.labels, markers=markers))
    return wider.after(ADDED_SITES, other.origin, {FILLED_SITES: len(absent)})


def _absent_markers(
    side: Source, other: Source, reading: Reading, uncalled: Sequence[int] = ()
) -> tuple[list[int], int]:
    """The other cohort's columns that the files of `side` do not list, on the chromosomes that they do.

    Also counts those that they do list, and that a filter has dropped. Nothing is absent under the reference
    allele of an `uncalled` marker, which for a deletion spans several bases.
    """
    ours, theirs = _markers(side), _markers(other)
    autosomes = recorded_autosomes(side.steps + other.steps)
    own_places, their_places = places(ours, theirs, autosomes=autosomes)
    listed = defaultdict(list)
    for place, marker in zip(own_places, ours, strict=True):
        listed[place].append(marker)
    name = naming((ours, theirs), autosomes)
    left_out = {(name(chromosome), at) for chromosome, positions in side.left_out.items() for at in positions}
    unknown = {
        (own_places[at][0], ours[at].position + base)
        for at in uncalled
        for base in range(len(ours[at].other))
    }
    chromosomes = {chromosome for chromosome, _ in listed}
    # Loadings, and a cohort that is appended to, have not been through these lists.
    extract, exclude = marker_names(reading.extract), marker_names(reading.exclude) or ()
    unlisted = [
        at
        for at, (place, marker) in enumerate(zip(their_places, theirs, strict=True))
        if place[0] in chromosomes and marker.position and place not in unknown
        if (extract is None or marker.name in extract) and marker.name not in exclude
        if not any(could_be_same(marker, each) for each in listed.get(place, ()))
    ]
    absent = [at for at in unlisted if their_places[at] not in left_out]
    return absent, len(unlisted) - len(absent)


def _without_respelt(side: Source, other: Source, absent: list[int], shared: int) -> list[int]:
    """Leaves out the columns whose variants `side` has in another spelling. Refuses if they are many."""
    ours, theirs = _markers(side), _markers(other)
    own_places, their_places = places(ours, theirs, autosomes=recorded_autosomes(side.steps + other.steps))
    found = respelt(zip(own_places, ours, strict=True), [(their_places[at], theirs[at]) for at in absent])
    if sum(found) > _MOST_LOST * shared:
        raise Refused(
            "bad-input",
            f"{side.name} spells {sum(found):,} variants of {other.name} otherwise, such as "
            f"{theirs[absent[found.index(True)]]}, and --absent ref would take them for 0/0; split and trim "
            "the alleles of both (`bcftools norm --atomize -f GENOME`)",
        )
    return [at for at, is_respelt in zip(absent, found, strict=True) if not is_respelt]


def _refuse_part_of_genome(
    side: Source, other: Source, shared: list[int], absent: list[int], reading: Reading
) -> None:
    """Refuses `ref` for a file with under a third of the variants that so many whole genomes would have.

    It is then an exome or an array, or on another genome build, or the two words are in the wrong order.
    """
    counts = other.count_codes()[shared + absent]
    called = counts[:, :MISSING].sum(axis=1)
    zeros = np.where(called, counts[:, 0] / np.maximum(called, 1), 1.0)
    expected = round(float((1 - zeros**side.samples).sum()))
    if 3 * len(shared) < expected:
        what = f"for --absent ref, {side.name} is expected to list more sites of {other.name}: it has"
        remedy = (
            "check the order of the words and the genome build, and use --extract to keep to the regions "
            "that were sequenced"
        )
        reading.refuse_loss(len(shared), expected, what, remedy)


def _refuse_lost_variants(side: Source, other: Source, lost: int, kept: int) -> None:
    by_name = side.report.keys() & {"dropped_not_extracted", "dropped_excluded"}
    if by_name and lost > _MOST_LOST * kept:
        raise Refused(
            "bad-input",
            f"--extract or --exclude drops {lost:,} variants of {side.name} that it keeps in {other.name}, "
            "so --absent ref would leave too many 0/0; give both the same IDs (`bcftools annotate -c ID`)",
        )
    if _dropped(side) > sum(map(len, side.left_out.values())):
        raise Refused(
            "bad-input",
            f"markers were dropped when {side.name} was stored or filtered, and --absent ref would take them "
            "for 0/0; name its files instead, without --geno, --hwe and --maf, or give it the word missing "
            "in --absent to compare at its own markers",
        )


def _refuse_unknown_reference(side: Source, other: Source, found: Alignment) -> None:
    if swapped := sum(found.swapped):
        raise Refused(
            "bad-input",
            f"--absent ref needs the reference allele of each site that {side.name} lacks, but {other.name} "
            f"has REF and ALT the other way round at {swapped:,} of the {len(found.swapped):,} sites that "
            "they share; set its reference alleles (`plink2 --ref-from-fa force --fa GENOME`)",
        )


def _dropped(side: Source) -> int:
    """Counts the markers that were left out, and that `side.left_out` must have if it is to be filled.

    A chromosome that has gone wholly is never filled. But those that this command's --chr has dropped count,
    because `left_out` has their markers.
    """
    opened = max((at for at, step in enumerate(side.steps) if step.step == "stored"), default=0)
    earlier = [step for step in side.steps[:opened] if step.step in ("chr", "not-chr")]
    by_earlier_chr = sum(sum(step.counts.values()) for step in earlier)
    dropped = sum(count for what, count in side.report.items() if what.startswith("dropped"))
    return dropped - by_earlier_chr - side.report.get("dropped_not_autosomal", 0)


def _cannot_gain_sites(cohort: Source, other: Source, absent: int, *, is_fixed: bool) -> Refused:
    """A stored cohort's markers never change, and what its batches had at other sites was not kept."""
    why = (
        "a cohort cannot gain markers by an append" if is_fixed else "its batches' calls there were not kept"
    )
    words = f"--absent missing,{_word(other) or 'missing'}" if is_fixed else "the word missing in --absent"
    return Refused(
        "bad-input",
        f"{cohort.name} has only the variant sites of its first samples and lacks {absent:,} markers of "
        f"{other.name}, and {why}; merge everybody's files (`bcftools merge`) and upload the result with "
        f"--absent merged, or use {words} to keep to the cohort's sites, which distorts kinships if it "
        "began with few samples or another ancestry",
    )


def _markers(source: Source) -> list[Marker]:
    return source.labels.markers or []
