"""Jobs with a minimum whose answers grow side by side, in a store of 10,000 bytes. Each has four tiles."""

import contextlib
import random

import pytest
from msgspec.structs import replace

from kinmul.ledger import dump
from kinmul.ledger.records import room
from kinmul.ledger.records.ownership import Fenced, JobProgress
from tests.ledger.desk import TILES, Desk

WRITTEN = """SELECT coalesce(sum(segments.size_bytes), 0)::int FROM segments JOIN jobs ON id = job_id
WHERE NOT deleted AND (job_id, tile) NOT IN (SELECT job_id, tile FROM unarchived_segments)"""


class Growing:
    """Plays the owner of every job."""

    def __init__(self, desk: Desk, measured: bool = False) -> None:
        self.desk, self.measured = desk, measured
        self.ledger = desk.open(store_bytes=0 if measured else 10_000)
        self.sizes: dict[str, list[int]] = {}
        self.running: dict[str, int] = {}

    async def start(self, *sizes: int, reserved: int = 256) -> str:
        job = await self.desk.job(minimum=7, size=reserved)
        self.sizes[job.id] = list(sizes)
        await self.claim()
        return job.id

    async def claim(self) -> list[str]:
        if self.measured:
            [written] = self.desk.server.sql(WRITTEN)
            room.report(self.desk.server.config, 10_000, 10_000, 10_000 - written)
        claims = await self.desk.claim(through=self.ledger)
        self.running |= {claim.job_id: claim.epoch for claim in claims}
        return [claim.job_id for claim in claims]

    async def commit(self, job: str) -> bool:
        """Whether the job's next tile was taken."""
        number, epoch = (await self.ledger.jobs.get("ann", job)).tiles_committed, self.running.pop(job)
        tile = replace(TILES[number], size=self.sizes[job][number])
        with contextlib.suppress(Fenced):
            await self.ledger.ownership.commit(job, epoch, [tile], JobProgress(), finished=number == 3)
            if number < 3:
                self.running[job] = epoch
            return True
        return False

    async def run(self, seed: int = 0) -> list[str]:
        """Goes on in a random order until no job can. A table expires as soon as it is done."""
        draw, ends = random.Random(seed), {}
        for _ in range(100):
            await self.claim()
            if not self.running:
                return [ends.get(job) for job in self.sizes]
            await self.commit(job := draw.choice([each for each in self.sizes if each in self.running]))
            await self.desk.archive()
            ends[job] = (await self.ledger.jobs.get("ann", job)).state
            if ends[job] != "running":
                await self.ledger.jobs.delete("ann", job)
                await self.ledger.garbage.collect()
        raise AssertionError("the jobs stop and start without end")


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("jobs", "tile", "reserved"), [(2, 1800, 2000), (3, 1500, 256), (4, 1000, 1200)])
async def test_answers_that_fit_only_one_at_a_time_all_end(
    desk: Desk, jobs: int, tile: int, reserved: int, seed: int
):
    growing = Growing(desk)
    for _ in range(jobs):
        await growing.start(*[tile] * 4, reserved=reserved)
    assert await growing.run(seed) == ["done"] * jobs


async def test_a_small_answer_passes_those_that_wait(desk: Desk):
    growing = Growing(desk)
    first, second = [await growing.start(*[1800] * 4) for _ in range(2)]
    assert [await growing.commit(job) for job in (first, second, first, first, second)] == [
        *[True] * 4,
        False,
    ]
    assert await growing.claim() == [] and (await growing.ledger.jobs.get("ann", second)).short_of_bytes
    small = await growing.start(*[100] * 4)
    assert [await growing.commit(small) for _ in range(4)] == [True] * 4
    await growing.ledger.jobs.cancel("ann", first)
    assert await growing.claim() == [second]


@pytest.mark.parametrize("reserved", [256, 3100])
async def test_an_answer_that_began_densely_neither_waits_nor_fails(desk: Desk, reserved: int):
    growing = Growing(desk)
    first, second = await growing.start(*[500] * 4), await growing.start(3000, 10, 10, 10, reserved=reserved)
    assert [await growing.commit(job) for _ in range(4) for job in (first, second)] == [True] * 8


