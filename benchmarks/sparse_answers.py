"""The bytes that a sparse answer stores and downloads, against the size of the files that it makes.

The cohort is like a biobank's: random IDs of seven digits, and a relative for three samples in ten, anywhere
in the file. A download is every byte that reaches the client's sockets, headers and the manifest included.
"""

import argparse
import contextlib
import socket
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from unittest import mock

import numpy as np

import kinmul
from benchmarks import options as shared
from benchmarks.on_kinmul import open_kinmul
from benchmarks.service import folder
from kinmul.data.formats.bed import MAGIC
from kinmul.data.packing import pack
from kinmul.protocol.models import Submission

RELATED_SHARE = 0.3
_STEP = 256  # markers at a time


def write_cohort(path: Path, samples: int, markers: int) -> int:
    """Relatives are parents and children.

    Returns a threshold between their products and those of strangers.
    """
    draw = np.random.default_rng(0)
    ids = 1_000_000 + draw.choice(9_000_000, samples, replace=False)
    path.with_suffix(".fam").write_text("".join(f"{each} {each} 0 0 0 -9\n" for each in ids))
    path.with_suffix(".bim").write_text("".join(f"1 m{m} 0 {m + 1} A G\n" for m in range(markers)))
    parents, children = draw.choice(samples, (2, int(samples * RELATED_SHARE / 2)), replace=False)
    frequencies = draw.integers(13, 128, markers, np.uint8)  # in 256ths
    with path.open("wb") as file:
        file.write(MAGIC)
        for first in range(0, markers, _STEP):
            some = frequencies[first : first + _STEP, None]
            alleles = (draw.integers(0, 256, (2, len(some), samples), np.uint8) < some).view(np.uint8)
            alleles[0][:, children] = alleles[1][:, parents]
            calls = alleles[0] + alleles[1]
            file.write(pack(3 - calls - (calls >> 1)).data)  # PLINK writes 0, 1 and 2 copies as 3, 2 and 0
    p = frequencies / 256
    return int(np.sum(4 * p * p + 0.8 * p * (1 - p)))


@contextlib.contextmanager
def counting_received() -> Iterator[list[int]]:
    sizes: list[int] = []
    receive, receive_into = socket.socket.recv, socket.socket.recv_into

    def counted(self: socket.socket, most: int) -> bytes:
        sizes.append(len(data := receive(self, most)))
        return data

    def counted_into(self: socket.socket, buffer: bytearray) -> int:
        sizes.append(size := receive_into(self, buffer))
        return size

    with mock.patch.multiple(socket.socket, recv=counted, recv_into=counted_into):
        yield sizes


def measure(name: str, job: kinmul.Job, directory: Path) -> None:
    began = time.monotonic()
    job.wait()
    done = time.monotonic()
    with counting_received() as received:
        job.result().save(directory / name)
    answer = sum(path.stat().st_size for path in directory.glob(f"{name}*") if path.suffix != ".json")
    stored, downloaded = job.info.table_bytes, sum(received)
    read_s = time.monotonic() - done
    print(
        f"{name}: {job.info.tiles.total:,} tiles, done in {done - began:.0f} s and read in {read_s:.1f} s; "
        f"files {answer:,} bytes, stored {stored:,} ({stored / answer:.2f}), "
        f"downloaded {downloaded:,} ({downloaded / answer:.2f})",
        flush=True,
    )


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.sparse_answers", description=__doc__)
    parser.add_argument("--samples", type=int, default=100_000)
    parser.add_argument("--markers", type=int, default=4000)
    parser.set_defaults(values="common")
    shared.add_cluster(parser, workers=6)
    options = parser.parse_args(argv)
    with open_kinmul(options) as service, folder(options.scratch, keep=options.keep) as directory:
        threshold = write_cohort(directory / "cohort.bed", options.samples, options.markers)
        client = service.administrator
        cohort = client.upload(directory / "cohort.bed")
        measure("kinship", client.kinship(cohort, min=0.0884), directory)
        measure(
            "grm", client.submit_request(Submission(a=cohort.id, reducer="grm", minimum=0.125)), directory
        )
        measure("above", client.above(cohort, threshold=threshold * 1.1), directory)


if __name__ == "__main__":
    main()
