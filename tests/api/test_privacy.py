import secrets
import socket

import httpx
import numpy as np
import psycopg
import pytest

from kinmul.coordinator.api.route_limits import BODY_BYTES
from kinmul.data.chunks import digest
from kinmul.ledger import connect
from tests.api.caller import Caller, genotypes, in_store, packed_chunks
from tests.cluster import Cluster, wait_until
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
        (upload, "DELETE", "/uploads/{}", {}),
        (upload, "POST", "/uploads/{}/urls", {"chunks": [0]}),
        (upload, "POST", "/uploads/{}/ids", {"digest": digests[0], "first": 0, "blocks": []}),
        (cohort, "POST", "/cohorts/{}/ids", {"blocks": []}),
        (job, "POST", "/jobs/{}/ids", {"blocks": []}),
        (upload, "POST", "/uploads/{}/complete", {"digests": digests}),
        *((job, "GET", "/jobs/{}" + part, {}) for part in ("", "?wait=1", "/timeline", "/manifest")),
        (job, "POST", "/jobs/{}/urls", {"chunks": [0]}),
        (job, "POST", "/jobs/{}/tiles", {"chunks": [0]}),
        (job, "POST", "/jobs/{}/above", {"chunks": [0], "minimum": 0}),
        (job, "GET", "/jobs/{}/pairs", {}),
        (job, "GET", "/jobs/{}/text", {}),
        (job, "GET", "/jobs/{}/summary", {}),
        (job, "POST", "/jobs/{}/corrupt", {"chunk": 0}),
        (job, "POST", "/jobs/{}/cancel", {}),
        (job, "DELETE", "/jobs/{}", {}),
        *((each, method, "/shares/{}/admin", {}) for each in (cohort, job) for method in ("PUT", "DELETE")),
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
    upload, digests = bob.stage(genotypes(2))
    bob.refused("bad-input", "POST", f"/uploads/{upload}/complete", digests=digests, name=cohort, shared=True)
    bob.refused("bad-input", "PATCH", f"/cohorts/{bob.upload(A, shared=True)}", name=cohort)
    ann.refused("not-found", "POST", "/jobs", a=cohort)


def test_no_url_lets_a_researcher_change_what_is_stored(ann: Caller):
    [part], upload = packed_chunks(A), ann.begin(A)["id"]
    staged = ann.put(upload, 0, part)
    ann.ask("POST", f"/uploads/{upload}/complete", digests=[digest(part)])
    assert httpx.put(staged, content=bytes(len(part)), trust_env=False).status_code == 404
    job = ann.finish(upload)["id"]
    [[readable]] = ann.ask("POST", f"/jobs/{job}/urls", chunks=[0])["urls"]
    moved = staged.replace(httpx.URL(staged).path, f"/cohorts/{upload}/{digest(part)}")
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
        *(("GET", f"/{listing}?everyone=true") for listing in ("jobs", "groups", "audit")),
        ("GET", f"/users/{name}/data"),
        ("DELETE", f"/users/{name}/data"),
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


def sql(cluster: Cluster, statement: str, *values: object) -> None:
    with psycopg.connect(connect.dsn(cluster.config)) as ledger:
        ledger.execute(statement, values or None)


def reads(cohort: str, job: str) -> list[tuple[str, str, dict[str, object]]]:
    return [
        ("GET", f"/cohorts/{cohort}", {}),
        ("GET", f"/cohorts/{cohort}/labels", {}),
        ("POST", "/plans", {"a": cohort}),
        *(("GET", f"/jobs/{job}{part}", {}) for part in ("", "/timeline", "/manifest")),
        ("POST", f"/cohorts/{cohort}/counts", {"rows": None}),
        ("POST", f"/cohorts/{cohort}/tallies", {"rows": None}),
        *(("POST", f"/jobs/{job}/{part}", {"chunks": [0]}) for part in ("urls", "bundle-urls", "tiles")),
        ("POST", f"/jobs/{job}/above", {"chunks": [0], "minimum": 0}),
    ]


