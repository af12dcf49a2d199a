"""Sums up the load logs that benchmarks.impair wrote, over a window of time."""

import argparse
import json
import statistics
from collections.abc import Sequence
from pathlib import Path

from benchmarks.options import span


def figures(path: Path, start: float, end: float) -> dict[str, float]:
    """One machine's, between the last line before the window and the first after it."""
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    first = next((line for line in reversed(lines) if line["time"] <= start), lines[0])
    last = next((line for line in lines if line["time"] >= end), lines[-1])
    if last is first:
        raise SystemExit(f"{path} has only {lines[0]['time']} to {lines[-1]['time']}; choose another window")
    grown = {name: last[name] - first[name] for name in first}
    within = [line for line in lines if first["time"] <= line["time"] <= last["time"]]
    return {
        "machine busy, %": 100 * grown["busy_s"] / (grown["time"] * last["cores"]),
        "workers' CPU, s": grown["nodes_cpu_s"],
        "sent, GB": grown["sent_bytes"] / 1e9,
        "received, GB": grown["received_bytes"] / 1e9,
        "a worker's peak, GB": max(line["node_peak_bytes"] for line in within) / 1e9,
        "least free, GB": min(line["available_bytes"] for line in within) / 1e9,
        "unplanned exits": grown["exits"],
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.load", description=__doc__)
    parser.add_argument("logs", type=Path, nargs="+")
    parser.add_argument(
        "--window", type=span, default=(0, float("inf")), metavar="FROM:TO", help="Unix times"
    )
    options = parser.parse_args(argv)
    machines = [figures(path, *options.window) for path in options.logs]
    print(f"{f'{len(machines)} machines':<22}{'least':>10}{'mean':>10}{'most':>10}")
    for name in machines[0]:
        values = [machine[name] for machine in machines]
        print(f"{name:<22}{min(values):10.2f}{statistics.mean(values):10.2f}{max(values):10.2f}")


if __name__ == "__main__":
    main()
