"""The only ledger or store on an old or a new disk does not answer, and one on its own disk does."""

import asyncio
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import httpx
import numpy as np
import pytest

from kinmul.integrity import agreement, memory
from kinmul.ops import doctor
from tests.api.caller import Caller, genotypes
from tests.cluster import KINMUL, Cluster, Node, running, wait_until
from tests.matrices import product

A = genotypes(1)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running(workers=2, coordinators=2) as started:
        yield started


def copy_disk(node: Node, folder: Path) -> Path:
    node.freeze()
    subprocess.run(["cp", "-a", node.dir, folder], check=True)
    node.thaw()
    return folder


def swap_disk(node: Node, other: Path) -> None:
    node.kill()
    spare = shutil.move(node.dir, other.with_name("spare"))
    shutil.move(other, node.dir)
    shutil.move(spare, other)


def refusal(api: Caller, words: str) -> str:
    """Waits for this refusal. Nothing may be answered until then."""

    def refused() -> str:
        answer = api.send("GET", "/jobs")
        assert answer.status_code == 503, answer.text
        return answer.text if words in answer.text else ""

    return wait_until(refused, f"the refusal {words!r}", despite=(httpx.TransportError,))


def status(api: Caller) -> int:
    """Of the first answer that is not a 503."""

    def answered() -> int:
        return 0 if (code := api.send("GET", "/jobs").status_code) == 503 else code

    return wait_until(answered, "an answer", despite=(httpx.TransportError,))


def remembered_by_workers(cluster: Cluster) -> int:
    files = cluster.dir.glob(f"worker-*/worker-*/{memory.FILE}")
    return max((number for file in files for number in memory.read_numbers(file).values()), default=0)


def witnesses(cluster: Cluster) -> list[str]:
    """Those that count by themselves, since a mark has followed their choice."""
    at = asyncio.run(agreement.run(lambda ledger, _: ledger.position(), cluster.config))
    return [] if at.witnesses_are_new else at.witnesses


def accept_loss(cluster: Cluster) -> str:
    argv = [*KINMUL, "accept-loss", "--config", cluster.dir / "cluster.toml"]
    return subprocess.run(argv, capture_output=True, text=True, check=True).stderr


def archive_refusal(cluster: Cluster) -> str:
    argv = [*KINMUL, "archive", "--config", cluster.dir / "cluster.toml"]
    done = subprocess.run(argv, capture_output=True, text=True)
    return " ".join(done.stderr.split()) if done.returncode else ""


def test_neither_a_store_that_is_away_nor_a_power_cut_raises_an_alarm(cluster: Cluster):
    cohort, leaver = cluster.connect().upload(A), Caller.new_user(cluster)
    cluster["store-0"].kill()
    cluster["coordinator-0"].restart()
    assert status(leaver) == 200
    Caller(cluster).ask("DELETE", f"/users/{leaver.name}/token")
    cluster.kill()
    cluster.start()
    assert status(leaver) == 401
    assert np.array_equal(cluster.connect().submit(cohort.id).result(120)[:], product(A, A))
    assert not any("accept-loss" in log.read_text() for log in cluster.dir.glob("*/logs/*.jsonl"))


def test_a_ledger_that_lacks_only_the_last_revocation_does_not_answer(cluster: Cluster, tmp_path: Path):
    """One coordinator outlives the swap but has not seen the revocation, and the other remembers nothing."""
    ledger, leaver = cluster["ledger-0"], Caller.new_user(cluster)
    revocation, disk = f"/users/{leaver.name}/token", copy_disk(ledger, tmp_path / "disk")
    cluster["coordinator-1"].freeze()
    Caller(cluster).ask("DELETE", revocation)
    cluster["coordinator-0"].kill()
    (cluster["coordinator-0"].dir / memory.FILE).unlink()
    next(cluster.dir.glob(f".coordinator-0.*.{memory.FILE}")).unlink()
    swap_disk(ledger, disk)
    ledger.restart()
    wait_until(ledger.ready.exists, "the ledger")
    cluster["coordinator-0"].restart(), cluster["coordinator-1"].thaw()
    for coordinator in 1, 0:
        refusal(leaver.at(coordinator), "the ledger has gone back")
    assert "it lacks" not in refusal(leaver, "doctor") and refusal(Caller(cluster), "it lacks")
    assert "the ledger has gone back" in doctor._bucket(cluster.config)[0]
    assert "the ledger has gone back" in archive_refusal(cluster)

    swap_disk(ledger, disk)
    ledger.restart()
    assert [status(leaver.at(coordinator)) for coordinator in (0, 1)] == [401, 401]


