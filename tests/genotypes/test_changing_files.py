"""A file that changes through a memory map while it is read is refused (N3002)."""

import tempfile
from pathlib import Path

import numpy as np
import pytest

from kinmul import disks
from kinmul.data.cohorts.batches import stacked
from kinmul.data.cohorts.sources import open_source
from kinmul.data.formats import bed
from kinmul.errors import Refused
from tests.genotypes.writers import codes, study, write


@pytest.fixture(params=["on a disk", "in memory"])
def folder(request, tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm" if request.param == "in memory" else tmp_path) as folder:
        yield Path(folder)


@pytest.mark.parametrize("is_mapped_later", [False, True])
@pytest.mark.parametrize("is_a_batch", [False, True])
def test_a_npy_that_is_recoded_between_two_reads_is_refused(folder, is_mapped_later, is_a_batch):
    mapped = np.lib.format.open_memmap(path := folder / "a.npy", "w+", np.int8, (8, 9000))
    mapped[:] = 2
    if is_mapped_later:
        del mapped
    source = open_source(path)
    source = stacked([open_source(np.ones((1, 9000), "i1")), source]) if is_a_batch else source
    source.packed(0, 4)
    if is_mapped_later:
        mapped = np.load(path, mmap_mode="r+")
    mapped[:] = 2 - mapped
    with pytest.raises(Refused, match="changed while"):
        source.packed(4, 9)
        source.last_check()


def test_a_bed_that_is_recoded_while_it_is_opened_is_refused(folder, monkeypatch):
    write(study(9, 30), path := folder / "a.bed")
    mapped = np.memmap(path, mode="r+")
    mapped[3] = 0
    monkeypatch.setattr(bed, "_check", lambda *_: mapped.__setitem__(3, 255))
    with pytest.raises(Refused, match="changed while"):
        open_source(path)


def test_a_file_that_is_mapped_but_not_changed_is_taken(folder):
    mapped = np.lib.format.open_memmap(path := folder / "a.npy", "w+", np.int8, (8, 9000))
    mapped[:] = 2
    source = open_source(path)
    assert np.array_equal(codes(source), mapped)
    source.last_check()


def test_a_file_that_nobody_has_open_does_not_wait_for_its_disk(folder, monkeypatch):
    synced = []
    monkeypatch.setattr(disks, "sync", synced.append)
    np.save(path := folder / "a.npy", np.full((8, 8), 2, "i1"))
    open_source(path)
    assert not synced
