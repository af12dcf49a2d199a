"""Selects samples and markers by their labels, from files as they are read and from any other source."""

import os
from array import array
from collections import Counter, defaultdict
from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import closing
from dataclasses import replace
from numbers import Integral
from operator import itemgetter
from pathlib import Path

import numpy as np

from kinmul.data import species
from kinmul.data.cohorts import duplicates
from kinmul.data.cohorts.files import open_panel
from kinmul.data.cohorts.reading import NameList, Names, Reading
from kinmul.data.formats import bed_bands
from kinmul.data.labels import DECLARED, Marker, SourceLabels, Step, bare_name, is_autosome, label_text
from kinmul.data.panel import NO_MARKERS, Flaw, Panel, Slab, bad_file, check_name
from kinmul.data.rows.transposed import Transposed
from kinmul.data.text import read_text, split
from kinmul.errors import Refused

_FLAWS: dict[Flaw, str] = {
    "multi_allelic": "is multi-allelic; split it with `bcftools norm -m-`",
    "fractional": "has fractional dosages, which are never rounded; pass --hard-calls to use the file's "
    "own calls (GT) if it has any",
    "unscaled": "has DS without GT on X, Y or MT, where 1 may be one copy or all; give its GT too",
    "polyploid": "has calls of more than two alleles; correct them",
}
_NO_FAMILY = "0"  # as PLINK writes it
_WRITE_ZERO = "write 0 as the FID of each sample to keep from a cohort that has no families"
_WRITE_TAB = "write FID (0 for none), a tab and IID"
_LIST_OF_IDS = "keep and extract take a file or a flat list of IDs"
_ON_READING = ("dropped_negative_position", "read_as_hard_calls")


def unusable(report: dict[str, int]) -> int:
    """How many markers --drop-unusable left out."""
    return sum(report.get(f"dropped_{flaw}", 0) for flaw in _FLAWS)


def read_lists(reading: Reading) -> Reading:
    """Call it before several sources share the options: a pipe or an iterator gives its lines only once."""
    return replace(reading, keep=_listed(reading.keep), extract=_listed(reading.extract))


def read_panels(
    paths: Sequence[Path], name: str, reading: Reading
) -> tuple[Transposed | bed_bands.Bands, SourceLabels, list[Step], Mapping[str, Sequence[int]]]:
    """The chosen calls, their labels, the steps that chose them, and the places of the other markers."""
    selection = Selection(reading, species.declared_by_all(paths))
    first = open_panel(paths[0], reading)
    with closing(first.slabs), closing(selection.slabs(paths, first)) as slabs:
        rows = selection.choose_samples(first.samples, first.families, paths[0])
        families = first.families and [first.families[row] for row in rows]
        labels = SourceLabels([first.samples[row] for row in rows], families, selection.markers)
        if not reading.allow_duplicate_ids:
            duplicates.refuse_duplicate_ids(name, labels)
        if reading.keep is None and bed_bands.suits(paths, len(rows)):
            by_sample = bed_bands.rows_of(paths, slabs, len(rows))
        else:
            kept = None if reading.keep is None else np.array(rows)
            by_sample = Transposed((slab.calls for slab in slabs), len(first.samples), kept)
    selection.refuse_unknown_species(name)
    if paths[1:] and not reading.allow_duplicate_markers:
        duplicates.refuse_overlap(selection.files, selection.declared_autosomes)
    if selection.markers:
        selection.refuse_losses(name)
    counts = {what: count for what in _ON_READING if (count := selection.left_out[what])}
    markers = selection.seen - counts.get("dropped_negative_position", 0)
    read = Step("read", short_name(paths), len(first.samples), markers, counts)
    steps = [read]
    if selection.declared_autosomes:
        steps.append(Step(DECLARED, selection.declared_autosomes, read.samples, markers, {}))
    steps += selection.steps(read.samples, read.markers)
    return by_sample, labels, steps, selection.places_left_out


def short_name(paths: Sequence[Path]) -> str:
    """Without folders, since it goes into the provenance, which others may read."""
    return paths[0].name + (f" with {len(paths) - 1} more files" if paths[1:] else "")


