"""A table of four tiles, committed as segments of several."""

import pytest
from msgspec.structs import replace

from kinmul.errors import Unavailable
from kinmul.ledger import marks
from kinmul.ledger.records.ownership import Fenced, JobProgress
from kinmul.ledger.records.segments import FEW_TILES
from kinmul.protocol.segments import EMPTY_TILE_DIGEST, MadeTile, Part, write_index
from tests.ledger.desk import verified
from tests.ledger.tables import digests


def segment(sizes):
    made = [MadeTile(tile, size, f"{tile + 16:064x}", "") for tile, size in sizes.items()]
    first, *following = sizes
    return replace(
        verified(first), following=tuple(following), size=sum(sizes.values()), index=write_index(made)
    )


ONE, OTHER, EMPTY = segment({2: 30, 0: 70}), segment({1: 0, 3: 50}), segment({1: 0, 3: 0})


async def commit(desk, *segments, finished=True):
    [claim] = await desk.claim()
    await desk.ledger.ownership.commit(claim.job_id, claim.epoch, segments, JobProgress(), finished=finished)
    return claim


async def test_a_table_of_over_a_million_tiles_is_done_only_with_every_one(desk, ledger):
    job, tiles = await desk.job(minimum=7), 1025**2
    desk.server.sql("UPDATE jobs SET grid_rows = 1025, grid_columns = 1025")
    most, twice = replace(EMPTY, tile=0, following=tuple(range(1, tiles - 1))), replace(EMPTY, following=())
    with pytest.raises(ValueError, match="never committed"):
        await commit(desk, most, twice)
    await ledger.ownership.commit(job.id, 1, [replace(twice, tile=tiles - 1)], JobProgress(), finished=True)
    assert (await ledger.jobs.get(None, job.id)).state == "done"


async def test_each_tile_is_found_in_its_segment(desk, ledger):
    job = await desk.job(minimum=7)
    await commit(desk, ONE, OTHER)
    placed = await ledger.tables.locate("ann", job.id, [0, 1, 2, 3, 4])
    assert {tile: (each.tile, each.parts[tile]) for tile, each in placed.items()} == {
        0: (2, Part(30, 70, f"{16:064x}")),
        1: (1, Part(0, 0, EMPTY_TILE_DIGEST)),
        2: (2, Part(0, 30, f"{18:064x}")),
        3: (1, Part(0, 50, f"{19:064x}")),
    }
    assert all(each.part_of(tile) == each.parts[tile] for tile, each in placed.items())
    assert await ledger.tables.locate("ann", job.id, list(range(FEW_TILES + 1))) == placed
    assert await digests(ledger, job.id) == {tile: each.parts[tile].digest for tile, each in placed.items()}
    spans = [await ledger.tables.span("ann", job.id, *ends) for ends in [(0, 4), (0, 2), (3, 4)]]
    assert [(each.tiles, each.parts) for each in spans] == [(4, 2), (2, 1), (0, 0)]
    assert [each[:2] for each in spans[0].segments()] == [(1, 50), (2, 100)]
    assert [each.tile for each in await ledger.segments.between(job.id, 0, 4, 99)] == [1]
    assert await ledger.tables.span("bob", job.id, 0, 4) is None


@pytest.mark.parametrize("others", [[], [segment({1: 9, 0: 9})], [segment({1: 9, 4: 9})]])
async def test_a_job_cannot_finish_without_one_of_its_tiles(desk, others):
    await desk.job(minimum=7)
    with pytest.raises(ValueError, match="never committed"):
        await commit(desk, ONE, *others)


async def test_an_empty_segment_counts_as_archived(desk, ledger):
    job = await desk.job(minimum=7)
    await commit(desk, ONE, EMPTY)
    record, [behind] = await ledger.jobs.get("ann", job.id), await ledger.archive.backlog({})
    assert (record.state, record.tiles_committed, record.tiles_unarchived) == ("done", 4, 2)
    assert [each.tile for each in behind.tiles] == [2]
    await desk.archive()
    assert (await ledger.jobs.get("ann", job.id)).tiles_unarchived == 0


@pytest.mark.parametrize("alike", [True, False])
async def test_a_pack_is_lost_as_a_whole_and_its_segments_must_come_back_as_they_were(desk, ledger, alike):
    job = await desk.job(minimum=7)
    await commit(desk, ONE, OTHER)
    [behind] = await ledger.archive.backlog({})
    packed = [replace(each, pack="p" * 64, start=50 * at) for at, each in enumerate(behind.tiles)]
    await ledger.archive.archived(packed)
    stored = (await ledger.tables.locate("ann", job.id, [0]))[0]
    assert (stored.object, stored.start, stored.is_archived) == ("p" * 64, 50, True)

    await ledger.tables.reopen(stored)
    if not alike:
        with pytest.raises(Fenced):
            await commit(desk, segment({2: 30, 3: 50}), finished=False)
        assert "other entries" in (await ledger.jobs.get("ann", job.id)).error
        return
    claim = await commit(desk, ONE, OTHER)
    assert (set(claim.done), sorted(claim.lost)) == (set(), [(1, 3), (2, 0)])
    stored = (await ledger.tables.locate("ann", job.id, [0]))[0]
    assert (stored.object, stored.start, stored.is_archived) == (ONE.digest, 0, False)


async def test_one_archiver_has_a_table_until_its_lease_lapses(desk, ledger):
    job = await desk.done()

    async def tables(archiver, **asked):
        return [
            (each.id, each.awaited) for each in await ledger.archive.backlog({}, archiver=archiver, **asked)
        ]

    assert await tables("one") == [(job, False)]
    assert await tables("other", hurried=[job]) == []
    assert await tables("one") == [(job, True)]
    desk.server.sql("UPDATE archive_leases SET lease_until = now() - interval '1 s'")
    assert await tables("one", able=False) == await tables("other") == [(job, False)]
    assert await tables("one") == []


async def test_the_archiver_hears_of_a_wanted_segment_wherever_it_has_got_to(desk, ledger):
    job = await desk.done()
    await ledger.segments.want(job, [1, 1])
    [behind] = await ledger.archive.backlog({job: 2}, skip=[job])
    assert [(each.tile, each.wanted) for each in behind.tiles] == [(1, True)]


async def test_only_a_ledger_that_was_compared_with_the_store_says_that_a_table_is_gone(desk, ledger):
    with pytest.raises(Unavailable, match="old disk"):
        await ledger.segments.named("unknown", [0])
    desk.server.sql(f"UPDATE marks SET compared = {marks._RUN}")
    assert await ledger.segments.named("unknown", [0]) == []


@pytest.mark.parametrize("minimum", [None, 7])
async def test_only_a_dense_table_is_read_early_and_only_until_its_job_is_cancelled(desk, ledger, minimum):
    job, tables = await desk.job(minimum=minimum), ledger.tables
    await commit(desk, ONE, finished=False)
    assert sorted(await tables.committed(job.id)) == [0, 2]
    assert not await tables.locate("ann", job.id, [0])
    assert not await tables.locate("bob", job.id, [0], early=True)
    assert set(await tables.locate("ann", job.id, [0, 1, 2], early=True)) == (set() if minimum else {0, 2})
    assert desk.server.sql("SELECT actor FROM audit WHERE action = 'read'") == ([] if minimum else ["ann"])
    await ledger.jobs.cancel("ann", job.id)
    assert not await tables.locate("ann", job.id, [0], early=True)
