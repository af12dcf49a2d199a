"""The service refuses kinmul's clients from before 0.3.1, and serves users' own programs."""

import httpx
import pytest

from kinmul import Refused
from kinmul.client.transport import service
from tests.genotypes.writers import study, write

JSON = {"Content-Type": "application/json"}
OF_5BE2BACE = {"Content-Type": "application/json; charset=utf-8", "User-Agent": "kinmul/0.2.0"}
OF_359F8457 = OF_5BE2BACE | {"User-Agent": "kinmul/0.3.0"}
OF_45C0C932 = JSON
UPGRADE = r"older than 0\.3\.1.*pip install --upgrade"


@pytest.fixture
def client(cluster):
    with cluster.connect() as connected:
        yield connected


@pytest.fixture
def program(cluster):
    with httpx.Client(base_url=f"{cluster.url}/v1", timeout=60) as http:
        http.headers["Authorization"] = f"Bearer {cluster.token}"
        yield http


@pytest.mark.parametrize(
    "headers", [OF_359F8457, OF_5BE2BACE, OF_45C0C932], ids=["359f8457", "5be2bace", "45c0c932"]
)
def test_an_earlier_client_is_told_how_to_upgrade(client, tmp_path, monkeypatch, headers):
    data = study(30, 200)
    first, second = (
        write(data.take(rows), tmp_path / f"{rows[0]}.bed") for rows in (range(25), range(25, 30))
    )
    whole = client.upload(first)
    job = client.submit(whole)
    job.wait()
    monkeypatch.setattr(service, "_HEADERS", headers)
    for ask in (
        lambda: client.upload(second),
        lambda: client.upload(data.calls),
        lambda: whole.filter(keep=["s1", "s2"]),
        lambda: client.append(whole, second),
        lambda: whole.share(False),
        lambda: client.submit(whole),
        lambda: client.job(job.id).result(),
    ):
        with pytest.raises(Refused, match=UPGRADE):
            ask()


@pytest.mark.parametrize("agent", ["kinmul/0.3.1", "kinmul/0.10.1", "kinmul/1.0", "kinmul-lab/0.1", "curl/8"])
def test_a_later_client_and_a_program_with_a_name_may_use_every_option(client, program, agent):
    cohort = client.upload(study(20, 100).calls)
    program.headers.update(JSON | {"User-Agent": agent})
    job = program.post("/jobs", json={"a": cohort.id}, headers=service.new_attempt()).json()["id"]
    assert program.get(f"/jobs/{job}", params={"wait": 30, "result": True}).is_success
    client.job(job).wait()
    assert program.get(f"/jobs/{job}/manifest", params={"compact": True}).is_success


def test_a_plain_program_without_a_name_is_served(client, program):
    cohort = client.upload(study(20, 100).calls)
    program.headers.update(JSON)
    job = program.post("/jobs", json={"a": cohort.id, "reducer": "kinship", "minimum": 0.1}).json()["id"]
    client.job(job).wait()
    assert program.get(f"/jobs/{job}/manifest").is_success


@pytest.mark.parametrize(("route", "option"), [("/manifest", "compact"), ("", "result")])
def test_each_way_to_read_a_result_is_refused_only_with_an_earlier_clients_headers(
    client, program, route, option
):
    job = client.submit(client.upload(study(20, 100).calls))
    job.wait()
    path, asked = f"/jobs/{job.id}{route}", {option: True}
    assert "older than 0.3.1" in program.get(path, params=asked, headers=OF_45C0C932).json()["message"]
    assert program.get(path, params=asked).is_success


def test_todays_client_is_served_behind_a_proxy_that_drops_its_name(client, tmp_path, monkeypatch):
    monkeypatch.delitem(service._HEADERS, "User-Agent")
    data = study(30, 200, seed=5)
    assert client.upload(write(data, tmp_path / "a.bed")).shape == data.calls.shape
