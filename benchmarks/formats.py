"""Seconds to read each format of genotypes into hashed chunks, beside the one step that no reader can avoid.

It needs plink2, and no cluster. Each reading is in a fresh process, with the command's settings, on the cores
that this process may use. A floor is timed on one thread, so compare it with the CPU seconds.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
from isal import igzip

from benchmarks.file_to_file import CORES, write_bed

READ = """
import json, os, sys, time
os.environ["OPENBLAS_NUM_THREADS"] = "1"
from kinmul.cli import main
main._tune_for_one_command()
import numpy
from kinmul.data.chunks import digest
from kinmul.data.cohorts.sources import open_source
name = sys.argv[1]
given = numpy.load(name.removeprefix("array:")) if name.startswith("array:") else name
began, before = time.monotonic(), time.process_time()
source = open_source(given, missing="pairwise")
digests = list(source.each_chunk(lambda rows, _: digest(rows.reshape(-1).data), source.spans()))
print(json.dumps([time.monotonic() - began, time.process_time() - before, digest("".join(digests).encode())]))
"""
EXPORTS = {"a.pgen": ["--make-pgen"], "a.vcf.gz": ["--export", "vcf", "bgz"], "a.bcf": ["--export", "bcf"]}


def write_all(folder: Path, samples: int, markers: int, plink2: str) -> None:
    import bed_reader

    write_bed(folder / "a.bed", samples, markers, 0.01, seed=samples)
    for words in EXPORTS.values():
        argv = [plink2, "--bfile", "a", "--memory", "8000", *words, "--out", "a"]
        subprocess.run(argv, cwd=folder, check=True, stdout=subprocess.DEVNULL)
    calls = bed_reader.open_bed(folder / "a.bed").read(dtype="int8", order="C")
    np.save(folder / "a.npy", np.maximum(calls, -1, out=calls))


def floor_s(path: Path) -> float:
    """Reading its bytes, and inflating them if they are compressed."""
    opener: Callable[..., object] = igzip.open if path.suffix in (".gz", ".bcf") else open
    began, buffer = time.process_time(), bytearray(1 << 20)
    with opener(path, "rb") as file:  # type: ignore[attr-defined]
        while file.readinto(buffer):
            pass
    return time.process_time() - began


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--samples", type=int, nargs="+", default=[500, 16_000])
    parser.add_argument("--markers", type=int, default=60_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--python", default=sys.executable, help="that has the kinmul to time")
    parser.add_argument("--plink2", default="plink2")
    options = parser.parse_args(argv)
    for samples in options.samples:
        print(f"{samples:,} x {options.markers:,} on {CORES} cores: wall, CPU, floor")
        with tempfile.TemporaryDirectory() as folder:
            write_all(Path(folder), samples, options.markers, options.plink2)
            hashes = set()
            for name in "a.bed", *EXPORTS, "a.npy", "array:a.npy":
                argv = [options.python, "-c", READ, name]
                runs = [json.loads(subprocess.check_output(argv, cwd=folder)) for _ in range(options.rounds)]
                walls, cpus, found = zip(*runs, strict=True)
                hashes.update(found)
                floor = floor_s(Path(folder, name.removeprefix("array:")))
                print(f"  {name:12}{statistics.median(walls):6.2f}{statistics.median(cpus):6.2f}{floor:7.3f}")
            if len(hashes) > 1:
                raise SystemExit("the formats gave different genotypes")


if __name__ == "__main__":
    main()
