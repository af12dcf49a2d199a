import json
import os
import signal
import subprocess
import sys
from functools import partial

import numpy as np
import pytest
import zarr

from tests import matrices
from tests.client.support import MISSING, run, write_bed
from tests.cluster import KINMUL, wait_until

YORK, LEEDS = matrices.cohort(60, 90, seed=1), matrices.cohort(45, 90, seed=2)


@pytest.fixture
def kinmul(cluster, tmp_path, monkeypatch):
    """Runs the command in a folder that holds york.bed and leeds.bed."""
    write_bed(tmp_path / "york.bed", YORK)
    write_bed(tmp_path / "leeds.bed", LEEDS)
    monkeypatch.chdir(tmp_path)
    return lambda *arguments, status=0, **env: run(cluster.env | env, *arguments, status=status)


def test_multiply_goes_from_files_to_a_labelled_table(kinmul, tmp_path):
    done = kinmul("multiply", "york.bed", "leeds", "--out", "table.zarr")
    assert done.stdout == "" and "upload york.bed" in done.stderr
    table = zarr.open("table.zarr")
    assert np.array_equal(table[:], matrices.product(YORK, LEEDS))
    assert (table.attrs["row_samples"][59], table.attrs["column_samples"][0]) == ("york59", "leeds0")

    np.save("york.npy", YORK)
    report = json.loads(kinmul("multiply", "york.npy", "-o", "t.npy", "-p", 1, "-q", 3, "--json").stdout)
    assert (report["state"], report["plan"]["q"], report["out"]) == ("done", 3, "t.npy")
    assert np.array_equal(np.load("t.npy"), matrices.product(YORK, YORK))
    provenance = json.loads((tmp_path / "t.npy.json").read_text())["provenance"]
    assert provenance["inputs"][0]["digest"] == table.attrs["provenance"]["inputs"][0]["digest"]


def test_the_steps_can_be_taken_one_by_one(kinmul):
    york = kinmul("upload", "york.bed", "--name", "York 2024").stdout.strip()
    leeds = json.loads(kinmul("upload", "leeds.bed", "--json").stdout)["id"]
    job = kinmul("submit", "York 2024", leeds, "--key", "run-7").stdout.strip()
    assert json.loads(kinmul("submit", york, leeds, "--key", "run-7", "--wait", "--json").stdout)["id"] == job
    assert "done" in kinmul("status", job).stdout
    assert job in kinmul("jobs", "--state", "done").stdout
    kinmul("fetch", job, "--out", "table.npy")
    assert np.array_equal(np.load("table.npy"), matrices.product(YORK, LEEDS))
    kinmul("delete", job)
    assert json.loads(kinmul("status", job, "--json", status=1).stdout)["reason"] == "not-found"


def test_a_dry_run_shows_the_plan_and_makes_no_job(cluster, kinmul):
    before = len(cluster.connect().jobs())
    shown = kinmul(
        "multiply", "york.bed", "leeds.bed", "--dry-run", "--no-reuse", "-p", 1, "-q", 3, "--workers", 4
    )
    for fact in ("60 x 45", "p = 1, q = 3, on 4 workers", "loss of any 1", "bytes moved", "expected time"):
        assert fact in shown.stdout
    assert json.loads(kinmul("submit", "york.bed", "--dry-run", "--json").stdout)["shape"] == [60, 60]
    assert len(cluster.connect().jobs()) == before


def test_keep_extract_and_align_choose_what_is_multiplied(kinmul, tmp_path):
    order = np.random.default_rng(0).permutation(90)
    swapped = np.arange(90) < 20
    write_bed(
        tmp_path / "hull.bed",
        np.where(swapped, 2 - LEEDS[:, order], LEEDS[:, order]),
        sid=[f"rs{number}" for number in order],
        bp_position=100 * (order + 1),
        allele_1=np.where(swapped, "G", "A"),
        allele_2=np.where(swapped, "A", "G"),
    )
    (tmp_path / "keep.txt").write_text("york3\nyork9\nhull1\n")
    (tmp_path / "extract.txt").write_text("".join(f"rs{number}\n" for number in range(50)))
    assert "--align" in kinmul("multiply", "york.bed", "hull.bed", "--out", "t.npy", status=1).stderr
    choice = ["york.bed", "hull.bed", "--align", "--keep", "keep.txt", "--extract", "extract.txt"]
    kinmul("multiply", *choice, "--out", "t.npy")
    assert np.array_equal(np.load("t.npy"), matrices.product(YORK[[3, 9], :50], LEEDS[[1], :50]))
    inputs = json.loads((tmp_path / "t.npy.json").read_text())["provenance"]["inputs"]
    assert inputs[1]["alignment"]["swapped"] == (order[:20] < 50).sum()
    kinmul("verify", "t.npy", *choice)


