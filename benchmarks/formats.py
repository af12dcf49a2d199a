"""Seconds to read each format of genotypes into hashed chunks, beside the one step that no reader can avoid.

It needs plink2, and no cluster. Each reading is in a fresh process, with the command's settings, on the cores
that this process may use. A floor is in CPU seconds.
"""

import argparse
import json
import statistics
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import bed_reader
import numpy as np
import zarr
from isal import igzip
from numcodecs import blosc

from benchmarks.commands import CORES, PROGRAMS, Shell
from benchmarks.inputs import write_bed

EXPORTS = {
    "a.pgen": "--make-pgen",
    "a.vcf": "--export vcf",
    "a.vcf.gz": "--export vcf bgz",
    "a.bcf": "--export bcf",
}
NAMES = "a.bed", *EXPORTS, "a.vcz", "a.npy", "array:a.npy"


def write_all(shell: Shell, samples: int, markers: int, plink2: str) -> None:
    write_bed(shell.folder / "a.bed", samples, markers, 0.01)
    for words in EXPORTS.values():
        shell.run(plink2, "--bfile", "a", "--memory", 2000, *words.split(), "--out", "a")
    calls = bed_reader.open_bed(shell.folder / "a.bed").read(dtype="int8", order="C")
    np.save(shell.folder / "a.npy", np.maximum(calls, -1, out=calls))
    write_vcz(shell.folder / "a.bed")


def write_vcz(bed: Path) -> None:
    """Converts it to VCF Zarr, in bit-shuffled chunks of 1,000 markers by 10,000 samples."""
    file = bed_reader.open_bed(bed)
    (samples, markers), group = file.shape, zarr.open_group(bed.with_suffix(".vcz"), mode="w", zarr_format=2)
    genotypes = group.create_array(
        "call_genotype",
        shape=(markers, samples, 2),
        dtype="i1",
        chunks=(1000, min(samples, 10_000), 2),
        compressors=blosc.Blosc("zstd", 3, blosc.BITSHUFFLE),
    )
    for first in range(0, markers, 4000):
        calls = file.read(np.s_[:, first : first + 4000], "int8").T
        absent = -(calls < 0).view("i1")
        genotypes[first : first + 4000] = np.stack([(calls > n).view("i1") | absent for n in (1, 0)], axis=2)
    labels = {
        "sample_id": file.iid,
        "contig_id": ["1"],
        "variant_id": file.sid,
        "variant_contig": [0] * markers,
        "variant_position": file.bp_position,
        "variant_allele": np.column_stack([file.allele_2, file.allele_1]),
    }
    for name, values in labels.items():
        group.create_array(name, data=np.array(values))


def floor_s(path: Path) -> float:
    """Reading its bytes, and expanding them if they are compressed."""
    blosc.use_threads = False
    began, buffer = time.process_time(), bytearray(1 << 20)
    if path.suffix == ".vcz":
        buffer = bytearray(1000 * 10_000 * 2)
        for chunk in path.glob("call_genotype/[0-9]*"):
            blosc.decompress(chunk.read_bytes(), buffer)
    else:
        with (igzip.open if path.suffix in (".gz", ".bcf") else open)(path, "rb") as file:
            while file.readinto(buffer):
                pass
    return time.process_time() - began


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.formats", description=__doc__)
    parser.add_argument("--samples", type=int, nargs="+", default=[500, 16_000])
    parser.add_argument("--markers", type=int, default=60_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--plink2", default="plink2")
    options = parser.parse_args(argv)
    for samples in options.samples:
        print(f"{samples:,} x {options.markers:,} on {CORES} cores: wall, CPU, floor")
        with tempfile.TemporaryDirectory() as folder:
            write_all(shell := Shell(Path(folder)), samples, options.markers, options.plink2)
            hashes = set()
            for name in NAMES:
                command = sys.executable, PROGRAMS / "read_chunks.py", name
                runs = [json.loads(shell.run(*command).output) for _ in range(options.rounds)]
                walls, cpus, found = zip(*runs, strict=True)
                hashes.update(found)
                floor = floor_s(Path(folder, name.removeprefix("array:")))
                print(f"  {name:12}{statistics.median(walls):6.2f}{statistics.median(cpus):6.2f}{floor:7.3f}")
            if len(hashes) > 1:
                raise SystemExit("the formats gave different genotypes")


if __name__ == "__main__":
    main()
