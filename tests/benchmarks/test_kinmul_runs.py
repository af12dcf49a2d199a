import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

import pytest

from benchmarks import full_size, one_job, results, traffic, workload
from benchmarks.cohorts import Cohort, Population
from benchmarks.on_kinmul import open_kinmul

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
]


def test_impaired_traffic_is_all_answered_and_checked(tmp_path):
    assert traffic.main([*TRAFFIC, "--impair", "--out", str(tmp_path / "run.json")]) == 0
    run = results.load(tmp_path / "run.json")
    assert len(run.turnarounds("large")) >= 2
    assert run.cpu_s["worker"] > 0


@pytest.fixture(scope="module")
def service():
    with open_kinmul(one_job.arguments(TINY)) as opened:
        yield opened


@pytest.fixture
def attach(service, monkeypatch):
    monkeypatch.setenv("KINMUL_TOKEN", service.token)
    return [*TINY, "--url", service.url]


def test_contenders_take_turns_with_their_own_codes(attach, tmp_path):
    words = "kinmul split-both uncoded self p=2,q=1 --rows 300 --columns 200 --rounds 1"
    one_job.main([*words.split(), *attach, "--out", str(tmp_path / "race.json")])
    timings = json.loads((tmp_path / "race.json").read_text())["timings"]
    assert timings["uncoded"][0]["plan"].startswith("uncoded")
    assert timings["p=2,q=1"][0]["plan"].startswith("polynomial 2x1")


def test_uploads_and_archives_are_timed(attach, tmp_path):
    assert traffic.main([*TRAFFIC, *attach, "--archived", "--out", str(tmp_path / "run.json")]) == 0
    run = results.load(tmp_path / "run.json")
    assert all(job.archived_s >= job.turnaround_s for job in run.jobs)
    assert {samples for samples, _ in run.uploads} == {n for job in run.jobs for n in (job.rows, job.columns)}


def test_a_cohort_with_itself_is_checked_in_a_stream(attach):
    assert full_size.main([*attach, "--samples", "900"]) == 0


def test_several_readers_check_what_they_read(attach):
    """In a process of its own, since it forks."""
    words = ["-m", "benchmarks.readers", *attach, "--samples", "300", "--readers", "2", "--seconds", "0.1"]
    run = subprocess.run([sys.executable, *words], check=True, stdout=subprocess.PIPE, timeout=240)
    assert json.loads(run.stdout)["readers"] == 2


def test_a_table_of_other_cohorts_is_found_wrong(service):
    service.enrol("doubter")
    a = service.upload("doubter", Cohort(Population(600), 50, (1,)))
    answer = service.multiply("doubter", a, a, 120, {})
    assert service.wrong_entries(answer) == 0
    assert service.wrong_entries(replace(answer, b=replace(a.cohort, seed=(2,)))) > 0


def test_two_drivers_share_one_stock_and_play_every_job_once(attach, tmp_path):
    common = [*TRAFFIC, *attach, "--name", "pair", "--start-at", "1"]
    files = [tmp_path / f"{index}.json" for index in range(2)]
    commands = [
        [sys.executable, "-m", "benchmarks.traffic", *common, "--shard", f"{index}/2", "--out", file]
        for index, file in enumerate(files)
    ]
    with ThreadPoolExecutor() as threads:
        list(threads.map(partial(subprocess.run, check=True, timeout=240), commands))
    played = results.merge([results.load(file) for file in files]).jobs
    assert [job.at for job in played] == [
        round(each.at, 3) for each in workload.requests(workload.Traffic(1, 12, 4, 2))
    ]
