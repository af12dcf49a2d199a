"""kinmul's own decoding of .pgen records gives the calls that pgenlib wrote, and notices damage."""

import numpy as np
import pgenlib
import pytest

from kinmul.data.formats import pgen_records
from kinmul.data.packing import MISSING, unpack
from kinmul.errors import Refused


def every_form(samples, rounds=1):
    """Markers by samples, for which the writer chooses each form of record."""
    rng, rows = np.random.default_rng(samples), []

    def spotted(row):
        return np.where(rng.random(samples) < 0.02, rng.integers(4, size=samples), row)

    for _ in range(rounds):
        plain = rng.integers(4, size=samples)
        rows += [plain, spotted(plain), plain, spotted(np.array([2, 1, 0, MISSING])[plain])]
        for low in range(4):
            rows += [spotted(np.full(samples, low)), np.full(samples, low)]
            for high in range(low + 1, 4):
                rows += [two := spotted(rng.choice([low, high], samples)), spotted(two)]
    return np.array(rows, np.int8)


def write(path, calls, phased=False):
    with pgenlib.PgenWriter(bytes(path), calls.shape[1], len(calls), hardcall_phase_present=phased) as writer:
        if phased:
            alleles = np.array([[0, 0], [1, 0], [1, 1], [-9, -9]], np.int32)[calls]
            writer.append_alleles_batch(alleles.reshape(len(calls), -1), all_phased=True)
        else:
            writer.append_biallelic_batch(np.where(calls == MISSING, -9, calls).astype(np.int8))
    return path


def read(records, markers):
    return unpack(records.read(markers, 0, records.samples), records.samples)


@pytest.mark.parametrize("phased", [False, True])
@pytest.mark.parametrize("samples", [*range(1, 10), 255, 256, 257, 9003, 65535, 65536, 70001])
def test_every_form_of_record_gives_its_calls(tmp_path, samples, phased):
    calls = every_form(samples, 2)
    records = pgen_records.decodable(write(tmp_path / "a.pgen", calls, phased), hard_calls=False)
    assert samples < 255 or set(records.types & 7) == {0, 1, 2, 3, 4, 6, 7}
    everything = np.arange(len(calls))
    for markers in everything, everything[3::4], everything[::-1], *everything[:, None]:
        assert np.array_equal(read(records, markers), calls[markers])


def test_an_index_of_several_blocks(tmp_path):
    calls = np.tile(every_form(130), (3000, 1))
    records = pgen_records.decodable(write(tmp_path / "a.pgen", calls), hard_calls=False)
    assert len(calls) > 1 << 16 and np.array_equal(read(records, np.arange(len(calls))), calls)


def test_a_damaged_file_is_refused_or_read_as_pgenlib_reads_it(tmp_path):
    calls, rng, refused = every_form(5001), np.random.default_rng(0), 0
    sound = np.fromfile(path := write(tmp_path / "a.pgen", calls), np.uint8)
    for place in [*range(11, 100), *rng.integers(100, len(sound), 1500)]:
        damaged = sound.copy()
        damaged[place] ^= rng.integers(1, 256, dtype=np.uint8)
        damaged.tofile(path)
        if not (records := pgen_records.decodable(path, hard_calls=False)):
            continue
        try:
            found = read(records, np.arange(len(calls)))
        except Refused as refusal:
            refused += "is damaged at its marker" in refusal.message
            continue
        with pgenlib.PgenReader(bytes(path)) as reader:
            reader.read_range(0, len(calls), theirs := np.empty_like(calls))
        assert np.array_equal(found, np.where(theirs < 0, MISSING, theirs))
    assert refused > 30
    for size in 0, 5, 12, 30, len(sound) - 1:
        sound[:size].tofile(path)
        assert not pgen_records.decodable(path, hard_calls=False)
