"""The history test against any cluster, with faults from outside.

    python -m tests.history load  record.jsonl --seconds 1200 --replicated     meanwhile, strike
    python -m tests.history audit record.jsonl       after healing all, and emptying the workers' folders
    python -m tests.history check record.jsonl faults.jsonl

    python -m tests.history backup  record.jsonl --config cluster.toml --backups FOLDER      under load
    python -m tests.history restore record.jsonl --config fresh.toml --backups FOLDER --into restored.jsonl

`restore` fills a fresh cluster and audits it, and `check` then takes restored.jsonl for the record.
tests.history.schedule draws faults, tests.history.machine carries them out, and tests.history.rehearsal
shows the whole procedure.

It reads KINMUL_URL, KINMUL_CA and an administrator's KINMUL_TOKEN. Write each fault down as a line like
{"kind": "power cut", "nodes": {"store-1": "store"}, "start": UNIX_TIME, "end": UNIX_TIME}; a drill's kind
begins with "drill". A fault that is not written down excuses nothing. SIGTERM ends the load early.
Several loads may write to one record. Of their habits, "large" asks for the code 16 x 16 and needs 300
workers, and "wide" makes large tables of few markers, which the planner gives to groups.
"hoarding" leaves its tables unread. "real" has cohorts of up to 45,000 x 60,000, and needs 8 GB a thread.
"""

import argparse
import json
import os
import signal
import sys
from pathlib import Path

import kinmul
from tests.history import backups
from tests.history.audit import audit
from tests.history.figures import figures
from tests.history.load import HABITS, loaded
from tests.history.promises import PROMISES, broken
from tests.history.record import History, read
from tests.history.recorder import Recorder


def check(paths: list[Path], numbers: list[int]) -> int:
    history = History(read(*paths))
    print(json.dumps(figures(history), indent=1), flush=True)
    found = broken(history, [PROMISES[number - 1] for number in numbers])
    for promise, evidence in found.items():
        print(f"BROKEN {len(evidence)} times: {promise}", *evidence[:20], sep="\n  ")
    print(f"{len(found)} promises broken")
    return bool(found)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=["load", "audit", "check", "backup", "restore"])
    parser.add_argument("records", type=Path, nargs="+")
    parser.add_argument("--replicated", action="store_true")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--users", type=int, default=4)
    parser.add_argument("--threads", type=int, default=3, help="for each user")
    parser.add_argument("--habits", choices=[*HABITS, "real"], default="small")
    parser.add_argument("--pause-s", type=float, default=0.3, help="between a thread's steps")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument(
        "--promises", type=int, nargs="+", default=range(1, 8), help="the second takes longest"
    )
    for name in ("--config", "--backups", "--into"):
        parser.add_argument(name, type=Path)
    options = parser.parse_args()
    if options.step == "check":
        return check(options.records, options.promises)
    url, token, recorder = os.environ["KINMUL_URL"], os.environ["KINMUL_TOKEN"], Recorder(options.records[0])
    if options.step == "backup":
        return not backups.back_up(recorder, options.config, options.backups)
    if options.step == "restore":
        with kinmul.connect() as admin:
            workers = [worker.name for worker in admin.workers()]
        history, recorder = History(read(recorder.path)), Recorder(options.into)
        if not backups.restore(history, recorder, options.config, options.backups, workers):
            return 1
    if options.step in ("audit", "restore"):
        audit(url, token, recorder)
        return 0
    shape = {name: vars(options)[name] for name in ("replicated", "users", "threads", "pause_s", "seed")}
    with loaded(url, token, recorder, habits=HABITS.get(options.habits), **shape) as load:
        signal.signal(signal.SIGTERM, lambda *_: load.stop.set())
        load.stop.wait(options.seconds)
    return 0


if __name__ == "__main__":
    sys.exit(main())
