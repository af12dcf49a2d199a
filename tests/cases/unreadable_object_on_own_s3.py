"""An object that the operator's own S3 can no longer read is never given up.

The S3 here is one SeaweedFS node that kinmul knows only by `external.store_endpoint`. A bit flips on its disk,
so it answers 500 for that object and serves all others.

Expected (docs/promises.md, 1 and 6): the tile is computed again, and a job on the rotten cohort is reported failed
or finishes. Both happen when the very same node is kinmul's bundled store.
What happens: the table stays unreadable although its cohort is intact, and the job stays `running`.
Control: a tile that the same S3 has lost altogether (404) is computed again.
"""

import asyncio
import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from rig import KINMUL, Cluster, until

import kinmul
from kinmul.config import load
from kinmul.ops import ports
from kinmul.store.client import Store

PATIENCE_S = 120


class OwnS3:
    def __init__(self, folder):
        self.folder, self.file, self.process = folder / "s3", folder / "s3.toml", None
        # It needs one SeaweedFS. If `--store` with one node comes to mean Ceph, start that another way.
        place = f"127.0.0.1:{next(ports.free_blocks())}"
        init = ["init", "--out", self.file, "--host", "127.0.0.1", "--store", place]
        subprocess.run([*KINMUL, *init], check=True, capture_output=True)
        config = load(self.file)
        self.store = lambda: Store(config)
        settings = {
            "external.store_endpoint": config.store_urls[0],
            "secrets.store_access_key": config.secrets.store_access_key,
            "secrets.store_secret_key": config.secrets.store_secret_key,
        }
        self.flags = [
            word for key, value in settings.items() for word in ("--set", f"{key}={json.dumps(value)}")
        ]

    def start(self):
        (self.folder / "ready").unlink(missing_ok=True)
        argv = [*KINMUL, "node", "store", "--config", self.file, "--dir", self.folder]
        self.process = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until((self.folder / "ready").exists)

    def stop(self):
        if self.process:
            self.process.terminate()
            self.process.wait(60)

    def largest_under(self, prefix):
        async def read():
            store = self.store()
            return max([await store.get(key) for key in await store.keys(prefix)], key=len)

        return asyncio.run(read())

    def rot(self, data):
        found = False
        for path in self.folder.rglob("*.dat"):
            content = bytearray(path.read_bytes())
            at = -1
            while (at := content.find(data[:1000], at + 1)) >= 0:
                content[at + 500] ^= 1
                found = True
            path.write_bytes(content)
        assert found, "the object is not on the disk"


def read_back(job, genotypes, deadline):
    """Reads as docs/using.md advises: after an error, ask for the result again."""
    last = None
    while time.time() < deadline:
        try:
            right = np.array_equal(job.result(30)[:], genotypes.astype(np.int64) @ genotypes.T)
            return right, "read back" if right else "WRONG"
        except (kinmul.Corrupt, kinmul.Unavailable, TimeoutError) as error:
            last = error
    report = job.report()
    return (
        False,
        f"unreadable ({type(last).__name__}), repairing={report['repairing']}, epoch {report['epoch']}",
    )


def ending(job, deadline):
    with contextlib.suppress(kinmul.JobFailed, TimeoutError):
        job.wait(deadline - time.time())
    return job.state in ("done", "failed"), f"job is {job.state}"


def run(folder):
    s3 = OwnS3(folder)
    try:
        s3.start()
        with Cluster("--workers", 2, *s3.flags) as cluster:
            client = cluster.connect(timeout=30)
            genotypes = np.random.default_rng(0).integers(0, 3, (3, 200, 500), np.int8)
            cohorts = [client.upload(each) for each in genotypes]
            vanished, rotten = client.submit(cohorts[0]), client.submit(cohorts[1])
            for job in vanished, rotten:
                job.wait(60, archived=True)
            asyncio.run(s3.store().delete_prefix(f"tables/{vanished.id}/"))
            victims = [
                s3.largest_under(f"tables/{rotten.id}/"),
                s3.largest_under(f"cohorts/{cohorts[2].id}/"),
            ]
            for worker in cluster.role("worker"):  # or they would have the cohort in their caches
                worker.kill()
            s3.stop()
            for data in victims:
                s3.rot(data)
            s3.start()
            for worker in cluster.role("worker"):
                worker.start(empty=True)
            deadline = time.time() + PATIENCE_S
            with ThreadPoolExecutor() as threads:
                cases = {
                    "control, a vanished tile": threads.submit(read_back, vanished, genotypes[0], deadline),
                    "a rotten tile": threads.submit(read_back, rotten, genotypes[1], deadline),
                    "a rotten cohort": threads.submit(ending, client.submit(cohorts[2]), deadline),
                }
                return {name: case.result() for name, case in cases.items()}
    finally:
        s3.stop()


def main():
    folder = Path(tempfile.mkdtemp(prefix="s3"))
    try:
        outcomes = run(folder)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    finally:
        shutil.rmtree(folder, ignore_errors=True)
    print("; ".join(f"{name}: {said}" for name, (_, said) in outcomes.items()))
    control, *cases = (right for right, _ in outcomes.values())
    return 2 if not control else int(not all(cases))


if __name__ == "__main__":
    sys.exit(main())
