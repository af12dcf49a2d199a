"""The public client, with every call and its answer written down."""

import hashlib
from typing import Any

import kinmul
from kinmul.protocol.models import Submission
from tests.blackbox.calls import pages
from tests.history.record import Call
from tests.history.recorder import Recorder
from tests.history.truth import REAL_SIZE, Matrix, Recipe, fingerprint, genotypes, projected

REPORTED = (
    *("id", "key", "user", "a", "b", "state", "plan", "owner", "epoch", "stripes", "stripes_done"),
    *("waiting_for", "quarantined", "reused", "repairing", "error", "tiles"),
)


def report(job: Any) -> dict[str, Any]:
    return job.info.model_dump(mode="json", include=set(REPORTED))


class User:
    def __init__(self, name: str, url: str, token: str, recorder: Recorder, timeout_s: float) -> None:
        self.name, self.token, self.recorder = name, token, recorder
        self.client = kinmul.connect(url, token=token, timeout=timeout_s)

    def upload(self, recipe: Recipe, shared: bool = False) -> Call:
        def act() -> dict[str, Any]:
            reading = {"missing": "pairwise"} if recipe.missing else {}
            return described(self.client.upload(genotypes(recipe), shared=shared, **reading))

        return self.recorder.call("upload", self.name, {"recipe": list(recipe), "shared": shared}, act)

    def filter(self, parent: str, recipe: Recipe) -> Call:
        """Written down as the upload of what it must come to. With a name, it outlives its parent."""

        def act() -> dict[str, Any]:
            return described(self.client.cohort(parent).filter(f"filtered-{recipe.seed}", maf=recipe.maf))

        return self.recorder.call("upload", self.name, {"recipe": list(recipe), "shared": False}, act)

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
        """`sent` has a, b, key, reducer and options."""
        methods = {"table": self.client.submit, "kinship": self.client.kinship, "above": self.client.above}

        def act() -> dict[str, Any]:
            asked = {name: sent[name] for name in ("a", "b", "key")} | sent["options"]
            if sent["reducer"] == "grm":
                return report(self.client.submit_request(Submission(reducer="grm", **asked)))
            return report(methods[sent["reducer"]](**asked))

        return self.recorder.call(op, self.name, sent, act)

    def status(self, job: str) -> Call:
        return self.recorder.call("status", self.name, {"job": job}, lambda: report(self.client.job(job)))

    def cancel(self, job: str) -> Call:
        return self.recorder.call("cancel", self.name, {"job": job}, lambda: self.client.job(job).cancel())

    def delete(self, job: str) -> Call:
        return self.recorder.call("delete", self.name, {"job": job}, lambda: self.client.job(job).delete())

    def read(
        self,
        job: str,
        block: list[int] | None = None,
        timeout_s: float = 60,
        above: int | None = None,
        matrix: Matrix | None = None,
    ) -> Call:
        """Through a new handle, so that nothing comes from the client's memory."""

        def act() -> str | dict[str, Any]:
            result = (handle := self.client.job(job)).result(timeout_s)
            if matrix:
                entries = result.to_numpy() if matrix.minimum is None else result.read()
                bits, rounding = hashlib.sha256(entries.tobytes()), result.provenance["rounding"]
                declared = rounding["error"] if rounding else 0
                return {"bits": bits.hexdigest()[:32], "error": matrix.error(entries), "declared": declared}
            if hasattr(result, "read"):
                return fingerprint(result.read())
            if result.shape[0] * result.shape[1] * handle.info.markers >= REAL_SIZE:
                return projected(result)
            if above is not None:
                return fingerprint(result.above(above))
            return fingerprint(result[block[0] : block[1], block[2] : block[3]] if block else result[:])

        return self.recorder.call("read", self.name, {"job": job, "block": block, "above": above}, act)

    def archived(self, job: str, timeout_s: float) -> Call:
        def act() -> None:
            self.client.job(job).wait(timeout_s, archived=True)

        return self.recorder.call("archived", self.name, {"job": job}, act)

    def provenance(self, job: str) -> Call:
        def act() -> list[str]:
            return [one["digest"] for one in self.client.job(job).result(1).provenance["inputs"]]

        return self.recorder.call("provenance", self.name, {"job": job}, act)

    def inventory(self, limit: int | None = None) -> Call:
        def act() -> dict[str, Any]:
            found = self.client.jobs(limit=limit) if limit else pages(self.client.jobs)
            jobs = {job.id: job.info.key for job in found}
            return {"jobs": jobs, "cohorts": {one.id: one.info.user for one in self.client.cohorts()}}

        return self.recorder.call("inventory", self.name, {"limit": limit}, act)

    def pool(self) -> Call:
        def act() -> dict[str, str]:
            return {one.name: one.quarantined for one in self.client.workers() if one.quarantined}

        return self.recorder.call("quarantined", self.name, {}, act)

    def absent_workers(self, expected: list[str]) -> Call:
        def act() -> list[str]:
            there = (one.name for one in self.client.workers() if one.state in ("live", "slow"))
            return sorted(set(expected).difference(there))

        return self.recorder.call("absent", self.name, {}, act)

    def audit_log(self) -> Call:
        def act() -> list[tuple[str | None, str, str]]:
            found = pages(self.client.audit_log, everyone=True)
            return list({(entry.actor, entry.action, entry.subject) for entry in found})

        return self.recorder.call("audit-log", self.name, {}, act)

    def release(self, worker: str) -> Call:
        sent = {"worker": worker}
        return self.recorder.call("release", self.name, sent, lambda: self.client.release_worker(worker))


def described(cohort: Any) -> dict[str, Any]:
    return {"id": cohort.id, "shape": list(cohort.shape), "digest": cohort.info.digest}
