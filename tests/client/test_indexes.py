"""An index selects from a table what it would from an array."""

import numpy as np
import pytest

from kinmul.client.tiles.indexing import split_index


@pytest.mark.parametrize("rows", [(), (1,), (2, 0), [1], ((0, 1), (2, 2))])
def test_a_tuple_of_rows_is_a_list_of_them(rows):
    """N237."""
    numbers = np.arange(4)[:, None]
    assert np.array_equal(split_index((rows, slice(None)), (4, 1))[0], numbers[rows, :][..., 0])
