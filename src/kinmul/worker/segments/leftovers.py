"""What workers of other names have left in a node's folder, as when the number of its workers has changed."""

import contextlib
import re
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from kinmul.protocol.tiles import Holding, Release

_CACHED = re.compile(r"[0-9a-f]{64}(\.\w+)?")
_TILE = re.compile(r"(.+)\.([0-9a-f]{64}|draft)")
_NO_EPOCH = 1 << 62  # later than any, so that no owner takes these tiles for leftovers in a worker's room


def empty_cache(folder: Path) -> None:
    """Removes only files that a cache could have written, since the folder may not be a worker's at all."""
    for path in folder.glob("cache/*"):
        if _CACHED.fullmatch(path.name):
            with contextlib.suppress(OSError):
                path.unlink()


class FormerTiles:
    """They stay in their folders, in case those workers come back, until the ledger needs them no more.

    They are reported under the number 0, which no tile of this worker's own has.
    """

    def __init__(self, folders: Iterable[Path]) -> None:
        self._jobs: dict[str, list[Path]] = defaultdict(list)
        for path in (path for folder in folders for path in folder.glob("tiles/*")):
            if found := _TILE.fullmatch(path.name):
                self._jobs[found[1]].append(path)

    def holdings(self) -> tuple[Holding, ...]:
        return tuple(Holding(job, 0, _NO_EPOCH) for job in self._jobs)

    def release(self, release: Release) -> None:
        for path in self._jobs.pop(release.job, ()) if release == Release(release.job) else ():
            with contextlib.suppress(OSError):
                path.unlink()
