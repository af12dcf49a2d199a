"""The result of a kinship job."""

from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from kinmul.client import facts
from kinmul.client.stored import Stored
from kinmul.client.transfer import Progress
from kinmul.genotypes.tables import PAIR, expand_pairs

_OTHER_WAY = {"row": "column", "column": "row", "het1": "het2", "het2": "het1"}


def in_order(chunks: Iterable[NDArray]) -> NDArray:
    pairs = np.concatenate([np.empty(0, PAIR), *chunks])
    return pairs[np.lexsort((pairs["column"], pairs["row"]))]


class Pairs(Stored):
    """Pairs of samples with their counts, as `PAIR` records. Iterating gives them a chunk at a time."""

    def __iter__(self) -> Iterator[NDArray]:
        return self.chunks()

    def __repr__(self) -> str:
        return f"<kinmul.Pairs of job {self.manifest.job}: {self.shape[0]:,} x {self.shape[1]:,} samples>"

    def _repr_html_(self) -> str:
        return facts.html(facts.of_result(self.manifest, self.shape))

    def chunks(self, progress: Progress | None = None) -> Iterator[NDArray]:
        return self.each_chunk(sorted(self.manifest.chunks), self._expand, progress)

    def read(self) -> NDArray:
        """All of them, ordered by row and column."""
        return in_order(self)

    def _expand(self, number: int, data: bytes) -> NDArray:
        stored = expand_pairs(data)
        if not self.manifest.transposed:
            return stored
        pairs = stored.copy()
        for field, other in _OTHER_WAY.items():
            pairs[field] = stored[other]
        return pairs
