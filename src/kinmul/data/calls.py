"""Turns calls into two-bit codes. Files record a call either as alleles or as a dosage."""

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.native import library
from kinmul.data.packing import MISSING, pack

NO_COPY = -2  # fills the place of a chromosome copy that the sample does not have
UNUSUAL = 4  # in place of a marker's largest allele: its calls were not decoded


def from_pairs(
    data: NDArray[np.uint8], starts: NDArray[np.int64], samples: int, *, is_bcf: bool = False
) -> tuple[Packed, NDArray[np.uint8]]:
    """Packs markers of two bytes a sample, and gives each one's largest allele: 0, 1 or else UNUSUAL.

    A byte is an allele's number or -1, but in BCF twice that number from 1, plus the phase.
    """
    if len(starts) and not 0 <= starts.min() <= starts.max() <= len(data) - 2 * samples:
        raise ValueError("a marker's calls lie beyond the data")
    if library.usable():
        calls, kinds = np.empty((len(starts), row_bytes(samples)), np.uint8), np.empty(len(starts), np.uint8)
        library.call("decode_pairs", data, starts, len(starts), samples, is_bcf, calls, kinds)
        return calls, kinds
    pairs = np.array([data[at : at + 2 * samples] for at in starts], np.uint8).reshape(-1, samples, 2)
    alleles = (pairs >> 1) - 1 if is_bcf else pairs
    return pack_pairs(alleles[..., 0].copy(), alleles[..., 1].copy(), 0xFF)


def pack_pairs(
    first: NDArray[np.integer], second: NDArray[np.integer], none: int
) -> tuple[Packed, NDArray[np.uint8]]:
    """As `from_pairs`, for (markers, samples) bytes of each allele. `none` marks a missing one."""
    ones = (first == 1).view(np.uint8) + (second == 1).view(np.uint8)
    lacking = first == none, second == none
    known = (lacking[0] | (first < 2)) & (lacking[1] | (second < 2))
    kinds = np.where(known.all(axis=1), ones.any(axis=1), UNUSUAL).astype(np.uint8)
    return pack(ones | (lacking[0] | lacking[1]).view(np.uint8) * MISSING), kinds


def from_alleles(alleles: NDArray[np.signedinteger]) -> tuple[NDArray[np.uint8], NDArray[np.bool_]]:
    """Codes for (markers, samples, ploidy) allele numbers, and which markers have more than two copies.

    A haploid call counts as homozygous, as PLINK stores it, and a half call as missing.
    """
    first = alleles[..., 0]
    second = alleles[..., 1] if alleles.shape[2] > 1 else first
    if alleles.min() >= 0:
        codes = first + second
    else:
        second = np.where(second == NO_COPY, first, second)
        codes = np.where((first < 0) | (second < 0), MISSING, first + second)
    return (codes & 3).astype(np.uint8), (alleles[..., 2:] != NO_COPY).any(axis=(1, 2))


def with_whole_variants(alleles: NDArray[np.signedinteger]) -> NDArray[np.signedinteger]:
    """Reads ./1 as 0/1, for a merged file, in which a dot is the reference. The last axis is the ploidy."""
    return np.where((alleles == -1) & (alleles == 1).any(axis=-1, keepdims=True), 0, alleles)


def from_dosages(dosages: NDArray[np.floating]) -> tuple[NDArray[np.uint8], NDArray[np.bool_]]:
    """Codes for (markers, samples) dosages, NaN where missing, and which markers have any but 0, 1, 2."""
    absent = np.isnan(dosages).view(np.uint8)
    none, one, two = ((dosages == copies).view(np.uint8) for copies in range(3))
    return one + 2 * two + MISSING * absent, ~(none | one | two | absent).all(axis=1)


def without_unknown_phases(
    halves: NDArray[np.floating], alleles: NDArray[np.integer]
) -> NDArray[np.floating]:
    """Returns HDS with zeros where a heterozygous call has 0.5,0.5, as plink2 writes one without a phase.

    The last axis of both arrays is a sample's chromosome copies.
    """
    is_heterozygous = (alleles == 0).any(axis=-1) & (alleles == 1).any(axis=-1)
    is_even = (halves == 0.5).sum(axis=-1) == 2
    return np.where((is_heterozygous & is_even)[..., None], 0, halves)