class Selection:
    def __init__(self, reading: Reading, declared_autosomes: int | None) -> None:
        self.markers: list[Marker] = []
        self.files: list[tuple[str, list[Marker]]] = []  # the same markers, by the file that gave them
        self.left_out: Counter[str] = Counter()
        self.places_left_out: dict[str, array[int]] = defaultdict(lambda: array("q"))
        self.seen = 0  # markers, whether kept or not
        self._census = species.Census()  # of all those markers
        self.declared_autosomes = declared_autosomes
        self._others: set[str] = set()  # chromosomes to leave out, among those of the markers at hand
        self._dropped_as_haploid = False  # a dosage on 23, 24 or 26
        self._reading, self._autosomes = reading, reading.autosomes or reading.autosomes_if_known
        self._keep, self._names = _listed(reading.keep), _listed(reading.extract)
        self._extract = {name for line in self._names.lines for name in line} if self._names else None

    def choose_samples(
        self, samples: list[str], families: list[str] | None, path: Path | str
    ) -> Sequence[int]:
        """As in PLINK, a line is an IID, or an FID and an IID."""
        if not samples:
            raise bad_file(path, "has no samples")
        if self._keep is None:
            return range(len(samples))
        lines = _sample_lines(self._keep, samples, families)
        wanted = {tuple(line[:2]) for line in lines}
        wanted = wanted if families else _without_families(wanted, set(samples), path)
        present = list(zip(families or [_NO_FAMILY] * len(samples), samples, strict=True))
        rows = [row for row, ids in enumerate(present) if ids in wanted or ids[1:] in wanted]
        if not rows:
            raise bad_file(
                path, f"has none of the {len(wanted):,} samples to keep; its first is {samples[0]}"
            )
        _refuse_shared_iids([present[row] for row in rows], wanted, path)
        self.left_out["samples_not_kept"] = len(present) - len(rows)
        self.left_out["samples_not_found"] = len(wanted.difference(present, (ids[1:] for ids in present)))
        return rows

    def slabs(self, paths: Sequence[Path], first: Panel) -> Generator[Slab, None, None]:
        families = None  # of the first file that has any. An IID need be unique only within its family.
        for number, path in enumerate(paths):
            panel = open_panel(path, self._reading) if number else first
            families = families or panel.families
            with closing(panel.slabs):
                if panel.samples != first.samples or panel.families not in (None, families):
                    raise bad_file(path, "does not list the samples of the files before it in the same order")
                start, seen = len(self.markers), self.seen
                yield from (self._filter(slab, path) for slab in panel.slabs)
            if paths[1:] and self.seen == seen:
                raise bad_file(path, NO_MARKERS)
            self.files.append((str(path), self.markers[start:]))
            if self._reading.hard_calls and path.suffix != ".bed":
                self.left_out["read_as_hard_calls"] += len(self.markers) - start

    def refuse_unknown_species(self, name: str) -> None:
        """Refuses if markers were chosen by their chromosomes as in people, who these may not be."""
        if not self.declared_autosomes and (self._autosomes or self._dropped_as_haploid):
            self._census.require_human(name)

    def refuse_losses(self, name: str) -> None:
        kept, dropped = len(self.markers), unusable(self.left_out)
        if self._extract is not None:
            # A list may be much longer than the file or much shorter, so compare with the shorter.
            found = kept + dropped + self.left_out["dropped_not_autosomal"]
            possible = min(len(self._extract), found + self.left_out["dropped_not_extracted"])
            remedy = f"check that the list names markers as the file does ({self.markers[0].name})"
            self._reading.refuse_loss(found, possible, f"{name}: --extract finds", remedy)
        remedy = "split multi-allelic markers with `bcftools norm -m-`"
        if fractional := self.left_out["dropped_fractional"]:
            remedy = f"{fractional:,} have fractional dosages, so pass --hard-calls to use their calls (GT)"
        self._reading.refuse_loss(kept, kept + dropped, f"{name}: --drop-unusable keeps", remedy)

    def steps(self, samples: int, markers: int) -> Iterator[Step]:
        """What each option left of a source of this size, in the order in which `_reason` applies them."""
        reading = self._reading
        for option, listed, asked, reasons in (
            ("keep", self._keep, reading.keep is not None, ["samples_not_kept", "samples_not_found"]),
            ("extract", self._names, reading.extract is not None, ["dropped_not_extracted"]),
            ("autosomes", None, reading.autosomes, ["dropped_not_autosomal"]),
            ("drop-unusable", None, False, [f"dropped_{flaw}" for flaw in _FLAWS]),
        ):
            counts = {reason: self.left_out[reason] for reason in reasons if self.left_out[reason]}
            samples -= counts.get("samples_not_kept", 0)
            markers -= sum(count for reason, count in counts.items() if reason.startswith("dropped"))
            if asked or counts:
                yield Step(option, listed.file if listed else None, samples, markers, counts)

    def choose_markers(
        self, markers: list[Marker], flaws: dict[int, Flaw], path: Path | str
    ) -> Sequence[int]:
        """The places of those to keep among a source's next markers."""
        self._census.add(map(itemgetter(1, 2), markers))
        unscaled = {bare_name(markers[row].chromosome) for row, flaw in flaws.items() if flaw == "unscaled"}
        self._dropped_as_haploid |= bool(unscaled & species.NUMBERED)
        self.seen += len(markers)
        if self._autosomes:
            chromosomes = {marker.chromosome for marker in markers}
            self._others = {each for each in chromosomes if not is_autosome(each, self.declared_autosomes)}
        if not (flaws or self._others) and self._extract is None:
            self.markers += markers
            return range(len(markers))
        reasons = [self._reason(marker, flaws.get(row), path) for row, marker in enumerate(markers)]
        self.left_out.update(f"dropped_{reason}" for reason in reasons if reason)
        rows = [row for row, reason in enumerate(reasons) if not reason]
        self.markers += [markers[row] for row in rows]
        for marker, reason in zip(markers, reasons, strict=True):
            if reason not in (None, "not_autosomal"):
                self.places_left_out[marker.chromosome].append(marker.position)
        return rows

    def _filter(self, slab: Slab, path: Path) -> Slab:
        rows = self.choose_markers(slab.markers, slab.flaws, path)
        return slab if len(rows) == len(slab.markers) else slab.take(rows)

    def _reason(self, marker: Marker, flaw: Flaw | None, path: Path | str) -> str | None:
        """Why the marker is left out, if it is."""
        if flaw == "negative_position":
            return flaw
        if self._extract is not None and marker.name not in self._extract:
            cut_at_spaces = " " in marker.name and self._names and self._names.file
            if cut_at_spaces and self._extract.issuperset(split(marker.name)):
                remedy = "rename it, or pass a list in Python"
                raise bad_file(path, f"{marker.name!r} has a space, at which --extract cuts names; {remedy}")
            return "not_extracted"
        if marker.chromosome in self._others:
            return "not_autosomal"
        if flaw and not self._reading.drop_unusable:
            raise bad_file(
                path, f"{marker} {_FLAWS[flaw]}, or pass --drop-unusable to leave such markers out"
            )
        return flaw


