"""A job that the service has accepted."""

import math
import os
import secrets
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, Generic, cast

from typing_extensions import TypeVar

from kinmul.analyses import storage
from kinmul.analyses.interface import Kind
from kinmul.client import facts
from kinmul.client.export.draft import Draft, drafting
from kinmul.client.records import JobReport
from kinmul.client.results.components import Components, Projections, Scores
from kinmul.client.results.grm import RelationshipMatrix, SparseRelationshipMatrix
from kinmul.client.results.grm_between import CrossMatrix, SparseCrossMatrix
from kinmul.client.results.grm_groups import RelationshipMatrices
from kinmul.client.results.pairs import Pairs
from kinmul.client.results.sparse import SparseTable
from kinmul.client.results.table import Table
from kinmul.client.tiles.held import HeldTiles
from kinmul.client.tiles.manifests import fetch_outline
from kinmul.client.tiles.stored import StoredResult, keep_ids
from kinmul.client.transport.service import ServiceConnection, path_of
from kinmul.client.transport.transfer import Progress
from kinmul.data.id_blocks import BlockedIds
from kinmul.errors import Corrupt, JobFailed, KinmulError, Refused, Unavailable
from kinmul.protocol import bundles, models
from kinmul.protocol.outcomes import Outcome

# A long poll is kept short: until it is over, a frozen coordinator looks just like a waiting one.
POLL_S = 2.0
WATCHED_POLL_S = 0.4
EARLY_POLL_S = 0.1  # at the end of a job whose tiles are fetched as they are committed
EARLY_ENTRIES = 16_000_000  # a smaller table is saved in less time than asking for its tiles would add
MANIFEST_S = 10.0  # that a done job gets for its manifest, however little of the timeout is left
LAST_LOOK_S = 1.0  # is allowed for an answer even if the caller's timeout has run out

AnyMatrix = (
    RelationshipMatrix | SparseRelationshipMatrix | RelationshipMatrices | CrossMatrix | SparseCrossMatrix
)


def open_matrix(service: ServiceConnection, manifest: models.Manifest) -> AnyMatrix:
    reducer, is_whole = cast(Any, manifest.provenance)["plan"]["reducer"], manifest.minimum is None
    if "between" in reducer:
        return (CrossMatrix if is_whole else SparseCrossMatrix)(service, manifest)
    if "names" in reducer.get("lists", {}):
        return RelationshipMatrices(service, manifest)
    return (RelationshipMatrix if is_whole else SparseRelationshipMatrix)(service, manifest)


_READERS: dict[Kind, Callable[[ServiceConnection, models.Manifest], StoredResult]] = {
    "table": Table,
    "above": SparseTable,
    "kinship": Pairs,
    "grm": open_matrix,
    "pca": Components,
    "projection": Projections,
    "ancestry": Scores,
    "regression": Scores,
    "pc-relate": Pairs,
    "pc-relate-grm": open_matrix,
}

ResultT = TypeVar(
    "ResultT",
    bound=StoredResult,
    default=Table | SparseTable | Pairs | RelationshipMatrix | SparseRelationshipMatrix,
    covariant=True,
)


def open_held(
    manifest: models.Manifest, blocks: Mapping[str, BlockedIds], tiles: Mapping[int, bytes] | None
) -> StoredResult:
    """Opens a result that reads only these blocks of IDs and these tiles, and calls no service."""
    result = _READERS[manifest.reducer](cast(ServiceConnection, None), manifest)
    result._blocks, result._held = dict(blocks), HeldTiles(tiles)
    return result


def prepare_for_results() -> None:
    """Loads and builds what the first result of a process needs, which takes longer than a small job does."""
    storage.blosc()
    for model in models.JobInfo, Outcome, bundles.Asked, bundles.Listing:
        model.model_rebuild()


