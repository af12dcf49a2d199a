"""A node of the replicated store. It decides when its daemons may start; copying and repair are Ceph's."""

import atexit
import contextlib
import logging
import math
import os
import random
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import httpx
import msgspec
from msgspec.structs import replace

from kinmul.bundled.ceph import bucket, hanging, keys, maps, pairs, reports, rules, seals
from kinmul.bundled.ceph.board import Board
from kinmul.bundled.ceph.disk import Disk
from kinmul.bundled.ceph.evidence import Evidence
from kinmul.bundled.ceph.programs import COPIES, FEWEST_COPIES, RUN, Ceph, CommandFailed, has_monitor, number
from kinmul.bundled.ceph.reports import Report
from kinmul.config import Config, Node
from kinmul.integrity import agreement
from kinmul.ledger.records import room, scrubbing
from kinmul.supervision import credentials, ports
from kinmul.supervision.children import Children
from kinmul.supervision.polling import Poll
from kinmul.supervision.private_files import write_private

log = logging.getLogger(__name__)

LOOK_S, IDLE_LOOK_S = 0.4, 1
REMIND_S = 30
PROBE_S = 1
TELL_ROOM_S = 3  # each time takes a new connection to the ledger
OSD_START_S = 30  # after an erasure; one that takes longer counts as away
# For files that seem damaged: between two looks, and until the daemons try them anyway if nothing is served.
LOOK_AGAIN_S, LAST_RESORT_S = 10, 180
FAREWELL_S = 10  # in which the other emptied nodes learn that this one is empty too
# These matter only if `policy.erase_within_s` is a minute or two, when the nodes would do little else.
BETWEEN_ERASURES_S, BETWEEN_OWN_ERASURES_S = 4, 20
# Each write takes one of a gateway's 64 threads. A request of this age waits for more than a failover.
MOST_STUCK_REQUESTS, STUCK_AFTER_S = 32, 10
# With this file a node joins without waiting for the others, so that the store can go on after two disks were
# lost; the gain is not one to measure. It is absent since objects may be forgotten. An operator makes it only
# as docs/store.md says. See journal/when-a-store-node-may-join.md.
OVERRIDE = Path("start-anyway")
_OVERRIDDEN = Path("started-anyway")  # until the ledger has been told to look for what was lost


class _Damaged(Exception):
    """The files of the node's monitor or OSD cannot be read. Its argument says which."""


class _ThirdLeft(Exception):
    """A node that had answered has fallen silent, so the ledger must be asked after all."""


def run(config: Config, node: Node, directory: Path) -> None:
    shutil.rmtree(RUN, ignore_errors=True)
    RUN.mkdir()
    with Children(directory / "logs") as children:
        supervisor = Supervisor(config, node, directory, children)
        try:
            while True:
                try:
                    supervisor.join()
                    supervisor.open_gateway()
                    supervisor.keep_up()
                except _Damaged as damaged:
                    supervisor.set_the_disk_aside(*damaged.args)
        finally:
            (directory / "ready").unlink(missing_ok=True)
            supervisor.say_farewell()
            children.stop_all()
            supervisor.seal()
    # An ordinary exit frees OpenSSL's tables under the board's threads, which may be in a handshake.
    atexit.register(os._exit, 0)


