"""Tables of every shape are written whole, whether or not the file system takes uncached writes."""

import errno
import os
from types import SimpleNamespace

import numpy as np
import pytest

from kinmul.client.export import npy
from kinmul.client.transport.transfer import in_parallel


def tiled(entries, height, width):
    corners = [
        (top, left) for top in range(0, len(entries), height) for left in range(0, entries.shape[1], width)
    ]

    def each_block(use, progress):
        return in_parallel(lambda at: use(*at, entries[at[0] :, at[1] :][:height, :width]), corners)

    outline = SimpleNamespace(symmetric=False)
    return SimpleNamespace(
        shape=entries.shape,
        tile_shape=(height, width),
        outline=outline,
        each_block=each_block,
        _each_block_in_order=each_block,
    )


@pytest.mark.parametrize("how", ["uncached", "cached", "tile by tile"])
@pytest.mark.parametrize("shape", [(1, 1), (992, 1), (1000, 3), (70, 1024), (301, 1777)])
def test_the_file_is_what_numpy_would_save(tmp_path, monkeypatch, shape, how):
    def refusing(path, flags, real=os.open):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, "Invalid argument")
        return real(path, flags)

    entries = np.random.default_rng(0).integers(2**31, size=shape, dtype=np.int32)
    np.save(tmp_path / "expected.npy", entries)
    with monkeypatch.context() as patch:
        if how == "cached":
            patch.setattr(os, "open", refusing)
        if how == "tile by tile":
            patch.setattr(npy, "MOST_BAND_BYTES", 0)
        npy.write(tiled(entries, 32, 100), tmp_path / "table.npy", None)
    assert (tmp_path / "table.npy").read_bytes() == (tmp_path / "expected.npy").read_bytes()
