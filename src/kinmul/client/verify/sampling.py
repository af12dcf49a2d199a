"""Chooses the part of a huge answer that `verify --sample` checks, and says what that check proves."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from kinmul.data.cohorts.source import Source
from kinmul.errors import Refused

CONFIDENCE = 0.99
MOST_DRAWS = 10_000  # the genotypes of three times as many samples are held in memory

Numbers = NDArray[np.int64]


@dataclass(frozen=True)
class Sampled:
    """What was checked of an answer, if not all of it. Printing it says what that proves."""

    draws: int  # entries of the file, each drawn at random from all
    pairs: int  # of samples that were computed again, whether the file has them or not
    wrong_share: float  # had more of the file's entries been wrong, 99 of 100 such checks would have failed

    def __str__(self) -> str:
        odds = (
            f"They include {self.draws:,} random entries of the file, so if over "
            f"{100 * self.wrong_share:.2g}% of its entries were wrong, that would have shown with a "
            f"probability of {CONFIDENCE:.0%}. "
        )
        return (
            f"{self.pairs:,} pairs were computed again. {odds * bool(self.draws)}"
            "A few wrong or missing entries would probably go unseen"
        )


class Sample:
    """Without a size, it is the whole answer. The draws are new each time, so nobody can foresee them."""

    def __init__(self, size: int | None = None, *, may_screen: bool = True) -> None:
        if size is not None and not 1 <= size <= MOST_DRAWS:
            raise Refused(
                "bad-input", f"--sample is a number of entries from 1 to {MOST_DRAWS:,}, not {size:,}"
            )
        self.size, self._random = size or 0, np.random.default_rng()
        self.taken: Sampled | None = None
        self.may_screen, self.screened = (
            may_screen,
            False,
        )  # whether a sampled screen rules out pairs of a list

    def entries(self, shape: tuple[int, int]) -> Numbers:
        """(draws, 2): random places in a dense table."""
        self._note(self.size, self.size)
        return self._random.integers(shape, size=(self.size, 2))

    def of_square(self, samples: int) -> Numbers:
        """The samples of which every pair is to be checked in a dense, symmetric matrix."""
        if not self.size:
            return np.arange(samples)
        chosen = np.unique(self.entries((samples, samples)))
        self._note(self.size, len(chosen) * (len(chosen) + 1) // 2)
        return chosen

    def of_list(
        self, lines: NDArray[np.void], shape: tuple[int, int], *, within: bool
    ) -> tuple[NDArray[np.void], Numbers, Numbers]:
        """The lines among some rows and columns, numbered by their places among those, and those.

        They are the samples of random lines, and as many random others, among whom pairs may be left out.
        """
        if not self.size:
            return lines, np.arange(shape[0]), np.arange(shape[1])
        drawn = self._random.choice(lines, self.size if len(lines) else 0)
        others = self.entries(shape)[: -(-self.size // (1 + within))]
        rows, columns = np.union1d(drawn["row"], others[:, 0]), np.union1d(drawn["column"], others[:, 1])
        if within:
            rows = columns = np.union1d(rows, columns)
        self._note(len(drawn), len(rows) * (len(rows) - 1) // 2 if within else len(rows) * len(columns))
        among = lines[np.isin(lines["row"], rows) & np.isin(lines["column"], columns)]
        among["row"], among["column"] = rows.searchsorted(among["row"]), columns.searchsorted(among["column"])
        return among, rows, columns

    def _note(self, draws: int, pairs: int) -> None:
        self.taken = Sampled(draws, pairs, 1 - (1 - CONFIDENCE) ** (1 / draws) if draws else 0)


def only(source: Source, rows: Numbers) -> Source:
    """These samples, in memory. Those without IDs keep their numbers in the whole cohort as names."""
    if len(rows) == source.samples:
        return source
    numbers = rows.tolist()
    packed = np.concatenate([source.packed(row, row + 1) for row in numbers])
    labels = replace(source.labels.of_samples(numbers), samples=list(map(source.labels.iid, numbers)))
    return replace(source, samples=len(rows), read=lambda lo, hi: packed[lo:hi], labels=labels)