class Supervisor:
    def __init__(self, config: Config, node: Node, directory: Path, children: Children) -> None:
        self._config, self._node, self._directory = config, node, directory
        self._peers = [peer for peer in config.nodes_of("store") if peer != node]
        self._disk, self._ceph = Disk(config, node, directory), Ceph(config, node, children, self._examine)
        self._damaged = False
        self._empty, seal = self._disk.is_empty, self._disk.break_seal()
        self._start, self._keeper = seals.Start(node, self._peers, seal), seals.Keeper(Path("starts"))
        self._in_doubt, self._version, self._caught_up = False, 0, False
        self._absences = pairs.Absences(Path("data/absent"))
        self._evidence = Evidence(config, node, self._peers, self._disk, self._ceph)
        self._is_one_of_three, self._has_paired = len(self._peers) < COPIES, False
        self._admitted = self._disk.admitted
        if not (self._empty or seal):
            self._doubt_the_disk()
        self._waiting_for = "a first look at the other nodes"
        self._erasing, self._next_erasure = False, 0.0
        self._quota = bucket.Quota(config, self._ceph, children)
        self._quota_cache = bucket.QuotaCache(self._ceph)
        self._key, self._keys = bucket.UserKey(config, self._ceph, children), keys.History(Path("data/keys"))
        self._remembering = bucket.Remembering(self._ceph, children)
        self._listing = bucket.Listing(config, self._ceph, children)
        self._refilling = bucket.Refilling(config, self._ceph, children)
        self._spreading = bucket.Spreading(self._ceph, children)
        self._room: tuple[int, int, int] | None = None
        own = credentials.issue(config, node, RUN, "ceph")
        self._survey = reports.Survey(self._peers, own)
        self._board = Board(node, self._peers, own, self._report, self._evidence.stamp.write)
        self._watch = hanging.Watch(self._ceph.signal_daemons, self._board.reports)
        self._board.start()
        if seals.is_keeper(node, self._peers):
            Poll(lambda: self._keeper.note(self._board.reports()), LOOK_S)
        Poll(self._probe_the_disk, PROBE_S)
        self._marker = pairs.Marker(config)
        if pairs.have_a_witness(config):
            Poll(self._marker.catch_up, PROBE_S)
        if config.external.ledger_dsn or config.nodes_of("ledger"):
            Poll(lambda: self._room and room.report(config, *self._room), TELL_ROOM_S)
            Poll(self._have_losses_sought, TELL_ROOM_S)

    def join(self) -> None:
        """Starts the monitor and the OSD."""
        if self._empty:
            self._wait_for_the_others(self._wait_when_empty)
            in_use = any(report.in_use for report in self._survey.reports().values())
            if in_use and has_monitor(self._node) and not OVERRIDE.exists():
                self._insist(self._ceph.forget_former_address)
        else:
            self._await_a_voucher()
        if has_monitor(self._node):
            self._disk.format_monitor(self._ceph)
            self._ceph.start("monitor")
        if self._empty:
            self._wait(lambda: not has_monitor(self._node) or self._report().votes)
            self._insist(lambda: self._disk.format_osd(self._ceph))
        try:
            self._disk.grow(self._ceph)
        except CommandFailed:  # a file that was cut short also looks like a capacity that was raised
            self._examine("osd")
            raise
        if self._in_doubt:
            self._settle_the_doubt()
        self._ceph.start("osd")
        OVERRIDE.unlink(missing_ok=True)

    def set_the_disk_aside(self, part: str) -> None:
        """Returns once the files that seem damaged have been deleted, or are to be tried again.

        Meanwhile the node counts as empty, so that the others can go on without it.
        """
        for daemon in filter(self._ceph.has_started, ("osd", "monitor")):
            self._ceph.stop(daemon)
        self._show_ready(False)
        self._hand_over()
        self._key.hand_over()
        self._damaged, self._version, self._evidence.stamp.is_open = True, 0, False
        self._in_doubt = self._caught_up = self._erasing = False
        self._waiting_for = "the other nodes to serve without it, because its files are damaged"
        log.warning("%s waits for %s", self._node.name, self._waiting_for)
        if self._may_be_deleted(part):
            self._disk.discard()
            self._empty = True
        else:
            log.warning("trying the files again, as after a crash")
            self._has_paired = False
            self._evidence.forget()
            if not self._empty:
                self._doubt_the_disk()
        self._damaged = False

    def _may_be_deleted(self, part: str) -> bool:
        """Waits until the others have all that the files may hold, and a last look still finds the damage.

        False as soon as a look finds none, or if the others have not served without them for a long time.
        """

        def are_spared() -> bool:
            looks = self._board.reports, self._survey.reports
            return all(rules.need_nothing_of(self._node, look()) for look in looks)

        last_resort_at = time.monotonic() + LAST_RESORT_S
        while time.monotonic() < last_resort_at or rules.serve_without(self._node, self._board.reports()):
            self._wait(are_spared, LOOK_AGAIN_S)
            if not self._disk.is_damaged(part, self._ceph):
                break
            if are_spared():
                return True
        return False

    def _examine(self, part: str) -> None:
        if self._disk.is_damaged(part, self._ceph):
            raise _Damaged(part)

    def say_farewell(self) -> None:
        """So it and the others know who was there last, whom each will name as its seal's keeper."""
        self._board.repeat()

    def seal(self) -> None:
        """Lets the node start next time without waiting for all the others. Its daemons must have ended."""
        if self._caught_up:
            self._disk.seal(self._start.seal(self._board.hubs_by_last_word()[0]))

    def _await_a_voucher(self) -> None:
        """Returns once the monitor may start from this disk."""
        while True:
            with contextlib.suppress(_ThirdLeft):
                if pairs.have_a_witness(self._config) and has_monitor(self._node):
                    self._await_all_or_the_ledger()
                if not (self._in_doubt or self._caught_up):
                    self._test_the_seal()
                if self._in_doubt and has_monitor(self._node) and not self._has_paired:
                    rule = partial(rules.monitor_waits_in_doubt, self._version, self._node, self._peers)
                    self._wait_for_the_others(rule)
                return

    def _await_all_or_the_ledger(self) -> None:
        self._version = self._version or self._disk.monitor_version(self._ceph)

        def waits(others: rules.Reports) -> str:
            self._start.waits(others)  # which notes who vouches for the seal
            if self._must_pair(others):
                self._evidence.search_if_due(others)
            return pairs.waits(self._node, self._report(), self._peers, others)

        others = self._wait_until_content(waits)
        if absence := pairs.absence_of(self._node, others):
            self._disk.record_admission(absence)
        if self._must_pair(others):
            [third] = set(self._peers) - set(others)
            log.warning("going on without %s, since the ledger's last mark is here", third.name)
            earlier = pairs.absence_of(third, {self._node: self._report(), **others})
            newest = max(self._version, *(report.monitor_version for report in others.values()))
            self._absences.add(third.name, earlier or newest)
            self._has_paired = True
            if self._is_one_of_three:  # one of the two has all, and nothing is served without it
                self._in_doubt, self._caught_up = False, True
        elif self._is_one_of_three and (self._absences.versions or any(r.absent for r in others.values())):
            self._in_doubt = True

    def _must_pair(self, others: rules.Reports) -> bool:
        must = pairs.must_pair(self._node, self._in_doubt, self._peers, others)
        return must and pairs.have_a_witness(self._config) and not OVERRIDE.exists()

    def _show_the_marks_if_awaited(self, own: Report) -> None:
        """Without a quorum its daemons serve nothing, so stopping them costs nothing."""
        others = self._board.reports()
        silent = maps.the_only_silent(self._peers, others)
        if not silent or not pairs.is_awaited(self._node, own, others):
            return
        for part in "osd", "monitor":
            self._ceph.stop(part)
        self._evidence.search(silent)
        self._version = self._disk.monitor_version(self._ceph)
        for part in "monitor", "osd":
            self._ceph.start(part)

    def _test_the_seal(self) -> None:
        self._wait_for_the_others(self._start.waits)
        self._caught_up = self._start.is_vouched_for
        if not self._caught_up:
            self._doubt_the_disk()

    def _doubt_the_disk(self) -> None:
        self._version = self._disk.monitor_version(self._ceph) if has_monitor(self._node) else 0
        self._in_doubt = True

    def _settle_the_doubt(self) -> None:
        """Unless the others serve without this OSD, nothing is served until all have compared their disks.

        Waiting until they are up would not do: one could die again before Ceph has heard what it knows.
        """
        others = self._wait_for_the_others(self._osd_waits_in_doubt)
        if not (
            rules.is_new(self._disk.in_use, self._peers, others) or rules.serve_without(self._node, others)
        ):
            witnesses = [peer for peer, report in others.items() if report.osd_epoch or report.in_doubt]
            self._insist(partial(bucket.require_copies, self._ceph, COPIES))
            self._ceph.start("osd")
            self._wait_for_the_others(
                lambda now: rules.comparison_waits(self._node, witnesses, {self._node: self._report(), **now})
            )
            self._insist(partial(bucket.require_copies, self._ceph, FEWEST_COPIES))
        self._in_doubt, self._version = False, 0

    def open_gateway(self) -> None:
        """The first node makes the bucket, since two that did so at once would make two zones."""
        if number(self._node) == 0 and not any(report.in_use for report in self._look_afresh().values()):
            self._insist(self._make_bucket)
        else:
            self._wait(lambda: any(report.in_use for report in self._look().values()))
        self._disk.record_use()
        self._ceph.start("gateway")

    def keep_up(self) -> None:
        clean = False
        while True:
            seen = self._look()
            if OVERRIDE.exists():  # it came after the wait had ended, and must not end a later one
                OVERRIDE.unlink(missing_ok=True)
            was_clean, clean = clean, rules.is_clean(self._node, seen)
            self._show_ready(clean and self._gateway_listens())
            if rules.all_groups_are("clean", seen):
                self._disk.record_room(rules.room(seen)[1])
            self._quota_cache.follow(rules.has_ample_room(seen, self._disk.room_when_whole))
            if seen[self._node].leads:
                self._lead(seen)
            else:
                self._hand_over()
            self._follow_the_key(seen)
            if self._is_one_of_three and pairs.have_a_witness(self._config):
                self._show_the_marks_if_awaited(seen[self._node])
            if any(group.unfound for group in rules.groups(seen)):
                self._drop_stuck_requests()
            if any(report.erasing for report in seen.values()):
                self._put_off_erasure(BETWEEN_ERASURES_S)
            if clean and not was_clean and not rules.has_waited_longest(self._node, seen):
                self._put_off_erasure(BETWEEN_ERASURES_S)
            if self._erasure_is_due(seen, clean):
                self._erase()
            catching_up = not clean and all(peer in seen for peer in self._peers)
            self._ceph.pause(LOOK_S if catching_up else IDLE_LOOK_S)

    def _lead(self, seen: rules.Reports) -> None:
        """What one node does for all. It is the one whose monitor leads."""
        if rules.all_groups_are("active", seen):
            self._limit_the_bucket(seen)
            self._remembering.follow()
            self._listing.follow()
            if rules.lack_an_osd(seen):
                self._marker.epoch = seen[self._node].osd_epoch
        elif all(
            rules.comparison_was_abandoned(self._peers, look()) for look in (self._look, self._look_afresh)
        ):
            with contextlib.suppress(CommandFailed):
                bucket.require_copies(self._ceph, FEWEST_COPIES)
        if len(self._peers) >= COPIES:
            self._refilling.follow(seen)
            self._spreading.follow(seen)

    def _follow_the_key(self, seen: rules.Reports) -> None:
        """The first of the nodes that have the chosen key gives it to Ceph."""
        chosen = keys.chosen(self._config.nodes_of("store"), seen)
        self._keys.note(chosen, seen)
        if self._node != min((n for n in seen if chosen and seen[n].key == chosen), key=number, default=None):
            self._key.hand_over()
        elif rules.all_groups_are("active", seen):
            self._key.follow()

    def _hand_over(self) -> None:
        self._room = None
        for setting in (self._quota, self._remembering, self._listing, self._refilling, self._spreading):
            setting.hand_over()

    def _report(self) -> Report:
        """Other threads call this too."""
        disk_bytes, capacity_bytes = self._disk.capacity()
        return replace(
            self._evidence.added_to(Report() if self._watch.frozen else reports.of_daemons()),
            in_use=self._disk.in_use,
            start=self._start.id,
            key=keys.fingerprint(self._config),
            withdrawn_keys=self._keys.withdrawn,
            heard=self._keeper.heard,
            waiting_for=self._waiting_for,
            empty=self._damaged or self._disk.is_empty,
            in_doubt=self._in_doubt,
            monitor_version=self._version,
            absent=self._absences.versions,
            admitted=self._admitted,
            monitor_started=self._ceph.has_started("monitor"),
            disk_bytes=disk_bytes,
            capacity_bytes=capacity_bytes,
            erasing=self._erasing and not self._watch.frozen,  # or the others would wait for its disk
            unerased_s=self._unerased_s(),
            disk_wait_s=self._watch.waited_s,
        )

    def _look(self) -> dict[Node, Report]:
        seen = {self._node: self._board.post()} | self._board.reports()
        if self._empty and seen[self._node].osd_epoch:
            self._disk.record_joining()
            self._empty = False
        self._evidence.stamp.is_open |= seen[self._node].votes
        if rules.has_peered(self._node, seen):
            self._caught_up = True
            self._disk.record_peering(seen[self._node].osd_epoch)
        if (seen[self._node].votes or not has_monitor(self._node)) and not self._in_doubt:
            self._version = 0
            self._evidence.forget()
        self._absences.follow(seen[self._node], seen)
        return seen

    def _look_afresh(self) -> dict[Node, Report]:
        """Asks every node, so it is only for the moment before a step that must not rest on old news."""
        return {self._node: self._report()} | self._survey.reports()

    def _have_losses_sought(self) -> None:
        """In a store of four or more, the last mark can outlive other objects, and so shows nothing."""
        if self._caught_up and _OVERRIDDEN.exists():
            scrubbing.suspect_all(self._config)
            _OVERRIDDEN.unlink()

    def _probe_the_disk(self) -> None:
        with self._watch.writing(), contextlib.suppress(OSError):  # a full disk must not take the node down
            write_private((RUN if self._empty else self._disk.osd.parent) / "probe", "probe")

    def _wait(self, until: Callable[[], object] = bool, seconds: float = math.inf) -> None:
        deadline = time.monotonic() + seconds
        while not until() and time.monotonic() < deadline:
            self._ceph.pause(LOOK_S)

    def _insist(self, action: Callable[[], None]) -> None:
        while True:
            try:
                return action()
            except (CommandFailed, httpx.HTTPError) as error:
                log.warning("trying again, since %s", error)
                self._ceph.pause(1)

    def _wait_for_the_others(self, rule: Callable[[rules.Reports], str]) -> rules.Reports:
        may_pair = has_monitor(self._node) and not (self._empty or self._ceph.has_started("monitor"))

        def waits(others: rules.Reports) -> str:
            if may_pair and self._must_pair(others):
                raise _ThirdLeft
            return rule(others) or self._start.waits(others)

        return self._wait_until_content(waits)

    def _wait_until_content(self, waits: Callable[[rules.Reports], str]) -> rules.Reports:
        """Returns the reports with which the rule was content. Those are fresh ones."""
        said_at, others = 0.0, self._survey.reports()
        while reason := waits(others):
            if OVERRIDE.exists():
                log.warning("not waiting for %s, because of the file %s", reason, OVERRIDE)
                write_private(_OVERRIDDEN, reason)
                break
            if reason != self._waiting_for or time.monotonic() > said_at + REMIND_S:
                log.warning("%s waits for %s", self._node.name, reason)
                self._waiting_for, said_at = reason, time.monotonic()
            self._board.post()
            self._ceph.pause(LOOK_S)
            if not waits(others := self._board.reports()) or OVERRIDE.exists():
                others = self._survey.reports()
        self._waiting_for = ""
        return others

    def _osd_waits_in_doubt(self, others: rules.Reports) -> str:
        if rules.is_new(self._disk.in_use, self._peers, others):
            return ""
        if pairs.third_is_missing(self._node, others) and not has_monitor(self._node):
            self._evidence.search_if_due(others)
        rule = partial(rules.osd_waits_in_doubt, self._version, self._node, others=others)
        if rule(self._peers):
            self._evidence.testify_if_due(others)
        return rule(maps.needed(self._evidence.testimony, self._peers, others))

    def _wait_when_empty(self, others: rules.Reports) -> str:
        if self._disk.in_use and self._all_were_emptied(others):
            self._wait(seconds=FAREWELL_S)
            agreement.refuse_if_emptied(self._config, self._node, self._directory)
        return rules.wait_when_empty(self._node, self._disk.in_use, self._peers, others)

    def _all_were_emptied(self, others: rules.Reports) -> bool:
        return all(peer in others and others[peer].empty for peer in self._peers)

    def _make_bucket(self) -> None:
        self._wait(lambda: self._look()[self._node].osd_epoch)
        bucket.make_pools(self._config, self._ceph)
        self._wait(lambda: rules.all_groups_are("active", self._look()))
        bucket.make_users(self._config, self._ceph)
        self._ceph.start("gateway")
        self._wait(self._gateway_listens)
        bucket.make_bucket(self._config, self._node, self._ceph, self._disk.capacity()[1])

    def _gateway_listens(self) -> bool:
        return ports.listens(self._node.host, self._node.port)

    def _show_ready(self, ready: bool) -> None:
        file = self._directory / "ready"
        if ready and not file.exists():
            with contextlib.suppress(OSError):
                file.touch()
                log.info("%s serves, and every object has all its copies", self._node.name)
        elif not ready:
            file.unlink(missing_ok=True)

    def _drop_stuck_requests(self) -> None:
        """A request for an unfound object waits for ever, also once its client has gone.

        Ceph's own remedy, `rados_osd_op_timeout`, can leave an object out of the bucket's listings.
        """
        if (stuck := reports.waiting_requests(STUCK_AFTER_S)) >= MOST_STUCK_REQUESTS:
            log.warning("restarting the gateway, in which %d requests wait while objects are unfound", stuck)
            self._ceph.stop("gateway")
            self._ceph.start("gateway")

    def _limit_the_bucket(self, seen: rules.Reports) -> None:
        """A node that is away must find room for its copies, so the quota grows only while none is."""
        _, quota, stored = rules.room(seen)
        quota = min(quota, self._disk.room_when_whole or quota)
        capacity = int(quota * (1 - 2 * bucket.QUOTA_STEP))  # and as much again for what is written meanwhile
        self._room = rules.room_of_all(len(self._peers) + 1, seen), capacity, max(0, capacity - stored)
        self._quota.follow(quota)

    def _erasure_is_due(self, seen: rules.Reports, clean: bool) -> bool:
        """While a node is away, stopping another holds up all requests. So it is put off for a time."""
        own, period_s = seen[self._node], self._config.policy.erase_within_s
        if time.monotonic() < self._next_erasure:
            return False
        if clean and self._disk.wastes_scarce_room(own.used_bytes):
            return True
        age_s = time.time() - self._disk.erased_at
        if clean:
            return age_s > period_s / 4
        return age_s > period_s / 2 and rules.only_lack_a_node(self._node, seen)

    def _unerased_s(self) -> float:
        with contextlib.suppress(OSError):  # a full disk must not silence the node
            return time.time() - self._disk.erased_at
        return 0

    def _put_off_erasure(self, seconds: float) -> None:
        self._next_erasure = max(self._next_erasure, time.monotonic() + seconds)

    def _erase(self) -> None:
        """One node at a time: each says that it is about to, and only then looks whether another does."""
        self._erasing = True
        seen = self._look_afresh()
        another = any(report.erasing for node, report in seen.items() if node != self._node)
        if another or not self._erasure_is_due(seen, rules.is_clean(self._node, seen)):
            self._put_off_erasure(BETWEEN_ERASURES_S + random.uniform(0, 2))
        else:
            self._erase_now()
            self._put_off_erasure(BETWEEN_OWN_ERASURES_S)
        self._erasing = False

    def _erase_now(self) -> None:
        self._show_ready(False)
        self._ceph.stop("osd")
        try:
            self._disk.erase(self._ceph)
            log.info("deleted objects were erased from the disk")
        except (CommandFailed, OSError, msgspec.DecodeError) as error:
            log.warning("deleted objects could not be erased from the disk: %s", error)
            self._put_off_erasure(self._config.policy.erase_within_s / 16)
        self._ceph.start("osd")
        self._wait(lambda: self._report().osd_epoch, OSD_START_S)
