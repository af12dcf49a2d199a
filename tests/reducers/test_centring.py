"""VanRaden's matrix of complete cohorts, against exact fractions."""

from fractions import Fraction

import numpy as np
import pytest

from kinmul.analyses.centring import Centring
from kinmul.data.packing import pack
from kinmul.errors import Refused


@pytest.mark.parametrize(("samples", "markers"), [(2, 1), (9, 33), (1000, 40_001), (1_000_000, 100_003)])
def test_every_entry_is_the_exact_fraction_but_for_the_rounding_of_one_division(samples, markers):
    rng = np.random.default_rng(markers)
    counts = np.pad(rng.multinomial(samples, rng.dirichlet([1, 1, 1], markers)), ((0, 0), (0, 1)))
    counts[-1] = 0, 1, samples - 1, 0  # nearly as many copies as there can be
    calls = rng.integers(0, 3, (30, markers))
    calls[0], calls[1] = 0, 2
    centring = Centring.of(counts)
    totals = centring.totals(pack(calls))
    got = centring.entries(np.pad(calls[:3] @ calls.T, (0, 2)).astype(np.int32), totals[:3], totals)
    copies = (counts[:, 1] + 2 * counts[:, 2]).astype(object)
    centred, divisor = calls.astype(object) * samples - copies, sum(copies * (2 * samples - copies))
    wanted = np.array(
        [[float(Fraction(2 * each, divisor)) for each in row] for row in centred[:3] @ centred.T]
    )
    exact = 8 * samples**2 * markers < 2**53
    np.testing.assert_allclose(got, np.pad(wanted, (0, 2)), rtol=0 if exact else 2.0**-51)


def test_a_cohort_whose_sums_could_overflow_or_that_does_not_vary_is_refused():
    with pytest.raises(Refused, match="overflow"):
        Centring.of(np.tile([2**29, 2**29, 0, 0], (2, 1)))
    with pytest.raises(Refused, match="two alleles"):
        Centring.of(np.array([(5, 0, 0, 0), (0, 0, 5, 0)]))
