"""Two of six store nodes are taken out as docs/store.md says. Then one of the four that are left dies.

Expected (P29): after `store.repair_after_s`, its copies are made again on the other three.
What happens: they never are. Ceph still counts the two, and marks no OSD out while under 75% are in.
With `control`, only one of five is taken out, which leaves the same four nodes.
"""

import asyncio
import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from blake3 import blake3
from msgspec.structs import replace
from rig import KINMUL, Node, until

from kinmul.config import load
from kinmul.ops import configure, ports
from kinmul.store.client import Store

REPAIR_S, PATIENCE_S = 10, 80
COUNT = 5 if "control" in sys.argv else 6


def ceph(node, *words):
    argv = ["ceph", "-c", "run/ceph.conf", *words]
    return subprocess.run(argv, cwd=node.dir, capture_output=True, text=True, timeout=60, check=True).stdout


def copies(file):
    done = subprocess.run([*KINMUL, "doctor", "--config", file, "--json"], capture_output=True, text=True)
    return [line for line in json.loads(done.stdout)["copies"] if "does not answer" not in line]


def stop(node):
    node.process.terminate()
    node.process.wait(60)


async def fill(config):
    store = Store(config)
    for data in (os.urandom(20_000) for _ in range(60)):
        await store.put(f"tables/j/{blake3(data).hexdigest()}", data)


def main(root, nodes):
    file, blocks = root / "cluster.toml", ports.free_blocks()
    roles = ["coordinator", "head", "ledger", *["store"] * COUNT]
    places = [
        f"--{role}=127.0.0.1:{next(ports.free_blocks(20) if role == 'head' else blocks)}" for role in roles
    ]
    settings = ["--set", f"store.repair_after_s={REPAIR_S}", "--set", "store.capacity_bytes=1e9"]
    subprocess.run([*KINMUL, "init", "--out", file, *places, *settings], check=True, capture_output=True)
    config = load(file)
    for each in config.nodes_of("store"):
        folder = root / each.name
        argv = [*KINMUL, "node", "store", "--config", file, "--name", each.name, "--dir", folder]
        node = Node(
            {"name": each.name, "role": "store", "dir": folder, "argv": argv, "ports": [], "pid": os.getpid()}
        )
        node.start()
        nodes.append(node)
    until(lambda: all(node.ready() for node in nodes), 180)
    asyncio.run(fill(config))

    staying, leaving = nodes[:4], nodes[4:]
    for node in leaving:
        ceph(nodes[0], "osd", "out", node.name[-1])
    for node in leaving:
        until(lambda node=node: not json.loads(ceph(node, "daemon", "run/osd.socket", "status"))["num_pgs"])
        stop(node)
    gone = {node.name for node in leaving}
    configure.save(replace(config, nodes=tuple(n for n in config.nodes if n.name not in gone)), file)
    for node in staying:
        stop(node)
        node.start()
        until(node.ready)
    until(lambda: all(node.ready() for node in staying))
    print("four nodes are left, and doctor says of the copies:", copies(file))

    staying[3].kill()
    until(lambda: not staying[0].ready())
    began = time.time()
    while time.time() < began + PATIENCE_S:
        if all(node.ready() for node in staying[:3]) and not copies(file):
            print(f"the copies were made again after {time.time() - began:.0f} s")
            return 0
        time.sleep(1)
    print(ceph(nodes[0], "osd", "tree"), ceph(nodes[0], "osd", "dump").partition("flags")[2].split("\n")[0])
    print(f"BUG: {PATIENCE_S} s after the death, with repair_after_s = {REPAIR_S}: {copies(file)}")
    return 1


started = []
with tempfile.TemporaryDirectory(prefix="k") as scratch:
    try:
        status = main(Path(scratch), started)
    except Exception:
        traceback.print_exc()
        status = 2
    for each in started:
        each.kill()
sys.exit(status)
