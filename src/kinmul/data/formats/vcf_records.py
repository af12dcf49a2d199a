"""The records of VCF and of BCF as bytes: where they begin and end, and which of them are plain.

A plain record has only GT, with two alleles for every sample. Its calls then have a fixed width, and numpy
decodes them many times as fast as htslib and cyvcf2 do. All else in it is still left to htslib, which
gets the record cut down to its first sample, under a header that is cut down likewise.
"""

import struct
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from kinmul.data.formats.parts import READ_BYTES, Irregular
from kinmul.data.formats.vcf import FIXED_COLUMNS, is_damaged, lacks_position

Alleles = NDArray[np.uint8]  # (records, 2 · samples): 0, 1, ABSENT, or a further allele's number
ABSENT = 254  # the character "." less the character "0", as a byte

_BCF_START = struct.Struct("<II")  # the bytes of the shared part, and of the samples' part
_BCF_SAMPLES = slice(28, 31)  # where a record states how many samples it has. Its number of fields follows
_BCF_KEY_AND_TYPE = 3  # bytes before the calls: GT's number as a typed byte, and then `_BCF_TWO_BYTES`
_BCF_ONE_BYTE, _BCF_TWO_BYTES = 0x11, 0x21
_BCF_MAGIC_BYTES = 5


class Stream(Protocol):
    """A buffered file."""

    def read(self, size: int, /) -> bytes: ...
    def readline(self) -> bytes: ...
    def peek(self, size: int, /) -> bytes: ...


class Text:
    """VCF."""

    def __init__(self, stream: Stream, samples: int) -> None:
        """Reads the header."""
        self.calls_bytes, self._tabs = 4 * samples, FIXED_COLUMNS + samples - 1
        lines = [stream.readline()]
        while lines[-1].startswith(b"##"):
            lines.append(stream.readline())
        self.header = b"".join(lines)
        if not lines[-1].startswith(b"#CHROM") or b"\0" in self.header:
            raise Irregular
        self.check(lines[-1].removeprefix(b"#"))
        self.short_header = b"".join(lines[:-1]) + _first_sample_only(lines[-1])

    def skip_to_record(self, stream: Stream) -> int:
        """Goes on to the first record that begins after the stream's first byte, and says how far that is."""
        return len(stream.readline())

    def read(self, stream: Stream) -> bytes:
        return stream.readline()

    def check(self, record: bytes) -> None:
        """What htslib lets pass."""
        whole = record.endswith(b"\n") and record.count(b"\t") == self._tabs
        if not whole or record.startswith(b"#") or is_damaged(record):
            raise Irregular

    def shorten(self, record: bytes) -> bytes | None:
        """The record with its first sample alone, or None if it cannot be plain."""
        fixed = record[: -self.calls_bytes]
        if not (fixed.endswith(b"\tGT\t") and fixed.count(b"\t") == FIXED_COLUMNS and record.endswith(b"\n")):
            return None
        if fixed.startswith(b"#") or b"\0" in fixed or lacks_position(fixed):
            return None
        return record[: len(fixed) + 3] + b"\n"

    def alleles(self, calls: NDArray[np.uint8]) -> tuple[Alleles, NDArray[np.bool_]]:
        """Also says which rows are plain. A call is an allele, / or |, an allele, and a tab."""
        calls[:, -1] = ord("\t")
        pairs = calls.view("<u2")
        alleles = pairs.astype(np.uint8) - ord("0")
        signs = (pairs >> 8).astype(np.uint8).view("<u2")
        unphased, phased = (int.from_bytes(each, "little") for each in (b"/\t", b"|\t"))
        plain = ((signs == unphased) | (signs == phased)).all(axis=1)
        return alleles, plain & ((alleles < 10) | (alleles == ABSENT)).all(axis=1)


class Binary:
    """BCF. Its methods are those of `Text`."""

    def __init__(self, stream: Stream, samples: int) -> None:
        self.calls_bytes, self._samples = 2 * samples, samples.to_bytes(3, "little")
        magic, size = stream.read(_BCF_MAGIC_BYTES), stream.read(4)
        text = _exactly(stream, int.from_bytes(size, "little"))
        self.header = magic + size + text
        before, found, names = text.rstrip(b"\0").partition(b"\n#CHROM")
        if not found or names.count(b"\n") != 1 or b"\0" in before + names:
            raise Irregular
        short = before + _first_sample_only(found + names) + b"\0"
        self.short_header = magic + len(short).to_bytes(4, "little") + short

    def skip_to_record(self, stream: Stream) -> int:
        """Nothing marks a record's start, so this is a guess. The part before must turn out to end there."""
        skipped, overlap = len(stream.read(1)), _BCF_SAMPLES.stop
        while len(data := stream.peek(READ_BYTES)) > overlap:
            at = data.find(self._samples, _BCF_SAMPLES.start)
            while at >= 0 and not self._begins_record(data, at - _BCF_SAMPLES.start):
                at = data.find(self._samples, at + 1)
            if at >= 0:
                return skipped + len(stream.read(at - _BCF_SAMPLES.start))
            skipped += len(stream.read(len(data)))
        raise Irregular

    def read(self, stream: Stream) -> bytes:
        start = _exactly(stream, _BCF_START.size)
        return start + _exactly(stream, sum(_BCF_START.unpack(start)))

    def check(self, record: bytes) -> None:
        if record[_BCF_SAMPLES] != self._samples:
            raise Irregular

    def shorten(self, record: bytes) -> bytes | None:
        shared, own = _BCF_START.unpack_from(record)
        if own != _BCF_KEY_AND_TYPE + self.calls_bytes or shared < 24:
            return None
        at = _BCF_START.size + shared
        counts = record[_BCF_SAMPLES.start : _BCF_SAMPLES.stop + 1]
        if counts != self._samples + b"\1" or (record[at], record[at + 2]) != (_BCF_ONE_BYTE, _BCF_TWO_BYTES):
            return None
        before, after = record[_BCF_START.size : _BCF_SAMPLES.start], record[_BCF_SAMPLES.stop : at + 5]
        return _BCF_START.pack(shared, _BCF_KEY_AND_TYPE + 2) + before + b"\1\0\0" + after

    def alleles(self, calls: NDArray[np.uint8]) -> tuple[Alleles, NDArray[np.bool_]]:
        """A byte is twice the allele's number from 1, or 0 for none, plus the phase."""
        alleles = (calls >> 1) - 1
        alleles -= alleles == 255
        return alleles, calls.max(axis=1) < 128

    def _begins_record(self, data: bytes, at: int) -> bool:
        """Whether sizes and a position stand here that a record could have."""
        shared, own, contig, position = struct.unpack_from("<IIii", data, at)
        following = data[at + _BCF_START.size + shared + own :][: _BCF_SAMPLES.stop]
        if len(following) == _BCF_SAMPLES.stop and following[_BCF_SAMPLES] != self._samples:
            return False
        sizes_fit = 24 < shared < 1 << 20 and self.calls_bytes // 2 < own < 128 * self.calls_bytes + 1024
        return bool(sizes_fit and 0 <= contig < 1 << 16 and position >= -1)


def _first_sample_only(line: bytes) -> bytes:
    return b"\t".join(line.rstrip(b"\n").split(b"\t", FIXED_COLUMNS + 1)[: FIXED_COLUMNS + 1]) + b"\n"


def _exactly(stream: Stream, size: int) -> bytes:
    """A damaged size must not take gigabytes of memory."""
    if size > 1 << 30 or len(data := stream.read(size)) != size:
        raise Irregular
    return data
