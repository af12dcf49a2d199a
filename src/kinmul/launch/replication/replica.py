"""The supervisor of one replica. Whatever it was before, it starts as a standby whose disk is suspect."""

import contextlib
import logging
import shutil
import signal
import sys

from kinmul.errors import Unavailable
from kinmul.launch import configure, history, postgres
from kinmul.launch.children import Child, Children, NodeFailed
from kinmul.launch.postgres import Server
from kinmul.launch.replication import credentials, patroni, presence, promotion
from kinmul.launch.replication.etcd import Etcd
from kinmul.ledger import positions

log = logging.getLogger(__name__)

_PATIENCE_S = 900
_POLL_S = 0.5
_EXITS = 5  # of Patroni, without catching up in between
_LEADERLESS = 20  # polls; an election takes about 5
_STALLS = 60  # counted in polls, so that time spent frozen is not held against a standby


class Replica:
    def __init__(self, server: Server, children: Children) -> None:
        config = server.config
        if not config.nodes_of("etcd"):
            raise NodeFailed("several ledger nodes need etcd to choose their primary; add three etcd nodes")
        self._server, self._children = server, children
        self._nodes = {node.name: node for node in config.nodes_of("ledger")}
        self._suspect = server.directory / positions.SUSPECT
        self._suspect.touch()
        self._credentials = credentials.issue(config, server.node, server.directory)
        configure.save(config, server.directory / promotion.CONFIG_FILE)
        self._etcd = Etcd(config.nodes_of("etcd"), self._credentials)
        self._presence = presence.Presence(server, self._etcd)
        self._target: tuple[str, int] | None = None  # a primary, and how far its log reached
        self._replayed = 0
        self._stalls = self._exits = self._leaderless = 0

    def run(self) -> None:
        while True:
            self._children.wait_for(
                "etcd, and a ledger node that holds data", self._can_start, timeout_s=_PATIENCE_S
            )
            self._resign()
            self._become_standby()
            self._presence.lapsed.clear()
            settings = patroni.configure(self._server, self._credentials, self._etcd)
            argv = postgres.unprivileged(sys.executable, "-m", "patroni", settings)
            child = self._children.start("patroni", argv, grace_s=5, death_signal=signal.SIGTERM)
            stuck = self._tend(child)
            child.process.kill()
            self._children.stop_all()
            if stuck:
                self._suspect.touch()
                (self._server.data / "global" / "pg_control").unlink(missing_ok=True)

    def _can_start(self) -> bool:
        """Whether any node holds data. The first makes it, once all say that they have never held any."""
        server = self._server
        try:
            disks = presence.disks(self._etcd)
            if server.node.name not in disks:
                return False
            if server.has_data or self._can_copy(disks):
                return True
            if presence.disk(server) == "emptied" and self._presence.is_hopeless():
                history.refuse_if_emptied(server.config, server.node, server.directory)
            if disks != dict.fromkeys(self._nodes, "new") or server.node.name != next(iter(self._nodes)):
                return False
            for key in ("initialize", "history", "status"):  # of a ledger that was given up
                self._etcd.delete_prefix(patroni.PREFIX + key)
        except Unavailable:
            return False
        log.info("creating the ledger")
        server.create()
        return True

    def _can_copy(self, disks: dict[str, str]) -> bool:
        return any(disk == "data" for name, disk in disks.items() if name != self._server.node.name)

    def _resign(self) -> None:
        """A primary that restarts within its lease still leads, and the others would wait for it."""
        with contextlib.suppress(Unavailable):
            if self._etcd.delete_if(patroni.LEADER_KEY, self._server.node.name):
                log.info("this node was the primary; letting the others elect one")

    def _become_standby(self) -> None:
        """Patroni would recover a crashed primary as a primary. The log that this writes would make an old
        disk look further ahead than it is, so it is replayed here as a standby, which writes none."""
        server, children = self._server, self._children
        if not server.has_data:
            shutil.rmtree(server.data, ignore_errors=True)
            return
        server.clear_stale_lock(children)
        (server.data / "standby.signal").touch()
        standing_by = ("shut down", "shut down in recovery", "in archive recovery")
        if server.state() in standing_by or (server.data / "backup_label").exists():
            return
        alone = {"listen_addresses": server.node.host, "port": str(server.node.port), "hot_standby": "off"}
        argv = server.command(server.settings() | alone | {"primary_conninfo": ""})
        replay = children.start(
            "replay", argv, stop_signal=signal.SIGINT, death_signal=signal.SIGQUIT, grace_s=60
        )
        children.wait_for(
            "the log to be replayed",
            lambda: server.state() in standing_by or not replay.alive,
            timeout_s=_PATIENCE_S,
        )
        if not replay.alive:
            log.warning("the data will be copied anew if it does not start: %s", replay.last_words())
        children.stop(replay)

    def _tend(self, child: Child) -> bool:
        """Returns when PostgreSQL must start again: True if its data is of no more use."""
        server = self._server
        self._target, stopping = None, 0
        while True:
            self._children.pause(_POLL_S)
            if not child.alive:
                self._excuse(child)
                return False
            if not server.has_data:
                self._suspect.touch()
                self._target = None
                with contextlib.suppress(Unavailable):
                    if not self._can_copy(presence.disks(self._etcd)):
                        log.warning("there is no ledger node to copy the data from; waiting for one")
                        return False
                continue
            history.record(server.config, server.node, server.directory)
            stopping = stopping + 1 if server.says("stopping") else 0
            if stopping > _STALLS:
                log.warning("PostgreSQL hangs while shutting down; killing it")
                return False
            if self._presence.lapsed.is_set():
                self._presence.lapsed.clear()
                if not (server.data / "standby.signal").exists():
                    log.warning("this primary was out of touch, and may have been replaced; standing by")
                    return False
            if self._is_stuck():
                log.warning("this standby cannot follow the primary; copying its data anew")
                return True
            if self._leaderless > _LEADERLESS:
                self._leaderless = 0
                self._forget_lost_timelines()

    def _forget_lost_timelines(self) -> None:
        """No Patroni stands for election from behind the last timeline in etcd. That is right while the disk
        with that timeline may return, but once every node is there it would be a wait for nothing."""
        config = self._server.config
        with contextlib.suppress(Unavailable):
            disks = presence.disks(self._etcd)
            holders = (self._nodes[name] for name, disk in disks.items() if disk == "data")
            if disks.keys() == self._nodes.keys() and all(positions.standby(config, n) for n in holders):
                log.warning("every ledger node is here, and none stands for election; letting them all stand")
                self._etcd.delete_prefix(patroni.HISTORY_KEY)

    def _excuse(self, child: Child) -> None:
        """Patroni exits if etcd fails while it starts, which is no reason to give the node up."""
        self._exits += 1
        if self._exits > _EXITS:
            raise NodeFailed(child.last_words())
        log.warning("%s", child.last_words())

    def _is_stuck(self) -> bool:
        """Follows our progress behind the primary, and lifts the suspicion once we have caught up."""
        server = self._server
        reached = None
        with contextlib.suppress(Unavailable):
            leader = patroni.leader(self._etcd)
            self._leaderless = 0 if leader else self._leaderless + 1
            found = positions.progress(server.config, self._nodes[leader], server.node) if leader else None
            reached = found if patroni.leader(self._etcd) == leader else None
        if reached is None or leader is None:
            self._target = None
            return False
        if self._is_stranded(reached):
            return True
        written, replayed = reached.written, reached.replayed
        if self._target is None or self._target[0] != leader:
            self._target, self._stalls = (leader, written), 0
        if leader == server.node.name or replayed >= self._target[1]:
            if self._suspect.exists():
                log.info("caught up with the primary, %s", leader)
                self._suspect.unlink()
                server.ready.touch()
            self._exits = 0
            self._target, self._stalls = (leader, written), 0
        else:
            self._stalls = 0 if replayed > self._replayed else self._stalls + 1
        self._replayed = replayed
        return self._stalls > _STALLS

    def _is_stranded(self, reached: positions.Progress) -> bool:
        """Whether the log that we need next is gone. No time is to be lost: a failover needs us caught up."""
        own = None if reached.replayed else positions.standby(self._server.config, self._server.node)
        if own is None or own.position[1] >= reached.oldest:
            return False
        log.warning(
            "our log ends at byte %d, and the primary's begins at %d", own.position[1], reached.oldest
        )
        return True
