"""The C kernel behind the signatures of `portable`, which it falls back on for what it cannot do."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import amx, bits, forms, library, portable
from kinmul.arithmetic.kernel.forms import Arithmetic, Form
from kinmul.arithmetic.kernel.library import AddressedRows, CArithmetic, CPieces, CShare
from kinmul.arithmetic.kernel.operand import (
    CALLED,
    DOSAGE,
    WIDE,
    Entries,
    Packed,
    Residues,
    Rows,
    Share,
    Stop,
    Terms,
    height,
    is_king,
    residue_type,
    some_markers,
    term_reach,
    weighted_reach,
)

# A call's scratch space is up to 8 KiB for each left line and 5 bytes for each sum: under 32 MiB.
# A sum of terms has half as many sums, of 8 bytes, and lists of about 2 KiB for each left row.
_MOST_LINES = 2048
_MOST_SUMS = 3 << 20
_MOST_LISTS = 1280  # left rows in a sum of terms, so that their lists stay in the L2 cache
_SMALL_TERMS = 1 << 30  # the reach that c/terms.h allows
_LOWER_BITS = 16  # for a reach under 2⁴⁴ and up to 2¹³ blocks, this leaves two parts that are both small
_VOTERS = 32  # rows that decide which code is usual at each marker
_MOST_REORDERED = 1 << 16  # markers at a time, so that the rows' copies stay small
_MOST_PIECES = 2048  # a line of words
_MOST_PRIMES = 8  # as in c/residues.h
_WORD_PRIMES = range(3, 1 << 16)
_USUAL_DENSITY = 0.25  # the mean dosage, when minor allele frequencies are log-uniform from 0.01 to 0.5
_TABLE_OVERHEAD = 0.1  # the share of the price of LISTS that does not depend on the density
_LIST_PRICE = 60  # of listing a genotype, beyond what the other forms pay to unpack it
_SCALING_PRICE = 4000  # of adding a multiple of one entry to another in numpy


@dataclass(frozen=True)
class _Way:
    how: Arithmetic
    swapped: bool  # whether the right share is the C kernel's left side
    price: float
    expands: bool = False  # whether each pair of blocks is a product of its own


@dataclass(frozen=True)
class Native:
    """One of the library's paths. Prices are for a multiply-add, where LISTS at the usual density is 1."""

    path: str
    columns: int  # in a table of LISTS, which is four panels of QUADS
    prices: Mapping[Form | None, float]  # from benchmarks/kernel.py; None is the fallback
    bit_cycles: bits.Cycles

    def name(self) -> str:
        return self.path

    @property
    def has_amx(self) -> bool:
        return Form.AMX in self.prices and library.has_amx()

    def product(
        self,
        left: Share,
        right: Share,
        markers: int,
        prime: int,
        stop: Stop | None = None,
        prefer: Form | None = None,
    ) -> Residues:
        if not left.height or not right.height:
            return np.empty((left.height, right.height), residue_type(prime))
        ways = [*self._block_by_block(left, right, markers, prime)]
        if not (ways and left.raw and right.raw):
            ways += self._in_one_go(left, right, markers, prime)
        if forms.suits_integers(left, right, markers, prime):
            ways += self._by_amx(left, right, markers, prime)
        if is_king(left, right):
            ways = [way for way in ways if way.how.form is Form.BITS]
        way = min(ways, key=lambda way: (way.how.form is not prefer, way.price), default=None)
        if not way or (way.expands and way.price > self.prices[None] and way.how.form is not prefer):
            return portable.product(left, right, markers, prime, stop)
        return (self._expand if way.expands else self._multiply)(way, left, right, markers, stop)

    def weighted_product(
        self,
        left: Share,
        right: Share,
        weights: NDArray[np.int32],
        stop: Stop | None = None,
        prefer: Form | None = None,
    ) -> NDArray[np.int64]:
        reach, blocks = weighted_reach(left, right, weights), max(len(left.blocks), len(right.blocks))
        suits = blocks <= bits.LARGEST_GROUP and forms.suits_integers(left, right, 1, WIDE)
        if not (suits and left.height and right.height and 0 < 4 * reach.max(initial=0) <= WIDE // 2):
            return portable.weighted_product(left, right, weights, stop)
        total, start = np.zeros((left.height, right.height), np.int64), 0
        while start < len(weights):  # as many markers at a time as cannot overflow
            end = start + int(np.searchsorted(np.cumsum(reach[start:][:_MOST_REORDERED]), WIDE // 2, "right"))
            end -= end % 4 * (end < len(weights))
            order, levels = bits.by_weight(weights[start:end])
            a, b = (
                replace(share, blocks=[self._reordered(block, start, end, order) for block in share.blocks])
                for share in (left, right)
            )
            total += self.product_of_runs(a, b, levels, stop, prefer)
            start = end
            del a, b  # or they would still be held while the next are made
        return total

    def product_of_runs(
        self,
        left: Share,
        right: Share,
        levels: NDArray[np.int32],
        stop: Stop | None = None,
        prefer: Form | None = None,
    ) -> NDArray[np.int32]:
        markers = bits.WEIGHED * len(levels)
        ways = [self._by_bits(left, right, markers, WIDE)]
        ways += () if is_king(left, right) else self._by_amx(left, right, markers, WIDE)
        way = min(ways, key=lambda way: (way.how.form is not prefer, way.price))
        return self.signed(self._multiply(way, left, right, markers, stop, levels))

    def reorder(self, rows: Rows, start: int, end: int, order: NDArray[np.int32]) -> Packed:
        addressed = AddressedRows([some_markers(rows, start, end)], end - start)
        out = np.empty((height(_unpadded(rows)), len(order) // 4), np.uint8)
        with library.scratch() as scratch:
            share = addressed.share(0, len(out), 1, np.empty((0, 0), np.uint8), DOSAGE)
            library.call(self.path, "reorder", share, order, len(order), out, scratch)
        return out

    def _reordered(self, block: Rows, start: int, end: int, order: NDArray[np.int32]) -> Rows:
        """Returns a copy of the block with its markers in this order, followed by its rows of padding."""
        copy = self.reorder(block, start, end, order)
        return [copy, height(block) - len(copy)]

    def sum_terms(
        self, left: Rows, right: Sequence[Rows], terms: Sequence[Terms], stop: Stop | None = None
    ) -> NDArray[np.int64]:
        if len(terms) != len(right) or len({height(block) for block in right}) != 1:
            raise ValueError("a sum of terms needs right blocks of one height, and terms for each")
        markers = len(terms[0])
        tall = min(height(_unpadded(left)), height(_unpadded(right[0]))) >= amx.SHORT_SIDE
        if tall and len(right) == 1 and markers <= amx.MOST_TERM_MARKERS and self.has_amx:
            digits = list(itertools.islice(amx.digits(terms[0]), amx.MOST_DIGITS + 1))
            if len(digits) <= amx.MOST_DIGITS:
                out = self._sum_by_lists(left, right, [terms[0][:, [0, 0, 0]]], stop)
                return self._add_digits(out, left, right[0], digits, markers, stop)
        return self._sum_by_lists(left, right, terms, stop)

    def _add_digits(
        self,
        out: NDArray[np.int64],
        left: Rows,
        right: Rows,
        digits: Sequence[amx.Digit],
        markers: int,
        stop: Stop | None,
    ) -> NDArray[np.int64]:
        way = _Way(Arithmetic(Form.AMX, WIDE), False, 0)
        for coding, place, values in digits:
            shares = Share([left], [1], coding), Share([right], [1])
            sums = self.signed(self._multiply(way, *shares, markers, stop, values=values))
            for band in _even(len(out), max(1, (1 << 15) // out.shape[1])):  # which stays in the cache
                out[band] += sums[band] * np.int64(256**place)
        return out

    def _sum_by_lists(
        self, left: Rows, right: Sequence[Rows], terms: Sequence[Terms], stop: Stop | None
    ) -> NDArray[np.int64]:
        reach = term_reach(terms)
        add_up = partial(self._sum_small_terms, left, right, len(reach), stop)
        if not (large := (reach >= _SMALL_TERMS)[:, None, None]).any():
            return add_up(terms)
        # The upper bits of those markers' terms take a second pass, in which all other markers cost little.
        out = add_up(np.where(large, each >> _LOWER_BITS, 0) for each in terms) << _LOWER_BITS
        out += add_up(np.where(large, each & (1 << _LOWER_BITS) - 1, each) for each in terms)
        return out

    def _sum_small_terms(
        self, left: Rows, right: Sequence[Rows], markers: int, stop: Stop | None, terms: Iterable[Terms]
    ) -> NDArray[np.int64]:
        out = np.zeros((height(left), height(right[0])), np.int64)
        left, breadth = _unpadded(left), max(height(_unpadded(block)) for block in right)
        if not height(left) or not breadth:
            return out
        first, second = AddressedRows([left], markers), AddressedRows(right, markers)
        by_code = np.zeros((len(right), 4 * first.width, 4, 4), np.int32)
        for block, each in enumerate(terms):
            by_code[block, :markers, :3, :3] = each
        flag, raw = (stop or Stop()).flag, np.empty((0, 0), np.uint8)
        if (by_code[:, :, 1:3] == by_code[:, :, :1]).all():  # then only missing calls need to be listed
            coding, usual = CALLED, np.zeros(first.width, np.uint8)
        else:
            coding, usual = DOSAGE, _usual_row(left, first.width)
        bands = _even(height(left), _MOST_LISTS), _even(breadth, _MOST_SUMS // 2 // _MOST_LISTS, 64)
        for rows, columns in itertools.product(*bands):
            listed = first.share(rows.start, rows.stop, 1, raw, coding)
            tabled = second.share(columns.start, columns.stop, len(right), raw, DOSAGE)
            part = library.residues_of(out[rows, columns])
            library.call(self.path, "sum_terms", listed, tabled, by_code, usual, part, flag)
        return out

    def combine(self, matrix: NDArray[np.int64], pieces: Sequence[Residues], prime: int) -> Residues:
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

    def signed(self, residues: NDArray[np.integer]) -> NDArray[np.int32]:
        if not residues.flags.c_contiguous:
            return portable.signed(residues)
        entries = residues.view(np.int32)
        library.call(self.path, "signed", library.residues_of(entries), entries.size)
        return entries

    def reaching(
        self, entries: Entries, bars: Sequence[NDArray[np.int32]], most: int
    ) -> NDArray[np.intp] | None:
        of_rows, of_columns = (np.ascontiguousarray(each, np.int32) for each in bars)
        shape = len(of_rows), len(of_columns)
        if entries.dtype != np.int32 or entries.strides[1] != 4 or np.less(entries.shape, shape).any():
            return portable.reaching(entries, bars, most)
        found, count = np.empty((most, 2), np.int64), np.array([most], np.int64)
        library.call(
            self.path, "reaching", library.residues_of(entries), *shape, of_rows, of_columns, found, count
        )
        return found[: count[0]].copy() if count[0] <= most else None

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

    def recombine(self, residues: Sequence[Residues], primes: Sequence[int], low: int, out: Entries) -> None:
        plain = out.ndim == 2 and out.dtype == np.int32 and out.strides[1] == 4
        plain = plain and all(each.shape == out.shape for each in residues)
        if not plain or len(primes) > _MOST_PRIMES or any(prime not in _WORD_PRIMES for prime in primes):
            return portable.recombine(residues, primes, low, out)
        kept = [np.ascontiguousarray(r, residue_type(p)) for r, p in zip(residues, primes, strict=True)]
        inputs = library.several(kept), np.array(primes, np.int64), len(primes), low
        return library.call(self.path, "recombine", *inputs, library.residues_of(out), *out.shape)

    def reduce(self, residues: Residues, modulus: int, prime: int) -> Residues:
        if max(modulus, prime) >= 1 << 31:
            return portable.reduce(residues, modulus, prime)
        flat = np.ascontiguousarray(residues, residue_type(modulus)).reshape(-1)
        out = np.empty(len(flat), residue_type(prime))
        arguments = library.residues_of(flat), modulus, prime, library.residues_of(out), len(out)
        library.call(self.path, "reduce", *arguments)
        return out.reshape(residues.shape)

    def _block_by_block(self, left: Share, right: Share, markers: int, prime: int) -> Iterator[_Way]:
        """Residues are so much wider than genotypes that a few blocks are cheaper one by one."""
        if not forms.suits_genotypes((left.coding, right.coding), markers, prime):
            return
        pairs = len(left.blocks) * len(right.blocks)
        for way in self._for_genotypes(_terms(left)[0][0], _terms(right)[0][0], markers, prime):
            price = pairs * (way.price + _SCALING_PRICE / max(1, markers))
            yield way if left.raw and right.raw else replace(way, price=price, expands=True)

    def _for_genotypes(self, left: Share, right: Share, markers: int, prime: int) -> Iterator[_Way]:
        """The ways to multiply two raw shares."""
        yield self._by_bits(left, right, markers, prime)
        if is_king(left, right):
            return
        # The C kernel keeps its left side whole in memory and pads it less, so the shorter one goes there.
        swapped, tall = left.height > right.height, max(left.height, right.height)
        padding = _round_up(tall, self.columns // 4) / tall
        yield _Way(Arithmetic(Form.QUADS, prime), swapped, self.prices[Form.QUADS] * padding)
        # But one genotype coding can have much shorter lists than another.
        for each in (swapped,) if left.coding == right.coding else (False, True):
            yield self._by_lists(Arithmetic(Form.LISTS, prime), left, right, markers, swapped=each)

    def _in_one_go(self, left: Share, right: Share, markers: int, prime: int) -> Iterator[_Way]:
        """The ways that encode both shares, and multiply once."""
        exact_bytes, blocks = Form.BYTES in self.prices, max(len(left.blocks), len(right.blocks))
        reaches, sizes = (left.reach(prime), right.reach(prime)), (left.size(prime), right.size(prime))
        dense = [forms.for_residues(reaches, blocks, prime, exact_bytes=exact_bytes)]
        if forms.suits_integers(left, right, markers, prime):
            dense.append(forms.for_small(sizes, prime, exact_bytes=exact_bytes))
            if blocks <= bits.LARGEST_GROUP:
                yield self._by_bits(left, right, markers, prime)
            for swapped, shares in ((False, (left, right)), (True, (right, left))):
                if forms.suits_differences(*shares, prime):
                    yield self._by_lists(
                        Arithmetic(Form.DIFFERENCES, prime), left, right, markers, swapped=swapped
                    )
        for how in filter(None, dense):
            price = self.prices[how.form] * (1 + forms.REDUCTION / how.run)
            yield _Way(how, left.height > right.height, price)

    def _by_bits(self, left: Share, right: Share, markers: int, prime: int) -> _Way:
        """Priced by a few rows' planes, unless a side is so short that looking would not pay."""

        def factor(share: Share) -> bits.Factor:
            densities = np.array(bits.COMMON_DENSITIES)
            if min(left.height, right.height) >= bits.SHORT_SIDE:
                side = _Side(share, markers, Arithmetic(Form.BITS, prime))
                library.call(self.path, "bit_densities", side[0 : side.filled], densities)
            return bits.Factor(share.height, tuple(share.centred_weights(prime)), *densities.tolist())

        price, swapped, group = self.bit_cycles.cheapest(factor(left), factor(right))
        return _Way(Arithmetic(Form.BITS, prime, group=group), swapped, self.prices[Form.BITS] * price)

    def _by_amx(self, left: Share, right: Share, markers: int, prime: int) -> Iterator[_Way]:
        if self.has_amx and amx.suits(left, right, prime):
            price = amx.price(self.prices[Form.AMX], left, right, markers)
            yield _Way(Arithmetic(Form.AMX, prime), False, price)

    def _by_lists(self, how: Arithmetic, left: Share, right: Share, markers: int, *, swapped: bool) -> _Way:
        """Priced by a few rows' lists. A bad guess costs only time."""
        listed, tabled = (right, left) if swapped else (left, right)
        tables = -(-tabled.height // self.columns)
        tables += (tabled.size(how.prime) > 1) * -(-tables // 2)  # for the third bits
        side, density = _Side(listed, markers, how), np.zeros(1)
        library.call(self.path, "density", how.form, side[0 : listed.height], tables, density)
        each_table = _TABLE_OVERHEAD + (1 - _TABLE_OVERHEAD) * density[0] / _USUAL_DENSITY
        work = tables * self.columns * each_table + len(listed.blocks) * _LIST_PRICE
        return _Way(how, swapped, self.prices[how.form] * work / tabled.height)

    def _multiply(
        self,
        way: _Way,
        left: Share,
        right: Share,
        markers: int,
        stop: Stop | None,
        weights: NDArray[np.int32] | None = None,
        values: NDArray[np.int8] | None = None,
    ) -> Residues:
        how, swapped = way.how, way.swapped
        first, second = (_Side(side, markers, how) for side in ((right, left) if swapped else (left, right)))
        padded = (first.filled, second.filled) != (first.height, second.height)
        out = (np.zeros if padded else np.empty)((left.height, right.height), residue_type(how.prime))
        flag = (stop or Stop()).flag
        with library.scratch() as scratch:
            arithmetic = CArithmetic(how.form, how.prime, how.run, how.group, scratch)
            arithmetic.weights = None if weights is None else library.address(weights)
            arithmetic.values = None if values is None else library.address(values)
            for rows, columns in _cut(first.filled, second.filled, how.form):
                part = library.residues_of(out[columns, rows] if swapped else out[rows, columns])
                library.call(
                    self.path, "product", arithmetic, first[rows], second[columns], part, swapped, flag
                )
        return out

    def _expand(self, way: _Way, left: Share, right: Share, markers: int, stop: Stop | None) -> Residues:
        """Σ u·v·(A·Bᵀ) over the two shares' blocks and weights. It needs room for a second output."""
        prime = way.how.prime
        out = np.zeros((left.height, right.height), residue_type(prime))
        for (a, u), (b, v) in itertools.product(_terms(left), _terms(right)):
            _add_multiple(out, u * v % prime, self._multiply(way, a, b, markers, stop), prime)
        return out


PATHS = (
    Native(
        "avx512vnni",
        256,
        {
            Form.BITS: 1,
            Form.LISTS: 1,
            Form.DIFFERENCES: 1.05,
            Form.QUADS: 2.5,
            Form.AMX: 1.25,  # 0.8 on a core of its own, and 2 if the core's other thread is busy
            Form.SMALL: 4.2,
            Form.BYTES: 4.2,
            Form.WORDS: 8.4,
            Form.SPLIT: 17,
            None: 70,
        },
        bits.Cycles(bits=512, entry=1.65, listing=0.07, reading=0.07, table=16, usual=0.0025),
    ),
    Native(
        "avx2",
        128,
        {
            Form.BITS: 1,
            Form.LISTS: 1,
            Form.DIFFERENCES: 1.05,
            Form.QUADS: 2.5,
            Form.SMALL: 6.5,
            Form.WORDS: 9,
            Form.SPLIT: 19,
            None: 50,
        },
        bits.Cycles(bits=256, entry=1.6, listing=0.25, reading=0.08, table=14, usual=0.005),
    ),
)


class _Side:
    """A share whose slices are what the C kernel takes."""

    def __init__(self, share: Share, markers: int, how: Arithmetic) -> None:
        self.height = share.height
        self.filled = max(1, *(height(_unpadded(block)) for block in share.blocks))  # the rest are zeros
        self._share = share
        if markers not in share.addressed:
            share.addressed[markers] = AddressedRows(share.blocks, markers)
        self._rows: AddressedRows = share.addressed[markers]
        if how.form > Form.SMALL:
            weights, limbs = np.array(share.weights) % how.prime, residue_type(how.prime).itemsize
        else:
            weights, limbs = np.array(share.centred_weights(how.prime)), 1
        shifts = np.arange(0 if share.raw else limbs) * 8
        self._limbs = library.padded(weights >> shifts[:, None] & 0xFF)

    def __getitem__(self, rows: slice) -> CShare:
        return self._rows.share(
            rows.start, rows.stop, len(self._share.blocks), self._limbs, self._share.coding
        )


def _terms(share: Share) -> list[tuple[Share, int]]:
    """Each block as a raw share, with its weight."""
    if share.raw:
        return [(share, 1)]
    pairs = zip(share.blocks, share.weights, strict=True)
    return [(Share([block], [1], share.coding), int(weight)) for block, weight in pairs]


def _unpadded(rows: Rows) -> Rows:
    """Without the rows of zeros at the end, whose sums are known."""
    while rows and isinstance(rows[-1], int):
        rows = rows[:-1]
    return rows


def _usual_row(rows: Rows, width: int) -> NDArray[np.uint8]:
    """The commonest genotype of each marker among a few rows, packed. A bad choice costs only time."""
    step = -(-height(rows) // _VOTERS)
    voters = [part[::step, :width] for part in rows if not isinstance(part, int)]
    sample, usual = np.concatenate([np.zeros((0, width), np.uint8), *voters])[:255], np.zeros(width, np.uint8)
    for shift in range(0, 8, 2):
        codes = sample & 3 << shift
        zeros, ones, twos = ((codes == code << shift).sum(axis=0, dtype=np.uint8) for code in range(3))
        commonest = np.where(twos > np.maximum(zeros, ones), 2, ones > zeros)
        usual |= commonest.astype(np.uint8) << shift
    return usual


def _add_multiple(out: Residues, weight: int, term: Residues, prime: int) -> None:
    for band in _even(len(out), max(1, (1 << 15) // out.shape[1])):  # which stays in the cache
        out[band] = portable.remainder(term[band] * np.int64(weight) + out[band], prime)


def _cut(short: int, tall: int, form: Form) -> Iterator[tuple[slice, slice]]:
    """Parts of a product that each fit in the scratch space."""
    if form is Form.AMX:  # which cuts them itself
        return iter([(slice(0, short), slice(0, tall))])
    if form is Form.BITS:
        rows, columns = (_even(side, bits.MOST_ROWS, bits.MOST_ROWS) for side in (short, tall))
        return itertools.product(rows, columns)
    # SPLIT has two lines for a row. Lists are made anew for each part, so their parts had better be wide.
    # DIFFERENCES has half as many sums again, for pairs of tables.
    bands = _even(short, _MOST_LINES // (2 if form in (Form.SPLIT, Form.LISTS, Form.DIFFERENCES) else 1))
    lines = _round_up(int({Form.SPLIT: 2, Form.DIFFERENCES: 1.5}.get(form, 1) * bands[0].stop), 8)
    multiple = 512 if form is Form.DIFFERENCES else 256
    return itertools.product(bands, _even(tall, _MOST_SUMS // lines // multiple * multiple, multiple))


def _even(count: int, most: int, multiple: int = 1) -> list[slice]:
    """As few slices as can be, of about one size."""
    size = _round_up(-(-count // -(-count // most)), multiple)
    return [slice(start, min(start + size, count)) for start in range(0, count, size)]


def _round_up(count: int, multiple: int) -> int:
    return -(-count // multiple) * multiple