class Job(Generic[ResultT]):
    """A job that the service has accepted. `client.job(id)` finds it again from any process."""

    def __init__(
        self,
        service: ServiceConnection,
        info: models.JobInfo,
        asked: models.Submission | None = None,
        *,
        everyone: bool = False,
    ) -> None:
        self._service, self._asked = service, asked
        self._whose = {"everyone": everyone or None}  # as an administrator asks for another user's job
        self.info = info  # the service's latest answer

    def __repr__(self) -> str:
        info = self.info
        return f"<kinmul.Job {info.id}: {info.state}, {info.stripes_done} of {info.stripes} stripes>"

    def _repr_html_(self) -> str:
        with suppress(KinmulError):  # showing a job must not hang or fail: the latest answer is then shown
            self._ask(timeout_s=2 * LAST_LOOK_S)
        bar = f'<progress value="{self.info.stripes_done}" max="{self.info.stripes}"></progress>'
        return bar + facts.html(facts.of_job(self.info))

    @property
    def id(self) -> str:
        """The ID by which `client.job` and the command line find the job."""
        return self.info.id

    @property
    def state(self) -> models.State:
        """Asks the service whether the job is queued, running, done, failed or cancelled."""
        return self._ask().state

    def report(self) -> JobReport:
        """A dict of the job's plan, its workers, its progress and what it is waiting for."""
        return cast(JobReport, self._ask().model_dump(mode="json"))

    def timeline(self) -> list[models.Span]:
        """Lists which worker ran which task, and when, under all of the job's owners."""
        spans: list[models.Span] = []
        while True:
            path, query = f"/jobs/{self.id}/timeline", {"start": len(spans), **self._whose}
            spans += (page := self._service.call(list[models.Span], "GET", path, query=query, work_s=1))
            if len(page) < models.TIMELINE_PAGE:
                return spans

    def cancel(self) -> None:
        """Stops the job. One that has already ended stays as it is."""
        self.info = self._service.call(models.JobInfo, "POST", f"/jobs/{self.id}/cancel", query=self._whose)

    def delete(self) -> None:
        """Deletes the job and its result, and stops it first if it is running."""
        keep_ids(self.id)
        self._service.delete(f"/jobs/{self.id}", key=secrets.token_hex(12))

    def share_with(self, recipient: str) -> None:
        """Lets a user, or a group that you are in ("ann:lab"), follow the job and read its result.

        If it was computed from another user's cohort, the recipient must have been given that cohort too.
        """
        self._service.change("PUT", path_of(f"shares/{self.id}", recipient))
        self._ask()

    def stop_sharing_with(self, recipient: str) -> None:
        """Takes a share back."""
        self._service.change("DELETE", path_of(f"shares/{self.id}", recipient))
        self._ask()

    def wait(
        self,
        timeout: float | None = None,
        *,
        archived: bool = False,
        watch: Callable[[models.JobInfo], None] | None = None,
    ) -> None:
        """Returns once the result is checked and readable. Raises `JobFailed` if there will be none.

        Args:
            timeout: Seconds after which to raise `TimeoutError`. The job keeps running.
            archived: Also wait until the whole result is in the store, where reading it needs no worker.
            watch: Is called with the job's state a few times a second.
        """
        self._wait(time.monotonic() + (math.inf if timeout is None else timeout), watch, archived=archived)

    def _wait(
        self, deadline: float, watch: Callable[[models.JobInfo], None] | None, **flags: bool
    ) -> Outcome:
        while True:
            outcome = self._poll(WATCHED_POLL_S if watch else POLL_S, deadline, flags)
            info = self.info
            if watch:
                watch(info)
            if outcome.readable and not flags["archived"]:
                return outcome
            if info.state == "done" and not info.repairing:
                if not flags["archived"] or info.tiles.archived == info.tiles.total:
                    return outcome
                if info.error:
                    raise JobFailed(f"job {info.id} cannot be archived: {info.error}")
            if info.state in ("failed", "cancelled"):
                ending = "was cancelled" if info.state == "cancelled" else f"failed: {info.error}"
                raise JobFailed(f"job {info.id} {ending}")
            if time.monotonic() >= deadline:
                raise TimeoutError(self._unfinished())
            if info.repairing:  # the service answers early, since the other tiles can be read
                time.sleep(WATCHED_POLL_S)

    def result(
        self,
        timeout: float | None = None,
        *,
        archived: bool = False,
        watch: Callable[[models.JobInfo], None] | None = None,
    ) -> ResultT:
        """Waits for the job's table, pairs or matrix. Raises `JobFailed` if there will be none.

        Args:
            timeout: Seconds after which to raise `TimeoutError`. The job keeps running.
            archived: Also wait until the whole result is in the store, where reading it needs no worker.
            watch: Is called with the job's state a few times a second.
        """
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        storage.blosc()  # while the job runs
        outcome = self._wait(deadline, watch, archived=archived, result=True)
        try:
            left_s = max(deadline - time.monotonic(), MANIFEST_S)
            manifest = fetch_outline(self._service, self.id, left_s, outcome.manifest)
        except Unavailable as error:
            if time.monotonic() < deadline:
                raise
            raise TimeoutError(f"job {self.id} is done, but {error}") from None
        if (asked := self._asked) and (asked.reducer, asked.minimum) != (manifest.reducer, manifest.minimum):
            raise Corrupt(
                f"job {self.id} was asked for {asked.reducer!r} with the minimum {asked.minimum}, and has "
                f"{manifest.reducer!r} with {manifest.minimum}; submit it again, and tell the operator"
            )
        result = _READERS[manifest.reducer](self._service, manifest)
        result._was_submitted_here = asked is not None
        if asked and isinstance(result, Components | AnyMatrix):
            result._require_as_asked(asked)
        return cast(ResultT, result)

    def save(
        self, path: str | os.PathLike[str], progress: Progress | None = None, *, timeout: float | None = None
    ) -> Table:
        """Saves a job's table as `Table.save` does, but fetches its tiles while the job still runs.

        The file gets its name only once the job is done. Raises `JobFailed`, and leaves no file, if it
        never will be. Returns the table.

        Args:
            path: A name that ends in .zarr or .npy. The latter's labels and provenance go to NAME.npy.json.
            progress: Is called with the number of tiles read, and their total.
            timeout: Seconds after which to raise `TimeoutError` if the job has not ended. The job keeps
                running, and saving to the same path again fetches only what is lacking.
        """
        if self.info.reducer != "table":
            raise Refused("bad-input", f"job {self.id} has no whole table; use job.result().save(...)")
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        with drafting(self._service, Path(path)) as draft:
            self._fill(draft, deadline, progress=progress)
            table = cast(Table, self.result(max(0, deadline - time.monotonic())))
            draft.complete(table, progress)
        table._warn()
        return table

    def _fill(
        self,
        draft: Draft,
        deadline: float = math.inf,
        *,
        watch: Callable[[models.JobInfo], None] | None = None,
        progress: Progress | None = None,
    ) -> None:
        """Fetches a large table's committed tiles into its draft, until the job has ended."""
        is_large, wanted = math.prod(self.info.shape) >= EARLY_ENTRIES, 0
        while is_large and self.info.state not in models.ENDED and time.monotonic() < deadline:
            left_s = math.inf if self.info.waiting_for else self.info.seconds_left or 0
            period_s = min(max(EARLY_POLL_S, left_s / 20), WATCHED_POLL_S if watch else POLL_S)
            look_at = time.monotonic() + period_s
            is_busy = draft.advance(WATCHED_POLL_S, progress, deadline)
            wait_s = 0 if is_busy else max(0, look_at - time.monotonic())
            committed = self._poll(wait_s, deadline, {}, committed_from=wanted).committed
            if committed:
                draft.offer(committed)
                wanted = len(committed.tiles) + 1
            if watch:
                watch(self.info)

    def _poll(self, wait_s: float, deadline: float, flags: dict[str, bool], **more: int) -> Outcome:
        left_s = max(0.0, deadline - time.monotonic())
        try:
            return self._outcome(min(wait_s, left_s), left_s + LAST_LOOK_S, flags, **more)
        except Unavailable as error:
            if time.monotonic() < deadline:
                raise
            raise TimeoutError(f"{self._unfinished()} when the service last answered; {error}") from None

    def _ask(self, timeout_s: float = math.inf) -> models.JobInfo:
        self._outcome(0, timeout_s, {})
        return self.info

    def _outcome(self, wait_s: float, timeout_s: float, flags: dict[str, bool], **more: int) -> Outcome:
        query = {name: value or None for name, value in {"wait": round(wait_s, 3), **flags}.items()} | more
        outcome = self._service.call(
            Outcome, "GET", f"/jobs/{self.id}", query=query | self._whose, work_s=wait_s, timeout_s=timeout_s
        )
        self.info = outcome.report()
        return outcome

    def _unfinished(self) -> str:
        info = self.info
        state = "being repaired" if info.repairing else info.state
        waiting = f", waiting for {info.waiting_for}" if info.waiting_for else ""
        if state == "done":
            return f"job {info.id} is done, with {facts.archived(info)} archived{waiting}"
        return f"job {info.id} is still {state} with {info.stripes_done} of {info.stripes} stripes{waiting}"
