"""A ledger and its restored copy know the same IDs, so neither deletes anything in the other's bucket."""

import asyncio
import contextlib
import secrets
import shutil
import sys
import time
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from kinmul.config import Config
from kinmul.coordinator import maintenance
from kinmul.coordinator.results.archiver import Archiver
from kinmul.coordinator.results.examiner import Examiner
from kinmul.data import chunks
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.integrity import bucket, claims, marks
from kinmul.ledger import dump
from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.ledger.records.garbage import live_prefixes
from kinmul.ledger.records.ownership import JobProgress
from kinmul.ops import doctor
from kinmul.ops.backup import transfer
from kinmul.ops.backup.archive import Archive
from kinmul.ops.backup.choice import choose
from kinmul.ops.nodes import last_tiles
from kinmul.planning.plan import CohortFacts
from kinmul.protocol.tiles import Copied, Copy
from kinmul.store import keys
from kinmul.store.client import Store
from kinmul.worker.segments.archiving import Copier
from kinmul.worker.segments.tile_files import TileFiles
from tests.ledger.conftest import server  # noqa: F401 (a fixture)
from tests.ledger.desk import Desk, Server, verified
from tests.ledger.test_own_postgresql import Database
from tests.store import permitted
from tests.store.rig import Stores

CHUNK = bytes(80)


@dataclass
class Site:
    """A ledger and a bucket, without a coordinator, so that the test decides when the collector runs."""

    desk: Desk
    bucket_of: Config

    @classmethod
    async def new(cls, server: Server, bucket_of: Config) -> "Site":  # noqa: F811
        """A new ledger, and the bucket made as good as new."""
        site = cls(Desk(Database(server)), bucket_of)
        await site.desk.ledger.migrate()
        for prefix in (*keys.DATA, keys.LEDGERS, keys.MARKS, keys.RESTORES):
            await site.store.delete_prefix(prefix)
        return site

    @property
    def config(self) -> Config:
        return msgspec.structs.replace(self.bucket_of, external=self.desk.server.config.external)

    @property
    def store(self) -> Store:
        return Store(self.config)

    async def upload(self, key: str | None = None) -> str:
        cohorts, digest = self.desk.ledger.cohorts, chunks.digest(CHUNK)
        upload = await cohorts.begin("admin", key or secrets.token_hex(4), 8, 40, 80)
        index = chunks.write_index(8, 40, [digest])
        for data in CHUNK, index:
            await self.store.put(keys.cohort_chunk(upload.id, chunks.digest(data)), data)
        facts = CohortFacts(
            id=upload.id, digest=chunks.digest(index), samples=8, markers=40, max_square_norm=0
        )
        await cohorts.complete("admin", facts, PackedLabels({}, b"", b""), None, False)
        return upload.id

    async def unarchived_table(self) -> str:
        await self.desk.furnish()
        await self.desk.enrol_holders()
        return await self.desk.done()

    def unarchived(self) -> int:
        return len(self.desk.server.sql("SELECT tile FROM unarchived_segments"))

    def load_rows_of(self, original: "Site", folder: Path) -> None:
        """A restore of the ledger alone."""
        dump.begin_snapshot(original.config, "first")
        dumped = dump.write(original.config, folder)
        dump.load(self.config, dumped.rows, dumped.migrations, dumped.history)

    async def start(self) -> None:
        await maintenance.claim_bucket(SimpleNamespace(ledger=self.desk.ledger, store=self.store))

    async def delete(self, cohort: str) -> None:
        assert await self.desk.ledger.cohorts.delete("admin", cohort)
        await self.desk.ledger.garbage.collect()
        await maintenance.empty_prefixes(self.desk.ledger, self.store)

    async def objects(self, cohort: str) -> int:
        return len(await self.store.keys(keys.chunks_of(cohort)))

    async def back_up(self, folder: Path) -> Archive:
        with (archive := Archive(folder)).locked(writing=True):
            report = await transfer.back_up(self.config, archive, progress=lambda *_: None)
        assert not report.lost
        return archive

    async def restore(self, archive: Archive, progress: transfer.Progress = lambda *_: None) -> None:
        await transfer.restore(self.config, archive, None, despite_damage=False, progress=progress)

    async def findings(self) -> str:
        return " ".join(await asyncio.to_thread(doctor._bucket, self.config))


