"""The result of a kinship job."""

import math
import os
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cached_property, partial
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, cast

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import kinship, unrelated
from kinmul.analyses.kinship import CALLS, THIRD_DEGREE, coefficients, degrees
from kinmul.analyses.pc_relate import PAIRS_OF
from kinmul.analyses.review import Review, Reviewer, some_of
from kinmul.client import facts
from kinmul.client.export import kin0, pcs
from kinmul.client.tiles import records
from kinmul.client.tiles.manifests import stored_tiles
from kinmul.client.tiles.stored import Described, StoredResult
from kinmul.client.transport.transfer import Progress
from kinmul.data.cohorts.identity import RowNumbers
from kinmul.data.cohorts.name_lists import find_samples, listed_in
from kinmul.data.cohorts.reading import NameList, Names
from kinmul.data.id_blocks import prefetch
from kinmul.data.labels import ROW_NUMBERS, SourceLabels, Step
from kinmul.errors import Refused
from kinmul.protocol.models import PoorlyCalled

if TYPE_CHECKING:
    import pandas

NAMED = 20  # samples in a note


class Pairs(StoredResult):
    """Pairs of samples with their counts, as `PAIR` records. Iterating gives some tiles' at a time."""

    _review: Review | None = None  # once all pairs have been seen

    def __iter__(self) -> Iterator[NDArray[np.void]]:
        return self.tiles()

    def __repr__(self) -> str:
        only = f", {describe_new(self)}" if self.new_from else ""
        return f"<kinmul.Pairs of job {self.outline.job}: {facts.extent(self.shape)} samples{only}>"

    def _repr_html_(self) -> str:
        only = {"lists": describe_new(self)} if self.new_from else {}
        return facts.html(facts.of_result(self.outline, self.shape) | only)

    @property
    def new_from(self) -> tuple[int, int] | None:
        """The first new row and column, if the job lists only the pairs with a new sample. Otherwise None."""
        row, column = kin0.new_from(self)
        return (row, column) if row or column else None

    def describe(self) -> str:
        """Says how the pairs were computed, and whether they are only the new ones."""
        method = "by PC-Relate, checked" if pcs.has_model(self) else "exact and checked"
        lines = [f"Pairs over {self._markers_compared:,} markers, {method}."]
        if pcs.has_model(self):
            for step in self.provenance["model"]["steps"][-1:]:  # a model uploaded by hand may have none
                lines.append(
                    f"Ancestry was fitted by {step['counts'].get('components')} components among "
                    f"{step['samples']:,} training samples."
                )
        if self.new_from:
            lines.append(f"It has {describe_new(self)}, and none among the earlier samples.")
        return "\n".join(lines)

    def tiles(self, progress: Progress | None = None) -> Iterator[NDArray[np.void]]:
        """Yields the pairs of some tiles at a time, so that they need not all fit in memory.

        Args:
            progress: Is called with the number of tiles read, and their total.
        """
        return (pairs for pairs, _ in self._parts(progress))

    def read(self) -> NDArray[np.void]:
        """Downloads all pairs, ordered by row and column."""
        return records.in_order(np.concatenate([np.empty(0, PAIRS_OF[self.outline.reducer]), *self]))

    def to_pandas(self) -> "pandas.DataFrame":
        """The columns of a .kin0 file, with the kinship not rounded. It needs pandas."""
        import pandas

        pairs = self.read()
        _warn(self.poorly_called())
        named, places = zip(
            *(np.unique(pairs[side], return_inverse=True) for side in ("row", "column")), strict=True
        )
        who = {
            heading: np.array(ids, object)[place]
            for place, columns in zip(
                places, self.identities(*(rows.tolist() for rows in named)), strict=True
            )
            for heading, ids in columns.items()
        }
        counts = {name.upper(): pairs[name] for name in ("nsnp", "hethet", "ibs0")}
        return pandas.DataFrame({**who, **counts, "KINSHIP": coefficients(pairs), "DEGREE": degrees(pairs)})

    def save(self, path: str | os.PathLike[str], progress: Progress | None = None) -> int:
        """Writes a .kin0 file, and returns the number of pairs.

        Args:
            path: The file to write. The provenance goes to the same name with .json added.
            progress: Is called with the number of tiles read, and their total.
        """
        count = self._save(Path(path), progress)
        self._warn()
        return count

    def _save(self, path: Path, progress: Progress | None, lists: Mapping[Path, list[int]] = {}) -> int:
        """Writes these `lists` of samples too."""
        poor, reviewer = self.poorly_called(), reviewer_of(self)
        self._review = kin0.save(self, self.tiles(progress), path, poor, reviewer, lists)
        return sum(self._review.degrees.values())

    def _warnings_of_entries(self) -> list[str]:
        poor = self.poorly_called()
        return [
            *([describe_poorly_called(poor)] if poor else []),
            *self.review().warnings(),
            *pcs.warnings_of(self),
        ]

    def _notes(self) -> dict[str, object]:
        return kin0.notes_of(self, self.poorly_called(), self.review())

    def poorly_called(self, threshold: float | None = None) -> list[PoorlyCalled]:
        """The samples that have too few calls to be told from a relative at the threshold.

        Each has `.cohort` (1 or 2), `.row`, `.fid`, `.iid` and `.calls`. A job that lists only the new
        pairs judges only the new samples.

        Args:
            threshold: By default the job's minimum, or 0.0442 if it had none.
        """
        return poorly_called(self, self._edge_calls, self.outline.minimum if threshold is None else threshold)

    def review(self) -> Review:
        """Counts the pairs by degree, and finds samples with unusually many relatives, and likely swaps."""
        if self._review is None:
            reviewer = reviewer_of(self)
            for pairs in self:
                reviewer.add(pairs)
            self._review = reviewer.review(self.poorly_called())
        return self._review

    def unrelated(self, threshold: float | None = None, prefer: Names | None = None) -> list[int]:
        """The row numbers of a large set of samples in which no pair's kinship is above the threshold.

        It has no sample that is `poorly_called`. Of the others it keeps at least as many as
        `plink2 --king-cutoff` does, and of two duplicates the one with more calls if that costs no sample.

        Args:
            threshold: By default the job's minimum, or 0.0442 if it had none.
            prefer: Samples to keep if possible, such as an earlier release's set, as `keep` takes them. The
                set may then be smaller.
        """
        threshold = self.cutoff(threshold)
        _warn(self.poorly_called(threshold))
        return RowNumbers(unrelated_rows(self, threshold, listed_in(prefer)), self.ids[0])

    def save_unrelated(
        self, path: str | os.PathLike[str], threshold: float | None = None, prefer: Names | None = None
    ) -> int:
        """Writes the samples of `unrelated` as `plink2 --keep` takes them, and returns how many there are.

        Args:
            path: The file to write, with FID and IID on each line.
            threshold: By default the job's minimum, or 0.0442 if it had none.
            prefer: Samples to keep if possible, such as an earlier release's set, as `keep` takes them. The
                set may then be smaller.
        """
        return kin0.save_samples(self, self.unrelated(threshold, prefer), Path(path))

    def cutoff(self, threshold: float | None = None) -> float:
        """The threshold that `unrelated` uses.

        Raises `Refused` if this job's pairs cannot give such a set.

        Args:
            threshold: By default the job's minimum, or 0.0442 if it had none.
        """
        job, minimum = self.outline.job, self.outline.minimum
        if not self.outline.within:
            raise Refused(
                "bad-input",
                f"job {job} has the pairs between two cohorts, and an unrelated set needs those within one",
            )
        require_all_pairs(job, self.new_from)
        if threshold is None:
            return THIRD_DEGREE if minimum is None else minimum
        if not threshold >= (-math.inf if minimum is None else minimum):
            raise Refused(
                "bad-input",
                f"job {job} has no pairs below {minimum}; for a threshold of {threshold}, lower the minimum",
            )
        return threshold

    def _parts(self, progress: Progress | None = None) -> Iterator[tuple[NDArray[np.void], NDArray[np.void]]]:
        """Some PAIR and CALLS records at a time."""
        how = {"within": self.outline.within, "turned": self.outline.transposed}
        parts = self._each_part(PAIRS_OF[self.outline.reducer], CALLS, progress=progress)
        return (kinship.as_asked(pairs, calls, **how) for pairs, calls in parts)

    @cached_property
    def _edge_calls(self) -> list[NDArray[np.void]]:
        """CALLS records, among which are all those of the tiles along the table's top and left edges."""
        if not _lists_calls(self):
            return []
        if self._is_small:
            return [calls for _, calls in self._parts()]
        tiles, across = stored_tiles(self.outline), self.outline.grid[1]
        edges = tiles[(tiles < across) | (tiles % across == 0)].tolist()
        expand = partial(
            kinship.expand,
            record=PAIRS_OF[self.outline.reducer],
            within=self.outline.within,
            turned=self.outline.transposed,
        )
        return list(self.each_tile(edges, lambda _, data: expand(data)[1]))


