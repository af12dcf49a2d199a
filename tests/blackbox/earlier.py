"""A cluster of an earlier version, with SeaweedFS, loses its power again and again while it is upgraded.

Run by that version's Python, this file fills the cluster, and prints what was confirmed.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import time

import numpy as np
import truth
from cluster import FIRST_GID, Node, until
from disks import Disk

import kinmul

DUE_S, CUTS, MINIMUM = 180, 5, 0.0442135


def fill(url, token, seed):
    draw, made = random.Random(seed), []
    with kinmul.connect(url, token, timeout=DUE_S) as client:
        for _ in range(12):
            recipe = draw.getrandbits(40), draw.choice([1, 300, 1500, 2400]), 20011, False, None
            a = client.upload(truth.genotypes(recipe))
            jobs = client.submit(a), client.kinship(a, min=MINIMUM)
            for job in jobs:
                job.wait(DUE_S, archived=len(made) < 10)
            made.append([recipe, a.id, *(job.id for job in jobs)])
    return made


def files_in(folder):
    return sum(len(files) for _, _, files in os.walk(folder))


def upgrade(record, folder, python, seed):
    """All of `kinmul up` is one machine here, with one disk."""
    (directory := folder / "e" / "up").mkdir(parents=True)
    words = ["-m", "kinmul", "up", "--dir", directory, "--workers", "4", "--set", "worker.cores=1"]
    described = {"name": "earlier", "role": "all", "argv": [python, *words], "dir": directory, "ports": []}
    machine, disk = Node(described, FIRST_GID - 1), Disk(folder / "e.image", directory.parent)
    listing, draw = directory / "cluster.json", random.Random(seed)

    def start():
        listing.unlink(missing_ok=True)
        machine.start()

    def address():
        until(lambda: listing.exists() or not machine.alive(), DUE_S)
        return [json.loads(listing.read_text())[name] for name in ("url", "token")]

    def cut_power(**seen):
        machine.pause()
        disk.cut_power()
        machine.kill()
        disk.restore_power()
        record.note("fault", node=machine.name, role="upgrade", how="power", **seen)

    try:
        start()
        made = json.loads(subprocess.check_output([python, __file__, *address(), str(seed)]))
        cut_power()
        machine.argv, old, amid = [sys.executable, *words], files_in(store := directory / "store-0"), 0
        for more in sorted(draw.sample(range(4, 3 * len(made)), CUTS)):
            start()  # the power goes when the store has so many more files
            while files_in(store) < old + more and machine.alive() and not listing.exists():
                time.sleep(0.001)
            machine.pause()
            amid += (early := not (store / "ready").exists())
            cut_power(new_files=files_in(store) - old, before_ready=early)
        start()
        with kinmul.connect(*address(), timeout=DUE_S) as client:
            for each in made:
                record.trial(72, f"{each[1:]} open whole after an upgrade", *compare(client, *each))
        assert amid, "no cut met the conversion"
    finally:
        machine.kill()
        disk.unmount()
        disk.image.unlink()
        shutil.rmtree(directory.parent)


def compare(client, recipe, cohort, table, pairs):
    """Whether both results, and a fresh table of the cohort, are exact, and else any error."""
    recipe = tuple(recipe)
    try:
        tables = [job.result(DUE_S)[:] for job in (client.job(table), client.submit(cohort, reuse=False))]
        records = client.job(pairs).result(DUE_S).read()
    except (kinmul.KinmulError, TimeoutError) as error:
        return False, repr(error)
    got = [*tables, *(records[field] for field in truth.PAIR_FIELDS)]
    wanted = [*[truth.table(recipe, recipe)] * 2, *truth.pairs(recipe, recipe, True, MINIMUM)]
    return all(map(np.array_equal, got, wanted)), ""


if __name__ == "__main__":
    print(json.dumps(fill(*sys.argv[1:])))
