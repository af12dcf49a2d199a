"""The plain dictionaries that the Python interface returns. They hold only what JSON can hold."""

from typing import NotRequired, TypedDict

from kinmul.analyses.interface import Kind
from kinmul.planning.plan import Scheme
from kinmul.protocol.models import State


class PlanReport(TypedDict):
    """The code that a job uses."""

    scheme: Scheme
    basis: str
    p: int  # the code's number of blocks of A
    q: int  # and of B
    workers: int  # in one coding group; any p·q of them suffice
    teams: int  # the number of coding groups
    primes: list[int]
    grain: list[int]  # the block shape: rows in a block of A, and of B
    stripe_bands: list[int]  # tiles down and across a stripe
    tolerates: int  # workers that a coding group can lose at once without any work being moved
    digest: str


class TileReport(TypedDict):
    """Counts of a job's tiles."""

    total: int
    decoded: int  # from other replies, because their own were late
    repeated: int  # multiplied a second time
    archived: int  # in the store; the other checked tiles are on the workers' disks
    adopted: NotRequired[int]  # without a newcomer, and not computed


class JobReport(TypedDict):
    """What `Job.report` returns. Times are in ISO 8601."""

    id: str
    key: str | None
    user: str
    state: State
    a: str  # the first cohort's ID
    b: str
    a_name: str | None  # its name when the job was accepted, or else that of its file
    b_name: str | None
    title: str  # such as "Kinship of york"
    shared_with: list[str]  # users and groups
    shape: list[int]  # samples of A, and of B
    markers: int  # that are compared. A lookup's panel may have more
    reducer: Kind
    new_from: NotRequired[list[int]]  # the first new row and column, if it has only the pairs with one
    plan: PlanReport
    workers: list[str]  # the names of all that have taken part
    owner: str | None  # the coordinator that runs the job, or last ran it
    epoch: int  # grows each time that a coordinator takes the job up
    stripes: int
    stripes_done: int
    steps_done: int  # of a job of several steps, such as PCA
    tiles: TileReport
    waiting_for: str | None
    forecast_s: float | None  # from its start to its end, on idle workers
    seconds_left: float | None  # by its recent pace, while it runs and waits for nothing
    slow_because: str | None  # if it is, or was, well behind its forecast
    place: int | None  # in the queue, from 1
    quarantined: list[str]  # workers that this job caught giving wrong results
    reused: bool  # the result was stored already, so nothing was computed
    repairing: bool  # the job is done, and tiles that were lost are being recomputed
    error: str | None
    cpu_s: dict[str, float]  # by kind of task
    table_bytes: int
    accepted_at: str
    started_at: str | None
    ended_at: str | None
    expires_at: str | None
    version: str | None  # of the kinmul that planned its table
    service_version: str | None  # of the coordinator that wrote this report


class StepRecord(TypedDict):
    """One thing that was done to a cohort, and its size after that."""

    step: str  # "read", "stored", or the option that asked for it, such as "maf"
    value: float | str | None  # a threshold, or what was read, listed or aligned with
    samples: int
    markers: int
    counts: dict[str, int]  # of what it left out or corrected


class BatchesRecord(TypedDict):
    """Batches that were prepared alike before they were appended."""

    numbers: str  # such as "2-5,7". The first upload is batch 1
    samples: int  # that they added
    steps: list[StepRecord]  # whose samples and counts are sums over these batches


class InputRecord(TypedDict):
    """One of the two cohorts from which a result was computed."""

    id: str
    digest: str  # the BLAKE3 content hash of its genotypes
    samples: int
    markers: int
    max_square_norm: int  # the largest Σ genotype² of any sample
    missing: int  # the number of missing calls
    earlier: NotRequired[list[list[str | int]]]  # the ID and samples of each version that it has grown from
    sources: list[str]  # the names of its files
    alignment: dict[str, int] | None  # counts of the markers and samples that were dropped or corrected
    steps: list[StepRecord]  # from its files to this cohort, in order
    batches: NotRequired[list[BatchesRecord]]  # if it has grown
    compared_digest: NotRequired[
        str | None
    ]  # in a lookup: its hash at the markers compared, if that is known
    view: NotRequired[dict[str, object]]  # its parent and the digest of its choice, if it was a view


class RoundingRecord(TypedDict):
    """How the markers' terms in a relationship matrix were rounded to integers."""

    counts: str  # the BLAKE3 hash of the genotype counts from which the terms were made
    fraction_bits: int  # terms are multiples of 2 to the minus this
    mean_bits: int | None  # and entries of this, or without it of the same
    limb_bits: int
    bounds: list[int]  # on the size of each limb's sums
    error: float  # a proven bound on the absolute error of every entry
    divisors: NotRequired[list[dict[str, float]]]  # for each matrix: its "markers", "weight" and "variance"
    weight_bits: NotRequired[int]  # the markers' weights were multiplied by 2 to this power
    of_weights: NotRequired[dict[str, object]]  # how those were rounded, if each pair has its own sum


class Provenance(TypedDict):
    """How a result was made."""

    job: str
    computed_by: str  # another job than `job` if the result was reused
    computed_at: str
    transposed: bool  # the result is the transpose of what that job computed
    inputs: list[InputRecord]
    markers_compared: int  # fewer than the inputs have, if a lookup left some of its panel's out
    model: NotRequired[InputRecord]  # PC-Relate's model of ancestry. Its steps record each choice
    plan: dict[str, object]
    primes: list[int]
    check: dict[str, object]
    rounding: RoundingRecord | None  # None for results that are exact
    versions: dict[str, str]  # the builds that "computed" and "served" it, and those of its "clients"
    methods: str  # a paragraph for a paper's methods section
