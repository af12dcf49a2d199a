"""An upload reads each band of a large .bed once, with the shipped sizes of bands, chunks and streams."""

import weakref
from collections import Counter

import numpy as np
import pytest

from kinmul.client.cohorts import upload
from kinmul.data import chunks
from kinmul.data.cohorts.sources import open_source
from kinmul.data.formats import bed_bands

SAMPLES, MARKERS = 36_000, 60_000  # 540 MB, which makes nine bands


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("bands") / "large"
    prefix.with_suffix(".fam").write_text("".join(f"f s{at} 0 0 0 -9\n" for at in range(SAMPLES)))
    prefix.with_suffix(".bim").write_text("".join(f"1 m{at} 0 {at + 1} A G\n" for at in range(MARKERS)))
    without_missing = np.array([0b00101111, 0b11100010, 0b10111100], np.uint8)
    markers = np.random.default_rng(0).choice(without_missing, (1000, SAMPLES // 4)).tobytes()
    with (path := prefix.with_suffix(".bed")).open("wb") as file:
        file.writelines([b"\x6c\x1b\x01", *[markers] * (MARKERS // 1000)])
    yield path
    path.unlink()


class Loads:
    """Counts how often each band is loaded, and the most that were in memory at once."""

    def __init__(self, monkeypatch):
        self.of_band, self.most_held, load, held = Counter(), 0, bed_bands.Bands._load, []

        def counted(bands, top):
            rows = load(bands, top)
            held.append(weakref.ref(rows.base))
            self.of_band[top] += 1
            self.most_held = max(self.most_held, sum(each() is not None for each in held))
            return rows

        monkeypatch.setattr(bed_bands.Bands, "_load", counted)
        monkeypatch.setattr(bed_bands, "SLOWEST_READ_S", np.inf)  # a busy machine would get a scratch file


def test_each_band_is_loaded_once_in_whatever_order_the_streams_come(bed, monkeypatch):
    loads, source = Loads(monkeypatch), open_source(bed)
    spans, size = list(source.spans()), chunks.chunk_bytes(SAMPLES, MARKERS, 0)
    streams = min(upload.FAST_STREAMS, upload.HELD_BYTES // size)
    source.packed(0, 64)  # an upload looks at the first rows twice before it sends them
    source.packed(*spans[0])
    for first in range(0, len(spans), streams):
        for at in np.random.default_rng(first).permutation(range(first, min(first + streams, len(spans)))):
            source.packed(*spans[at])
    assert len(loads.of_band) == 9 and set(loads.of_band.values()) == {1}
    assert loads.most_held <= 4


def test_a_reader_that_skips_rows_holds_a_bounded_number_of_bands(bed, monkeypatch):
    loads, source = Loads(monkeypatch), open_source(bed)
    for top in range(0, SAMPLES, 1000):
        source.packed(top, top + 500)
    assert set(loads.of_band.values()) == {1} and loads.most_held <= 6
