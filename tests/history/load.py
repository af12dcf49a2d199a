"""Steady load: a few researchers, each with several threads, who do all that the interface offers."""

import contextlib
import itertools
import math
import random
import secrets
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import kinmul
from tests.history import growing, lending, real_size, trespass
from tests.history.record import ENDED, Call
from tests.history.recorder import Recorder
from tests.history.truth import MANY_MARKERS, Matrix, Recipe, filtered_apart, genotypes
from tests.history.user import User

CODES = ((1, 2), (2, 1), (1, 3), (2, 2), (2, 3))
MINIMUM = 0.04421357  # no pair's kinship is exactly this
MAF = 0.4512345  # nor any marker's frequency this, which leaves out some markers of a small cohort
TIMEOUT_S = 15  # short enough that some calls are given up, and their keys are used again
OPEN_JOBS = 3
MATRIX_CALLS = 2_000_000  # the formula of a relationship matrix is worked out at every reading
KEPT_ENTRIES = 500_000  # of a larger table, on average


@dataclass(frozen=True)
class Habits:
    """What the cohorts are like, and which codes are asked for."""

    largest: int  # samples
    small_share: float = 0.65  # the others have at least half as many
    markers: tuple[int, ...] = (96, 1_000, 9_000)  # the last needs more than 15 bits an entry
    recipes: float = math.inf  # after so many, cohorts repeat: the checker pays for each new pair
    code: tuple[int, int, int] | None = None  # p, q and N in place of the small codes
    hoards: bool = (
        False  # leaves tables unread, since reading would archive them, and goes on without the store
    )


HABITS = {
    "small": Habits(1600),
    "large": Habits(6000, small_share=0, markers=(9_000,), recipes=9, code=(16, 16, 300)),
    "wide": Habits(11_000, small_share=0, markers=(300,), recipes=6),  # what the planner gives to groups
    "hoarding": Habits(600, small_share=0, markers=(96,), hoards=True),
}


@dataclass(frozen=True)
class Cohort:
    id: str
    user: str
    recipe: Recipe
    shared: bool
    markers: int


@dataclass(frozen=True)
class Job:
    id: str
    user: str
    sent: dict[str, Any]
    shape: tuple[int, int]
    markers: int
    matrix: Matrix | None


@dataclass
class Common:
    """What the threads know together. The lists only grow, so deleted things are asked for too."""

    url: str
    admin_token: str
    workers: int
    habits: Habits
    visitor: User  # who is lent cohorts and results
    cohorts: list[Cohort] = field(default_factory=list)
    jobs: list[Job] = field(default_factory=list)
    gone: set[str] = field(default_factory=set)  # cohorts deleted, or no longer shared
    false_tokens: list[str] = field(default_factory=lambda: ["km_forged"])
    lent: dict[str, object] = field(default_factory=dict)  # the thread that lends each
    visits: list[lending.Visit] = field(default_factory=list)
    erased: list[str] = field(default_factory=list)  # cohorts that users who have left shared with everyone
    stop: threading.Event = field(default_factory=threading.Event)


