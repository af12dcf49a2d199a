"""Steady load: a few researchers, each with several threads, who do all that the interface offers."""

import contextlib
import random
import secrets
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import httpx

import kinmul
from tests.history.record import ENDED, Recorder
from tests.history.truth import Recipe
from tests.history.user import User

MARKERS = (96, 1_000, 9_000)  # the last needs more than 15 bits an entry
CODES = ((1, 2), (2, 1), (1, 3), (2, 2), (2, 3))
MINIMUM = 0.04421357  # no pair's kinship is exactly this
PATIENCE_S = 15  # short enough that some calls are given up, and their keys are used again
OPEN_JOBS = 3


@dataclass(frozen=True)
class Cohort:
    id: str
    user: str
    recipe: Recipe
    shared: bool


@dataclass(frozen=True)
class Job:
    id: str
    user: str
    sent: dict[str, Any]
    shape: tuple[int, int]


@dataclass
class Common:
    """What the threads know together. The lists only grow, so deleted things are asked for too."""

    url: str
    workers: int
    largest: int
    cohorts: list[Cohort] = field(default_factory=list)
    jobs: list[Job] = field(default_factory=list)
    deleted: set[str] = field(default_factory=set)
    stop: threading.Event = field(default_factory=threading.Event)


class Researcher:
    """One thread of a user's."""

    def __init__(self, user: User, token: str, common: Common, seed: str) -> None:
        self.user, self.token, self.common, self.random = user, token, common, random.Random(seed)
        self.open: list[Job] = []

    def run(self, pause_s: float) -> None:
        weights: dict[Callable[[], object], float] = {
            self.submit: 30,
            self.upload: 4,
            self.submit_again: 4,
            self.cancel: 2,
            self.read_early: 2,
            self.read_old: 6,
            self.delete: 2,
            self.look_at_cohort: 2,
            self.delete_cohort: 1,
            self.trespass: 5,
            lambda: self.user.inventory(limit=20): 1,
        }
        while not self.common.stop.wait(pause_s * self.random.uniform(0, 2)):
            self.random.choices(list(weights), list(weights.values()))[0]()
            self.follow()

    def follow(self) -> None:
        for job in list(self.open):
            call = self.user.status(job.id)
            if call.outcome == "not-found" or (call.ok and call.got["state"] in ENDED):
                self.open.remove(job)
                self.user.read(job.id)
                if job.shape[0] * job.shape[1] > 200_000 and self.random.random() < 0.8:
                    self.user.delete(job.id)  # or a long run would fill the store

    def upload(self) -> None:
        largest = self.common.largest
        small = round((largest / 3) ** self.random.random())
        samples = self.random.randint(largest // 2, largest) if self.random.random() < 0.35 else small
        missing = self.random.random() < 0.1
        recipe = Recipe(self.random.getrandbits(48), samples, self.random.choice(MARKERS), missing)
        if self.common.cohorts and self.random.random() < 0.2:
            recipe = self.random.choice(self.common.cohorts[-20:]).recipe  # the same bytes, as another cohort
        shared = self.random.random() < 0.25
        if (call := self.user.upload(recipe, shared)).ok:
            self.common.cohorts.append(Cohort(call.got["id"], self.user.name, recipe, shared))

    def submit(self) -> None:
        usable = [one for one in self.common.cohorts if one.shared or one.user == self.user.name]
        usable = [one for one in usable if one.id not in self.common.deleted]
        if not usable:
            return self.upload()
        if len(self.open) >= OPEN_JOBS:
            return None
        usable = usable[-8:] if self.random.random() < 0.7 else usable
        a = self.random.choice(usable)
        b = self.random.choice([one for one in usable if one.recipe.markers == a.recipe.markers])
        sent = {"a": a.id, "b": None if a == b else b.id, "key": secrets.token_hex(8), **self.choices(a, b)}
        while not (call := self.user.submit(sent)).answered and not self.common.stop.wait(0.5):
            pass
        if call.ok:
            job = Job(call.got["id"], self.user.name, sent, (a.recipe.samples, b.recipe.samples))
            self.open.append(job)
            self.common.jobs.append(job)
        return None

    def choices(self, a: Cohort, b: Cohort) -> dict[str, Any]:
        options: dict[str, Any] = {"reuse": self.random.random() < 0.3}
        draw, pool = self.random.random(), self.common.workers
        if draw < 0.12:
            options["scheme"] = "uncoded"
        elif draw < 0.45:
            p, q = self.random.choice([(p, q) for p, q in CODES if p * q < pool])
            options |= {"p": p, "q": q, "workers": self.random.randint(p * q + 1, min(pool, p * q + 3))}
        elif draw < 0.48:
            options |= {"p": pool, "q": 2, "workers": 2 * pool + 1, "reuse": False}  # more than there are
        missing = a.recipe.missing or b.recipe.missing
        kinship = missing or self.random.random() < 0.12
        if kinship:
            every_pair = a.recipe.samples * b.recipe.samples < 100_000 and self.random.random() < 0.5
            options |= {
                "min": None if every_pair else MINIMUM,
                "missing": "pairwise" if missing else "refuse",
            }
        return {"kinship": kinship, "options": options}

    def some_job(self, own: bool = True) -> Job | None:
        jobs = self.common.jobs[-60:] if self.random.random() < 0.5 else self.common.jobs
        jobs = [job for job in jobs if (job.user == self.user.name) == own]
        return self.random.choice(jobs) if jobs else None

    def submit_again(self) -> None:
        if job := self.some_job():
            self.user.submit(job.sent)

    def cancel(self) -> None:
        if self.open:
            self.user.cancel(self.open[-1].id)

    def read_early(self) -> None:
        if self.open:
            self.user.read(self.open[-1].id, timeout_s=0.05)

    def read_old(self) -> None:
        if job := self.some_job():
            block = [edge for size in job.shape for edge in sorted(self.random.sample(range(size + 1), 2))]
            self.user.read(job.id, None if job.sent["kinship"] else block, timeout_s=1)

    def delete(self) -> None:
        if job := self.some_job():
            self.user.delete(job.id)

    def look_at_cohort(self) -> None:
        if self.common.cohorts:
            self.user.cohort(self.random.choice(self.common.cohorts).id)

    def delete_cohort(self) -> None:
        """By preference one that a job in progress needs."""
        wanted = {job.sent["a"] for job in self.open}
        own = [one for one in self.common.cohorts if one.user == self.user.name]
        if own := [one for one in own if one.id in wanted] or own:
            cohort = self.random.choice(own)
            self.common.deleted.add(cohort.id)
            self.user.delete_cohort(cohort.id)

    def trespass(self) -> None:
        """Over plain HTTP, since the client would give up at the first step."""
        job = self.some_job(own=False)
        private = [one for one in self.common.cohorts if one.user != self.user.name and not one.shared]
        if not job or not private:
            return
        cohort = self.random.choice(private).id
        method, path, body = self.random.choice(
            [
                ("GET", f"jobs/{job.id}", None),
                ("GET", f"jobs/{job.id}/manifest", None),
                ("GET", f"jobs/{job.id}/timeline", None),
                ("POST", f"jobs/{job.id}/urls", {"chunks": [0]}),
                ("POST", f"jobs/{job.id}/cancel", None),
                ("DELETE", f"jobs/{job.id}", None),
                ("GET", f"cohorts/{cohort}/labels", None),
                ("PATCH", f"cohorts/{cohort}", {"shared": True}),
                ("DELETE", f"cohorts/{cohort}", None),
                ("POST", f"uploads/{cohort}/urls", {"chunks": [0]}),
                ("POST", "jobs", {"a": cohort, "b": cohort}),
            ]
        )
        token = self.token if self.random.random() < 0.9 else "km_forged"
        url = f"{self.random.choice(self.common.url.split(','))}/v1/{path}"
        sent = {"method": method, "path": path, "forged": token != self.token}
        self.user.recorder.call("trespass", self.user.name, sent, lambda: ask(method, url, body, token))


def ask(method: str, url: str, body: Any, token: str) -> int:
    headers = {"Authorization": f"Bearer {token}"}
    try:
        # Whose certificate it is does not matter to a trespasser.
        answer = httpx.request(
            method, url, json=body, headers=headers, verify=False, trust_env=False, timeout=2
        )
    except httpx.TransportError as error:
        raise kinmul.Unavailable(repr(error)) from error
    if answer.status_code == 503:
        raise kinmul.Unavailable(answer.text)
    return answer.status_code


def administer(admin: User, stop: threading.Event) -> None:
    """Lets quarantined workers back in, or drills would use up the pool."""
    while not stop.wait(3):
        if (call := admin.pool()).ok:
            for worker in call.got:
                admin.release(worker)


@contextlib.contextmanager
def loaded(
    url: str,
    token: str,
    recorder: Recorder,
    *,
    replicated: bool,
    users: int = 3,
    threads: int = 2,
    largest: int = 1200,
    pause_s: float = 0.2,
    seed: int = 0,
) -> Iterator[Common]:
    """Load for as long as the block lasts. The cluster must be whole when it begins."""
    admin = User("admin", url, token, recorder, PATIENCE_S)
    workers = [worker.name for worker in admin.client.workers()]
    names = [f"history-{secrets.token_hex(3)}" for _ in range(users)]
    tokens = {name: admin.client.add_user(name) for name in names}
    recorder.call(
        "begin", "admin", {}, lambda: {"users": names, "workers": workers, "replicated": replicated}
    )
    common = Common(url, len(workers), largest)
    people = [User(name, url, tokens[name], recorder, PATIENCE_S) for name in names]
    with ThreadPoolExecutor(users * threads + 1) as pool:
        running = [pool.submit(administer, admin, common.stop)]
        for number, user in enumerate(people * threads):
            researcher = Researcher(user, tokens[user.name], common, f"{seed}-{number}")
            running.append(pool.submit(researcher.run, pause_s))
        try:
            yield common
        finally:
            common.stop.set()
    for user in (admin, *people):
        user.client.close()
    for thread in running:
        thread.result()
