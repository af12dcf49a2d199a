"""Works out which relationship matrix a provenance describes, from the researcher's own marker files."""

import shlex
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinmul.client.export.grm_notes import BY_ALL_MARKERS, is_by_all_markers
from kinmul.client.marker_files import OPTIONS, ByMarker, MarkerOptions
from kinmul.client.transport.transfer import in_parallel
from kinmul.client.verify import recheck_grm
from kinmul.data.cohorts.source import Source
from kinmul.data.labels import is_haploid
from kinmul.errors import Corrupt, Refused


class GivenFiles(NamedTuple):
    """What `verify` was told of a matrix's options."""

    files: Sequence[ByMarker | None]  # as `marker_files.OPTIONS` lists them
    at_mean: bool
    folders: Sequence[Path]  # where to look for a file that the provenance names
    taken: list[str]  # it receives the options that the provenance supplies


class Formula:
    def __init__(
        self, notes: dict[str, Any], sources: Sequence[Source], given: GivenFiles, path: Path
    ) -> None:
        reducer = notes.get("provenance", {}).get("plan", {}).get("reducer", {})
        recorded = reducer.get("lists", {})
        self.at_mean = given.at_mean or "at_mean" in reducer
        self._by_all_markers = is_by_all_markers(notes.get("provenance", {}))
        self.caveats = (BY_ALL_MARKERS,) * self._by_all_markers
        by_chromosome, leave_out = "by_chromosome" in recorded, "leave_out" in recorded
        read_freq, weights, partition = (
            _find(recorded[kind]["file"], option, given.folders, path)
            if own is None and kind in recorded and not (kind == "groups" and by_chromosome)
            else own
            for (kind, option), own in zip(OPTIONS.items(), given.files, strict=True)
        )
        options = MarkerOptions(
            read_freq, weights, partition, by_chr=by_chromosome and not leave_out, loco=leave_out
        )
        matched = options.match(sources)
        found = zip(OPTIONS.values(), (read_freq, weights, partition), given.files, strict=True)
        taken = [f"{option} {shlex.quote(str(file))}" for option, file, own in found if file is not own]
        taken += ["--missing mean"] * (self.at_mean > given.at_mean) + ["--loco"] * leave_out
        taken += ["--by-chr"] * (by_chromosome and not leave_out)
        given.taken.extend([" ".join(taken)] if taken else [])
        for (kind, option), digest in zip(OPTIONS.items(), matched.lists.digests(), strict=True):
            if notes and digest != recorded.get(kind, {}).get("digest"):
                raise Refused(
                    "bad-input", f"{path} was not made with these {kind}; give it the same {option}, if any"
                )
        self._frequencies, self._weights, groups = matched.lists
        self.group = None if groups is None else notes.get("name")
        if groups is not None:
            if notes.get("name") not in matched.names:
                raise Refused("bad-input", f"the .grm.json of {path} does not name one of these groups")
            # Any copy of a matrix may have any name. But one that bears another group's would mislead.
            named = [name for name in matched.names if path.name.rpartition(".grm.")[0].endswith(f".{name}")]
            if named and notes["name"] not in named:
                raise Corrupt(f"{path} is the matrix {notes['name']} by its provenance; rename it")
            is_used = (groups == matched.names.index(notes["name"])) != leave_out
            self._weights = is_used * (1.0 if self._weights is None else self._weights)
        self._totals, self._haploid = (
            sum(map(_totals, sources[1:]), _totals(sources[0])),
            is_haploid(sources[0].steps),
        )

    def standardisation(self, method: str) -> NDArray[np.float64]:
        lists = self._frequencies, self._weights
        return recheck_grm.standardisation(
            self._totals,
            method,
            *lists,
            haploid=self._haploid,
            at_mean=self.at_mean,
            by_all_markers=self._by_all_markers,
        )


def _totals(source: Source) -> NDArray[np.int64]:
    parts = in_parallel(
        lambda span: recheck_grm.totals(source.packed(*span), source.markers), list(source.spans())
    )
    return sum(parts, start=np.zeros((2, source.markers), np.int64))


def _find(name: str | None, option: str, folders: Sequence[Path], result: Path) -> Path:
    for folder in folders if name else ():
        if (path := folder / Path(name or "").name).is_file():
            return path
    raise Refused("bad-input", f"{result} was made with {option}{f' {name}' * bool(name)}; give that too")
