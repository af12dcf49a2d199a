"""One bit flips in what is being stored, after it was hashed. Nothing that is then confirmed is lost."""

from collections.abc import Iterator
from pathlib import Path

import pytest

import kinmul
from kinmul.store import keys
from kinmul.store.client import Changed, Store
from tests import matrices
from tests.api.caller import in_store
from tests.check.mutants import Mutant
from tests.cluster import Cluster, running
from tests.store.rig import chunk

# A file named PLACE.KIND spoils the next write of that kind, in whichever process is the first to remove it.
_FAULT = """
def _spoilt(key, data):
    import ctypes, numpy
    kind = "index" if bytes(data[:8]) == b"kinmul01" else key.partition("/")[0]
    for place in "memory", "link":
        with contextlib.suppress(FileNotFoundError):
            os.remove(f"{os.environ['FLIPS']}/{place}.{kind}")
            data = data if place == "memory" else bytearray(data)
            address = numpy.frombuffer(data, numpy.uint8).ctypes.data + len(data) - 1
            ctypes.c_uint8.from_address(address).value ^= 1
    return data
"""
_WRITE = "etag = await bucket.write(key, {}, mode)"


@pytest.fixture(scope="module")
def flips(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("flips")


@pytest.fixture(scope="module")
def cluster(flips: Path) -> Iterator[Cluster]:
    spoilt = _WRITE.format("_spoilt(key, data) if len(data) > 1 else data")
    env = Mutant("store/client.py", _WRITE.format("data"), spoilt, "").install(flips)
    with (flips / "kinmul/store/client.py").open("a") as module:
        module.write(_FAULT)
    with running(workers=2, env={**env, "FLIPS": str(flips)}) as started:
        yield started


async def unsound(store: Store, prefix: str) -> list[str]:
    found = await store.keys(prefix)
    assert found
    return [key for key in found if not keys.holds(key, await store.get(key), keys.digest_of(key))]


@pytest.mark.parametrize("place", ["memory", "link"])
@pytest.mark.parametrize("what", ["chunk", "index", "derived chunk", "counts", "tile"])
def test_what_is_confirmed_is_sound_in_the_store(cluster: Cluster, flips: Path, what: str, place: str):
    kind = {"index": "index", "tile": "tables"}.get(what, "cohorts")
    calls, trigger = matrices.cohort(60, 500, len(what + place)), flips / f"{place}.{kind}"
    with cluster.connect() as client:
        parent = None if what in ("chunk", "index") else client.upload(calls)
        before = {each.id for each in client.cohorts()}
        trigger.touch()
        if what == "tile":
            (job := client.submit(parent, reuse=False)).wait(120, archived=True)
            prefix = f"tables/{job.id}/"
        elif what == "counts":
            kinmul.grm(parent, client=client, reuse=False)
            prefix = keys.chunks_of(parent.id)
        else:
            cohort = parent.filter(f"filtered-{place}", maf=0.2) if parent else client.upload(calls)
            prefix = keys.chunks_of(cohort.id)
            assert {each.id for each in client.cohorts()} - before == {cohort.id}
    assert not trigger.exists()
    assert in_store(cluster, lambda store: unsound(store, prefix)) == []


async def test_spoilt_bytes_are_not_confirmed_over_other_spoilt_bytes(cluster: Cluster):
    store, (key, data) = Store(cluster.config), chunk("spoilt")
    for _ in range(2):
        with pytest.raises(Changed):
            await store.put(key, data[1:], check=True)
    await store.put(key, data, check=True)
    assert await store.get(key) == data
