"""The draft of a table's file, which is filled while the job runs and outlasts an interruption.

The draft gets its name only when each of its blocks is known to be the tile that the done job lists. A block
that was fetched earlier is known by the digest that it was checked against. A block that an interrupted
command has left is read again, and must match its seal (`seals.py`). So nothing rests on what was synced.
"""

import logging
import math
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import numpy as np

from kinmul.client.export.blocks import Blocks, Steps
from kinmul.client.export.destinations import check_destination, sidecar, together
from kinmul.client.export.npy import NpyWriter
from kinmul.client.export.zarr_folder import ZarrWriter
from kinmul.client.tiles.download import Download, OutOfTime
from kinmul.client.tiles.tiled import TiledMatrix
from kinmul.client.tiles.tiling import Tiling
from kinmul.client.transport.service import ServiceConnection
from kinmul.client.transport.transfer import Progress
from kinmul.errors import Refused, Unavailable
from kinmul.protocol import models
from kinmul.protocol.outcomes import Committed

Table = TiledMatrix[np.int32]

log = logging.getLogger(__name__)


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
        self._blocks: Blocks | None = None
        self._committed: set[int] = set()
        self._round: Steps | None = None  # the early fetch that is under way
        self._deadline = math.inf  # of that fetch
        self.is_complete = False

    def offer(self, committed: Committed) -> None:
        """Takes note of the tiles that the running job has so far."""
        self._open(committed.outline)
        self._committed = set(committed.tiles)

    def advance(self, seconds: float, progress: Progress | None, deadline: float = math.inf) -> bool:
        """Fetches committed tiles for about so long. Returns whether it may have more to do at once.

        It waits for a late tile beyond those seconds, but not beyond the deadline.
        """
        if not (blocks := self._blocks):
            return False
        stop_at, self._deadline = time.monotonic() + seconds, deadline
        is_older = self._round is not None  # than the latest offer
        self._round = self._round or self._fetch_early(blocks)
        for _ in self._round:
            blocks.show(progress)
            if time.monotonic() > stop_at:
                return True
        self._round = None
        return is_older

    def complete(self, table: Table, progress: Progress | None) -> None:
        """Fetches all that the draft lacks of the done job's table, or has under another digest."""
        if self._round:
            self._committed = set()  # so that no more is fetched ahead, while the disk waits
            self.advance(math.inf, progress)
        check_destination(self._path)  # again, since the job may have taken hours
        blocks = self._open(table.outline)
        blocks.drop_changed(Download(self._service, table.outline))
        while places := blocks.lacking():  # a second time if mirrored tiles had no room to wait in
            download = Download(self._service, table.outline)
            with closing(download), closing(blocks.fill(places, download)) as steps:
                for _ in steps:
                    blocks.show(progress)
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
        """Fills the draft with the checked tiles of a running job. What is out of reach is left for later."""

        def is_late() -> bool:
            return time.monotonic() > self._deadline

        places = blocks.lacking(self._committed)
        download = Download(self._service, blocks.tiling.outline, early=True, is_late=is_late)
        try:
            if places:
                yield from blocks.fill(places, download)
            else:
                yield from blocks.fetch_ahead(lambda: self._committed, download)
        except OutOfTime:
            pass  # the caller looks whether the job has ended meanwhile, and raises if it has not
        except (Unavailable, Refused) as error:
            # A job refuses tiles that it had listed if it has since failed, or lost them.
            if isinstance(error, Refused) and error.reason != "bad-input":
                raise
            log.warning("some tiles were not fetched while their job ran: %s", error)
            self._committed = set()  # until the job lists more
        finally:
            download.close()
