"""What a worker learns about its kernel before it joins: that it is right, and how fast."""

import itertools
import time
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel.amx import SHORT_SIDE
from kinmul.arithmetic.kernel.chosen import (
    combine,
    count_codes,
    invert,
    name,
    product,
    recombine,
    reduce,
    sum_terms,
    weighted_product,
)
from kinmul.arithmetic.kernel.forms import Form
from kinmul.arithmetic.kernel.operand import (
    CALLED,
    CENTRED,
    DOSAGE,
    HETEROZYGOUS,
    KING,
    GenotypeCoding,
    Packed,
    Share,
    Stop,
)
from kinmul.arithmetic.kernel.pairs import products_by_pairs, usable_paths

# Bugs in offsets and in the width of sums show only in long rows. These are the sizes of real cohorts, and
# one whose offsets pass 16 bits. Each leaves room for one code to fill up the last byte.
_MARKERS = 60_003, 200_003, 300_003
_MOST_MARKERS = 1_100_003  # for raw products alone, which are the cheapest
_COLUMNS = 251  # different columns of packed bytes, from which rows of any length are drawn
_LARGEST_PRIME = (1 << 31) - 1


class WrongAnswer(ArithmeticError):
    """This machine's kernel must not be used."""


@dataclass(frozen=True)
class _Rows:
    """Eight rows whose columns of bytes are drawn at random from a few.

    So a byte that is read from the wrong place changes the product, and yet the right answer is cheap.
    """

    packed: Packed
    codes: NDArray[np.int64]  # (8, 4 · _COLUMNS), of the columns that were drawn from
    repeats: NDArray[np.int64]  # how often each of those was drawn
    markers: int
    drawn: NDArray[np.int64]  # which column each packed byte is

    def values(self, coding: GenotypeCoding = DOSAGE) -> NDArray[np.int64]:
        return np.array(coding)[self.codes]

    def times(self, left: NDArray[np.int64], right: NDArray[np.int64]) -> NDArray[np.int64]:
        """The product of two matrices that are made of these rows' values."""
        return left * self.repeats @ right.T


def prove() -> None:
    """Raise `WrongAnswer` unless extreme values, long rows and many rows all come out right.

    Ordinary genotypes would not do: some CPUs' byte products saturate, but only on full-range bytes.
    """
    for rows in map(_draw_rows, _MARKERS):
        _prove_raw(rows, DOSAGE, DOSAGE)
        _prove_coded(rows)
        _prove_spares(rows, DOSAGE)
        counts = rows.repeats @ (rows.codes[..., None] == np.arange(4))
        _expect(f"counts of {rows.markers:,} markers", count_codes(rows.packed), counts)
    _prove_raw(_draw_rows(_MOST_MARKERS), DOSAGE, DOSAGE)
    short = _draw_rows(2103)
    _prove_raw(short, CENTRED, CENTRED)
    _prove_raw(short, HETEROZYGOUS, CALLED)
    _prove_spares(short, CENTRED)
    _prove_many_rows(short)
    _prove_king(short)
    _prove_weights(short)
    _prove_few_blocks(_draw_rows(_MARKERS[0]))
    _prove_terms(_draw_rows(_MARKERS[0]), 8)
    _prove_terms(short, 150)
    _prove_linear_terms(short)
    _prove_combining()
    _prove_residues()


def _prove_raw(rows: _Rows, left: GenotypeCoding, right: GenotypeCoding) -> None:
    # The lists leave most markers alone for all eight rows, and turn or centre many for the last four.
    lists = itertools.product((Form.BITS, Form.LISTS), (slice(8), slice(4, 8)))
    for form, chosen in (*lists, (Form.QUADS, slice(8)), (Form.AMX, slice(8))):
        shares = [Share([[rows.packed[chosen]]], [1], coding) for coding in (left, right)]
        wanted = rows.times(rows.values(left)[chosen], rows.values(right)[chosen]) % _LARGEST_PRIME
        got = product(shares[0], shares[1], rows.markers, _LARGEST_PRIME, None, form)
        _expect(f"raw x raw at {rows.markers:,} markers", got, wanted)
    if usable_paths()[0] != "numpy":
        [thin] = products_by_pairs([rows.packed], [rows.packed[-2:]], [(left, right)], rows.markers, Stop())
        _expect(
            f"pairs at {rows.markers:,} markers", thin, rows.times(rows.values(left), rows.values(right)[-2:])
        )


def _prove_spares(rows: _Rows, coding: GenotypeCoding) -> None:
    """A difference of two blocks, and shares that fill an unsigned and a signed byte."""
    for form, *weights in (
        (Form.BITS, (1, -1), (1, 1)),
        (Form.BITS, (1, -1), (1, 2)),
        (Form.DIFFERENCES, (1, -1), (1, 2)),
        (Form.AMX, (63,), (1, -2)),
        (Form.AMX, (2, 1), (-7, -56)),
        (Form.SMALL, (120, -7), (1, -2)),
        (Form.SMALL, (2, 1), (-7, 120)),
    ):
        (left, a), (right, b) = (_mix(rows, np.arange(8), each, coding) for each in weights)
        got = product(left, right, rows.markers, _LARGEST_PRIME, None, form)
        _expect(f"a spare's product at {rows.markers:,} markers", got, rows.times(a, b) % _LARGEST_PRIME)


