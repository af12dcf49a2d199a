import socket

import httpx
import numpy as np
import psycopg

from kinmul.api.gate import BODY_BYTES
from kinmul.genotypes.chunks import digest
from kinmul.ledger import connect
from tests.api.caller import Caller, genotypes, packed_chunks
from tests.cluster import Cluster
from tests.matrices import product

A = genotypes(1)


def test_every_route_but_two_needs_a_token(cluster: Cluster):
    with httpx.Client(base_url=cluster.url, trust_env=False) as stranger:
        paths = stranger.get("/openapi.json").json()["paths"]
        assert len(paths) > 20 and paths.pop("/healthz") and stranger.get("/healthz").is_success
        for path, methods in paths.items():
            for method in methods:
                for headers in ({}, {"Authorization": "Bearer wrong"}, {"Authorization": cluster.token}):
                    answer = stranger.request(method, path, headers=headers)
                    assert (answer.status_code, answer.json()["reason"]) == (401, "unauthorized"), path
        assert not stranger.get("/web/%2e%2e/v1/jobs").is_success


def test_what_is_not_yours_looks_like_what_does_not_exist(admin: Caller, ann: Caller, bob: Caller):
    cohort = ann.upload(A, name="private")
    upload, digests = ann.stage(A)
    job = ann.finish(cohort)["id"]
    attempts = [
        (cohort, "GET", "/cohorts/{}", {}),
        ("private", "GET", "/cohorts/{}", {}),
        (cohort, "GET", "/cohorts/{}/labels", {}),
        (cohort, "PATCH", "/cohorts/{}", {"shared": True}),
        (cohort, "DELETE", "/cohorts/{}", {}),
        (upload, "DELETE", "/cohorts/{}", {}),
        (upload, "POST", "/uploads/{}/urls", {"chunks": [0]}),
        (upload, "POST", "/uploads/{}/complete", {"digests": digests}),
        *((job, "GET", "/jobs/{}" + part, {}) for part in ("", "?wait=1", "/timeline", "/manifest")),
        (job, "POST", "/jobs/{}/urls", {"chunks": [0]}),
        (job, "POST", "/jobs/{}/corrupt", {"chunk": 0}),
        (job, "POST", "/jobs/{}/cancel", {}),
        (job, "DELETE", "/jobs/{}", {}),
    ]
    for other in (bob, admin):
        for real, method, path, body in attempts:
            said = other.refused("not-found", method, path.format(real), **body)
            assert said.replace(real, "none") == other.refused(
                "not-found", method, path.format("none"), **body
            )
        for path in ("/jobs", "/plans"):
            other.refused("not-found", "POST", path, a=other.upload(A), b=cohort)
        assert cohort not in str(other.ask("GET", "/cohorts")) and job not in str(other.ask("GET", "/jobs"))
    assert np.array_equal(ann.table(job), product(A, A))


def test_knowing_a_cohorts_hashes_does_not_conjure_it(ann: Caller, bob: Caller):
    content = ann.ask("GET", f"/cohorts/{ann.upload(A)}")["digest"]
    digests = [digest(part) for part in packed_chunks(A)]
    bob.refused("bad-input", "POST", f"/uploads/{bob.begin(A)['id']}/complete", digests=digests)
    bob.refused("not-found", "POST", "/jobs", a=content)


def test_a_shared_cohort_may_be_used_but_not_changed_by_others(ann: Caller, bob: Caller):
    cohort = ann.upload(A, name="panel", shared=True)
    job = bob.finish("panel")["id"]
    bob.refused("not-found", "PATCH", f"/cohorts/{cohort}", name="mine")
    bob.refused("not-found", "DELETE", f"/cohorts/{cohort}")
    ann.refused("not-found", "GET", f"/jobs/{job}")
    ann.ask("PATCH", "/cohorts/panel", shared=False)
    bob.refused("not-found", "POST", "/jobs", a=cohort)


def test_nobody_can_step_into_the_place_of_a_cohort_by_taking_its_id_as_a_name(ann: Caller, bob: Caller):
    cohort = ann.upload(A)
    ann.ask("DELETE", f"/cohorts/{cohort}")
    bob.upload(genotypes(2), name=cohort, shared=True)
    ann.refused("not-found", "POST", "/jobs", a=cohort)


