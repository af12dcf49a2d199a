"""Sums in which each marker has weights of its own, as exact integer products.

Such a sum has a real *term* for each marker and each pair of genotypes. The terms are rounded to whole units
of 2^-fraction_bits, and those that pass 31 bits are cut into *limbs*. Each limb is one of the job's products,
and is coded and checked like any other. journal/the-standardised-matrix.md proves the error bound.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from kinmul.errors import KinmulError, Refused

MOST_ERROR = 1e-7  # of a mean of terms
FRACTION_BITS = (
    23  # of a term: the fewest for MOST_ERROR, since the kernel's sums then run longest in 32 bits
)
MEAN_BITS = 28  # the digits beyond these are mostly noise, which would not compress
# Of terms and means in a `fine` rounding. An entry then errs by 2^-38 at most, and so no eigenvalue of a
# matrix of up to 250,000 samples by 10⁻⁶.
FINE_BITS = 38
LONGEST_LIMB = 31  # bits, with the sign. The kernel takes such terms in one pass
LARGEST_SUM = 1 << 45  # of a limb, so that the primes that tell ± this apart multiply to under 2⁶²
LARGEST_TOTAL = 2.0 ** (61 - FRACTION_BITS)  # of all markers' largest terms
_SLAB = 4096  # markers that are cut at a time, so that only the result is large

Counts = NDArray[np.int64]  # (markers, 4): how many samples have 0, 1 or 2 copies, or no call
RealTerms = NDArray[np.float64]  # (markers, 3, 3), by the genotypes of the row's sample and of the column's


class Divisor(msgspec.Struct, frozen=True):
    """What one of a job's matrices is a mean over, for a pair of samples that has all its calls."""

    markers: int  # that count
    weight: float  # the sum of their weights, which is at least their number
    variance: float  # their weighted mean variance in VanRaden's matrix, and else 1


class Rounding(msgspec.Struct, frozen=True, kw_only=True):
    """How one job's terms become integers."""

    counts: str  # the digest of the cohort's `Counts`, from which the terms are made
    fraction_bits: int
    limb_bits: int  # in each limb but the highest, which takes the rest
    bounds: tuple[int, ...]  # on the size of each limb's sums, the lowest limb first
    error: float  # a proven bound on the absolute error of what `mean` returns
    mean_bits: int | None = None  # to which that is rounded. Early plans have none, and use `fraction_bits`
    # If set, a marker whose terms are all zero does not count towards a mean, and so many others do.
    markers: int | None = None
    screen: int | None = None  # if tiles are screened, as in `grm_screen.py`: the sum of the markers' weights
    # One for each matrix, if the job has `marker_lists` or takes missing calls at their mean.
    divisors: tuple[Divisor, ...] | msgspec.UnsetType = msgspec.UNSET
    weight_bits: int | msgspec.UnsetType = msgspec.UNSET  # the user's weights are multiplied by 2^this
    # If each pair has a sum of weights of its own: how those become integers.
    of_weights: "Rounding | msgspec.UnsetType" = msgspec.UNSET

    @property
    def variance(self) -> float | None:
        """The least of the matrices' mean variances. All of VanRaden's terms are divided by it."""
        return min(each.variance for each in self.divisors) if self.divisors else None

    def limbs(self, terms: RealTerms) -> list[NDArray[np.int32]]:
        """The terms' limbs. If some markers do not count, a last one has a 1 for each marker that does."""
        limbs = list(_cut(terms, self.fraction_bits, self.limb_bits, len(self.bounds)))
        if self.leaves_out_some(len(terms)):
            limbs.append(np.broadcast_to(terms.any(axis=(1, 2), keepdims=True).astype(np.int32), terms.shape))
        return limbs

    def leaves_out_some(self, markers: int) -> bool:
        """Whether fewer than all of the cohort's `markers` count."""
        return self.markers not in (None, markers)

    def mean(
        self,
        sums: Sequence[NDArray[np.signedinteger]],
        markers: NDArray[np.signedinteger] | int,
        divisor: NDArray[np.float64] | float | None = None,
    ) -> NDArray[np.float64]:
        """Joins the limbs' sums and divides them, by default by the number of markers.

        No markers give NaN.
        """
        bits = self.mean_bits or self.fraction_bits
        divisor = np.maximum(markers, 1.0) if divisor is None else divisor
        mean = np.rint(self.joined(sums) / divisor * 2.0 ** (bits - self.fraction_bits))
        mean *= 2.0**-bits
        mean[np.equal(markers, 0)] = np.nan
        return mean

    def joined(self, sums: Sequence[NDArray[np.signedinteger]]) -> NDArray[np.int64]:
        total = sums[-1].astype(np.int64)
        for lower in reversed(sums[:-1]):
            total <<= self.limb_bits
            total += lower
        return total

    def entries(
        self,
        products: Sequence[NDArray[np.signedinteger]],
        of: Divisor | None,
        markers: int,
        *,
        own_variances: bool,
    ) -> NDArray[np.float64]:
        """One matrix's, from its limbs, then any limbs of its weights, and then any numbers of markers.

        With `own_variances` the weights include the variances, and a pair whose weight is 0 gets NaN.
        """
        sums, shared = products[: len(self.bounds)], products[len(self.bounds) :]
        if not (of and self.variance):
            return self.mean(sums, shared[-1] if shared else markers)
        ratio = 1 if own_variances else of.variance / self.variance
        if not shared:
            return self.mean(sums, of.markers, ratio * of.weight)
        weight = (
            self.of_weights.joined(shared[:-1]) * 2.0**-self.fraction_bits if self.of_weights else shared[-1]
        )
        values = self.mean(
            sums, shared[-1] * (weight > 0) if own_variances else shared[-1], ratio * np.maximum(weight, 1.0)
        )
        if self.of_weights and (shared[-1] * (2 + np.abs(values)) > weight).any():
            raise KinmulError(
                "two samples share only markers of next to no weight or variance, so their entry cannot be "
                f"had within {MOST_ERROR}; leave out failed samples with --mind or the rarest markers with "
                "--maf, set the smallest weights to 0, or use --missing mean"
            )
        return values

    def describe(self) -> str:
        """A sentence for a methods section. Its figure is rounded up."""
        return (
            f"Each marker's terms were rounded to multiples of 2^-{self.fraction_bits}, which changes no "
            f"entry by more than {min(1.05 * self.error, MOST_ERROR):.1e}."
        )


