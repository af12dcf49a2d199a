"""Rechecks saved principal components, or a projection, against the researcher's own genotypes."""

import base64
import contextlib
import itertools
import json
import math
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from kinmul.client.export import eigenvec
from kinmul.client.export.destinations import sidecar
from kinmul.client.transport.transfer import Progress, in_parallel
from kinmul.client.verify import ancestry, recheck_pca
from kinmul.client.verify.recheck_pca import Floats
from kinmul.client.verify.sampling import only
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.labels import is_haploid
from kinmul.errors import Corrupt, Refused

T = TypeVar("T")

TOLERANCE = 1e-4  # of a column's length, or of an eigenvalue
_ROUNDING = 1e-6  # of a unit vector. Version 1 declared so much of the first eigenvalue
_PAIRS_COUNTED = 5_000  # training samples, up to which later versions always count each pair's markers
_FEW_CALLS = 0.05  # a call rate. Dividing by less magnifies the rounding of float32 too much
_ABOVE_NOISE = 1.25  # times the largest eigenvalue of strangers, from which a component stands out
_MOST_MISPLACEMENT = 0.05, 0.5  # of its length, and of another's, beyond which loadings are fitted
_MARKING = 6  # the first version that marks the markers without a loading
_REPRESENTING = 8  # the first that gives no loading to a marker that an ancestry lacks
_RIDGE = 4  # samples, by which the regression shrinks a slope
_RAREST = 127 * 0x010101  # the weight of a call at the marker that has the fewest
_BAND = 4096  # samples
_OTHER_SWEEPS = 9  # at most, beside those of the search for an omitted component


@dataclass(frozen=True)
class Saved:
    samples: list[str]
    families: list[str] | None
    scores: Floats
    frequencies: Floats
    loadings: Floats
    values: Floats | None  # None for a projection
    trains: NDArray[np.bool_]
    recorded: dict[str, Any]  # the provenance of its cohort, if it has any
    version: int | None  # of the analysis, if its provenance is there
    kept_matrix: bool  # so it has counted each pair's markers, however many samples trained


def read(path: Path, source: Source, onto: Path | None, reading: Reading) -> tuple[Saved, Source]:
    """The saved files, and the source at the markers of their loadings."""
    headings, ids, scores = eigenvec.read_table(path, ["FID", "IID"])
    if "IID" not in headings or len(scores) != source.samples:
        raise Refused("bad-input", f"{path} does not list the {source.samples:,} samples of {source.name}")
    if not (onto or eigenvec.named(path, "loadings").exists()):
        raise Refused("bad-input", f"{path} has no loadings beside it; for a projection, give --onto PREFIX")
    stored = eigenvec.read_loadings(onto or path)
    held, source = stored.match(source, reading)
    if onto:
        stored.require_to_place(held, source)
    (frequencies, loadings), trains, recorded = eigenvec.numbers_in(held), np.ones(len(scores), bool), {}
    version, kept = None, True
    try:
        values = None if onto else np.loadtxt(eigenvec.named(path, "eigenval"), ndmin=1)
        if sidecar(path).exists():
            provenance = json.loads(sidecar(path).read_text())["provenance"]
            recorded, bits = dict(provenance["inputs"][0]), provenance["plan"]["reducer"].get("training")
            version = int(provenance["plan"]["reducer"].get("version", 1))
            kept = bool(provenance["plan"]["reducer"].get("keeps_matrix"))
            if bits:
                packed = np.frombuffer(base64.b64decode(bits), np.uint8)
                trains = np.unpackbits(packed, count=len(scores), bitorder="little") > 0
    except (ValueError, LookupError, TypeError, AttributeError, OSError) as error:
        raise Corrupt(f"the eigenvalues or the provenance of {path} are damaged ({error!r})") from None
    if loadings.shape[1] != scores.shape[1] or (values is not None and values.shape != scores.shape[1:]):
        raise Corrupt(f"{path} has other components than its eigenvalues or its loadings; fetch it again")
    families = [each[0] for each in ids] if "FID" in headings else None
    samples = [each[-1] for each in ids]
    saved = Saved(samples, families, scores, frequencies, loadings, values, trains, recorded, version, kept)
    return saved, source