class Holders:
    """The pool and the engine of an archiver. Its workers copy whatever is asked to `store`."""

    def __init__(self, site: Site) -> None:
        self.asked, self.store, self.live_count = 0, site.store, 2
        self.sessions = {
            name: SimpleNamespace(member=SimpleNamespace(actor=name), answering=True, releases=[])
            for name in ("maker", "checker")
        }
        self.archiver = Archiver(site.config, site.desk.ledger, site.store, self, self, None, lambda: None)
        self.archiver._running = True

    async def call(self, actor: str, method: str, request: bytes) -> bytes:
        tiles = msgspec.msgpack.decode(request, type=Copy).tiles
        self.asked += len(tiles)
        for job, digest, _ in tiles:
            await self.store.put(keys.table_tile(job, digest), b"?")
        return msgspec.msgpack.encode(Copied(stored=tuple(range(len(tiles)))))

    async def copy_backlog(self) -> None:
        await self.archiver._read_backlog()
        self.archiver._plan()
        while self.archiver._tasks:
            await asyncio.wait(self.archiver._tasks)


@pytest.fixture(scope="module")
def buckets(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Config]]:
    with (
        Stores.of(tmp_path_factory.mktemp("one"), 1) as one,
        Stores.of(tmp_path_factory.mktemp("two"), 1) as two,
    ):
        yield [one.config, two.config]


@pytest.fixture
async def sites(server: Server, buckets: list[Config]) -> AsyncIterator[list[Site]]:  # noqa: F811
    """Two new ledgers, each with an empty bucket."""
    made = [await Site.new(server, config) for config in buckets]
    yield made
    for site in made:
        site.desk.close()


@pytest.mark.parametrize("intruder", ["original", "copy"])
async def test_neither_collects_nor_uploads_in_the_others_bucket(
    sites: list[Site], tmp_path: Path, intruder: str
):
    original, copy = sites
    cohort = await original.upload()
    await original.start()
    await copy.restore(await original.back_up(tmp_path))
    guest, host = sites if intruder == "original" else reversed(sites)
    astray = Site(guest.desk, host.bucket_of)

    with pytest.raises(claims.ForeignBucket):
        await astray.delete(cohort)
    guest.desk.server.sql("UPDATE tombstones SET scans = 1")
    with pytest.raises(claims.ForeignBucket):
        await maintenance.OrphanScan().sweep_page(guest.desk.ledger, host.store)
    with pytest.raises(claims.ForeignBucket):
        await bucket.claim(guest.desk.ledger, host.store)
    assert await host.objects(cohort) == 2 and "belongs to another ledger" in await astray.findings()

    await maintenance.OrphanScan().sweep_page(guest.desk.ledger, guest.store)
    await host.delete(cohort)
    assert [(await site.objects(cohort), await site.findings()) for site in sites] == [(0, "")] * 2


@pytest.mark.parametrize("bucket_was", ["never claimed", "another's", "restored from another's snapshot"])
async def test_a_ledger_that_shares_no_id_with_another_raises_no_alarm(
    server: Server,  # noqa: F811
    sites: list[Site],
    tmp_path: Path,
    bucket_was: str,
):
    earlier, copy = sites
    kept = await earlier.upload()
    if bucket_was != "never claimed":
        await earlier.start()
    if restored := bucket_was.startswith("restored"):
        await copy.restore(await earlier.back_up(tmp_path / "earlier"))
    unrelated = msgspec.structs.replace((copy if restored else earlier).bucket_of, cluster_id="unrelated")
    sites.append(new := Site(Desk(Database(server)), unrelated))
    await new.desk.ledger.migrate()
    await new.back_up(tmp_path / "new")
    await new.delete(cohort := await new.upload())
    assert (await new.objects(cohort), await new.objects(kept), await new.findings()) == (0, 2, "")


