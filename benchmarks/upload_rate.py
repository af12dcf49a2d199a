"""Times `kinmul upload` of new .bed files and of the same again, and says which role spent the CPU.

It imports nothing of kinmul, so --kinmul may be of any version.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import psutil

from benchmarks.file_to_file import ENVIRONMENT, running, write_bed

ROLES = {  # by words of a process's command line
    "programs gateway": "gateway",
    "programs coordinator": "coordinator",
    "anyio": "coordinator",
    "folder.server": "store",
    "weed": "store",
    "postgres": "ledger",
    "ray::": "workers",
}


def cpu_by_role() -> Counter[str]:
    spent = Counter({"client": sum(os.times()[2:4])})
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            line = " ".join(process.cmdline())
            role = next((role for words, role in ROLES.items() if words in line), "other")
            spent[role] += sum(process.cpu_times()[:2])
    return spent


def upload(kinmul: Path, path: Path, service: dict[str, str], what: str) -> str:
    os.sync()
    before, began = cpu_by_role(), time.monotonic()
    done = subprocess.run([kinmul, "upload", path], env=ENVIRONMENT | service, capture_output=True, text=True)
    seconds, spent = time.monotonic() - began, cpu_by_role() - before
    if done.returncode:
        raise SystemExit(f"the upload failed: {done.stderr}")
    roles = ", ".join(f"{role} {cpu_s:.1f}" for role, cpu_s in spent.most_common(5))
    print(
        f"{what}: {seconds:.2f} s; CPU {spent.total():.1f} s: {roles}",
        flush=True,
    )
    return done.stdout.strip()


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--samples", type=int, nargs="+", default=[2000, 2000, 16_000, 16_000, 60_000])
    parser.add_argument("--markers", type=int, default=60_000)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--kinmul", type=os.path.abspath, default=Path(sys.executable).with_name("kinmul"))
    options = parser.parse_args(argv)
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)  # under root, the ledger runs as another user
        with running(options.kinmul, Path(folder, "cluster"), options.workers) as service:
            for seed, samples in enumerate(options.samples):
                write_bed(path := Path(folder, "a.bed"), samples, options.markers, 0, seed)
                made = [
                    upload(options.kinmul, path, service, f"{samples:,} {what}") for what in ("new", "again")
                ]
                for cohort in made:
                    words = [options.kinmul, "cohorts", "delete", cohort]
                    subprocess.run(words, env=ENVIRONMENT | service, capture_output=True, check=True)


if __name__ == "__main__":
    main()