def compare(path: Path, saved: Saved, source: Source, progress: Progress | None) -> None:
    """Raises `Corrupt` unless the saved numbers are right."""
    if saved.version is None and saved.values is not None:
        for version in _REPRESENTING, _MARKING, 2:
            with contextlib.suppress(Corrupt):
                compare(path, replace(saved, version=version), source, progress)
                return
        saved = replace(saved, version=1)

    def require(holds: object, fault: str) -> None:
        if not holds:
            raise Corrupt(f"{path} does not follow from {source.name}: {fault}; fetch or compute it again")

    counted, scores = ~np.isnan(saved.frequencies), np.nan_to_num(saved.scores)
    require(counted.any(), "no marker has a loading")
    whole = _Cohort(source, saved.frequencies, progress)
    cohort = whole.at(counted)
    calls = cohort.calls()
    projected = cohort.times(saved.loadings[counted]) / np.maximum(calls, 1)[:, None]
    trains, marks = np.zeros(len(calls), bool), (saved.version or 0) >= _MARKING or not counted.all()
    if saved.values is not None:
        cohort = whole.of_training(saved.trains, known_only=marks)
        trains = saved.trains & ((own_calls := cohort.calls()) > 0)
        calls = np.where(trains, own_calls, calls)
    require((np.isnan(saved.scores) == (calls == 0)[:, None]).all(), "only a sample without calls has NaN")
    require(_near(scores[~trains], projected[~trains]), "a sample's projection is wrong")
    if saved.values is None:
        return
    _require_shared_markers(path, cohort, calls, trains)
    known, has_loading = cohort.chosen, counted[cohort.chosen]
    frequencies = saved.frequencies[known][has_loading]
    if np.allclose(frequencies, cohort.frequencies[has_loading], 1e-6, 0):  # or they may have been moved
        cohort.frequencies[has_loading] = frequencies
    is_counted = saved.version != 1 and (saved.kept_matrix or saved.trains.sum() <= _PAIRS_COUNTED)
    matrix = _Relationships(cohort, trains, calls, is_counted=bool(is_counted))
    # `matrix` takes a haploid call for two alleles, so it is twice the true one.
    vectors, values = scores[trains], saved.values * (2 if is_haploid(source.steps) else 1)
    require(np.allclose(vectors.T @ vectors, np.eye(len(values)), 0, TOLERANCE), "they are not orthonormal")
    require((np.diff(values) <= 0).all() and values[-1] > 0, "the eigenvalues are not in order")
    loadings, are_changed = matrix.loadings(vectors, values, max(saved.version or 0, marks * _MARKING))
    is_marked_rightly = not counted[~known].any() and np.array_equal(has_loading, ~np.isnan(loadings[:, 0]))
    require(is_marked_rightly, "the wrong markers have loadings")
    allowed = TOLERANCE * (matrix.centres is not cohort.frequencies)
    require(np.allclose(frequencies, matrix.centres[has_loading], 1e-6, allowed), "a frequency is wrong")
    require(_near(saved.loadings[known], np.nan_to_num(loadings)), "a loading or an eigenvalue is wrong")
    images = projected[trains] + matrix.correction(vectors) / values
    if are_changed or _has_few_calls(calls[trains], cohort.source):  # they magnify the loadings' rounding
        images = matrix.times(vectors) / values
    rounding = _ROUNDING * values[0] / values if saved.version == 1 else _ROUNDING
    require(_near(images, vectors, rounding), "a component is no eigenvector")
    omitted = matrix.omitted(vectors, values[-1])
    require(not omitted, f"a component with an eigenvalue of at least {omitted:.6g} is left out")


