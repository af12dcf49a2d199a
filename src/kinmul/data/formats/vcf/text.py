"""The lines of a VCF file. `plain` decodes the usual ones in bulk, and this file the rest, one by one."""

import codecs
import io
import re
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinmul.data.calls import NO_COPY, UNUSUAL
from kinmul.data.formats.vcf import plain
from kinmul.data.formats.vcf.records import COLUMNS, MOST_RECORD_BYTES, BadRecord, Rules, sample_names
from kinmul.data.labels import UNKNOWN_ALLELE, UNNAMED, Marker, is_utf8
from kinmul.data.packing import pack
from kinmul.data.panel import Flaw, Slab, bad_file, markers_from
from kinmul.data.text import are_counts, position_of

_CALL = re.compile(rb"(\d{1,9}|\.)([/|](\d{1,9}|\.))*")
# Since VCF 4.4 a phase may come first. In an earlier file, /1 is a call that has lost an allele.
_PHASE_FIRST = re.compile(rb"##fileformat=VCFv(4\.([4-9]|\d\d)|[5-9])")
_ALLELE = re.compile(rb"\d+|\.")
_NUMBER = re.compile(rb"[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?")
_NO_NUMBER = (b".", b"na", b"nan")  # as VCF, R and numpy write it
_MOST_VALUES = 64  # in one sample's field


class Text:
    def __init__(self, path: Path, stream: io.BufferedIOBase, rules: Rules) -> None:
        """Reads the header, of which only the last line matters here."""
        self._rules, self._header_lines, self.header_bytes = rules, 0, 0
        line, self._phase_first = b"#", False
        while (line.startswith(b"#") and not line.startswith(b"#CHROM")) or line.isspace():
            line = stream.readline(MOST_RECORD_BYTES)
            self._header_lines += 1
            self.header_bytes += len(line)
            line = line.removeprefix(codecs.BOM_UTF8)
            self._phase_first |= bool(_PHASE_FIRST.match(line))
        if line.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            raise bad_file(path, "is UTF-16 text; save it as UTF-8")
        if not line.startswith(b"#CHROM"):
            raise bad_file(path, "has no line that begins with #CHROM before its markers, as a VCF must")
        if not line.endswith(b"\n"):
            raise bad_file(path, f"is truncated: line {self._header_lines:,} has no end")
        self.samples = sample_names(path, line)

    def name(self, number: int) -> str:
        """What messages call a record."""
        return f"line {self._header_lines + number + 1:,}"

    def first_record(self, data: bytearray, stop: int) -> int | None:
        """Where a record seems to begin, in bytes that may start in the middle of one."""
        return data.find(b"\n", 0, stop) + 1 or None

    def end_of_records(self, data: bytearray, start: int, stop: int) -> int:
        """Where the last whole record ends."""
        end = max(start, data.rfind(b"\n", start, stop) + 1)
        if stop - end > MOST_RECORD_BYTES:
            raise BadRecord(0, f"has no end within {MOST_RECORD_BYTES:,} bytes")
        return end

    def decode(self, data: bytearray, start: int, end: int) -> tuple[Slab, int]:
        """Returns the markers of these whole records, and the number of records."""
        text = memoryview(data)[start:end]
        if self._rules.is_merged:
            text = plain.with_whole_variants(text)
        lines = plain.decode_lines(text, len(self.samples), hard_calls=self._rules.hard_calls)
        markers = _usual_markers(lines.labels)
        doubtful = range(len(lines.kinds)) if markers is None else plain.doubtful(markers, lines.kinds)
        slab = Slab(markers or [Marker("", "", 0, "", "")] * len(lines.kinds), lines.calls)
        blank = set()
        for row in doubtful:
            line = text[lines.bounds[row] : lines.bounds[row + 1]]
            if lines.kinds[row] == UNUSUAL and bytes(line).isspace():
                blank.add(row)
                continue
            try:
                self._decode_line(bytes(line), int(lines.kinds[row]), slab, row)
            except ValueError as error:
                raise BadRecord(row, str(error)) from None
        return slab.take(
            [row for row in range(len(lines.kinds)) if row not in blank]
        ) if blank else slab, len(lines.kinds)

    def decode_unfinished(self, line: bytes) -> tuple[Slab, int]:
        """Decodes a last line that has no line break, if its last call shows that it is whole."""
        columns = line.split(b"\t")
        whole = len(columns) == len(COLUMNS) + len(self.samples) and (
            columns[-1].count(b":") == columns[len(COLUMNS) - 1].count(b":")
            and re.match(rb"[/|]?[\d.][/|][\d.]", columns[-1])
        )
        if not (whole or line.isspace()):
            raise BadRecord(0, "has no end, so the file seems truncated; if it is whole, add a line break")
        return self.decode(bytearray(line + b"\n"), 0, len(line) + 1)

    def _decode_line(self, line: bytes, kind: int, slab: Slab, row: int) -> None:
        if line.startswith(b"#"):
            raise ValueError("is a header line among the markers; join files with `bcftools concat`")
        if b"\0" in line:
            raise ValueError("is damaged: it has a NUL byte")
        line, expected = line.rstrip(b"\r\n "), len(COLUMNS) + len(self.samples)
        if kind == UNUSUAL and line.count(b"\t") + 1 != expected:
            line = line.rstrip()
            if (found := line.count(b"\t") + 1) != expected:
                raise ValueError(f"has {found:,} columns where {expected:,} belong")
        columns = line.split(b"\t", len(COLUMNS))
        marker = slab.markers[row] = _marker(*columns[:5])
        if "," in marker.counted:
            slab.flaws[row] = "multi_allelic"
        elif kind == plain.FRACTIONAL and b"0.5,0.5" not in line:  # which may be a call without a phase
            slab.flaws[row] = "fractional"
        elif not (kind == plain.DOSAGES and self._rules.is_diploid(marker.chromosome)) and kind > (
            marker.counted != UNKNOWN_ALLELE
        ):
            calls = self._calls(marker, *columns[-2:])
            if isinstance(calls, str):
                slab.flaws[row] = calls
            else:
                slab.calls[row] = pack(calls[None])[0]

    def _calls(self, marker: Marker, names: bytes, entries: bytes) -> NDArray[np.uint8] | Flaw:
        keys, split = names.split(b":"), [entry.split(b":") for entry in entries.split(b"\t")]
        if len(longest := max(split, key=len)) > len(keys):  # as if 0/1 had become 0:1
            raise ValueError(f"is damaged: {_shown(b':'.join(longest))} has more fields than its FORMAT")
        fields = {}
        for key in self._rules.used(keys):
            at = keys.index(key)  # a sample's last fields may be left out
            texts = [each[at] if at < len(each) else b"." for each in split]
            if key == b"GT" and self._phase_first:
                texts = [text[1:] if text.startswith((b"/", b"|")) else text for text in texts]
            fields[key] = _parse(key, texts)
        if not fields and any(b"/" in each[0] or b"|" in each[0] for each in split):
            raise ValueError("is damaged: it has calls, but its FORMAT has neither GT nor DS")
        return self._rules.calls(marker, fields)


