"""Prints where each run of `benchmarks.main_job` spent its time, as Markdown.

It takes a folder for each machine, named as its host. Each has machine.jsonl from `benchmarks.machine_log`,
and may have its workers' stages.jsonl (see traced/sitecustomize.py), the client's runs.jsonl, and small.jsonl
from `benchmarks.many_machines`. All may be compressed by xz.
"""

import argparse
import json
import lzma
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

ROLES = "client", "worker", "gateway", "store", "coordinator", "ledger", "etcd", "head"
AWAITED = {  # what a task waits for in each stage
    **dict.fromkeys(("index", "fetch", "load"), "inputs"),
    "piece": "a peer's tile",
    "sync": "the disk",
    "room": "memory",
}
Record = dict[str, Any]


def lines(folder: Path, name: str) -> list[Record]:
    found = []
    for path in folder.glob(f"{name}.jsonl*"):
        with (lzma.open if path.suffix == ".xz" else open)(path, "rt") as file:
            found += [json.loads(line) for line in file if line.endswith("\n")]
    return found


class Machine:
    def __init__(self, folder: Path) -> None:
        self.name, (self.limits, *samples) = folder.name, lines(folder, "machine")
        self.cores, self._stages = self.limits["cores"], lines(folder, "stages")
        self._series = {name: np.array([line.get(name, 0) for line in samples]) for name in samples[-1]}
        self.roles = [role for role in ROLES if role in self._series]

    def grown(self, name: str, start: Any, end: Any) -> Any:
        """Returns by how much a counter grew between two times, or between two arrays of times."""
        times = self._series["time"]
        values = self._series.get(name, 0 * times)
        return np.interp(end, times, values) - np.interp(start, times, values)

    def core_seconds(self, start: float, end: float) -> Counter[str]:
        """Divides all cores' time among what used it. Idle time goes to what the tasks then waited for."""
        used = Counter({name: self.grown(name, start, end) for name in (*self.roles, "iowait", "steal")})
        used["system and tunnel"] = self.grown("busy", start, end) - sum(used[role] for role in self.roles)
        unexplained = self.cores * (end - start) - used.total()
        half = np.median(np.diff([line["time"] for line in self._stages] or [0, 0])) / 2
        for line in self._stages:
            if start <= line["time"] < end:
                span = line["time"] - half, line["time"] + half
                idle = 2 * half * self.cores - sum(self.grown(n, *span) for n in ("busy", "iowait", "steal"))
                waiting = {stage: line[stage] for stage in AWAITED if stage in line}
                for stage, count in (waiting or {"": 1}).items():
                    cause = AWAITED.get(stage, "few tasks")
                    used[f"idle: {cause}"] += max(0, idle) * count / (sum(waiting.values()) or 1)
                unexplained -= max(0, idle)
        used["idle" if "client" in self.roles else "idle: no task"] = unexplained
        return used


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in head, ["---"] * len(head), *rows:
        print("|", " | ".join(f"{x:.2f}" if isinstance(x, float) else str(x) for x in row), "|")
    print()


def transfers(run: Record) -> Iterator[tuple[str, str, float, float, bool]]:
    """Yields the phase, gateway, start and end of each request for chunks or tiles, and its success."""
    for method, host, path, began, ended, _, status in run["requests"]:
        if path.startswith(("/uploads/", "/tables/")):
            yield "upload" if method == "PUT" else "read", host, began, ended, status == 200


def endings(run: Record) -> dict[str, tuple[float, dict[str, float]]]:
    """Returns for each phase its start, and when each machine ended its last piece of it."""
    pieces = defaultdict(list)
    for phase, host, began, ended, was_met in transfers(run):
        if was_met:
            pieces[phase].append((ended, began, host))
    for worker, kind, began, ended, outcome in run["tasks"]:
        if kind in ("multiply", "check") and outcome in ("done", "passed"):
            pieces[kind].append((ended, began, worker.rsplit("-", 1)[0]))
    return {
        phase: (min(began for _, began, _ in each), {host: ended for ended, _, host in sorted(each)})
        for phase in ("upload", "multiply", "check", "read")
        if (each := pieces[phase])
    }


