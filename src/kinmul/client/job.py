"""A job that the service has accepted."""

import math
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from kinmul import wire
from kinmul.client import facts
from kinmul.client.pairs import Pairs
from kinmul.client.service import Service
from kinmul.client.stored import fetch_manifest
from kinmul.client.table import Table
from kinmul.errors import JobFailed, KinmulError, Unavailable

# A long poll is kept short: until it is over, a frozen coordinator cannot be told from a patient one.
POLL_S = 2.0
WATCHED_POLL_S = 0.4
LAST_LOOK_S = 1.0  # for an answer when the caller's timeout has all but run out


class Job:
    """It lives in the service: `client.job(id)` finds it again from any process."""

    def __init__(self, service: Service, info: wire.JobInfo) -> None:
        self._service = service
        self.info = info  # as last heard

    def __repr__(self) -> str:
        info = self.info
        return f"<kinmul.Job {info.id}: {info.state}, {info.stripes_done} of {info.stripes} stripes>"

    def _repr_html_(self) -> str:
        with suppress(KinmulError):  # showing a job must not hang or fail: it is then shown as last heard
            self._ask(patience_s=2 * LAST_LOOK_S)
        bar = f'<progress value="{self.info.stripes_done}" max="{self.info.stripes}"></progress>'
        return bar + facts.html(facts.of_job(self.info))

    @property
    def id(self) -> str:
        return self.info.id

    @property
    def state(self) -> wire.State:
        """queued, running, done, failed or cancelled, as it is now."""
        return self._ask().state

    def report(self) -> dict[str, Any]:
        """The plan, who computes it, how far it has come and what it waits for."""
        return self._ask().model_dump(mode="json")

    def timeline(self) -> list[wire.Span]:
        return self._service.call(list[wire.Span], "GET", f"/jobs/{self.id}/timeline")

    def cancel(self) -> None:
        self.info = self._service.call(wire.JobInfo, "POST", f"/jobs/{self.id}/cancel")

    def delete(self) -> None:
        """Deletes its table too."""
        self._service.delete(f"/jobs/{self.id}")

    def wait(
        self, timeout: float | None = None, *, watch: Callable[[wire.JobInfo], None] | None = None
    ) -> None:
        """Returns once the table is checked and stored. `watch` hears of the job a few times a second."""
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        while True:
            info = self._poll(WATCHED_POLL_S if watch else POLL_S, deadline)
            if watch:
                watch(info)
            if info.state == "done" and not info.repairing:
                return
            if info.state in ("failed", "cancelled"):
                ending = "was cancelled" if info.state == "cancelled" else f"failed: {info.error}"
                raise JobFailed(f"job {info.id} {ending}")
            if time.monotonic() >= deadline:
                raise TimeoutError(self._unfinished())
            if info.state == "done":  # the service answers at once for a job that has ended
                time.sleep(WATCHED_POLL_S)

    def result(
        self, timeout: float | None = None, *, watch: Callable[[wire.JobInfo], None] | None = None
    ) -> Any:
        """Waits for the `Table`, or for a kinship job's `Pairs`. After a timeout the job carries on."""
        self.wait(timeout, watch=watch)
        manifest = fetch_manifest(self._service, self.id)
        return (Pairs if manifest.reducer == "kinship" else Table)(self._service, manifest)

    def _poll(self, wait_s: float, deadline: float) -> wire.JobInfo:
        left_s = max(0.0, deadline - time.monotonic())
        try:
            return self._ask(min(wait_s, left_s), left_s + LAST_LOOK_S)
        except Unavailable as error:
            if time.monotonic() < deadline:
                raise
            raise TimeoutError(f"{self._unfinished()}, as last heard; {error}") from None

    def _ask(self, wait_s: float = 0, patience_s: float = math.inf) -> wire.JobInfo:
        query = {"wait": round(wait_s, 3) or None}
        self.info = self._service.call(
            wire.JobInfo, "GET", f"/jobs/{self.id}", query=query, work_s=wait_s, patience_s=patience_s
        )
        return self.info

    def _unfinished(self) -> str:
        info = self.info
        state = "being repaired" if info.repairing else info.state
        waiting = f", waiting for {info.waiting_for}" if info.waiting_for else ""
        return f"job {info.id} is still {state} with {info.stripes_done} of {info.stripes} stripes{waiting}"