async def test_an_answer_keeps_the_budget_that_it_fits(desk: Desk):
    growing = Growing(desk)
    first, second = await growing.start(*[500] * 4), await growing.start(3000, 10, 10, 10, reserved=3100)
    assert await growing.commit(first) and await growing.commit(second)
    await growing.ledger.cohorts.begin("bob", "it stays", 1, 1, 5500)
    assert await growing.run() == ["done"] * 2


async def test_an_answer_whose_first_tile_suggests_too_much_only_waits(desk: Desk):
    growing = Growing(desk)
    job = await growing.start(3000, 10, 10, 10)
    upload = await growing.ledger.cohorts.begin("bob", "most of the store", 1, 1, 6500)
    assert not await growing.commit(job) and await growing.run() == [None]
    await growing.ledger.cohorts.delete("bob", upload.id)
    assert await growing.run() == ["done"]


async def test_two_answers_that_wait_for_an_upload_both_end(desk: Desk):
    growing = Growing(desk)
    for _ in range(2):
        assert await growing.commit(await growing.start(*[1000] * 4))
    upload = await growing.ledger.cohorts.begin("bob", "most of the store", 1, 1, 6500)
    assert await growing.run() == ["running"] * 2
    await growing.ledger.cohorts.delete("bob", upload.id)
    assert await growing.run() == ["done"] * 2


@pytest.mark.parametrize("measured", [False, True])
@pytest.mark.parametrize(
    ("tiles", "committed", "upload_bytes"),
    [((1400, 1250), 2, 1500), ((1700, 1350), 2, 2200), ((1900, 1050), 1, 2900), ((1900, 800), 1, 3800)],
)
async def test_two_answers_that_an_upload_crowds_for_a_while_both_end(
    desk: Desk, tiles: tuple[int, int], committed: int, upload_bytes: int, measured: bool
):
    growing = Growing(desk, measured)
    for size in tiles:
        job = await growing.start(*[size] * 4)
        for _ in range(committed):
            if job in growing.running:
                await growing.commit(job)
    upload = await growing.ledger.cohorts.begin("bob", "a part of the store", 1, 1, upload_bytes)
    before = await growing.run()
    await growing.ledger.cohorts.delete("bob", upload.id)
    after = await growing.run()
    assert [late or early for early, late in zip(before, after, strict=True)] == ["done"] * 2


async def test_room_that_is_only_reserved_puts_no_answer_ahead(desk: Desk):
    growing = Growing(desk)
    assert await growing.commit(await growing.start(*[2000] * 4))
    assert await growing.commit(await growing.start(*[1950] * 4, reserved=2500))  # within its budget
    assert await growing.run() == ["done"] * 2
    assert desk.server.sql("SELECT id FROM jobs ORDER BY ended_at") == list(growing.sizes)


@pytest.mark.parametrize("measured", [False, True])
@pytest.mark.parametrize(
    ("tiles", "committed", "upload_bytes"), [((800, 800, 800, 5000), 3, 1), ((1000,) * 4, 2, 4000)]
)
async def test_answers_that_each_hold_the_room_that_the_other_needs_both_end(
    desk: Desk, tiles: tuple[int, ...], committed: int, upload_bytes: int, measured: bool
):
    growing = Growing(desk, measured)
    for _ in range(2):
        job = await growing.start(*tiles)
        assert [await growing.commit(job) for _ in range(committed)] == [True] * committed
    await growing.ledger.cohorts.begin("bob", "it stays", 1, 1, upload_bytes)
    assert await growing.run() == ["done"] * 2


