"""`kinmul.connect` and the client that it returns."""

import os
import time
import uuid
import warnings
from contextlib import suppress
from functools import partial
from typing import Literal, Self, Unpack, cast

from kinmul.analyses.above import least_above
from kinmul.builds import EARLIEST_SOUND, is_outdated
from kinmul.client.cohorts.appending import append
from kinmul.client.cohorts.cohort import Cohort, comparing_alleles_s, paired_by_position
from kinmul.client.cohorts.deriving import StoredSource, counting_s, derive
from kinmul.client.cohorts.inputs import Input
from kinmul.client.cohorts.merging import merge
from kinmul.client.cohorts.upload import upload
from kinmul.client.job import Job
from kinmul.client.keywords import AboveOptions, KinshipOptions, SubmitOptions
from kinmul.client.results.pairs import Pairs
from kinmul.client.results.sparse import SparseTable
from kinmul.client.results.table import Table
from kinmul.client.transport.service import (
    TIMEOUT_S,
    RefusedOnRepeat,
    ServiceConnection,
    new_attempt,
    path_of,
    validated,
)
from kinmul.client.transport.transfer import Progress
from kinmul.data.cohorts.batches import read_batch
from kinmul.data.cohorts.name_lists import mostly_not_found, read_lists
from kinmul.data.cohorts.reading import Missing, Reading, ReadingOptions, with_options
from kinmul.data.cohorts.sources import Genotypes, read_source
from kinmul.errors import KinmulError, Refused, Unavailable
from kinmul.protocol import models

DAY_S = 86400

Named = Cohort | str  # a cohort, its ID or its name


