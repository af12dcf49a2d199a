"""The folder and the backup of version 0.3.0 open whole, and a lost result of theirs gets its bits again.

The archive beside this file is what that version wrote, as `make_matrices.py` describes. Never make it anew
with a later version.
"""

import contextlib

import pytest

import kinmul
from tests.client.support import erase
from tests.upgrade.prepared import fingerprint
from tests.upgrade.test_from_5be2bace import unpack
from tests.upgrade.test_from_9484253 import in_place, restored

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.mark.parametrize("opened", [in_place, restored])
def test_every_result_is_as_before_and_so_is_its_repair(opened, tmp_path):
    facts = unpack(tmp_path, "359f8457")
    with opened(tmp_path) as cluster, cluster.connect(facts["token"]) as ada:

        def saved(name):
            return fingerprint(ada.job(facts["jobs"][name]).result(120), tmp_path / name)

        assert {name: saved(name) for name in facts["jobs"]} == facts["saved"]
        for name, job in facts["jobs"].items():
            erase(cluster, f"tables/{job}/")
            with contextlib.suppress(kinmul.Corrupt):  # the first reader sets the repair off
                saved(name)
            ada.job(job).wait(120, archived=True)
        assert {name: saved(name) for name in facts["jobs"]} == facts["saved"]
        grown = ada.append(
            "both", tmp_path / "files/third.bed", align=True, absent="missing", missing="pairwise"
        )
        assert kinmul.grm(grown, client=ada, missing="pairwise").shape == (150, 150)
