"""Reads a file, or with array:NAME.npy an array in memory, into hashed chunks as the command does.

Prints the seconds, the CPU seconds and a hash of the genotypes.
"""

import json
import os
import sys
import time

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np
import psutil

from kinmul.cli import main
from kinmul.data.chunks import digest
from kinmul.data.cohorts.sources import open_source


def cpu_s() -> float:
    """Some formats are read in child processes."""
    living = (sum(child.cpu_times()[:4]) for child in psutil.Process().children(recursive=True))
    return time.process_time() + sum(os.times()[2:4]) + sum(living)


main._tune_for_one_command()
name = sys.argv[1]
given = np.load(name.removeprefix("array:")) if name.startswith("array:") else name
before, began = cpu_s(), time.monotonic()
source = open_source(given, missing="pairwise")
digests = list(source.each_chunk(lambda rows, _: digest(rows.reshape(-1).data), source.spans()))
print(json.dumps([time.monotonic() - began, cpu_s() - before, digest("".join(digests).encode())]))
