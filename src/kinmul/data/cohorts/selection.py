"""Selects samples and markers by their labels, from files as they are read and from any other source."""

from array import array
from collections import Counter, defaultdict
from collections.abc import Generator, Iterator, Sequence
from contextlib import closing
from dataclasses import replace
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

import numpy as np

from kinmul.data import species
from kinmul.data.cohorts import duplicates
from kinmul.data.cohorts.absent_steps import LOST_PAR, MEAN_ZEROS
from kinmul.data.cohorts.chromosomes import Choice
from kinmul.data.cohorts.file_counts import FileCounts
from kinmul.data.cohorts.files import can_be_reread, is_zarr, open_panel
from kinmul.data.cohorts.gvcf_blocks import Survey
from kinmul.data.cohorts.name_lists import find_samples, listed_in, marker_names, refuse_table
from kinmul.data.cohorts.reading import LISTS, Reading
from kinmul.data.cohorts.source import LeftOut
from kinmul.data.cohorts.view import Numbers
from kinmul.data.formats import bed_bands
from kinmul.data.labels import (
    HOW_TO_MERGE,
    PSEUDO_AUTOSOMAL,
    Marker,
    SourceLabels,
    Step,
    bare_name,
    is_autosome,
    normalised,
    pedigree_of,
)
from kinmul.data.panel import NO_MARKERS, Flaw, Panel, Slab, bad_file, unusable
from kinmul.data.rows.transposed import Transposed
from kinmul.data.text import split

_FLAWS: dict[Flaw, str] = {
    "multi_allelic": "is multi-allelic; split it with `bcftools norm -m-`",
    "fractional": "has fractional dosages, which are never rounded; pass --hard-calls to use the file's "
    "own calls (GT) if it has any",
    "unscaled": "has DS without GT on X, Y or MT, where 1 may be one copy or all; give its GT too",
    "polyploid": "has calls of more than two alleles; correct them",
    "without_calls": "has neither GT nor DS; call its genotypes",
}
_STEPS = {  # the options, each with what it counts
    "keep": ["samples_not_kept", "samples_not_found"],
    "remove": ["samples_removed", "samples_to_remove_not_found"],
    "chr": ["dropped_on_other_chromosomes"],
    "not-chr": ["dropped_on_excluded_chromosomes"],
    "extract": ["dropped_not_extracted"],
    "exclude": ["dropped_excluded"],
    "autosomes": ["dropped_not_autosomal"],
    "drop-unusable": [*(f"dropped_{flaw}" for flaw in _FLAWS), "dropped_on_two_lines"],
}
_ON_READING = ("dropped_negative_position", "read_as_hard_calls")


class FileView(NamedTuple):
    whole: FileCounts
    rows: Numbers


class Chosen(NamedTuple):
    calls: Transposed | bed_bands.Bands | FileView
    labels: SourceLabels
    steps: list[Step]  # that chose them
    left_out: LeftOut
    columns: list[int] | None  # if only these are to be kept, which was not known until all had been read


def read_panels(paths: Sequence[Path], name: str, reading: Reading) -> Chosen:
    """Reads the chosen samples and markers of one cohort's files."""
    declared = species.agreed(
        name, species.declared_by_all(paths), reading.chr_set, may_differ=reading.chr_set_is_recorded
    )
    selection = Selection(reading, declared.autosomes if declared else None, reading.absent)
    first = open_panel(paths[0], reading)
    survey = Survey(len(first.samples), paths[0].name)
    with closing(first.slabs):
        labels = SourceLabels(first.samples, first.families, selection.markers, first.pedigree, first.sids)
        rows, everybody = selection.choose_samples(labels, paths[0]), len(first.samples)
        labels = labels if len(rows) == everybody else labels.of_samples(rows)
        if not reading.allow_duplicate_ids:
            duplicates.refuse_duplicate_ids(name, labels)
        is_counted = reading.only_counted and all(can_be_reread(path, reading) for path in paths)
        in_bands = not is_counted and bed_bands.suits(
            paths, everybody, len(rows), read_once=reading.read_once
        )
        unread = in_bands and bed_bands.are_cached(paths)  # or else a pass in order brings them there
        calls: Transposed | bed_bands.Bands | FileView
        with closing(selection.slabs(paths, first, survey, unread=unread)) as slabs:
            if is_counted:
                calls = FileView(FileCounts(paths, slabs, everybody, kept := _numbers(rows)), kept)
            elif in_bands:
                calls = bed_bands.rows_of(paths, slabs, _numbers(rows))
            else:
                chosen = None if len(rows) == everybody else _numbers(rows)
                calls = Transposed((slab.calls for slab in slabs), everybody, chosen)
    if selection.pedigree and selection.pedigree != first.pedigree:
        labels = replace(labels, pedigree=pedigree_of(map(selection.pedigree.__getitem__, rows)))
    selection.refuse_unknown(name)
    if paths[1:] and not reading.allow_duplicate_markers:
        duplicates.refuse_overlap(selection.files, selection.declared_autosomes)
    if selection.markers:
        selection.refuse_losses(name)
    columns = selection.without_second_lines(name)
    counts = {what: count for what in _ON_READING if (count := selection.left_out[what])}
    markers = selection.seen - counts.get("dropped_negative_position", 0)
    read = Step("read", short_name(paths), everybody, markers, counts)
    steps = [read, *(Step(each, None, everybody, markers, {}) for each in survey.findings())]
    if reading.allow_absent_chunks and any(map(is_zarr, paths)):
        steps.append(Step("allow-absent-chunks", None, everybody, markers, {}))
    if declared:
        steps += declared.steps(read.samples, markers)
    steps += selection.steps(read.samples, read.markers)
    return Chosen(calls, labels, steps, selection.with_left_out(LeftOut()), columns)


