"""The check's own PC-Relate: its reading of the model, its screen, and its sums for the pairs that pass that.

docs/pc-relate.md defines the sums, and journal/pc-relate.md proves the screen. As in `pairs.py`, this need
not pass the same pairs as the maker.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.check import library, sums
from kinmul.check.codings import ALLELES_LESS_ONE

Floats = NDArray[np.float32]
Parts = Sequence[NDArray[np.uint8]]  # of packed rows

_RUN = 256  # markers, as in c/ancestry.c
_EXACT = 8192  # so many products of two factors add up exactly in float64
_DIGITS = 16  # samples of a model's cohort for each of its rows


def holding(numbers: range, markers: int) -> range:
    """The samples of a model's cohort that hold these of its numbers, which are counted along its rows."""
    return range(numbers[0] // markers * _DIGITS, (numbers[-1] // markers + 1) * _DIGITS)


def read(parts: Parts, numbers: range, markers: int) -> Floats:
    """Those numbers, from the samples that are `holding` them."""
    packed, places = np.concatenate(parts), 4 ** np.arange(_DIGITS, dtype=np.uint32)
    rows = [
        np.einsum("d,dm->m", places, _calls(packed[top : top + _DIGITS])[:, :markers])
        for top in range(0, len(packed), _DIGITS)
    ]
    found: Floats = np.concatenate(rows)[numbers[0] % markers :][: len(numbers)].view(np.float32).copy()
    if not np.abs(found).max() <= 65_536:
        raise ValueError("the job's model of ancestry has a number that could overflow the screen")
    return found


def in_runs(coefficients: Floats) -> Floats:
    """(terms, markers) as (runs, terms, markers of a run). Those that fill the last expect a single copy."""
    filler = np.zeros((len(coefficients), -coefficients.shape[1] % _RUN), np.float32)
    filler[0] = 1
    return np.hstack([coefficients, filler]).reshape(len(coefficients), -1, _RUN).swapaxes(0, 1).copy()


def bars(model: Floats, parts: Parts, scores: Floats, kinship: float) -> NDArray[np.float64]:
    """(samples, terms). A pair's product must reach one's bar times the other's design, plus the reverse."""
    if not kinship > 0:
        raise ValueError(f"a least kinship of {kinship} allows no screen")
    means, terms, least = model[:, 0].ravel(), model.shape[1], np.array(min(kinship, 1), np.float32)
    minor = np.clip(1 - np.abs(means - 1), 0, None)
    tilts = np.where(minor < 0.06, np.copysign(np.minimum(1.5 * minor, 0.02), means - 1), 0)
    typical = _typical(model)
    rows, totals = _Rows(model, parts, scores), np.zeros((len(scores), terms + 1))
    for start in range(0, len(means), _EXACT):  # so that no term passes through over 50 roundings
        length = min(_EXACT, len(means) - start)
        if library.path() == "numpy":
            for at in range(start, start + length, _RUN):
                totals += _weigh_in_numpy(rows, at, float(least), tilts[at:][:_RUN], typical[at:][:_RUN])
        else:
            lanes = np.zeros((*totals.shape, 16), np.float32)
            rows.call("weigh_samples", start, length, least, tilts, typical, lanes)
            totals += lanes.astype(np.float64) @ np.ones(16)
    between = sum((each := run - np.eye(terms, 1)) @ each.T for run in model)
    designs, slack = _designs(scores), totals[:, -1]
    reach = np.abs(designs) @ np.maximum(model.max(axis=(0, 2)), -model.min(axis=(0, 2))) + 1
    found: NDArray[np.float64] = totals[:, :-1] + designs @ between / 2
    found[:, 0] -= slack + (reach / 2**14 + reach**2 / 2**30) * (len(means) + np.abs(slack))
    return found


def candidates(
    entries: NDArray[np.integer], scores: Sequence[Floats], own_bars: Sequence[NDArray[np.float64]]
) -> NDArray[np.bool_]:
    """Whether each pair may reach the kinship of these `bars`. `entries` is the checked product."""
    hopeful = np.empty((len(scores[0]), len(scores[1])), bool)
    left = np.hstack([own_bars[0], _designs(scores[0])])
    right = np.vstack([_designs(scores[1]).T, own_bars[1].T])
    for top in range(0, len(left), 64):
        needed = left[top : top + 64] @ right
        np.less_equal(needed, entries[top : top + len(needed), : needed.shape[1]], hopeful[top : top + 64])
    return hopeful


def recount(
    model: Floats, sides: Sequence[Parts], scores: Sequence[Floats], pairs: NDArray[np.intp]
) -> NDArray[np.int64]:
    """Each pair's numerator and denominator, times 2³⁸. Sides and pairs are as in `pairs.recount`.

    `scores` are those of each side's different rows, in order.
    """
    rows, (height, width), (first, second) = _rows_of(model, sides, scores, pairs)
    whole = library.path() == "numpy" or len(pairs) > 200 + height * width // 8
    step = _RUN << min(5, max(whole, (400 // (height + width)).bit_length()))
    found, markers, seconds = np.zeros((2, len(pairs)), np.int64), len(model) * _RUN, second + height
    part = np.empty((height, width) if whole else len(pairs))
    for start in range(0, markers, _EXACT):
        exact = np.zeros((2, *part.shape))
        for at in range(start, min(start + _EXACT, markers), step):
            for total, factor in zip(exact, rows.expand(at, min(step, markers - at)), strict=True):
                if whole:
                    wide = factor.astype(np.float64)
                    np.dot(wide[:height], wide[height:].T, part)
                else:
                    name = f"multiply_rows_{library.path()}"
                    library.call(name, factor, factor.shape[1], first, seconds, len(pairs), part)
                total += part
        found += np.ldexp(exact[:, first, second] if whole else exact, 38).astype(np.int64)
    return found.T


def narrowed(
    model: Floats, sides: Sequence[Parts], scores: Sequence[Floats], pairs: NDArray[np.intp], kinship: float
) -> NDArray[np.bool_]:
    """Whether each pair may reach a positive kinship, by a rough numerator. It takes what `recount` takes."""
    rows, (height, width), (first, second) = _rows_of(model, sides, scores, pairs)
    typical, numerators, sizes = (
        _typical(model),
        np.zeros((height, width), np.float32),
        np.zeros((3, height + width)),
    )
    for at in range(0, len(typical), 1024):
        residuals, deviations = rows.expand(at, len(some := typical[at : at + 1024]))
        numerators += np.inner(residuals[:height], residuals[height:])
        sizes += np.vecdot(residuals, residuals), np.vecdot(deviations, deviations), np.dot(deviations, some)
    # Each of those sums errs by under 1/2000 of the sum of its terms' sizes.
    floors = 2 * 0.999 * sizes[2] - 1.001 * sizes[1] / 2 - np.square(typical, dtype=np.float64).sum()
    shares = kinship * floors - sizes[0] / 2000
    return np.asarray(numerators[first, second] >= shares[first] + shares[height + second])


def _typical(model: Floats) -> Floats:
    """The deviation at each marker's mean, or 0 if that would not count."""
    minor = np.clip(1 - np.abs(model[:, 0].ravel() - 1), 0, None)
    return np.where(minor > 0.02, np.sqrt(minor * (2 - minor)), 0)


def _rows_of(
    model: Floats, sides: Sequence[Parts], scores: Sequence[Floats], pairs: NDArray[np.intp]
) -> tuple["_Rows", tuple[int, int], tuple[NDArray[np.intp], NDArray[np.intp]]]:
    """The pairs' different rows, how many each side has, and each pair's places among its sides'."""
    (lefts, first), (rights, second) = (np.unique(column, return_inverse=True) for column in pairs.T)
    chosen = np.concatenate([lefts, rights + sum(map(len, sides[0]))])
    rows = _Rows(model, [*sides[0], *sides[1]], np.concatenate(scores), chosen)
    return rows, (len(lefts), len(rights)), (first, second)


class _Rows:
    """Some samples' calls, with their scores and the model."""

    def __init__(
        self, model: Floats, parts: Parts, scores: Floats, chosen: NDArray[np.intp] | None = None
    ) -> None:
        self.model, self.scores = model, np.ascontiguousarray(scores, np.float32)
        self._parts = [np.ascontiguousarray(part, np.uint8) for part in parts]
        self._chosen = np.arange(sum(map(len, parts))) if chosen is None else chosen
        self._starts = sums.row_starts(self._parts)[self._chosen]
        if scores.shape != (len(self._starts), model.shape[1]):
            raise ValueError(f"scores of {scores.shape} do not fit {len(self._starts)} samples and the model")

    def call(self, function: str, start: int, length: int, *more: NDArray[np.generic]) -> None:
        own = self._starts, len(self._starts), self._parts[0].shape[1], self.scores, self.model
        library.call(f"{function}_{library.path()}", *own, self.model.shape[1], start, length, *more)

    def expand(self, start: int, length: int) -> Floats:
        """(2, samples, length): the residuals, and the deviations."""
        if library.path() == "numpy":
            return np.dstack([self.in_numpy(at)[2:] for at in range(start, start + length, _RUN)])
        self.call("expand_samples", start, length, out := np.empty((2, len(self.scores), length), np.float32))
        return out

    def in_numpy(self, start: int) -> Floats:
        """As `make` in c/ancestry.c: one run's calls, means, residuals and deviations."""
        made, model = np.full((4, len(self.scores), _RUN), 3, np.float32), self.model[start // _RUN]
        calls, means, residuals, deviations = made
        packed = np.concatenate([part[:, start // 4 : (start + _RUN) // 4] for part in self._parts])
        calls[:, : 4 * packed.shape[1]], means[:] = _calls(packed[self._chosen]), model[0]
        for term in range(1, len(model)):
            means += np.multiply.outer(self.scores[:, term], model[term])
        used = (calls < 3) & (means > np.float32(0.02)) & (means < np.float32(1.98))
        residuals[:] = np.where(used, calls - np.ldexp(np.rint(np.ldexp(means, 19)), -19), 0)
        deviations[:] = np.ldexp(np.rint(np.ldexp(np.sqrt(np.where(used, means * (2 - means), 0)), 19)), -19)
        return made


def _weigh_in_numpy(
    rows: _Rows, start: int, kinship: float, tilts: Floats, typical: Floats
) -> NDArray[np.float64]:
    """For one run: each sample's residuals times the model's rows (the first less 1), and its slack."""
    calls, means, residuals, deviations = rows.in_numpy(start).astype(np.float64)
    filled, model = residuals + means - 1, rows.model[start // _RUN]
    slack = np.abs(filled + tilts - np.array(ALLELES_LESS_ONE)[calls.astype(int)]) - tilts * filled
    slack += np.maximum(np.abs(filled + tilts) - 1, 0) ** 2 / 2
    slack += kinship * ((deviations - typical) ** 2 - deviations**2 / 2)
    return np.column_stack([residuals @ (model - np.eye(len(model), 1)).T, slack.sum(axis=1)])


def _designs(scores: Floats) -> NDArray[np.float64]:
    """A model has each sample's part in the training where its design has 1."""
    designs = scores.astype(np.float64)
    designs[:, 0] = 1
    return designs


def _calls(packed: NDArray[np.uint8]) -> NDArray[np.uint8]:
    return np.stack([packed & 3, packed >> 2 & 3, packed >> 4 & 3, packed >> 6], axis=2).reshape(
        len(packed), -1
    )
