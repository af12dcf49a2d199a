"""Jobs of all kinds and shapes, one after another on an idle pool: the time each took beside its forecast.

A kind's first job has only the cost model behind its forecast, and the later ones what the pool has measured.
It uses only the public client, so any version's Python can run it from this folder's parent.
"""

import argparse
from collections.abc import Callable
from datetime import datetime
from functools import cache
from typing import Any

import kinmul
from benchmarks import service
from benchmarks.until_read import connect, genotypes

# How each is submitted, and the share of its calls that are missing.
KINDS: dict[str, tuple[Callable[[Any, Any, Any], Any], float]] = {
    "table": (lambda client, a, b: client.submit(a, b, reuse=False), 0),
    "above": (lambda client, a, b: client.above(a, b, threshold=1.6 * a.info.markers, reuse=False), 0),
    "pairs": (lambda client, a, _: client.kinship(a, min=0.0442, reuse=False), 0),
    "gappy": (lambda client, a, _: client.kinship(a, min=0.0442, missing="pairwise", reuse=False), 0.01),
    "grm": (lambda client, a, _: kinmul.grm(a, client, reuse=False, detach=True), 0),
    "sparse": (lambda client, a, _: kinmul.grm(a, client, sparse=0.05, reuse=False, detach=True), 0),
    "pca": (lambda client, a, _: client.job(kinmul.pca(a, 10, client, reuse=False).outline.job), 0),
}
SHAPES = ["16000x12000x60000", "2000x2000x60000", "20000x500x100000", "16000x16000x4000", "6000x6000x300000"]


def measure(client: Any, cohort: Callable[[int, int, float], Any], kind: str, shape: str) -> None:
    (submit, missing), (rows, columns, markers) = KINDS[kind], map(int, shape.split("x"))
    b = cohort(columns + 1, markers, 0) if kind in ("table", "above") else None
    (job := submit(client, cohort(rows, markers, missing), b)).wait()
    report = job.report()
    started, ended = (datetime.fromisoformat(report[at]) for at in ("started_at", "ended_at"))
    took_s, cpu_s = (ended - started).total_seconds(), sum(report["cpu_s"].values())
    ratio, why = took_s / report["forecast_s"], (report["slow_because"] or "")[4:24]
    print(
        f"{kind} {shape.replace('000x', 'k ')}: {took_s:.2f} s, x{ratio:.2f}, CPU {cpu_s:.0f} {why}".strip()
    )
    job.wait(archived=True)
    job.delete()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m benchmarks.forecasts", description=__doc__)
    parser.add_argument("--kinds", nargs="+", default=[*KINDS], choices=KINDS)
    parser.add_argument("--shapes", nargs="+", default=SHAPES, help="ROWSxCOLUMNSxMARKERS")
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--dir", help="where the cluster's folder goes, such as /dev/shm")
    asked = parser.parse_args()
    with service.folder(asked.dir) as home, service.running(home, "--workers", asked.workers) as pool:
        own = connect(pool)
        stored = cache(lambda *shape: own.upload(genotypes(*shape), missing="pairwise"))
        for each in asked.shapes:
            for name in asked.kinds:
                measure(own, stored, name, each)
