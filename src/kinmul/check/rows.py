"""Which samples a tile stands for, and where in a cohort's input chunks they lie."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray


def of_tile(tile: int, shape: tuple[int, int], samples_of_b: int) -> tuple[range, range]:
    """Its samples of A and of B. Tiles are numbered row by row, and those at an edge reach past it."""
    lefts = range(0, samples_of_b, shape[1])
    top, left = tile // len(lefts) * shape[0], lefts[tile % len(lefts)]
    return range(top, top + shape[0]), range(left, left + shape[1])


def covering(spans: list[range], markers: int) -> list[range]:
    """The same spans, if they have each marker once. Product and check would agree on a gap."""
    if [0, *(span.stop for span in spans)] != [*(span.start for span in spans), markers]:
        raise ValueError(f"the spans do not cover {markers:,} markers")
    return spans


@dataclass(frozen=True)
class Chunking:
    """How one cohort is cut into input chunks."""

    samples: int
    markers: int
    chunks: int

    @property
    def height(self) -> int:
        """Samples in a full chunk. It is a power of two, and only one gives this many chunks (or one)."""
        return 1 << ((self.samples - 1) // self.chunks).bit_length()

    def holding(self, span: range) -> range:
        """The chunks that hold these samples. Samples past the cohort's end are in none."""
        real = range(self.samples)[span.start : span.stop]
        return range(real[0] // self.height, real[-1] // self.height + 1) if real else range(0)

    def locate(self, samples: NDArray[np.intp]) -> tuple[list[int], NDArray[np.intp]]:
        """The chunks that hold these samples, and each sample's row when those chunks are laid end to end."""
        chunks, nth = np.unique(samples // self.height, return_inverse=True)
        return chunks.tolist(), nth * self.height + samples % self.height

    def cut(
        self, span: range, chunks: Mapping[int, NDArray[np.uint8]]
    ) -> tuple[range, list[NDArray[np.uint8]]]:
        """The samples of `span` that lie in these consecutive chunks, and their packed rows."""
        parts = []
        for index, chunk in sorted(chunks.items()):
            held = range(self.samples)[index * self.height : (index + 1) * self.height]
            rows = chunk.reshape(len(held), -(-self.markers // 4))  # raises if the chunk has another size
            parts.append(rows[max(span.start, held.start) - held.start : span.stop - held.start])
        first = max(span.start, min(chunks) * self.height)
        return range(first, first + sum(map(len, parts))), parts

    def cut_joined(self, span: range, joined: NDArray[np.uint8]) -> tuple[range, list[NDArray[np.uint8]]]:
        """As `cut`, of some markers of all the chunks that hold `span`, end to end."""
        real = range(self.samples)[span.start : span.stop]
        return real, [joined[span.start % self.height :][: len(real)]]


def in_few_chunks(pairs: NDArray[np.intp], sides: Sequence[Chunking], most: int) -> list[NDArray[np.intp]]:
    """The places of these pairs of samples, in groups that lie in at most so many chunks of each side."""
    down, across = (np.unique(pairs[:, s] // sides[s].height, return_inverse=True)[1] // most for s in (0, 1))
    groups = down * (across.max() + 1) + across
    order = np.argsort(groups, kind="stable")
    return np.split(order, np.flatnonzero(np.diff(groups[order])) + 1)
