"""N2903: a key that was withdrawn stays withdrawn, whichever configuration a store node returns with."""

import shutil
import subprocess
from pathlib import Path

import httpx
import pytest

from kinmul.bundled.ceph import keys, reports
from kinmul.bundled.ceph.reports import Report
from kinmul.ops import configure
from kinmul.store.client import Store
from tests.cluster import local_configuration, wait_until
from tests.store.rig import Stores
from tests.store.signed import download_urls
from tests.store.test_access import KEY, SECRET


@pytest.mark.parametrize(
    ("held", "chosen"),
    [
        ("new new new", "new"),
        ("old new new", "new"),  # even if nobody remembers the change, which an earlier version has made
        ("old new -", ""),
        ("old old new,old", ""),
        ("old,old old,old old,old", ""),
        ("old new,old new,old new,old", "new"),
        ("old old new new", ""),
    ],
)
def test_the_key_of_a_majority_is_chosen_unless_it_was_withdrawn(held: str, chosen: str) -> None:
    nodes = local_configuration({"store": len(held.split())}).nodes_of("store")
    said = {node: each.split(",") for node, each in zip(nodes, held.split(), strict=True) if each != "-"}
    seen = {node: Report(key=key, withdrawn_keys=tuple(former)) for node, (key, *former) in said.items()}
    assert keys.chosen(nodes, seen) == chosen


def test_a_node_remembers_withdrawn_keys_and_learns_those_of_the_others(tmp_path: Path) -> None:
    for key in "b", "", "c":
        keys.History(tmp_path / "keys").note(key, {"another": Report(withdrawn_keys=("a",))})
    assert keys.History(tmp_path / "keys").withdrawn == ("a", "b")


async def test_a_restored_machine_does_not_bring_the_former_key_back(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 3, "store.capacity_bytes=1e9") as stores:
        former, first = stores.config, stores.names[0]
        await Store(former).put(KEY, SECRET)
        [urls] = await download_urls(Store(former), [KEY], 3600)
        stores.stop(*stores.names)
        subprocess.run(["cp", "-a", tmp_path / first, tmp_path / "snapshot"], check=True)
        stores.config = present = configure.with_settings(former, ["secrets.store_secret_key=another"])
        stores.start(*stores.names)
        assert await Store(present).get(KEY) == SECRET

        stores.stop(first)
        stores.empty(first)
        (tmp_path / "snapshot").rename(tmp_path / first)
        shutil.rmtree(tmp_path / first / "logs")
        stores.config = former
        stores.start(first)
        stores.config = present
        for name in stores.names[1:]:
            stores.ceph(first, "mon", "add", "disallowed_leader", name)
        wait_until((tmp_path / first / "logs/quota.log").exists, "it to do what a leader does")
        stores.await_healthy()
        assert not (tmp_path / first / "logs/key.log").exists(), "it has tried to set its key"
        with httpx.Client(verify=stores.trust, trust_env=False, timeout=60) as http:
            assert {http.get(url).status_code for url in urls if stores.url(first) not in url} == {403}
        assert await Store(present).get(KEY) == SECRET
        [problem] = keys.problems(present, reports.of_all(present))
        assert problem.startswith(f"{first} has a withdrawn store key")
        assert "a newer or a fresh one" in next(keys.problems(former, reports.of_all(present)))
