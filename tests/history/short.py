"""The short form: load, a storm, healing, the audit and the verdict, on this machine."""

import json
import time
from collections.abc import Callable
from pathlib import Path

from tests.cluster import Cluster, Node, running, wait_until
from tests.history.audit import audit, settle
from tests.history.faults import storm
from tests.history.figures import figures
from tests.history.load import Common, Habits, loaded
from tests.history.promises import broken
from tests.history.record import Fault, History, read
from tests.history.recorder import Recorder


def hold_to_the_promises(path: Path, *, replicated: bool, seed: int) -> None:
    with running(workers=6, replicated=replicated) as cluster:

        def strike(recorder: Recorder, absent: Node) -> None:
            storm(cluster, recorder, replicated, absent, seed)

        record(cluster, strike, path, replicated=replicated, seed=seed)
    judge(path)


def record(
    cluster: Cluster, strike: Callable[[Recorder, Node], None], path: Path, *, replicated: bool, seed: int
) -> None:
    """`strike` runs under load. It must freeze the worker that it is given, and heal all else."""
    recorder = Recorder(path)
    absent = cluster.workers[-1]  # stays frozen until every job has ended, so none can be waiting for it
    with loaded(
        cluster.url, cluster.token, recorder, replicated=replicated, habits=Habits(1200), seed=seed
    ) as load:
        more_jobs(load)
        frozen_at = time.time()
        strike(recorder, absent)
        more_jobs(load)
    settle(cluster.url, cluster.token, recorder)
    recorder.write(Fault("freeze", {absent.name: "worker"}, frozen_at, time.time()))
    forget_caches(cluster)
    audit(cluster.url, cluster.token, recorder)


def judge(path: Path) -> None:
    history = History(read(path))
    print(json.dumps(figures(history), indent=1))
    assert not broken(history), f"the record is {path}"


def more_jobs(load: Common) -> None:
    wanted = len(load.jobs) + 20
    wait_until(lambda: len(load.jobs) >= wanted, "twenty more jobs to be accepted")


def forget_caches(cluster: Cluster) -> None:
    for worker in cluster.workers:
        worker.wipe()
    for worker in cluster.workers:
        worker.restart()
    cluster.wait_for_state("live")
