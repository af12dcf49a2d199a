"""Seconds from a done job to its answer, by the command, Python and plain HTTP, beside the disk's floor.

It imports nothing of kinmul, so --kinmul may be of any version. The commands' seconds include their start.
"""

import argparse
import json
import mmap
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from benchmarks.file_to_file import ENVIRONMENT, running, write_bed

PYTHON = """
import sys, time, kinmul
job = kinmul.connect().job(sys.argv[1])
began = time.monotonic()
job.result()[:]
print(time.monotonic() - began)
"""
# As docs/http.md says: the manifest, and a URL and a request for each tile. Tiles are only hashed.
HTTP = """
import json, os, sys, time
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen
from blake3 import blake3
headers = {"Authorization": "Bearer " + os.environ["KINMUL_TOKEN"], "Content-Type": "application/json"}
def call(path, body=None):
    url = f"{os.environ['KINMUL_URL']}/v1/jobs/{sys.argv[1]}/{path}"
    return json.load(urlopen(Request(url, body and json.dumps(body).encode(), headers)))
began = time.monotonic()
digests = call("manifest")["chunks"]
urls = call("urls", {"chunks": list(map(int, digests))})["urls"]
found = ThreadPoolExecutor(8).map(lambda each: blake3(urlopen(each[0]).read()).hexdigest(), urls)
assert list(found) == list(digests.values())
print(time.monotonic() - began)
"""


def write_s(path: Path, size: int) -> float:
    """For so many bytes, past the system's cache."""
    block = mmap.mmap(-1, 8 << 20)
    block.write(os.urandom(len(block)))
    began = time.monotonic()
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT), "wb", buffering=0) as file:
        for _ in range(-(-size // len(block))):
            file.write(block)
        os.fsync(file.fileno())
    seconds = time.monotonic() - began
    path.unlink()
    return seconds


def measure(options: argparse.Namespace, folder: Path, service: dict[str, str], samples: int) -> None:
    def run(*words: object) -> tuple[float, str]:
        began, argv = time.monotonic(), list(map(str, words))
        done = subprocess.run(argv, cwd=folder, env=ENVIRONMENT | service, capture_output=True, text=True)
        if done.returncode:
            raise SystemExit(f"{argv[1]} failed:\n{done.stderr[-500:]}")
        return time.monotonic() - began, done.stdout

    def computed(what: str, *words: object) -> str:
        """Returns the job once it is archived, so that no other work disturbs what is timed next."""
        seconds[f"files to {what}"], answer = run(options.kinmul, *words, "--json")
        job: str = json.loads(answer)["id"]
        run(python, "-c", f"import kinmul; kinmul.connect().job('{job}').wait(archived=True)")
        os.sync()
        return job

    python, seconds = Path(options.kinmul).with_name("python"), dict[str, float]()
    for side, name in enumerate("ab"):
        write_bed(folder / f"{name}.bed", samples, options.markers, 0, 2 * samples + side)
    table = computed(".npy", "multiply", "a.bed", "b.bed", "--out", "first.npy")
    seconds["disk"] = write_s(folder / "floor", 4 * samples**2)
    seconds[".npy"], _ = run(options.kinmul, "fetch", table, "--out", "table.npy")
    seconds[".zarr"], _ = run(options.kinmul, "fetch", table, "--out", "table.zarr")
    for name, program in ("table[:]", PYTHON), ("HTTP", HTTP):
        seconds[name] = float(run(python, "-c", program, table)[1])
    write_bed(folder / "few.bed", samples // 8, options.markers, 0, 1)
    for name, words, out in (
        ("A·Aᵀ", ("multiply", "a.bed"), "self.npy"),
        (".grm.bin", ("grm", "a.bed", "--method", "vanraden"), "matrix"),
        (f"all pairs of {samples // 8:,}", ("kinship", "few.bed", "--min=-9"), "pairs.kin0"),
    ):
        job = computed(name, *words, "--out", out)
        seconds[name], _ = run(options.kinmul, "fetch", job, "--out", f"again-{out}")
        del seconds[f"files to {name}"]
    seconds["the command's start"] = min(run(options.kinmul, "status", table)[0] for _ in range(3))
    print(f"{samples:,}:", "; ".join(f"{name} {each:.2f}" for name, each in seconds.items()), flush=True)


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--samples", type=int, nargs="+", default=[16_000, 2000])
    parser.add_argument("--markers", type=int, default=60_000)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--kinmul", type=os.path.abspath, default=Path(sys.executable).with_name("kinmul"))
    options = parser.parse_args(argv)
    with tempfile.TemporaryDirectory() as outer:
        os.chmod(outer, 0o755)  # under root, the ledger runs as another user
        with running(options.kinmul, Path(outer, "cluster"), options.workers) as service:
            for samples in options.samples:
                with tempfile.TemporaryDirectory() as folder:
                    measure(options, Path(folder), service, samples)


if __name__ == "__main__":
    main()
