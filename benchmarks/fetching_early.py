"""Runs `benchmarks.main_job` from several checkouts in turn, against one cluster whose links are slow.

It needs root. The client and each worker have a network namespace, whose link the kernel limits. The cluster
is of this checkout. The client of an earlier one announces no job, so workers then fetch after the upload.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path

import numpy as np

import kinmul
from benchmarks.cut_off import INSIDE, wait_until
from benchmarks.service import folder
from benchmarks.shared_links import Switch
from benchmarks.slow_links import NETWORK, cluster


def run_small_jobs(client: kinmul.Client, pause_s: float) -> None:
    """One after the other, until the cluster ends."""
    calls = np.random.default_rng().integers(0, 3, (1000, 4000), np.int8)
    with contextlib.suppress(kinmul.KinmulError):
        cohort = client.upload(calls)
        while True:
            (job := client.submit(cohort, reuse=False)).wait()
            job.delete()
            time.sleep(pause_s)


def run(asked: argparse.Namespace, config: Path) -> None:
    switch = Switch(asked.machines + 1, asked.mb_s * 1e6, queue_ms=30)
    client = switch.machines.pop()
    with cluster(switch, config, workers_each=1):
        url, token = f"http://{NETWORK}.1:7000", tomllib.loads(config.read_text())["secrets"]["admin_token"]
        admin = kinmul.connect(url, token=token)
        wait_until(lambda: sum(each.state == "live" for each in admin.workers()) == asked.machines)
        if asked.small_pause_s is not None:
            other = kinmul.connect(url, token=admin.add_user("other"))
            threading.Thread(target=run_small_jobs, args=(other, asked.small_pause_s), daemon=True).start()
        environment = os.environ | {"KINMUL_URL": url, "KINMUL_TOKEN": token}
        for case in asked.cases:
            for checkout in asked.repeats * [each.absolute() for each in asked.checkouts]:
                argv = [checkout / ".venv/bin/python", "-m", "benchmarks.main_job", case, "--label", checkout]
                argv += ["--folder", config.parent / "client", "--out", config.parent]
                before = switch.received()
                subprocess.run([*client.enter, *argv], cwd=checkout, env=environment, check=True)
                print(f"{(switch.received() - before) / 1e9:.2f} GB came to the machines", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.fetching_early", description=__doc__)
    parser.add_argument("cases", nargs="+", help="as `benchmarks.main_job` takes them")
    parser.add_argument("--checkouts", nargs="+", type=Path, default=[Path()], help="each with its .venv")
    parser.add_argument("--machines", type=int, default=12, help="of one worker each")
    parser.add_argument("--mb-s", type=float, default=40, help="of each machine, each way")
    parser.add_argument("--small-pause-s", type=float, help="between small jobs that run beside it")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--dir", help="for the nodes' folders. Each run leaves its chunks in every cache")
    parser.add_argument("--keep", action="store_true", help="that folder, for its logs")
    asked = parser.parse_args()
    if INSIDE not in os.environ:
        again = [sys.executable, "-m", "benchmarks.fetching_early", *sys.argv[1:]]
        os.execvpe("unshare", ["unshare", "--net", *again], os.environ | {INSIDE: "1", "no_proxy": "*"})
    with folder(asked.dir, keep=asked.keep) as directory:
        run(asked, directory / "cluster.toml")


if __name__ == "__main__":
    main()
