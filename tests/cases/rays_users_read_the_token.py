"""Under `kinmul up --ray`, Ray's users read the administrator's token, if Ray runs as the same account.

Expected: Ray's token gives no more than the pool has. Seen: a task reads cluster.json.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from rig import Cluster, until

HOST, PORT = "127.0.0.2", 6399
TASK = "import ray; ray.init({!r}); print(ray.get(ray.remote(lambda: open({!r}).read()).remote()))"


def main():
    os.environ |= {"RAY_AUTH_MODE": "token", "RAY_AUTH_TOKEN": os.urandom(16).hex()}
    address, folder = f"{HOST}:{PORT}", Path(tempfile.mkdtemp(prefix=""))
    start = [Path(sys.executable).with_name("ray"), "start", "--head", "--block", "--disable-usage-stats"]
    start += [f"--node-ip-address={HOST}", f"--port={PORT}", "--num-cpus=2", f"--temp-dir={folder}"]
    with (log := folder / "ray.log").open("w") as output:
        ray = subprocess.Popen([*start, "--include-dashboard=false"], stdout=output, stderr=output)
    try:
        until(lambda: "Ray runtime started" in log.read_text())
        with Cluster("--workers", 2, "--ray", address) as cluster:
            file = str(cluster.root / "cluster.json")
            read = subprocess.check_output([sys.executable, "-c", TASK.format(address, file)], text=True)
    finally:
        ray.terminate()
        ray.wait(60)
    print(f"a task on Ray read the administrator's token: {cluster.info['token'] in read}")
    return int(cluster.info["token"] in read)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
