"""ONE machine that now and then damages what it sends gets the sound workers of other machines quarantined.

Expected (docs/promises.md): "No honest worker is quarantined".

What happens: a reply that fails its checksum fails the check. The auditor fetches it again, gets it whole, and
concludes that the checker "failed a tile which was right". One such transfer is enough, and the quarantine lasts
until an administrator lifts it. The machine at fault is blamed only if it also damages the auditor's copy.

Eight workers on four machines. On one machine, one bit flips in every tenth reply that a worker sends.
The control is the same cluster before the fault begins.
"""

import os
import sys
import tempfile
from pathlib import Path

import numpy as np
from rig import Cluster

import kinmul

# Loads fault.py into every worker, right after the worker's own code.
SITECUSTOMIZE = """
import importlib.util, sys

class Hook:
    def find_spec(self, name, path, target=None):
        if name == "kinmul.worker.service":
            sys.meta_path.remove(self)
            spec = importlib.util.find_spec(name)
            load = spec.loader.exec_module
            spec.loader.exec_module = lambda module: (load(module), __import__("fault"))
            return spec

sys.meta_path.insert(0, Hook())
"""

# It strikes only on the machine whose folder has the file "flaky", and adds a byte to that file each time.
FAULT = """
import itertools, os
from kinmul.net import http

send, sent = http._send, itertools.count()

async def send_with_a_flipped_bit(request, reply):
    if request.path.startswith("/pieces/") and reply.status == 200 and os.path.exists("../flaky"):
        if next(sent) % 10 == 0:
            body = bytearray(reply.body)
            body[len(body) // 2] ^= 1
            reply = reply._replace(body=body)
            with open("../flaky", "a") as file:
                file.write("x")
    return await send(request, reply)

http._send = send_with_a_flipped_bit
"""
JOBS = 20


def multiply(client: kinmul.Client, seed: int) -> None:
    a, b = np.random.default_rng(seed).integers(0, 3, (2, 1500, 2000), np.int8)
    table = client.submit(client.upload(a), client.upload(b)).result(timeout=30)
    assert np.array_equal(table[:], a.astype(np.float32) @ b.astype(np.float32).T)


def main() -> int:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "sitecustomize.py").write_text(SITECUSTOMIZE)
        Path(folder, "fault.py").write_text(FAULT)
        env = {"PYTHONPATH": os.pathsep.join(filter(None, [folder, os.environ.get("PYTHONPATH")]))}
        with Cluster("--workers", 8, "--worker-nodes", 4, "--set", "worker.cores=1", env=env) as cluster:
            client, machine = cluster.admin, cluster.role("worker")[0]
            for seed in range(100, 103):
                multiply(client, seed)
            if any(worker.quarantined for worker in client.workers()):
                print("the control quarantined somebody")
                return 2
            print("control: nobody is quarantined")
            (flips := machine.dir / "flaky").touch()
            stuck = ""
            for seed in range(JOBS):
                try:
                    multiply(client, seed)
                except TimeoutError as error:
                    stuck = f"; then {error}"
                    break
            blamed = {worker.name: worker.quarantined for worker in client.workers() if worker.quarantined}
            count = flips.stat().st_size
    for name, reason in blamed.items():
        print(f"  {name}: {reason}")
    sound = [name for name in blamed if not name.startswith(machine.name)]
    print(
        f"{machine.name} damaged {count} replies in {seed + 1} jobs; quarantined: {len(sound)} of the 6 sound "
        f"workers, and {len(blamed) - len(sound)} of its own 2{stuck}"
    )
    return 2 if not count else 1 if sound or stuck else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"the set-up failed: {error!r}")
        sys.exit(2)
