import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

import pytest

from benchmarks import compare, results, stragglers, traffic, workload
from benchmarks.cohorts import Cohort, Population
from benchmarks.on_kinmul import blocks, open_kinmul

TINY = ["--markers", "600", "--workers", "6"]
TRAFFIC = [
    *TINY,
    "--jobs",
    "12",
    "--per-class",
    "2",
    "--seconds",
    "4",
    "--scale",
    "0.003",
    "--timeout",
    "120",
    "--clients",
    "4",
    "--gap",
    "0",
]


def test_impaired_traffic_is_all_answered_and_checked(tmp_path):
    out = tmp_path / "traffic-tiny"
    assert traffic.main(["impaired", *TRAFFIC, "--out", str(out), "--slow", "0"]) == 0
    run = results.load(out / "0-impaired-kinmul-0.json")
    assert len(run.turnarounds("large")) >= 2
    assert {job.sparse for job in run.jobs} == {True, False}
    assert run.cpu_s["worker"] > 0
    records = [json.loads(path.read_text()) for path in (out / "0-impaired-kinmul").iterdir()]
    assert {each["report"]["id"] for each in records if each["timeline"]} == {job.id for job in run.jobs}


@pytest.fixture(scope="module")
def service():
    with open_kinmul(stragglers.arguments(TINY)) as opened:
        yield opened


@pytest.fixture
def attach(service, monkeypatch):
    monkeypatch.setenv("KINMUL_TOKEN", service.token)
    return [*TINY, "--url", service.url]


def test_contenders_take_turns_with_their_own_codes(attach, tmp_path):
    words = "draw --systems kinmul split-both uncoded p=2,q=1 --samples 300 --healthy 1 --trials 1"
    out = tmp_path / "runs"
    assert stragglers.main([*words.split(), *attach, "--out", str(out)]) == 0
    plans = {run["system"]: run["plan"] for run in map(json.loads, out.read_text().splitlines())}
    assert plans["uncoded"]["scheme"] == "uncoded"
    assert [plans["p=2,q=1"][key] for key in ("scheme", "p", "q")] == ["polynomial", 2, 1]


def test_uploads_and_archives_are_timed(attach, tmp_path):
    out = "--read", "block", "--out", str(tmp_path)
    assert traffic.main(["healthy:uncoded", *TRAFFIC, *attach, "--archived", *out]) == 0
    jobs = results.load(tmp_path / "0-healthy-uncoded-0.json").jobs
    for job in jobs:
        assert job.upload_s < job.accepted_s <= job.done_s <= job.turnaround_s <= job.archived_s
        assert job.plan.startswith("uncoded")
    requests = workload.requests(workload.Traffic(1, 12, 4, 2))
    new = {source for request in requests for source in request.pair if not source.stocked}
    assert sum(job.upload_bytes for job in jobs) == sum(round(each.samples * 0.003) * 150 for each in new)


def test_each_job_of_a_cold_phase_uploads_both_of_its_cohorts(attach, tmp_path):
    assert traffic.main(["cold", *TRAFFIC, *attach, "--out", str(tmp_path)]) == 0
    jobs = results.load(tmp_path / "0-cold-kinmul-0.json").jobs
    assert jobs and all(job.upload_bytes == (job.rows + job.columns) * 150 for job in jobs)


def test_a_table_of_other_cohorts_is_found_wrong(service):
    a = Cohort(Population(600), 50, (1,))
    job = service.administrator.submit(service.administrator.upload(a))
    wanted = blocks(job.result(120))
    assert service.wrong_in(service.token, job.id, a, a, wanted) == 0
    assert service.wrong_in(service.token, job.id, a, replace(a, seed=(2,)), wanted) > 0


def test_two_drivers_share_one_stock_and_play_every_job_once(attach, tmp_path, capsys):
    common = ["healthy", *TRAFFIC, *attach, "--stock", "pair", "--start-at", "1", "--out", tmp_path]
    commands = [[sys.executable, "-m", "benchmarks.traffic", *common, "--shard", f"{i}/2"] for i in range(2)]
    with ThreadPoolExecutor() as threads:
        list(threads.map(partial(subprocess.run, check=True, timeout=240), commands))
    files = list(tmp_path.glob("*.json"))
    played = results.merge([results.load(file) for file in files]).jobs
    compare.main(list(map(str, files)))
    assert f"{len(played)} of {len(played)} answers right" in capsys.readouterr().out
    assert [job.at for job in played] == [
        round(each.at, 3) for each in workload.requests(workload.Traffic(1, 12, 4, 2))
    ]
