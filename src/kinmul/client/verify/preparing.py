"""Prepares the researcher's files for `verify`, by the steps that a result's provenance records.

The steps are repeated command by command, since their order matters: a cohort may have been filtered, stored,
grown, merged and filtered again. A false record cannot make a wrong result pass, because the result is then
checked against what the printed options make of the files. See journal/verify-repeats-the-steps.md.
"""

import os
import shlex
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import chain, takewhile
from pathlib import Path
from typing import Any

from kinmul.client.cohorts.inputs import read_inputs
from kinmul.client.verify import absent_words
from kinmul.data import history, species
from kinmul.data.cohorts.absent_steps import SORTED
from kinmul.data.cohorts.batches import grown
from kinmul.data.cohorts.merging import merged
from kinmul.data.cohorts.name_lists import read_lists
from kinmul.data.cohorts.reading import BY_CALLS, CHOICES, LISTS, NameList, Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.sources import Genotypes
from kinmul.data.formats.arrays import CENTRED
from kinmul.data.labels import APPEND, DECLARED, HAPLOID, MERGE, Step
from kinmul.errors import Refused

Steps = Sequence[Step]
Options = dict[str, Any]  # fields of `Reading`

# The filters, each with the count of what it drops. Earlier versions recorded only that count for a batch.
_DROPS = {
    "keep": "samples_not_kept",
    "remove": "samples_removed",
    "chr": "dropped_on_other_chromosomes",
    "not_chr": "dropped_on_excluded_chromosomes",
    "extract": "dropped_not_extracted",
    "exclude": "dropped_excluded",
    "mind": "samples_often_missing",
    "geno": "dropped_often_missing",
    "hwe": "dropped_out_of_equilibrium",
    "maf": "dropped_rare",
}
_OF_MARKER_LABELS = (*CHOICES, "extract", "exclude", "autosomes")
_OF_POOLED_CALLS = ("geno", "hwe", "maf")
_SWITCHES = ("drop-unusable", "allow-absent-chunks", history.NONFOUNDERS, "align")
# These options only lift refusals, and the result shows that its files were accepted.
_ACCEPTED: Options = {"missing": "pairwise"} | dict.fromkeys(
    ("allow_marker_loss", "allow_duplicate_ids", "allow_duplicate_markers"), True
)


@dataclass(frozen=True)
class Record:
    """What a result's provenance says about its inputs."""

    sides: Sequence[Steps] = ((), ())
    markers: int = 0  # that were compared
    tells_pooling: bool = False  # its clients recorded whether filters counted two cohorts together

    @classmethod
    def of(cls, provenance: dict[str, Any]) -> "Record":
        sides = []
        for side in provenance["inputs"]:
            sides.append([Step(**step) for step in side["steps"]])
            for batches in side.get("batches", ()):
                sides[-1] += history.as_steps(batches["numbers"], (Step(**step) for step in batches["steps"]))
        a, b = sides
        clients = provenance.get("versions", {}).get("clients")
        return cls(
            (a, b), provenance.get("markers_compared", 0), bool(clients) and "not recorded" not in clients
        )


@dataclass(frozen=True)
class Prepared:
    """The inputs after all commands but the last, and that command's options."""

    a: Genotypes
    b: Genotypes | None
    reading: Reading
    options: tuple[str, ...]  # what was taken from the record, for each command that had any
    caveats: tuple[str, ...]


def folders_of(result: Path, *inputs: Genotypes | None) -> list[Path]:
    """Returns where to look for a list that the provenance names."""
    files = (Path(each) for each in inputs if isinstance(each, str | os.PathLike))
    return [Path(), result.parent, *(each.parent for each in files)]


