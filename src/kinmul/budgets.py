"""Who gets room in the store. It has no clock and does no I/O; `ledger/records/claims.py` applies it.

A job runs within a budget of bytes, which it is granted before any work is dealt. There are three rules.

1. A budget is granted only if some room stays free, so large jobs stop first and small ones last.
2. One job that lacks room may have the *turn*, if it will fit once tables have expired, or would
   fit but for the tables of later jobs. The others then share what it will leave over.
3. A job that outgrows its budget and gets no more stops, and keeps what it has written. If stopped jobs hold
   the room that one of them needs, the others give everything back and start again.

journal/room-as-budgets.md has the reasons.
"""

from collections.abc import Mapping, Sequence

import msgspec

# A job must leave ten times its size free, or else a tenth of the store, for uploads and smaller jobs.
SPARE = 10
LAST_SHARE = 20  # the last twentieth of the store is not for a user who holds over half of it
SOON_S = 3600  # a job gets the turn at once if the tables that expire within this time make room for it
PATIENCE_S = 86400  # after which it gets the turn however far off their expiry is
SENIORITY_S = 600  # until a job is this old, it makes no older one start again, whose wait may soon end
HEADROOM_SHARE = 16  # a growing answer takes at most this part of the free room beyond what it needs now


class Room(msgspec.Struct, frozen=True):
    """The store's bytes. None stands for unknown, which is no limit."""

    capacity: int | None = None
    free: int | None = None  # by the ledger's count or the store's own measurement, whichever is less
    unreserved: int | None = None  # by the ledger's count alone
    crowding_user: str | None = None  # who holds over half, once less than `LAST_SHARE` is free

    def lacking(self, wants: int, has: int = 0) -> int:
        """How many more bytes must be free for a budget to go from `has` to `wants`."""
        return 0 if self.free is None else max(0, wants + spare(wants, self.capacity) - has - self.free)

    def is_kept_from(self, user: str, wants: int) -> bool:
        """Whether a job that would fit must not start, since the room is left to the other users.

        One that does not fit waits as anybody's does, and so may get the turn.
        """
        return user == self.crowding_user and not self.lacking(wants)


class Ask(msgspec.Struct, frozen=True):
    """A job that wants a budget, or a larger one."""

    job: str
    wants: int
    accepted_at: float
    has: int = 0
    stopped: bool = False  # it has outgrown a budget before, and waits for this one
    granted_at: float | None = None  # when it started or went on, if it is running


class Expiring(msgspec.Struct, frozen=True):
    """The bytes of tables that will go by themselves, and how many of those have passed the turn's job."""

    size: int = 0
    passed: int = 0


class Turn(msgspec.Struct, frozen=True):
    job: str
    since: float
    until: float  # for so long it outlasts a measurement that does not show deleted tables as free yet
    largest_passing: int  # the largest budget that another job may have now


class Survey(msgspec.Struct, frozen=True):
    """All that the allocator goes by. While nobody lacks room, the first two fields are enough."""

    room: Room
    now: float
    waiting: Sequence[Ask] = ()  # jobs that are queued or stopped, and have the workers that they need
    soon: Expiring = Expiring()  # within SOON_S
    ever: Expiring = Expiring()
    turn: Turn | None = None
    is_deleting: bool = False  # what a job has given back may still be in the store's measurement
    later: Mapping[str, Expiring] = {}  # by waiting job: the tables of later ones that will never expire


