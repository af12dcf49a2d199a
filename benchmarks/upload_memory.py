"""Time and peak memory of `kinmul upload` on a large PLINK file. It needs 12 GB of disk by default."""

import argparse
import os
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import bed_reader
import numpy as np

import kinmul
from benchmarks import options
from benchmarks.inputs import write_bed
from benchmarks.on_kinmul import open_kinmul
from benchmarks.service import folder, say

PROBED_SAMPLES = 50


def arguments(argv: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.upload_memory", description=__doc__)
    parser.add_argument("--samples", type=int, default=200_000)
    options.add_data(parser)
    options.add_cluster(parser, workers=4)
    return parser.parse_args(argv)


def upload(path: Path, url: str, token: str) -> tuple[str, float, int]:
    """The cohort's ID, and the command's seconds and peak resident bytes."""
    command = [sys.executable, "-m", "kinmul", "upload", path]
    env, began = os.environ | {"KINMUL_URL": url, "KINMUL_TOKEN": token}, time.monotonic()
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as process:
        cohort_id = process.stdout.read().strip()
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        sys.exit("the upload failed")
    return cohort_id, time.monotonic() - began, usage.ru_maxrss * 1024


def arrived_intact(client: kinmul.Client, cohort_id: str, path: Path) -> bool:
    """Whether the product of the cohort and some of its samples agrees with another reader of the file."""
    with bed_reader.open_bed(path) as bed:
        rows = np.linspace(0, bed.iid_count - 1, PROBED_SAMPLES).astype(int)
        some = bed.read(np.s_[rows, :], "float64")
    probe = client.upload(some)
    job = client.submit(cohort_id, probe)
    try:
        return np.array_equal(job.result()[rows], some @ some.T)
    finally:
        for stored in (job, probe, client.cohort(cohort_id)):
            stored.delete()


def main(argv: Sequence[str] | None = None) -> None:
    asked = arguments(argv)
    with open_kinmul(asked) as service, folder(asked.scratch, keep=False) as scratch:
        path = scratch / "cohort.bed"
        say(f"writing {asked.samples:,} x {asked.markers:,}")
        with ProcessPoolExecutor(1, get_context("spawn")) as apart:  # a child's peak begins at its parent's
            apart.submit(write_bed, path, asked.samples, asked.markers).result()
        cohort_id, seconds, peak = upload(path, service.url, service.token)
        if not arrived_intact(service.administrator, cohort_id, path):
            sys.exit("the stored cohort differs from the file")
        print(f"{path.stat().st_size / 1e9:.2f} GB in {seconds:.1f} s, at most {peak / 1e6:.0f} MB resident")


if __name__ == "__main__":
    main()
