"""Reading VCF and BCF in pieces and in bulk. KINMUL_FUZZ_ROUNDS sets how many random files are tried."""

import gzip
import multiprocessing
import os
import struct
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest
import zstandard

from kinmul.data.calls import UNUSUAL
from kinmul.data.cohorts.sources import open_source
from kinmul.data.formats.vcf import pieces, plain, reader
from kinmul.data.packing import unpack
from kinmul.errors import Refused
from tests.genotypes.vcf_fuzzing import bgzf, by_htslib, random_file
from tests.genotypes.writers import codes, study, vcf_text, write

ROUNDS = 16 * int(os.environ.get("KINMUL_FUZZ_ROUNDS", "24"))
DATA = study(500, 2200, missing=0.02)


def rows_of(path, hard_calls):
    """Each marker with its flaw or its calls, or None if the file is refused."""
    try:
        panel = reader.read(path, hard_calls)
        return [
            (marker, slab.flaws.get(row) or unpack(slab.calls[row : row + 1], len(panel.samples))[0].tolist())
            for slab in panel.slabs
            for row, marker in enumerate(slab.markers)
        ]
    except Refused:
        return None


def in_small_pieces(path, hard_calls):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(pieces, "PIECE_BYTES", 600)
        patch.setattr(plain, "_WORTH_NUMPY", 20)
        patch.setattr(reader, "_STEP_BYTES", 250)
        return rows_of(path, hard_calls)


def one_by_one(path, hard_calls):
    def distrusting(decode):
        def distrusted(*arguments, **keywords):
            decoded = decode(*arguments, **keywords)
            decoded[-1][:] = UNUSUAL
            return decoded

        return distrusted

    with pytest.MonkeyPatch.context() as patch:
        for name in ("decode_lines", "decode_bcf"):
            patch.setattr(plain, name, distrusting(getattr(plain, name)))
        return rows_of(path, hard_calls)


def test_random_files_are_read_as_htslib_reads_them(either, tmp_path):
    for seed in range(ROUNDS // 4):
        path, hard_calls = random_file(seed, tmp_path, damaged=False), seed % 5 == 0
        assert in_small_pieces(path, hard_calls) == by_htslib(path, hard_calls), seed


def test_damage_is_judged_alike_in_bulk_and_record_by_record(either, tmp_path):
    refused = Counter()
    for seed in range(ROUNDS):
        path, hard_calls = random_file(seed, tmp_path, damaged=True), seed % 5 == 0
        expected = one_by_one(path, hard_calls)
        assert in_small_pieces(path, hard_calls) == expected, seed
        refused[expected is None] += 1
    assert refused[True] > ROUNDS / 3 and refused[False] > ROUNDS / 20


def by_htslib_apart(path, hard_calls):
    """In a process of its own, since it crashes on some damaged files. No rows if it fails."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as process:
        reading = process.submit(by_htslib, path, hard_calls)
        return [] if reading.exception() else reading.result()


def test_a_damaged_file_that_passes_has_the_calls_of_the_sound_one_or_those_that_htslib_reads(tmp_path):
    def calls(rows):
        return [each for _, each in rows]

    misread = []
    for seed in range(ROUNDS):
        hard_calls = seed % 5 == 0
        sound = calls(by_htslib(random_file(seed, tmp_path, damaged=False), hard_calls))
        rows = rows_of(path := random_file(seed, tmp_path, damaged=True), hard_calls)
        if rows and calls(rows) != sound and calls(rows) != calls(by_htslib_apart(path, hard_calls)):
            misread.append(seed)
    assert misread == []


@pytest.fixture
def large(tmp_path, monkeypatch):
    """Writes a file of many pieces."""
    monkeypatch.setattr(pieces, "PIECE_BYTES", 200_000)
    lines = write(DATA, tmp_path / "text.vcf").read_bytes().splitlines(keepends=True)

    def with_line(extra):
        data = b"".join([*lines[:1800], extra, *lines[1800:]])
        (path := tmp_path / "a.vcf.gz").write_bytes(bgzf(data, lambda: 60_000, level=0))
        return path

    return with_line


def test_records_that_two_pieces_share_are_read_once(large):
    source = open_source(large(b""), missing="pairwise")
    assert np.array_equal(codes(source), DATA.calls) and source.labels.markers == DATA.markers


def test_bcf_has_no_marks_between_its_records_and_is_cut_into_pieces_all_the_same(tmp_path, monkeypatch):
    monkeypatch.setattr(pieces, "PIECE_BYTES", 200_000)
    data = study(1000, 2200)
    path = write(data, tmp_path / "a.bcf")
    path.write_bytes(bgzf(gzip.decompress(path.read_bytes()), lambda: 60_000, level=0))
    assert np.array_equal(codes(open_source(path)), data.calls)


def test_a_piece_that_does_not_begin_where_the_last_has_ended_is_read_again(tmp_path, monkeypatch):
    """Each record of this BCF has a copy of another within it, at which a thread may begin."""
    path = write(data := study(4, 200), tmp_path / "a.bcf")
    whole = gzip.decompress(path.read_bytes())
    at = 9 + int.from_bytes(whole[5:9], "little")
    nested = whole[:at]
    while at < len(whole):
        shared, own = struct.unpack_from("<II", whole, at)
        record, at = whole[at : at + 8 + shared + own], at + 8 + shared + own
        nested += (
            struct.pack("<II", shared + 9 * len(record), own) + record[8:-own] + 9 * record + record[-own:]
        )
    path.write_bytes(nested)
    monkeypatch.setattr(pieces, "PIECE_BYTES", 200)
    assert np.array_equal(codes(open_source(path)), data.calls)


def test_a_header_that_is_cut_short_is_not_taken_for_a_file_without_markers(tmp_path):
    (path := tmp_path / "a.vcf").write_text(vcf_text(["one", "two"], [])[:-2])
    with pytest.raises(Refused, match="truncated"):
        open_source(path)


def test_a_last_record_that_is_cut_short_is_not_dropped(tmp_path):
    path = write(study(5, 9), tmp_path / "a.vcf")
    for cut in (
        path.read_bytes()[:-3],
        zstandard.compress(path.read_bytes()) + zstandard.compress(b"1")[:-1],
    ):
        path.write_bytes(cut)
        with pytest.raises(Refused, match="truncated"):
            open_source(path)


def test_a_block_that_understates_its_size_by_whole_records_does_not_hide_them(tmp_path):
    text = write(study(500, 20), path := tmp_path / "a.vcf").read_bytes()
    blocks, stated = bgzf(text, lambda: 60_000), len(b"".join(text.splitlines(keepends=True)[:-9]))
    path.write_bytes(blocks[:-32] + struct.pack("<I", stated) + blocks[-28:])
    with pytest.raises(Refused, match="is damaged"):
        open_source(path)


def test_a_damaged_line_is_named_by_its_number_in_the_whole_file(large):
    with pytest.raises(Refused, match="line 1,801 has 2 columns where 509 belong"):
        open_source(large(b"1\t5\n"), missing="pairwise")
