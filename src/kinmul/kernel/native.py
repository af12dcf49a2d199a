"""The C kernel behind the signatures of `portable`, which it falls back on for what it cannot do."""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from kinmul.kernel import forms, library, portable
from kinmul.kernel.forms import Arithmetic, Form
from kinmul.kernel.library import AddressedRows, CArithmetic, CPieces, CShare
from kinmul.kernel.operand import Lens, Packed, Rows, Share, Stop, height, residue_type

# A call's scratch space is up to 8 KiB for each left line and 5 bytes for each sum: under 32 MiB.
_MOST_LINES = 2048
_MOST_SUMS = 3 << 20
_MOST_PIECES = 2048  # a line of words
_MOST_PRIMES = 8  # as in c/residues.h
_WORD_PRIMES = range(3, 1 << 16)
_USUAL_DENSITY = 0.25  # the mean dosage, when minor allele frequencies are log-uniform from 0.01 to 0.5
_SCALING_PRICE = 4000  # of adding a multiple of one entry to another in numpy


@dataclass(frozen=True)
class Native:
    """One of the library's paths. Prices are for a multiply-add, where LISTS at the usual density is 1."""

    path: str
    columns: int  # in a table of LISTS, which is four panels of QUADS
    prices: Mapping[Form | None, float]  # from benchmarks/kernel.py; None is the fallback

    def name(self) -> str:
        return self.path

    def product(
        self, left: Share, right: Share, markers: int, prime: int, stop: Stop | None = None
    ) -> NDArray:
        if not left.height or not right.height:
            return np.empty((left.height, right.height), residue_type(prime))
        blocks = len(left.blocks), len(right.blocks)
        how = self._for_residues((left.reach(prime), right.reach(prime)), max(blocks), prime)
        if forms.suits_genotypes((left.lens, right.lens), markers, prime):
            form, price = self._for_genotypes(left, right)
            if left.raw and right.raw:
                return self._multiply(Arithmetic(form, prime), left, right, markers, stop)
            # Residues are so much wider than genotypes that a few blocks are cheaper one by one.
            one_by_one = blocks[0] * blocks[1] * (price * markers + _SCALING_PRICE)
            if one_by_one < self._price(how) * markers:
                return self._expand(Arithmetic(form, prime), left, right, markers, stop)
        if how:
            return self._multiply(how, left, right, markers, stop)
        return portable.product(left, right, markers, prime, stop)

    def sketch(self, rows: Rows, lens: Lens, weights: NDArray[np.uint8], markers: int) -> NDArray[np.int32]:
        count = height(rows)
        if not 0 < count * 2 * 255 < 1 << 31 or weights.shape[1] != count:
            return portable.sketch(rows, lens, weights, markers)
        addressed, trials = AddressedRows([rows], markers), library.padded(weights)
        out = np.empty((len(weights), _round_up(markers, 256)), np.int32)
        library.call(self.path, "sketch", addressed.share(0, 1, count, trials, lens), out, out.shape[1])
        return out[:, :markers]

    def combine(self, matrix: NDArray[np.int64], pieces: Sequence[NDArray], prime: int) -> NDArray:
        how = forms.for_residues((prime // 2, prime // 2), 1, prime, exact_bytes=False)
        if not how or len(pieces) > _MOST_PIECES:
            return portable.combine(matrix, pieces, prime)
        out = np.empty((len(matrix), len(pieces[0])), residue_type(prime))
        flat = [np.ascontiguousarray(piece, out.dtype) for piece in pieces]
        if matrix.shape[1] != len(flat) or any(piece.shape != out.shape[1:] for piece in flat):
            raise ValueError(f"a {matrix.shape} matrix needs {matrix.shape[1]} flat pieces of one length")
        centred = np.ascontiguousarray((matrix + prime // 2) % prime - prime // 2, np.int16)
        each = np.array([library.address(piece) for piece in flat], np.int64)
        arithmetic = CArithmetic(how.form, how.prime, how.run)
        inputs = CPieces(library.address(each), len(flat), out.shape[1], out.itemsize)
        library.call(self.path, "combine", arithmetic, centred, len(out), inputs, library.residues_of(out))
        return out

    def count_codes(self, packed: Packed) -> NDArray[np.int64]:
        out = np.empty((len(packed), 4), np.int64)
        library.call(self.path, "count_codes", np.ascontiguousarray(packed, np.uint8), *packed.shape, out)
        return out

    def invert(self, matrix: NDArray[np.int64], prime: int) -> NDArray[np.int64]:
        if prime not in _WORD_PRIMES or matrix.shape != (len(matrix),) * 2:
            return portable.invert(matrix, prime)
        inverse = np.ascontiguousarray(matrix % prime, np.int64)
        library.call(self.path, "invert", inverse, len(inverse), prime)
        return inverse

    def recombine(
        self, residues: Sequence[NDArray], primes: Sequence[int], low: int, out: NDArray[np.int32]
    ) -> None:
        plain = out.ndim == 2 and out.dtype == np.int32 and out.strides[1] == 4
        plain = plain and all(each.shape == out.shape for each in residues)
        if not plain or len(primes) > _MOST_PRIMES or any(prime not in _WORD_PRIMES for prime in primes):
            return portable.recombine(residues, primes, low, out)
        kept = [np.ascontiguousarray(r, residue_type(p)) for r, p in zip(residues, primes, strict=True)]
        inputs = library.several(kept), np.array(primes, np.int64), len(primes), low
        return library.call(self.path, "recombine", *inputs, library.residues_of(out), *out.shape)

    def reduce(self, residues: NDArray, modulus: int, prime: int) -> NDArray:
        if max(modulus, prime) >= 1 << 31:
            return portable.reduce(residues, modulus, prime)
        flat = np.ascontiguousarray(residues, residue_type(modulus)).reshape(-1)
        out = np.empty(len(flat), residue_type(prime))
        arguments = library.residues_of(flat), modulus, prime, library.residues_of(out), len(out)
        library.call(self.path, "reduce", *arguments)
        return out.reshape(residues.shape)

    def _price(self, how: Arithmetic | None) -> float:
        return self.prices[how.form] * (1 + forms.REDUCTION / how.run) if how else self.prices[None]

    def _for_residues(self, reaches: tuple[int, int], blocks: int, prime: int) -> Arithmetic | None:
        return forms.for_residues(reaches, blocks, prime, exact_bytes=Form.BYTES in self.prices)

    def _for_genotypes(self, left: Share, right: Share) -> tuple[Form, float]:
        """The cheaper form and its price, judged by a few rows. A bad guess costs only time."""
        short, tall = sorted((left, right), key=lambda share: share.height)
        parts = (part for block in short.blocks for part in block if not isinstance(part, int) and part.size)
        counts = self.count_codes(next(parts, np.zeros((1, 1), np.uint8))[:4]).sum(axis=0)
        density = counts @ forms.listings(short.lens) / counts.sum()
        lists = (
            self.prices[Form.LISTS]
            * max(0.5, density / _USUAL_DENSITY)
            * _round_up(tall.height, self.columns)
        )
        quads = self.prices[Form.QUADS] * _round_up(tall.height, self.columns // 4)
        return Form.LISTS if lists < quads else Form.QUADS, min(lists, quads) / tall.height

    def _multiply(
        self, how: Arithmetic, left: Share, right: Share, markers: int, stop: Stop | None
    ) -> NDArray:
        out = np.empty((left.height, right.height), residue_type(how.prime))
        # The C kernel keeps its left side whole in memory and pads it less, so the shorter one goes there.
        transposed = left.height > right.height
        short, tall = (
            _Side(side, markers, how.prime) for side in ((right, left) if transposed else (left, right))
        )
        arithmetic, flag = CArithmetic(how.form, how.prime, how.run), (stop or Stop()).flag
        for rows, columns in _cut(short.height, tall.height, how.form):
            part = library.residues_of(out[columns, rows] if transposed else out[rows, columns])
            library.call(self.path, "product", arithmetic, short[rows], tall[columns], part, transposed, flag)
        return out

    def _expand(self, how: Arithmetic, left: Share, right: Share, markers: int, stop: Stop | None) -> NDArray:
        """Σ u·v·(A·Bᵀ) over the two shares' blocks and weights. It needs room for a second output."""
        out = np.zeros((left.height, right.height), residue_type(how.prime))
        for (a, u), (b, v) in itertools.product(_terms(left), _terms(right)):
            _add_multiple(out, u * v % how.prime, self._multiply(how, a, b, markers, stop), how.prime)
        return out


PATHS = (
    Native(
        "avx512vnni",
        256,
        {Form.LISTS: 1, Form.QUADS: 2.5, Form.BYTES: 4.2, Form.WORDS: 8.4, Form.SPLIT: 17, None: 70},
    ),
    Native("avx2", 128, {Form.LISTS: 1, Form.QUADS: 2.5, Form.WORDS: 9, Form.SPLIT: 19, None: 50}),
)


class _Side:
    """A share whose slices are what the C kernel takes."""

    def __init__(self, share: Share, markers: int, prime: int) -> None:
        self.height = share.height
        self._share = share
        self._rows = AddressedRows(share.blocks, markers)
        shifts = np.arange(0 if share.raw else residue_type(prime).itemsize) * 8
        self._limbs = library.padded(np.array(share.weights) % prime >> shifts[:, None] & 0xFF)

    def __getitem__(self, rows: slice) -> CShare:
        return self._rows.share(rows.start, rows.stop, len(self._share.blocks), self._limbs, self._share.lens)


def _terms(share: Share) -> list[tuple[Share, int]]:
    """Each block as a raw share, with its weight."""
    pairs = zip(share.blocks, share.weights, strict=True)
    return [(Share([block], [1], share.lens), int(weight)) for block, weight in pairs]


def _add_multiple(out: NDArray, weight: int, term: NDArray, prime: int) -> None:
    for band in _even(len(out), max(1, (1 << 15) // out.shape[1])):  # which stays in the cache
        out[band] = portable.remainder(term[band] * np.int64(weight) + out[band], prime)


def _cut(short: int, tall: int, form: Form) -> Iterator[tuple[slice, slice]]:
    """Parts of a product that each fit in the scratch space."""
    limbs = 2 if form is Form.SPLIT else 1
    bands = _even(short, _MOST_LINES // limbs)
    lines = _round_up(limbs * bands[0].stop, 8)
    return itertools.product(bands, _even(tall, _MOST_SUMS // lines // 256 * 256, multiple=256))


def _even(count: int, most: int, multiple: int = 1) -> list[slice]:
    """As few slices as can be, of about one size."""
    size = _round_up(-(-count // -(-count // most)), multiple)
    return [slice(start, min(start + size, count)) for start in range(0, count, size)]


def _round_up(count: int, multiple: int) -> int:
    return -(-count // multiple) * multiple
