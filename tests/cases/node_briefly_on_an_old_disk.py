"""What the only store or ledger does while it is on an old disk, beyond lacking what that disk lacks.

docs/promises.md says that such a node cannot recognise an old copy. These cases lose data that the old disk does not
explain: it was confirmed afterwards, or it is destroyed on another node, or it is left out of a later backup.

  backup  The store runs on an old disk for a moment, and a reader finds a table missing. With the right disk back, the
          table reads exactly. But its tiles stay marked as lost, so every later `kinmul backup` leaves them out, names
          nothing and exits with 0. Any passing "404" from an S3 has the same effect.
          Expected: the backup has the tiles, or names them and exits with 1.
  upload  An upload is interrupted, the store returns on an older disk, and the upload is run again. The client sends
          every chunk again and is told that the cohort is stored. But coordinator and workers remember having confirmed
          those chunks and store none of them. Expected: a cohort that was confirmed after the fault is whole.
  ledger  The ledger runs on an old disk for a moment. It takes a cohort that was completed since for an abandoned upload,
          and has it deleted from the store. With the right disk back, the cohort is listed and its genotypes are gone.
          Expected (ledger/garbage.py): a ledger that is older than the store deletes nothing that it did not see deleted.

Control: before any fault, a backup has every object, and an interrupted upload that is run again is whole.
Exits 1 while any case loses data, 0 if none does, and 2 if the set-up fails.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from rig import KINMUL, Cluster, until

import kinmul

ABANDON_S = 40  # stands for the default of a day, which any older image of the disk has exceeded


def genotypes(seed, samples):
    return np.random.default_rng(seed).integers(0, 3, (samples, 40), dtype=np.int8)


def restart(node, change):
    """Returns False if the node will not serve, which is a right answer to an old disk."""
    node.kill()
    change()
    node.start()
    until(lambda: node.ready() or not node.alive(), 90)
    return node.ready()


def take_image(node):
    image = node.dir.with_name(f"{node.name}.image")
    shutil.rmtree(image, ignore_errors=True)
    assert restart(node, lambda: subprocess.run(["cp", "-a", node.dir, image], check=True))


def swap_disks(node):
    def swap():
        image, spare = node.dir.with_name(f"{node.name}.image"), node.dir.with_name("spare")
        node.dir.rename(spare), image.rename(node.dir), spare.rename(image)

    return restart(node, swap)


def interrupted_upload(client, source):
    def interrupt(done, total):
        if done == total:
            time.sleep(3)  # the workers confirm the chunks as they arrive
            raise InterruptedError

    with contextlib.suppress(InterruptedError):
        client.upload(source, progress=interrupt)


def back_up(cluster, prefix):
    """The exit status, and how many objects under this prefix the snapshot has and how many it names as lost."""
    folder = Path(tempfile.mkdtemp(dir=cluster.root))
    status = subprocess.run(
        [*KINMUL, "backup", folder, "--config", cluster.config], capture_output=True
    ).returncode
    manifest = json.loads(next(folder.glob("snapshots/*/manifest.json")).read_text())
    return status, *(sum(key.startswith(prefix) for key in manifest[part]) for part in ("objects", "lost"))


def backup_case(cluster, store):
    take_image(store)
    source = genotypes(1, 300)
    job = cluster.admin.submit(cohort := cluster.admin.upload(source))
    tiles = len(set(job.result(60, archived=True).manifest.chunks.values()))
    cohort.delete()
    time.sleep(7)  # a pass of the collector
    assert back_up(cluster, f"tables/{job.id}/") == (0, tiles, 0), "the control backup"
    if swap_disks(store):
        with contextlib.suppress(kinmul.Corrupt):
            job.result()[:]
    assert swap_disks(store)
    assert np.array_equal(job.result(60)[:], source.astype(np.int64) @ source.T), (
        "the right disk lacks the table"
    )
    status, kept, named = back_up(cluster, f"tables/{job.id}/")
    return (
        kept + named < tiles,
        f"the table reads exactly; the backup exits with {status} and has {kept} of its {tiles} tiles",
    )


def upload_case(cluster, store):
    interrupted_upload(cluster.admin, source := genotypes(2, 40_000))
    cohort = cluster.admin.upload(source)
    assert back_up(cluster, f"cohorts/{cohort.id}/")[2] == 0, "the control upload"
    take_image(store)
    interrupted_upload(cluster.admin, source := genotypes(3, 40_000))
    if not swap_disks(store):
        assert swap_disks(store)
    cohort = cluster.admin.upload(source)
    _, kept, lost = back_up(cluster, f"cohorts/{cohort.id}/")
    return lost > 0, f"the upload returned {cohort.id}; the store lacks {lost} of its {kept + lost} objects"


def ledger_case(cluster, ledger):
    interrupted_upload(cluster.admin, source := genotypes(4, 40_000))
    taken_at = time.monotonic()
    take_image(ledger)
    cohort = cluster.admin.upload(source)
    _, whole, lost = back_up(cluster, f"cohorts/{cohort.id}/")
    assert whole and not lost, "the cohort was not stored"
    time.sleep(max(0, taken_at + ABANDON_S - time.monotonic()))
    if swap_disks(ledger):
        time.sleep(15)
    assert swap_disks(ledger)
    cluster.admin.cohort(cohort.id)
    _, kept, _ = back_up(cluster, f"cohorts/{cohort.id}/")
    return (
        kept < whole,
        f"after 15 s on the old disk, {cohort.id} is listed and {kept} of its {whole} objects can be read",
    )


def main(root):
    os.environ["XDG_CACHE_HOME"] = str(root / "cache")  # where the client notes an upload that it may resume
    flags = "--workers", 2, "--set", "worker.cores=1", "--set", f"policy.abandon_uploads_s={ABANDON_S}"
    failed = []
    with Cluster(*flags, root=root / "c") as cluster:
        for name, case, role in (
            ("backup", backup_case, "store"),
            ("upload", upload_case, "store"),
            ("ledger", ledger_case, "ledger"),
        ):
            bad, words = case(cluster, *cluster.role(role))
            print(f"{name}: {words}", flush=True)
            failed += [name] if bad else []
    return int(bool(failed)), f"data is lost in these cases: {', '.join(failed) or 'none'}"


if __name__ == "__main__":
    folder = Path(tempfile.mkdtemp(prefix="k"))
    try:
        code, words = main(folder)
    except Exception as error:
        code, words = 2, f"set-up failed: {error!r}"
    finally:
        shutil.rmtree(folder, ignore_errors=True)
    print(words)
    sys.exit(code)
