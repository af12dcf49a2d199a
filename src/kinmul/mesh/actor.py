"""The Ray actor of a worker's node."""

import logging
import pkgutil
from typing import Protocol

import ray
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from kinmul.errors import KinmulError, Unavailable
from kinmul.mesh import driver, messages
from kinmul.mesh.programs import LARGEST_MESSAGE, Seat

log = logging.getLogger(__name__)


class Guest(Protocol):
    async def handle(self, method: str, payload: bytes) -> bytes: ...

    def doubt_head(self) -> None: ...


class Host:
    _guest: Guest

    async def start(self, opener: str) -> None:
        self._guest = await pkgutil.resolve_name(opener)()

    async def call(self, body: bytes) -> bytes:
        method, payload = messages.open_request(body)
        try:
            answer = await self._guest.handle(method, payload)
        except KinmulError as error:
            return messages.failure(error)
        except Exception as error:
            log.exception("the call %r failed", method)
            return messages.failure(Unavailable(f"the worker failed at {method!r}: {error!r}"))
        if len(answer) > LARGEST_MESSAGE:
            return messages.failure(Unavailable(f"the answer to {method!r} has {len(answer):,} bytes"))
        return messages.success(answer)

    async def doubt_head(self) -> None:
        self._guest.doubt_head()


def place(seat: Seat, opener: str) -> None:
    """Starts the node's actor, which outlives the caller. `opener` names the maker of its `Guest`."""
    driver.attach(seat)
    here = NodeAffinitySchedulingStrategy(seat.raylet_id, soft=False)
    options = {"name": seat.actor, "lifetime": "detached", "num_cpus": 0, "scheduling_strategy": here}
    host = ray.remote(Host).options(**options, enable_task_events=False).remote()
    ray.get(host.start.remote(opener))  # type: ignore[attr-defined]