def _numbers(rows: Sequence[int]) -> Numbers:
    return np.arange(len(rows)) if isinstance(rows, range) else np.array(rows)


def short_name(paths: Sequence[Path]) -> str:
    """Without folders, since it goes into the provenance, which others may read."""
    return paths[0].name + (f" with {len(paths) - 1} more files" if paths[1:] else "")


class Selection:
    def __init__(self, reading: Reading, declared_autosomes: int | None, word: str | None) -> None:
        self.markers: list[Marker] = []
        self.files: list[tuple[str, list[Marker]]] = []  # the same markers, by the file that gave them
        self.left_out: Counter[str] = Counter()
        self._positions: dict[str, array[int]] = defaultdict(lambda: array("q"))  # as in `LeftOut`
        self._chromosomes: set[str] = set()  # likewise
        self._unusable: list[Marker] = []  # likewise
        self._lost_par: Counter[str] = Counter()  # those of `left_out` that --chr or --not-chr cut from X
        self.pedigree: str | None = None  # of the first file that has sexes, which may be only X's
        self.seen = 0  # markers, whether kept or not
        self._census = species.Census()  # of all those markers
        self.declared_autosomes = declared_autosomes
        self._others: dict[str, str] = {}  # why to leave chromosomes out, of those of the markers at hand
        self._extracted_elsewhere = 0  # markers that --extract lists, on chromosomes that are left out
        self._of_multi_allelic: set[duplicates.Variant] = set()  # noted only if the word is ref or merged
        self._means_zeros, self._lists_wait = word in MEAN_ZEROS, reading.makes_filters_wait(word)
        self._dropped_as_haploid = False  # a dosage on 23, 24 or 26
        self._reading, self._autosomes = reading, reading.autosomes or reading.autosomes_if_known
        self._lists = {option: listed_in(getattr(reading, option)) for option in LISTS}
        self._extract, self._exclude = (marker_names(self._lists[each]) for each in ("extract", "exclude"))
        self._choices = {
            option: Choice(option, listed, declared_autosomes)
            for option, listed in (("chr", reading.chr), ("not-chr", reading.not_chr))
            if listed is not None
        }

    def choose_samples(self, labels: SourceLabels, path: Path | str) -> Sequence[int]:
        if not (samples := labels.samples):
            raise bad_file(path, "has no samples")
        rows: Sequence[int] = range(len(samples))
        if keep := self._lists["keep"]:
            rows, not_found = find_samples(keep, labels, "keep", path)
            if not rows:
                raise bad_file(
                    path, f"has none of the {not_found:,} samples to keep; its first is {samples[0]}"
                )
            self.left_out.update(samples_not_kept=len(samples) - len(rows), samples_not_found=not_found)
        if remove := self._lists["remove"]:
            listed, not_found = find_samples(remove, labels, "remove", path)
            gone, before = set(listed), len(rows)
            if not (rows := [row for row in rows if row not in gone]):
                raise bad_file(path, f"--remove leaves none of its {before:,} samples")
            self.left_out.update(samples_removed=before - len(rows), samples_to_remove_not_found=not_found)
        return rows

    def slabs(
        self, paths: Sequence[Path], first: Panel, survey: Survey, *, unread: bool
    ) -> Generator[Slab, None, None]:
        families = None  # of the first file that has any. An IID need be unique only within its family.
        sids = None  # likewise
        for number, path in enumerate(paths):
            panel = open_panel(path, self._reading) if number else first
            families = families or panel.families
            if not self.pedigree and (panel.pedigree or "").strip("Uu"):
                self.pedigree = panel.pedigree
            with closing(panel.unread if unread and panel.unread else panel.slabs) as slabs:
                if panel.samples != first.samples or panel.families not in (None, families):
                    raise bad_file(
                        path,
                        "does not list the samples of the files before it in the same order. If they are "
                        f"two cohorts, {HOW_TO_MERGE}",
                    )
                if panel.sids not in (None, sids := sids or panel.sids):
                    raise bad_file(path, "does not list the SIDs of the files before it in the same order")
                start, seen = len(self.markers), self.seen
                yield from (self._filter(survey.add(slab), path) for slab in slabs)
            if paths[1:] and self.seen == seen:
                raise bad_file(path, NO_MARKERS)
            self.files.append((str(path), self.markers[start:]))
            if self._reading.hard_calls and path.suffix != ".bed":
                self.left_out["read_as_hard_calls"] += len(self.markers) - start

    def refuse_unknown(self, name: str) -> None:
        """Refuses chromosomes that the cohort lacks, or were chosen as in people, who these may not be."""
        if self._autosomes and {"IX", "X"} <= self._census.counts.keys():
            raise bad_file(
                name,
                "numbers its chromosomes in Roman numerals, so its tenth would be left out as X; pass "
                "--all-chromosomes without --autosomes, and name those to leave out, as in --not-chr M",
            )
        as_human = self._autosomes or self._dropped_as_haploid
        for choice in self._choices.values():
            if not self._reading.one_of_two:
                choice.refuse_unknown(self._census.counts, name)
            as_human |= choice.took_for_human
        if as_human and not self.declared_autosomes:
            self._census.require_human(name)

    def refuse_losses(self, name: str) -> None:
        kept, dropped = len(self.markers), unusable(self.left_out)
        listed_out, extract = (
            (None, None) if self._lists_wait else map(self._lists.get, ("exclude", "extract"))
        )
        if listed_out and not self.left_out["dropped_excluded"]:
            refuse_table(listed_out, map(itemgetter(0), self.markers), "exclude")
        if self._extract is not None and extract:
            # A list may be much longer than the file or much shorter, so compare with the shorter.
            found = (
                kept + dropped + self.left_out["dropped_excluded"] + self.left_out["dropped_not_autosomal"]
            )
            # A table, such as a .bim, has one name on each line among its other fields.
            lines, elsewhere = len(extract.lines), self._extracted_elsewhere
            is_table = lines > 1 and found + elsewhere <= lines
            listed = (min(lines, len(self._extract)) if is_table else len(self._extract)) - elsewhere
            possible = min(listed, found + self.left_out["dropped_not_extracted"])
            remedy = f"check that the list names markers as the file does ({self.markers[0].name})"
            self._reading.refuse_loss(found, possible, f"{name}: --extract finds", remedy)
        remedy = "split multi-allelic markers with `bcftools norm -m-`"
        if fractional := self.left_out["dropped_fractional"]:
            remedy = f"{fractional:,} have fractional dosages, so pass --hard-calls to use their calls (GT)"
        self._reading.refuse_loss(kept, kept + dropped, f"{name}: --drop-unusable keeps", remedy)

    def without_second_lines(self, name: str) -> list[int] | None:
        """Leaves out each marker whose variant is also on a multi-allelic line, and returns the others.

        `bcftools merge` can write a variant on two lines. A carrier is then on only one of them, and would
        pass for 0/0 on the other. Returns None if there is no such marker.
        """
        positions = {variant.position for variant in self._of_multi_allelic}
        repeated = {
            column: marker
            for column, marker in enumerate(self.markers if positions else ())
            if marker.position in positions and duplicates.variants_of(marker) & self._of_multi_allelic
        }
        if not repeated:
            return None
        wanted = [marker for marker in repeated.values() if not self._unlisted(marker, name)]
        if wanted and not self._reading.drop_unusable:
            raise bad_file(
                name,
                f"{wanted[0]} is also on a multi-allelic line, whose carriers would be "
                "taken for 0/0; split your files with `bcftools norm -m-` before you merge them, or pass "
                "--drop-unusable to leave such markers out",
            )
        self.left_out["dropped_on_two_lines"] = len(repeated)
        for marker in repeated.values():
            self._positions[marker.chromosome].append(marker.position)
        return [column for column in range(len(self.markers)) if column not in repeated]

    def with_left_out(self, earlier: LeftOut) -> LeftOut:
        """Adds what has been left out here to what the source had lost before."""
        for chromosome, positions in earlier.positions.items():
            self._positions[chromosome].extend(positions)
        chromosomes = earlier.chromosomes | self._chromosomes
        return LeftOut(self._positions, chromosomes, (*earlier.unusable, *self._unusable))

    def steps(self, samples: int, markers: int) -> Iterator[Step]:
        """What each option left of a source of this size, in the order in which `_reason` applies them."""
        applied = ("keep", "remove") if self._lists_wait else LISTS
        asked = {option: listed.file for option in applied if (listed := self._lists[option])}
        asked |= {option: str(choice) for option, choice in self._choices.items()}
        asked |= {"autosomes": None} if self._reading.autosomes else {}
        for option, reasons in _STEPS.items():
            counts = {reason: self.left_out[reason] for reason in reasons if self.left_out[reason]}
            if self._lost_par[reasons[0]]:
                counts[LOST_PAR] = self._lost_par[reasons[0]]
            samples -= counts.get("samples_not_kept", 0) + counts.get("samples_removed", 0)
            markers -= sum(count for reason, count in counts.items() if reason.startswith("dropped"))
            if option in asked or counts:
                yield Step(option, asked.get(option), samples, markers, counts)

    def choose_markers(
        self, markers: list[Marker], flaws: dict[int, Flaw], path: Path | str
    ) -> Sequence[int]:
        """The places of those to keep among a source's next markers."""
        self._census.add(map(itemgetter(1, 2), markers))
        unscaled = {bare_name(markers[row].chromosome) for row, flaw in flaws.items() if flaw == "unscaled"}
        self._dropped_as_haploid |= bool(unscaled & species.NUMBERED)
        self.seen += len(markers)
        for row, flaw in flaws.items():
            if self._means_zeros and flaw == "multi_allelic":
                self._of_multi_allelic |= duplicates.variants_of(markers[row])
        self._unusable += [markers[row] for row in flaws if self._means_zeros]
        if self._autosomes or self._choices:
            chromosomes = set(map(itemgetter(1), markers))
            self._others = {each: reason for each in chromosomes if (reason := self._against(each))}
        if not (flaws or self._others or self._exclude) and self._extract is None:
            self.markers += markers
            return range(len(markers))
        reasons = [self._reason(marker, flaws.get(row), path) for row, marker in enumerate(markers)]
        self.left_out.update(f"dropped_{reason}" for reason in reasons if reason)
        rows = [row for row, reason in enumerate(reasons) if not reason]
        self.markers += [markers[row] for row in rows]
        for marker, reason in zip(markers, reasons, strict=True):
            if reason not in (None, "not_autosomal"):
                self._positions[marker.chromosome].append(marker.position)
        for each, reason in self._others.items():
            if not (reason == "not_autosomal" and self._reading.autosomes_later):
                self._chromosomes.add(each)
            if normalised(each, self.declared_autosomes) in PSEUDO_AUTOSOMAL:
                self._lost_par[f"dropped_{reason}"] += sum(marker.chromosome == each for marker in markers)
        return rows

    def _against(self, chromosome: str) -> str | None:
        if "chr" in self._choices and chromosome not in self._choices["chr"]:
            return "on_other_chromosomes"
        if chromosome in self._choices.get("not-chr", ()):
            return "on_excluded_chromosomes"
        return (
            "not_autosomal"
            if self._autosomes and not is_autosome(chromosome, self.declared_autosomes)
            else None
        )

    def _filter(self, slab: Slab, path: Path) -> Slab:
        rows = self.choose_markers(slab.markers, slab.flaws, path)
        return slab if len(rows) == len(slab.markers) else slab.take(rows)

    def _reason(self, marker: Marker, flaw: Flaw | None, path: Path | str) -> str | None:
        """Why the marker is left out, if it is."""
        if flaw == "negative_position":
            return flaw
        against = self._others.get(marker.chromosome)
        if against in ("on_other_chromosomes", "on_excluded_chromosomes"):
            self._extracted_elsewhere += marker.name in (self._extract or ())
            return against
        unlisted = self._unlisted(marker, path)
        if unlisted and (flaw or not self._lists_wait):
            return unlisted
        if against and (flaw or not self._reading.autosomes_later):
            return against
        if flaw and not self._reading.drop_unusable:
            raise bad_file(
                path, f"{marker} {_FLAWS[flaw]}, or pass --drop-unusable to leave such markers out"
            )
        return flaw

    def _unlisted(self, marker: Marker, path: Path | str) -> str | None:
        if self._extract is not None and not self._is_listed(marker.name, self._extract, "extract", path):
            return "not_extracted"
        if self._exclude and self._is_listed(marker.name, self._exclude, "exclude", path):
            return "excluded"
        return None

    def _is_listed(self, name: str, names: set[str], option: str, path: Path | str) -> bool:
        if name in names:
            return True
        if " " in name and (listed := self._lists[option]) and listed.file and names.issuperset(split(name)):
            remedy = "rename it, or pass a list in Python"
            raise bad_file(path, f"{name!r} has a space, at which --{option} cuts names; {remedy}")
        return False