def _require_shared_markers(
    path: Path, cohort: "_Cohort", calls: NDArray[np.int64], trains: NDArray[np.bool_]
) -> None:
    """Raises `Corrupt` for components that earlier versions computed although markers were lacking."""
    source = cohort.source

    def name(row: int) -> str:
        return source.labels.iid(int(row))

    def fail(fault: str) -> None:
        raise Corrupt(
            f"the components in {path} are not valid: {fault}. Do not use them, and run `kinmul pca` again"
        )

    for one, other in itertools.islice(_without_shared_marker(source, calls, trains), 1):
        fail(f"the training samples {name(one)} and {name(other)} share no called marker")
    if (trains | (calls == 0)).all():
        return
    known = cohort.totals_among(trains)[0] > 0
    if known.all():
        return
    shared = cohort.at(known).calls()
    for row in np.flatnonzero(calls - shared > _MOST_MISPLACEMENT[0] * calls)[:1]:
        unknown = calls[row] - shared[row]
        fail(
            f"{name(row)} has {unknown:,} of its {calls[row]:,} calls at markers that no training sample has"
        )


def _without_shared_marker(
    source: Source, calls: NDArray[np.int64], trains: NDArray[np.bool_]
) -> Iterator[tuple[int, int]]:
    """The pairs of training samples that share no marker. Their calls add up to at most all markers."""
    doubtful = np.flatnonzero(trains & (calls + calls[trains].min(initial=source.markers) <= source.markers))
    bands = [doubtful[top : top + _BAND] for top in range(0, len(doubtful), _BAND)]
    for rows, columns in itertools.combinations_with_replacement(bands, 2):
        if calls[rows].min() + calls[columns].min() <= source.markers:
            left, right = (only(source, band).packed(0, len(band)) for band in (rows, columns))
            for row, column in np.argwhere(~recheck_pca.share_a_marker(left, right, source.markers)):
                yield rows[row], columns[column]


def spans_components(source: Source, designs: Floats, trains: NDArray[np.bool_]) -> bool:
    """Whether a column of ones and k others span the ones and the first k principal components.

    Samples that did not train must be projected. Of over 5,000 that did, they may be those of --approx.
    """
    whole = _Cohort(source, np.zeros(source.markers), None)
    return any(
        _spans(whole.of_training(trains, known_only=version >= _MARKING), designs, trains, version)
        for version in (
            [_REPRESENTING, _MARKING, 2] if (whole.calls() < source.markers).any() else [_MARKING]
        )
    )


def _spans(cohort: "_Cohort", designs: Floats, trains: NDArray[np.bool_], version: int) -> bool:
    """Makes the test of `spans_components`, with the loadings of this version of the analysis."""
    source, calls = cohort.source, cohort.calls()
    ways = [False, True] if trains.sum() > _PAIRS_COUNTED else [True]
    trains, others = trains & (calls > 0), ~trains & (calls > 0)
    if any(_without_shared_marker(source, calls, trains)):
        return False
    basis = designs @ np.linalg.pinv(np.linalg.qr(designs[trains], "r"))
    for is_counted in ways:
        matrix = _Relationships(cohort, trains, calls, is_counted=is_counted)
        values, mixtures = np.linalg.eigh(basis[trains].T @ (images := matrix.times(basis[trains])))
        values, scores, images = values[:0:-1], basis @ mixtures[:, :0:-1], images @ mixtures[:, :0:-1]
        loadings, _ = matrix.loadings(scores[trains], values, version)
        projected = cohort.with_frequencies(matrix.centres).project(loadings)[others]
        is_placed = ~np.isnan(projected[:, 0])
        if (
            _near(images / values, scores[trains], TOLERANCE)  # mixing close components adds their residuals
            and _near(scores[others][is_placed], projected[is_placed], TOLERANCE)
            and not matrix.omitted(scores[trains], values[-1])
        ):
            return True
    return False


