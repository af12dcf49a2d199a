"""Cuts what a reader asks for into bundles, and signs a URL for each."""

from collections.abc import Callable, Iterator, Sequence

from kinmul.gateway import signing
from kinmul.ledger.records.segments import StoredSegment
from kinmul.ledger.records.tables import Span
from kinmul.protocol.bundles import BUNDLE_BYTES, Listing, Signed
from kinmul.protocol.segments import EMPTY_TILE_DIGEST

MOST_TILES = 200  # in a bundle, since its URL names each
MOST_SEGMENTS = 2048  # so that the ledger, the gateway and the reader all work at once

Sign = Callable[[str], list[str]]


def of_tiles(placed: Sequence[tuple[int, StoredSegment]], sign: Sign) -> Listing:
    """`placed` has each tile with its segment."""
    parts = [(tile, segment, segment.part_of(tile)) for tile, segment in placed]
    parts = [each for each in parts if each[2].digest != EMPTY_TILE_DIGEST]
    bundles = []
    for run in _runs([part.size for *_, part in parts], MOST_TILES):
        tiles, segments, found = zip(*parts[run], strict=True)
        path = signing.tiles_path(segments[0].table_id, [each.tile for each in segments], tiles)
        bundles.append(Signed(urls=sign(path), numbers=list(tiles), digests=[each.digest for each in found]))
    return Listing(bundles=bundles, parts=len(parts), tiles=len(placed))


def of_segments(span: Span, sign: Sign) -> Listing:
    bundles, segments = [], span.segments()
    for run in _runs([size for _, size, _ in segments], MOST_SEGMENTS):
        firsts, sizes, digests = zip(*segments[run], strict=True)
        path = signing.segments_path(span.table_id, firsts[0], firsts[-1] + 1)
        urls = sign(path) if sizes[0] <= BUNDLE_BYTES else []
        bundles.append(Signed(urls=urls, numbers=list(firsts), digests=list(digests)))
    return Listing(bundles=bundles, parts=span.parts, tiles=span.tiles)


def _runs(sizes: Sequence[int], most: int) -> Iterator[slice]:
    start = total = 0
    for at, size in enumerate(sizes):
        if at > start and (total + size > BUNDLE_BYTES or at - start == most):
            yield slice(start, at)
            start, total = at, 0
        total += size
    if sizes:
        yield slice(start, None)
