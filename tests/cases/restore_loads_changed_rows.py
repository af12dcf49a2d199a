"""A bit of a snapshot's rows that flips while a restore copies the objects is loaded, with exit 0 (L9).

Expected (P32, backup.md): "If a file fails its hash, the restore stops before it touches the ledger."
What happens: the file is held against the manifest only at the start. When it is loaded, it is held against itself.
Control (argument `control`): the bit flips before the restore begins.
"""

import shutil
import subprocess
import sys
import time

from ledger_rig import KINMUL, ROOT, Cluster, main, until


def script():
    c = Cluster(ledgers=1, workers=1)
    c.nodes = [n for n in c.nodes if n.role not in ("head", "worker")]
    [store] = c.role("store")
    c.start()
    until("the store", store.ready)
    c.admin.add_user("annabel")
    subprocess.run([*KINMUL, "backup", ROOT / "b", "--config", c.config], check=True)
    for n in c.nodes:
        n.kill()
        shutil.rmtree(n.disk)
        n.disk.mkdir()
    c.start()
    until("the store", store.ready)
    [rows] = ROOT.glob("b/snapshots/*/users.rows")

    def flip():
        rows.write_bytes(rows.read_bytes().replace(b"annabel", b"annabem"))

    if "control" in sys.argv:
        flip()
    store.pause()  # it stands for the hours that the objects take
    restore = subprocess.Popen([*KINMUL, "restore", ROOT / "b", "--config", c.config])
    time.sleep(5)
    flip()
    store.thaw()
    code, users = restore.wait(60), until("an answer", c.users)
    return "annabem" not in users, f"the restore exits {code}, and the users are {sorted(users)}"


main(script)
