"""The index of a .pgen file, and its hard calls, which stay two bits each as they are decoded.

pgenlib would widen them to a byte, in a process of its own. journal/small-commands.md has the race.
"""

import os
import struct
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.native import library
from kinmul.data.panel import bad_file

HEADER = struct.Struct("<2xBIIB")  # its storage mode, its markers and samples, and the form of its index
DOSAGES = 0x60  # the bits of a record's type which say that it has any
_INDEXED = 0x10  # the usual storage mode
_BLOCK_MARKERS = 1 << 16  # the index lists them in blocks
_RESERVED = 5  # a form of calls that the format does not define


@dataclass(frozen=True, eq=False)
class Records:
    """Where each marker's record lies, and what it holds."""

    path: Path
    samples: int
    types: NDArray[np.uint8]
    starts: NDArray[np.int64]
    lengths: NDArray[np.int64]
    bases: NDArray[np.int64]  # the marker from which a record lists its differences, or else its own
    fill_the_file: bool  # they follow the index and each other to its end, as the index says

    def read(self, markers: NDArray[np.int64], top: int, samples: int) -> Packed:
        """A `panel.RowReader`. It decodes whole rows, however few samples are wanted."""
        needed, places = np.unique(np.concatenate([markers, self.bases[markers]]), return_inverse=True)
        lengths = self.lengths[needed]
        stored = np.empty(lengths.sum(), np.uint8)
        with self.path.open("rb", buffering=0) as file:
            error = library.call(
                "read_pieces", file.fileno(), self.starts[needed], lengths, len(needed), stored
            )
        if error:
            why = (
                "was truncated while it was being read"
                if error < 0
                else f"cannot be read ({os.strerror(error)})"
            )
            raise bad_file(self.path, why)
        calls = np.empty((len(needed), row_bytes(self.samples)), np.uint8)
        sound = library.call(
            "decode_pgen", stored, lengths, self.types[needed], len(calls), self.samples, calls
        )
        if sound < len(calls):
            raise bad_file(self.path, f"is damaged at its marker {needed[sound] + 1:,}; copy it again")
        if not np.array_equal(needed, markers):
            calls = calls[places[: len(markers)]]
        return calls[:, top // 4 : row_bytes(top + samples)]


def decodable(path: Path, hard_calls: bool) -> Records | None:
    """None if the file is for pgenlib to read or to refuse: it has dosages, or anything unusual."""
    if not (library.usable() and (records := read_index(path)) and records.fill_the_file):
        return None
    unusual = (records.types & 7 == _RESERVED) | (records.types & DOSAGES * (not hard_calls) > 0)
    return None if unusual.any() else records


def read_index(path: Path) -> Records | None:
    """None unless the file has the usual kind of index, whole."""
    size = path.stat().st_size
    with path.open("rb") as file:
        mode, markers, samples, form = HEADER.unpack(file.read(HEADER.size).ljust(HEADER.size, b"\0"))
        if mode != _INDEXED or form & 8 or not 0 < markers < size:
            return None
        stated = file.read(8 * -(-markers // _BLOCK_MARKERS))  # the start of each block's records
        all_types, all_lengths = [], []
        for first in range(0, markers, _BLOCK_MARKERS):
            count, width = min(_BLOCK_MARKERS, markers - first), 1 + (form & 3)
            type_bytes, flag_bytes = count if form & 4 else -(-count // 2), -(-count // 8) * (form >> 6 == 3)
            block_bytes = type_bytes + count * (width + (form >> 4 & 3)) + flag_bytes
            if len(block := np.frombuffer(file.read(block_bytes), np.uint8)) < block_bytes:
                return None
            packed, digits = block[:type_bytes], block[type_bytes : type_bytes + count * width]
            all_types.append(
                packed if form & 4 else np.column_stack([packed & 15, packed >> 4]).ravel()[:count]
            )
            all_lengths.append(digits.reshape(count, width) @ 256 ** np.arange(width, dtype=np.int64))
        types, lengths = np.concatenate(all_types), np.concatenate(all_lengths)
        starts = file.tell() + lengths.cumsum() - lengths
    fill = stated == starts[::_BLOCK_MARKERS].astype("<i8").tobytes() and starts[-1] + lengths[-1] == size
    bases = np.maximum.accumulate(np.where(types & 6 == 2, 0, np.arange(markers, dtype=np.int64)))
    return Records(path.absolute(), samples, types, starts, lengths, bases, bool(fill))