def _mix(
    rows: _Rows, chosen: NDArray[np.int64], weights: tuple[int, ...], coding: GenotypeCoding = DOSAGE
) -> tuple[Share, NDArray[np.int64]]:
    """A share of some rows, and the values of all eight. Block n has row i - n where the first has row i."""
    blocks = [[rows.packed[chosen - n]] for n in range(len(weights))]
    values = np.sum(
        [weight * np.roll(rows.values(coding), n, axis=0) for n, weight in enumerate(weights)], axis=0
    )
    return Share(blocks, [weight % _LARGEST_PRIME for weight in weights], coding), values


def _prove_coded(rows: _Rows) -> None:
    packed, values, raw = rows.packed, rows.values(), Share([[rows.packed]], [1])
    for prime in (251, 1021, 65521):
        # Enough blocks that they are encoded, and not multiplied one by one.
        coded = Share([[packed], [packed[::-1]], *[[len(packed)]] * 14], [prime // 2] + [prime - 1] * 15)
        share = prime // 2 * values - values[::-1]
        for kind, left, its_values in (("raw", raw, values), ("coded", coded, share)):
            what = f"{kind} x coded mod {prime} at {rows.markers:,} markers"
            _expect(what, product(left, coded, rows.markers, prime), rows.times(its_values, share) % prime)


def _prove_few_blocks(rows: _Rows) -> None:
    """These are multiplied one by one, and added up."""
    left, right = Share([[rows.packed], [rows.packed[::-1]]], [30_000, 7]), Share([[rows.packed]], [20_000])
    wanted = rows.times(30_000 * rows.values() + 7 * rows.values()[::-1], 20_000 * rows.values()) % 65521
    _expect("a few blocks", product(left, right, rows.markers, 65521, None, Form.QUADS), wanted)


def _prove_many_rows(rows: _Rows) -> None:
    """More than one table or panel of any kernel, in a random order that shows a misplaced row."""
    rng = np.random.default_rng(0)
    tall, short = rng.integers(0, 8, 601), rng.integers(3, 8, 41)
    for form in (Form.BITS, Form.LISTS, Form.QUADS, Form.DIFFERENCES, Form.AMX, Form.SMALL):
        weights = ((1,), (1,)) if form in (Form.LISTS, Form.QUADS) else ((1, -2), (1, -1))
        (left, a), (right, b) = _mix(rows, tall, weights[0]), _mix(rows, short, weights[1])
        got = product(left, right, rows.markers, _LARGEST_PRIME, None, form)
        _expect("many rows", got, rows.times(a, b)[tall][:, short] % _LARGEST_PRIME)


def _prove_king(rows: _Rows) -> None:
    """HETHET − 2·IBS0. Between them the heights take tables of every width."""
    scores = np.array([[0, 0, -2, 0], [0, 1, 0, 0], [-2, 0, 0, 0], [0, 0, 0, 0]])
    wanted = scores[rows.codes[:, None], rows.codes] @ rows.repeats % _LARGEST_PRIME
    for heights in (801, 301), (41, 601):
        left, right = (np.random.default_rng(height).integers(0, 8, height) for height in heights)
        a, b = (Share([[rows.packed[chosen]]], [1], KING) for chosen in (left, right))
        _expect("KING's product", product(a, b, rows.markers, _LARGEST_PRIME), wanted[left][:, right])


def _prove_weights(rows: _Rows) -> None:
    weights = np.random.default_rng(0).choice(np.array([0, 33, 62, 15_872], np.int32), (_COLUMNS, 4))
    share, values = Share([[rows.packed]], [1], CENTRED), rows.values(CENTRED)
    for form in Form.BITS, Form.AMX:
        got = weighted_product(share, share, weights[rows.drawn].ravel()[: rows.markers], None, form)
        _expect("a weighted product", got, rows.times(values * weights.ravel(), values))


def _prove_terms(rows: _Rows, height: int) -> None:
    """Two right blocks with terms of every size up to 32 bits, so that lists are cut at all lengths."""
    rng, columns = np.random.default_rng(0), np.arange(4 * _COLUMNS)
    terms = np.zeros((2, len(columns), 4, 4), np.int32)
    terms[:, :, :3, :3] = rng.integers(-(1 << 31), 1 << 31, (2, len(columns), 3, 3))
    terms >>= rng.integers(0, 12, (len(columns), 1, 1), np.int32)
    sums = terms[:, columns, rows.codes[:, None], rows.codes] @ rows.repeats
    left, *right = rng.permuted(np.tile(np.arange(height) % 8, (3, 1)), axis=1)
    each_marker = (4 * rows.drawn[:, None] + np.arange(4)).ravel()[: rows.markers]
    blocks = [[rows.packed[block]] for block in right]
    got = sum_terms([rows.packed[left]], blocks, list(terms[:, each_marker, :3, :3]), None)
    wanted = sums[0][left][:, right[0]] + sums[1][left][:, right[1]]
    _expect(f"a sum of terms at {rows.markers:,} markers", got, wanted)


def _prove_linear_terms(rows: _Rows) -> None:
    """Terms like a standardised matrix's, and enough rows for the matrix unit to take them."""
    rng, columns = np.random.default_rng(0), np.arange(4 * _COLUMNS)
    start, slope = rng.integers(-(1 << 27), 1 << 27, (2, len(columns), 1, 3))
    terms = np.zeros((len(columns), 4, 4), np.int32)
    terms[:, :3, :3] = start + slope * np.arange(3)[:, None] + rng.integers(0, 2, (len(columns), 3, 3))
    sums = terms[columns, rows.codes[:, None], rows.codes] @ rows.repeats
    left, right = rng.integers(0, 8, (2, SHORT_SIDE))
    each_marker = (4 * rows.drawn[:, None] + np.arange(4)).ravel()[: rows.markers]
    got = sum_terms([rows.packed[left]], [[rows.packed[right]]], [terms[each_marker, :3, :3]], None)
    _expect("a sum of linear terms", got, sums[left][:, right])


def _prove_combining() -> None:
    for prime in (251, 1021, 65521):
        matrix = np.repeat([[prime // 2], [prime // 2 + 1], [prime - 1]], 600, axis=1)
        pieces = np.tile(np.repeat(matrix[:, 0], 23), (600, 1))
        _expect(f"combine mod {prime}", combine(matrix, list(pieces), prime), matrix @ pieces % prime)


def _prove_residues() -> None:
    primes = 65521, 251
    numbers = np.array([[-8_000_000, -1, 0, 32760, 32761, 8_000_000]] * 2)
    residues = [reduce(numbers % _LARGEST_PRIME, _LARGEST_PRIME, prime) for prime in primes]
    out = np.empty(numbers.shape, np.int32)
    recombine(residues, primes, -8_000_000, out)
    _expect("reducing and recombining", out, numbers)
    matrix = np.triu(32760 - np.arange(400).reshape(20, 20))[::-1]
    _expect("invert", invert(matrix, 65521) @ matrix % 65521, np.eye(20))


def rate() -> float:
    """Raw multiply-adds a second of CPU time on one core, unpacking included. Takes about 40 ms.

    It is for minor allele frequencies that are log-uniform from 0.01 to 0.5, whichever allele is counted.
    The C kernel takes twice as long on common variants, and up to 2.5 times on any data.
    It is that of the form LISTS, in which all prices are stated. Large tiles are up to twice as fast.
    """
    rng, markers = np.random.default_rng(0), 16_384
    alleles = rng.random((2, 16, markers), np.float32) < 0.01 * 50 ** rng.random(markers, np.float32)
    packed = np.tile(
        alleles.sum(axis=0, dtype=np.uint8).reshape(16, -1, 4) @ np.array([1, 4, 16, 64], np.uint8), (48, 1)
    )
    # The better of two, since a first run also waits for its memory, which can take ten times as long.
    small = max(_time(packed[:256, :1024]) for _ in range(2))
    return max(_time(packed) for _ in range(2)) if small > 1e11 else small  # typical, if there is the time


def _time(packed: Packed) -> float:
    share, markers = Share([[packed]], [1]), 4 * packed.shape[1]
    start, runs = time.thread_time(), 0
    while (seconds := time.thread_time() - start) < 0.003:
        product(share, share, markers, _LARGEST_PRIME, None, Form.LISTS)
        runs += 1
    return runs * len(packed) ** 2 * int(markers) / seconds


def _draw_rows(markers: int) -> _Rows:
    """Four rows that are mostly 0, two of any codes, and two of one code each, whose sums are the largest."""
    rng = np.random.default_rng(markers)
    codes = rng.integers(0, 4, (8, 4 * _COLUMNS))
    codes[:4] *= rng.random((4, 4 * _COLUMNS)) < 0.1
    codes[6], codes[7] = 1, 2
    codes[:, 3] = 3  # so that the first column can end a row
    drawn = np.append(rng.integers(1, _COLUMNS, markers // 4), 0)
    packed = (codes.reshape(8, -1, 4) @ [1, 4, 16, 64]).astype(np.uint8).take(drawn, axis=1)
    return _Rows(packed, codes, np.repeat(np.bincount(drawn, minlength=_COLUMNS), 4), markers, drawn)


def _expect(what: str, got: NDArray[np.integer], wanted: NDArray[np.number]) -> None:
    if not np.array_equal(got, wanted):
        raise WrongAnswer(f"the {name()} kernel gets {what} wrong on this machine; take it out of the pool")