def has_access(caller: Caller, cohort: str, job: str) -> bool:
    """Every way in must give the same answer."""
    statuses = {caller.send(method, path, **body).status_code for method, path, body in reads(cohort, job)}
    listed = {cohort in str(caller.ask("GET", "/cohorts")), job in str(caller.ask("GET", "/shared-jobs"))}
    assert (statuses, listed) in (({200}, {True}), ({404}, {False}))
    return statuses == {200}


def shared_pair(owner: Caller, recipient: str) -> tuple[str, str]:
    cohort = owner.upload(A)
    job = owner.finish(cohort)["id"]
    for subject in (cohort, job):
        owner.ask("PUT", f"/shares/{subject}/{recipient}")
    return cohort, job


def log_of(caller: Caller, query: str = "") -> list[tuple[str, str, str | None]]:
    entries = caller.ask("GET", f"/audit?{query}")
    return [(entry["actor"], entry["action"], entry["detail"]) for entry in reversed(entries)]


def test_a_share_lets_one_user_read_and_nothing_more_until_it_is_taken_back(
    admin: Caller, ann: Caller, bob: Caller, eve: Caller
):
    cohort, job = shared_pair(ann, bob.name)
    assert [has_access(each, cohort, job) for each in (bob, eve, admin)] == [True, False, False]
    assert np.array_equal(bob.table(job), product(A, A))
    for path in (f"/cohorts/{cohort}", f"/jobs/{job}"):
        assert [each.ask("GET", path)["shared_with"] for each in (ann, bob)] == [[bob.name], []]
        bob.refused("not-found", "DELETE", path)
    bob.refused("not-found", "PATCH", f"/cohorts/{cohort}", shared=True)
    bob.refused("not-found", "POST", f"/jobs/{job}/cancel")
    bob.refused("not-found", "GET", f"/jobs/{ann.finish(cohort)['id']}/manifest")  # which reuses the table
    for subject in (cohort, job):
        bob.refused("not-found", "PUT", f"/shares/{subject}/{eve.name}")
        ann.refused("not-found", "PUT", f"/shares/{subject}/nobody")
        ann.ask("DELETE", f"/shares/{subject}/{bob.name}")
    assert not has_access(bob, cohort, job)


def test_only_its_owner_decides_who_is_in_a_group(admin: Caller, ann: Caller, bob: Caller, eve: Caller):
    lab = f"{ann.name}:lab"
    ann.ask("PUT", f"/groups/{lab}/members/{bob.name}")
    cohort, job = shared_pair(ann, lab)
    for other in (bob, eve, admin):
        other.refused("not-found", "PUT", f"/groups/{lab}/members/{eve.name}")
        other.refused("not-found", "DELETE", f"/groups/{lab}/members/{ann.name}")
        other.refused("not-found", "DELETE", f"/groups/{lab}")
    eve.ask("PUT", f"/groups/{eve.name}:lab/members/{ann.name}")
    eve.refused("not-found", "PUT", f"/shares/{eve.upload(A)}/{lab}")
    assert lab not in str(eve.ask("GET", "/groups"))
    assert [has_access(each, cohort, job) for each in (bob, eve, admin)] == [True, False, False]

    ann.ask("PUT", f"/groups/{lab}/members/{eve.name}")
    ann.ask("DELETE", f"/groups/{lab}/members/{bob.name}")
    assert [has_access(each, cohort, job) for each in (bob, eve)] == [False, True]
    ann.ask("DELETE", f"/groups/{lab}")
    ann.ask("PUT", f"/groups/{lab}/members/{eve.name}")  # a new group, which inherits nothing
    assert not has_access(eve, cohort, job)


