"""VCF and BCF, plain or compressed, through cyvcf2, with checks for the damage that htslib lets pass.

This reader goes through a file from its start, and its verdict stands. `vcf_parts` is the quick one.
"""

import gzip
import re
from collections.abc import Callable, Generator, Iterator
from functools import cache
from itertools import islice
from pathlib import Path

import cyvcf2
import numpy as np
from numpy.typing import NDArray

from kinmul.data import species
from kinmul.data.calls import NO_COPY, from_alleles, from_dosages
from kinmul.data.labels import UNKNOWN_ALLELE, Marker, is_autosome, is_beyond
from kinmul.data.packing import pack
from kinmul.data.panel import Flaw, Panel, Slab, bad_file

_STEP_CALLS = 1 << 18
_GZIP = b"\x1f\x8b"
_BGZF_END = bytes.fromhex("1f8b08040000000000ff0600424302001b0003000000000000000000")
FIXED_COLUMNS = 9
_NO_INTEGER = 1 - 2**31  # htslib pads a list with it, and writes the one below for a missing value
_OUTLINE = bytes.maketrans(b"123456789/|", b"000000000\t\t")
_BORDERS = bytes.maketrans(b":,", b"\t\t")
_HUGE_ALLELE = re.compile(rb"\t[-+./|\d]*\d{10}")


def read(path: Path, hard_calls: bool) -> Panel:
    _check_end(path)
    reader = cyvcf2.VCF(str(path.absolute()))  # htslib would fetch a name that looks like a URL
    if not reader.samples:
        raise bad_file(path, "has no samples")
    return Panel(
        reader.samples, None, slabs_of(path, _records(path, reader), len(reader.samples), hard_calls)
    )


def _check_end(path: Path) -> None:
    """A BGZF file that was cut between two blocks is sound in all but its last block."""
    with path.open("rb") as file:
        start = file.read(14)
        file.seek(max(0, path.stat().st_size - len(_BGZF_END)))
        if start.startswith(_GZIP) and start.endswith(b"BC") and file.read() != _BGZF_END:
            raise bad_file(path, "is truncated: it lacks BGZF's closing block")


def _records(path: Path, reader: cyvcf2.VCF) -> Iterator[cyvcf2.Variant]:
    """Reads a text file's lines alongside: htslib ignores surplus columns, and a last line cut short."""
    with path.open("rb") as file:
        compressed = file.read(2) == _GZIP
    with gzip.open(path) if compressed else path.open("rb") as lines:
        if lines.read(3) == b"BCF":
            yield from reader
            return
        lines.seek(0)
        expected = FIXED_COLUMNS + len(reader.samples)
        for number, line in enumerate(lines, start=1):
            if line.startswith(b"##") or not line.rstrip(b"\r\n"):
                continue
            if not line.endswith(b"\n"):
                raise bad_file(path, f"is truncated: line {number:,} has no end")
            if (columns := line.count(b"\t") + 1) != expected:
                raise bad_file(path, f"line {number:,} has {columns:,} columns where {expected:,} belong")
            if line.startswith(b"#"):
                continue
            if is_damaged(line) or (record := next(reader, None)) is None:
                raise bad_file(path, f"line {number:,} is damaged")
            yield record
    if next(reader, None) is not None:
        raise bad_file(path, "has a header line among its markers")


def is_damaged(line: bytes) -> bool:
    """htslib stops at a NUL, takes an allele's number modulo 2³², and reads an empty dosage as 0."""
    if b"\0" in line or lacks_position(line):
        return True
    *_, keys, entries = line.rstrip(b"\r\n").split(b"\t", FIXED_COLUMNS)
    fields, entries = keys.split(b":"), b"\t" + entries
    if b"GT" in fields:  # the first test is many times as fast as the second
        return b"\t0000000000" in entries.translate(_OUTLINE) and bool(_HUGE_ALLELE.search(entries))
    if b"DS" in fields and b"\t\t" in entries.translate(_BORDERS, b"+-") + b"\t":
        at = fields.index(b"DS")
        dosages = (each for entry in entries[1:].split(b"\t") for each in entry.split(b":")[at : at + 1])
        return any(not each.partition(b",")[0].strip(b"+-") for each in dosages)
    return False


