"""The one policy for timeouts, retries and hedging. Every request under it must be safe to repeat.

To a single request, a frozen server and an overloaded one look alike, but they need opposite responses. So a
late request is not cut off. A backup goes to the next endpoint, and the first answer wins. Backups and
retries are paid for from token buckets that successes refill, so failure alone cannot raise the load.
journal/one-retry-policy.md has the measurements.
"""

import logging
import math
import queue
import random
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import TYPE_CHECKING, TypeVar

from kinmul.errors import TOO_FEW_LIVE, Unavailable

if TYPE_CHECKING:
    import asyncio

T = TypeVar("T")

# An overloaded server gets at most 5% more requests from backups, and 10% more from retries that fail too.
HEDGE_SHARE, RETRY_SHARE = 0.05, 0.1
# Time refills the buckets as well, or nobody would notice the end of an outage.
HEDGE_REFILL_S, RETRY_REFILL_S = 10.0, 1.0
# Late is three times the latency that four in five of the last 32 requests kept within. With exponentially
# distributed latencies that is (1/5)³, under 1% of requests, which leaves most of the budget for real faults.
HISTORY, QUANTILE, LATE_FACTOR = 32, 0.8, 3
LAST_TOKEN_FACTOR = 4  # the last token is kept for a request that is this many times later still
IDLE_SHARE = 1 / 8  # an idle link is waited on for at least this share of the hedge delay
FIRST_BACKOFF_S, MAX_BACKOFF_S = 0.05, 2.0  # the cap is the most that backing off adds to an outage
POLL_S = 0.025  # how often a request that waits for a token looks again
LOOK_S = 0.25  # how often a thread's request looks whether it is still wanted
WARN_AFTER_S = 3.0

log = logging.getLogger(__name__)


class TryAgain(Exception):
    """An attempt failed, but a later one may not. Any other exception ends the request."""


class Unreachable(TryAgain):
    """The request never reached the server. It added no load, so the next attempt needs no token."""


class Declined(Unreachable):
    """The server is healthy, but cannot serve this request. It is neither blamed nor asked again."""


class Busy(Unreachable):
    """The server kept the request waiting behind others that it served. That restarts the timeout."""


class Withdrawn(TryAgain):
    """The attempt made way for a better one of the same request. Nothing failed, so nothing is retried."""


class Budget:
    """A token bucket. Threads share it without a lock, since a lost update miscounts only one token."""

    def __init__(self, capacity: float, refill_s: float) -> None:
        self._capacity, self._refill_s = capacity, refill_s
        self._tokens, self._counted_at = capacity, time.monotonic()

    def add(self, tokens: float) -> float:
        """Returns the new balance."""
        then, self._counted_at = self._counted_at, time.monotonic()
        self._tokens = min(self._capacity, self._tokens + (self._counted_at - then) / self._refill_s + tokens)
        return self._tokens

    def take(self, *, leaving: float = 0) -> bool:
        if enough := self.add(0) >= 1 + leaving:
            self._tokens -= 1
        return enough


@dataclass(eq=False)
class Attempt:
    """One try of a request at one endpoint."""

    endpoint: str
    slot: int = 0  # its place in the request's list, which may name an endpoint twice
    paid_from: Budget | None = None
    began: float = 0
    late_from: float = 0  # the hedge delay counts from this time
    hedge_delay_s: float = 0  # as it was when the attempt began
    heard_at: float = 0
    abandoned: bool = False  # a thread cannot be cancelled, so a long transfer should look at this
    policy: "Policy | None" = None
    on_progress: Callable[[], None] | None = None

    def progress(self, *, postpone_backup: bool = False) -> None:
        """Says that the server has just shown signs of work, which restarts the request's timeout."""
        self.heard_at = time.monotonic()
        if self.policy:
            self.policy.heard_at = self.heard_at
        if self.on_progress:
            self.on_progress()
        if postpone_backup:
            self.late_from = self.heard_at

    def expect_silence(self, seconds: float) -> None:
        """The server has said that it will take so long, so the attempt is not late before then."""
        self.heard_at = time.monotonic()
        self.late_from = self.heard_at + seconds

    def refund(self) -> None:
        if self.paid_from:
            self.paid_from.add(1)


