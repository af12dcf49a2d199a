"""Writes files of simulated genotypes, with planted relatives."""

import secrets
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.commands import CORES

STEP = 256  # markers that are drawn at a time


def write_bed(
    path: Path, samples: int, markers: int, missing: float = 0, drift: int = 0, *, rare: bool = False
) -> None:
    """New people each time. Of every hundred, the first is a parent of the second.

    With `drift` they are of three populations, whose frequencies differ by up to so many 256ths.
    With `rare` the frequencies are log-uniform from 1/256 to a half.
    """
    seed = secrets.randbits(64)
    spread = np.random.default_rng(0).random((markers, 1))
    frequencies = (128**spread if rare else (0.05 + 0.9 * spread) * 256).astype(np.uint8)

    def draw(first: int) -> bytes:
        rng, some = np.random.default_rng((seed, first)), frequencies[first : first + STEP]
        if drift:
            own = (some + rng.integers(-drift, drift + 1, (len(some), 3))).clip(1, 255).astype(np.uint8)
            some = own[:, np.arange(samples) // 100 % 3]
        one, other = rng.integers(256, size=(2, len(some), samples), dtype=np.uint8) < some
        one[:, 1::100] = one[:, :-1:100]
        calls = one.view(np.uint8) + other.view(np.uint8)
        codes = 3 - calls - (calls >> 1)  # PLINK writes 0, 1 and 2 copies as 3, 2 and 0, and none as 1
        codes.reshape(-1)[rng.integers(codes.size, size=int(missing * codes.size))] = 1
        words = np.pad(codes, ((0, 0), (0, -samples % 4))).view("<u4")
        return (words * np.uint32(0x01041040) >> 24).astype(np.uint8).tobytes()

    path.with_suffix(".fam").write_text("".join(f"0 {path.stem}{row} 0 0 0 -9\n" for row in range(samples)))
    path.with_suffix(".bim").write_text("".join(f"1\tm{m}\t0\t{m + 1}\tA\tG\n" for m in range(markers)))
    with path.open("wb") as file, ThreadPoolExecutor(CORES) as threads:
        file.write(b"\x6c\x1b\x01")
        file.writelines(threads.map(draw, range(0, markers, STEP)))
