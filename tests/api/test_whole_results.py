"""A coordinator holds only a few large results in memory, however many users ask for them."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from kinmul.coordinator.api import sparse, summaries
from kinmul.coordinator.offload import INLINE_BYTES, PROCESSES
from kinmul.coordinator.service import Service
from kinmul.coordinator.user_limits import Turns
from kinmul.ledger.fairness import on_behalf_of


@pytest.mark.parametrize("route", [summaries.summary, sparse.related_pairs, sparse.text_file])
@pytest.mark.parametrize(("users", "at_once"), [(1, 1), (20, PROCESSES)])
async def test_a_flood_waits_before_anything_is_read_and_small_results_pass(
    monkeypatch, route, users, at_once
):
    slots = Service.__dataclass_fields__["whole_results"].default_factory()
    service, turns = MagicMock(whole_results=slots, ledger=AsyncMock()), Turns()
    reading, release = [], asyncio.Event()

    async def find_table(_service, _user, job_id):
        table = MagicMock(size_bytes=INLINE_BYTES + (job_id == "large"), table_id=job_id)
        table.row_labels = table.column_labels = b""
        table.plan.reducer.kind = "kinship"
        return table

    async def segments(table_id):
        return [MagicMock(tile=table_id)]

    async def read(wanted, _wait_s):
        if wanted[0].segment.tile == "large":
            reading.append(None)
            await release.wait()
        return [b""]

    async def offloaded(_user, _size, work, *_):
        return (False, b"{}") if work is summaries._summary_json else b"{}"

    async def ask(user, job_id):
        request = MagicMock()
        with on_behalf_of(user):
            async with turns.of(user) as request.state.turn:
                return await route(job_id, MagicMock(), service, request)

    service.ledger.tables.segments, service.reader.read, service.offload.run = segments, read, offloaded
    service.ledger.cohorts.with_marker_labels.return_value = set()
    service.ledger.tables.count_tiles.return_value = 1
    monkeypatch.setattr(sparse, "tile_count", lambda _: 1)
    monkeypatch.setattr(sparse.ids, "lists_of", lambda _: {})
    monkeypatch.setattr(sparse, "Bundled", lambda *_: MagicMock(tiles=dict))
    for module in sparse, summaries:
        monkeypatch.setattr(module, "find_table", find_table)

    flood = asyncio.gather(*(ask(f"user-{nth % users}", "large") for nth in range(40)))
    for _ in range(200):
        await asyncio.sleep(0)
    assert (await ask("user-0", "small")).status_code == 200
    held = len(reading)
    release.set()
    assert [answer.status_code for answer in await flood] == [200] * 40 and held == at_once
