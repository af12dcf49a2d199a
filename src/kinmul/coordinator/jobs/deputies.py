"""Further processes, which run a coordinator's jobs on a large pool so that its API need not wait.

A job costs its owner some CPU for each of its workers, and one on 600 fills an event loop. Claims and leases
stay with the coordinator. See journal/small-jobs-on-a-large-pool.md.
"""

import asyncio
import contextlib
import gc
import logging
import os
import socket
import sys
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from operator import attrgetter
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.coordinator.jobs import deputy, watchdog
from kinmul.coordinator.jobs.link import Bug, Gone, Link
from kinmul.ledger import Ledger
from kinmul.ledger.records.ownership import Claim
from kinmul.net.calls import HANDSHAKE_S
from kinmul.protocol.members import Member

log = logging.getLogger(__name__)

MOST_DEPUTIES = 3
NARROW = 48  # slots. One deputy is kept for jobs with no more
LOOK_EVERY_S = 0.1
LOOKS_UNTIL_PASSED_OVER = 5
# Looks are counted, and not seconds, so that a pause of the whole node does not count. No step takes so long.
LOOKS_UNTIL_KILLED = round(2 * watchdog.STEP_CPU_S / LOOK_EVERY_S)
NEARLY_ALL = 0.9  # of the coordinator's live workers. A deputy that reaches fewer is given no job
RESTART_AFTER_S = 1.0


@dataclass(frozen=True)
class Offer:
    """What a coordinator does for its deputies."""

    ledger: Ledger
    confirm_loss: Callable[[str], Awaitable[None]]
    report: Callable[[watchdog.Crash], Awaitable[None]]


@dataclass(eq=False)
class DelegatedJob:
    claim: Claim
    link: Link
    segment_bytes: int

    async def run(self) -> None:
        """As `OwnedJob.run`. If the deputy ends, the job's lease lapses, and it is claimed again."""
        with contextlib.suppress(Gone):
            await self.link.call("run", self.claim, self.segment_bytes)


class Deputies:
    def __init__(self, config: Config, offer: Offer) -> None:
        self._config, self._offer = config, offer
        self._listed: tuple[list[Member], set[str]] = [], set()
        self._needed = asyncio.Event()
        self._live: dict[Link, int] = {}  # how many workers each reaches, of those that answer promptly

    def see_pool(self, members: list[Member], machines: set[str]) -> None:
        self._listed = members, machines
        if len(members) >= self._config.policy.deputies_from_workers:
            self._needed.set()

    def choose(self, slots: int, running: Iterable[DelegatedJob], live_workers: int) -> Link | None:
        """The deputy for a job with so many slots, or None if the coordinator has to run it."""
        loads, with_wide = Counter[Link](), set[Link]()
        for job in running:
            loads[job.link] += job.claim.plan.slots
            if job.claim.plan.slots > NARROW:
                with_wide.add(job.link)
        able = [link for link, count in self._live.items() if count >= NEARLY_ALL * live_workers]
        if slots > NARROW and len(set(able) - with_wide) < 2:
            able = [link for link in able if link in with_wide] or able
        return min(able, key=loads.__getitem__, default=None)

    async def run(self, node: Node, folder: Path) -> None:
        """Starts them once the pool is large enough to need them, and again whenever one ends."""

        async def keep(name: str) -> None:
            while True:
                try:
                    await self._employ(node, folder / name)
                except OSError as error:
                    log.warning("%s cannot be started: %s", name, error)
                await asyncio.sleep(RESTART_AFTER_S)

        await self._needed.wait()
        count = max(1, min(MOST_DEPUTIES, len(os.sched_getaffinity(0)) // 2))
        async with asyncio.TaskGroup() as tasks:
            for number in range(count):
                await asyncio.sleep(HANDSHAKE_S * len(self._listed[0]))  # one connects to the pool at a time
                tasks.create_task(keep(f"deputy-{number}"))

    async def _employ(self, node: Node, folder: Path) -> None:
        """Runs one process until it ends."""
        folder.mkdir(exist_ok=True)
        kills, (near, far) = watchdog.out_of_memory_kills(), socket.socketpair()
        with far:
            argv = sys.executable, "-Pm", deputy.__name__, str(folder)
            process = await asyncio.create_subprocess_exec(*argv, stdin=far.fileno())
        try:
            link = await Link.over(near)
            async with asyncio.TaskGroup() as tasks:
                serving = tasks.create_task(link.serve(lambda path: attrgetter(path)(self._offer)))
                await self._watch(link, node, folder.name)
                serving.cancel()
            with contextlib.suppress(TimeoutError):  # so that it is known what it died of
                await asyncio.wait_for(process.wait(), RESTART_AFTER_S)
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        log.error("%s has ended with the status %d", folder.name, status := await process.wait())
        if crash := watchdog.note_crash(folder, status, out_of_memory=watchdog.out_of_memory_kills() > kills):
            await self._offer.report(crash)

    async def _watch(self, link: Link, node: Node, name: str) -> None:
        """Keeps a deputy told of the pool, until it has ended or been silent for too long."""
        told = None
        with contextlib.suppress(Gone, Bug):
            await self._ask(link, "begin", self._config, node, name, gc.get_threshold())
            while True:
                news, told = None if told is self._listed else self._listed, self._listed
                self._live[link] = await self._ask(link, "see_pool", news)
                await asyncio.sleep(LOOK_EVERY_S)
        self._live.pop(link, None)

    async def _ask(self, link: Link, method: str, *arguments: object) -> int:
        """A deputy that keeps this waiting is given no job meanwhile."""
        call: asyncio.Task[int] = asyncio.create_task(link.call(method, *arguments))
        try:
            for looks in range(LOOKS_UNTIL_KILLED):
                if (await asyncio.wait([call], timeout=LOOK_EVERY_S))[0]:
                    return call.result()
                if looks >= LOOKS_UNTIL_PASSED_OVER:
                    self._live.pop(link, None)
            raise Gone
        finally:
            call.cancel()
