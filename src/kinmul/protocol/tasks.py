"""What coordinators and workers say to each other.

An assignment states all that a coordinator wants of a worker now, and a report states what is finished.
Neither is a change to apply, so one that is lost, late or repeated does no harm.

A task of a systematic code does the same in each stripe of a batch, and its tiles make one segment.
Fields travel by name and unknown ones are ignored, so that a later version can add one that has a default.
Only a plan's fields may not be ignored; see `strictly.py`.
"""

from collections.abc import Iterable
from typing import Literal, Self

import msgspec
from msgspec.structs import replace

from kinmul.analyses.kinds import AnyReducer
from kinmul.analyses.sampling import Sampling
from kinmul.planning.plan import CohortFacts, Plan
from kinmul.protocol.tiles import Holding, Release

# Nodes work together if theirs differ by at most one. docs/developing.md says when to raise it, and how far.
PROTOCOL = 21

DECODED = -1  # in place of a point, for a tile that was decoded
COMING_S = 40.0  # after which a task stops waiting for a piece that its source says is coming
IDLE_TIME = 10**9  # a product with this priority or more gives way to every other task, of any job
PROBE_S, PROBES_AT_ONCE = 5.0, 64  # for each worker that a `Probe` lists


class Message(msgspec.Struct, frozen=True, omit_defaults=True):
    pass


class Source(Message, frozen=True):
    """Where a reply or a decoded tile is, or soon will be."""

    slot: int
    task: int  # that makes it
    point: int


class _OnStripes(Message, frozen=True):
    id: int
    stripe: int


class _OnBatch(_OnStripes, frozen=True, kw_only=True):
    following: tuple[int, ...] = ()  # the batch's other stripes

    def one_by_one(self, plan: Plan) -> list[Self]:
        """The same task for each stripe by itself."""
        return [replace(self, stripe=each, following=()) for each in (self.stripe, *self.following)]


class _OnSegment(_OnBatch, frozen=True):
    tile: int  # in the first stripe. In the others it is the tile of the same point

    def one_by_one(self, plan: Plan) -> list[Self]:
        first, *others = super().one_by_one(plan)
        point = plan.point_of(self.tile) or 0
        return [first, *(replace(each, tile=plan.tile_at(each.stripe, point)) for each in others)]


class Multiply(_OnBatch, frozen=True, tag=True):
    """Answer stripes at a point, and hold the replies. If those are tiles, sync them too."""

    point: int
    priority: int = 0  # among the job's own products; lower goes first
    most_bytes: int = 0  # of its segment, if that could overflow


class Decode(_OnSegment, frozen=True, tag=True):
    """Make each tile from the first pq of these replies to arrive, then sync and hold them."""

    replies: tuple[Source, ...]
    timeout_s: float  # after which a silent source is given up


class Check(_OnSegment, frozen=True, tag=True):
    """Fetch each tile as soon as it is made, test it against the inputs, and sync them."""

    source: Source
    timeout_s: float


class Audit(_OnSegment, frozen=True, tag=True):
    """A tile that `source` made of these replies failed its check. Find out why."""

    replies: tuple[Source, ...]
    timeout_s: float
    source: Source


class Probe(Message, frozen=True, tag=True):
    """Fetch some bytes from the worker in each of these slots, and say which have sent them."""

    id: int
    slots: tuple[int, ...]


Task = Multiply | Decode | Check | Audit


def passes_a_straggler(plan: Plan, task: Task | Probe) -> bool:
    """A grid's parity or decode. The job's owner has the next step to order as soon as it has ended."""
    if isinstance(task, Multiply):
        return task.priority >= IDLE_TIME and task.point >= plan.needed
    return plan.systematic and isinstance(task, Decode)


def slots_named(tasks: Iterable[Task | Probe]) -> set[int]:
    """Those of the workers that these tasks fetch from."""
    slots: set[int] = set()
    for task in tasks:
        if isinstance(task, Probe):
            slots.update(task.slots)
        if isinstance(task, Check | Audit):
            slots.add(task.source.slot)
        if isinstance(task, Decode | Audit):
            slots.update(each.slot for each in task.replies)
    return slots


Status = Literal[
    "done",
    "short",  # what it needed could not be had; `faults` says whose it was
    "wrong",  # a check failed, or an audit found good replies that make another tile than the disputed one
    "overflow",  # a product's segment would be larger than it may be
    "unavailable",  # the store or a disk did not answer, which can only cost time
    "error",
]
FaultKind = Literal["silent", "coming", "gone", "spoiled", "wrong"]  # only an audit finds a reply wrong


class Fault(Message, frozen=True):
    task: int  # of the source
    kind: FaultKind
    detail: str = ""


class Outcome(Message, frozen=True):
    job: str
    epoch: int
    task: int
    status: Status
    cpu_s: float = 0
    wall_s: float = 0  # that it took to get so much CPU
    source_cpu_s: float = 0  # that the maker of a checked tile used
    digest: str = ""  # of the stored bytes
    entries_hash: str = ""
    size: int = 0
    used: tuple[int, ...] = ()  # the tasks whose replies were decoded, or the slots that a probe reached
    faults: tuple[Fault, ...] = ()
    detail: str = ""
    voucher: str = ""  # that came with a checked segment
    index: bytes = b""


