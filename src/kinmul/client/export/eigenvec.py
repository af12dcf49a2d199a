"""The files of principal components: PREFIX.eigenvec, .eigenval and .loadings, with a provenance record.

All are tab-separated text. Each number has the digits that it needs to read back as it was.
"""

import json
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, cast

import msgspec
import numpy as np

from kinmul.analyses.review import too_few_to_place
from kinmul.analyses.steps.interface import as_codes, from_packed_codes
from kinmul.analyses.steps.pca import MOST_COMPONENTS, SHARING_MARKERS, Pca
from kinmul.analyses.steps.representative import MOST_MISPLACEMENT
from kinmul.analyses.steps.standardised import folded, unfolded
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.client.export.destinations import check_file, open_text, sidecar, together
from kinmul.data.cohorts.pairing import pair
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.view import Numbers, View
from kinmul.data.labels import Marker, SourceLabels, Step, refuse_control_characters
from kinmul.data.packing import pack
from kinmul.data.tallies import MISSED, SKIPPED, Weights
from kinmul.data.text import position_of, read_text
from kinmul.errors import Refused
from kinmul.planning.plan import CohortFacts

_MARKER_HEADINGS = ["CHROM", "POS", "ID", "A1", "OTHER"]
_STAND_INS = 2048  # the samples of the panel that stands in for the loadings' cohort
_LINES = 4096  # that are formatted at a time


@dataclass(frozen=True)
class Loadings:
    name: str
    numbers: Vectors  # for each marker: the folded frequency of its counted allele, and its loadings
    markers: list[Marker] | None
    steps: tuple[Step, ...] = ()  # that made the cohort which they come from
    most_unmarked: int = 0  # as `most_unmarked` returns it

    def match(self, cohort: Source, reading: Reading) -> tuple[Source, Source]:
        """These numbers in the form of a cohort, and that cohort, at the same markers. Refuses others."""
        packed = pack(as_codes(self.numbers.T))
        held = Source(
            name=self.name,
            samples=len(packed),
            markers=len(self.numbers),
            read=lambda lo, hi: packed[lo:hi],
            missing="pairwise",
            labels=SourceLabels(markers=self.markers),
            files=(self.name,),
            steps=self.steps,
        )
        described = {name: getattr(held, name) for name in ("name", "labels", "files", "steps")}
        panel = View.of(
            _Panel(unfolded(self.numbers[:, 0])), np.arange(_STAND_INS), stands_in=True, **described
        )
        matched, cohort = pair(panel, cohort, reading, a_is_fixed=True)
        if matched is not panel:
            held = held.take(cast(View, matched).columns.tolist()).noting(matched.steps[len(panel.steps) :])
        return held, cohort

    def require_to_place(self, held: Source, cohort: Source) -> None:
        """Refuses samples that these loadings may misplace. The arguments are what `match` has returned."""
        frequencies, loadings = numbers_in(held)
        counted = ~np.isnan(frequencies)
        if not counted.any():
            raise Refused(
                "bad-input",
                f"{cohort.name} has none of the markers that have a loading in {self.name}; compute the "
                "components with training samples that have its markers",
            )
        if not self.most_unmarked:
            return
        blank = ~loadings.any(axis=1)
        missed, missed_blank = cohort.tally(np.where([counted, blank], 0, SKIPPED))[:, :, MISSED]
        calls, doubtful = counted.sum() - missed, np.minimum(blank.sum() - missed_blank, self.most_unmarked)
        for row in np.flatnonzero(doubtful > MOST_MISPLACEMENT * calls)[:1].tolist():
            raise Refused(
                "bad-input",
                f"{self.name} came from an earlier version of kinmul, which wrote zeros both for a marker "
                "with one allele and for a marker that the training samples lacked. Up to "
                f"{doubtful[row]:,} of the {calls[row]:,} calls of {cohort.labels.iid(row)} are at markers "
                "that they may have lacked, so it could be placed too near to zero. Run `kinmul pca` again, "
                "and project onto the new loadings",
            )
        # A plain sum is in proportion to its marker's training calls. At worst, a sample's markers have all
        # the missing ones. A sample with too few calls to be placed at all is named as such.
        markers, lacking = len(self.numbers), self.most_unmarked
        may_shrink = (calls - lacking) * markers < (1 - MOST_MISPLACEMENT) * calls * (markers - lacking)
        for row in np.flatnonzero(may_shrink & ~too_few_to_place(calls, held.markers))[:1].tolist():
            raise Refused(
                "bad-input",
                f"{self.name} came from an earlier version of kinmul, whose loadings are too small at "
                f"markers that many training samples lacked. {cohort.labels.iid(row)} has only "
                f"{calls[row]:,} of the {markers:,} markers, so it could be placed too near to zero. Run "
                "`kinmul pca` again, and project onto the new loadings",
            )


