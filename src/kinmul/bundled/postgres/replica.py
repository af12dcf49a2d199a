"""The supervisor of one replica. Whatever it was before, it starts as a standby.

Unless it stopped cleanly, its disk may be an old copy, so it is suspect until it has caught up.
"""

import contextlib
import errno
import logging
import signal
import sys
import threading

from kinmul.bundled.postgres import (
    copying,
    damage,
    growing,
    health,
    last_resort,
    leases,
    losses,
    patroni,
    promotion,
    timelines,
)
from kinmul.bundled.postgres import server as postgres
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.bundled.postgres.health import Health
from kinmul.bundled.postgres.server import Server
from kinmul.config import Node
from kinmul.disks import sync
from kinmul.errors import Unavailable
from kinmul.ledger.replicas import positions
from kinmul.supervision import credentials, history
from kinmul.supervision.children import Child, Children, NodeFailed, Stopping
from kinmul.supervision.private_files import save_config, write_private

log = logging.getLogger(__name__)

_START_S = 900
_MAX_EXITS = 5  # of Patroni, without catching up in between; it exits if etcd fails while it starts
_POLL_S = 0.5  # the limits below count polls, so that time spent frozen is not held against a node
_LEADERLESS_POLLS = 20  # an election takes about 5
_STALLED_POLLS = 60
_MISDIRECTED_POLLS = 20  # a sound standby turns to a new leader within one
_RETRY_POLLS = 20  # between attempts to copy the data from the same primary
_NEWCOMER_POLLS = 4  # between its looks at which nodes list it
_ASIDE_POLLS = 20
_UNREACHED_POLLS = 6  # of up to 3 s each, in which the holder of the lock has not answered as a primary
_NO_TARGET = (0, 0)
_NO_ROOM = (errno.ENOSPC, errno.EDQUOT)


