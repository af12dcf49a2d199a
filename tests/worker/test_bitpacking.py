"""Products on their way to a checker."""

from types import SimpleNamespace

import numpy as np
import pytest

from kinmul.analyses.kinship import KinshipReducer
from kinmul.check import freivalds, library
from kinmul.protocol import bitpacking
from kinmul.worker.tasks import packing
from tests import needs

SHAPES = [(1, 1), (31, 17), (32, 16), (33, 15), (64, 33 * 16), (290, 300)]


def of_every_width(height, width):
    patches = np.arange(height)[:, None] // 32 + np.arange(width) // 16
    draw, bits = np.random.default_rng(width), 32 - patches % 33
    return (draw.integers(0, 1 << bits) - np.where(bits % 2, 7, 2**31)).astype(np.int32)


def packed(entries, *search):
    room = memoryview(bytearray(1 + bitpacking.most_bytes(entries.shape)))[1:]
    size, found = bitpacking.pack(entries, room, *search)
    return bytes(room[:size]), found


@needs.program("gcc")
def test_the_library_was_built():
    assert bitpacking._library()


@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_c_and_numpy_pack_alike_and_give_every_entry_back(shape, monkeypatch):
    entries, forms = of_every_width(*shape), set()
    for loader in (bitpacking._library, lambda: None):
        monkeypatch.setattr(bitpacking, "_library", loader)
        forms.add(data := packed(entries)[0])
        parts = bitpacking.read(memoryview(b"?" + data + bytes(99))[1:], shape)
        assert np.array_equal(bitpacking.unpack(parts, shape), entries) and parts.size == len(data)
    assert len(forms) == 1


def test_an_entry_takes_the_bits_of_its_patchs_range_without_its_rows_and_columns_share():
    rows, columns = np.random.default_rng(0).integers(0, 1_000_000, (2, 64))
    entries = rows[:, None] + columns + np.add.outer(np.arange(64), np.arange(64)) % 32 * 4
    assert len(packed(entries)[0]) == 64 * 64 * 7 // 8 + 8 * 8 + 128 * 4


@needs.program("gcc")
@pytest.mark.parametrize("path", library.usable_paths()[:-1] or ["numpy"])
@pytest.mark.parametrize("shape", SHAPES, ids=str)
@pytest.mark.parametrize("span", ["any", "16 bits", "extremes"])
def test_the_maker_and_the_check_find_the_large_entries_of_a_packed_tile(path, shape, span, monkeypatch):
    if path == "numpy":
        pytest.skip(needs.hardware("x86"))
    monkeypatch.setenv("KINMUL_CHECK", path)
    entries = of_every_width(*shape)
    entries = {"any": entries, "16 bits": entries & 0xFFFF, "extremes": entries >> 31 ^ 2**31 - 1}[span]
    entries[-1, -1] = most = max(1, entries.max())  # which fills up the last patch
    weights = [freivalds.fresh_weights(size) for size in shape]
    for minimum in 1, int(most) // 2 + 1, int(most):
        wanted = [[*at, entries[*at]] for at in np.argwhere(entries >= minimum).tolist()]
        data, found = packed(entries, minimum, len(wanted))
        parts = bitpacking.read(memoryview(data), shape)
        totals, listed = freivalds.observed_packed(parts, *weights, minimum, len(wanted))
        assert sorted(found.tolist()) == sorted(listed.tolist()) == wanted
        left, right = (each.astype(np.int64) for each in weights)
        assert totals == ((left @ entries).astype(object) * right).sum(axis=1).tolist()
        assert packed(entries, minimum, len(wanted) - 1)[1] is None
        assert freivalds.observed_packed(parts, *weights, minimum, len(wanted) - 1) is None


PLAN = SimpleNamespace(
    reducer=KinshipReducer(0.1),
    entry_type=np.dtype("<i4"),
    products=[0],
    most_products=5,
    product_counts={1, 5},
    tile_shape=(8, 72),
)
TILE = of_every_width(8, 72)
SOUND = bytes(packing.pack(PLAN, [TILE], b""))
BITS = 8 + 4 * (32 + 80) + 4  # where the first patch has its number of bits
SPOILED = {
    "empty": b"",
    "cut": SOUND[:-1],
    "no bits": SOUND[:BITS] + bytes(4) + SOUND[BITS + 4 :],
    "too many bits": SOUND[:BITS] + bytes([33, 0, 0, 0]) + SOUND[BITS + 4 :],
    "fewer bits": SOUND[:BITS] + bytes([9, 0, 0, 0]) + SOUND[BITS + 4 :],
    "one bit fewer": SOUND[:BITS] + bytes([SOUND[BITS] - 1]) + SOUND[BITS + 1 :],
    "one bit more": SOUND[:BITS] + bytes([SOUND[BITS] + 1]) + SOUND[BITS + 1 :],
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
