"""Writes a table's tiles into a .npy file while further ones arrive."""

import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from io import FileIO
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.client.tiles.tiled import TiledMatrix
from kinmul.client.transport.transfer import Progress
from kinmul.data.threads import reserve

MOST_BAND_BYTES = 256 << 20  # three such bands may be in memory at once
MOST_SYMMETRIC_BYTES = 768 << 20  # stored. A tile belongs to two bands, and waits in memory for the second
_PAGE = 4096  # a write that passes the system's cache by must begin and end at a multiple of it

Table = TiledMatrix[np.int32]


def write(table: Table, path: Path, progress: Progress | None) -> None:
    start = np.lib.format.open_memmap(path, "w+", "<i4", table.shape).offset
    if hasattr(os, "posix_fallocate"):  # or else a disk that fills up would kill the process by SIGBUS
        with path.open("r+b") as file:
            os.posix_fallocate(file.fileno(), start, 4 * table.shape[0] * table.shape[1])
    in_bands = 4 * table.tile_shape[0] * table.shape[1] <= MOST_BAND_BYTES
    in_bands &= not table.outline.symmetric or table.outline.size_bytes <= MOST_SYMMETRIC_BYTES
    (_write_bands if in_bands else _write_tiles)(table, path, start, progress)


def _write_tiles(table: Table, path: Path, start: int, progress: Progress | None) -> None:
    def place(top: int, left: int, entries: NDArray[np.int32]) -> None:
        # Map each block separately, so that written pages do not stay in this process's memory.
        height, width = entries.shape
        band = np.memmap(path, "<i4", "r+", start + 4 * top * table.shape[1], (height, table.shape[1]))
        band[:, left : left + width] = entries

    list(table.each_block(place, progress))


def _write_bands(table: Table, path: Path, start: int, progress: Progress | None) -> None:
    """Threads put tiles into a band of whole rows, and one more thread writes each band once it is full."""
    row_bytes, lock = 4 * table.shape[1], threading.Lock()
    bands: dict[int, NDArray[np.uint8]] = {}  # by first row. Each begins with the rest of the page before it
    spare: list[NDArray[np.uint8]] = []
    unfinished = np.fromfile(path, np.uint8, start)

    def place(top: int, left: int, entries: NDArray[np.int32]) -> tuple[int, int] | None:
        """Returns the band and its size if this is its last tile."""
        with lock:
            if top not in bands:
                bands[top] = spare.pop() if spare else reserve(table.tile_shape[0] * row_bytes + 2 * _PAGE)
        (height, width), first = entries.shape, (start + top * row_bytes) % _PAGE
        end = first + height * row_bytes
        bands[top][first:end].view("<i4").reshape(height, -1)[:, left : left + width] = entries
        return (top, end) if left + width == table.shape[1] else None

    def write_band(top: int, end: int) -> None:
        nonlocal unfinished
        band = bands.pop(top)
        band[: len(unfinished)] = unfinished
        file.seek(start + top * row_bytes - len(unfinished))
        pages = band[: end + -end % _PAGE].data
        while pages:
            pages = pages[file.write(pages) :]
        unfinished = band[end - end % _PAGE : end].copy()
        spare.append(band)

    with _open_uncached(path) as file, ThreadPoolExecutor(1) as writer:
        writing = writer.submit(lambda: None)
        for full in filter(None, table._each_block_in_order(place, progress)):
            writing.result()
            writing = writer.submit(write_band, *full)
        writing.result()
    os.truncate(path, start + table.shape[0] * row_bytes)


@contextmanager
def _open_uncached(path: Path) -> Iterator[FileIO]:
    """Opens a file for writing past the system's cache, if it allows that. It spoils the first page.

    The file is synced anyway, and filling the cache first takes longer than the disk does.
    """
    flags = os.O_WRONLY | getattr(os, "O_BINARY", 0)
    direct = flags | getattr(os, "O_DIRECT", 0)
    with suppress(OSError), FileIO(os.open(path, direct), "w") as trial:
        trial.write(reserve(_PAGE).data)
        flags = direct
    with FileIO(os.open(path, flags), "w") as file:
        yield file
