"""The only store node: it keeps SeaweedFS running, and calls SeaweedFS's own commands when they are due."""

import asyncio
import contextlib
import errno
import logging
import os
import re
import shutil
import sqlite3
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import cache, partial
from pathlib import Path
from typing import TypeVar

from kinmul import disks
from kinmul.bundled.seaweed import names, progress, volumes, wanted
from kinmul.bundled.seaweed.disk import Disk
from kinmul.bundled.seaweed.programs import Seaweed
from kinmul.bundled.seaweed.survey import EVERY_S, Survey
from kinmul.config import MIB, Config, Node
from kinmul.errors import Refused, Unavailable
from kinmul.integrity import agreement
from kinmul.ledger.records import room
from kinmul.store import durability
from kinmul.store.keys import PROBES
from kinmul.supervision import history
from kinmul.supervision.children import Children, NodeFailed, require_alive, tail
from kinmul.supervision.polling import Poll

log = logging.getLogger(__name__)

T = TypeVar("T")

# A large tile reaches the volumes in pieces, and gets its name with the last. Its writer may take this long
# over 200 MB, which is more than any tile. It matters only if `policy.erase_within_s` is under two hours.
LONGEST_WRITE_S = 3600
GARBAGE, GARBAGE_WHEN_FULL = 0.3, 0.002  # the deleted share of a volume from which it is compacted
GARBAGE_WHEN_SHORT = 0.02  # while jobs wait for room, or little is left
CHECK_AT_START_S = 10  # for the indexes, newest first. The others wait for their compaction, or the erasure
RETRY_START_S = 3
RETRY_S, RETRY_IN_DOUBT_S = 60.0, 3600.0  # after an erasure that failed, and one that found damage


def run(config: Config, node: Node, directory: Path) -> None:
    disk = Disk(directory.resolve(), config.store)
    if not (disk.in_use.exists() and disk.names.exists()):
        history.refuse_if_emptied(config, node, directory)
    with Children(directory / "logs") as children:
        supervisor, unsynced = _start(config, node, disk, children)
        supervisor.meanwhile(partial(agreement.refuse_if_behind, config, node))
        Upkeep(config, node, disk, supervisor, unsynced).run()


def _start(config: Config, node: Node, disk: Disk, children: Children) -> tuple["Supervisor", str | None]:
    """Also what `Disk.prepare` has said. A start that fails on a full disk is tried again."""
    while True:
        supervisor = None
        try:
            if unsynced := disk.prepare():
                log.warning("%s is not durable: %s", node.name, unsynced)
            supervisor = Supervisor(config, node, disk, children)
            supervisor.open(unsynced)
            return supervisor, unsynced
        except (OSError, sqlite3.OperationalError, NodeFailed) as error:
            said_so = isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)
            if not said_so and shutil.disk_usage(disk.directory).free >= MIB:
                raise
            log.error(
                "the disk is full; make room in %s, and this node will go on (%s)", disk.directory, error
            )
        if supervisor:
            supervisor.survey.close()
        children.stop_all()
        again_at = time.monotonic() + RETRY_START_S
        while time.monotonic() < again_at:
            children.pause(0.5)