async def test_renaming_snapshots_does_not_change_which_is_the_latest(sites: list[Site], tmp_path: Path):
    original, copy = sites
    await original.upload()
    snapshots = tmp_path / "snapshots"
    [first] = (await original.back_up(tmp_path)).names()
    (snapshots / first).rename(snapshots / "published")
    [second] = set((archive := await original.back_up(tmp_path)).names()) - {"published"}
    assert choose(archive, None) == second

    shutil.rmtree(snapshots / second)
    await copy.restore(archive)
    [third] = set((await copy.back_up(tmp_path)).names()) - {"published"}
    [fourth] = set((await copy.back_up(tmp_path)).names()) - {"published", third}
    shutil.rmtree(snapshots / "published")
    (snapshots / fourth).rename(snapshots / "published")
    assert choose(archive, None) == "published"


async def test_what_a_restore_has_brought_back_is_no_longer_called_damaged(sites: list[Site], tmp_path: Path):
    (original, copy), digest = sites, chunks.digest(CHUNK)
    rescued, gone, ledger = await original.upload(), await original.upload(), original.desk.ledger
    await original.desk.enrol_holders()
    facts, jobs = (await ledger.cohorts.find("admin", rescued))[rescued].facts, []
    for _ in range(2):
        jobs.append(job := (await original.desk.job(facts, user="admin")).id)
        [claim], tiles = await original.desk.claim(), [verified(tile, digest) for tile in range(4)]
        await ledger.ownership.commit(job, claim.epoch, tiles, JobProgress(), finished=True)
        await original.store.put(keys.table_tile(job, digest), CHUNK)
    await original.desk.archive()
    original.desk.server.sql(
        "UPDATE cohorts SET damage = 'lost'; UPDATE segments SET good = tile > 0; "
        "UPDATE jobs SET error = 'lost'"
    )
    archive = await original.back_up(tmp_path)
    for key in keys.cohort_chunk(gone, digest), keys.table_tile(jobs[1], digest):
        (tmp_path / "objects" / key).unlink()
    await transfer.restore(copy.config, archive, None, despite_damage=True, progress=lambda *_: None)
    assert copy.desk.server.sql("SELECT id FROM cohorts WHERE damage IS NOT NULL") == [gone]
    assert copy.desk.server.sql("SELECT id FROM jobs WHERE error IS NOT NULL") == [jobs[1]]
    assert copy.desk.server.sql("SELECT job_id FROM segments WHERE NOT good") == [jobs[1]]


async def test_a_cohort_that_rotted_in_the_backup_is_called_damaged(sites: list[Site], tmp_path: Path):
    original, copy = sites
    _, rotten = await original.upload(), await original.upload()
    archive = await original.back_up(tmp_path)
    (tmp_path / "objects" / keys.cohort_chunk(rotten, chunks.digest(CHUNK))).write_bytes(b"rot")
    await transfer.restore(copy.config, archive, None, despite_damage=True, progress=lambda *_: None)
    assert [cohort for cohort, *_ in await copy.desk.ledger.cohorts.damaged(10)] == [rotten]


async def test_a_new_store_is_not_called_full_since_the_former_one_was(sites: list[Site], tmp_path: Path):
    original, copy = sites
    await original.desk.ledger.archive.refused(await original.unarchived_table(), "the store is full")
    with pytest.raises(Refused, match="the store is full"):
        await original.upload()
    copy.load_rows_of(original, tmp_path)
    await copy.upload()


