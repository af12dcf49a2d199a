"""Times PCA of a stored cohort, coded and uncoded, on a healthy pool and with a holder frozen in mid-job.

It starts a service on this machine, and draws three populations. All runs must give the same bits.
"""

import argparse
import os
import signal
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import kinmul
from benchmarks.file_to_file import running, write_bed
from kinmul.planning.steps import LEADERS
from kinmul.protocol import models

FREEZE_AT = 8  # steps


def race(client: kinmul.Client, cohort: kinmul.Cohort, run: str, pcs: int) -> bytes:
    scheme, _, fault = run.partition("-")
    asked = {"reducer": "pca", "pcs": pcs, "missing": "pairwise", "reuse": False, "scheme": scheme}
    pids, frozen, began = {each.name: each.pid for each in client.workers()}, list[int](), time.monotonic()
    first_step_s: list[float] = []

    def watch(info: models.JobInfo) -> None:
        if info.steps_done:
            first_step_s.append(time.monotonic() - began)
        if fault and info.steps_done >= FREEZE_AT and not frozen:
            frozen.append(pids[info.workers[LEADERS]])
            os.kill(frozen[0], signal.SIGSTOP)

    job = client.submit_request(models.Submission(a=cohort.id, **asked))
    try:
        scores = job.result(watch=watch).scores
    finally:
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
    info, cpu_s = job.info, {kind: round(seconds) for kind, seconds in job.info.cpu_s.items()}
    print(
        f"{run}: {time.monotonic() - began:.1f} s, the first of {info.steps_done} steps by "
        f"{min(first_step_s, default=0):.1f} s; {info.plan.teams} x {info.plan.workers} holders; CPU {cpu_s}",
        flush=True,
    )
    while any(each.state != "live" for each in client.workers()):
        time.sleep(0.2)
    return scores.tobytes()


def main(argv: Sequence[str] | None = None) -> None:
    runs = ["polynomial", "uncoded", "polynomial-frozen", "uncoded-frozen"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, default=20_000)
    parser.add_argument("--markers", type=int, default=60_000)
    parser.add_argument("--pcs", type=int, default=10, help="two have structure")
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--runs", nargs="+", choices=runs, default=runs)
    options = parser.parse_args(argv)
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)  # under root, the ledger runs as another user
        write_bed(bed := Path(folder, "a.bed"), options.samples, options.markers, 0.01, 0, drift=40)
        with running(
            Path(sys.executable).with_name("kinmul"), Path(folder, "cluster"), options.workers
        ) as env:
            client = kinmul.connect(env["KINMUL_URL"], token=env["KINMUL_TOKEN"])
            cohort = client.upload(bed, missing="pairwise")
            if len({race(client, cohort, run, options.pcs) for run in options.runs}) > 1:
                raise SystemExit("the components differ")


if __name__ == "__main__":
    main()