class Replica:
    def __init__(self, server: Server, children: Children) -> None:
        config = server.config
        if not config.nodes_of("etcd"):
            raise NodeFailed("several ledger nodes need etcd to choose their primary; add three etcd nodes")
        self._server, self._children, self._name = server, children, server.node.name
        self._nodes = {node.name: node for node in config.nodes_of("ledger")}
        self._suspect, self._stopped = server.directory / positions.SUSPECT, server.data / "kinmul.stopped"
        self._only_copy = server.directory / losses.ONLY_COPY
        self._accepted = server.directory / "accepted"  # its damage was, so it must lead or be replaced
        self._suspect.touch()
        self._credentials = credentials.issue(config, server.node, server.directory)
        save_config(config, server.directory / promotion.CONFIG_FILE)
        self._etcd = Etcd(config.nodes_of("etcd"), self._credentials, server.node.host)
        damage.examine(server)
        self._lease = leases.Lease(server, self._etcd)
        witness = self._etcd, server.directory, self._name
        threading.Thread(target=timelines.witness, args=witness, daemon=True).start()
        threading.Thread(target=losses.witness, args=(self._etcd, server), daemon=True).start()
        threading.Thread(target=losses.note_marks, args=(server,), daemon=True).start()
        threading.Thread(target=damage.keep_examining, args=(server,), daemon=True).start()
        self._health = Health(server, self._etcd)
        self._target = _NO_TARGET  # where the primary's log ended at some moment since we started
        self._replayed = self._stalls = self._exits = self._leaderless = self._misdirected = 0
        self._unreached = 0
        self._source: Node | None = None  # the primary whose data is to be copied next
        self._retry_in: dict[str, int] = {}  # polls until we may copy from that primary

    def run(self) -> None:
        try:
            while True:
                try:
                    self._serve()
                except OSError as error:
                    if error.errno not in _NO_ROOM:
                        raise
                    self._await_room()
        except Stopping:
            # Written after PostgreSQL's end, so any disk that has it holds all that this run acknowledged.
            self._children.stop_all()
            damage.examine_commit_log(self._server)
            if self._server.has_data and not self._suspect.exists():
                write_private(self._stopped, self._lease.run)

    def _serve(self) -> None:
        """Returns whenever PostgreSQL must be started again."""
        damage.examine_if_requested(self._server)
        self._children.wait_for(
            "etcd, and a ledger node that holds data", self._can_start, timeout_s=_START_S
        )
        if self._server.has_data:
            self._run_patroni()
        else:
            self._await_source()
        if source := self._source:
            copied = copying.copy(self._server, self._children, self._etcd, source)
            if copied:
                self._accepted.unlink(missing_ok=True)
            self._source, self._retry_in = None, {} if copied else {source.name: _RETRY_POLLS}

    def _await_room(self) -> None:
        self._children.stop_all()
        self._server.ready.unlink(missing_ok=True)
        log.warning("the disk is full; make room in %s, and this node will go on", self._server.directory)
        self._children.pause(_POLL_S)
        while health.disk_fault(self._server.directory):
            self._children.pause(_POLL_S)

    def _stand_aside(self) -> None:
        """Lets the others hold their election without us, since we may be ahead of them and would win it."""
        self._health.gave_way = None
        self._server.ready.unlink(missing_ok=True)
        with contextlib.suppress(Unavailable):
            self._etcd.swap({patroni.LEADER_KEY: self._name}, {patroni.LEADER_KEY: None})
        for _ in range(_ASIDE_POLLS):
            self._children.pause(_POLL_S)
            with contextlib.suppress(Unavailable):
                leader = patroni.leader(self._etcd)
                if leader and positions.size(self._server.config, self._nodes[leader]):
                    return

    def _run_patroni(self) -> None:
        children = self._children
        history.record(self._server.config, self._server.node, self._server.directory)
        if self._stopped.exists() and self._stopped.read_text(errors="replace") == self._lease.previous_run:
            log.info("this disk is as the last run left it, so it counts at once")
            self._stopped.unlink()
            self._suspect.unlink(missing_ok=True)
        self._target, self._stalls, self._misdirected = _NO_TARGET, 0, 0
        with contextlib.suppress(Unavailable):
            if self._etcd.swap({patroni.LEADER_KEY: self._name}, {patroni.LEADER_KEY: None}):
                log.info("this node was the primary; letting the others elect one")
            self._track_progress()  # for a target at once, in case the primary is lost while we start
        self._become_standby()
        self._lease.expired.clear()
        settings = patroni.configure(self._server, self._credentials, self._etcd)
        argv = postgres.unprivileged(sys.executable, "-m", f"{__package__}.elected_only", "patroni", settings)
        child = children.start(
            "patroni", argv, env=self._server.preloading(), grace_s=5, death_signal=signal.SIGTERM
        )
        log.warning("%s", self._watch(child))
        child.process.kill()
        children.stop_all()
        if self._health.gave_way:
            self._stand_aside()

    def _await_source(self) -> None:
        """Returns when there is a primary to copy from, our own data counts again, or no node has any."""
        self._suspect.touch()
        self._server.ready.unlink(missing_ok=True)
        self._only_copy.unlink(missing_ok=True)
        log.info("this node has no data, and will copy the primary's")
        while not self._server.has_data:
            with contextlib.suppress(Unavailable):
                if patroni.leader(self._etcd) == self._name:  # from before the disk was lost
                    self._etcd.swap({patroni.LEADER_KEY: self._name}, {patroni.LEADER_KEY: None})
                if self._server.damage.exists() and last_resort.is_accepted(self._etcd, self._lease):
                    write_private(self._accepted, "")
                    damage.accept(self._server)
                elif self._find_source() or not self._may_get_data(leases.disks(self._etcd)):
                    return
            self._children.pause(_POLL_S)

    def _can_start(self) -> bool:
        """Whether any node holds data. The first creates it, once all say that they have never held any."""
        server = self._server
        with contextlib.suppress(Unavailable):
            if not self._lease.value or not self._etcd.knows_its_version():
                return False
            disks = leases.disks(self._etcd)
            if self._name in disks and (server.has_data or self._may_get_data(disks)):
                return True
            if self._lease.value.startswith("emptied") and self._lease.all_are_empty():
                history.refuse_if_emptied(server.config, server.node, server.directory)
            if disks == dict.fromkeys(self._nodes, "new") and self._name == next(iter(self._nodes)):
                for key in ("initialize", "history", "status"):  # of a ledger that was given up
                    self._etcd.delete_prefix(patroni.PREFIX + key)
                self._etcd.delete_prefix(losses.CONFIRMED)
                log.info("creating the ledger")
                server.create()
        return False

    def _may_get_data(self, disks: dict[str, str]) -> bool:
        return self._can_copy(disks) or "damaged" in disks.values()

    def _can_copy(self, disks: dict[str, str]) -> bool:
        return any(disk == "data" for name, disk in disks.items() if name != self._name)

    def _become_standby(self) -> None:
        """Makes the data folder that of a standby, and replays its log if it has crashed.

        Patroni would recover a crashed primary as a primary. That writes more log, which would make an old
        disk look further ahead than it is. A standby writes none.
        """
        server, children = self._server, self._children
        server.clear_stale_lock(children)
        server.forget_unfollowed_timelines()
        (server.data / "standby.signal").touch()
        if server.needs_crash_recovery():
            replay = server.start(children, "replay", hot_standby="off", primary_conninfo="")
            children.wait_for(
                "crash recovery",
                lambda: not (replay.alive and server.needs_crash_recovery()),
                timeout_s=_START_S,
            )
            if not replay.alive:
                log.warning("the data will be copied anew if it does not start: %s", replay.last_words())
            children.stop(replay)

    def _watch(self, child: Child) -> str:
        """Returns the reason when Patroni must be started again."""
        server, stopping = self._server, 0
        while child.alive:
            self._children.pause(_POLL_S)
            if self._lease.expired.is_set():
                self._lease.expired.clear()
                if server.has_data and not (server.data / "standby.signal").exists():
                    return "this primary was out of touch, and may have been replaced; standing by"
            if not server.has_data:
                return "the data folder is gone or damaged"
            if server.search_request.exists():
                return "PostgreSQL has stopped at a block of zeros"
            if not (server.data / "postmaster.pid").exists():
                server.forget_unfollowed_timelines()
            with contextlib.suppress(Unavailable):
                if self._only_copy.exists() and self._can_copy(leases.disks(self._etcd)):
                    self._only_copy.unlink()
                    sync(server.directory)
                self._track_progress()
                if self._stalls > _STALLED_POLLS:
                    server.ready.unlink(missing_ok=True)
                    if self._find_source():
                        return "this standby cannot follow the primary; copying its data anew"
            if self._misdirected > _MISDIRECTED_POLLS:  # as when its log has diverged; it could not vote
                return "this standby stays connected to a node that it no longer follows; restarting it"
            if (stopping := stopping + 1 if server.says("stopping") else 0) > _STALLED_POLLS:
                return "PostgreSQL hangs while shutting down; killing it"
        if reason := self._health.gave_way:
            return f"this node has made way for another, since {reason}"
        self._exits += not health.disk_fault(server.directory)
        if self._exits > _MAX_EXITS:
            raise NodeFailed(child.last_words())
        return child.last_words()

    def _find_source(self) -> bool:
        """Whether a copy of the primary's data can be tried now."""
        leader = patroni.leader(self._etcd)
        if not leader or leader == self._name:
            return False
        if self._retry_in.get(leader):
            self._retry_in[leader] -= 1
        elif awaited := self._awaited_as_a_newcomer(leader):
            log.warning("waiting for %s to run with a configuration that lists this node", ", ".join(awaited))
            self._retry_in = {leader: _NEWCOMER_POLLS}
        elif losses.holds_more(self._server, self._nodes[leader]):
            log.error(
                "this disk has confirmed commits that the primary, %s, lacks, so it is not overwritten. Stop "
                "all ledger nodes, put their right disks back, empty the folders that are still old, and "
                "start them; or give those commits up: empty this folder, and run `kinmul accept-loss`",
                leader,
            )
            self._retry_in = {leader: _RETRY_POLLS}
        elif size := positions.size(self._server.config, self._nodes[leader]):
            if copying.has_room(self._server, size):
                self._source = self._nodes[leader]
            else:
                self._retry_in = {leader: _RETRY_POLLS}
        return self._source is not None

    def _awaited_as_a_newcomer(self, primary: str) -> list[str]:
        if not growing.is_newcomer(self._name, list(self._nodes)):
            return []
        others = (node for node in self._nodes.values() if node.name != self._name)
        listed = {node.name: positions.listed(self._server.config, node) for node in others}
        return growing.awaited(listed, primary)

    def _track_progress(self) -> None:
        """Counts the polls in which we gain nothing on the primary, and notes when we have caught up."""
        server, leader = self._server, patroni.leader(self._etcd)
        self._leaderless = 0 if leader else self._leaderless + 1
        progress = positions.progress(server.config, self._nodes[leader], server.node) if leader else None
        self._unreached = self._unreached + 1 if leader and progress is None else 0
        if self._unreached > _UNREACHED_POLLS:
            server.ready.unlink(missing_ok=True)
        if progress is None or patroni.leader(self._etcd) != leader:
            self._track_without_primary()
            return
        self._misdirected = 0
        if self._target[0] != progress.end[0]:
            self._target, self._stalls = progress.end, 0
        if leader == self._name:
            self._accepted.unlink(missing_ok=True)
        if self._accepted.exists():  # it has lost other rows than the primary
            self._stalls = _STALLED_POLLS + 1
        elif leader == self._name or progress.replayed >= self._target[1]:
            if not server.ready.exists() or self._suspect.exists():
                log.info("caught up with the primary, %s", leader)
                self._suspect.unlink(missing_ok=True)
                server.ready.touch()
            self._target, self._stalls, self._exits = progress.end, 0, 0
        elif progress.stranded or progress.diverged:  # no time is to be lost, since a failover needs us
            if self._stalls <= _STALLED_POLLS and progress.stranded:
                log.warning("our log ends before the primary's begins at byte %d", progress.oldest)
            elif self._stalls <= _STALLED_POLLS:
                log.warning("our log ends in records that the primary does not have")
            self._stalls = _STALLED_POLLS + 1
        else:
            self._stalls = 0 if progress.replayed > self._replayed else self._stalls + 1
        self._replayed = progress.replayed

    def _track_without_primary(self) -> None:
        config, self._stalls = self._server.config, 0
        own = positions.standby(config, self._server.node)
        self._misdirected = self._misdirected + 1 if own and len(own.sources) > 1 else 0
        level = own and own.position[0] == self._target[0] and own.position >= self._target
        if level and self._suspect.exists():
            log.info("caught up with where the primary's log ended when this node started")
            self._suspect.unlink()
        # No Patroni stands for election from behind the last timeline in etcd. That is right while the disk
        # with that timeline may return, but once every node is there it would be a wait for nothing.
        if self._leaderless > _LEADERLESS_POLLS:
            self._leaderless, disks = 0, leases.disks(self._etcd)
            holders = (self._nodes[name] for name, disk in disks.items() if disk == "data")
            if disks.keys() == self._nodes.keys() and all(
                positions.standby(config, each) for each in holders
            ):
                log.warning("every ledger node is here, and none stands for election; letting them all stand")
                self._etcd.delete_prefix(patroni.HISTORY_KEY)