class _Relationships:
    """The training samples' relationship matrix. If it `is_counted`, so are each pair's markers."""

    def __init__(
        self, cohort: "_Cohort", trains: NDArray[np.bool_], calls: NDArray[np.int64], *, is_counted: bool
    ) -> None:
        self._cohort, self._trains, self._calls = cohort, trains, calls[trains, None]
        self.centres = cohort.frequencies  # the frequencies that go with `loadings`, which may move them
        self.correction = _correction(cohort, trains, calls, is_counted=is_counted)

    def by_marker(self, vectors: Floats) -> Floats:
        spread = np.zeros((len(self._trains), vectors.shape[1]))
        spread[self._trains] = vectors * self._cohort.source.markers / self._calls
        return self._cohort.transposed_times(spread)

    def times(self, vectors: Floats) -> Floats:
        return np.asarray(self._projected(self.by_marker(vectors)) + self.correction(vectors))

    def loadings(self, vectors: Floats, values: Floats, version: int) -> tuple[Floats, bool]:
        """Returns the loadings that docs/pca.md defines, and whether any is no plain sum.

        From the version `_MARKING` on, some may be NaN.
        """
        cohort, count, summed = self._cohort, len(vectors), self.by_marker(vectors) / values
        edge = _ABOVE_NOISE * np.square(1 + np.sqrt(count * (np.square(vectors) / self._calls).sum(axis=0)))
        misses = np.linalg.norm(self._projected(summed) - vectors, axis=0)
        limits = np.where(values > edge, *_MOST_MISPLACEMENT)
        called, marks = cohort.totals_among(self._trains)[0], version >= _MARKING
        misplaces = (misses > limits).any() or (marks and _has_unusual_markers(cohort, called))
        is_strong = is_shared = (values > edge) & (version >= _REPRESENTING)
        if misplaces and is_strong.any():
            excess = cohort.squares()[self._trains] / self._calls[:, 0] - 1
            is_shared = is_strong & (values - excess @ np.square(vectors) > edge)
        lacked, together = self._lacked(vectors[:, is_shared], called)
        misplaces |= together
        if not misplaces or count <= 1 + len(values):
            unusual = marks & (20 * np.abs(called * len(called) - called.sum()) > called.sum())
            if unusual.any() or lacked.any():
                summed[unusual] *= called.mean() / called[unusual, None]
                summed[lacked | ~_have_enough(called)] = np.nan
            return summed, bool(unusual.any() or lacked.any())
        basis, weights = (
            np.linalg.qr(np.column_stack([np.ones(count), vectors]))[0],
            np.zeros((len(self._trains), 1 + len(values))),
        )
        weights[self._trains] = basis / basis[0, 0]
        fits = (_have_enough(called) & ~lacked) | (not marks)
        model, p = np.full((len(fits), 1 + len(values)), np.nan), cohort.frequencies
        model[fits] = ancestry.fit(cohort.at(fits).source, weights).T
        if version >= _REPRESENTING:
            p = _moved(p, np.where(fits, model[:, 0] / 2, p))
        slopes = model[:, 1:] / np.sqrt(np.where(p % 1, 2 * p * (1 - p), np.inf))[:, None]
        placed = np.nan_to_num(cohort.with_frequencies(p).project(slopes)[self._trains])
        centred = vectors - (means := is_strong * vectors.mean(axis=0))
        lengths = (placed * centred).sum(axis=0) / np.square(centred).sum(axis=0)
        slopes /= lengths
        if version >= _REPRESENTING:
            along = (means - is_strong * placed.mean(axis=0) / lengths) / np.nanmean(slopes**2, axis=0)
            self.centres = _moved(p, p - np.sqrt(p * (1 - p) / 2) * np.nan_to_num(slopes @ along))
            slopes *= np.sqrt(self.centres * (1 - self.centres) / np.where(p % 1, p * (1 - p), 1))[:, None]
        return slopes, True

    def _lacked(self, strong: Floats, called: Floats) -> tuple[NDArray[np.bool_], bool]:
        """Returns the markers that an ancestry lacks, and whether its samples lack the same ones."""
        if not strong.size:
            return np.zeros(len(called), bool), False
        cohort, rarity = self._cohort, np.rint(_RAREST * called.min() / called)[:, None]
        weights = recheck_pca.corner_weights(strong)
        spread = np.zeros((len(self._trains), 2 * weights.shape[1]))
        spread[self._trains] = np.hstack([weights, weights**2])
        sums = sum(cohort.each(lambda rows, codes: recheck_pca.sums_over_calls(codes.T, spread[rows])))
        rates, of_squares = np.hsplit(np.asarray(sums), 2)
        parts = weights * cohort.sums_over_calls(rarity)[self._trains] / len(called)
        means, members = parts.sum(axis=0), 1 / np.square(weights).sum(axis=0)
        own_variances = (of_squares * rarity**2).mean(axis=0) - np.square(parts).sum(axis=0)
        together = (rates * rarity).var(axis=0) - own_variances > _MOST_MISPLACEMENT[0] * means**2
        beyond_chance = means / rarity - rates > np.sqrt(np.log(len(called)) / (2 * members))
        enough = np.column_stack([_have_enough(each) for each in np.rint(members * rates.clip(0, 1)).T])
        return np.asarray((~enough & (together | beyond_chance)).any(axis=1)), bool(together.any())

    def _projected(self, loadings: Floats) -> Floats:
        return np.asarray(self._cohort.times(loadings)[self._trains] / self._calls)

    def omitted(self, vectors: Floats, last: float) -> float:
        """An eigenvalue over the `last` that these eigenvectors leave out, or else 0."""
        limit, found = last * (1 + TOLERANCE), []
        for largest, passes in recheck_pca.largest_beside(vectors, self.times, limit):
            self._cohort.expected_sweeps = _OTHER_SWEEPS + 2 * math.ceil(passes)
            found.append(largest)
        return found[-1] if found[-1] >= limit else 0


