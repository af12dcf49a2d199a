"""The bodies of the HTTP API, shared by the service and its client.

Every route under /v1 needs `Authorization: Bearer TOKEN`, and any coordinator serves any request. Each may be
repeated safely, except that a repeated delete answers not-found and a repeated POST /v1/users is refused.
An error is a `Problem`, with the status that `STATUS` gives for its reason.

    POST   /v1/uploads                    NewUpload    -> Upload       the same key resumes it
    GET    /v1/uploads/{id}/seam                       -> Seam         with which an appended batch begins
    POST   /v1/uploads/{id}/urls          UploadChunks -> Urls         where to PUT each chunk
    POST   /v1/uploads/{id}/arrived       Arrived      -> 204          optional; confirms those chunks now
    POST   /v1/uploads/{id}/derive?receipts= Derivation -> DerivedChunks made by workers from its parent
    POST   /v1/uploads/{id}/complete      Completion   -> CohortInfo   the cohort has the upload's ID
    GET    /v1/cohorts                                 -> [CohortInfo] yours and the shared ones
    GET    /v1/cohorts/{id or name}                    -> CohortInfo
    GET    /v1/cohorts/{id or name}/labels?omit_ids=   -> Labels
    POST   /v1/cohorts/{id or name}/counts CountRequest -> Counts      of each marker's calls
    POST   /v1/cohorts/{id or name}/tallies TallyRequest -> Tallies    of each sample's calls
    PATCH  /v1/cohorts/{id or name}       CohortChange -> CohortInfo
    DELETE /v1/cohorts/{id}?all_versions=&name=&key=   -> 204
    POST   /v1/plans                      Submission   -> DryRun       accepts nothing
    POST   /v1/expected-jobs              Expectation  -> 204          optional; workers fetch rows early
    POST   /v1/jobs                       Submission   -> JobInfo      the same key gives the same job
    GET    /v1/jobs?state=&search=&limit=&before=      -> [JobInfo]    newest first; `before` is a job's ID
    GET    /v1/shared-jobs?limit=&before=              -> [JobInfo]    those that are shared with you
    GET    /v1/queue?limit=&everyone=                  -> [JobInfo]    the running, then the queued in order
    GET    /v1/jobs/{id}?wait=SECONDS&archived=        -> JobInfo      answers early once it has ended
    GET    /v1/jobs/{id}/timeline                      -> [Span]
    POST   /v1/jobs/{id}/cancel                        -> JobInfo
    DELETE /v1/jobs/{id}                               -> 204
    GET    /v1/jobs/{id}/manifest?compact=             -> Manifest
    POST   /v1/jobs/{id}/urls             TileRequest  -> Urls         where to GET each tile
    POST   /v1/jobs/{id}/tiles            BundleRequest -> Bundle      small tiles themselves
    POST   /v1/jobs/{id}/above            AboveRequest -> Bundle       the large entries of a table's tiles
    GET    /v1/jobs/{id}/pairs?limit=&sample=          -> RelatedPairs closest first
    GET    /v1/jobs/{id}/text                          -> text         the .kin0 or .grm.sp file
    GET    /v1/jobs/{id}/summary                       -> Summary      its description and warnings
    POST   /v1/jobs/{id}/corrupt          CorruptChunk -> Verdict
    PUT    /v1/shares/{id}/{user or group}             -> 204          of a cohort or a job; DELETE ends it
    DELETE /v1/shares/{id}                             -> 204          ends all its shares
    GET    /v1/groups                                  -> [GroupInfo]  those that you are in
    PUT    /v1/groups/{group}/members/{user}           -> 204          DELETE removes the member
    DELETE /v1/groups/{group}                          -> 204
    GET    /v1/audit?subject=&actor=&limit=&before=    -> [AuditEntry] about what you own, newest first
    GET    /v1/me                                      -> UserInfo
    POST   /v1/me/token                                -> Token        replaces yours when it is first used
    GET    /v1/workers                                 -> [WorkerInfo]

For administrators only, as is `everyone=true`, which lists everybody's jobs, groups and audit entries, and
opens other users' jobs to status, timeline and cancel, though never their tables:

    GET    /v1/users                                   -> [UserInfo]
    POST   /v1/users                      NewUser      -> Token
    POST   /v1/users/{name}/token         TokenTerms   -> Token        replaces the old one
    DELETE /v1/users/{name}/token                      -> 204          revokes it; the user's data stays
    GET    /v1/users/{name}/data?limit=&before=        -> [StoredItem]
    DELETE /v1/users/{name}/data                       -> 204          erases it for good
    POST   /v1/workers/{name}/release                  -> 204          ends quarantine and draining
    POST   /v1/workers/{name}/drain                    -> 204
    DELETE /v1/workers/{name}                          -> 204          forgets it until it registers again
    GET    /v1/service                                 -> ServiceInfo

Those that change a share, a group, a token or a worker take `?key=`. Of all requests with one key only the
first changes anything, so a copy that arrives late undoes no later change.
"""