async def test_an_interrupted_restore_can_be_repeated(sites: list[Site], tmp_path: Path):
    def interrupt(*_: int) -> None:
        raise Unavailable("interrupted")

    original, copy = sites
    cohort = await original.upload()
    archive = await original.back_up(tmp_path)
    with pytest.raises(Unavailable, match="interrupted"):
        await copy.restore(archive, interrupt)
    await copy.start()
    await copy.restore(archive)
    assert await copy.objects(cohort) == 2 and await copy.desk.ledger.cohorts.find("admin", cohort)


async def test_a_restore_gives_way_to_a_ledger_that_claims_the_bucket_at_the_same_moment(
    sites: list[Site], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
):
    original, copy = sites
    cohort, claim = await original.upload(), claims.claim

    async def both_claim(store: Store, ledger: str) -> None:
        await claim(store, "rival")
        await claim(store, ledger)

    monkeypatch.setattr(claims, "claim", both_claim)
    with pytest.raises(Refused, match="new bucket"):
        await copy.restore(await original.back_up(tmp_path))
    assert await copy.objects(cohort) == 0


async def test_the_original_does_not_collect_in_the_bucket_of_its_copys_copy(
    server: Server,  # noqa: F811
    sites: list[Site],
    tmp_path: Path,
):
    original, copy = sites
    cohort = await original.upload()
    await copy.restore(await original.back_up(tmp_path / "original"))
    archive = await copy.back_up(tmp_path / "copy")
    sites.append(grandchild := await Site.new(server, copy.bucket_of))
    await grandchild.restore(archive)
    with pytest.raises(claims.ForeignBucket):
        await Site(original.desk, grandchild.bucket_of).delete(cohort)
    assert await grandchild.objects(cohort) == 2


async def test_a_database_that_refuses_the_rows_leaves_the_bucket_to_the_next(
    server: Server,  # noqa: F811
    sites: list[Site],
    tmp_path: Path,
):
    original, copy = sites
    cohort = await original.upload()
    original.desk.server.sql("UPDATE cohorts SET name = 'Łódź'")
    archive = await original.back_up(tmp_path)
    sites.append(latin := Site(Desk(Database(server, "LATIN1")), copy.bucket_of))
    with pytest.raises(Refused, match="has the encoding UTF8"):
        await latin.restore(archive)
    await copy.restore(archive)
    assert await copy.objects(cohort) == 2 and await copy.desk.ledger.cohorts.find("admin", "Łódź")


async def test_what_a_failed_restore_of_another_snapshot_wrote_is_deleted(sites: list[Site], tmp_path: Path):
    original, copy = sites
    kept, ledger = await original.upload(), original.desk.ledger
    await ledger.cohorts.begin("admin", "unfinished", 8, 40, 80)
    job = await original.desk.job((await ledger.cohorts.find("admin", kept))[kept].facts, user="admin")
    earlier = await original.back_up(tmp_path / "earlier")

    resumed, unknown = await original.upload("unfinished"), await original.upload()
    rotten = await original.upload()
    await original.desk.enrol_holders()
    [claim], tile = await original.desk.claim(), verified(0, chunks.digest(CHUNK))
    await original.store.put(keys.table_tile(job.id, tile.digest), CHUNK)
    await ledger.ownership.commit(job.id, claim.epoch, [tile], JobProgress(), finished=False)
    await original.desk.archive()
    later = await original.back_up(tmp_path / "later")
    (tmp_path / "later" / "objects" / keys.cohort_chunk(rotten, chunks.digest(CHUNK))).write_bytes(b"rot")

    with pytest.raises(Corrupt):
        await copy.restore(later)
    assert await copy.store.keys(f"tables/{job.id}/")
    await copy.restore(earlier)
    assert await copy.desk.tombstones() == {f"staging/{kept}", f"cohorts/{unknown}", f"cohorts/{rotten}"}
    await maintenance.empty_prefixes(copy.desk.ledger, copy.store)
    assert [await copy.objects(each) for each in (kept, resumed, unknown, rotten)] == [2, 2, 0, 0]


