"""The records of a BCF file, as section 6 of the VCF specification lays them out."""

import io
import re
import struct
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinmul.data.calls import NO_COPY, UNUSUAL
from kinmul.data.chunks import row_bytes
from kinmul.data.formats.vcf import plain
from kinmul.data.formats.vcf.records import MOST_RECORD_BYTES, BadRecord, Rules, sample_names
from kinmul.data.labels import UNKNOWN_ALLELE, Marker
from kinmul.data.native import library
from kinmul.data.packing import pack
from kinmul.data.panel import Slab, bad_file, markers_from

MAGIC = b"BCF\x02"
_HEADER = struct.Struct("<4xBI")  # the minor version, and the bytes of its text
_SIZES = struct.Struct("<II")  # of the part that describes the marker, and of the samples' part
_FIXED = struct.Struct("<IIii10xHI")  # those, its contig, position and alleles, and its samples and fields
_SAMPLES_AT = _FIXED.size - 4
_MISFITS = (LookupError, ValueError, struct.error)
_DEFINITION = re.compile(rb"^##(contig|INFO|FILTER|FORMAT)=<(?:.*?,)??ID=([^,>\n]+)(.*)", re.MULTILINE)
_INDEX = re.compile(rb",IDX=(\d+)[,>][^\"]*$")
_TYPES: dict[int, np.dtype[Any]] = {
    1: np.dtype("i1"),
    2: np.dtype("<i2"),
    3: np.dtype("<i4"),
    5: np.dtype("<f4"),
}
_WIDTHS = {0: 0, 1: 1, 2: 2, 3: 4, 5: 4, 7: 1}  # 7 is text
_LONG = 15  # in place of a count, which then follows
_USUAL_KEYS, _IGNORED, _CALLS = 4096, 1, 2  # the roles of fields in vcf.c


class _Field(NamedTuple):
    type: int
    values: int  # for each sample
    start: int


