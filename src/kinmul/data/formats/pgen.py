"""PLINK 2: .pgen, .pvar (or .pvar.zst) and .psam, through pgenlib."""

import gzip
import io
import re
import struct
from collections.abc import Generator, Iterator
from pathlib import Path

import numpy as np
import pgenlib
import zstandard

from kinmul.data.calls import from_dosages
from kinmul.data.formats import bed
from kinmul.data.formats.sample_lists import read_samples
from kinmul.data.labels import Marker
from kinmul.data.packing import pack
from kinmul.data.panel import Flaw, Panel, Slab, bad_file

_STEP_CALLS = 1 << 18  # few enough to stay in the cache
_POSITION = re.compile(rb"[-+]?\d+(\.0*)?")  # pandas writes 100.0
_ZSTANDARD = re.compile(rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18")  # pzstd begins with a frame to skip
_GZIP = b"\x1f\x8b"
_HEADER = struct.Struct("<2xBI4xB")  # of a .pgen: its storage mode, its markers, and the form of its index
_BLOCK_MARKERS = 1 << 16  # the index lists them in blocks
_FURTHER_ALLELES = 8  # the bit of a record's type which says that it has calls of a second ALT


def read(path: Path, hard_calls: bool) -> Panel:
    families, samples = read_samples(path.with_suffix(".psam"))
    pvars = [each for each in map(path.with_suffix, (".pvar", ".pvar.zst")) if each.is_file()]
    if not pvars:
        raise bad_file(path.with_suffix(".pvar"), "no such file")
    variants = pgenlib.PvarReader(bytes(pvars[0]))
    _check_positions(pvars[0])
    if pvars[1:] and _markers(variants) != _markers(pgenlib.PvarReader(bytes(pvars[1]))):
        raise bad_file(
            pvars[0], f"has other markers than {pvars[1].name}; remove the one that is out of date"
        )
    with path.open("rb") as file:
        is_bed = file.read(len(bed.MAGIC)) == bed.MAGIC
    if is_bed:  # which does not record its number of samples, and pgenlib would take any that fits
        markers = _markers(variants)
        if several := [marker for marker in markers if "," in marker.counted]:
            raise bad_file(path, f"is a .bed file, which cannot hold the alleles of {several[0]}")
        return bed.labelled(path, samples, families, markers)
    reader = pgenlib.PgenReader(bytes(path), raw_sample_ct=len(samples), pvar=variants)
    for number in _with_further_alleles(path):
        if variants.get_allele_ct(number) <= 2:  # pgenlib would count every ALT as the first
            raise bad_file(
                pvars[0],
                f"lists one ALT for {_marker(variants, number)}, but {path.name} has calls of more; it is "
                "cut short, edited or of another cohort, so copy it again",
            )
    return Panel(samples, families, _slabs(reader, variants, len(samples), hard_calls))


def _check_positions(path: Path) -> None:
    """pgenlib, like plink2, stops at the first character that is no digit, and so reads R's 1e+05 as 1."""
    column = 0
    for number, line in enumerate(_lines(path), start=1):
        if (line := line.strip()).startswith(b"#"):
            column = fields.index(b"POS") if (fields := line.split())[0] == b"#CHROM" else column
        elif line:
            column = column or (2 if len(line.split()) == 5 else 3)  # without a heading, as in a .bim
            if not _POSITION.fullmatch(position := line.split(None, column + 1)[column]):
                raise bad_file(
                    path,
                    f"line {number:,} has the position {position[:40].decode(errors='replace')!r}, which is "
                    "not a count of bases; write all its digits (in R, after `options(scipen = 99)`)",
                )


def _lines(path: Path) -> Iterator[bytes]:
    """pgenlib tells a compressed file by its first bytes, and not by its name."""
    with path.open("rb") as file:
        if _ZSTANDARD.match(file.peek(4)):
            stream = zstandard.ZstdDecompressor().stream_reader(file, read_across_frames=True)
            yield from io.BufferedReader(stream)
        else:
            yield from gzip.GzipFile(fileobj=file) if file.peek(2).startswith(_GZIP) else file


def _with_further_alleles(path: Path) -> Iterator[int]:
    """The markers that have calls of a second ALT. pgenlib does not show the types of records."""
    with path.open("rb") as file:
        mode, markers, form = _HEADER.unpack(file.read(_HEADER.size))
        if mode != 0x10 or form & 8:  # not the usual index, with the types
            return
        file.seek(8 * -(-markers // _BLOCK_MARKERS), io.SEEK_CUR)
        for start in range(0, markers, _BLOCK_MARKERS):
            count = min(_BLOCK_MARKERS, markers - start)
            types = np.frombuffer(file.read(count if form & 4 else -(-count // 2)), np.uint8)
            if not form & 4:  # two in each byte
                types = np.column_stack([types, types >> 4]).ravel()[:count]
            yield from (start + np.flatnonzero(types & _FURTHER_ALLELES)).tolist()
            lengths, allele_counts = count * (1 + (form & 3)), count * (form >> 4 & 3)
            provisional_flags = -(-count // 8) if form >> 6 == 3 else 0
            file.seek(lengths + allele_counts + provisional_flags, io.SEEK_CUR)


def _slabs(
    reader: pgenlib.PgenReader, variants: pgenlib.PvarReader, samples: int, hard_calls: bool
) -> Generator[Slab, None, None]:
    count, step = variants.get_variant_ct(), max(1, _STEP_CALLS // samples)
    for start in range(0, count, step):
        numbers = range(start, min(start + step, count))
        # Hard calls are dosages that plink2 has rounded, so only the dosages show the fractions.
        dosages = np.zeros((len(numbers), samples), np.float32)
        calls = np.empty(samples, np.int8)
        flaws: dict[int, Flaw] = {}
        for row, number in enumerate(numbers):
            if variants.get_variant_pos(number) < 0:
                flaws[row] = "negative_position"
            elif variants.get_allele_ct(number) > 2:
                flaws[row] = "multi_allelic"
            elif hard_calls:
                reader.read(number, calls)
                dosages[row] = calls
            else:
                reader.read_dosages(number, dosages[row])
        dosages[dosages == -9] = np.nan
        codes, fractional = from_dosages(dosages)
        flaws |= dict.fromkeys(np.flatnonzero(fractional).tolist(), "fractional")
        yield Slab([_marker(variants, number) for number in numbers], pack(codes), flaws)


def _markers(variants: pgenlib.PvarReader) -> list[Marker]:
    return [_marker(variants, number) for number in range(variants.get_variant_ct())]


def _marker(variants: pgenlib.PvarReader, number: int) -> Marker:
    alleles = [variants.get_allele_code(number, n).decode() for n in range(variants.get_allele_ct(number))]
    name, chromosome = variants.get_variant_id(number).decode(), variants.get_variant_chrom(number).decode()
    return Marker(name, chromosome, variants.get_variant_pos(number), ",".join(alleles[1:]), alleles[0])
