"""Jobs of the users' real sizes, one at a time: seconds until done, archived and downloaded, cold and warm.

Every case gets new cohorts. The last warm table is downloaded and compared entry by entry. Of any other
whose tiles have new hashes, random blocks are compared. It uses only the public client, so it also runs
against 3f03ce4.
"""

import argparse
import json
import random
import secrets
import shutil
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks import cohorts, options
from benchmarks.cohorts import Cohort, Population
from benchmarks.on_kinmul import Kinmul, blocks, open_kinmul

CASES = {  # samples of A and of B; None is A·Aᵀ
    "small": (2_000, 2_000),
    "medium": (15_000, 15_000),
    "large": (60_000, 60_000),
    "largest": (200_000, None),
    "lookup": (2_000, 200_000),  # against the cohort of "largest", if that has run
}
MOST_DOWNLOADED = 4e9  # entries. Of a larger table, --sampled-blocks are compared


def arguments(argv: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.real_sizes", description=__doc__)
    add = parser.add_argument
    add("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    add("--system", type=options.system, action="append", help="for the warm runs too; the first runs cold")
    add("--warm", type=int, default=2, help="runs after the first")
    add("--sampled-blocks", type=int, default=24)
    add("--no-download", action="store_true", help="compare only --sampled-blocks of every table")
    add("--timeline", action="store_true", help="also record the tasks of each run")
    add("--out", type=Path, help="a line of JSON is appended for each run")
    options.add_cluster(parser, workers=16)
    options.add_data(parser)
    return parser.parse_args(argv)


def run(
    client: Any, stored: Sequence[Any], system: str, *, download_to: Path | None
) -> tuple[Any, dict[str, Any]]:
    began = time.monotonic()
    job = client.submit(*stored, reuse=False, **options.for_submit(system))
    job.wait(1800)
    times = {"done_s": time.monotonic() - began}
    with ThreadPoolExecutor(1) as archiving:
        archived = archiving.submit(lambda: wait_until_archived(job) - began)
        table, asked = job.result(), time.monotonic()
        if download_to:
            table.save(download_to)
            times["downloaded_s"] = time.monotonic() - began
        else:
            top, left = (random.randrange(side) for side in table.shape)
            table[top : top + 100, left : left + 100]
            times["block_s"] = time.monotonic() - asked
        times["archived_s"] = archived.result()
    plan = "{scheme} {p}x{q}/{workers} x{teams} {grain}".format(**job.report()["plan"])
    return job, {"system": system, **{name: round(s, 3) for name, s in times.items()}, "plan": plan}


def wait_until_archived(job: Any) -> float:
    if "tiles" in job.report():  # 3f03ce4 has archived whatever is done
        job.result(timeout=1800, archived=True)
    return time.monotonic()


def wrong_entries(service: Kinmul, job: Any, a: Cohort, b: Cohort, sampled: int | None) -> int:
    wanted = blocks(job.result())
    wanted = random.sample(wanted, min(sampled, len(wanted))) if sampled else wanted
    return service.wrong_in(service.token, job.id, a, b, wanted)


def measure(service: Kinmul, case: str, panel: list[Any], asked: argparse.Namespace) -> list[dict[str, Any]]:
    client, population = service.administrator, Population(asked.markers, asked.values)
    made = [Cohort(population, samples, (secrets.randbits(60),)) for samples in CASES[case] if samples]
    began = time.monotonic()
    if case == "lookup" and panel:
        made[1], stored = panel[0], [client.upload(made[0]), panel[1]]
    else:
        with ThreadPoolExecutor() as side_by_side:
            stored = list(side_by_side.map(client.upload, made))
    upload_s, (a, b) = time.monotonic() - began, (made[0], made[-1])
    panel[:] = (a, stored[0]) if case == "largest" else panel
    whole = a.samples * b.samples < MOST_DOWNLOADED and not asked.no_download
    warm, rows = 0 if case == "largest" else asked.warm, []  # a second such table may not fit the store
    for system in asked.system or ["kinmul"]:
        digests = []
        for number in range(1 + warm):
            last, folder = number == warm, Path(tempfile.mkdtemp(dir=asked.scratch))
            job, row = run(
                client, stored, system, download_to=folder / "table.zarr" if last and whole else None
            )
            shutil.rmtree(folder)
            digests.append(job.result().manifest.chunks)
            row = {"case": case, "run": number, "upload_s": round(upload_s, 3), **row, **progress(job)}
            row["worker"] = service.typical_worker()
            if last or digests[-1] not in digests[:-1]:
                sampled = None if whole and last else asked.sampled_blocks
                row["wrong"] = wrong_entries(service, job, a, b, sampled)
            print(json.dumps(row), flush=True)
            rows.append(
                row | {"timeline": [each.model_dump() for each in job.timeline()] if asked.timeline else None}
            )
            job.delete()
    for cohort in stored if case != "largest" else ():
        cohort.delete()
    return rows


def progress(job: Any) -> dict[str, Any]:
    report = job.report()
    cpu_s = {kind: round(s, 1) for kind, s in report["cpu_s"].items()}
    return {"cpu_s": cpu_s, **{name: report.get(name) for name in ("tiles", "workers", "forecast_s")}}


def main(argv: Sequence[str] | None = None) -> int:
    asked, panel, wrong = arguments(argv), [], 0
    with open_kinmul(asked) as service:
        cohorts.founders(Population(asked.markers, asked.values))
        for case in asked.cases:
            rows = measure(service, case, panel, asked)
            wrong += sum(row.get("wrong", 0) for row in rows)
            if asked.out:
                with asked.out.open("a") as out:
                    out.writelines(json.dumps(row) + "\n" for row in rows)
    return int(wrong > 0)


if __name__ == "__main__":
    sys.exit(main())
