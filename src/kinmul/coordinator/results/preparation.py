"""Tells how a cohort was prepared, step by step and batch by batch, for a paper's methods section.

Every step that a client records has its sentence here. No sentence names a file or a cohort.
"""

import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import groupby

from kinmul.data import history
from kinmul.data.history import Appends, Batches, Stage
from kinmul.data.labels import ABSENT, APPEND, COUNTS_FIRST, DECLARED, MERGE, OF_PANEL, SPREAD, Step

MOST_CHARACTERS = 8000  # for each cohort. Beyond that, the middle of its story is left to the provenance
OF_ANOTHER_PROGRAM = "Another program recorded a step"
_MOST_QUOTED = 200  # characters of a value, which any program may have sent

# For each step, its sentence and the option that repeats it. Its counts follow that option.
SENTENCES: dict[str, tuple[str, str]] = {
    MERGE: ("The two were merged, which made {size}", "cohorts merge"),
    "read": ("The genotypes of {size} were read", ""),
    "keep": ("Only the samples on a list were kept", "--keep"),
    "remove": ("The samples on a list were left out", "--remove"),
    "chr": ("Only the markers on the chromosomes {value} were kept", "--chr {value}"),
    "not-chr": ("The markers on the chromosomes {value} were left out", "--not-chr {value}"),
    "extract": ("Only the markers on a list were kept", "--extract"),
    "exclude": ("The markers on a list were left out", "--exclude"),
    "autosomes": ("Only autosomal markers were kept", ""),  # most analyses do so without an option
    "drop-unusable": ("Markers without biallelic hard calls were left out", "--drop-unusable"),
    "mind": ("Samples with a missing call rate above {value} were left out", "--mind {value}"),
    "geno": ("Markers with a missing call rate above {value} were left out", "--geno {value}"),
    "hwe": (
        "Markers with an exact Hardy-Weinberg P below {value} in founders were left out",
        "--hwe {value}",
    ),
    "maf": ("Markers with a minor allele frequency below {value} were left out", "--maf {value}"),
    history.NONFOUNDERS: ("Every sample was taken for a founder", "--nonfounders"),
    history.POOLED: ("The next filters of markers counted the {value} samples of two cohorts together", ""),
    "align": ("The markers were matched with the other samples' markers", "--align"),
    "reorder": ("The markers were put in another cohort's order, by their names", ""),
    ABSENT: ("{absent}", "--absent {value}"),
    "absent-sites": ("Sites that only the other cohort listed were added", ""),
    APPEND: ("The batch was given all of the cohort's markers", ""),
    SPREAD: ("The samples were given missing calls at a panel's other markers", ""),
    DECLARED: ("The species was declared to have {value} autosomes", ""),
    "haploid": ("The species was declared to be haploid", ""),
    "minus-one": (
        "Genotypes coded -1, 0 and 1 were read as 0, 1 and 2 copies of an allele",
        "--minus-one genotype",
    ),
    "allow-absent-chunks": (
        "Any chunk that the VCF Zarr folder lacked was read as its fill value, which is usually 0/0",
        "--allow-absent-chunks",
    ),
    history.UNRECORDED: ("Further steps followed that the record had no room for, and left {size}", ""),
    # These made PC-Relate's model of ancestry.
    "train": ("{samples} samples were given for training", "--train"),
    "king": ("Relatives were sought by the KING-robust kinship", ""),
    "unrelated": ("The {samples} training samples had no pair with a KING-robust kinship above {value}", ""),
    "grm": ("Without the duplicates of inbred samples, {samples} were left", ""),
    "pca": (
        "The first {components} principal components of the training samples were computed, and the other "
        "samples were projected onto them",
        "--pcs {components}",
    ),
    "pcs": ("{components} principal components were given", "--pcs"),
    "regression": ("Each marker was fitted to those components among {samples} training samples", ""),
    "ancestry": (
        "Of the principal components of {samples} training samples, those that stood out from the noise "
        "were used, {components} in all, and each marker was fitted to them",
        "",
    ),
}
_OF_ONE_COMPONENT = {
    "pca": (
        "The first principal component of the training samples was computed, and the other samples were "
        "projected onto it",
        "--pcs 1",
    ),
    "pcs": ("One principal component was given", "--pcs"),
}
# These change no genotype and choose nothing. Earlier versions wrote the last two.
WITHOUT_EFFECT = {
    "stored",
    history.CLIENT,
    COUNTS_FIRST,
    "unnamed-contigs",
    "row-numbers",
    "column-numbers",
    "sorted",
    "variant-sites",
    "uncalled-blocks",
}