def _without_families(
    wanted: set[tuple[str, ...]], samples: set[str], path: Path | str
) -> set[tuple[str, ...]]:
    """A list that gives any of these samples the FID 0 is read as plink2 reads it. Others go by the IID."""
    named = [ids[1] for ids in wanted if len(ids) == 2 and ids[1] in samples]
    if any((_NO_FAMILY, iid) in wanted for iid in named):
        return {ids[1:] if ids[:-1] == (_NO_FAMILY,) else ids for ids in wanted}
    if shared := [iid for iid, count in Counter(named).items() if count > 1]:
        raise bad_file(path, f"--keep lists {min(shared)!r} in several families; {_WRITE_ZERO}")
    return {ids[-1:] for ids in wanted}


def refuse_borrowed_lines(keep: Names | NameList | None, a: SourceLabels, b: SourceLabels, name: str) -> None:
    """One list serves two cohorts, and a line for a sample that A has kept must keep no stranger in B.

    If B has no other lines, though, the list can only mean the same people in both.
    """
    if not ((listed := _listed(keep)) and a.samples and b.samples):
        return
    lines = _sample_lines(listed, a.samples, a.families)
    in_a, in_b = set(a.samples), set(b.samples)
    for one, other in zip(lines, _sample_lines(listed, b.samples, b.families), strict=True):
        whole, cut = one[:2][-1], other[:2][-1]
        if " " in whole and whole != cut and whole in in_a and cut in in_b:
            raise bad_file(
                name, f"a line of --keep could mean {cut!r} or the other cohort's {whole!r}; {_WRITE_TAB}"
            )
    if a.families and not b.families:
        theirs = {
            ids for ids in zip(a.families, a.samples, strict=True) if ids[0] not in (_NO_FAMILY, ids[1])
        }
        used = {ids for line in lines if (ids := tuple(line[:2]))[-1] in in_b}
        own = {ids[-1] for ids in used - theirs}
        if own and (doubtful := in_b - own) and not any(ids[:-1] == (_NO_FAMILY,) for ids in used):
            raise bad_file(name, f"--keep may mean the other cohort's {min(doubtful)!r}; {_WRITE_ZERO}")