def least_seconds(run: Record, pool: Sequence[Machine], client: Machine) -> dict[str, float]:
    """A screened job leaves out most multiply-adds, so its products' own CPU stands in for them."""
    job, limits = run["job"], run["limits"]
    if job["reducer"] == "table":
        kernel_s = np.prod(job["shape"]) * job["markers"] / sum(each.limits["kernel"] for each in pool)
    else:
        kernel_s = job["cpu_s"]["multiply"] / sum(each.cores for each in pool)
    return {
        "link out": run["packed_bytes"] / limits.get("link_out", np.inf),
        "kernel": kernel_s,
        "link in": job["table_bytes"] / limits.get("link_in", np.inf),
        "disk": run["answer_bytes"] / client.limits["disk"],
    }


def load(machines: Sequence[Machine], start: float, end: float) -> list[str]:
    used = Counter[str]()
    for each in machines:
        used.update(each.core_seconds(start, end))
    shares = (f"{name} {s / used.total():.0%}" for name, s in used.most_common() if s > used.total() / 100)

    def rates(name: str, scale: float = 1) -> str:
        each = [scale * machine.grown(name, start, end) / (end - start) for machine in machines]
        return f"{np.mean(each):.0f}" + (f" ({max(each):.0f})" if machines[1:] else "")

    return [", ".join(shares), rates("sent"), rates("received"), rates("written"), rates("disk_busy", 100)]


def describe(last: Machine, pool: Sequence[Machine], start: float, end: float) -> str:
    """Compares the last machine with the median one, which shows whether it was slower, busier or waiting."""

    def against_median(name: str) -> float:
        return last.grown(name, start, end) / (np.median([m.grown(name, start, end) for m in pool]) or np.nan)

    kernel = last.limits["kernel"] / np.median([each.limits["kernel"] for each in pool])
    busy = last.grown("busy", start, end) / last.cores / (end - start)
    return (
        f"{'+'.join(last.roles)}: {busy:.0%} busy. Against the median, kernel {kernel:.2f}, "
        f"worker's CPU {against_median('worker'):.2f}, bytes in {against_median('received'):.2f}"
    )


def report(run: Record, machines: dict[str, Machine], small: Sequence[Record]) -> None:
    zero, whole, job = run["began"], run["ended"] - run["began"], run["job"]
    pool = [each for each in machines.values() if "worker" in each.roles]
    clients = [each for each in machines.values() if "client" in each.roles]
    least = least_seconds(run, pool, clients[0])
    limit = least["link out"] + max(least["kernel"], least["link in"], least["disk"])
    print(f"### {run['case']} {run['label']}: {whole:.1f} s, {'right' if run['right'] else 'WRONG'}\n")
    print(
        f"The limit is {limit:.1f} s, the first of these and the longest of the others:",
        ", ".join(f"{name} {seconds:.1f}" for name, seconds in least.items()) + ".",
        f"The job was accepted at {run['accepted'] - zero:.1f} s and done at {run['done'] - zero:.1f}.",
        f"The pool was held for {whole * sum(each.cores for each in pool) / 3600:.1f} core-hours.\n",
    )
    tails, loads = [], []
    for phase, (start, ends) in endings(run).items():
        half, most, last = np.quantile(list(ends.values()), [0.5, 0.9, 1])
        slowest = machines.get(max(ends, key=ends.__getitem__))
        why = describe(slowest, pool, start, last) if slowest else ""
        tails.append([phase, len(ends), *(moment - zero for moment in (start, half, most, last)), why])
        if phase != "check":
            loads += [[phase, "pool", *load(pool, start, most)], ["", "client", *load(clients, start, most)]]
    table(["phase", "machines", "began", "half", "90%", "last", "the last machine"], tails)
    table(["until 90%", "", "cores", "MB/s out (most)", "in", "written", "disk busy, %"], loads)
    waits = defaultdict(list)
    for phase, _, began, ended, _ in transfers(run):
        waits[f"of the {phase}"].append(ended - began)
    waits["a small job beside"] = [each["read"] for each in small if 0 <= each["began"] - zero < whole]
    rows = [[name, len(each), *np.quantile(each, [0.5, 0.99, 1])] for name, each in waits.items() if each]
    table(["request", "count", "median", "p99", "worst"], rows)
    print("Plan {p}x{q}/{workers} x{teams} {grain}.".format(**job["plan"]), "Tiles", job["tiles"], "\n")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.time_table", description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    folders = parser.parse_args().folders
    machines = {folder.name: Machine(folder) for folder in folders}
    small = [line for folder in folders for line in lines(folder, "small") if "began" in line]
    for run in (line for folder in folders for line in lines(folder, "runs")):
        report(run, machines, small)


if __name__ == "__main__":
    main()