def prepare(
    record: Record,
    a: Genotypes,
    b: Genotypes | None,
    batches: Sequence[Genotypes],
    given: Reading,
    result: Path,
) -> Prepared:
    """Repeats the recorded commands on the files. An option in `given` replaces the recorded one.

    `batches` are the further files of A, and then those of B. For a result of one merged cohort, `b` is the
    first of them.
    """
    if b is not None and history.parts(record.sides[0]) and record.sides[0] == record.sides[1]:
        batches, b = (b, *batches), None
    files, sides = [[a, *batches]], record.sides[:1]
    if b is not None:
        of_a, of_b = (_files_in(steps) - 1 for steps in record.sides)
        cut = of_a if len(batches) == of_a + of_b else len(batches)
        files, sides = [[a, *batches[:cut]], [b, *batches[cut:]]], record.sides
    folders = folders_of(result, a, b)
    replay = _Replay(record, list(map(_repeatable, sides, files)), read_lists(given), folders)
    inputs, reading = replay.sides(sides, files, is_last=True)
    return Prepared(
        inputs[0],
        inputs[1] if inputs[1:] else None,
        reading,
        tuple(dict.fromkeys(replay.taken)),
        replay.caveats,
    )


def read(prepared: Prepared, record: Record, *, autosomal: bool) -> tuple[Prepared, list[Source]]:
    """Applies the last command. `autosomal` says that the analysis leaves out X, Y and MT by default.

    No step records --all-chromosomes. It shows in that the result has more markers than the default leaves.
    """
    a, b, reading = prepared.a, prepared.b, prepared.reading
    is_recorded = reading.onto_loadings and any(record.sides)  # by a step, if X was left out
    if not autosomal or reading.autosomes_if_known or reading.autosomes or is_recorded:
        return prepared, read_inputs(a, b, reading)
    try:
        sources = read_inputs(a, b, replace(reading, autosomes_if_known=True))
        if sources[0].markers >= record.markers or not sources[0].report.get("dropped_not_autosomal"):
            return prepared, sources
    except Refused:  # as for a cohort of an undeclared species, or of X alone
        if not any(record.sides):
            raise
    return replace(prepared, options=(*prepared.options, "--all-chromosomes")), read_inputs(a, b, reading)


def _files_in(steps: Steps) -> int:
    """Counts the files, or sets of files, of which a cohort was made."""
    return (sum(map(_files_in, history.parts(steps))) or 1) + sum(step.step == APPEND for step in steps)


def _repeatable(steps: Steps, files: Sequence[Genotypes]) -> Steps:
    """Returns all steps if there is a file for each part and batch, and else those since they were joined."""
    if len(files) == _files_in(steps):
        return steps
    since = max((at + 1 for at, step in enumerate(steps) if step.step in (APPEND, MERGE)), default=0)
    declared = [step for step in steps[:since] if step.step in (DECLARED, HAPLOID)]
    return declared + _own(steps[since:])


def _own(steps: Steps) -> list[Step]:
    """Leaves out the steps of a cohort's parts and batches."""
    return [step for step in steps if not step.step.startswith((*history.OF_PARTS, history.OF_BATCH))]


def _is_no_opening(step: Step) -> bool:
    return step.step not in ("read", "stored")


def _option(step: Step) -> str:
    """Returns the field of `Reading` that the step is named after, if it is."""
    return step.step.rpartition("'s ")[2].replace("-", "_")


