"""What a job's scheduler is told, and what it answers."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

from kinmul.planning.pool import WorkerView
from kinmul.protocol.tasks import Outcome
from kinmul.protocol.tiles import VerifiedTile


@dataclass(frozen=True, slots=True)
class PoolSeen:
    """The pool as it is now, or a sample of a large one, with the workers that do not answer."""

    workers: Sequence[WorkerView]
    machines: Collection[str] = ()  # of the whole pool, with those that have left and were not forgotten


@dataclass(frozen=True, slots=True)
class Outranked:
    """How many seconds of more urgent jobs each of the job's workers has to do first."""

    ahead_s: Mapping[str, float]


@dataclass(frozen=True, slots=True)
class WorkerUp:
    name: str


@dataclass(frozen=True, slots=True)
class WorkerSilent:
    """It has not answered for a moment. That is too short to take it for down."""

    name: str


@dataclass(frozen=True, slots=True)
class WorkerDown:
    name: str
    for_good: bool = False  # all that it held is gone, as after a restart


@dataclass(frozen=True, slots=True)
class WorkerReleased:
    """An administrator has lifted its quarantine."""

    name: str


@dataclass(frozen=True, slots=True)
class TaskEnded:
    name: str
    outcome: Outcome


@dataclass(frozen=True, slots=True)
class TimePassed:
    lag_s: float = 0  # by which a busy coordinator or driver makes a task look longer
    is_crowded: bool = False  # the pool has more jobs than it can work on


Event = PoolSeen | Outranked | WorkerUp | WorkerSilent | WorkerDown | WorkerReleased | TaskEnded | TimePassed


@dataclass(slots=True)
class Instructions:
    enlist: list[str] = field(default_factory=list)  # these workers have taken the next slots, in order
    send: set[str] = field(default_factory=set)  # send these workers their assignments
    commit: list[VerifiedTile] = field(default_factory=list)
    quarantine: list[tuple[str, str]] = field(default_factory=list)  # who, and why
    # Workers and their tasks. No tile that one of these has synced will ever go into the table.
    abandon: list[tuple[str, int]] = field(default_factory=list)