def most_unmarked(provenance: Mapping[str, Any]) -> int:
    """The most markers that a PCA may have given loadings of 0 because its training samples lacked them.

    Today such a marker has no frequency, but earlier versions did not mark it. All training samples, or all
    but one, have a missing call there, so the cohort's number of missing calls bounds the markers.
    """
    analysis, cohort = (
        msgspec.convert(provenance["plan"]["reducer"], Pca),
        msgspec.convert(provenance["plan"]["a"], CohortFacts),
    )
    if analysis.version >= SHARING_MARKERS:
        return 0
    return cohort.missing // max(1, int(analysis.trains(cohort.samples).sum()) - 1)


class _Panel:
    """Stands in for the cohort that loadings come from, with the counts that its frequencies predict."""

    def __init__(self, frequencies: Matrix) -> None:
        self._frequencies, self.markers = frequencies, len(frequencies)

    def count_codes(self, rows: Numbers, columns: Numbers) -> Numbers:
        p = self._frequencies[columns]
        shares = np.column_stack([(1 - p) ** 2, 2 * p * (1 - p), p**2, np.zeros_like(p)])
        shares[np.isnan(p)] = 0, 0, 0, 1
        return np.asarray(np.rint(len(rows) * shares), np.int64)

    def tally(self, rows: Numbers, weights: Weights) -> Numbers:
        raise TypeError("loadings have no samples to tally")


def numbers_in(held: Source) -> tuple[Matrix, Matrix]:
    """The frequencies and the loadings in what `Loadings.match` has returned."""
    numbers = from_packed_codes(held.packed(0, held.samples), held.markers)
    return unfolded(numbers[0]), numbers[1:].T.astype(np.float64)


def files(prefix: Path, *, with_loadings: bool) -> list[Path]:
    """The .eigenvec first, and its provenance last. Refuses a prefix to which they cannot be written."""
    if not prefix.name or prefix.is_dir():
        raise Refused(
            "bad-input", f"{prefix} is a folder; give a prefix for the files, such as {prefix / 'pca'}"
        )
    main, *others = (named(prefix, each) for each in ("eigenvec", "eigenval", "loadings"))
    if not with_loadings and others[1].exists():
        raise Refused("bad-input", f"{main} belongs to the components in {others[1]}; choose another prefix")
    for path in (paths := [main, *others * with_loadings, sidecar(main)]):
        check_file(path)
    return paths


def save(
    paths: Sequence[Path],
    ids: Mapping[str, list[str]],
    scores: Vectors,
    notes: Mapping[str, object],
    trained: tuple[Vectors, Loadings] | None = None,
) -> None:
    """`trained` has the eigenvalues and the loadings, unless the scores are projections."""
    components = [f"PC{number + 1}" for number in range(scores.shape[1])]
    with together(*paths) as drafts:
        _write(drafts[0], [*ids, *components], list(ids.values()), scores)
        if trained:
            values, loadings = trained
            _write(drafts[1], [], [], values[:, None])
            names, chromosomes, positions, *alleles = zip(
                *loadings.markers or [Marker("", "", 0, "", "")], strict=True
            )
            labels = [chromosomes, list(map(str, positions)), names, *alleles] if loadings.markers else []
            refuse_control_characters(*labels)
            headings = [*_MARKER_HEADINGS[: len(labels)], "FREQ", *components]
            labels.append([f"{each:.16g}" for each in unfolded(loadings.numbers[:, 0]).tolist()])
            _write(drafts[2], headings, labels, loadings.numbers[:, 1:])
        drafts[-1].write_text(json.dumps(notes, indent=1))


