"""Runs readers in processes of their own, since native parsers can crash or hang on a damaged file.

A child writes messages to its standard output, each after its length: the samples, the slabs, and the end.
"""

import gc
import json
import os
import queue
import subprocess
import sys
import threading
from collections.abc import Generator, Iterator
from contextlib import closing, suppress
from importlib import import_module
from pathlib import Path
from typing import IO, cast

import msgspec
import numpy as np

from kinmul.data.chunks import row_bytes
from kinmul.data.labels import Marker
from kinmul.data.panel import Flaw, Panel, Slab, bad_file
from kinmul.errors import Refused

SILENCE_S = 300.0
_SETTINGS = {
    "OPENBLAS_NUM_THREADS": "1",  # or numpy starts a spinning thread for each core
    # Fresh memory takes longer than decoding into it, so freed memory is kept for the next slab.
    "NUMPY_MADVISE_HUGEPAGE": "0",
    "MALLOC_ARENA_MAX": "1",
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
}
_PIPE_BYTES = 1 << 19  # with the usual 64 KiB, the two processes mostly wake each other
AHEAD = 2  # slabs that are taken from a reader before they are wanted


class _Samples(msgspec.Struct, tag=True):
    samples: list[str]
    families: list[str] | None
    pedigree: str | None = None
    sids: list[str] | None = None


class _Slab(msgspec.Struct, tag=True):
    markers: list[Marker]
    calls: memoryview
    flaws: dict[int, Flaw]


class _End(msgspec.Struct, tag=True):
    refusal: str | None = None


_Message = _Samples | _Slab | _End
_Messages = Generator[_Samples | _Slab, None, None]
_DECODER: msgspec.msgpack.Decoder[_Message] = msgspec.msgpack.Decoder(_Message)


def read(reader: str, path: Path, **options: bool) -> Panel:
    """`reader` names a module in this folder, whose `read` takes the options."""
    messages = _messages(reader, path, options)
    head = cast(_Samples, next(messages))
    return Panel(head.samples, head.families, _slabs(messages, len(head.samples)), head.pedigree, head.sids)


def _slabs(messages: _Messages, samples: int) -> Generator[Slab, None, None]:
    with closing(messages):
        for slab in cast(Iterator[_Slab], messages):
            calls = np.frombuffer(slab.calls, np.uint8).reshape(len(slab.markers), row_bytes(samples))
            yield Slab(slab.markers, calls, slab.flaws)


def _messages(reader: str, path: Path, options: dict[str, bool]) -> _Messages:
    with closing(_Child(reader, path, options)) as child:
        while isinstance(message := child.receive(), _Samples | _Slab):
            yield message


class _Child:
    """A reader's process, and threads that take its messages and its log, so that it need not wait."""

    def __init__(self, reader: str, path: Path, options: dict[str, bool]) -> None:
        self._path = path
        self._last_line = ""
        self._messages: queue.Queue[_Message | None] = queue.Queue(AHEAD)
        arguments = [reader, str(path), json.dumps(options)]
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, *arguments],
            env=os.environ | _SETTINGS,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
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
            _judge(self._path, message, self._last_line)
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
                self._last_line = line.decode(errors="replace").strip()[:300] or self._last_line

    def _listen(self) -> None:
        """Ends with None, which means a crash unless an `_End` came before it."""
        with (
            cast(IO[bytes], self._process.stdout) as pipe,
            suppress(msgspec.DecodeError, MemoryError, OverflowError),
        ):
            while size := int.from_bytes(pipe.read(8)):
                self._messages.put(_DECODER.decode(pipe.read(size)))
        self._messages.put(None)


def _judge(path: Path, end: _End | None, last: str) -> None:
    if end is None:
        raise bad_file(path, f"its reader crashed, so it is probably damaged ({last or 'no message'})")
    if end.refusal:
        raise Refused("bad-input", end.refusal)


def _read_here(reader: str, path: Path, options: dict[str, bool]) -> Iterator[_Message]:
    panel = import_module(f"kinmul.data.formats.{reader}").read(path, **options)
    yield _Samples(panel.samples, panel.families, panel.pedigree, panel.sids)
    for slab in panel.slabs:
        yield _Slab(slab.markers, slab.calls.reshape(-1).data, slab.flaws)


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


def _serve(reader: str, name: str, options: str) -> None:
    path = Path(name)
    gc.set_threshold(200_000)  # or it would go through all the labels again and again
    if sys.platform == "linux":
        with suppress(ImportError, OSError):
            import fcntl

            fcntl.fcntl(1, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
    with os.fdopen(os.dup(1), "wb") as pipe:
        os.dup2(2, 1)  # whatever a library prints must not mix with the messages
        for message in _judged(_read_here(reader, path, json.loads(options)), path):
            data = msgspec.msgpack.encode(message)
            pipe.writelines([len(data).to_bytes(8), data])
            pipe.flush()


if __name__ == "__main__":
    _serve(*sys.argv[1:])