def _has_unusual_markers(cohort: "_Cohort", called: Floats) -> bool:
    """Whether the mean of `called` over some sample's markers is over 5% from its mean over all."""
    own, usual = cohort.sums_over_calls(called), cohort.calls() * (called.sum() / len(called))
    return bool((np.abs(own - usual) > _MOST_MISPLACEMENT[0] * usual).any())


def _moved(frequencies: Floats, wanted: Floats) -> Floats:
    """A frequency moves by at most half of its way to 0 or 1."""
    return np.where(frequencies % 1, wanted.clip(frequencies / 2, (1 + frequencies) / 2), frequencies)


def _have_enough(calls: Floats) -> NDArray[np.bool_]:
    """Whether the ridge leaves each marker's slope at least 95% of what it leaves at the median call."""
    ordered = np.sort(calls)
    usual = ordered[np.argmax(ordered.cumsum() >= ordered.sum() / 2)]
    return np.asarray(20 * calls * (usual + _RIDGE) >= 19 * usual * (calls + _RIDGE))


def _correction(
    cohort: "_Cohort", trains: NDArray[np.bool_], calls: NDArray[np.int64], *, is_counted: bool
) -> Callable[[Floats], Floats]:
    """The product with what the training samples' matrix has beyond Z·Zᵀ over the markers and call rates."""
    source = cohort.source
    if is_counted and (calls[trains] < source.markers).any():
        packed = np.concatenate([source.packed(*span)[trains[slice(*span)]] for span in source.spans()])
        precision = np.dtype("f8" if _has_few_calls(calls[trains], source) else "f4")
        return _by_pairs(packed, cohort.frequencies, precision)
    diagonal = cohort.squares()[trains] / calls[trains]
    return partial(np.multiply, (diagonal * (1 - source.markers / calls[trains]))[:, None])


def _has_few_calls(calls: NDArray[np.int64], source: Source) -> bool:
    return bool((calls < _FEW_CALLS * source.markers).any())


def _by_pairs(
    packed: NDArray[np.uint8], frequencies: Floats, precision: np.dtype[Any]
) -> Callable[[Floats], Floats]:
    """The product with every pair's shortfall. There is one for each pair, so they lie in a file."""
    bands = [slice(top, top + _BAND) for top in range(0, len(packed), _BAND)]
    tiles, sizes = list(itertools.combinations_with_replacement(bands, 2)), []
    with tempfile.TemporaryFile() as file:
        for rows, columns in tiles:
            own = [packed[rows]] if rows == columns else [packed[rows], packed[columns]]
            sizes.append(
                file.write(recheck_pca.pairs_shortfall(own, frequencies).astype(precision).data)
                // precision.itemsize
            )
        file.flush()
        stored = np.split(np.memmap(file, precision, "r"), np.cumsum(sizes)[:-1])

    def times(vectors: Floats) -> Floats:
        images = np.zeros_like(vectors)
        for (rows, columns), entries in zip(tiles, stored, strict=True):
            tile = entries.astype(np.float64).reshape(len(images[rows]), -1)
            images[rows] += tile @ vectors[columns]
            if rows != columns:
                images[columns] += tile.T @ vectors[rows]
        return images

    return times


