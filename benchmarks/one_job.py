"""Times one product on several contenders in turn, each time on a pair never multiplied before.

Contenders: kinmul, split-both, uncoded, self (A·Aᵀ), numpy, numpy-1 (one core), dask, or options of
`submit` such as basis=monomial,prime_bits=10,p=4,q=3. The clock runs from submission, the cohorts being
uploaded, until the table is done. Every entry is then checked.

`--caches again` is three times as quick: it uploads one pair, and computes its table anew for each timing.
"""

import argparse
import contextlib
import json
import os
import secrets
import statistics
import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, get_args

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_info, threadpool_limits

from benchmarks import cohorts, nodes, options
from benchmarks.cohorts import Cohort, Population, split
from benchmarks.on_dask import open_dask
from benchmarks.on_kinmul import open_kinmul
from benchmarks.service import Service, Uploaded, say
from benchmarks.spells import Impairment, Spell

_CORES = len(os.sched_getaffinity(0))
_NUMPY_THREADS = {"numpy": _CORES, "numpy-1": 1}
_SLOWDOWN = 8
_SETTLE_S = 0.25  # spares may work on after a job is done, and that job should pay for it
_USER = f"run{secrets.token_hex(4)}"


@dataclass(frozen=True)
class Timing:
    seconds: float
    cpu_s: dict[str, float]  # by role; for a cluster elsewhere, by phase as the job reports them
    phases_s: dict[str, float]
    plan: str


