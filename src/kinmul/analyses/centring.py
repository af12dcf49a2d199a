"""VanRaden's matrix of a cohort without missing calls, exactly, from the plain table A·Aᵀ.

With n samples, and s copies at a marker, n² · (a − 2p)(b − 2p) = n²·ab − n·(as + bs) + s². Summed over the
markers that is n² times the table's entry, less n times a *total* Σ as for each of the two samples, plus
Σ s². All of these are integers, so nothing is rounded before the one division at the end.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from kinmul.errors import Refused

_WORDS = 1 << 15  # of 32 calls each, that are counted at a time, so that they stay in the cache


@dataclass(frozen=True)
class Centring:
    samples: int
    squares: int  # Σ s²
    divisor: int  # 2n² · Σ 2p(1 − p), which is Σ s(2n − s)
    masks: NDArray[np.uint64]  # (digits, words): the bits of a packed row that count 2^digit in its total

    @classmethod
    def of(cls, counts: NDArray[np.signedinteger]) -> "Centring":
        samples, copies = int(counts[0].sum()), counts[:, 1] + np.int64(2) * counts[:, 2]
        if 8 * samples**2 * len(counts) >= 1 << 63:  # each marker adds at most 2·(2n)² to a numerator
            raise Refused(
                "bad-input",
                f"VanRaden's matrix of {samples:,} samples and {len(counts):,} markers could overflow 64 "
                "bits; use fewer markers",
            )
        if not (divisor := int(copies @ (2 * samples - copies))):
            raise Refused("bad-input", "no marker has two alleles, so there is nothing to scale by")
        worth = np.zeros((-(-len(counts) // 32) * 32, 2), np.uint32)  # of the low and the high bit of a call
        worth[: len(counts), 0], worth[: len(counts), 1] = copies, 2 * copies
        masks = [
            np.packbits(worth.ravel() & 1 << digit != 0, bitorder="little")
            for digit in range((4 * samples).bit_length())
        ]
        return cls(samples, int(copies @ copies), divisor, np.stack(masks).view(np.uint64))

    def totals(self, packed: NDArray[np.uint8]) -> NDArray[np.int64]:
        """Σ genotype · copies for each row, one binary digit of the copies at a time."""
        totals, step = np.zeros(len(packed), np.int64), max(1, _WORDS // self.masks.shape[1])
        for top in range(0, len(packed), step):
            some = packed[top : top + step]
            words = np.pad(some, ((0, 0), (0, -some.shape[1] % 8))).view(np.uint64)
            for digit, mask in enumerate(self.masks):
                counted = np.bitwise_count(words & mask).sum(axis=1, dtype=np.uint32)
                totals[top : top + step] += counted.astype(np.int64) << digit
        return totals

    def entries(
        self, products: NDArray[np.signedinteger], rows: NDArray[np.int64], columns: NDArray[np.int64]
    ) -> NDArray[np.float64]:
        """From a tile of the table, and the totals of its samples. The tile's padding stays zero."""
        found, at = np.zeros(products.shape), np.s_[: len(rows), : len(columns)]
        numerators = products[at] * np.int64(2 * self.samples**2)
        numerators -= 2 * (self.samples * rows[:, None] - self.squares)
        numerators -= 2 * self.samples * columns
        found[at] = numerators / float(self.divisor)
        return found
