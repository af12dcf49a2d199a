"""After the load: every job must end, and every table must be archived, and all must read back."""

import secrets
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from tests.history import growing, trespass
from tests.history.record import ENDED, Call, History, read
from tests.history.recorder import Recorder
from tests.history.truth import Matrix, Recipe
from tests.history.user import User

TIMEOUT_S = 120
THREADS = 8
ERASED = 4  # tables that are watched as they leave the store


@contextmanager
def users_of(history: History, url: str, token: str, recorder: Recorder) -> Iterator[dict[str, User]]:
    """With new tokens, since a record holds no secret."""
    admin = User("admin", url, token, recorder, TIMEOUT_S)
    users = {
        name: User(name, url, admin.client.replace_token(name), recorder, TIMEOUT_S)
        for name in {*history.setting["users"], *(call.user for call in history.of("first batch"))}
    }
    try:
        for worker in admin.pool().got:
            admin.release(worker)
        yield users | {"admin": admin}
    finally:
        for user in (admin, *users.values()):
            user.client.close()


def await_end(user: User, job: str, deadline: float) -> Call:
    while (call := user.status(job)).ok and call.got["state"] not in ENDED and time.time() < deadline:
        time.sleep(0.5)
    return call


def settle(url: str, token: str, recorder: Recorder) -> None:
    """Waits for the jobs that have not been seen to end."""
    history, deadline = History(read(recorder.path)), time.time() + TIMEOUT_S
    with users_of(history, url, token, recorder) as users:
        for life in history.jobs.values():
            if life.last["state"] not in ENDED:
                await_end(users[life.submission.user], life.id, deadline)


def audit(url: str, token: str, recorder: Recorder) -> None:
    """Empty the workers' folders first, or their caches will hide a cohort that the store has lost."""
    history = History(read(recorder.path))
    with users_of(history, url, token, recorder) as users, ThreadPoolExecutor(THREADS) as pool:
        recorder.call("audit", "admin", {}, lambda: None)
        await_workers(users["admin"], history.pool)
        submissions = {life.id: life.submission for life in history.jobs.values()}
        for name in history.setting["users"]:
            if (call := users[name].inventory()).ok:  # also has the jobs whose acceptance was never heard
                known = {job: key for job, key in call.got["jobs"].items() if key in history.keys}
                submissions |= {job: history.keys[key] for job, key in known.items()}

        deadline = time.time() + TIMEOUT_S

        def look_at(job: str) -> None:
            user = users[submissions[job].user]
            if history.pool != history.setting["workers"]:
                give_up_if_too_wide(user, job, len(history.pool))
            read_back(user, job, deadline, history.matrix(submissions[job]))

        list(pool.map(look_at, submissions))
        for call in history.of("first batch"):
            if call.ok:
                growing.read_table(users[call.user], call.sent["name"], TIMEOUT_S, reuse=False)
        probes = probe_cohorts(history, users, pool)
        list(pool.map(lambda call: erase(users[call.user], call.got["id"], url), probes[:ERASED]))
        users["admin"].audit_log()


def await_workers(admin: User, workers: list[str]) -> None:
    deadline = time.time() + TIMEOUT_S
    while admin.absent_workers(workers).got and time.time() < deadline:
        time.sleep(1)


def give_up_if_too_wide(user: User, job: str, workers: int) -> None:
    """A backup may be restored into a smaller pool, where a job with a wider code rightly waits."""
    if (
        (call := user.status(job)).ok
        and call.got["state"] not in ENDED
        and call.got["plan"]["workers"] > workers
    ):
        user.cancel(job)


def read_back(user: User, job: str, deadline: float, matrix: Matrix | None = None) -> None:
    """The archive is waited for first, since reading would make it catch up."""
    if await_end(user, job, deadline).ok:
        user.archived(job, timeout_s=max(1, deadline - time.time()))
    user.read(job, timeout_s=max(1, deadline - time.time()), matrix=matrix)


def probe_cohorts(history: History, users: dict[str, User], pool: ThreadPoolExecutor) -> list[Call]:
    """A cohort cannot be downloaded, but a changed one would give another product with 48 random samples."""

    def upload_probe(name: str, markers: int) -> Call:
        return users[name].upload(Recipe(0, 48, markers))

    def multiply(upload: Call) -> Call | None:
        user, other = users[upload.user], probes[upload.user, upload.got["shape"][1]]
        if not (user.cohort(upload.got["id"]).ok and other.ok):
            return None
        missing = Recipe(*upload.sent["recipe"]).missing
        sent = {"a": upload.got["id"], "b": other.got["id"], "key": secrets.token_hex(8)}
        sent["reducer"] = "kinship" if missing else "table"
        sent["options"] = {"reuse": False, **({"missing": "pairwise"} if missing else {})}
        if (call := user.submit(sent)).ok:
            read_back(user, call.got["id"], time.time() + TIMEOUT_S)
        return call

    widths = {(call.user, call.got["shape"][1]) for call in history.cohorts.values()}
    probes = dict(zip(widths, pool.map(lambda width: upload_probe(*width), widths), strict=True))
    return [call for call in pool.map(multiply, history.cohorts.values()) if call and call.ok]


def erase(user: User, job: str, url: str) -> None:
    """A URL that was signed before a table was deleted shows when the table has left the store."""

    def act() -> list[int]:
        signed = trespass.signed_url(f"{url.split(',')[0]}/v1", job, user.token, TIMEOUT_S)
        before, deadline = fetch(signed), time.time() + TIMEOUT_S
        user.delete(job)
        while (after := fetch(signed)) == 200 and time.time() < deadline:
            time.sleep(0.5)
        return [before, after]

    def fetch(signed: str) -> int:
        return trespass.ask("GET", signed, timeout_s=TIMEOUT_S).status_code

    user.recorder.call("erase", user.name, {"job": job}, act)