def test_a_late_copy_of_a_request_gives_no_access_back(ann: Caller, bob: Caller, eve: Caller):
    lab, cohort = f"{ann.name}:lab", ann.upload(A)
    ann.ask("PUT", f"/groups/{lab}/members/{ann.name}")
    ann.ask("PUT", f"/shares/{cohort}/{lab}")
    for path in (f"/shares/{cohort}/{bob.name}", f"/groups/{lab}/members/{bob.name}"):
        key = secrets.token_hex(8)
        eve.ask("PUT", f"/groups/{eve.name}:lab/members/{eve.name}?key={key}")  # her keys are her own
        ann.ask("PUT", f"{path}?key={key}")
        bob.ask("GET", f"/cohorts/{cohort}")
        ann.ask("DELETE", path)
        ann.ask("PUT", f"{path}?key={key}")
        bob.refused("not-found", "GET", f"/cohorts/{cohort}")


def test_a_result_does_not_carry_a_colleagues_genotypes_to_a_third_party(
    ann: Caller, bob: Caller, eve: Caller
):
    cohort = ann.upload(A)
    ann.ask("PUT", f"/shares/{cohort}/{bob.name}")
    job = bob.finish(cohort, bob.upload(np.eye(A.shape[1], dtype=np.int8)))["id"]
    assert np.array_equal(bob.table(job), A)
    bob.ask("PUT", f"/groups/{bob.name}:lab/members/{eve.name}")
    for recipient in (eve.name, f"{bob.name}:lab"):
        assert cohort in bob.refused("bad-input", "PUT", f"/shares/{job}/{recipient}")
    eve.refused("not-found", "GET", f"/jobs/{job}/manifest")
    bob.ask("PUT", f"/shares/{job}/{ann.name}")
    ann.ask("PUT", f"/shares/{cohort}/{eve.name}")
    bob.ask("PUT", f"/shares/{job}/{eve.name}")


def test_neither_tables_nor_chunks_are_reused_from_what_was_shared(ann: Caller, bob: Caller):
    cohort, _ = shared_pair(ann, bob.name)
    assert not bob.finish(cohort)["reused"]
    digests = [digest(part) for part in packed_chunks(A)]
    upload = bob.ask("POST", "/uploads", key="k", samples=40, markers=60, first_chunk=digests[0])
    assert upload["earlier"] is None
    bob.refused("bad-input", "POST", f"/uploads/{upload['id']}/complete", digests=digests, earlier=cohort)


@pytest.mark.parametrize("how", ["by name", "renamed later", "joined later"])
def test_a_name_that_was_shared_with_you_never_passes_to_another_users_cohort(
    ann: Caller, bob: Caller, eve: Caller, how: str
):
    name, lab = secrets.token_hex(4), f"{ann.name}:lab"
    anns = ann.upload(A, name=None if how == "renamed later" else name)
    ann.ask("PUT", f"/groups/{lab}/members/{ann.name}")
    ann.ask("PUT", f"/shares/{anns}/{lab if how == 'joined later' else bob.name}")
    if how == "renamed later":
        ann.ask("PATCH", f"/cohorts/{anns}", name=name)
    if how == "joined later":
        ann.ask("PUT", f"/groups/{lab}/members/{bob.name}")
    assert bob.ask("GET", f"/cohorts/{name}")["id"] == anns

    eves = eve.upload(genotypes(2), name=name)
    eve.ask("PUT", f"/shares/{eves}/{bob.name}")
    assert "ambiguous" in bob.refused("bad-input", "POST", "/jobs", a=name)
    ann.ask("DELETE", f"/cohorts/{anns}")
    assert "ambiguous" in bob.refused("bad-input", "POST", "/jobs", a=name)
    eve.ask("PUT", f"/shares/{eves}/{ann.name}")
    eve.ask("PUT", f"/shares/{eves}/admin")  # who never heard of the first one
    assert Caller(eve.cluster).ask("GET", f"/cohorts/{name}")["id"] == eves


