"""Seconds until a warm job is done, a block is read, and its table is archived or downloaded."""

import argparse
import random
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator

import kinmul
from benchmarks.cohorts import Cohort, Population, wrong_entries
from tests.cluster import running

BLOCK = 100


def trial(
    client: kinmul.Client, cohorts: list[Cohort], stored: list[kinmul.Cohort]
) -> Iterator[tuple[str, float]]:
    """Three jobs, since reading changes when a table is archived."""
    for reading in ("nothing", "a block", "all"):
        began = time.monotonic()
        job = client.submit(stored[0], stored[1], reuse=False)
        table = job.result()
        done = time.monotonic()
        yield "done", done - began
        yield "share archived by then", job.info.tiles.archived / job.info.tiles.total
        if reading == "nothing":
            job.wait(archived=True)
            yield "archived", time.monotonic() - began
        elif reading == "a block":
            tops = (random.randrange(side - BLOCK) for side in table.shape)
            rows, columns = (slice(top, top + BLOCK) for top in tops)
            block = table[rows, columns]
            yield "a block, from done", time.monotonic() - done
            if wrong_entries(block, cohorts[0], cohorts[1], rows, columns):
                raise SystemExit(f"job {job.id} has wrong entries")
        else:
            list(table.each_tile(sorted(table.manifest.chunks), lambda _, data: None))
            yield "downloaded", time.monotonic() - began
        job.wait(archived=True)
        job.delete()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.archive", description=__doc__)
    parser.add_argument("--samples", type=int, default=15_000)
    parser.add_argument("--markers", type=int, default=4000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--trials", type=int, default=5)
    options = parser.parse_args()
    cohorts = [Cohort(Population(options.markers, "rare"), options.samples, (seed,)) for seed in (1, 2)]
    waiting = {"policy.wait_for_archive": True}
    with (
        running(options.workers, coordinators=2) as behind,
        running(options.workers, coordinators=2, settings=waiting) as ahead,
    ):
        clients = {"behind the job": behind.connect(), "wait_for_archive": ahead.connect()}
        stored = {name: [client.upload(each) for each in cohorts] for name, client in clients.items()}
        figures = defaultdict(list)
        for number in range(1 + options.trials):  # the two take turns, and the first round warms them up
            for name, client in clients.items():
                for figure, value in trial(client, cohorts, stored[name]):
                    figures[name, figure] += [value] * bool(number)
    for (name, figure), values in sorted(figures.items()):
        print(f"{name}: {figure}: median {statistics.median(values):.2f}, most {max(values):.2f}")


if __name__ == "__main__":
    main()
