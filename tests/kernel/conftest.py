"""Every path that this machine can run, and every way that each has of multiplying."""

from dataclasses import replace

import pytest

from kinmul.arithmetic.kernel import chosen
from kinmul.arithmetic.kernel.forms import Form
from kinmul.arithmetic.kernel.native import Native

FREE, DEAR = 1e-9, 1e9


def ways(kernel):
    """Left to choose by price, a path would never reach some of its forms in a small test."""
    if not isinstance(kernel, Native):
        return [pytest.param(kernel, id=kernel.name())]
    # The forms for small weights would take over from the residues. test_small_weights.py asks for them.
    free = {form: FREE for form in kernel.prices if form is not Form.AMX}
    free |= {Form.SMALL: DEAR, Form.DIFFERENCES: DEAR, Form.BITS: DEAR}
    prices = {
        "lists": free | {Form.LISTS: 1, Form.QUADS: DEAR},
        "quads": free | {Form.LISTS: DEAR, Form.QUADS: 1},
    }
    return [pytest.param(replace(kernel, prices=prices[way]), id=f"{kernel.name()}-{way}") for way in prices]


@pytest.fixture(scope="session", params=chosen.usable(), ids=lambda kernel: kernel.name())
def kernel(request):
    return request.param


@pytest.fixture(scope="session", params=[way for kernel in chosen.usable() for way in ways(kernel)])
def way(request):
    return request.param
