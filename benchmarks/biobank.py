"""An endless population with planted relatives. Any range of it is made as it is read, as packed rows.

There are 1,024 haplotypes, drawn marker by marker with frequencies uniform from 0.05 to 0.95. A person takes
two of them in each of some hundred segments, chosen by a hash, so strangers share one segment in 250. Every
twentieth person instead copies some of an earlier person's choices. Nobody has more than one relative.
Of kinmul, only the types that describe a source are used.
"""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import ArrayLike, NDArray

from kinmul.data.cohorts.source import Source
from kinmul.data.labels import Marker, SourceLabels

HAPLOTYPE_BITS = 10
EVERY = 20
BATCHES = 10  # that lack different markers
# The share of each of the two haplotypes that is copied: by a duplicate, a child, a sibling, and a relative
# of the second and of the third degree.
COPIED = np.array([(1, 1), (1, 0), (0.5, 0.5), (0.5, 0), (0.25, 0)])
# A relative's number is about the original's times one of these. Each has that many places among any twenty.
DISTANCES, FIRST_PLACES = np.array([1, 2, 3, 5, 7]), np.array([0, 1, 3, 6, 11])
THIRD_DEGREE = 0.0442
COUNTS = np.dtype([("nsnp", "i8"), ("hethet", "i8"), ("ibs0", "i8"), ("kinship", "f8")])
_TAPE_BYTES = 1 << 22
_ID_DIGITS, _ID_FACTOR = 9, 387_420_489  # has no divisor in common with ten, so no ID repeats
_LOW_BITS = np.uint64(0x5555555555555555)


