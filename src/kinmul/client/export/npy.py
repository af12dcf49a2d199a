"""Writes a table's tiles into a .npy file, in bands of whole rows. journal/the-draft.md has the reasons."""

import ctypes
import errno
import io
import json
import mmap
import os
import shutil
import sys
import threading
from collections.abc import Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from io import FileIO
from pathlib import Path
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from kinmul import disks
from kinmul.analyses.storage import compress_tile, expand_tile
from kinmul.client.export.seals import Seals
from kinmul.client.tiles.tiling import Bands, Tiling
from kinmul.data.threads import reserve
from kinmul.errors import Refused

MOST_BAND_BYTES = 256 << 20  # three such bands may be in memory at once
MAPPERS = 4  # threads that give a file in memory its pages, and later unmap them
_PAGE = 4096  # a write that passes the system's cache by must begin and end at a multiple of it
_STRIP = 64  # rows of a tile that stay in the processor's cache while they become columns
_HASHED_BYTES = 4 << 20  # of a block at a time. With smaller parts, the threads queue for the interpreter
_ADVISED_BYTES = 8 << 20  # at a time, since no thread can get fresh memory meanwhile
_MADV_DONTNEED, _MADV_HUGEPAGE, _MADV_POPULATE_WRITE = 4, 14, 23  # Linux's

Entries = NDArray[np.int32]


