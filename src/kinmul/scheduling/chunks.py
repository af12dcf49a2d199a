"""Who decodes, checks and audits each chunk, and what follows from each verdict."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from kinmul.scheduling.crew import Crew, Pace, Run, Seat
from kinmul.scheduling.messages import Audit, Check, Decode, Holders, Outcome
from kinmul.scheduling.plan import Plan
from kinmul.scheduling.stripes import Stripes

MOST_AT_ONCE = 3  # workers on one step of one chunk, not counting those that are down or hung
HUNG_S = 120.0  # a worker can go on answering while its disk hangs. A silent store is given up sooner
# The share of the crew that may be repeating a step of workers that still answer. When more are late, they
# share a cause, such as a busy store, and repeating their work would make it worse.
REPEATING = 0.1
PATIENCE_S = 0.5
BAR_S = 5.0  # a worker that could not be reached for its reply leaves that stripe to others for this long


@dataclass(frozen=True)
class Verified:
    chunk: int
    digest: str
    size: int


@dataclass(frozen=True)
class Made:
    """A chunk that is stored but not yet believed."""

    decoder: Seat
    digest: str
    size: int
    used: Holders


@dataclass(slots=True, eq=False)
class OpenChunk:
    index: int
    stripe: int
    made: Made | None = None
    doubter: Seat | None = None  # the checker that failed it
    garbler: Seat | None = None  # a decoder whose stored bytes did not have its digest
    shortfalls: int = 0
    runs: list[Run] = field(default_factory=list)
    avoid: set[Seat] = field(default_factory=set)

    @property
    def step(self) -> type[Decode]:
        return Decode if self.made is None else Check if self.doubter is None else Audit


class Chunks:
    def __init__(
        self, plan: Plan, todo: dict[int, set[int]], crew: Crew, stripes: Stripes, guess_s: float
    ) -> None:
        self._plan = plan
        self._crew = crew
        self._stripes = stripes
        self._open: dict[int, OpenChunk] = {}
        self._wanting: dict[OpenChunk, None] = {}  # those that need a worker, in order
        self._begun: set[int] = set()
        self._pace = {step: Pace(guess_s, weight=3) for step in (Decode, Check, Audit)}
        self._cursor = 0
        self.todo = todo  # by stripe
        self.verified: list[Verified] = []
        self.accused: list[tuple[Seat, str]] = []

    def finished(self, run: Run, outcome: Outcome, now: float) -> None:
        chunk = self._chunk_of(run)
        self._end(run, "done" if outcome.status == "done" else "failed", now)
        self._weigh_faults(chunk, outcome, now)
        if outcome.status == "done":
            self._pace[chunk.step].observe(now - (run.started or now), 1)
            run.seat.lagging = run.late
        if outcome.status in ("unavailable", "error"):
            chunk.avoid.add(run.seat)
        elif chunk.made is None:
            self._decoded(chunk, run.seat, outcome, now)
        elif chunk.doubter is None:
            self._checked(chunk, chunk.made, run.seat, outcome, now)
        else:
            self._audited(chunk, chunk.made, chunk.doubter, outcome, now)

    def seat_down(self, seat: Seat, now: float, *, for_good: bool) -> None:
        for run in list(seat.chores.values()):
            run.late = True
            self._wanting[self._chunk_of(run)] = None
            if for_good:
                self._end(run, "lost", now)

    def pardon(self, seat: Seat) -> None:
        for chunk in self._open.values():
            if chunk.garbler is seat:
                chunk.garbler = None

    def tick(self, now: float) -> None:
        repeats = sum(run.late and run.seat.up for chunk in self._open.values() for run in chunk.runs)
        allowed = max(2, REPEATING * len(self._crew.seats))
        for chunk in self._open.values():
            for earlier, run in enumerate(chunk.runs):
                overdue = (now - (run.started or now)) / (self._pace[chunk.step].limit(1) * 2**earlier)
                if not run.late and overdue > (1 if repeats < allowed else 8):
                    run.late = True
                    repeats += 1
                    self._crew.lag(run.seat)
            if all(run.late for run in chunk.runs):
                self._wanting[chunk] = None

    def feed(self, now: float) -> None:
        for index in self._stripes.open:
            if index not in self._begun and self._stripes.is_answered(index):
                self._begun.add(index)
                for number in sorted(self.todo[index]):
                    self._open[number] = OpenChunk(number, index)
                    self._wanting[self._open[number]] = None
        # Checks first: they are nearer the end, and they let replies go.
        for chunk in sorted(self._wanting, key=lambda chunk: chunk.made is None):
            if not self._wants_worker(chunk, now):
                del self._wanting[chunk]
            elif seat := self._choose(chunk, now):
                chunk.runs.append(self._crew.issue(seat, self._task(chunk), 1, now))
                del self._wanting[chunk]
            elif not any(_has_room(seat, now) for seat in self._crew.seats):
                return

    @property
    def lacks_checker(self) -> bool:
        """Whether a stored chunk has nobody up who may give the verdict on it."""
        return any(
            chunk.made and not any(seat.up and self._may_judge(seat, chunk.made) for seat in self._crew.seats)
            for chunk in list(self._wanting)[:8]
        )

    def _decoded(self, chunk: OpenChunk, seat: Seat, outcome: Outcome, now: float) -> None:
        if outcome.status == "done":
            self._turn(chunk, Made(seat, outcome.digest, outcome.size, outcome.used), now)
        else:
            chunk.avoid.add(seat)

    def _checked(self, chunk: OpenChunk, made: Made, seat: Seat, outcome: Outcome, now: float) -> None:
        if outcome.status == "done":
            self._accept(chunk, made, now)
        elif outcome.status == "wrong":
            self._turn(chunk, made, now, doubter=seat)
        else:
            if outcome.status == "garbled":
                chunk.garbler = made.decoder
            chunk.avoid.add(made.decoder)
            self._turn(chunk, None, now)

    def _audited(self, chunk: OpenChunk, made: Made, doubter: Seat, outcome: Outcome, now: float) -> None:
        # An audit names culprits but accepts nothing: the chunk is made and checked afresh in any case.
        if outcome.status == "wrong":
            self.accused.append((made.decoder, f"decoded chunk {chunk.index} wrongly from good replies"))
        elif outcome.status == "done":
            self.accused.append((doubter, f"failed chunk {chunk.index}, which was right"))
        self._turn(chunk, None, now)

    def _accept(self, chunk: OpenChunk, made: Made, now: float) -> None:
        self._turn(chunk, made, now)
        del self._open[chunk.index], self._wanting[chunk]
        self.verified.append(Verified(chunk.index, made.digest, made.size))
        if chunk.garbler and chunk.garbler is not made.decoder:  # the store kept another's copy well
            self.accused.append((chunk.garbler, f"stored other bytes for chunk {chunk.index} than it named"))
        self.todo[chunk.stripe].remove(chunk.index)
        if not self.todo[chunk.stripe]:
            del self.todo[chunk.stripe]
            self._stripes.close(chunk.stripe, now)

    def _turn(self, chunk: OpenChunk, made: Made | None, now: float, doubter: Seat | None = None) -> None:
        """Moves a chunk to another step, and calls off whoever is still on the last."""
        for run in list(chunk.runs):
            self._end(run, "passed", now)
        chunk.made, chunk.doubter = made, doubter

    def _weigh_faults(self, chunk: OpenChunk, outcome: Outcome, now: float) -> None:
        if not outcome.faults:
            return
        chunk.shortfalls += 1
        # A worker that finds fault with most of the others is more likely cut off or broken itself.
        if chunk.shortfalls == 1 and len(outcome.faults) > max(2, self._plan.needed // 2):
            return
        for fault in outcome.faults:
            holder = self._crew.seats[fault.seat]
            self._stripes.lose_reply(chunk.stripe, fault.point, holder, now + BAR_S * (fault.kind != "gone"))
            if fault.kind == "spoiled":
                self.accused.append((holder, fault.detail))
            elif fault.kind == "silent":
                self._crew.lag(holder)

    def _wants_worker(self, chunk: OpenChunk, now: float) -> bool:
        return (
            all(run.late for run in chunk.runs)
            and sum(run.seat.up and now - (run.started or now) < HUNG_S for run in chunk.runs) < MOST_AT_ONCE
            and (chunk.made is not None or self._stripes.is_answered(chunk.stripe))
        )

    def _task(self, chunk: OpenChunk) -> Decode:
        where = self._crew.next_id(), chunk.stripe, chunk.index
        patience = PATIENCE_S * 2 ** min(chunk.shortfalls, 5)
        if chunk.made is None:
            return Decode(*where, self._stripes.open[chunk.stripe].holders(), patience)
        if chunk.doubter:
            return Audit(*where, chunk.made.used, patience, chunk.made.digest)
        # A table's chunk is checked from the store alone. A reduced one is decoded a second time.
        holders = () if self._plan.reducer.kind == "table" else chunk.made.used
        return Check(*where, holders, patience, chunk.made.digest)

    def _choose(self, chunk: OpenChunk, now: float) -> Seat | None:
        team = self._stripes.open[chunk.stripe].team
        seat = (
            self._familiar(chunk, team, now)
            or self._best(chunk, self._in_turn(self._crew.team(team)), now, tolerated=1)
            or self._best(chunk, self._in_turn(self._crew.seats), now)
        )
        if seat and chunk.made:
            self._stripes.readers.checks(seat, chunk.index)
        return seat

    def _familiar(self, chunk: OpenChunk, team: int, now: float) -> Seat | None:
        """One who has at hand what this step reads. On slow links that is worth a short queue."""
        if chunk.made:
            readers = self._stripes.readers
            groups = readers.of(chunk.index, team)
            return next(
                filter(None, (self._best(chunk, each, now, int(readers.slow_links)) for each in groups)), None
            )
        makers = self._stripes.open[chunk.stripe].replies.values() if self._plan.needed == 1 else ()
        return self._best(chunk, makers, now, tolerated=0)

    def _in_turn(self, seats: list[Seat]) -> list[Seat]:
        self._cursor += 1
        first = self._cursor % max(1, len(seats))
        return seats[first:] + seats[:first]

    def _best(self, chunk: OpenChunk, seats: Iterable[Seat], now: float, tolerated: int = 15) -> Seat | None:
        best, least = None, 0.0
        for seat in seats:
            if not _has_room(seat, now) or any(run.seat is seat for run in chunk.runs):
                continue
            if chunk.made and not self._may_judge(seat, chunk.made):
                continue
            if seat is chunk.garbler and not chunk.made and sum(each.up for each in self._crew.seats) > 1:
                continue  # only another's copy can show whether it or the store is to blame
            flaws = 8 * (seat is chunk.doubter) + 4 * (seat in chunk.avoid) + 2 * seat.lagging
            flaws += len(seat.chores) >= seat.slots
            if not flaws:
                return seat
            if best is None or flaws < least:
                best, least = seat, flaws
        return best if least <= tolerated else None

    def _may_judge(self, seat: Seat, made: Made) -> bool:
        """Never the maker, and nobody on its machine unless that is the only one there is."""
        return seat is not made.decoder and (
            seat.machine != made.decoder.machine or len(self._crew.machines) == 1
        )

    def _chunk_of(self, run: Run) -> OpenChunk:
        if not isinstance(run.task, Decode):
            raise TypeError(f"{run.task} is not about a chunk")
        return self._open[run.task.chunk]

    def _end(self, run: Run, how: str, now: float) -> None:
        chunk = self._chunk_of(run)
        chunk.runs.remove(run)
        self._crew.retire(run, how, now)
        self._wanting[chunk] = None


def _has_room(seat: Seat, now: float) -> bool:
    return seat.takes_work(now) and len(seat.chores) < 2 * seat.slots + 1
