"""The holder of the leader's lock gives way if it cannot serve, and only to nodes that show that they can.

A holder in trouble says so in etcd. Every node then tests its own disk and its links, again and again, and
reports. On a starved machine those reports are late too, so a primary that is merely slow stays. Giving
way is as safe as a crash, since `promotion` judges the successor. Its patience counts polls, not time.
"""

import contextlib
import json
import os
import secrets
import shutil
import signal
import tempfile
import threading
import time
from collections.abc import Mapping
from dataclasses import asdict, dataclass
from pathlib import Path

from kinmul.bundled.postgres import losses, patroni, promotion, timelines, wal
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.bundled.postgres.server import Server
from kinmul.config import Node
from kinmul.errors import Unavailable
from kinmul.ledger.replicas import heartbeats, positions
from kinmul.ledger.replicas.positions import Standby
from kinmul.supervision.children import send, tree

_TROUBLE = "/kinmul/trouble"  # the name of a holder that asks for reports
_REPORTS = "/kinmul/reports/"
_POLL_S = 0.5
_COMMIT_S = 0.4
_STALLED_POLLS = 4  # without a commit, after which the holder asks
_SLOW_DISK_POLLS = 60  # for one sync of a new file; a disk that hangs is noticed sooner, by the commits
_MUTE_TESTS = 5  # in a row, in which the primary did not answer its own supervisor
# A call that writes has 5 s for a commit and a barrier, each of which may first wait for a sync that is under
# way. So a disk on which four syncs nearly fill that time gives way, but only to quick ones.
_SLOW_SYNC_S, _QUICK_SYNC_S = 1, 0.5
_FRESH_POLLS = 10  # a report takes 3 s if a peer is silent
# For how long the trouble must last, with a successor standing by throughout.
_PRIMARY_POLLS = 14
_SLOW_POLLS = 30
_CUT_OFF_POLLS = 6  # a candidate that lacks the votes; nothing is lost if it was about to get them
_CANDIDATE_POLLS = 120  # one that has them, and may be waiting for a long replay
# The primary is given longer, so that a coordinator that is merely slow never seems to reach only standbys.
_HEARD_BY_STANDBY_S, _HEARD_BY_PRIMARY_S = 3, 5

UNHEARD = "the coordinators reach a standby and not this primary"
SLOW = "its disk is far slower than the standbys'"


@dataclass(frozen=True)
class Report:
    """Of a standby that runs, and whose disk has just synced a new file."""

    suspect: bool
    reaches: list[str]  # the standbys that have answered it
    heard: bool  # a coordinator
    quick: bool = True  # its sync


def disk_fault(directory: Path) -> str | None:
    """Why the disk cannot take the ledger's writes, if so. It waits for as long as the disk hangs."""
    try:
        if (
            shutil.disk_usage(directory).free < wal.SEGMENT_BYTES
        ):  # PostgreSQL would panic at the next segment
            return "its disk is full"
        with tempfile.TemporaryFile(dir=directory) as file:
            file.write(bytes(8192))
            file.flush()
            os.fsync(file.fileno())
    except OSError as error:
        return f"its disk fails: {error.strerror}"
    return None


def electable(reports: Mapping[str, Report], nodes: int) -> list[str]:
    """Those that would get a quorum from the standbys with which they have a link in both directions."""

    def voters(name: str) -> list[Standby]:
        linked = (
            other for other in reports[name].reaches if other in reports and name in reports[other].reaches
        )
        return [Standby((0, 0), reports[each].suspect) for each in {name, *linked}]

    return [name for name in sorted(reports) if promotion.is_quorum(voters(name), nodes)]


def succession(
    holder: str, trouble: str, reports: Mapping[str, Report], nodes: int
) -> tuple[str, int] | None:
    """Who should have the lock instead, and after how many polls. None if nobody would do better."""
    if holder in reports and holder not in (able := electable(reports, nodes)):
        return (able[0], _CUT_OFF_POLLS) if able else None
    others = {
        name: each for name, each in reports.items() if name != holder and (each.quick or trouble != SLOW)
    }
    able = electable(others, nodes)
    best = [name for name in able if reports[name].heard] or ([] if trouble == UNHEARD else able)
    patience = _CANDIDATE_POLLS if holder in reports else _SLOW_POLLS if trouble == SLOW else _PRIMARY_POLLS
    return (best[0], patience) if best else None