def _refuse_shared_iids(
    chosen: list[tuple[str, str]], wanted: set[tuple[str, ...]], path: Path | str
) -> None:
    """Pedigrees often number the members of every family from 1, and a bare IID would keep them all."""
    unique = dict.fromkeys(chosen)
    families = Counter(iid for _, iid in unique)
    if shared := [iid for fid, iid in unique if families[iid] > 1 and (fid, iid) not in wanted]:
        raise bad_file(
            path,
            f"--keep lists {shared[0]!r} without a family, and {families[shared[0]]:,} families have a "
            "sample of that ID; write FID and IID on each line",
        )


def _listed(names: Names | NameList | None) -> NameList | None:
    if names is None or isinstance(names, NameList):
        return names
    if isinstance(names, str | os.PathLike):
        check_name(Path(names))
        read = list(_lines(Path(names)))
        return NameList([fields for fields, _ in read], Path(names).name, [text for _, text in read])
    if isinstance(names, bytes) or not isinstance(names, Iterable) or getattr(names, "ndim", 1) != 1:
        raise Refused("bad-input", f"{_LIST_OF_IDS}, and not this {type(names).__name__}")
    if hasattr(names, "dims"):  # the entries of a DataArray are DataArrays
        names = np.asarray(names).tolist()
    return NameList([[_id(name)] for name in names], None, [])


def _id(name: object) -> str:
    """An integer is an ID, as it is in the index of a DataFrame, and never the number of a row."""
    if isinstance(name, bool) or not isinstance(name, str | bytes | Integral):
        raise Refused("bad-input", f"{_LIST_OF_IDS}, and {name!r:.60} is no ID; FID and IID go in a file")
    return label_text(name)


def _lines(path: Path) -> Iterator[tuple[list[str], str]]:
    columns = None
    for _, text in read_text(path):
        if (fields := split(text))[0] == "#IID":  # a .psam without families, whose second column is not an ID
            columns = 1
        elif not fields[0].startswith("#"):
            yield fields[:columns], "\t".join(text.split("\t")[:columns])


def _sample_lines(listed: NameList, samples: list[str], families: list[str] | None) -> list[list[str]]:
    """VCF and DataFrames allow spaces in IDs. If the cohort has any, only tabs surely divide a line."""
    if not listed.texts:
        return listed.lines
    spaced = any(split(each) != [each] for each in (*samples, *(families or ())))
    known, lines = set(samples), []
    for fields, text in zip(listed.lines, listed.texts, strict=True):
        by_tabs = text.split("\t")[:2]
        cut, whole = fields[:2][-1], by_tabs[-1]
        if not spaced and (len(split(by_tabs[0])) > 1 or len(split(whole)) < 2):  # nor has the line
            lines.append(fields)
            continue
        spaced_iid = len(by_tabs) == 1 and len(fields) > 2 and split(text, 1)[1] in known
        if (
            cut != whole.strip(" ")
            and cut in known
            and (spaced_iid or (whole in known) != (len(by_tabs) == 2))
        ):
            raise bad_file(
                listed.file or "",
                f"the line {text!r} could mean {cut!r} or {whole!r}; {_WRITE_TAB}",
            )
        if spaced_iid and whole not in known:
            by_tabs = split(text, 1)
        lines.append(by_tabs if by_tabs[-1] in known else fields)
    return lines