def poorly_called(
    pairs: Described, calls: Iterable[NDArray[np.void]], threshold: float | None
) -> list[PoorlyCalled]:
    """Names the poorly called samples among the tiles' CALLS records."""
    markers = pairs.provenance.get("markers_compared", pairs.outline.markers)
    found = kinship.poorly_called(np.concatenate([np.empty(0, CALLS), *calls]), markers, threshold)
    named = []
    for side, ids in enumerate(pairs.ids if len(found) else ()):
        prefetch(ids.samples, (own := found[found["side"] == side])["sample"])
        for _, row, called, _ in own.tolist():
            fid = ids.families[row] if ids.families else None
            named.append(PoorlyCalled(cohort=side + 1, row=row, fid=fid, iid=ids.iid(row), calls=called))
    return named


def reviewer_of(pairs: Described) -> Reviewer:
    sides = pairs.ids[: 1 if pairs.outline.within else 2]
    steps = (step["step"] for side in pairs.provenance.get("inputs", ()) for step in side["steps"])
    by_rows = ROW_NUMBERS in steps
    return Reviewer(sides, pairs.shape, pairs.outline.minimum, kin0.new_from(pairs), by_rows=by_rows)


def describe_new(pairs: Described) -> str:
    return facts.new_pairs(kin0.new_from(pairs), pairs.shape, within=pairs.outline.within)


