"""The bodies of the HTTP API, shared by the service and its client.

Every route under /v1 needs `Authorization: Bearer TOKEN`, and any coordinator serves any request. Each may be
repeated safely, except that a repeated delete answers not-found and a repeated POST /v1/users is refused.
An error is a `Problem`, with the status that `STATUS` gives for its reason.

    POST   /v1/uploads                    NewUpload    -> Upload       the same key resumes it
    POST   /v1/uploads/{id}/urls          Chunks       -> Urls         where to PUT each chunk
    POST   /v1/uploads/{id}/complete      Completion   -> CohortInfo   the cohort has the upload's ID
    GET    /v1/cohorts                                 -> [CohortInfo] yours and the shared ones
    GET    /v1/cohorts/{id or name}                    -> CohortInfo
    GET    /v1/cohorts/{id or name}/labels             -> Labels
    PATCH  /v1/cohorts/{id or name}       CohortChange -> CohortInfo
    DELETE /v1/cohorts/{id}                            -> 204
    POST   /v1/plans                      Submission   -> DryRun       accepts nothing
    POST   /v1/jobs                       Submission   -> JobInfo      the same key gives the same job
    GET    /v1/jobs?state=&limit=&before=&everyone=    -> [JobInfo]    newest first; `before` is a job's ID
    GET    /v1/queue?limit=&everyone=                  -> [JobInfo]    the running, then the queued in order
    GET    /v1/jobs/{id}?wait=SECONDS                  -> JobInfo      answers early once it has ended
    GET    /v1/jobs/{id}/timeline                      -> [Span]
    POST   /v1/jobs/{id}/cancel                        -> JobInfo
    DELETE /v1/jobs/{id}                               -> 204
    GET    /v1/jobs/{id}/manifest                      -> Manifest
    POST   /v1/jobs/{id}/urls             Chunks       -> Urls         where to GET each chunk
    POST   /v1/jobs/{id}/corrupt          CorruptChunk -> Verdict
    GET    /v1/me                                      -> UserInfo
    GET    /v1/workers                                 -> [WorkerInfo]

For administrators only, as is `everyone=true`, which also opens other users' jobs to status, timeline and
cancel, though never their tables:

    GET    /v1/users                                   -> [UserInfo]
    POST   /v1/users                      NewUser      -> Token
    POST   /v1/users/{name}/token                      -> Token        replaces the old one
    DELETE /v1/users/{name}/token                      -> 204          revokes it; the user's data stays
    POST   /v1/workers/{name}/release                  -> 204          ends quarantine and draining
    POST   /v1/workers/{name}/drain                    -> 204
    DELETE /v1/workers/{name}                          -> 204          forgets it until it registers again
    GET    /v1/service                                 -> ServiceInfo

Those that name a user or a worker take `?key=`. Of all requests with one key only the first changes anything,
so a copy that arrives late undoes no later change.
"""

from datetime import datetime
from typing import Annotated, Any, Literal

from pydantic import BaseModel, ConfigDict, Field, WithJsonSchema

from kinmul.errors import Reason

MAX_BATCH = 1024  # chunks in one request for URLs
MAX_WAIT_S = 30  # of one long poll
URL_LIFE_S = 900

STATUS: dict[str, int] = {
    "bad-input": 400,
    "unauthorized": 401,
    "not-found": 404,
    "no-room": 409,
    "too-few-workers": 409,
    "unavailable": 503,
}

State = Literal["queued", "running", "done", "failed", "cancelled"]
ENDED: tuple[State, ...] = ("done", "failed", "cancelled")
WorkerState = Literal["live", "slow", "down", "draining", "quarantined", "incompatible"]

Name = Annotated[str, Field(pattern=r"^[^\x00-\x1f\x7f/]+$", max_length=200)]
Key = Annotated[str, Field(pattern=r"^[^\x00-\x1f\x7f]+$", max_length=200)]
Digest = Annotated[str, Field(pattern=r"^[0-9a-f]{64}$")]
Count = Annotated[int, Field(ge=1, lt=2**31)]
Index = Annotated[int, Field(ge=0, lt=2**31)]
Blocks = Annotated[int, Field(ge=1, le=65535)]
# Described as a plain array, since few tools understand JSON Schema's tuples.
Shape = Annotated[
    tuple[int, int],
    WithJsonSchema({"type": "array", "items": {"type": "integer"}, "minItems": 2, "maxItems": 2}),
]
Texts = Annotated[list[str], Field(fail_fast=True)]


class Asked(BaseModel):
    """A request. A misspelt field is an error, not a silent default."""

    model_config = ConfigDict(frozen=True, extra="forbid", allow_inf_nan=False)


class Told(BaseModel):
    """A response. Fields that a newer service adds are ignored."""

    model_config = ConfigDict(frozen=True)


class Problem(Told):
    reason: Reason | Literal["unavailable"]
    message: str


class NewUpload(Asked):
    key: Key
    samples: Count
    markers: Count


class Markers(Asked):
    """One entry a marker in each list that the source has. Genotypes count the `counted` allele."""

    names: Texts | None = None
    chromosomes: Texts | None = None
    positions: Annotated[list[Annotated[int, Field(ge=-(2**62), le=2**62)]], Field(fail_fast=True)] | None = (
        None
    )
    counted: Texts | None = None
    other: Texts | None = None


class Labels(Asked):
    samples: Texts | None = None
    families: Texts | None = None
    markers: Markers = Markers()
    alignment: dict[str, Any] | None = None  # what was matched, corrected and dropped
    sources: list[str] = Field(default=[], max_length=1000, fail_fast=True)  # file names