def choose_rounding(
    terms: RealTerms, counts: str, *, skip_zeros: bool = False, slack: float | None = None, fine: bool = False
) -> Rounding:
    """The longest limbs whose sums stay within LARGEST_SUM, and as few of them as the largest term needs.

    `slack` bounds the error that a mean has apart from this rounding. By default it is that of the floats.
    A `fine` rounding has `FINE_BITS`, or as many as the sum of all terms leaves room for.
    """
    largest = np.abs(terms).max(axis=(1, 2))
    total, most = math.fsum(largest), float(largest.max())
    bits = max(FRACTION_BITS, min(FINE_BITS, 61 - math.frexp(total)[1])) if fine else FRACTION_BITS
    mean_bits = FINE_BITS if fine else MEAN_BITS
    error = 2.0**-bits / 2 + 2.0**-mean_bits / 2 + (2.0**-49 * most if slack is None else slack)
    if error >= MOST_ERROR or total >= LARGEST_TOTAL:
        raise Refused(
            "bad-input",
            f"the weights of these {len(terms):,} markers reach {most:,.0f} and add up to {total:,.0f}, "
            f"which is too much for an error under {MOST_ERROR}; leave out the rarest markers with --maf",
        )
    # No limb is larger than its term, nor than 2^(limb_bits − 1).
    sizes, limb_bits = np.rint(largest * 2.0**bits).astype(np.int64), LONGEST_LIMB
    while np.minimum(sizes, 1 << limb_bits - 1).sum() > LARGEST_SUM:
        limb_bits -= 1
    cut = _cut(terms, bits, limb_bits, limbs=1 + int(sizes.max()).bit_length() // limb_bits)
    return Rounding(
        counts=counts,
        fraction_bits=bits,
        mean_bits=mean_bits,
        limb_bits=limb_bits,
        bounds=tuple(int(np.abs(limb).max(axis=(1, 2)).sum()) for limb in cut),
        error=error,
        markers=int(np.count_nonzero(largest)) if skip_zeros else None,
    )


def pack_counts(counts: Counts) -> bytes:
    return counts.astype("<i4").tobytes()


def unpack_counts(data: bytes | bytearray | memoryview) -> Counts:
    return np.frombuffer(data, "<i4").reshape(-1, 4).astype(np.int64)


def _cut(terms: RealTerms, fraction_bits: int, limb_bits: int, limbs: int) -> NDArray[np.int32]:
    """Limbs that are centred on zero, the lowest first."""
    cut = np.empty((limbs, *terms.shape), np.int32)
    for at in range(0, len(terms), _SLAB):
        rest = np.rint(terms[at : at + _SLAB] * 2.0**fraction_bits).astype(np.int64)
        for limb in cut[:-1]:
            higher = (rest + (1 << limb_bits - 1)) >> limb_bits
            limb[at : at + _SLAB] = rest - (higher << limb_bits)
            rest = higher
        cut[-1, at : at + _SLAB] = rest
    return cut
