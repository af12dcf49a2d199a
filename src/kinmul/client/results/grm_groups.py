"""The relationship matrices of one job, one for each chromosome or other group of markers."""

import json
import os
import warnings
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from pathlib import Path

from kinmul.analyses.review import some_of
from kinmul.client.results import grm
from kinmul.client.results.grm import Format, RelationshipMatrix
from kinmul.client.transport.transfer import Progress
from kinmul.errors import Refused


class RelationshipMatrices(grm._Matrix, Mapping[str, RelationshipMatrix]):
    """A whole relationship matrix for each group of markers, by names such as "chr7" or "not7"."""

    __hash__, __eq__ = object.__hash__, object.__eq__  # a mapping would compare its matrices

    def __repr__(self) -> str:
        what = f"{len(self)} matrices of {self.shape[0]:,} samples"
        return f"<kinmul.RelationshipMatrices of job {self.outline.job}: {what}>"

    def __getitem__(self, name: str) -> RelationshipMatrix:
        return self._matrices[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._matrices)

    def __len__(self) -> int:
        return len(self._matrices)

    @cached_property
    def _matrices(self) -> dict[str, RelationshipMatrix]:
        names = grm.lists_of(self)["names"]
        matrices = {name: RelationshipMatrix(self._service, self._manifest) for name in names}
        for place, each in enumerate(matrices.values()):
            each._place, each._blocks, each._held, each._noted = place, self._blocks, self._held, self._noted
        return matrices

    def describe(self) -> str:
        """Says which matrices these are, and describes the first."""
        return f"The matrices are {', '.join(self)}. {grm.statement(self)}"

    def save(
        self,
        prefix: str | os.PathLike[str],
        *,
        sparse: float | None = None,
        format: Format = "gcta",
        progress: Progress | None = None,
    ) -> None:
        """Downloads all the matrices at once. Each is saved as by its own `save`, under PREFIX.NAME.

        Args:
            prefix: With "york", the matrix "not7" goes to york.not7.grm.bin and the files beside it.
            sparse: Writes only the diagonals and the entries of at least this value.
            format: As for one matrix.
            progress: Is called with the number of tiles read, and their total.
        """
        lists = grm.lists_of(self)
        refuse_other_groups(Path(prefix), list(self), "by_chromosome" in lists, "leave_out" in lists)
        prefixes = [grm.prefix_of(Path(prefix), name) for name in self]
        if sparse is not None:
            for each, own in zip(self.values(), prefixes, strict=True):
                each.save(own, sparse=sparse, format=format, progress=progress)
            return
        grm.save_whole(list(self.values()), prefixes, format, progress)
        for text in self.warnings():
            warnings.warn(text, stacklevel=2)

    def _warnings_of_entries(self) -> list[str]:
        grm.count_undefined(list(self.values()))
        return [f"In {name}: {text}" for name, each in self.items() for text in each._warnings_of_entries()]


def refuse_other_groups(prefix: Path, names: Sequence[str], by_chromosome: bool, leave_out: bool) -> None:
    """Refuses a prefix under which an earlier run's matrix would stay, and pass for one of these."""
    start, others = prefix.name.removesuffix(".gz") + ".", []
    for path in sorted(prefix.parent.glob("*.grm.json")):
        name = path.name.removesuffix(".grm.json").removeprefix(start)
        if not path.name.startswith(start) or name in names or not grm.matrices_beside(path):
            continue
        with suppress(OSError, ValueError, LookupError, TypeError):
            notes = json.loads(path.read_text())
            lists = notes["provenance"]["plan"]["reducer"]["lists"]
            if (notes["name"], "by_chromosome" in lists, "leave_out" in lists) == (
                name,
                by_chromosome,
                leave_out,
            ):
                others.append(f"{path.with_suffix('')}.*")
    if others:
        raise Refused(
            "bad-input",
            f"an earlier run's {some_of(others)} would stay among the new matrices, since this run has no "
            "marker of that group; choose another prefix, or delete those files",
        )
