"""How workers are spread over the nodes of an operator's own Ray."""

from collections import Counter

from kinmul.config import Node
from kinmul.engine.placement import Placement, RayNode, placements
from kinmul.ops.configure import fresh, with_settings
from kinmul.ops.nodes import programs


def names(workers: int, **cpus: int) -> list[str]:
    config = with_settings(fresh([]), ["external.ray_address=head:6379", f"external.ray_workers={workers}"])
    nodes = [RayNode(name, "192.0.2.1", "host", {"CPU": count}) for name, count in cpus.items()]
    return [each.name for each in placements(config, nodes)]


def by_node(workers: int, **cpus: int) -> dict[str, int]:
    return Counter(name.split("-")[1] for name in names(workers, **cpus))


def test_by_default_every_node_that_has_cpus_gets_one_worker():
    assert by_node(0, head=0, small=1, large=64) == {"small": 1, "large": 1}


def test_a_fixed_number_is_shared_in_proportion_to_the_cpus():
    assert by_node(12, head=0, small=4, large=8) == {"small": 4, "large": 8}
    assert by_node(12, head=0) == {}


def test_a_node_that_joins_moves_only_the_workers_that_it_takes():
    assert len(set(names(12, a=4, b=4)) - set(names(12, a=4, b=4, c=4))) == 4


def test_a_worker_on_a_ray_node_with_a_host_name_gives_its_peers_an_address(tmp_path):
    config = fresh([Node(name="c", role="coordinator", host="192.0.2.1", port=7000)])
    config = with_settings(config, [f"external.ray_directory={tmp_path}"])
    node = RayNode("0123456789", "localhost", "ray3", {"CPU": 2})
    _, site = programs._on_foreign_node(Placement("ray3-0", "start", node, {}, config, 2), config)
    assert (site.host, site.machine) == ("127.0.0.1", "localhost")
