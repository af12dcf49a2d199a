"""The only store node: it keeps SeaweedFS running, and calls SeaweedFS's own commands when they are due."""

import asyncio
import contextlib
import logging
import os
import time
from collections.abc import Callable
from pathlib import Path

from kinmul import disks
from kinmul.config import MIB, Config, Node
from kinmul.errors import Refused, Unavailable
from kinmul.ledger import room
from kinmul.ops import history
from kinmul.ops.children import Children, require_alive, tail
from kinmul.ops.polling import Poll
from kinmul.ops.seaweed.disk import Disk
from kinmul.ops.seaweed.programs import Seaweed
from kinmul.ops.seaweed.survey import EVERY_S, Survey
from kinmul.store import durability

log = logging.getLogger(__name__)

LONGEST_WRITE_S = 60  # matters only if `policy.erase_within_s` is under two minutes
GARBAGE, GARBAGE_WHEN_FULL = 0.3, 0.002  # the deleted share of a volume from which it is compacted
GARBAGE_WHEN_SHORT = 0.02  # while jobs wait for room, or little is left


def run(config: Config, node: Node, directory: Path) -> None:
    disk = Disk(directory.resolve(), config.store)
    if not (disk.in_use.exists() and disk.names.exists()):
        history.refuse_if_emptied(config, node, directory)
    if unsynced := disk.prepare():
        log.warning("%s is not durable: %s", node.name, unsynced)
    with Children(directory / "logs") as children:
        supervisor = Supervisor(config, node, disk, children)
        supervisor.open(unsynced)
        Upkeep(config, node, disk, supervisor).run()


class Supervisor:
    """Starts the processes in their order, and closes a full store. Call `wait` to let it."""

    def __init__(self, config: Config, node: Node, disk: Disk, children: Children) -> None:
        self._config, self._node, self._disk, self._children = config, node, disk, children
        self.began = time.monotonic()
        self.seaweed = Seaweed(config, node, disk, children)
        self.seaweed.start("master")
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

    def _start_parts(self) -> None:
        seaweed, running, listed = self.seaweed, self.seaweed.running, self.survey.listed.value
        require_alive(list(running.values()))
        if listed is not None and "volume" not in running:
            seaweed.start("volume")
            seaweed.start("filer")
        # Until its volumes are listed, a node would call intact objects unreadable.
        serving = self._open and listed and self.survey.report.value
        if serving and "s3" not in running and seaweed.listens("filer"):
            self.full = self.survey.is_full()
            seaweed.allow(writes=not self.full)
            seaweed.start("s3")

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


class Upkeep:
    """Compacts and erases."""

    def __init__(self, config: Config, node: Node, disk: Disk, supervisor: Supervisor) -> None:
        self._config, self._node, self._supervisor, self._survey = config, node, supervisor, supervisor.survey
        self._ready, self._erased = disk.directory / "ready", disk.directory / "erased"
        self._period_s = config.policy.erase_within_s / 2  # nameless bytes are spared for the other half
        has_ledger = config.external.ledger_dsn or config.nodes_of("ledger")
        self._short_of_room = Poll(self._report_room, 1) if has_ledger else None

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
            str(volume.id)
            for volume in sorted(report.volumes, key=lambda volume: -volume.deleted_byte_count)
            # A volume is read-only if a crash left part of a write at its end.
            if volume.deleted_byte_count > share * max(volume.size, MIB) or (everything and volume.read_only)
        ]
        done = not due or self._locked(f"volume.vacuum -garbageThreshold=0 -volumeId={','.join(due)}")
        self._supervisor.wait(2 * bool(due))
        return done

    def _erase(self) -> None:
        """Genotypes stay in a volume until it is rewritten, and a crash can leave some that have no name."""
        # A write under way has no name yet either, but none can be older than the node.
        age_s = min(max(self._period_s, LONGEST_WRITE_S), time.monotonic() - self._supervisor.began)
        purge = f"volume.fsck -reallyDeleteFromVolume -forcePurging -cutoffTimeAgo={age_s:.1f}s -tempPath=."
        purged = self._supervisor.has_bucket() and self._locked("fs.log.purge -daysAgo=1", purge)
        self._supervisor.wait(2 * EVERY_S)
        if self._compact(everything=True) and purged:
            self._erased.touch()
        else:
            log.warning("deleted objects could not all be erased; trying again in a minute at most")
            os.utime(self._erased, (time.time() - max(0, self._period_s - 60),) * 2)
