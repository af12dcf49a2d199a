"""The samples and markers that a researcher chose, out of files that are stored marker by marker."""

import os
from collections import Counter
from collections.abc import Collection, Generator, Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from kinmul.errors import Refused
from kinmul.genotypes.files import Location, open_panel
from kinmul.genotypes.formats.panel import Flaw, Panel, Slab, bad_file, read_lines
from kinmul.genotypes.labels import Labels, Marker, is_autosome
from kinmul.genotypes.tiles import Tiles
from kinmul.kernel import Packed

Names = Location | Collection[str]  # a file that lists them, or the names themselves

_FLAWS: dict[Flaw, str] = {
    "multi_allelic": "is multi-allelic; split it with `bcftools norm -m-`",
    "fractional": "has fractional dosages, which are never rounded; make hard calls of them with "
    "`plink2 --make-pgen erase-dosage`",
    "polyploid": "has calls of more than two alleles; mend them",
}


@dataclass(frozen=True)
class Selection:
    keep: Names | None
    extract: Names | None
    drop_unusable: bool
    autosomes: bool

    def refuse_lists(self, name: str) -> None:
        if self.keep is not None or self.extract is not None:
            raise Refused(
                "bad-input",
                f"--keep and --extract choose from files that have IDs, not from {name}; slice it",
            )


def read_panels(paths: Sequence[Path], selection: Selection) -> tuple[Tiles, Labels, dict[str, int]]:
    """The chosen calls, their labels, and counts of what was left out."""
    sieve = _Sieve(selection)
    first = open_panel(paths[0])
    with closing(first.slabs), closing(sieve.calls(paths, first)) as calls:
        rows = sieve.choose_samples(first, paths[0])
        tiles = Tiles(calls, len(first.samples), None if selection.keep is None else np.array(rows))
    families = first.families and [first.families[row] for row in rows]
    return tiles, Labels([first.samples[row] for row in rows], families, sieve.markers), dict(+sieve.left_out)


class _Sieve:
    def __init__(self, selection: Selection) -> None:
        self.markers: list[Marker] = []
        self.left_out: Counter[str] = Counter()
        self._selection = selection
        self._extract = None
        if selection.extract is not None:
            self._extract = {name for line in _lines(selection.extract) for name in line}

    def choose_samples(self, panel: Panel, path: Path) -> Sequence[int]:
        """As in PLINK, a line is an IID, or an FID and an IID. A file without FIDs goes by the IID alone."""
        if not panel.samples:
            raise bad_file(path, "has no samples")
        if self._selection.keep is None:
            return range(len(panel.samples))
        wanted = {
            tuple(line[:2] if panel.families else line[:2][-1:]) for line in _lines(self._selection.keep)
        }
        present = list(zip(panel.families or panel.samples, panel.samples, strict=True))
        rows = [row for row, ids in enumerate(present) if ids in wanted or ids[1:] in wanted]
        if not rows:
            raise bad_file(
                path, f"has none of the {len(wanted):,} samples to keep; its first is {panel.samples[0]}"
            )
        self.left_out["samples_not_kept"] = len(present) - len(rows)
        self.left_out["samples_not_found"] = len(wanted.difference(present, (ids[1:] for ids in present)))
        return rows

    def calls(self, paths: Sequence[Path], first: Panel) -> Generator[Packed, None, None]:
        families = None  # of the first file that has any. An IID need be unique only within its family.
        for number, path in enumerate(paths):
            panel = open_panel(path) if number else first
            families = families or panel.families
            with closing(panel.slabs):
                if panel.samples != first.samples or panel.families not in (None, families):
                    raise bad_file(path, "does not list the samples of the files before it in the same order")
                yield from (self._sift(slab, path) for slab in panel.slabs)

    def _sift(self, slab: Slab, path: Path) -> Packed:
        reasons = [self._reason(marker, slab.flaws.get(row), path) for row, marker in enumerate(slab.markers)]
        self.left_out.update(f"dropped_{reason}" for reason in reasons if reason)
        rows = [row for row, reason in enumerate(reasons) if not reason]
        self.markers += [slab.markers[row] for row in rows]
        return slab.calls if len(rows) == len(reasons) else slab.calls[rows]

    def _reason(self, marker: Marker, flaw: Flaw | None, path: Path) -> str | None:
        """Why the marker is left out, if it is."""
        if self._extract is not None and marker.name not in self._extract:
            return "not_extracted"
        if self._selection.autosomes and not is_autosome(marker.chromosome):
            return "not_autosomal"
        if flaw and not self._selection.drop_unusable:
            raise bad_file(
                path, f"{marker} {_FLAWS[flaw]}, or pass --drop-unusable to leave such markers out"
            )
        return flaw


def _lines(names: Names) -> Iterator[list[str]]:
    if not isinstance(names, str | os.PathLike):
        yield from ([name] for name in names)
        return
    columns = None
    for _, fields in read_lines(Path(names)):
        if fields[0] == "#IID":  # a .psam without families, whose second column is not an ID
            columns = 1
        elif not fields[0].startswith("#"):
            yield fields[:columns]
