"""Makes the archive 45c0c932.tar.xz. Run it in a checkout of that commit, with that checkout's Python:

    PYTHONPATH=. .venv/bin/python PATH/TO/make_shares.py 45c0c932.tar.xz

`cluster/` is a folder of `kinmul up` that was killed, and `backup/` was made just before. `facts.json` has
each user's token, and what that version let each of them read.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from make import KEPT, anonymous
from shares import CALLS, USERS, readable

from tests.cluster import KINMUL, Cluster, free_segments


def grow(ada, name, first):
    """Three versions, of 40, 60 and 80 samples."""
    yield ada.upload(CALLS[first : first + 40], name)
    for top in first + 40, first + 60:
        yield ada.append(name, CALLS[top : top + 20])


def fill(clients):
    ada, bob, made = clients["ada"], clients["bob"], {}
    lab = ada.add_to_group("lab", "cy")
    for number, version in enumerate(grow(ada, "panel", 0), 1):
        made[f"panel {number}"] = version
        if number < 3:
            version.share_with("bob" if number == 1 else lab)
    made |= {f"trial {number}": version for number, version in enumerate(grow(ada, "trial", 80), 1)}
    ada.cohort(made["trial 1"].id).share_with("bob")  # only after the others were appended
    ada.cohort(made["trial 3"].id).share_with("dan")
    made |= {f"tidied {number}": version for number, version in enumerate(grow(ada, "tidied", 160), 1)}
    made["tidied 3"].share()
    made["tidied 3"].share_with("cy")
    made["tidied 3"].stop_sharing_with("cy")
    made["view"] = made["panel 3"].filter(maf=0.2)
    made["copy"] = made["trial 2"].filter(maf=0.2, name="copy")
    made["copy"].share_with("cy")
    made["bob's view"] = bob.cohort(made["panel 2"].id).filter(maf=0.2)
    jobs = {"table": ada.submit("trial"), "bob's table": bob.submit(made["bob's view"].id)}
    for job in jobs.values():
        job.wait(120, archived=True)
    jobs["table"].share_with("cy")
    ada.cohort(made["tidied 1"].id).delete(all_versions=False)
    return {name: each.id for name, each in (made | jobs).items()}


def main(folder, target):
    (cluster := Cluster(folder / "cluster")).dir.mkdir()
    try:
        cluster.start("--workers=2", "--worker-nodes=2")
        tokens = {user: cluster.connect().add_user(user) for user in USERS}
        clients = {user: cluster.connect(token) for user, token in tokens.items()}
        ids = fill(clients)
        seen = {user: readable(client, ids) for user, client in clients.items()}
        (folder / "facts.json").write_text(json.dumps({"tokens": tokens, "ids": ids, "seen": seen}, indent=1))
        config = cluster.dir / "cluster.toml"
        subprocess.run([*KINMUL, "backup", folder / "backup", "--config", config], check=True)
    finally:
        cluster.kill()
        free_segments()
    with tarfile.open(target, "w:xz", preset=9) as archive:
        for pattern in ("facts.json", "backup", *(f"cluster/{each}" for each in KEPT)):
            for path in sorted(folder.glob(pattern)):
                archive.add(path, path.relative_to(folder), filter=anonymous)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="kinmul-") as scratch:
        main(Path(scratch), sys.argv[1])
