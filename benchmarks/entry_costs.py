"""What an entry of a tile costs outside the kernel, in nanoseconds of one core, beside a read and a copy."""

import argparse
import time
import timeit
from collections.abc import Callable, Sequence

import numpy as np

from kinmul.analyses import screen, storage
from kinmul.analyses.above import AboveReducer
from kinmul.analyses.interface import ExactTile
from kinmul.arithmetic.coding.encode import raw_product
from kinmul.arithmetic.kernel.operand import DOSAGE
from kinmul.check import freivalds, pairs, sums
from kinmul.data.chunks import digest
from kinmul.data.packing import pack
from kinmul.protocol import bitpacking
from kinmul.worker.resources.heap import Heap


def steps(side: int, markers: int) -> dict[str, Callable[[], object]]:
    draw = np.random.default_rng(0)
    frequencies = draw.integers(13, 243, markers, np.uint8)  # in 256ths
    alleles = (draw.integers(0, 256, (2, side, markers), np.uint8) < frequencies for _ in "ab")
    a, b = (pack(each.sum(axis=0, dtype=np.uint8)) for each in alleles)
    entries, counts = raw_product([a], [b], (DOSAGE, DOSAGE), markers), list(map(sums.count_codes, (a, b)))
    tile = ExactTile([entries], range(side), range(side), markers, counts)
    stored, room = storage.compress(entries), np.empty(bitpacking.most_bytes(entries.shape), np.uint8).data
    bitpacking.pack(entries, room)
    packed, minimum = bitpacking.read(room, entries.shape), int(entries.max())
    left, right = freivalds.fresh_weights(side), freivalds.fresh_weights(side)
    return {
        "a read": entries.max,
        "a copy": entries.copy,
        f"compressing, to {len(stored) / entries.size:.2f} bytes": lambda: storage.compress(entries),
        "expanding": lambda: storage.expand(stored),
        f"packing and searching, to {packed.size / entries.size:.2f} bytes": lambda: bitpacking.pack(
            entries, room, minimum, 999
        ),
        "Freivalds' pass and search, packed": lambda: freivalds.observed_packed(
            packed, left, right, minimum, 999
        ),
        "unpacking": lambda: bitpacking.unpack(packed, entries.shape),
        "hashing the entries": lambda: digest(entries.data.cast("B")),
        "hashing the stored bytes": lambda: digest(stored),
        "Freivalds' pass": lambda: freivalds.observed(entries, left, right),
        "thresholding": lambda: AboveReducer(4 * markers).reduce(tile),
        "the maker's screen": lambda: screen.survivors(tile, 0.177, has_missing=False, within=False),
        "the checker's screen": lambda: pairs.candidates(entries, DOSAGE, counts, markers, 0.177),
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.entry_costs", description=__doc__)
    parser.add_argument("--side", type=int, default=2048)
    parser.add_argument("--markers", type=int, default=512)
    options = parser.parse_args(argv)
    Heap(4 << 30)  # so that memory is reused as in a worker
    for name, step in steps(options.side, options.markers).items():
        best_s = min(timeit.repeat(step, timer=time.process_time, number=1, repeat=15))
        print(f"{name:40}{best_s * 1e9 / options.side**2:6.2f}")


if __name__ == "__main__":
    main()
