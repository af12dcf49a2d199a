"""Deleted genotypes stay on the workers' disks for ever once the number of workers has changed.

Expected: after `policy.erase_within_s` "no disk holds the genotypes of a deleted cohort" (config.py, docs/sharing.md),
and `kinmul up` carries on in the same folder "also with another --workers" (docs/operating.md).

What happens: a worker expires only its own cache, DIR/NODE/WORKER/cache, and a worker's name depends on how many share
its node. After a restart with another `--workers`, nobody looks after the former workers' folders. A cohort that is
then deleted, here by erasing its owner, leaves the store but stays in those caches, unencrypted.

Control: a cohort that was uploaded after the restart, and erased with the first, leaves every disk.
Exits 1 while the first cohort stays, 0 if it goes, and 2 if the set-up fails.
"""

import contextlib
import shutil
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from rig import Cluster, until

from kinmul.genotypes import chunks

ERASE_WITHIN_S = 20


def store_and_use(client, seed):
    """Returns a few bytes of the cohort in each form that it has on disk: packed, and compressed."""
    genotypes = np.random.default_rng(seed).integers(0, 3, (200, 4000), dtype=np.int8)
    client.submit(client.upload(genotypes)).wait(60, archived=True)
    fours = genotypes.astype(np.uint8).reshape(len(genotypes), -1, 4)
    packed = (fours[..., 0] | fours[..., 1] << 2 | fours[..., 2] << 4 | fours[..., 3] << 6).tobytes()
    return [packed[5000:5064], bytes(chunks.compress(packed, genotypes.shape[1]))[5000:5064]]


def holders(root, signs):
    found = []
    for path in [*root.glob("worker-*/*/cache/*"), *root.glob("store-*/data/volumes/*")]:
        with contextlib.suppress(OSError):
            content = path.read_bytes()
            found += [path.parent.relative_to(root).as_posix()] if any(s in content for s in signs) else []
    return sorted(set(found))


def main(root):
    flags = ["--worker-nodes", 2, "--set", "worker.cores=1"]
    with Cluster("--workers", 2, *flags, root=root) as cluster:
        token = cluster.admin.add_user("ada")
        before = store_and_use(cluster.connect(token), 1)
    with Cluster(
        "--workers", 4, *flags, "--set", f"policy.erase_within_s={ERASE_WITHIN_S}", root=root
    ) as cluster:
        after = store_and_use(cluster.connect(token), 2)
        assert holders(root, before) and holders(root, after), "the cohorts were not found on the disks"
        cluster.admin.revoke_user("ada")
        cluster.admin.erase_user("ada")
        erased_at = time.monotonic()
        until(lambda: not holders(root, after), 90)  # the control
        with contextlib.suppress(TimeoutError):
            until(lambda: not holders(root, before), 2 * ERASE_WITHIN_S)
        left, waited = holders(root, before), time.monotonic() - erased_at
    return int(bool(left)), (
        f"{waited:.0f} s after the erasure, with erase_within_s={ERASE_WITHIN_S}: the cohort uploaded after the restart "
        f"is gone, and the one from before lies in {left or 'no folder'}"
    )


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
