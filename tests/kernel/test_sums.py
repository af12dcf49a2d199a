import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.arithmetic.kernel.operand import residue_type
from tests.kernel import plain


@settings(max_examples=100)
@given(st.integers(0), st.sampled_from([2, 3, 251, 257, 1021, 4093, 32749, 65521, 65537, 1048573]))
def test_pieces_combine_exactly(kernel, seed, prime):
    rng = np.random.default_rng(seed)
    outputs, inputs, length = np.exp(rng.uniform(0, [4, 6.5, 7.5])).astype(int)
    matrix = rng.integers(0, prime, (outputs, inputs))
    pieces = rng.integers(0, prime, (inputs, length)).astype(residue_type(prime))
    got = kernel.combine(matrix, list(pieces), prime)
    assert got.dtype == residue_type(prime)
    np.testing.assert_array_equal(got, matrix @ pieces % prime)


@pytest.mark.parametrize("prime", [251, 1021, 2039, 4093, 8191, 65521, 2097143])
@pytest.mark.parametrize("inputs", [511, 513, 600, 2048])
def test_the_largest_residues_combine_exactly(kernel, prime, inputs):
    extremes = np.array([prime // 2, prime // 2 + 1, prime - 1, prime - 2, 127, 128, 0x7F80]) % prime
    matrix = np.repeat(extremes[:, None], inputs, axis=1)
    pieces = matrix.T.astype(residue_type(prime))
    np.testing.assert_array_equal(kernel.combine(matrix, list(pieces), prime), matrix @ matrix.T % prime)


def test_too_many_terms_are_refused(kernel):
    with pytest.raises(ValueError, match="overflow"):
        kernel.combine(np.ones((1, 2049), np.int64), [np.ones(1, np.uint32)] * 2049, 2097143)


@pytest.mark.parametrize("markers", [1, 4, 255, 257, 5000, 200_000])
def test_codes_are_counted_with_the_filler(kernel, markers):
    codes = np.random.default_rng(markers).integers(0, 4, (7, markers))
    codes[:4] = np.arange(4)[:, None]
    wanted = [np.bincount(row, minlength=4) + np.array([0, 0, 0, -markers % 4]) for row in codes]
    np.testing.assert_array_equal(kernel.count_codes(plain.pack(codes)), wanted)