import re
from collections.abc import Mapping, Sequence
from datetime import date, datetime
from typing import Annotated, Any, Literal

from pydantic import AfterValidator, BaseModel, ConfigDict, Field, WithJsonSchema

from kinmul.analyses.grm import Method
from kinmul.analyses.interface import Kind
from kinmul.analyses.sampling import Screen
from kinmul.analyses.steps.pca import MOST_COMPONENTS
from kinmul.analyses.steps.unfitted import MOST_GROUPS
from kinmul.errors import Reason

DIGEST_HEADER = "Kinmul-Digest"  # of an uploaded chunk, so that a gateway can refuse a damaged one
MAX_BATCH = 1024  # chunks in one request for URLs
MAX_EXPECTED = 2048  # chunks of one upload in an `Expectation`
MAX_BUNDLE = 128  # tiles in one request for their contents
MAX_TALLIED = 1 << 19  # samples in one request for their tallies
MAX_WAIT_S = 30  # of one long poll
WITHDRAWN = "this attempt was withdrawn; submit the job with another"
ATTEMPT_HEADER = "Kinmul-Attempt"  # the same on all copies of one submission
QUEUED_HEADER = "Kinmul-Queued"  # on a 503: the user's earlier requests are being served, so do not give up
TIMELINE_PAGE = 20_000  # spans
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
AuditAction = Literal[
    "upload", "read", "use", "share", "unshare", "delete", "add-member", "remove-member",
    "issue-token", "renew-token", "revoke-token", "list", "erase",
]  # fmt: skip
WorkerState = Literal["live", "slow", "down", "draining", "quarantined", "incompatible"]


def _check_cohort_name(name: str) -> str:
    if re.fullmatch("c-[0-9a-f]{20}", name):
        raise ValueError("it has the form of a cohort's ID, so choose another name")
    if name in (".", ".."):
        raise ValueError("it cannot be part of a URL, so choose another name")
    return name


def _check_user_name(name: str) -> str:
    if re.fullmatch("[cj]-[0-9a-f]{20}", name):  # the audit log would take the two for one subject
        raise ValueError("it has the form of a cohort's or a job's ID, so choose another name")
    return name


def describe_faults(errors: Sequence[Mapping[str, Any]]) -> str:
    """The first few of Pydantic's validation errors, in one line."""
    return "; ".join(f"{'.'.join(map(str, fault['loc']))[:100]}: {fault['msg']}" for fault in errors[:3])


Name = Annotated[str, Field(pattern=r"^[^\x00-\x1f\x7f/]+$", max_length=200)]
CohortName = Annotated[Name, AfterValidator(_check_cohort_name)]
GroupName = Annotated[str, Field(pattern=r"^[A-Za-z0-9._@-]{1,64}:[A-Za-z0-9._-]{1,64}$")]  # OWNER:NAME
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
NumberList = Annotated[
    str,
    Field(
        description="Base64 of a zstd frame of the differences between neighbours, as little-endian int32."
    ),
]
FloatList = Annotated[str, Field(description="Base64 of little-endian float64.")]
Texts = Annotated[list[str], Field(fail_fast=True)]


class RequestBody(BaseModel):
    """A request. A misspelt field is an error, not a silent default."""

    model_config = ConfigDict(frozen=True, extra="forbid", allow_inf_nan=False, defer_build=True)


class ResponseBody(BaseModel):
    """A response. Fields that a newer service adds are ignored."""

    model_config = ConfigDict(frozen=True, defer_build=True)


class Problem(ResponseBody):
    reason: Reason | Literal["unavailable"]
    message: str


class NewView(RequestBody):
    """Of the text that the completion will have as its `choice`."""

    digest: Digest
    size: Count


