"""The messages of a job of several steps.

Its owner asks a few *leaders*, on different machines, each to run the whole analysis. A leader asks the
*holders* for their shares' products. Every message states all that is wanted, so any may be repeated.
"""

import itertools
from typing import NamedTuple

import msgspec

from kinmul.arithmetic.thin.step import Over, Plane
from kinmul.planning.plan import CohortFacts, Plan
from kinmul.protocol.tasks import Address, Message
from kinmul.protocol.tiles import VerifiedTile

ORPHAN_S = 30.0  # for which a leader goes on without an owner, so that the next one finds the work done


class Crew(Message, frozen=True):
    holders: tuple[Address, ...]  # by coding group, and then by point and part
    reserve: tuple[Address, ...] = ()  # who stand in for holders that do not answer
    twins: tuple[tuple[Address, ...], ...] = ()  # the keepers of each part of a relationship matrix
    # If it has twins: all who may keep a part, each with its machine, or on a lone machine with its own name.
    machines: dict[str, str] = msgspec.field(default_factory=dict)
    is_cramped: bool = False  # it lacks keepers, so its parts are larger than their memory should hold

    @property
    def working(self) -> set[str]:
        return {each.name for each in itertools.chain(self.holders, *self.twins)}

    def replaces(self, other: "Crew") -> bool:
        """Whether it is so much larger that a leader should start again with it.

        Only doubling counts, or relief for cramped keepers, so a job starts again only a few times.
        """
        relieves = other.is_cramped and len(self.twins) > len(other.twins)
        return relieves or len(self.working) >= 2 * len(other.working)

    @property
    def everybody(self) -> tuple[Address, ...]:
        return (*self.holders, *self.reserve, *itertools.chain(*self.twins))


class Lead(Message, frozen=True):
    """Run this job's analysis unless you already do, and sync these tiles of its answer."""

    job: str
    epoch: int
    plan: Plan
    rank: float
    crew: Crew
    tiles: tuple[int, ...]
    hold_s: float  # for which the answer may wait for the job's end
    absent: tuple[str, ...] = ()  # the workers that are down or quarantined
    helpers: tuple[Address, ...] = ()  # who sketches the rows of each raw slot for this leader, if anybody
    settled: tuple[str, ...] = ()  # workers whose quarantine is recorded, so that no accusation need be kept


class Dismiss(Message, frozen=True):
    """The job has ended, so drop its analysis and its shares."""

    job: str


class Span(NamedTuple):
    """A row of the job's timeline."""

    worker: str
    kind: str
    step: int
    start_s: float
    end_s: float
    outcome: str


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
    spans: tuple[Span, ...] = ()  # since it last said any. Their times count from now


class ShareName(Message, frozen=True):
    cohort: CohortFacts
    band: tuple[int, int]  # the first sample of its coding group, and the one after the last
    blocks: int
    point: int
    over: Over
    planes: tuple[Plane, ...]
    part: tuple[int, int] = (0, 1)  # of the block's outputs: which, and of how many
    is_traded: bool = False  # it may be made of neighbours' slices, which no hash vouches for


class Neighbour(Message, frozen=True):
    """The holder of a raw slot, with the samples that it reads."""

    address: Address
    rows: tuple[int, int]


class Prepare(Message, frozen=True, tag=True):
    """Make these shares unless you have them, and keep them."""

    job: str
    rank: float
    shares: tuple[ShareName, ...]
    neighbours: tuple[Neighbour, ...] = ()  # all of the band's, if a share is traded


class Ask(Message, frozen=True, tag=True):
    """Multiply this share, which you make if you lack it, by a thin matrix."""

    job: str
    rank: float
    leader: Address
    step: int
    share: ShareName
    columns: int
    pieces: tuple[bytes, ...]  # the checksums of the thin matrix's pieces
    sources: tuple[Address, ...] = ()  # who will have them, to be asked in turn. The last is the leader
    thin: bytes | None = None  # all of it, if it is small


class Fetch(Message, frozen=True, tag=True):
    """Send the piece of a thin matrix that has this checksum, as soon as you have it."""

    job: str
    piece: bytes


class MakeSketch(Message, frozen=True, tag=True):
    """Make these rows' part of a band's sketch. `check/thin.py` explains the last two fields."""

    job: str
    rank: float
    cohort: CohortFacts
    band_start: int
    rows: tuple[int, int]
    tasks: tuple[tuple[str, str], ...]
    seed: bytes


class Slice(Message, frozen=True, tag=True):
    """Send these spans of bytes of these packed rows: the first span of every row, then the next."""

    job: str
    rank: float
    cohort: CohortFacts
    rows: tuple[int, int]
    columns: tuple[tuple[int, int], ...]


class MatrixPart(Message, frozen=True):
    """Some tiles of a relationship matrix."""

    cohort: CohortFacts
    samples: bytes  # as int32
    tiles: tuple[tuple[int, int], ...]  # each is two bands of those samples
    frequencies: bytes  # folded, as float32


class Keep(Message, frozen=True, tag=True):
    """Make this part unless you have it, and keep it."""

    job: str
    rank: float
    leader: Address
    step: int
    part: MatrixPart
    twins: tuple[Address, ...] = ()  # all who make it together, if any do. They sum its tiles in turn


class SumPairs(Message, frozen=True, tag=True):
    """Send the sum of the terms of each pair from these two bands of samples, at some markers, as int64."""

    job: str
    rank: float
    cohort: CohortFacts
    samples: tuple[bytes, bytes]
    first_marker: int
    frequencies: bytes

    @property
    def markers(self) -> range:
        return range(self.first_marker, self.first_marker + len(self.frequencies) // 4)


class AskKeeper(Message, frozen=True, tag=True):
    """Multiply the part that has this checksum by four vectors of float32, and send the sums as int64."""

    job: str
    rank: float
    leader: Address
    step: int
    part: bytes
    vectors: bytes
    scale: float


Wish = Prepare | Ask | Fetch | MakeSketch | Slice | Keep | SumPairs | AskKeeper