def arguments(argv: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.one_job", description=__doc__)
    add = parser.add_argument
    add("contenders", nargs="*", default=["kinmul", "split-both", "uncoded", "self", "numpy", "dask"])
    add("--rows", type=int, default=16_000)
    add("--columns", type=int, default=16_000)
    add("--rounds", type=int, default=3)
    caches = ("warm", "cold", "both", "again")
    add("--caches", choices=caches, default="warm", help="warm: each had another partner")
    add("--impair", choices=get_args(Impairment), help="one local worker, from submission until done")
    add("--timeout", type=float, default=3600)
    add("--out", type=Path, help="JSON file for every timing")
    options.add_cluster(parser, workers=16)
    options.add_data(parser)
    parsed = parser.parse_args(argv)
    for name in parsed.contenders:
        if name not in (*options.SYSTEMS, *_NUMPY_THREADS, "self") and "=" not in name:
            parser.error(f"there is no contender {name!r}")
    if parsed.impair and (parsed.url or parsed.dask_scheduler):
        parser.error("a cluster elsewhere gets its faults from benchmarks.impair")
    # Local workers share one disk, so each caches little more than the four cohorts of one timing.
    packed = 2 * (parsed.rows + parsed.columns) * parsed.markers // 4
    parsed.set.insert(0, f"worker.cache_bytes={max(1 << 28, packed * 5 // 4)}")
    return parsed


def new_cohort(samples: int, asked: argparse.Namespace) -> Cohort:
    return Cohort(Population(asked.markers, asked.values), samples, (secrets.randbits(64),))


def as_float32(cohort: Cohort) -> NDArray[np.float32]:
    array = np.empty(cohort.shape, np.float32)
    cohorts.founders(cohort.population)
    with ThreadPoolExecutor(_CORES) as threads:
        bands = split(cohort.samples, -(-cohort.samples // 64))
        list(threads.map(lambda rows: np.copyto(array[rows], cohort[rows]), bands))
    return array


def require_right(wrong: int, contender: str) -> None:
    if wrong:
        raise SystemExit(f"{contender} got {wrong} entries WRONG")


def time_numpy(contender: str, asked: argparse.Namespace) -> Timing:
    """The bare product: inputs already float32 in memory, and the result left there."""
    a, b = new_cohort(asked.rows, asked), new_cohort(asked.columns, asked)
    left, right = as_float32(a), as_float32(b)
    with threadpool_limits(_NUMPY_THREADS[contender]):
        blas = next(pool for pool in threadpool_info() if pool["user_api"] == "blas")
        began, cpu = time.perf_counter(), time.process_time()
        table = left @ right.T
        seconds, cpu = time.perf_counter() - began, time.process_time() - cpu
    require_right(cohorts.wrong_entries(table, a, b, slice(None), slice(None)), contender)
    plan = f"{blas['internal_api']} {blas.get('architecture')} x{blas['num_threads']}"
    return Timing(seconds, {"worker": cpu}, {}, plan)


@contextlib.contextmanager
def uploaded(service: Service, sizes: Sequence[int], asked: argparse.Namespace) -> Iterator[list[Uploaded]]:
    with ThreadPoolExecutor() as threads:
        held = list(threads.map(lambda samples: service.upload(_USER, new_cohort(samples, asked)), sizes))
    yield held
    for cohort in held:
        service.discard(cohort)


def one_impaired(service: Service, asked: argparse.Namespace) -> contextlib.AbstractContextManager:
    if not asked.impair:
        return contextlib.nullcontext()
    victim = secrets.choice([node for node in service.nodes if node.role == "worker"])
    spell = Spell(0, asked.impair, time.time(), time.time() + asked.timeout, _SLOWDOWN)
    return nodes.impairing({0: [victim]}, [spell])


def time_pair(
    service: Service, contender: str, a: Uploaded, b: Uploaded, asked: argparse.Namespace
) -> Timing:
    time.sleep(_SETTLE_S)
    with one_impaired(service, asked):
        before, began = nodes.cpu_by_role(service.nodes), time.perf_counter()
        answer = service.multiply(_USER, a, b, asked.timeout, _how(contender))
        seconds = time.perf_counter() - began
        time.sleep(_SETTLE_S)
        cpu_s = nodes.cpu_since(before, service.nodes)
    facts = service.describe(answer)
    require_right(service.wrong_entries(answer), contender)
    service.discard(answer)
    return Timing(seconds, cpu_s or facts["cpu_s"], facts["cpu_s"], facts["plan"])


def time_service(service: Service, contender: str, asked: argparse.Namespace) -> dict[str, Timing]:
    """For `both`, the first of the two jobs that warm the caches is itself the cold timing."""
    sizes = [asked.rows] if contender == "self" else [asked.rows, asked.columns]
    if asked.caches == "cold" or contender == "dask":  # whose tasks make their own inputs
        with uploaded(service, sizes, asked) as held:
            return {contender: time_pair(service, contender, held[0], held[-1], asked)}
    with uploaded(service, sizes * 2, asked) as held:
        a, b, cold = held[0], held[len(sizes) - 1], {}
        warming = [(a, held[-1]), (held[len(sizes)], b)]
        if asked.caches == "both" and contender != "self":
            cold[f"{contender} cold"] = time_pair(service, contender, *warming.pop(0), asked)
        for pair in warming:
            service.discard(service.multiply(_USER, *pair, asked.timeout, _how(contender)))
        return {contender: time_pair(service, contender, a, b, asked)} | cold


def time_again(
    service: Service, contender: str, pair: Sequence[Uploaded], asked: argparse.Namespace, *, first: bool
) -> Timing:
    a, b = pair[0], pair[contender != "self"]
    if first:
        service.discard(service.multiply(_USER, a, b, asked.timeout, _how(contender)))
    return time_pair(service, contender, a, b, asked)


def _how(contender: str) -> dict[str, Any]:
    """No table may be merely looked up, though a pair or its transpose has been multiplied before."""
    return {"reuse": False} | ({} if contender == "self" else options.for_submit(contender))


def race(asked: argparse.Namespace) -> dict[str, list[Timing]]:
    timings: dict[str, list[Timing]] = {}
    pair: list[Uploaded] = []
    with contextlib.ExitStack() as stack:
        if set(asked.contenders) - {"dask", *_NUMPY_THREADS}:
            ours = stack.enter_context(open_kinmul(asked))
            ours.enrol(_USER)
            if asked.caches == "again":
                pair = stack.enter_context(uploaded(ours, [asked.rows, asked.columns], asked))
        if "dask" in asked.contenders:
            dask = stack.enter_context(open_dask(asked))
        for contender in asked.contenders * asked.rounds:
            if contender in _NUMPY_THREADS:
                timed = {contender: time_numpy(contender, asked)}
            elif pair and contender != "dask":
                timed = {contender: time_again(ours, contender, pair, asked, first=contender not in timings)}
            else:
                timed = time_service(dask if contender == "dask" else ours, contender, asked)
            for name, timing in timed.items():
                say(f"{name}: {timing.seconds:.2f} s, CPU {_listed(timing.phases_s or timing.cpu_s)}")
                timings.setdefault(name, []).append(timing)
    return timings


def table(timings: Mapping[str, Sequence[Timing]], asked: argparse.Namespace) -> str:
    width = max(map(len, [*timings, "seconds"]))
    lines = [
        f"{asked.rows} x {asked.columns} x {asked.markers}, {asked.values}, {asked.caches} caches, "
        f"{'one ' + asked.impair if asked.impair else 'healthy'}, {asked.rounds} rounds, every entry right",
        f"{'seconds':<{width}}  median   worst   ratio     CPU   worst  plan; mean CPU by role",
    ]
    first = statistics.median(timing.seconds for timing in next(iter(timings.values())))
    for contender, runs in timings.items():
        seconds, cpu = [run.seconds for run in runs], [sum(run.cpu_s.values()) for run in runs]
        median, roles = statistics.median(seconds), sum((Counter(run.cpu_s) for run in runs), Counter())
        figures = (median, max(seconds), median / first, statistics.median(cpu), max(cpu))
        lines.append(
            f"{contender:<{width}}{''.join(f'{figure:8.2f}' for figure in figures)}  {runs[-1].plan}; "
            + _listed({role: total / len(runs) for role, total in roles.items()})
        )
    return "\n".join(lines)


def _listed(seconds: Mapping[str, float]) -> str:
    return " ".join(f"{name} {figure:.1f}" for name, figure in seconds.items() if figure >= 0.05)


def main(argv: Sequence[str] | None = None) -> None:
    asked = arguments(argv)
    timings = race(asked)
    if asked.out:
        names = ["rows", "columns", "markers", "values", "caches", "impair", "workers"]
        runs = {contender: [asdict(timing) for timing in runs] for contender, runs in timings.items()}
        asked.out.write_text(json.dumps({name: getattr(asked, name) for name in names} | {"timings": runs}))
    print(table(timings, asked))


if __name__ == "__main__":
    main()