class Health:
    """Three threads, since any test may hang. The one that judges neither touches the disk nor logs."""

    def __init__(self, server: Server, etcd: Etcd) -> None:
        self.gave_way: str | None = None  # the reason, set before the node's processes are killed
        self._server, self._etcd, self._name = server, etcd, server.node.name
        self._nodes = server.config.nodes_of("ledger")
        self._leader: str | None = None
        self._polls = self._committed_at = self._synced_at = 0
        self._timeline = 0  # unless our PostgreSQL runs as a primary
        self._disk_fault: str | None = None
        self._sync_s = 0.0  # of the last one that has ended
        self._unheard = False
        self._reports: dict[str, tuple[str, int]] = {}  # each with the poll in which it was new
        for work in (self._judge, self._commit, self._test):
            threading.Thread(target=work, daemon=True).start()

    def _commit(self) -> None:
        while True:
            if self._leader == self._name:
                for position in positions.commits(self._server.config, self._server.node, _COMMIT_S):
                    self._committed_at, self._timeline = self._polls, position[0]
                    with contextlib.suppress(Unavailable):
                        if position[1]:
                            losses.publish(self._etcd, self._name, position)
                self._timeline = 0
            time.sleep(_POLL_S)

    def _test(self) -> None:
        config, node, mute = self._server.config, self._server.node, 0
        while True:
            time.sleep(2 * _POLL_S)
            with contextlib.suppress(Unavailable):
                asked = self._leader and self._etcd.read(_TROUBLE).get("") == self._leader
                if asked or self._leader == self._name:
                    began = time.monotonic()
                    self._disk_fault, self._synced_at = disk_fault(self._server.directory), self._polls
                    self._sync_s = time.monotonic() - began
                if self._leader == self._name and config.nodes_of("coordinator"):
                    heard = heartbeats.heard(config, node, _HEARD_BY_PRIMARY_S)
                    mute = mute + 1 if heard is None else 0
                    self._unheard = heard is False or mute >= _MUTE_TESTS
                if asked:
                    report = None if self._disk_fault else self._report()
                    text = json.dumps([report and asdict(report), secrets.token_hex(4)])
                    self._etcd.put(_REPORTS + self._name, text)

    def _report(self) -> Report | None:
        config = self._server.config
        if not (own := positions.standby(config, self._server.node)):
            return None
        reaches: list[str] = []

        def ask(peer: Node) -> None:
            if peer.name != self._name and positions.standby(config, peer):
                reaches.append(peer.name)

        threads = [threading.Thread(target=ask, args=(peer,), daemon=True) for peer in self._nodes]
        for thread in threads:
            thread.start()
        heard = heartbeats.heard(config, self._server.node, _HEARD_BY_STANDBY_S)
        for thread in threads:
            thread.join()
        return Report(own.suspect, reaches, bool(heard), self._sync_s < _QUICK_SYNC_S)

    def _judge(self) -> None:
        while True:
            time.sleep(_POLL_S)
            with contextlib.suppress(Unavailable):
                self._look()
                if self._leader == self._name:
                    self._judge_while_holding()

    def _look(self) -> None:
        """Ends a primary that has a successor. Patroni would let it take a free lock without an election."""
        if self._timeline and timelines.latest(self._etcd) > self._timeline > 0:
            self._kill("another node has been elected")
        self._leader = patroni.leader(self._etcd)

    def _judge_while_holding(self) -> None:
        self._committed_at = self._synced_at = self._polls
        self._disk_fault, self._unheard, self._reports = None, False, {}
        asking: bool | None = None
        strikes, stage = 0, 0
        while self._leader == self._name:
            self._polls += 1
            trouble = self._trouble()
            if asking != bool(trouble):
                self._etcd.swap({patroni.LEADER_KEY: self._name}, {_TROUBLE: self._name if trouble else None})
                asking, self._reports = bool(trouble), {}
            verdict = succession(self._name, trouble, self._fresh(), len(self._nodes)) if trouble else None
            # A candidate that was promoted, or has lost its votes, starts afresh.
            before, stage = stage, verdict[1] if verdict else 0
            same = before == stage or {before, stage} == {_SLOW_POLLS, _PRIMARY_POLLS}
            strikes = strikes + 1 if same else 0
            if trouble and verdict and strikes >= verdict[1]:
                self._give_way(verdict[0], trouble)
                return
            time.sleep(_POLL_S)
            self._look()

    def _trouble(self) -> str | None:
        if self._disk_fault:
            return self._disk_fault
        stalled = self._polls - self._committed_at
        if self._sync_s > _SLOW_SYNC_S and stalled <= _SLOW_POLLS:
            return UNHEARD if self._unheard else SLOW  # that one needs no quicker successor
        if stalled > _STALLED_POLLS:
            return "it could confirm no commit"
        if self._polls - self._synced_at > _SLOW_DISK_POLLS:
            return "its disk hangs"
        return UNHEARD if self._unheard else None

    def _fresh(self) -> dict[str, Report]:
        """A report that was there when we first looked may be of any age."""
        first, fresh = not self._reports, {}
        texts = self._etcd.read(_REPORTS)
        for node in self._nodes:
            text = texts.get(node.name, "")
            if first or text != self._reports[node.name][0]:
                self._reports[node.name] = text, self._polls - (_FRESH_POLLS if first else 0)
            if text and self._polls - self._reports[node.name][1] < _FRESH_POLLS and json.loads(text)[0]:
                fresh[node.name] = Report(**json.loads(text)[0])
        return fresh

    def _give_way(self, successor: str, trouble: str) -> None:
        """Kills first, or Patroni would take the lock again. A clean shutdown might never end."""
        self._kill(trouble)
        for _ in range(_FRESH_POLLS):
            with contextlib.suppress(Unavailable):
                if not patroni.hand_over(self._etcd, self._name, successor):
                    self._etcd.swap({patroni.LEADER_KEY: self._name}, {patroni.LEADER_KEY: None})
                return
            time.sleep(_POLL_S)

    def _kill(self, reason: str) -> None:
        self.gave_way, self._timeline = reason, 0
        send(tree(os.getpid())[1:], signal.SIGKILL)
