"""On shared machines, a node asks the store's endpoint on its own machine first."""

import pytest
from msgspec.structs import replace

from kinmul.config import Node
from kinmul.ops.configure import fresh
from kinmul.store.client import Store

HOSTS = "240.0.0.1", "127.0.0.1", "240.0.0.2"  # no machine has the reserved ones, and nothing is sent


@pytest.mark.parametrize(("shared", "first"), [(True, HOSTS[1:2]), (False, HOSTS)])
async def test_the_endpoint_on_this_machine_comes_first_only_if_machines_are_shared(shared, first):
    nodes = [Node(name=f"store-{at}", role="store", host=host, port=7300) for at, host in enumerate(HOSTS)]
    store, asked = Store(replace(fresh(nodes), shared_machines=shared)), set()

    async def note(_, attempt):
        asked.add(attempt.endpoint)

    for _ in range(100):
        await store._call(store._reads, "key", note)
    assert asked == {f"https://{host}:7300" for host in first}
