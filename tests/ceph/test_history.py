"""The history test on Ceph. KINMUL_CEPH_ROUNDS=N makes it long, and strikes kinmul's nodes too."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.ceph import faults, rig
from tests.cluster import Node, running
from tests.history import faults as node_faults
from tests.history.recorder import Recorder
from tests.history.short import judge, record

ROUNDS = int(os.environ.get("KINMUL_CEPH_ROUNDS", "0"))
SEED = int(os.environ.get("KINMUL_CEPH_SEED", "1"))


def test_every_promise_is_kept_while_the_daemons_of_ceph_are_struck(tmp_path: Path) -> None:
    path = tmp_path / "record.jsonl"
    with (
        rig.running() as ceph,
        running(workers=6, replicated=bool(ROUNDS), settings=ceph.new_bucket()) as cluster,
    ):

        def strike(recorder: Recorder, absent: Node) -> None:
            absent.freeze()
            for seed in range(SEED, SEED + max(1, ROUNDS)):
                with ThreadPoolExecutor(1) as beside:
                    storm = beside.submit(faults.storm, ceph, recorder, seed)
                    if ROUNDS:
                        node_faults.storm(cluster, recorder, True, absent, seed)
                    storm.result()

        record(cluster, strike, path, replicated=True, seed=SEED)  # so one daemon's loss excuses no stall
    judge(path)
