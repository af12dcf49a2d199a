"""A token is revoked after a backup, and the backup is restored into a new cluster.

Expected (P45): a revoked token is dead.
What happens: it works there, since the snapshot knows nothing of the revocation.
"""

import subprocess
import sys
import tempfile
import traceback

from rig import Cluster

import kinmul


def run(cluster, command, folder):
    argv = [sys.executable, "-m", "kinmul", command, folder, "--config", cluster.root / "cluster.toml"]
    subprocess.run(argv, check=True)


def main(folder):
    with Cluster("--workers", 2) as first:
        token = first.admin.add_user("ann")
        run(first, "backup", folder)
        first.admin.revoke_user("ann")
    with Cluster("--workers", 2) as second:
        run(second, "restore", folder)
        try:
            print(f"BUG: the revoked token is that of {second.connect(token).me().name} again")
        except kinmul.Refused:
            return 0
    return 1


try:
    with tempfile.TemporaryDirectory() as scratch:
        status = main(scratch)
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