class _Replay:
    def __init__(
        self, record: Record, sides: Sequence[Steps], given: Reading, folders: Sequence[Path]
    ) -> None:
        self.taken: list[str] = []
        self.caveats: tuple[str, ...] = ()
        self._record, self._given, self._folders = record, given, folders
        self._values: dict[str, set[object]] = defaultdict(set)  # that the record has for each option
        for step in (step for steps in sides for step in steps):
            self._values[_option(step)].add(step.value)
            for option in _DROPS if _option(step) == APPEND else ():
                if step.counts.get(_DROPS[option]):
                    self._values[option].add(None)
        if any(record.sides):  # had -1 been a genotype, a step would say so
            given = replace(
                given, minus_one=given.minus_one or "missing", chr_set_is_recorded=not given.chr_set
            )
        unset: Options = dict.fromkeys((*_DROPS, "absent")) | {"align": False, "autosomes": False}
        self._base = replace(given, **unset, **(_ACCEPTED if any(record.sides) else {}))

    def sides(
        self, sides: Sequence[Steps], files: Sequence[Sequence[Genotypes]], *, is_last: bool = False
    ) -> tuple[list[Genotypes], Reading]:
        """Returns one or two cohorts as they were before the command that used them, and its options."""
        is_given_for_parts = any(map(history.parts, sides)) and len(files[0]) > 1
        given = replace(self._given, absent=None) if is_given_for_parts else self._given
        words = absent_words.choose([sides[0], sides[-1]], given, len(sides), len(files[0]) - 1)
        self.caveats += words.caveats
        of_batches = words.of_batches, absent_words.of_batches(sides[-1], len(files[-1]) - 1)
        inputs, lasts = [], []
        for steps, own, word, batch_words in zip(sides, files, words.on_reading, of_batches, strict=False):
            genotypes, last = self._side(steps, own, word, batch_words)
            inputs.append(genotypes)
            lasts.append(last)
        joint = self._are_joint(lasts)
        for at, last in enumerate(lasts):
            if not joint[at] and last:
                word = words.on_reading[at] if len(files[at]) == 1 else None
                inputs[at] = self._after(inputs[at], self._options(last), word)
        options = self._options(
            [step for last, is_joint in zip(lasts, joint, strict=True) if is_joint for step in last]
        )
        absent = words.on_aligning
        if absent and any(len(own) > 1 for own in files):  # their parts have been read by their own words
            each = (absent.split(",") * 2)[: len(sides)]
            absent = ",".join(
                "missing" if own[1:] and not history.parts(steps) else word  # a merge may be filled again
                for steps, own, word in zip(sides, files, each, strict=True)
            )
        if words.on_aligning and words.on_aligning != given.absent and not is_given_for_parts:
            self.taken.append(f"--absent {words.on_aligning}")
        if is_last:
            unrecorded = [name for name in (*_DROPS, "align", "autosomes") if not self._values[name]]
            options |= {name: getattr(self._given, name) for name in unrecorded}
        options["filled_last"] = bool(lasts[0]) and all(_option(step) != SORTED for step in chain(*lasts))
        return inputs, replace(self._base, **options, absent=absent)

    def _are_joint(self, lasts: Sequence[Steps]) -> list[bool]:
        """Whether the last command of each cohort is the one that brought the two together."""
        paired = [any(step.step in ("align", history.POOLED) for step in last) for last in lasts]
        if len(lasts) == 1:
            return [True]
        if any(paired):
            return paired
        one, other = ([(step.step, step.value) for step in last if _option(step) in _DROPS] for last in lasts)
        counted_apart = self._record.tells_pooling and any(name in _OF_POOLED_CALLS for name, _ in one)
        counted_apart |= any(step.step == CENTRED for last in lasts for step in last)
        return [one == other and not counted_apart] * 2

    def _side(
        self, steps: Steps, files: Sequence[Genotypes], word: str | None, batch_words: Sequence[str | None]
    ) -> tuple[Genotypes, Steps]:
        """Returns a cohort as it was before its last command, and the steps of that command."""
        (genotypes, *further), command = files, list[Step]()
        if len(files) != _files_in(steps):
            if further:
                options = {name: getattr(self._given, name) for name in _OF_MARKER_LABELS}
                options |= self._options([step for step in steps if step.step in ("read", "drop-unusable")])
                align = self._given.align or bool(steps)
                readings = [replace(self._base, **options, align=align, absent=each) for each in batch_words]
                genotypes = grown(self._after(genotypes, options, word), zip(further, readings, strict=True))
                word = None
            steps = _repeatable(steps, files)
        elif parts := history.parts(steps):
            first, second = map(_files_in, parts)
            (a, b), reading = self.sides(parts, [files[:first], files[first : first + second]])
            one, other = read_inputs(a, b, reading)
            genotypes, word = merged(one, other, reading), None
            further = list(files[first + second :])
        appended, batches = 0, list[tuple[Genotypes, Reading]]()
        for step in [*_own(steps), None]:
            if step and step.step == APPEND:
                options = self._of_batch(steps, step, number=2 + appended)
                reading = replace(replace(self._base, **options), align=True, absent=batch_words[appended])
                batches.append((further[appended], reading))
                appended += 1
                continue
            if batches or (step and step.step == "stored"):
                source = self._after(genotypes, self._options(command), word)
                genotypes = grown(source, batches) if batches else source
                command, batches, word = [], [], None
            command += [step] if step else []
        return genotypes, command

    def _after(self, genotypes: Genotypes, options: Options, word: str | None) -> Source:
        """Returns what a command with these options makes of one cohort."""
        reading = replace(replace(self._base, **options), align=False, absent=word)
        return read_inputs(genotypes, None, reading)[0]

    def _of_batch(self, steps: Steps, append: Step, number: int) -> Options:
        if recorded := history.of_batch(steps, number):
            return self._options(recorded)
        dropped = [option for option, count in _DROPS.items() if append.counts.get(count)]
        for option in dropped:
            if getattr(self._given, option) is None:
                raise _unrecorded(
                    option, f"an earlier version did not record it for {append.value or 'a batch'}"
                )
        autosomes = bool(append.counts.get("dropped_not_autosomal"))
        return {option: getattr(self._given, option) for option in dropped} | {"autosomes": autosomes}

    def _options(self, command: Steps) -> Options:
        """Returns the options that repeat a command's steps, and notes those that the user has not given."""
        found: Options = {}
        for at, step in enumerate(command):
            option = _option(step)
            if option in LISTS:
                found[option] = found.get(option) or self._list(option, step)
            elif option in (*BY_CALLS, *CHOICES):
                given = getattr(self._given, option)
                is_recorded = given is None or any(given == each for each in self._values[option])
                found[option] = step.value if is_recorded else given
            elif step.step in _SWITCHES:
                found[option] = True
            elif step.step == "autosomes" and step.counts:
                # Only --autosomes comes before --mind. Kinship and the like leave X out after it.
                is_early = any(later.step == "mind" for later in takewhile(_is_no_opening, command[at:]))
                found["autosomes" if is_early else "autosomes_if_known"] = True
            elif step.step == CENTRED:
                found["minus_one"] = self._given.minus_one or "genotype"
            elif step.counts.get("read_as_hard_calls"):
                found["hard_calls"] = True
        if declared := species.recorded(command):
            found["chr_set"] = self._given.chr_set or declared.autosomes * (-1 if declared.haploid else 1)
        taken = [
            _as_typed(name, value)
            for name, value in found.items()
            if value and value != getattr(self._given, name)
        ]
        self.taken += [" ".join(filter(None, taken))] if any(taken) else []
        return found

    def _list(self, option: str, step: Step) -> NameList | Path | None:
        """Returns the user's list, or a file of the recorded name. The record has only that name."""
        given: NameList | None = getattr(self._given, option)
        # A batch's list has no recorded name, so a given list is that one, unless it has this step's name.
        is_for_another_step = given and given.file != step.value and {given.file, None} & self._values[option]
        if step.value and (not given or is_for_another_step):
            for path in (folder / Path(str(step.value)).name for folder in self._folders):
                if path.is_file():
                    return path
        if given or not step.counts.get(_DROPS[option]):
            return given
        where = f"{step.value} is neither in this folder nor beside the result or the files"
        raise _unrecorded(option, where if step.value else "the provenance does not hold the list")


def _unrecorded(option: str, why: str) -> Refused:
    flag = f"--{option.replace('_', '-')}"
    return Refused("bad-input", f"the result was made with {flag}, but {why}; give the same {flag} again")


def _as_typed(name: str, value: object) -> str:
    if name == "autosomes_if_known":
        return "--autosomes"
    return f"--{name.replace('_', '-')}" + ("" if value is True else f" {shlex.quote(str(value))}")
