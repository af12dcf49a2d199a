"""Turns a user's inputs into a job request, for Python's functions and the command line alike."""

import warnings
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import permutations
from typing import Any, Generic, Literal, cast

from kinmul.analyses.above import least_above
from kinmul.analyses.grm import Method
from kinmul.analyses.sampling import Screen
from kinmul.client.cohorts import upload as uploading
from kinmul.client.cohorts.announcing import Announcer
from kinmul.client.cohorts.cohort import Cohort, comparing_alleles_s, paired_by_position
from kinmul.client.cohorts.deriving import StoredSource
from kinmul.client.cohorts.inputs import Input, read_inputs, resolve
from kinmul.client.cohorts.lookups import spread
from kinmul.client.connection import Client
from kinmul.client.job import AnyMatrix, Job, ResultT, prepare_for_results
from kinmul.client.marker_files import MarkerOptions
from kinmul.client.results.pairs import Pairs
from kinmul.client.results.sparse import SparseTable
from kinmul.client.results.table import Table
from kinmul.client.transport.service import validated
from kinmul.client.transport.transfer import Progress
from kinmul.data.chunks import LONG_UPLOAD, chunk_count
from kinmul.data.cohorts.name_lists import mostly_not_found
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.errors import KinmulError, Refused
from kinmul.planning.plan import Scheme
from kinmul.protocol import models


@dataclass(frozen=True, kw_only=True)
class Computing:
    """The options that decide how a result is computed. None of them changes the result."""

    p: int | None = None
    q: int | None = None
    workers: int | None = None
    scheme: Scheme = "polynomial"
    reuse: bool = True
    screen: Screen = "auto"

    def expected(self, **fields: object) -> dict[str, object]:
        """The fields of an `ExpectedJob`, but for its cohorts."""
        return {name: value for name, value in vars(self).items() if name != "reuse"} | fields


class Monitor:
    """Is told of slow steps and of notes for the user. In Python, notes become warnings."""

    def reading(self) -> AbstractContextManager[object]:
        return nullcontext()

    def uploading(self, *sources: Source) -> AbstractContextManager[Progress | None]:
        return nullcontext()

    def follow(self, job: Job[Any]) -> None:
        """May show a job that must end before the request can be made."""

    def note(self, text: str) -> None:
        warnings.warn(text, stacklevel=6)  # at the user's call of `multiply`, `kinship` or `grm`


@dataclass(frozen=True)
class AskedJob:
    """What the user has asked for, apart from the options of one kind of job."""

    client: Client
    a: Input
    b: Input | None
    reading: Reading
    computing: Computing
    monitor: Monitor
    all_chromosomes: bool = False

    def autosomal(self) -> "AskedJob":
        """The same without X, Y and MT, unless the user wants those. Only plain products count them."""
        return replace(self, reading=replace(self.reading, autosomes_if_known=not self.all_chromosomes))


@dataclass(frozen=True)
class PreparedJob(Generic[ResultT]):
    """A job whose cohorts are stored, ready to be submitted."""

    client: Client
    submission: models.Submission
    uploaded: Sequence[Cohort] = ()  # for this job alone
    work_s: float = 0  # that the service may need before it accepts the job

    def submit(self, key: str | None = None) -> Job[ResultT]:
        with deleted_if_refused(self.uploaded):
            submission = validated(models.Submission, **self.submission.model_dump() | {"key": key})
            return cast(Job[ResultT], self.client.submit_request(submission, self.work_s))

    def dry_run(self) -> models.DryRun:
        with deleted_if_refused(self.uploaded):
            return self.client.dry_run_request(self.submission)


@dataclass(frozen=True)
class _Stored:
    cohorts: Sequence[Cohort]
    uploaded: Sequence[Cohort]  # without the filtered ones, which other commands may have been given too
    new_from: Sequence[int] = ()  # each one's first sample of its latest batch, or else its end
    is_spread: bool = (
        False  # the markers that were left out are still in the panel, and uncalled in the other
    )


@contextmanager
def deleted_if_refused(uploaded: Sequence[Cohort]) -> Iterator[None]:
    """A refusal changes nothing. After any other error a job may exist, so its cohorts stay."""
    try:
        yield
    except Refused:
        for cohort in uploaded:
            with suppress(KinmulError):
                cohort.delete()
        raise


def request_table(asked: AskedJob) -> PreparedJob[Table]:
    cohorts = _store(asked, "products", job=asked.computing.expected())
    return _request(asked, cohorts)


