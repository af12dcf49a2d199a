import os
import tracemalloc

import numpy as np
import zstandard

from kinmul.data.chunks import compress, digest, expand
from kinmul.data.packing import pack

PACKED = b"genotypes" * 1000


def test_a_chunk_is_read_compressed_or_not_and_never_grows():
    for packed in (PACKED, os.urandom(1000), bytes(compress(PACKED))):  # the last looks like a frame
        for stored in (packed, compress(packed)):
            assert len(stored) <= len(packed)
            assert expand(stored, digest(packed), len(packed)) == (packed, stored)


def test_a_frame_with_other_content_or_with_anything_after_it_is_refused():
    frame = bytes(compress(PACKED))
    for stored in (compress(PACKED[::-1]), frame[:-1], frame + b"x", frame + frame, b""):
        assert expand(stored, digest(PACKED)) is None


def test_a_frame_is_not_expanded_beyond_the_limit():
    huge = bytes(50_000_000)
    frames = [zstandard.ZstdCompressor(write_content_size=stated).compress(huge) for stated in (True, False)]
    tracemalloc.start()
    try:
        assert [expand(frame, digest(huge), 1_000_000) for frame in frames] == [None, None]
        assert tracemalloc.get_traced_memory()[1] < 1_000_000
    finally:
        tracemalloc.stop()


def rare_variants(samples=128, markers=8000):
    """A fifth of the markers count the major allele."""
    random = np.random.default_rng(1)
    minor = np.exp(random.uniform(np.log(0.01), np.log(0.5), markers))
    frequency = np.where(random.random(markers) < 0.2, 1 - minor, minor)
    return pack(random.binomial(2, frequency, (samples, markers))).tobytes()


def test_rare_variants_are_stored_relative_to_a_typical_row():
    packed = rare_variants(markers=7999)
    stored = compress(packed, 7999)
    assert len(stored) < 0.85 * len(compress(packed))
    assert expand(stored, digest(packed), len(packed)) == (packed, stored)


def test_a_relative_chunk_with_any_other_header_or_too_many_rows_is_refused():
    packed = rare_variants()
    stored = bytes(compress(packed, 8000))
    for width in (0, 1, 1000, 2001, 129 * 2000, 2**32 - 1):
        assert expand(stored[:4] + width.to_bytes(4, "little") + stored[8:], digest(packed)) is None
    for broken in (stored[:4], stored[:8], stored[:-1], stored + b"x"):
        assert expand(broken, digest(packed)) is None
    assert expand(stored, digest(packed), len(packed) - 1) is None
