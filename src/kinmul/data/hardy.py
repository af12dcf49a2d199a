"""Exact tests of Hardy-Weinberg equilibrium, as plink2 makes them.

Given a marker's allele counts, P is the chance of all genotype counts that are no likelier than those seen.
On X the alleles may also fall otherwise between males and females (Graffelman and Weir's test).

The chances rise to one peak and fall again, so those outcomes form two tails. Bisection finds where each
begins, and it is summed outwards until its terms vanish: some √n terms for n samples.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from kinmul.data.native import library
from kinmul.data.threads import in_order, threads_for

Counts = NDArray[np.int64]
Floats = NDArray[np.float64]

_BATCH = 8192  # distributions that one thread sums at a time
_STEPS = np.arange(16.0)[:, None]  # terms of each at a time, which then fit the cache
_NEGLIGIBLE = -26.0  # the logarithm of a term's share of its sum
_UNDERFLOW = -800.0  # from a chance with this logarithm, no sum reaches the smallest float


def autosomal(counts: Counts) -> Floats:
    """P for each row of `counts`, which begins with the calls of 0, 1 and 2 copies."""
    samples, hets, rarer = _summarise(counts)
    chances = _Chances(2 * int(samples.max(initial=0)))

    def test(some: slice) -> Floats:
        seen = chances.of_genotypes(samples[some], rarer[some], (rarer[some] - hets[some]) // 2)
        return np.exp(seen) * chances.tails(samples[some], rarer[some], seen)

    return _in_batches(test, len(counts), _BATCH)


def on_x(females: Counts, males: Counts) -> Floats:
    """As `autosomal`, with the calls of each sex. A male's heterozygous call is an error, and is ignored."""
    women, hets, rarer = _summarise(females)
    men, copies = males[:, 0] + males[:, 2], females[:, 1] + 2 * females[:, 2] + males[:, 2]
    chances = _Chances(int((men + 2 * women).max(initial=0)))
    seen = chances.of_males(men, women, copies, males[:, 2])
    seen += chances.of_genotypes(women, rarer, (rarer - hets) // 2)
    # By Hoeffding's bound, the males' copies are further than this from their mean with negligible chance.
    reach = np.sqrt(men * (-_NEGLIGIBLE - np.maximum(seen, _UNDERFLOW)) / 2) + 1
    mean = copies * men / np.maximum(men + 2 * women, 1)
    least = np.maximum.reduce([np.zeros_like(men), copies - 2 * women, (mean - reach).astype(np.int64)])
    most = np.minimum.reduce([men, copies, (mean + reach).astype(np.int64)])
    ways = np.where(seen > _UNDERFLOW, most - least + 1, 0)

    def test(some: slice) -> Floats:
        """Has an entry for each marker and each number of copies that its males could have."""
        place = np.repeat(np.arange(len(ways[some])), ways[some])
        marker, firsts = place + some.start, np.cumsum(ways[some]) - ways[some]
        in_males = least[marker] + np.arange(len(place)) - firsts[place]
        left, in_females = women[marker], copies[marker] - in_males
        limit = seen[marker] - chances.of_males(men[marker], left, copies[marker], in_males)
        tails = chances.tails(left, np.minimum(in_females, 2 * left - in_females), limit)
        return np.exp(seen[some]) * np.bincount(place, tails, len(firsts))

    return _in_batches(test, len(men), max(1, 8 * _BATCH // int(ways.max(initial=1) + 1)))


def _summarise(counts: Counts) -> tuple[Counts, Counts, Counts]:
    """The called samples, the heterozygous ones, and the copies of the rarer allele."""
    hets = counts[:, 1]
    return counts[:, 0] + hets + counts[:, 2], hets, hets + 2 * np.minimum(counts[:, 0], counts[:, 2])


def _in_batches(test: Callable[[slice], Floats], markers: int, step: int) -> Floats:
    batches = (slice(first, first + step) for first in range(0, markers, step))
    found = np.concatenate([np.empty(0), *in_order(test, batches, threads_for(16 << 20))])
    return np.where(found < np.finfo(float).tiny, 0, found.clip(max=1))  # those have lost digits


class _Chances:
    """The logarithms of the chances of outcomes, at markers of up to this many called alleles."""

    def __init__(self, alleles: int) -> None:
        logs = np.log(np.maximum(np.arange(alleles + 1), 1))
        self._factorials: Floats = np.cumsum(logs, dtype=np.longdouble).astype(np.float64)
        # Two outcomes are taken as equally likely if rounding alone could have parted their logarithms.
        self._rounding = 16 * float(np.spacing(self._factorials[-1] + 1))

    def of_genotypes(self, samples: Counts, rarer: Counts, homozygous: Counts) -> Floats:
        """That this many samples have two copies of the rarer allele."""
        ways = self._arrangements(samples, rarer, homozygous)
        return np.asarray(ways - self._per_arrangement(samples, rarer))

    def of_males(self, men: Counts, women: Counts, copies: Counts, in_males: Counts) -> Floats:
        """That this many of an allele's copies are in males."""
        ways = self._choose(men, in_males) + self._choose(2 * women, copies - in_males)
        return np.asarray(ways - self._choose(men + 2 * women, copies))

    def tails(self, samples: Counts, rarer: Counts, limit: Floats) -> Floats:
        """The sum of the chances whose logarithms are at most `limit`, in units of exp(limit)."""
        peak = np.maximum(0, -((4 * (samples - rarer + 1) + rarer - rarer**2) // (4 * samples + 6)))
        bound = limit + self._per_arrangement(samples, rarer)
        some = self._arrangements(samples, rarer, peak) > bound + self._rounding
        total = np.exp(-limit, where=~some, out=np.zeros(len(limit)))  # every outcome counts
        samples, rarer, peak, bound = samples[some], rarer[some], peak[some], bound[some]
        for beyond in (np.full(len(peak), -1), rarer // 2 + 1):
            total[some] += self._tail(samples, rarer, bound, peak, beyond)
        return total

    def _tail(self, samples: Counts, rarer: Counts, bound: Floats, peak: Counts, beyond: Counts) -> Floats:
        """One of the two, between the numbers of homozygotes `peak` and `beyond`, which is impossible."""
        first, sums, loose = beyond.copy(), np.zeros(len(peak)), bound + self._rounding
        if library.usable():
            library.call("sum_tails", self._factorials, len(peak), samples, rarer, loose, peak, first, sums)
        else:
            upwards = bool((beyond > 0).any())
            while (gaps := np.abs(first - peak)).max(initial=0) > 1:
                middle = peak + (gaps // 2 if upwards else -(gaps // 2))
                counts = self._arrangements(samples, rarer, middle) <= loose
                first, peak = np.where(counts, middle, first), np.where(counts, peak, middle)
            genotypes = np.array([first, rarer - 2 * first, samples - rarer + first], np.float64)
            sums[first != beyond] = _sum_outwards(genotypes[:, first != beyond], upwards)
        at = first != beyond
        sums[at] *= np.exp(self._arrangements(samples[at], rarer[at], first[at]) - bound[at])
        return sums

    def _arrangements(self, samples: Counts, rarer: Counts, homozygous: Counts) -> Floats:
        hets, logs = rarer - 2 * homozygous, self._factorials
        return np.asarray(
            hets * np.log(2) - logs[hets] - logs[homozygous] - logs[samples - hets - homozygous]
        )

    def _per_arrangement(self, samples: Counts, rarer: Counts) -> Floats:
        return self._choose(2 * samples, rarer) - self._factorials[samples]

    def _choose(self, whole: Counts, part: Counts) -> Floats:
        return np.asarray(self._factorials[whole] - self._factorials[part] - self._factorials[whole - part])


def _sum_outwards(genotypes: Floats, upwards: bool) -> Floats:
    """The tails that begin at these counts of each genotype, in units of their first terms."""
    at = np.arange(genotypes.shape[1])
    total, term = np.ones(len(at)), np.ones(len(at))
    while len(at):
        terms = term * np.cumprod(_ratios(genotypes, upwards), axis=0)
        total[at] += terms.sum(axis=0)
        left = terms[-1] > np.exp(_NEGLIGIBLE) * total[at]
        genotypes += np.array([[1], [-2], [1]]) * (len(_STEPS) if upwards else -len(_STEPS))
        at, term, genotypes = at[left], terms[-1, left], genotypes[:, left]
    return total


def _ratios(genotypes: Floats, upwards: bool) -> Floats:
    """By what each next step multiplies the chance. A step upwards turns two heterozygotes into homozygotes.

    The first step past the last possible outcome has the ratio 0.
    """
    rare, hets, common = genotypes[0], genotypes[1], genotypes[2]
    if upwards:
        halves = hets / 2 - _STEPS
        return np.asarray(halves * (halves - 0.5) / ((rare + 1 + _STEPS) * (common + 1 + _STEPS)))
    halves = hets / 2 + 1 + _STEPS
    return np.asarray((rare - _STEPS) * (common - _STEPS) / (halves * (halves - 0.5)))