class NewUpload(RequestBody):
    key: Key
    samples: Count
    markers: Count
    first_chunk: Digest | None = None  # to learn whether you have stored some of these chunks before
    parent: Name | None = None  # a stored cohort that it is made from. Workers can derive its chunks
    temporary: bool = False  # unless it is given a name, it is deleted with the last job that uses it
    view: NewView | None = None  # those chunks are not to be stored
    append_to: Name | None = None  # a cohort of yours, whose newest version these samples are to follow


class Markers(RequestBody):
    """One entry a marker in each list that the source has. Genotypes count the `counted` allele."""

    names: Texts | None = None
    chromosomes: Texts | None = None
    positions: Annotated[list[Annotated[int, Field(ge=-(2**62), le=2**62)]], Field(fail_fast=True)] | None = (
        None
    )
    counted: Texts | None = None
    other: Texts | None = None


class Step(RequestBody):
    """One thing that was done to a cohort, and its size after that."""

    step: str  # "read", "stored", or the option that asked for it, such as "maf"
    value: float | str | None = None  # a threshold, or what was read, listed or aligned with
    samples: int
    markers: int
    counts: dict[str, int] = {}  # of what it left out or corrected


class Labels(RequestBody):
    samples: Texts | None = None
    families: Texts | None = None
    pedigree: str | None = Field(
        default=None,
        pattern="^[MFUmfu]*$",
        exclude_if=lambda letters: letters is None,
        description="A letter for each sample: M, F or U for its sex, in lower case if it is no founder.",
    )
    markers: Markers = Markers()
    alignment: dict[str, object] | None = None  # what was matched, corrected and dropped
    sources: list[str] = Field(default=[], max_length=1000, fail_fast=True)  # file names
    steps: list[Step] = Field(default=[], max_length=1000, fail_fast=True)


NAME_GIVEN_SINCE = "was given to another cohort meanwhile"  # by which the client knows that refusal
SEND_AGAIN = "send them again"  # likewise, of chunks


class Completion(RequestBody):
    digests: list[Digest] = Field(fail_fast=True)  # of every chunk, in order
    labels: Labels = Labels()
    ids: Digest | None = None  # of sample IDs that were sent in blocks instead; see `protocol/ids.py`
    markers_of: Name | None = None  # a cohort that you can use, whose marker labels this one is to have
    name: CohortName | None = None  # if another of your cohorts has this name, it loses it
    shared: bool = False
    earlier: Name | None = None  # a cohort of your own, from which to copy the chunks that you did not send
    choice: str = ""  # of a view: a JSON object with the `rows`, `columns` and `swapped` of all its chunks
    # From the answer to `POST /uploads`, by default the first. It is refused if the name was given since.
    namings: Annotated[int, Field(ge=0, lt=2**63)] | None = None
    # For an appended batch. It is off since a repeated ID is usually a batch sent twice. Use it for
    # deliberate replicates; no gain was measured. See journal/cohorts-that-grow.md.
    allow_duplicate_ids: bool = False


class CohortInfo(ResponseBody):
    id: str
    name: str | None
    user: str
    shared: bool  # with everyone
    shared_with: list[str] = []  # users and groups; only the owner is told
    other_versions_shared_with: list[str] = []  # and not this one. "*" is everyone
    source: str | None = None  # the name of its first file, or of the cohort that it was derived from
    samples: int
    markers: int
    missing: int  # calls
    digest: str
    size_bytes: int
    created_at: datetime
    revision: int  # counts changes of name and sharing
    has_marker_labels: bool = False
    names_alleles: bool = False  # its labels are known to name the allele that each marker counts
    label_digests: dict[str, str] = {}  # as `protocol/label_digests.py` defines them
    parent: str | None = None  # the cohort that it was derived from
    had_name: bool = False  # which another cohort has taken. Like a named one, it outlives its parent
    view: bool = False  # workers make its chunks from its parent's, until it is named or shared
    temporary: bool = False  # it holds numbers for a job, such as loadings, and no genotypes
    borrowed_from: str | None = None  # its original, if that is another user's; it goes with that share
    version: int = 1  # each appended batch makes a new one, whose `size_bytes` are only those that it adds
    first_version: str = ""  # its ID
    previous_version: str | None = None
    new_from: int = 0  # the first sample of the latest batch
    batch_digest: str | None = None  # as `protocol/label_digests.py` defines it


