"""The draft of a table's file, which is filled while the job runs and outlasts an interruption.

The draft gets its name only when each of its blocks is known to be the tile that the done job lists. A block
that was fetched earlier is known by the digest that it was checked against. A block that an interrupted
command has left is read again, and must match its seal (`seals.py`). So nothing rests on what was synced.
"""

import math
import secrets
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np

from kinmul.client.export.blocks import Blocks, Steps
from kinmul.client.export.destinations import check_destination, sidecar, together
from kinmul.client.export.fetching import EarlyDownload, NotingDownload
from kinmul.client.export.npy import NpyWriter
from kinmul.client.export.zarr_folder import ZarrWriter
from kinmul.client.tiles.tiled import TiledMatrix
from kinmul.client.tiles.tiling import Tiling
from kinmul.client.transport.service import ServiceConnection
from kinmul.client.transport.transfer import Progress
from kinmul.errors import KinmulError
from kinmul.protocol import models
from kinmul.protocol.outcomes import Committed

Table = TiledMatrix[np.int32]


def attributes(table: Table) -> dict[str, Any]:
    fields = {"row_samples", "row_families", "column_samples", "column_families", "provenance"}
    return table.labelled.model_dump(mode="json", include=fields)


@contextmanager
def drafting(service: ServiceConnection, path: Path) -> Iterator["Draft"]:
    """Yields the draft for `path`, which gets that name at the end. The caller must `complete` it."""
    check_destination(path)
    paths = [path, sidecar(path)] if path.suffix == ".npy" else [path]
    with together(*paths, resumes=True) as files, closing(Draft(service, path, files)) as draft:
        yield draft
        assert draft.is_complete


class Draft:
    def __init__(self, service: ServiceConnection, path: Path, files: Sequence[Path]) -> None:
        self._service, self._path, self._files = service, path, files
        self._name = secrets.token_hex(8)  # all its reads are one download, with one share of the store
        self._blocks: Blocks | None = None
        self._committed: set[int] = set()
        self._postponed: set[int] = set()  # tiles that did not come when they were asked for early
        self._round: Steps | None = None  # the early fetch that is under way
        self.is_complete = False

    def offer(self, committed: Committed) -> None:
        """Takes note of the tiles that the running job has so far."""
        self._open(committed.outline)
        self._committed = set(committed.tiles)

    def advance(self, seconds: float, progress: Progress | None) -> bool:
        """Fetches committed tiles for about so long. Returns whether it was stopped with some under way."""
        if not (blocks := self._blocks):
            return False
        deadline = time.monotonic() + seconds
        self._round = self._round or self._fetch_early(blocks)
        for _ in self._round:
            blocks.show(progress)
            if time.monotonic() > deadline:
                return True
        self._round = None
        return False

    def complete(self, table: Table, progress: Progress | None) -> None:
        """Fetches all that the draft lacks of the done job's table, or has under another digest."""
        if self._round:
            self.advance(math.inf, progress)
        check_destination(self._path)  # again, since the job may have taken hours
        blocks = self._open(table.outline)
        download = NotingDownload(self._service, table.outline, self._name)
        blocks.drop_changed(download)
        places = blocks.lacking()
        with closing(
            blocks.fill(places, download, lambda numbers: table._stored(numbers, download))
        ) as steps:
            for _ in steps:
                blocks.show(progress)
        assert not blocks.lacking()
        blocks.show(progress)
        blocks.writer.finish(attributes(table))
        self.is_complete = True

    def close(self) -> None:
        if self._round:
            self._round.close()  # which waits for the threads that write
        if self._blocks:
            self._blocks.writer.close()
        self._round = self._blocks = None

    def _open(self, outline: models.Outline) -> Blocks:
        if self._blocks and self._blocks.tiling._cut != Tiling(outline)._cut:
            self.close()
        if not self._blocks:
            tiling, (draft, *notes) = Tiling(outline), self._files
            writer = NpyWriter(draft, notes[0], tiling, self._path) if notes else ZarrWriter(draft, tiling)
            self._blocks = Blocks(tiling, writer, draft)
        return self._blocks

    def _fetch_early(self, blocks: Blocks) -> Steps:
        """Fills the draft with the checked tiles of a running job.

        Whatever the service refuses or fails at is left for later. The job's report tells of the cause.
        """
        download = EarlyDownload(self._service, blocks.tiling.outline, self._name)

        def fetch(numbers: Sequence[int]) -> Iterator[tuple[int, bytes]]:
            for number, data in download.tiles(numbers):
                if not data:
                    self._postponed.add(number)
                yield number, data

        places = blocks.lacking(self._committed - self._postponed)
        with suppress(KinmulError):
            yield from blocks.fill(places, download, fetch)
            if not places:
                yield from blocks.fetch_ahead(self._committed - self._postponed, download, fetch)
