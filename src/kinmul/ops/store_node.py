"""A store node: it keeps its SeaweedFS running, and calls SeaweedFS's own commands when they are due."""

import asyncio
import contextlib
import logging
import os
import re
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from kinmul import disks
from kinmul.config import MIB, Config, Node
from kinmul.errors import Refused, Unavailable
from kinmul.ledger import room
from kinmul.ledger.store_catalog import Primary, RepairLock, find_primary
from kinmul.ops import history
from kinmul.ops.children import Children, NodeFailed, require_alive, tail
from kinmul.ops.seaweed import Seaweed, address, with_grpc
from kinmul.ops.store_disk import Disk
from kinmul.ops.store_survey import Absence, Poll, Survey
from kinmul.store import durability

log = logging.getLogger(__name__)

REPLICA_WAIT_S = 60
LONGEST_WRITE_S = 60  # matters only if `policy.erase_within_s` is under two minutes
MAX_GROWTHS = 10  # each helps three times in four; a node that cannot make volumes must still become ready
GARBAGE, GARBAGE_WHEN_FULL = 0.3, 0.002  # the deleted share of a volume from which it is compacted
GARBAGE_WHEN_SHORT = 0.02  # while jobs wait for room, or little is left


def run(config: Config, node: Node, directory: Path) -> None:
    (directory / "ready").unlink(missing_ok=True)
    disk = Disk(directory.resolve(), config.store)
    if (disk.data / "names").exists():
        raise NodeFailed(
            f"{directory} was made by an earlier kinmul, whose store this one cannot read. Run "
            "`kinmul backup` with that version, and then `kinmul restore` into a new cluster"
        )
    if len(config.nodes_of("store")) == 1 and not (disk.in_use.exists() and disk.names.exists()):
        history.refuse_if_emptied(config, node, directory)
    if unsynced := disk.prepare():
        log.warning("%s is not durable: %s", node.name, unsynced)
    with Children(directory / "logs") as children:
        supervisor = Supervisor(config, node, disk, children)
        supervisor.open(unsynced)
        Upkeep(config, node, disk, supervisor).run()


class Supervisor:
    """Keeps the processes pointed at the leading master and the ledger's primary. Call `wait` to let it."""

    def __init__(self, config: Config, node: Node, disk: Disk, children: Children) -> None:
        self._config, self._node, self._disk, self._children = config, node, disk, children
        self.began = time.monotonic()
        self.seaweed = Seaweed(config, node, disk, children)
        if node in self.seaweed.masters:
            self.seaweed.start("master")
        self.survey = Survey(self.seaweed, config.store)
        self.full = self._open = self._ran_out = False
        self._ledger = Poll(partial(find_primary, config), 0.5) if self.seaweed.copies > 1 else None
        self._primary: Primary | None = None
        self._about_bucket = f"s3.bucket.allowEmptyFolders -name {config.bucket}"

    def open(self, unsynced: str | None) -> None:
        """Returns once the gateway has taken a write, or if want of room or a damaged name prevents it."""
        config, node, disk = self._config, self._node, self._disk
        held_data = history.held_data(config, node, disk.directory)
        if (
            held_data
            and not disk.in_use.exists()
            and not self.wait(REPLICA_WAIT_S, self._others_hold_objects)
        ):
            history.refuse_if_emptied(config, node, disk.directory)
        self.wait(until=lambda: self.seaweed.listens("filer"))
        # Empty folders are kept, since removing one can race with a write into it through another node.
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
            self._follow()
            self._watch_room()
        return True

    def shell(self, *commands: str, quiet: bool = False) -> tuple[bool, str]:
        """Whether all succeeded, and the output. It gives up if a node that it may be waiting for goes."""
        present, child = self.survey.reports().keys(), self.seaweed.shell(*commands)
        self.wait(until=lambda: not child.alive or not present <= self.survey.reports().keys())
        self._children.stop(child)
        if child.process.returncode and not quiet:
            log.info("`%s` did not succeed: %s", "; ".join(commands)[:200], tail(child.log, 300))
        return child.process.returncode == 0, child.log.read_text(errors="replace")

    def has_bucket(self) -> bool:
        """If not, the database of names is not this store's, and every object would look nameless."""
        return self.shell(self._about_bucket)[0]

    def _others_hold_objects(self) -> bool:
        others = (report for node, report in self.survey.reports().items() if node != self._node)
        return any(volume.collection for report in others for volume in report.volumes)

    def _follow(self) -> None:
        """SeaweedFS would wait 80 s for a frozen master, and for ever for a frozen PostgreSQL."""
        seaweed, running = self.seaweed, self.seaweed.running
        (leader, listed), primary = self.survey.leader(), self._ledger.value if self._ledger else None
        lost_ledger = self._ledger and "filer" in running and not running["filer"].alive
        if lost_ledger:
            log.warning("%s", running["filer"].last_words())
            self._children.pause(1)
        if lost_ledger or primary not in (None, self._primary):
            seaweed.stop("s3", "filer")
        require_alive(list(running.values()))
        if leader and (leader != seaweed.leader or "volume" not in running):
            log.info("following the master on %s", leader.name)
            seaweed.stop("s3", "filer")
            seaweed.leader = leader
            seaweed.start("volume")
        if leader and "filer" not in running and (primary or not self._ledger):
            self._primary = primary
            seaweed.keep_names_in(primary)
            seaweed.start("filer")
        # Until its volumes are listed, a node would call intact objects unreadable.
        serving = self._open and self._node in listed and self._node in self.survey.reports()
        if serving and "s3" not in running and seaweed.listens("filer"):
            self.full = self.survey.any_full()
            seaweed.allow(writes=not self.full)
            seaweed.start("s3")

    def _watch_room(self) -> None:
        self._disk.ballast.adjust()
        # A signal would end a gateway that is still starting.
        if self.full != self.survey.any_full() and self.seaweed.listens("s3"):
            self.full = not self.full
            log.warning("the store %s", "is full" if self.full else "has room again")
            self.seaweed.allow(writes=not self.full)
        own = self.survey.reports().get(self._node)
        if own and self._ran_out and not own.full:  # volumes that met a full disk stay read-only until then
            self.seaweed.stop("s3", "filer", "volume")
        self._ran_out = (own.free_bytes < MIB or (self._ran_out and own.full)) if own else self._ran_out


