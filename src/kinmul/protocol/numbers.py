"""Long lists of numbers in requests: the samples and markers that are chosen, and the counts of calls.

As JSON arrays they would take megabytes, and parsing them would stall a coordinator. So a list travels as
one zstd frame of the differences between neighbours, each a little-endian int32. Markers that are chosen in
their own order then take about a bit each. In JSON the frame is written in base64.
"""

import base64

import numpy as np
import zstandard
from numpy.typing import ArrayLike, NDArray

from kinmul.errors import Refused

Numbers = NDArray[np.int64]
MOST_MARKERS = 1 << 23  # so that one cohort's counts take at most 256 MiB of a coordinator's memory


def compress(numbers: ArrayLike) -> bytes:
    differences = np.diff(np.ravel(numbers), prepend=0).astype("<i4")
    return zstandard.ZstdCompressor(level=1).compress(differences.tobytes())


def expand(frame: bytes, most: int) -> Numbers:
    """A frame must state its size, so that one of more than `most` numbers is refused unread."""
    try:
        if not 0 <= zstandard.frame_content_size(frame) <= 4 * most:
            raise ValueError(f"it has more than {most:,}, or does not say how many")
        differences = np.frombuffer(zstandard.ZstdDecompressor().decompress(frame), "<i4")
    except (ValueError, zstandard.ZstdError) as error:
        raise Refused("bad-input", f"a list of numbers cannot be read: {error}") from None
    return np.cumsum(wide := differences.astype(np.int64), out=wide)


def to_text(numbers: ArrayLike) -> str:
    return base64.b64encode(compress(numbers)).decode()


def from_text(text: str, most: int) -> Numbers:
    try:
        return expand(base64.b64decode(text, validate=True), most)
    except ValueError as error:
        raise Refused("bad-input", f"a list of numbers is not in base64: {error}") from None