def _near(found: Floats, expected: Floats, rounding: Floats | float = _ROUNDING) -> bool:
    """Each column. That of a few samples may be near zero, so it is allowed the rounding of a unit vector."""
    errors, lengths = (np.linalg.norm(each, axis=0) for each in (found - expected, expected))
    return bool((errors <= TOLERANCE * lengths + rounding).all())


class _Cohort:
    def __init__(self, source: Source, frequencies: Floats, progress: Progress | None) -> None:
        self.source, self.frequencies, self._progress = source, frequencies, progress
        self._sweeps = itertools.count(1)  # shared with the cohorts that are taken from it
        self.expected_sweeps = 10 * _OTHER_SWEEPS
        self.chosen = np.ones(source.markers, bool)  # among the markers of the cohort that it was taken from

    def at(self, chosen: NDArray[np.bool_]) -> "_Cohort":
        """The same cohort with only these markers."""
        source = self.source if chosen.all() else self.source.take(np.flatnonzero(chosen).tolist())
        some = _Cohort(source, self.frequencies[chosen], self._progress)
        some.chosen, some._sweeps = chosen, self._sweeps
        return some

    def of_training(self, trains: NDArray[np.bool_], *, known_only: bool) -> "_Cohort":
        """The same cohort with the training samples' frequencies, perhaps only at the markers they have."""
        called, copies = self.totals_among(trains)
        some = self.at((called > 0) | (not known_only))
        some.frequencies = (copies / np.maximum(2 * called, 1))[some.chosen]
        return some

    def with_frequencies(self, frequencies: Floats) -> "_Cohort":
        same = self.at(np.ones(self.source.markers, bool))
        same.frequencies = frequencies
        return same

    def squares(self) -> Floats:
        return np.concatenate(list(self.each(lambda _, codes: np.square(self.z(codes)).sum(axis=1))))

    def sums_over_calls(self, by_marker: Floats) -> Floats:
        return np.concatenate(list(self.each(lambda _, codes: recheck_pca.sums_over_calls(codes, by_marker))))

    def calls(self) -> NDArray[np.int64]:
        return np.concatenate(list(self.each(lambda _, codes: recheck_pca.calls(codes))))

    def project(self, loadings: Floats) -> Floats:
        """Projects each sample, by its calls at the markers that have loadings. Without any it gets NaN."""
        some = self.at(counted := ~np.isnan(loadings[:, 0]))
        calls = some.calls()
        return np.asarray(some.times(loadings[counted]) / np.where(calls > 0, calls, np.nan)[:, None])

    def z(self, codes: NDArray[np.uint8]) -> Floats:
        return recheck_pca.standardised(codes, self.frequencies)

    def each(self, work: Callable[[slice, NDArray[np.uint8]], T]) -> Iterator[T]:
        """One sweep over the chunks."""
        source = self.source
        yield from in_parallel(
            lambda span: work(slice(*span), recheck_pca.codes_of(source.packed(*span), source.markers)),
            list(source.spans()),
        )
        done = next(self._sweeps)
        if self._progress:
            self._progress(done, max(done, self.expected_sweeps))

    def totals_among(self, trains: NDArray[np.bool_]) -> Floats:
        """Returns, for each marker, the number of these samples that are called, and their copies of the
        allele.
        """
        parts = self.each(lambda rows, codes: recheck_pca.totals(codes[trains[rows]]))
        return np.asarray(sum(parts, np.zeros((2, 1), np.int64)), np.float64)

    def times(self, by_marker: Floats) -> Floats:
        return np.concatenate(list(self.each(lambda _, codes: self.z(codes) @ by_marker)))

    def transposed_times(self, by_sample: Floats) -> Floats:
        return sum(self.each(lambda rows, codes: self.z(codes).T @ by_sample[rows]), np.zeros((1, 1)))
