"""A backup of one cluster, restored into another, through the command line."""

import asyncio
import json
import shutil
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import kinmul
from kinmul.ledger import dump
from kinmul.ledger.connect import short_connection
from kinmul.ops.backup import transfer
from kinmul.ops.backup.archive import Archive
from kinmul.store.client import Store
from tests.cluster import KINMUL, Cluster, running, wait_until
from tests.matrices import cohort, product


def genotypes(seed: int, samples: int = 300) -> np.ndarray:
    return cohort(samples, 700, seed)


A, B = genotypes(1, 5000), genotypes(2)


def run(cluster: Cluster, command: str, folder: Path, *options: str, status: int = 0) -> dict[str, Any]:
    argv = [*KINMUL, command, str(folder), "--config", str(cluster.dir / "cluster.toml"), "--json", *options]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=300)
    assert done.returncode == status, done.stderr
    return json.loads(done.stdout)


def objects(folder: Path, pattern: str = "*/*/*") -> list[Path]:
    return sorted((folder / "objects").glob(pattern))


def rot(path: Path) -> None:
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def empty_prefix(cluster: Cluster, prefix: str) -> None:
    asyncio.run(Store(cluster.config).delete_prefix(prefix))


@dataclass(frozen=True)
class Origin:
    cluster: Cluster
    token: str
    a: str
    done: str
    reused: str
    waiting: str
    colleague: str


@pytest.fixture(scope="module")
def origin() -> Iterator[Origin]:
    """A researcher with a finished table, a second job that reuses it, and a third that cannot start."""
    with running(workers=4) as cluster:
        token = cluster.connect().add_user("ada")
        client = cluster.connect(token)
        a, b = client.upload(A, name="leeds"), client.upload(B)
        done = client.submit(a, b)
        done.result()
        reused = client.submit(b, a)
        colleague = cluster.connect().add_user("ben", days=30)
        done.share_with(client.add_to_group("lab", "ben"))
        b.share_with("ben")
        cluster.connect(colleague).cohort(b.id).filter("common", maf=0.3)
        cluster.connect(colleague).cohort(b.id).filter(maf=0.2)
        cluster.workers[-1].kill()
        cluster.wait_for_state("down", cluster.workers[-1])
        waiting = client.submit(view := b.filter(geno=0), p=2, q=2, workers=4)
        view.rename("copied")  # the plan still has it as a view
        yield Origin(cluster, token, a.id, done.id, reused.id, waiting.id, colleague)


def test_a_fresh_cluster_carries_on_where_the_backup_left_off(origin: Origin, tmp_path: Path) -> None:
    assert origin.cluster.connect(origin.token).job(origin.waiting).state == "queued"
    cy = origin.cluster.connect(cys_token := origin.cluster.connect().add_user("cy"))
    components = kinmul.pca(studied := cy.upload(B), 2, cy)
    scores, written = components.scores, run(origin.cluster, "backup", tmp_path)
    (pca := cy.job(components.outline.job)).delete()
    studied.delete()
    with running(workers=4, replicated=True) as fresh:
        assert run(fresh, "restore", tmp_path, "--keep-access") == written
        assert np.array_equal(fresh.connect(cys_token).job(pca.id).result().scores, scores)
        client, ben = fresh.connect(origin.token), fresh.connect(origin.colleague)
        logged = origin.cluster.connect(origin.token).audit_log()
        assert client.audit_log() == logged
        assert ben.me().expires_at == origin.cluster.connect(origin.colleague).me().expires_at is not None
        assert np.array_equal(ben.job(origin.done).result()[:9], product(A[:9], B))
        assert (client.audit_log()[0].actor, client.audit_log()[1:]) == ("ben", logged)
        assert np.array_equal(client.job(origin.done).result()[:], product(A, B))
        assert np.array_equal(client.job(origin.reused).result()[:], product(B, A))
        assert np.array_equal(client.job(origin.waiting).result()[:], product(B, B))
        derived = ben.cohort("common")
        common = B[:, abs(B.sum(axis=0) - len(B)) <= 0.4 * len(B)]
        assert np.array_equal(ben.submit(derived).result()[:], product(common, common))
        [view] = [each for each in ben.cohorts() if each.info.view]
        common = B[:, abs(B.sum(axis=0) - len(B)) <= 0.6 * len(B)]
        assert np.array_equal(ben.submit(view).result()[:], product(common, common))
        client.cohort(derived.info.borrowed_from).stop_sharing_with("ben")
        assert ben.cohorts() == []
        other = genotypes(3)
        table = client.submit(client.cohort(origin.a), client.upload(other)).result()
        assert np.array_equal(table[:], product(A, other))
        with pytest.raises(kinmul.Refused):
            fresh.connect(fresh.connect().add_user("eve")).job(origin.done).result()
        assert "only into a fresh one" in run(fresh, "restore", tmp_path, status=1)["message"]