def test_no_url_lets_a_researcher_change_what_is_stored(ann: Caller):
    [part], upload = packed_chunks(A), ann.begin(A)["id"]
    staged = ann.put(upload, 0, part)
    ann.ask("POST", f"/uploads/{upload}/complete", digests=[digest(part)])
    httpx.put(staged, content=bytes(len(part)), trust_env=False)
    job = ann.finish(upload)["id"]
    [[readable]] = ann.ask("POST", f"/jobs/{job}/urls", chunks=[0])["urls"]
    moved = staged.replace(f"staging/{upload}/0", f"cohorts/{upload}/{digest(part)}")
    for method, url in (("PUT", moved), ("PUT", readable), ("DELETE", readable)):
        assert httpx.request(method, url, trust_env=False).status_code == 403
    assert np.array_equal(ann.table(job), product(A, A))


def test_administrators_see_and_cancel_everyones_jobs_but_read_no_table(
    admin: Caller, ann: Caller, bob: Caller
):
    job = ann.finish(ann.upload(A))["id"]
    assert job in str(admin.ask("GET", "/jobs?everyone=true"))
    for method, part in (("GET", ""), ("GET", "/timeline"), ("POST", "/cancel")):
        admin.ask(method, f"/jobs/{job}{part}?everyone=true")
        bob.refused("unauthorized", method, f"/jobs/{job}{part}?everyone=true")
    admin.refused("not-found", "GET", f"/jobs/{job}/manifest?everyone=true")


def test_only_administrators_manage_users_and_workers(cluster: Cluster, admin: Caller, ann: Caller):
    worker, name = f"/workers/{cluster.workers[0].name}", ann.ask("GET", "/me")["name"]
    ann.refused("unauthorized", "POST", "/users", name="eve", admin=True)
    for method, path in [
        ("GET", "/users"),
        ("GET", "/service"),
        ("GET", "/jobs?everyone=true"),
        ("POST", f"/users/{name}/token"),
        ("DELETE", f"/users/{name}/token"),
        ("POST", f"{worker}/drain"),
        ("POST", f"{worker}/release"),
        ("DELETE", worker),
    ]:
        ann.refused("unauthorized", method, path)
    for action, state in (("drain", "draining"), ("release", "live")):
        admin.ask("POST", f"{worker}/{action}")
        cluster.wait_for_state(state, cluster.workers[0])


def test_tokens_are_kept_only_as_hashes_and_end_when_revoked(cluster: Cluster, admin: Caller):
    old = Caller.new_user(cluster, "cy")
    cohort = old.upload(A)
    admin.refused("bad-input", "POST", "/users", name="cy")
    new = Caller(cluster, admin.ask("POST", "/users/cy/token")["token"])
    old.refused("unauthorized", "GET", "/me")
    new.ask("GET", f"/cohorts/{cohort}")

    with psycopg.connect(connect.dsn(cluster.config)) as ledger:
        kept = str(ledger.execute("SELECT * FROM users").fetchall())
    logs = "".join(path.read_text() for path in (cluster.role("coordinator")[0].dir / "logs").glob("*.*"))
    assert "cy" in kept and "added the user cy" in logs
    assert not any(token in kept + logs for token in (old.token, new.token, cluster.token))

    admin.ask("DELETE", "/users/cy/token")
    new.refused("unauthorized", "GET", "/me")


def test_a_strangers_body_is_never_read_and_a_users_is_bounded(cluster: Cluster, ann: Caller):
    url = httpx.URL(cluster.url)
    with socket.create_connection((url.host, url.port), timeout=60) as stranger:
        stranger.sendall(b"POST /v1/jobs HTTP/1.1\r\nHost: x\r\nContent-Length: 9999999999\r\n\r\n")
        assert stranger.recv(100).startswith(b"HTTP/1.1 401")
    endless = ann.http.post("/jobs", content=(b" " * 1000 for _ in range(BODY_BYTES // 500)))
    assert "over its limit" in endless.json()["message"]


def test_metrics_count_jobs_and_workers_and_name_nobody(cluster: Cluster, ann: Caller):
    job = ann.finish(ann.upload(A))
    text = ann.http.get(f"{cluster.url}/metrics").text
    values = dict(line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    assert float(values['kinmul_jobs{state="done"}']) >= 1
    assert sum(float(value) for name, value in values.items() if name.startswith("kinmul_workers{")) == 4
    assert float(values['kinmul_request_seconds_count{route="submit",status="200"}']) >= 1
    assert not any(job[field] in text for field in ("id", "user", "a"))
