"""What was under way when the ledger went back, by a restore or by `accept-loss`."""

from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from kinmul.coordinator import maintenance
from kinmul.errors import Refused
from kinmul.ledger import dump
from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.ledger.records.ownership import JobProgress
from kinmul.ops.backup import transfer
from kinmul.planning.plan import CohortFacts
from kinmul.protocol.models import OVERTAKEN
from kinmul.store import keys
from tests.backup.test_accepting import accept, go_back, site  # noqa: F401 (a fixture)
from tests.backup.test_claims import Site, buckets, sites  # noqa: F401 (fixtures)
from tests.ledger.conftest import server  # noqa: F401 (a fixture)
from tests.ledger.desk import TILES
from tests.ledger.test_growing_answers import Growing

JOB_TABLES = "jobs", "segments", "unarchived_segments", "tombstones"


class Past:
    """Takes a site back to the moment at which this was made."""

    def __init__(self, site: Site, tables: tuple[str, ...], folder: Path) -> None:  # noqa: F811
        self.site, self.tables = site, tables
        self.dumped = dump.write(site.config, folder)
        for table in "users", *tables:
            site.desk.server.sql(f"CREATE TABLE past_{table} AS TABLE {table}")

    async def by_accepting(self) -> Site:
        sql = self.site.desk.server.sql
        for table in reversed(self.tables):
            sql(f"DELETE FROM {table}")
        for table in self.tables:
            columns = ", ".join(sql(dump._COLUMNS.replace("%s", f"'{table}'")))
            sql(f"INSERT INTO {table} ({columns}) SELECT {columns} FROM past_{table}")
        sql("UPDATE users SET namings = past.namings FROM past_users past WHERE users.name = past.name")
        await go_back(self.site, "ledger")
        await accept(self.site, keep_access=True)
        return self.site

    async def by_restoring(self, into: Site) -> Site:
        dump.load(into.config, self.dumped.rows, self.dumped.migrations, [], keep_access=True)
        return into


@pytest.mark.parametrize("way", ["restore", "accept-loss"])
@pytest.mark.parametrize("late", ["deletion", "share", "share with all", "naming"])
async def test_a_request_from_before_undoes_no_later_change(
    sites: list[Site],  # noqa: F811
    site: Site,  # noqa: F811
    tmp_path: Path,
    way: str,
    late: str,
):
    await site.desk.furnish()
    cohort, old = (await site.desk.cohort(name="york")).id, site.desk.ledger
    upload = await old.cohorts.begin("ann", "its key", 8, 40, 80)
    past = Past(site, ("cohorts", "used_names", "turns"), tmp_path)
    for _ in range(5):
        key = await old.users.issue_key()
    revision = (await old.cohorts.change("ann", cohort, "leeds", None)).revision
    namings = (await old.cohorts.begin("ann", "its key", 8, 40, 80)).namings

    now = await (past.by_restoring(sites[1]) if way == "restore" else past.by_accepting())
    ledger = now.desk.ledger
    if late == "naming":
        newer = await now.desk.cohort(name="york")
        facts = CohortFacts(id=upload.id, digest="d" * 64, samples=8, markers=40, max_square_norm=160)
        await ledger.cohorts.complete(
            "ann", facts, PackedLabels({}, b"", b""), "york", False, namings=namings
        )
        assert (await ledger.cohorts.find("ann", "york"))["york"].facts == newer
        return
    await ledger.sharing.unshare("ann", cohort, None, await ledger.users.issue_key())
    if late == "share with all":
        assert not await ledger.cohorts.change("ann", cohort, None, True, revision)
    else:
        with pytest.raises(Refused, match=OVERTAKEN):
            await (
                ledger.sharing.share("ann", cohort, "bob", key)
                if late == "share"
                else ledger.cohorts.delete("ann", cohort, key=key)
            )
    assert await ledger.cohorts.find("ann", cohort) and not await ledger.cohorts.find("bob", cohort)
    assert await ledger.sharing.share("ann", cohort, "bob", await ledger.users.issue_key())


