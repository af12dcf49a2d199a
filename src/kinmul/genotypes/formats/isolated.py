"""Runs a reader in a process of its own, since native parsers can crash or hang on a damaged file.

The child writes messages to its standard output, each after its length: the samples, the slabs, and the end.
"""

import os
import select
import subprocess
import sys
import tempfile
from collections.abc import Generator, Iterator
from contextlib import closing
from importlib import import_module
from pathlib import Path
from typing import IO

import msgspec
import numpy as np

from kinmul.errors import Refused
from kinmul.genotypes.chunks import row_bytes
from kinmul.genotypes.formats.panel import Flaw, Panel, Slab, bad_file
from kinmul.genotypes.labels import Marker

SILENCE_S = 300.0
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


_DECODER = msgspec.msgpack.Decoder(_Samples | _Slab | _End)


def read(reader: str, path: Path) -> Panel:
    """`reader` names a module in this folder."""
    messages = _messages(reader, path)
    head = next(messages)
    return Panel(head.samples, head.families, _slabs(messages, len(head.samples)))


def _slabs(messages: Generator, samples: int) -> Generator[Slab, None, None]:
    with closing(messages):
        for slab in messages:
            calls = np.frombuffer(slab.calls, np.uint8).reshape(len(slab.markers), row_bytes(samples))
            yield Slab(slab.markers, calls, slab.flaws)


def _messages(reader: str, path: Path) -> Generator:
    argv = [sys.executable, "-P", "-m", __name__, reader, str(path)]
    env = os.environ | {"OPENBLAS_NUM_THREADS": "1"}  # or numpy starts a spinning thread for each core
    with (
        tempfile.TemporaryFile() as log,
        subprocess.Popen(
            argv, env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log
        ) as child,
    ):
        try:
            while not isinstance(message := _receive(child, path), _End | None):
                yield message
        finally:
            child.kill()
        log.seek(0)
        _judge(path, message, log)


def _judge(path: Path, end: _End | None, log: IO[bytes]) -> None:
    last = complaint = ""
    for line in log:
        last = line.decode(errors="replace").strip()[:300] or last
        complaint = complaint or (last if last.startswith(_HTSLIB_ERROR) else "")
    if end is None:
        raise bad_file(
            path, f"its reader crashed, so it is probably damaged ({complaint or last or 'no message'})"
        )
    if complaint:
        raise bad_file(path, f"is damaged: {complaint}")
    if end.refusal:
        raise Refused("bad-input", end.refusal)


def _receive(child: subprocess.Popen, path: Path) -> _Samples | _Slab | _End | None:
    """None if the child died."""
    try:
        size = int.from_bytes(_read(child, 8, path))
        return _DECODER.decode(_read(child, size, path))
    except (EOFError, msgspec.DecodeError):
        return None


def _read(child: subprocess.Popen, size: int, path: Path) -> bytearray:
    pipe = child.stdout.fileno() if child.stdout else -1
    waiting = select.poll()
    waiting.register(pipe, select.POLLIN)
    data = bytearray()
    while len(data) < size:
        if not waiting.poll(1000 * SILENCE_S):
            raise bad_file(
                path, f"its reader was stuck for {SILENCE_S:.0f} s; the file or its disk is damaged"
            )
        if not (more := os.read(pipe, min(size - len(data), 1 << 16))):
            raise EOFError
        data += more
    return data


def _produce(reader: str, path: Path) -> Iterator[_Samples | _Slab | _End]:
    try:
        panel = import_module(f"kinmul.genotypes.formats.{reader}").read(path)
        yield _Samples(panel.samples, panel.families)
        for slab in panel.slabs:
            yield _Slab(slab.markers, slab.calls.tobytes(), slab.flaws)
    except Refused as error:
        yield _End(error.message)
    except ModuleNotFoundError as error:
        yield _End(f"{path}: {error}; this format needs `pip install '.[formats]'` in a clone of kinmul")
    except Exception as error:  # the libraries raise anything, bare Exception included
        yield _End(f"{path}: is damaged or of another format ({type(error).__name__}: {str(error)[:300]})")
    else:
        yield _End()


def _serve(reader: str, path: Path) -> None:
    with os.fdopen(os.dup(1), "wb") as pipe:
        os.dup2(2, 1)  # whatever a library prints must not mix with the messages
        for message in _produce(reader, path):
            data = msgspec.msgpack.encode(message)
            pipe.writelines([len(data).to_bytes(8), data])
            pipe.flush()


if __name__ == "__main__":
    _serve(sys.argv[1], Path(sys.argv[2]))