class Supervisor:
    """Starts the processes in their order, and closes a full store. Call `wait` to let it."""

    def __init__(self, config: Config, node: Node, disk: Disk, children: Children) -> None:
        self._config, self._node, self._disk, self._children = config, node, disk, children
        self.began = time.monotonic()
        self.seaweed = Seaweed(config, node, disk, children)
        self.seaweed.start("master")
        self._unmended: set[int] = set()  # volumes whose index could not be rebuilt
        self._lacked_room = False  # for the indexes, since the volume server was last started
        self._complained = False
        self._rebuild_at_start()
        self.survey = Survey(node, self.seaweed, disk, config.store)
        self.full = self._open = self._ran_out = False
        self._about_bucket = f"s3.bucket.allowEmptyFolders -name {config.bucket}"

    def open(self, unsynced: str | None) -> None:
        """Returns once the gateway has taken a write, or if want of room or a damaged name prevents it."""
        config, node, disk = self._config, self._node, self._disk
        held_data = history.held_data(config, node, disk.directory)
        self.wait(until=lambda: self.seaweed.listens("filer"))
        # Empty folders are kept, since removing one can race with a write into it.
        create = [f"s3.bucket.create -name {config.bucket}", f"{self._about_bucket} -enable"]
        while "enabled" not in self.shell(*([self._about_bucket] if held_data else create), quiet=True)[1]:
            log.warning(
                "bucket '%s' is not in the store's database of names; see docs/store.md", config.bucket
            )
            self.wait(5)
        disk.in_use.touch()
        disks.sync(disk.in_use, disk.volumes)
        history.record(config, node, disk.directory)
        self._open = True
        self.wait(until=lambda: self.seaweed.listens("s3"))

        def announce() -> bool:
            try:
                with contextlib.suppress(Refused):
                    asyncio.run(durability.announce(config, node, unsynced))
            except Unavailable:
                if not disk.names_are_damaged():
                    raise
                log.error("%s is damaged, and some objects cannot be used; see docs/store.md", disk.names)
            return True

        announced = Poll(announce, 0.1, once=True)
        self.wait(until=lambda: announced.value)

    def wait(self, seconds: float = float("inf"), until: Callable[[], object] = bool) -> bool:
        deadline = time.monotonic() + seconds
        while not until():
            if time.monotonic() > deadline:
                return False
            self._children.pause(0.1)
            self._start_parts()
            self._watch_room()
        return True

    def shell(self, *commands: str, quiet: bool = False) -> tuple[bool, str]:
        """Whether all succeeded, and the output. It gives up if the volume server stops answering."""
        answered, child = self.survey.report.value, self.seaweed.shell(*commands)
        self.wait(until=lambda: not child.alive or (answered and not self.survey.report.value))
        self._children.stop(child)
        if child.process.returncode and not quiet:
            log.info("`%s` did not succeed: %s", "; ".join(commands)[:200], tail(child.log, 300))
        return child.process.returncode == 0, child.log.read_text(errors="replace")

    def has_bucket(self) -> bool:
        """If not, the database of names is not this store's, and every object would look nameless."""
        return self.shell(self._about_bucket)[0]

    def meanwhile(self, work: Callable[[], T]) -> T:
        """Does long work in a thread, so that a store that fills up is still closed in time."""
        result: Future[T] = Future()

        def run() -> None:
            try:
                result.set_result(work())
            except Exception as error:
                result.set_exception(error)

        (thread := threading.Thread(target=run, daemon=True)).start()
        thread.join(0.05)
        self.wait(until=result.done)
        return result.result()

    def read_names(self) -> names.Names:
        return names.read(self._disk.names, self._config.bucket)

    def mend_indexes(self, numbers: list[int]) -> list[int]:
        """Rebuilds those that disagree with their volumes. Returns the volumes that remain in doubt."""
        read_names = cache(self.read_names)

        def look(numbers: list[int]) -> dict[int, set[int]]:
            return {number: keys for number in numbers if (keys := self._disagreements(number, read_names))}

        if not (first := self.meanwhile(lambda: look(numbers))):
            return []
        self.wait(1)  # for the writes that were under way
        second = self.meanwhile(lambda: look(list(first)))
        if not (wrong := [number for number in second if first[number] & second[number]]):
            return []
        if not volumes.room_for_indexes(self._disk.volumes):  # the running server can still read them
            self._unmended.update(wrong)
            return wrong
        self.seaweed.stop("s3", "filer", "volume")
        left = [number for number in wrong if not self._rebuild(number, read_names)]
        self.wait(until=lambda: self.seaweed.listens("s3"))
        return left

    def _rebuild_at_start(self) -> None:
        found, read_names = volumes.of(self._disk.volumes), cache(self.read_names)
        deadline = time.monotonic() + CHECK_AT_START_S
        for number in sorted(found, reverse=True):
            if found[number].with_suffix(".cpc").exists():
                continue  # SeaweedFS will complete this compaction, and has its new index ready
            due = time.monotonic() < deadline or not found[number].with_suffix(".idx").exists()
            if due and self._disagreements(number, read_names):
                self._rebuild(number, read_names)

    def _disagreements(self, number: int, read_names: Callable[[], names.Names]) -> set[int]:
        try:
            return volumes.disagreements(self._disk.volume(number), partial(_is_named, read_names, number))
        except OSError as error:
            log.error("volume %d cannot be read: %s", number, error)
            return {0}

    def _rebuild(self, number: int, read_names: Callable[[], names.Names]) -> bool:
        try:
            volumes.rebuild(self._disk.volume(number), partial(_is_named, read_names, number))
        except OSError as error:
            log.error("the index of volume %d could not be rebuilt: %s", number, error)
            self._unmended.add(number)
            self._lacked_room |= error.errno in (errno.ENOSPC, errno.EDQUOT)
            return False
        self._unmended.discard(number)
        log.warning("the index of volume %d disagreed with the volume, and was rebuilt", number)
        return True

    def _start_parts(self) -> None:
        seaweed, running, listed = self.seaweed, self.seaweed.running, self.survey.listed.value
        require_alive(list(running.values()))
        if listed is not None and "volume" not in running:
            self._prepare_volumes()
            seaweed.start("volume")
            seaweed.start("filer")
        # Until its volumes are listed, a node would call intact objects unreadable.
        serving = self._open and listed and self.survey.report.value
        if serving and "s3" not in running and seaweed.listens("filer") and self._has_loaded_what_it_can():
            self.full = self.survey.is_full()
            seaweed.allow(writes=not self.full)
            seaweed.start("s3")

    def _prepare_volumes(self) -> None:
        """Puts right what a full disk leaves behind. The volume server must be stopped."""
        self._lacked_room = not volumes.room_for_indexes(self._disk.volumes)
        read_names = cache(self.read_names)
        for number, path in volumes.of(self._disk.volumes).items():
            path.with_suffix(".sdx").unlink(missing_ok=True)  # the sorted copy may have been cut short
            if (number in self._unmended or volumes.is_torn(path)) and not path.with_suffix(".cpc").exists():
                self._rebuild(number, read_names)

    def _has_loaded_what_it_can(self) -> bool:
        """Without a volume, the gateway would call intact objects lost. So it waits for room to load it."""
        if not (report := self.survey.report.value):
            return False
        found, loaded = volumes.of(self._disk.volumes), {volume.id for volume in report.volumes}
        if cut_short := {number for number, path in found.items() if volumes.is_half_sorted(path)}:
            self._unmended |= cut_short
            self._lacked_room = True
        absent = self._unmended | {
            each for each in found.keys() - loaded if volumes.holds_records(found[each])
        }
        has_room = volumes.room_for_indexes(self._disk.volumes)
        if not absent or (has_room and not self._lacked_room):
            self._complained = False
            return True
        if not self._complained:
            log.error("the store answers nothing until its disk has room to load volume %d", min(absent))
        self._complained, self._lacked_room = True, True
        if has_room:
            self.seaweed.stop("filer", "volume")
        return False

    def _watch_room(self) -> None:
        self._disk.ballast.adjust()
        # A signal would end a gateway that is still starting.
        if self.full != self.survey.is_full() and self.seaweed.listens("s3"):
            self.full = not self.full
            log.warning("the store %s", "is full" if self.full else "has room again")
            self.seaweed.allow(writes=not self.full)
        own = self.survey.report.value
        if own and self._ran_out and not own.full:  # volumes that met a full disk stay read-only until then
            self.seaweed.stop("s3", "filer", "volume")
        self._ran_out = (own.free_bytes < MIB or (self._ran_out and own.full)) if own else self._ran_out