async def test_a_share_that_was_overtaken_before_the_backup_stays_void(
    sites: list[Site],  # noqa: F811
    site: Site,  # noqa: F811
    tmp_path: Path,
):
    await site.desk.furnish()
    cohort, given_up = (await site.desk.cohort()).id, await site.desk.ledger.users.issue_key()
    await site.desk.ledger.sharing.unshare("ann", cohort, None, await site.desk.ledger.users.issue_key())
    sharing = (await Past(site, (), tmp_path).by_restoring(sites[1])).desk.ledger.sharing
    assert await sharing.is_void("ann", cohort, given_up)
    with pytest.raises(Refused, match=OVERTAKEN):
        await sharing.share("ann", cohort, "bob", given_up)


async def crowded(site: Site) -> tuple[Growing, str, str]:  # noqa: F811
    """Two running jobs, whose answers do not fit side by side."""
    await site.desk.furnish()
    await site.desk.enrol_holders()
    growing = Growing(site.desk)
    first, second = [await growing.start(800, 800, 800, 5000) for _ in range(2)]
    assert all([await growing.commit(job) for job in (first, second) for _ in range(3)])
    await site.desk.archive()
    return growing, first, second


async def restart(site: Site, growing: Growing, first: str, second: str) -> None:  # noqa: F811
    await site.store.put(keys.table_tile(second, "tile"), b"?")
    assert not await growing.commit(second) and not await growing.commit(first)
    assert await growing.claim() == [first]
    await maintenance.empty_prefixes(site.desk.ledger, site.store)
    assert not await site.store.keys(f"tables/{second}/")


async def assert_starts_again(site: Site, first: str, second: str) -> None:  # noqa: F811
    ledger = site.desk.ledger
    assert (await ledger.jobs.get("ann", second)).state == "running"
    await ledger.jobs.cancel("ann", first)
    [claim] = await site.desk.claim()
    assert claim.job_id == second and claim.table_id != second and not claim.done
    await ledger.ownership.commit(second, claim.epoch, TILES, JobProgress(), finished=True)
    assert (await ledger.jobs.get("ann", second)).state == "done"
    assert f"tables/{claim.table_id}" not in await site.desk.tombstones()


@pytest.mark.parametrize("then", ["goes on", "is cancelled"])
async def test_a_job_that_gave_its_room_back_in_the_lost_time_is_not_taken_for_cancelled(
    site: Site,  # noqa: F811
    tmp_path: Path,
    then: str,
):
    growing, first, second = await crowded(site)
    past, ledger = Past(site, JOB_TABLES, tmp_path), site.desk.ledger
    await restart(site, growing, first, second)
    if then == "is cancelled":
        [table] = site.desk.server.sql(f"SELECT id || attempt FROM jobs WHERE id = '{second}'")
        await site.store.put(keys.table_tile(table, "tile"), b"?")
        await ledger.jobs.cancel("ann", second)
        await ledger.garbage.collect()
        await maintenance.empty_prefixes(ledger, site.store)
    await past.by_accepting()
    if then == "goes on":
        await assert_starts_again(site, first, second)
    else:
        assert (await ledger.jobs.get("ann", second)).state == "cancelled"


async def test_nor_is_one_that_did_so_during_a_backup(
    sites: list[Site],  # noqa: F811
    site: Site,  # noqa: F811
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
):
    growing, first, second = await crowded(site)
    dumped = dump.write(site.config, tmp_path)
    await restart(site, growing, first, second)

    def as_before(_, draft: Path) -> dump.Dump:
        for file in dumped.files:
            (draft / file.name).write_bytes(file.read_bytes())
        history = site.desk.server.sql("SELECT name FROM snapshots")
        return dump.Dump(**vars(dumped) | {"history": history, "files": sorted(draft.iterdir())})

    monkeypatch.setattr(dump, "write", as_before)
    lost = {keys.table_tile(second, "0" * 64)}
    monkeypatch.setattr(transfer._Fetcher, "fetch_all", AsyncMock(return_value=lost))
    await sites[1].restore(await site.back_up(tmp_path / "backup"))
    await sites[1].desk.enrol_holders()
    await assert_starts_again(sites[1], first, second)