class Client:
    """A connection to the service, which any number of threads may use at once.

    While the service does not answer, a call is retried until the timeout given to `connect` has passed.
    """

    def __init__(self, service: ServiceConnection) -> None:
        self._service = service

    def __repr__(self) -> str:
        return f"<kinmul.Client of {self._service.url}>"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections. Accepted jobs keep running."""
        self._service.connections.close()

    @with_options
    def upload(
        self,
        source: Genotypes,
        name: str | None = None,
        shared: bool = False,
        *,
        progress: Progress | None = None,
        missing: Missing | None = None,
        autosomes: bool = False,
        **options: Unpack[ReadingOptions],
    ) -> Cohort:
        """Stores a cohort in the service. After an interruption, call it again and it resumes.

        Args:
            source: Samples by markers: a path, a pattern or a list of paths, a DataFrame or DataArray,
                or anything with `.shape` and row slices.
            name: What to call the cohort. If another of your cohorts has this name, it loses it.
            shared: Lets every user of the service use the cohort.
            progress: Is called with the number of input chunks sent, and their total.
        """
        reading = Reading(missing=missing or Reading.missing, autosomes=autosomes, **options)
        source = read_source(source, reading.for_upload())
        for note in mostly_not_found([source], reading):
            warnings.warn(note, stacklevel=3)
        if isinstance(source, StoredSource):
            info = derive(self._service, source, name=name, shared=shared, progress=progress)
        else:
            info = upload(self._service, source, name=name, shared=shared, progress=progress)
        return Cohort(self._service, info)

    @with_options
    def append(
        self,
        cohort: Named,
        source: Genotypes,
        *,
        key: str | None = None,
        progress: Progress | None = None,
        missing: Missing | None = None,
        align: bool = False,
        autosomes: bool = False,
        **options: Unpack[ReadingOptions],
    ) -> Cohort:
        """Adds samples to one of your cohorts, and returns its new version, which has its name and shares.

        The earlier versions keep their IDs. Jobs on the new one reuse their results where they can.

        Args:
            cohort: A stored cohort, its ID or its name. The samples follow those of its newest version.
            source: The new samples, in any form that `upload` takes, at the cohort's markers.
            key: The same key appends only once. By default the batch's calls and sample IDs are its key.
            progress: Is called with the number of input chunks sent, and their total.
        """
        reading = Reading(missing=missing or Reading.missing, align=align, autosomes=autosomes, **options)
        reading = read_lists(reading)
        source, warn = read_batch(source, reading), partial(warnings.warn, stacklevel=4)
        reference = cohort.id if isinstance(cohort, Cohort) else cohort
        info = append(self._service, reference, source, reading, key=key, progress=progress, note=warn)
        return Cohort(self._service, info)

    @with_options
    def merge(
        self,
        a: Input,
        b: Input,
        name: str,
        *,
        progress: Progress | None = None,
        missing: Missing | None = None,
        align: bool = False,
        autosomes: bool = False,
        **options: Unpack[ReadingOptions],
    ) -> Cohort:
        """Stores the samples of two cohorts as one new cohort, at the markers that both have.

        A warning says what each has lost, if any. The filters count both cohorts together. Missing calls are
        always accepted.

        Args:
            a: A stored cohort, its ID or its name, or anything that `upload` takes. Its samples come first,
                and the new cohort has its marker labels.
            b: The second cohort.
            name: What to call the new cohort. If another of your cohorts has this name, it loses it.
            progress: Is called with the number of input chunks made, and their total.
        """
        reading = Reading(align=align, autosomes=autosomes, **options)
        warn = partial(warnings.warn, stacklevel=4)
        return Cohort(
            self._service, merge(self._service, a, b, reading, name=name, progress=progress, note=warn)
        )

    @with_options
    def submit(self, a: Named, b: Named | None = None, **options: Unpack[SubmitOptions]) -> Job[Table]:
        """Starts the product A·Bᵀ, and returns once the job is durably accepted.

        Args:
            a: A stored cohort, its ID or its name.
            b: The second cohort. Without it, the table is A·Aᵀ.
        """
        request = _submission(a, b, **options)
        return cast(Job[Table], self._submit_named(request, a, b))

    @with_options
    def above(
        self, a: Named, b: Named | None = None, *, threshold: float, **options: Unpack[AboveOptions]
    ) -> Job[SparseTable]:
        """Starts a job that keeps only the large entries of A·Bᵀ, so that the whole table is never stored.

        Args:
            a: A stored cohort, its ID or its name.
            b: The second cohort. Without it, the table is A·Aᵀ.
            threshold: Only entries greater than this are kept.
        """
        request = _submission(a, b, reducer="above", minimum=least_above(threshold), **options)
        return cast(Job[SparseTable], self._submit_named(request, a, b))

    @with_options
    def kinship(
        self,
        a: Named,
        b: Named | None = None,
        *,
        min: float | None = None,
        all_chromosomes: bool = False,
        **options: Unpack[KinshipOptions],
    ) -> Job[Pairs]:
        """Starts a job for KING-robust kinship, and returns once it is durably accepted.

        Args:
            a: A stored cohort, its ID or its name.
            b: The second cohort. With it, the pairs are those between A and B, and otherwise those within A.
            min: Keeps only the pairs of at least this kinship. 0.0442 reaches the third degree.
            all_chromosomes: Accepts cohorts with markers on X, Y or MT, and counts those markers.
        """
        request = _submission(
            a, b, reducer="kinship", minimum=min, all_chromosomes=all_chromosomes, **options
        )
        return cast(Job[Pairs], self._submit_named(request, a, b))

    @with_options
    def dry_run(
        self,
        a: Named,
        b: Named | None = None,
        *,
        reducer: Literal["table", "kinship"] = "table",
        min: float | None = None,
        all_chromosomes: bool = False,
        **options: Unpack[KinshipOptions],
    ) -> models.DryRun:
        """The plan and the expected cost of a job, without starting it.

        `key` has no effect. It is accepted so that the arguments of `submit` can be passed unchanged.

        Args:
            a: A stored cohort, its ID or its name.
            b: The second cohort. Without it, A is paired with itself.
            reducer: "table" plans what `submit` would do, and "kinship" what `kinship` would do.
            min: For kinship, keeps only the pairs of at least this kinship.
            all_chromosomes: For kinship, accepts cohorts with markers on X, Y or MT.
        """
        request = _submission(a, b, reducer=reducer, minimum=min, all_chromosomes=all_chromosomes, **options)
        return self.dry_run_request(request)

    def submit_request(self, submission: models.Submission, work_s: float = 0) -> Job:
        """Sends a job request in the form that the HTTP API takes. Most callers want `submit`.

        Args:
            work_s: How many seconds the service may need to count genotypes before it answers.
        """
        has_own_key = submission.key is not None
        if not has_own_key:  # with a key, the client's own retries cannot start a second job
            submission = submission.model_copy(update={"key": uuid.uuid4().hex})
        attempt, work_s = new_attempt(), max(work_s, self._planning_s(submission))

        def send(**query: bool) -> Job:
            info = self._service.call(
                models.JobInfo, "POST", "/jobs", submission, query=query, headers=attempt, work_s=work_s
            )
            job = Job(self._service, info, submission)
            _refuse_earlier_service(job, may_be_deleted=not has_own_key)
            return job

        try:
            return send()
        except Refused as refusal:
            if refusal.message == models.WITHDRAWN:  # a copy was refused, for a cause that has passed
                return self.submit_request(submission, work_s)
            if isinstance(refusal, RefusedOnRepeat):  # a copy that still waits must not start the job
                with suppress(Refused):
                    return send(withdraw=True)
            raise

    def dry_run_request(self, submission: models.Submission) -> models.DryRun:
        """The dry run of a job request in the form that the HTTP API takes. Most callers want `dry_run`."""
        return self._service.call(
            models.DryRun, "POST", "/plans", submission, work_s=self._planning_s(submission)
        )

    def _submit_named(self, submission: models.Submission, a: Named, b: Named | None) -> Job:
        """Submits a job on these cohorts, and warns if nothing checks that they have the same markers."""
        work_s = 0.0
        if b is not None and a != b:
            with suppress(Refused):  # the submission may still be the retry of a job that was accepted
                sides = [(side if isinstance(side, Cohort) else self.cohort(side)).info for side in (a, b)]
                if note := paired_by_position(*sides):
                    warnings.warn(note, stacklevel=4)
                work_s = comparing_alleles_s(sides)
        return self.submit_request(submission, work_s)

    def _planning_s(self, submission: models.Submission) -> float:
        """Before it plans a relationship matrix, the service counts all of the cohort's genotypes."""
        if submission.reducer == "grm":
            with suppress(Refused):  # the submission may still be the retry of a job that was accepted
                return sum(
                    counting_s(self.cohort(each).info) for each in {submission.a, submission.b} if each
                )
        return 0

    def job(self, job_id: str, *, everyone: bool = False) -> Job:
        """Finds one of your jobs, or a shared one, by its ID, from any process and at any later time.

        Args:
            everyone: Finds any user's job, to follow or cancel it but not to read its result. Only
                administrators may.
        """
        query = {"everyone": everyone or None}
        info = self._service.call(models.JobInfo, "GET", path_of("jobs", job_id), query=query)
        return Job(self._service, info, everyone=everyone)

    def jobs(
        self,
        *,
        state: models.State | None = None,
        limit: int | None = None,
        before: str | None = None,
        everyone: bool = False,
        search: str | None = None,
    ) -> list[Job]:
        """Lists your jobs, newest first.

        Args:
            state: Lists only the jobs in this state.
            limit: The most jobs to list, up to 1000. The default is 100.
            before: A job's ID. Only older jobs are listed, so pass the last ID of one page to get the next.
            everyone: Lists the jobs of all users. Only administrators may.
            search: Words in the names of the job's cohorts or their files, a cohort's ID, or a key. Only the
                newest 50,000 jobs before `before` are searched.
        """
        query = {
            "state": state,
            "limit": limit,
            "before": before,
            "everyone": everyone or None,
            "search": search,
        }
        found = self._service.call(list[models.JobInfo], "GET", "/jobs", query=query)
        user = self.me().name if everyone else None
        return [Job(self._service, info, everyone=everyone and info.user != user) for info in found]

    def shared_jobs(self, *, limit: int | None = None, before: str | None = None) -> list[Job]:
        """Lists the jobs that are shared with you or your groups, newest first.

        Args:
            limit: The most jobs to list, up to 1000. The default is 100.
            before: A job's ID. Only older jobs are listed.
        """
        query = {"limit": limit, "before": before}
        found = self._service.call(list[models.JobInfo], "GET", "/shared-jobs", query=query)
        return [Job(self._service, info) for info in found]

    def cohort(self, id_or_name: str) -> Cohort:
        """Finds one of your cohorts, or a shared one, by its ID or its name."""
        return Cohort._find(self._service, id_or_name)

    def cohorts(self) -> list[Cohort]:
        """Lists your own cohorts and the shared ones."""
        found = self._service.call(list[models.CohortInfo], "GET", "/cohorts")
        return [Cohort(self._service, info) for info in found]

    def me(self) -> models.UserInfo:
        """The user whose token this client has, with their stored bytes and their quota."""
        return self._service.call(models.UserInfo, "GET", "/me")

    def usage(self, *, days: int = 30) -> list[models.Usage]:
        """Lists your jobs' CPU time and your stored bytes. An administrator gets those of each user.

        Args:
            days: Counts the jobs that ended in so many days, today included. Days begin at midnight UTC.
        """
        return self._service.call(list[models.Usage], "GET", "/usage", query={"days": days}, work_s=10)

    def renew_token(self) -> models.Token:
        """Returns a new token with a full lifetime. The old one works until you first use the new one."""
        return self._service.call(models.Token, "POST", "/me/token")

    def groups(self, *, everyone: bool = False) -> list[models.GroupInfo]:
        """Lists the groups that you are in.

        Args:
            everyone: Lists all groups. Only administrators may.
        """
        return self._service.call(
            list[models.GroupInfo], "GET", "/groups", query={"everyone": everyone or None}
        )

    def add_to_group(self, group: str, user: str) -> str:
        """Adds a user to a group of yours, which is made if need be, and returns the group's full name.

        If ann makes the group "lab", its full name is "ann:lab". Any member may share with it by that name.
        """
        group = self._full_name(group)
        self._service.change("PUT", _member_path(group, user))
        return group

    def remove_from_group(self, group: str, user: str) -> None:
        """Removes a user from a group of yours, or yourself from somebody else's."""
        self._service.change("DELETE", _member_path(self._full_name(group), user))

    def delete_group(self, group: str) -> None:
        """Deletes a group of yours, and ends all that was shared with it."""
        self._service.change("DELETE", path_of("groups", self._full_name(group)))

    def _full_name(self, group: str) -> str:
        return group if ":" in group else f"{self.me().name}:{group}"

    def audit_log(
        self,
        subject: str | None = None,
        *,
        actor: str | None = None,
        limit: int | None = None,
        before: int | None = None,
        everyone: bool = False,
        all_versions: bool = False,
    ) -> list[models.AuditEntry]:
        """Lists what was done with your cohorts, results, groups and token, newest first.

        Args:
            subject: Lists only the entries about this cohort's or job's ID, this group or this user.
            actor: Lists only what this user did.
            limit: The most entries to list, up to 1000. The default is 100.
            before: An entry's ID. Only older ones are listed, so pass the last of one page to get the next.
            everyone: Lists the entries about everybody's data. Only administrators may.
            all_versions: Lets a cohort's ID stand for all its versions.
        """
        query = {
            "subject": subject,
            "all_versions": all_versions or None,
            "actor": actor,
            "limit": limit,
            "before": before,
            "everyone": everyone or None,
        }
        return self._service.call(list[models.AuditEntry], "GET", "/audit", query=query)

    def workers(self) -> list[models.WorkerInfo]:
        """Lists every registered worker with its state."""
        return self._service.call(list[models.WorkerInfo], "GET", "/workers")

    # The rest is for administrators.

    def users(self) -> list[models.UserInfo]:
        """Lists all users."""
        return self._service.call(list[models.UserInfo], "GET", "/users")

    def add_user(
        self, name: str, *, admin: bool = False, days: float | None = None, renewable: bool = True
    ) -> str:
        """Adds a user and returns their token, which cannot be shown again.

        Args:
            name: Up to 64 letters, digits and the signs `._@-`.
            admin: Lets the user manage users and workers.
            days: How long each of the user's tokens lasts, or 0 for ever. The default is the service's.
            renewable: False keeps the user from renewing the token, so that their access ends with it.
        """
        lifetime_s = days and days * DAY_S
        user = validated(models.NewUser, name=name, admin=admin, lifetime_s=lifetime_s, renewable=renewable)
        existed = any(other.name == name for other in self.users())
        try:
            return self._service.call(models.Token, "POST", "/users", user, headers=new_attempt()).token
        except RefusedOnRepeat as refusal:
            if existed or refusal.reason != "bad-input":
                raise
            return self.replace_token(name)  # the first try made the user, but its answer was lost

    def replace_token(self, name: str, *, days: float | None = None, renewable: bool | None = None) -> str:
        """Returns a new token for a user. The old one stops working.

        Args:
            days: How long the token lasts, or 0 for ever. By default it lasts as long as their last one did.
            renewable: Whether the user may renew it. By default that stays as it was.
        """
        terms = validated(models.TokenTerms, lifetime_s=days and days * DAY_S, renewable=renewable)
        path = path_of("users", name) + "/token"
        deadline = time.monotonic() + 2 * self._service.timeout_s  # one try may take all of its own
        while time.monotonic() < deadline:
            try:
                return self._service.call_in_turn(models.Token, "POST", path, terms).token
            except RefusedOnRepeat as refusal:  # another try of this call may have made a token, unseen
                if models.KEY_USED not in str(refusal):
                    raise
        raise Unavailable(
            f"the answer with {name}'s new token was lost again and again; replace it once more"
        )

    def revoke_user(self, name: str) -> None:
        """Stops a user's token from working. Their cohorts and tables stay."""
        self._service.change("DELETE", path_of("users", name) + "/token")

    def user_data(self, name: str) -> list[models.StoredItem]:
        """Lists all of a user's cohorts and jobs, newest first. It gives no access to their contents."""
        items: list[models.StoredItem] = []
        path, query = path_of("users", name) + "/data", dict[str, object](limit=1000)
        while page := self._service.call(list[models.StoredItem], "GET", path, query=query):
            items += page
            query["before"] = page[-1].id
        return items

    def erase_user(self, name: str) -> None:
        """Deletes for good the cohorts, jobs, shares and groups of a user whose token no longer works.

        Others lose their access at once, but keep the results that they have computed from those cohorts.
        A long history is deleted in the background, and `user_data` lists what is left.
        """
        self._service.change("DELETE", path_of("users", name) + "/data")

    def drain_worker(self, name: str) -> None:
        """Gives a worker, or all the workers of a machine, no new work until it is released."""
        self._service.change("POST", path_of("workers", name) + "/drain")

    def release_worker(self, name: str) -> None:
        """Ends a worker's quarantine or draining, or the draining of a machine."""
        self._service.change("POST", path_of("workers", name) + "/release")

    def forget_worker(self, name: str) -> None:
        """Takes a worker off the list. One that is still running registers again."""
        self._service.change("DELETE", path_of("workers", name))


