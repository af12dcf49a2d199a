"""A large table stays on its holders while it is downloaded, unless the archive is needed."""

import numpy as np

from kinmul.coordinator.api.tables import DOWNLOAD_TILES
from kinmul.ledger.connect import short_connection
from kinmul.ops.draining import drain_archive
from tests import matrices
from tests.api.caller import Caller
from tests.archive.support import done_but_unarchived, store_down
from tests.cluster import running, wait_until

A, B = matrices.cohort(9600, 2000, 1), matrices.cohort(9000, 2000, 2)  # about 90 MB as stored


def test_a_download_that_never_ends_does_not_hold_up_a_drain():
    def go_on_reading(*_) -> None:
        Caller(cluster).ask("POST", f"/jobs/{job.id}/bundle-urls", chunks=list(range(DOWNLOAD_TILES)))

    def is_reader_known() -> bool:
        go_on_reading()
        with short_connection(cluster.config) as ledger:
            return bool(ledger.execute("SELECT 1 FROM archive_leases WHERE read_until > now()").fetchall())

    with running(workers=4, coordinators=2) as cluster:
        client = cluster.connect()
        a, b = client.upload(A), client.upload(B)
        client.submit(a, b).wait(120, archived=True)  # which fills the workers' caches
        with store_down(cluster):
            job = done_but_unarchived(cluster, a, b)
            wait_until(is_reader_known, "the archiver to learn of the reader")
        assert drain_archive(cluster.config, 30, go_on_reading) == 0
        assert np.array_equal(job.result()[:], matrices.product(A, B))