def test_missing_calls_are_uploaded_only_on_request_and_never_multiplied(kinmul, tmp_path):
    write_bed(tmp_path / "holes.bed", np.where(np.eye(60, 90), MISSING, YORK).astype(np.int8))
    assert "60 missing calls" in kinmul("upload", "holes.bed", status=1).stderr
    cohort = kinmul("upload", "holes.bed", "--missing", "pairwise").stdout.strip()
    assert "60 missing calls" in kinmul("multiply", cohort, "--out", "t.npy", status=1).stderr


def test_a_visitor_is_given_data_renews_a_token_leaves_and_is_erased(kinmul):
    host = kinmul("user", "add", "host").stdout.strip()
    first = json.loads(kinmul("user", "add", "guest", "--days", 30, "--json").stdout)
    renewed = json.loads(kinmul("user", "renew", "--json", KINMUL_TOKEN=first["token"]).stdout)
    assert renewed["expires_at"] > first["expires_at"]
    guest = renewed["token"]

    kinmul("upload", "york.bed", "--name", "hosts", KINMUL_TOKEN=host)
    kinmul("groups", "add", "lab", "guest", KINMUL_TOKEN=host)
    assert "shared with host:lab" in kinmul("share", "hosts", "host:lab", KINMUL_TOKEN=host).stderr
    job = kinmul("submit", "hosts", "leeds.bed", KINMUL_TOKEN=guest).stdout.strip()
    kinmul("share", job, "host", KINMUL_TOKEN=guest)
    assert "hosts x leeds.bed" in kinmul("jobs", "--shared", KINMUL_TOKEN=host).stdout
    assert "not shared" in kinmul("unshare", "hosts", "guest", status=1, KINMUL_TOKEN=host).stderr
    assert "is private" in kinmul("unshare", "hosts", KINMUL_TOKEN=host).stderr
    assert job in kinmul("audit", "hosts", "--actor", "guest", KINMUL_TOKEN=host).stdout

    kinmul("user", "revoke", "guest")
    assert "1 cohorts and 1 jobs" in kinmul("user", "erase", "guest", status=1).stderr
    kinmul("user", "erase", "guest", "--yes")
    assert json.loads(kinmul("user", "data", "guest", "--json").stdout) == []


def test_users_share_cohorts_and_lose_their_tokens(kinmul):
    ada, bob = (kinmul("user", "add", name).stdout.strip() for name in ("ada", "bob"))
    cohort = kinmul("upload", "york.bed", "--name", "adas", KINMUL_TOKEN=ada).stdout.strip()
    assert json.loads(kinmul("cohorts", "--json", KINMUL_TOKEN=bob).stdout) == []
    kinmul("share", "adas", "--everyone", KINMUL_TOKEN=ada)
    assert cohort in kinmul("cohorts", "list", KINMUL_TOKEN=bob).stdout
    kinmul("cohorts", "delete", cohort, KINMUL_TOKEN=bob, status=1)
    kinmul("unshare", "adas", KINMUL_TOKEN=ada)
    kinmul("submit", cohort, KINMUL_TOKEN=bob, status=1)
    kinmul("cohorts", "delete", "adas", KINMUL_TOKEN=ada)
    kinmul("user", "revoke", "bob")
    assert "revoked" in kinmul("user", "list").stdout
    assert json.loads(kinmul("jobs", "--json", KINMUL_TOKEN=bob, status=1).stdout)["reason"] == "unauthorized"
    kinmul("jobs", KINMUL_TOKEN=kinmul("user", "token", "bob").stdout.strip())


def test_an_administrator_sees_anybodys_job_and_usage_but_no_result(kinmul):
    una, vic = ({"KINMUL_TOKEN": kinmul("user", "add", name).stdout.strip()} for name in ("una", "vic"))
    job = kinmul("submit", "york.bed", "--wait", **una).stdout.strip()
    report = json.loads(kinmul("status", job, "--wait", "--json").stdout)
    assert (report["user"], report["state"]) == ("una", "done")
    kinmul("status", job, status=1, **vic)
    kinmul("fetch", job, "--out", "hers.npy", status=1)
    kinmul("delete", job, **una)
    used = {each["user"]: each for each in json.loads(kinmul("usage", "--json").stdout)}
    assert (used["una"]["jobs"], used["vic"]["jobs"]) == (1, 0) and used["una"]["stored_bytes"] > 0
    assert used["una"]["cpu_s"] == pytest.approx(sum(report["cpu_s"].values()))
    own = kinmul("usage", **vic).stdout
    assert "vic" in own and "una" not in own


