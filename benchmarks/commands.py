"""Runs and times whole commands, as a user would type them."""

import os
import subprocess
import sys
import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

CORES = len(os.sched_getaffinity(0))
KINMUL = Path(sys.executable).with_name("kinmul")
PROGRAMS = Path(__file__).resolve().with_name("programs")
# Left to itself, OpenBLAS chooses its best kernel.
ENVIRONMENT = {k: v for k, v in os.environ.items() if k not in ("OPENBLAS_CORETYPE", "OPENBLAS_L2_SIZE")}


@dataclass(frozen=True)
class Run:
    began: float  # Unix time
    seconds: float
    cpu_s: float
    output: str


@dataclass(frozen=True)
class Shell:
    folder: Path
    variables: Mapping[str, str] = field(default_factory=dict)

    def run(self, *words: object) -> Run:
        """A command that fails ends the benchmark."""
        argv, variables = list(map(str, words)), {**ENVIRONMENT, **self.variables}
        began, clock, cpu_s = time.time(), time.monotonic(), sum(os.times()[2:4])
        done = subprocess.run(argv, cwd=self.folder, env=variables, capture_output=True, text=True)
        if done.returncode:
            raise SystemExit(f"{' '.join(argv[:2])} failed:\n{(done.stdout + done.stderr)[-1000:]}")
        return Run(began, time.monotonic() - clock, sum(os.times()[2:4]) - cpu_s, done.stdout)
