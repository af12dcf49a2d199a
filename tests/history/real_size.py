"""One researcher with cohorts of real size, who has one job at a time."""

import itertools
import random
import secrets
import threading

from tests.history.record import ENDED
from tests.history.truth import Recipe
from tests.history.user import User

MARKERS = 60_000
SAMPLES = (2_000, 15_000, 15_000, 45_000)
# By their places in SAMPLES: a lookup, two medium jobs (10^13 multiply-adds) and a large one (10^14).
PRODUCTS = ((0, 3), (1, 2), (1, None), (3, None))
KEPT = 3  # tables, for the audit; the others would fill the store


def research(user: User, stop: threading.Event, pause_s: float, seed: str) -> None:
    draw, cohorts = random.Random(seed), []
    for samples in SAMPLES:
        recipe = Recipe(draw.getrandbits(48), samples, MARKERS)
        while not (call := user.upload(recipe)).ok:
            if stop.wait(1):
                return
        cohorts.append(call.got["id"])
    for number, (a, b) in enumerate(itertools.cycle(PRODUCTS)):
        sent = {"a": cohorts[a], "b": b and cohorts[b], "key": secrets.token_hex(8), "reducer": "table"}
        while not (call := user.submit(sent | {"options": {"reuse": False}})).answered and not stop.wait(0.5):
            pass
        if call.ok:
            follow(user, call.got["id"], stop)
            if number >= KEPT:
                user.delete(call.got["id"])
        if stop.wait(pause_s):
            return


def follow(user: User, job: str, stop: threading.Event) -> None:
    while not ((call := user.status(job)).ok and call.got["state"] in ENDED) and not stop.wait(1):
        pass
    while not user.read(job).answered and not stop.wait(1):
        pass