def test_the_audit_log_tells_an_owner_what_was_done_with_their_data(
    admin: Caller, ann: Caller, bob: Caller, eve: Caller
):
    cohort, job = shared_pair(ann, bob.name)
    assert has_access(bob, cohort, job) and not has_access(eve, cohort, job)
    bobs = bob.submit(cohort, key="k")["id"]
    bob.submit(cohort, key="k")
    for shared in (True, False):
        ann.ask("PATCH", f"/cohorts/{cohort}", shared=shared)
    ann.ask("DELETE", f"/shares/{cohort}/{bob.name}")
    ann.ask("DELETE", f"/cohorts/{cohort}")
    ann.ask("DELETE", f"/jobs/{job}")
    admin.refused("bad-input", "POST", "/users", name=job)
    a, b = ann.name, bob.name
    assert log_of(ann, f"subject={cohort}") == [
        *[(a, "upload", None), (a, "use", job), (a, "share", b), (b, "read", None), (b, "use", bobs)],
        *[(a, "share", "*"), (a, "unshare", "*"), (a, "unshare", b), (a, "delete", None)],
    ]
    assert log_of(ann, f"subject={job}") == [(a, "share", b), (b, "read", None), (a, "delete", None)]
    assert log_of(admin, f"subject={job}&everyone=true") == log_of(ann, f"subject={job}")
    for other in (bob, eve, admin):
        assert not log_of(other, f"subject={cohort}") and not log_of(other, f"actor={a}")

    paged = ann.ask("GET", "/audit?limit=5")
    while page := ann.ask("GET", f"/audit?limit=5&before={paged[-1]['id']}"):
        paged += page
    assert paged == ann.ask("GET", "/audit") and len(paged) == 13


def test_a_read_that_cannot_be_logged_is_not_served(cluster: Cluster, ann: Caller, bob: Caller):
    cohort, job = shared_pair(ann, bob.name)
    attempts = [
        ("GET", f"/cohorts/{cohort}/labels", {}),
        ("GET", f"/jobs/{job}/manifest", {}),
        ("POST", f"/cohorts/{cohort}/counts", {"rows": None}),
        ("POST", f"/cohorts/{cohort}/tallies", {"rows": None}),
        *(("POST", f"/jobs/{job}/{part}", {"chunks": [0]}) for part in ("urls", "bundle-urls", "tiles")),
        ("POST", f"/jobs/{job}/above", {"chunks": [0], "minimum": 0}),
        ("GET", f"/jobs/{job}/pairs", {}),
        ("GET", f"/jobs/{job}/text", {}),
        ("GET", f"/jobs/{job}/summary", {}),
        ("POST", "/jobs", {"a": cohort}),
    ]
    sql(
        cluster,
        f"""CREATE FUNCTION disk_full() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
        CREATE TRIGGER disk_full BEFORE INSERT ON audit FOR EACH ROW WHEN (NEW.actor = '{bob.name}')
            EXECUTE FUNCTION disk_full()""",
    )
    assert {bob.send(method, path, **body).status_code for method, path, body in attempts} == {503}
    assert not bob.ask("GET", "/jobs")
    sql(cluster, "DROP FUNCTION disk_full CASCADE")
    assert has_access(bob, cohort, job)
    sql(cluster, "UPDATE audit SET at = at - interval '61 s'")
    bob.ask("POST", f"/jobs/{job}/urls", chunks=[0])
    assert log_of(ann, f"subject={job}&actor={bob.name}") == [(bob.name, "read", None)] * 2