def require_all_pairs(job: str, new_from: tuple[int, int] | None) -> None:
    if new_from:
        raise Refused("bad-input", f"job {job} has only the new pairs, and an unrelated set needs all")


def unrelated_rows(
    pairs: Pairs,
    threshold: float,
    prefer: NameList | None = None,
    note: Callable[[str], None] = warnings.warn,
) -> list[int]:
    """As `Pairs.unrelated`, without its warning of poorly called samples."""
    related, duplicates, called, supported = [], [], dict[int, int](), set[int]()
    for tile, calls in pairs._parts():
        _refuse_unlisted_calls(pairs, tile)
        above = _above(tile, threshold)
        supported.update(chain.from_iterable(_supported(pairs, above)))
        related.append(np.column_stack([above["row"], above["column"]]))
        same = kinship.are_one_person(above) | kinship.are_identical_lines(above)
        duplicates += above[same][["row", "column"]].tolist()
        called.update(calls[["sample", "called"]].tolist())
    poor = {each.row for each in pairs.poorly_called(threshold)}
    preferred = _rows_of(pairs, prefer, note) if prefer else set()
    duplicates = [pair for pair in duplicates if len(preferred.intersection(pair)) != 1]
    exchanges = unrelated.better_first(duplicates, {row: called[row] for row in called.keys() - poor})
    edges = chain.from_iterable(zip(*related.pop().T.tolist(), strict=True) for _ in range(len(related)))
    kept = unrelated.choose(pairs.shape[0], edges, poor, preferred, exchanges)
    if len(by_chance := np.delete(np.arange(pairs.shape[0]), [*kept, *poor, *supported])):
        named = some_of([pairs.ids[0].iid(row) for row in by_chance[:NAMED].tolist()])
        note(
            "Samples that the unrelated set leaves out only for pairs that share too few markers, and may be "
            f"chance ({len(by_chance):,}): {named}. A higher threshold keeps more."
        )
    return kept


