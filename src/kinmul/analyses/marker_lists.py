"""A relationship matrix's frequency, weight and group for each marker, where the user has given them.

The plan has only each list's hash. The lists themselves are packed, and lie beside the plan in the ledger.
"""

import re
from typing import Any, NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from kinmul.data.chunks import digest
from kinmul.errors import KinmulError, Refused

MOST_NUMBERS = 1 << 20  # frequencies, or weights. Every worker of the job is sent them
MOST_GROUPS = 100  # a tile holds all of their matrices
LEAST_FREQUENCY = 1e-30  # but for 0, so that no term overflows a float
GROUP_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.+-]{0,63}(?<![.])")  # it becomes part of a file's name
_TYPES = "<f8", "<f8", "u1"


class Listed(msgspec.Struct, frozen=True):
    """Where one list came from."""

    digest: str  # of its values, in the order of the cohort's markers
    file: str | None = None  # its name, without folders
    file_digest: str | None = None


class Described(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a plan says of its lists."""

    frequencies: Listed | None = None
    weights: Listed | None = None
    groups: Listed | None = None
    names: tuple[str, ...] = ()  # of the matrices, one for each group
    leave_out: bool = False  # a group's matrix is over the markers of all other groups
    by_chromosome: bool = False


class Lists(NamedTuple):
    """Each has a value for every marker."""

    frequencies: NDArray[np.float64] | None = None  # of the counted allele
    weights: NDArray[np.float64] | None = None
    groups: NDArray[np.uint8] | None = None  # numbered from 0

    def at(self, markers: slice) -> "Lists":
        frequencies, weights, groups = self
        return Lists(
            None if frequencies is None else frequencies[markers],
            None if weights is None else weights[markers],
            None if groups is None else groups[markers],
        )

    def digests(self) -> list[str | None]:
        return [None if data is None else digest(data) for data in self._bytes()]

    def pack(self) -> bytes:
        data = b"".join(filter(None, self._bytes()))
        return zstandard.ZstdCompressor().compress(data) if data else b""

    def _bytes(self) -> list[bytes | None]:
        return [
            None if values is None else np.asarray(values, kind).tobytes()
            for values, kind in zip(self, _TYPES, strict=True)
        ]


NO_LISTS = Lists()


def unpack(packed: bytes, described: Described, markers: int) -> Lists:
    """Raises unless they are the lists that the plan describes."""
    sources = described.frequencies, described.weights, described.groups
    arrays: list[Any] = []
    try:
        data, offset = zstandard.ZstdDecompressor().decompress(packed) if any(sources) else b"", 0
        for source, kind in zip(sources, _TYPES, strict=True):
            arrays.append(np.frombuffer(data, kind, markers, offset) if source else None)
            offset += arrays[-1].nbytes if source else 0
    except (ValueError, zstandard.ZstdError):
        arrays = []
    if (lists := Lists(*arrays)).digests() != [source and source.digest for source in sources]:
        raise KinmulError("the job's frequencies, weights or groups are damaged; submit it again")
    return lists


def are_frequencies(values: NDArray[np.float64]) -> NDArray[np.bool_]:
    return np.asarray((values == 0) | ((values >= LEAST_FREQUENCY) & (values <= 1)))


def are_weights(values: NDArray[np.float64]) -> NDArray[np.bool_]:
    return np.asarray(np.isfinite(values) & (values >= 0))


def require_names(names: list[str]) -> None:
    """Refuses names that could not each have files of their own, on any file system."""
    if len(names) > MOST_GROUPS:
        raise Refused(
            "bad-input",
            f"the markers form {len(names):,} groups, and one job may have {MOST_GROUPS}; join some groups, "
            "or leave out small contigs with --chr",
        )
    seen: dict[str, str] = {}
    for name in names:
        if not GROUP_NAME.fullmatch(name):
            raise Refused(
                "bad-input",
                f"{name[:70]!r} cannot be part of a file's name; name the groups with --partition, by up to "
                "60 letters, digits and the signs _.+-",
            )
        if name.lower() in seen:
            raise Refused(
                "bad-input",
                f"the groups {seen[name.lower()]!r} and {name!r} would share their files where capitals make "
                "no difference; rename one",
            )
        seen[name.lower()] = name