def connect(
    url: str | None = None,
    token: str | None = None,
    *,
    ca: str | os.PathLike[str] | None = None,
    timeout: float | None = None,
) -> Client:
    """Returns a client of the service. Nothing is sent until its first call.

    Args:
        url: A coordinator's address, or several with commas between. The default is $KINMUL_URL.
        token: Your token. The default is $KINMUL_TOKEN.
        ca: The PEM file of the cluster's certificate authority. The default is $KINMUL_CA.
        timeout: The seconds for which a call is retried before it raises `Unavailable`. The default is
            $KINMUL_TIMEOUT, or 75.
    """
    setting = os.environ.get
    seconds = timeout or setting("KINMUL_TIMEOUT") or TIMEOUT_S
    try:
        timeout_s = float(seconds)
    except ValueError:
        timeout_s = -1
    if not timeout_s >= 0:  # nor is NaN
        raise Refused("bad-input", f"set KINMUL_TIMEOUT to a number of seconds, not {seconds!r}")
    return Client(
        ServiceConnection(
            setting("KINMUL_URL", "") if url is None else url,
            (setting("KINMUL_TOKEN", "") if token is None else token).strip(),
            ca=ca or setting("KINMUL_CA"),
            timeout_s=timeout_s,
        )
    )


def _member_path(group: str, user: str) -> str:
    return path_of("groups", group) + path_of("members", user)


def _submission(a: Named, b: Named | None, **fields: object) -> models.Submission:
    names = [side.id if isinstance(side, Cohort) else side for side in (a, b)]
    if not all(isinstance(name, str | None) for name in names):
        raise Refused(
            "bad-input", "a job takes stored cohorts; upload the data first, or call kinmul.multiply"
        )
    return validated(models.Submission, a=names[0], b=names[1], **fields)


def _refuse_earlier_service(job: Job, *, may_be_deleted: bool) -> None:
    """Refuses a job that an outdated coordinator has just accepted, since its result may be wrong.

    A job with the user's own key may be older, so it is not deleted.
    """
    if job.info.service_version and not is_outdated(job.info.service_version):
        return
    if may_be_deleted:
        with suppress(KinmulError):
            job.delete()
    raise Refused(
        "bad-input",
        f"the service runs a kinmul older than {EARLIEST_SOUND}, which computes some matrices, components "
        "and kinships wrongly; ask its operator to upgrade the coordinators, and then submit the job again"
        + ("" if may_be_deleted else f", with another key than that of job {job.id}"),
    )
