from collections import Counter

import pytest

from tests import inner, order

SUITE = """
import os, pytest

@pytest.mark.parametrize("number", range(3))
def test_it(number, request):
    with open("ran", "a") as file:
        file.write(f"{request.node.nodeid} {os.environ['PYTEST_XDIST_WORKER']}\\n")
"""


def test_every_listed_path_exists():
    assert [name for name in order.LONGEST + order.COMPUTING if not (order.TESTS / name).exists()] == []


@pytest.mark.parametrize("computing", [0, 5])
def test_every_test_runs_once_and_further_processes_only_compute(tmp_path, computing):
    files = [f"api/test_{number}.py" for number in range(4)]
    files += [f"kernel/test_{number}.py" for number in range(computing)]
    for name in files:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(SUITE)
    run = inner.run(tmp_path, SUITE, "pytest", "-n2", "--clusters=1", "--times", *files)
    assert run.returncode == 0 and "most threads" in run.stdout, run.stdout + run.stderr
    ran = [line.split() for line in (tmp_path / "ran").read_text().splitlines()]
    assert list(Counter(test for test, _ in ran).values()) == [1] * 3 * (len(files) + 1)
    assert len({process for test, process in ran if not test.startswith("kernel/")}) == 1
    assert len({process for _, process in ran}) == 1 + bool(computing)
