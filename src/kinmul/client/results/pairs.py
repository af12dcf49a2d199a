"""The result of a kinship job."""

import math
import os
from collections.abc import Iterator
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import unrelated
from kinmul.analyses.kinship import PAIR, THIRD_DEGREE, coefficients, degrees, transposed
from kinmul.analyses.storage import expand_records
from kinmul.client import facts
from kinmul.client.export import kin0
from kinmul.client.tiles.stored import StoredResult
from kinmul.client.transport.transfer import Progress
from kinmul.errors import Refused

if TYPE_CHECKING:
    import pandas


class Pairs(StoredResult):
    """Pairs of samples with their counts, as `PAIR` records. Iterating gives them a tile at a time."""

    def __iter__(self) -> Iterator[NDArray[np.void]]:
        return self.tiles()

    def __repr__(self) -> str:
        return f"<kinmul.Pairs of job {self.manifest.job}: {self.shape[0]:,} x {self.shape[1]:,} samples>"

    def _repr_html_(self) -> str:
        return facts.html(facts.of_result(self.manifest, self.shape))

    def tiles(self, progress: Progress | None = None) -> Iterator[NDArray[np.void]]:
        """Yields the pairs of one tile at a time, so that they need not all fit in memory.

        Args:
            progress: Is called with the number of tiles read, and their total.
        """
        return self.each_tile(sorted(self.manifest.chunks), self._expand, progress)

    def read(self) -> NDArray[np.void]:
        """Downloads all pairs, ordered by row and column."""
        return kin0.in_order(self)

    def to_pandas(self) -> "pandas.DataFrame":
        """The columns of a .kin0 file, with the kinship not rounded. It needs pandas."""
        import pandas

        pairs = self.read()
        who = {
            heading: np.array(ids, object)[pairs[side]]
            for side, columns in zip(("row", "column"), self.identities(), strict=True)
            for heading, ids in columns.items()
        }
        counts = {name.upper(): pairs[name] for name in ("nsnp", "hethet", "ibs0")}
        return pandas.DataFrame({**who, **counts, "KINSHIP": coefficients(pairs), "DEGREE": degrees(pairs)})

    def save(self, path: str | os.PathLike[str], progress: Progress | None = None) -> int:
        """Writes a .kin0 file, and returns the number of pairs.

        Args:
            path: The file to write. The provenance goes to the same name with .json added.
            progress: Is called with the number of tiles read, and their total.
        """
        return kin0.save(self, self.tiles(progress), Path(path))

    def unrelated(self, threshold: float | None = None) -> list[int]:
        """The row numbers of a large set of samples in which no pair's kinship is above the threshold.

        The set is at least as large as that of `plink2 --king-cutoff`.

        Args:
            threshold: By default the job's minimum, or 0.0442 if it had none.
        """
        threshold = self.cutoff(threshold)
        related = (tile[coefficients(tile) > threshold][["row", "column"]].tolist() for tile in self)
        return unrelated.choose(self.shape[0], chain.from_iterable(related))

    def save_unrelated(self, path: str | os.PathLike[str], threshold: float | None = None) -> int:
        """Writes the samples of `unrelated` as `plink2 --keep` takes them, and returns how many there are.

        Args:
            path: The file to write, with FID and IID on each line.
            threshold: By default the job's minimum, or 0.0442 if it had none.
        """
        return kin0.save_samples(self, self.unrelated(threshold), Path(path))

    def cutoff(self, threshold: float | None = None) -> float:
        """The threshold that `unrelated` uses.

        Raises `Refused` if this job's pairs cannot give such a set.

        Args:
            threshold: By default the job's minimum, or 0.0442 if it had none.
        """
        job, minimum = self.manifest.job, self.manifest.minimum
        if not self.manifest.within:
            raise Refused(
                "bad-input",
                f"job {job} has the pairs between two cohorts, and an unrelated set needs those within one",
            )
        if threshold is None:
            return THIRD_DEGREE if minimum is None else minimum
        if not threshold >= (-math.inf if minimum is None else minimum):
            raise Refused(
                "bad-input",
                f"job {job} has no pairs below {minimum}; for a threshold of {threshold}, lower the minimum",
            )
        return threshold

    def _expand(self, number: int, data: bytes) -> NDArray[np.void]:
        stored = expand_records(data, PAIR)
        return transposed(stored) if self.manifest.transposed else stored
