"""Gets enough answers from several gateways, of which any may be dead, frozen or slow."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from kinmul.errors import Corrupt, Unavailable
from kinmul.store.gateway import Full, Gateway

T = TypeVar("T")

LEAST_PATIENCE_S = 0.2
MOST_PATIENCE_S = 5
LEAST_HASTE_S = 0.03
HASTY_SHARE = 0.05  # of requests, over time
HASTY_BURST = 2
SHUN_S = 5
NEAR = 4  # for each answer needed; beyond so many places in the ranking, hardly anything is stored
FREELY_LATE = 2  # so many late gateways may be frozen; more are taken for a busy store
FAR_PATIENCE = 10
MOST_BACKOFF_S = 1


@dataclass
class Outcome(Generic[T]):
    """What became of one request. A gateway in neither `values` nor `refusals` gave no answer."""

    values: dict[str, T] = field(default_factory=dict)
    refusals: dict[str, Corrupt | Full] = field(default_factory=dict)
    failures: dict[str, Unavailable] = field(default_factory=dict)

    def silence(self, gateways: Sequence[Gateway]) -> str:
        silent = [g.name for g in gateways if g.name not in self.values and g.name not in self.refusals]
        return "; ".join(str(self.failures.get(name, f"{name}: no reply")) for name in silent)


class Suspects:
    """Gateways that let a request down. Until they answer, their neighbours are asked before them."""

    def __init__(self) -> None:
        self._next_trial: dict[str, float] = {}

    def arrange(self, gateways: Sequence[Gateway], need: int) -> tuple[list[Gateway], list[Gateway]]:
        """A suspect to try again, beside the others; and all the rest in the order in which to ask."""
        now, rank = time.monotonic(), {one.name: at // (NEAR * need) for at, one in enumerate(gateways)}
        order = sorted(gateways, key=lambda one: (rank[one.name], one.name in self._next_trial))
        due = [one for one in gateways[:need] if self._next_trial.get(one.name, math.inf) <= now]
        if not due or any(one.name in self._next_trial for one in order[:need]):
            return [], order  # where all are suspects the store is busy, and a trial would add to it
        self._next_trial[due[0].name] = now + SHUN_S
        return due[:1], [one for one in order if one is not due[0]]

    def add(self, name: str, shun_s: float) -> None:
        self._next_trial[name] = max(self._next_trial.get(name, 0), time.monotonic() + shun_s)

    def clear(self, name: str) -> None:
        self._next_trial.pop(name, None)


class Hedger:
    """Learns how long one kind of request takes, so that a busy store is not sent everything twice.

    It gives up on a gateway in haste while that stays rare, and otherwise only when its patience ends.
    """

    def __init__(self, suspects: Suspects) -> None:
        self._suspects = suspects
        self._usual_s = 0.05
        self._hasty_credit: float = HASTY_BURST

    async def gather(
        self,
        gateways: Sequence[Gateway],
        attempt: Callable[[Gateway], Awaitable[T]],
        need: int,
        seconds: float,
    ) -> Outcome[T]:
        """Asks `need` gateways, and the next whenever one refuses, fails or is late.

        Returns once `need` have succeeded, once too many have refused, or after `seconds`.
        """
        outcome: Outcome[T] = Outcome()
        changed = asyncio.Event()
        began = time.monotonic()
        trials, unasked = self._suspects.arrange(gateways, need)
        asked: dict[str, float] = {}
        awaited: list[str] = []
        late: set[str] = set()
        tasks: list[asyncio.Task[None]] = []

        def ask(gateway: Gateway) -> None:
            asked[gateway.name] = time.monotonic()
            tasks.append(asyncio.create_task(self._insist(gateway, attempt, outcome, changed)))
            tasks[-1].add_done_callback(lambda _: changed.set())

        self._hasty_credit = min(HASTY_BURST, self._hasty_credit + HASTY_SHARE)
        try:
            for gateway in trials:
                ask(gateway)
            while len(outcome.values) < need <= len(gateways) - len(outcome.refusals):
                if (now := time.monotonic()) >= began + seconds:
                    break
                awaited = [name for name in awaited if _open(outcome, name)]
                lacking = need - len(outcome.values)
                if not unasked:
                    due = math.inf
                elif len(awaited) < lacking:
                    owing = len(late.difference(outcome.values, outcome.refusals))
                    due = began + self._restraint(owing, len(asked) >= NEAR * need, seconds)
                    if now >= due:
                        awaited.append(unasked[0].name)
                        ask(unasked.pop(0))
                        continue
                elif now >= (due := asked[awaited[0]] + self._allowance(lacking)):
                    self._hasty_credit -= now < asked[awaited[0]] + self._patience()
                    late.add(awaited.pop(0))
                    continue
                await _wait(changed, min(began + seconds, due) - now)
                for task in filter(asyncio.Task.done, tasks):
                    task.result()  # a bug must surface, not look like a silent gateway
        finally:
            for task in tasks:
                task.cancel()
        self._judge(outcome, asked)
        return outcome

    def _restraint(self, owing: int, far: bool, seconds: float) -> float:
        """How old a request must be to ask one more gateway, while so many late ones owe it an answer.

        When the whole store is busy every gateway is late, and asking them all would keep it so for ever.
        """
        if owing > FREELY_LATE:
            return self._patience() * owing**2
        return min(seconds / 2, self._patience() * FAR_PATIENCE) if owing and far else 0

    def _allowance(self, lacking: int) -> float:
        """While two are late, it is more likely this process or the whole store that is busy."""
        return self._haste() if lacking == 1 and self._hasty_credit >= 1 else self._patience()

    def _haste(self) -> float:
        return min(MOST_PATIENCE_S, LEAST_HASTE_S + 2 * self._usual_s)

    def _patience(self) -> float:
        return min(MOST_PATIENCE_S, LEAST_PATIENCE_S + 4 * self._usual_s)

    async def _insist(
        self,
        gateway: Gateway,
        attempt: Callable[[Gateway], Awaitable[T]],
        outcome: Outcome[T],
        changed: asyncio.Event,
    ) -> None:
        backoff = 0.05
        while True:
            began = time.monotonic()
            try:
                outcome.values[gateway.name] = await attempt(gateway)
                # Quick to rise: each of hundreds of workers has only its own few requests to learn from.
                gap = time.monotonic() - began - self._usual_s
                self._usual_s += gap / (2 if gap > 0 else 8)
                return
            except (Corrupt, Full) as refusal:
                outcome.refusals[gateway.name] = refusal
                return
            except Unavailable as failure:
                outcome.failures[gateway.name] = failure
                changed.set()
            await asyncio.sleep(backoff)
            backoff = min(MOST_BACKOFF_S, 2 * backoff)

    def _judge(self, outcome: Outcome[T], asked: dict[str, float]) -> None:
        now = time.monotonic()
        for name, at in asked.items():
            if name in outcome.values or name in outcome.refusals:
                self._suspects.clear(name)
            elif name in outcome.failures or now >= at + self._patience():
                self._suspects.add(name, SHUN_S)
            elif now >= at + self._haste():
                self._suspects.add(name, 0)


def _open(outcome: Outcome[T], name: str) -> bool:
    return name not in outcome.values and name not in outcome.refusals and name not in outcome.failures


async def _wait(event: asyncio.Event, seconds: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()
    event.clear()