def request_above(asked: AskedJob, *, threshold: float) -> PreparedJob[SparseTable]:
    fields = {"reducer": "above", "minimum": least_above(threshold)}
    cohorts = _store(asked, "products", job=asked.computing.expected(**fields))
    return _request(asked, cohorts, **fields)


def request_kinship(asked: AskedJob, *, minimum: float | None, new: bool = False) -> PreparedJob[Pairs]:
    if new:
        asked = _resolved(asked)
        if not any(isinstance(side, Cohort) and side.info.new_from for side in (asked.a, asked.b)):
            raise Refused(
                "bad-input", "--new needs a stored cohort that has grown; see `kinmul cohorts append`"
            )
    job = None if new else asked.computing.expected(reducer="kinship", minimum=minimum)
    cohorts = _store(asked.autosomal(), "kinship", job=job)
    new_from = {cohort.id: first for cohort, first in zip(cohorts.cohorts, cohorts.new_from, strict=True)}
    if new and all(new_from[cohort.id] == cohort.shape[0] for cohort in cohorts.cohorts):
        with deleted_if_refused(cohorts.uploaded):
            raise Refused("bad-input", "the filters leave no sample of the latest batch, so no pair is new")
    return _request(
        asked,
        cohorts,
        reducer="kinship",
        minimum=minimum,
        all_chromosomes=asked.all_chromosomes or cohorts.is_spread,
        new_from=list(new_from.values()) if new else None,
    )


def request_grm(
    asked: AskedJob, *, method: Method, cutoff: float | None, markers: MarkerOptions
) -> PreparedJob[AnyMatrix]:
    fields: dict[str, object] = {
        "reducer": "grm",
        "method": method,
        "minimum": cutoff,
        "all_chromosomes": asked.all_chromosomes,
    }
    validated(models.Submission, a="a", **fields)  # so that a mistake shows before the upload
    if markers.has_groups and (asked.b is not None or cutoff is not None):
        raise Refused(
            "bad-input",
            "--by-chr, --loco and --partition give whole matrices of one cohort; leave out B and --sparse",
        )

    def match(sources: Sequence[Source]) -> None:
        fields["marker_lists"] = markers.request(matched := markers.match(sources))
        if markers.has_groups and (unused := markers.unused_groups(matched, sources[0])):
            asked.monitor.note(
                f"No marker is left of these groups, so they get no matrix: {', '.join(unused[:20])}."
            )

    to_store = asked.autosomal()
    if asked.reading.missing == "mean":
        to_store = replace(to_store, reading=replace(to_store.reading, missing="pairwise"))
    cohorts = _store(to_store, on_reading=match if markers else None)
    if asked.b is not None and cohorts.cohorts[0].id == cohorts.cohorts[-1].id:
        with deleted_if_refused(cohorts.uploaded):
            raise Refused("bad-input", "A and B are the same cohort; leave out B")
    return _request(asked, cohorts, **fields)


def _request(asked: AskedJob, stored: _Stored, **fields: object) -> PreparedJob[ResultT]:
    fields |= vars(asked.computing) | {"missing": "pairwise" if stored.is_spread else asked.reading.missing}
    ids = {side: cohort.id for side, cohort in zip("ab", stored.cohorts, strict=False)}
    with deleted_if_refused(stored.uploaded):
        work_s = comparing_alleles_s([cohort.info for cohort in stored.cohorts])
        submission = validated(models.Submission, **ids, **fields)
        return PreparedJob(asked.client, submission, stored.uploaded, work_s)


def _resolved(asked: AskedJob) -> AskedJob:
    """The same, with the stored cohorts in place of their names."""
    service = asked.client._service
    return replace(
        asked, a=resolve(service, asked.a), b=None if asked.b is None else resolve(service, asked.b)
    )