def _is_named(read_names: Callable[[], names.Names], volume: int, key: int) -> bool:
    return (volume, key) in read_names().needles


class Upkeep:
    """Compacts and erases."""

    def __init__(
        self, config: Config, node: Node, disk: Disk, supervisor: Supervisor, unsynced: str | None
    ) -> None:
        self._disk, self._unsynced, self._announced = disk, unsynced, ""
        self._in_doubt: list[int] = []  # volumes whose index is wrong, and could not be rebuilt
        self._doubted_at = 0.0
        self._config, self._node, self._supervisor, self._survey = config, node, supervisor, supervisor.survey
        self._ready, self._erased = disk.directory / "ready", disk.directory / "erased"
        self._period_s = config.policy.erase_within_s / 2  # nameless bytes are spared for the other half
        self._has_ledger = bool(config.external.ledger_dsn or config.nodes_of("ledger"))
        self._short_of_room = Poll(self._report_room, 1) if self._has_ledger else None
        self._progress = progress.Progress(disk)
        Poll(self._progress.advance, progress.EVERY_S)

    def run(self) -> None:
        if not self._erased.exists():
            self._erased.touch()  # its time outlasts a restart
        while True:
            if self._survey.listed.value and self._survey.report.value:
                self._step()
            self._supervisor.wait(0.5)

    def _step(self) -> None:
        if not self._ready.exists():
            self._ready.touch()
            log.info("%s serves", self._node.name)
        elif time.time() > self._erased.stat().st_mtime + self._period_s:
            self._erase()
        else:
            self._compact()

    def _report_room(self) -> bool:
        return room.report(self._config, *measured) if (measured := self._survey.room()) else False

    def _locked(self, *commands: str) -> bool:
        return self._supervisor.shell("lock", *commands, "unlock")[0]

    def _compact(self, *, everything: bool = False) -> bool:
        share = GARBAGE_WHEN_SHORT if self._short_of_room and self._short_of_room.value else GARBAGE
        share = 0 if everything else GARBAGE_WHEN_FULL if self._supervisor.full else share
        if not (report := self._survey.report.value):
            return False
        due = [
            volume.id
            for volume in sorted(report.volumes, key=lambda volume: -volume.deleted_byte_count)
            # A volume is read-only if a crash left part of a write at its end.
            if volume.deleted_byte_count > share * max(volume.size, MIB) or (everything and volume.read_only)
        ]
        if time.monotonic() > self._doubted_at + RETRY_S:
            self._in_doubt = []
        self._mend([number for number in due if number not in self._in_doubt])
        sound = [str(number) for number in due if number not in self._in_doubt]
        done = not sound or self._locked(f"volume.vacuum -garbageThreshold=0 -volumeId={','.join(sound)}")
        self._supervisor.wait(2 * bool(due))
        return done and len(sound) == len(due)

    def _mend(self, numbers: list[int]) -> None:
        if numbers and (left := self._supervisor.mend_indexes(numbers)):
            self._in_doubt, self._doubted_at = self._in_doubt + left, time.monotonic()

    def _erase(self) -> None:
        """Genotypes stay in a volume until it is rewritten, and a crash can leave some that have no name."""
        # A write under way has no name yet either, but none can be older than the node.
        spared_from = max(time.monotonic() - max(self._period_s, LONGEST_WRITE_S), self._supervisor.began)
        self._in_doubt = []
        self._mend(list(volumes.of(self._disk.volumes)))
        try:
            doubt, retry_s = self._doubt() or self._ledgers_doubt(), RETRY_IN_DOUBT_S
        except Unavailable as error:
            doubt, retry_s = f"it cannot tell whether nameless bytes are still wanted ({error})", RETRY_S
        self._announce(doubt)
        sure = not doubt and self._supervisor.has_bucket()
        age_s = time.monotonic() - spared_from  # last of all, since every delay moves the cutoff on
        purge = f"volume.fsck -reallyDeleteFromVolume -forcePurging -cutoffTimeAgo={age_s:.1f}s -tempPath=."
        purged = sure and self._locked(purge, "fs.log.purge -daysAgo=1")
        self._supervisor.wait(2 * EVERY_S)
        if self._compact(everything=True) and purged:
            self._erased.touch()
        else:
            retry_s = min(self._period_s, retry_s if doubt else RETRY_S)
            log.warning("deleted objects could not all be erased; trying again in %.0f s", retry_s)
            os.utime(self._erased, (time.time() - self._period_s + retry_s,) * 2)

    def _doubt(self) -> str:
        """Why bytes that seem to have no name may belong to an object all the same, if they may."""
        if self._in_doubt:
            return f"the index of volume {self._in_doubt[0]} is damaged, and could not be rebuilt"
        first = self._supervisor.meanwhile(self._faults_of_names)
        if not first:
            return ""
        # A write or a deletion that is under way looks like a fault, but not twice.
        self._supervisor.wait(1)
        lasting = first.keys() & self._supervisor.meanwhile(self._faults_of_names).keys()
        # The shell would interpret other characters, and kinmul uses none.
        lost = [path for path in lasting if re.fullmatch(r"[\w/.-]+/", path, re.ASCII)]
        if lost:
            log.warning("making %d folders again whose rows are missing, such as %s", len(lost), lost[0])
            bucket = f"/buckets/{self._config.bucket}"
            self._supervisor.shell(*(f"fs.mkdir {bucket}{path[:-1]}" for path in sorted(lost)[:500]))
            lasting = first.keys() & self._supervisor.meanwhile(self._faults_of_names).keys()
        return first[min(lasting)] if lasting else ""

    def _ledgers_doubt(self) -> str:
        """Nameless bytes may be those of any object that the ledger refers to and the names lack."""

        def named() -> set[str]:
            return {path[1:] for path in self._supervisor.read_names().needles.values()}

        look, meanwhile = partial(wanted.lacking, self._config, named), self._supervisor.meanwhile
        if not (self._has_ledger and meanwhile(self._has_nameless_bytes) and (first := meanwhile(look))):
            return ""
        lasting = first & meanwhile(look)  # what was being deleted is no longer in the ledger
        return f"the ledger refers to {min(lasting)}, which the store cannot find" if lasting else ""

    def _has_nameless_bytes(self) -> bool:
        needles = self._supervisor.read_names().needles
        try:
            return any(
                (number, key) not in needles
                for number, path in volumes.of(self._disk.volumes).items()
                if "_" in path.stem  # the others belong to no bucket
                for key in volumes.indexed(path)
            )
        except OSError:
            return True

    def _faults_of_names(self) -> dict[str, str]:
        """A sentence for each path. That of a folder ends with a slash."""
        found = self._supervisor.read_names()
        if found.damage:
            return {"": f"{self._disk.names} is damaged ({found.damage})"}
        try:
            if self._progress.went_back():
                lack = f"{self._disk.names} went back to an earlier state, and lacks the newer objects"
                return {"": f"{lack} (delete {self._progress.alarm} to give them up)"}
            held = {number: volumes.indexed(path) for number, path in volumes.of(self._disk.volumes).items()}
        except (OSError, sqlite3.DatabaseError) as error:
            return {"": f"an index, or the count of the names, cannot be read ({error})"}
        return {f"{path}/": f"the folder {path} has lost its row" for path in found.lost_folders} | {
            path: f"the name {path} leads to bytes that no volume holds"
            for (volume, key), path in found.needles.items()
            if key not in held.get(volume, ()) and not path.startswith(f"/{PROBES}")
        }

    def _announce(self, doubt: str) -> None:
        """For `kinmul doctor`."""
        if doubt:
            log.error("no nameless bytes are erased, since %s", doubt := f"{doubt}; see docs/store.md")
        if doubt != self._announced:
            note = partial(durability.announce, self._config, self._node, self._unsynced, doubt)
            with contextlib.suppress(Refused, Unavailable):
                self._supervisor.meanwhile(lambda: asyncio.run(note()))
                self._announced = doubt