class Policy:
    """What one process has learnt about one kind of request. Use it from threads or from one event loop.

    `min_delay_s` is the least wait before a backup, and `burst` the size of each bucket. An endpoint that
    failed or was overtaken is asked last for `cool_down_s`. Requests beyond `in_flight` wait their turn.

    Requests that share a link slow each other down, so their usual latency says little about a frozen server.
    With `idle_s`, a request is also late as soon as none at all has received a byte for so long.

    With `ask_all_first`, every endpoint is asked once before a silent one is asked again, even those that are
    cooling down. It suits requests that only one of the endpoints may be able to answer.
    """

    def __init__(
        self,
        name: str,
        *,
        min_delay_s: float,
        burst: int = 2,
        cool_down_s: float = 10,
        in_flight: int = 16,
        idle_s: float = math.inf,
        ask_all_first: bool = False,
    ) -> None:
        self.name, self.ask_all_first = name, ask_all_first
        self.hedges, self.retries = Budget(burst, HEDGE_REFILL_S), Budget(burst, RETRY_REFILL_S)
        self.hedge_delay_s = 2 * min_delay_s  # until something has been measured
        self.answered_at: dict[str, float] = {}
        self.last_answered_at = self.heard_at = self.last_latency_s = 0.0
        self._idle_s = idle_s
        self._min_delay_s, self._cool_down_s = min_delay_s, cool_down_s
        self._latencies: deque[float] = deque(maxlen=HISTORY)
        self._failed_at: dict[str, float] = {}
        self._in_flight, self._thread_slots = in_flight, threading.Semaphore(in_flight)
        self._task_slots: asyncio.Semaphore | None = None

    def cool_down(self, endpoint: str) -> None:
        self._failed_at[endpoint] = time.monotonic()

    def failed_at(self, endpoint: str) -> float:
        """Zero unless the endpoint is cooling down, so sorting by this puts the best endpoints first."""
        at = self._failed_at.get(endpoint, 0)
        return at if time.monotonic() - at < self._cool_down_s else 0

    def answered(self, attempt: Attempt, latency_s: float) -> None:
        self._failed_at.pop(attempt.endpoint, None)
        self.answered_at[attempt.endpoint] = self.last_answered_at = time.monotonic()
        self.last_latency_s = latency_s
        self.hedges.add(HEDGE_SHARE)
        self.retries.add(RETRY_SHARE)
        # Capped, or the requests that sat out one long pause would put off all backups for as long again.
        self._latencies.append(max(0, min(latency_s, 2 * attempt.hedge_delay_s)))
        recent = sorted(self._latencies.copy())
        self.hedge_delay_s = self._min_delay_s + LATE_FACTOR * recent[int(QUANTILE * len(recent))]

    def idle_at(self, running: Sequence[Attempt]) -> float:
        """When a request will have waited long enough on an idle link. Each further backup waits longer."""
        first_s = max(self._idle_s, self.hedge_delay_s * IDLE_SHARE)
        wait_s: float = first_s * LAST_TOKEN_FACTOR ** (len(running) - 1)
        return max(self.heard_at, running[-1].late_from) + wait_s

    def may_hedge(self, waited_s: float) -> bool:
        """Takes a token if a request that has waited so long has earned a backup."""
        very_late = waited_s >= LAST_TOKEN_FACTOR * self.hedge_delay_s
        return waited_s >= self.hedge_delay_s and self.hedges.take(leaving=0 if very_late else 1)

    async def call(
        self,
        endpoints: Sequence[str],
        send: Callable[[Attempt], Awaitable[T]],
        *,
        timeout_s: float,
        silence_s: float = math.inf,
    ) -> T:
        """The first thing that `send` returns or raises, other than `TryAgain`.

        Raises `Unavailable` after `timeout_s` without progress. Endpoints are tried in the order given.
        A silent attempt stays open, and is retried after half the timeout. That falls to `silence_s` while
        other requests are answered in under half of that time.
        """
        import asyncio  # only here, since a client uses threads and should start quickly

        self._task_slots = self._task_slots or asyncio.Semaphore(self._in_flight)
        request = _Request(self, endpoints, timeout_s, silence_s=silence_s)
        tasks: dict[asyncio.Future[T], Attempt] = {}
        async with self._task_slots:
            request.admit()
            try:
                while True:
                    if attempt := request.next_attempt():
                        tasks[asyncio.ensure_future(send(attempt))] = attempt
                    if not tasks:
                        await asyncio.sleep(request.wait_s())
                        continue
                    done, _ = await asyncio.wait(
                        tasks, timeout=request.wait_s(), return_when="FIRST_COMPLETED"
                    )
                    for task in done:
                        if request.ended(tasks.pop(task), task.exception()):
                            return task.result()
            finally:
                for task in tasks:
                    if not task.cancel() and not task.cancelled():
                        task.exception()  # or asyncio would log that nobody looked

    def call_blocking(
        self,
        endpoints: Sequence[str],
        send: Callable[[Attempt], T],
        *,
        timeout_s: float,
        work_s: float = 0,
        frozen_at: Callable[[Attempt], float] = lambda _: math.inf,
        look: Callable[[], None] = lambda: None,
    ) -> T:
        """As `call`, for threads. `work_s` is how long a healthy server may take over this one request.

        An attempt is also late once the time has come that `frozen_at` then gives for it. `look` is called
        every `LOOK_S`, and ends the request by raising. Time for which this process is suspended does not
        count against the timeout.
        """
        request = _Request(self, endpoints, timeout_s, work_s=work_s, frozen_at=frozen_at, look_s=LOOK_S)
        ended: queue.SimpleQueue[tuple[Attempt, Future[T]]] = queue.SimpleQueue()

        def run(attempt: Attempt) -> None:
            outcome: Future[T] = Future()
            try:
                outcome.set_result(send(attempt))
            except Exception as error:
                outcome.set_exception(error)
            ended.put((attempt, outcome))

        with self._thread_slots:
            request.admit()
            try:
                while True:
                    look()
                    if attempt := request.next_attempt():  # a daemon, so that a loser cannot delay the exit
                        threading.Thread(target=run, args=(attempt,), name="kinmul-http", daemon=True).start()
                    try:
                        attempt, outcome = ended.get(timeout=request.wait_s())
                    except queue.Empty:
                        continue
                    if request.ended(attempt, outcome.exception()):
                        return outcome.result()
            finally:
                for attempt in request.running:
                    attempt.abandoned = True