class Completion(Asked):
    digests: list[Digest] = Field(fail_fast=True)  # of every chunk, in order
    labels: Labels = Labels()
    name: Name | None = None  # a name means the newest of your cohorts that bears it, or else a shared one
    shared: bool = False


class CohortInfo(Told):
    id: str
    name: str | None
    user: str
    shared: bool
    samples: int
    markers: int
    missing: int  # calls
    digest: str
    size_bytes: int
    created_at: datetime
    revision: int  # counts changes of name and sharing


class CohortChange(Asked):
    """With `revision` it changes only a cohort that is still at it, so a late copy undoes no later change."""

    name: Name | None = None
    shared: bool | None = None
    revision: Index | None = None


class Upload(Told):
    id: str
    chunks: int
    staged: list[int]  # chunks that have arrived; their hashes are checked on completion
    cohort: CohortInfo | None = None  # set if this upload was completed already


class Chunks(Asked):
    chunks: list[Index] = Field(max_length=MAX_BATCH, fail_fast=True)


class Urls(Told):
    urls: list[list[str]]  # for each chunk, one URL a gateway of the store


class Submission(Asked):
    a: Name  # a cohort's ID or name
    b: Name | None = None  # None is A with itself
    key: Key | None = None
    reducer: Literal["table", "kinship"] = "table"
    minimum: float | None = None  # kinship: keep only the pairs with at least this much
    missing: Literal["refuse", "pairwise"] = "refuse"
    scheme: Literal["polynomial", "uncoded"] = "polynomial"
    p: Blocks | None = None
    q: Blocks | None = None
    workers: Blocks | None = None
    reuse: bool = True
    split_both: bool = False  # only codes with p, q >= 2
    basis: Literal["monomial", "lagrange"] | None = Field(default=None, description="For experiments.")
    prime_bits: int | None = Field(default=None, ge=2, le=31, description="For experiments.")


class PlanInfo(Told):
    scheme: Literal["polynomial", "uncoded"]
    basis: str
    p: int
    q: int
    workers: int  # N, the code's points
    teams: int = 1  # of so many workers each, on different stripes
    primes: list[int]
    grain: tuple[int, int]  # rows in a block of A, and of B
    stripe_bands: tuple[int, int]  # chunks down and across a stripe
    tolerates: int  # workers that may be lost at once without a point being moved
    digest: str


class DryRun(Told):
    plan: PlanInfo
    shape: Shape
    stripes: int
    reused: bool  # the table is stored already, so nothing would be computed
    seconds: float
    cpu_s: float
    bytes_moved: float
    table_bytes: float
    multiply_adds: float


class JobInfo(Told):
    """A job's report."""

    id: str
    key: str | None
    user: str
    state: State
    a: str
    b: str
    shape: Shape
    markers: int
    reducer: Literal["table", "kinship"]
    plan: PlanInfo
    workers: list[str]
    owner: str | None  # the coordinator that runs it, or last did
    epoch: int
    stripes: int
    stripes_done: int
    waiting_for: str | None
    place: int | None  # in the queue, from 1
    quarantined: list[str]
    reused: bool
    repairing: bool  # it is done, and chunks that rotted in the store are being recomputed
    error: str | None  # why it failed, or why its repair did
    cpu_s: dict[str, float]
    table_bytes: int
    accepted_at: datetime
    started_at: datetime | None
    ended_at: datetime | None
    expires_at: datetime | None


class Span(Told):
    """A stretch of one worker's time, in seconds since the job was taken up."""

    worker: str
    kind: str
    stripe: int
    start_s: float
    end_s: float
    outcome: str


class Manifest(Told):
    """Where a table's chunks lie.

    Chunk number = row band · grid[1] + column band. `shape`, `chunk_shape`, `grid` and `chunks` describe the
    table as it is stored. If `transposed`, this job's table is the transpose of that one (for pairs, the two
    samples change places). The sample IDs are always those of this job's own rows and columns.
    """

    job: str
    reducer: Literal["table", "kinship"]
    minimum: float | None
    within: bool  # kinship of one cohort with itself: each pair once
    shape: Shape
    markers: int
    chunk_shape: Shape
    grid: Shape
    symmetric: bool  # only chunks with row band <= column band are stored
    transposed: bool
    chunks: dict[int, str]  # the digest of each
    row_samples: list[str] | None
    row_families: list[str] | None
    column_samples: list[str] | None
    column_families: list[str] | None
    provenance: dict[str, Any]


class CorruptChunk(Asked):
    chunk: Index


class Verdict(Told):
    """`intact`: read it again. `repairing`: fetch the manifest anew once the job no longer is."""

    outcome: Literal["intact", "repairing", "lost"]
    message: str


class NewUser(Asked):
    name: str = Field(pattern=r"^[A-Za-z0-9][A-Za-z0-9._@-]*$", max_length=64)
    admin: bool = False


class Token(Told):
    name: str
    token: str


class UserInfo(Told):
    name: str
    admin: bool
    revoked: bool
    stored_bytes: int
    quota_bytes: int  # 0 is no limit


class WorkerInfo(Told):
    name: str
    machine: str
    state: WorkerState
    quarantined: str | None  # why
    note: str | None = None  # why it is quarantined or incompatible
    cores: float
    rate: float  # byte multiply-adds a second
    memory_bytes: int
    backlog_s: float
    kernel: str
    version: str


class ServiceInfo(Told):
    coordinator: str
    version: str
    warnings: list[str]  # ways in which the ledger or the store could lose confirmed data
