"""Sparse answers that turn out large: in a store that is nearly full, and in tasks that must be split."""

import re
import time
import uuid
from contextlib import contextmanager
from functools import partial

import numpy as np
import truth
from scenes.beside import repeating
from scenes.gateways import signed_tiles
from scenes.uploads import strike_node

ROW_BYTES = 1000
STEPS = 40  # in which the room returns, each of a third of an answer


def keeping(world, a, b, share):
    """A request whose minimum keeps about this share of the table."""
    left, right = (np.maximum(truth.genotypes(world.cohorts[id]["recipe"])[:300], 0) for id in (a, b))
    minimum = max(1, int(np.quantile(truth.product(left, right), 1 - share)))
    return {"a": a, "b": b, "reducer": "above", "minimum": minimum, "reuse": False}


@contextmanager
def reserved(faults, step_bytes):
    """Uploads that are only begun take all the room. Gives a function that frees one step of it."""
    trials, began, held = faults.trials, faults.record.now(), []

    def reserve(token, size):
        shape = {"key": uuid.uuid4().hex, "samples": max(1, size // ROW_BYTES), "markers": 4 * ROW_BYTES}
        if (answer := trials.ask(token, "POST", "/uploads", shape)).is_success:
            held.append((token, answer.json()["id"]))
        return answer.is_success

    def free():
        token, upload = held.pop(0)
        trials.ask(token, "DELETE", f"/uploads/{upload}").raise_for_status()

    try:
        token = trials.user()[1]
        assert all(reserve(token, step_bytes) for _ in range(STEPS))
        for _ in range(5):  # one user may take only four fifths of what is free
            token, size = trials.user()[1], 1 << 34
            while (size := size // 2) > step_bytes // 2:
                reserve(token, size)
        yield free
    finally:
        while held:
            free()
        faults.record.note("fault", t0=began, node="all", role="store", how="full")


def cramped(faults):
    """Six growing answers meet a full store whose room returns bit by bit, while their holders fail."""
    owed, probe, token = faults.caller("grown"), faults.caller(None), faults.world.tokens["probe"]
    request = keeping(faults.world, *faults.large_cohorts(), 0.45)
    owed.finish(first := owed.submit(**request))
    size = owed.client.job(first).info.table_bytes
    owed.delete(first)
    with reserved(faults, size // 3) as free:
        jobs, waited = [owed.submit(**request) for _ in range(6)], set()
        with repeating(partial(strike_node, faults, "worker", ["empty", "pause"], 8)):
            for _ in range(STEPS):
                free()
                time.sleep(0.7)
                seen = [each for each in map(probe.look, jobs) if each and each["state"] == "running"]
                waited |= {each["id"] for each in seen if "room" in (each["waiting_for"] or "")}
    restarted = 0
    for job in jobs:
        if owed.read(job, whole=True):  # the form of a URL is no promise, and only tells what the run has met
            restarted += bool(re.search(f"/{job}_", signed_tiles(faults.world, token, job)[0]))
    for job in jobs[2:]:
        owed.delete(job)
    return f"of {size:,} bytes: {len(waited)} stopped for room, {restarted} started again"


def overflowing(faults):
    """A third of all pairs are kept, and holders fail. Tasks overflow if `worker.tile_bytes` is 4e6."""
    owed, jobs = faults.caller("grown"), []
    a, b = (owed.upload((owed.random.getrandbits(40) | 1, size, 67, False, None)) for size in (6000, 5000))
    _, *counts = truth.pair_counts(
        *(truth.genotypes(faults.world.cohorts[id]["recipe"])[:300] for id in (a, b))
    )
    minimum = float(np.nanquantile(truth.kinship(*counts), 0.67))
    request, split = {"a": a, "b": b, "reducer": "kinship", "minimum": minimum, "reuse": False}, 0
    with repeating(partial(strike_node, faults, "worker", ["empty", "pause"], 3)):
        for code in {}, {"p": 1, "q": 2, "workers": 3}, {"p": 1, "q": 1, "workers": 2}:
            owed.finish(job := owed.submit(**request, **code))
            split += sum(span.outcome == "split" for span in owed.client.job(job).timeline())
            jobs.append(job)
    for job in jobs:
        owed.read(job, whole=True)
    for id in (*jobs, a, b):
        owed.delete(id)
    return f"{split} tasks were split"
