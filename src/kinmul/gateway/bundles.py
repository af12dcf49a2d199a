"""A gateway's answer for a bundle, which `protocol/bundles.py` describes."""

from collections.abc import Mapping

from kinmul.gateway.reading import Reader, Wanted
from kinmul.ledger.records.segments import Segments
from kinmul.protocol.bundles import BUNDLE_BYTES, pack

ROUTES = "/tables/{table}/bundle/{tiles}", "/tables/{table}/bundle/{start}/{stop}"
# For a segment to be computed again. The reader then asks for each lacking tile, and learns the cause.
WAIT_S = 1.5


async def read(segments: Segments, reader: Reader, path: Mapping[str, str], user: str) -> bytes:
    """`path` has the fields of one of the routes, and has been signed."""
    if "tiles" in path:
        places = [tuple(map(int, each.split("."))) for each in path["tiles"].split(",")]
        named = {each.tile: each for each in await segments.named(path["table"], [at for at, _ in places])}
        wanted = {tile: Wanted(named[first], tile) for first, tile in places if first in named}
    else:
        small = await segments.between(path["table"], int(path["start"]), int(path["stop"]), BUNDLE_BYTES)
        wanted = {each.tile: Wanted(each) for each in small}
    outcomes = zip(wanted, await reader.read(list(wanted.values()), WAIT_S, user), strict=True)
    return pack({number: data for number, data in outcomes if isinstance(data, bytes)})
