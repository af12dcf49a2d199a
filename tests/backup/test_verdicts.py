"""The scrub and the backup call lost what is lost, in time, and nothing else."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from kinmul.coordinator import maintenance, scrub
from kinmul.coordinator.cohorts import growing
from kinmul.coordinator.results import examiner
from kinmul.data import chunks
from kinmul.errors import Refused, Unavailable
from kinmul.integrity import bucket
from kinmul.ledger.fairness import on_behalf_of
from kinmul.ledger.records.ownership import JobProgress
from kinmul.ops import doctor
from kinmul.ops.backup import transfer
from kinmul.ops.backup.archive import Archive
from kinmul.store import keys
from kinmul.store.client import GivenUp, Missing, Store
from tests.backup.test_claims import CHUNK, Site, buckets, sites  # noqa: F401 (fixtures)
from tests.ledger.conftest import server  # noqa: F401 (a fixture)
from tests.ledger.desk import TILES
from tests.ledger.test_erased_inputs import erase_ann


@pytest.fixture
def site(sites: list[Site]) -> Site:  # noqa: F811
    return sites[0]


def service_of(site: Site, store: Store | None = None, **policy: float) -> Mock:
    config = replace(site.config, policy=replace(site.config.policy, **policy))
    return Mock(ledger=site.desk.ledger, store=store or site.store, config=config, examiner=AsyncMock())


async def scrub_all(site: Site, store: Store | None = None, **policy: float) -> list[str]:
    """Reads the cohorts that are due, and returns what the doctor then says of them."""
    while await scrub.scrub_cohorts(service_of(site, store, **policy)) != scrub.IDLE_S:
        pass
    return await asyncio.to_thread(doctor._cohorts, site.config)


def let_pass(site: Site, interval: str) -> None:
    for table in "cohorts", "segments":
        site.desk.server.sql(f"UPDATE {table} SET checked_at = checked_at - interval '{interval}'")


@pytest.mark.parametrize(("age", "hurries"), [("24 h 10 min", False), ("48 h", True)])
async def test_the_scrub_rests_only_while_it_is_on_time(site: Site, age: str, hurries: bool):
    await site.unarchived_table()
    await site.desk.archive()
    let_pass(site, age)
    assert (await scrub.scrub_tiles(service_of(site)) == 0) == hurries
    assert bool(await asyncio.to_thread(list, doctor._scrub(site.config))) == hurries


async def test_what_falls_due_during_an_outage_is_read_soon_after_it(site: Site):
    await site.store.delete_prefix(keys.chunks_of(await site.upload()))
    let_pass(site, "25 h")
    with pytest.raises(Unavailable):
        await scrub_all(site, Mock(get_chunk=AsyncMock(side_effect=Unavailable("no answer"))))
    let_pass(site, "11 min")
    assert await scrub_all(site)


async def test_a_chunk_that_only_the_wrong_disk_lacked_is_not_lost(site: Site):
    await site.upload()
    let_pass(site, "25 h")
    store, misses = site.store, [Missing("by an old disk")]

    async def miss_once(key, digest):
        if misses:
            raise misses.pop()
        return await site.store.get_chunk(key, digest)

    store.get_chunk = miss_once
    assert not await scrub_all(site, store) and not misses


async def test_an_append_calls_no_cohort_damaged_after_one_miss_or_while_it_is_out_of_reach(site: Site):
    cohort, store = await site.upload(), site.store
    store.get_chunk = AsyncMock(side_effect=[Missing("by an old disk"), Mock(packed=CHUNK), GivenUp("500")])
    assert await growing._read(site.desk.ledger, store, cohort, chunks.digest(CHUNK)) == CHUNK
    with pytest.raises(Unavailable, match="out of reach"):
        await growing._read(site.desk.ledger, store, cohort, chunks.digest(CHUNK))


async def test_a_cohort_that_a_job_finds_rotten_is_scrubbed_at_once(site: Site):
    key = keys.cohort_chunk(cohort := await site.upload(), chunks.digest(CHUNK))
    await site.store.delete([key])
    await site.store.put(key, b"rot")
    assert not await scrub_all(site)
    failure = f"the store has lost a part of cohort {cohort}; upload it again ({key} fails its hash)"
    await bucket.confirm_loss(site.desk.ledger, site.store, failure)
    assert cohort in "".join(await scrub_all(site))
    with pytest.raises(Refused, match="nothing was appended"):
        await growing.require_sound(site.desk.ledger, Mock(id=cohort))


@pytest.mark.parametrize("cohort", ["sound", "damaged"])
async def test_one_rotten_tile_has_the_tables_others_examined(site: Site, monkeypatch, cohort: str):
    monkeypatch.setattr(maintenance, "LISTING_S", 600)
    job, ledger, service = await site.unarchived_table(), site.desk.ledger, service_of(site)
    await site.desk.archive()
    for each in await ledger.tables.segments(job):
        await site.store.put(keys.table_tile(*each.place), b"?")
    if cohort == "damaged":
        site.desk.server.sql("UPDATE cohorts SET damage = 'rot'")
    service.examiner.is_intact.side_effect = lambda placed: placed.tile == 2
    verdict = await maintenance.examine(service, (await ledger.tables.locate("ann", job, [0]))[0], 0)
    assert site.desk.server.sql("SELECT tile FROM segments WHERE good") == [2]
    assert ("upload the same genotypes" in verdict.message) == (cohort == "damaged")


async def test_the_real_examiner_tells_a_sound_tile_from_rotten_and_missing_ones(site: Site, monkeypatch):
    monkeypatch.setattr(maintenance, "LISTING_S", 600)
    job, ledger, service = await site.unarchived_table(), site.desk.ledger, service_of(site)
    await site.desk.archive()
    site.desk.server.sql(f"UPDATE segments SET digest = '{chunks.digest(b'sound')}' WHERE tile = 2")
    placed = await ledger.tables.locate("ann", job, [0, 1, 2])
    for tile, content in (1, b"rotten"), (2, b"sound"):
        await site.store.put(keys.table_tile(*placed[tile].place), content)
    service.examiner = examiner.Examiner(site.store)
    assert (await maintenance.examine(service, placed[2], 2)).outcome == "intact"
    assert (await maintenance.examine(service, placed[0], 0)).outcome == "repairing"
    assert site.desk.server.sql("SELECT tile FROM segments WHERE good") == [2]


async def test_one_users_reports_do_not_keep_out_anothers():
    shared = examiner.Examiner(AsyncMock())

    async def report(user, tile):
        with on_behalf_of(user):
            return await shared.is_intact(Mock(place=(user, tile)))

    flood = [report("ann", tile) for tile in range(examiner.WAITING + 1)]
    *_, last, other = await asyncio.gather(*flood, report("bob", 0), return_exceptions=True)
    assert isinstance(last, Unavailable) and other is True and await report("ann", 0)


async def test_a_backup_loses_nothing_if_users_delete_during_each_of_its_rounds(
    sites: list[Site],  # noqa: F811
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
):
    (site, copy), fetch_all = sites, transfer._Fetcher.fetch_all
    kept, passing = await site.upload(), [await site.upload()]

    async def delete_first(*arguments):
        await site.delete(passing.pop())
        passing.append(await site.upload())
        return await fetch_all(*arguments)

    monkeypatch.setattr(transfer._Fetcher, "fetch_all", delete_first)
    await copy.restore(await site.back_up(tmp_path))
    assert copy.desk.server.sql("SELECT id FROM cohorts WHERE state = 'ready'") == [kept]
    assert await copy.objects(kept) == 2


@pytest.mark.parametrize("owner", ["deletes it", "is erased"])
async def test_a_backup_that_has_neither_a_results_tiles_nor_its_cohort_calls_them_lost(
    site: Site, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, owner: str
):
    monkeypatch.setattr(transfer, "_ARCHIVE_STALLED_S", 0)
    desk, cohort = site.desk, await site.upload()
    await desk.furnish()
    await desk.enrol_holders()
    desk.server.sql(f"UPDATE cohorts SET user_name = 'ann', shared = true WHERE id = '{cohort}'")
    job = (await desk.job((await desk.ledger.cohorts.find("bob", cohort))[cohort].facts, user="bob")).id
    [claim] = await desk.claim()
    await desk.ledger.ownership.commit(job, claim.epoch, TILES, JobProgress(), finished=True)
    await (erase_ann(desk) if owner == "is erased" else desk.ledger.cohorts.delete("ann", cohort))
    with (archive := Archive(tmp_path)).locked(writing=True):
        report = await transfer.back_up(site.config, archive, progress=Mock())
    lost = [keys.table_tile(job, tile.digest) for tile in TILES] if owner == "is erased" else []
    assert report.unarchived == len(TILES) and report.lost == lost