def lacks_position(line: bytes) -> bool:
    """htslib reads that as 0."""
    return line.startswith(b"\t\t", line.find(b"\t"))


def slabs_of(
    path: Path, records: Iterator[cyvcf2.Variant], samples: int, hard_calls: bool
) -> Generator[Slab, None, None]:
    last_autosome = cache(lambda: species.last_autosome(path))
    declared = cache(lambda: species.declared_autosomes(path))

    def is_diploid(chromosome: str) -> bool:
        if is_beyond(chromosome, declared()):  # PLINK numbers a species' X, Y and MT after its autosomes
            return False
        return is_autosome(chromosome) or (
            is_beyond(chromosome, 22) and not is_beyond(chromosome, last_autosome())
        )

    while some := list(islice(records, max(1, min(1024, _STEP_CALLS // samples)))):
        markers = [marker_of(record) for record in some]
        codes = np.zeros((len(some), samples), np.uint8)
        flaws: dict[int, Flaw] = {}
        for row, record in enumerate(some):
            try:
                calls = _calls(record, hard_calls, is_diploid)
            except ValueError as error:
                raise bad_file(path, f"{markers[row]} {error}") from error
            if isinstance(calls, str):
                flaws[row] = calls
            else:
                codes[row] = calls
        yield Slab(markers, pack(codes), flaws)


def marker_of(record: cyvcf2.Variant) -> Marker:
    position = record.start + 1  # cyvcf2's POS has only 32 bits, too few for some plants' chromosomes
    return Marker(
        record.ID or ".", record.CHROM, position, ",".join(record.ALT) or UNKNOWN_ALLELE, record.REF
    )


def _calls(
    record: cyvcf2.Variant, hard_calls: bool, is_diploid: Callable[[str], bool]
) -> NDArray[np.uint8] | Flaw:
    if len(record.ALT) > 1:
        return "multi_allelic"
    fields = record.FORMAT
    if "DS" in fields and not (hard_calls and "GT" in fields):  # where DS has fractions, GT is its rounding
        dosages = (stored := record.format("DS")).astype(np.float32)
        if stored.dtype.kind == "i":
            dosages[stored <= _NO_INTEGER] = np.nan
        if not np.isnan(dosages[:, 1:]).all():
            raise ValueError("has more than one DS for a sample; if that is a decimal comma, write a point")
        codes, fractional = from_dosages(dosages[None, :, 0])
        if fractional[0]:
            return "fractional"
        if "GT" not in fields:
            return np.asarray(codes[0]) if is_diploid(record.CHROM) else "unscaled"
    if "GT" not in fields:
        raise ValueError("has neither GT nor DS")
    if "HDS" in fields and not hard_calls and _has_fractions(record.format("HDS")):
        return "fractional"
    # The last column is the phase. Numpy is many times faster with each other column in one piece.
    alleles = np.asfortranarray(record.genotype.array()[:, :-1])[None]
    # That array has only 16 bits of an allele's number. htslib stores twice the number from 1, and the phase.
    largest = record.format("GT", "Integer").max() // 2 - 1
    if max(largest, alleles.max()) > len(record.ALT) or alleles.min() < NO_COPY:
        raise ValueError("has a call of an allele that it does not list")
    codes, polyploid = from_alleles(alleles)
    return "polyploid" if polyploid[0] else np.asarray(codes[0])


def _has_fractions(haploid_dosages: NDArray[np.generic]) -> bool:
    """They are text if the header does not declare them."""
    values = haploid_dosages.ravel()
    if values.dtype.kind == "U":
        values = np.array([each for each in ",".join(values.tolist()).split(",") if each.strip(".")], float)
    numbers = values.astype(float)
    return bool(((numbers > 0) & (numbers != 1)).any())
