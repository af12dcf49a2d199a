"""The passes over a finished product: giving its entries their signs, and searching it."""

import numpy as np
import pytest

from kinmul.analyses import screen
from kinmul.arithmetic.kernel.operand import WIDE


@pytest.mark.parametrize("count", [1, 7, 16, 61, 1000])
def test_residues_become_the_numbers_nearest_to_zero(kernel, count):
    numbers = np.resize([-1, 0, 1, WIDE // 2, -(WIDE // 2), 12345, -54321], count + 1)
    residues = (numbers % WIDE).astype(np.uint32)
    assert kernel.signed(residues[:count].reshape(1, -1)).tolist() == [numbers[:count].tolist()]
    assert residues[count] == numbers[count] % WIDE


@pytest.mark.parametrize("shape", [(1, 1), (3, 31), (5, 64), (40, 333)])
@pytest.mark.parametrize("size", [3, 100, 1 << 28])
def test_entries_that_reach_their_bars_are_listed_in_order(kernel, shape, size):
    draw = np.random.default_rng(size)
    bars = [draw.integers(-size, size, side, np.int32) for side in shape]
    padded = np.full((shape[0] + 2, shape[1] + 70), 1 << 29, np.int32)  # what lies beyond the bars is large
    excess = np.where(
        draw.random(shape) < 0.02, draw.choice([0, 1, size], shape), draw.choice([-1, -size], shape)
    )
    excess[-1, -1] = 0
    padded[: shape[0], : shape[1]] = bars[0][:, None] + bars[1] + excess
    wanted = np.argwhere(excess >= 0).tolist()
    assert kernel.reaching(padded, bars, len(wanted)).tolist() == wanted
    assert kernel.reaching(padded, bars, len(wanted) - 1) is None


def test_a_crowded_product_is_searched_in_parts():
    product = np.random.default_rng(0).integers(0, 9, (701, 500), np.int32)
    parts = list(screen._reaching_in_parts(product, np.ones(701, np.int32), np.ones(500, np.int32)))
    assert len(parts) > 2 and np.array_equal(np.concatenate(parts), np.argwhere(product >= 2))
