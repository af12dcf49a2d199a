"""PCA's steps on a simulated pool, healthy and with a changing 5% of the machines impaired.

The planner, the choice of workers, the leaders' requests and the tree are the real ones, on a clock that
jumps. Links, cores and the making of shares are modelled, at the costs measured for 200,000 x 60,000 on 152
workers. The time runs from the first step, so it leaves out the start.
"""

import argparse
import asyncio
import selectors
from collections import deque
from functools import partial
from typing import Any

from msgspec.structs import replace

from benchmarks import spells
from kinmul.analyses.steps.pca import VERSION, Pca
from kinmul.errors import Unavailable
from kinmul.planning.census import Census
from kinmul.planning.plan import CohortFacts, Plan, Request
from kinmul.planning.pool import WorkerView
from kinmul.planning.steps import bands, plan_steps
from kinmul.protocol.steps import Ask, Crew, Fetch, Lead, Prepare, ShareName
from kinmul.protocol.tasks import Address
from kinmul.scheduling.steps import choose_roles, crew_order
from kinmul.worker.steps import asking, shares, spreading
from kinmul.worker.steps.band import Band
from kinmul.worker.steps.links import Reply

COHORT = CohortFacts(id="", digest="", samples=200_000, markers=60_000, max_square_norm=1, missing=1)
PLANES, COLUMNS = ("dosage", "missing"), 4
LINK_BYTES_S, DELAY_S = 200e6, 0.001
CALL_S, BYTE_S = 6e-5, 0.7e-9  # of a core, at each end
GENOTYPE_S, SPARE = 7.5e-11, 2.4  # a product's time for each, and how many times that a spare takes
LEAD_S, CHECK_S = {"samples": 0.033, "markers": 0.006}, 0.008  # before a step, and after it
MAKING_S = 4.0  # of a stand-in's shares
NOTICE_S = 0.7  # until a leader hears that a machine is down
SLICE_S = 0.02  # for which a slowed machine runs at a time


class Clock(selectors.SelectSelector):
    """For an event loop that never sleeps."""

    now = 0.0

    def select(self, timeout: float | None = None) -> list[Any]:
        self.now += timeout
        return []

    def monotonic(self) -> float:
        return self.now


class Machine:
    def __init__(self, own: list[spells.Spell]) -> None:
        self._spells, self.sending_until, self.receiving_until = own, 0.0, 0.0

    def spell(self, at: float) -> spells.Spell | None:
        return next((each for each in self._spells if each.start <= at < each.end), None)

    def after(self, at: float, cpu_s: float) -> float:
        """When it has run for so long."""
        if not (spell := self.spell(at)):
            return at + cpu_s
        if spell.impairment != "slowed":
            return spell.end + cpu_s
        rounds, within_s = divmod(at - spell.start, period_s := SLICE_S * spell.slowdown)
        more, rest_s = divmod(min(within_s, SLICE_S) + cpu_s, SLICE_S)
        return spell.start + (rounds + more) * period_s + rest_s


class Worker:
    def __init__(self, pool: dict[str, "Worker"], machine: Machine, clock: Clock, *, is_ready: bool) -> None:
        self.machine, self.pieces = machine, spreading.Pieces(self)
        self._pool, self._clock, self._busy_until = pool, clock, 0.0
        self._free_shares, self._made_at, self._products = int(is_ready), {}, {}

    async def call(self, peer: Address, wish: Any) -> Reply:
        other = self._pool[peer.name]
        await self._send(other, 400)
        reply = await other._grant(wish)
        await other._send(self, len(reply.body))
        return reply

    async def compute(self, cpu_s: float) -> None:
        self._busy_until = self.machine.after(max(self._busy_until, self._clock.now), cpu_s)
        await asyncio.sleep(self._busy_until - self._clock.now)

    async def _send(self, to: "Worker", size: int) -> None:
        here, there = self.machine, to.machine
        if (stopped_s := here.after(self._clock.now, 0) - self._clock.now) > 1e-9:
            await asyncio.sleep(stopped_s)
        at = now = self._clock.now
        if (spell := there.spell(now)) and spell.impairment == "rebooting":
            await asyncio.sleep(2 * DELAY_S)
            raise Unavailable("it is down")
        if here is not there and size > 1000:
            here.sending_until = max(here.sending_until, now) + size / LINK_BYTES_S
            there.receiving_until = max(there.receiving_until, now) + size / LINK_BYTES_S
            at = max(here.sending_until, there.receiving_until)
        for each in self, to:
            each._busy_until = max(each._busy_until, now) + CALL_S + size * BYTE_S
        await asyncio.sleep(
            there.after(at + DELAY_S * (here is not there), 2 * (CALL_S + size * BYTE_S)) - now
        )

    async def _grant(self, wish: Any) -> Reply:
        if isinstance(wish, Fetch):
            return await self.pieces.piece(wish.piece)
        if isinstance(wish, Prepare):
            return await self._make(wish.shares[0])
        if (key := (wish.share, wish.step)) not in self._products:
            await self.pieces.whole(wish)
        if key not in self._products:
            self._products[key] = asyncio.create_task(self._multiply(wish.share))
        return await asyncio.shield(self._products[key])

    async def _make(self, share: ShareName) -> Reply:
        if (slot := (share.band, share.point, share.part)) not in self._made_at:
            self._made_at[slot] = self._clock.now + MAKING_S * (len(self._made_at) >= self._free_shares)
        await asyncio.sleep(self._made_at[slot] - self._clock.now)
        return Reply(b"", b"")

    async def _multiply(self, share: ShareName) -> Reply:
        await self._make(share)
        outputs, is_spare = len(shares.outputs_of(share)), share.point >= share.blocks
        await self.compute(outputs * shares.shape_of(share).terms * GENOTYPE_S * (SPARE if is_spare else 1))
        return Reply(Filler(int(outputs * COLUMNS * (7.7 if share.over == "samples" else 4.2))), b"")


