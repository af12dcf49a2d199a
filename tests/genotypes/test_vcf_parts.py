"""The reader of parts against the reader of whole files. KINMUL_FUZZ_ROUNDS sets how many files they get."""

import contextlib
import gzip
import json
import os
import signal
import subprocess
import sys

import numpy as np
import psutil
import pytest

from kinmul.data.cohorts.files import open_panel
from kinmul.data.cohorts.sources import open_source
from kinmul.data.formats import isolated
from kinmul.data.panel import PartEdge
from kinmul.errors import Refused
from tests.cluster import command_line
from tests.genotypes.vcf_fuzzing import bgzf
from tests.genotypes.writers import codes, study, vcf_text, write

ROUNDS = 8 * int(os.environ.get("KINMUL_FUZZ_ROUNDS", "24"))


def test_it_reads_random_files_alike_and_accepts_no_damage_that_the_other_refuses():
    command = [sys.executable, "-m", "tests.genotypes.vcf_fuzzing", "0", str(ROUNDS)]
    done = subprocess.run(
        command, env=os.environ | {"OPENBLAS_NUM_THREADS": "1"}, capture_output=True, check=True
    )
    endings = json.loads(done.stdout)
    assert len(endings.pop("read alike")) > ROUNDS / 3 and len(endings.pop("refused")) > ROUNDS / 5
    assert len(endings.pop("left to the other", [])) < ROUNDS / 20  # mostly for parts smaller than the header
    assert endings == {}


DATA = study(500, 2200, missing=0.02)


@pytest.fixture
def large(tmp_path, monkeypatch):
    """Writes a file of four parts, which up to three processes share."""
    monkeypatch.setattr(isolated, "BYTES_A_READER", 1_400_000)
    lines = write(DATA, tmp_path / "text.vcf").read_bytes().splitlines(keepends=True)

    def with_line(extra):
        data = b"".join([*lines[:1800], extra, *lines[1800:]])
        (path := tmp_path / "a.vcf.gz").write_bytes(bgzf(data, lambda: 60_000, level=0))
        return path

    return with_line


def test_several_processes_read_a_file_and_none_reads_it_whole(large, monkeypatch):
    monkeypatch.delattr(isolated, "_whole")
    source = open_source(large(b""), missing="pairwise")
    assert np.array_equal(codes(source), DATA.calls) and source.labels.markers == DATA.markers


def test_bcf_has_no_marks_between_its_records_and_is_cut_into_parts_all_the_same(tmp_path, monkeypatch):
    data = study(1000, 2200)
    path = write(data, tmp_path / "a.bcf")
    path.write_bytes(bgzf(gzip.decompress(path.read_bytes()), lambda: 60_000, level=0))
    monkeypatch.delattr(isolated, "_whole")
    assert np.array_equal(codes(open_source(path)), data.calls)


def test_a_header_that_is_cut_short_is_not_taken_for_a_file_without_markers(tmp_path):
    (path := tmp_path / "a.vcf").write_text(vcf_text(["one", "two"], [])[:-2])
    with pytest.raises(Refused, match="truncated"):
        open_source(path)


def test_the_other_reader_names_a_damaged_line(large):
    with pytest.raises(Refused, match="line 1,801 has 2 columns where 509 belong"):
        open_source(large(b"1\t5\n"), missing="pairwise")


def test_a_part_that_does_not_begin_where_the_last_has_ended_is_not_used(large, monkeypatch):
    receive, edges = isolated._Child.receive, []

    def mislead(child):
        message = receive(child)
        edges.extend([message] if isinstance(message, PartEdge) else [])
        if len(edges) == 3 and message is edges[-1]:
            receive(child)  # as if its first records had been skipped
            return PartEdge(message.offset + 1)
        return message

    monkeypatch.setattr(isolated._Child, "receive", mislead)
    assert np.array_equal(codes(open_source(large(b""), missing="pairwise")), DATA.calls)


def test_killed_readers_cost_only_time_and_leave_no_process(large):
    def readers():
        return [child for child in psutil.Process().children() if isolated.__name__ in command_line(child)]

    panel = open_panel(large(b""))
    for reader in psutil.Process().children():
        with contextlib.suppress(psutil.Error):
            if isolated.__name__ in reader.cmdline():
                reader.send_signal(signal.SIGKILL)
    assert [marker for slab in panel.slabs for marker in slab.markers] == DATA.markers
    assert readers() == []
