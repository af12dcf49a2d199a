"""Turned markers, and the two forms for a grid code's spares."""

import itertools
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.arithmetic.coding import grid
from kinmul.arithmetic.kernel import chosen, library
from kinmul.arithmetic.kernel.forms import Form
from kinmul.arithmetic.kernel.native import Native
from kinmul.arithmetic.kernel.operand import CALLED, CENTRED, DOSAGE, HETEROZYGOUS, Share, Stop, Stopped
from tests.kernel import plain

LARGEST = (1 << 31) - 1
CODINGS = [DOSAGE, CALLED, HETEROZYGOUS, CENTRED, (2, 1, 0, 0), (-1, -1, -1, 0)]
THREE_BITS = [(1,), (-1,), (3,), (1, 1), (1, -1), (1, 2), (-2, 1), (-1, -2), (1, -1, 1), (0, 2)]
codings, primes = st.sampled_from(CODINGS), st.sampled_from([251, 65521, LARGEST])
# numpy has one form, and no lists.
on_compiled_paths = pytest.mark.parametrize(
    "kernel", [each for each in chosen.usable() if isinstance(each, Native)], ids=Native.name
)


@pytest.fixture
def forms_used(monkeypatch):
    honest, used = library.call, []

    def watched(path, operation, *arguments):
        if operation == "product":
            used.append(Form(arguments[0].form))
        honest(path, operation, *arguments)

    monkeypatch.setattr(library, "call", watched)
    return used


def draw(rng, height, markers, weights, prime, coding):
    share = plain.random_share(rng, height, markers, len(weights), prime, coding)
    return replace(share, weights=[weight % prime for weight in weights])


def population(rng, frequencies, height, missing=0.0):
    codes = (rng.random((2, height, len(frequencies)), np.float32) < frequencies).sum(axis=0)
    return [plain.pack(np.where(rng.random(codes.shape, np.float32) < missing, 3, codes))]


def holds(kernel, form, left, right, markers, prime):
    got = kernel.product(left, right, markers, prime, None, form)
    np.testing.assert_array_equal(got, plain.product(left, right, markers, prime))


@pytest.mark.parametrize(("missing", "tall"), [(0, 45), (0.1, 45), (0.1, 600)])  # several tables are centred
@pytest.mark.parametrize(("left_coding", "right_coding"), list(itertools.product(CODINGS, repeat=2)))
def test_turning_and_centring_change_no_entry(kernel, left_coding, right_coding, missing, tall):
    rng, markers = np.random.default_rng(0), 2501
    frequencies = rng.beta(2, 2, markers)
    left, right = (population(rng, frequencies, height, missing) for height in (37, tall))
    holds(
        kernel,
        Form.LISTS,
        Share([[*left, 3]], [1], left_coding),
        Share([[2, *right]], [1], right_coding),
        markers,
        LARGEST,
    )


@pytest.mark.parametrize(
    ("frequencies", "tables", "wanted"),
    [([0.05, 0.95], 8, 0.1), ([0.5], 8, 0.5), ([0.05] * 9 + [0.5], 1, 0.19)],
)
@on_compiled_paths
def test_lists_are_short_whichever_genotype_is_commonest(kernel, frequencies, tables, wanted):
    """But markers are not centred when a second list would cost more than it saves."""
    rng, density = np.random.default_rng(0), np.zeros(1)
    rows = population(rng, rng.choice(frequencies, 8192), 64)
    table = library.AddressedRows([rows], 8192)
    share = table.share(0, 64, 1, np.zeros((0, 4), np.uint8), DOSAGE)
    library.call(kernel.path, "density", Form.LISTS, share, tables, density)
    assert density[0] == pytest.approx(wanted, rel=0.1)


