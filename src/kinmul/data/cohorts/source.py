"""A cohort as packed rows of genotypes, with its labels and the record of what was done to it."""

import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import NamedTuple, Self, TypeVar, get_args

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import CHUNK_BYTES, MAX_MARKERS, chunk_rows, cohort_digest, digest, row_bytes
from kinmul.data.cohorts.reading import Missing
from kinmul.data.labels import Marker, SourceLabels, Step
from kinmul.data.packing import MISSING, count_by_marker, count_missing, unpack
from kinmul.data.taking import MarkerTaker
from kinmul.data.tallies import RowTallier, Weights
from kinmul.data.threads import in_order, threads_for
from kinmul.errors import Refused

T = TypeVar("T")
_BAND_ROWS, _BAND_CHUNKS = 200, 4
_COUNTING = threading.RLock()


class LeftOut(NamedTuple):
    """What a cohort's files list, and its reading has not kept."""

    positions: Mapping[str, Sequence[int]] = {}  # by chromosome, unless that went for being no autosome
    chromosomes: frozenset[str] = frozenset()  # that went wholly
    unusable: Sequence[Marker] = ()  # of a file of variant sites
    emptied: frozenset[str] = (
        frozenset()
    )  # the chromosomes of which --geno, --hwe and --maf have left no marker