def test_restarted_coordinators_know_an_old_ledger_while_the_store_is_away(cluster: Cluster, tmp_path: Path):
    """Only a coordinator's own disk has witnessed the revocation."""
    ledger, leaver = cluster["ledger-0"], Caller.new_user(cluster)
    disk = copy_disk(ledger, tmp_path / "disk")
    cluster["store-0"].kill()
    Caller(cluster).ask("DELETE", f"/users/{leaver.name}/token")
    for coordinator in cluster.role("coordinator"):
        coordinator.kill()
    swap_disk(ledger, disk)
    for node in ledger, *cluster.role("coordinator"):
        node.restart()
    for coordinator in 0, 1:
        refusal(leaver.at(coordinator), "the ledger has gone back")

    swap_disk(ledger, disk)
    ledger.restart(), cluster["store-0"].restart()
    assert [status(leaver.at(coordinator)) for coordinator in (0, 1)] == [401, 401]
    cluster.await_healthy()


def test_a_job_that_the_store_never_heard_of_is_missed_by_the_other_coordinator(
    cluster: Cluster, tmp_path: Path
):
    """The one that accepted it stays down, and the other has only the file beside its folder."""
    ledger, store, cohort = cluster["ledger-0"], cluster["store-0"], cluster.connect().upload(A)
    disk = copy_disk(ledger, tmp_path / "disk")
    store.freeze()
    job = Caller(cluster).ask("POST", "/jobs", a=cohort.id, reuse=False)["id"]
    for node in *cluster.role("coordinator"), store:
        node.kill()
    (cluster["coordinator-1"].dir / memory.FILE).unlink()
    swap_disk(ledger, disk)
    for node in ledger, store, cluster["coordinator-1"]:
        node.restart()
    refusal(Caller(cluster).at(1), "the ledger has gone back")

    swap_disk(ledger, disk)
    ledger.restart(), cluster["coordinator-0"].restart()
    cluster.await_healthy()
    assert np.array_equal(cluster.connect().job(job).result(120)[:], product(A, A))


def test_workers_miss_a_job_that_went_back_with_the_ledger_and_all_coordinators(
    cluster: Cluster, tmp_path: Path
):
    ledger, store, cohort = cluster["ledger-0"], cluster["store-0"], cluster.connect().upload(A)
    store.kill()
    disk = copy_disk(ledger, tmp_path / "disk")
    job = Caller(cluster).ask("POST", "/jobs", a=cohort.id, reuse=False)["id"]
    for node in cluster.role("coordinator"):
        node.kill()
        for file in node.dir / memory.FILE, *cluster.dir.glob(f".{node.name}.*.{memory.FILE}"):
            file.unlink()
    swap_disk(ledger, disk)
    for node in ledger, store, *cluster.role("coordinator"):
        node.restart()
    refusal(Caller(cluster), "the ledger has gone back")

    swap_disk(ledger, disk)
    ledger.restart()
    cluster.await_healthy()
    assert np.array_equal(cluster.connect().job(job).result(120)[:], product(A, A))