def read_loadings(prefix: Path) -> Loadings:
    path = named(prefix, "loadings")
    if not path.is_file():
        raise Refused("bad-input", f"{path} does not exist; give the prefix that `kinmul pca` wrote to")
    headings, labels, numbers = read_table(path, _MARKER_HEADINGS, ["FREQ"])
    if headings and (lacking := [each for each in _MARKER_HEADINGS if each not in headings]):
        raise Refused("bad-input", f"{path} has no column {lacking[0]}, so its markers cannot be matched")
    try:
        markers = [
            Marker(name, where, position_of(at), *rest) for where, at, name, *rest in filter(None, labels)
        ]
    except ValueError as error:
        raise Refused(
            "bad-input", f"{path} does not name its markers as `kinmul pca` does: {error}"
        ) from None
    if not (np.abs(numbers[:, 1:]) < 1e15).all() or ((numbers[:, 0] < 0) | (numbers[:, 0] > 1)).any():
        raise Refused("bad-input", f"{path} has a frequency outside 0 to 1, or a loading that is no number")
    if numbers[np.isnan(numbers[:, 0]), 1:].any():
        raise Refused("bad-input", f"{path} has a loading for a marker without a frequency")
    narrowed = np.column_stack([folded(numbers[:, 0]), numbers[:, 1:].astype(np.float32)])
    return Loadings(path.name, narrowed, markers if headings else None, *_history(prefix, len(numbers)))


def read_table(
    path: Path, known: Sequence[str], before: Sequence[str] = ()
) -> tuple[list[str], list[list[str]], Matrix]:
    """The headings of its columns of text, which are among the `known`, their lines, and its numbers."""
    lines = ((number, text.rstrip("\r\n").split("\t")) for number, text in read_text(path))
    first, *headings = next(lines, (0, [""]))[1]
    headings = [first.removeprefix("#"), *headings]
    texts = [each for each in known if each in headings]
    count = len(headings) - len(texts) - len(before)
    if not 0 < count <= MOST_COMPONENTS or headings != [
        *texts,
        *before,
        *(f"PC{n + 1}" for n in range(count)),
    ]:
        expected = " ".join([*known, *before, "PC1 ..."])
        raise Refused("bad-input", f"{path} does not begin with the tab-separated headings #{expected}")
    labels, rows = [], []
    for number, fields in lines:
        try:
            if len(fields) != len(headings):
                raise ValueError(f"it has {len(fields)} fields, and not {len(headings)}")
            rows.append(list(map(float, fields[len(texts) :])))
        except ValueError as error:
            raise Refused("bad-input", f"line {number} of {path} is damaged: {error}") from None
        labels.append(fields[: len(texts)])
    if not rows:
        raise Refused("bad-input", f"{path} has only its headings")
    return texts, labels, np.array(rows)


def _history(prefix: Path, markers: int) -> tuple[tuple[Step, ...], int]:
    """The steps and `most_unmarked`, from the provenance if it is there. That also shows a file cut short."""
    if not (path := sidecar(named(prefix, "eigenvec"))).exists():
        return (), 0
    try:
        provenance = json.loads(path.read_text())["provenance"]
        cohort, unmarked = provenance["inputs"][0], most_unmarked(provenance)
        listed, steps = cohort["markers"], tuple(Step(**each) for each in cohort["steps"])
    except (ValueError, LookupError, TypeError) as error:
        raise Refused("bad-input", f"the provenance in {path} is damaged ({error!r})") from None
    if listed != markers:
        raise Refused(
            "bad-input",
            f"{named(prefix, 'loadings')} has {markers:,} markers, and by {path} it should have {listed}; "
            "fetch it again",
        )
    return steps, unmarked


def named(prefix: Path, ending: str) -> Path:
    """The prefix may be given with any of its files' endings."""
    stem = prefix.stem if prefix.suffix in (".eigenvec", ".eigenval", ".loadings") else prefix.name
    return prefix.with_name(f"{stem}.{ending}")


def _write(path: Path, headings: list[str], labels: Sequence[Sequence[str]], numbers: Vectors) -> None:
    with open_text(path) as file:
        file.write("#" + "\t".join(headings) + "\n" if headings else "")
        file.writelines(_lines(labels, numbers))


def _lines(labels: Sequence[Sequence[str]], numbers: Vectors) -> Iterator[str]:
    line = "\t".join(["%s"] * len(labels) + ["%.9g"] * numbers.shape[1]) + "\n"
    for top in range(0, len(numbers), _LINES):
        columns = *(each[top : top + _LINES] for each in labels), *numbers[top : top + _LINES].T.tolist()
        yield "".join(map(line.__mod__, zip(*columns, strict=True)))
