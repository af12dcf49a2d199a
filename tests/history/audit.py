"""After the load: every job must end, and every cohort and table must read back."""

import secrets
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from tests.history.record import ENDED, History, Recorder, read
from tests.history.truth import Recipe
from tests.history.user import User

PATIENCE_S = 120
THREADS = 8


@contextmanager
def users_of(history: History, url: str, token: str, recorder: Recorder) -> Iterator[dict[str, User]]:
    """With new tokens, since a record holds no secret."""
    admin = User("admin", url, token, recorder, PATIENCE_S)
    users = {
        name: User(name, url, admin.client.replace_token(name), recorder, PATIENCE_S)
        for name in history.setting["users"]
    }
    try:
        for worker in admin.pool().got:
            admin.release(worker)
        yield users
    finally:
        for user in (admin, *users.values()):
            user.client.close()


def await_end(user: User, job: str, deadline: float) -> None:
    while (call := user.status(job)).ok and call.got["state"] not in ENDED and time.time() < deadline:
        time.sleep(0.5)


def settle(url: str, token: str, recorder: Recorder) -> None:
    """Waits for the jobs that have not been seen to end."""
    history, deadline = History(read(recorder.path)), time.time() + PATIENCE_S
    with users_of(history, url, token, recorder) as users:
        for life in history.jobs.values():
            if life.last["state"] not in ENDED:
                await_end(users[life.submission.user], life.id, deadline)


def audit(url: str, token: str, recorder: Recorder) -> None:
    """Empty the workers' folders first, or their caches will hide a cohort that the store has lost."""
    history = History(read(recorder.path))
    with users_of(history, url, token, recorder) as users, ThreadPoolExecutor(THREADS) as pool:
        recorder.call("audit", "admin", {}, lambda: None)
        owners = {life.id: life.submission.user for life in history.jobs.values()}
        for name, user in users.items():
            if (call := user.inventory()).ok:  # also has the jobs whose acceptance was never heard
                owners |= dict.fromkeys(call.got["jobs"], name)
        deadline = time.time() + PATIENCE_S
        list(pool.map(lambda job: read_back(users[owners[job]], job, deadline), owners))

        widths = {(call.user, Recipe(*call.sent["recipe"]).markers) for call in history.cohorts.values()}
        probes = {(name, markers): users[name].upload(Recipe(0, 48, markers)) for name, markers in widths}

        def probe(cohort: str) -> None:
            upload = history.cohorts[cohort]
            user, recipe = users[upload.user], Recipe(*upload.sent["recipe"])
            if user.cohort(cohort).ok and (other := probes[upload.user, recipe.markers]).ok:
                multiply(user, cohort, other.got["id"], recipe.missing)

        list(pool.map(probe, history.cohorts))


def read_back(user: User, job: str, deadline: float) -> None:
    await_end(user, job, deadline)
    user.read(job, timeout_s=max(1, deadline - time.time()))


def multiply(user: User, cohort: str, probe: str, missing: bool) -> None:
    """A cohort cannot be downloaded, but a changed one would give another product with 48 random samples."""
    options = {"reuse": False, **({"missing": "pairwise"} if missing else {})}
    sent = {"a": cohort, "b": probe, "key": secrets.token_hex(8), "kinship": missing, "options": options}
    if (call := user.submit(sent)).ok:
        read_back(user, call.got["id"], time.time() + PATIENCE_S)
