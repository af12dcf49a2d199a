"""The way forward from commit 3f03ce4: a backup that it made is restored into a cluster of this version.

The folder beside this file is what its `kinmul backup` wrote, byte for byte. Never make it anew with a later
version.
"""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import kinmul
from tests.backup.test_backup import empty_prefix, run
from tests.cluster import KINMUL, Cluster, running, wait_until
from tests.matrices import product

FOLDER = Path(__file__).parent / "made_by_3f03ce4"
TOKEN = "km_ISXGHWn-y3vi0KxzL24sntVHDO1AnOIx8fWaLpZJ2QQ"  # of the user ada, in that backup alone
DONE, REUSED, KINSHIP = "j-098d4af4bb479da16ea0", "j-f213b1ac0a4411ad22ed", "j-e94d1582bef81f614991"
QUEUED, DELETED = "j-e0aae3e4d1c4553a4e63", "j-affa34c0fbcb8155031b"
LEEDS, YORK = ((np.arange(n * 64).reshape(n, 64) * step % 97 % 3) for n, step in ((40, 5), (30, 7)))
CONFIGURATION = """
cluster_id = "b71efd0155f5826d"
nodes = [{ name = "coordinator-0", role = "coordinator", host = "127.0.0.1", port = 22770 }]

[secrets]
admin_token = "a"
ray_token = "b"
lane_key = "c"
ledger_password = "d"
store_access_key = "e"
store_secret_key = "f"
"""


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running(workers=4) as started:
        assert run(started, "restore", FOLDER, "--keep-access")["copied"] == 6
        yield started


@pytest.fixture
def ada(cluster: Cluster) -> kinmul.Client:
    return cluster.connect(TOKEN)


@pytest.mark.parametrize("command", ["up --dir .", "node coordinator --config cluster.toml --dir ."])
def test_its_cluster_folder_is_refused_and_left_as_it_was(command: str, tmp_path: Path) -> None:
    """A rewritten configuration or a migrated ledger would keep the old version from making its backup."""
    (tmp_path / "cluster.toml").write_text(CONFIGURATION)
    done = subprocess.run(
        [*KINMUL, *command.split()], cwd=tmp_path, capture_output=True, text=True, timeout=60
    )
    assert done.returncode == 1 and "`kinmul backup`" in done.stderr and "`kinmul restore`" in done.stderr
    assert (tmp_path / "cluster.toml").read_text() == CONFIGURATION
    assert {path.name for path in tmp_path.iterdir()} <= {"cluster.toml", "node.lock"}


def test_its_tables_are_read_and_its_queued_job_runs(ada: kinmul.Client) -> None:
    assert np.array_equal(ada.job(DONE).result(120)[:], product(LEEDS, YORK))
    assert np.array_equal(ada.job(REUSED).result(120)[:], product(YORK, LEEDS))
    assert np.array_equal(ada.job(QUEUED).result(120)[:], product(YORK, YORK))
    assert {job.id for job in ada.jobs()} >= {DONE, REUSED, KINSHIP, QUEUED}
    with pytest.raises(kinmul.Refused):
        ada.job(DELETED).result(120)


def test_its_cohorts_names_and_keys_mean_what_they_did(ada: kinmul.Client) -> None:
    assert ada.submit("leeds", "york", key="run-7").id == DONE
    assert np.array_equal(ada.submit("leeds").result(120)[:], product(LEEDS, LEEDS))
    afresh = ada.kinship("leeds", reuse=False).result(120).read()
    assert len(afresh) and np.array_equal(np.sort(afresh), np.sort(ada.job(KINSHIP).result(120).read()))


def test_a_lost_tile_of_its_table_is_computed_again(cluster: Cluster, ada: kinmul.Client) -> None:
    empty_prefix(cluster, f"tables/{DONE}/")

    def read() -> list[np.ndarray]:
        try:
            return [ada.job(DONE).result(120)[:]]
        except kinmul.Corrupt:
            return []

    assert np.array_equal(wait_until(read, "the tile to be computed again")[0], product(LEEDS, YORK))


def test_the_upgraded_cluster_is_backed_up_in_turn(cluster: Cluster, tmp_path: Path) -> None:
    assert run(cluster, "backup", tmp_path)["objects"] >= 6
