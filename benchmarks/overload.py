"""Plays `benchmarks.traffic` on machines with slow links and empty caches, and says where the time went.

It needs root. Each machine is a network namespace, as in `benchmarks.shared_links`. Words that this program
does not know go to `benchmarks.traffic`. Run it twice with the same jobs: spread out, and then crowded.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tomllib
from collections import Counter
from pathlib import Path

import kinmul
from benchmarks import nodes, results
from benchmarks.cut_off import INSIDE, wait_until
from benchmarks.service import folder
from benchmarks.shared_links import Switch
from benchmarks.slow_links import NETWORK, cluster
from benchmarks.workload import CLASS_NAMES


def summary(run: results.Run, tasks: list[dict]) -> str:
    """`tasks` are the lines of the workers' waits.jsonl."""
    lines = [f"all jobs were done after {max(job.at + job.done_s for job in run.jobs):.1f} s"]
    for name in CLASS_NAMES:
        if seconds := [job.done_s - job.upload_s for job in run.jobs if job.size_class == name]:
            figures = statistics.median(seconds), results.percentile(seconds, 0.9), max(seconds)
            lines.append(
                "{}: {} jobs, median {:.2f} p90 {:.2f} worst {:.2f}".format(name, len(seconds), *figures)
            )
    ids, counts, cpu_s = {job.id for job in run.jobs}, Counter(), Counter()
    for task in (task for task in tasks if task["job"] in ids):
        counts[task["kind"], task["status"]] += 1
        cpu_s[task["kind"], task["status"]] += task["waits"]["cpu"]
    lines += [f"{' '.join(key)}: {counts[key]} tasks, {cpu_s[key]:.1f} CPU-seconds" for key in sorted(counts)]
    return "\n".join(lines)


def run(asked: argparse.Namespace, words: list[str], directory: Path) -> None:
    switch, config = Switch(asked.machines, asked.mb_s * 1e6, 30), directory / "cluster.toml"
    with cluster(switch, config, asked.workers_each) as machines:
        url, token = f"http://{NETWORK}.1:7000", tomllib.loads(config.read_text())["secrets"]["admin_token"]
        admin, count = kinmul.connect(url, token=token), asked.machines * asked.workers_each
        wait_until(lambda: sum(each.state == "live" for each in admin.workers()) == count)
        argv = [sys.executable, "-m", "benchmarks.traffic", "healthy", *words]
        argv += ["--out", str(directory), "--slow", "0"]  # which keeps every job's report
        subprocess.run(argv, env=os.environ | {"KINMUL_URL": url, "KINMUL_TOKEN": token})
        cpu_s = nodes.cpu_by_role(machines)["worker"]
        print(f"the workers received {switch.received() / 1e9:.2f} GB, and used {cpu_s:.0f} CPU-seconds")
    tiles = Counter()
    for path in directory.glob("0-healthy-kinmul/*.json"):
        tiles.update(json.loads(path.read_text())["report"]["tiles"])
    print(f"of {tiles['total']} tiles, {tiles['repeated']} were repeated and {tiles['decoded']} decoded")
    logs = (path.read_text().splitlines() for path in directory.rglob("waits.jsonl"))
    tasks = [json.loads(line) for lines in logs for line in lines]
    print(summary(results.load(directory / "0-healthy-kinmul-0.json"), tasks))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.overload", description=__doc__)
    parser.add_argument("--machines", type=int, default=6, help="of workers")
    parser.add_argument("--workers-each", type=int, default=2, help="of one core")
    parser.add_argument("--mb-s", type=float, default=100, help="of each machine, each way")
    parser.add_argument("--dir", help="for the nodes' folders, such as /dev/shm")
    parser.add_argument("--keep", action="store_true", help="those folders")
    asked, words = parser.parse_known_args()
    if INSIDE not in os.environ:
        again = [sys.executable, "-m", "benchmarks.overload", *sys.argv[1:]]
        os.execvpe("unshare", ["unshare", "--net", *again], os.environ | {INSIDE: "1", "no_proxy": "*"})
    traced = str(Path(__file__).with_name("traced"))
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.environ.get("PYTHONPATH"), traced]))
    with folder(asked.dir, keep=asked.keep) as directory:
        run(asked, words, directory)


if __name__ == "__main__":
    main()
