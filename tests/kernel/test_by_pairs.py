"""Products with a side of very few rows, counted pair by pair."""

import numpy as np
import pytest

from kinmul.arithmetic.coding import encode
from kinmul.arithmetic.coding.code import Code
from kinmul.arithmetic.kernel import Stop, pairs
from kinmul.arithmetic.kernel.operand import CALLED, CENTRED, DOSAGE, HETEROZYGOUS
from kinmul.data.packing import pack

CODINGS = [(DOSAGE, DOSAGE), (CENTRED, CENTRED), (HETEROZYGOUS, CALLED), (CALLED, DOSAGE)]


@pytest.mark.parametrize("path", pairs.usable_paths()[:-1])
@pytest.mark.parametrize("markers", [1, 511, 512, 513, 9001])
@pytest.mark.parametrize("heights", [(1, 30), (30, 3)])
def test_they_equal_numpys(path, markers, heights):
    a, b = (np.random.default_rng(height).integers(0, 4, (height, markers)) for height in heights)
    found = pairs.products_by_pairs([pack(a), 2], [pack(b[:1]), pack(b[1:])], CODINGS, markers, Stop(), path)
    for entries, (left, right) in zip(found, CODINGS, strict=True):
        assert np.array_equal(entries, np.pad(np.take(left, a) @ np.take(right, b).T, ((0, 2), (0, 0))))


@pytest.mark.parametrize("point", range(4, 8))
def test_a_parity_is_that_of_the_encoded_shares(point):
    rows, primes = pack(np.random.default_rng(0).integers(0, 4, (43, 999))), (65521, 65519)
    sides = [[rows[:20]], [rows[20:40]]], [[rows[40:], 5], [8]]
    asked = Code("grid", 2, 2, 8, primes), point, lambda side, block: sides[side][block]
    wanted = [layer for both in CODINGS for layer in encode.reply(*asked, both, primes, 999)]
    assert np.array_equal(encode.replies_by_pairs(*asked, CODINGS, [primes] * 4, 999, Stop()), wanted)