def test_a_token_expires_unless_it_is_renewed_in_time(cluster: Cluster, admin: Caller):
    def renewed(caller: Caller) -> Caller:
        return Caller(cluster, caller.ask("POST", "/me/token")["token"])

    told = admin.ask("POST", "/users", name="dee", lifetime_s=3600)
    old = Caller(cluster, told["token"])
    unseen, new = renewed(old), renewed(old)
    assert old.ask("GET", "/me")["expires_at"] == told["expires_at"] < new.ask("GET", "/me")["expires_at"]
    for caller in (old, unseen):
        caller.refused("unauthorized", "GET", "/me")

    sql(cluster, "UPDATE users SET token_expires_at = now() WHERE name = 'dee'")
    for method, path in (("GET", "/jobs"), ("POST", "/me/token")):
        assert "expired" in new.refused("unauthorized", method, path)
    again = Caller(cluster, admin.ask("POST", "/users/dee/token")["token"])
    assert again.ask("GET", "/me")["expires_at"]
    assert [action for _, action, _ in log_of(again)] == ["issue-token", "renew-token", "issue-token"]

    stashed = renewed(again)
    last = Caller(cluster, admin.ask("POST", "/users/dee/token", renewable=False)["token"])
    stashed.refused("unauthorized", "GET", "/me")
    last.refused("bad-input", "POST", "/me/token")
    brief = Caller(cluster, admin.ask("POST", "/users", name="brief", lifetime_s=0.01)["token"])
    wait_until(lambda: brief.send("GET", "/me").status_code == 401, "the token to expire")


def test_an_administrator_lists_and_erases_a_departed_users_data_without_reading_it(
    cluster: Cluster, admin: Caller, ann: Caller, bob: Caller
):
    lab, data = f"{ann.name}:lab", f"/users/{ann.name}/data"
    ann.ask("PUT", f"/groups/{lab}/members/{bob.name}")
    cohort, job = shared_pair(ann, lab)
    public = ann.upload(A, shared=True, labels={"samples": [f"patient-{n}" for n in range(40)]})
    unfinished, _ = ann.stage(A)
    kept = bob.finish(cohort)["id"]

    listed = admin.ask("GET", data)
    assert [item["id"] for item in listed] == [unfinished, public, job, cohort]
    assert admin.ask("GET", f"{data}?before={public}&limit=1") == listed[2:3]
    assert "patient" not in str(listed) and ann.ask("GET", f"/cohorts/{cohort}")["digest"] not in str(listed)
    assert "revoke" in admin.refused("bad-input", "DELETE", data)
    assert has_access(bob, cohort, job) and not has_access(admin, cohort, job)
    with cluster.holding():
        running = ann.submit(cohort, reuse=False)["id"]
        admin.ask("DELETE", f"/users/{ann.name}/token")
        admin.ask("DELETE", data)

    assert not has_access(bob, cohort, job) and not admin.ask("GET", data) and not bob.ask("GET", "/groups")
    bob.refused("not-found", "GET", f"/cohorts/{public}")
    admin.refused("bad-input", "POST", f"/users/{ann.name}/token")
    admin.refused("bad-input", "POST", "/users", name=ann.name)
    theirs = cohort, public, unfinished, job, running

    def stored() -> str:
        return str(in_store(cluster, lambda store: store.keys("")))

    wait_until(lambda: not any(map(stored().__contains__, theirs)), "the store to be rid of it")
    assert kept in stored() and np.array_equal(bob.table(kept), product(A, A))
    assert ("admin", "erase", None) in log_of(admin, f"subject={ann.name}&everyone=true")


def test_jobs_are_called_after_their_cohorts_and_a_search_finds_only_your_own(ann: Caller, bob: Caller):
    york, leeds = ann.upload(A, name="York_2024"), ann.upload(A, labels={"sources": ["leeds.bed"]})
    alone, both = ann.submit(york), ann.submit(york, leeds)
    assert (both["a_name"], both["b_name"]) == ("York_2024", "leeds.bed")
    for search, expected in (("yor", [both, alone]), ("2024 LEEDS.bed", [both]), ("york hull", [])):
        assert [job["id"] for job in ann.ask("GET", f"/jobs?search={search}")] == [e["id"] for e in expected]
        assert not bob.ask("GET", f"/jobs?search={search}")
