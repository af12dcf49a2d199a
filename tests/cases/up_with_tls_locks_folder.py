"""`kinmul up --tls` on an existing folder fails, and from then on plain `kinmul up` fails too.

Usage: up_with_tls_locks_folder.py [tls|control]

Expected: TLS is refused for a folder whose ledger was made without it, and the folder is left as it was.
Seen: the new configuration is saved before anything starts (ops/layout.py: on_this_machine, ops/up.py: run). The
distribution's PostgreSQL cannot read the bundled one's data, no option takes TLS back, and `kinmul backup` needs a
running cluster. The data is out of reach until somebody edits cluster.toml by hand.
"""

import json
import subprocess
import sys

from ledger_rig import KINMUL, ROOT, main, until

import kinmul

CASE = (sys.argv[1:] or ["tls"])[0]
FOLDER = ROOT / "data"


def up(work, *flags):
    """What `work` returns, given a client; or else the last words of `kinmul up`."""
    note, log = FOLDER / "cluster.json", ROOT / "up.log"
    with open(log, "w") as output:
        process = subprocess.Popen([*KINMUL, "up", "--dir", FOLDER, "--workers", "2", *flags], stderr=output)
    until("kinmul up", lambda: note.exists() or process.poll() is not None)
    if process.poll() is not None:
        return " ".join(log.read_text().split())[-200:]
    info = json.loads(note.read_text())
    try:
        return work(kinmul.connect(info["url"], info["token"], ca=info.get("ca")))
    finally:
        process.terminate()
        process.wait(90)


def has_ada(client):
    return any(user.name == "ada" for user in client.users())


def script():
    assert up(lambda client: bool(client.add_user("ada"))) is True
    print("second start:", up(has_ada, *(["--tls"] if CASE == "tls" else [])))
    last = up(has_ada)
    return last is True, f"{CASE}: the original command now " + (
        "works" if last is True else f"fails: {last}"
    )


main(script)