@pytest.mark.parametrize("first", ["recording", "reader"])
async def test_an_archiver_that_outlives_a_restore_has_its_tiles_copied_again(
    sites: list[Site], tmp_path: Path, first: str
):
    original, copy = sites
    job, holders = await original.unarchived_table(), Holders(original)
    copy.load_rows_of(original, tmp_path)
    await holders.copy_backlog()
    holders.archiver._ledger, holders.asked = copy.desk.ledger, 0
    if first == "reader":
        await copy.desk.ledger.segments.want(job, [0])
        await holders.archiver._read_backlog()
        assert not holders.archiver._backlog.tables[job][0].stored
    await holders.archiver._record()
    assert copy.unarchived() == 4 and not any(each.releases for each in holders.sessions.values())

    await holders.copy_backlog()
    await holders.archiver._record()
    assert copy.unarchived() == 0 and holders.asked >= 4


async def test_no_tile_is_archived_to_or_missed_in_the_others_bucket(sites: list[Site], tmp_path: Path):
    original, copy = sites
    job, ledger = await original.unarchived_table(), copy.desk.ledger
    await original.start()
    copy.load_rows_of(original, tmp_path)
    holders = Holders(Site(copy.desk, original.bucket_of))
    await holders.copy_backlog()
    await holders.archiver._record()
    assert (holders.asked, copy.unarchived()) == (0, 4)

    await copy.desk.archive()
    service = Mock(ledger=ledger, store=original.store, examiner=Examiner(original.store))
    with pytest.raises(claims.ForeignBucket):
        await maintenance.examine(service, (await ledger.tables.locate("ann", job, [0]))[0], 0)
    assert copy.desk.server.sql("SELECT good FROM segments") == [True] * 4


@pytest.mark.parametrize("by", ["the worker", "its node"])
async def test_a_worker_that_stops_archives_only_to_its_own_clusters_bucket(
    sites: list[Site], tmp_path: Path, by: str
):
    async def stop() -> bool:
        async with permitted.gateway(site.config, database=site.desk.ledger._requests) as gateway:
            if by == "the worker":
                await Copier(TileFiles(tmp_path / "tiles", 1000), gateway.worker()).copy_all(60)
            else:
                until = time.monotonic() + 60
                await last_tiles.archive(gateway.pool, [tmp_path / "tiles"], until=until, stalled_s=60)
        return await site.store.has(keys.table_tile(job, digest))

    site, digest = sites[0], chunks.digest(CHUNK)
    job = await site.unarchived_table()
    await TileFiles(tmp_path / "tiles", 1000).put(job, digest, CHUNK)
    await claims.claim(site.store, "another")
    assert not await stop()
    await claims.claim(site.store, (await site.desk.ledger.identity()).name)
    assert await stop()


async def test_a_worker_may_write_under_a_table_or_cohort_until_it_is_garbage(sites: list[Site]):
    site, database = sites[0], sites[0].desk.ledger._requests
    job, cohort = await site.unarchived_table(), await site.upload()
    live = {f"tables/{job}", f"cohorts/{cohort}"}
    asked = live | {f"tables/{cohort}", f"cohorts/{job}", f"tables/{job}_attempt", f"staging/{cohort}"}
    assert await live_prefixes(database, asked) == live
    await site.desk.ledger.jobs.delete("ann", job)
    await site.delete(cohort)
    assert not await live_prefixes(database, asked)


async def test_a_tile_that_a_worker_puts_into_the_former_store_is_not_archived(sites: list[Site]):
    former, present = sites
    await present.unarchived_table()
    holders = Holders(present)
    holders.store = former.store
    await holders.copy_backlog()
    await holders.archiver._record()
    assert holders.asked and present.unarchived() == 4