class NpyWriter:
    """Keeps what a file of the right size already holds. It is a `blocks.Writer`."""

    def __init__(self, path: Path, notes: Path, tiling: Tiling, name: Path) -> None:
        self._path, self._notes, self._tiling = path, notes, tiling
        header = io.BytesIO()
        np.lib.format.write_array_header_1_0(
            header, {"descr": "<i4", "fortran_order": False, "shape": tiling.shape}
        )
        self._layout = layout = _Layout(header.tell(), tiling)
        is_resumed = path.is_file() and layout.size <= path.stat().st_size <= layout.padded_size
        if not is_resumed:
            path.unlink(missing_ok=True)
            path.touch()
        in_memory = disks.is_in_memory(path)
        self.takes_whole_bands = not in_memory  # a disk is slow to write a tile's short rows one by one
        with path.open("r+b") as file:
            needed = layout.size - 512 * getattr(path.stat(), "st_blocks", 0)
            if needed > (free := shutil.disk_usage(path.parent).free):
                raise Refused(
                    "no-room",
                    f"{name} needs {needed:,} bytes and its disk has {free:,}; .zarr takes about a third",
                )
            file.write(header.getvalue())
            file.truncate(layout.padded_size)
            if not in_memory:
                _allocate(file.fileno(), range(layout.padded_size))
        self._bands: _BufferedBands | _MappedBands
        if in_memory or len(layout.bytes_of(0)) > MOST_BAND_BYTES:
            self._bands = _MappedBands(path, layout, in_memory)
        else:
            self._bands = _BufferedBands(path, layout, is_resumed)
        self.seals = Seals(path, tiling, is_resumed=is_resumed)

    def put(self, stored: bytes, places: Sequence[Bands]) -> list[str]:
        shape, as_stored = self._tiling.outline.chunk_shape, None
        for place in sorted(places, key=lambda place: self._tiling.locate(place)[1]):
            block = self._block(place, writing=True)
            if not self._tiling.locate(place)[1]:
                as_stored = expand_tile(stored, shape, out=block)
                continue
            if as_stored is None:
                as_stored = expand_tile(stored, shape)[: block.shape[1], : block.shape[0]]
            for top in range(0, len(as_stored), _STRIP):
                block[:, top : top + _STRIP] = as_stored[top : top + _STRIP].T
        return [self.block_hash(place) for place in places]

    def block_hash(self, place: Bands) -> str:
        block, hasher = self._block(place, writing=False), blake3()
        rows = max(1, _HASHED_BYTES // block[0].nbytes)
        for top in range(0, len(block), rows):
            hasher.update(np.ascontiguousarray(block[top : top + rows]).data.cast("B"))
        return hasher.hexdigest()

    def stored(self, place: Bands) -> bytes:
        block = self._block(place, writing=False)
        block = block.T if self._tiling.locate(place)[1] else block
        tile = np.zeros(self._tiling.outline.chunk_shape, np.int32)
        tile[: block.shape[0], : block.shape[1]] = block
        return compress_tile(tile)

    def release(self, band: int) -> None:
        self._bands.release(band)

    def finish(self, attributes: Mapping[str, Any]) -> None:
        with self._notes.open("w") as file:  # in pieces, since there may be millions of IDs
            json.dump(attributes, file, indent=1)
        self._bands.flush()
        self.close()
        os.truncate(self._path, self._layout.size)

    def close(self) -> None:
        self._bands.close()
        self.seals.close()

    def _block(self, place: Bands, *, writing: bool) -> Entries:
        band = self._bands.open(place[0], writing).view("<i4").reshape(-1, self._tiling.shape[1])
        width = self._tiling.tile_shape[1]
        return band[:, place[1] * width : (place[1] + 1) * width]


class _Layout:
    """Where each band of rows lies in the file."""

    def __init__(self, header_bytes: int, tiling: Tiling) -> None:
        rows, columns = tiling.shape
        self.size = header_bytes + 4 * rows * columns
        self.padded_size = self.size + -self.size % _PAGE
        self.starts = range(header_bytes, self.size, 4 * tiling.tile_shape[0] * columns)

    def bytes_of(self, band: int) -> range:
        return range(self.starts[band], min(self.starts[band] + self.starts.step, self.size))

    def pages_of(self, band: int, page: int = _PAGE) -> tuple[range, slice]:
        """Returns the bytes of the pages that a band touches, and where the band lies among those."""
        own = self.bytes_of(band)
        before = own.start % page
        return range(own.start - before, own.stop + -own.stop % _PAGE), slice(before, before + len(own))


class _BufferedBands:
    """A band is filled in a buffer, which is written at once and then serves a later band.

    A buffer always begins as what the file holds there, so no entry of its last band can be hashed or saved.
    One thread does all reading and writing, so two bands that share a page cannot undo each other's part.
    """

    def __init__(self, path: Path, layout: _Layout, is_resumed: bool) -> None:
        self._layout, self._file = layout, _open_uncached(path)
        self._disk, self._lock = ThreadPoolExecutor(1), threading.Lock()
        self._buffers: dict[int, NDArray[np.uint8]] = {}  # of the open bands
        self._size = len(layout.bytes_of(0)) + 2 * _PAGE
        self._spare = [reserve(self._size) for _ in range(2 if len(layout.starts) > 1 else 0)]
        for buffer in self._spare:  # while the job runs, or the first tiles are under way
            self._disk.submit(_advise, buffer, _MADV_POPULATE_WRITE)
        self._changed: set[int] = set()
        self._in_file = set(range(len(layout.starts)) if is_resumed else ())
        self._writing: Future[None] | None = None

    def open(self, band: int, writing: bool) -> NDArray[np.uint8]:
        pages, own = self._layout.pages_of(band)
        with self._lock:
            if band not in self._buffers:
                buffer = self._spare.pop() if self._spare else reserve(self._size)
                if band in self._in_file:
                    self._disk.submit(self._read, pages.start, buffer[: len(pages)]).result()
                else:
                    buffer.fill(0)
                self._buffers[band] = buffer
            if writing:
                self._changed.add(band)
            return self._buffers[band][own]

    def release(self, band: int) -> None:
        self._await_writing()
        with self._lock:
            buffer = self._buffers.pop(band, None)
            if buffer is not None and band in self._changed:
                self._changed.remove(band)
                self._in_file.add(band)
                self._writing = self._disk.submit(self._write, band, buffer)
            elif buffer is not None:
                self._spare.append(buffer)

    def flush(self) -> None:
        for band in list(self._buffers):
            self.release(band)
        self._await_writing()

    def close(self) -> None:
        """Writes the open bands and closes the file, also after an interruption, so that their tiles need not
        be fetched again.
        """
        with suppress(OSError):
            self.flush()
        self._disk.shutdown()
        self._file.close()
        self._buffers, self._spare = {}, []

    def _await_writing(self) -> None:
        if self._writing:
            self._writing.result()

    def _write(self, band: int, buffer: NDArray[np.uint8]) -> None:
        (pages, own), edge = self._layout.pages_of(band), reserve(_PAGE)
        self._read(pages.start, edge)
        buffer[: own.start] = edge[: own.start]
        self._read(pages.stop - _PAGE, edge)
        buffer[own.stop : len(pages)] = edge[_PAGE - (len(pages) - own.stop) :]
        self._file.seek(pages.start)
        rest = buffer[: len(pages)].data
        while rest:
            rest = rest[self._file.write(rest) :]
        self._spare.append(buffer)

    def _read(self, start: int, into: NDArray[np.uint8]) -> None:
        self._file.seek(start)
        rest = into.data
        while rest:
            if not (count := self._file.readinto(rest)):
                raise OSError(errno.EIO, "another program has cut the draft short")
            rest = rest[count:]


class _MappedBands:
    """Tiles are expanded straight into the file's pages.

    That suits a folder in memory, where the pages are made while the job starts and every core can fill
    them. On a disk it serves only for bands that are too large for a buffer.
    """

    def __init__(self, path: Path, layout: _Layout, in_memory: bool) -> None:
        self._layout, self._in_memory, self._file = layout, in_memory, path.open("r+b")
        self._mappers, self._lock = ThreadPoolExecutor(MAPPERS), threading.Lock()
        # Each mapping holds a file descriptor, so bands that are all open at once share one mapping.
        self._whole = self._mapping(range(layout.padded_size)) if in_memory else None
        ahead = range(len(layout.starts) if in_memory else 0)
        self._maps = {band: self._mappers.submit(self._map, band) for band in ahead}
        self._released: list[int] = []

    def open(self, band: int, writing: bool) -> NDArray[np.uint8]:
        with self._lock:
            if band not in self._maps:
                self._maps[band] = self._mappers.submit(self._map, band)
            mapped = self._maps[band]
        return mapped.result()[self._layout.pages_of(band, mmap.ALLOCATIONGRANULARITY)[1]]

    def release(self, band: int) -> None:
        with self._lock:
            if band in self._maps:
                self._released.append(band)
                self._mappers.submit(self._unmap, self._maps.pop(band), self._released[-3:])

    def flush(self) -> None:
        for band in list(self._maps):
            self.release(band)
        self._mappers.shutdown()

    def close(self) -> None:
        self._mappers.shutdown(cancel_futures=True)
        self._maps, self._whole = {}, None
        self._file.close()

    def _map(self, band: int) -> NDArray[np.uint8]:
        pages, _ = self._layout.pages_of(band, mmap.ALLOCATIONGRANULARITY)
        memory = self._mapping(pages) if self._whole is None else self._whole[pages.start : pages.stop]
        if not self._in_memory:
            _advise(memory, _MADV_HUGEPAGE)
        elif not _advise(memory, _MADV_POPULATE_WRITE):  # the folder is full, or the kernel is before 5.14
            _allocate(self._file.fileno(), pages)
        return memory

    def _mapping(self, pages: range) -> NDArray[np.uint8]:
        return np.frombuffer(mmap.mmap(self._file.fileno(), len(pages), offset=pages.start), np.uint8)

    def _unmap(self, mapped: Future[NDArray[np.uint8]], latest: Sequence[int]) -> None:
        """Has the disk start on this band, and drops from the cache what it has written of the `latest`."""
        _advise(mapped.result(), _MADV_DONTNEED)  # unmapping would hold up other threads' faults
        if sys.platform == "linux" and not self._in_memory:
            for own in map(self._layout.bytes_of, latest):
                os.posix_fadvise(self._file.fileno(), own.start, len(own), os.POSIX_FADV_DONTNEED)


def mapped(path: Path, shape: tuple[int, int], dtype: np.dtype[Any]) -> NDArray[Any]:
    """A new .npy file of any type, whose room on the disk is set aside."""
    array: NDArray[Any] = np.lib.format.open_memmap(path, "w+", dtype, shape)
    with path.open("r+b") as file:
        _allocate(file.fileno(), range(path.stat().st_size))
    return array


def _advise(memory: NDArray[np.uint8], advice: int) -> bool:
    """Returns whether the kernel took the advice. `mmap.madvise` would stop all other threads meanwhile."""
    if sys.platform != "linux":
        return False
    madvise = ctypes.CDLL(None).madvise
    parts = (memory[at : at + _ADVISED_BYTES] for at in range(0, len(memory), _ADVISED_BYTES))
    return not any(
        madvise(ctypes.c_void_p(part.ctypes.data), ctypes.c_size_t(len(part)), advice) for part in parts
    )


def _allocate(descriptor: int, part: range) -> None:
    """Reserves this part of the file on the disk.

    Without this, a disk that fills up under a mapped file would kill the process by SIGBUS.
    """
    if hasattr(os, "posix_fallocate"):
        os.posix_fallocate(descriptor, part.start, len(part))


def _open_uncached(path: Path) -> FileIO:
    """Opens a file for reading and writing past the system's cache, if it allows that.

    The file is synced anyway, and filling the cache first takes longer than the disk does.
    """
    flags = os.O_RDWR | getattr(os, "O_BINARY", 0)
    direct = flags | getattr(os, "O_DIRECT", 0)
    with suppress(OSError), FileIO(os.open(path, direct), "r+") as trial:
        trial.readinto(page := reserve(_PAGE).data)
        trial.seek(0)
        trial.write(page)
        flags = direct
    return FileIO(os.open(path, flags), "r+")
