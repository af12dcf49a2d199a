"""Reads many pieces of one file at once."""

import os
import threading
from typing import IO

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.native import library

_POSITION = threading.Lock()  # Windows cannot read at an offset without moving there


def read_rows(file: IO[bytes], offsets: NDArray[np.integer], size: int) -> Packed:
    """A row of `size` bytes from each offset. It raises EOFError if the file ends within one."""
    out = np.empty((len(offsets), size), np.uint8)
    if library.usable():
        if error := library.call("read_rows", file.fileno(), offsets.astype(np.int64), *out.shape, out):
            raise EOFError if error < 0 else OSError(error, os.strerror(error))
        return out
    with _POSITION:
        for row, offset in zip(out, offsets.tolist(), strict=True):
            file.seek(offset)
            if len(data := file.read(size)) < size:
                raise EOFError
            row[:] = np.frombuffer(data, np.uint8)
    return out
