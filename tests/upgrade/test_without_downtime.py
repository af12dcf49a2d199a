"""Every node is replaced in turn by one of the next version, under load, and no job fails."""

import contextlib
import shutil
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import kinmul
from kinmul.ledger import schema
from kinmul.ledger.connect import short_connection
from kinmul.ledger.records import members
from kinmul.protocol.tasks import PROTOCOL
from tests import matrices
from tests.cluster import Cluster, Node, running, wait_until

CODES = [{}, {"p": 1, "q": 2, "workers": 2, "basis": "lagrange"}]
ADDED = """
class Added(msgspec.Struct, frozen=True, kw_only=True):
    added: str | None = msgspec.field(default_factory=lambda: "new")
"""


def next_version(folder: Path) -> dict[str, str]:
    """The environment of a copy with a higher protocol, and a new field in messages, plans and tables."""
    source = shutil.copytree(Path(kinmul.__file__).parent, folder / "kinmul")

    def edit(file: str, old: str, new: str) -> None:
        text = (source / file).read_text()
        assert old in text
        (source / file).write_text(text.replace(old, new, 1))

    def add_field(file: str, name: str) -> None:
        edit(file, f"class {name}(msgspec.Struct", f"{ADDED}class {name}(Added")

    edit("protocol/tasks.py", f"PROTOCOL = {PROTOCOL}", f"PROTOCOL = {PROTOCOL + 1}")
    for file, names in {
        "protocol/tasks.py": ["Message"],
        "protocol/members.py": ["Member"],
        "net/calls.py": ["Call", "Answer"],
        "engine/messages.py": ["RosterChanges", "Status"],
    }.items():
        for name in names:
            add_field(file, name)
    unset = "added: str | msgspec.UnsetType = msgspec.UNSET"  # since a worker refuses what it does not know
    edit("planning/plan.py", "    pinned: bool = False", f"    {unset}\n    pinned: bool = False")
    columns = (f"ALTER TABLE {table} ADD COLUMN added text;" for table in schema.tables(schema.scripts()))
    (source / f"ledger/migrations/999_next.from{PROTOCOL}.sql").write_text("\n".join(columns))
    return {"PYTHONPATH": str(folder)}


@contextlib.contextmanager
def load(cluster: Cluster) -> Iterator[Callable[[], None]]:
    """Users upload, multiply and compare without pause. Gives what waits for more of their answers."""
    over, answers = threading.Event(), [0] * len(CODES)

    def user(number: int) -> None:
        with cluster.connect() as client:
            while not over.is_set():
                calls = matrices.cohort(300, 500, 10_000 * number + answers[number])
                job = client.submit(client.upload(calls), **CODES[number])
                assert np.array_equal(job.result(120)[:], matrices.product(calls, calls))
                answers[number] += 1

    def more_answers() -> None:
        wanted = [count + 2 for count in answers]  # the first may have been under way
        wait_until(
            lambda: any(each.done() for each in users) or all(map(int.__ge__, answers, wanted)), "jobs"
        )
        assert not any(each.done() and each.result() for each in users)

    with ThreadPoolExecutor(len(CODES)) as threads:
        users = [threads.submit(user, number) for number in range(len(CODES))]
        try:
            yield more_answers
        finally:
            over.set()
    for each in users:
        each.result()


def test_every_node_is_upgraded_in_turn_and_no_job_fails(tmp_path):
    later = next_version(tmp_path)
    with running(workers=3, coordinators=2) as cluster, load(cluster) as more_answers:

        def replace(node: Node, env: dict[str, str]) -> None:
            node.stop()
            node.restart(env)
            for coordinator in 0, 1:
                cluster.wait_for_state("live", coordinator=coordinator)
            more_answers()

        (first, second), (early, *late) = cluster.role("coordinator"), cluster.workers
        more_answers()
        replace(early, later)  # a new worker under old coordinators
        replace(first, later)  # which migrates the ledger under the other
        with short_connection(cluster.config) as ledger:
            assert ledger.execute("SELECT added FROM jobs").rowcount
        replace(second, {})  # an old coordinator starts on the new tables
        for node in *cluster.role("head"), *late, *cluster.role("store"), *cluster.role("ledger"), second:
            replace(node, later)
        assert {each.protocol for each in members.registered(cluster.config)} == {PROTOCOL + 1}
        with short_connection(cluster.config) as ledger:
            assert not ledger.execute("SELECT FROM jobs WHERE state = 'failed'").rowcount
        assert not any(each.quarantined for each in members.registered(cluster.config))
