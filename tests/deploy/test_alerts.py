"""The metrics follow what happens, and deploy/alerts.yml fires on them."""

import math
import re
import shutil
import subprocess
from pathlib import Path

import httpx
import pytest
import yaml

from kinmul.builds import this_build
from tests import matrices, needs
from tests.api.caller import Caller
from tests.archive.support import done_but_unarchived, store_down
from tests.cluster import KINMUL, running, wait_until

RULES = Path(__file__).parents[2] / "deploy/alerts.yml"
pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason=needs.packages("prometheus"))

HEALTHY = {
    'up{job="kinmul",instance="s1"}': "1+0",
    'up{job="kinmul",instance="s2"}': "1+0",
    "kinmul_durability_warnings": "0+0",
    'kinmul_chunk_checks_total{outcome="intact"}': "0+9",
    'kinmul_chunk_checks_total{outcome="lost"}': "3+0",
    "kinmul_backup_age_seconds": "86400+60",
    "kinmul_store_capacity_bytes": "1000+0",
    "kinmul_store_free_bytes": "300+0",
    "kinmul_longest_unarchived_seconds": "60+0",
    "kinmul_longest_queued_seconds": "600+0",
    'kinmul_wait_seconds_bucket{stage="read",le="10.0"}': "0+99",
    'kinmul_wait_seconds_bucket{stage="read",le="30.0"}': "0+100",
    'kinmul_wait_seconds_bucket{stage="read",le="+Inf"}': "0+100",
    'kinmul_job_endings_total{state="failed"}': "9+0",
    'kinmul_workers{state="live"}': "95+0",
    'kinmul_workers{state="down"}': "5+0",
    'kinmul_workers{state="quarantined"}': "0+0",
}
FAULTS = {
    "": {},
    "KinmulCoordinatorDown": {'instance="s2"': "0+0"},
    "KinmulCoordinatorDown KinmulDown": {"up{": "0+0"},
    "KinmulDataAtRisk": {"warnings": "1+0"},
    "KinmulStoreLostData": {"lost": "0+1"},
    "KinmulBackupOld": {"backup": "172800+60"},
    "KinmulStoreNearlyFull": {"free": "150+0"},
    "KinmulArchiveBehind": {"unarchived": "0+60"},
    "KinmulJobQueuedLong": {"queued": "0+60"},
    "KinmulReadsSlow": {'le="10.0"': "0+80"},
    "KinmulJobsFailing": {"failed": "0+1"},
    "KinmulWorkerQuarantined": {"quarantined": "1+0"},
    "KinmulWorkersDown": {"down": "20+0"},
}


def promtool(*words, text=None):
    done = subprocess.run(["promtool", *words], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def scenario(alerts, changes):
    values = HEALTHY | {series: to for part, to in changes.items() for series in HEALTHY if part in series}
    firing = [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in alerts.split()]
    asked = 'group by (alertname) (ALERTS{alertstate="firing"})'
    return {
        "interval": "1m",
        "input_series": [{"series": series, "values": f"{each}x90"} for series, each in values.items()],
        "promql_expr_test": [{"expr": asked, "eval_time": "90m", "exp_samples": firing}],
    }


def test_each_alert_fires_on_its_own_fault_and_on_no_other(tmp_path):
    promtool("check", "rules", RULES)
    assert set(" ".join(FAULTS).split()) == set(re.findall(r"alert: (\w+)", RULES.read_text()))
    tests = {"rule_files": [str(RULES)], "tests": [scenario(*each) for each in FAULTS.items()]}
    (tmp_path / "tests.yml").write_text(yaml.safe_dump(tests))
    promtool("test", "rules", tmp_path / "tests.yml")


def test_the_metrics_show_the_waits_the_archive_the_room_and_the_last_backup(tmp_path):
    with running(workers=2, settings={"policy.store_bytes": 10**8}) as cluster:

        def page():
            headers = {"Authorization": f"Bearer {cluster.token}"}
            return httpx.get(f"{cluster.url}/metrics", headers=headers, trust_env=False, timeout=60).text

        def value(name):
            return float(re.search(rf"^kinmul_{re.escape(name)} (.+)", page(), re.MULTILINE)[1])

        def waits():
            stages = ("upload", "queue", "compute")
            return [value(f'wait_seconds_count{{stage="{stage}"}}') for stage in stages]

        promtool("check", "metrics", text=page())
        served = set(re.findall(r"^kinmul_\w+", page(), re.MULTILINE))
        assert set(re.findall(r"kinmul_\w+", RULES.read_text())) <= served
        assert value("backup_age_seconds") == math.inf
        client = cluster.connect()
        cohort = client.upload(matrices.cohort(300, 400, 1))
        client.submit(cohort).wait(120, archived=True)
        with store_down(cluster):
            job = done_but_unarchived(cluster, cohort, cohort)
            assert value("unarchived_bytes") > 0 and value("longest_unarchived_seconds") > 0
        assert value('wait_seconds_count{stage="read"}') == 0
        (table := job.result(120, archived=True))[:]
        assert job.report()["version"] == table.provenance["versions"]["computed"] == this_build()
        assert value('wait_seconds_count{stage="read"}') > 0 == value("longest_unarchived_seconds")

        def reads_at_the_gateway():
            routes = r'^kinmul_request_seconds_count{route="\w*(?:manifest|urls|tiles)\w*",.* (.*)$'
            answered = sum(map(float, re.findall(routes, page(), re.MULTILINE)))
            return value('wait_seconds_count{stage="read"}') - answered

        [[url, *_]] = Caller(cluster).ask("POST", f"/jobs/{job.id}/urls", chunks=[0])["urls"]
        httpx.get(url, trust_env=False, timeout=60).raise_for_status()
        wait_until(reads_at_the_gateway, "the gateway's reads to be counted")
        assert 0 < value("store_free_bytes") < value("store_capacity_bytes") == 10**8
        wait_until(lambda: waits() == [1, 2, 2], "the upload and both jobs to be counted")
        backup = [*KINMUL, "backup", tmp_path / "backup", "--config", cluster.dir / "cluster.toml"]
        subprocess.run(backup, check=True)
        assert value("backup_age_seconds") < 3600
        assert waits() == [1, 2, 2]