class CohortChange(RequestBody):
    """With `revision`, a cohort is changed only if it still has that revision.

    So a copy of the request that arrives late undoes no later change. If the name has been given to another
    cohort since that revision, only the revision changes: ask again with the new one.
    """

    name: CohortName | None = None
    shared: bool | None = None
    revision: Index | None = None


class EarlierCohort(ResponseBody):
    """One of your own that has the same first chunk. None of its chunks needs to be sent again."""

    id: str
    digests: list[str]


class Upload(ResponseBody):
    id: str
    chunks: int
    staged: list[int]  # chunks that have arrived; their hashes are checked on completion
    cohort: CohortInfo | None = None  # set if this upload was completed already
    earlier: EarlierCohort | None = None
    namings: int | None = None  # grows whenever you give a cohort a name; pass it on to the completion
    alike: list[str] = []  # versions that may have this batch already, under a key that does not show it


class Seam(ResponseBody):
    """The samples of a cohort's last chunk, unless that is full. A batch's chunks are cut after these."""

    packed: str  # in base64
    first_chunk: str | None = None  # the digest of chunk 0, once the upload is complete


class Chunks(RequestBody):
    chunks: list[Index] = Field(max_length=MAX_BATCH, fail_fast=True)


class UploadChunks(Chunks):
    sizes: Annotated[list[Count], Field(max_length=MAX_BATCH, fail_fast=True)] | None = Field(
        default=None, description="The bytes of each chunk, if it is sent compressed. It is not needed."
    )


class ArrivedChunk(RequestBody):
    chunk: Index
    digest: Digest


class Arrived(RequestBody):
    chunks: list[ArrivedChunk] = Field(max_length=MAX_BATCH, fail_fast=True)
    earlier: Name | None = None  # as in `Completion`


class CountRequest(RequestBody):
    rows: NumberList | None = None  # the samples to count over, in ascending order; None is all


class Counts(ResponseBody):
    counts: NumberList  # every marker's calls of 0 copies, then those of 1, of 2, and the missing ones
    checksum: str  # the workers', in hexadecimal; `protocol/count_sums.py` defines it


class TallyRequest(RequestBody):
    rows: NumberList | None = None  # up to MAX_TALLIED samples, in ascending order; None is all
    # Each list has a weight from 0 to 2³⁰ for every marker, or -1 to skip it. By default one list of zeros.
    weights: Annotated[list[NumberList], Field(min_length=1, max_length=3)] | None = None


class Tallies(ResponseBody):
    """Each has a number for every sample under the first list of weights, and then under each other."""

    heterozygous: NumberList
    missing: NumberList
    weight_high: NumberList  # the weights of a sample's missing calls add up to 2³⁰ · high + low
    weight_low: NumberList
    checksum: str  # as in `Counts`


class Derivation(RequestBody):
    first_chunk: Index
    rows: NumberList  # the parent's samples that make this chunk and those after it, in ascending order
    columns: NumberList  # the parent's markers, in their new order. At -1 all have no copy, and at -2 no call
    swapped: NumberList  # the places among `columns` of the markers that are to count their other allele
    # To merge two cohorts with the same markers, name them. `rows` then numbers their samples in turn. One is
    # the upload's parent, and the other must be your own, or come from the same colleague's cohort.
    cohorts: tuple[Name, Name] | None = None


TWO_BORROWED = (
    "a merged cohort can have the genotypes of only one cohort of a colleague's, since it ends with that "
    "share; ask an owner to merge the two, and to share the result"
)


class DerivedChunks(ResponseBody):
    digests: list[str]
    receipts: list[str] | None = None  # only if they were asked for; `protocol/receipts.py` defines them


class TileRequest(Chunks):
    partial: bool = Field(
        default=False,
        description="It has no effect, since every tile has URLs at once.",
    )
    download: Key | None = Field(default=None, description="It has no effect.")


class Urls(ResponseBody):
    urls: list[list[str]]  # for each chunk, one URL for each gateway, or endpoint of the store
    authority: str = ""  # PEM text to trust for these URLs, where the operator's S3 has a CA of its own


class BundleRequest(RequestBody):
    chunks: list[Index] = Field(min_length=1, max_length=MAX_BUNDLE, fail_fast=True)


class AboveRequest(BundleRequest):
    minimum: int = Field(ge=0, le=2**31)
    # Each answer then ends in a hash by which the caller can check it. It is off so that earlier clients can
    # read the answers, and the Python client always asks. See journal/bugs/N179-above-has-no-hash.md.
    receipts: bool = False