class Binary:
    """Its methods are those of `Text`."""

    def __init__(self, path: Path, stream: io.BufferedIOBase, rules: Rules) -> None:
        self._version, size = _HEADER.unpack(stream.read(_HEADER.size).ljust(_HEADER.size, b"\xff"))
        if size > MOST_RECORD_BYTES or len(text := stream.read(size)) != size:
            raise bad_file(path, "is truncated or damaged within its header")
        self._rules, self.header_bytes = rules, _HEADER.size + size
        self.samples = sample_names(path, text.rstrip(b"\0\n").rpartition(b"\n")[2])
        contigs: dict[bytes, int] = {}
        keys = {b"PASS": 0}
        for kind, name, rest in _DEFINITION.findall(text):  # records refer to these by their numbers
            numbers, index = contigs if kind == b"contig" else keys, _INDEX.search(rest)
            numbers.setdefault(name, int(index[1]) if index else len(numbers))
        self._contigs = {number: name for name, number in contigs.items()}
        self._keys = {number: name for name, number in keys.items()}
        if len(self._contigs) + len(self._keys) < len(contigs) + len(keys):
            raise bad_file(path, "is damaged: its header gives two names the same number")
        self._plain_contigs = {number: name.decode() for name, number in contigs.items() if name.isascii()}
        self._roles = np.zeros(_USUAL_KEYS, np.uint8)
        for name, number in keys.items():
            if number < _USUAL_KEYS and name not in self._rules.used([b"GT", name]):
                self._roles[number] = _IGNORED
        if keys.get(b"GT", _USUAL_KEYS) < _USUAL_KEYS:
            self._roles[keys[b"GT"]] = _CALLS

    def name(self, number: int) -> str:
        return f"record {number + 1:,}"

    def first_record(self, data: bytearray, stop: int) -> int | None:
        """Nothing marks a record's start, but each states the number of samples."""
        stated, at = len(self.samples).to_bytes(3, "little"), _SAMPLES_AT - 1
        while (at := data.find(stated, at + 1, stop - 1)) >= 0:
            with suppress(*_MISFITS):
                if _FIXED.unpack_from(data, at - _SAMPLES_AT)[2] in self._contigs:
                    self._outline(data, at - _SAMPLES_AT)
                    return at - _SAMPLES_AT
        return None

    def end_of_records(self, data: bytearray, start: int, stop: int) -> int:
        return _bounds(data, start, stop)[-1]

    def decode(self, data: bytearray, start: int, end: int) -> tuple[Slab, int]:
        bounds, samples = _bounds(data, start, end), len(self.samples)
        markers, calls_at = self._usual_outlines(data, bounds)
        slab = Slab(markers, np.empty((len(markers), row_bytes(samples)), np.uint8))

        @cache
        def fields_of(row: int) -> dict[bytes, _Field]:
            try:
                markers[row], fields = self._outline(data, bounds[row])
            except _MISFITS:
                raise BadRecord(row, "is damaged: it does not fit the header, or its own size") from None
            return fields

        for row in np.flatnonzero(calls_at == 0).tolist():
            if len(own := fields_of(row)) == 1 and (calls := own.get(b"GT")) and calls[:2] == (1, 2):
                calls_at[row] = calls.start
        kinds, paired = np.full(len(markers), UNUSUAL, np.uint8), np.flatnonzero(calls_at)
        slab.calls[paired], kinds[paired] = plain.decode_bcf(data, calls_at[paired].tolist(), samples)
        for row in paired.tolist() if self._rules.is_merged else ():
            alleles = np.frombuffer(data, np.uint8, 2 * samples, int(calls_at[row])) >> 1  # 0 is a dot
            if ((alleles[::2] == 0) != (alleles[1::2] == 0)).any():
                kinds[row] = UNUSUAL
        for row in plain.doubtful(markers, kinds):
            own = fields_of(row)
            try:
                self._decode_record(data, own, slab, row)
            except ValueError as error:
                raise BadRecord(row, f"({markers[row]}) {error}") from None
        return slab, len(markers)

    def _usual_outlines(self, data: bytearray, bounds: list[int]) -> tuple[list[Marker], NDArray[np.int64]]:
        """Each record's marker, and where its GT begins. That is 0 for a record that needs `_outline`."""
        rows = len(bounds) - 1
        if not library.usable():
            return [Marker("", "", 0, "", "")] * rows, np.zeros(rows, np.int64)
        facts, labels = np.empty((rows, 3), np.int64), np.empty(bounds[-1] - bounds[0], np.uint8)
        records = np.frombuffer(data, np.uint8), np.array(bounds, np.int64), rows, len(self.samples)
        size = library.call("outline_records", *records, self._roles, len(self._roles), facts.ravel(), labels)
        texts = labels[:size].tobytes().decode().split("\t")[:-1]
        contigs = list(map(self._plain_contigs.get, facts[:, 0].tolist()))
        if None in contigs:
            facts[[each is None for each in contigs], 2] = 0
        markers = markers_from(texts[::3], contigs, (facts[:, 1] + 1).tolist(), texts[2::3], texts[1::3])
        return markers, facts[:, 2]

    def decode_unfinished(self, record: bytes) -> tuple[Slab, int]:
        raise BadRecord(0, "has no end, so the file is truncated or damaged")

    def _outline(self, data: bytearray, at: int) -> tuple[Marker, dict[bytes, _Field]]:
        """Returns a record's marker, and where those of its fields lie that matter."""
        shared, own, contig, position, alleles, counts = _FIXED.unpack_from(data, at)
        middle, samples = at + _SIZES.size + shared, counts & 0xFFFFFF
        texts, at = [], at + _FIXED.size
        for _ in range(1 + alleles):
            _, size, at = _typed(data, at)
            texts.append(data[at : (at := at + size)].decode().rstrip("\0") or UNKNOWN_ALLELE)
            if at > middle:
                raise ValueError
        fields, at = {}, middle
        for _ in range(counts >> 24):
            key, at = _integer(data, at)
            field = fields[self._keys[key]] = _Field(*_typed(data, at))
            at = field.start + samples * field.values * _WIDTHS[field.type]
        if at != middle + own or samples != len(self.samples) or position < -1:
            raise ValueError
        counted = ",".join(texts[2:]) or UNKNOWN_ALLELE
        marker = Marker(texts[0], self._contigs[contig].decode(), position + 1, counted, texts[1])
        return marker, {key: fields[key] for key in self._rules.used(fields)}

    def _decode_record(self, data: bytearray, fields: dict[bytes, _Field], slab: Slab, row: int) -> None:
        if "," in slab.markers[row].counted:
            slab.flaws[row] = "multi_allelic"
            return
        values = {key: self._values(data, key, field) for key, field in fields.items()}
        if isinstance(calls := self._rules.calls(slab.markers[row], values), str):
            slab.flaws[row] = calls
        else:
            slab.calls[row] = pack(calls[None])[0]

    def _values(self, data: bytearray, key: bytes, field: _Field) -> NDArray[Any]:
        """An integer type's least number is a missing value, and the next one pads a list."""
        kind = _TYPES.get(field.type)
        if kind is None or not field.values or (key == b"GT" and kind.kind == "f"):
            raise ValueError(f"has a {key.decode()} that is not of the type that VCF specifies")
        values = np.frombuffer(data, kind, len(self.samples) * field.values, field.start)
        values = values.reshape(-1, field.values)
        if kind.kind == "f":
            return values
        padding = np.iinfo(kind).min + 1
        if key != b"GT":
            return np.where(values <= padding, np.nan, values)
        if self._version < 2:  # as Picard and GATK write it, a missing value pads a list
            values = np.where((values < padding) & (np.arange(field.values) > 0), padding, values)
        return np.select([values == padding, values < padding], [NO_COPY, -1], (values >> 1) - 1)


def _bounds(data: bytearray, at: int, stop: int) -> list[int]:
    """Where each whole record begins, and where the last ends."""
    bounds = [at]
    while at + _SIZES.size <= stop:
        shared, own = _SIZES.unpack_from(data, at)
        if shared + own > MOST_RECORD_BYTES:
            raise BadRecord(len(bounds) - 1, f"is damaged: it states a size of {shared + own:,} bytes")
        if (at := at + _SIZES.size + shared + own) <= stop:
            bounds.append(at)
    return bounds


def _typed(data: bytearray, at: int) -> tuple[int, int, int]:
    """The type and the length of the list that is announced here, and where it begins."""
    count, kind = divmod(data[at], 16)
    return (kind, *_integer(data, at + 1)) if count == _LONG else (kind, count, at + 1)


def _integer(data: bytearray, at: int) -> tuple[int, int]:
    """The number that stands here after its type, and where it ends."""
    end = at + 1 + _WIDTHS[data[at] - 16]
    return int.from_bytes(data[at + 1 : end], "little"), end