def test_a_share_or_a_group_with_a_misspelt_name_gives_nobody_anything(kinmul):
    eve, _, _ = (kinmul("user", "add", name).stdout.strip() for name in ("eve", "fay", "gus"))
    as_eve = partial(kinmul, KINMUL_TOKEN=eve)
    as_eve("upload", "york.bed", "--name", "eves")
    as_eve("share", "eves", "fay")
    as_eve("share", "eves", "--everyone", "fay", "gus", "nobody", status=1)
    state = json.loads(as_eve("share", "eves", "--json").stdout)
    assert (state["shared"], state["shared_with"]) == (False, ["fay"])
    assert "nobody" in as_eve("groups", "add", "lab", "eve", "fay", "nobody", status=1).stderr
    assert json.loads(as_eve("groups", "--json").stdout) == []
    as_eve("groups", "add", "lab", "fay")
    before = as_eve("groups", "--json").stdout
    as_eve("groups", "add", "lab", "fay", "gus", "nobody", status=1)
    assert as_eve("groups", "--json").stdout == before


def test_workers_are_listed_drained_and_released(cluster, kinmul):
    worker = cluster.workers[0]
    kinmul("workers", "drain", worker.name)
    cluster.wait_for_state("draining", worker)
    assert "draining" in kinmul("workers").stdout
    kinmul("workers", "release", worker.name)
    cluster.wait_for_state("live", worker)
    assert len(json.loads(kinmul("workers", "--json").stdout)) == len(cluster.workers)


def test_ctrl_c_detaches_and_the_job_carries_on(cluster, kinmul, tmp_path):
    client = cluster.connect()
    cohort = client.upload(matrices.cohort(30, 20, seed=4))
    command = [*KINMUL, "multiply", cohort.id, "--out", "t.npy", "-p", "2", "-q", "2", "--workers", "4"]
    env = os.environ | cluster.env | {"TTY_COMPATIBLE": "1", "TERM": "xterm", "COLUMNS": "200"}
    screen = tmp_path / "screen"
    with (
        cluster.holding(),
        screen.open("w") as stderr,
        subprocess.Popen(command, env=env, stderr=stderr, preexec_fn=hear_sigint) as process,
    ):
        try:
            wait_until(lambda: "job " in screen.read_text(), "the job's progress bar")
        finally:
            process.send_signal(signal.SIGINT)
    job = client.jobs()[0]
    assert process.returncode == 130 and f"kinmul fetch {job.id}" in screen.read_text()
    assert not (tmp_path / "t.npy").exists()
    kinmul("fetch", job.id, "--out", "t.npy")
    assert np.load("t.npy").shape == (30, 30)


def hear_sigint():
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # a shell starts background commands with it ignored


def test_mistakes_are_explained_and_leave_no_job_or_file(cluster, kinmul, tmp_path):
    (tmp_path / "thesis.zarr").mkdir()
    zarr.open_group(tmp_path / "genotypes.zarr", mode="w")
    before = len(cluster.connect().jobs()), set(tmp_path.iterdir())
    for arguments, env, words in [
        (["york.bed", "--out", "t.csv"], {}, ".npy or as .zarr"),
        (["york.bed", "--out", "nowhere/t.npy"], {}, "not a folder"),
        (["york.bed", "--out", "thesis.zarr"], {}, "not replaced"),
        (["york.bed", "--out", "genotypes.zarr"], {}, "not replaced"),
        (["yrok", "--out", "t.npy"], {}, "neither a file nor a stored cohort"),
        (["york.bed", "--out", "t.npy"], {"KINMUL_URL": ""}, "KINMUL_URL"),
        (["york.bed", "--out", "t.npy"], {"KINMUL_TOKEN": ""}, "KINMUL_TOKEN"),
        (["york.bed", "--out", "t.npy"], {"KINMUL_TIMEOUT": "30s"}, "set KINMUL_TIMEOUT to a number"),
        (
            ["york.bed", "--out", "t.npy"],
            {"KINMUL_URL": "http://127.0.0.1:1", "KINMUL_TIMEOUT": "1"},
            "refused",
        ),
    ]:
        done = kinmul("multiply", *arguments, status=1, **env)
        assert words in done.stderr and done.stdout == ""
    assert (len(cluster.connect().jobs()), set(tmp_path.iterdir())) == before


def loaded_by(*arguments):
    """The packages that the command imports."""
    command = [sys.executable, "-X", "importtime", "-m", "kinmul", *arguments]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stderr.splitlines()
    modules = {line.rpartition("|")[2].strip() for line in lines}
    return modules | {module.partition(".")[0] for module in modules}


def test_nodes_do_not_import_the_client_nor_clients_the_server():
    assert not loaded_by("node", "--help") & {
        "numpy",
        "zarr",
        "httpx",
        "kinmul.protocol.models",
        "kinmul.client",
    }
    everything = loaded_by("--help")
    assert "httpx" in everything
    assert not everything & {
        "ray",
        "psycopg",
        "obstore",
        "fastapi",
        "psutil",
        "cryptography",
        "tomli_w",
        "yaml",
    }
