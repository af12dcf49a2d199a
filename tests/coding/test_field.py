import math

import numpy as np
import pytest

from kinmul.coding import field


@pytest.mark.parametrize(
    "primes", [(251,), (251, 241), (1021, 1019), (65521, 251), (65521, 65519), (251, 241, 239)]
)
@pytest.mark.parametrize("low", [0, -100])
def test_recombining_is_exact_at_both_ends_of_the_range(primes, low):
    span = math.prod(primes)
    numbers = np.array([0, 1, primes[0] - 1, span // 2, span - 2, span - 1]) + low
    assert (field.recombine([numbers % prime for prime in primes], primes, low) == numbers).all()


def test_a_matrix_without_an_inverse_is_refused():
    with pytest.raises(field.Singular):
        field.invert(np.array([[1, 2], [3, 6 + 251]]) % 251, 251)
