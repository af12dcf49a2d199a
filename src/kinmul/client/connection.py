"""The researcher's way in."""

import os
import uuid
from typing import Any, Literal, Self
from urllib.parse import quote

from kinmul import wire
from kinmul.client.cohort import Cohort
from kinmul.client.inputs import open_inputs
from kinmul.client.job import Job
from kinmul.client.service import PATIENCE_S, RefusedOnRepeat, Service, ask
from kinmul.client.table import Table
from kinmul.client.transfer import Progress
from kinmul.client.upload import upload
from kinmul.errors import Refused
from kinmul.genotypes.sources import Missing, open_source

Named = Cohort | str  # a cohort, its ID or its name


class Client:
    """Any number of threads may use it at once. Calls wait out a failure of the service, up to a limit."""

    def __init__(self, service: Service) -> None:
        self._service = service

    def __repr__(self) -> str:
        return f"<kinmul.Client of {self._service.url}>"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes its connections. Jobs carry on."""
        self._service.http.close()

    def upload(
        self,
        source: Any,
        name: str | None = None,
        shared: bool = False,
        *,
        progress: Progress | None = None,
        **reading: Any,
    ) -> Cohort:
        """Sends a path, or anything with .shape and row slices. After an interruption, call it again.

        `reading` takes the options of `open_source`: `missing="pairwise"`, `keep`, `extract` and so on.
        """
        source = open_source(source, **reading)
        return Cohort(
            self._service, upload(self._service, source, name=name, shared=shared, progress=progress)
        )

    def submit(
        self,
        a: Named,
        b: Named | None = None,
        *,
        key: str | None = None,
        p: int | None = None,
        q: int | None = None,
        workers: int | None = None,
        scheme: Literal["polynomial", "uncoded"] = "polynomial",
        reuse: bool = True,
        **more: Any,
    ) -> Job:
        """A·Bᵀ, or A·Aᵀ. Returns once the job is durably accepted. The same `key` gives the same job.

        `more` takes the other fields of `wire.Submission`.
        """
        key = uuid.uuid4().hex if key is None else key  # so that the client's own retries are safe too
        submission = _submission(a, b, key=key, p=p, q=q, workers=workers, scheme=scheme, reuse=reuse, **more)
        return Job(self._service, self._service.call(wire.JobInfo, "POST", "/jobs", submission))

    def kinship(
        self,
        a: Named,
        b: Named | None = None,
        *,
        min: float | None = None,
        missing: Missing = "refuse",
        **options: Any,
    ) -> Job:
        """KING-robust kinship within A, or between A and B. Its result is the `Pairs` of at least `min`."""
        return self.submit(a, b, reducer="kinship", minimum=min, missing=missing, **options)

    def dry_run(self, a: Named, b: Named | None = None, **options: Any) -> wire.DryRun:
        """What `submit` would do with the same arguments, and how long it would take."""
        return self._service.call(wire.DryRun, "POST", "/plans", _submission(a, b, **options))

    def job(self, job_id: str) -> Job:
        return Job(self._service, self._service.call(wire.JobInfo, "GET", _path("jobs", job_id)))

    def jobs(
        self,
        *,
        state: wire.State | None = None,
        limit: int | None = None,
        before: str | None = None,
        everyone: bool = False,
    ) -> list[Job]:
        """Newest first, and older than the job `before`. Only administrators see everyone's."""
        query = {"state": state, "limit": limit, "before": before, "everyone": everyone or None}
        found = self._service.call(list[wire.JobInfo], "GET", "/jobs", query=query)
        return [Job(self._service, info) for info in found]

    def cohort(self, id_or_name: str) -> Cohort:
        return Cohort(self._service, self._service.call(wire.CohortInfo, "GET", _path("cohorts", id_or_name)))

    def cohorts(self) -> list[Cohort]:
        """Your own, and those shared with everyone."""
        found = self._service.call(list[wire.CohortInfo], "GET", "/cohorts")
        return [Cohort(self._service, info) for info in found]

    def me(self) -> wire.UserInfo:
        return self._service.call(wire.UserInfo, "GET", "/me")

    def workers(self) -> list[wire.WorkerInfo]:
        return self._service.call(list[wire.WorkerInfo], "GET", "/workers")

    # The rest is for administrators.

    def users(self) -> list[wire.UserInfo]:
        return self._service.call(list[wire.UserInfo], "GET", "/users")

    def add_user(self, name: str, *, admin: bool = False) -> str:
        """Returns the new token, which the service does not keep."""
        user = ask(wire.NewUser, name=name, admin=admin)
        existed = any(other.name == name for other in self.users())
        try:
            return self._service.call(wire.Token, "POST", "/users", user).token
        except RefusedOnRepeat as refusal:
            if existed or refusal.reason != "bad-input":
                raise
            return self.replace_token(name)  # the first try made the user, but its answer was lost

    def replace_token(self, name: str) -> str:
        path = _path("users", name) + "/token"
        try:
            return self._service.call(wire.Token, "POST", path, query=_fresh_key()).token
        except RefusedOnRepeat:  # another try of this very call may have made a token that nobody saw
            return self._service.call(wire.Token, "POST", path, query=_fresh_key()).token

    def revoke_user(self, name: str) -> None:
        """The token stops working. The user's cohorts and tables stay."""
        self._service.call(type(None), "DELETE", _path("users", name) + "/token", query=_fresh_key())

    def drain_worker(self, name: str) -> None:
        self._service.call(type(None), "POST", _path("workers", name) + "/drain", query=_fresh_key())

    def release_worker(self, name: str) -> None:
        """Ends its quarantine or draining."""
        self._service.call(type(None), "POST", _path("workers", name) + "/release", query=_fresh_key())

    def forget_worker(self, name: str) -> None:
        self._service.call(type(None), "DELETE", _path("workers", name), query=_fresh_key())


