"""Which workers should run on which of Ray's nodes."""

import heapq
import itertools
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from kinmul.config import Config

PREFIX = "kinmul/"


@dataclass(frozen=True)
class RayNode:
    id: str
    ip: str
    hostname: str
    resources: dict[str, float]

    @property
    def cpus(self) -> float:
        return self.resources.get("CPU", 0)


@dataclass(frozen=True)
class Placement:
    name: str
    start: str  # an ID that is new each time the Ray node starts
    node: RayNode
    resources: dict[str, float]  # that Ray is asked for
    # For a node that kinmul did not start, which has no configuration of its own:
    config: Config | None = field(default=None, repr=False)
    cores: float = 0

    @property
    def actor_name(self) -> str:
        return resource(self.start, self.name)


def resource(start: str, worker: str) -> str:
    """A node that kinmul starts offers one such resource for each of its workers."""
    return f"{PREFIX}{start}/{worker}"


def start_of(name: str) -> str:
    """The `Placement.start` in the name of a resource or of an actor."""
    return name.removeprefix(PREFIX).partition("/")[0]


def placements(config: Config, nodes: Sequence[RayNode]) -> list[Placement]:
    return list(_spread(config, nodes) if config.external.ray_address else _offered(nodes))


def _offered(nodes: Sequence[RayNode]) -> Iterator[Placement]:
    for node in nodes:
        for name in node.resources:
            if name.startswith(PREFIX):
                start, _, worker = name.removeprefix(PREFIX).partition("/")
                yield Placement(worker, start, node, {name: 1})


def _spread(config: Config, nodes: Sequence[RayNode]) -> Iterator[Placement]:
    """One worker on every node that has CPUs, or `external.ray_workers` in proportion to their CPUs.

    A node that joins or leaves moves only as many workers as it gains or loses.
    """
    usable = {node.id: node for node in nodes if node.cpus}

    def slots(node: RayNode) -> Iterator[tuple[float, str, int]]:
        return ((slot / node.cpus, node.id, slot) for slot in itertools.count())

    count = config.external.ray_workers or len(usable)
    chosen = list(itertools.islice(heapq.merge(*map(slots, usable.values())), count))
    on_node = Counter(node_id for _, node_id, _ in chosen)
    for _, node_id, slot in chosen:
        node, start = usable[node_id], node_id[:8]
        # Ray sends a request for no resource at all through a random node, which may be frozen.
        resources = {f"node:{node.ip}": 0.001}
        name = f"{node.hostname.split('.')[0]}-{start}-{slot}"
        yield Placement(name, start, node, resources, config, node.cpus / on_node[node_id])