class Bundle(ResponseBody):
    """Tiles in base64. Fetch one that is null by its URL, and ask again for one that is left out."""

    chunks: dict[int, str | None]


class RelatedPair(ResponseBody):
    """The columns of a .kin0 file."""

    fid1: str | None
    iid1: str
    fid2: str | None
    iid2: str
    nsnp: int
    hethet: int
    ibs0: int
    kinship: float | None  # null if a sample has no heterozygous call
    degree: str


class PoorlyCalled(ResponseBody):
    """A sample that has too few calls to be told from a relative."""

    cohort: int  # 1 or 2
    row: int  # in that cohort, from 0
    fid: str | None
    iid: str
    calls: int


class RelatedPairs(ResponseBody):
    total: int  # of which `pairs` are the closest
    pairs: list[RelatedPair]
    degrees: dict[str, int] = {}  # how many of the `total` have each
    poorly_called: list[PoorlyCalled] = []


class Summary(ResponseBody):
    """What `kinmul fetch` says of a result."""

    description: str
    warnings: list[str]
    is_complete: bool  # False if the result is too large for the service to look through its entries
    notes: dict[str, object] | None  # the fields of a .kin0.json or .grm.json file, but for the provenance


class MarkerFile(RequestBody):
    """For the provenance: the file that a list was read from."""

    name: Name
    digest: Digest  # BLAKE3 of its bytes


class MarkerLists(RequestBody):
    """For a relationship matrix. Each list has a value for every marker of the cohort, in their order."""

    frequencies: FloatList | None = None  # of the counted allele
    weights: FloatList | None = None
    groups: NumberList | None = None  # each marker's place among `names`
    names: list[str] = Field(default=[], max_length=1000, description="Of the matrices, one for each group.")
    leave_out: bool = Field(default=False, description="A group's matrix is over all the other markers.")
    by_chromosome: bool = Field(default=False, description="The groups are the chromosomes.")
    files: dict[Literal["frequencies", "weights", "groups"], MarkerFile] = {}


class Submission(RequestBody):
    a: Name  # a cohort's ID or name
    b: Name | None = None  # None is A with itself
    key: Key | None = None
    reducer: Kind = "table"
    minimum: float | None = None  # keep only the entries or pairs of at least this value
    method: Method | None = None  # of a relationship matrix; by default "gcta"
    pcs: int | None = Field(default=None, ge=1, le=MOST_COMPONENTS, description="For PCA; by default 10.")
    train: NumberList | None = None  # for PCA: the samples that define the components; by default all
    max_passes: int | None = Field(default=None, ge=1, le=10_000, description="For PCA; by default 500.")
    # PCA with missing calls and over 5,000 training samples: its time and memory then grow with the samples,
    # and not with their square. It is off since weak components may differ wholly from plink2's exact ones.
    # Turn it on if only those with structure matter. See journal/pca-of-the-whole-matrix.md.
    approx: bool = Field(default=False, description="For PCA: take a pair's markers from its call rates.")
    groups: int | None = Field(
        default=None, ge=1, le=MOST_GROUPS, description="For PC-Relate: of samples that leave markers out."
    )
    new_from: list[Index] | None = Field(
        default=None,
        min_length=1,
        max_length=2,
        description="For kinship: each cohort's first new sample. Only pairs with a new sample are kept.",
    )
    screen: Screen = Field(
        default="auto",
        exclude_if=lambda screen: screen == "auto",  # which an earlier service would refuse
        description="For kinship and above: whether a random part of the markers rules out most pairs.",
    )
    missing: Literal["refuse", "pairwise", "mean"] = "refuse"  # "mean" is only for a relationship matrix
    marker_lists: MarkerLists | None = Field(default=None, exclude_if=lambda lists: lists is None)
    # Kinship: accept cohorts with markers on X, Y or MT, and count those. The gain was not measured. It is
    # off since they bias kinship. Turn it on if those codes are autosomes in your species. See
    # journal/the-genotypes-that-were-meant.md.
    all_chromosomes: bool = False
    scheme: Literal["polynomial", "uncoded", "replicated"] = "polynomial"
    p: Blocks | None = None
    q: Blocks | None = None
    workers: Blocks | None = None
    reuse: bool = True
    # Only codes with p, q >= 2, for this job. `PolicySettings.split_both` says what that gains and costs, and
    # when to ask for it. See journal/race-of-the-codes.md.
    split_both: bool = False
    basis: Literal["grid", "monomial", "lagrange"] | None = Field(
        default=None, description="For experiments."
    )
    prime_bits: int | None = Field(default=None, ge=2, le=31, description="For experiments.")


