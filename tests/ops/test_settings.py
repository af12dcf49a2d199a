"""N320: every number in the configuration has a range, which is checked before anything starts."""

import math
import subprocess
from typing import get_args

import msgspec
import pytest
import tomli_w

from kinmul.config import Config, Range, Section, load
from kinmul.errors import KinmulError
from kinmul.ops.configure import fresh, with_settings
from tests import matrices
from tests.cluster import KINMUL, running


def ranges(section):
    fields = msgspec.structs.fields(section)
    return {field.name: each for field in fields for each in get_args(field.type) if isinstance(each, Range)}


RANGES = {
    f"{section.name}.{key}": allowed
    for section in msgspec.structs.fields(Config)
    if isinstance(section.default, Section)
    for key, allowed in ranges(section.default).items()
}


def holds_a_number(annotation):
    return annotation in (int, float) or any(map(holds_a_number, get_args(annotation)))


@pytest.mark.parametrize("section", Section.__subclasses__())
def test_every_number_has_a_range_that_holds_its_default(section):
    numbers = [field for field in msgspec.structs.fields(section) if holds_a_number(field.type)]
    assert [field.name for field in numbers] == list(ranges(section))
    for field in numbers:
        assert math.isfinite(ranges(section)[field.name].most)
        assert field.required or field.default in ranges(section)[field.name]


@pytest.mark.parametrize("name", RANGES)
def test_a_value_out_of_range_is_refused_by_name_in_the_file_and_on_the_command_line(tmp_path, name):
    allowed, (section, key) = RANGES[name], name.split(".")
    for value in (allowed.least, allowed.most):
        assert getattr(getattr(with_settings(fresh([]), [f"{name}={value}"]), section), key) == value
    for value in (-1, allowed.most + 1, 10**30, math.inf, math.nan, *[0] * (0 not in allowed)):
        with pytest.raises(KinmulError, match=name):
            with_settings(fresh([]), [f"{name}={value}"])
        (tmp_path / "c").write_text(tomli_w.dumps(msgspec.to_builtins(fresh([])) | {section: {key: value}}))
        with pytest.raises(KinmulError, match=name):
            load(tmp_path / "c")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--set policy.abandon_uploads_s=0", "abandon_uploads_s is 0.0, but must be from 60 to"),
        ("--set policy.keep_tables_s=30", "3,155,760,000, or 0 (for ever)"),
        ("--drivers 1000", "drivers is 1000"),
        ("--head 127.0.0.1:65530", "head-0 takes 20 ports"),
    ],
)
def test_init_writes_nothing_that_a_node_would_refuse(tmp_path, options, message):
    argv = [*KINMUL, "init", "--out", "c.toml", "--host", "127.0.0.2", *options.split()]
    argv += ["--head", "127.0.0.1"] * ("--head" not in options)
    done = subprocess.run(argv, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert (done.returncode, list(tmp_path.iterdir())) == (1, [])
    assert message in done.stderr


@pytest.mark.parametrize("end", ["least", "most"])
def test_the_service_works_with_every_period_and_count_at_one_end_of_its_range(end):
    names = [name for name in RANGES if name.startswith("policy.") or name == "worker.tile_bytes"]
    settings = {name: getattr(RANGES[name], end) for name in names if end == "most" or "bytes" not in name}
    calls = matrices.cohort(60, 500, 1)
    with running(workers=2, settings=settings) as cluster, cluster.connect() as admin:
        with cluster.connect(admin.add_user("ada")) as ada:
            cohort = ada.upload(calls)
            job = ada.submit(cohort)
            assert (job.result(60, archived=True)[:] == calls.astype(int) @ calls.T).all()
            job.delete()
            cohort.delete()
        [log] = cluster.dir.glob("*/logs/coordinator.jsonl")
        assert "out of range" not in log.read_text()


def test_a_stored_configuration_with_a_retired_setting_still_opens(tmp_path):
    policy = {"one_task_in_a_crowd": True, "running_jobs_per_user": 5}
    (tmp_path / "c").write_text(tomli_w.dumps(msgspec.to_builtins(fresh([])) | {"policy": policy}))
    assert load(tmp_path / "c").policy.running_jobs_per_user == 5
