from collections.abc import Iterator

import httpx
import numpy as np
import psycopg
import pytest

from kinmul.ledger import connect
from tests.api.caller import Caller, genotypes, is_archived
from tests.cluster import Cluster, running, wait_until
from tests.matrices import product

A = genotypes(1)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running(workers=3, coordinators=2) as started:
        yield started


def status_of(caller: Caller, method: str, path: str, **body: object) -> int | None:
    try:
        return caller.send(method, path, **body).status_code
    except httpx.TransportError:
        return None


def test_a_frozen_owner_is_taken_over_and_changes_nothing_when_it_thaws(cluster: Cluster, ann: Caller):
    a = ann.upload(A)
    with cluster.holding("check"):
        begun = ann.job_when(ann.submit(a)["id"], lambda job: job["state"] == "running")
        coordinators = [node.name for node in cluster.role("coordinator")]
        owner, heir = cluster[begun["owner"]], ann.at(1 - coordinators.index(begun["owner"]))
        owner.freeze()
        heir.job_when(begun["id"], lambda job: job["epoch"] > begun["epoch"])
    done = heir.job_when(begun["id"], is_archived)
    owner.thaw()
    former = ann.at(coordinators.index(owner.name))
    cluster.wait_for_state("live", coordinator=coordinators.index(owner.name))
    former.finish(a, reuse=False)
    assert done["owner"] != owner.name and former.ask("GET", f"/jobs/{done['id']}") == done
    assert np.array_equal(ann.table(done["id"]), product(A, A))


def test_a_coordinator_that_starts_without_the_ledger_never_misjudges(cluster: Cluster, ann: Caller):
    """Until it can say yes it says 503, and never that the token, the cohort or the workers do not exist."""
    a, ledger = ann.upload(A), cluster.role("ledger")[0]
    ledger.stop()
    cluster.role("coordinator")[0].restart()
    submission = {"a": a, "p": 3, "q": 1, "workers": 3, "key": "k"}
    assert wait_until(lambda: status_of(ann, "POST", "/jobs", **submission), "the API") == 503
    assert httpx.get(ann.http.base_url.join("/healthz"), trust_env=False).status_code == 503
    assert status_of(ann.at(1), "GET", "/jobs") == 503
    ledger.restart()
    while (status := status_of(ann, "POST", "/jobs", **submission)) == 503:
        pass
    assert status == 200
    assert np.array_equal(ann.table(ann.submit(**submission)["id"]), product(A, A))


def test_administrators_are_told_when_the_ledger_stops_being_durable(cluster: Cluster, admin: Caller):
    with psycopg.connect(connect.dsn(cluster.config), autocommit=True) as ledger:
        ledger.execute("ALTER ROLE CURRENT_USER SET synchronous_commit = off")
    coordinator = cluster.role("coordinator")[0]
    coordinator.restart()
    wait_until(lambda: status_of(admin, "GET", "/service") == 200, "the API")
    wait_until(lambda: "synchronous_commit" in str(admin.ask("GET", "/service")["warnings"]), "the warning")
    assert "synchronous_commit" in (coordinator.dir / "logs" / "coordinator.jsonl").read_text()
    with psycopg.connect(connect.dsn(cluster.config), autocommit=True) as ledger:
        ledger.execute("ALTER ROLE CURRENT_USER RESET synchronous_commit")
    coordinator.restart()