class Upkeep:
    """Repairs, compacts and erases.

    The node with the leading master does that for all. A node that has just started compares the copies
    itself.
    """

    def __init__(self, config: Config, node: Node, disk: Disk, supervisor: Supervisor) -> None:
        self._config, self._node, self._disk, self._supervisor = config, node, disk, supervisor
        self._survey, self._seaweed = supervisor.survey, supervisor.seaweed
        self._ready, self._erased = disk.directory / "ready", disk.directory / "erased"
        self._collection = f"{node.name}_{config.bucket}"  # SeaweedFS names it after the filer's group
        self._compared = False  # whether the copies were found equal since a node was away
        self._growths_left = MAX_GROWTHS
        self._absence, self._repair_lock = Absence(), RepairLock(config)
        self._all_present_at = time.monotonic()
        self._period_s = config.policy.erase_within_s / 2  # nameless bytes are spared for the other half
        has_ledger = config.external.ledger_dsn or config.nodes_of("ledger")
        self._short_of_room = Poll(self._report_room, 1) if has_ledger else None

    def run(self) -> None:
        if not self._erased.exists():
            self._erased.touch()  # its time outlasts a restart
        while True:
            self._step()
            self._reserve_comparison()
            self._supervisor.wait(0.5)

    def _reserve_comparison(self) -> None:
        """The leader compares before a returning node does, so that no comparison outlasts `ready`.

        A comparison that hangs on a frozen node keeps SeaweedFS's lock for 10 s, and `_mark` needs that lock.
        """
        if self._compared or self._survey.leader()[0] != self._node:
            self._repair_lock.release()
        elif len(self._survey.reports()) < len(self._seaweed.nodes) and self._seaweed.copies > 1:
            self._repair_lock.try_to_take()

    def _step(self) -> None:
        (leader, listed), present = self._survey.leader(), self._survey.reports().keys()
        leading, everyone = leader == self._node, len(present) == len(self._seaweed.nodes)
        self._compared &= not self._absence.is_long(time.monotonic(), everyone=everyone)
        self._all_present_at = time.monotonic() if everyone else self._all_present_at
        if not leader or not (leading or not self._ready.exists()):
            return
        if listed - present and leading:
            self._mark("-readonlyCanDelete")
        elif listed != present or (leading and self._mark("-writable")):
            return
        elif self._miscounted():
            self._compared = False
            due = time.monotonic() > self._all_present_at + self._config.store.repair_after_s
            if leading and (everyone or due):
                self._locked("volume.fix.replication -apply")
        elif everyone and self._seaweed.copies > 1 and not self._compared:
            # SeaweedFS's lock ends with each shell, and `volume.copy` begins by deleting its target.
            with self._repair_lock as lock:
                self._compared = lock.is_held() and self._compare()
                if self._compared:
                    log.info("the copies were compared, and are equal")
        elif everyone and not self._ready.exists() and self._growths_left and not self._is_spread():
            self._grow()
        elif everyone and not self._ready.exists() and self._survey.all_masters_vote():
            self._ready.touch()
            log.info("%s serves, and every object has all its copies", self._node.name)
        elif leading and time.time() > self._erased.stat().st_mtime + self._period_s:
            self._erase()
        elif leading:
            self._compact()

    def _report_room(self) -> bool:
        measured = self._survey.leader()[0] == self._node and self._survey.room(self._seaweed.copies)
        return room.report(self._config, *measured) if measured else False

    def _locked(self, *commands: str) -> tuple[bool, str]:
        return self._supervisor.shell("lock", *commands, "unlock")

    def _miscounted(self) -> bool:
        """Whether a volume has too few or too many copies.

        It looks twice, since a volume that is being made has one copy for a moment.
        """

        def wrong() -> set[int]:
            return {volume for volume, n in self._survey.copies().items() if n != self._seaweed.copies}

        if first := wrong():
            self._supervisor.wait(2 * self._survey.every_s + 0.5)
        return bool(first & wrong())

    def _is_spread(self) -> bool:
        """Whether this node's gateway has a volume to write to, whichever other node freezes.

        SeaweedFS places second copies at random, and makes no new volume while a node is frozen.
        """
        reports = self._survey.reports()
        held = {node: {volume.id for volume in report.volumes} for node, report in reports.items()}
        unusable = {
            volume.id
            for report in reports.values()
            for volume in report.volumes
            if volume.collection != self._collection
            or volume.read_only
            or volume.size >= self._disk.volume_bytes
        }
        own = held.pop(self._node, set()) - unusable
        return all(own - theirs for theirs in held.values())

    def _grow(self) -> None:
        self._growths_left = 0 if self._supervisor.full else self._growths_left - 1
        if self._growths_left:
            self._supervisor.shell(
                f"volume.grow -collection={self._collection} -dataCenter={self._node.name}"
            )
            self._supervisor.wait(2 * self._survey.every_s)
        else:
            log.warning("this node's gateway may be unable to write while another node is frozen")

    def _mark(self, how: str) -> bool:
        """The master sends writes to a frozen node for 80 s, unless the other copy is marked read-only."""
        copies, closing = self._survey.copies(), how != "-writable"
        commands = [
            f"volume.mark -node {address(node, 'volume')} -volumeId {volume.id} {how}"
            for node, report in self._survey.reports().items()
            for volume in report.volumes
            if (copies[volume.id] < self._seaweed.copies and not volume.read_only and closing)
            or (volume.read_only_can_delete and not closing)
        ]
        return bool(commands) and self._locked(*commands)[0]

    def _compare(self) -> bool:
        """`volume.check.disk` mends copies that were never compacted, and only reports the others."""
        check = "volume.check.disk -slow -apply -syncDeleted -resurrectMissingNeedles -nonRepairThreshold=1"
        checked, output = self._locked(check)
        if not (diverged := set(re.findall(r"^volume (\d+): .*divergence", output, re.MULTILINE))):
            return checked
        find = "volume.fsck -findMissingChunksInFiler -v -cutoffTimeAgo=0s -tempPath=."
        searched, output = self._locked(f"{find} -volumeId={','.join(diverged)}")
        copies = re.findall(r"^find missing .* dataNodeId (\S+) volume (\d+) .*(\n/)?", output, re.MULTILINE)
        mends = []
        for target, volume in ((server, volume) for server, volume, lacks in copies if lacks):
            whole = (server for server, its, lacks in copies if its == volume and not lacks)
            source = next(whole, None)
            copy = source and f"volume.copy -source {with_grpc(source)} -target {with_grpc(target)}"
            mends.append(f"{copy or 'volume.merge'} -volumeId {volume}")  # a merge waits a fixed 12 s
        if not (searched and copies and self._repair_lock.is_held()):
            return False
        return self._locked(*dict.fromkeys(mends))[0] and checked

    def _compact(self, *, everything: bool = False) -> bool:
        share = GARBAGE_WHEN_SHORT if self._short_of_room and self._short_of_room.value else GARBAGE
        share = 0 if everything else GARBAGE_WHEN_FULL if self._supervisor.full else share
        # They are compacted one by one, and the store opens only when the last full node has room.
        ranked = sorted(
            (not report.full, -volume.deleted_byte_count, str(volume.id))
            for report in self._survey.reports().values()
            for volume in report.volumes
            # A volume is read-only if a crash left part of a write at its end.
            if volume.deleted_byte_count > share * max(volume.size, MIB) or (everything and volume.read_only)
        )
        due = dict.fromkeys(volume for *_, volume in ranked)
        done = not due or self._locked(f"volume.vacuum -garbageThreshold=0 -volumeId={','.join(due)}")[0]
        self._supervisor.wait(2 * bool(due))
        return done

    def _erase(self) -> None:
        """Genotypes stay in a volume until it is rewritten, and a crash can leave some that have no name."""
        age_s = max(self._period_s, LONGEST_WRITE_S)  # a write under way has no name yet either
        if self._seaweed.copies == 1:  # but none can be older than the only node
            age_s = min(age_s, time.monotonic() - self._supervisor.began)
        purge = f"volume.fsck -reallyDeleteFromVolume -forcePurging -cutoffTimeAgo={age_s:.1f}s -tempPath=."
        purged = self._supervisor.has_bucket() and self._locked("fs.log.purge -daysAgo=1", purge)[0]
        self._supervisor.wait(2 * self._survey.every_s)
        if self._compact(everything=True) and purged:
            self._erased.touch()
        else:
            log.warning("deleted objects could not all be erased; trying again in a minute at most")
            os.utime(self._erased, (time.time() - max(0, self._period_s - 60),) * 2)
