"""Makes the archive beside this file. Run it in a checkout of 9484253, with that checkout's Python:

    PYTHONPATH=. .venv/bin/python PATH/TO/make.py 9484253.tar.xz

`cluster/` is a folder of `kinmul up` that was killed in mid-job, without its logs and caches. `backup/` was
made just before, and `bucket/` has the store's objects as plain files. `facts.json` names the jobs, and has a
fingerprint of each answer as that version gave it.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np
from answers import COHORTS, QUESTIONS, fingerprint

from kinmul.ledger.connect import short_connection
from kinmul.protocol.models import Submission
from kinmul.store.client import connect
from tests.archive.support import store_down
from tests.client.support import MISSING, write_bed
from tests.cluster import KINMUL, Cluster, free_segments

OF_MANY_TILES = "dense", "symmetric", "sparse", "close kinship", "close kinship over gaps"
SETTINGS = f"worker.memory_bytes={32 << 20}", "worker.cores=1"  # for small tiles, made one at a time
KEPT = "cluster.toml", ".*", "ledger-0/data", "store-0/data", "coordinator-0/last-marks", "w*/w*/tiles"
OF_THIS_MACHINE = "postmaster.pid", "postmaster.opts"


def submit(client, names, **code):
    return {name: client.submit_request(Submission(**QUESTIONS[name] | code, reuse=False)) for name in names}


def committed(cluster, job):
    with short_connection(cluster.config) as ledger:
        return ledger.execute("SELECT count(*) FROM tiles WHERE job_id = %s", [job.id]).fetchone()[0]


def half_done(cluster, client):
    """Lets a few products through at a time, until each job has a committed tile. The hold stays."""
    (hold := cluster.dir / "hold/multiply").touch()
    jobs = submit(client, OF_MANY_TILES)
    while not all(committed(cluster, job) for job in jobs.values()):
        hold.unlink()
        time.sleep(0.02)
        hold.touch()
        time.sleep(1.5)
    return jobs


def fill(cluster, folder):
    token = cluster.connect().add_user("ada")
    ada = cluster.connect(token)
    for name, calls in COHORTS.items():
        path = write_bed(folder / f"{name}.bed", np.where(calls == 3, MISSING, calls).astype(np.int8))
        ada.upload(path, name, missing="pairwise")
    jobs = {"archived": submit(ada, QUESTIONS)}
    answers = {name: fingerprint(job.result(120, archived=True)) for name, job in jobs["archived"].items()}
    transposed = ada.submit("york", "leeds")
    for worker in cluster.workers[3:]:
        worker.kill()
    cluster.wait_for_state("down", *cluster.workers[3:])
    jobs["queued"] = submit(ada, QUESTIONS, p=2, q=2, workers=5)  # for which three are too few
    with cluster.holding():
        jobs["unarchived"] = submit(ada, QUESTIONS)
        cluster["store-0"].kill()
    with store_down(cluster):
        for job in jobs["unarchived"].values():
            job.wait(120)
        jobs["running"] = half_done(cluster, ada)
        for worker in cluster.workers:
            worker.freeze()
        for worker in cluster.workers:
            worker.kill()
        cluster.wait_for_state("down")
    subprocess.run(
        [*KINMUL, "backup", folder / "backup", "--config", cluster.dir / "cluster.toml"], check=True
    )
    for stage, named in jobs.items():
        for name, job in named.items():
            report = job.report()
            print(stage, name, report["state"], report["tiles"], answers[name])
    ids = {stage: {name: job.id for name, job in named.items()} for stage, named in jobs.items()}
    return {"token": token, "jobs": ids, "transposed": transposed.id, "answers": answers}


def copy_bucket(config, folder):
    bucket = connect(config, config.store_urls[0])
    for key in (each["path"] for each in bucket.list().collect()):
        (folder / key).parent.mkdir(parents=True, exist_ok=True)
        (folder / key).write_bytes(bucket.get(key).bytes())


def anonymous(member):
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return None if member.name.endswith(OF_THIS_MACHINE) else member


def main(folder, target):
    (cluster := Cluster(folder / "cluster")).dir.mkdir()
    try:
        cluster.start("--workers=5", "--worker-nodes=5", *(f"--set={each}" for each in SETTINGS))
        (folder / "facts.json").write_text(json.dumps(fill(cluster, folder), indent=1))
        cluster["coordinator-0"].kill()
        copy_bucket(cluster.config, folder / "bucket")
    finally:
        cluster.kill()
        free_segments()
    with tarfile.open(target, "w:xz", preset=9) as archive:
        for pattern in ("facts.json", "backup", "bucket", *(f"cluster/{each}" for each in reversed(KEPT))):
            for path in sorted(folder.glob(pattern)):
                archive.add(path, path.relative_to(folder), filter=anonymous)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="kinmul-") as scratch:
        main(Path(scratch), sys.argv[1])
