"""Products on their way to a checker."""

from types import SimpleNamespace

import numpy as np
import pytest

from kinmul.analyses.kinship import KinshipReducer
from kinmul.protocol import bitpacking
from kinmul.worker.tasks import packing
from tests import needs


def of_every_width(count):
    draw, bits = np.random.default_rng(count), 32 - np.arange(count) // 512 % 33
    return (draw.integers(0, 1 << bits) - np.where(bits % 2, 7, 2**31)).astype(np.int32)


@needs.program("gcc")
def test_the_library_was_built():
    assert bitpacking._library()


@pytest.mark.parametrize("count", [1, 511, 512, 513, 33 * 512, 40_000])
def test_c_and_numpy_pack_alike_and_give_every_entry_back(count, monkeypatch):
    entries, packed = of_every_width(count), set()
    for library in (bitpacking._library, lambda: None):
        monkeypatch.setattr(bitpacking, "_library", library)
        packed.add(data := b"".join([b"?", *bitpacking.pack(entries), b"next"]))
        found, rest = bitpacking.unpack(memoryview(data)[1:], count)
        assert np.array_equal(found, entries) and rest == b"next"
    assert len(packed) == 1


def test_an_entry_takes_the_bits_of_its_blocks_range():
    entries = np.arange(5120) % 128 + 1_000_000
    assert sum(map(len, bitpacking.pack(entries))) == 5120 * 7 // 8 + 10 * 8


PLAN = SimpleNamespace(
    reducer=KinshipReducer(0.1), entry_type=np.dtype("<i4"), products=[0], most_products=5, tile_shape=(8, 72)
)
TILE = of_every_width(8 * 72).reshape(8, 72)
SOUND = packing.pack(PLAN, [TILE], b"")
SPOILED = {
    "empty": b"",
    "cut": SOUND[:-1],
    "no bits": SOUND[:12] + bytes(4) + SOUND[16:],
    "too many bits": SOUND[:12] + bytes([33, 0, 0, 0]) + SOUND[16:],
    "fewer bits": SOUND[:12] + bytes([31, 0, 0, 0]) + SOUND[16:],
    "two products": packing.pack(PLAN, [TILE] * 2, b""),
    "six products": packing.pack(PLAN, [TILE] * 6, b""),
}


@pytest.mark.parametrize("fault", SPOILED)
def test_a_piece_that_is_no_tile_is_unreadable(fault):
    def unpack(data):
        return packing.unpack(PLAN, SimpleNamespace(data=memoryview(data), tag=SimpleNamespace(point=0)))

    assert np.array_equal(unpack(SOUND), [TILE])
    with pytest.raises(packing.Unreadable):
        unpack(SPOILED[fault])