def training_rows(pairs: Pairs, threshold: float, among: NDArray[np.integer]) -> list[int]:
    """An unrelated set among these rows. Pairs that may be chance do not count: they could cost a whole
    platform its place, and with it the markers or the ancestry that only it has.
    """
    without = set(np.delete(np.arange(pairs.shape[0]), among).tolist())
    edges = chain.from_iterable(_supported(pairs, _above(tile, threshold)) for tile in pairs)
    return unrelated.choose(pairs.shape[0], edges, without)


def _above(tile: NDArray[np.void], threshold: float) -> NDArray[np.void]:
    return np.compress((coefficients(tile) > threshold) | kinship.are_identical_lines(tile), tile)


def _supported(pairs: Described, tile: NDArray[np.void]) -> list[tuple[int, int]]:
    return list(tile[~kinship.may_be_chance(tile, pairs.outline.markers)][["row", "column"]].tolist())


def read_preferred(prefer: Names | None, *, unrelated: bool, new: bool = False) -> NameList | None:
    """Reads the list of --prefer before the job starts, and refuses options that do not go together."""
    if prefer is not None and not unrelated:
        raise Refused("bad-input", "--prefer chooses among the samples of --unrelated, so give that too")
    if unrelated and new:
        raise Refused(
            "bad-input", "an unrelated set needs all pairs; leave out --new, and the old pairs are reused"
        )
    return listed_in(prefer)


def _rows_of(pairs: Pairs, prefer: NameList, note: Callable[[str], None]) -> set[int]:
    """Samples without IDs go by their row numbers, as in the file of an unrelated set."""
    ids = pairs.ids[0] if pairs.ids[0].samples else SourceLabels(list(map(str, range(pairs.shape[0]))))
    steps = [Step(**step) for step in pairs.provenance["inputs"][0].get("steps", ())]
    rows, absent = find_samples(prefer, ids.with_history(steps), "prefer", prefer.file or "the list")
    if prefer.lines and not rows:
        raise Refused(
            "bad-input",
            f"none of the {len(prefer.lines):,} samples of --prefer is in job {pairs.outline.job}; check its "
            "FIDs and IIDs",
        )
    if absent > len(rows):
        listed = f"lists {len(rows) + absent:,} samples, and only {len(rows):,} were found"
        note(f"--prefer {listed}. Check its FIDs and IIDs.")
    return set(rows)


def describe_poorly_called(samples: Sequence[PoorlyCalled]) -> str:
    named = ", ".join(f"{each.iid} ({each.calls:,} calls)" for each in samples[:NAMED])
    more = f", and {len(samples) - NAMED:,} more that `poorly_called` lists" if samples[NAMED:] else ""
    return (
        f"These samples have too few calls to be judged: {named}{more}. Their relatives may be missed, "
        "their degrees are unknown unless the shared calls support one, and an unrelated set leaves them out."
    )


def _warn(poor: Sequence[PoorlyCalled]) -> None:
    if poor:
        warnings.warn(describe_poorly_called(poor), stacklevel=3)


def _lists_calls(pairs: Described) -> bool:
    return "lists_calls" in cast(dict[str, object], pairs.provenance["plan"]["reducer"])


def _refuse_unlisted_calls(pairs: Described, tile: NDArray[np.void]) -> None:
    """Without CALLS records, a pair that shares few calls does not say which sample lacks them."""
    if (
        not _lists_calls(pairs)
        and not kinship.supported(tile[2 * tile["nsnp"] <= pairs.outline.markers]).all()
    ):
        raise Refused(
            "bad-input",
            f"job {pairs.outline.job} has samples with too few calls for an unrelated set, and the earlier "
            "version that computed it did not record which; submit it again",
        )
