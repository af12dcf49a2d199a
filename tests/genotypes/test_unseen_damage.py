"""Damage passes only where it leaves the very bytes that other, sound genotypes would have."""

from dataclasses import replace
from operator import ne

import numpy as np
import pytest
import zarr
from zarr.codecs import Crc32cCodec, GzipCodec, ZstdCodec

from kinmul import Refused
from kinmul.data.cohorts.sources import open_source
from tests.genotypes.writers import codes, study, write

DATA = study(23, 121)


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def written(data, folder, ending):
    folder.mkdir()
    if ending == ".npy":
        np.save(folder / "a.npy", data.calls)
    else:
        write(data, folder / f"a{ending}")
    return contents(folder)


@pytest.mark.parametrize("ending", [".bed", ".pgen", ".npy", ".vcf", ".vcz"])
def test_one_changed_byte_can_make_the_sound_file_of_other_calls(tmp_path, ending):
    sound = written(DATA, tmp_path / "sound", ending)

    def differs_in_one_byte(row, column):
        calls = DATA.calls.copy()
        calls[row, column] = 2
        other = written(replace(DATA, calls=calls), tmp_path / f"{row}-{column}", ending)
        before, after = (b"".join(map(each.get, sound)) for each in (sound, other))
        if ending == ".vcf":
            before, after = before.replace(b"|", b"/"), after.replace(b"|", b"/")
        return len(before) == len(after) and sum(map(ne, before, after)) == 1

    assert any(differs_in_one_byte(*place) for place in np.argwhere(DATA.calls == 1))


def test_a_vcf_that_is_cut_between_lines_is_the_sound_file_of_fewer_markers(tmp_path):
    [whole], [fewer] = (
        written(DATA.take(columns=slice(n)), tmp_path / str(n), ".vcf").values() for n in (121, 100)
    )
    assert whole.startswith(fewer)


def test_a_lost_chunk_of_contigs_shows_only_by_bio2zarrs_index(tmp_path):
    data = replace(
        DATA, markers=[m._replace(chromosome="1" if at < 100 else "X") for at, m in enumerate(DATA.markers)]
    )
    path, sound = write(data, tmp_path / "a.vcz"), write(data, tmp_path / "sound.vcz")
    zarr.open_group(sound)["variant_contig"][:] = 0
    (path / "variant_contig" / "0").unlink()
    assert contents(path) == contents(sound)
    zarr.open_group(path)["region_index"] = np.array([[0, 0, 100, 199, 199, 100], [0, 1, 200, 220, 220, 21]])
    zarr.open_group(sound)["region_index"] = np.array([[0, 0, 100, 220, 220, 121]])
    assert np.array_equal(codes(open_source(sound)), DATA.calls)
    for allowed in False, True:
        with pytest.raises(Refused, match="variant_contig has lost a chunk"):
            open_source(path, allow_absent_chunks=allowed)


@pytest.mark.parametrize("codec", [Crc32cCodec(), GzipCodec(), ZstdCodec(checksum=True)], ids=type)
def test_a_zarr_folders_checksums_count_if_it_has_any(tmp_path, codec):
    group = zarr.open_group(path := tmp_path / "checked.vcz", mode="w")
    for name, array in zarr.open_group(write(DATA, tmp_path / "a.vcz")).arrays():
        values = array[:].astype("T") if array.dtype.kind == "U" else array[:]
        group.create_array(name, data=values, compressors=codec)
    assert np.array_equal(codes(open_source(path)), DATA.calls)
    damaged = bytearray((chunk := path / "call_genotype/c/0/0/0").read_bytes())
    damaged[len(damaged) // 2] ^= 1
    chunk.write_bytes(damaged)
    with pytest.raises(Refused, match=r"checked\.vcz"):
        open_source(path)


@pytest.mark.parametrize("ending", [".bed", ".vcf"])
@pytest.mark.parametrize("name", ["rs0", "."])
def test_the_calls_tell_a_swapped_copy_of_an_insertion_from_a_deletion(tmp_path, ending, name):
    data = DATA.relabel(0, name=name, counted="AT", other="A")
    data = data.relabel(1, name=name, position=100, counted="A", other="AT")
    assert open_source(write(data, tmp_path / f"both{ending}")).markers == 121
    calls = data.calls.copy()
    calls[:, 1] = 2 - calls[:, 0]
    with pytest.raises(Refused, match="duplicate markers with their alleles swapped"):
        open_source(write(replace(data, calls=calls), tmp_path / f"copy{ending}"))
