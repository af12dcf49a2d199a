"""The history test against any cluster, with faults from outside.

    python -m tests.history load  record.jsonl --seconds 1200 --replicated     meanwhile, strike
    python -m tests.history audit record.jsonl       after healing all, and emptying the workers' folders
    python -m tests.history check record.jsonl faults.jsonl

It reads KINMUL_URL, KINMUL_CA and an administrator's KINMUL_TOKEN. Write each fault down as a line like
{"kind": "power cut", "nodes": {"store-1": "store"}, "start": UNIX_TIME, "end": UNIX_TIME}; a drill's kind
begins with "drill". A fault that is not written down excuses nothing. SIGTERM ends the load early.
Several loads may write to one record. Of their habits, "large" asks for the code 16 x 16 and needs 300
workers, and "wide" makes large tables of few markers, which the planner gives to teams.
"""

import argparse
import json
import os
import signal
import sys
from pathlib import Path

from tests.history.audit import audit
from tests.history.figures import figures
from tests.history.load import HABITS, loaded
from tests.history.promises import broken
from tests.history.record import History, Recorder, read


def check(paths: list[Path]) -> int:
    history = History(read(*paths))
    print(json.dumps(figures(history), indent=1), flush=True)
    found = broken(history)
    for promise, evidence in found.items():
        print(f"BROKEN {len(evidence)} times: {promise}", *evidence[:20], sep="\n  ")
    print(f"{len(found)} promises broken")
    return bool(found)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=["load", "audit", "check"])
    parser.add_argument("records", type=Path, nargs="+")
    parser.add_argument("--replicated", action="store_true")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--users", type=int, default=4)
    parser.add_argument("--threads", type=int, default=3, help="for each user")
    parser.add_argument("--habits", choices=HABITS, default="small")
    parser.add_argument("--pause-s", type=float, default=0.3, help="between a thread's steps")
    parser.add_argument("--seed", type=int, default=0)
    options = vars(parser.parse_args())
    step, records, seconds = (options.pop(name) for name in ("step", "records", "seconds"))
    if step == "check":
        return check(records)
    service = os.environ["KINMUL_URL"], os.environ["KINMUL_TOKEN"], Recorder(records[0])
    if step == "audit":
        audit(*service)
        return 0
    with loaded(*service, habits=HABITS[options.pop("habits")], **options) as load:
        signal.signal(signal.SIGTERM, lambda *_: load.stop.set())
        load.stop.wait(seconds)
    return 0


if __name__ == "__main__":
    sys.exit(main())
