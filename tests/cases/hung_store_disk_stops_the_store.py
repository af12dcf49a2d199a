"""One store node whose disk hangs stops the whole replicated store.

Expected (P34, docs/store.md): the store serves without any one node, after a wait of about 7 s.
What happens: the node's OSD goes on answering heartbeats, so Ceph never gives it up, and every write waits for
its copy. No upload succeeds until the disk is back.
Control: with the same node frozen altogether (SIGSTOP), an upload takes a few seconds.

Arguments: the seconds to wait in each round, by default one round of 45. Needs root and loop devices.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import numpy as np
from rig import Cluster, until

SICK = ("store-2", "store-0")


def upload_time(client, patience):
    """The seconds that a small upload takes, or None."""
    done, began = threading.Event(), time.monotonic()
    calls = np.random.default_rng().integers(0, 3, (50, 500), dtype=np.int8)
    threading.Thread(target=lambda: (client.upload(calls), done.set()), daemon=True).start()
    return round(time.monotonic() - began, 1) if done.wait(patience) else None


def main(root):
    for name in SICK:
        (root / name).mkdir()
        subprocess.run(
            ["mkfs.ext4", "-q", "-m0", root / f"{name}.img", "4G"], check=True, capture_output=True
        )
        subprocess.run(["mount", "-o", "loop,noinit_itable", root / f"{name}.img", root / name], check=True)
        (root / name / "lost+found").rmdir()
    flags = "--replicated --workers 2 --coordinators 1 --set worker.cores=1 --set store.capacity_bytes=1e9"
    with Cluster(*flags.split(), root=root) as cluster:
        client, stores, stalls = cluster.connect(timeout=600), {n.name: n for n in cluster.role("store")}, 0
        print(f"with no fault, an upload takes {upload_time(client, 60)} s")
        stores[SICK[0]].pause()
        control = upload_time(client, 45)
        stores[SICK[0]].thaw()
        print(f"control: with {SICK[0]} frozen, {control} s")
        if control is None:
            return 2
        for number, patience in enumerate(map(float, sys.argv[1:] or [45])):
            time.sleep(5)
            until(lambda: all(node.ready() for node in stores.values()))
            sick = stores[SICK[number % 2]]
            subprocess.run(["fsfreeze", "--freeze", sick.dir], check=True)
            try:
                took = upload_time(client, patience)
                ready = [name for name, node in stores.items() if node.ready()]
            finally:
                subprocess.run(["fsfreeze", "--unfreeze", sick.dir], check=True)
            stalls += took is None
            print(
                f"with the disk of {sick.name} hung: {took or f'no answer in {patience:.0f}'} s; ready: {ready}"
            )
            print(f"with the disk back: {upload_time(client, 60)} s")
        print("BUG: one hung disk stops the replicated store" if stalls else "ok: the store went on")
        return int(stalls > 0)


if __name__ == "__main__":
    if "HUNG_ROOT" not in os.environ:
        folder = tempfile.mkdtemp(prefix="k")
        os.chmod(folder, 0o755)
        argv = ["unshare", "--mount", sys.executable, "-u", *sys.argv]
        code = subprocess.call(argv, env=os.environ | {"HUNG_ROOT": folder})
        shutil.rmtree(folder, ignore_errors=True)
        sys.exit(code)
    try:
        status = main(Path(os.environ["HUNG_ROOT"]))
    except Exception:
        traceback.print_exc()
        status = 2
    os._exit(status)
