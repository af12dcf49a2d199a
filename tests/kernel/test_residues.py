import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.arithmetic.kernel.operand import Singular, residue_type

PRIMES = [2, 3, 251, 257, 1021, 2903, 65521, 65537]


@pytest.mark.parametrize(
    "primes",
    [(251,), (65521,), (251, 241), (1021, 1019), (65521, 251), (3, 65521), (65521, 65519), (251, 241, 239),
     (3, 5, 7, 11, 13, 17, 19, 23), (3, 5, 7, 11, 13, 17, 19, 23, 29), (65537, 251)],
)  # fmt: skip
@pytest.mark.parametrize("low", [0, -100, -200_000])
def test_recombining_is_exact_over_the_range_and_writes_only_its_part(kernel, primes, low):
    span = min(math.prod(primes), 1 << 31)
    numbers = np.random.default_rng(0).integers(0, span, (300, 333)) + low
    numbers[0, :6] = np.array([0, 1, primes[0] - 1, span // 2, span - 2, span - 1]) + low
    out = np.full((300, 340), 7, np.int32)
    kernel.recombine(
        [(numbers % prime).astype(residue_type(prime)) for prime in primes], primes, low, out[:, 3:336]
    )
    np.testing.assert_array_equal(out, np.pad(numbers, ((0, 0), (3, 4)), constant_values=7))


@pytest.mark.parametrize("prime", [*PRIMES, (1 << 31) - 1])
@pytest.mark.parametrize("modulus", [251, 65521, (1 << 31) - 1])
def test_signed_numbers_pass_from_one_modulus_to_another(kernel, modulus, prime):
    half = modulus // 2
    numbers = np.random.default_rng(0).integers(-half, half + 1, (99, 101))
    numbers[0, :5] = -half, -1, 0, 1, half
    got = kernel.reduce((numbers % modulus).astype(residue_type(modulus)), modulus, prime)
    assert got.dtype == residue_type(prime)
    np.testing.assert_array_equal(got, numbers % prime)


@settings(max_examples=60)
@given(st.integers(0), st.sampled_from(PRIMES), st.sampled_from([1, 2, 7, 16, 33, 130]), st.booleans())
def test_a_matrix_is_inverted_or_refused_as_singular(kernel, seed, prime, size, singular):
    rng = np.random.default_rng(seed)
    lower, upper = rng.integers(0, prime, (2, size, size)) * (rng.random((2, size, size)) < rng.random())
    diagonal = rng.integers(1, prime, size)
    diagonal[rng.integers(size)] *= not singular
    matrix = (np.tril(lower, -1) + np.eye(size, dtype=int)) @ (np.triu(upper, 1) + np.diag(diagonal)) % prime
    matrix = rng.permutation(matrix)
    if singular:
        with pytest.raises(Singular):
            kernel.invert(matrix, prime)
    else:
        inverse = kernel.invert(matrix, prime)
        assert inverse.min() >= 0 and inverse.max() < prime
        np.testing.assert_array_equal(inverse @ matrix % prime, np.eye(size))
