"""Writes a sparse relationship matrix for SAIGE's --sparseGRMFile and --sparseGRMSampleIDFile."""

from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.client.export.lines import Column, of_records
from kinmul.errors import Refused

ENDINGS = ["mtx", "mtx.sampleIDs.txt"]
_HEAD = b"%%%%MatrixMarket matrix coordinate real symmetric\n%d %d %15d\n"  # with room for any count


def write(paths: Sequence[Path], ids: list[str], bands: Iterable[NDArray[np.void]]) -> None:
    """The first two paths get the lower triangle, numbered from 1, and the IIDs."""
    if len(set(ids)) < len(ids):
        [(twice, _)] = Counter(ids).most_common(1)
        raise Refused("bad-input", f"SAIGE knows samples by their IIDs alone, and several have {twice!r}")
    paths[1].write_text("".join(f"{each}\n" for each in ids), encoding="utf-8")
    with paths[0].open("wb") as file:
        entries = 0
        file.seek(len(_HEAD % (len(ids), len(ids), entries)))
        for count, part in of_records(bands, _fields):
            entries += count
            file.write(part)
        file.seek(0)
        file.write(_HEAD % (len(ids), len(ids), entries))


def _fields(some: NDArray[np.void]) -> list[Column]:
    return [Column(some["row"] + 1), Column(some["column"] + 1), Column(some["value"], digits=9)]
