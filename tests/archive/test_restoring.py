"""A backup that could not wait for the archive still holds all that its tables need."""

import asyncio
import subprocess
from pathlib import Path

import pytest

from kinmul.ops.backup import transfer
from kinmul.ops.backup.archive import Archive
from tests.archive.support import Expected, assert_exact, one_of_each_kind, store_down, upload
from tests.cluster import KINMUL, running


def test_a_restored_cluster_computes_unarchived_tables_from_deleted_cohorts(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
):
    monkeypatch.setattr(transfer, "_ARCHIVE_STALLED_S", 0)
    with running(workers=4) as origin:
        cohorts = upload(origin)
        with store_down(origin):
            expected = one_of_each_kind(origin, *cohorts)
            digests = [each.job.result().manifest.chunks for each in expected]
            with origin.holding():
                for node in origin.workers:
                    node.wipe()
                for node in origin.workers:  # empty, and only to witness the deletions
                    node.restart()
                for cohort in cohorts:
                    cohort.delete()
                for node in origin.workers:
                    node.wipe()
        with (archive := Archive(tmp_path)).locked(writing=True):
            report = asyncio.run(transfer.back_up(origin.config, archive, progress=lambda *_: None))
        assert report.unarchived and not report.lost
    with running(workers=2) as restored:
        subprocess.run([*KINMUL, "restore", tmp_path, "--config", restored.dir / "cluster.toml"], check=True)
        jobs = [restored.connect().job(each.job.id) for each in expected]
        assert [job.result(120, archived=True).manifest.chunks for job in jobs] == digests
        assert_exact(
            restored, [Expected(job, each.entries) for job, each in zip(jobs, expected, strict=True)]
        )
