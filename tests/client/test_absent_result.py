"""`verify` says so if the result that it is given does not exist."""

import pytest

import kinmul


@pytest.mark.parametrize("name", ["pairs.kin0", "table.npy", "table.zarr"])
def test_a_result_that_does_not_exist_is_not_called_an_unreadable_table(tmp_path, name):
    with pytest.raises(kinmul.Refused, match=rf"^\S+{name} does not exist; give"):
        kinmul.verify(tmp_path / name, [[0, 1, 2], [2, 1, 0]])
