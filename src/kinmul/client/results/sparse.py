"""The large entries of a table: from a job that kept only those, or from a table that is stored."""

import json
import math
import os
from collections.abc import Iterable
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
    entries = np.concatenate([np.empty(0, ENTRY), *tiles])
    if manifest.symmetric:  # a tile on the diagonal is stored whole, and the others once
        side = manifest.chunk_shape[0]
        mirrored = entries[entries["row"] // side != entries["column"] // side]
        entries = np.concatenate([entries, _transposed(mirrored)])
    elif manifest.transposed:
        entries = _transposed(entries)
    return records.in_order(entries)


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
        return as_asked(self.outline, (entries for [entries] in self._each_part(ENTRY, progress=progress)))

    def save(self, path: str | os.PathLike[str], progress: Progress | None = None) -> int:
        """Writes a line for each entry, with its samples' IDs and its value. Returns how many there are.

        Args:
            path: The tab-separated file to write. The provenance goes to the same name with .json added.
            progress: Is called with the number of tiles read, and their total.
        """
        check_text(path := Path(path))
        entries = self.read(progress)
        parts = lines.of_pairs(self, [entries], lambda some: [Column(some["value"])])
        with together(path, sidecar(path)) as (draft, notes), open_text(draft) as file:
            file.buffer.write(f"#{self.id_columns([], [])[0]}\tVALUE\n".encode())
            file.buffer.writelines(part for _, part in parts)
            notes.write_text(json.dumps({"entries": len(entries), "provenance": self.provenance}, indent=1))
        self._warn()
        return len(entries)
