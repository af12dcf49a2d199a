"""A table whose tiles are all missing from a backup is restored despite the damage, and then fetched.

Expected (P30): the first fetch reports the loss, and the second waits for the repair and succeeds.
What happens: each fetch has only the tiles that it had in flight computed again, and fails at the next ones.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import numpy as np
from rig import Cluster


def main(folder):
    with Cluster("--workers", 2) as old:
        ann = old.connect(token := old.admin.add_user("ann"))
        a, b = (ann.upload(np.random.default_rng(i).integers(0, 3, (12000, 400), dtype="i1")) for i in (0, 1))
        (job := ann.submit(a, b)).wait(120, archived=True)
        assert old.cli("backup", folder / "backup", "--config", old.config)[0] == 0
    for tile in (tiles := list(folder.glob("backup/objects/tables/*/*"))):
        tile.unlink()
    with Cluster("--workers", 2) as new:
        new.cli("restore", folder / "backup", "--config", new.config, "--despite-damage")
        for _ in range(2):
            status, said = new.cli("fetch", job.id, "-o", folder / "t.zarr", env={"KINMUL_TOKEN": token})
            if not status:
                return 0
            assert "recomputed" in said, said
    print(f"BUG: the second fetch of a table of {len(tiles)} tiles failed too: {said}")
    return 1


try:
    with tempfile.TemporaryDirectory() as scratch:
        code = main(Path(scratch))
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