_OF_SAMPLES = ("keep", "remove", "mind")
_OF_MARKERS = (
    *("chr", "not-chr", "extract", "exclude", "autosomes", "drop-unusable"),
    *("geno", "hwe", "maf", "align"),
)
_ABSENT = {
    "missing": "Any site absent from the files was to be taken as unknown",
    "ref": "On the chromosomes that the files have, any absent site was to be taken as homozygous reference",
    "merged": "Missing calls were taken as homozygous reference, and so was any absent site on the "
    "chromosomes that the files have",
}
# What each count of a step means. `_counts` puts any other into words by its name.
_COUNTS = {
    "samples_not_kept": "unlisted samples left out",
    "samples_not_found": "listed samples not found",
    "samples_removed": "listed samples left out",
    "samples_to_remove_not_found": "listed samples not found",
    "samples_often_missing": "poorly called samples left out",
    "samples_without_ref_calls": "samples had no homozygous reference call",
    "dropped_on_other_chromosomes": "markers on other chromosomes left out",
    "dropped_on_excluded_chromosomes": "markers on those chromosomes left out",
    "dropped_not_extracted": "unlisted markers left out",
    "dropped_excluded": "listed markers left out",
    "dropped_not_autosomal": "markers off the autosomes left out",
    "dropped_often_missing": "poorly called markers left out",
    "dropped_out_of_equilibrium": "markers out of equilibrium left out",
    "dropped_rare": "rare markers left out",
    "dropped_negative_position": "markers with a negative position left out",
    "dropped_multi_allelic": "multi-allelic markers left out",
    "dropped_on_two_lines": "markers left out that a multi-allelic line also had",
    "dropped_fractional": "markers with fractional dosages left out",
    "dropped_unscaled": "markers with dosages of unknown ploidy left out",
    "dropped_polyploid": "polyploid markers left out",
    "dropped_without_calls": "markers without calls left out",
    "read_as_hard_calls": "markers read with --hard-calls",
    "matched": "markers matched",
    "swapped": "with swapped alleles",
    "flipped": "on the other strand",
    "flipped_and_swapped": "on the other strand with swapped alleles",
    "dropped_unshared": "unshared markers left out",
    "dropped_ambiguous": "ambiguous markers left out",
    "dropped_never_aligned": "A/T, C/G and symbolic markers left out",
    "dropped_on_unshared_chromosomes": "markers on unshared chromosomes left out",
    "pseudo_autosomal_left_out": "of them pseudo-autosomal",
    "dropped_duplicate": "repeated markers left out",
    "dropped_other_alleles": "markers with other alleles left out",
    "reordered": "markers moved",
    "absent_sites_taken_for_ref": "absent sites taken as homozygous reference",
    "absent_calls_taken_for_ref": "missing calls taken as homozygous reference",
    "markers_without_calls": "markers of the cohort given missing calls",
    "absent_sites_taken_for_missing": "of them because the files lacked them",
}
_EARLIER_CLIENT = (
    "It was not recorded whether those filters of markers counted another cohort's samples too, or took "
    "every sample for a founder."
)


def describe(steps: Sequence[Step], report: Mapping[str, object] | None = None) -> str:
    """The story of a cohort. `report` has its counts, which are all that the first versions recorded."""
    return " ".join(_within_limit(_story(steps, report)))


def _story(steps: Sequence[Step], report: Mapping[str, object] | None = None) -> list[str]:
    stages = history.stages(steps)
    has_grown = any(step.step == APPEND for step in steps)
    parts = ["It grew in batches, each of which was prepared by itself. Batch 1:"] * has_grown
    if merged := history.parts(steps):
        parts += [
            "It was merged from two cohorts. The first:",
            *_story(merged[0]),
            "The second:",
            *_story(merged[1]),
        ]
    elif not steps or steps[0].step != "read":
        counted = "" if steps else _counts({k: v for k, v in (report or {}).items() if isinstance(v, int)})
        parts.append(f"How its genotypes were read and first filtered was not recorded{_aside(counted)}.")
    for at, stage in enumerate(stages):
        parts += _of_stage(stage, follows_batches=at > 0)
    return parts


def describe_model(steps: Sequence[Step]) -> str:
    """How PC-Relate's training samples and components were chosen."""
    told = list(_of_steps(step for step in steps if step.step != "read"))
    return " ".join(_within_limit(told)) or "How the model of ancestry was made was not recorded."


def clients(steps: Sequence[Step]) -> list[str | None]:
    """The builds that prepared a cohort, in order. None stands for any that did not record its name."""
    found: list[str | None] = [] if steps and steps[0].step in ("read", MERGE) else [None]
    for part in history.parts(steps):
        # The last steps of a part are those of the client that merged it.
        found += clients([*part, *(step for step in steps if step.step == history.CLIENT)])
    for stage in history.stages(steps):
        own = [] if isinstance(stage, Appends) else stage.steps if isinstance(stage, Batches) else stage
        builds = [step.value for step in history.with_clients(own) if step.step == history.CLIENT]
        found += [None if build is None else _text(build) for build in builds or [None]]
    return list(dict.fromkeys(found))


