"""One of three machines is cut off from the others' workers, and then its disk hangs. It answers throughout.

`test_cut_off.py` runs this in a network namespace of its own.
"""

import subprocess

import numpy as np

from tests import matrices
from tests.cluster import command_line, running

GROUP = 4242  # by which the firewall knows the sick machine's sockets
EACH = 2  # workers on a machine
HANGING_DISK = """
import os, time
def fsync(descriptor, real=os.fsync):
    while os.path.exists(os.environ["DISK_HANGS_WHILE"]):
        time.sleep(0.2)
    real(descriptor)
os.fsync = fsync
"""


def cut(sick, others, coordinator):
    """The connections that the coordinator keeps for its calls are spared, but not its gateway's."""
    api = next(each for each in coordinator.processes() if command_line(each)[-1] == "coordinator")
    spared = ", ".join(str(each.laddr.port) for each in api.net_connections("tcp4"))

    def ports(nodes):
        return ", ".join(str(port) for node in nodes for port in node.ports[:EACH])

    rules = f"""table inet cut {{
        chain out {{
            type filter hook output priority 0;
            tcp sport {{ {spared} }} accept
            meta skgid {GROUP} tcp dport {{ {ports(others)} }} drop
            meta skgid != {GROUP} tcp dport {{ {ports([sick])} }} drop
        }}
    }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    a, b = matrices.cohort(600, 500, 1), matrices.cohort(500, 500, 2)
    with running(3 * EACH, worker_nodes=3) as cluster, cluster.connect() as client:
        (sick, *others), hanging = cluster.workers, cluster.dir / "hanging"
        (patch := cluster.dir / "patch").mkdir()
        (patch / "sitecustomize.py").write_text(HANGING_DISK)
        sick.argv = ["setpriv", f"--regid={GROUP}", "--clear-groups", *sick.argv]
        sick.restart({"PYTHONPATH": str(patch), "DISK_HANGS_WHILE": str(hanging)})
        cluster.await_healthy()
        cohorts = client.upload(a), client.upload(b)

        def jobs_end():
            codes = [{"p": 2, "q": 2, "workers": 6, "basis": basis} for basis in ("lagrange", "grid")]
            for job in [client.submit(*cohorts, reuse=False, **code) for code in (*codes, {})]:
                assert np.array_equal(job.result(300)[:], matrices.product(a, b))

        cut(sick, others, cluster["coordinator-0"])
        try:
            jobs_end()
        finally:
            subprocess.run(["nft", "flush", "ruleset"], check=True)
        hanging.touch()
        try:
            jobs_end()
        finally:
            hanging.unlink()
        assert not any(worker.quarantined for worker in client.workers())


if __name__ == "__main__":
    main()
