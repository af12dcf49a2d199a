"""Runs readers in processes of their own, since native parsers can crash or hang on a damaged file.

A child writes messages to its standard output, each after its length: the samples, the slabs, and the end.
A VCF or BCF file is shared among several children, who take its parts in turn.
"""

import os
import queue
import subprocess
import sys
import threading
from collections.abc import Generator, Iterator
from contextlib import ExitStack, closing, suppress
from importlib import import_module
from itertools import cycle
from pathlib import Path
from typing import IO, cast

import msgspec
import numpy as np

from kinmul.data.chunks import row_bytes
from kinmul.data.labels import Marker
from kinmul.data.panel import Flaw, Panel, PartEdge, Slab, bad_file
from kinmul.errors import Refused

SILENCE_S = 300.0
BYTES_A_READER = 4 << 20  # of a compressed file, which take about as long to read as a reader takes to start
MOST_READERS = 32  # more would only wait for this process to take their slabs
AHEAD = 8  # slabs that are taken from a reader before they are wanted
# plink2 writes this line with keys that have no values. htslib skips it, and `species` reads it.
_SKIPPED_SPECIES = 'Could not parse the header line: "##chrSet=<'
_HTSLIB_ERROR = "[E::"  # not all of them reach cyvcf2: some look like the end of the file


class _Samples(msgspec.Struct, tag=True):
    samples: list[str]
    families: list[str] | None


class _Slab(msgspec.Struct, tag=True):
    markers: list[Marker]
    calls: bytes
    flaws: dict[int, Flaw]


class _End(msgspec.Struct, tag=True):
    refusal: str | None = None


_Message = _Samples | _Slab | PartEdge | _End
_Messages = Generator[_Samples | _Slab, None, None]
_DECODER: msgspec.msgpack.Decoder[_Message] = msgspec.msgpack.Decoder(_Message)


def read(reader: str, path: Path, *, hard_calls: bool, most_readers: int) -> Panel:
    """`reader` names a module in this folder."""
    messages = (
        _vcf_messages(path, hard_calls, min(most_readers, _readers_for(path)))
        if reader == "vcf"
        else _whole(reader, path, hard_calls)
    )
    head = cast(_Samples, next(messages))
    return Panel(head.samples, head.families, _slabs(messages, len(head.samples)))


def _slabs(messages: _Messages, samples: int) -> Generator[Slab, None, None]:
    with closing(messages):
        for slab in cast(Iterator[_Slab], messages):
            calls = np.frombuffer(slab.calls, np.uint8).reshape(len(slab.markers), row_bytes(samples))
            yield Slab(slab.markers, calls, slab.flaws)


def _whole(reader: str, path: Path, hard_calls: bool) -> _Messages:
    with closing(_Child(reader, path, hard_calls)) as child:
        while isinstance(message := child.receive(), _Samples | _Slab):
            yield message


def _vcf_messages(path: Path, hard_calls: bool, readers: int) -> _Messages:
    """In parts for as long as all goes well. Only the reader of the whole file decides on a refusal.

    It also takes over if so many processes cannot be started.
    """
    has_samples, markers = False, 0
    with suppress(Refused, OSError), closing(_in_parts(path, hard_calls, readers)) as messages:
        for message in messages:
            has_samples = True
            markers += len(message.markers) if isinstance(message, _Slab) else 0
            yield message
        return
    with closing(_whole("vcf", path, hard_calls)) as messages:
        for message in messages:
            if isinstance(message, _Samples):
                yield from [] if has_samples else [message]
            elif markers >= len(message.markers):
                markers -= len(message.markers)
            else:
                yield _without_first(message, markers)
                markers = 0


