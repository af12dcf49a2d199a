"""What a commit of the replicated ledger costs with three nodes or with four, all on this machine.

Each client inserts a row, waits for the standbys' acknowledgements, and inserts the next.
"""

import argparse
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kinmul.ledger import connect
from tests.ops.ledgers import configuration, running


def commit_times(dsn: str, seconds: float) -> list[float]:
    times, end = [], time.monotonic() + seconds
    with connect.with_deadline(dsn, seconds + 60) as link:
        while (began := time.monotonic()) < end:
            link.execute("INSERT INTO timed DEFAULT VALUES")
            times.append(time.monotonic() - began)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ledgers", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=6)
    asked = parser.parse_args()
    with tempfile.TemporaryDirectory() as root, running(configuration(asked.ledgers), Path(root)) as ledgers:
        ledgers.ask("CREATE TABLE timed (number serial PRIMARY KEY)")
        for clients in 16, 1:
            with ThreadPoolExecutor(clients) as threads:
                each = threads.map(
                    commit_times, [connect.dsn(ledgers.config)] * clients, [asked.seconds] * clients
                )
                times = [1000 * one for times in each for one in times]
            cuts = statistics.quantiles(times, n=100)
            rate = len(times) / asked.seconds
            print(f"{clients} clients: {rate:.0f} commits/s, p99 {cuts[98]:.2f} ms, median {cuts[49]:.3f} ms")


if __name__ == "__main__":
    main()