async def test_a_job_that_starts_again_has_a_name_that_was_never_deleted(desk: Desk, tmp_path):
    growing, ledger = Growing(desk), desk.ledger
    first, second = [await growing.start(800, 800, 800, 5000) for _ in range(2)]
    for _ in range(3):
        assert await growing.commit(first)
    tiles = [replace(tile, size=size) for tile, size in zip(TILES, growing.sizes[second], strict=True)]
    progress = JobProgress(stripes_done=3, slow_because="\0")
    await ledger.ownership.commit(second, 1, tiles[:3], progress, finished=False)
    with pytest.raises(Fenced):
        await growing.ledger.ownership.commit(second, 1, tiles[3:], JobProgress(), finished=True)
    del growing.running[second]
    [*_, earlier] = await ledger.archive.backlog({})
    assert not await growing.commit(first) and await growing.claim() == [first]
    assert {each for each in await desk.tombstones() if "tables/" in each} == {f"tables/{second}"}
    assert await ledger.archive.needed([second]) == set()
    assert (await ledger.users.accounts("ann"))[0].stored_bytes == 2 * 80 + 7400

    await ledger.jobs.cancel("ann", first)
    [claim] = await desk.claim(through=growing.ledger)
    assert claim.table_id != second and not claim.done and claim.stripes_shown == 3
    await growing.ledger.ownership.commit(second, claim.epoch, tiles, JobProgress(), finished=True)
    await ledger.archive.archived(earlier.tiles)  # late news of the first attempt
    [table] = await ledger.archive.backlog({})
    assert [tile.table_id for tile in table.tiles] == [claim.table_id] * 4
    assert await ledger.archive.needed([second, claim.table_id]) == {claim.table_id}
    await desk.archive()
    placed = await ledger.tables.locate("ann", second, [0])
    assert [placed[0]] == await ledger.segments.named(claim.table_id, [0])
    assert placed[0].table_id == claim.table_id
    assert {name for name, _ in dump.write(desk.server.config, tmp_path).tiles} == {claim.table_id}
    await ledger.jobs.delete("ann", second)
    assert f"tables/{claim.table_id}" in await desk.tombstones()


async def test_an_answer_that_has_waited_for_room_does_not_pass_a_quota_that_has_filled_meanwhile(desk: Desk):
    growing = Growing(desk)
    growing.ledger = ledger = desk.open(store_bytes=10_000, quota_bytes=7000)
    job = await growing.start(3000, 10, 10, 10)
    upload = await ledger.cohorts.begin("bob", "most of the store", 1, 1, 6500)
    assert not await growing.commit(job)
    await ledger.cohorts.delete("bob", upload.id)
    await ledger.cohorts.begin("ann", "most of her quota", 1, 1, 5000)
    assert await growing.claim() == [job] and (await ledger.users.accounts("ann"))[0].stored_bytes <= 7000
    assert not await growing.commit(job) and "quota" in (await ledger.jobs.get("ann", job)).error


async def test_workers_need_not_keep_the_refused_tiles_of_a_job_that_waits(desk: Desk):
    growing = Growing(desk)
    job = await growing.start(*[1000] * 4)
    assert await growing.commit(job)
    upload = await growing.ledger.cohorts.begin("bob", "most of the store", 1, 1, 7500)
    assert not await growing.commit(job)
    assert await growing.ledger.archive.needed([job]) == {job}, "its first tile is not archived yet"
    await desk.archive()
    assert await growing.ledger.archive.needed([job]) == set()
    await growing.ledger.cohorts.delete("bob", upload.id)
    assert await growing.claim() == [job] and await growing.ledger.archive.needed([job]) == {job}


async def test_of_two_answers_that_fill_a_store_of_unknown_size_the_older_goes_on(desk: Desk, ledger):
    older, younger = [(await desk.job(minimum=7)).id for _ in range(2)]
    claims = await desk.claim()
    for claim in claims:
        await ledger.ownership.commit(claim.job_id, claim.epoch, TILES[:2], JobProgress(), finished=False)
        await ledger.archive.refused(claim.job_id, "the store is full")
    for claim in claims:
        with pytest.raises(Fenced):
            await ledger.ownership.commit(claim.job_id, claim.epoch, TILES[2:], JobProgress(), finished=True)
    assert not await desk.claim()
    desk.server.sql("UPDATE jobs SET accepted_at = accepted_at - interval '25 h'")
    [claim] = await desk.claim()
    assert claim.job_id == older and f"tables/{younger}" in await desk.tombstones()
    await ledger.ownership.commit(older, claim.epoch, TILES[2:], JobProgress(), finished=True)
    await desk.archive()
    assert (await ledger.jobs.get("ann", older)).state == "done" and len(await desk.claim()) == 1