async def test_the_rotten_copy_of_a_recomputed_tile_does_not_pass_for_the_new_one(sites: list[Site]):
    former, present = sites
    job, ledger = await present.unarchived_table(), present.desk.ledger
    await present.desk.archive()
    await ledger.tables.reopen((await ledger.tables.locate("ann", job, [0]))[0])
    [claim], tile = await present.desk.claim(), verified(0, chunks.digest(b"?"))
    await ledger.ownership.commit(job, claim.epoch, [tile], JobProgress(), finished=True)
    await present.store.put(keys.table_tile(job, tile.digest), b"rot")
    for site, left in (former, 1), (present, 0):
        holders = Holders(present)
        holders.store = site.store
        await holders.copy_backlog()
        await holders.archiver._record()
        assert holders.asked and present.unarchived() == left


async def test_a_pass_of_the_collector_that_was_paused_deletes_nothing_that_was_restored_meanwhile(
    sites: tuple[Site, Site], tmp_path: Path
) -> None:
    original, copy = sites
    cohort = await original.upload()
    await copy.restore(await original.back_up(tmp_path))
    assert await original.desk.ledger.cohorts.delete("admin", cohort)
    await original.desk.ledger.garbage.collect()
    ledger, store, replaced = Mock(wraps=original.desk.ledger), Mock(wraps=original.store), asyncio.Event()

    async def list_and_pause(prefix: str) -> list[str]:
        if prefix == keys.chunks_of(cohort) and not replaced.is_set():
            await asyncio.sleep(bucket.PERMIT_S)
            ledger.identity, ledger.marks = copy.desk.ledger.identity, copy.desk.ledger.marks
            store.delete_prefix, store.get, store.has = (
                copy.store.delete_prefix,
                copy.store.get,
                copy.store.has,
            )
            replaced.set()
        return await (copy if replaced.is_set() else original).store.keys(prefix)

    ledger.marks, store.keys = original.desk.ledger.marks, list_and_pause
    await maintenance.empty_prefixes(ledger, store)
    assert replaced.is_set() and await copy.objects(cohort) == 2


@pytest.mark.parametrize("stopped", ["between two deletions", "by suspending", "before it read an answer"])
async def test_a_collector_that_was_stopped_does_not_delete_on_the_word_of_its_former_ledger(
    sites: list[Site], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, stopped: str
) -> None:
    """That ledger still runs, and the restored store has taken the former one's address."""
    (original, copy), compare, ahead = sites, marks.compare, {"monotonic": 0.0, "time": 0.0}
    await original.upload()
    await copy.restore(await original.back_up(tmp_path))
    ledger, store = original.desk.ledger, Mock(wraps=original.store)
    clocks = SimpleNamespace(
        monotonic=lambda: time.monotonic() + ahead["monotonic"], time=lambda: time.time() + ahead["time"]
    )
    monkeypatch.setattr(bucket, "time", clocks)
    monkeypatch.setattr(bucket, "PERMIT_S", 600)

    def stop_for_the_restore() -> None:
        store.keys, store.get = copy.store.keys, copy.store.get
        ahead.update(monotonic=0 if stopped == "by suspending" else 3600, time=3600)

    async def compare_and_stop(*both) -> None:
        await compare(*both)
        stop_for_the_restore()

    permit = bucket.Permit(ledger, store, (await ledger.identity()).name)
    if stopped == "before it read an answer":
        monkeypatch.setattr(marks, "compare", compare_and_stop)
    else:
        await permit()
        stop_for_the_restore()
    with pytest.raises(Unavailable, match=r"belongs to another ledger|was paused"):
        await permit()


