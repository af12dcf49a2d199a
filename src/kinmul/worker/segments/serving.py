"""The route by which gateways read the segments that this worker holds.

GET /segments/JOB/DIGEST.START.SIZE,...
    200 with these ranges of these segments, end to end; 404 if one of them is not here.
"""

from http import HTTPStatus

from aiohttp import web

from kinmul.net import http
from kinmul.worker.segments.tile_files import TileFiles


def routes(files: TileFiles) -> dict[tuple[str, str], http.Handler]:
    async def get_ranges(request: web.Request) -> http.Reply:
        named = (each.split(".") for each in request.match_info["ranges"].split(","))
        ranges = [(digest, int(start), int(size)) for digest, start, size in named]
        data = await files.get_ranges(request.match_info["job"], ranges)
        return http.Reply(HTTPStatus.NOT_FOUND) if data is None else http.Reply(HTTPStatus.OK, data)

    return {("GET", "/segments/{job}/{ranges}"): get_ranges}