class _Request:
    """Decides when one request makes its next attempt, and where. It does no I/O."""

    def __init__(
        self,
        policy: Policy,
        endpoints: Sequence[str],
        timeout_s: float,
        *,
        work_s: float = 0,
        silence_s: float = math.inf,
        frozen_at: Callable[[Attempt], float] = lambda _: math.inf,
        look_s: float = math.inf,
    ) -> None:
        """It waits at most `look_s` at a time, so a much longer gap shows that the process was stopped."""
        self.running: list[Attempt] = []
        self._policy, self._endpoints, self._timeout_s, self._work_s = policy, endpoints, timeout_s, work_s
        self._silence_s, self._frozen_at = silence_s, frozen_at
        self._heard_at = time.monotonic()
        self._ready_at = dict.fromkeys(range(len(endpoints)), 0.0)  # of the slots with no attempt running
        self._tries = [0] * len(endpoints)
        self._failure: TryAgain | None = None  # of the newest attempt
        self._errors: dict[str, str] = {}
        self._warn_at = self._heard_at + WARN_AFTER_S
        self._wake_at, self._stalled = math.inf, False
        self._look_s, self._looked_at = look_s, math.inf

    def admit(self) -> None:
        """Time in the queue counts against the timeout only while no request at all was answered."""
        self._heard_at = max(self._heard_at, self._policy.last_answered_at)

    def next_attempt(self) -> Attempt | None:
        now, policy = time.monotonic(), self._policy
        self._heard_at = max([self._heard_at, *(attempt.heard_at for attempt in self.running)])
        if now > self._looked_at + 2 * self._look_s:  # as after Ctrl-Z, which is not the server's silence
            self._heard_at = min(now, self._heard_at + now - self._looked_at - self._look_s)
        self._looked_at = now
        self._stalled = now > self._wake_at + POLL_S and not self._stalled
        if self._stalled and self.running:  # it was this process that was late, so the answer may lie unread
            return None
        if now > self._heard_at + self._timeout_s or not (self.running or self._ready_at):
            silence = f"no {policy.name} answered in {self._timeout_s:.3g} s ({self._summary()})"
            raise Unavailable(self._lack_of_workers() or silence)
        if not (ready := [slot for slot, at in self._ready_at.items() if at <= now]):
            return None
        slot = min(ready, key=self._rank)
        endpoint = self._endpoints[slot]
        allowed, budget = self._pay(endpoint, now)
        if not allowed:
            return None
        del self._ready_at[slot]
        self._tries[slot] += 1
        self._failure = None
        self._errors.setdefault(endpoint, "silent")
        self.running.append(Attempt(endpoint, slot, budget, now, now, policy.hedge_delay_s, policy=policy))
        return self.running[-1]

    @property
    def _late_after_s(self) -> float:
        """A pause of the whole service lengthens the hedge delay, just when one endpoint may be frozen."""
        return min(self._policy.hedge_delay_s, self._silence_s)

    def _idle_at(self) -> float:
        return min(self._policy.idle_at(self.running), self._frozen_at(self.running[-1]))

    def _rank(self, slot: int) -> tuple[bool, int, float]:
        endpoint = self._endpoints[slot]
        asked = self._policy.ask_all_first and any(each.endpoint == endpoint for each in self.running)
        return asked, self._tries[slot], self._policy.failed_at(endpoint)

    def _pay(self, endpoint: str, now: float) -> tuple[bool, Budget | None]:
        """Whether another attempt may start, and which bucket has paid for it."""
        policy = self._policy
        if self._failure or not self.running:
            if self._failure is None or isinstance(self._failure, Unreachable):
                return True, None
            return policy.retries.take(), policy.retries
        newest = self.running[-1]
        waited_s = now - newest.late_from - self._work_s
        idle = now >= self._idle_at()
        if waited_s < self._late_after_s and not idle:
            return False, None
        if idle and now >= self._frozen_at(newest):  # while the service stalls, no backup would show that
            policy.cool_down(newest.endpoint)
        if policy.failed_at(newest.endpoint) > newest.began and not policy.failed_at(endpoint):
            return True, None  # it has been found frozen meanwhile
        silence_s = min(self._timeout_s / 2, max(self._silence_s, 2 * policy.last_latency_s))
        if now - max(self._heard_at, newest.began) > silence_s and policy.retries.take():
            return True, policy.retries  # a power cut leaves connections that are open but dead
        return policy.may_hedge(waited_s) or (idle and policy.hedges.take(leaving=1)), policy.hedges

    def wait_s(self) -> float:
        due = min(self._ready_at.values(), default=math.inf)
        if self.running and not self._failure:
            late_at = self.running[-1].late_from + self._work_s + self._late_after_s
            due = max(due, min(late_at, self._idle_at()))
        now = time.monotonic()
        self._wake_at = max(now + POLL_S, min(due, self._heard_at + self._timeout_s, now + self._look_s))
        return self._wake_at - now

    def ended(self, attempt: Attempt, error: BaseException | None) -> bool:
        """Notes how an attempt has ended. True if that ends the request too."""
        newest = attempt is self.running[-1]
        self.running.remove(attempt)
        if isinstance(error, Withdrawn):
            self._ready_at[attempt.slot] = 0
            return False
        if isinstance(error, TryAgain):
            self._failure = error if newest else self._failure
            self._failed(attempt, error)
            return False
        policy, latency_s = self._policy, time.monotonic() - attempt.late_from - self._work_s
        prompt = latency_s <= policy.hedge_delay_s
        overtaken = [each for each in self.running if prompt and each.began < attempt.began]
        if overtaken or not self.running:  # the extra attempts were needed, and the server had room
            for each in [attempt, *overtaken]:
                each.refund()
        for each in overtaken:
            if policy.answered_at.get(each.endpoint, 0) < each.began:
                policy.cool_down(each.endpoint)
        policy.answered(attempt, latency_s)
        return True

    def _failed(self, attempt: Attempt, error: TryAgain) -> None:
        now = time.monotonic()
        self._errors[attempt.endpoint] = str(error)
        if isinstance(error, Unreachable):
            attempt.refund()
        if isinstance(error, Busy):
            self._heard_at = now
        if not isinstance(error, Declined):
            self._policy.cool_down(attempt.endpoint)
            backoff_s = min(MAX_BACKOFF_S, FIRST_BACKOFF_S * 2 ** min(self._tries[attempt.slot] - 1, 10))
            self._ready_at[attempt.slot] = now + backoff_s * random.uniform(0.5, 1)
            if now > self._warn_at:
                silence = f"no {self._policy.name} answers ({self._summary()})"
                log.warning("%s; still trying", self._lack_of_workers() or silence)
                self._warn_at = math.inf

    def _lack_of_workers(self) -> str | None:
        """What an endpoint has said that is well itself, and so must not be blamed."""
        return next((each for each in self._errors.values() if each.startswith(TOO_FEW_LIVE)), None)

    def _summary(self) -> str:
        return "; ".join(f"{endpoint}: {error}" for endpoint, error in list(self._errors.items())[:12])
