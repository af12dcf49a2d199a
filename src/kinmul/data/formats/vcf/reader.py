"""Reads a VCF or BCF file on all cores.

A thread decompresses one piece, and takes from the thread before it the start of the record that they share.
It passes on its own unfinished last record at once, and only then decodes its whole ones.
"""

import threading
from collections.abc import Generator, Iterator
from concurrent.futures import Future
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from kinmul.data.formats.vcf import pieces
from kinmul.data.formats.vcf.binary import MAGIC, Binary
from kinmul.data.formats.vcf.records import BadRecord
from kinmul.data.formats.vcf.text import Text
from kinmul.data.panel import Panel, Slab, bad_file
from kinmul.data.text import naming_damage, open_bytes
from kinmul.data.threads import in_order, threads_for

_ROOM = 1 << 20  # before a piece, for the start of its first record


class _Turn(NamedTuple):
    piece: pieces.Piece
    header_bytes: int  # at the piece's start
    before: Future[bytes]  # the unfinished record of the piece before
    after: Future[bytes]


def read(path: Path, hard_calls: bool) -> Panel:
    with open_bytes(path) as stream:
        kind = Binary if stream.read(len(MAGIC)) == MAGIC else Text
    with open_bytes(path) as stream:
        form = kind(path, stream, hard_calls)
    return Panel(form.samples, None, _Reader(path, form).slabs())


class _Reader:
    def __init__(self, path: Path, form: Text | Binary) -> None:
        self._path, self._form = path, form
        self._own = threading.local()  # fresh memory for each piece would take longer than decoding it
        self._rest: Future[bytes] = Future()
        self._rest.set_result(b"")

    def slabs(self) -> Generator[Slab, None, None]:
        done = 0
        try:
            with naming_damage(self._path), closing(self._decoded()) as decoded:
                for slab, records in decoded:
                    done += records
                    if slab.markers:
                        yield slab
        except BadRecord as error:
            raise bad_file(self._path, f"{self._form.name(done + error.number)} {error.why}") from None

    def _decoded(self) -> Generator[tuple[Slab, int], None, None]:
        with closing(pieces.pieces_of(self._path)) as each:
            yield from in_order(self._decode, self._turns(each), threads_for(pieces.PIECE_BYTES + _ROOM))
        if rest := self._rest.result():
            yield self._form.decode_unfinished(rest)

    def _turns(self, each: Iterator[pieces.Piece]) -> Iterator[_Turn]:
        header = self._form.header_bytes
        for piece in each:
            before, self._rest = self._rest, Future()
            yield _Turn(piece, min(header, piece.size), before, self._rest)
            header -= min(header, piece.size)

    def _decode(self, turn: _Turn) -> tuple[Slab, int]:
        try:
            data, start, stop = self._joined(turn)
            end = self._form.end_of_records(data, start, stop)
            turn.after.set_result(bytes(memoryview(data)[end:stop]))
        except BaseException as error:
            turn.after.set_exception(error)
            raise
        return self._form.decode(data, start, end)

    def _joined(self, turn: _Turn) -> tuple[bytearray, int, int]:
        """Returns a buffer, and where in it the piece lies, with the start of its first record."""
        stop = _ROOM + turn.piece.size
        if len(data := getattr(self._own, "data", bytearray())) < stop:
            data = self._own.data = bytearray(stop + stop // 32)
        if turn.piece.fill(memoryview(data)[_ROOM:stop]) != turn.piece.size:
            raise bad_file(self._path, "is damaged, or was truncated while it was being read")
        before, start = turn.before.result(), _ROOM + turn.header_bytes
        if len(before) > start:
            data = bytearray().join([before, memoryview(data)[start:stop]])
            return data, 0, len(data)
        data[start - len(before) : start] = before
        return data, start - len(before), stop