@dataclass(frozen=True)
class Biobank:
    """The same fields give the same people in any process."""

    markers: int
    seed: int = 0
    missing: float = 0  # the share of calls
    batch: int = 0  # if given, each batch of so many people also lacks its own 0% to 4% of the markers

    def name(self, samples: int) -> str:
        """Returns the name under which the first so many people are stored."""
        return f"biobank-{samples}-{self.markers}-{self.seed}-{self.missing}-{self.batch}"

    def source(self, start: int, stop: int) -> Source:
        """These people, with their IDs and markers, for `client.upload` or `kinmul.kinship`."""
        self.packed([start])  # so that no timed thread has to draw the haplotypes
        ids = ids_of(np.arange(start, stop))
        return Source(
            name=f"people {start:,} to {stop:,}",
            samples=stop - start,
            markers=self.markers,
            read=lambda lo, hi: self.packed(np.arange(start + lo, start + hi)),
            missing="pairwise" if self.missing or self.batch else "refuse",
            labels=SourceLabels(ids, ids, self._marker_labels),
        )

    def packed(self, people: ArrayLike) -> NDArray[np.uint8]:
        """A row for each: four calls to a byte from the low bits up, with 3 for no call and as filler."""
        people, (_, segment_bytes) = np.asarray(people, np.int64), self._haplotypes.shape
        own, width = self._hash(people), -(-self.markers // 4)
        draws = self._draws(own)
        if len(at := np.flatnonzero(people % EVERY == EVERY - 1)):
            share = COPIED[people[at] // EVERY % len(COPIED), :, None]
            originals = self._draws(self._hash(original_of(people[at])))
            draws[at] = np.where((draws[at] >> 40) % 256 < 256 * share, originals, draws[at])
        draws >>= 64 - HAPLOTYPE_BITS
        chosen = draws.view(np.int64) + (np.arange(draws.shape[2]) << HAPLOTYPE_BITS)
        both = self._haplotypes.take(chosen, axis=0, mode="clip")
        both = both.reshape(len(people), 2, draws.shape[2] * segment_bytes)
        rows = both[:, 0, :width] + both[:, 1, :width]
        if self.missing:
            rows |= sliding_window_view(self._gaps, width)[own % _TAPE_BYTES]
        if self.batch:
            rows |= self._lacked[people // self.batch % BATCHES]
        rows[:, -1] |= 0xFF00 >> 2 * (-self.markers % 4) & 0xFF
        return rows

    def recount(self, first: ArrayLike, second: ArrayLike) -> NDArray[np.void]:
        """KING's counts of the pairs of people that the two arrays give, which are broadcast."""
        (het1, two1, called1), (het2, two2, called2) = self._planes(first), self._planes(second)

        def count(bits: NDArray[np.uint64]) -> NDArray[np.int64]:
            return np.bitwise_count(bits).sum(axis=-1, dtype=np.int64)

        both = called1 & called2
        counts = np.empty(both.shape[:-1], COUNTS)
        counts["nsnp"], counts["hethet"] = count(both), count(het1 & het2)
        counts["ibs0"] = count((called1 ^ het1) & (called2 ^ het2) & (two1 ^ two2))
        hets = count(het1 & called2), count(het2 & called1)
        distance, fewer = 4 * counts["ibs0"] + sum(hets) - 2 * counts["hethet"], np.minimum(*hets)
        counts["kinship"] = (2 * fewer - distance) / (4 * fewer)
        return counts

    @property
    def minimum(self) -> float:
        """The third degree, or with few markers seven times the scatter of strangers."""
        return round(min(0.45, max(THIRD_DEGREE, 7 * 0.55 / math.sqrt(0.365 * self.markers))), 4)

    def _planes(self, people: ArrayLike) -> list[NDArray[np.uint64]]:
        """A bit for each call that has one copy, for each that has two, and for each that was made."""
        rows = self.packed(np.ravel(people))
        words = np.pad(rows, ((0, 0), (0, -rows.shape[1] % 8)), constant_values=0xFF).view(np.uint64)
        low, high = (bits.reshape(*np.shape(people), -1) & _LOW_BITS for bits in (words, words >> 1))
        return [low & ~high, high & ~low, _LOW_BITS ^ low & high]

    def _hash(self, people: NDArray[np.int64]) -> NDArray[np.uint64]:
        """SplitMix64."""
        bits = (people.astype(np.uint64) + np.uint64(1 + (self.seed << 32))) * 0x9E3779B97F4A7C15
        bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9
        bits = (bits ^ bits >> 27) * 0x94D049BB133111EB
        return bits ^ bits >> 31

    def _draws(self, hashes: NDArray[np.uint64]) -> NDArray[np.uint64]:
        """For each person, haplotype and segment, a number whose highest bits choose among the haplotypes."""
        return hashes[:, None, None] * self._factors

    def _limits(self, random: np.random.Generator, markers: int) -> list[NDArray[np.uint8]]:
        """For each haplotype, 256 times its allele frequencies."""
        return [np.rint(256 * random.uniform(0.05, 0.95, markers)).astype(np.uint8)] * (1 << HAPLOTYPE_BITS)

    @cached_property
    def _factors(self) -> NDArray[np.uint64]:
        """For each of a person's two haplotypes and each segment, what their hash is multiplied by."""
        shape = 2, len(self._haplotypes) >> HAPLOTYPE_BITS
        return np.random.default_rng(1).integers(1 << 64, size=shape, dtype=np.uint64) | 1

    @cached_property
    def _haplotypes(self) -> NDArray[np.uint8]:
        """A row for each segment of each haplotype, ordered by segment."""
        random, width = np.random.default_rng(self.markers), -(-self.markers // 4)
        segment_bytes = min(256, max(8, 1 << (width // 256).bit_length()))
        padded = 4 * segment_bytes * -(-width // segment_bytes)
        limits = self._limits(random, padded)
        drawn = (np.frombuffer(random.bytes(padded), np.uint8) for _ in range(1 << HAPLOTYPE_BITS))
        rows = [_pack(each < own).reshape(-1, segment_bytes) for each, own in zip(drawn, limits, strict=True)]
        return np.stack(rows, axis=1).reshape(-1, segment_bytes)

    @cached_property
    def _gaps(self) -> NDArray[np.uint8]:
        """A tape of missing calls, of which each person takes a stretch."""
        return 3 * _pack(
            np.random.default_rng(2).random(4 * (_TAPE_BYTES + self.markers), "f") < self.missing
        )

    @cached_property
    def _lacked(self) -> NDArray[np.uint8]:
        """For each batch, a packed row that has no call at the markers which the batch lacks."""
        draws = np.random.default_rng(3).random((BATCHES, 4 * -(-self.markers // 4)))
        return 3 * _pack(draws < np.arange(BATCHES)[:, None] % 5 / 100)

    @cached_property
    def _marker_labels(self) -> list[Marker]:
        each = -(-self.markers // 22)
        return [
            Marker(f"rs{1000 + 37 * n}", str(1 + n // each), 10_000 + 1000 * (n % each), "A", "G")
            for n in range(self.markers)
        ]


def original_of(relatives: NDArray[np.int64]) -> NDArray[np.int64]:
    family = relatives // EVERY
    kind = family // len(COPIED) % len(DISTANCES)
    return EVERY * (family // DISTANCES[kind]) + FIRST_PLACES[kind] + family % DISTANCES[kind]


def planted(start: int, stop: int) -> NDArray[np.int64]:
    """(pairs, 2): each relative among these people comes second, and the earlier person first."""
    relatives = np.arange(start + (EVERY - 1 - start) % EVERY, stop, EVERY)
    return np.column_stack([original_of(relatives), relatives])


def ids_of(people: NDArray[np.int64]) -> list[str]:
    """They are in no order, so they compress as poorly as real ones."""
    return list(map(f"P%0{_ID_DIGITS}d".__mod__, (people * _ID_FACTOR % 10**_ID_DIGITS).tolist()))


def person_of(name: str) -> int:
    return int(name[1:]) * pow(_ID_FACTOR, -1, 10**_ID_DIGITS) % 10**_ID_DIGITS


def _pack(bits: NDArray[np.bool_]) -> NDArray[np.uint8]:
    return (bits.view("<u4") * np.uint32(0x01041040) >> 24).astype(np.uint8)
