"""The messages of a job of several steps.

Its owner asks a few *leaders*, on different machines, each to run the whole analysis. A leader asks the
*holders* for their shares' products. Every message states all that is wanted, so any may be repeated.
"""

import msgspec

from kinmul.arithmetic.thin.step import Over, Plane
from kinmul.planning.plan import CohortFacts, Plan
from kinmul.protocol.tasks import Address, Message
from kinmul.protocol.tiles import VerifiedTile

ORPHAN_S = 30.0  # for which a leader goes on without an owner, so that the next one finds the work done


class Crew(Message, frozen=True):
    holders: tuple[Address, ...]  # by coding group, and then by point
    reserve: tuple[Address, ...] = ()  # who stand in for holders that do not answer


class Lead(Message, frozen=True):
    """Run this job's analysis unless you already do, and sync these tiles of its answer."""

    job: str
    epoch: int
    plan: Plan
    rank: float
    crew: Crew
    tiles: tuple[int, ...]
    hold_s: float  # for which the answer may wait for the job's end
    absent: tuple[str, ...] = ()  # those of the crew that are down or quarantined


class Dismiss(Message, frozen=True):
    """The job has ended, so drop its analysis and its shares."""

    job: str


class Led(Message, frozen=True):
    """How far a leader has come. It has ended if it has `segments`, `no_answer` or `trouble`."""

    steps: int = 0
    decoded: int = 0  # products that took a spare's reply
    repeated: int = 0  # times that it asked another worker for a point
    cpu_s: dict[str, float] = msgspec.field(default_factory=dict)
    accused: tuple[str, ...] = ()  # holders whose replies it has found wrong
    waiting_for: str = ""
    segments: tuple[VerifiedTile, ...] | None = None
    no_answer: str = ""  # why the analysis has none
    trouble: str = ""  # why this worker could not go on. It starts afresh if it is asked again
    is_error: bool = False  # and not merely something that did not answer


class ShareName(Message, frozen=True):
    cohort: CohortFacts
    band: tuple[int, int]  # the first sample of its coding group, and the one after the last
    blocks: int
    point: int
    over: Over
    planes: tuple[Plane, ...]


class Ask(Message, frozen=True):
    """Multiply this share, which you make if you lack it, by the thin matrix that has this checksum."""

    job: str
    rank: float
    leader: Address
    step: int
    share: ShareName
    columns: int
    checksum: str
    relay: Address | None = None  # another holder that will have the thin matrix, to spare the leader's link
    thin: bytes | None = None  # if it is small