def _of_stage(stage: Stage, *, follows_batches: bool) -> Iterator[str]:
    """Texts that can each be read without the others."""
    if isinstance(stage, Batches):
        yield _of_batches(stage)
    elif isinstance(stage, Appends):
        yield _of_appends(stage)
    elif told := list(_of_steps(history.with_clients(stage))):
        yield "The whole cohort: " * follows_batches + told[0]
        yield from told[1:]


def _of_batches(batches: Batches) -> str:
    several = batches.count > 1
    told = list(_of_steps(history.with_clients(batches.steps), are_sums=several))
    if not told:
        told.append("How the genotypes were read and filtered was not recorded.")
    elif not any(step.step in (*_OF_SAMPLES, *_OF_MARKERS) for step in batches.steps):
        told.append("No filter was applied.")
    numbers = _text(batches.numbers)
    heading = f"Each of the {batches.count:,} batches {numbers} (counts are sums over them):"
    return " ".join(
        [
            heading if several else f"Batch {numbers}:",
            *told,
            f"That added {_count(batches.added, 'samples')}.",
        ]
    )


def _of_appends(appends: Appends) -> str:
    counts = Counter[str]()
    for step in appends.steps:
        counts.update(step.counts)
    count, samples = len(appends.steps), appends.steps[-1].samples
    which = "A further batch was" if count == 1 else f"{count:,} further batches were"
    if not appends.is_complete:
        return (
            f"Further batches were appended, which made {samples:,} samples. The record is too short to have "
            "them all, or the filters that they and the whole cohort had meanwhile."
        )
    return (
        f"{which} appended, which made {samples:,} samples{_aside(_counts(counts))}. An earlier version did "
        "that, and did not record which filters and thresholds a batch had."
    )


def _of_steps(steps: Iterable[Step], *, are_sums: bool = False) -> Iterator[str]:
    has_filtered_markers = False  # since the last client's step
    for step in steps:
        if step.step == history.CLIENT and step.value is None and has_filtered_markers:
            yield _EARLIER_CLIENT
        has_filtered_markers &= step.step != history.CLIENT
        has_filtered_markers |= step.step in ("geno", "hwe", "maf")
        if step.step not in WITHOUT_EFFECT and not step.step.startswith(OF_PANEL):
            yield _sentence(step, are_sums)


def _sentence(step: Step, are_sums: bool) -> str:
    """Batches that are summed may have had different markers, so their numbers of markers are left out."""
    if step.step not in SENTENCES:
        return f"{OF_ANOTHER_PROGRAM}, {step.step[:40]!r}, which left {step.samples:,} samples."
    samples, markers = _count(step.samples, "samples"), _count(step.markers, "markers")
    counts = dict(step.counts)
    words = {
        "value": _text(step.value),
        "samples": f"{step.samples:,}",
        "size": samples if are_sums else f"{samples} at {markers}",
        "components": counts.pop("components", 0),
        "absent": _ABSENT.get(str(step.value), "The meaning of absent sites was declared"),
    }
    if step.step == history.POOLED and isinstance(step.value, float):
        words["value"] = f"{step.value:,.0f}"
    sentence = _OF_ONE_COMPONENT.get(step.step) if words["components"] == 1 else None
    text, option = (each.format_map(words) for each in sentence or SENTENCES[step.step])
    remaining = samples if step.step in _OF_SAMPLES else markers * (step.step in _OF_MARKERS and not are_sums)
    counted = "" if step.step in (history.UNRECORDED, SPREAD, MERGE) else _counts(counts)
    return f"{text}{_aside(option, counted, remaining and f'{remaining} remained')}."


def _counts(counts: Mapping[str, int]) -> str:
    told = [_count(count, _COUNTS.get(what, what.replace("_", " ")[:40])) for what, count in counts.items()]
    return ", ".join(told[: len(_COUNTS)])


def _count(count: int, things: str) -> str:
    if count == 1:
        things = re.sub(r"\b(sample|marker|site|call)s\b", r"\1", things, count=1)
    return f"{count:,} {things}"


def _aside(*parts: str) -> str:
    return f" ({'; '.join(filter(None, parts))})" if any(parts) else ""


def _text(value: float | str | None) -> str:
    text = str(value).removesuffix(".0") if isinstance(value, float) else str(value)
    return text if len(text) <= _MOST_QUOTED else f"{text[:_MOST_QUOTED].rpartition(',')[0]} and others"


def _within_limit(parts: Sequence[str]) -> Iterator[str]:
    """Keeps the beginning and the end of a long story."""
    total, before, is_kept = sum(map(len, parts)), 0, []
    for part in parts:
        is_early = before + len(part) <= MOST_CHARACTERS // 2
        is_kept.append(total <= MOST_CHARACTERS or is_early or total - before <= MOST_CHARACTERS // 2)
        before += len(part)
    for kept, run in groupby(zip(is_kept, parts, strict=True), key=lambda each: each[0]):
        omitted = "[Further batches and filters are left out here. The provenance record lists them.]"
        yield from (part for _, part in run) if kept else [omitted]
