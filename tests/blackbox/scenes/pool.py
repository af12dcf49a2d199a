"""Jobs without a head, and crowds of tiny jobs beside a faulty machine."""

import time
from contextlib import ExitStack
from functools import partial

from scenes.beside import repeating


def headless(faults, how=None):
    """Every head is away from the middle of a large job on, and then a coordinator starts without one."""
    how, owed = how or faults.random.choice(["empty", "pause", "cut"]), faults.caller("no head")
    seen = faults.start_large(owed, *faults.largest_code(), "lagrange")
    with ExitStack() as away:
        for node in faults.cluster.role("head"):
            away.enter_context(faults.fault(node, how))
        if seen and owed.read(seen["id"], whole=True):
            owed.delete(seen["id"])
        faults.probe("no head")
        time.sleep(8)
        with faults.fault(faults.cluster.role("coordinator")[0], "kill"):
            pass
        faults.probe("no head")
    return how


def crowd(faults, drill=None):
    """Tiny jobs come so fast that each is one task, and one machine spoils its work."""
    drill = drill or faults.random.choice(["miscompute", "misread", "misstore", "misreduce", "misdecode"])
    owed, jobs = faults.caller("crowd"), []
    cohorts = [owed.upload(owed.recipe(owed.random.randint(10, 130), 1001)) for _ in range(6)]
    kinds = [{}, {}, {"reducer": "above", "minimum": 250}, {"reducer": "kinship"}]

    def submit(caller):
        pairs = (caller.random.choices(cohorts, [16, 8, 4, 2, 1, 1], k=2) for _ in range(6))
        burst = [caller.submit(*pair, **caller.random.choice(kinds), reuse=False) for pair in pairs]
        for job in filter(None, burst):
            jobs.append(job)
            caller.read(job, whole=True)
            caller.delete(job)

    with (
        repeating(*(partial(submit, faults.caller("crowd")) for _ in range(16))),
        faults.drilled(drill) as node,
    ):
        time.sleep(18)
    alone = sum(faults.world.jobs[job]["plan"]["workers"] == 1 for job in jobs)
    return f"{drill} on {node.name}: {alone} of {len(jobs)} had one task"