@pytest.mark.parametrize("spoilt", ["manifest.json", f"{chunks.digest(CHUNK)}.draft"])
async def test_a_backup_in_which_a_bit_flips_makes_no_snapshot_and_the_next_is_whole(
    sites: list[Site], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, spoilt: str
):
    (original, copy), write = sites, Path.write_bytes
    cohort = await original.upload()
    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="changed while it was written"):
        patch.setattr(
            Path,
            "write_bytes",
            lambda path, data: write(path, flipped(data) if path.name == spoilt else data),
        )
        await original.back_up(tmp_path)
    assert Archive(tmp_path).names() == []
    await copy.restore(await original.back_up(tmp_path))
    assert await copy.objects(cohort) == 2


async def test_an_object_in_which_a_bit_flips_during_a_restore_is_read_again(
    sites: list[Site], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
):
    original, copy = sites
    key = keys.cohort_chunk(await original.upload(), chunks.digest(CHUNK))
    archive = await original.back_up(tmp_path)
    read, faults = archive.read, {key: flipped(CHUNK)}
    monkeypatch.setattr(archive, "read", lambda key: faults.pop(key, None) or read(key))
    await copy.restore(archive)
    assert await copy.store.get(key) == CHUNK and not faults


async def test_rows_in_which_a_bit_flips_are_neither_backed_up_nor_restored(
    sites: list[Site], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
):
    """The bit is in a cohort's ID, so the database would take the rows."""
    (original, copy), opening = sites, Path.open
    cohort = await original.upload()

    def spoil(data: bytes) -> bytes:
        return bytes(data).replace(cohort.encode(), flipped(cohort.encode()))

    @contextlib.contextmanager
    def faulty(file):
        def read(size: int) -> bytes:
            return spoil(file.read(size)) if first.pop() else file.read(size)

        with file:
            first, spy = [False] * 9 + [True], Mock(wraps=file, read=read)
            spy.write = lambda row: file.write(spoil(row))
            spy.writelines = lambda rows: file.writelines(map(spoil, rows))
            yield spy

    def open_spoiling(path: Path, mode: str = "r", *rest, **options):
        file = opening(path, mode, *rest, **options)
        in_dump = sys._getframe(1).f_globals["__name__"] == dump.__name__
        return faulty(file) if in_dump and path.name == "cohorts.rows" and "b" in mode else file

    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="changed while it was written"):
        patch.setattr(Path, "open", open_spoiling)
        await original.back_up(tmp_path)
    archive = await original.back_up(tmp_path)
    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="changed while it was loaded"):
        patch.setattr(Path, "open", open_spoiling)
        await copy.restore(archive)
    await copy.restore(archive)
    assert copy.desk.server.sql("SELECT id FROM cohorts") == [cohort]


async def test_rows_that_change_on_the_disk_while_the_objects_are_copied_are_not_restored(
    sites: list[Site], tmp_path: Path
):
    original, copy = sites
    cohort = await original.upload()
    archive = await original.back_up(tmp_path)
    [rows] = tmp_path.glob("snapshots/*/cohorts.rows")
    sound = rows.read_bytes()
    spoilt = sound.replace(cohort.encode(), flipped(cohort.encode()))
    with pytest.raises(Unavailable, match="The ledger is unchanged"):
        await copy.restore(archive, lambda *_: rows.write_bytes(spoilt))
    rows.write_bytes(sound)
    await copy.restore(archive)
    assert copy.desk.server.sql("SELECT id FROM cohorts") == [cohort]


def flipped(data: bytes) -> bytes:
    return data[:-9] + bytes([data[-9] ^ 1]) + data[-8:]


async def test_the_collector_deletes_from_a_store_that_is_slow_to_compare(
    sites: tuple[Site, Site], monkeypatch: pytest.MonkeyPatch
) -> None:
    async def slowly(*_: object, **__: object) -> None:
        await asyncio.sleep(bucket.PERMIT_S)

    cohort = await sites[0].upload()
    monkeypatch.setattr(claims, "require_own", slowly)
    await asyncio.wait_for(sites[0].delete(cohort), 90)
    assert await sites[0].objects(cohort) == 0
