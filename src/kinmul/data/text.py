"""Reads the lines and fields of text files, compressed or not."""

import gzip
import io
import re
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import islice
from pathlib import Path
from typing import TextIO

import zstandard
from isal import isal_zlib
from typing_extensions import Buffer

from kinmul.data.panel import bad_file

_GZIP = b"\x1f\x8b"
_ZSTANDARD = re.compile(rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18")  # pzstd begins with a frame to skip
_POSITION = re.compile(r"([-+]?[0-9]{1,18})(\.0*)?")  # pandas writes 100.0
_BATCH_LETTERS = 1 << 16
NOT_UTF8 = "is not UTF-8 text; save it as UTF-8, unless it is damaged or of another format"


class Uneven(Exception):
    """Some line of a list needs a closer look."""


def is_compressed(start: bytes) -> bool:
    return start.startswith(_GZIP) or bool(_ZSTANDARD.match(start))


@contextmanager
def open_bytes(path: Path) -> Iterator[io.BufferedIOBase]:
    """Opens a file's decompressed bytes. As in plink2, its first bytes tell how, and not its name."""
    with naming_damage(path), path.open("rb") as file:
        if _ZSTANDARD.match(file.peek(4)):
            yield io.BufferedReader(_Frames(file))
        else:
            yield gunzipped(file) if file.peek(2).startswith(_GZIP) else file


def gunzipped(file: io.BufferedIOBase) -> io.BufferedIOBase:
    """What `igzip.open` wraps. The wrapper copies every byte while no other thread can run."""
    return io.BufferedReader(isal_zlib._GzipReader(file, 1 << 19))  # type: ignore[type-var, arg-type]


class _Frames(io.RawIOBase):
    """Decompresses zstd. The library's own stream ends without an error where a file was cut."""

    def __init__(self, file: io.BufferedIOBase) -> None:
        self._file, self._unread = file, io.BytesIO()
        self._frame = zstandard.ZstdDecompressor().decompressobj()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Buffer) -> int:
        while not (count := self._unread.readinto(buffer)):
            if not (data := self._frame.unused_data or self._file.read(io.DEFAULT_BUFFER_SIZE)):
                if self._frame.eof:
                    return 0
                raise EOFError
            if self._frame.eof:
                self._frame = zstandard.ZstdDecompressor().decompressobj()
            self._unread = io.BytesIO(self._frame.decompress(data))
        return count


@contextmanager
def naming_damage(path: Path) -> Iterator[None]:
    """Turns the errors of reading and decompressing a file into refusals."""
    try:
        yield
    except EOFError as error:
        raise bad_file(path, "is truncated: its compressed data has no end") from error
    except (gzip.BadGzipFile, isal_zlib.error, zstandard.ZstdError) as error:  # type: ignore[misc]
        raise bad_file(path, f"is damaged: it cannot be decompressed ({error})") from error
    except OSError as error:
        raise bad_file(path, f"cannot be read ({error.strerror})") from error
    except UnicodeDecodeError as error:
        raise bad_file(path, NOT_UTF8) from error


@contextmanager
def open_text(path: Path, errors: str) -> Iterator[TextIO]:
    with open_bytes(path) as stream, io.TextIOWrapper(stream, "utf-8-sig", errors) as file:  # type: ignore[type-var]
        yield file


def read_text(path: Path, errors: str = "strict") -> Iterator[tuple[int, str]]:
    """The number and the text of each line that is not blank."""
    with open_text(path, errors) as file:
        for number, line in enumerate(file, start=1):
            if not line.isspace():
                yield number, line.rstrip("\n")


def even_columns(path: Path, first_line: int, width: int, used: Sequence[int]) -> Iterator[list[list[str]]]:
    """Yields the `used` columns of many lines at once, at a third of the cost of splitting each line.

    It raises `Uneven` unless every line from `first_line` on is ASCII and has `width` fields.
    """
    step = width + 1
    with open_text(path, "surrogateescape") as file:
        deque(islice(file, first_line - 1), 0)
        while text := file.read(_BATCH_LETTERS) + file.readline():
            text = text.rstrip("\n") + "\n"  # the last line may have no break, or blank ones after it
            fields, count = text.replace("\n", " \0 ").split(), text.count("\n")
            ends = set(fields[width::step])
            if not text.isascii() or "\0" in text or len(fields) != count * step or ends != {"\0"}:
                raise Uneven
            yield [fields[column::step] for column in used]


def split(text: str, most: int = -1) -> list[str]:
    """As in PLINK, only ASCII white space divides fields. `str.split` also cuts at a no-break space."""
    if text.isascii():
        return text.split(None, most)
    fields = text.encode(errors="surrogateescape").split(None, most)
    return [field.decode(errors="surrogateescape") for field in fields]


def are_counts(texts: Sequence[str]) -> bool:
    """Whether these texts, of which none is empty, are all plain digits that fit 64 bits."""
    return (joined := "".join(texts)).isascii() and joined.isdigit() and max(map(len, texts)) < 19


def position_of(text: str) -> int:
    """plink2 reads R's 1e+05 as 1, and a spreadsheet's 1.23E+08 has lost digits, so both are errors."""
    if not (found := _POSITION.fullmatch(text)):
        raise ValueError(
            f"has the position {text[:40]!r}, which is not a count of bases; write all its digits (in R, "
            "after `options(scipen = 99)`)"
        )
    return int(found[1])