class Address(Message, frozen=True):
    name: str
    host: str
    port: int
    rack: str = ""  # only in the list of the pool, where it spreads each chunk's homes


class JobAssignment(Message, frozen=True):
    job: str
    epoch: int
    rank: float  # lower goes first
    remaining_s: float
    tasks: tuple[Task | Probe, ...]
    keep: tuple[int, ...]  # finished tasks whose results may still be asked for
    report_delay_s: float = 0  # for which it may gather outcomes before it reports them
    plan: bytes = b""  # as JSON, until the worker has it. Reply tags have the digest of these very bytes
    peers: dict[int, Address] = {}  # of the slots that the tasks name
    key: bytes = b""  # with which this worker vouches for the tiles that it makes
    marker_lists: bytes = b""  # they come with the plan; see `analyses/marker_lists.py`


class Assignment(Message, frozen=True):
    coordinator: str  # one for each run of a coordinator
    sequence: int
    hold_s: float  # the longest that the worker may hold its report back
    jobs: tuple[JobAssignment, ...]
    releases: tuple[Release, ...] = ()  # if these are lost, the tiles go when the whole table is archived
    pool: bytes = b""  # encoded `PoolChanges`, if this worker's list is behind; it decides chunks' homes
    absent: tuple[Address, ...] = ()  # workers that are down or unwell, which are asked last for inputs
    down: tuple[str, ...] = ()  # the names of those that do not answer, which are spared such requests


class Load(Message, frozen=True):
    """A job that has unfinished tasks on a worker."""

    rank: float
    remaining_s: float


class Usage(Message, frozen=True):
    """Shares of the recent time of a worker's cores. All but the first are reasons why they went unused."""

    working: float = 0
    starved: float = 0  # its threads were ready, and the system ran others
    inputs: float = 0  # its tasks waited for genotypes
    disk: float = 0  # or for their tiles to be written and synced
    tiles: float = 0  # or for the rest of a tile that a peer had begun to send


class Report(Message, frozen=True):
    outcomes: tuple[Outcome, ...] = ()
    needs_plan: tuple[str, ...] = ()  # jobs
    loads: tuple[Load, ...] = ()  # from other coordinators
    draining: bool = False
    stalled: float = 0  # the share of recent time in which it could not run
    usage: Usage = Usage()
    holdings: tuple[Holding, ...] = ()
    silent: tuple[tuple[str, float], ...] = ()  # workers that did not answer its probes, and when
    pool_version: int = 0  # of its copy of this coordinator's list of workers
    lacks_room: bool = False  # for tiles, so those that it holds are not to rest


class Confirm(Message, frozen=True):
    """Test a chunk of an upload, store it under the upload's prefix, and keep it for the pool."""

    cohort: str
    samples: int  # of the whole cohort
    markers: int
    index: int
    digest: str
    earlier: str = ""  # a cohort of the same user's to take the chunk from, if it was not sent
    second: bool = False  # another worker has done that, so only count its calls again
    resumptions: int = 0  # of the upload, so that no answer from before the latest is given again


class Confirmed(Message, frozen=True):
    max_square_norm: int = 0
    missing: int = 0
    bad: str = ""  # what is wrong with the chunk
    no_room: str = ""
    unavailable: str = ""


class Expect(Message, frozen=True):
    """A job is likely to read these chunks of an upload here. The store has them."""

    upload: str
    samples: int
    markers: int
    chunks: tuple[tuple[int, str], ...]  # numbers and digests


class CountCalls(Message, frozen=True):
    """Count each marker's codes over some samples. Lists of numbers are as `numbers.compress` makes them."""

    cohort: CohortFacts
    rows: bytes
    span: tuple[int, int] | None = None  # the first marker, a multiple of 4, and the one after the last
    weights: tuple[bytes, ...] = ()  # with these, tally each sample instead (`data/tallies.py`)


class Pilot(Message, frozen=True):
    """Choose a sampled screen's table, unless it is given, and add a seed. The answer is a `Sampling`."""

    a: CohortFacts
    b: CohortFacts
    reducer: AnyReducer
    table: Sampling | None = None


class Derive(Message, frozen=True):
    """Make a chunk of an upload from these samples and markers of its parent.

    The answer is its digest, its receipt (`protocol/receipts.py`) and its `Counts`, with spaces between them.
    """

    upload: str
    index: int
    parent: CohortFacts
    rows: bytes
    columns: bytes
    swapped: bytes  # the places among `columns` of the markers that are to count their other allele
    store_if: tuple[bytes, ...] = msgspec.field(default=(), name="stage_if")  # what others have answered
    second: CohortFacts | None = None  # of a merge. `rows` numbers its samples after those of the parent

    @property
    def cohorts(self) -> list[CohortFacts]:
        return [self.parent, self.second] if self.second else [self.parent]


class Hold(Message, frozen=True):
    """Keep a copy of that worker's checked segment until it is archived."""

    job: str
    digest: str
    size: int
    holder: Address


class Adopt(Message, frozen=True):
    """Keep a new cohort's index for the pool."""

    cohort: str
    index: bytes
    chunks: int
