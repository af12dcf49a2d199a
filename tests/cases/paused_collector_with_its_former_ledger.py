"""A coordinator that was paused in a pass of the collector deletes restored cohorts, if its old ledger still runs (N59 again).

As in N59, but the new ledger has another address and the old one is left running. The new store has the old address and key.
Expected (P8, P32): the restored cohorts stay.
What happens: the permit is renewed on the old ledger's word alone, and nobody asks whose bucket it is.
Control (argument `control`): the coordinator is restarted instead.
"""

import asyncio
import socket
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil
from rig import KINMUL, Cluster, Node, until

from kinmul.config import load
from kinmul.ops import configure
from kinmul.store.client import Store

COUNT = 40


def main():
    with Cluster("--workers", 2, "--set", "worker.cores=1") as c:
        config, [coordinator], ada = load(Path(c.config)), c.role("coordinator"), c.admin.add_user("ada")
        client, random = c.connect(ada), np.random.default_rng(0)
        for _ in range(COUNT):
            client.upload(random.integers(0, 3, (20, 50), np.int8))
        assert c.cli("backup", c.root / "b", "--config", c.config)[0] == 0

        async def stored(store=None):
            return len({key.split("/")[1] for key in await (store or Store(config)).keys("cohorts/")})

        async def pause_at_the_first_deletion():
            store, processes, end = Store(config), coordinator.tree(), time.time() + 60
            while await stored(store) == COUNT:
                assert time.time() < end
            for process in processes:
                process.suspend()

        assert c.cli("user", "revoke", "ada")[0] == 0

        async def erase():
            watching = asyncio.create_task(pause_at_the_first_deletion())
            said = await asyncio.to_thread(c.cli, "user", "erase", "ada", "--yes")
            assert said[0] == 0, said
            await watching

        asyncio.run(erase())
        print("paused with", asyncio.run(stored()), "cohorts left in the old store", flush=True)
        c.role("store")[0].kill()
        with socket.socket() as free:
            free.bind(("127.0.0.1", 0))
            port = free.getsockname()[1]
        nodes = type(config.nodes)(
            msgspec.structs.replace(n, port=port) if n.role == "ledger" else n for n in config.nodes
        )
        (new := c.root / "new").mkdir()
        configure.save(msgspec.structs.replace(config, nodes=nodes), file := new / "cluster.toml")
        for role in "ledger", "store":
            argv = [
                *KINMUL,
                "node",
                role,
                "--name",
                f"{role}-0",
                "--config",
                str(file),
                "--dir",
                str(new / role),
            ]
            process = psutil.Popen(
                argv, stdout=subprocess.DEVNULL, stderr=open(c.root / f"new-{role}.log", "w")
            )
            c.nodes.append(
                node := Node(
                    {
                        "name": f"new-{role}",
                        "role": "new",
                        "dir": new / role,
                        "argv": argv,
                        "ports": [],
                        "pid": process.pid,
                    }
                )
            )
            node.process = process
        until(lambda: all(node.ready() for node in c.role("new")), 40)
        said = c.cli("restore", c.root / "b", "--config", file)
        assert said[0] == 0, said
        assert asyncio.run(stored()) == COUNT
        if "control" in sys.argv:
            coordinator.kill()
            coordinator.start()
        else:
            coordinator.thaw()
        time.sleep(8)
        left = asyncio.run(stored())
        print(f"{left} of {COUNT} restored cohorts are in the new store", flush=True)
        for node in reversed(c.nodes):
            node.kill()
        return int(left < COUNT)


try:
    code = main()
except Exception as error:
    print(f"set-up failed: {error!r}")
    code = 2
sys.exit(code)