def _without_first(slab: _Slab, count: int) -> _Slab:
    flaws = {row - count: flaw for row, flaw in slab.flaws.items() if row >= count}
    return _Slab(slab.markers[count:], slab.calls[count * (len(slab.calls) // len(slab.markers)) :], flaws)


def _in_parts(path: Path, hard_calls: bool, count: int) -> _Messages:
    """Each part must begin where the one before has ended, so that no record is lost or read twice."""
    with ExitStack() as stack:
        children = [
            stack.enter_context(closing(_Child("vcf_parts", path, hard_calls, number, count)))
            for number in range(count)
        ]
        heads = [child.receive() for child in children]
        yield cast(_Samples, heads[0])
        end = None
        for child in cycle(children):
            if not isinstance(start := child.receive(), PartEdge) or (end and start.offset != end.offset):
                raise bad_file(path, "has parts that do not join up")
            while isinstance(message := child.receive(), _Slab):
                yield message
            if (end := cast(PartEdge, message)).last:
                break
        for child in children:
            child.receive()  # its end, when what htslib has complained of comes to light


def _readers_for(path: Path) -> int:
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return max(1, min(cores, path.stat().st_size // BYTES_A_READER))


class _Child:
    """A reader's process, and threads that take its messages and its log, so that it need not wait."""

    def __init__(self, reader: str, path: Path, hard_calls: bool, number: int = 0, count: int = 1) -> None:
        self._path = path
        self._complaint = self._last_line = ""
        self._messages: queue.Queue[_Message | None] = queue.Queue(AHEAD)
        arguments = [reader, str(path), "hard-calls" if hard_calls else "dosages", str(number), str(count)]
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, *arguments],
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},  # or numpy starts a spinning thread for each core
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,  # a file on a full disk would lose htslib's complaints
        )
        self._listener = threading.Thread(target=self._listen, name="kinmul-reader", daemon=True)
        self._log_reader = threading.Thread(target=self._read_log, name="kinmul-reader-log", daemon=True)
        self._listener.start()
        self._log_reader.start()

    def receive(self) -> _Message:
        """Refuses the file if the reader has, or has crashed, or is stuck."""
        try:
            message = self._messages.get(timeout=SILENCE_S)
        except queue.Empty:
            why = f"its reader was stuck for {SILENCE_S:.0f} s; the file or its disk is damaged"
            raise bad_file(self._path, why) from None
        if isinstance(message, _End | None):
            self._process.kill()
            self._log_reader.join()
            _judge(self._path, message, self._complaint, self._last_line)
        return cast(_Message, message)

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        while self._listener.is_alive() and not sys.is_finalizing():  # it may wait for room in the queue
            with suppress(queue.Empty):
                self._messages.get_nowait()
            self._listener.join(0.001)

    def _read_log(self) -> None:
        with cast(IO[bytes], self._process.stderr) as log:
            for line in log:
                self._last_line = last = line.decode(errors="replace").strip()[:300] or self._last_line
                if last.startswith(_HTSLIB_ERROR) and _SKIPPED_SPECIES not in last:
                    self._complaint = self._complaint or last

    def _listen(self) -> None:
        """Ends with None, which means a crash unless an `_End` came before it."""
        with (
            cast(IO[bytes], self._process.stdout) as pipe,
            suppress(msgspec.DecodeError, MemoryError, OverflowError),
        ):
            while size := int.from_bytes(pipe.read(8)):
                self._messages.put(_DECODER.decode(pipe.read(size)))
        self._messages.put(None)


def _judge(path: Path, end: _End | None, complaint: str, last: str) -> None:
    if end is None:
        raise bad_file(
            path, f"its reader crashed, so it is probably damaged ({complaint or last or 'no message'})"
        )
    if complaint:
        raise bad_file(path, f"is damaged: {complaint}")
    if end.refusal:
        raise Refused("bad-input", end.refusal)


def _read_here(reader: str, path: Path, hard_calls: bool, number: int, count: int) -> Iterator[_Message]:
    module = import_module(f"kinmul.data.formats.{reader}")
    if reader == "vcf_parts":
        parts = module.PartReader(path, hard_calls)
        head, body = _Samples(parts.samples, None), parts.read(number, count)
    else:
        panel = module.read(path, hard_calls)
        head, body = _Samples(panel.samples, panel.families), panel.slabs
    yield head if number == 0 else _Samples([], None)
    for each in body:
        yield _Slab(each.markers, each.calls.tobytes(), each.flaws) if isinstance(each, Slab) else each


def _judged(messages: Iterator[_Message], path: Path) -> Iterator[_Message]:
    try:
        yield from messages
    except Refused as error:
        yield _End(error.message)
    except ModuleNotFoundError as error:
        yield _End(f"{path}: {error}; this format needs `pip install '.[formats]'` in a clone of kinmul")
    except Exception as error:  # the libraries raise anything, bare Exception included
        yield _End(f"{path}: is damaged or of another format ({type(error).__name__}: {str(error)[:300]})")
    else:
        yield _End()


def _serve(reader: str, name: str, calls: str, number: str, count: str) -> None:
    path = Path(name)
    with os.fdopen(os.dup(1), "wb") as pipe:
        os.dup2(2, 1)  # whatever a library prints must not mix with the messages
        for message in _judged(
            _read_here(reader, path, calls == "hard-calls", int(number), int(count)), path
        ):
            data = msgspec.msgpack.encode(message)
            pipe.writelines([len(data).to_bytes(8), data])
            pipe.flush()


if __name__ == "__main__":
    _serve(*sys.argv[1:])
