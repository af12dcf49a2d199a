"""On two machines, a textbook job is retried without end if one of them spoils every report of a check.

The real owner and scheduler are played against stand-ins for the workers, so no node is started.
"""

import asyncio
import logging
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))

from tests.coordinator.test_vouchers import CODES, misvouch, run
from tests.scheduling.examples import pool


def main() -> int:
    spoiled = []

    def spoil(outcome, *rest):
        spoiled.append(outcome)
        return misvouch(outcome, *rest)

    logging.disable(logging.WARNING)
    try:
        asyncio.run(run(lambda checker, _: checker == "w1", spoil, pool(2), CODES["textbook"]))
    except AssertionError:
        print(f"the job has not ended after {len(spoiled)} spoiled checks")
        return 1 if len(spoiled) > 100 else 2
    return 0


if __name__ == "__main__":
    sys.exit(main())
