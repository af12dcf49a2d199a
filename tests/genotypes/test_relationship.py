from fractions import Fraction

import numpy as np
import pytest

from kinmul.errors import Refused
from kinmul.genotypes.relationship import Centring, count_alleles
from kinmul.genotypes.sources import open_source


def test_terms_beyond_two_to_the_53_cancel_exactly():
    """Every sample has two copies of every allele, but for one heterozygous call in the first."""
    n, k = 1_000_003, 2_000_001
    counts_square = (k - 1) * (2 * n) ** 2 + (2 * n - 1) ** 2
    row_sums = np.full(n, 4 * n * k - 2)
    row_sums[0] -= 2 * n - 1
    entries = np.array([[4 * k - 3, 4 * k - 2], [4 * k - 2, 4 * k]], np.int32)
    block = Centring(row_sums, counts_square, 2 * n - 1).relate(entries, 0, 0)
    centred = (1 - n, 1)
    assert block.tolist() == [[float(Fraction(2 * x * y, 2 * n - 1)) for y in centred] for x in centred]


@pytest.mark.parametrize(("shape", "why"), [((5, 5), "two alleles"), ((2**21, 2**19), "overflow")])
def test_a_cohort_without_a_matrix_is_refused(shape, why):
    with pytest.raises(Refused, match=why):
        count_alleles(open_source(np.broadcast_to(np.int8(2), shape)))