def _usual_markers(labels: bytes) -> list[Marker] | None:
    """The markers of many lines at once, or None if any needs a closer look."""
    fields = labels.decode(errors="surrogateescape").split("\t")[:-1]
    chromosomes, positions, names, others, counted = (fields[column::5] for column in range(5))
    if not (labels.isascii() and all(fields) and are_counts(positions)) or " " in "".join(chromosomes):
        return None
    return markers_from(names, chromosomes, map(int, positions), counted, others)


def _marker(*columns: bytes) -> Marker:
    chromosome, position, name, other, counted = (each.decode(errors="surrogateescape") for each in columns)
    if not (chromosome and position) or position.startswith("-"):
        raise ValueError("is damaged: it has no chromosome or no position")
    if " " in chromosome:
        raise ValueError(f"has a space in its chromosome {chromosome[:40]!r}; remove it")
    if not is_utf8(chromosome + name + other + counted):
        raise ValueError("is not UTF-8 text")
    alleles = counted or UNKNOWN_ALLELE, other or UNKNOWN_ALLELE
    return Marker(name or UNNAMED, chromosome, position_of(position), *alleles)


def _parse(key: bytes, texts: list[bytes]) -> NDArray[Any]:
    """One field of all samples, a row for each. Few of the texts differ."""
    rows = {text: row for row, text in enumerate(dict.fromkeys(texts))}
    parse, filler = (_alleles, NO_COPY) if key == b"GT" else (_numbers, np.nan)
    values = [parse(text)[:_MOST_VALUES] for text in rows]
    width = max(map(len, values))
    table = np.array([[*each, *[filler] * (width - len(each))] for each in values])
    return table[np.fromiter(map(rows.__getitem__, texts), np.intp, len(texts))]


def _alleles(text: bytes) -> list[float]:
    if not _CALL.fullmatch(text):
        raise ValueError(f"is damaged: {_shown(text)} is no call such as 0/1, or ./. for a missing one")
    return [-1 if each == b"." else int(each) for each in _ALLELE.findall(text)]


def _numbers(text: bytes) -> list[float]:
    parts = text.lower().split(b",")
    if not all(each in _NO_NUMBER or _NUMBER.fullmatch(each) for each in parts):
        raise ValueError(f"is damaged: {_shown(text)} is no dosage such as 1.0, or . for a missing one")
    return [np.nan if each in _NO_NUMBER else float(each) for each in parts]


def _shown(text: bytes) -> str:
    return repr(text[:40].decode(errors="replace"))