def connect(
    url: str | None = None,
    token: str | None = None,
    *,
    ca: str | os.PathLike | None = None,
    patience: float | None = None,
) -> Client:
    """Each argument defaults to its variable: KINMUL_URL, KINMUL_TOKEN, KINMUL_CA, KINMUL_PATIENCE.

    `url` may list several coordinators with commas between. `ca` is the PEM file of the cluster's authority.
    `patience` is the seconds for which a call is tried before it raises `Unavailable`.
    """
    setting = os.environ.get
    return Client(
        Service(
            setting("KINMUL_URL", "") if url is None else url,
            (setting("KINMUL_TOKEN", "") if token is None else token).strip(),
            ca=ca or setting("KINMUL_CA"),
            patience_s=patience or float(setting("KINMUL_PATIENCE") or PATIENCE_S),
        )
    )


def multiply(a: Any, b: Any = None, *, client: Client | None = None, **options: Any) -> Table:
    """A·Bᵀ, or A·Aᵀ, of arrays, paths or cohorts.

    `options` are those of `Client.submit`, those of `Client.upload` for reading files, and `align=True`.
    """
    client = client or connect()
    choices = {name: value for name, value in options.items() if name in wire.Submission.model_fields}
    reading = {name: value for name, value in options.items() if name not in choices or name == "missing"}
    sides = open_inputs(a, b, **reading)
    cohorts = [side if isinstance(side, Cohort) else client.upload(side) for side in sides]
    return client.submit(*cohorts, **choices).result()


def _submission(a: Named, b: Named | None, **fields: Any) -> wire.Submission:
    names = [side.id if isinstance(side, Cohort) else side for side in (a, b)]
    if not all(isinstance(name, str | None) for name in names):
        raise Refused("bad-input", "a job takes cohorts; upload the data first, or call kinmul.multiply")
    return ask(wire.Submission, a=names[0], b=names[1], **fields)


def _fresh_key() -> dict[str, str]:
    return {"key": uuid.uuid4().hex}


def _path(kind: str, name: str) -> str:
    if name in ("", ".", "..") or "/" in name:  # these would name another route
        raise Refused("not-found", f"{name!r} is none of the {kind}")
    return f"/{kind}/{quote(name, safe='')}"
