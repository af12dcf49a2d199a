"""The way forward from commit fe26d86: a backup that it made is restored into the replicated store on Ceph.

The folder beside this file is what its `kinmul backup` wrote, byte for byte. Never make it anew with a later
version.
"""

from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from tests.backup.test_backup import run
from tests.backup.test_upgrade import LEEDS, YORK
from tests.cluster import running
from tests.matrices import product

FOLDER = Path(__file__).parent / "made_by_fe26d86"
TOKEN = "km_L8TIGYnLQb952z82wjKYRKfFR3_vA0kt6OMnu3a-hb8"  # of the user ada, in that backup alone
DONE, QUEUED = (
    "j-3426ea7f0ce3d8af5532",
    "j-6603a78fe6a5c93d9f86",
)  # accepted under a policy that kept tables for an hour
FORMERLY_NAMED = "c-98b86a6abf2a1b567de6"  # all of leeds, filtered under a name that a newer cohort has taken


def test_its_tables_cohorts_keys_and_queued_job_are_all_there() -> None:
    with running(workers=3, replicated=True) as cluster:
        began = datetime.now(UTC)
        report = run(cluster, "restore", FOLDER, "--keep-access")
        assert report["copied"] == report["objects"] == len(list(FOLDER.glob("objects/*/*/*")))
        ada = cluster.connect(TOKEN)
        assert ada.submit("leeds", "york", key="run-7").id == DONE
        table = ada.job(DONE).result(120)
        assert np.array_equal(table[:], product(LEEDS, YORK))
        assert (datetime.fromisoformat(ada.job(DONE).report()["expires_at"]) - began).total_seconds() >= 3600
        assert np.array_equal(ada.job(QUEUED).result(120, archived=True)[:], product(YORK, YORK))
        ada.cohort("leeds").delete()
        assert np.array_equal(ada.submit(FORMERLY_NAMED).result(120)[:], product(LEEDS, LEEDS))