class ExpectedJob(RequestBody):
    """The fields of a `Submission` that decide who reads which rows. A cohort may be an unfinished upload."""

    a: Name
    b: Name | None = None
    reducer: Literal["table", "above", "kinship"] = "table"
    minimum: float | None = None
    screen: Screen = "auto"
    scheme: Literal["polynomial", "uncoded", "replicated"] = "polynomial"
    p: Blocks | None = None
    q: Blocks | None = None
    workers: Blocks | None = None


class Expectation(RequestBody):
    job: ExpectedJob
    sent: dict[Name, Annotated[list[Index], Field(max_length=MAX_EXPECTED, fail_fast=True)]] = Field(
        max_length=2,
        description="For each of the job's uploads, the chunks that were sent since the last call.",
    )


class PlanInfo(ResponseBody):
    scheme: Literal["polynomial", "uncoded", "replicated"]
    basis: str
    p: int
    q: int
    workers: int  # N, the code's points
    teams: int = 1  # coding groups of so many workers each, on different stripes
    primes: list[int]
    grain: tuple[int, int]  # the block shape: rows in a block of A, and of B
    stripe_bands: tuple[int, int]  # tiles down and across a stripe
    tolerates: int  # workers that may be lost at once without a point being moved, or all checkers
    digest: str


class DryRun(ResponseBody):
    plan: PlanInfo
    shape: Shape
    stripes: int
    reused: bool  # the table is stored already, so nothing would be computed
    seconds: float
    cold_seconds: float = 0  # if the workers first have to fetch the cohorts
    cpu_s: float
    bytes_moved: float
    table_bytes: float
    multiply_adds: float


class TileCounts(ResponseBody):
    total: int
    decoded: int  # from other replies, because their own were late
    repeated: int  # multiplied a second time
    archived: int  # in the store; the other checked tiles are on the workers' disks
    adopted: int = Field(
        default=0, exclude_if=lambda tiles: not tiles
    )  # without a newcomer, and not computed


class JobInfo(ResponseBody):
    """A job's report."""

    id: str
    key: str | None
    user: str
    state: State
    a: str
    b: str
    a_name: str | None = None  # the cohort's name when the job was accepted, or else that of its file
    b_name: str | None = None
    title: str = ""  # such as "Kinship of york"
    shared_with: list[str] = []  # users and groups; only the job's user is told
    shape: Shape
    markers: int  # that are compared. A lookup's panel may have more
    reducer: Kind
    # If it has only the pairs with a new sample: the first new row, and the first new column.
    new_from: Shape | None = Field(default=None, exclude_if=lambda first: first is None)
    plan: PlanInfo
    workers: list[str]
    owner: str | None  # the coordinator that runs it, or last did
    epoch: int
    stripes: int
    stripes_done: int
    steps_done: int = 0  # of a job of several steps, which cannot know how many it will take
    tiles: TileCounts
    waiting_for: str | None
    forecast_s: float | None = None  # from its start to its end, on idle workers
    seconds_left: float | None = None  # by its recent pace, while it runs and waits for nothing
    slow_because: str | None = None  # if it is, or was, well behind its forecast
    place: int | None  # in the queue, from 1
    quarantined: list[str]
    reused: bool
    repairing: bool  # it is done, and tiles that were lost are being recomputed
    error: str | None  # why it failed, or why its repair did
    cpu_s: dict[str, float]
    table_bytes: int
    accepted_at: datetime
    started_at: datetime | None
    ended_at: datetime | None
    expires_at: datetime | None
    version: str | None = None  # of the kinmul that planned its table
    service_version: str | None = None  # of the coordinator that wrote this report


class Span(ResponseBody):
    """A stretch of one worker's time, in seconds since the job was first taken up."""

    worker: str
    kind: str
    stripe: int
    start_s: float
    end_s: float
    outcome: str


