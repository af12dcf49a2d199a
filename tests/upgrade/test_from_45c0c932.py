"""The folder and the backup of commit 45c0c932 open whole, with their versions, views and shares.

The archive beside this file is what that version wrote, as `make_shares.py` describes. Never make it anew
with a later version.
"""

import json
import tarfile
from pathlib import Path

import pytest

from tests import matrices
from tests.upgrade.shares import CALLS, USERS, digest, readable
from tests.upgrade.test_from_9484253 import in_place, restored


@pytest.fixture(scope="module", params=[in_place, restored])
def upgraded(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("old")
    with tarfile.open(Path(__file__).with_name("45c0c932.tar.xz")) as archive:
        archive.extractall(folder)
    with request.param(folder) as cluster:
        yield cluster, json.loads((folder / "facts.json").read_text())


@pytest.mark.parametrize("user", USERS)
def test_everybody_reads_what_they_read_before_and_nothing_more(upgraded, user):
    cluster, facts = upgraded
    assert 0 < len(facts["seen"][user]) < len(facts["ids"])
    assert readable(cluster.connect(facts["tokens"][user]), facts["ids"]) == facts["seen"][user]


def test_a_name_means_the_last_version_and_its_shares_pass_to_the_next(upgraded):
    cluster, facts = upgraded
    ada, bob, _, dan = (cluster.connect(facts["tokens"][user]) for user in USERS)
    assert ada.cohort("trial").id == facts["ids"]["trial 3"]
    grown = {"grown": ada.append("trial", CALLS[160:180]).id}
    right = {"grown": digest(matrices.product(CALLS[80:180], CALLS[80:180]))}
    assert [readable(each, grown) for each in (ada, dan, bob)] == [right, right, {}]