@settings(max_examples=150)
@given(
    st.integers(0),
    st.sampled_from([(1, -1), (-1, 1)]),
    st.sampled_from(THREE_BITS),
    codings,
    codings,
    primes,
    st.booleans(),
)
def test_a_difference_times_three_bits_is_exact(kernel, seed, u, v, left_coding, right_coding, prime, swap):
    rng = np.random.default_rng(seed)
    markers, tall = int(np.exp(rng.uniform(0, 8.6))), int(np.exp(rng.uniform(0, 7.2)))
    left = draw(rng, int(rng.integers(20)), markers, u, prime, left_coding)
    right = draw(rng, tall, markers, v, prime, right_coding)
    holds(kernel, Form.DIFFERENCES, *((right, left) if swap else (left, right)), markers, prime)


@settings(max_examples=150)
@given(st.integers(0), st.integers(1, 6), st.integers(1, 6), codings, codings, primes)
def test_shares_that_fit_a_byte_multiply_exactly(kernel, seed, p, q, left_coding, right_coding, prime):
    rng = np.random.default_rng(seed)
    markers = int(np.exp(rng.uniform(0, 8.6)))
    left, right = (
        draw(
            rng,
            int(rng.integers(70)),
            markers,
            (rng.integers(-127, 128, n) // (n << rng.integers(4))).tolist(),
            prime,
            coding,
        )
        for n, coding in ((p, left_coding), (q, right_coding))
    )
    holds(kernel, Form.SMALL, left, right, markers, prime)


@pytest.mark.parametrize(
    ("form", "u", "v", "markers"),
    [
        *(
            (Form.DIFFERENCES, (1, -1), v, markers)
            for v in [(1, 2), (-1, -2)]
            for markers in (16_383, 32_511, 70_001)
        ),
        (Form.SMALL, (126, 1), (1, 126), 33_286),  # the most that cannot overflow
        (Form.SMALL, (126, 1), (1, 126), 33_287),
        (Form.SMALL, (-126, -1), (1, 126), 33_286),
        (Form.SMALL, (127, 1), (1, 1), 5000),  # too wide for a byte
        *((Form.SMALL, (126, 1), (1, v), 5000) for v in (1, 7, 31, 63, 64)),  # 16-bit sums, without VNNI
    ],
)
@pytest.mark.parametrize("coding", [DOSAGE, CENTRED])
def test_the_largest_shares_do_not_overflow(kernel, form, u, v, markers, coding):
    blocks = [
        [plain.constant(codes, markers)] for codes in zip(*itertools.product(range(4), repeat=2), strict=True)
    ]
    left, right = (Share(blocks, [weight % LARGEST for weight in each], coding) for each in (u, v))
    holds(kernel, form, left, right, markers, LARGEST)


@pytest.mark.parametrize("form", [Form.DIFFERENCES, Form.SMALL])
def test_tall_shares_are_cut_and_can_be_stopped(kernel, form):
    rng, stop = np.random.default_rng(0), Stop()
    left, right = draw(rng, 2100, 9, (1, -1), 65521, DOSAGE), draw(rng, 3300, 9, (1, 2), 65521, DOSAGE)
    holds(kernel, form, left, right, 9, 65521)
    stop.set()
    with pytest.raises(Stopped):
        kernel.product(left, right, 9, 65521, stop, form)


@pytest.mark.parametrize(
    ("p", "spare", "forms"),
    [*((2, spare, {Form.BITS, Form.DIFFERENCES}) for spare in (0, 1)), (3, 0, {Form.SMALL})],
)
@on_compiled_paths
@pytest.mark.parametrize("may_use_amx", [False, True])
def test_a_spare_makes_one_product(kernel, forms_used, p, spare, forms, may_use_amx, monkeypatch):
    if not may_use_amx:
        monkeypatch.setattr(library, "has_amx", lambda: False)
    forms = forms | {Form.AMX} if kernel.has_amx else forms
    rng = np.random.default_rng(0)
    frequencies = rng.choice([0.1, 0.9], 4096)
    left, right = (
        Share([population(rng, frequencies, 512) for _ in side], [weight % LARGEST for weight in side])
        for side in grid.spare_weights(p, p)[spare]
    )
    kernel.product(left, right, 4096, LARGEST)
    assert len(forms_used) == 1 and forms_used[0] in forms
