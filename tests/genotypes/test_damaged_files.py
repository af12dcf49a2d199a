"""Seeded damage to every format. KINMUL_FUZZ_ROUNDS sets how much; a failure names the seed."""

import os
import random
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numcodecs
import numpy as np
import pgenlib
import psutil
import pytest
import zarr
from zarr.codecs import BloscCodec

from kinmul.data.cohorts.files import open_panel
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import open_source
from kinmul.data.formats import isolated, pgen_records
from kinmul.errors import Refused
from tests.cluster import command_line
from tests.genotypes.writers import SUFFIXES, codes, study, write, write_pgen_labels

ROUNDS = int(os.environ.get("KINMUL_FUZZ_ROUNDS", "24"))
DATA = study(23, 121, missing=0.05)
CHECKSUMMED = (".gz", ".bgz", ".bcf")


def cut(data, rng):
    return data[: rng.randrange(len(data))]


def flip(data, rng):
    at = rng.randrange(len(data) if rng.random() < 0.7 else min(len(data), 130))
    return data[:at] + bytes([data[at] ^ (1 << rng.randrange(8))]) + data[at + 1 :]


def overwrite(data, rng):
    at, size = rng.randrange(len(data)), rng.choice([1, 4, 64])
    noise = rng.choice([bytes(size), b"\xff" * size, rng.randbytes(size)])
    return (data[:at] + noise + data[at + size :])[: len(data)]


def remove(data, rng):
    at = rng.randrange(len(data))
    return data[:at] + data[at + rng.choice([1, 4, 64]) :]


def can_tell(victim, harm, damaged):
    """Whether the format has what it takes to notice that the calls have changed."""
    if victim.suffix in (*CHECKSUMMED, ".bim", ".fam", ".pvar", ".psam"):
        return True
    if victim.suffix in (".bed", ".npy"):
        return harm in (cut, remove)
    return harm is cut and not (victim.suffix == ".vcf" and damaged.endswith(b"\n"))


def is_safe(original, seed):
    rng = random.Random(seed)
    folder = shutil.copytree(original.parent, original.parent.with_name(str(seed)))
    victim = rng.choice(sorted(path for path in folder.rglob("*") if path.is_file()))
    harm = [cut, flip, overwrite, remove][seed % 4]
    victim.write_bytes(damaged := harm(victim.read_bytes(), rng))
    try:
        calls = codes(open_source(folder / original.name, missing="pairwise"))
    except Refused as error:
        return error.reason == "bad-input" and str(folder) in str(error) and "stuck" not in str(error)
    finally:
        shutil.rmtree(folder)
    return np.array_equal(calls, DATA.calls) or not can_tell(victim, harm, damaged)


@pytest.mark.parametrize("suffix", [*SUFFIXES, ".npy"])
def test_damage_is_refused_wherever_the_format_shows_it_and_never_crashes(suffix, tmp_path):
    path = tmp_path / "original" / f"a{suffix}"
    path.parent.mkdir()
    if suffix == ".npy":
        np.save(path, np.array([0, 1, 2, -1], np.int8)[DATA.calls])
    else:
        write(DATA, path)
    with ThreadPoolExecutor(4) as pool:
        verdicts = pool.map(is_safe, [path] * ROUNDS, range(ROUNDS))
        assert [seed for seed, safe in enumerate(verdicts) if not safe] == []


@pytest.mark.parametrize("suffix", [*SUFFIXES[:-1], ".npy"])
def test_an_empty_file_is_refused(suffix, tmp_path):
    path = write(DATA, tmp_path / f"a{suffix}")
    path.write_bytes(b"")
    with pytest.raises(Refused, match=path.name):
        open_source(path)


@pytest.mark.parametrize(
    ("name", "harm", "why"),
    [
        ("a.fam", lambda data: data.split(b"\n", 1)[1], "more than the 22 samples"),
        ("a.bim", lambda data: data.split(b"\n", 1)[1], "120 markers"),
        ("a.bed", lambda data: data[:2] + b"\0" + data[3:], "variant-major"),
        ("a.vcf", lambda data: data.replace(b"\n1\t101", b"\t1\t101"), "64 columns"),
        ("a.vcf", lambda data: data[:-3], "truncated"),
        ("a.vcf", lambda data: data.replace(b"1/1", b"0/2", 1), "does not list"),
        ("a.vcf.bgz", lambda data: data[:-28], "truncated"),
        ("a.bcf", lambda data: data[:-28], "truncated"),
    ],
)
def test_damage_that_the_libraries_let_pass_is_refused(name, harm, why, tmp_path):
    write(DATA, tmp_path / name.replace("fam", "bed").replace("bim", "bed"))
    (tmp_path / name).write_bytes(harm((tmp_path / name).read_bytes()))
    with pytest.raises(Refused, match=why):
        open_source(tmp_path / name, missing="pairwise")


