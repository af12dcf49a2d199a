"""Runs pytest many times side by side, counts the failures, and keeps their output."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def passes(words: list[str], output: Path) -> bool:
    """A run in which a test was skipped, or none was found, has shown nothing and so fails."""
    argv, began = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", *words], time.monotonic()
    with output.open("w") as log:
        env = os.environ | {"KINMUL_CI": "1"}
        code = subprocess.call(argv, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    outcome = f"FAILED, see {output}" if code else "passed"
    print(f"{output.stem}, {time.monotonic() - began:.0f} s: {outcome}\n", end="", flush=True)
    if not code:
        output.unlink()
    return not code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, required=True)
    parser.add_argument("--at-once", type=int, required=True)
    parser.add_argument("words", nargs="+", metavar="T", help="the tests, as pytest takes them")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="kinmul-stress-"))
    outputs = [folder / f"run-{number + 1}.log" for number in range(options.runs)]
    with ThreadPoolExecutor(options.at_once) as threads:
        failures = list(threads.map(lambda output: passes(options.words, output), outputs)).count(False)
    print(f"{failures} of {options.runs} runs failed")
    if not failures:
        folder.rmdir()
    return min(failures, 1)


if __name__ == "__main__":
    sys.exit(main())
