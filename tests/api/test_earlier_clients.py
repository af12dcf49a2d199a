"""The service refuses what an earlier client gets wrong, and serves other programs that use its library."""

import httpx
import numpy as np
import pytest

import kinmul
from kinmul import Refused
from kinmul.client.transport import service
from tests.genotypes.writers import study, write

EARLIER_HEADERS = {"Content-Type": "application/json"}


@pytest.fixture
def client(cluster):
    with cluster.connect() as connected:
        yield connected


@pytest.fixture
def program(cluster):
    with httpx.Client(base_url=f"{cluster.url}/v1", timeout=60) as http:
        http.headers["Authorization"] = f"Bearer {cluster.token}"
        yield http


def test_a_client_without_a_version_stores_only_bare_arrays(client, tmp_path, monkeypatch):
    data = study(30, 200)
    first, second = (
        write(data.take(rows), tmp_path / f"{rows[0]}.bed") for rows in (range(25), range(25, 30))
    )
    whole = client.upload(first, keep=data.samples[:22])
    monkeypatch.setattr(service, "_HEADERS", EARLIER_HEADERS)
    bare = client.upload(data.calls[:25])
    for store in (
        lambda: client.upload(second),
        lambda: client.upload(first, remove=["s1"]),
        lambda: whole.filter(keep=["s1", "s2"]),
        lambda: client.append(whole, second),
        lambda: client.append(bare, data.calls[25:]),
    ):
        with pytest.raises(Refused, match="misread genotypes and lists of samples; upgrade it"):
            store()


def test_a_client_without_a_version_gets_only_plain_products(client, program, tmp_path, monkeypatch):
    data = study(60, 500)
    cohort = client.upload(write(data, tmp_path / "a.bed"))
    monkeypatch.setattr(service, "_HEADERS", EARLIER_HEADERS)
    with pytest.raises(Refused, match="wrong results for pca; upgrade it"):
        kinmul.pca(cohort, client=client, pcs=1, train=data.samples[:55])
    assert np.array_equal(client.submit(cohort).result()[:], data.calls.astype(int) @ data.calls.T)
    assert program.post("/jobs", json={"a": cohort.id, "reducer": "kinship", "minimum": 0.1}).is_success


def test_a_client_without_a_version_saves_no_analysis(client, program, monkeypatch):
    calls = np.random.default_rng(0).binomial(2, 0.5, (30, 100))
    jobs = [
        kinmul.grm(np.pad(calls, ((0, 0), (0, 5))), client),
        kinmul.kinship(calls, client=client, min=0.1),
    ]
    monkeypatch.setattr(service, "_HEADERS", EARLIER_HEADERS)
    for job in (each.outline.job for each in jobs):
        with pytest.raises(Refused, match="can save wrong results"):
            client.job(job).result()
        path, compact = f"/jobs/{job}/manifest", {"compact": True}
        assert not program.get(path, params=compact, headers=EARLIER_HEADERS).is_success
        assert program.get(path, headers=EARLIER_HEADERS).is_success
        assert program.get(path, params=compact).is_success


def test_todays_client_is_served_behind_a_proxy_that_drops_its_name(client, tmp_path, monkeypatch):
    monkeypatch.delitem(service._HEADERS, "User-Agent")
    data = study(30, 200, seed=5)
    assert client.upload(write(data, tmp_path / "a.bed")).shape == data.calls.shape


def test_a_client_without_a_version_calls_no_shared_cohort_private(client, monkeypatch):
    calls = study(30, 200, seed=3).calls
    first = client.upload(calls[:25], name="grown-and-shared")
    grown = client.append(first, calls[25:])
    client.add_user("earlier-colleague")
    first.share_with("earlier-colleague")
    monkeypatch.setattr(service, "_HEADERS", EARLIER_HEADERS)
    with pytest.raises(Refused, match="would leave other versions of this cohort shared"):
        grown.share(False)
    grown.stop_sharing_with("earlier-colleague")
    grown.share(False)