def test_a_lost_zarr_chunk_does_not_read_as_zeros(tmp_path):
    path = write(DATA, tmp_path / "a.vcz")
    (path / "call_genotype" / "1.1.0").unlink()
    with pytest.raises(Refused, match="lacks 1 of its 9 chunks"):
        open_source(path)


def sharded(index_location, shape):
    shards = {"shape": shape, "index_location": index_location}
    return {"zarr_format": 3, "compressors": BloscCodec(cname="lz4"), "shards": shards}


@pytest.mark.parametrize(
    ("layout", "chunk", "kept"),
    [
        ({"zarr_format": 2, "compressors": numcodecs.Blosc("lz4")}, "0.0.0", -3),
        ({"zarr_format": 3, "compressors": BloscCodec(cname="zstd", clevel=0)}, "c/0/0/0", -1),
        (sharded("start", (100, 20, 2)), "c/1/1/0", -3),
        (sharded("end", (50, 10, 2)), "c/0/0/0", 0),
    ],
)
@pytest.mark.filterwarnings("ignore:The data type")
def test_a_cut_zarr_chunk_is_refused(layout, chunk, kept, tmp_path):
    """N240."""
    path = tmp_path / "a.vcz"
    group = zarr.open_group(path, mode="w", zarr_format=layout["zarr_format"])
    for name, array in zarr.open_group(write(DATA, tmp_path / "plain.vcz")).arrays():
        options = layout | {"chunks": (50, 10, 2)} if name == "call_genotype" else {}
        options.pop("zarr_format", None)
        group.create_array(name, data=array[:], **options)
    assert np.array_equal(codes(open_source(path, missing="pairwise")), DATA.calls)
    victim = path / "call_genotype" / chunk
    victim.write_bytes(victim.read_bytes()[:kept])
    with pytest.raises(Refused, match=f"call_genotype/{chunk}: is truncated"):
        open_source(path, missing="pairwise")


@pytest.mark.parametrize(("blow", "why"), [(signal.SIGKILL, "crashed"), (signal.SIGSTOP, "stuck")])
def test_a_reader_that_dies_or_hangs_is_a_refusal_and_leaves_no_process(blow, why, tmp_path, monkeypatch):
    monkeypatch.setattr(pgen_records, "decodable", lambda *_: None)  # as if it had dosages
    panel = open_panel(write(study(1000, 5000), tmp_path / "a.pgen"), Reading())  # more than is read ahead
    (reader,) = (child for child in psutil.Process().children() if isolated.__name__ in command_line(child))
    reader.send_signal(blow)
    monkeypatch.setattr(isolated, "SILENCE_S", 5)
    with pytest.raises(Refused, match=why):
        list(panel.slabs)
    assert not reader.is_running()


READ_WITHOUT_ROOM = """
import pathlib, resource, sys, tempfile
from kinmul.data.cohorts.files import open_panel
from kinmul.data.cohorts.reading import Reading
tempfile.gettempdir()
resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
print(sum(len(slab.markers) for slab in open_panel(pathlib.Path(sys.argv[1]), Reading()).slabs))
"""


def test_a_full_temporary_disk_changes_no_verdict(tmp_path):
    """N242."""
    path = write(DATA, tmp_path / "a.vcf")
    command = [sys.executable, "-B", "-c", READ_WITHOUT_ROOM, path]
    assert subprocess.run(command, capture_output=True, text=True, check=True).stdout == "121\n"
    path.write_text(path.read_text().replace("1/1", "1@1"))
    assert "is damaged: '1@1'" in subprocess.run(command, capture_output=True, text=True, check=False).stderr


@pytest.mark.parametrize(("markers", "phased"), [(4, False), (65_539, True)])
def test_a_pvar_that_has_lost_an_alt_is_refused(markers, phased, tmp_path):
    """N244. A last line without its end is sound as such, as it is for plink2."""
    path, pvar = tmp_path / "a.pgen", tmp_path / "a.pvar"
    write_pgen_labels(study(2, markers).relabel(-1, counted="G,T", other="A"), path)
    options = {"variant_ct": markers, "nonref_flags": False, "allele_ct_limit": 3}
    with pgenlib.PgenWriter(bytes(path), 2, hardcall_phase_present=phased, **options) as writer:
        writer.append_biallelic_batch(np.ones((markers - 1, 2), np.int8))
        writer.append_alleles(np.array([0, 2, 2, 2], np.int32), False, 3)
    pvar.write_text(pvar.read_text().removesuffix("\n"))
    assert open_source(path, drop_unusable=True).markers == markers - 1
    pvar.write_text(pvar.read_text().removesuffix(",T"))
    with pytest.raises(Refused, match=f"lists one ALT for rs{markers - 1} "):
        open_source(path)