def spare(size: int, capacity: int | None) -> int:
    return SPARE * size if capacity is None else min(SPARE * size, capacity // SPARE)


class Allocator:
    """Makes the decisions that rest on one survey. Each grant counts against the next."""

    def __init__(self, survey: Survey) -> None:
        self._survey = survey
        self._waiting = sorted(survey.waiting, key=lambda ask: (ask.accepted_at, ask.job))
        self._stopped_bytes = sum(ask.has for ask in self._waiting)
        self._stopped = {ask.job: ask for ask in self._waiting if ask.has}
        self.granted = 0
        self.slack: int | None = None  # by how much the free room may have shrunk for the grants to stand
        self._turn, self._share, self._passed = self._next_turn()

    @property
    def turn(self) -> Turn | None:
        """What the next survey should have."""
        if not self._turn:
            return None
        left = max(0, self._share - self._passed)
        largest = max(left - self._share // SPARE, left // (SPARE + 1))
        return msgspec.structs.replace(self._turn, largest_passing=largest)

    def grant(self, ask: Ask) -> bool:
        """Grants the budget if there is room for it."""
        if (slack := self._slack_after(ask)) is not None and slack < 0:
            return False
        self._record(ask, slack)
        return True

    def grow(self, ask: Ask, headroom: bool) -> int | None:
        """A new budget for a running job, or None if it must stop.

        With `headroom` it is up to twice what is wanted, so that a growing answer seldom has to ask.
        """
        free = self._survey.room.free
        extra = ask.wants if free is None else min(ask.wants, max(0, free - ask.wants) // HEADROOM_SHARE)
        for wants in (ask.wants + extra, ask.wants) if headroom else (ask.wants,):
            if self.grant(msgspec.structs.replace(ask, wants=wants)):
                return wants
        return None

    def grant_by_restarting(self, candidates: Sequence[Ask]) -> tuple[Ask, list[Ask]] | None:
        """Grants the oldest that would fit in the room of stopped jobs. Returns it, and those that restart.

        A job stops only to want more than before, and a restarted one remembers what it wanted. So jobs
        cannot take each other's room for ever.
        """
        room = self._survey.room
        if self._survey.is_deleting and room.free != room.unreserved:
            return None
        stopped = sorted(self._stopped.values(), key=lambda ask: ask.has)
        if not stopped:
            return None
        if room.capacity is None:
            return self._grant_on_a_guess(candidates, stopped)
        for ask in sorted(candidates, key=lambda ask: ask.accepted_at):
            others = [each for each in stopped if self._may_restart(ask, each)]
            given_back = sum(each.has for each in others)
            if not others or (self._slack_after(ask, given_back) or 0) < 0:
                continue
            for each in others[::-1]:  # those with the most to lose are spared first
                if (self._slack_after(ask, given_back - each.has) or 0) >= 0:
                    given_back -= each.has
                    others.remove(each)
            self._record(ask, self._slack_after(ask, given_back))
            return ask, others
        return None

    def _grant_on_a_guess(
        self, candidates: Sequence[Ask], stopped: Sequence[Ask]
    ) -> tuple[Ask, list[Ask]] | None:
        """Nobody knows whether a job would fit in a store of unknown size, so an overdue one may try.

        It takes only younger jobs' room, so no two can restart each other.
        """
        overdue = [ask for ask in candidates if ask.has and self._is_overdue(ask)]
        oldest = min(overdue, key=lambda ask: ask.accepted_at, default=None)
        if not (oldest and (younger := [each for each in stopped if each.accepted_at > oldest.accepted_at])):
            return None
        self._record(oldest, None)
        return oldest, younger

    def _record(self, ask: Ask, slack: int | None) -> None:
        self._stopped.pop(ask.job, None)
        self.granted += ask.wants - ask.has
        if slack is not None:
            self.slack = slack if self.slack is None else min(slack, self.slack)
        self._passed += self._passing_bytes(ask)
        if self._has_turn(ask):
            self._turn = None

    def _slack_after(self, ask: Ask, given_back: int = 0) -> int | None:
        """The bytes that this grant would leave beyond what it must. Negative if it cannot be made."""
        if (free := self._survey.room.free) is None:
            return None
        slack = free + given_back - self.granted - self._needs(ask, self._has_turn(ask))
        if passing := self._passing_bytes(ask):
            return min(slack, self._share - self._passed - passing - spare(passing, self._share))
        return slack

    def _needs(self, ask: Ask, has_turn: bool) -> int:
        """A long turn leaves half of its spare room to the others, so their share is never nothing."""
        kept_free = spare(ask.wants, self._survey.room.capacity)
        is_long = has_turn and (self._is_overdue(ask) or ask.job in self._survey.later)
        return ask.wants - ask.has + (kept_free // 2 if is_long else kept_free)

    def _passing_bytes(self, ask: Ask) -> int:
        """What the grant takes of the others' share. A job that ran before the turn began may grow freely."""
        if not self._turn or self._has_turn(ask):
            return 0
        if ask.granted_at is None:
            return ask.wants
        return ask.wants - ask.has if ask.granted_at >= self._turn.since else 0

    def _next_turn(self) -> tuple[Turn | None, int, int]:
        """The turn, the share of the store that its job leaves to the others, and how much they have taken.

        It stays with its job while that can still expect to fit, and otherwise goes to the oldest that can.
        """
        room, now, turn = self._survey.room, self._survey.now, self._survey.turn
        if room.free is None or room.unreserved is None:
            return None, 0, 0
        for ask in self._waiting:
            if turn and ask.job == turn.job and (share := self._leaves(ask, room.unreserved, True)) >= 0:
                if self._leaves(ask, room.free, True) >= 0 and turn.until < now + SOON_S / 2:
                    turn = msgspec.structs.replace(turn, until=now + SOON_S)
                if now < turn.until:
                    return turn, share, self._expiring(ask).passed
        for ask in self._waiting:
            if room.lacking(ask.wants, ask.has) and self._leaves(ask, room.free, False) >= 0:
                return Turn(ask.job, now, now + SOON_S, 0), self._leaves(ask, room.unreserved, True), 0
        return None, 0, 0

    def _leaves(self, ask: Ask, free: int, has_turn: bool) -> int:
        """The room beside this job once the tables that it can wait for have gone."""
        going = self._expiring(ask).size
        if self._is_overdue(ask):
            going += self._stopped_bytes - ask.has
        return free + going - self._needs(ask, has_turn)

    def _expiring(self, ask: Ask) -> Expiring:
        """The tables that it can wait for. Those of later jobs count, or new ones would replace them."""
        going = self._survey.ever if self._is_overdue(ask) else self._survey.soon
        later = self._survey.later.get(ask.job, Expiring())
        return Expiring(going.size + later.size, going.passed + later.passed)

    def _is_overdue(self, ask: Ask) -> bool:
        return self._survey.now - ask.accepted_at >= PATIENCE_S

    def _may_restart(self, ask: Ask, other: Ask) -> bool:
        if other.job == ask.job or self._has_turn(other):
            return False
        has_waited = self._survey.now - ask.accepted_at >= SENIORITY_S
        return self._is_overdue(ask) or (ask.stopped and (has_waited or ask.accepted_at <= other.accepted_at))

    def _has_turn(self, ask: Ask) -> bool:
        return self._turn is not None and self._turn.job == ask.job
