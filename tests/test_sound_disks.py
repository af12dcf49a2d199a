"""A test fails if a node gives up a disk that the test has not spoilt, even if the node's log is wiped."""

import re

from tests import inner

SUITE = """
import json, shutil
import pytest
from tests import logs, sound_disks

def give_up(root, node, message="a block is lost; this disk's data is not used any more"):
    (root / node / "logs").mkdir(parents=True, exist_ok=True)
    with (root / node / "logs/node.jsonl").open("a") as log:
        print(json.dumps({"time": str(log.tell()), "node": node, "message": message}), file=log)

@pytest.fixture(scope="module")
def root(tmp_path_factory):
    with logs.watched(root := tmp_path_factory.mktemp("nodes")):
        yield root

def test_spoils(root):
    sound_disks.spoiling("ledger-0")
    give_up(root, "ledger-0")

def test_comes_next(root):
    pass

def test_spoils_another(root):
    sound_disks.spoiling("ledger-1")
    give_up(root, "ledger-0")

def test_wipes(root):
    give_up(root, "store-2", "it waits, because its files are damaged")
    logs.save(root / "store-2")
    shutil.rmtree(root / "store-2")

def test_has_nodes_of_its_own(tmp_path):
    with logs.watched(tmp_path):
        give_up(tmp_path, "ledger-2")
    shutil.rmtree(tmp_path / "ledger-2")
"""


def test_only_the_tests_with_a_false_alarm_fail(tmp_path):
    failed = re.findall(r"^ERROR \S+::(\w+)", inner.run(tmp_path, SUITE).stdout, re.MULTILINE)
    assert failed == ["test_spoils_another", "test_wipes", "test_has_nodes_of_its_own"]
