"""The compiled writer and reader of a table's frames, against Blosc itself, which R and Zarr read them by."""

import contextlib
import struct
from pathlib import Path

import numpy as np
import pytest

from kinmul.analyses import storage

SHAPES = [(8, 8), (1, 256), (24, 11), (3, 5), (40, 833), (130, 256), (65, 1024), (1040, 64), (600, 1000)]
HAS_AVX2 = "avx2" in Path("/proc/cpuinfo").read_text()


def kinds_of_tile(shape: tuple[int, int]) -> dict[str, np.ndarray]:
    draw = np.random.default_rng(shape)
    margins = draw.normal(0, 150, (shape[0], 1)) + draw.normal(0, 150, shape[1])
    padded = np.zeros(shape)
    padded[: shape[0] // 2, : shape[1] // 3] = draw.poisson(5000, (shape[0] // 2, shape[1] // 3))
    tiles = {
        "common": 76_300 + margins + draw.normal(0, 100, shape),
        "across a power of two": 65_536 + margins + draw.normal(0, 100, shape),
        "rare": draw.poisson(0.3, shape),
        "at the edge": padded,
        "zeros": np.zeros(shape),
        "equal rows": np.tile(draw.integers(1 << 20, size=shape[1]), (shape[0], 1)),
        "short period": np.resize(draw.integers(1 << 12, size=24), shape),
        "each plane alone": 1 << draw.integers(32, size=shape),
        "noise": draw.integers(1 << 32, size=shape),
        "noise, then zeros": draw.integers(1 << 32, size=shape)
        * (np.arange(shape[0]) < shape[0] / 2)[:, None],
    }
    return {name: tile.astype(np.int64).astype(np.int32) for name, tile in tiles.items()}


def by_blosc(tile: np.ndarray, block_bytes: int = 0) -> bytes:
    return storage.blosc().compress(tile, b"lz4", 5, storage.blosc().BITSHUFFLE, block_bytes)


@pytest.fixture
def without_blosc(monkeypatch):
    """Whatever the compiled code leaves to Blosc raises `LookupError`."""

    def refuse():
        raise LookupError

    @contextlib.contextmanager
    def meanwhile():
        with monkeypatch.context() as patch:
            patch.setattr(storage, "blosc", refuse)
            yield

    return meanwhile


@pytest.mark.parametrize("shape", SHAPES)
def test_each_side_reads_what_the_other_writes(shape):
    for name, tile in kinds_of_tile(shape).items():
        frame = storage.compress_tile(tile)
        assert storage.expand(frame) == tile.tobytes(), name
        assert len(frame) <= tile.nbytes + 16
        for each in frame, by_blosc(tile), by_blosc(tile, 4096), by_blosc(tile, 1000):
            assert np.array_equal(storage.expand_tile(each, shape), tile), name


def test_usual_tiles_need_no_blosc_and_are_about_as_small(without_blosc):
    tiles = kinds_of_tile(shape := (600, 1000))
    for name in "common", "across a power of two", "rare", "at the edge", "zeros":
        earlier = by_blosc(tile := tiles[name])
        with without_blosc() if HAS_AVX2 else contextlib.nullcontext():
            frame = storage.compress_tile(tile)
            assert all(np.array_equal(storage.expand_tile(each, shape), tile) for each in (frame, earlier))
        assert len(frame) < len(earlier) + 0.05 * tile.size, name


@pytest.mark.parametrize("compiled", [True, False])
@pytest.mark.parametrize("wanted", [(40, 833), (40, 100), (7, 833), (39, 832), (1, 1), (0, 0)])
def test_a_tile_is_expanded_into_its_place_and_nowhere_else(wanted, compiled, monkeypatch):
    tile = kinds_of_tile((40, 833))["common"]
    frame, inside = storage.compress_tile(tile), np.s_[3 : 3 + wanted[0], 5 : 5 + wanted[1]]
    if not compiled:
        monkeypatch.setattr(storage, "_library", lambda: None)
    expected = np.full((50, 900), -1, np.int32)
    bands = expected.copy(), np.asfortranarray(expected)
    expected[inside] = tile[: wanted[0], : wanted[1]]
    for band in bands:
        storage.expand_tile(memoryview(frame), tile.shape, band[inside])
        assert np.array_equal(band, expected)


def test_another_shape_is_refused():
    frame = storage.compress_tile(np.ones((16, 64), np.int32))
    with pytest.raises(ValueError, match="reshape"):
        storage.expand_tile(frame, (16, 128))
    with pytest.raises(ValueError, match="cannot fill"):
        storage.expand_tile(frame, (16, 64), np.empty((17, 64), np.int32))


@pytest.mark.parametrize("write", [storage.compress_tile, by_blosc])
def test_a_damaged_frame_is_either_declined_or_read_as_blosc_reads_it(write, without_blosc):
    """So a checker never passes a tile in which another program would find other entries, or none."""
    draw, declined = np.random.default_rng(0), 0
    tiles = kinds_of_tile(shape := (16, 136))
    for name in "across a power of two", "rare", "zeros", "short period":
        sound = write(tiles[name])
        for _ in range(2000):
            frame = bytearray(sound[: len(sound) - draw.integers(8) * (draw.random() < 0.2)])
            struct.pack_into("<I", frame, 12, len(frame))
            frame[draw.choice([draw.integers(len(frame)), draw.integers(32), -draw.integers(1, 20)])] = (
                draw.choice([0, 255, draw.integers(256)])
            )
            try:
                with without_blosc():
                    found = storage.expand_tile(bytes(frame), shape)
            except LookupError:
                declined += 1
            else:
                assert storage.expand(bytes(frame)) == found.tobytes()
    assert declined > 1000
