"""The Ray actor of a worker's node."""

import pkgutil
from typing import Protocol

import msgspec
import ray
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from kinmul.mesh import driver, hosting, messages
from kinmul.mesh.programs import Seat


class Guest(Protocol):
    @property
    def card(self) -> messages.Card: ...

    def doubt_head(self) -> None: ...


class Host:
    _guest: Guest

    async def start(self, opener: str) -> None:
        self._guest = await pkgutil.resolve_name(opener)()
        hosting.settle()

    async def meet(self) -> bytes:
        return messages.success(msgspec.msgpack.encode(self._guest.card))

    async def doubt_head(self) -> None:
        self._guest.doubt_head()


def place(seat: Seat, opener: str) -> None:
    """Starts the node's actor, which outlives the caller. `opener` names the maker of its `Guest`."""
    driver.attach(seat)
    here = NodeAffinitySchedulingStrategy(seat.raylet_id, soft=False)
    options = {"name": seat.actor, "lifetime": "detached", "num_cpus": 0, "scheduling_strategy": here}
    host = ray.remote(Host).options(**options, enable_task_events=False).remote()
    ray.get(host.start.remote(opener))  # type: ignore[attr-defined]
