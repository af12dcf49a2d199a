"""The public client, with every call and its answer written down."""

from typing import Any

import kinmul
from tests.history.record import Call, Recorder
from tests.history.truth import Recipe, fingerprint, genotypes

REPORTED = (
    *("id", "key", "user", "a", "b", "state", "plan", "owner", "epoch", "stripes", "stripes_done"),
    *("waiting_for", "quarantined", "reused", "repairing", "error"),
)


def report(job: Any) -> dict[str, Any]:
    return job.info.model_dump(mode="json", include=set(REPORTED))


class User:
    def __init__(self, name: str, url: str, token: str, recorder: Recorder, patience_s: float) -> None:
        self.name, self.recorder = name, recorder
        self.client = kinmul.connect(url, token=token, patience=patience_s)

    def upload(self, recipe: Recipe, shared: bool = False) -> Call:
        def act() -> dict[str, Any]:
            reading = {"missing": "pairwise"} if recipe.missing else {}
            return described(self.client.upload(genotypes(recipe), shared=shared, **reading))

        return self.recorder.call("upload", self.name, {"recipe": list(recipe), "shared": shared}, act)

    def cohort(self, cohort: str) -> Call:
        sent = {"cohort": cohort}
        return self.recorder.call("cohort", self.name, sent, lambda: described(self.client.cohort(cohort)))

    def delete_cohort(self, cohort: str) -> Call:
        sent = {"cohort": cohort}
        return self.recorder.call(
            "delete-cohort", self.name, sent, lambda: self.client.cohort(cohort).delete()
        )

    def unshare(self, cohort: str) -> Call:
        sent = {"cohort": cohort}
        return self.recorder.call("unshare", self.name, sent, lambda: self.client.cohort(cohort).share(False))

    def submit(self, sent: dict[str, Any], op: str = "submit") -> Call:
        """`sent` has a, b, key, kinship and options."""
        method = self.client.kinship if sent["kinship"] else self.client.submit

        def act() -> dict[str, Any]:
            return report(method(sent["a"], sent["b"], key=sent["key"], **sent["options"]))

        return self.recorder.call(op, self.name, sent, act)

    def status(self, job: str) -> Call:
        return self.recorder.call("status", self.name, {"job": job}, lambda: report(self.client.job(job)))

    def cancel(self, job: str) -> Call:
        return self.recorder.call("cancel", self.name, {"job": job}, lambda: self.client.job(job).cancel())

    def delete(self, job: str) -> Call:
        return self.recorder.call("delete", self.name, {"job": job}, lambda: self.client.job(job).delete())

    def read(
        self, job: str, block: list[int] | None = None, timeout_s: float = 60, above: int | None = None
    ) -> Call:
        """Through a new handle, so that nothing comes from the client's memory."""

        def act() -> str:
            result = self.client.job(job).result(timeout_s)
            if hasattr(result, "read"):
                return fingerprint(result.read())
            if above is not None:
                return fingerprint(result.above(above))
            return fingerprint(result[block[0] : block[1], block[2] : block[3]] if block else result[:])

        return self.recorder.call("read", self.name, {"job": job, "block": block, "above": above}, act)

    def provenance(self, job: str) -> Call:
        def act() -> list[str]:
            return [one["digest"] for one in self.client.job(job).result(1).provenance["inputs"]]

        return self.recorder.call("provenance", self.name, {"job": job}, act)

    def inventory(self, limit: int | None = None) -> Call:
        def act() -> dict[str, Any]:
            jobs = {job.id: job.info.key for job in self.client.jobs(limit=limit)}
            return {"jobs": jobs, "cohorts": {one.id: one.info.user for one in self.client.cohorts()}}

        return self.recorder.call("inventory", self.name, {"limit": limit}, act)

    def pool(self) -> Call:
        def act() -> dict[str, str]:
            return {one.name: one.quarantined for one in self.client.workers() if one.quarantined}

        return self.recorder.call("quarantined", self.name, {}, act)

    def release(self, worker: str) -> Call:
        sent = {"worker": worker}
        return self.recorder.call("release", self.name, sent, lambda: self.client.release_worker(worker))


def described(cohort: Any) -> dict[str, Any]:
    return {"id": cohort.id, "shape": list(cohort.shape), "digest": cohort.info.digest}