def _store(
    asked: AskedJob,
    pairs: Literal["products", "kinship"] | None = None,
    on_reading: Callable[[Sequence[Source]], None] | None = None,
    job: dict[str, object] | None = None,
) -> _Stored:
    """`pairs` says what is wanted of the two, if that allows a lookup to leave its panel as it is.

    `on_reading` is shown the filtered and matched cohorts, before anything is uploaded.
    `job` is announced to the service during a long upload.
    """
    client, reading, monitor = asked.client, asked.reading, asked.monitor
    if reading.missing == "mean":
        raise Refused(
            "bad-input", "--missing mean is only for `grm`, and not PC-Relate's; use --missing pairwise"
        )
    client.me()  # a wrong address or token should show before the files are read
    asked = _resolved(asked)
    given = [asked.a] if asked.b is None else [asked.a, asked.b]
    sides: Sequence[Cohort | Source] = [side for side in given if isinstance(side, Cohort)]
    lookup, markers_of, new_from = None, None, list(map(_first_newcomer, sides))
    if len(sides) < len(given) or reading.filters or on_reading:  # or else no labels need be fetched
        with monitor.reading():
            sources = read_inputs(asked.a, asked.b, reading.for_upload())
        for note in mostly_not_found(sources, reading):
            monitor.note(note)
        if on_reading:
            on_reading(sources)
        lookup = spread(sources, either_allele=pairs == "kinship") if pairs else None
        markers_of, new_from = _with_the_same_markers(sources), list(map(_first_newcomer, sources))
        sides = [_unchanged(client, source) or source for source in lookup or sources]
    uploaded: list[Cohort] = []
    unstored = [side for side in sides if not isinstance(side, Cohort)]
    stored_ids = [side.id if isinstance(side, Cohort) else None for side in sides]
    announcer = Announcer(client._service, job, stored_ids) if job and _is_long_upload(unstored) else None
    with deleted_if_refused(uploaded), announcer or nullcontext():
        new = iter(_upload(client, unstored, monitor, uploaded, markers_of, announcer))
    cohorts = [side if isinstance(side, Cohort) else next(new) for side in sides]
    if not lookup and (unchecked := paired_by_position(cohorts[0].info, cohorts[-1].info)):
        monitor.note(unchecked)
    return _Stored(cohorts, uploaded, new_from, bool(lookup))


def _is_long_upload(sources: Sequence[Source]) -> bool:
    """The chunks of a filtered cohort are made by workers, and are not sent."""
    if any(isinstance(each, StoredSource) for each in sources):
        return False
    return any(chunk_count(each.samples, each.markers) >= LONG_UPLOAD for each in sources)


def _first_newcomer(side: Cohort | Source) -> int:
    if isinstance(side, Cohort):
        return side.info.new_from or side.info.samples
    if isinstance(side, StoredSource) and side.parent.new_from:
        return int(side.rows.searchsorted(side.parent.new_from))
    return side.samples


def _unchanged(client: Client, source: Source) -> Cohort | None:
    """The stored cohort that this source is, if it is the whole of one."""
    return (
        Cohort(client._service, source.parent)
        if isinstance(source, StoredSource) and not source.changed
        else None
    )


def _with_the_same_markers(sources: Sequence[Source]) -> models.CohortInfo | None:
    """Of a stored cohort and a file, the cohort if `open_stored` has found that it has the file's markers."""
    for stored, other in permutations(sources, 2):
        if isinstance(stored, StoredSource) and not (stored.changed or isinstance(other, StoredSource)):
            is_same = stored.labels.markers and stored.labels.markers is other.labels.markers
            return stored.parent if is_same else None
    return None


def _upload(
    client: Client,
    sources: Sequence[Source],
    monitor: Monitor,
    uploaded: list[Cohort],
    markers_of: models.CohortInfo | None = None,
    announcer: Announcer | None = None,
) -> list[Cohort]:
    """Uploads them at once. If one fails or is interrupted, the other stops too, and both can be resumed.

    If one is refused, the other is given up. Each joins `uploaded` once it is whole, unless it is filtered.
    """
    if not sources:
        return []
    done, total = [0] * len(sources), sum(chunk_count(each.samples, each.markers) for each in sources)
    failures: list[BaseException] = []

    def upload(side: int) -> Cohort:
        def advance(chunks: int, _: int) -> None:
            if failures and isinstance(failures[0], Refused):
                raise Refused(failures[0].reason, failures[0].message)
            if failures:
                raise InterruptedError
            done[side] = chunks
            if announcer:
                announcer.sent(side, chunks)
            if progress:
                progress(sum(done), total)
            if sum(done) == total:  # now this process only waits for the service
                helper.submit(prepare_for_results)

        try:
            if markers_of or announcer:
                options: dict[str, Any] = {"name": None, "shared": False, "markers_of": markers_of}
                if announcer:
                    options["began"] = partial(announcer.began, side)
                info = uploading.upload(client._service, sources[side], progress=advance, **options)
                cohort = Cohort(client._service, info)
            else:
                cohort = client.upload(sources[side], progress=advance)
        except BaseException as error:
            failures.append(error)
            raise
        if not isinstance(sources[side], StoredSource):
            uploaded.append(cohort)
        return cohort

    helper = ThreadPoolExecutor(2)
    with monitor.uploading(*sources) as progress:
        try:
            second = helper.map(upload, range(1, len(sources)))
            return [upload(0), *second]
        except BaseException as error:
            failures.append(error)
            raise failures[0] from failures[0].__cause__
        finally:
            helper.shutdown(wait=not failures or isinstance(failures[0], Refused))
