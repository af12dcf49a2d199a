"""PLINK 2: .pgen, .pvar (or .pvar.zst) and .psam, through pgenlib."""

import io
import struct
from collections.abc import Generator, Iterator
from pathlib import Path

import numpy as np
import pgenlib

from kinmul.data.calls import from_dosages
from kinmul.data.formats import bed
from kinmul.data.formats.marker_lists import read_markers
from kinmul.data.formats.sample_lists import read_samples
from kinmul.data.labels import Marker
from kinmul.data.packing import pack
from kinmul.data.panel import Flaw, Panel, Slab, bad_file

_STEP_CALLS = 1 << 18  # few enough to stay in the cache
_HEADER = struct.Struct("<2xBIIB")  # its storage mode, its markers and samples, and the form of its index
_BLOCK_MARKERS = 1 << 16  # the index lists them in blocks
_FURTHER_ALLELES = 8  # the bit of a record's type which says that it has calls of a second ALT


def read(path: Path, hard_calls: bool) -> Panel:
    # `plink2 --make-bpgen` writes a .bim and a .fam. Beside a .bed, they are that file's.
    hybrid = not any(path.with_suffix(each).exists() for each in (".psam", ".pvar", ".pvar.zst", ".bed"))
    lists = (".fam", ".bim") if hybrid and path.with_suffix(".fam").exists() else (".psam", ".pvar")
    families, samples = read_samples(path.with_suffix(lists[0]))
    listed, markers = read_markers(path.with_suffix(lists[1]))
    with path.open("rb") as file:
        is_bed = file.read(len(bed.MAGIC)) == bed.MAGIC
    alleles = np.array([2 + marker.counted.count(",") for marker in markers], np.uintp)
    if is_bed:  # which does not record its number of samples, and pgenlib would take any that fits
        if alleles.max() > 2:
            raise bad_file(
                path, f"is a .bed file, which cannot hold the alleles of {markers[alleles.argmax()]}"
            )
        return bed.labelled(path, samples, families, markers)
    _refuse_other_counts(path, listed, len(markers), path.with_suffix(lists[0]), len(samples))
    offsets = np.insert(alleles.cumsum(), 0, 0) if alleles.max() > 2 else None
    reader = pgenlib.PgenReader(bytes(path), len(samples), len(markers), allele_idx_offsets=offsets)
    for number in _with_further_alleles(path):
        if alleles[number] == 2:  # pgenlib would count every ALT as the first
            raise bad_file(
                listed,
                f"lists one ALT for {markers[number]}, but {path.name} has calls of more; it is "
                "cut short, edited or of another cohort, so copy it again",
            )
    return Panel(samples, families, _slabs(reader, markers, len(samples), hard_calls))


def _refuse_other_counts(path: Path, pvar: Path, markers: int, psam: Path, samples: int) -> None:
    with path.open("rb") as file:
        start = file.read(_HEADER.size)
    if len(start) < _HEADER.size or not start.startswith(bed.MAGIC[:2]):
        raise bad_file(path, "is truncated, or is not a .pgen file")
    _, its_markers, its_samples, _ = _HEADER.unpack(start)
    for listed, what, count, its in (
        (pvar, "markers", markers, its_markers),
        (psam, "samples", samples, its_samples),
    ):
        if count != its:
            why = "one of them is truncated or belongs to another cohort"
            raise bad_file(listed, f"lists {count:,} {what}, but {path.name} has {its:,}; {why}")


def _with_further_alleles(path: Path) -> Iterator[int]:
    """The markers that have calls of a second ALT. pgenlib does not show the types of records."""
    with path.open("rb") as file:
        mode, markers, _, form = _HEADER.unpack(file.read(_HEADER.size))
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
    reader: pgenlib.PgenReader, markers: list[Marker], samples: int, hard_calls: bool
) -> Generator[Slab, None, None]:
    count, step = len(markers), max(1, _STEP_CALLS // samples)
    for start in range(0, count, step):
        numbers = range(start, min(start + step, count))
        # Hard calls are dosages that plink2 has rounded, so only the dosages show the fractions.
        dosages = np.zeros((len(numbers), samples), np.float32)
        calls = np.empty(samples, np.int8)
        flaws: dict[int, Flaw] = {}
        for row, number in enumerate(numbers):
            if markers[number].position < 0:
                flaws[row] = "negative_position"
            elif "," in markers[number].counted:
                flaws[row] = "multi_allelic"
            elif hard_calls:
                reader.read(number, calls)
                dosages[row] = calls
            else:
                reader.read_dosages(number, dosages[row])
        dosages[dosages == -9] = np.nan
        codes, fractional = from_dosages(dosages)
        flaws |= dict.fromkeys(np.flatnonzero(fractional).tolist(), "fractional")
        yield Slab(markers[start : start + step], pack(codes), flaws)