def test_a_ledger_that_has_crashed_waits_for_the_workers_that_may_know_more(cluster: Cluster, tmp_path: Path):
    ledger, store, leaver = cluster["ledger-0"], cluster["store-0"], Caller.new_user(cluster)
    store.kill()
    disk = copy_disk(ledger, tmp_path / "disk")
    before = remembered_by_workers(cluster)
    Caller(cluster).ask("DELETE", f"/users/{leaver.name}/token")
    wait_until(lambda: remembered_by_workers(cluster) > before, "a worker's file")
    for node in *cluster.role("coordinator"), *cluster.workers:
        node.kill()
    for node in cluster.role("coordinator"):
        for file in node.dir / memory.FILE, *cluster.dir.glob(f".{node.name}.*.{memory.FILE}"):
            file.unlink()
    swap_disk(ledger, disk)
    for node in ledger, store, *cluster.role("coordinator"):
        node.restart()
    refusal(leaver, "more than half of these workers")
    for node in cluster.workers:
        node.restart()
    refusal(leaver, "the ledger has gone back")

    swap_disk(ledger, disk)
    ledger.restart()
    assert status(leaver) == 401
    cluster.await_healthy()


def test_a_witness_that_went_back_with_the_ledger_cannot_hide_a_change(cluster: Cluster, tmp_path: Path):
    """It is the only witness that is up at first, so the change is not confirmed until the other is back."""
    ledger, store, leaver = cluster["ledger-0"], cluster["store-0"], Caller.new_user(cluster)
    (old, sound), revocation = cluster.workers, f"/users/{leaver.name}/token"
    wait_until(lambda: len(witnesses(cluster)) == 2, "both workers to be the witnesses")
    store.kill()
    ledgers_disk, workers_disk = (copy_disk(node, tmp_path / node.name) for node in (ledger, old))
    sound.kill()
    answer = Caller(cluster).send("DELETE", revocation)
    assert answer.status_code == 503 and "neither the store nor enough workers" in answer.text
    sound.restart()
    wait_until(lambda: Caller(cluster).send("DELETE", revocation).is_success, "the revocation")
    for node in *cluster.role("coordinator"), *cluster.workers:
        node.kill()
    for node in cluster.role("coordinator"):
        for file in node.dir / memory.FILE, *cluster.dir.glob(f".{node.name}.*.{memory.FILE}"):
            file.unlink()
    swap_disk(ledger, ledgers_disk)
    swap_disk(old, workers_disk)
    for node in ledger, store, old, *cluster.role("coordinator"):
        node.restart()
    refusal(leaver, "more than half of these workers")
    sound.restart()
    refusal(leaver, "the ledger has gone back")

    swap_disk(ledger, ledgers_disk)
    ledger.restart()
    assert status(leaver) == 401
    cluster.await_healthy()


def test_an_old_store_does_not_start_until_its_loss_is_accepted(cluster: Cluster, tmp_path: Path):
    store, client = cluster["store-0"], cluster.connect()
    kept, disk = client.upload(A), copy_disk(store, tmp_path / "disk")
    lost = client.upload(genotypes(2))
    swap_disk(store, disk)
    store.restart()
    wait_until(lambda: not store.alive, "the store to refuse")
    assert lost.id in store.output.read_text() and not store.ready.exists()
    assert lost.id in archive_refusal(cluster)
    assert lost.id in accept_loss(cluster)
    store.restart()
    assert np.array_equal(client.submit(kept, reuse=False).result(120, archived=True)[:], product(A, A))


def test_up_starts_after_a_crash_without_the_workers_that_it_had(cluster: Cluster):
    user = Caller.new_user(cluster)
    cluster.kill()
    cluster.start("--workers=2", "--worker-nodes=1")  # which gives them other names
    assert status(user) == 200


def test_up_on_a_new_ledger_says_so_and_serves_once_the_loss_is_accepted(cluster: Cluster):
    cluster.connect().upload(A)
    cluster.stop()
    shutil.rmtree(cluster["ledger-0"].dir)
    next(cluster.dir.glob(".ledger-0.*.held-data")).unlink()
    cluster.start()
    wait_until(lambda: "the ledger is a stranger" in (cluster.dir / "up.log").read_text(), "`up` to say so")
    refusal(admin := Caller(cluster), "the ledger is a stranger")
    accept_loss(cluster)
    assert status(admin) == 200 and admin.ask("GET", "/cohorts") == []
    cluster.await_healthy()
