"""The large entries of a table: from a job that kept only those, or from a table that is stored."""

import json
import math
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.above import ENTRY
from kinmul.client import facts
from kinmul.client.export import lines
from kinmul.client.export.destinations import check_text, open_text, sidecar, together
from kinmul.client.export.lines import Column
from kinmul.client.tiles import records
from kinmul.client.tiles.stored import StoredResult
from kinmul.client.transport.transfer import Progress
from kinmul.protocol import models


def as_asked(manifest: models.Outline, tiles: Iterable[NDArray[np.void]]) -> NDArray[np.void]:
    """Turns the entries of the stored tiles into those of the job's own table, ordered by row and column."""
    return records.in_order(np.concatenate([np.empty(0, ENTRY), *_oriented(manifest, tiles)]))


def _oriented(manifest: models.Outline, tiles: Iterable[NDArray[np.void]]) -> Iterator[NDArray[np.void]]:
    side = manifest.chunk_shape[0]
    for entries in tiles:
        if manifest.symmetric:  # a tile on the diagonal is stored whole, and the others once
            yield entries
            yield _transposed(entries.compress(entries["row"] // side != entries["column"] // side))
        else:
            yield _transposed(entries) if manifest.transposed else entries


def _transposed(entries: NDArray[np.void]) -> NDArray[np.void]:
    turned = entries.copy()
    turned["row"], turned["column"] = entries["column"], entries["row"]
    return turned


class SparseTable(StoredResult):
    """The entries of A·Bᵀ above a threshold. The others were checked too, but never stored."""

    def __repr__(self) -> str:
        return f"<kinmul.SparseTable of job {self.outline.job}: {facts.extent(self.shape)} samples>"

    def _repr_html_(self) -> str:
        return facts.html(facts.of_result(self.outline, self.shape))

    def describe(self) -> str:
        """Says which entries it has, of which table."""
        threshold = math.ceil(self.outline.minimum or 0) - 1
        return f"It has the entries above {threshold:,}, from a table of {super().describe()}"

    def read(self, progress: Progress | None = None) -> NDArray[np.void]:
        """Downloads the entries, as (row, column, value) records ordered by row and column.

        Args:
            progress: Is called with the number of tiles read, and their total.
        """
        return as_asked(self.outline, self._stored_entries(progress))

    def save(self, path: str | os.PathLike[str], progress: Progress | None = None) -> int:
        """Writes a line for each entry, with its samples' IDs and its value. Returns how many there are.

        Args:
            path: The tab-separated file to write. The provenance goes to the same name with .json added.
            progress: Is called with the number of tiles read, and their total.
        """
        check_text(path := Path(path))
        entries, count = _oriented(self.outline, self._stored_entries(progress)), 0
        with together(path, sidecar(path)) as (draft, notes), open_text(draft) as file:
            file.buffer.write(f"#{self.id_columns([], [])[0]}\tVALUE\n".encode())
            for more, text in lines.of_pairs(
                self, entries, lambda some: [Column(some["value"])], path.parent
            ):
                file.buffer.write(text)
                count += more
            notes.write_text(json.dumps({"entries": count, "provenance": self.provenance}, indent=1))
        self._warn()
        return count

    def _stored_entries(self, progress: Progress | None) -> Iterator[NDArray[np.void]]:
        return (entries for [entries] in self._each_part(ENTRY, progress=progress))
