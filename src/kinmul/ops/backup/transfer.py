"""Backing up a running cluster, and restoring into a fresh one."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field
from functools import partial

from kinmul import __version__
from kinmul.config import Config
from kinmul.data.chunks import read_index
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.integrity import agreement, claims, deletions, marks
from kinmul.ledger import Ledger, dump, schema
from kinmul.ledger.access.withdrawals import Ended, Withdrawn
from kinmul.ledger.records.figures import note_whole_backup
from kinmul.loops import all_of
from kinmul.ops.backup.archive import Archive, SnapshotManifest, new_name
from kinmul.ops.backup.choice import choose
from kinmul.ops.backup.later import withdrawals_since
from kinmul.ops.draining import drain_archive
from kinmul.store import keys, versions
from kinmul.store.client import Store, again_if_changed

Progress = Callable[[int, int], None]  # objects done, and in all

_AT_ONCE = 8
_ROUNDS = 6
_ARCHIVE_STALLED_S = 60


@dataclass
class TransferReport:
    snapshot: str = ""
    objects: int = 0
    copied: int = 0
    copied_bytes: int = 0
    lost: list[str] = field(default_factory=list)
    unanswered: list[str] = field(default_factory=list)  # those of `lost` on which the store is silent
    unarchived: int = 0  # tiles of done tables that a restore would have to compute again
    withdrawn: Withdrawn = field(default_factory=Withdrawn)  # by a restore, on the word of later snapshots
    ended: Ended | None = None  # by a restore that keeps no access
    admin_token: str | None = None  # the only token that works after such a restore
    unread: list[str] = field(default_factory=list)  # damaged files of later snapshots
    damaged: list[str] = field(default_factory=list)  # other snapshots, as `--verify` found them

    def count(self, data: bytes) -> None:
        self.copied += 1
        self.copied_bytes += len(data)


async def back_up(config: Config, archive: Archive, *, progress: Progress) -> TransferReport:
    """Waits for the done tables to reach the store, dumps the ledger, and fetches what the folder lacks.

    The snapshot lists an object only if the folder's copy has just passed its hash.

    Whatever users delete meanwhile goes missing from the store. Then the ledger is dumped again. If that
    keeps happening, the snapshot records the last deletions, and a restore repeats them. An object is lost
    only if it has failed twice, and nobody has deleted it.
    """
    fetcher, name = _Fetcher(store := Store(config), archive), new_name()
    await agreement.despite_outages(partial(asyncio.to_thread, dump.begin_snapshot, config, name))
    await agreement.patiently(marks.compare, config, store)
    fetcher.report.unarchived = await agreement.despite_outages(
        partial(asyncio.to_thread, drain_archive, config, _ARCHIVE_STALLED_S, progress)
    )
    lost: set[str] = set()
    for _ in range(_ROUNDS):
        draft = archive.draft()
        dumped = await agreement.despite_outages(partial(asyncio.to_thread, dump.write, config, draft))
        await agreement.patiently(marks.compare, config, store)
        if name not in dumped.history:  # a disk that was swapped twice would pass both comparisons
            raise Unavailable(
                "the ledger went back while it was read, so no snapshot was made; back up again"
            )
        wanted = await fetcher.fetch_all(dumped, progress)
        lost, lost_before = wanted - fetcher.held, lost
        if lost:  # what was fetched is right whatever the disk, since it has its hash
            await agreement.patiently(marks.compare, config, store)
        if not lost or lost == lost_before:
            break
    else:
        wanted = await fetcher.fetch_all(dumped, progress)
        lost = wanted - fetcher.held
    asking = partial(asyncio.to_thread, dump.deleted_among, config, set(map(keys.prefix_of, lost)))
    deleted = await agreement.despite_outages(asking) if lost else set()
    _, restarted = await deletions.among(store, sorted(deleted)) if deleted else ([], [])
    wanted = {key for key in wanted if keys.prefix_of(key) not in deleted}
    lost &= wanted
    manifest = SnapshotManifest(
        version=__version__,
        cluster_id=config.cluster_id,
        migrations=dumped.migrations,
        rows=dumped.digests,
        objects=sorted(wanted - lost),
        lost=sorted(lost),
        counts=dumped.counts,
        history=dumped.history,
        deleted=sorted(deleted),
        restarted=restarted,
        quarantined=dumped.quarantined,
    )
    archive.commit(draft, name, manifest)
    if not lost:
        with contextlib.suppress(Unavailable):  # only a metric needs it, and that then errs on the safe side
            await asyncio.to_thread(note_whole_backup, config, name)
    report = fetcher.report
    report.snapshot, report.objects, report.lost = name, len(wanted), manifest.lost
    report.unanswered = sorted(lost & fetcher.unanswered)
    return report


def prune(config: Config, archive: Archive, keep: int) -> list[str]:
    """Retires all but the last `keep` snapshots of this very ledger. Returns those that are not its own."""
    own = asyncio.run(agreement.despite_outages(partial(asyncio.to_thread, dump.own_snapshots, config)))
    archive.prune(own, keep)
    return sorted(set(archive.names()) - set(own))


class _Fetcher:
    def __init__(self, store: Store, archive: Archive) -> None:
        self._store, self._archive = store, archive
        self.held: set[str] = set()
        self.unanswered: set[str] = set()  # at the last attempt
        self.report = TransferReport()

    async def fetch_all(self, dumped: dump.Dump, progress: Progress) -> set[str]:
        """Returns every key that the dump refers to."""
        wanted = {keys.table_tile(job_id, digest) for job_id, digest in dumped.tiles}
        wanted |= {keys.cohort_chunk(view, digest) for view, digest in dumped.choices}

        async def open_index(key: str) -> None:
            wanted.add(key)
            index = await asyncio.to_thread(self._archive.read, key) or await self._copy(key)
            if index:
                self.held.add(key)
                own = read_index(index, shared_samples[key])
                wanted.update(f"{key.rpartition('/')[0]}/{digest}" for digest in own)

        shared_samples = {keys.cohort_chunk(each, digest): shared for each, digest, shared in dumped.cohorts}
        await _each(shared_samples, open_index, lambda *_: None)
        await _each(wanted - self.held, self._fetch, progress)
        return wanted

    async def _fetch(self, key: str) -> None:
        if await asyncio.to_thread(self._archive.read, key) or await self._copy(key):
            self.held.add(key)

    async def _copy(self, key: str) -> bytes | None:
        self.unanswered.discard(key)
        try:
            data = await self._store.get_checked(key, key.rpartition("/")[2])
        except Corrupt:
            return None
        except Unavailable:  # Ceph is silent on an object whose copies have all rotted
            if await self._store.serves_others():
                self.unanswered.add(key)
                return None
            raise
        await asyncio.to_thread(self._archive.write, key, data)
        self.report.count(data)
        return data


async def restore(
    config: Config,
    archive: Archive,
    snapshot: str | None,
    *,
    despite_damage: bool,
    keep_access: bool = False,
    progress: Progress,
) -> TransferReport:
    """Objects go first and the ledger last, in one transaction, so that nobody sees half of it."""
    name = choose(archive, snapshot)
    manifest, rows = archive.manifest(name), archive.rows(name)
    if unknown := sorted(set(manifest.migrations) - set(schema.scripts())):
        raise Refused(
            "bad-input",
            f"snapshot {name} was made by kinmul {manifest.version}, whose ledger has migrations that "
            f"{__version__} lacks, {unknown}; upgrade kinmul",
        )
    await asyncio.to_thread(dump.require_fresh, config)  # without a lock, since the cluster may be in use
    ledger = await _migrate(config)
    # A claim is for good, and the remedy for a database that refuses the rows is another database.
    await asyncio.to_thread(dump.require_loadable, config, rows, manifest.migrations)
    store, report = Store(config), TransferReport(name, len(manifest.objects) + len(manifest.lost))
    with contextlib.suppress(Unavailable):  # a silent store is met next, and every erasure asks again
        await versions.refuse(config, "restore")
    await _claim_unused_bucket(config, store, ledger)
    history = list(dict.fromkeys([*manifest.history, name]))
    await claims.note_restore(store, history[0])  # every ledger that shares IDs with it knows the first
    left_over = await claims.note_prefixes(store, manifest.objects)

    async def put(key: str) -> None:
        if data := await asyncio.to_thread(archive.read, key):
            await store.put(key, data, check=True)
            report.count(data)
        else:
            report.lost.append(key)

    await _each(manifest.objects, lambda key: again_if_changed(lambda: put(key)), progress)
    if report.lost and not despite_damage:
        raise Corrupt(
            f"{len(report.lost)} of the backup's {len(manifest.objects)} objects are missing or fail their "
            f"hashes, such as {min(report.lost)}. The ledger is unchanged; --despite-damage restores the rest"
        )
    report.lost = sorted(report.lost + manifest.lost)
    restored = set(manifest.objects).difference(report.lost)
    later, report.unread = await asyncio.to_thread(withdrawals_since, archive, name)
    report.withdrawn, report.ended = await asyncio.to_thread(
        dump.load,
        config,
        rows,
        manifest.migrations,
        history,
        left_over,
        later,
        restored,
        report.lost,
        manifest.deleted,
        keep_access=keep_access,
        quarantined=manifest.quarantined,
        restarted=manifest.restarted,
    )
    report.admin_token = None if keep_access else config.secrets.admin_token
    await _close(config, store)
    return report


async def _close(config: Config, store: Store) -> None:
    """The rows are loaded, so the restore cannot be run again."""
    try:
        await agreement.despite_outages(partial(_migrate, config))  # returns once a standby has the rows too
        await agreement.patiently(marks.mark, config, store)
    except marks.Mismatch:
        raise
    except Unavailable as error:
        raise Unavailable(
            f"the snapshot was loaded, but that could not be confirmed: {error}. When the ledger and the "
            "store are back, restore again only if the service lacks its users and cohorts"
        ) from None


async def _claim_unused_bucket(config: Config, store: Store, ledger: str) -> None:
    """This ledger's own claim is from an interrupted restore. It is fresh, so it has deleted nothing."""
    if not await claims.is_used_by_another(store, ledger):
        await agreement.run(marks.compare, config, store)
        await claims.claim(store, ledger)
        if not await claims.is_used_by_another(store, ledger):  # another may have come at the same moment
            return
    raise Refused(
        "bad-input",
        f"another ledger has used the bucket '{config.bucket}', and a deletion that it began could still "
        "remove what is restored. Nothing was restored. Start a fresh cluster, with a new ledger and a new "
        "bucket or new store folders, and restore again",
    )


async def _migrate(config: Config) -> str:
    """Returns the ledger's identity."""
    ledger = Ledger(config)
    try:
        await ledger.migrate()
        return (await ledger.identity()).name
    finally:
        ledger.close()


async def _each(items: Collection[str], work: Callable[[str], Awaitable[None]], progress: Progress) -> None:
    waiting, done = iter(items), 0

    async def drain() -> None:
        nonlocal done
        for item in waiting:
            await work(item)
            done += 1
            progress(done, len(items))

    await all_of(drain() for _ in range(_AT_ONCE))