class Outline(ResponseBody):
    """How a table is cut into tiles. The fields call them chunks, as Zarr does.

    Tile number = row band · grid[1] + column band. `shape`, `chunk_shape`, `grid` and `chunks` describe the
    table as it is stored. If `transposed`, this job's table is the transpose of that one (for pairs, the two
    samples change places). The sample IDs are always those of this job's own rows and columns.
    """

    job: str
    reducer: Kind
    minimum: float | None
    within: bool  # kinship of one cohort with itself: each pair once
    shape: Shape
    markers: int
    chunk_shape: Shape
    grid: Shape
    symmetric: bool  # only tiles with row band <= column band are stored
    transposed: bool
    size_bytes: int  # of all its tiles, as they are stored


class Manifest(Outline):
    """The outline, with the table's tiles, its sample IDs and its provenance."""

    chunks: dict[int, str]  # the digest of each
    empty_chunks: int = 0  # that have no records, and were left out on request
    row_samples: list[str] | None
    row_families: list[str] | None
    column_samples: list[str] | None
    column_families: list[str] | None
    provenance: dict[str, object]
    row_digest: str | None = None  # of the rows' IDs, from when they were uploaded
    column_digest: str | None = None
    same_as: dict[str, str] = {}  # in a compact manifest: for each list of IDs that is left out, an equal one
    in_blocks: list[
        str
    ] = []  # lists of IDs that were left out on request, since they can be fetched in blocks
    labelled_side: Literal["A", "B"] | None = None  # if only that cohort has marker labels
    ids_omitted: bool = False  # on request. The provenance then lacks the cohorts' files and filters

    def expanded(self) -> "Manifest":
        lists = {field: list(getattr(self, first)) for field, first in self.same_as.items()}
        return self.model_copy(update={**lists, "same_as": {}})


class CorruptChunk(RequestBody):
    chunk: Index


class Verdict(ResponseBody):
    """`intact`: read the tile again. `repairing`: wait for the job, then fetch its manifest again."""

    outcome: Literal["intact", "repairing", "lost"]
    message: str


class TokenTerms(RequestBody):
    """What is left out stays as it was for the user's last token, or else follows the service's policy."""

    lifetime_s: float | None = Field(default=None, ge=0, le=100 * 365 * 86400, description="0 is for ever.")
    renewable: bool | None = None  # by its holder, until it expires


class NewUser(TokenTerms):
    name: Annotated[
        str, Field(pattern=r"^[A-Za-z0-9][A-Za-z0-9._@-]*$", max_length=64), AfterValidator(_check_user_name)
    ]
    admin: bool = False


KEY_USED = "a request with this key was served already; choose another key"
OVERTAKEN = "a later change was made meanwhile, and this one was not; ask again with a new key"


class IssuedKey(ResponseBody):
    key: str


class Token(ResponseBody):
    name: str
    token: str
    expires_at: datetime | None = None


class UserInfo(ResponseBody):
    name: str
    admin: bool
    revoked: bool
    stored_bytes: int
    quota_bytes: int  # 0 is no limit
    expires_at: datetime | None = None  # of the token
    expired: bool = False
    renewable: bool = True
    erased: bool = False


class Usage(ResponseBody):
    user: str
    since: date  # in UTC
    jobs: int  # that have ended since then, deleted ones included
    cpu_s: float  # of their tasks on the workers
    stored_bytes: int  # now


class GroupInfo(ResponseBody):
    name: str  # OWNER:NAME
    owner: str
    members: list[str]


class AuditEntry(ResponseBody):
    """`detail` is the recipient of a share (* for everyone), the job that used a cohort, or the member."""

    id: int
    at: datetime
    actor: str | None  # None is the service itself
    action: AuditAction
    subject: str  # the ID of a cohort or a job, or the name of a group or a user
    owner: str  # of the subject
    detail: str | None


class StoredItem(ResponseBody):
    """What an administrator may know of somebody else's cohort or job."""

    id: str
    kind: Literal["cohort", "job", "upload"]
    name: str | None  # for a job, that of its first cohort
    size_bytes: int
    created_at: datetime
    shared: bool


class WorkerInfo(ResponseBody):
    name: str
    machine: str
    rack: str = ""  # the machine, if it names none
    pid: int  # on that machine
    state: WorkerState
    quarantined: str | None  # why
    note: str | None = None  # why it is quarantined or incompatible
    cores: float
    rate: float  # byte multiply-adds a second
    memory_bytes: int
    backlog_s: float
    kernel: str
    version: str


class ServiceInfo(ResponseBody):
    coordinator: str
    version: str
    warnings: list[str]  # ways in which the ledger or the store could lose confirmed data
