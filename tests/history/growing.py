"""A researcher whose cohorts grow by batches. growth.py judges the record."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.history import lending
from tests.history.record import Call
from tests.history.truth import Recipe, fingerprint, genotypes
from tests.history.user import User

MARKERS = 1_000
BATCHES = 5  # of each cohort
PAUSE_S = 1


def grow(owner: User, twin: User, visitor: User, api: str, stop: threading.Event, seed: str) -> None:
    """Lends a cohort's first version, appends to it, and takes the share back at the last."""
    draw = random.Random(seed)
    while not stop.wait(PAUSE_S):
        batches = [Recipe(draw.getrandbits(48), draw.randint(3, 150), MARKERS) for _ in range(BATCHES)]
        if (first := upload(owner, name := f"growing-{batches[0].seed}", batches[0])).ok:
            lent = change_share(owner, "lend", first.got, name, visitor).ok
            for count in range(1, BATCHES):
                if stop.wait(PAUSE_S):
                    return
                with ThreadPoolExecutor(1) as beside:
                    if draw.random() < 0.5:  # the same batch at the same time, or an earlier one again
                        beside.submit(append, twin, name, draw.choice(batches[1 : count + 1]))
                    while not append(owner, name, batches[count]).ok and not stop.wait(PAUSE_S):
                        pass
                read_table(owner, name, timeout_s=15)
            if lent:
                change_share(owner, "take-back", first.got, name, visitor)
                lending.ask(visitor, "visit", api, first.got, f"cohorts/{first.got}/labels")


def upload(user: User, name: str, batch: Recipe) -> Call:
    sent = {"name": name, "batch": list(batch)}
    return user.recorder.call(
        "first batch", user.name, sent, lambda: user.client.upload(genotypes(batch), name).id
    )


def append(user: User, name: str, batch: Recipe) -> Call:
    def act() -> int:
        return user.client.append(name, genotypes(batch), key=f"batch-{batch.seed}").shape[0]

    return user.recorder.call("append", user.name, {"name": name, "batch": list(batch)}, act)


def read_table(user: User, name: str, timeout_s: float, reuse: bool = True) -> Call:
    """The cohort's table, which may take over the tiles of an earlier version's."""

    def act() -> str:
        return fingerprint(user.client.submit(name, reuse=reuse).result(timeout_s)[:])

    return user.recorder.call("grown table", user.name, {"name": name}, act)


def change_share(owner: User, op: str, first: str, name: str, visitor: User) -> Call:
    def act() -> None:
        cohort = owner.client.cohort(name)
        (cohort.share_with if op == "lend" else cohort.stop_sharing_with)(visitor.name)

    return owner.recorder.call(op, owner.name, {"subject": first}, act)