@dataclass(frozen=True, kw_only=True)
class Source:
    """A cohort on the researcher's machine. Any number of threads may read it at once."""

    name: str
    samples: int
    markers: int
    read: Callable[[int, int], Packed]  # like `packed`, but lets missing calls through
    missing: Missing = "refuse"
    labels: SourceLabels = field(default_factory=SourceLabels)
    files: tuple[str, ...] = ()  # their names, without folders
    axes: tuple[str, ...] = ()  # what a DataFrame or DataArray calls its rows and its columns
    report: dict[str, int] = field(default_factory=dict)  # what was left out or corrected, for the provenance
    steps: tuple[Step, ...] = ()  # the same, step by step
    temporary: bool = False  # it holds numbers for a job, and is stored only for as long as that job is
    made_from: str | None = None  # the stored cohort that those describe, and may not outlast
    stands_in: bool = False  # it has no people, only the counts that allele frequencies predict
    may_be_centred: bool = False  # it is an array of only 0 and 1, and nobody has said how that is coded
    left_out: LeftOut = field(default_factory=LeftOut)
    # It has only variant sites, so its lists of markers and its filters of calls wait until it is matched.
    filters_wait: bool = False
    is_reordered: bool = False  # pairing it with another cohort has changed the order of its markers
    # Each may refuse the cohort once all its rows have been read, as when its file has changed meanwhile.
    last_checks: tuple[Callable[[], None], ...] = ()

    def __post_init__(self) -> None:
        if self.missing not in get_args(Missing):
            raise Refused("bad-input", f"missing is 'refuse', 'pairwise' or 'mean', not {self.missing!r}")
        if not (self.samples and self.markers):
            size = f"{self.samples:,} samples and {self.markers:,} markers"
            left_out = f" ({describe(self.report)})" if self.report else ""
            raise Refused("bad-input", f"{self.name} is empty: it has {size}{left_out}")
        if self.markers > MAX_MARKERS:
            raise Refused(
                "bad-input",
                f"{self.name} has {self.markers:,} markers, and beyond {MAX_MARKERS:,} a table's entries "
                "could be too large for int32; split the markers and add up the tables",
            )

    @property
    def origin(self) -> str:
        """What the provenance of another cohort calls this one."""
        opened = [step.value for step in self.steps if step.step in ("read", "stored")]
        return str(opened[-1]) if opened else self.name

    def packed(self, lo: int, hi: int) -> Packed:
        """The packed rows of samples `lo` to `hi`. `hi` may lie past the end."""
        rows = self.read(min(lo, self.samples), min(hi, self.samples))
        if self.missing == "refuse" and count_missing(rows, self.markers):
            with _COUNTING:  # every thread finds some, and one pass over the cohort serves them all
                raise refuse_missing(self.name, *self._missing_calls)
        return rows

    def last_check(self) -> None:
        for check in self.last_checks:
            check()

    def spans(self) -> Iterator[tuple[int, int]]:
        """Yields the range of samples (lo, hi) of each input chunk."""
        step = chunk_rows(self.markers)
        return ((lo, min(lo + step, self.samples)) for lo in range(0, self.samples, step))

    def each_chunk(self, work: Callable[[Packed, int], T], spans: Iterable[tuple[int, int]]) -> Iterator[T]:
        """Yields `work(rows, markers)` for each range of samples, in their order."""
        threads = threads_for(2 * CHUNK_BYTES + 100 * self.markers)  # with the counts of each marker
        return in_order(lambda span: work(self.read(*span), self.markers), spans, threads)

    def digest(self) -> str:
        """The content hash that an upload of it would have."""
        digests = in_order(
            lambda span: digest(self.packed(*span).tobytes()), self.spans(), threads_for(2 * CHUNK_BYTES)
        )
        return cohort_digest(self.samples, self.markers, list(digests))

    def take(self, columns: Sequence[int], swapped: Sequence[bool] = ()) -> Self:
        """Selects these markers in this order, as a `MarkerTaker` does."""
        taker = MarkerTaker(self.markers, np.array(columns, np.int64), np.flatnonzero(swapped))

        def read(lo: int, hi: int) -> Packed:
            return taker(self.read(lo, hi))

        markers = self.labels.markers and [self.labels.markers[column] for column in columns]
        return replace(self, markers=len(columns), read=read, labels=replace(self.labels, markers=markers))

    def take_samples(self, rows: Sequence[int]) -> Self:
        """Selects these samples, which are in ascending order."""
        chosen, step = np.array(rows), chunk_rows(self.markers)

        def read(lo: int, hi: int) -> Packed:
            some = chosen[lo:hi]
            groups = np.split(some, np.flatnonzero(np.diff(some // step)) + 1) if len(some) else []
            parts = [self.read(int(each[0]), int(each[-1]) + 1)[each - each[0]] for each in groups]
            return np.concatenate(parts) if parts else self.read(0, 0)

        return replace(self, samples=len(rows), read=read, labels=self.labels.of_samples(rows))

    def count_codes(self) -> NDArray[np.int64]:
        """(markers, 4): how many samples have 0, 1 or 2 copies at each marker, and how many have no call."""
        total = np.zeros((self.markers, 4), np.int64)
        for counts in self._in_bands(lambda rows: count_by_marker(rows, self.markers)):
            total += counts
        return total

    def tally(self, weights: Weights) -> NDArray[np.int64]:
        """(lists, samples, 3): a tally, as `data/tallies.py` defines it, for each list of weights."""
        return np.concatenate(list(self._in_bands(RowTallier(weights))), axis=1)

    def _in_bands(self, work: Callable[[Packed], T]) -> Iterator[T]:
        """Takes several chunks at a time if they have few rows, since some work is per marker."""
        step = chunk_rows(self.markers) * min(_BAND_CHUNKS, -(-_BAND_ROWS // chunk_rows(self.markers)))
        spans = ((lo, min(lo + step, self.samples)) for lo in range(0, self.samples, step))
        threads = threads_for(2 * step * row_bytes(self.markers) + 100 * self.markers)
        return in_order(lambda span: work(self.read(*span)), spans, threads)

    def after(self, step: str, value: str, counts: dict[str, int]) -> Self:
        """Notes the step that has just given the source its present size."""
        return self.noting([Step(step, value, self.samples, self.markers, counts)])

    def noting(self, steps: Iterable[Step]) -> Self:
        """Adds the steps to its record, and their counts to its report."""
        steps, report = tuple(steps), dict(self.report)
        for what, count in (each for step in steps for each in step.counts.items()):
            report[what] = count if what == "matched" else count + report.get(what, 0)
        return replace(self, steps=self.steps + steps, report=report)

    @cached_property
    def _missing_calls(self) -> tuple[int, str]:
        """How many there are, and where the first is."""
        counts = {span: count_missing(self.read(*span), self.markers) for span in self.spans()}
        lo, hi = next(span for span, count in counts.items() if count)
        first = int((unpack(self.read(lo, hi), self.markers) == MISSING).argmax())
        row, column = divmod(lo * self.markers + first, self.markers)
        where = f"row {row}, column {column}"
        if self.labels.samples and self.labels.markers:
            where = f"sample {self.labels.samples[row]}, marker {self.labels.markers[column].name}"
        return sum(counts.values()), where


IF_MERGED = (
    "But if `bcftools merge` has joined files that list only variant sites, the missing calls stand for 0/0, "
    "and those remedies give wrong results"
)
WORD_FOR_EACH = "For two cohorts, give a word for each, in their order, as in --absent missing,merged"


def refuse_missing(name: str, count: int, first: str) -> Refused:
    return Refused(
        "bad-input",
        f"{name} has {count:,} missing calls, the first at {first}; if those calls failed, impute them, drop "
        "their markers with --geno 0, or pass --missing pairwise to count over the markers called in both "
        f"samples, or for `grm --method vanraden` --missing mean. {IF_MERGED}: "
        f"pass --absent merged instead. {WORD_FOR_EACH}",
    )


def changes(source: Source) -> Iterator[str]:
    """Yields a line on the samples, and one on the markers, that this command has left out or corrected."""
    opened = max((at for at, step in enumerate(source.steps) if step.step == "stored"), default=0)
    counts = replace(source, report={}).noting(source.steps[opened:]).report
    for things, size in ("samples", source.samples), ("markers", source.markers):
        own = {
            what.removeprefix("samples_"): count
            for what, count in counts.items()
            if what.startswith("samples_") == (things == "samples")
        }
        if own:
            yield f"{source.name} has {size:,} {things} left ({describe(own)})."


def describe(report: dict[str, int]) -> str:
    return ", ".join(f"{what.replace('_', ' ')} {count:,}" for what, count in report.items())