class Filler(bytes):
    """No bytes, which claim to be so many."""

    def __new__(cls, size: int) -> "Filler":
        (made := super().__new__(cls)).size = size
        return made

    def __len__(self) -> int:
        return self.size


async def lead(asked: Lead, own: Address, pool: dict[str, Worker], steps: int) -> None:
    workers, worker, loop = asking.Workers(own, asked.crew), pool[own.name], asyncio.get_running_loop()
    planes = {"markers": PLANES, "samples": PLANES}
    all_bands = [Band(asked, nth, planes, workers, worker.call) for nth in range(len(bands(asked.plan)))]

    async def multiply(number: int, over: str, shared: spreading.Tree, band: Band) -> None:
        size, name, tree = 3 * COLUMNS * len(PLANES) * COHORT.markers, (number,), shared
        if over == "samples":
            size, name, tree = 3 * COLUMNS * len(band.rows), (number, band.rows), spreading.Tree(own, 1)
        starts = range(0, size, spreading.PIECE_BYTES)
        pieces = [Reply(Filler(size // len(starts)), f"{name} {at}".encode()) for at in starts]
        ask = Ask("", 0, own, number, band.share(over, PLANES), COLUMNS, tuple(p.checksum for p in pieces))
        with worker.pieces.offering(pieces):
            await band.first_replies(ask, tree)
        await worker.compute(CHECK_S / len(all_bands))

    begun: deque[asyncio.Future[Any]] = deque()
    hearing = loop.create_task(hear(workers, pool))
    for number in range(steps):
        if len(begun) == 2:
            await begun.popleft()
        await worker.compute(LEAD_S[over := "markers" if number // 2 % 2 else "samples"])
        begun.append(asyncio.gather(*map(partial(multiply, number, over, spreading.Tree(own)), all_bands)))
    await asyncio.gather(*begun)
    hearing.cancel()


async def hear(workers: asking.Workers, pool: dict[str, Worker]) -> None:
    while True:
        then = asyncio.get_running_loop().time() - NOTICE_S
        ailing = ((name, pool[name].machine.spell(then)) for name in workers.addresses)
        workers.absent = frozenset(name for name, spell in ailing if spell and spell.impairment != "slowed")
        await asyncio.sleep(0.1)


async def run(
    plan: Plan, views: list[WorkerView], faults: list[spells.Spell], clock: Clock, steps: int
) -> float:
    machines = {
        each.machine: Machine([s for s in faults if str(s.machine) == each.machine]) for each in views
    }
    known = [each for each in views if not (s := machines[each.machine].spell(-NOTICE_S)) or s.slowdown > 1]
    roles, pool = choose_roles(plan, crew_order(known)), {}
    pool |= {
        each.name: Worker(pool, machines[each.machine], clock, is_ready=each in roles.holders)
        for each in views
    }
    leaders, *crew = (
        tuple(Address(each.name, each.machine, 0) for each in part)
        for part in (roles.leaders, roles.holders, roles.reserve)
    )
    ends = asyncio.as_completed(
        [lead(Lead("", 1, plan, 0, Crew(*crew), (), 0), each, pool, steps) for each in leaders]
    )
    for _ in range(2):
        await next(ends)
    return clock.now


def simulate(asked: argparse.Namespace, scheme: str, seed: int) -> float:
    """Seed 0 is a healthy pool."""
    views = [
        WorkerView(name=f"w{n}", machine=str(n // 8), rate=3e11, memory_bytes=2 << 30)
        for n in range(asked.workers)
    ]
    plan, _ = plan_steps(
        Request(a=COHORT, b=COHORT, reducer=Pca(version=VERSION), scheme=scheme), Census(views)
    )
    if asked.cut:
        plan = replace(plan, groups=asked.cut[0] * asked.cut[1], q=asked.cut[1])
    faults = spells.changing(asked.workers // 8, spells.SHARE, seed, -100, 1000) if seed else []
    asking.time = spreading.time = clock = Clock()
    (loop := asyncio.SelectorEventLoop(clock)).time = clock.monotonic
    loop.set_exception_handler(lambda *_: None)  # for the tasks that the end cuts short
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        seconds = runner.run(
            run(
                plan,
                views,
                [each for each in faults if each.end > -1 and each.start < 200],
                clock,
                asked.steps,
            )
        )
    print(f"{scheme}, {plan.groups // plan.q} x {plan.q} groups, seed {seed}: {seconds:.1f} s", flush=True)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.pca_simulated", description=__doc__)
    parser.add_argument("--workers", type=int, default=600, help="of one core, eight to a machine")
    parser.add_argument("--steps", type=int, default=660)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2, 3], help="of the faults; 0 is none")
    parser.add_argument("--schemes", nargs="+", default=["polynomial", "uncoded"])
    parser.add_argument(
        "--cut", type=int, nargs=2, help="bands, and groups in each, in place of the planner's"
    )
    asked = parser.parse_args()
    for seed in asked.seeds:
        for scheme in asked.schemes:
            simulate(asked, scheme, seed)


if __name__ == "__main__":
    main()
