"""Reads a VCF or BCF file on all cores.

Each thread decompresses a piece, looks for the first record that begins in it, and decodes the whole ones
from there on. No thread waits for another. The records that two pieces share are decoded when their results
are joined, which also proves that each thread began where a record does.
"""

import threading
from collections.abc import Generator, Iterator
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from kinmul.data.formats.vcf.binary import MAGIC, Binary
from kinmul.data.formats.vcf.pieces import Piece, pieces_of
from kinmul.data.formats.vcf.records import BadRecord, Rules
from kinmul.data.formats.vcf.text import Text
from kinmul.data.panel import Panel, Slab, bad_file
from kinmul.data.text import naming_damage, open_bytes
from kinmul.data.threads import in_order, threads_for

_STEP_BYTES = 6 << 20  # that a thread decodes at a time. With less, threads mostly wait for each other

Decoded = tuple[Slab, int]  # with the number of records, blank lines included


class _Part(NamedTuple):
    piece: Piece
    head: bytes  # before the first record, or all of the piece if none was found
    body: list[Decoded] | None  # None if a record seems bad
    tail: bytes


def read(path: Path, hard_calls: bool, is_merged: bool = False) -> Panel:
    with open_bytes(path) as stream:
        kind = Binary if stream.read(len(MAGIC)) == MAGIC else Text
    with open_bytes(path) as stream:
        form = kind(path, stream, Rules(path, hard_calls, is_merged))
    return Panel(form.samples, None, _Reader(path, form).slabs())


class _Reader:
    def __init__(self, path: Path, form: Text | Binary) -> None:
        self._path, self._form = path, form
        self._own = threading.local()  # fresh memory for each step would take longer than decoding it

    def slabs(self) -> Generator[Slab, None, None]:
        done = 0
        try:
            with (
                naming_damage(self._path),
                closing(pieces_of(self._path, self._form.header_bytes)) as pieces,
                closing(in_order(self._decode, pieces, threads_for(_STEP_BYTES * 3 // 2))) as parts,
            ):
                for slab, records in self._joined(parts):
                    done += records
                    if slab.markers:
                        yield slab
        except BadRecord as error:
            raise bad_file(self._path, f"{self._form.name(done + error.number)} {error.why}") from None

    def _joined(self, parts: Iterator[_Part]) -> Iterator[Decoded]:
        form, rest = self._form, b""
        for piece, head, body, tail in parts:
            seam = bytearray(rest + head)
            if body is None or (
                len(head) < piece.size and form.end_of_records(seam, 0, len(seam)) < len(seam)
            ):
                with piece.open() as stream:  # again, from where its first record is now known to begin
                    seam, body, tail = bytearray(rest + stream.read(piece.size)), [], b""
            if end := form.end_of_records(seam, 0, len(seam)):
                yield form.decode(seam, 0, end)
            yield from body
            rest = bytes(seam[end:]) + tail
        if rest:
            yield form.decode_unfinished(rest)

    def _decode(self, piece: Piece) -> _Part:
        form, data = self._form, vars(self._own).setdefault("data", bytearray())
        head, body, held = None, [], 0  # the first `held` bytes of `data` are not decoded yet
        with piece.open() as stream:
            for left in range(piece.size, 0, -_STEP_BYTES):
                stop = held + min(left, _STEP_BYTES)
                if stop > len(data):
                    data = self._own.data = data[:held].ljust(stop + stop // 8)
                if stream.readinto(memoryview(data)[held:stop]) != stop - held:
                    raise bad_file(self._path, "is damaged, or was truncated while it was being read")
                start, held = form.first_record(data, stop) if head is None else 0, stop
                if start is None:
                    continue
                head = bytes(data[:start]) if head is None else head
                try:
                    body.append(form.decode(data, start, end := form.end_of_records(data, start, stop)))
                except BadRecord:
                    return _Part(piece, b"", None, b"")
                data[: stop - end], held = data[end:stop], stop - end
        rest = bytes(data[:held])
        return _Part(piece, rest, [], b"") if head is None else _Part(piece, head, body, rest)
