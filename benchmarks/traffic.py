"""Replays uneven traffic with new data, checks every entry of every table, and prints turnaround by size."""

import argparse
import contextlib
import math
import os
import secrets
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from benchmarks import nodes, options, results, spells, workload
from benchmarks.cohorts import Population
from benchmarks.on_dask import open_dask
from benchmarks.on_kinmul import Kinmul, open_kinmul
from benchmarks.replay import Replay
from benchmarks.service import Service, say

_RECORDED = ("seed", "jobs", "seconds", "per_class", "warm_up", "burst", "scale", "markers", "values")


def arguments(argv: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.traffic", description=__doc__)
    parser.add_argument(
        "--system", type=options.system, default="kinmul", help=f"{', '.join(options.SYSTEMS)}, or as p=2,q=3"
    )
    parser.add_argument("--out", type=Path, help="JSON file for every job's result")
    parser.add_argument("--label", help="for plots; by default healthy or impaired")
    parser.add_argument("--describe", action="store_true", help="print what the traffic amounts to, and stop")
    options.add_cluster(parser, workers=8)
    options.add_data(parser)
    add = parser.add_argument_group("traffic").add_argument
    add("--seed", type=int, default=1, help="decides the traffic's shape and the faults")
    add("--jobs", type=int, default=100, help="fresh ones; repeats and a batch come on top")
    add("--seconds", type=float, default=40, help="over which they arrive")
    add("--per-class", type=int, default=0, help="add jobs until every size class has this many")
    add("--scale", type=float, default=0.03, help="multiplies every cohort's samples")
    add("--warm-up", type=float, default=0, help="seconds of uncounted traffic first")
    add("--first", type=float, default=math.inf, help="play only what is due in so many seconds")
    add("--burst", type=options.span, metavar="FROM:TO", help="seconds of tenfold traffic, from one batch")
    add("--timeout", type=float, default=600, help="after which a job counts as lost")
    add("--check", choices=("during", "after"), default="during", help="`after` keeps every table till then")
    add("--archived", action="store_true", help="also time each table until it is in the store")
    add("--most-read", type=float, default=math.inf, help="entries; of larger tables, blocks are sampled")
    add("--timelines", type=Path, help="a folder for each kinmul job's timeline")
    add = parser.add_argument_group(
        "faults on a local cluster (elsewhere use benchmarks.impair)"
    ).add_argument
    add("--impair", type=float, nargs="?", const=spells.SHARE, default=0, metavar="SHARE")
    add("--freeze", type=options.span, metavar="FROM:TO", help="seconds in which a rack is paused")
    add("--rack", type=int, default=1, help="machines in that rack")
    add("--per-machine", type=int, default=1, help="workers that a fault strikes together")
    add = parser.add_argument_group("a cluster elsewhere").add_argument
    add("--cores", type=float, help="of its workers, for the pool's utilisation")
    add("--shard", type=options.part, default=(0, 1), metavar="I/N", help="this is driver I of N, from 0")
    add("--start-at", type=float, help="Unix time of the first job, after the stock is uploaded")
    add("--name", help="new for each run, the same for its drivers")
    parsed = parser.parse_args(argv)
    attached = parsed.dask_scheduler if parsed.system == "dask" else parsed.url
    if attached and (parsed.impair or parsed.freeze):
        parser.error("a cluster elsewhere gets its faults from benchmarks.impair; name the run with --label")
    if parsed.shard[1] > 1 and not (attached and parsed.name and parsed.start_at):
        parser.error("give every driver the same cluster, --name and --start-at")
    parsed.name = parsed.name or f"run{secrets.token_hex(4)}"
    return parsed


def describe(requests: Sequence[workload.JobRequest], asked: argparse.Namespace) -> str:
    """The figures by which to choose a scale."""
    lines, entry = [], asked.scale**2
    for name in workload.CLASSES:
        if work := [
            o.a.samples * o.b.samples * entry * asked.markers for o in requests if o.size_class == name
        ]:
            median = results.percentile(work, 0.5)
            lines.append(f"{name}: {len(work)} jobs, median {median:.1e}, most {max(work):.1e} multiply-adds")
    entries = sum(a.samples * b.samples for a, b in {o.pair: (o.a, o.b) for o in requests}.values()) * entry
    sources = {source for request in requests for source in request.pair}
    stock, new = (
        sum(s.samples for s in sources if s.stocked is stocked) * asked.scale * asked.markers / 4e9
        for stocked in (True, False)
    )
    rate = entries * asked.markers / (asked.seconds + asked.warm_up) / 1e9
    lines.append(f"{rate:.0f} G multiply-adds a second; {entries * 4 / 1e9:.1f} GB of tables as int32")
    return "\n".join([*lines, f"cohorts, packed: {stock:.2f} GB in stock, {new:.2f} GB arriving"])


def measure(service: Service, replay: Replay, asked: argparse.Namespace) -> dict[str, float]:
    """Plays the traffic under the faults asked for. Returns the CPU seconds by role."""
    workers, size = [node for node in service.nodes if node.role == "worker"], asked.per_machine
    machines = dict(enumerate(workers[first : first + size] for first in range(0, len(workers), size)))
    start = asked.start_at or time.time()
    if start < time.time() - 1:
        say(f"ready only {time.time() - start:.0f} s after --start-at, so this driver starts now")
        start = time.time()
    end = start + asked.warm_up + asked.seconds + asked.timeout
    faults = spells.changing(len(machines), asked.impair, asked.seed, start, end) if asked.impair else []
    if asked.freeze:
        faults = spells.frozen(faults, range(asked.rack), *(start + moment for moment in asked.freeze))
    say(f"the first job is due in {max(0, start - time.time()):.0f} s")
    before = nodes.cpu_by_role(service.nodes)
    with nodes.impairing(machines, faults):
        replay.play(start, asked.timeout, options.for_submit(asked.system), check_now=asked.check == "during")
        return nodes.cpu_since(before, service.nodes)


def run(everything: Sequence[workload.JobRequest], asked: argparse.Namespace) -> results.Run:
    requests = workload.shard(list(everything), *asked.shard)
    with contextlib.ExitStack() as stack:
        service = stack.enter_context((open_dask if asked.system == "dask" else open_kinmul)(asked))
        replay = Replay(service, requests, asked.name, Population(asked.markers, asked.values), asked.scale)
        replay.most_read, replay.timelines = asked.most_read, asked.timelines
        replay.time_archive = asked.archived
        worker = service.typical_worker() if isinstance(service, Kinmul) else {}
        stack.callback(replay.abandon_checks)
        if asked.shard[1] > 1:
            replay.prepare_with_others(everything, *asked.shard)
        else:
            replay.prepare()
        cpu_s = measure(service, replay, asked)
        exits = sum(node.exits for node in service.nodes)
        say("all jobs have ended; finishing the checks")
        replay.finish_checks()
        result = results.Run(
            system=asked.system,
            label=asked.label or ("impaired" if asked.impair or asked.freeze else "healthy"),
            settings={name: getattr(asked, name) for name in _RECORDED} | {"drivers": asked.shard[1]},
            shards=[asked.shard[0]],
            cores=asked.cores or (len(os.sched_getaffinity(0)) if service.nodes else 0),
            cpu_s=cpu_s,
            exits=exits,
            jobs=replay.outcomes,
            worker=worker,
            uploads=replay.uploads,
        )
        if asked.out:
            results.save(result, asked.out)
        if not service.nodes:
            replay.clear()
        return result


def main(argv: Sequence[str] | None = None) -> int:
    asked = arguments(argv)
    shape = workload.Traffic(
        asked.seed, asked.jobs, asked.seconds, asked.per_class, asked.warm_up, asked.burst
    )
    requests = [o for o in workload.requests(shape) if o.at < asked.first]
    if asked.describe:
        print(describe(workload.shard(requests, *asked.shard), asked))
        return 0
    result = run(requests, asked)
    print(results.summary(result))
    return int(any(job.verdict != results.OK for job in result.jobs))


if __name__ == "__main__":
    sys.exit(main())
