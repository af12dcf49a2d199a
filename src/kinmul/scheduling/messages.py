"""What coordinators and workers say to each other.

Orders state all that a coordinator wants of a worker now, and a report all that is finished of that. Neither
is a change to apply, so one that is lost, late or repeated does no harm.
"""

from typing import Literal

import msgspec

from kinmul.scheduling.plan import Plan

PROTOCOL = 2  # raised whenever nodes of two versions could misunderstand each other

Holders = tuple[tuple[int, int], ...]  # (point, seat): where the replies of a stripe lie


class Message(msgspec.Struct, frozen=True, array_like=True):
    pass


class Multiply(Message, frozen=True, tag=True):
    """Answer a stripe at a point, and hold the reply."""

    id: int
    stripe: int
    point: int
    insurance: bool = False  # nobody waits for it, so it leaves the network to others


class Decode(Message, frozen=True, tag=True):
    """Make a chunk from any pq of these replies, and store it."""

    id: int
    stripe: int
    chunk: int
    holders: Holders
    patience_s: float  # with a silent holder


class Check(Decode, frozen=True, tag=True):
    """Test the stored chunk with this digest against the inputs."""

    digest: str


class Audit(Check, frozen=True, tag=True):
    """This chunk failed its check. Find out why."""


Task = Multiply | Decode | Check | Audit

Status = Literal[
    "done",
    "short",  # too few good replies could be had; `faults` says whose were not
    "wrong",  # a check failed, or an audit found good replies that make another chunk than the stored one
    "garbled",  # the stored bytes do not have the digest
    "absent",  # the store does not have the chunk, or owns that its copy has rotted
    "unavailable",  # the store did not answer, which can only cost time
    "error",
]
FaultKind = Literal["silent", "gone", "spoiled"]


class Fault(Message, frozen=True):
    point: int
    seat: int
    kind: FaultKind
    detail: str = ""


class Outcome(Message, frozen=True):
    job: str
    epoch: int
    task: int
    status: Status
    cpu_s: float = 0
    wall_s: float = 0  # that it took to get so much CPU
    digest: str = ""
    size: int = 0
    used: Holders = ()
    faults: tuple[Fault, ...] = ()
    detail: str = ""


class Address(Message, frozen=True):
    name: str
    host: str
    port: int


class Brief(Message, frozen=True):
    """What a worker is told once about a job, and again when its crew changes."""

    plan: Plan
    roster: tuple[Address, ...]  # by seat


class JobOrders(Message, frozen=True):
    job: str
    epoch: int
    rank: float  # lower goes first
    remaining_s: float
    tasks: tuple[Task, ...]
    keep: tuple[int, ...]  # stripes whose replies may still be asked for
    brief: bytes | None = None
    absent: tuple[int, ...] = ()  # seats that are not worth asking for inputs


class Orders(Message, frozen=True):
    coordinator: str  # one for each run of a coordinator
    sequence: int
    hold_s: float  # how long the report may wait for news
    jobs: tuple[JobOrders, ...]


class Report(Message, frozen=True):
    outcomes: tuple[Outcome, ...] = ()
    unbriefed: tuple[str, ...] = ()  # jobs
    backlog_s: float = 0  # from other coordinators
    cached: tuple[str, ...] | None = None  # cohort digests; None if unchanged
    draining: bool = False
    stalled: float = 0  # the share of recent time in which it could not run


class Confirm(Message, frozen=True):
    """Test staged chunks, and put them beyond the reach of the upload's URLs."""

    cohort: str
    markers: int
    chunks: tuple[tuple[int, str, int], ...]  # index, digest, samples


class Confirmed(Message, frozen=True):
    max_square_norm: int = 0
    missing: int = 0
    bad: tuple[tuple[int, str], ...] = ()  # index, and what is wrong with it
    no_room: str = ""
    unavailable: str = ""