def test_a_damaged_backup_is_restored_only_on_request(origin: Origin, tmp_path: Path) -> None:
    whole, rotten_rows = tmp_path / "whole", tmp_path / "rows"
    run(origin.cluster, "backup", whole)
    shutil.copytree(whole, rotten_rows)
    rot(next(rotten_rows.glob("snapshots/*/jobs.rows")))
    victim = objects(whole, "tables/*/*")[0]
    rot(victim)
    with running(workers=4) as fresh:
        assert "jobs.rows" in run(fresh, "restore", rotten_rows, status=1)["message"]
        assert victim.name in run(fresh, "restore", whole, status=1)["message"]
        dump.require_fresh(fresh.config)

        assert len(run(fresh, "restore", whole, "--despite-damage", "--keep-access", status=1)["lost"]) == 1
        job = fresh.connect(origin.token).job(origin.done)

        def read() -> list[np.ndarray]:
            try:
                return [job.result()[:]]
            except kinmul.Corrupt:
                return []

        assert np.array_equal(wait_until(read, "the tile to be recomputed")[0], product(A, B))


def test_a_file_that_cannot_be_read_counts_as_damaged(origin: Origin, tmp_path: Path) -> None:
    def spoil(path: Path) -> None:
        path.unlink()
        path.symlink_to("/proc/self/mem")  # which answers as a bad sector does

    run(origin.cluster, "backup", tmp_path)
    spoil(objects(tmp_path, "tables/*/*")[0])
    assert run(origin.cluster, "backup", tmp_path, "--verify")["copied"] == 1
    for rows in tmp_path.glob("snapshots/*/jobs.rows"):
        spoil(rows)
    assert "choose another snapshot" in run(origin.cluster, "restore", tmp_path, status=1)["message"]


def test_a_refused_restore_does_not_upgrade_the_ledger(origin: Origin, tmp_path: Path) -> None:
    run(origin.cluster, "backup", tmp_path)
    with short_connection(origin.cluster.config, 120) as ledger:
        ledger.execute("ALTER TABLE turns RENAME TO aside; DELETE FROM migrations WHERE name ~ '^120'")
        try:
            assert "only into a fresh one" in run(origin.cluster, "restore", tmp_path, status=1)["message"]
            assert not ledger.execute("SELECT FROM migrations WHERE name ~ '^120'").rowcount
        finally:
            ledger.execute("DROP TABLE IF EXISTS turns; ALTER TABLE aside RENAME TO turns")
            ledger.execute("INSERT INTO migrations VALUES ('120_turns.sql') ON CONFLICT DO NOTHING")


def test_later_backups_copy_only_what_is_new_or_has_rotted(origin: Origin, tmp_path: Path) -> None:
    first = run(origin.cluster, "backup", tmp_path)
    assert first["copied"] == first["objects"] == len(objects(tmp_path))
    assert run(origin.cluster, "backup", tmp_path)["copied"] == 0

    extra = origin.cluster.connect().upload(genotypes(4))
    assert run(origin.cluster, "backup", tmp_path)["copied"] == 2  # its index and its one chunk
    rot(objects(tmp_path, "tables/*/*")[0])
    assert run(origin.cluster, "backup", tmp_path, "--verify")["copied"] == 1

    extra.delete()
    run(origin.cluster, "backup", tmp_path, "--keep", "2")
    assert objects(tmp_path, f"cohorts/{extra.id}/*")
    run(origin.cluster, "backup", tmp_path, "--keep", "2")
    assert len(objects(tmp_path)) == first["objects"]
    assert len(Archive(tmp_path).names()) == 2


def test_backing_up_a_new_cluster_prunes_nothing_of_the_one_that_was_lost(
    origin: Origin, tmp_path: Path
) -> None:
    """After a disaster the nightly backup may well run before anybody has restored."""
    saved = run(origin.cluster, "backup", tmp_path)
    with running(workers=4) as fresh:
        for _ in range(2):
            run(fresh, "backup", tmp_path, "--keep", "1")
        assert len(Archive(tmp_path).names()) == 2
        assert run(fresh, "restore", tmp_path, "--keep-access") == saved


def test_what_is_deleted_during_a_backup_is_left_out_whole(
    origin: Origin, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    doomed = [origin.cluster.connect().upload(genotypes(5))]
    prefix, write = f"cohorts/{doomed[0].id}/", dump.write

    def write_then_delete(*arguments: Any) -> dump.Dump:
        dumped = write(*arguments)
        if doomed:
            doomed.pop().delete()
            empty_prefix(origin.cluster, prefix)
        return dumped

    monkeypatch.setattr(dump, "write", write_then_delete)
    archive = Archive(tmp_path)
    with archive.locked(writing=True):
        work = transfer.back_up(origin.cluster.config, archive, progress=lambda *_: None)
        report = asyncio.run(work)
    assert report.lost == []
    (rows,) = tmp_path.glob("snapshots/*/cohorts.rows")
    assert not [
        line for line in rows.read_text().splitlines() if prefix.split("/")[1] in line and "\tready\t" in line
    ]


def test_an_object_that_the_store_has_lost_is_named(origin: Origin, tmp_path: Path) -> None:
    cohort = origin.cluster.connect().upload(genotypes(6))
    empty_prefix(origin.cluster, f"cohorts/{cohort.id}/")
    (lost,) = run(origin.cluster, "backup", tmp_path, status=1)["lost"]
    assert cohort.id in lost
    cohort.delete()