class Researcher:
    """One thread of a user's."""

    def __init__(self, user: User, common: Common, seed: str) -> None:
        self.user, self.token, self.common, self.random = user, user.token, common, random.Random(seed)
        self.twin = User(
            user.name, ",".join(reversed(common.url.split(","))), user.token, user.recorder, TIMEOUT_S
        )
        self.open: list[Job] = []

    def run(self, pause_s: float) -> None:
        weights: dict[Callable[[], object], float] = {
            self.submit: 30,
            self.upload: 4,
            self.filter: 0.5,
            self.await_archive: 2,
            self.submit_again: 4,
            self.misuse_key: 1,
            self.cancel: 2,
            self.read_early: 2,
            self.read_old: 6,
            self.look_at_provenance: 1,
            self.delete: 2,
            self.look_at_cohort: 2,
            self.delete_cohort: 1,
            self.unshare: 0.5,
            self.trespass: 6,
            self.lend: 2,
            self.come_back_for_more: 2,
            self.misuse_url: 1,
            lambda: self.user.inventory(limit=20): 1,
        }
        if self.common.habits.hoards:
            weights = {self.submit: 30, self.upload: 0.3, self.delete: 2, self.delete_cohort: 0.2}
        with self.twin.client:
            while not self.common.stop.wait(pause_s * self.random.uniform(0, 2)):
                self.random.choices(list(weights), list(weights.values()))[0]()
                self.follow()

    def follow(self) -> None:
        for job in list(self.open):
            call = self.user.status(job.id)
            if call.outcome == "not-found" or (call.ok and call.got["state"] in ENDED):
                self.open.remove(job)
                if not self.common.habits.hoards:
                    self.user.read(job.id, matrix=job.matrix)
                if self.random.random() * math.prod(job.shape) > KEPT_ENTRIES:
                    self.user.delete(job.id)  # or a long run would fill the store

    def upload(self) -> None:
        habits = self.common.habits
        samples = self.random.randint(habits.largest // 2, habits.largest)
        if self.random.random() < habits.small_share:
            samples = round((habits.largest / 3) ** self.random.random())
        missing = self.random.random() < 0.1
        recipe = Recipe(self.random.getrandbits(48), samples, self.random.choice(habits.markers), missing)
        known = list(dict.fromkeys(one.recipe for one in self.common.cohorts if not one.recipe.maf))
        if known and (self.random.random() < 0.2 or len(known) >= habits.recipes):
            recipe = self.random.choice(known[-20:])  # the same bytes, as another cohort
        shared = self.random.random() < 0.25
        self.keep(self.user.upload(recipe, shared))

    def filter(self) -> None:
        recipe = Recipe(
            self.random.getrandbits(48), self.random.randint(50, 200), 96, self.random.random() < 0.3
        )
        if (parent := self.user.upload(recipe)).ok:
            self.keep(self.user.filter(parent.got["id"], recipe._replace(maf=MAF)))
            self.keep(parent)

    def keep(self, upload: Call) -> None:
        if upload.ok:
            recipe, shared, markers = (
                Recipe(*upload.sent["recipe"]),
                upload.sent["shared"],
                upload.got["shape"][1],
            )
            self.common.cohorts.append(Cohort(upload.got["id"], self.user.name, recipe, shared, markers))

    def submit(self) -> None:
        usable = [one for one in self.common.cohorts if one.shared or one.user == self.user.name]
        if self.random.random() < 0.9:
            usable = [one for one in usable if one.id not in self.common.gone]
        if not usable:
            return self.upload()
        if len(self.open) >= OPEN_JOBS:
            return None
        usable = usable[-8:] if self.random.random() < 0.7 else usable
        a = self.random.choice(usable)
        b = self.random.choice([one for one in usable if one.markers == a.markers])
        sent = {"a": a.id, "b": None if a == b else b.id, "key": secrets.token_hex(8), **self.choices(a, b)}
        if filtered_apart(a.recipe, b.recipe):
            self.user.submit(sent, op="mismatch")
            return None
        with ThreadPoolExecutor(1) as beside:
            if self.random.random() < 0.15:
                beside.submit(self.twin.submit, sent)  # the same key from two clients at once
            while not (call := self.user.submit(sent)).answered and not self.common.stop.wait(0.5):
                pass
        if call.ok:
            shape = a.recipe.samples, b.recipe.samples
            job = Job(
                call.got["id"], self.user.name, sent, shape, a.markers, Matrix.asked_for(sent, a.recipe)
            )
            self.open.append(job)
            self.common.jobs.append(job)
        return None

    def choices(self, a: Cohort, b: Cohort) -> dict[str, Any]:
        options: dict[str, Any] = {"reuse": self.random.random() < 0.3}
        missing, draw = a.recipe.missing or b.recipe.missing, self.random.random()
        reading = {"missing": "pairwise" if missing else "refuse"}
        if a == b and 20 <= a.recipe.samples <= min(1600, MATRIX_CALLS // a.markers) and draw < 0.25:
            method, minimum = self.random.choice(["gcta", "vanraden"]), self.random.choice([None, 0.05])
            options |= {"method": method, "minimum": minimum}
            return {"reducer": "grm", "options": options | reading | self.code()}
        if draw > 0.92:
            return {"reducer": "above", "options": options | reading | {"threshold": threshold(a.markers)}}
        if draw > 0.8 or (missing and draw > 0.4):
            every_pair = a.recipe.samples * b.recipe.samples < 100_000 and self.random.random() < 0.5
            options["min"] = None if every_pair else MINIMUM
            return {"reducer": "kinship", "options": options | reading | self.code()}
        return {"reducer": "table", "options": options | reading | self.code()}

    def code(self) -> dict[str, Any]:
        options: dict[str, Any] = {}
        draw, pool = self.random.random(), self.common.workers
        if draw < 0.12:
            options["scheme"] = "uncoded"
        elif draw < 0.45 and (code := self.common.habits.code):
            options |= dict(zip(("p", "q", "workers"), code, strict=True))
        elif draw < 0.45:
            p, q = self.random.choice([(p, q) for p, q in CODES if p * q < pool])
            options |= {"p": p, "q": q, "workers": self.random.randint(p * q + 1, min(pool, p * q + 3))}
        elif draw < 0.48:
            options |= {"p": pool, "q": 2, "workers": 2 * pool + 1, "reuse": False}  # more than there are
        elif draw < 0.56 and pool > 4:
            options["split_both"] = True
        return options

    def some_job(self, own: bool = True) -> Job | None:
        jobs = self.common.jobs[-60:] if self.random.random() < 0.5 else self.common.jobs
        jobs = [job for job in jobs if (job.user == self.user.name) == own]
        return self.random.choice(jobs) if jobs else None

    def submit_again(self) -> None:
        if job := self.some_job():
            self.user.submit(job.sent)

    def misuse_key(self) -> None:
        """For another kind of answer than it stood for."""
        if job := self.some_job():
            reducer = "table" if job.sent["reducer"] == "kinship" else "kinship"
            other = {"reducer": reducer, "options": {"missing": "pairwise"}}
            self.user.submit(job.sent | other, op="misuse-key")

    def cancel(self) -> None:
        if self.open:
            self.user.cancel(self.open[-1].id)

    def read_early(self) -> None:
        if self.open:
            job = self.open[-1].id
            url = f"{self.api()}/jobs/{job}/manifest"
            self.record(
                "manifest", {"job": job}, lambda: trespass.ask("GET", url, token=self.token).status_code
            )
            self.user.read(job, timeout_s=0.05, matrix=self.open[-1].matrix)

    def await_archive(self) -> None:
        if self.open and self.user.archived(self.open[0].id, timeout_s=1).ok:
            self.user.status(self.open[0].id)

    def read_old(self) -> None:
        if not (job := self.some_job()):
            return
        if job.sent["reducer"] != "table":
            self.user.read(job.id, timeout_s=1, matrix=job.matrix)
        elif self.random.random() < 0.2:
            self.user.read(job.id, timeout_s=1, above=threshold(job.markers))
        else:
            block = [edge for size in job.shape for edge in sorted(self.random.sample(range(size + 1), 2))]
            self.user.read(job.id, block, timeout_s=1)

    def look_at_provenance(self) -> None:
        if job := self.some_job():
            self.user.provenance(job.id)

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
            self.common.gone.add(cohort.id)
            self.user.delete_cohort(cohort.id)

    def unshare(self) -> None:
        if own := [one for one in self.common.cohorts if one.user == self.user.name and one.shared]:
            cohort = self.random.choice(own[-3:])
            self.common.gone.add(cohort.id)
            self.user.unshare(cohort.id)

    def trespass(self) -> None:
        job = self.some_job(own=False)
        private = [one for one in self.common.cohorts if one.user != self.user.name and not one.shared]
        if not job or not private:
            return
        cohort = self.random.choice(private).id
        false_token = self.random.choice(self.common.false_tokens[self.random.choice([0, -1]) :])
        token = self.random.choice([self.token] * 3 + [self.common.admin_token, false_token])
        requests = trespass.for_data(job.id, cohort)
        if token != self.common.admin_token:
            requests += trespass.for_control(job.id, cohort)
        method, path, body = self.random.choice(requests)
        sent = {"method": method, "path": path, "forged": token == false_token}
        self.record(
            "trespass", sent, lambda: trespass.ask(method, f"{self.api()}/{path}", body, token).status_code
        )

    def lend(self) -> None:
        own = [one for one in self.common.cohorts if one.user == self.user.name and not one.shared]
        cohorts = [(one.id, None) for one in own if one.recipe.samples >= 20]
        jobs = [(job.id, job.matrix) for job in self.common.jobs[-60:] if job.user == self.user.name]
        if fresh := [one for one in self.random.choice([cohorts, jobs]) if one[0] not in self.common.lent]:
            subject, matrix = fresh[-1]
            if self.common.lent.setdefault(subject, self) is self:
                visits = lending.lend(
                    self.user, self.common.visitor, subject, self.api(), self.random, matrix
                )
                self.common.visits.extend(visits)

    def come_back_for_more(self) -> None:
        if self.common.visits:
            lending.ask(self.common.visitor, "visit", self.api(), *self.random.choice(self.common.visits))
        if self.common.erased:
            path = f"cohorts/{self.random.choice(self.common.erased)}/labels"
            sent, url = {"method": "GET", "path": path, "forged": False}, f"{self.api()}/{path}"
            self.record("trespass", sent, lambda: trespass.ask("GET", url, token=self.token).status_code)

    def misuse_url(self) -> None:
        if job := self.some_job():
            misuse = self.random.choice(trespass.MISUSES)
            sent = {"job": job.id, "misuse": misuse}
            self.record(
                "misuse-url", sent, lambda: trespass.misuse_url(self.api(), job.id, self.token, misuse)
            )

    def api(self) -> str:
        return f"{self.random.choice(self.common.url.split(','))}/v1"

    def record(self, op: str, sent: dict[str, Any], act: Callable[[], Any]) -> None:
        self.user.recorder.call(op, self.user.name, sent, act)


def threshold(markers: int) -> int:
    """Few entries lie above it."""
    return markers + 3 * math.isqrt(markers) if markers < MANY_MARKERS else round(1.4 * markers)


def administer(admin: User, common: Common) -> None:
    """Keeps replacing a token. Lets quarantined workers back in, or drills would use up the pool."""
    name = f"history-{secrets.token_hex(3)}"
    token = admin.client.add_user(name)

    def replace_token() -> None:
        nonlocal token
        old, token = token, admin.client.replace_token(name)
        common.false_tokens.append(old)

    def come_and_go() -> None:
        """A user renews their token, shares a cohort with everyone, and is erased."""
        first = admin.client.add_user(guest := f"guest-{secrets.token_hex(4)}")
        with kinmul.connect(common.url, token=first, timeout=TIMEOUT_S) as client:
            renewed = client.renew_token().token
        with kinmul.connect(common.url, token=renewed, timeout=TIMEOUT_S) as client:
            cohort = client.upload(genotypes(Recipe(0, 8, 96)), shared=True).id
        common.false_tokens.append(first)
        admin.client.revoke_user(guest)
        common.false_tokens.append(renewed)
        admin.client.erase_user(guest)
        common.erased.append(cohort)

    for turn in itertools.takewhile(lambda _: not common.stop.wait(3), itertools.count()):
        admin.recorder.call("replace-token", admin.name, {}, replace_token)
        if turn % 10 == 0:
            admin.recorder.call("come-and-go", admin.name, {}, come_and_go)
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
    habits: Habits | None,
    pause_s: float = 0.2,
    seed: int = 0,
) -> Iterator[Common]:
    """Load for as long as the block lasts. The cluster must be whole when it begins.

    Without habits, each thread has jobs of real size.
    """
    admin = User("admin", url, token, recorder, TIMEOUT_S)
    workers = [worker.name for worker in admin.client.workers()]
    names = [f"history-{secrets.token_hex(3)}" for _ in range(users)]
    tokens = {name: admin.client.add_user(name) for name in names}
    recorder.call(
        "begin", "admin", {}, lambda: {"users": names, "workers": workers, "replicated": replicated}
    )
    guest = f"visitor-{secrets.token_hex(3)}"
    visitor = User(guest, url, admin.client.add_user(guest), recorder, TIMEOUT_S)
    common = Common(url, token, len(workers), habits or HABITS["small"], visitor)
    people = [User(name, url, tokens[name], recorder, TIMEOUT_S) for name in names]
    own_token = admin.client.add_user(grower := f"grower-{secrets.token_hex(3)}")
    growers = [User(grower, url, own_token, recorder, TIMEOUT_S) for _ in range(2)]
    with ThreadPoolExecutor(users * threads + 2) as pool:
        running = [pool.submit(administer, admin, common)]
        if habits and not habits.hoards:
            api = f"{url.split(',')[0]}/v1"
            running.append(pool.submit(growing.grow, *growers, visitor, api, common.stop, f"{seed}-grower"))
        for number, user in enumerate(people * threads):
            if habits:
                running.append(pool.submit(Researcher(user, common, f"{seed}-{number}").run, pause_s))
            else:
                running.append(
                    pool.submit(real_size.research, user, common.stop, pause_s, f"{seed}-{number}")
                )
        try:
            yield common
        finally:
            common.stop.set()
    for user in (admin, visitor, *growers, *people):
        user.client.close()
    for thread in running:
        thread.result()
