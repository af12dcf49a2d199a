"""How well a long job fills this machine: its busy cores, and where their CPU goes.

Each job runs cold and then warm. The CPU is that of the cluster's own processes, until the job is done.
With `--perf` it is also divided among the stages, by the library that each sample fell in.
It uses only the public client, so any version's Python can run it from this folder's parent.
"""

import argparse
import contextlib
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from subprocess import PIPE
from typing import Any

import numpy as np

import kinmul
from benchmarks import service
from benchmarks.commands import CORES
from benchmarks.inputs import write_bed
from benchmarks.service import Cluster
from benchmarks.until_read import TWINS, block_reader, connect, cpu_s, genotypes, processes

STAGES = {  # by a part of the library's path
    "arithmetic/": "product",
    "kinmul/check/": "check",
    "kinmul/protocol/": "packing",
    "libpython": "Python",
    "kallsyms": "system",
    "numcodecs": "Blosc",
    "blake3": "BLAKE3",
    "xxhash": "XXH3",
    "numpy": "numpy",
    "libssl": "TLS",
    "libcrypto": "TLS",
    "libc.so": "libc",
}
SAMPLES_S = 97
SLICES = 12  # of a job's time, for each of which the busy cores are printed

Job = tuple[Callable[[], Any], Callable[[Any], None]]  # how to submit it, and how to test its result


@contextlib.contextmanager
def profiled(cluster: Cluster) -> Iterator[None]:
    """Prints the cluster's CPU by stage, and its busy cores over time."""
    own = {each.pid for each in processes(cluster)}
    with tempfile.TemporaryDirectory() as folder:
        record = ["perf", "record", "-qaBN", f"-F{SAMPLES_S}", "-kmonotonic", f"-o{folder}/samples"]
        # perf records for as long as this shell runs, which is until its input is closed.
        with subprocess.Popen([*record, "sh", "-c", "echo; cat"], stdin=PIPE, stdout=PIPE) as perf:
            assert perf.stdout and perf.stdout.readline(), "perf did not start"
            began = time.monotonic()
            yield
            ended = time.monotonic()
        script = ["perf", "script", "-Fpid,time,ip,dso", f"-i{folder}/samples"]
        lines = subprocess.run(script, capture_output=True, text=True, check=True).stdout.splitlines()
    stages, slices = Counter[str](), Counter[int]()
    for pid, when, _, library in (line.split(maxsplit=3) for line in lines):
        if int(pid) in own and began <= (at := float(when.rstrip(":"))) < ended:
            stages[next((stage for part, stage in STAGES.items() if part in library), "rest")] += 1
            slices[int(SLICES * (at - began) / (ended - began))] += 1
    print(" ", ", ".join(f"{stage} {count / stages.total():.0%}" for stage, count in stages.most_common(9)))
    print("  busy:", *(round(slices[at] * SLICES / SAMPLES_S / (ended - began)) for at in range(SLICES)))


def measure(name: str, cluster: Cluster, job: Job, *, perf: bool) -> None:
    (submit, test), roles = job, dict.fromkeys(node["role"] for node in cluster["nodes"])
    with profiled(cluster) if perf else contextlib.nullcontext():
        before, began = {role: cpu_s(cluster, role) for role in roles}, time.monotonic()
        (running := submit()).wait()
        seconds = time.monotonic() - began
        used = Counter({role: round(cpu_s(cluster, role) - before[role]) for role in roles})
    plan, by_role = running.report()["plan"], ", ".join(f"{role} {s}" for role, s in used.most_common(3))
    busy, (height, width) = used.total() / seconds / CORES, plan["grain"]
    print(f"{name}: {seconds:.2f} s, {busy:.0%} busy, CPU {used.total()} ({by_role}), tiles {height}x{width}")
    test(running.result())
    running.delete()


def table(client: Any, samples: int, markers: int) -> Job:
    a, b = genotypes(samples, markers), genotypes(samples, markers)
    return partial(client.submit, client.upload(a), client.upload(b), reuse=False), block_reader(a, b)


def pairs(client: Any, samples: int, markers: int, minimum: float = 0.0442) -> Job:
    cohort = client.upload(genotypes(samples, markers, missing=0.01), missing="pairwise")

    def test(found: Any) -> None:
        assert found.read()["row"].tolist() == list(range(TWINS))

    return partial(client.kinship, cohort, min=minimum, missing="pairwise", reuse=False), test


def components(client: Any, samples: int, markers: int) -> Job:
    with service.folder() as folder:
        write_bed(folder / "a.bed", samples, markers, missing=0.01, drift=40)
        cohort = client.upload(folder / "a.bed", missing="pairwise")

    def test(found: Any) -> None:
        """The first two components are all but the same within each of the three populations."""
        scores, populations = found.scores[:, :2], np.arange(samples) // 100 % 3
        assert all((scores[populations == each].std(0) < scores.std(0) / 10).all() for each in range(3))

    compute = partial(kinmul.pca, cohort, client=client, missing="pairwise", reuse=False)
    return lambda: client.job(compute().outline.job), test


CASES = {"pca": components, "table": table, "pairs": pairs, "close": partial(pairs, minimum=0.177)}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m benchmarks.cores", description=__doc__)
    usual = ["table:40000x60000", "pairs:60000x175000"]
    parser.add_argument("cases", nargs="*", default=usual, help=f"KIND:SAMPLESxMARKERS, of {[*CASES]}")
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--set", action="append", default=[], help="as for `kinmul up`")
    parser.add_argument("--dir", help="where the cluster's folder goes, such as /dev/shm")
    parser.add_argument("--runs", type=int, default=2, help="of each job. The first is cold")
    parser.add_argument("--perf", action="store_true", help="needs perf, and the right to use `perf -a`")
    asked = parser.parse_args()
    options = "--workers", asked.workers, *(f"--set={each}" for each in asked.set)
    with service.folder(asked.dir) as home, service.running(home, *options) as pool:
        for case in asked.cases:
            kind, shape = case.split(":")
            prepared = CASES[kind](connect(pool), *map(int, shape.split("x")))
            for run in range(asked.runs):
                measure(f"{case} {'warm' if run else 'cold'}", pool, prepared, perf=asked.perf)
